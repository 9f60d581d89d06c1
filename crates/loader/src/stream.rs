//! Loads of streams, whose rows are saved as they arrive.

use std::{ops::Range, time::Duration};

use futures::{StreamExt, stream::FuturesOrdered};
use tallyhouse_client::{ClientError, LoadReport, TableWriter, WriteError};
use tallyhouse_schema::{MAX_BATCH_ROWS, RowBatch};
use tokio::time::{Instant, sleep_until};

use crate::{Batches, Loader, ReadOptions, Source, load::report_interrupt};

/// The longest that a row waits for others before it is sent.
const FLUSH_INTERVAL: Duration = Duration::from_millis(100);
const MAX_PENDING_WRITES: usize = 32;

/// Collects rows until the flush interval ends. Returns them, and how the input ended if it did.
async fn collect_rows(
    batches: &mut Batches,
    rows: &mut RowBatch,
    flush_time: &mut Option<Instant>,
) -> Option<Result<(), ClientError>> {
    while rows.row_count() < MAX_BATCH_ROWS && flush_time.is_none_or(|time| Instant::now() < time) {
        let batch = tokio::select! {
            batch = batches.read_batch() => batch,
            () = sleep_until(flush_time.unwrap_or_else(Instant::now)), if flush_time.is_some() => break,
        };
        let columns = match batch {
            Ok(Some(batch)) => batch.content.columns,
            Ok(None) => return Some(Ok(())),
            Err(error) => return Some(Err(error.into())),
        };
        rows.columns.resize(columns.len(), Vec::new());
        rows.columns
            .iter_mut()
            .zip(columns)
            .for_each(|(values, new_values)| values.extend(new_values));
        flush_time.get_or_insert_with(|| Instant::now() + FLUSH_INTERVAL);
    }
    None
}

/// Appends `ranges`, shifted by `offset`, and merges adjacent ones.
fn append_ranges(
    target: &mut Vec<Range<u64>>,
    ranges: impl IntoIterator<Item = Range<u64>>,
    offset: u64,
) {
    for range in ranges {
        match target.last_mut() {
            Some(last) if last.end == offset + range.start => last.end = offset + range.end,
            _ => target.push(offset + range.start..offset + range.end),
        }
    }
}

impl Loader {
    /// Saves the rows of `source` after its first `skipped_row_count`, until it ends. After an error
    /// in the input, all rows before that line are saved. Skipped rows count as saved.
    pub async fn load_stream(
        &self,
        source: &Source,
        options: &ReadOptions,
        skipped_row_count: u64,
        report_progress: impl Fn(u64),
    ) -> Result<LoadReport, WriteError> {
        let open = self.interrupt.run_until_cancelled(TableWriter::open(
            &self.session,
            &self.table,
            self.timeout,
        ));
        let writer = open.await.ok_or_else(report_interrupt)??;
        let mut batches =
            source.read_batches(&writer.table().definition.schema, options, |rows| rows);
        let (mut rows, mut flush_time, mut read_row_count) = (RowBatch::default(), None, 0);
        let (mut writes, mut end) = (FuturesOrdered::new(), None);
        let (mut report, mut saved_rows, mut unconfirmed_rows) =
            (LoadReport::default(), Vec::new(), Vec::new());
        while end.is_none() || !writes.is_empty() {
            tokio::select! {
                () = self.interrupt.cancelled(), if end.is_none() => end = Some(Err(report_interrupt())),
                input_end = collect_rows(&mut batches, &mut rows, &mut flush_time), if end.is_none() && writes.len() < MAX_PENDING_WRITES => {
                    (end, flush_time) = (input_end, None);
                    let mut rows = std::mem::take(&mut rows);
                    let skip_count = skipped_row_count.saturating_sub(read_row_count).min(rows.row_count() as u64);
                    let written = read_row_count + skip_count..read_row_count + rows.row_count() as u64;
                    append_ranges(&mut saved_rows, (skip_count > 0).then_some(0..skip_count), read_row_count);
                    report.skipped_row_count += skip_count;
                    read_row_count = written.end;
                    rows.columns.iter_mut().for_each(|values| drop(values.drain(..skip_count as usize)));
                    if !written.is_empty() {
                        match writer.submit_rows(rows).await {
                            Ok(write) => writes.push_back(async { (written, write.wait_for_receipts().await) }),
                            Err(cause) => end = Some(Err(cause)),
                        }
                    }
                }
                Some((written, outcome)) = writes.next() => match outcome {
                    Ok(receipts) => {
                        report.row_count += written.end - written.start;
                        let states = receipts.into_iter().map(|receipt| (receipt.height, receipt.head));
                        report.state = states.chain(report.state.take()).max_by_key(|(height, _)| *height);
                        append_ranges(&mut saved_rows, Some(written), 0);
                        report_progress(report.row_count);
                    }
                    Err(error) => {
                        append_ranges(&mut saved_rows, error.saved_rows, written.start);
                        append_ranges(&mut unconfirmed_rows, error.unconfirmed_rows, written.start);
                        end = Some(end.and_then(Result::err).map_or(Err(error.cause), Err));
                    }
                },
            }
        }
        report.row_count += report.skipped_row_count;
        match end {
            Some(Err(cause)) => Err(WriteError {
                cause,
                saved_rows,
                unconfirmed_rows,
            }),
            _ => Ok(report),
        }
    }
}
