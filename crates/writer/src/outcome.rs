//! What a write reports to its caller.

use std::{fmt, ops::Range};

use tallyhouse_client_types::ClientError;
use tallyhouse_ledger_types::{LaneId, TableHead};

/// The verified fact that one signed batch is saved.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BatchReceipt {
    pub lane: LaneId,
    pub row_count: u32,
    /// The height and timestamp of a finalized header whose state contains the batch.
    pub height: u64,
    pub timestamp_ms: u64,
    /// The table at `height`. This version and all later ones contain the batch. The receipt dates
    /// the write, so a concurrent operation may already have reported a later version.
    pub head: TableHead,
    /// Whether it is also proved that no earlier version contains the batch. It is false only if
    /// no node that answered still had the preceding state, or if `was_saved_before` is set.
    pub is_first_version: bool,
    /// Whether an earlier run of the same load saved the batch.
    pub was_saved_before: bool,
}

#[derive(Debug, Clone)]
pub(crate) struct BatchFailure {
    pub cause: ClientError,
    /// Whether a node may hold the batch and still get it saved.
    pub is_unconfirmed: bool,
    /// A height at which the session has a batch of another process, if that is the cause.
    pub conflict_height: Option<u64>,
}

pub(crate) type BatchOutcome = Result<BatchReceipt, BatchFailure>;

/// A write that did not save all of its rows. Row indexes count from 0 within the input. Rows in
/// neither list are not saved.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub struct WriteError {
    pub cause: ClientError,
    pub saved_rows: Vec<Range<u64>>,
    /// Rows that were sent but not confirmed. They may still be saved, at most once.
    pub unconfirmed_rows: Vec<Range<u64>>,
}

/// Adds `rows` to `ranges`, which stay sorted and merged.
pub fn insert_range(ranges: &mut Vec<Range<u64>>, rows: Range<u64>) {
    let first = ranges.partition_point(|range| range.end < rows.start);
    let end = ranges.partition_point(|range| range.start <= rows.end);
    let merge =
        |left: Range<u64>, right: &Range<u64>| left.start.min(right.start)..left.end.max(right.end);
    let merged = ranges[first..end].iter().fold(rows, merge);
    ranges.splice(first..end, [merged]);
}

/// Formats `ranges` as row numbers that count from 1. An omitted range would count as not saved.
fn format_rows(ranges: &[Range<u64>]) -> String {
    let format_range = |range: &Range<u64>| format!("{}-{}", range.start + 1, range.end);
    let parts = Vec::from_iter(ranges.iter().map(format_range));
    let row_count: u64 = ranges.iter().map(|range| range.end - range.start).sum();
    format!("{row_count} rows ({})", parts.join(", "))
}

impl WriteError {
    /// Returns the error of an input in which `row_count` saved rows precede those of this write.
    pub fn prepend_saved_rows(mut self, row_count: u64) -> Self {
        for range in self.saved_rows.iter_mut().chain(&mut self.unconfirmed_rows) {
            *range = range.start + row_count..range.end + row_count;
        }
        if row_count > 0 {
            insert_range(&mut self.saved_rows, 0..row_count);
        }
        self
    }
}

impl fmt::Display for WriteError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}; ", self.cause)?;
        match (self.saved_rows.as_slice(), self.unconfirmed_rows.as_slice()) {
            ([], []) => write!(formatter, "no rows were saved"),
            (saved, []) => write!(formatter, "{} were saved", format_rows(saved)),
            ([], unconfirmed) => write!(
                formatter,
                "{} may or may not be saved",
                format_rows(unconfirmed)
            ),
            (saved, unconfirmed) => write!(
                formatter,
                "{} were saved, and {} may or may not be saved",
                format_rows(saved),
                format_rows(unconfirmed)
            ),
        }
    }
}

impl From<ClientError> for WriteError {
    fn from(cause: ClientError) -> Self {
        Self {
            cause,
            saved_rows: Vec::new(),
            unconfirmed_rows: Vec::new(),
        }
    }
}

impl From<WriteError> for ClientError {
    fn from(error: WriteError) -> Self {
        Self {
            message: error.to_string(),
            has_unconfirmed_rows: !error.unconfirmed_rows.is_empty(),
            ..error.cause
        }
    }
}
