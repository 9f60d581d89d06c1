//! Reads a Parquet file as parsing tasks of bounded size.

use std::{collections::VecDeque, fs::File, ops::Range, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch},
    compute::{cast, nullif},
    datatypes::{DataType as ArrowType, Schema},
};
use parquet::{
    arrow::{
        ProjectionMask,
        arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder},
        parquet_to_arrow_schema,
    },
    file::metadata::ParquetStatisticsPolicy,
    schema::types::{SchemaDescriptor, Type},
};
use tallyhouse_schema::{DataType, MAX_TEXT_BYTES, RowBatch, TableSchema, Value};

use crate::{
    InputError, ReadOptions,
    columns::mapping::{build_name_key, list_column_names, map_columns, report_extra_column},
    parquet::{
        arrays::{ColumnConverter, mark_nans, mark_null_numbers},
        footer::check_schema_depth,
        hashes::{format_first_value, hash_rows, hash_values},
        metadata::{RangeIndex, WriterMetadata},
        pages::measure_row_bytes,
        types::ParquetColumn,
    },
    pipeline::{ParsedRows, RowNotes, Task, TaskReader, get_max_task_rows},
    source::Pass,
    totals::{MAX_FOOTNOTE_ROWS, is_total_label},
    values::{number::format_written_number, parser::ValueParser},
};

const MAX_BATCH_ROWS: usize = 16_384;
const MAX_BATCH_BYTES: u64 = 16 << 20;
const MAX_TASK_TEXT_BYTES: usize = 4 << 20;

pub(crate) struct ParquetFile {
    file: File,
    metadata: ArrowReaderMetadata,
    pub columns: Vec<ParquetColumn>,
    pub range_index: Option<RangeIndex>,
}

struct ColumnSelection {
    /// The index in the file and the index in the table of each column to read.
    columns: Vec<(usize, usize)>,
    /// The file's range index, with the index of its column in the table.
    range_index: Option<(RangeIndex, usize)>,
}

impl ParquetFile {
    pub fn open(file: File) -> Result<Self, InputError> {
        check_schema_depth(&file)?;
        let options =
            ArrowReaderOptions::new().with_column_stats_policy(ParquetStatisticsPolicy::SkipAll);
        let hinted = ArrowReaderMetadata::load(&file, options.clone())?;
        let declared = parquet_to_arrow_schema(hinted.parquet_schema(), None)?;
        let root = hinted.parquet_schema().root_schema();
        let file_metadata = hinted.metadata().file_metadata();
        let writer_metadata = WriterMetadata::new(file_metadata);
        let (mut columns, mut types, mut fields) = (Vec::new(), Vec::new(), Vec::new());
        for (index, parquet_type) in root.get_fields().iter().enumerate() {
            let field = declared.field(index);
            let column = ParquetColumn::new(
                parquet_type,
                field,
                hinted.schema().field(index),
                &writer_metadata,
            );
            types.push(column.override_type(parquet_type)?);
            fields.push(field.clone().with_data_type(column.storage_type.clone()));
            columns.push(column);
        }
        let root = Type::group_type_builder(root.name())
            .with_fields(types)
            .build()?;
        let options = options
            .with_parquet_schema(Arc::new(SchemaDescriptor::new(Arc::new(root))))
            .with_schema(Arc::new(Schema::new(fields)));
        // After `set_index(drop=False)`, a column has the values of the index.
        let range_index = writer_metadata
            .find_range_index(file_metadata.num_rows())
            .filter(|index| {
                (columns.iter())
                    .all(|column| build_name_key(&column.name) != build_name_key(&index.name))
            });
        Ok(Self {
            range_index,
            metadata: ArrowReaderMetadata::load(&file, options)?,
            file,
            columns,
        })
    }

