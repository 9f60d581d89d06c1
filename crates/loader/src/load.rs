//! Loads of files: one pass that checks every row, and one that saves them.
//!
//! An error in a file therefore saves nothing. The digest of the rows is the load's id, so that
//! running a load again adds only the rows that are still missing.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tallyhouse_client::{
    ClientError, DimensionValues, Load, LoadOptions, LoadReport, Session, WriteError,
};
use tallyhouse_ledger::{MAX_DICTIONARY_VALUES, TableName};
use tallyhouse_primitives::Digest;
use tallyhouse_schema::{RowBatch, TableSchema, Value};
use tokio_util::sync::CancellationToken;

use crate::{
    InputError, ReadOptions, SkippedLine, Source,
    columns::{build_name_key, find_column},
    name_symbols::InputNames,
    partitions::PartitionKey,
    pipeline::RowNotes,
    text::ValueParser,
    totals::ColumnTotals,
};

/// Leaves room for footers below the most titles that a file can have.
const MAX_LISTED_LINES: usize = 60;

/// Loads inputs into one table.
pub struct Loader {
    pub session: Arc<Session>,
    pub table: TableName,
    /// A load fails if the network saves nothing for this long.
    pub timeout: Duration,
    /// Saves a file's rows even if an earlier load saved the same rows.
    pub allows_duplicates: bool,
    /// Ends a load early, once the rows that were already sent have an outcome.
    pub interrupt: CancellationToken,
}

/// A file whose rows are all valid for a schema.
pub struct CheckedFile {
    pub(crate) source: Source,
    pub(crate) schema: TableSchema,
    pub(crate) options: ReadOptions,
    /// Covers the values in order and the partition, and not their spelling or format.
    pub(crate) rows_digest: Digest,
    /// The number of earlier files of its dataset that have the same `rows_digest`.
    pub(crate) copy_index: usize,
    batch_hashes: Vec<blake3::Hash>,
    pub(crate) names: InputNames,
    /// Whether release 0.2 read other rows.
    pub(crate) differs_from_release_0_2: bool,
    /// Whether release 0.3 may have computed another `rows_digest`.
    pub(crate) differs_from_release_0_3: bool,
    /// Whether earlier releases took one of its columns for missing.
    pub(crate) has_added_columns: bool,
    /// The input of releases 0.1 and 0.2. It differs from `source` if the caller converted data to it.
    pub(crate) earlier_source: Source,
    /// The first of the `skipped_line_count` titles, repeated headers and shells' lines.
    pub skipped_lines: Vec<SkippedLine>,
    pub skipped_line_count: usize,
    pub row_count: u64,
    pub dimension_values: DimensionValues,
}

/// Returns an injective encoding of `rows`, row by row.
fn serialize_rows(rows: &RowBatch, initial_column_count: usize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(rows.row_count() * rows.columns.len() * 6);
    for row in 0..rows.row_count() {
        for (index, values) in rows.columns.iter().enumerate() {
            // `ADD COLUMN` must not change the id of a load, or a repeated one would add its rows again.
            if index >= initial_column_count {
                if values[row] == Value::Null {
                    continue;
                }
                bytes.extend([u8::MAX - 2, index as u8]);
            }
            match &values[row] {
                Value::Null => bytes.push(u8::MAX),
                Value::Integer(integer) => {
                    let zigzag = ((integer << 1) ^ (integer >> 127)) as u128;
                    let length = 16 - zigzag.leading_zeros() as usize / 8;
                    bytes.push(length as u8);
                    bytes.extend_from_slice(&zigzag.to_le_bytes());
                    bytes.truncate(bytes.len() - 16 + length);
                }
                // UTF-8 contains neither delimiter.
                Value::Text(text) => {
                    bytes.push(u8::MAX - 1);
                    bytes.extend_from_slice(text.as_bytes());
                    bytes.push(u8::MAX - 1);
                }
            }
        }
    }
    bytes
}

