//! The derivation of a view from a unit. Every holder computes the same bytes.

use std::{collections::BTreeMap, io::ErrorKind};

use rayon::prelude::*;
use tallyhouse_commit::ProverKey;
use tallyhouse_ledger::ViewAttestation;
use tallyhouse_primitives::{Digest, IntVector, Level, codec};
use tallyhouse_schema::{Dictionaries, VectorIndex};
use tallyhouse_storage::{PackedVector, StorageError, UnitReader};
use tallyhouse_views::{OpenedVectors, PartId, PartTree, Separator, SortKey};

use crate::{
    PreparedView, ViewCommitments, ViewData,
    commitments::PartCommitter,
    data::{RowList, StoredPart},
    memory::MemoryLimit,
    rows::{group_rows, merge_groups, select_rows},
    sorting::{SortedRows, compute_key_values},
};

/// The groups of a block are held packed, unpacked and concatenated, and may all remain after a merge.
const MERGE_COPY_COUNT: usize = 6;

/// A block of a segment, with its own data of one view if that is available.
pub type BlockView<'a> = (UnitReader<'a>, Option<ViewData>);

/// The inputs from which `view` of a full `unit` is derived, on the current Rayon pool.
pub struct Derivation<'a> {
    pub key: &'a ProverKey,
    pub unit: &'a UnitReader<'a>,
    pub view: &'a PreparedView,
    /// Those of any version of the table that has the unit.
    pub dictionaries: &'a Dictionaries,
    /// A view whose vectors need more memory fails with [`ErrorKind::OutOfMemory`].
    pub max_vector_bytes: usize,
}