    fn select_columns(
        &self,
        schema: &TableSchema,
        parsers: &[ValueParser],
        options: &ReadOptions,
    ) -> Result<ColumnSelection, InputError> {
        let names = (self.columns.iter()).map(|column| match column.is_row_index {
            true => "",
            false => column.name.as_str(),
        });
        let index_name = self.range_index.as_ref().map(|index| index.name.as_str());
        let mut targets = map_columns(names.chain(index_name), schema, parsers, options)?;
        if targets.iter().all(Option::is_none)
            && parsers.iter().all(|parser| parser.partition.is_none())
            && let Some(column) = self.columns.iter().find(|column| !column.is_row_index)
        {
            let expected = list_column_names(schema);
            let cause = format!(
                "the table has neither this nor another column of the input, expected one of {expected}"
            );
            return Err(InputError::new(cause).in_column(&column.name));
        }
        let range_index = self
            .range_index
            .clone()
            .and_then(|index| Some((index, targets.pop()??)));
        let mut selection = Vec::new();
        for (index, target) in targets.into_iter().enumerate() {
            let column = &self.columns[index];
            let is_dropped = target.is_some_and(|x| parsers[x].column.history.is_dropped);
            match (target, &column.unsupported_type) {
                (Some(target), Some(_)) if is_dropped => {
                    selection.extend(options.keeps_invalid_texts.then_some((index, target)));
                }
                (Some(target), None)
                    if let Some(change) = column.text_change
                        && !is_dropped
                        && schema.columns()[target].integer_range().is_none() =>
                {
                    let cause = format!("{change}; convert its values to texts");
                    return Err(InputError::new(cause).in_column(&column.name));
                }
                (Some(target), None) => selection.push((index, target)),
                (Some(_), Some(description)) => {
                    let cause = format!(
                        "its type is {description}, which no column can hold; convert it, or leave it out of the table and use --ignore-extra-columns"
                    );
                    return Err(InputError::new(cause).in_column(&column.name));
                }
                (None, _) if options.ignores_extra_columns || column.is_row_index => {}
                (None, _) => return Err(report_extra_column(schema, &column.name)),
            }
        }
        Ok(ColumnSelection {
            columns: selection,
            range_index,
        })
    }

    /// Returns the labels such as `Total` that the last rows have in the column `index`, each with
    /// the index of its row.
    fn read_total_labels(&self, index: usize) -> Result<Vec<(u64, String)>, InputError> {
        let metadata = self.metadata.metadata();
        let mut first_row = metadata.file_metadata().num_rows() as u64;
        let tail_start = first_row.saturating_sub(MAX_FOOTNOTE_ROWS + 1);
        let mut first_group = metadata.num_row_groups();
        while first_row > tail_start && first_group > 0 {
            first_group -= 1;
            first_row = first_row.saturating_sub(metadata.row_group(first_group).num_rows() as u64);
        }
        let reader = self
            .build_reader([index], first_group, MAX_BATCH_ROWS)?
            .with_offset(tail_start.saturating_sub(first_row) as usize)
            .with_limit(MAX_FOOTNOTE_ROWS as usize + 1)
            .build()?;
        let (mut labels, mut rows) = (Vec::new(), tail_start..);
        for batch in reader {
            let batch = batch.map_err(InputError::new)?;
            let texts = cast(batch.column(0), &ArrowType::Utf8View).map_err(InputError::new)?;
            labels.extend(texts.as_string_view().iter().zip(&mut rows).filter_map(
                |(text, row)| {
                    let label =
                        text.filter(|text| text.len() <= MAX_TEXT_BYTES && is_total_label(text))?;
                    Some((row, label.to_owned()))
                },
            ));
        }
        Ok(labels)
    }

    /// Prepares to read the columns `indexes`, from the row group `first_group` on, in batches
    /// of bounded size.
    fn build_reader(
        &self,
        indexes: impl IntoIterator<Item = usize>,
        first_group: usize,
        max_rows: usize,
    ) -> Result<ParquetRecordBatchReaderBuilder<File>, InputError> {
        let descriptor = self.metadata.parquet_schema();
        let mask = ProjectionMask::roots(descriptor, indexes);
        let leaves =
            Vec::from_iter((0..descriptor.num_columns()).filter(|leaf| mask.leaf_included(*leaf)));
        let groups = self.metadata.metadata().row_groups();
        let row_bytes = measure_row_bytes(&self.file, &groups[first_group..], &leaves)?;
        Ok(ParquetRecordBatchReaderBuilder::new_with_metadata(
            self.file.try_clone()?,
            self.metadata.clone(),
        )
        .with_projection(mask)
        .with_row_groups((first_group..groups.len()).collect())
        .with_batch_size(((MAX_BATCH_BYTES / row_bytes) as usize).clamp(1, max_rows)))
    }

