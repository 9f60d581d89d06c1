//! The final step: a proof that a result follows from the outputs of pieces.

mod aggregates;
mod inputs;
pub(crate) mod reveal;

use serde::{Deserialize, Serialize};
use tallyhouse_commit::{BatchVerifier, Commitment, ProverKey};
use tallyhouse_plan::QueryResult;
use tallyhouse_primitives::{Geometry, IntSlice, IntVector, Level};
use tallyhouse_proof::{CommittedPage, InputUnit};

use self::reveal::build_final;
use crate::{
    CircuitError, Cost, PieceSecret, QueryCircuit, VerifiedPiece,
    builder::{Builder, CircuitProof, Role},
    cost::estimate_cost,
};

/// A zero-knowledge proof that a [`QueryResult`] is the merge of some pieces.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinalProof(pub(crate) CircuitProof);

/// Merges `pieces` and proves the result, on the current rayon pool. The proof is valid only for
/// `context` and this order of pieces.
///
/// A secret that fails [`check_secret`](crate::check_secret) yields an error or an invalid proof.
pub fn prove_final(
    key: &ProverKey,
    query: &QueryCircuit,
    context: &[u8],
    pieces: &[(&VerifiedPiece, &PieceSecret)],
) -> Result<(QueryResult, FinalProof), CircuitError> {
    let (mut columns, mut units) = (Vec::new(), Vec::new());
    for (piece, secret) in pieces {
        columns.extend(secret.decode_columns(piece)?);
        let blinders = secret.columns.iter().flat_map(|column| &column.blinders);
        let pages = piece.commitments.iter().flatten().zip(blinders);
        units.extend(pages.map(|(&commitment, &blinder)| {
            InputUnit::from(CommittedPage {
                commitment,
                blinder,
            })
        }));
    }
    let parts = split_pages(query.geometry, &columns);
    let builder = Builder::new(query.geometry, Role::Prover { parts: &parts });
    let pieces = Vec::from_iter(pieces.iter().map(|(piece, _)| *piece));
    let result = build_final(&builder, query, &pieces, None)?;
    let (proof, _) =
        (builder.finish()).prove(key, &bind_context(query, context), &parts, &units)?;
    Ok((result, FinalProof(proof)))
}

/// Checks the field equations of `proof`, and adds its curve equations to `batch`.
///
/// # Soundness
///
/// `result` is proved only once [`BatchVerifier::verify`] succeeds. Each piece must have been
/// verified for a statement with the digest of one that `query` built, and those statements must
/// cover each unit that can pass the filter exactly once.
pub fn verify_final(
    query: &QueryCircuit,
    context: &[u8],
    pieces: &[&VerifiedPiece],
    result: &QueryResult,
    proof: &FinalProof,
    batch: &mut BatchVerifier,
) -> Result<(), CircuitError> {
    let builder = Builder::new(query.geometry, proof.0.get_verifier_role());
    build_final(&builder, query, pieces, Some(result))?;
    let commitments: Vec<Commitment> = pieces.iter().flat_map(|x| x.commitments.concat()).collect();
    let context = bind_context(query, context);
    (builder.finish()).verify(batch, &context, &commitments, &proof.0)?;
    Ok(())
}

/// Estimates the cost of [`prove_final`].
pub fn estimate_final_cost(
    query: &QueryCircuit,
    pieces: &[&VerifiedPiece],
) -> Result<Cost, CircuitError> {
    // Under suppression the table of groups is sized by capacity class, not by the result.
    let mut query = query.clone();
    query
        .plan
        .suppression
        .get_or_insert(tallyhouse_plan::Suppression {
            min_group_size: 1,
            contributors: None,
        });
    estimate_cost(query.geometry, |builder| {
        build_final(builder, &query, pieces, Some(&QueryResult::default())).map(drop)
    })
}

pub(crate) fn split_pages(geometry: Geometry, columns: &[IntVector]) -> Vec<IntSlice<'_>> {
    let page_rows = geometry.row_capacity(Level::Page);
    let pages = columns.iter().flat_map(|column| {
        let starts = (0..column.len()).step_by(page_rows);
        starts.map(move |start| column.as_slice().slice(start..start + page_rows))
    });
    pages.collect()
}

fn bind_context(query: &QueryCircuit, context: &[u8]) -> Vec<u8> {
    [&query.plan_digest.0, context].concat()
}
