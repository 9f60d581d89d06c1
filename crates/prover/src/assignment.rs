//! The values of a program's committed vectors.

use tallyhouse_primitives::{Geometry, IntSlice, Level};
use tallyhouse_proof::{
    LengthError, check_length, check_unit_counts,
    program::{Program, UnitShape, VectorId},
};

use crate::columns::{ColumnData, Values};

/// The values of every vector that a [`Program`] declares, in the same order.
#[derive(Debug, Clone, Default)]
pub struct Assignment<'a> {
    /// The rows of each unit of each input: exactly the unit's `row_count` values.
    pub inputs: Vec<Vec<IntSlice<'a>>>,
    /// Each witness, extended with zeros. It may be as long as the witness's pages, so that the
    /// rows past `row_count` can hold (false) non-zero padding.
    pub witnesses: Vec<Values<'a>>,
}

impl<'a> Assignment<'a> {
    pub(crate) fn check_lengths(
        &self,
        geometry: Geometry,
        program: &Program,
    ) -> Result<(), LengthError> {
        check_unit_counts(program, &self.inputs)?;
        for (shape, rows) in (program.inputs.iter().flatten()).zip(self.inputs.iter().flatten()) {
            check_length("rows in an input unit", shape.row_count, rows.len())?;
        }
        check_length("witnesses", program.witnesses.len(), self.witnesses.len())?;
        for (shape, values) in program.witnesses.iter().zip(&self.witnesses) {
            let capacity = (shape.row_count).next_multiple_of(geometry.row_capacity(Level::Page));
            if values.len() > capacity {
                check_length("rows in a witness", shape.row_count, values.len())?;
            }
        }
        Ok(())
    }

    /// Returns `vector` as a column. The lengths must have been checked.
    pub(crate) fn get_column(
        &self,
        geometry: Geometry,
        program: &Program,
        vector: VectorId,
    ) -> ColumnData<'a> {
        match vector {
            VectorId::Input(index) => {
                let ranges = UnitShape::list_row_ranges(geometry, &program.inputs[index]);
                let mut chunks: Vec<_> = (ranges.iter().zip(&self.inputs[index]))
                    .map(|(range, rows)| (range.start, Values::Int(*rows)))
                    .collect();
                // The kernels skip the rows after the last chunk, such as those that a sparse table does not use.
                while let Some((start, values)) = chunks.pop() {
                    if let Values::Int(rows) = values
                        && let rows = rows.trim_zeros()
                        && !rows.is_empty()
                    {
                        chunks.push((start, Values::Int(rows)));
                        break;
                    }
                }
                ColumnData { chunks }
            }
            VectorId::Witness(index) => self.witnesses[index].into(),
        }
    }
}
