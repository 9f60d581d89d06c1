//! Loads of files into a table with a primary key. A repeated run skips the rows that earlier ones confirmed.

use std::pin::pin;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use tallyhouse_client_types::ClientError;
use tallyhouse_schema::RowBatch;
use tallyhouse_writer::{KeyCheck, KeyedWriter, LoadReport, OnConflict, WriteError};

use crate::{
    CheckedFile, FileError, FileStatus, Loader, PendingRows,
    files::load::{LoadStart, report_interrupt},
};

/// Returns the rows of `pending` in batches of `batch_rows`. `file` has them in the current schema.
fn read_full_batches(
    file: &CheckedFile,
    pending: &PendingRows,
    batch_rows: usize,
) -> impl Stream<Item = Result<RowBatch, ClientError>> {
    let batches = Box::pin(file.read_checked_rows(pending.rows.clone()).fuse());
    let start = (batches, RowBatch::default());
    stream::try_unfold(start, move |(mut batches, mut buffer)| async move {
        while buffer.row_count() < batch_rows
            && let Some(rows) = batches.try_next().await?
        {
            buffer.append_rows(rows);
        }
        let row_count = buffer.row_count().min(batch_rows);
        let columns = (buffer.columns.iter_mut()).map(|x| x.drain(..row_count).collect());
        let rows = RowBatch {
            columns: columns.collect(),
        };
        Ok((row_count > 0).then_some((rows, (batches, buffer))))
    })
}

impl Loader {
    fn choose_conflict_action(&self, pending: &PendingRows) -> OnConflict {
        match self.is_upsert {
            true => OnConflict::ReplaceChanged,
            false => pending.id.map_or(OnConflict::Fail, OnConflict::SkipEqual),
        }
    }

    async fn check_pending_keys(
        &self,
        (writer, check): (&KeyedWriter, &mut KeyCheck<'_>),
        file: &CheckedFile,
        pending: &PendingRows,
    ) -> Result<(), ClientError> {
        check.on_conflict = self.choose_conflict_action(pending);
        check.first_row = pending.rows.start;
        let batches = read_full_batches(file, pending, writer.get_batch_rows());
        check.check_input(batches).await
    }

    /// Fails if loading the files with `statuses` in turn would fail at a duplicate key.
    pub async fn check_keys(&self, statuses: &[FileStatus]) -> Result<(), FileError> {
        let files = statuses.iter().enumerate().filter_map(|(index, status)| {
            let FileStatus::Pending(Some(pending)) = status else {
                return None;
            };
            (self.is_upsert || pending.file.schema.has_primary_key()).then_some((index, pending))
        });
        let files = Vec::from_iter(files);
        if files.is_empty() {
            return Ok(());
        }
        let writer = KeyedWriter::open(&self.connection, &self.table, self.timeout).await;
        let writer = writer.map_err(|error| (0, error))?;
        let mut check = writer.start_check(OnConflict::Fail).await;
        for (index, pending) in files {
            let check_file = async {
                let file = pending.file.convert_to_current(&writer.table().definition);
                (self.check_pending_keys((&writer, &mut check), &*file.await?, pending)).await
            };
            check_file.await.map_err(|error| (index, error))?;
        }
        Ok(())
    }

    /// Returns `None` if `start` has met a conflict. Rows count from the first of `pending`.
    pub(crate) async fn save_keyed_rows(
        &self,
        pending: &PendingRows,
        start: LoadStart<'_>,
        report_progress: &(dyn Fn(u64) + Sync),
    ) -> Result<Option<LoadReport>, WriteError> {
        let open = self.run_until_interrupted(async {
            let writer =
                KeyedWriter::open_load(&self.connection, &self.table, self.timeout, pending.id)
                    .await?;
            let file = pending.file.convert_to_current(&writer.table().definition);
            let file = file.await?;
            (writer.check_dimensions(file.dimension_values.clone())).await?;
            let mut check = writer.start_check(OnConflict::Fail).await;
            (self.check_pending_keys((&writer, &mut check), &file, pending)).await?;
            drop(check);
            Ok::<_, ClientError>(start.save_record().await?.then_some((writer, file)))
        });
        let Some((writer, file)) = open.await? else {
            return Ok(None);
        };
        let mut report = LoadReport::default();
        let save = async {
            let mut batches = pin!(read_full_batches(&file, pending, writer.get_batch_rows()));
            while let Some(rows) = batches.try_next().await? {
                if self.interrupt.is_cancelled() {
                    return Err(WriteError::from(report_interrupt()));
                }
                let on_conflict = self.choose_conflict_action(pending);
                let first_row = pending.rows.start + report.row_count;
                let saved = match pending.id {
                    None => writer.save_rows(rows, on_conflict).await?,
                    Some(_) => writer.save_input_rows(rows, first_row, on_conflict).await?,
                };
                report = LoadReport {
                    row_count: report.row_count + saved.row_count,
                    skipped_row_count: report.skipped_row_count + saved.skipped_row_count,
                    expired_row_count: report.expired_row_count + saved.expired_row_count,
                    ..saved
                };
                report_progress(report.row_count);
            }
            Ok(())
        };
        match save.await {
            Ok(()) => Ok(Some(report)),
            Err(error) => Err(error.prepend_saved_rows(report.row_count)),
        }
    }
}
