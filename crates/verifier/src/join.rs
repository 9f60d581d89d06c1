//! The check of an answer to a join, above the pieces of its left table.

use serde::{Deserialize, Serialize};
use tallyhouse_circuit::{
    Cut, FinalProof, FinalStatement, MergeStatement, PieceProof, Reduction,
    merge::join::{JoinRange, PairClass},
};
use tallyhouse_ledger_types::Header;
use tallyhouse_opening::VerifierKey;
use tallyhouse_plan::QueryResult;
use tallyhouse_primitives::Digest;

use crate::{
    Answer, AnswerError, CompiledQuery, DeferredEquations, FinalStep, PieceCache, reduce_answer,
};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct JoinStep {
    /// An encoded [`Answer`] over the right table, which ends in [`FinalStep::Hidden`].
    pub right_answer: Vec<u8>,
    /// In increasing order of the join keys. Empty if no piece of the left table has outputs.
    pub ranges: Vec<JoinRangeProof>,
    /// Proves the result from the outputs of `ranges`.
    pub proof: FinalProof,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct JoinRangeProof {
    /// The end of the range, in the pieces of both tables.
    pub cut: Cut,
    pub pair_class: PairClass,
    pub proof: PieceProof,
}

impl Answer {
    /// Checks that exactly a join has a [`JoinStep`], and exactly its right input has no final step.
    pub(crate) fn check_join_step(&self, query: &CompiledQuery) -> Result<(), AnswerError> {
        let is_valid = match self.final_step {
            FinalStep::Joined(_) => {
                query.get_joined_query().is_some() && self.source_plan.is_none()
            }
            FinalStep::Hidden => {
                query.is_joined_query
                    && self.source_plan.is_none()
                    && self.result == QueryResult::default()
            }
            _ => !query.is_join_side(),
        };
        is_valid.then_some(()).ok_or(AnswerError::WrongJoinStep)
    }
}

/// Adds to the `equations` of the left table's pieces those under which `step` proves `result`. The right
/// table's manifest is checked against the same `header`.
pub(crate) fn reduce_join(
    (key, header): (&VerifierKey, &Header),
    query: &CompiledQuery,
    (step, result): (&JoinStep, &QueryResult),
    mut equations: DeferredEquations,
    cache: &impl PieceCache,
) -> Result<DeferredEquations, AnswerError> {
    let right_query = query.get_joined_query().ok_or(AnswerError::WrongJoinStep)?;
    let right_answer = Answer::decode(right_query, &step.right_answer)?;
    let right = reduce_answer(key, header, right_query, &right_answer, cache)?;
    equations.batch.merge(right.batch);
    equations.pieces.extend(right.pieces);

    let (circuit, left_piece_count) = (query.circuit(), equations.hidden_roots.len());
    let pieces = [
        std::mem::take(&mut equations.hidden_roots),
        right.hidden_roots,
    ]
    .concat();
    let content = (
        (query.circuit_digest, query.context()),
        (left_piece_count, &pieces),
        (&step.ranges, &step.proof, result),
    );
    equations.final_step = Digest::hash_value("tallyhouse/verified-join/v4", &content);
    if cache.has_final_step(&equations.final_step) {
        return Ok(equations);
    }
    let mut merged = MergeStatement::default();
    let has_left_rows = (pieces.iter().take(left_piece_count)).any(|x| !x.tables.is_empty());
    if has_left_rows || !step.ranges.is_empty() {
        let cuts = Vec::from_iter(step.ranges.iter().map(|range| range.cut.clone()));
        let statements = MergeStatement::list_ranges(&pieces, &cuts)?;
        for (mut statement, range) in statements.into_iter().zip(&step.ranges) {
            let reduction = Reduction::Join(JoinRange {
                left_piece_count,
                pair_class: range.pair_class,
            });
            statement.reduction = Some(reduction);
            let outputs = statement.verify_outputs(circuit, &range.proof, &mut equations.batch)?;
            merged.add_reduced_outputs(reduction, outputs.into());
        }
    }
    let statement = FinalStatement {
        query: circuit,
        context: &query.context().0,
        merged: &merged,
        scan: None,
    };
    statement.verify_result(result, &step.proof, &mut equations.batch)?;
    Ok(equations)
}
