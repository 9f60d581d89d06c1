//! Recognizes a file that has grown since its load, by the length at which its path was loaded.

use std::ops::Range;

use tallyhouse_client::{ClientError, LoadHistory};
use tallyhouse_schema::{RowBatch, TableSchema};

use crate::{
    CheckedFile, Loader, ReadOptions, Source,
    loaded_paths::{LoadedPaths, RecordKey},
};

/// The start of a file, whose load has begun.
pub(crate) struct LoadedPrefix {
    pub file: CheckedFile,
    /// Its rows that the whole file has too. The last one may have been incomplete.
    row_count: u64,
}

impl LoadedPrefix {
    /// Returns the indexes that those rows have in a stream.
    pub fn get_stream_rows(&self) -> Range<u64> {
        0..self.row_count + self.file.count_skipped_records(self.row_count - 1) as u64
    }
}

/// Returns the row of `source` with the index `row`, unless it is invalid.
async fn read_row(source: &Source, prefix: &CheckedFile, mut row: u64) -> Option<RowBatch> {
    let mut batches = source.read_batches(&prefix.schema, &prefix.options, |rows| rows);
    loop {
        let batch = batches.read_batch().await.ok()??;
        match row.checked_sub(batch.row_count as u64) {
            Some(later_row) => row = later_row,
            None => return Some(batch.content.copy_rows(row as usize..row as usize + 1)),
        }
    }
}

impl Loader {
    /// Returns `None` unless loads of `source` have an id and no key.
    fn open_records(&self, source: &Source, schema: &TableSchema) -> Option<LoadedPaths<'_>> {
        let (session, table) = (&*self.session, &self.table);
        (!self.allows_duplicates && !schema.has_primary_key() && !source.is_stream())
            .then_some(LoadedPaths { session, table })
    }

    /// Records the length of `file`, and its rows as a stream counts them. Without the record, a grown
    /// file is added in full.
    pub fn record_length(&self, file: &CheckedFile) -> std::io::Result<()> {
        let source = &file.source;
        let (Some(records), Some(path), Some(length)) = (
            self.open_records(source, &file.schema),
            &source.path,
            source.byte_count,
        ) else {
            return Ok(());
        };
        let row_count = file.row_count + file.count_skipped_records(u64::MAX) as u64;
        records.write_record(RecordKey::Path(path), [length, row_count])
    }

    /// Returns the recorded length of `source`, unless that had at most `min_row_count` rows.
    fn read_length(
        &self,
        source: &Source,
        schema: &TableSchema,
        min_row_count: u64,
    ) -> Option<u64> {
        let records = self.open_records(source, schema)?;
        let [length, row_count] = records.read_record(RecordKey::Path(source.path.as_ref()?))?;
        (row_count > min_row_count).then_some(length)
    }

    /// Returns the start of `source` that was loaded from its path, unless it has at most `min_row_count`
    /// rows, and the table's loads.
    pub(crate) async fn find_loaded_prefix(
        &self,
        source: &Source,
        schema: &TableSchema,
        options: &ReadOptions,
        min_row_count: u64,
    ) -> Result<Option<(LoadedPrefix, LoadHistory)>, ClientError> {
        let length = self.read_length(source, schema, min_row_count);
        let Some(length) = length.filter(|length| Some(*length) <= source.byte_count) else {
            return Ok(None);
        };
        let options = ReadOptions {
            is_feed: false,
            ..options.clone()
        };
        let check = CheckedFile::check(source.select_prefix(length), schema, &options, |_| {});
        let Some(file) = check.await.ok().filter(|file| file.row_count > 0) else {
            return Ok(None);
        };
        let history = LoadHistory::open(&self.session, &self.table, self.timeout).await?;
        // Its rows may have been deleted, as before a full refresh.
        if history.table().definition.is_mutable {
            return Ok(None);
        }
        match self.has_started(&history, &file).await {
            Ok(true) => {}
            Err(error) if error.is_retryable() => return Err(error),
            _ => return Ok(None),
        }
        let last_row = file.row_count - 1;
        let is_complete = read_row(&file.source, &file, last_row).await
            == read_row(source, &file, last_row).await;
        let row_count = last_row + u64::from(is_complete);
        Ok((row_count > 0).then_some((LoadedPrefix { file, row_count }, history)))
    }

    /// Fails if loading `file` would repeat the rows that it had before it grew.
    pub async fn check_growth(&self, file: &CheckedFile) -> Result<(), ClientError> {
        if self.read_length(&file.source, &file.schema, 0) == file.source.byte_count {
            return Ok(());
        }
        match (self.find_loaded_prefix(&file.source, &file.schema, &file.options, 0)).await? {
            Some((prefix, history)) if !self.has_started(&history, file).await? => {
                Err(ClientError::invalid(format!(
                    "the file has grown since an earlier load had its first {} rows; use --feed NAME to add only the missing rows, now and whenever it grows, or --allow-duplicates to add all rows again",
                    prefix.row_count
                )))
            }
            _ => Ok(()),
        }
    }
}
