//! Loads of streams, whose rows are saved as they arrive.

use std::{collections::BTreeSet, ops::Range, pin::pin, sync::Arc, time::Duration};

use futures::{
    Stream, StreamExt,
    stream::{self, FuturesOrdered},
};
use tallyhouse_client_types::ClientError;
use tallyhouse_file_formats::{
    Batches, ColumnTotals, InputError, InputNames, Pass, ReadOptions, RowNotes, SkippedLine,
    Source, build_name_key, check_field_columns,
};
use tallyhouse_ledger_types::{DayCounts, TableDefinition};
use tallyhouse_primitives::codec;
use tallyhouse_schema::{MAX_BATCH_ROWS, RowBatch, TableSchema};
use tallyhouse_writer::{
    BatchReceipt, FeedRecords, LoadReport, TableWriter, WriteError, hash_record, insert_range,
};
use tokio::time::{Instant, sleep_until};

use crate::{Loader, RejectSink, files::load::report_interrupt};

/// The longest that a row waits for others before it is sent.
const FLUSH_INTERVAL: Duration = Duration::from_millis(100);
const MAX_PENDING_WRITES: usize = 32;
/// The limit on the flushes that wait for a look-up of the table's columns.
const MAX_PENDING_LOOKUPS: usize = 4;

/// How the input ended, if it did.
type InputEnd = Option<Result<(), ClientError>>;

type Lookup = Result<Arc<TableDefinition>, ClientError>;

/// Rows that are sent together.
pub(crate) struct Flush {
    /// Its offsets are the indexes of the rows in the input.
    pub records: FeedRecords,
    pub end: InputEnd,
}

/// The rows that are read and not sent yet.
pub(crate) struct RowCollector<'a> {
    batches: Batches,
    schema: &'a TableSchema,
    options: &'a ReadOptions,
    rows: RowBatch,
    /// Of `rows`, if they are a feed's and have texts.
    text_hashes: Vec<u64>,
    context_hash: u64,
    /// `schema` with the drops that a pipe has found since its start.
    current_schema: TableSchema,
    /// The index of the first of `rows` in the input.
    first_row: u64,
    flush_time: Option<Instant>,
    totals: ColumnTotals,
    /// A flag, and the number of blank records so far that it would make rows.
    optional_rows: Option<(&'static str, u64)>,
    /// The rows that the caller skips, and the placeholders so far.
    skipped_rows: Vec<Range<u64>>,
    names: InputNames,
    /// Those of `rows`.
    field_names: BTreeSet<String>,
    source: &'a Source,
    report_skipped_line: &'a (dyn Fn(&SkippedLine) + Sync),
    /// See [`Loader::reject_row`].
    pub reject_row: Option<RejectSink>,
}

impl<'a> RowCollector<'a> {
    /// `skipped_rows` are sorted and merged.
    pub fn new(
        source: &'a Source,
        schema: &'a TableSchema,
        options: &'a ReadOptions,
        skipped_rows: Vec<Range<u64>>,
        report_skipped_line: &'a (dyn Fn(&SkippedLine) + Sync),
    ) -> Self {
        Self {
            batches: source.start_pass(Pass::Resume, schema, options, |rows| rows),
            schema,
            options,
            rows: RowBatch {
                columns: vec![Vec::new(); schema.columns().len()],
            },
            text_hashes: Vec::new(),
            context_hash: 0,
            current_schema: schema.clone(),
            first_row: 0,
            flush_time: None,
            totals: ColumnTotals::default(),
            optional_rows: None,
            skipped_rows,
            names: InputNames::default(),
            field_names: BTreeSet::new(),
            source,
            report_skipped_line,
            reject_row: None,
        }
    }

    /// Returns the flushes up to the end of the input. The rows of a pipe may be newer than the schema, so
    /// each of its flushes is compared with the result of a later call of `read_definition`.
    pub fn read_flushes<F: Future<Output = Lookup>>(
        self,
        read_definition: impl Fn() -> F + Copy,
    ) -> impl Stream<Item = Flush> {
        let (binding, is_pipe) = ((self.schema, self.options), self.source.is_stream());
        let flushes = stream::unfold(Some(self), move |collector| async move {
            let mut collector = collector?;
            let flush = collector.read_flush(read_definition).await;
            let mut names = collector.field_names.clone();
            names.extend(
                collector
                    .source
                    .partition_keys
                    .iter()
                    .map(|x| x.name.clone()),
            );
            if collector.rows.row_count() == 0 {
                collector.field_names.clear();
            }
            let next = flush.end.is_none().then_some(collector);
            Some(((flush, names), next))
        });
        let check_flush = move |(flush, names): (Flush, BTreeSet<String>)| {
            let definition = (is_pipe && !names.is_empty()).then(read_definition);
            async move {
                let Some(definition) = definition else {
                    return flush;
                };
                let check = |current: Arc<_>| {
                    check_field_columns(&names, binding, &current).map_err(ClientError::invalid)
                };
                match definition.await.and_then(check) {
                    Ok(()) => flush,
                    Err(error) => Flush {
                        records: FeedRecords {
                            rows: flush.records.rows.copy_rows(0..0),
                            ..FeedRecords::default()
                        },
                        end: Some(Err(error)),
                    },
                }
            }
        };
        flushes.map(check_flush).buffered(MAX_PENDING_LOOKUPS)
    }

