//! One view of one unit as a holder keeps it, and reads of its parts for a prover.

use std::collections::BTreeMap;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tallyhouse_commit::{Commitment, RootHint, UnitHint, derive_blinder};
use tallyhouse_field::Scalar;
use tallyhouse_primitives::{Geometry, IntVector, Level};
use tallyhouse_schema::VectorIndex;
use tallyhouse_storage::{PackedVector, StorageError, UnitReader, concatenate_vectors};
use tallyhouse_views::{OpenedVectors, PartId};

use crate::{PartTree, PreparedView, row_list::RowList};

/// A view as it is derived. As secret as the unit's rows.
#[derive(Default, Serialize, Deserialize)]
pub struct ViewData {
    pub tree: PartTree,
    pub(crate) parts: BTreeMap<PartId, StoredPart>,
    /// See [`ViewCommitments::hints`](crate::ViewCommitments::hints). No file or copy has them.
    #[serde(skip)]
    pub(crate) hints: Vec<RootHint>,
}

/// A block has no rows of its own, and an index of a unit or run has no values of its own.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct StoredPart {
    /// One for each of the view's vectors.
    pub commitments: Vec<Commitment>,
    /// The rows of the unit or run in a page of an index.
    pub rows: RowList,
    /// Each vector of a page of a materialized view or of a merged shard.
    pub values: Vec<PackedVector>,
}

/// All that a prover needs of one part, besides the unit.
pub struct LoadedPart {
    pub id: PartId,
    /// Its pages, its blocks and its segment, up to its own level.
    levels: Vec<Vec<StoredPart>>,
}

/// The unit or run of a view, which a merged shard lacks, and the seed of the view's blinders.
pub(crate) type RowSource<'a> = (Option<UnitReader<'a>>, [u8; 32]);

pub(crate) fn derive_part_blinder(seed: &[u8; 32], part: PartId, vector: VectorIndex) -> Scalar {
    derive_blinder(seed, &(part, vector))
}

impl ViewData {
    pub fn read_part(&self, geometry: Geometry, id: PartId) -> Option<LoadedPart> {
        LoadedPart::assemble(geometry, id, |id| self.parts.get(&id).cloned())
    }

    /// Returns every vector of a materialized view, or `None` if it has no parts.
    pub(crate) fn read_groups(&self, geometry: Geometry) -> Option<Vec<IntVector>> {
        let pages = self.parts.values().take(self.tree.count_pages());
        let positions = 0..pages.clone().next()?.values.len();
        Some(Vec::from_iter(positions.map(|position| {
            unpack_values(geometry, pages.clone(), position)
        })))
    }
}

fn unpack_values<'a>(
    geometry: Geometry,
    pages: impl Iterator<Item = &'a StoredPart>,
    position: usize,
) -> IntVector {
    let pages = Vec::from_iter(pages.map(|page| {
        (page.values[position].unpack(geometry.row_capacity(Level::Page)))
            .expect("a checksummed page has all its rows")
    }));
    concatenate_vectors(&Vec::from_iter(pages.iter().map(|page| page.as_slice())))
}

impl LoadedPart {
    pub(crate) fn assemble(
        geometry: Geometry,
        id: PartId,
        read_part: impl Fn(PartId) -> Option<StoredPart>,
    ) -> Option<Self> {
        let levels = [Level::Page, Level::Block, Level::Segment].into_iter();
        let read_level = |level| id.iter_parts(geometry, level).map(&read_part).collect();
        let levels = levels.filter(|level| *level <= id.level).map(read_level);
        Some(Self {
            id,
            levels: levels.collect::<Option<_>>()?,
        })
    }

    /// Returns a part that has only its own commitments, which is all that a cover needs.
    pub(crate) fn from_head(id: PartId, head: StoredPart) -> Self {
        let mut levels = vec![Vec::new(); id.level as usize];
        levels.push(vec![head]);
        Self { id, levels }
    }

    pub(crate) fn has_pages(&self) -> bool {
        !self.get_pages().is_empty()
    }

    fn get_pages(&self) -> &[StoredPart] {
        &self.levels[Level::Page as usize]
    }

    pub(crate) fn open_vectors(
        &self,
        view: &PreparedView,
        is_read: impl Fn(VectorIndex) -> bool,
    ) -> OpenedVectors {
        OpenedVectors::new(&view.vectors, &self.get_stored_part().commitments, is_read)
    }

    pub(crate) fn get_stored_part(&self) -> &StoredPart {
        &self.levels[self.id.level as usize][0]
    }

    /// Returns the rows of the unit, if the part does not store their values.
    pub(crate) fn list_rows(&self) -> Vec<u32> {
        let mut rows = Vec::with_capacity(
            (self.get_pages().len() + 1) * self.get_pages()[0].rows.count_rows(),
        );
        (self.get_pages().iter()).for_each(|page| page.rows.append_to(&mut rows));
        rows
    }

