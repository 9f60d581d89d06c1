//! The check of an answer against a signed header.

use std::collections::{BTreeMap, BTreeSet};

use tallyhouse_circuit::{VerifiedPiece, verify_final, verify_piece};
use tallyhouse_commit::{BatchVerifier, VerifierKey};
use tallyhouse_ledger::{Header, ManifestUnit};
use tallyhouse_plan::QueryResult;
use tallyhouse_primitives::{Digest, codec};
use tallyhouse_schema::encode_text;

use crate::{Answer, AnswerError, CompiledQuery, Piece};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedAnswer {
    pub result: QueryResult,
    pub long_texts: Vec<String>,
}

/// Pieces that earlier answers proved, by the digest of their statement and proof.
///
/// # Soundness
///
/// `get_piece` returns only what `insert_piece` stored under the same key and verifier key.
pub trait PieceCache {
    fn get_piece(&self, key: &Digest) -> Option<VerifiedPiece>;
    fn insert_piece(&self, key: Digest, piece: VerifiedPiece);
}

pub struct NoCache;

impl PieceCache for NoCache {
    fn get_piece(&self, _key: &Digest) -> Option<VerifiedPiece> {
        None
    }

    fn insert_piece(&self, _key: Digest, _piece: VerifiedPiece) {}
}

/// Returns the result of `query` over the state of `header`, if `encoded_answer` proves it.
///
/// # Soundness
///
/// The caller has verified `header`, and compiled `query` from its own plan.
pub fn verify_answer(
    key: &VerifierKey,
    header: &Header,
    query: &CompiledQuery,
    encoded_answer: &[u8],
    cache: &impl PieceCache,
) -> Result<VerifiedAnswer, AnswerError> {
    Answer::check_version(encoded_answer)?;
    let answer: Answer = codec::decode(encoded_answer)?;
    let manifest_query = query.build_manifest_query(answer.vectors, !answer.views.is_empty());
    let manifest = answer.manifest.verify_sparse(header, &manifest_query)?;
    let (expected, actual) = (query.head_digest(), manifest.head.compute_digest());
    if actual != expected {
        return Err(AnswerError::WrongCommitment { expected, actual });
    }

    let (limit, actual) = (query.max_view_count, answer.views.len());
    if actual > limit {
        return Err(AnswerError::TooManyViews { limit, actual });
    }
    let views = answer.views.into_iter();
    let views = BTreeMap::from_iter(views.map(|(id, layout)| (id, query.bind_view(layout))));

    let mut batch = BatchVerifier::new(key);
    let mut pieces = Vec::new();
    for (piece, units) in answer
        .pieces
        .iter()
        .zip(resolve_cover(&answer.pieces, &manifest.units)?)
    {
        let (statement, _) = query.build_covered_statement(
            &units,
            &manifest_query.vectors,
            &piece.covers,
            &views,
        )?;
        let cache_key = Digest::hash_value(
            "tallyhouse/verified-piece/v1",
            &(statement.digest(), &piece.proof),
        );
        let verified = match cache.get_piece(&cache_key) {
            Some(verified) => verified,
            None => verify_piece(&statement, &piece.proof, &mut batch)?,
        };
        pieces.push((cache_key, verified));
    }
    let outputs = Vec::from_iter(pieces.iter().map(|(_, verified)| verified));
    verify_final(
        query.circuit(),
        &query.context().0,
        &outputs,
        &answer.result,
        &answer.final_proof,
        &mut batch,
    )?;
    batch.verify()?;
    for (cache_key, verified) in pieces {
        cache.insert_piece(cache_key, verified);
    }

    let text_digests = BTreeSet::from_iter(answer.long_texts.iter().map(|text| encode_text(text)));
    if text_digests != query.list_text_digests(&answer.result) {
        return Err(AnswerError::WrongTexts);
    }
    Ok(VerifiedAnswer {
        result: answer.result,
        long_texts: answer.long_texts,
    })
}

/// Returns the units of each piece, if the pieces contain every unit exactly once.
fn resolve_cover<'a>(
    pieces: &[Piece],
    units: &'a [ManifestUnit],
) -> Result<Vec<Vec<&'a ManifestUnit>>, AnswerError> {
    let mut uncovered = Vec::from_iter(units.iter().map(Some));
    let mut take_unit = |index: &u32| {
        let unknown = AnswerError::UnknownUnit {
            index: *index,
            unit_count: units.len(),
        };
        uncovered
            .get_mut(*index as usize)
            .ok_or(unknown)?
            .take()
            .ok_or(AnswerError::RepeatedUnit(*index))
    };
    let resolve_piece = |piece: &Piece| match piece.unit_indexes.as_slice() {
        [] => Err(AnswerError::EmptyPiece),
        indexes => indexes.iter().map(&mut take_unit).collect(),
    };
    let cover = pieces.iter().map(resolve_piece).collect::<Result<_, _>>()?;
    match uncovered.iter().position(Option::is_some) {
        Some(index) => Err(AnswerError::OmittedUnit(index)),
        None => Ok(cover),
    }
}
