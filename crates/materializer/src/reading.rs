//! The parts of one view that a query reads in place of one unit.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rayon::prelude::*;
use tallyhouse_commit::{ProverKey, UnitHint};
use tallyhouse_ledger_types::{Unit, compute_inherited_root, extend_block_chain};
use tallyhouse_plan::RowFacts;
use tallyhouse_primitives::{Digest, IntVector, Level};
use tallyhouse_schema::{Dictionaries, VectorIndex};
use tallyhouse_storage::{StorageError, Store, UnitVector, compute_block_commitments};
use tallyhouse_verifier::Source;
use tallyhouse_views::{Cover, InheritedProof, PartFilter, PartId, RowFilter};

use crate::{
    LoadedPart, PreparedView, UsableView, ViewFile, ViewStore,
    data::{PartRequest, RowSource, read_part_inputs, restore_order},
    memory::count_vector_bytes,
    store::{SegmentBlocks, ShardOrigin},
};

/// Reads a node's views for queries. Its methods block on the disk, and return `None` if the node
/// lacks an intact copy of what the state attests.
#[derive(Clone, Copy)]
pub struct ViewReader<'a> {
    pub key: &'a ProverKey,
    pub units: &'a Store,
    pub files: &'a ViewStore,
}

/// Its parts are those of each run, and then the blocks that have no run.
pub struct Selection {
    pub usable: UsableView,
    /// One for the unit, or one for each leading block if the attestation is inherited.
    runs: Vec<Run>,
    /// Set if the attestation is inherited.
    blocks: Option<Arc<SegmentBlocks>>,
    /// The runs' parts, each with the index of its run. Empty until they are loaded.
    parts: Vec<(usize, LoadedPart)>,
}

struct Run {
    content: Digest,
    file: Arc<ViewFile>,
    /// Selects the search tree that the requester sees.
    key_count: usize,
    parts: Vec<PartId>,
}

/// Where the values of a part are stored.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Location<'a> {
    /// The contents of the segments of a run. All shards of its indexes are gathered together.
    Segments(&'a [Digest]),
    /// The content of a unit or a merged shard, and the layout of its view.
    View(Digest, Digest),
    /// The content of a unit.
    Rows(Digest),
}

