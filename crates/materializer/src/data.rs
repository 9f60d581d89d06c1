//! One view of one unit as a holder keeps it, and reads of its parts for a prover.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyhouse_commit::{Commitment, ProverKey, UnitHint, derive_blinder};
use tallyhouse_field::Scalar;
use tallyhouse_primitives::{Geometry, IntVector, Level};
use tallyhouse_schema::VectorIndex;
use tallyhouse_storage::{PackedVector, StorageError, UnitReader, concatenate_vectors};
use tallyhouse_views::{OpenedVectors, PartId, PartTree};

use crate::PreparedView;

/// A view as it is derived. As secret as the unit's rows.
#[derive(Default, Serialize, Deserialize)]
pub struct ViewData {
    pub tree: PartTree,
    pub(crate) parts: BTreeMap<PartId, StoredPart>,
}

/// A block has no rows of its own, and an index has no values of its own.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct StoredPart {
    /// One for each of the view's vectors.
    pub commitments: Vec<Commitment>,
    /// The rows of the unit in a page of an index.
    pub rows: RowList,
    /// Each vector of a page of a materialized view.
    pub groups: Vec<PackedVector>,
}

/// Increasing row indexes in the Elias-Fano encoding: at most 10 bits each for a page of a segment.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RowList {
    low_bytes: bytes::Bytes,
    /// Entry `i` sets the bit `i + row / 256`.
    high_bits: bytes::Bytes,
}

/// All that a prover needs of one part, besides the unit.
pub struct LoadedPart {
    pub id: PartId,
    block: Option<StoredPart>,
    pages: Vec<StoredPart>,
}

pub(crate) fn derive_part_blinder(seed: &[u8; 32], part: PartId, vector: VectorIndex) -> Scalar {
    derive_blinder(seed, &(part, vector))
}

impl RowList {
    pub fn new(rows: &[u32]) -> Self {
        let bit_count = rows.len() + rows.last().map_or(0, |row| *row as usize >> 8);
        let mut high_bits = vec![0u8; bit_count.div_ceil(64) * 8];
        for (index, row) in rows.iter().enumerate() {
            let bit = index + (*row as usize >> 8);
            high_bits[bit / 8] |= 1 << (bit % 8);
        }
        Self {
            low_bytes: rows.iter().map(|row| *row as u8).collect(),
            high_bits: high_bits.into(),
        }
    }

    pub(crate) fn append_to(&self, rows: &mut Vec<u32>) {
        let mut index = 0;
        for (first_bit, word) in (0..).step_by(64).zip(self.high_bits.as_chunks().0) {
            let mut word = u64::from_le_bytes(*word);
            while word != 0 {
                let high = first_bit + word.trailing_zeros() - index;
                rows.push(high << 8 | u32::from(self.low_bytes[index as usize]));
                (word, index) = (word & (word - 1), index + 1);
            }
        }
    }
}

impl ViewData {
    pub fn read_part(&self, geometry: Geometry, id: PartId) -> Option<LoadedPart> {
        LoadedPart::assemble(geometry, id, |id| self.parts.get(&id).cloned())
    }

    /// Returns every vector of a materialized view, or `None` if it has no parts.
    pub(crate) fn read_groups(&self, geometry: Geometry) -> Option<Vec<IntVector>> {
        let pages = self.parts.values().take(self.tree.count_pages());
        let positions = 0..pages.clone().next()?.groups.len();
        Some(Vec::from_iter(positions.map(|position| {
            unpack_groups(geometry, pages.clone(), position)
        })))
    }
}

fn unpack_groups<'a>(
    geometry: Geometry,
    pages: impl Iterator<Item = &'a StoredPart>,
    position: usize,
) -> IntVector {
    let pages = Vec::from_iter(pages.map(|page| {
        (page.groups[position].unpack(geometry.row_capacity(Level::Page)))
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
        let block = match id.level {
            Level::Page => None,
            _ => Some(read_part(id)?),
        };
        let pages = id.list_pages(geometry).map(PartId::from_page);
        let pages = pages.map(read_part).collect::<Option<_>>()?;
        Some(Self { id, block, pages })
    }

    pub(crate) fn open_vectors(
        &self,
        view: &PreparedView,
        is_read: impl Fn(VectorIndex) -> bool,
    ) -> OpenedVectors {
        let part = self.block.as_ref().unwrap_or(&self.pages[0]);
        OpenedVectors::new(&view.vectors, &part.commitments, is_read)
    }

    /// Returns the values and the hint of each of `vectors`.
    ///
    /// # Panics
    ///
    /// If the part was not derived from `unit` and `view`, or lacks one of `vectors`.
    pub(crate) fn read_inputs(
        &self,
        key: &ProverKey,
        unit: &UnitReader,
        view: &PreparedView,
        vectors: &[VectorIndex],
    ) -> Result<Vec<(IntVector, UnitHint)>, StorageError> {
        let (geometry, seed) = (key.geometry(), unit.derive_seed(view.layout_digest));
        let mut rows = Vec::with_capacity(geometry.row_capacity(self.id.level));
        (self.pages.iter()).for_each(|page| page.rows.append_to(&mut rows));
        let read_input = |&vector: &VectorIndex| {
            let position = (view.vectors.iter().position(|other| *other == vector))
                .expect("the statement reads only vectors of the part");
            let values = match view.layout.get_rollup() {
                None => unit.gather_vector(vector, &rows)?,
                Some(_) => unpack_groups(geometry, self.pages.iter(), position),
            };
            let blinder = derive_part_blinder(&seed, self.id, vector);
            if self.block.is_none() {
                return Ok((values, UnitHint::for_page(blinder)));
            }
            let ids = self.id.list_pages(geometry).map(PartId::from_page);
            let pages = Vec::from_iter(ids.zip(&self.pages).map(|(id, page)| {
                let blinder = derive_part_blinder(&seed, id, vector);
                (page.commitments[position], blinder)
            }));
            let pages = (key.unblind_commitments(&pages)).ok_or(StorageError::WrongCommitments)?;
            Ok((values, UnitHint::for_block(blinder, pages)))
        };
        vectors.iter().map(read_input).collect()
    }
}
