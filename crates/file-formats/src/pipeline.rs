//! Runs parsing tasks on all cores, and returns their rows in input order.

use std::{
    fmt,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, atomic::AtomicU64},
    thread,
};

use futures::{channel::oneshot, executor::block_on};
use tallyhouse_schema::{RowBatch, TableSchema, Value};
use tokio::sync::mpsc;

use crate::{
    InputError, Location, RejectedRow, error::quote_text, record_hash::hash_record, source::Pass,
    totals::is_total_label, values::parser::ValueParser,
};

const MAX_QUEUED_TASKS: usize = 24;
/// Missing columns become NULLs, so the size of a task's input does not bound its output.
const MAX_TASK_VALUES: usize = 1 << 19;

pub(crate) fn get_max_task_rows(schema: &TableSchema) -> usize {
    MAX_TASK_VALUES / schema.columns().len()
}

/// The rows of a part of the input, up to its first error.
pub struct ParsedRows {
    pub rows: RowBatch,
    pub row_count: usize,
    error: Option<InputError>,
    pub notes: RowNotes,
    /// Whether an invalid value goes to [`RowNotes::invalid_values`], instead of ending its row.
    pub defers_value_errors: bool,
}

/// What the values of some rows do not show.
#[derive(Debug, Default)]
pub struct RowNotes {
    /// The labels such as `Total` in skipped columns, each with the index of its row.
    pub total_labels: Vec<(usize, String)>,
    /// Whether release 0.2 read other rows.
    pub differs_from_release_0_2: bool,
    /// Whether release 0.3 may have read other rows, apart from `has_added_columns`.
    pub differs_from_release_0_3: bool,
    /// Whether a partition key or a pandas index filled a column that release 0.3 took for missing.
    pub has_added_columns: bool,
    /// The input's names for columns, each after the indexes of its first row and of its column.
    pub names: Vec<(usize, usize, String)>,
    /// The names of all fields of the rows, skipped ones included.
    pub field_names: Vec<String>,
    /// Whether the text of a row has those fields in that order, without their names.
    pub has_ordered_fields: bool,
    pub skipped_lines: Vec<SkippedLine>,
    /// The indexes of the rows of NULLs that only hold the number of a skipped record in a stream. Other
    /// passes add no such row, so each index is that of the next row.
    pub placeholder_rows: Vec<usize>,
    /// The index and the error of each invalid row, which has only NULLs.
    pub invalid_rows: Vec<(usize, InputError)>,
    /// The indexes of the row and the column, and the error, of each invalid value, which is NULL. Its row
    /// is valid if the column has been dropped meanwhile.
    pub invalid_values: Vec<(usize, usize, InputError)>,
    /// The index and the record of each invalid row, under [`ReadOptions::max_rejected_rows`](crate::ReadOptions).
    pub invalid_texts: Vec<(usize, String)>,
    /// The rows that a load has set aside, each with the index of the next row. They have placeholders too.
    pub rejected_rows: Vec<(usize, RejectedRow)>,
    /// For each blank record that a flag would make a row: the index of the next row, and that flag.
    pub optional_rows: Vec<(usize, &'static str)>,
    /// In a feed, the hash of each row's text.
    pub text_hashes: Vec<u64>,
}

/// A line that is neither blank nor a row nor the header, such as a title.
#[derive(Debug, Clone)]
pub struct SkippedLine {
    line: u64,
    quoted_text: String,
}

impl SkippedLine {
    pub(crate) fn new(line: u64, text: &str) -> Self {
        Self {
            line,
            quoted_text: quote_text(text.trim_end()),
        }
    }
}

impl fmt::Display for SkippedLine {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "skipped line {}: {}",
            self.line, self.quoted_text
        )
    }
}

impl ParsedRows {
    pub fn new(column_count: usize) -> Self {
        Self {
            rows: RowBatch {
                columns: vec![Vec::new(); column_count],
            },
            row_count: 0,
            error: None,
            notes: RowNotes::default(),
            defers_value_errors: false,
        }
    }

    pub fn from_result(result: Result<RowBatch, InputError>) -> Self {
        match result {
            Ok(rows) => Self {
                row_count: rows.row_count(),
                rows,
                ..Self::new(0)
            },
            Err(error) => Self::new(0).finish(Some(error)),
        }
    }

    /// Records that the input calls `column` `name`, from the current row on.
    pub fn record_name(&mut self, column: usize, name: &str) {
        self.notes
            .names
            .push((self.row_count, column, name.to_owned()));
    }

    /// Returns whether the current row has a value in `column`.
    pub fn has_value(&self, column: usize) -> bool {
        self.rows.columns[column].len() > self.row_count
    }