impl ViewReader<'_> {
    /// Loads the parts of the one of `candidates` that costs the least to prove for a `unit` with these
    /// `facts`, if that saves a quarter of the cost of the unit's own rows.
    pub fn choose_parts<'v>(
        &self,
        unit: &Unit,
        facts: &RowFacts,
        filter: &RowFilter,
        dictionaries: &Dictionaries,
        candidates: impl Iterator<Item = &'v UsableView>,
    ) -> Option<Selection> {
        let geometry = self.key.geometry();
        let (mut best, mut cost_limit) =
            (None, 0.75 * f64::from(unit.row_count >> geometry.page_bits));
        // A shard has no rows besides its view.
        if unit.id.is_shard() {
            cost_limit = f64::INFINITY;
        }
        for usable in candidates.filter(|_| filter.selects_unit(&facts.days)) {
            let filter = filter.for_view(usable.view.layout.get_keys(), &facts.days);
            let max_page_count = (1.5 * cost_limit) as usize;
            let Some(selection) =
                self.select_parts(unit, usable, &filter, dictionaries, max_page_count)
            else {
                continue;
            };
            let row_count: usize = selection
                .list_levels()
                .map(|x| geometry.row_capacity(x))
                .sum();
            // Each part also counts as half a page, for its commitments in the answer.
            let cost = usable
                .estimate_equivalent_pages(facts, (row_count >> geometry.page_bits) as f64)
                + selection.list_levels().count() as f64 / 2.0;
            if cost < cost_limit || best.is_none() && cost == cost_limit {
                (best, cost_limit) = (Some(selection), cost);
            }
        }
        self.load_parts(best?)
    }

    /// Selects the parts that can pass `filter`. Also returns `None` if a run has more than
    /// `max_page_count` such pages.
    pub fn select_parts(
        &self,
        unit: &Unit,
        usable: &UsableView,
        filter: &PartFilter,
        dictionaries: &Dictionaries,
        max_page_count: usize,
    ) -> Option<Selection> {
        let (view, attestation) = (&usable.view, usable.find_attestation(unit)?);
        let (mut runs, blocks) = if attestation.view == view.id {
            let run = self.open_run(unit.content, view)?;
            (view.build_attestation(&run.file.tree) == attestation).then(|| (vec![run], None))?
        } else {
            let blocks = self.read_blocks(unit)?;
            let runs = (blocks.contents.iter()).map_while(|block| self.open_run(*block, view));
            let mut runs = Vec::from_iter(runs);
            let roots = Vec::from_iter(
                runs.iter()
                    .map(|x| view.build_attestation(&x.file.tree).root),
            );
            // The node may have derived blocks that were not attested before the segment filled.
            runs.truncate((1..=roots.len()).rfind(|count| {
                compute_inherited_root(blocks.chain, blocks.contents.len(), &roots[..*count])
                    == attestation.root
            })?);
            (runs, Some(blocks))
        };
        for run in &mut runs {
            run.parts = (run.file.tree).select_parts(filter, usable.key_count, max_page_count)?;
            // A coarser tree selects no fewer pages, so only a view that saves work is checked.
            run.key_count =
                self.count_visible_keys(run.content, &run.file, usable, dictionaries)?;
            if run.key_count < usable.key_count {
                run.parts = (run.file.tree).select_parts(filter, run.key_count, max_page_count)?;
            }
        }
        Some(Selection {
            usable: usable.clone(),
            runs,
            blocks,
            parts: Vec::new(),
        })
    }

    pub fn load_parts(&self, mut selection: Selection) -> Option<Selection> {
        for (index, run) in selection.runs.iter().enumerate() {
            // A damaged shard has no rows to fall back on, so the threads of the proof read its pages.
            let parts = match run.file.shard {
                Some(_) => self.files.read_part_heads(&run.file, &run.parts)?,
                None => (self.files).read_parts(self.key.geometry(), &run.file, &run.parts)?,
            };
            (selection.parts).extend(parts.into_iter().map(|part| (index, part)));
        }
        Some(selection)
    }

    /// Returns the values and the hint of each of `requests`, on the current Rayon pool. A source
    /// indexes `units`, each of which is read through its loaded selection if it has one.
    pub fn read_inputs(
        &self,
        units: &[(&Unit, Option<&Selection>)],
        requests: &[(Source, VectorIndex)],
    ) -> Result<Vec<(UnitVector, UnitHint)>, StorageError> {
        let locate_request = |index: &usize| {
            let Source { unit, part } = requests[*index].0;
            let (stored, selection) = units[unit];
            selection.map_or(Location::Rows(stored.content), |x| x.locate_part(part))
        };
        let read_group = |indexes: &[usize]| {
            let requests = indexes.iter().map(|index| requests[*index]);
            match locate_request(&indexes[0]) {
                Location::Rows(content) => {
                    self.read_vectors(content, &Vec::from_iter(requests.map(|x| x.1)))
                }
                Location::Segments(_) | Location::View(..) => {
                    self.read_view_inputs(units, &Vec::from_iter(requests))
                }
            }
        };
        let mut order = Vec::from_iter(0..requests.len());
        order.sort_by_cached_key(locate_request);
        let groups =
            order.par_chunk_by(|left, right| locate_request(left) == locate_request(right));
        let inputs = groups.map(read_group).collect::<Result<_, _>>()?;
        Ok(restore_order(order, inputs))
    }

    /// As [`Self::read_inputs`], for `requests` of parts with one [`Location`].
    fn read_view_inputs(
        &self,
        units: &[(&Unit, Option<&Selection>)],
        requests: &[(Source, VectorIndex)],
    ) -> Result<Vec<(UnitVector, UnitHint)>, StorageError> {
        let find_part = |(unit, part): (usize, usize)| {
            let selection = units[unit].1.expect("only a selection has parts");
            let (run, part) = &selection.parts[part];
            (&*selection.usable.view, &selection.runs[*run], part)
        };
        let sources = BTreeSet::from_iter(requests.iter().map(|(x, _)| (x.unit, x.part)));
        let load_pages = |source| {
            let (_, run, head) = find_part(source);
            let parts = (self.files).read_parts(self.key.geometry(), &run.file, &[head.id]);
            Some((source, parts?.pop()?))
        };
        let heads = sources
            .into_par_iter()
            .filter(|x| !find_part(*x).2.has_pages());
        let loaded: Option<BTreeMap<_, _>> = heads.map(load_pages).collect();
        let loaded = loaded.ok_or(StorageError::WrongCommitments)?;
        let (view, run, _) = find_part((requests[0].0.unit, requests[0].0.part));
        let (rows, unit_seed) = self.open_rows(run.content, &run.file, view)?;
        let requests = requests
            .iter()
            .map(|&(Source { unit, part: index }, vector)| {
                let (view, run, part) = find_part((unit, index));
                PartRequest {
                    view,
                    seed: run.file.shard.as_ref().map_or(unit_seed, |x| x.seed),
                    part: loaded.get(&(unit, index)).unwrap_or(part),
                    vector,
                }
            });
        let inputs = read_part_inputs(
            self.key.geometry(),
            rows.as_ref(),
            &Vec::from_iter(requests),
        )?;
        Ok(inputs
            .into_iter()
            .map(|(x, hint)| (x.into(), hint))
            .collect())
    }

    /// Returns the values and the hint of each of `vectors` of the unit with this `content`.
    pub fn read_vectors(
        &self,
        content: Digest,
        vectors: &[VectorIndex],
    ) -> Result<Vec<(UnitVector, UnitHint)>, StorageError> {
        let rows = self.units.open_unit(content)?;
        let read_input = |x: &VectorIndex| Ok((rows.read_vector(*x)?, rows.read_hint(*x)?));
        vectors.iter().map(read_input).collect()
    }

    /// Returns the memory of the values that [`Self::read_vectors`] returns, without reading them.
    pub fn count_value_bytes(
        &self,
        content: Digest,
        vectors: impl IntoIterator<Item = VectorIndex>,
    ) -> Result<u64, StorageError> {
        let rows = self.units.open_unit(content)?;
        let count_row_bytes = |vector| {
            let (min, max) = rows.get_bounds(vector)?;
            let sample = IntVector::collect_in_range(
                (min != 0 || max != 0).then_some(max).into_iter(),
                min,
                max,
            );
            Ok(count_vector_bytes(&sample) as u64)
        };
        let row_bytes: Result<u64, StorageError> = vectors.into_iter().map(count_row_bytes).sum();
        Ok(row_bytes? * u64::from(rows.info().row_count))
    }

    /// `file` is that of `view` for the unit or shard with this `content`.
    pub(crate) fn open_rows(
        &self,
        content: Digest,
        file: &ViewFile,
        view: &PreparedView,
    ) -> Result<RowSource<'_>, StorageError> {
        if let Some(ShardOrigin { seed, segments }) = &file.shard {
            let rows = (!segments.is_empty()).then(|| self.units.open_run(segments));
            return Ok((rows.transpose()?, *seed));
        }
        let rows = self.units.open_unit(content)?;
        let seed = rows.derive_seed(view.layout_digest);
        Ok((Some(rows), seed))
    }

    fn open_run(&self, content: Digest, view: &PreparedView) -> Option<Run> {
        Some(Run {
            content,
            file: self.files.open_view(content, view)?,
            key_count: 0,
            parts: Vec::new(),
        })
    }

    fn read_blocks(&self, segment: &Unit) -> Option<Arc<SegmentBlocks>> {
        self.files.blocks.optionally_get_with(segment.content, || {
            let contents = self.units.get_summary(segment.content)?.children;
            let read_block = |block: &Digest| {
                compute_block_commitments(self.key, self.units, *block, segment.commitments.len())
                    .ok()
            };
            let commitments: Vec<_> = contents.iter().map(read_block).collect::<Option<_>>()?;
            Some(Arc::new(SegmentBlocks {
                contents,
                chain: extend_block_chain(Digest::default(), &commitments),
                commitments,
            }))
        })
    }
}

