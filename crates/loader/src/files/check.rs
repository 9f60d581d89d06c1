//! The pass that checks every row of a file, and the later ones that read the same rows.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use futures::{Stream, stream};
use tallyhouse_client_types::ClientError;
use tallyhouse_file_formats::{
    Batches, ColumnTotals, InputError, InputNames, PartitionKey, ReadOptions, RejectedRow,
    RowNotes, SkippedLine, Source, ValueParser, build_name_key, check_field_columns, find_column,
};
use tallyhouse_ledger_types::{MAX_DICTIONARY_VALUES, TableDefinition};
use tallyhouse_primitives::Digest;
use tallyhouse_schema::{RowBatch, TableSchema, Value};
use tallyhouse_writer::{DimensionValues, WriteError};

use crate::{
    files::row_days::RowDays,
    identity::row_digest::{RowsHasher, SerializedRows},
};

/// Leaves room for footers below the most titles that a file can have.
const MAX_LISTED_LINES: usize = 60;

/// A file whose rows are all valid for a schema.
pub struct CheckedFile {
    pub(crate) source: Source,
    pub(crate) schema: TableSchema,
    pub(crate) options: ReadOptions,
    /// At each index, the digest of the values in order with only that many added columns.
    value_digests: Vec<Digest>,
    /// The added columns up to the last one with a value.
    used_column_count: usize,
    batch_hashes: Vec<blake3::Hash>,
    /// For each skipped record that a stream counts as a row, the index of the next row.
    skipped_records: Vec<u64>,
    pub(crate) days: RowDays,
    pub(crate) names: InputNames,
    /// Whether release 0.3 or an earlier one may have read other rows.
    pub(crate) differs_from_release_0_3: bool,
    /// Whether a partition key or an index fills one of its columns.
    has_added_columns: bool,
    /// The first of the `skipped_line_count` titles, repeated headers and shells' lines.
    pub skipped_lines: Vec<SkippedLine>,
    pub skipped_line_count: usize,
    /// Each with the index of the next row.
    pub(crate) rejected_rows: Vec<(u64, RejectedRow)>,
    pub row_count: u64,
    pub dimension_values: DimensionValues,
}

/// Passes each batch of `source` to `map`. Its serialization has the invalid values of dropped columns,
/// which tell files apart, and its rows have NULL instead.
fn read_serialized_rows<T: Send + 'static>(
    source: &Source,
    schema: &TableSchema,
    options: &ReadOptions,
    map: impl Fn(SerializedRows, RowBatch) -> T + Send + Sync + 'static,
) -> Batches<T> {
    let options = ReadOptions {
        keeps_invalid_texts: true,
        ..options.clone()
    };
    let task_schema = schema.clone();
    source.read_batches(schema, &options, move |mut rows| {
        let bytes = SerializedRows::new(&rows, &task_schema);
        let columns = task_schema.columns().iter().zip(&mut rows.columns);
        for (column, values) in columns.filter(|(x, _)| x.history.is_dropped) {
            let invalid = (values.iter_mut()).filter(|x| column.validate_value(x).is_err());
            invalid.for_each(|value| *value = Value::Null);
        }
        map(bytes, rows)
    })
}

impl CheckedFile {
    /// Reads all of `source`, and reports the fraction that is read to `report_progress`.
    pub async fn check(
        source: Source,
        schema: &TableSchema,
        options: &ReadOptions,
        report_progress: impl Fn(f64),
    ) -> Result<Self, InputError> {
        let task_schema = schema.clone();
        let mut batches = read_serialized_rows(&source, schema, options, move |bytes, rows| {
            let values = DimensionValues::from_rows(&task_schema, &rows);
            (
                bytes.compute_hash(),
                bytes,
                ColumnTotals::from_rows(&rows),
                values,
                RowDays::from_rows(&task_schema, &rows),
            )
        });
        let mut hasher = RowsHasher::new(schema);
        let mut totals = ColumnTotals::default();
        let mut file = Self {
            source,
            schema: schema.clone(),
            options: options.clone(),
            value_digests: Vec::new(),
            skipped_records: Vec::new(),
            used_column_count: 0,
            batch_hashes: Vec::new(),
            days: RowDays::default(),
            names: InputNames::default(),
            differs_from_release_0_3: false,
            has_added_columns: false,
            skipped_lines: Vec::new(),
            skipped_line_count: 0,
            rejected_rows: Vec::new(),
            row_count: 0,
            dimension_values: DimensionValues::default(),
        };
        while let Some(batch) = batches.read_rows_or_notes().await? {
            let (hash, bytes, batch_totals, values, days) = batch.content;
            file.days.append_days(days, file.row_count);
            file.dimension_values.merge_values(values);
            check_value_counts(&file.dimension_values, schema)?;
            totals.append_totals(batch_totals, &batch.notes);
            file.record_notes(batch.notes)?;
            hasher.add_rows(&bytes);
            file.used_column_count = file.used_column_count.max(bytes.used_column_count);
            file.batch_hashes
                .extend((batch.row_count > 0).then_some(hash));
            file.row_count += batch.row_count as u64;
            report_progress(batch.progress);
        }
        totals.check_file_totals(schema, options)?;
        file.value_digests = hasher.compute_prefix_digests();
        Ok(file)
    }