fn count_initial_columns(schema: &TableSchema) -> usize {
    schema.select_stable_prefix(0).columns().len()
}

impl CheckedFile {
    /// Reads all of `source`, and reports the fraction that is read to `report_progress`.
    pub async fn check(
        mut source: Source,
        schema: &TableSchema,
        options: &ReadOptions,
        report_progress: impl Fn(f64),
    ) -> Result<Self, InputError> {
        source.partition_keys.retain(|key| key.applies_to(schema));
        let task_schema = schema.clone();
        let initial_column_count = count_initial_columns(schema);
        let mut batches = source.read_batches(schema, options, move |rows| {
            let values = DimensionValues::from_rows(&task_schema, &rows);
            let bytes = serialize_rows(&rows, initial_column_count);
            (
                blake3::hash(&bytes),
                bytes,
                ColumnTotals::from_rows(&rows),
                values,
            )
        });
        let mut hasher = blake3::Hasher::new_derive_key("tallyhouse/loaded-rows/v1");
        let mut totals = ColumnTotals::default();
        let mut file = Self {
            earlier_source: source.clone(),
            source,
            schema: schema.clone(),
            options: options.clone(),
            rows_digest: Digest([0; 32]),
            copy_index: 0,
            batch_hashes: Vec::new(),
            names: InputNames::default(),
            differs_from_release_0_2: false,
            differs_from_release_0_3: false,
            has_added_columns: false,
            skipped_lines: Vec::new(),
            skipped_line_count: 0,
            row_count: 0,
            dimension_values: DimensionValues::default(),
        };
        while let Some(batch) = batches.read_rows_or_notes().await? {
            let (hash, bytes, batch_totals, values) = batch.content;
            file.dimension_values.merge_values(values);
            check_value_counts(&file.dimension_values, schema)?;
            totals.append_totals(batch_totals, &batch.notes);
            file.record_notes(batch.notes)?;
            hasher.update(&bytes);
            file.batch_hashes
                .extend((batch.row_count > 0).then_some(hash));
            file.row_count += batch.row_count as u64;
            report_progress(batch.progress);
        }
        if let Some((_, error)) = totals.find_total_row(schema, options) {
            return Err(error);
        }
        file.rows_digest = Digest(hasher.finalize().into());
        file.add_partition_to_digest();
        Ok(file)
    }

    /// `notes` belong to the rows after the first `row_count`.
    fn record_notes(&mut self, notes: RowNotes) -> Result<(), InputError> {
        (self.names.record_batch(&notes, &self.schema))
            .map_err(|(row, error)| error.at_row(self.row_count + row as u64 + 1))?;
        self.differs_from_release_0_2 |= notes.differs_from_release_0_2;
        self.differs_from_release_0_3 |= notes.differs_from_release_0_3 || notes.has_added_columns;
        self.has_added_columns |= notes.has_added_columns;
        self.skipped_line_count += notes.skipped_lines.len();
        self.skipped_lines.extend(notes.skipped_lines);
        self.skipped_lines.truncate(MAX_LISTED_LINES);
        Ok(())
    }

    /// Adds the keys that the rows do not show: skipped ones, and NULLs. Without the latter, the
    /// partition of NULL would have the id that release 0.3 gave an equal file of any partition.
    fn add_partition_to_digest(&mut self) {
        let is_hidden = |key: &&PartitionKey| match find_column(&self.schema, &key.name) {
            Some(column) => {
                let parser = &ValueParser::build_for_schema(&self.schema)[column];
                self.has_added_columns && key.parse_value(parser, &self.options) == Ok(Value::Null)
            }
            None => true,
        };
        let keys = self.source.partition_keys.iter().filter(is_hidden);
        let keys = BTreeSet::from_iter(keys.map(|key| (build_name_key(&key.name), &key.text)));
        if !keys.is_empty() {
            self.rows_digest =
                Digest::hash_value("tallyhouse/loaded-partition/v1", &(self.rows_digest, keys));
            self.differs_from_release_0_3 = true;
        }
    }

