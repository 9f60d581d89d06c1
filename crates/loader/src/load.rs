//! Loads of files: one pass that checks every row, and one that saves them.
//!
//! An error in a file therefore saves nothing. The digest of the rows is the load's id, so that
//! running a load again adds only the rows that are still missing.

use std::{sync::Arc, time::Duration};

use tallyhouse_client::{
    ClientError, DimensionValues, Load, LoadOptions, LoadOrigin, LoadReport, Session, WriteError,
    find_earlier_load,
};
use tallyhouse_ledger::{MAX_DICTIONARY_VALUES, TableName};
use tallyhouse_primitives::Digest;
use tallyhouse_schema::{RowBatch, TableSchema, Value};
use tokio_util::sync::CancellationToken;

use crate::{EmptyRows, InputError, ReadOptions, ReaderVersion, Source, totals::ColumnTotals};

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
    source: Source,
    schema: TableSchema,
    options: ReadOptions,
    /// Covers the values in order, and not their spelling or format.
    rows_digest: Digest,
    batch_hashes: Vec<blake3::Hash>,
    /// Whether release 0.2 read other rows.
    depends_on_version: bool,
    /// The input of earlier releases. It differs from `source` if the caller converted data to it.
    earlier_source: Source,
    pub row_count: u64,
    pub dimension_values: DimensionValues,
}