    async fn read_flush<F: Future<Output = Lookup>>(
        &mut self,
        read_definition: impl Fn() -> F,
    ) -> Flush {
        let mut end = self.collect_rows(read_definition).await;
        let (first_row, rows) = (self.first_row, self.take_rows(&mut end));
        let (indexes, hash_count) = (
            first_row..self.first_row,
            self.text_hashes.len().min(rows.row_count()),
        );
        let skipped = indexes
            .clone()
            .filter(|row| is_skipped_row(*row, &self.skipped_rows));
        let records = FeedRecords {
            rows,
            skipped_offsets: skipped.collect(),
            offsets: indexes.collect(),
            text_hashes: self.text_hashes.drain(..hash_count).collect(),
            context_hash: self.context_hash,
            timestamps_ms: Vec::new(),
        };
        Flush { records, end }
    }

    /// Collects rows until the flush interval ends.
    async fn collect_rows<F: Future<Output = Lookup>>(
        &mut self,
        read_definition: impl Fn() -> F,
    ) -> InputEnd {
        while (self.flush_time)
            .is_none_or(|time| Instant::now() < time && self.rows.row_count() < MAX_BATCH_ROWS)
        {
            let batch = tokio::select! {
                batch = self.batches.read_rows_or_notes() => batch,
                () = sleep_until(self.flush_time.unwrap_or_else(Instant::now)), if self.flush_time.is_some() => break,
            };
            let mut batch = match batch {
                Ok(Some(batch)) => batch,
                end => {
                    return Some(
                        end.map(drop)
                            .map_err(|error| ClientError::invalid(self.explain_renumbering(error))),
                    );
                }
            };
            let first_row = self.first_row + self.rows.row_count() as u64;
            batch
                .notes
                .skipped_lines
                .iter()
                .for_each(self.report_skipped_line);
            if first_row == 0 {
                self.context_hash = self.hash_context(&batch.notes);
            }
            for row in &batch.notes.placeholder_rows {
                let row = first_row + *row as u64;
                insert_range(&mut self.skipped_rows, row..row + 1);
            }
            let ends_input = |(row, column, _): &(usize, usize, _)| {
                !self.current_schema.columns()[*column].history.is_dropped
                    && !is_skipped_row(first_row + *row as u64, &self.skipped_rows)
            };
            if self.source.is_stream() && batch.notes.invalid_values.iter().any(ends_input) {
                match read_definition().await {
                    Ok(current) => self.current_schema = self.schema.apply_drops(&current.schema),
                    Err(error) => return Some(Err(error)),
                }
            }
            batch.reject_invalid_values(&self.current_schema);
            let invalid_row = self.reject_invalid_rows(&batch.notes, first_row);
            let name_conflict = self.names.record_batch(&batch.notes, self.schema).err();
            let invalid_row = invalid_row
                .into_iter()
                .chain(name_conflict)
                .min_by_key(|(row, _)| *row);
            if let Some((row, _)) = &invalid_row {
                (batch.content.columns.iter_mut()).for_each(|values| values.truncate(*row));
            }
            for (row, flag) in &batch.notes.optional_rows {
                if *row <= batch.content.row_count() {
                    self.optional_rows.get_or_insert((flag, 0)).1 += 1;
                }
            }
            self.totals
                .append_totals(ColumnTotals::from_rows(&batch.content), &batch.notes);
            for (values, new_values) in self.rows.columns.iter_mut().zip(batch.content.columns) {
                values.extend(new_values);
            }
            self.text_hashes.extend(batch.notes.text_hashes);
            self.field_names.extend(batch.notes.field_names);
            self.flush_time
                .get_or_insert_with(|| Instant::now() + FLUSH_INTERVAL);
            if let Some((_, error)) = invalid_row {
                return Some(Err(ClientError::invalid(self.explain_renumbering(error))));
            }
        }
        None
    }

