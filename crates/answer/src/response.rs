//! The results of statements.

use std::time::Duration;

use tallyhouse_ledger_types::{Header, Table, TableName};
use tallyhouse_primitives::Digest;
use tallyhouse_sql::QueryOutput;

use crate::{SavedAnswer, evaluation::QueryRecord};

#[derive(Debug, Clone)]
pub enum Response {
    Rows(Box<QueryResponse>),
    /// A statement whose effect is in a verified, finalized state.
    Command {
        /// PostgreSQL's command tag without its counts, such as `CREATE TABLE`.
        tag: &'static str,
        /// The rows that an `INSERT`, `UPDATE` or `DELETE` affected.
        row_count: Option<u64>,
        /// A consequence that the user should know of, such as what a grant exposes.
        notice: Option<String>,
    },
}

/// Verified rows.
#[derive(Debug, Clone, Default)]
pub struct QueryResponse {
    pub output: QueryOutput,
    /// One for each table that the query read, all at one header.
    pub commitments: Vec<TableCommitment>,
    /// The received size of the answers: results, manifests, and the proofs that the client lacked.
    pub proof_bytes: usize,
    /// The pieces that were verified as they arrived, ahead of their answers.
    pub streamed_piece_count: usize,
    pub verify_time: Duration,
    /// The credits that were paid for the answer.
    pub price: u64,
    /// Names a query in the nodes' logs. Absent for a saved answer.
    pub statement_id: Option<u32>,
    /// Orders the answers and receipts of one connection: a later one never names an older version.
    pub delivery_sequence: u64,
    /// Says if the query used up its grant's choice of a dimension.
    pub notice: Option<String>,
    /// What [`SavedAnswer::verify`] needs. Absent for listings and for queries that read no table.
    pub saved_answer: Option<SavedAnswer>,
}

/// A signed version of a table.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TableCommitment {
    pub table: TableName,
    pub version: u64,
    pub row_count: u64,
    pub digest: Digest,
    /// The height and timestamp of the header that signs it.
    pub height: u64,
    pub signed_at_ms: u64,
}

impl Response {
    pub fn from_tag(tag: &'static str) -> Self {
        Self::Command {
            tag,
            row_count: None,
            notice: None,
        }
    }
}

impl TableCommitment {
    /// Returns `signed_at_ms` in the form `2027-01-07T10:00:00.250Z`.
    pub fn format_signed_at(&self) -> String {
        let time = chrono::DateTime::from_timestamp_millis(self.signed_at_ms as i64);
        time.unwrap_or_default()
            .to_rfc3339_opts(chrono::SecondsFormat::Millis, true)
    }

    fn new(table: &Table, header: &Header) -> Self {
        Self {
            table: table.definition.name.clone(),
            version: table.head.version,
            row_count: table.head.row_count,
            digest: table.head.compute_digest(),
            height: header.height,
            signed_at_ms: header.timestamp_ms,
        }
    }
}

impl QueryResponse {
    /// Returns the warning to show if a grant added noise.
    pub fn describe_noise(&self) -> Option<String> {
        let output = &self.output;
        let parts = [
            output.has_answer_noise.then(|| {
                "the grant adds noise to counts and sums, and withholds any small group".into()
            }),
            output.has_row_noise.then(|| {
                let percent = 100.0 * output.get_margin_confidence();
                format!("sums have noise, and each margin holds with {percent}% confidence")
            }),
        ];
        let parts = Vec::from_iter(parts.into_iter().flatten());
        (!parts.is_empty()).then(|| format!("PERTURBED RESULT: {}", parts.join("; ")))
    }

    /// Returns the warning to show if a grant made the result incomplete.
    pub fn describe_withheld_data(&self) -> Option<&'static str> {
        if self.output.partial_operation.is_some() {
            return Some(
                "PARTIAL RESULT: a window function, LIMIT or condition covers only the groups and values that the grant shows",
            );
        }
        match (
            self.output.has_suppressed_groups && !self.output.has_answer_noise,
            self.output.has_withheld_values,
        ) {
            (true, true) if !self.output.is_exact() => Some(
                "the grant withheld groups and values that cover too few rows, or that noise leaves undefined",
            ),
            (false, true) if !self.output.is_exact() => Some(
                "the grant withheld values that cover too few rows, or that noise leaves undefined",
            ),
            (true, true) => Some("the grant withheld groups and values that cover too few rows"),
            (true, false) => Some("the grant withheld groups that cover too few rows"),
            (false, true) => Some("the grant withheld values that cover too few rows"),
            (false, false) => None,
        }
    }

    pub fn new<C>(output: QueryOutput, record: &QueryRecord<C>) -> Self {
        let snapshots = record.tables.values();
        Self {
            output,
            commitments: snapshots
                .map(|(snapshot, _)| TableCommitment::new(&snapshot.table, snapshot.header()))
                .collect(),
            proof_bytes: record
                .answers
                .values()
                .map(|answer| answer.received_bytes)
                .sum(),
            streamed_piece_count: record
                .answers
                .values()
                .map(|x| x.streamed_piece_count)
                .sum(),
            verify_time: record
                .answers
                .values()
                .map(|answer| answer.verify_time)
                .sum(),
            notice: record.notice.clone(),
            ..Self::default()
        }
    }
}