    /// Returns the number of skipped records before the index `row` that a stream counts as rows.
    pub(crate) fn count_skipped_records(&self, row: u64) -> usize {
        self.skipped_records.partition_point(|x| *x <= row)
    }

    /// Returns the number of its rows among the first `stream_row_count` that a stream counts.
    pub(crate) fn count_rows_before(&self, stream_row_count: u64) -> u64 {
        let stream_rows = self
            .skipped_records
            .iter()
            .zip(0..)
            .map(|(x, count)| x + count);
        stream_row_count - stream_rows.take_while(|x| *x < stream_row_count).count() as u64
    }

    /// Returns the rejected rows that follow the row before the index `first_row`.
    pub fn iter_rejected_rows(&self, first_row: u64) -> impl Iterator<Item = &RejectedRow> {
        let rows = self.rejected_rows.iter();
        rows.filter_map(move |(next_row, row)| (*next_row >= first_row).then_some(row))
    }

    /// Returns `error`, which lists rows of this file, with the numbers that they have in a stream.
    pub fn number_as_stream(&self, mut error: WriteError) -> WriteError {
        for ranges in [&mut error.saved_rows, &mut error.unconfirmed_rows] {
            for mut rows in std::mem::take(ranges) {
                while !rows.is_empty() {
                    let count = self.count_skipped_records(rows.start);
                    let end =
                        (self.skipped_records.get(count)).map_or(rows.end, |x| rows.end.min(*x));
                    ranges.push(rows.start + count as u64..end + count as u64);
                    rows.start = end;
                }
            }
        }
        error
    }

    /// Returns the file in the current schema of `definition`.
    pub(crate) async fn convert_to_current(
        self: &Arc<Self>,
        definition: &TableDefinition,
    ) -> Result<Arc<Self>, ClientError> {
        let schemas = definition.list_schemas().map_err(ClientError::invalid)?;
        if !schemas.contains(&self.schema) {
            return Err(ClientError::invalid(
                "the table was replaced during the load",
            ));
        }
        if self.schema == definition.schema {
            return Ok(self.clone());
        }
        // Reading again must not move a field out of a column that still exists.
        let exists = |column: usize| !definition.schema.columns()[column].history.is_dropped;
        let keys = (self.source.partition_keys.iter())
            .filter(|key| find_column(&self.schema, &self.options, &key.name).is_some_and(exists));
        let fields = self
            .names
            .iter_names()
            .filter(|(column, _)| exists(**column));
        let names = fields
            .map(|(_, name)| name)
            .chain(keys.map(|key| &key.name));
        check_field_columns(names, (&self.schema, &self.options), definition)
            .map_err(ClientError::invalid)?;
        let options = ReadOptions {
            field_schema: self.options.is_headerless.then(|| self.schema.clone()),
            ..self
                .options
                .apply_renames(definition)
                .map_err(ClientError::invalid)?
        };
        let file = Self::check(self.source.clone(), &definition.schema, &options, |_| {}).await;
        file.map(Arc::new).map_err(|error| {
            let changes = self.schema.describe_changes(&definition.schema);
            ClientError::invalid(format!(
                "after ALTER TABLE ({changes}) during the load: {error}"
            ))
        })
    }