    /// Skips the invalid rows that `reject_row` takes, and returns the first other one. `notes` belong to the rows
    /// from `first_row` on.
    fn reject_invalid_rows(
        &mut self,
        notes: &RowNotes,
        first_row: u64,
    ) -> Option<(usize, InputError)> {
        for (index, error) in &notes.invalid_rows {
            let row = first_row + *index as u64;
            if is_skipped_row(row, &self.skipped_rows) {
                continue;
            }
            let Some(reject_row) = &self.reject_row else {
                return Some((*index, advise_skipping(error.clone(), row)));
            };
            match reject_row(
                self.source,
                &notes.describe_invalid_row(*index, error.clone()),
            ) {
                Ok(()) => insert_range(&mut self.skipped_rows, row..row + 1),
                Err(error) => return Some((*index, InputError::new(error))),
            }
        }
        None
    }

    /// Returns the [`FeedRecords::context_hash`] of the input, whose first row has `notes`.
    fn hash_context(&self, notes: &RowNotes) -> u64 {
        let fields = (notes.field_names.iter()).filter(|_| notes.has_ordered_fields);
        let names = Vec::from_iter(fields.map(|name| build_name_key(name)));
        let keys = self.source.partition_keys.iter();
        let keys = BTreeSet::from_iter(keys.map(|key| (build_name_key(&key.name), &key.text)));
        match names.is_empty() && keys.is_empty() {
            true => 0,
            false => hash_record(&codec::encode(&(names, keys))),
        }
    }

    /// Extends `error` if it advises a flag that changes the numbers of earlier rows.
    fn explain_renumbering(&self, mut error: InputError) -> InputError {
        if let Some((flag, count)) = self.optional_rows
            && error.cause.contains(flag)
        {
            error.cause += &format!(
                "; with {flag}, add {count} to the count to skip, because blank lines above, which were not saved, then count as rows"
            );
        }
        error
    }

    /// Returns the rows to send, and sets `end` if the next one is invalid. What may be the last
    /// row of totals stays until more of the input decides.
    fn take_rows(&mut self, end: &mut InputEnd) -> RowBatch {
        let mut row_count = self.rows.row_count();
        if let Some((tail_count, error)) = self.totals.find_total_row(self.schema, self.options)
            && !is_skipped_row(
                self.first_row + row_count as u64 - tail_count as u64,
                &self.skipped_rows,
            )
        {
            row_count = row_count.saturating_sub(tail_count);
            *end = end.is_some().then_some(Err(ClientError::invalid(error)));
        }
        self.first_row += row_count as u64;
        self.flush_time = None;
        let columns = self
            .rows
            .columns
            .iter_mut()
            .map(|values| values.split_off(row_count))
            .collect();
        std::mem::replace(&mut self.rows, RowBatch { columns })
    }
}

/// Extends the `error` of the row with the index `row`.
fn advise_skipping(mut error: InputError, row: u64) -> InputError {
    let number = row + 1;
    error.cause += &format!("; correct this row, or add its number, {number}, to the rows to skip");
    error
}

pub(crate) fn merge_ranges(ranges: &[Range<u64>]) -> Vec<Range<u64>> {
    let mut merged = Vec::new();
    for range in ranges.iter().filter(|range| !range.is_empty()) {
        insert_range(&mut merged, range.clone());
    }
    merged
}

fn is_skipped_row(row: u64, skipped_rows: &[Range<u64>]) -> bool {
    let index = skipped_rows.partition_point(|range| range.end <= row);
    skipped_rows
        .get(index)
        .is_some_and(|range| range.start <= row)
}

/// Returns the rows of `records` that are not skipped, and their offsets.
fn remove_skipped_rows(records: FeedRecords) -> (RowBatch, Vec<u64>) {
    let (mut rows, mut offsets) = (records.rows, records.offsets);
    let is_kept = |offset: &u64| records.skipped_offsets.binary_search(offset).is_err();
    if !records.skipped_offsets.is_empty() {
        for values in &mut rows.columns {
            let mut all_offsets = offsets.iter();
            values.retain(|_| all_offsets.next().is_some_and(is_kept));
        }
        offsets.retain(is_kept);
    }
    (rows, offsets)
}

/// Adds to `target` the rows of the input that are at the `ranges` of `indexes`.
fn record_rows(
    target: &mut Vec<Range<u64>>,
    indexes: &[u64],
    ranges: impl IntoIterator<Item = Range<u64>>,
) {
    for range in ranges {
        let indexes = &indexes[range.start as usize..range.end as usize];
        for run in indexes.chunk_by(|left, right| left + 1 == *right) {
            insert_range(target, run[0]..run[0] + run.len() as u64);
        }
    }
}

