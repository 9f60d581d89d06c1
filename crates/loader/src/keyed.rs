//! Loads of files into a table with a primary key. A repeated run skips the rows that equal live ones, so
//! these loads have no entry in the state.

use std::pin::pin;

use futures::{Stream, TryStreamExt, stream};
use tallyhouse_client::{ClientError, KeyedWriter, LoadReport, OnConflict, WriteError};
use tallyhouse_primitives::Digest;
use tallyhouse_schema::RowBatch;

use crate::{CheckedFile, Loader, load::report_interrupt};

/// Returns the rows of `file` in batches of `batch_rows`.
fn read_full_batches(
    file: &CheckedFile,
    batch_rows: usize,
) -> impl Stream<Item = Result<RowBatch, ClientError>> {
    let start = (Box::pin(file.read_checked_rows()), RowBatch::default(), 0);
    stream::try_unfold(start, move |(mut batches, mut pending, row)| async move {
        if row >= file.row_count {
            return Ok(None);
        }
        let row_count = (file.row_count - row).min(batch_rows as u64) as usize;
        while pending.row_count() < row_count
            && let Some(rows) = batches.try_next().await?
        {
            pending.append_rows(rows);
        }
        let columns = (pending.columns.iter_mut()).map(|x| x.drain(..row_count).collect());
        let rows = RowBatch {
            columns: columns.collect(),
        };
        Ok(Some((rows, (batches, pending, row + row_count as u64))))
    })
}

impl Loader {
    fn get_conflict_action(&self) -> OnConflict {
        match (self.is_upsert, self.allows_duplicates) {
            (true, _) => OnConflict::ReplaceChanged,
            (false, false) => OnConflict::SkipEqual,
            (false, true) => OnConflict::Fail,
        }
    }

    /// The id omits trailing added columns without values, so `ADD COLUMN` does not change it.
    fn get_input_id(&self, file: &CheckedFile) -> Option<Digest> {
        let has_id = self.is_upsert || !self.allows_duplicates;
        has_id.then(|| file.prefix_digests[file.used_column_count])
    }

    /// Fails if loading `files` in turn would fail at a duplicate key. The error has the index of its file.
    pub async fn check_keys(&self, files: &[&CheckedFile]) -> Result<(), (usize, ClientError)> {
        if !files
            .iter()
            .any(|x| self.is_upsert || x.schema.has_primary_key())
        {
            return Ok(());
        }
        let writer = KeyedWriter::open(&self.session, &self.table, self.timeout).await;
        let writer = writer.map_err(|error| (0, error))?;
        let mut check = writer.start_check(self.get_conflict_action()).await;
        for (index, file) in files.iter().enumerate() {
            let check_file = async {
                let current = file.convert_to_current(&writer.table().definition).await?;
                let batches = read_full_batches(&current, writer.get_batch_rows());
                check.check_input(batches).await
            };
            check_file.await.map_err(|error| (index, error))?;
        }
        Ok(())
    }

    pub(crate) async fn load_keyed_file(
        &self,
        file: &CheckedFile,
        report_progress: impl Fn(u64),
    ) -> Result<LoadReport, WriteError> {
        let mut report = LoadReport::default();
        match self
            .save_keyed_rows(file, &mut report, report_progress)
            .await
        {
            Ok(()) => Ok(report),
            Err(error) => Err(error.prepend_saved_rows(report.row_count)),
        }
    }

    /// The rows of an error follow those of `report`.
    async fn save_keyed_rows(
        &self,
        file: &CheckedFile,
        report: &mut LoadReport,
        report_progress: impl Fn(u64),
    ) -> Result<(), WriteError> {
        let (id, on_conflict) = (self.get_input_id(file), self.get_conflict_action());
        let open = self.interrupt.run_until_cancelled(async {
            let writer =
                KeyedWriter::open_load(&self.session, &self.table, self.timeout, id).await?;
            let file = file.convert_to_current(&writer.table().definition).await?;
            writer
                .check_dimensions(file.dimension_values.clone())
                .await?;
            let mut check = writer.start_check(on_conflict.clone()).await;
            let batches = read_full_batches(&file, writer.get_batch_rows());
            check.check_input(batches).await?;
            drop(check);
            Ok::<_, WriteError>((writer, file))
        });
        let (writer, file) = open.await.ok_or_else(report_interrupt)??;
        let mut batches = pin!(read_full_batches(&file, writer.get_batch_rows()));
        while let Some(rows) = batches.try_next().await? {
            if self.interrupt.is_cancelled() {
                return Err(report_interrupt().into());
            }
            let saved = writer.save_rows(rows, on_conflict.clone()).await?;
            *report = LoadReport {
                row_count: report.row_count + saved.row_count,
                skipped_row_count: report.skipped_row_count + saved.skipped_row_count,
                expired_row_count: report.expired_row_count + saved.expired_row_count,
                ..saved
            };
            report_progress(report.row_count);
        }
        Ok(())
    }
}
