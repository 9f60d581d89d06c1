//! The values of vectors and columns, as the prover reads them.

use std::ops::Range;

use tallyhouse_field::{Field, Scalar, ScalarExt};
use tallyhouse_primitives::{IntSlice, IntVector};

/// Consecutive values of a column.
#[derive(Debug, Clone, Copy)]
pub enum Values<'a> {
    Int(IntSlice<'a>),
    Field(&'a [Scalar]),
}

/// Owned [`Values`].
#[derive(Debug, Clone)]
pub enum ValueVector {
    Int(IntVector),
    /// Much slower to commit to than integers. Use it for inverses.
    Field(Vec<Scalar>),
}

/// A column as chunks `(first row, values)` in ascending order. Uncovered rows are zero.
///
/// Chunks do not overlap, and each starts at a multiple of the page size.
#[derive(Debug, Clone, Default)]
pub struct ColumnData<'a> {
    pub chunks: Vec<(usize, Values<'a>)>,
}

impl Values<'_> {
    pub fn len(self) -> usize {
        match self {
            Self::Int(values) => values.len(),
            Self::Field(values) => values.len(),
        }
    }

    pub fn is_empty(self) -> bool {
        self.len() == 0
    }

    /// Returns the value at `index`, or zero past the end.
    pub fn get_padded(self, index: usize) -> Scalar {
        match self {
            Self::Int(values) => Scalar::from_i256(values.get_padded(index)),
            Self::Field(values) => values.get(index).copied().unwrap_or(Scalar::ZERO),
        }
    }

    /// Returns the values in `range`, clipped to the length.
    pub fn slice(self, range: Range<usize>) -> Self {
        match self {
            Self::Int(values) => Self::Int(values.slice(range)),
            Self::Field(values) => {
                let end = range.end.min(values.len());
                Self::Field(&values[range.start.min(end)..end])
            }
        }
    }
}

impl ValueVector {
    pub fn as_values(&self) -> Values<'_> {
        match self {
            Self::Int(values) => Values::Int(values.as_slice()),
            Self::Field(values) => Values::Field(values),
        }
    }
}

impl From<IntVector> for ValueVector {
    fn from(values: IntVector) -> Self {
        Self::Int(values)
    }
}

impl<'a> From<Values<'a>> for ColumnData<'a> {
    fn from(values: Values<'a>) -> Self {
        Self {
            chunks: vec![(0, values)],
        }
    }
}

impl ColumnData<'_> {
    pub fn get_value(&self, row: usize) -> Scalar {
        let count = self.chunks.partition_point(|(start, _)| *start <= row);
        (self.chunks[..count].last()).map_or(Scalar::ZERO, |(start, values)| {
            values.get_padded(row - start)
        })
    }

    /// Returns the row from which all values are zero.
    pub fn get_end(&self) -> usize {
        (self.chunks.last()).map_or(0, |(start, values)| start + values.len())
    }
}