impl Selection {
    fn locate_part(&self, index: usize) -> Location<'_> {
        if let Some((run, _)) = self.parts.get(index) {
            let Run { content, file, .. } = &self.runs[*run];
            return match file.shard.as_ref().filter(|x| !x.segments.is_empty()) {
                Some(origin) => Location::Segments(&origin.segments),
                None => Location::View(*content, self.usable.view.layout_digest),
            };
        }
        let blocks = self.blocks.as_ref().expect("the other parts are blocks");
        Location::Rows(blocks.contents[self.runs.len() + index - self.parts.len()])
    }

    /// Returns the level of each part.
    pub fn list_levels(&self) -> impl Iterator<Item = Level> {
        let block_count = (self.blocks.as_ref()).map_or(0, |x| x.contents.len() - self.runs.len());
        let parts = self.runs.iter().flat_map(|run| &run.parts);
        (parts.map(|part| part.level)).chain(std::iter::repeat_n(Level::Block, block_count))
    }

    /// Proves a loaded selection. `is_read` receives the index of a part, and selects its vectors.
    pub fn prove_cover(
        &self,
        filter: &PartFilter,
        is_read: impl Fn(usize, VectorIndex) -> bool,
    ) -> Cover {
        let view = &self.usable.view;
        let mut parts = self.parts.iter().enumerate().peekable();
        let mut trees = Vec::from_iter(self.runs.iter().enumerate().map(|(run_index, run)| {
            run.file.tree.prove_parts(filter, run.key_count, |id| {
                let (index, (_, part)) =
                    parts.next_if(|(_, x)| (x.0, x.1.id) == (run_index, id))?;
                Some(part.open_vectors(view, |vector| is_read(index, vector)))
            })
        }));
        let Some(blocks) = &self.blocks else {
            return Cover::new(view.id, trees.remove(0));
        };
        let (leading_blocks, other_blocks) = blocks.commitments.split_at(trees.len());
        let proof = InheritedProof {
            trees,
            chain: extend_block_chain(Digest::default(), leading_blocks),
            other_blocks: other_blocks.to_vec(),
        };
        Cover::from_blocks(view.id, proof)
    }
}