impl Derivation<'_> {
    /// A view that would be larger than the unit has no parts.
    ///
    /// Another holder's untrusted `claims` lower the cost if they are right, and are an error if not.
    pub fn derive_view(&self, claims: Option<ViewCommitments>) -> Result<ViewData, StorageError> {
        let Some(rollup) = self.view.layout.get_rollup() else {
            return self.commit_rows(None, claims);
        };
        let (table, memory) = (
            &self.view.table_layout,
            &MemoryLimit::new(self.max_vector_bytes),
        );
        match group_rows(self.unit, table, rollup, self.count_max_rows(), memory)? {
            None => Ok(ViewData::default()),
            groups => self.commit_rows(groups, claims),
        }
    }

    /// Returns the most rows with which the view's pages have no more values than the unit.
    fn count_max_rows(&self) -> usize {
        let value_count =
            self.unit.info().row_count as usize * self.view.table_layout.vector_count();
        let page_rows = self.key.geometry().row_capacity(Level::Page);
        value_count / self.view.vectors.len() / page_rows * page_rows
    }

    /// Returns the same as [`Self::derive_view`] for a segment. For a materialized view, it reads only
    /// the rows of those `blocks` that come without their own data.
    pub fn merge_blocks(&self, blocks: &[BlockView<'_>]) -> Result<ViewData, StorageError> {
        let Some(rollup) = self.view.find_mergeable_rollup() else {
            return self.derive_view(None);
        };
        let (table, memory) = (
            &self.view.table_layout,
            &MemoryLimit::new(self.max_vector_bytes),
        );
        let read_groups = |(block, data): &BlockView<'_>| {
            let groups = match data
                .as_ref()
                .and_then(|data| data.read_groups(self.key.geometry()))
            {
                None => group_rows(block, table, rollup, usize::MAX, memory)?,
                groups => groups,
            };
            let vectors = groups.into_iter().flatten();
            vectors
                .map(|vector| memory.add_vector(vector, MERGE_COPY_COUNT))
                .collect()
        };
        match blocks
            .par_iter()
            .map(read_groups)
            .collect::<Result<Vec<Vec<_>>, _>>()
        {
            // The segment may have far fewer groups than its blocks together.
            Err(StorageError::Io(error)) if error.kind() == ErrorKind::OutOfMemory => {
                self.derive_view(None)
            }
            parts => self.commit_rows(Some(merge_groups(&parts?, rollup.key_vectors.len())), None),
        }
    }

    /// `groups` has each vector of a materialized view. An index has the unit's rows instead.
    fn commit_rows(
        &self,
        groups: Option<Vec<IntVector>>,
        claims: Option<ViewCommitments>,
    ) -> Result<ViewData, StorageError> {
        let (geometry, view, unit) = (self.key.geometry(), self.view, self.unit);
        let (page_rows, unit_rows) = (geometry.row_capacity(Level::Page), unit.info().row_count);
        let row_count = (groups.as_ref()).map_or(unit_rows as usize, |groups| groups[0].len());
        if row_count > self.count_max_rows() {
            return Ok(ViewData::default());
        }
        let groups = groups.map(|x| BTreeMap::from_iter(view.vectors.iter().copied().zip(x)));
        let compute_key = |key: &SortKey| {
            compute_key_values(*key, &view.table_layout, self.dictionaries, |vector| {
                let values = groups.as_ref().map(|groups| groups[&vector].clone());
                values.map_or_else(|| unit.read_dense_vector(vector), Ok)
            })
        };
        let keys = view.layout.get_keys();
        let key_values = keys.par_iter().map(compute_key).collect::<Result<_, _>>()?;
        let (separators, mut order) = {
            let sorted = SortedRows::new(row_count, key_values);
            (sorted.list_separators(geometry), sorted.order)
        };
        match groups {
            // The last group is repeated with sums of 0, which hides the number of groups.
            Some(_) => order.resize(row_count.next_multiple_of(page_rows), order[row_count - 1]),
            // No query depends on the order within a page, and this one is the shortest to store.
            None => (order.par_chunks_mut(page_rows)).for_each(<[u32]>::sort_unstable),
        }
        let read_vector = |vector: VectorIndex| match &groups {
            Some(groups) => {
                let is_sum = usize::from(vector) >= view.table_layout.vector_count();
                let rows = if is_sum { &order[..row_count] } else { &order };
                Ok(select_rows(groups[&vector].as_slice(), rows, order.len()))
            }
            None => unit.gather_vector(vector, &order),
        };

        let ids = self.list_parts(&separators);
        let committer = PartCommitter {
            key: self.key,
            seed: unit.derive_seed(view.layout_digest),
            parts: &ids,
            vectors: &view.vectors,
            read_vector: &read_vector,
            max_batch_bytes: self.max_vector_bytes / 2,
        };
        let ViewCommitments(commitments) = match claims {
            Some(claims) => committer.check_commitments(&claims).map(|()| claims)?,
            None => committer.compute_commitments()?,
        };
        let group_vectors = view.vectors.iter().filter(|_| groups.is_some());
        let sorted_groups: Vec<_> =
            (group_vectors.map(|vector| read_vector(*vector))).collect::<Result<_, _>>()?;
        let build_part = |(index, id): (usize, &PartId)| {
            let mut part = StoredPart {
                commitments: Vec::from_iter(
                    commitments[index..].iter().step_by(ids.len()).copied(),
                ),
                ..StoredPart::default()
            };
            let rows = index * page_rows..(index + 1) * page_rows;
            let pack =
                |values: &IntVector| PackedVector::new(values.as_slice().slice(rows.clone()));
            match (id.level, &groups) {
                (Level::Page, Some(_)) => part.groups = sorted_groups.iter().map(pack).collect(),
                (Level::Page, None) => part.rows = RowList::new(&order[rows]),
                _ => {}
            }
            (*id, part)
        };
        let parts = BTreeMap::from_iter(ids.iter().enumerate().map(build_part));
        Ok(self.build_tree(separators, parts))
    }

    /// Returns the same as [`Self::derive_view`] from another node's untrusted `copy`, at the cost of
    /// hashing it. Fails unless it has the `attested` root.
    pub fn check_copy(
        &self,
        copy: ViewData,
        attested: ViewAttestation,
    ) -> Result<ViewData, StorageError> {
        let data = match attested.page_count {
            0 => ViewData::default(),
            _ => self.build_tree(copy.tree.separators().to_vec(), copy.parts),
        };
        let is_attested = self.view.build_attestation(&data.tree) == attested;
        is_attested
            .then_some(data)
            .ok_or(StorageError::WrongCommitments)
    }

    fn build_tree(
        &self,
        separators: Vec<Separator>,
        parts: BTreeMap<PartId, StoredPart>,
    ) -> ViewData {
        let (view, seed) = (self.view, self.unit.derive_seed(self.view.layout_digest));
        let content = Digest::hash_bytes(
            "tallyhouse/view-parts/v2",
            &codec::encode(&(&separators, &parts)),
        );
        let vector_trees = (parts.iter()).map(|(id, x)| {
            (
                *id,
                OpenedVectors::new(&view.vectors, &x.commitments, |_| false),
            )
        });
        let (geometry, key_count) = (self.key.geometry(), view.layout.get_keys().len());
        let tree = PartTree::new(
            geometry,
            &seed,
            content,
            key_count,
            separators,
            vector_trees,
        );
        ViewData { tree, parts }
    }

    /// Returns every page, and then the blocks that a query is likely to read whole. A block adds
    /// about 70% to the cost of its pages. The choice depends only on the first key's separators, so
    /// it reveals nothing more.
    fn list_parts(&self, separators: &[Separator]) -> Vec<PartId> {
        let (fanout, page_count) = (self.key.geometry().fanout(), separators.len() + 1);
        let is_read_whole = |first_page: &usize| {
            let ranges = separators[*first_page..][..fanout - 1].iter();
            let ranges = Vec::from_iter(ranges.map(Separator::to_range));
            let has_frequent_value =
                (ranges.windows(fanout / 2)).any(|run| run[0].low[0] == run[run.len() - 1].high[0]);
            self.view.layout.get_rollup().is_some()
                || page_count > fanout && (self.view.is_sorted_by_time || has_frequent_value)
        };
        let first_pages = (0..page_count / fanout).map(|block| block * fanout);
        let blocks = first_pages.filter(is_read_whole).map(PartId::from_block);
        Vec::from_iter((0..page_count).map(PartId::from_page).chain(blocks))
    }
}
