//! Loads of files into a table with a primary key. They need no id: the keys show which rows are saved.

use std::pin::pin;

use futures::TryStreamExt;
use tallyhouse_client::{KeyedWriter, LoadReport, OnConflict, WriteError};
use tallyhouse_schema::RowBatch;

use crate::{CheckedFile, Loader, load::report_interrupt};

impl Loader {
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
        let open = self.interrupt.run_until_cancelled(async {
            let writer = KeyedWriter::open(&self.session, &self.table, self.timeout).await?;
            let file = file.convert_to_current(&writer.table().definition).await?;
            writer
                .check_dimensions(file.dimension_values.clone())
                .await?;
            Ok::<_, WriteError>((writer, file))
        });
        let (writer, file) = open.await.ok_or_else(report_interrupt)??;
        let on_conflict = match (self.is_upsert, self.allows_duplicates) {
            (true, _) => OnConflict::ReplaceChanged,
            (false, false) => OnConflict::SkipEqual,
            (false, true) => OnConflict::Fail,
        };
        let (mut batches, mut pending) = (pin!(file.read_checked_rows()), RowBatch::default());
        while report.row_count < file.row_count {
            let row_count =
                (file.row_count - report.row_count).min(writer.get_batch_rows() as u64) as usize;
            while pending.row_count() < row_count
                && let Some(rows) = batches.try_next().await?
            {
                pending.append_rows(rows);
            }
            if self.interrupt.is_cancelled() {
                return Err(report_interrupt().into());
            }
            let columns = pending
                .columns
                .iter_mut()
                .map(|x| x.drain(..row_count).collect());
            let saved = writer
                .save_rows(
                    RowBatch {
                        columns: columns.collect(),
                    },
                    on_conflict.clone(),
                )
                .await?;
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
