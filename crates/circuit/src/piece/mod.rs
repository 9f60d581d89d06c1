//! Pieces: proofs that hidden, committed tables hold a query's partial results over some units.

mod audit;
mod coarsening;
mod code_check;
mod code_search;
mod comparisons;
mod deferral;
mod deferral_search;
mod emitter;
mod input;
mod mark_search;
mod narrowing;
pub(crate) mod outputs;
mod rollup;
mod scan;
mod scan_table;
pub(crate) mod secret;
mod staging;
mod statement;
mod truncation;

use std::ops::Range;

pub use audit::{AuditProof, AuditProver, AuditStatement, AuditedRows, KeyRanks};
pub use input::InputData;
use rayon::prelude::*;
pub use rollup::Rollup;
pub use secret::{PieceSecret, check_secret};
use serde::{Deserialize, Serialize};
pub use statement::{InputId, PieceStatement};
use tallyhouse_commit::{BatchVerifier, Commitment, ProverKey};
use tallyhouse_proof::{InputUnit, check_length};

use self::{input::UnitRows, outputs::build_outputs};
use crate::{
    CircuitError, Cost,
    builder::{Builder, CircuitProof, Role},
    cost::estimate_bounded_cost,
    partial::OutputTable,
    query::Partials,
};

/// A zero-knowledge proof of a [`PieceStatement`] or a merge. It contains the commitments to the
/// outputs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceProof(pub(crate) CircuitProof);

/// The committed outputs of a piece or a merge whose proof was accepted. A decoded value is only a
/// description for a prover, and proves nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerifiedPiece {
    pub(crate) partials: Partials,
    /// Empty if the statement shows that no row passes the filter.
    pub(crate) tables: Vec<OutputTable>,
    /// The pages of each column of each table.
    pub(crate) commitments: Vec<Vec<Commitment>>,
}

impl VerifiedPiece {
    /// Returns the number of committed values.
    pub fn count_cells(&self) -> usize {
        (self
            .tables
            .iter()
            .map(|x| x.count_rows() * x.count_columns()))
        .sum()
    }

    /// Returns each table with the indexes of its columns.
    pub(crate) fn iter_tables(&self) -> impl Iterator<Item = (&OutputTable, Range<usize>)> {
        self.tables.iter().scan(0, |end, table| {
            let start = std::mem::replace(end, *end + table.count_columns());
            Some((table, start..*end))
        })
    }
}

impl PieceStatement {
    /// Estimates the cost of [`prove_bounded_piece`].
    pub fn estimate_bounded_cost(&self, max_group_count: usize) -> Result<Cost, CircuitError> {
        estimate_bounded_cost(self.geometry, max_group_count, |builder| {
            build_outputs(builder, self);
            Ok(())
        })
    }

    /// Returns the rows and the opening hint of each input.
    pub(crate) fn open_inputs<'a>(
        &self,
        inputs: &[InputData<'a>],
    ) -> Result<(Vec<UnitRows<'a>>, Vec<InputUnit>), CircuitError> {
        check_length("inputs", self.list_inputs().len(), inputs.len())?;
        let vectors = (inputs.par_iter().zip(&self.row_counts))
            .map(|(input, row_count)| input.join_runs(*row_count))
            .collect::<Result<Vec<_>, _>>()?;
        let to_unit = |(input, commitment): (&InputData, &Commitment)| InputUnit {
            commitment: *commitment,
            hint: input.hint.clone(),
        };
        let units = inputs.iter().zip(&self.commitments).map(to_unit);
        Ok((vectors, units.collect()))
    }
}

/// Proves `statement` on the current rayon pool. `inputs` follows [`PieceStatement::list_inputs`].
///
/// Rows that differ from the commitments yield a proof that does not verify.
pub fn prove_piece(
    key: &ProverKey,
    statement: &PieceStatement,
    inputs: &[InputData],
) -> Result<(PieceProof, PieceSecret), CircuitError> {
    prove_bounded_piece(key, statement, inputs, usize::MAX)
}

/// As [`prove_piece`], within the memory of [`PieceStatement::estimate_bounded_cost`]. It fails before
/// any proving if an output table has, or from its first rows seems to have, more groups.
pub fn prove_bounded_piece(
    key: &ProverKey,
    statement: &PieceStatement,
    inputs: &[InputData],
    max_group_count: usize,
) -> Result<(PieceProof, PieceSecret), CircuitError> {
    let (vectors, units) = statement.open_inputs(inputs)?;
    let parts = Vec::from_iter(vectors.iter().map(|vector| vector.as_slice()));
    let mut builder = Builder::new(statement.geometry, Role::Prover { parts: &parts });
    builder.max_group_count = max_group_count;
    let circuit = tracing::trace_span!("witnesses").in_scope(|| {
        build_outputs(&builder, statement);
        builder.finish()
    });
    if builder.has_excess_groups.get() {
        return Err(CircuitError::TooManyGroups(max_group_count));
    }
    let (proof, pages) = circuit.prove(key, &statement.digest().0, &parts, &units)?;
    Ok((PieceProof(proof), PieceSecret::new(&circuit, pages)))
}

/// Checks the field equations of `proof`, and adds its curve equations to `batch`.
///
/// # Soundness
///
/// The result means nothing until [`BatchVerifier::verify`] succeeds. From then on it may be cached
/// under [`PieceStatement::digest`].
pub fn verify_piece(
    statement: &PieceStatement,
    proof: &PieceProof,
    batch: &mut BatchVerifier,
) -> Result<VerifiedPiece, CircuitError> {
    let builder = Builder::new(statement.geometry, proof.0.get_verifier_role());
    let tables = build_outputs(&builder, statement);
    let context = statement.digest().0;
    let commitments =
        (builder.finish()).verify(batch, &context, &statement.commitments, &proof.0)?;
    Ok(VerifiedPiece {
        partials: statement.partials.clone(),
        tables,
        commitments,
    })
}