    #[inline]
    pub fn push_value(
        &mut self,
        column: usize,
        result: Result<Value, InputError>,
    ) -> Result<(), InputError> {
        let value = match result {
            Err(error) if self.defers_value_errors => {
                (self.notes.invalid_values).push((self.row_count, column, error));
                Value::Null
            }
            result => result?,
        };
        self.rows.columns[column].push(value);
        Ok(())
    }

    /// Sets the line of the invalid values of the record that was just read.
    pub fn locate_value_errors(&mut self, mut get_line: impl FnMut() -> u64) {
        let errors = self.notes.invalid_values.iter_mut().rev().map(|x| &mut x.2);
        for error in errors.take_while(|error| error.location.is_none()) {
            error.location = Some(Location::Line(get_line()));
        }
    }

    /// Records `text`, which the current row has in a skipped column.
    pub fn record_skipped_text(&mut self, text: &str) {
        if is_total_label(text) {
            self.notes
                .total_labels
                .push((self.row_count, text.to_owned()));
        }
    }

    /// Records `text` as that of the last row, unless the record added no row.
    pub fn record_row_text(&mut self, text: &str) {
        let hash_text = || hash_record(text.trim_end_matches(['\r', '\n']).as_bytes());
        self.notes
            .text_hashes
            .resize_with(self.row_count, hash_text);
    }

    /// Records a blank record that `flag` would make a row.
    pub fn record_optional_row(&mut self, flag: &'static str) {
        self.notes.optional_rows.push((self.row_count, flag));
    }

    /// Completes the current row with the values of partition keys and with NULLs.
    pub fn end_row(&mut self, parsers: &[ValueParser], pass: Pass) -> Result<(), InputError> {
        for (column, parser) in parsers.iter().enumerate() {
            let values = &mut self.rows.columns[column];
            match (values.get(self.row_count), &parser.partition) {
                (None, None) => self.push_value(column, parser.validate_value(Value::Null))?,
                (None, Some(partition)) => {
                    values.push(partition.get_value(pass)?);
                    self.notes.has_added_columns = true;
                }
                (Some(value), Some(partition)) if pass != Pass::Inference => {
                    partition.check_value(value)?
                }
                (Some(_), _) => {}
            }
        }
        self.row_count += 1;
        Ok(())
    }

    pub fn append_rows(&mut self, rows: RowBatch) {
        self.row_count += rows.row_count();
        for (values, new_values) in self.rows.columns.iter_mut().zip(rows.columns) {
            values.extend(new_values);
        }
    }

    /// Replaces the current row with a placeholder for `error`.
    pub fn record_invalid_row(&mut self, error: InputError) {
        for values in &mut self.rows.columns {
            values.truncate(self.row_count);
            values.push(Value::Null);
        }
        self.notes.invalid_rows.push((self.row_count, error));
        self.row_count += 1;
    }

    /// Skips a record that counts as a row in `--skip-rows`, so that a count stays valid under
    /// another flag or release.
    pub fn skip_numbered_record(&mut self, pass: Pass) {
        self.notes.differs_from_release_0_3 = true;
        self.notes.placeholder_rows.push(self.row_count);
        if pass == Pass::Resume {
            self.rows
                .columns
                .iter_mut()
                .for_each(|values| values.push(Value::Null));
            self.row_count += 1;
        }
    }

    /// Drops an incomplete row.
    pub fn finish(mut self, error: Option<InputError>) -> Self {
        self.rows
            .columns
            .iter_mut()
            .for_each(|values| values.truncate(self.row_count));
        Self { error, ..self }
    }
}

/// Parses one part of the input.
pub(crate) struct Task {
    pub parse: Box<dyn FnOnce() -> ParsedRows + Send>,
    pub progress: f64,
}

/// Returns the next task, or `None` at the end of the input.
pub(crate) type TaskReader = Box<dyn FnMut() -> Result<Option<Task>, InputError>>;

/// Consecutive rows of the input, or what was computed from them.
#[derive(Debug)]
pub struct Batch<T = RowBatch> {
    pub content: T,
    pub row_count: usize,
    /// The fraction of a file that has been read, and 0 for a stream.
    pub progress: f64,
    pub notes: RowNotes,
}

impl Batch {
    /// Makes each row with an invalid value an invalid row, unless `schema` has dropped that column.
    pub fn reject_invalid_values(&mut self, schema: &TableSchema) {
        let mut invalid_rows = Vec::new();
        for (row, column, error) in std::mem::take(&mut self.notes.invalid_values) {
            if !schema.columns()[column].history.is_dropped {
                (self.content.columns.iter_mut()).for_each(|values| values[row] = Value::Null);
                invalid_rows.push((row, error));
            }
        }
        invalid_rows.append(&mut self.notes.invalid_rows);
        invalid_rows.sort_by_key(|(row, _)| *row);
        invalid_rows.dedup_by_key(|(row, _)| *row);
        self.notes.invalid_rows = invalid_rows;
    }
}

