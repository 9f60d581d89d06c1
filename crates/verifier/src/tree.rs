//! The check of an answer's proofs, from the pieces to the final step.

use std::sync::Arc;

use tallyhouse_circuit::{
    FinalStatement, MergeStatement, PieceStatement, VerifiedPiece, verify_piece,
};
use tallyhouse_commit::{BatchVerifier, VerifierKey};
use tallyhouse_plan::QueryResult;
use tallyhouse_primitives::Digest;

use crate::{Answer, AnswerError, CompiledQuery, FinalStep, PieceCache, RangeStep};

/// Checks that `answer.result` follows from the scans in `statements`, each counted exactly once:
/// one for each piece, and then that of a whole final step.
pub(crate) fn verify_tree(
    key: &VerifierKey,
    query: &CompiledQuery,
    answer: &Answer,
    statements: &[PieceStatement],
    cache: &impl PieceCache,
) -> Result<(), AnswerError> {
    let mut batch = BatchVerifier::new(key);
    let mut new_verdicts = Vec::new();
    let mut verify_once = |cache_key, verify: &mut dyn FnMut() -> Result<VerifiedPiece, _>| {
        let outputs = match cache.get_piece(&cache_key) {
            Some(outputs) => outputs,
            None => verify().inspect(|x| new_verdicts.push((cache_key, x.clone())))?,
        };
        Ok::<_, AnswerError>(Some((cache_key, Arc::new(outputs))))
    };
    // The cache key and the outputs of each piece and merge, until a merge takes them.
    let mut roots = Vec::new();
    for (piece, statement) in answer.pieces.iter().zip(statements) {
        let content = (statement.digest(), &piece.proof);
        let cache_key = Digest::hash_value("tallyhouse/verified-piece/v1", &content);
        let mut verify = || Ok(verify_piece(statement, &piece.proof, &mut batch)?);
        roots.push(verify_once(cache_key, &mut verify)?);
    }
    for merge in &answer.merges {
        if merge.children.len() < 2 {
            return Err(AnswerError::TrivialMerge);
        }
        let children = merge.children.iter().map(|index| {
            let child = roots.get_mut(*index as usize).and_then(Option::take);
            child.ok_or(AnswerError::WrongChild(*index))
        });
        let (child_keys, pieces): (Vec<_>, _) = children.collect::<Result<_, _>>()?;
        let content = (child_keys, &merge.proof);
        let cache_key = Digest::hash_value("tallyhouse/verified-merge/v2", &content);
        let (statement, circuit) = (MergeStatement::new(pieces), query.circuit());
        let mut verify = || {
            (statement.verify_outputs(circuit, &merge.proof, &mut batch)).map_err(AnswerError::from)
        };
        roots.push(verify_once(cache_key, &mut verify)?);
    }
    let pieces = Vec::from_iter(roots.into_iter().flatten().map(|(_, outputs)| outputs));
    let statement = FinalStatement {
        query: query.circuit(),
        context: &query.context().0,
        merged: &MergeStatement::new(pieces.clone()),
        scan: statements.get(answer.pieces.len()),
    };
    match &answer.final_step {
        FinalStep::Whole(step) => {
            statement.verify_result(&answer.result, &step.proof, &mut batch)?
        }
        FinalStep::Ranges(steps) => {
            verify_ranges(statement, &pieces, steps, &answer.result, &mut batch)?;
        }
    }
    batch.verify()?;
    for (cache_key, outputs) in new_verdicts {
        cache.insert_piece(cache_key, outputs);
    }
    Ok(())
}

/// Checks one proof for each key range of `whole`, whose inputs are `pieces`.
fn verify_ranges(
    whole: FinalStatement,
    pieces: &[Arc<VerifiedPiece>],
    steps: &[RangeStep],
    result: &QueryResult,
    batch: &mut BatchVerifier,
) -> Result<(), AnswerError> {
    let cuts = Vec::from_iter(steps.iter().map(|step| step.cut.clone()));
    let statements = MergeStatement::list_ranges(pieces, &cuts)?;
    let row_count: u64 = steps.iter().map(|step| u64::from(step.row_count)).sum();
    if row_count != result.rows.len() as u64
        || !(result.rows).is_sorted_by(|left, right| left.keys < right.keys)
        || result.has_suppressed_groups != steps.iter().any(|x| x.has_suppressed_groups)
    {
        return Err(AnswerError::WrongRanges);
    }
    let mut rows = result.rows.iter().cloned();
    for (step, merged) in steps.iter().zip(&statements) {
        let result = QueryResult {
            rows: rows.by_ref().take(step.row_count as usize).collect(),
            has_suppressed_groups: step.has_suppressed_groups,
        };
        FinalStatement { merged, ..whole }.verify_result(&result, &step.proof, batch)?;
    }
    Ok(())
}
