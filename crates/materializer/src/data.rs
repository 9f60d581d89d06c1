//! One view of one unit as a holder keeps it, and reads of its parts for a prover.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyhouse_commit::{UnblindedCommitment, UnitHint, derive_blinder};
use tallyhouse_field::Scalar;
use tallyhouse_ledger::ViewAttestation;
use tallyhouse_primitives::{Geometry, IntVector, Level};
use tallyhouse_schema::VectorIndex;
use tallyhouse_storage::{PackedVector, StorageError, UnitReader, concatenate_vectors};
use tallyhouse_views::{PartTree, ViewRows};

use crate::{
    PreparedView,
    rows::{find_rows, sort_rows},
};

/// As secret as the unit's rows, except for `tree`. An index keeps no rows of its own.
#[derive(Default, Serialize, Deserialize)]
pub struct ViewData {
    pub tree: PartTree,
    /// One for each part.
    pub(crate) secrets: Vec<PartSecret>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PartSecret {
    /// The index of the part's first row among the view's rows.
    pub first_row: usize,
    /// The number of rows before the part that have the code of its first row.
    pub earlier_row_count: usize,
    /// For each vector, the hints of a block. Empty lists for a page.
    pub page_commitments: Vec<Arc<[UnblindedCommitment]>>,
    /// For each vector, the rows of a materialized view.
    pub groups: Vec<PackedVector>,
}

pub(crate) fn derive_part_blinder(seed: &[u8; 32], part: usize, vector: VectorIndex) -> Scalar {
    derive_blinder(seed, &(part as u64, vector))
}

impl ViewData {
    pub fn build_attestation(&self, geometry: Geometry, view: &PreparedView) -> ViewAttestation {
        let parts = self.tree.parts().iter();
        let row_count: usize = parts.map(|part| geometry.row_capacity(part.level)).sum();
        ViewAttestation {
            view: view.id,
            root: self.tree.compute_root(view.layout_digest),
            page_count: (row_count >> geometry.page_bits) as u32,
        }
    }

    /// Returns every vector of a materialized view that has parts.
    pub(crate) fn read_groups(&self, geometry: Geometry) -> Vec<IntVector> {
        let read_vector = |index: usize| {
            let parts = self.tree.parts().iter().zip(&self.secrets);
            let parts = Vec::from_iter(parts.map(|(part, secret)| {
                (secret.groups[index].unpack(geometry.row_capacity(part.level)))
                    .expect("a checksummed part has all its rows")
            }));
            concatenate_vectors(&Vec::from_iter(parts.iter().map(|part| part.as_slice())))
        };
        (0..self.secrets[0].groups.len()).map(read_vector).collect()
    }

    /// Returns the rows and the hint of each `(part index, vector)` of `inputs`.
    ///
    /// # Panics
    ///
    /// If this data was not derived from `unit` and `view`, or does not have one of `inputs`.
    pub fn read_inputs(
        &self,
        geometry: Geometry,
        unit: &UnitReader,
        view: &PreparedView,
        inputs: &[(usize, VectorIndex)],
    ) -> Result<Vec<(IntVector, UnitHint)>, StorageError> {
        let sorted = match (
            &view.layout.rows,
            view.layout.find_sort_vector(&view.table_layout),
        ) {
            (ViewRows::Permuted(_), Some(vector)) if !inputs.is_empty() => {
                Some(self.sort_matching_rows(unit, vector, inputs)?)
            }
            _ => None,
        };
        let seed = unit.derive_seed(view.layout_digest);
        let read_input = |&(index, vector): &(usize, VectorIndex)| {
            let (part, secret) = (&self.tree.parts()[index], &self.secrets[index]);
            let position = part
                .commitments
                .iter()
                .position(|(other, _)| *other == vector);
            let position = position.expect("the statement reads only vectors of the part");
            let row_count = geometry.row_capacity(part.level);
            let values = match &sorted {
                Some((rows, codes)) => {
                    let start = codes.partition_point(|code| *code < part.bounds.min_code);
                    let rows = &rows[start + secret.earlier_row_count..][..row_count];
                    unit.gather_vector(vector, rows)?
                }
                None => (secret.groups[position].unpack(row_count))
                    .expect("a checksummed part has all its rows")
                    .into_vector(),
            };
            let blinder = derive_part_blinder(&seed, index, vector);
            let hint = match part.level {
                Level::Page => UnitHint::for_page(blinder),
                _ => UnitHint::for_block(blinder, secret.page_commitments[position].clone()),
            };
            Ok((values, hint))
        };
        inputs.iter().map(read_input).collect()
    }

    /// Returns the unit's rows whose codes are within the bounds of the parts of `inputs`, in the
    /// order of the index, and their codes.
    fn sort_matching_rows(
        &self,
        unit: &UnitReader,
        sort_vector: VectorIndex,
        inputs: &[(usize, VectorIndex)],
    ) -> Result<(Vec<u32>, Vec<u32>), StorageError> {
        let bounds = inputs
            .iter()
            .map(|(part, _)| self.tree.parts()[*part].bounds);
        let ranges = BTreeSet::from_iter(bounds.map(|bounds| (bounds.min_code, bounds.max_code)));
        let rows = find_rows(unit, sort_vector, &Vec::from_iter(ranges))?;
        let codes = unit.gather_vector(sort_vector, &rows)?;
        let mut order = Vec::from_iter(0..rows.len() as u32);
        sort_rows(&mut order, codes.as_slice());
        let select = |index: u32| {
            let index = index as usize;
            (rows[index], codes.as_slice().get_padded(index).as_u32())
        };
        Ok(order.into_iter().map(select).unzip())
    }
}
