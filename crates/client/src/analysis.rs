//! `EXPLAIN ANALYZE`: what the answers to a query have read, and where their time went.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tallyhouse_answer::{PlanAnswer, QueryResponse};
use tallyhouse_client_types::ClientError;
use tallyhouse_connection::retry_until;
use tallyhouse_ledger_types::{Header, StateQuery, StateReader, Table};
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::messages::state::HeaderChoice;
use tallyhouse_sql::{Bindings, Query};
use tallyhouse_verifier::{ScanSummary, summarize_answer};
use tokio::time::Instant;

use crate::{Client, caches::PlanRequest, definition::get_kind_name, listing::to_text};

/// These bound the output of a lying coordinator.
const MAX_STAGE_COUNT: usize = 32;
const MAX_STAGE_NAME_LENGTH: usize = 16;

/// In the order of their verification.
pub(crate) type PlanTraces = Mutex<Vec<PlanTrace>>;

/// One verified answer from a coordinator.
pub(crate) struct PlanTrace {
    request: Arc<PlanRequest>,
    header: Header,
    encoded: Bytes,
    received_bytes: usize,
    coordinator: NodeId,
    /// From the request to the end of the verification.
    total_time: Duration,
    verify_time: Duration,
    stages: Vec<(String, Duration)>,
}

impl PlanTrace {
    pub fn new<C>(
        request: &Arc<PlanRequest>,
        answer: &PlanAnswer<C>,
        coordinator: NodeId,
        (total_time, stages): (Duration, Vec<(String, Duration)>),
    ) -> Self {
        Self {
            request: request.clone(),
            header: answer.certified.header,
            encoded: answer.encoded.clone(),
            received_bytes: answer.received_bytes,
            coordinator,
            total_time,
            verify_time: answer.verify_time,
            stages,
        }
    }
}

/// Omits the stages that took under a millisecond.
fn format_stages(stages: &[(String, Duration)]) -> String {
    let stages = stages.iter().filter(|(_, time)| time.as_millis() > 0);
    let texts = Vec::from_iter(stages.take(MAX_STAGE_COUNT).map(|(name, time)| {
        let letters = name.chars().filter(char::is_ascii_lowercase);
        let name = String::from_iter(letters.take(MAX_STAGE_NAME_LENGTH));
        format!("{name} {} ms", time.as_millis())
    }));
    match texts.is_empty() {
        true => "none took 1 ms".into(),
        false => texts.join(", "),
    }
}

impl Client {
    /// Runs and pays for `query`, and returns its plan and the analysis in place of its rows.
    pub(crate) async fn analyze_query(
        &self,
        (sql, query): (&str, &Query),
        bindings: &Bindings,
        deadline: Instant,
    ) -> Result<QueryResponse, ClientError> {
        let mut response = self.explain_query(query, bindings, deadline).await?;
        let (start, traces) = (Instant::now(), Arc::<PlanTraces>::default());
        let run = self.run_query(
            (sql, query),
            bindings,
            &|_| Ok(()),
            Some(traces.clone()),
            deadline,
        );
        let result = run.await?;
        let traces = std::mem::take(&mut *traces.lock());
        let mut lines = vec![format!(
            "Statement{}: {} rows in {} ms from {} requests; price {}",
            (result.statement_id).map_or(String::new(), |id| format!(" {id}")),
            result.output.rows.len(),
            start.elapsed().as_millis(),
            traces.len(),
            result.price,
        )];
        for (number, trace) in (1..).zip(traces) {
            lines.push(format!(
                "Request #{number}: {} ms at node {}, of which {} ms to verify; {} of {} bytes received",
                trace.total_time.as_millis(),
                trace.coordinator,
                trace.verify_time.as_millis(),
                trace.received_bytes,
                trace.encoded.len(),
            ));
            let stages = format_stages(&trace.stages);
            lines.push(format!("  Stages, as the node reports them: {stages}"));
            let request = trace.request.clone();
            let summarize =
                move || summarize_answer(&trace.header, &trace.request.query, &trace.encoded);
            let summaries = (self.work_queue.run_evaluation(deadline, summarize).await?)
                .map_err(ClientError::verification)?;
            let queries = std::iter::once(&request.query).chain(request.query.get_joined_query());
            for (query, summary) in queries.zip(summaries) {
                let describe = || self.describe_scans(query.table(), &summary);
                lines.extend(retry_until(deadline, describe).await?);
            }
        }
        let rows = lines.into_iter().map(|line| vec![to_text(line)]);
        response.output.rows.extend(rows);
        Ok(QueryResponse {
            output: response.output,
            saved_answer: None,
            ..result
        })
    }

    async fn describe_scans(
        &self,
        table: &Table,
        summary: &ScanSummary,
    ) -> Result<Vec<String>, ClientError> {
        let (connection, queries) = (self.connection(), vec![StateQuery::Views(table.id)]);
        let header = HeaderChoice::from_min_height(connection.get_write_height()?);
        let read = connection.read_state(header, queries, |state| state.list_views(table.id));
        let (views, name) = (read.await?.value, &table.definition.name.name);
        let mut sources = vec![(summary.table_row_count, format!("table {name}"))];
        sources.extend(summary.view_row_counts.iter().map(|(id, row_count)| {
            let name = match views.iter().find(|view| view.id == *id) {
                Some(view) => format!("{} {}", get_kind_name(view.definition.kind), view.name),
                None => "a view that was dropped since".into(),
            };
            (*row_count, name)
        }));
        sources.retain(|(row_count, _)| *row_count > 0);
        sources.sort_by_key(|(row_count, _)| Reverse(*row_count));
        let mut lines = vec![format!(
            "  Proved over {name} in {} pieces and {} merges, with {} parts; the result has {} bytes",
            summary.piece_count, summary.merge_count, summary.part_count, summary.result_bytes,
        )];
        let describe = |(row_count, name)| format!("    Read {row_count} rows of {name}");
        lines.extend(sources.into_iter().map(describe));
        Ok(lines)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stage_name_cannot_add_lines_or_escape_sequences() {
        let stages = [("plan", 0), ("final\n\u{1b}[2J", 70)];
        let stages = stages.map(|(name, x)| (name.to_owned(), Duration::from_millis(x)));
        assert_eq!(format_stages(&stages), "final 70 ms");
    }
}