    fn build_hint(
        &self,
        geometry: Geometry,
        seed: &[u8; 32],
        (vector, position): (VectorIndex, usize),
        values: &IntVector,
    ) -> Result<UnitHint, StorageError> {
        let blinder = derive_part_blinder(seed, self.id, vector);
        if self.id.level == Level::Page {
            return Ok(UnitHint::for_page(blinder));
        }
        let is_block = self.id.level == Level::Block;
        // The highest digits of a number, and the lowest of a time, are often zero on every row.
        if matches!(values, IntVector::U8(bytes) if bytes.iter().fold(0, |x, y| x | y) == 0) {
            let list_zeros = |level| vec![Default::default(); self.levels[level as usize].len()];
            return Ok(match is_block {
                true => UnitHint::for_block(blinder, list_zeros(Level::Page)),
                false => UnitHint::for_segment(
                    blinder,
                    list_zeros(Level::Block),
                    list_zeros(Level::Page),
                ),
            });
        }
        let list_blinded = |level| {
            let parts = self
                .id
                .iter_parts(geometry, level)
                .zip(&self.levels[level as usize]);
            Vec::from_iter(parts.map(|(id, x)| {
                (
                    x.commitments[position],
                    derive_part_blinder(seed, id, vector),
                )
            }))
        };
        let pages = list_blinded(Level::Page);
        let hint = match is_block {
            true => UnitHint::for_blinded_pages(blinder, &pages),
            false => UnitHint::for_blinded_blocks(blinder, &list_blinded(Level::Block), &pages),
        };
        hint.ok_or(StorageError::WrongCommitments)
    }
}

/// One vector of one part of a view.
pub(crate) struct PartRequest<'a> {
    pub view: &'a PreparedView,
    /// That of the part's blinders.
    pub seed: [u8; 32],
    pub part: &'a LoadedPart,
    pub vector: VectorIndex,
}

/// Returns the values and the hint of each of `requests`, on the current Rayon pool. It reads each
/// vector of `unit` once.
///
/// # Panics
///
/// If a part was not derived from `unit` and its view, or lacks its requested vector.
pub(crate) fn read_part_inputs(
    geometry: Geometry,
    unit: Option<&UnitReader>,
    requests: &[PartRequest],
) -> Result<Vec<(IntVector, UnitHint)>, StorageError> {
    // The shards of a run have parts with equal ids.
    let get_address = |request: &PartRequest| std::ptr::from_ref(request.part).addr();
    let gathered = requests
        .iter()
        .filter(|x| x.part.get_pages()[0].values.is_empty());
    let parts = BTreeMap::from_iter(gathered.map(|x| (get_address(x), x.part)));
    let select_rows = |(address, part): (usize, &LoadedPart)| {
        Some((address, unit?.select_rows(part.list_rows())))
    };
    let selections = BTreeMap::from_par_iter(parts.into_par_iter().filter_map(select_rows));
    let get_group = |index: &usize| {
        let request = &requests[*index];
        (
            request.vector,
            selections.contains_key(&get_address(request)),
        )
    };
    let read_vector = |indexes: &[usize]| {
        let ((vector, is_gathered), group) = (
            get_group(&indexes[0]),
            indexes.iter().map(|x| &requests[*x]),
        );
        let values = match unit.filter(|_| is_gathered) {
            Some(unit) => unit.gather_vector(
                vector,
                &Vec::from_iter(group.map(|x| &selections[&get_address(x)])),
            )?,
            None => Vec::from_iter(group.map(|x| {
                unpack_values(
                    geometry,
                    x.part.get_pages().iter(),
                    x.view.find_position(vector),
                )
            })),
        };
        let add_hint = |(index, values): (&usize, IntVector)| {
            let PartRequest {
                view, seed, part, ..
            } = &requests[*index];
            let hint = part.build_hint(
                geometry,
                seed,
                (vector, view.find_position(vector)),
                &values,
            )?;
            Ok((values, hint))
        };
        (indexes.par_iter().zip(values).map(add_hint)).collect::<Result<Vec<_>, StorageError>>()
    };
    let mut order = Vec::from_iter(0..requests.len());
    order.sort_by_cached_key(get_group);
    let groups = order.par_chunk_by(|left, right| get_group(left) == get_group(right));
    let inputs: Vec<_> = groups.map(read_vector).collect::<Result<_, _>>()?;
    Ok(restore_order(order, inputs))
}

/// Concatenates `groups`, and moves each item to its entry of `indexes`, which is a permutation.
pub(crate) fn restore_order<T>(indexes: Vec<usize>, groups: Vec<Vec<T>>) -> Vec<T> {
    let mut items = Vec::from_iter(indexes.into_iter().zip(groups.into_iter().flatten()));
    items.sort_by_key(|(index, _)| *index);
    items.into_iter().map(|(_, item)| item).collect()
}