    pub fn read_tasks(
        self,
        schema: &TableSchema,
        parsers: Vec<ValueParser>,
        options: &ReadOptions,
        pass: Pass,
    ) -> Result<TaskReader, InputError> {
        let ColumnSelection {
            columns: selection,
            range_index,
        } = self.select_columns(schema, &parsers, options)?;
        let metadata = self.metadata.metadata();
        let total_row_count = metadata.file_metadata().num_rows();
        let groups = metadata.row_groups().iter();
        let group_row_count: i128 = groups.map(|group| i128::from(group.num_rows())).sum();
        if group_row_count != i128::from(total_row_count) {
            return Err(InputError::new(format!(
                "the file is damaged: its footer counts {total_row_count} rows, and its row groups {group_row_count}"
            )));
        }
        let may_have_label = |index: &usize| {
            options.rejects_total_row
                && matches!(
                    self.columns[*index].storage_type,
                    ArrowType::Utf8View | ArrowType::BinaryView
                )
                && selection.iter().all(|(selected, _)| selected != index)
        };
        // A column may be skipped because it cannot be read, so that is no error.
        let skipped_labels = Vec::from_iter(
            (0..self.columns.len())
                .filter(may_have_label)
                .flat_map(|index| self.read_total_labels(index).unwrap_or_default()),
        );
        let max_rows = MAX_BATCH_ROWS.min(get_max_task_rows(schema));
        // The hashes of a feed also cover the skipped columns, which the table may have at its next run.
        let is_selected = |index: usize| selection.iter().any(|(x, _)| *x == index);
        let read_indexes = Vec::from_iter((0..self.columns.len()).filter(|index| {
            let column = &self.columns[*index];
            is_selected(*index)
                || options.is_feed && column.unsupported_type.is_none() && !column.is_row_index
        }));
        let selected_positions =
            Vec::from_iter((0..read_indexes.len()).filter(|x| is_selected(read_indexes[*x])));
        let mut reader = self.build_reader(read_indexes, 0, max_rows)?.build()?;
        let get_column = |(index, target): (usize, usize)| (self.columns[index].clone(), target);
        let converter = Arc::new(BatchConverter {
            field_names: self.columns.iter().map(|x| x.name.clone()).collect(),
            columns: selection.into_iter().map(get_column).collect(),
            range_index,
            parsers,
            options: options.clone(),
            pass,
        });
        let (mut slices, mut row_count) = (VecDeque::new(), 0);
        Ok(Box::new(move || {
            let (converter, first_row) = (converter.clone(), row_count);
            if slices.is_empty()
                && let Some(batch) = reader.next()
            {
                let batch = batch.map_err(|error| InputError::new(error).at_row(first_row + 1))?;
                let ranges = partition_rows(&batch).into_iter();
                slices.extend(ranges.map(|rows| batch.slice(rows.start, rows.len())));
            }
            let Some(batch) = slices.pop_front() else {
                return match row_count == total_row_count as u64 {
                    true => Ok(None),
                    false => Err(InputError::new(format!(
                        "the file is damaged: it has {row_count} rows, expected {total_row_count}"
                    ))),
                };
            };
            row_count += batch.num_rows() as u64;
            let total_labels = Vec::from_iter(
                (skipped_labels
                    .iter()
                    .filter(|(row, _)| (first_row..row_count).contains(row)))
                .map(|(row, label)| ((row - first_row) as usize, label.clone())),
            );
            let selected = batch
                .project(&selected_positions)
                .map_err(InputError::new)?;
            Ok(Some(Task {
                parse: Box::new(move || {
                    let text_hashes = converter.options.is_feed.then(|| hash_rows(&batch));
                    let batch = selected;
                    let mut rows = match converter.convert_batch(&batch, first_row, None) {
                        Err(_) if pass == Pass::Resume => {
                            converter.convert_each_row(&batch, first_row)
                        }
                        result => ParsedRows::from_result(result),
                    };
                    converter.fill_notes(&batch, &mut rows.notes);
                    rows.notes.total_labels = total_labels;
                    rows.notes.text_hashes = text_hashes.unwrap_or_default();
                    rows
                }),
                progress: row_count as f64 / total_row_count as f64,
            }))
        }))
    }
}