impl Loader {
    /// Saves the rows of `source` whose indexes are not in `skipped_rows`, until it ends. After an
    /// error in the input, all rows before that line are saved. An error lists no skipped row.
    pub async fn load_stream(
        &self,
        source: &Source,
        options: &ReadOptions,
        skipped_rows: &[Range<u64>],
        report_progress: impl Fn(u64),
        report_skipped_line: impl Fn(&SkippedLine) + Sync,
    ) -> Result<LoadReport, WriteError> {
        let (mut saved_rows, mut unconfirmed_rows) = (Vec::new(), Vec::new());
        let skipped_rows = merge_ranges(skipped_rows);
        let open = self.interrupt.run_until_cancelled(TableWriter::open(
            &self.connection,
            &self.table,
            self.timeout,
        ));
        let mut writer = open.await.ok_or_else(report_interrupt)??;
        if self.is_upsert {
            writer.enable_upserts()?;
        }
        let definition = &writer.table().definition;
        let (schema, options) = (
            &definition.schema,
            options
                .apply_renames(definition)
                .map_err(ClientError::invalid)?,
        );
        let mut collector = RowCollector::new(
            source,
            schema,
            &options,
            skipped_rows.clone(),
            &report_skipped_line,
        );
        collector.reject_row.clone_from(&self.reject_row);
        let mut flushes = pin!(collector.read_flushes(|| writer.read_current_definition()));
        let (mut writes, mut end, mut report) =
            (FuturesOrdered::new(), None, LoadReport::default());
        let mut row_count = 0;
        while end.is_none() || !writes.is_empty() {
            tokio::select! {
                // An interrupt may be what ended the input.
                biased;
                () = self.interrupt.cancelled(), if end.is_none() => end = Some(Err(report_interrupt())),
                Some((indexes, day_counts, outcome)) = writes.next() => {
                    let (indexes, day_counts, outcome): (Vec<u64>, DayCounts, Result<Vec<BatchReceipt>, WriteError>) = (indexes, day_counts, outcome);
                    match outcome {
                        Ok(receipts) => {
                            report.row_count += indexes.len() as u64;
                            report.expired_row_count += writer.count_expired_rows(&day_counts, &receipts);
                            let states = receipts.into_iter().map(|receipt| (receipt.height, receipt.head));
                            report.state = states.chain(report.state.take()).max_by_key(|(height, _)| *height);
                            record_rows(&mut saved_rows, &indexes, Some(0..indexes.len() as u64));
                            report_progress(report.row_count);
                        }
                        Err(error) => {
                            record_rows(&mut saved_rows, &indexes, error.saved_rows);
                            record_rows(&mut unconfirmed_rows, &indexes, error.unconfirmed_rows);
                            end = Some(end.and_then(Result::err).map_or(Err(error.cause), Err));
                        }
                    }
                }
                Some(flush) = flushes.next(), if end.is_none() && writes.len() < MAX_PENDING_WRITES => {
                    end = flush.end;
                    row_count += flush.records.offsets.len() as u64;
                    let (mut rows, mut indexes) = remove_skipped_rows(flush.records);
                    if let Some((row, cause)) = writer.find_invalid_row(&rows) {
                        let error = InputError::new(cause).at_row(indexes[row] + 1);
                        end = Some(Err(ClientError::invalid(advise_skipping(error, indexes[row]))));
                        indexes.truncate(row);
                        rows.columns.iter_mut().for_each(|values| values.truncate(row));
                    }
                    if !indexes.is_empty() {
                        let day_counts = writer.count_rows_by_day(&rows);
                        match writer.submit_rows(rows).await {
                            Ok(write) => writes.push_back(async { (indexes, day_counts, write.wait_for_receipts().await) }),
                            Err(cause) => end = Some(Err(cause)),
                        }
                    }
                }
            }
        }
        let skipped_end = skipped_rows.last().map_or(0, |range| range.end);
        let cause = match end {
            Some(Err(cause)) => cause,
            _ if self.interrupt.is_cancelled() => report_interrupt(),
            _ if row_count < skipped_end => ClientError::invalid(format!(
                "the input has {row_count} rows, expected at least {skipped_end} to skip"
            )),
            _ => {
                return Ok(LoadReport {
                    row_count,
                    skipped_row_count: row_count - report.row_count,
                    ..report
                });
            }
        };
        Err(WriteError {
            cause,
            saved_rows,
            unconfirmed_rows,
        })
    }
}
