//! The check of an answer against a signed header.

use std::collections::BTreeSet;

use tallyhouse_circuit::VerifiedPiece;
use tallyhouse_ledger_types::{Header, ManifestUnit};
use tallyhouse_opening::VerifierKey;
use tallyhouse_plan::QueryResult;
use tallyhouse_primitives::Digest;
use tallyhouse_schema::encode_text;

use crate::{
    Answer, AnswerError, CompiledQuery, DeferredEquations, FinalStep, join::reduce_join,
    tree::reduce_tree,
};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedAnswer {
    pub result: QueryResult,
    pub long_texts: Vec<String>,
}

/// The steps that earlier answers proved, by the digest of their statement and proof.
///
/// # Soundness
///
/// A look-up finds only what was inserted under the same key and verifier key.
pub trait PieceCache {
    fn get_piece(&self, key: &Digest) -> Option<VerifiedPiece>;
    fn insert_piece(&self, key: Digest, piece: VerifiedPiece);

    fn has_final_step(&self, _key: &Digest) -> bool {
        false
    }

    fn insert_final_step(&self, _key: Digest) {}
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
    let mut answer = Answer::decode(query, encoded_answer)?;
    verify_decoded_answer(key, header, query, &answer, cache)?;
    answer.result.rows.truncate(query.get_max_delivered_rows());
    Ok(VerifiedAnswer {
        result: answer.result,
        long_texts: answer.long_texts,
    })
}

/// As [`verify_answer`]. If it succeeds, `answer` proves its result and its long texts.
pub fn verify_decoded_answer(
    key: &VerifierKey,
    header: &Header,
    query: &CompiledQuery,
    answer: &Answer,
    cache: &impl PieceCache,
) -> Result<(), AnswerError> {
    reduce_answer(key, header, query, answer, cache)?.verify(cache)
}

/// As [`verify_answer`], but `answer` proves its result and its long texts only if the returned
/// equations hold.
pub fn reduce_answer(
    key: &VerifierKey,
    header: &Header,
    query: &CompiledQuery,
    answer: &Answer,
    cache: &impl PieceCache,
) -> Result<DeferredEquations, AnswerError> {
    answer.check_format(query)?;
    answer.check_join_step(query)?;
    let refined = (answer.source_plan.as_ref()).map(|plan| query.clone().with_source_plan(plan));
    let refined = refined.transpose()?;
    let query = refined.as_ref().unwrap_or(query);
    let views = query.bind_views(answer.views.clone())?;

    let (vectors, mut shards) = (answer.vectors.clone(), Vec::new());
    let mut manifest_query = query.build_manifest_query(vectors, !answer.views.is_empty());
    if let Some(generations) = &answer.generations {
        (manifest_query.merged_segments, shards) =
            generations.verify_shards(header, query, &views)?;
    }
    let mut manifest = answer.manifest.verify_sparse(header, &manifest_query)?;
    let (expected, actual) = (query.head_digest(), manifest.head.compute_digest());
    if actual != expected {
        return Err(AnswerError::WrongCommitment { expected, actual });
    }

    if answer.pieces.iter().any(|x| x.unit_indexes.is_empty()) {
        return Err(AnswerError::EmptyPiece);
    }
    let mut scans = Vec::from_iter(
        answer
            .pieces
            .iter()
            .map(|x| (&x.unit_indexes, &x.covers, &x.code_limits)),
    );
    if let FinalStep::Whole(step) = &answer.final_step {
        scans.push((&step.unit_indexes, &step.covers, &step.code_limits));
    }
    query.retain_covered_units(&mut manifest.units, |unit| (unit.info, &unit.column_days));
    manifest.units.extend(shards);
    let extremes = query.find_time_extremes();
    let is_required = |unit: &ManifestUnit| {
        let days = query.list_column_days(unit.info.days, &unit.column_days);
        (extremes.as_ref()).is_none_or(|x| !x.is_unaffected(&answer.result, &days))
    };
    let cover = resolve_cover(
        scans.iter().map(|(indexes, ..)| *indexes),
        &manifest.units,
        is_required,
    )?;
    let mut statements = Vec::new();
    for ((_, covers, code_limits), units) in scans.into_iter().zip(cover) {
        let (statement, _) = query.build_covered_statement(
            &units,
            &manifest_query.vectors,
            covers,
            code_limits,
            &views,
        )?;
        statements.push(statement);
    }
    let equations = reduce_tree(key, query, answer, &statements, cache)?;

    let text_digests = BTreeSet::from_iter(answer.long_texts.iter().map(|text| encode_text(text)));
    if text_digests
        != query
            .iter_text_digests(&answer.result)
            .map(|(_, digest)| digest)
            .collect()
    {
        return Err(AnswerError::WrongTexts);
    }
    match &answer.final_step {
        FinalStep::Joined(step) => reduce_join(
            (key, header),
            query,
            (step, &answer.result),
            equations,
            cache,
        ),
        _ => Ok(equations),
    }
}

/// Returns the units of each scan, if the scans contain every required unit, and no unit twice.
fn resolve_cover<'a>(
    scans: impl Iterator<Item = &'a Vec<u32>>,
    units: &'a [ManifestUnit],
    is_required: impl Fn(&ManifestUnit) -> bool,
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
    let resolve_scan = |indexes: &Vec<u32>| indexes.iter().map(&mut take_unit).collect();
    let cover = scans.map(resolve_scan).collect::<Result<_, _>>()?;
    match uncovered
        .iter()
        .position(|unit| unit.is_some_and(&is_required))
    {
        Some(index) => Err(AnswerError::OmittedUnit(index)),
        None => Ok(cover),
    }
}
