//! Files whose first rows a load or a feed has saved.

use tallyhouse_client_types::ClientError;
use tallyhouse_file_formats::Source;
use tallyhouse_ledger_types::LoadTag;
use tallyhouse_primitives::Digest;
use tallyhouse_schema::RowBatch;
use tallyhouse_writer::{FileBytes, LoadDetails};

use crate::{
    CheckedFile, InputFile,
    files::file_set::Claim,
    identity::{
        file_id::{hash_prefix, list_tags},
        planner::{FileRecord, Plan, Planner},
    },
};

/// The start of a file, whose load has begun.
pub(crate) struct LoadedPrefix {
    pub plan: Plan,
    /// The rows that the whole file has too, as a stream counts them.
    pub stream_row_count: u64,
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

async fn has_prefix(file: &InputFile, bytes: FileBytes) -> Result<bool, ClientError> {
    Ok(bytes.byte_count <= file.bytes.byte_count
        && hash_prefix(&file.source, bytes.byte_count).await?.bytes == bytes)
}

impl Planner<'_> {
    /// Only one load can claim it, so only one saves the rows that follow those of `record`.
    fn derive_successor_tag(&self, record: &FileRecord) -> LoadTag {
        self.records.derive_tag(&("successor", record.tag))
    }

    /// Returns the longest earlier state of `file` that was loaded from its path or under its name.
    /// Fails if it has none, but a later state was loaded.
    async fn find_prefix_record(
        &self,
        file: &InputFile,
    ) -> Result<Option<FileRecord>, ClientError> {
        let Some([path, start, name]) = self.derive_links(file) else {
            return Ok(None);
        };
        let (mut longest, mut later, mut visited_tags) = (None::<FileRecord>, None, Vec::new());
        for link in [path, start, name] {
            let Some(mut record) = self.find_record(link).await? else {
                continue;
            };
            let is_decided = longest.is_some() || later.is_some();
            if visited_tags.contains(&record.tag)
                || link != path && self.set.is_taken(&Claim::Record(record.tag), file)
                || is_decided && self.set.has_duplicate_name(file)
            {
                continue;
            }
            visited_tags.push(record.tag);
            let first_bytes = record.get_first_bytes();
            if !has_prefix(file, first_bytes).await? {
                // This machine's copy lags the first one that was loaded.
                if link == start
                    && file.bytes.byte_count < first_bytes.byte_count
                    && record.details.start_hashes.starts_with(&file.start.hashes)
                    && !self.set.has_duplicate_name(file)
                {
                    later = Some(record.details);
                }
                continue;
            }
            // Another machine may have continued it under another path.
            while let Some(next) = self.find_record(self.derive_successor_tag(&record)).await? {
                record = next;
            }
            let bytes = record.details.bytes;
            if bytes != first_bytes && !has_prefix(file, bytes).await? {
                later = Some(record.details);
                if link == path {
                    break;
                }
            } else if (longest.iter()).all(|x| x.details.bytes.byte_count < bytes.byte_count) {
                longest = Some(record);
            }
        }
        // A primary key keeps the file from adding a row twice.
        let has_primary_key = self.history.table().definition.schema.has_primary_key();
        match later.filter(|_| longest.is_none() && !has_primary_key) {
            Some(details) => Err(ClientError::invalid(format!(
                "earlier loads saved {} rows of {} as it grew, and this file has the first of them but not all; load its latest state, or use --assume-new to add all its rows",
                details.row_count, details.name
            ))),
            None => Ok(longest),
        }
    }

