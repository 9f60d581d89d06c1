//! Pieces: proofs that hidden, committed tables hold a query's partial results over some units.

mod coarsening;
mod code_search;
mod emitter;
mod input;
mod narrowing;
pub(crate) mod outputs;
mod rollup;
mod scan;
pub(crate) mod secret;
mod staging;
mod statement;

pub use input::InputData;
use rayon::prelude::*;
pub use rollup::Rollup;
pub use secret::{PieceSecret, check_secret};
use serde::{Deserialize, Serialize};
pub use statement::{InputId, PieceStatement};
use tallyhouse_commit::{BatchVerifier, Commitment, ProverKey};
use tallyhouse_proof::{InputUnit, check_length};

use self::outputs::{OutputTable, build_outputs};
use crate::{
    CircuitError,
    builder::{Builder, CircuitProof, Role},
    query::Partials,
};

/// A zero-knowledge proof of a [`PieceStatement`]. It contains the commitments to the outputs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceProof(pub(crate) CircuitProof);

/// The committed outputs of a piece whose proof was accepted.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedPiece {
    pub(crate) partials: Partials,
    /// Empty if the statement shows that no row passes the filter.
    pub(crate) tables: Vec<OutputTable>,
    /// The pages of each column of each table.
    pub(crate) commitments: Vec<Vec<Commitment>>,
}

/// Proves `statement` on the current rayon pool. `inputs` follows [`PieceStatement::list_inputs`].
///
/// Rows that differ from the commitments yield a proof that does not verify.
pub fn prove_piece(
    key: &ProverKey,
    statement: &PieceStatement,
    inputs: &[InputData],
) -> Result<(PieceProof, PieceSecret), CircuitError> {
    check_length("inputs", statement.list_inputs().len(), inputs.len())?;
    let vectors = (inputs.par_iter().zip(&statement.row_counts))
        .map(|(input, row_count)| input.join_runs(*row_count))
        .collect::<Result<Vec<_>, _>>()?;
    let parts = Vec::from_iter(vectors.iter().map(|vector| vector.as_slice()));
    let builder = Builder::new(statement.geometry, Role::Prover { parts: &parts });
    let circuit = tracing::trace_span!("witnesses").in_scope(|| {
        build_outputs(&builder, statement);
        builder.finish()
    });
    let to_unit = |(input, commitment): (&InputData, &Commitment)| InputUnit {
        commitment: *commitment,
        hint: input.hint.clone(),
    };
    let units = Vec::from_iter(inputs.iter().zip(&statement.commitments).map(to_unit));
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