    pub(crate) fn derive_load_id(&self) -> Digest {
        match self.copy_index as u64 {
            0 => self.rows_digest,
            index => Digest::hash_value("tallyhouse/loaded-copy/v1", &(self.rows_digest, index)),
        }
    }

    /// Names the file to which releases 0.1 and 0.2 converted the same data, with other values.
    pub fn set_earlier_source(&mut self, source: Source) {
        (self.earlier_source, self.differs_from_release_0_2) = (source, true);
    }
}

/// Ends the check of a file that fits no table, before its distinct values fill the memory.
fn check_value_counts(values: &DimensionValues, schema: &TableSchema) -> Result<(), InputError> {
    let mut counts = values.iter_counts();
    let Some((index, _)) = counts.find(|(_, count)| *count > MAX_DICTIONARY_VALUES as usize) else {
        return Ok(());
    };
    let cause = format!(
        "the input has more than {MAX_DICTIONARY_VALUES} distinct values, the limit of a dimension"
    );
    Err(InputError::new(cause).in_column(&schema.columns()[usize::from(index)].name))
}

pub(crate) fn report_interrupt() -> ClientError {
    ClientError::unavailable("the load was interrupted")
}

impl Loader {
    /// Saves the rows of `file`, and reports the number of saved rows to `report_progress`.
    pub async fn load_file(
        &self,
        file: &CheckedFile,
        report_progress: impl Fn(u64),
    ) -> Result<LoadReport, WriteError> {
        let earlier = self
            .interrupt
            .run_until_cancelled(self.resolve_earlier_load(file));
        let earlier = earlier.await.ok_or_else(report_interrupt)??;
        let file = earlier.as_ref().unwrap_or(file);
        let id = (!self.allows_duplicates).then(|| file.derive_load_id());
        let options = LoadOptions {
            id,
            timeout: self.timeout,
            ..LoadOptions::default()
        };
        let start = self.interrupt.run_until_cancelled(async {
            let mut load = Load::start(&self.session, &self.table, options).await?;
            load.check_dimensions(file.dimension_values.clone()).await?;
            Ok::<_, ClientError>(load)
        });
        let mut load = start.await.ok_or_else(report_interrupt)??;
        let send = self
            .interrupt
            .run_until_cancelled(send_rows(file, &mut load, report_progress));
        match send.await.unwrap_or_else(|| Err(report_interrupt())) {
            Ok(()) => load.finish().await,
            Err(cause) => Err(load.abort(cause).await),
        }
    }
}

async fn send_rows(
    file: &CheckedFile,
    load: &mut Load,
    report_progress: impl Fn(u64),
) -> Result<(), ClientError> {
    let schema = &load.table().definition.schema;
    let column_count = schema.columns().len();
    if !schema.is_successor_of(&file.schema) {
        return Err(ClientError::invalid(
            "the table was replaced, or a column renamed, during the load",
        ));
    }
    let initial_column_count = count_initial_columns(&file.schema);
    let mut batches = file
        .source
        .read_batches(&file.schema, &file.options, move |rows| {
            (
                blake3::hash(&serialize_rows(&rows, initial_column_count)),
                rows,
            )
        });
    let mut expected_hashes = file.batch_hashes.iter();
    loop {
        match (
            batches.read_batch().await?.map(|batch| batch.content),
            expected_hashes.next(),
        ) {
            (None, None) => return load.flush_batches().await,
            (Some((hash, mut rows)), Some(expected)) if hash == *expected => {
                let row_count = rows.row_count();
                (rows.columns).resize_with(column_count, || vec![Value::Null; row_count]);
                load.write_rows(rows).await.map_err(|error| error.cause)?
            }
            _ => return Err(ClientError::invalid("the file changed during the load")),
        }
        report_progress(load.get_progress().row_count);
    }
}