    /// Returns the start of `file` that was loaded before, unless a stream counts at most `min_row_count`
    /// rows in it. Fails if that load has a truncated row.
    pub async fn find_loaded_prefix(
        &self,
        file: &InputFile,
        min_row_count: u64,
    ) -> Result<Option<LoadedPrefix>, ClientError> {
        let plan = match self.find_prefix_record(file).await? {
            Some(record) if record.details.stream_row_count <= min_row_count => None,
            Some(record) => {
                let prefix = file.select_prefix(record.details.bytes);
                Some(self.plan_recorded_load(&prefix, record).await?)
            }
            None => self.plan_unrecorded_prefix(file, min_row_count).await?,
        };
        let Some(mut plan) = plan else {
            return Ok(None);
        };
        let details = &plan.record.details;
        let (row_count, mut stream_row_count) = (details.row_count, details.stream_row_count);
        let end = hash_prefix(&file.source, details.bytes.byte_count).await?;
        if !(end.ends_with_line_break || end.precedes_line_break || details.bytes == file.bytes) {
            let prefix = file.select_prefix(details.bytes);
            let (rows, last_row) = (
                self.read_recorded_rows(&prefix, details).await?,
                row_count - 1,
            );
            if rows.count_skipped_records(row_count) > rows.count_skipped_records(last_row) {
                // The last record was no row, but its complete form can be one.
                stream_row_count -= 1;
            } else if read_row(&prefix.source, &rows, last_row).await
                != read_row(&file.source, &rows, last_row).await
            {
                if last_row == 0 {
                    return Ok(None);
                }
                stream_row_count -= 1;
                let index = last_row - details.first_row;
                let may_be_saved = rows.schema.has_primary_key()
                    || self.history.has_reserved_row(details.id, index).await?
                    || plan.record.is_finished && !self.history.has_started(details.id).await?;
                if !may_be_saved {
                    plan.end_row = last_row;
                } else if !self.loader.flags.keeps_truncated_row {
                    return Err(ClientError::invalid(format!(
                        "an earlier load of this file had row {} while it was incomplete; use --keep-truncated-row to add its complete form and the later rows, or --assume-new to add all rows",
                        last_row + 1
                    )));
                }
            }
        }
        Ok(Some(LoadedPrefix {
            plan,
            stream_row_count,
        }))
    }

    /// Makes `plan`, which begins a load of all `rows` of a file, save only the rows after `prefix`.
    pub fn continue_prefix(&self, plan: &mut Plan, rows: &CheckedFile, prefix: LoadedPrefix) {
        let (details, earlier) = (&mut plan.record.details, &prefix.plan.record);
        // Which records are rows can depend on the columns and the flags.
        details.first_row = rows
            .count_rows_before(prefix.stream_row_count)
            .min(rows.row_count);
        details.first_bytes = Some(earlier.get_first_bytes());
        let input = (details.id, details.first_row);
        details.id = Digest::hash_value("tallyhouse/loaded-suffix/v6", &input);
        let claims = &mut plan.new_links.get_or_insert_default().claims;
        // A prefix without a record takes the path's link first.
        for (link, previous) in &mut *claims {
            let earlier_claims = prefix.plan.new_links.iter().flat_map(|x| &x.claims);
            if earlier_claims.map(|x| x.0).any(|tag| tag == *link) {
                *previous = Some(earlier.tag);
            }
        }
        claims.push((self.derive_successor_tag(earlier), None));
        plan.earlier = Some(prefix.plan.into());
    }

    /// Fails if `file`, which has `rows`, starts with the rows that a feed has saved from its location.
    pub async fn check_feeds(
        &self,
        file: &InputFile,
        rows: &CheckedFile,
    ) -> Result<(), ClientError> {
        let mut has_feed_rows = self.has_unrecorded_feed(file).await?;
        for tag in list_tags(file.location.derive_feed_tags(&self.records)) {
            if let Some(load) = self.records.find_load(tag).await?
                && let LoadDetails::Feed { name, .. } = load.details
            {
                let has_records = Box::pin(self.loader.has_feed_records(&name, rows));
                has_feed_rows = has_feed_rows || has_records.await?;
            }
        }
        match has_feed_rows {
            true => Err(ClientError::invalid(
                "a feed has saved rows of this file; use --feed with its name to add only the missing rows, or --assume-new to add all rows",
            )),
            false => Ok(()),
        }
    }
}
