//! The hidden outputs of a piece, which the prover of the final step needs.

use std::fmt;

use serde::{Deserialize, Serialize};
use tallyhouse_commit::{ProverKey, Scalars};
use tallyhouse_field::Scalar;
use tallyhouse_primitives::{I256, IntSlice, IntVector, Level};
use tallyhouse_proof::{CommittedPage, ValueVector, check_length};

use super::VerifiedPiece;
use crate::{
    CircuitError,
    builder::{Circuit, FormatVersion},
    interval::IntervalExt,
};

/// The values and blinders of a piece's outputs. It shows every group, suppressed ones included.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceSecret {
    version: FormatVersion,
    pub(crate) columns: Vec<SecretColumn>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SecretColumn {
    /// Without trailing zeros.
    pub values: ColumnValues,
    /// One for each page.
    pub blinders: Vec<Scalar>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ColumnValues {
    Narrow(Vec<i64>),
    /// The high and low half of each value.
    Wide(Vec<(i128, i128)>),
}

impl fmt::Debug for PieceSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PieceSecret({} columns)", self.columns.len())
    }
}

impl ColumnValues {
    fn new(values: IntSlice) -> Self {
        let length = (0..values.len()).rfind(|row| values.get_padded(*row) != 0);
        let values = values.slice(0..length.map_or(0, |row| row + 1));
        match values.iter().map(i64::try_from).collect() {
            Ok(narrow) => Self::Narrow(narrow),
            Err(_) => Self::Wide(values.iter().map(I256::into_words).collect()),
        }
    }

    fn decode_values(&self) -> Vec<I256> {
        match self {
            Self::Narrow(values) => values.iter().map(|value| I256::from(*value)).collect(),
            Self::Wide(values) => values.iter().map(|x| I256::from_words(x.0, x.1)).collect(),
        }
    }
}

impl PieceSecret {
    pub(crate) fn new(circuit: &Circuit, pages: Vec<Vec<CommittedPage>>) -> Self {
        let witnesses = circuit.program.witnesses.iter().zip(&circuit.witnesses);
        let outputs = witnesses.filter_map(|(shape, values)| match &**values {
            ValueVector::Int(values) if shape.is_output => Some(values),
            _ => None,
        });
        let to_column = |(values, pages): (&IntVector, Vec<CommittedPage>)| SecretColumn {
            values: ColumnValues::new(values.as_slice()),
            blinders: pages.iter().map(|page| page.blinder).collect(),
        };
        Self {
            version: FormatVersion::V1,
            columns: outputs.zip(pages).map(to_column).collect(),
        }
    }

    /// Returns the approximate size in memory.
    pub fn count_bytes(&self) -> usize {
        let count_bytes = |column: &SecretColumn| match &column.values {
            ColumnValues::Narrow(values) => size_of_val(&values[..]),
            ColumnValues::Wide(values) => size_of_val(&values[..]),
        } + size_of_val(&column.blinders[..]);
        self.columns.iter().map(count_bytes).sum()
    }

    /// Returns each output column of `piece` at its full length, after checking sizes and bounds.
    pub(crate) fn decode_columns(
        &self,
        piece: &VerifiedPiece,
    ) -> Result<Vec<IntVector>, CircuitError> {
        check_length(
            "secret columns",
            piece.commitments.len(),
            self.columns.len(),
        )?;
        let shapes = piece.tables.iter().flat_map(|table| {
            let bounds = table.list_column_bounds().into_iter();
            bounds.map(|bounds| (table.count_rows(), bounds))
        });
        let columns = self.columns.iter().zip(&piece.commitments).zip(shapes);
        columns
            .map(|((column, pages), (row_count, bounds))| {
                check_length("blinders", pages.len(), column.blinders.len())?;
                let mut values = column.values.decode_values();
                // A proof admits sums that cancel only modulo the field's order. The final prover
                // computes with integers, so it accepts only the magnitudes of honest sums.
                if values.len() > row_count || !values.iter().all(|x| bounds.contains(*x)) {
                    return Err(CircuitError::InvalidSecret("a column exceeds its bounds"));
                }
                values.resize(row_count, I256::ZERO);
                Ok(IntVector::from_values(&values))
            })
            .collect()
    }
}

/// Checks that `secret` opens the outputs of `piece`, so that the final step can be proved.
pub fn check_secret(
    key: &ProverKey,
    piece: &VerifiedPiece,
    secret: &PieceSecret,
) -> Result<(), CircuitError> {
    let page_rows = key.geometry().row_capacity(Level::Page);
    let columns = secret.decode_columns(piece)?;
    let mut pages = Vec::new();
    for (values, column) in columns.iter().zip(&secret.columns) {
        for (index, blinder) in column.blinders.iter().enumerate() {
            let rows = index * page_rows..(index + 1) * page_rows;
            pages.push((Scalars::from(values.as_slice().slice(rows)), *blinder));
        }
    }
    if key.commit_pages(&pages) != piece.commitments.concat() {
        return Err(CircuitError::InvalidSecret(
            "it does not open the commitments",
        ));
    }
    Ok(())
}