/// Returns the index and the length in bytes of each text in `array`.
fn measure_texts(array: &dyn Array) -> impl Iterator<Item = (usize, usize)> {
    let views: &[u128] = match array.data_type() {
        ArrowType::Utf8View => array.as_string_view().views(),
        ArrowType::BinaryView => array.as_binary_view().views(),
        _ => &[],
    };
    let nulls = array.nulls();
    (0..views.len())
        .filter(move |row| nulls.is_none_or(|nulls| nulls.is_valid(*row)))
        .map(|row| (row, views[row] as u32 as usize))
}

/// Cuts `batch` into ranges of about [`MAX_TASK_TEXT_BYTES`].
fn partition_rows(batch: &RecordBatch) -> Vec<Range<usize>> {
    let mut row_lengths = vec![0; batch.num_rows()];
    for (row, length) in batch
        .columns()
        .iter()
        .flat_map(|array| measure_texts(array))
    {
        row_lengths[row] += length;
    }
    let (mut ranges, mut start, mut byte_count) = (Vec::new(), 0, 0);
    for (end, length) in (1..).zip(row_lengths) {
        byte_count += length;
        if byte_count >= MAX_TASK_TEXT_BYTES || end == batch.num_rows() {
            ranges.push(start..end);
            (start, byte_count) = (end, 0);
        }
    }
    ranges
}

struct BatchConverter {
    field_names: Vec<String>,
    /// Each column of a batch, with its index in the table.
    columns: Vec<(ParquetColumn, usize)>,
    range_index: Option<(RangeIndex, usize)>,
    parsers: Vec<ValueParser>,
    options: ReadOptions,
    pass: Pass,
}

impl BatchConverter {
    fn fill_notes(&self, batch: &RecordBatch, notes: &mut RowNotes) {
        notes.field_names.clone_from(&self.field_names);
        notes.differs_from_release_0_2 = self.differs_from_release_0_2(batch);
        for (column, target) in &self.columns {
            notes.differs_from_release_0_3 |=
                column.differs_from_release_0_3(self.parsers[*target].is_text());
            notes.has_added_columns |= column.is_first_index_level();
            notes.names.push((0, *target, column.name.clone()));
        }
        notes.has_added_columns |= self.range_index.is_some()
            || self.parsers.iter().enumerate().any(|(index, parser)| {
                parser.partition.is_some()
                    && self.columns.iter().all(|(_, target)| *target != index)
            });
    }

    fn differs_from_release_0_2(&self, batch: &RecordBatch) -> bool {
        (self.columns.iter().zip(batch.columns())).any(|((_, target), array)| {
            self.parsers[*target].is_text() && mark_nans(array).is_some()
                || mark_null_numbers(array, &self.options).is_some()
        })
    }

    /// Like [`Self::convert_batch`], but continues after an invalid row.
    fn convert_each_row(&self, batch: &RecordBatch, first_row: u64) -> ParsedRows {
        let mut rows = ParsedRows::new(self.parsers.len());
        for index in 0..batch.num_rows() {
            let mut errors = Vec::new();
            let (row, row_index) = (batch.slice(index, 1), first_row + index as u64);
            let result = self.convert_batch(&row, row_index, Some(&mut errors));
            let errors = errors.into_iter().map(|(column, x)| (index, column, x));
            rows.notes.invalid_values.extend(errors);
            match result {
                Ok(row) => rows.append_rows(row),
                Err(error) if error.location.is_some() => rows.record_invalid_row(error),
                // The error is in a column's type.
                Err(error) => return rows.finish(Some(error)),
            }
        }
        rows
    }

