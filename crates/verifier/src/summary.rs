//! What the proofs of an answer have read.

use std::collections::BTreeMap;

use tallyhouse_ledger_types::{Header, ViewId};
use tallyhouse_primitives::codec;

use crate::{Answer, AnswerError, CompiledQuery, FinalStep, coverage::build_statements};

/// The scans of one table in an answer.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ScanSummary {
    pub piece_count: usize,
    pub merge_count: usize,
    pub part_count: usize,
    /// The rows that were read from the table itself.
    pub table_row_count: usize,
    /// The rows that were read from each view, in whole pages.
    pub view_row_counts: BTreeMap<ViewId, usize>,
    pub result_bytes: usize,
}

/// Returns the summary of the answer's table, and then that of a joined table. It checks no proof.
pub fn summarize_answer(
    header: &Header,
    query: &CompiledQuery,
    encoded_answer: &[u8],
) -> Result<Vec<ScanSummary>, AnswerError> {
    let answer = Answer::decode(query, encoded_answer)?;
    let refined = (answer.source_plan.as_ref()).map(|plan| query.clone().with_source_plan(plan));
    let refined = refined.transpose()?;
    let query = refined.as_ref().unwrap_or(query);
    let (views, parts) = (
        query.bind_views(answer.views.clone())?,
        answer.derive_parts(query)?,
    );
    let statements = build_statements(header, (query, &parts), &answer, &views)?;
    let (mut final_covers, mut joined) = (&[][..], Vec::new());
    match (&answer.final_step, query.get_joined_query()) {
        (FinalStep::Whole(step), _) => final_covers = &step.covers,
        (FinalStep::Joined(step), Some(right)) => {
            joined = summarize_answer(header, right, &step.right_answer)?;
        }
        _ => {}
    }
    let mut view_row_counts = BTreeMap::new();
    let covers = answer.pieces.iter().flat_map(|piece| &piece.covers);
    for cover in covers.chain(final_covers).flatten() {
        *view_row_counts.entry(cover.view).or_default() +=
            cover.count_view_rows(query.circuit().geometry());
    }
    let row_count: usize = statements.iter().map(|(_, x)| x.count_rows()).sum();
    let summary = ScanSummary {
        piece_count: answer.pieces.len(),
        merge_count: answer.merges.len(),
        part_count: parts.len(),
        table_row_count: row_count.saturating_sub(view_row_counts.values().sum()),
        view_row_counts,
        result_bytes: codec::encode(&answer.result).len(),
    };
    Ok(std::iter::once(summary).chain(joined).collect())
}