    /// Reads the rows with the indexes `range` again, and fails at the first batch that differs from the
    /// checked one.
    pub(crate) fn read_checked_rows(
        &self,
        range: Range<u64>,
    ) -> impl Stream<Item = Result<RowBatch, ClientError>> + use<'_> {
        let hash_rows = |bytes: SerializedRows, rows| (bytes.compute_hash(), rows);
        let batches = read_serialized_rows(&self.source, &self.schema, &self.options, hash_rows);
        let (Range { start, end }, state) = (range, (batches, self.batch_hashes.iter(), 0));
        stream::try_unfold(
            state,
            move |(mut batches, mut hashes, mut row)| async move {
                while row < end {
                    let batch = batches.read_batch().await.map_err(ClientError::invalid)?;
                    let content = batch.map(|batch| batch.content);
                    let (_, mut rows) = (content.filter(|(hash, _)| Some(hash) == hashes.next()))
                        .ok_or_else(report_changed_file)?;
                    let row_count = rows.row_count() as u64;
                    let [first, last] = [start, end].map(|x| x.saturating_sub(row).min(row_count));
                    row += row_count;
                    if last - first < row_count {
                        rows = rows.copy_rows(first as usize..last as usize);
                    }
                    if first < last {
                        return Ok(Some((rows, (batches, hashes, row))));
                    }
                }
                Ok(None)
            },
        )
    }

    /// `notes` belong to the rows after the first `row_count`.
    fn record_notes(&mut self, notes: RowNotes) -> Result<(), InputError> {
        (self.names.record_batch(&notes, &self.schema))
            .map_err(|(row, error)| error.at_row(self.row_count + row as u64 + 1))?;
        let next_rows = notes.placeholder_rows.iter();
        (self.skipped_records).extend(next_rows.map(|row| self.row_count + *row as u64));
        self.differs_from_release_0_3 |=
            notes.differs_from_release_0_2 || notes.differs_from_release_0_3;
        self.has_added_columns |= notes.has_added_columns;
        self.skipped_line_count += notes.skipped_lines.len();
        self.skipped_lines.extend(notes.skipped_lines);
        self.skipped_lines.truncate(MAX_LISTED_LINES);
        for (next_row, row) in notes.rejected_rows {
            let count = self.rejected_rows.len() as u64;
            if Some(count) == self.options.max_rejected_rows {
                return Err(row.error.exceed_limit(count));
            }
            (self.rejected_rows).push((self.row_count + next_row as u64, row));
        }
        Ok(())
    }

    /// Adds those of the selected keys that the rows do not show: skipped ones, and NULLs.
    fn add_partition(
        &self,
        digest: Digest,
        is_selected: impl Fn(&&PartitionKey) -> bool,
    ) -> Digest {
        let is_hidden =
            |key: &&PartitionKey| match find_column(&self.schema, &self.options, &key.name) {
                Some(column) => {
                    let parser = &ValueParser::build_for_schema(&self.schema)[column];
                    let is_invalid =
                        |text: &String| parser.parse_text(text, &self.options).is_err();
                    (self.has_added_columns || key.text.as_ref().is_some_and(is_invalid))
                        && key.parse_value(parser, &self.options) == Ok(Value::Null)
                }
                None => true,
            };
        let keys = self
            .source
            .partition_keys
            .iter()
            .filter(is_selected)
            .filter(is_hidden);
        let keys = BTreeSet::from_iter(keys.map(|key| (build_name_key(&key.name), &key.text)));
        match keys.is_empty() {
            true => digest,
            false => Digest::hash_value("tallyhouse/loaded-partition/v1", &(digest, &keys)),
        }
    }

    /// Covers the values in order, and not their spelling or format. Trailing added columns without values
    /// do not count, so `ADD COLUMN` does not change it.
    pub(crate) fn get_values_digest(&self) -> Digest {
        self.value_digests[self.used_column_count]
    }

    /// As [`Self::get_values_digest`], with the partition.
    pub(crate) fn get_rows_digest(&self) -> Digest {
        self.add_read_keys(self.get_values_digest())
    }

    fn add_read_keys(&self, digest: Digest) -> Digest {
        self.add_partition(digest, |key| key.applies_to(&self.schema, &self.options))
    }

    /// As [`Self::get_rows_digest`], with the ignored keys too.
    pub(crate) fn compute_digest_with_all_keys(&self) -> Digest {
        self.add_partition(self.get_values_digest(), |_| true)
    }

    /// As [`Self::get_rows_digest`], with exactly `added_count` added columns, unless a later one has a value.
    pub(crate) fn compute_truncated_digest(&self, added_count: usize) -> Option<Digest> {
        (added_count >= self.used_column_count)
            .then(|| self.add_read_keys(self.value_digests[added_count]))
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

pub(crate) fn report_changed_file() -> ClientError {
    ClientError::invalid("the file changed during the load")
}