type TaskOutput<T> = (Option<Batch<T>>, Option<InputError>);

/// The batches of an input that have rows or notes. All rows before an error in text come before it.
///
/// Asynchronous code calls [`Batches::read_batch`] instead of iterating.
pub struct Batches<T = RowBatch> {
    outputs: mpsc::Receiver<oneshot::Receiver<TaskOutput<T>>>,
    current: Option<oneshot::Receiver<TaskOutput<T>>>,
    error: Option<InputError>,
    has_failed: bool,
    /// The bytes of the input that have been read in sequence.
    pub position: Arc<AtomicU64>,
}

/// Decoders of binary formats can panic on a damaged file.
fn catch_panic<T>(operation: impl FnOnce() -> Result<T, InputError>) -> Result<T, InputError> {
    catch_unwind(AssertUnwindSafe(operation)).unwrap_or_else(|_| {
        Err(InputError::new(
            "the decoder failed; the input may be damaged",
        ))
    })
}

impl<T: Send + 'static> Batches<T> {
    /// Reads on a new thread, which ends soon after `self` is dropped. `map` runs on all cores.
    pub(crate) fn start(
        open: impl FnOnce() -> Result<TaskReader, InputError> + Send + 'static,
        map: impl Fn(RowBatch) -> T + Send + Sync + 'static,
        position: Arc<AtomicU64>,
        max_thread_count: u64,
    ) -> Self {
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        // The threads of the global pool do not exist in a forked process.
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(max_thread_count.min(core_count as u64) as usize)
            .build()
            .expect("the process can start threads");
        let (sender, outputs) = mpsc::channel(MAX_QUEUED_TASKS.min(2 * pool.current_num_threads()));
        let map = Arc::new(map);
        let submit_task = move |Task { parse, progress }| {
            let ((output_sender, output), map) = (oneshot::channel(), map.clone());
            pool.spawn(move || {
                let parsed = catch_panic(|| Ok(parse()));
                let ParsedRows {
                    rows,
                    row_count,
                    error,
                    notes,
                    ..
                } = parsed.unwrap_or_else(|error| ParsedRows::from_result(Err(error)));
                let has_notes = !notes.optional_rows.is_empty()
                    || !notes.skipped_lines.is_empty()
                    || !notes.placeholder_rows.is_empty();
                let batch = (row_count > 0 || has_notes).then(|| Batch {
                    content: map(rows),
                    row_count,
                    progress,
                    notes,
                });
                let _ = output_sender.send((batch, error));
            });
            sender.blocking_send(output).is_ok()
        };
        thread::spawn(move || {
            let result = catch_panic(|| {
                let mut read_task = open()?;
                while read_task()?.is_some_and(&submit_task) {}
                Ok(())
            });
            if let Err(error) = result {
                submit_task(Task {
                    parse: Box::new(|| ParsedRows::from_result(Err(error))),
                    progress: 0.0,
                });
            }
        });
        Self {
            outputs,
            current: None,
            error: None,
            has_failed: false,
            position,
        }
    }

    /// Returns the next batch that has rows. Cancelling the call loses nothing.
    pub async fn read_batch(&mut self) -> Result<Option<Batch<T>>, InputError> {
        loop {
            match self.read_rows_or_notes().await? {
                Some(batch) if batch.row_count == 0 => {}
                batch => return Ok(batch),
            }
        }
    }

    /// Like [`Self::read_batch`], but also returns a batch that only has notes.
    pub async fn read_rows_or_notes(&mut self) -> Result<Option<Batch<T>>, InputError> {
        while !self.has_failed {
            if let Some(error) = self.error.take() {
                self.has_failed = true;
                return Err(error);
            }
            let Some(current) = &mut self.current else {
                let Some(output) = self.outputs.recv().await else {
                    break;
                };
                self.current = Some(output);
                continue;
            };
            let (batch, error) = current.await.map_err(InputError::new)?;
            (self.current, self.error) = (None, error);
            if batch.is_some() {
                return Ok(batch);
            }
        }
        Ok(None)
    }
}

impl<T: Send + 'static> Iterator for Batches<T> {
    type Item = Result<T, InputError>;

    fn next(&mut self) -> Option<Self::Item> {
        let batch = block_on(tokio::task::unconstrained(self.read_batch())).transpose()?;
        Some(batch.map(|batch| batch.content))
    }
}
