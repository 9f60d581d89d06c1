//! The check of an answer's proofs, from the pieces to the final step.

use std::sync::Arc;

use tallyhouse_circuit::{
    FinalStatement, MergeStatement, PieceProof, PieceStatement, QueryCircuit, VerifiedPiece,
    verify_piece,
};
use tallyhouse_opening::{BatchVerifier, VerifierKey};
use tallyhouse_plan::QueryResult;
use tallyhouse_primitives::{Digest, require_item};

use crate::{
    Answer, AnswerError, CompiledQuery, DeferredEquations, FinalStep, Piece, PieceCache, RangeStep,
    ReductionProofs, parallel::map_pieces,
};

/// Returns the key of a piece in a [`PieceCache`].
pub(crate) fn compute_verdict_key(statement: &PieceStatement, proof: &PieceProof) -> Digest {
    Digest::hash_value("tallyhouse/verified-piece/v1", &(statement.digest(), proof))
}

/// Returns equations under which `answer.result` follows from the scans in `statements`, each counted
/// exactly once: one for each piece, and then that of a whole final step. Each follows the circuit of `query`
/// or of the part that has built it. For a side of a join, the equations prove only the `hidden_roots`.
pub(crate) fn reduce_tree<'a>(
    key: &VerifierKey,
    query: &CompiledQuery,
    answer: &'a Answer,
    statements: &'a [(&QueryCircuit, PieceStatement)],
    cache: &impl PieceCache,
) -> Result<DeferredEquations, AnswerError> {
    let mut batch = BatchVerifier::new(key);
    let look_up = |(piece, (_, statement)): (&'a Piece, &'a (_, PieceStatement))| {
        let cache_key = compute_verdict_key(statement, &piece.proof);
        (
            cache_key,
            cache.get_piece(&cache_key),
            statement,
            &piece.proof,
        )
    };
    let pieces = Vec::from_iter(answer.pieces.iter().zip(statements).map(look_up));
    let missing = Vec::from_iter(pieces.iter().filter(|(_, cached, ..)| cached.is_none()));
    let verified = map_pieces(missing, |(cache_key, _, statement, proof)| {
        let mut equations = BatchVerifier::new(key);
        let outputs = verify_piece(statement, proof, &mut equations)?;
        Ok(((*cache_key, outputs), equations))
    })?;
    let (mut new_verdicts, equations): (Vec<_>, Vec<_>) = verified.into_iter().unzip();
    equations.into_iter().for_each(|x| batch.merge(x));
    // The circuit and the outputs of each piece and merge, until a merge takes them.
    let (mut roots, mut new_outputs) = (Vec::new(), new_verdicts.iter().map(|(_, x)| x.clone()));
    for ((_, cached, ..), (circuit, _)) in pieces.into_iter().zip(statements) {
        let outputs = require_item(cached.or_else(|| new_outputs.next()))?;
        roots.push(Some((*circuit, Arc::new(outputs))));
    }
    for merge in &answer.merges {
        let children = merge.children.iter().map(|index| {
            let child = roots.get_mut(*index as usize).and_then(Option::take);
            child.ok_or(AnswerError::WrongChild(*index))
        });
        let (circuits, children): (Vec<_>, _) = children.collect::<Result<_, _>>()?;
        // The circuit refuses the children of another branch.
        let [circuit, _, ..] = circuits[..] else {
            return Err(AnswerError::TrivialMerge);
        };
        let statement = MergeStatement::new(children);
        let content = (statement.compute_digest(circuit), &merge.proof);
        let cache_key = Digest::hash_value("tallyhouse/verified-merge/v4", &content);
        let outputs = match cache.get_piece(&cache_key) {
            Some(outputs) => outputs,
            None => (statement.verify_outputs(circuit, &merge.proof, &mut batch))
                .inspect(|outputs| new_verdicts.push((cache_key, outputs.clone())))?,
        };
        roots.push(Some((circuit, Arc::new(outputs))));
    }
    let pieces = Vec::from_iter(roots.into_iter().flatten().map(|(_, outputs)| outputs));
    let statement = FinalStatement {
        query: query.circuit(),
        context: &query.context().0,
        merged: &MergeStatement::new(pieces.clone()),
        scan: statements.get(answer.pieces.len()).map(|(_, scan)| scan),
    };
    let final_step = {
        // No wildcard: the cache key must cover any further field.
        let FinalStatement {
            query: circuit,
            context,
            merged,
            scan,
        } = statement;
        let content = (
            (query.circuit_digest, context),
            (
                merged.compute_digest(circuit),
                scan.map(PieceStatement::digest),
            ),
            (&answer.result, &answer.final_step),
        );
        Digest::hash_value("tallyhouse/verified-final-step/v4", &content)
    };
    let mut hidden_roots = Vec::new();
    match &answer.final_step {
        FinalStep::Joined(_) | FinalStep::Hidden => hidden_roots = pieces,
        _ if cache.has_final_step(&final_step) => {}
        FinalStep::Whole(step) => {
            statement.verify_result(&answer.result, &step.proof, &mut batch)?
        }
        FinalStep::Ranges(steps) => {
            verify_ranges(statement, &pieces, steps, &answer.result, &mut batch)?;
        }
        FinalStep::Reduced(reductions, proof) => {
            let merged = &verify_reductions(statement, reductions, &mut batch)?;
            FinalStatement {
                merged,
                ..statement
            }
            .verify_result(&answer.result, proof, &mut batch)?
        }
    }
    Ok(DeferredEquations {
        batch,
        pieces: new_verdicts,
        final_step,
        hidden_roots,
        early_piece_count: 0,
    })
}

/// Checks every range of each reduction. Returns the inputs of `whole`, with their outputs.
fn verify_reductions(
    whole: FinalStatement,
    reductions: &ReductionProofs,
    batch: &mut BatchVerifier,
) -> Result<MergeStatement, AnswerError> {
    let (pieces, mut merged) = (&whole.merged.pieces, whole.merged.clone());
    for (&reduction, ranges) in reductions {
        let cuts = Vec::from_iter(ranges.iter().map(|(cut, _)| cut.clone()));
        let statements = MergeStatement::list_reduction_ranges(pieces, reduction, &cuts)?;
        for (statement, (_, proof)) in statements.iter().zip(ranges) {
            let outputs = statement.verify_outputs(whole.query, proof, batch)?;
            merged.add_reduced_outputs(reduction, outputs.into());
        }
    }
    Ok(merged)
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