    fn convert_column(
        &self,
        column: &ParquetColumn,
        parser: &ValueParser,
        array: &ArrayRef,
        first_row: u64,
    ) -> Result<Vec<Value>, InputError> {
        // Only the digest of a file reads such a column, once it is dropped.
        if column.unsupported_type.is_some() {
            return hash_values(array);
        }
        // This precedes the conversion, which copies the text.
        if let Some((row, length)) =
            measure_texts(array).find(|(_, length)| *length > MAX_TEXT_BYTES)
        {
            let cause = format!("the text has {length} bytes; the limit is {MAX_TEXT_BYTES}");
            let error = InputError::new(cause).in_column(&column.name);
            return Err(error.at_row(first_row + row as u64 + 1));
        }
        let converter = ColumnConverter {
            parser,
            options: &self.options,
            first_row,
        };
        let mut array = column.decode_array(array)?;
        if let Some(encoding) = &column.time_encoding {
            let is_instant = converter.parser.column.data_type == DataType::TimestampTz;
            array = (encoding.decode_array(&array, is_instant, first_row))
                .map_err(|error| error.in_column(&column.name))?;
        }
        if let Some(is_null) = mark_null_numbers(&array, &self.options) {
            array = nullif(&array, &is_null).map_err(InputError::new)?;
        }
        let mut values = converter.convert_array(&array)?;
        if self.pass == Pass::Inference && array.data_type().is_numeric() {
            for value in &mut values {
                if let Value::Text(text) = value {
                    *text = format_written_number(text, &self.options);
                }
            }
        }
        Ok(values)
    }

    /// `first_row` is the index of the batch's first row in its input. With `value_errors`, a column with an
    /// invalid value is NULL, and its index and error are added there.
    fn convert_batch(
        &self,
        batch: &RecordBatch,
        first_row: u64,
        mut value_errors: Option<&mut Vec<(usize, InputError)>>,
    ) -> Result<RowBatch, InputError> {
        let mut columns = vec![Vec::new(); self.parsers.len()];
        let build_converter = |target: usize| ColumnConverter {
            parser: &self.parsers[target],
            options: &self.options,
            first_row,
        };
        if let Some((index, target)) = &self.range_index {
            let values = (first_row..first_row + batch.num_rows() as u64)
                .map(|row| index.compute_value(row));
            let array: ArrayRef = Arc::new(Int64Array::from_iter_values(values));
            columns[*target] = build_converter(*target).convert_array(&array)?;
        }
        for ((column, target), array) in self.columns.iter().zip(batch.columns()) {
            let parser = &self.parsers[*target];
            columns[*target] = match self.convert_column(column, parser, array, first_row) {
                Err(_) if parser.column.history.is_dropped => {
                    let convert_row = |row| {
                        let array = array.slice(row, 1);
                        match self.convert_column(column, parser, &array, 0) {
                            Ok(mut values) => Ok(values.pop().unwrap_or(Value::Null)),
                            Err(_) if array.is_null(0) => Ok(Value::Null),
                            Err(error) => parser.handle_error(
                                error,
                                || format_first_value(&array),
                                &self.options,
                            ),
                        }
                    };
                    (0..array.len())
                        .map(convert_row)
                        .collect::<Result<_, _>>()?
                }
                Err(error)
                    if let Some(errors) =
                        value_errors.as_mut().filter(|_| error.location.is_some()) =>
                {
                    errors.push((*target, error));
                    vec![Value::Null; array.len()]
                }
                result => result?,
            };
        }
        for (values, parser) in columns.iter_mut().zip(&self.parsers) {
            let Some(partition) = &parser.partition else {
                values.resize(batch.num_rows(), Value::Null);
                continue;
            };
            if self.pass != Pass::Inference {
                for (row, value) in (first_row + 1..).zip(&*values) {
                    partition
                        .check_value(value)
                        .map_err(|error| error.at_row(row))?;
                }
            }
            if values.len() < batch.num_rows() {
                values.resize(batch.num_rows(), partition.get_value(self.pass)?);
            }
        }
        Ok(RowBatch { columns })
    }
}
