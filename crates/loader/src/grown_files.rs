//! Recognizes a file that has grown since its load.
//!
//! The ledger finds a load only by the digest of all its rows, so the `state_dir` remembers at which
//! length each path was loaded. That is only a hint: the ledger decides whether those bytes had a load.

use std::{fs::File, ops::Range, os::unix::fs::FileExt};

use tallyhouse_client::{ClientError, LoadHistory};
use tallyhouse_primitives::Digest;
use tallyhouse_schema::{RowBatch, TableSchema};

use crate::{CheckedFile, Loader, ReadOptions, Source};

/// A sparse hash table. Each slot has 8 bytes of a path's digest, the length, and the rows that a
/// stream would count.
const LENGTHS_FILE: &str = "loaded-lengths";
const SLOT_COUNT: u64 = 1 << 18;
const SLOT_BYTES: usize = 24;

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
    /// Returns the offset and the tag of the slot of `source`, if loads of it have an id and no key.
    fn find_slot(&self, source: &Source, schema: &TableSchema) -> Option<(u64, [u8; 8])> {
        if self.allows_duplicates || schema.has_primary_key() || source.is_stream() {
            return None;
        }
        let path = source.path.as_ref()?.canonicalize().ok()?;
        let key = (self.session.identity(), &self.table, path.as_os_str());
        let digest = Digest::hash_value("tallyhouse/loaded-path/v5", &key);
        let ([index, tag, ..], _) = digest.0.as_chunks() else {
            return None;
        };
        Some((
            u64::from_le_bytes(*index) % SLOT_COUNT * SLOT_BYTES as u64,
            *tag,
        ))
    }

    /// Records that `file` is being loaded. Without the record, a grown file is added in full.
    pub fn record_length(&self, file: &CheckedFile) -> std::io::Result<()> {
        let Some(((offset, tag), length)) =
            (self.find_slot(&file.source, &file.schema)).zip(file.source.byte_count)
        else {
            return Ok(());
        };
        let directory = self.session.state_directory();
        std::fs::create_dir_all(directory)?;
        let mut options = File::options();
        let lengths = (options.write(true).create(true)).open(directory.join(LENGTHS_FILE))?;
        let row_count = file.row_count + file.count_skipped_records(u64::MAX) as u64;
        let slot = [tag, length.to_le_bytes(), row_count.to_le_bytes()];
        lengths.write_all_at(slot.as_flattened(), offset)
    }

    /// Returns the recorded length of `source`, unless that had at most `min_row_count` rows.
    fn read_length(
        &self,
        source: &Source,
        schema: &TableSchema,
        min_row_count: u64,
    ) -> Option<u64> {
        let ((offset, tag), mut slot) = (self.find_slot(source, schema)?, [[0; 8]; 3]);
        let lengths = File::open(self.session.state_directory().join(LENGTHS_FILE)).ok()?;
        lengths
            .read_exact_at(slot.as_flattened_mut(), offset)
            .ok()?;
        (slot[0] == tag && u64::from_le_bytes(slot[2]) > min_row_count)
            .then(|| u64::from_le_bytes(slot[1]))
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
                    "the file has grown since an earlier load had its first {} rows; load it alone with --feed NAME to add only the missing rows, now and whenever it grows, or, if those rows were deleted, use --allow-duplicates to add all rows",
                    prefix.row_count
                )))
            }
            _ => Ok(()),
        }
    }
}