/// Returns an injective encoding of `rows`, row by row.
fn serialize_rows(rows: &RowBatch) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(rows.row_count() * rows.columns.len() * 6);
    for row in 0..rows.row_count() {
        for values in &rows.columns {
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

impl CheckedFile {
    /// Reads all of `source`, and reports the fraction that is read to `report_progress`.
    pub async fn check(
        source: Source,
        schema: &TableSchema,
        options: &ReadOptions,
        report_progress: impl Fn(f64),
    ) -> Result<Self, InputError> {
        let task_schema = schema.clone();
        let mut batches = source.read_batches(schema, options, move |rows| {
            let values = DimensionValues::from_rows(&task_schema, &rows);
            let bytes = serialize_rows(&rows);
            (
                blake3::hash(&bytes),
                bytes,
                ColumnTotals::from_rows(&rows),
                values,
            )
        });
        let mut hasher = blake3::Hasher::new_derive_key("tallyhouse/loaded-rows/v1");
        let (mut batch_hashes, mut row_count) = (Vec::new(), 0);
        let (mut totals, mut depends_on_version) = (ColumnTotals::default(), false);
        let mut dimension_values = DimensionValues::default();
        while let Some(batch) = batches.read_batch().await? {
            let (hash, bytes, batch_totals, values) = batch.content;
            dimension_values.merge_values(values);
            check_value_counts(&dimension_values, schema)?;
            totals.append_totals(batch_totals, &batch.notes);
            depends_on_version |= batch.notes.depends_on_version;
            hasher.update(&bytes);
            batch_hashes.push(hash);
            row_count += batch.row_count as u64;
            report_progress(batch.progress);
        }
        if let Some((_, error)) = totals.find_total_row(schema, options) {
            return Err(error);
        }
        let rows_digest = Digest(hasher.finalize().into());
        Ok(Self {
            earlier_source: source.clone(),
            source,
            schema: schema.clone(),
            options: options.clone(),
            rows_digest,
            batch_hashes,
            depends_on_version,
            row_count,
            dimension_values,
        })
    }

    /// Names the file to which releases 0.1 and 0.2 converted the same data, with other values.
    pub fn set_earlier_source(&mut self, source: Source) {
        (self.earlier_source, self.depends_on_version) = (source, true);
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

/// Returns the options with which `version` may have loaded a file that now has `options`: the same,
/// and those without the ones that only today's errors ask for.
fn list_earlier_options(options: &ReadOptions, version: ReaderVersion) -> Vec<ReadOptions> {
    let same = ReadOptions {
        version,
        header_line: options.header_line.filter(|_| !version.is_release_0_1()),
        empty_rows: Some(EmptyRows::Skip),
        rejects_total_row: false,
        ..options.clone()
    };
    let mut reduced = same.clone();
    let is_reduced = match version.is_release_0_1() {
        true => reduced.delimiter.take().is_some() && options.is_headerless,
        false => reduced.quoted_empty.take().is_some(),
    };
    [same]
        .into_iter()
        .chain(is_reduced.then_some(reduced))
        .collect()
}

/// Fails if release 0.1 misread `file` as `earlier`, because continuing would save more wrong rows.
async fn check_release_0_1_reading(
    file: &CheckedFile,
    earlier: CheckedFile,
) -> Result<CheckedFile, ClientError> {
    let options = ReadOptions {
        version: ReaderVersion::Release0_1,
        ..earlier.options
    };
    let corrected =
        CheckedFile::check(file.source.clone(), &earlier.schema, &options, |_| {}).await;
    (corrected.ok().filter(|file| file.rows_digest == earlier.rows_digest)).ok_or_else(|| {
        ClientError::invalid(
            "release 0.1 already loaded this file, and read its header, delimiter, encoding, timestamps or Parquet types differently; use --allow-duplicates to add all rows again, or load it into a new table",
        )
    })
}

impl Loader {
    /// Returns `file` as `options` read it, if those are other rows and an earlier load had them.
    async fn find_earlier_reading(
        &self,
        file: &CheckedFile,
        options: ReadOptions,
    ) -> Result<Option<(CheckedFile, LoadOrigin)>, ClientError> {
        let earlier =
            CheckedFile::check(file.earlier_source.clone(), &file.schema, &options, |_| {}).await;
        let Some(earlier) = earlier
            .ok()
            .filter(|earlier| earlier.rows_digest != file.rows_digest)
        else {
            return Ok(None);
        };
        let find_load = |id| find_earlier_load(&self.session, &self.table, id, self.timeout);
        if find_load(file.rows_digest).await?.is_some() {
            return Ok(None);
        }
        Ok(find_load(earlier.rows_digest)
            .await?
            .map(|origin| (earlier, origin)))
    }

    /// Returns the rows of `file` that release 0.1 started to load, if they differ from today's.
    /// Fails if release 0.2 may have loaded the file, since its loads look like those of another file.
    async fn resolve_earlier_load(
        &self,
        file: &CheckedFile,
    ) -> Result<Option<CheckedFile>, ClientError> {
        if self.allows_duplicates {
            return Ok(None);
        }
        if self.session.genesis().config().version == 1 {
            for options in list_earlier_options(&file.options, ReaderVersion::Release0_1Uncorrected)
            {
                if let Some((earlier, LoadOrigin::Format1)) =
                    self.find_earlier_reading(file, options).await?
                {
                    return check_release_0_1_reading(file, earlier).await.map(Some);
                }
            }
        }
        if file.depends_on_version {
            for options in list_earlier_options(&file.options, ReaderVersion::Release0_2) {
                if self.find_earlier_reading(file, options).await?.is_some() {
                    return Err(ClientError::invalid(
                        "an earlier load had these rows as release 0.2 read them: without rows of only blank fields, with \"\" as NULL, with NaN as a text, without --null for numbers or with a data frame's times truncated; use --allow-duplicates to add all rows again",
                    ));
                }
            }
        }
        Ok(None)
    }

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
        let id = (!self.allows_duplicates).then_some(file.rows_digest);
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
    if load.table().definition.schema != file.schema {
        return Err(ClientError::invalid(
            "the table was replaced during the load",
        ));
    }
    let mut batches = file
        .source
        .read_batches(&file.schema, &file.options, |rows| {
            (blake3::hash(&serialize_rows(&rows)), rows)
        });
    let mut expected_hashes = file.batch_hashes.iter();
    loop {
        match (
            batches.read_batch().await?.map(|batch| batch.content),
            expected_hashes.next(),
        ) {
            (None, None) => return load.flush_batches().await,
            (Some((hash, rows)), Some(expected)) if hash == *expected => {
                load.write_rows(rows).await.map_err(|error| error.cause)?
            }
            _ => return Err(ClientError::invalid("the file changed during the load")),
        }
        report_progress(load.get_progress().row_count);
    }
}
