//! Loads of files: one pass that checks every row, and one that saves them.
//!
//! An error in a file therefore saves nothing. The load's record in the ledger lets a later run add only the
//! rows that are still missing.

use std::{ops::Range, pin::pin, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use tallyhouse_client_types::ClientError;
use tallyhouse_connection::Connection;
use tallyhouse_file_formats::{InputNames, ReadOptions, RejectedRow, Source};
use tallyhouse_ledger_types::TableName;
use tallyhouse_primitives::Digest;
use tallyhouse_writer::{Load, LoadHistory, LoadOptions, LoadReport, RecordChange, WriteError};
use tokio_util::sync::CancellationToken;

use crate::{
    CheckedFile, FileSet, InputFile,
    files::file_set::Claim,
    identity::planner::{Plan, Planner},
};

/// Each also parses on all cores.
const MAX_CONCURRENT_CHECKS: usize = 4;
/// Each conflict means that another load or an `ALTER TABLE` has succeeded.
const MAX_CONFLICTS: usize = 16;

/// Loads inputs into one table.
pub struct Loader {
    pub connection: Arc<Connection>,
    pub table: TableName,
    /// A load fails if the network saves nothing for this long.
    pub timeout: Duration,
    /// Saves all rows of a file, and neither reads nor writes a record.
    pub allows_duplicates: bool,
    /// Makes each row replace the one that its writer has with the same primary key.
    pub is_upsert: bool,
    pub flags: RecordFlags,
    /// Takes each invalid row of a stream or a feed, which is then skipped. An error ends the input there.
    pub reject_row: Option<RejectSink>,
    /// Ends a load early, once the rows that were already sent have an outcome.
    pub interrupt: CancellationToken,
}

pub type RejectSink = Arc<dyn Fn(&Source, &RejectedRow) -> Result<(), ClientError> + Send + Sync>;

/// What a user says about files whose records leave a doubt.
#[derive(Debug, Clone, Copy, Default)]
pub struct RecordFlags {
    /// Records a file as loaded, and saves no row.
    pub marks_loaded: bool,
    /// A file whose bytes and rows have no load is new, whatever rows it starts with.
    pub assumes_new: bool,
    /// Saves the complete form of a row that an earlier load had truncated.
    pub keeps_truncated_row: bool,
}

/// The rows of a file that a command is about to save.
pub struct PendingRows {
    pub file: Arc<CheckedFile>,
    pub rows: Range<u64>,
    /// `None` makes every run a new load.
    pub(crate) id: Option<Digest>,
    pub(crate) schema_version: u16,
}

/// What [`Loader::check_files`] has found for a file.
pub enum FileStatus {
    /// It needs no write.
    Loaded(Box<LoadReport>),
    /// It needs [`Loader::load_file`], which may save only a record.
    Pending(Option<PendingRows>),
}

/// Saves a load's record before its first row. Returns false if the load must be planned again.
pub(crate) struct LoadStart<'a>(&'a Planner<'a>, Option<RecordChange>);

/// An error of the file with this index.
pub type FileError = (usize, ClientError);

pub(crate) fn report_interrupt() -> ClientError {
    ClientError::unavailable("the load was interrupted")
}

impl LoadStart<'_> {
    pub async fn save_record(self) -> Result<bool, ClientError> {
        match self.1 {
            Some(change) => self.0.records.save_change(change).await,
            None => Ok(true),
        }
    }
}

impl FileSet {
    /// Fails if two parsed files have names with different symbols for one column.
    pub fn check_names(&self) -> Result<(), FileError> {
        let mut names = InputNames::default();
        for (index, file) in self.files.iter().enumerate() {
            if let Some(file) = file.get_checked_file() {
                (names.merge_names(&file.names, &file.schema))
                    .map_err(|error| (index, ClientError::invalid(error)))?;
            }
        }
        Ok(())
    }

    /// Parses the files with `indexes`.
    pub async fn parse_files(&self, indexes: Vec<usize>) -> Result<(), FileError> {
        let checks = indexes.into_iter().map(|index| async move {
            let result = self.check_file(&self.files[index]).await;
            result.map(drop).map_err(|error| (index, error))
        });
        (stream::iter(Vec::from_iter(checks)).buffered(MAX_CONCURRENT_CHECKS))
            .try_collect::<()>()
            .await?;
        self.check_names()
    }
}

impl Loader {
    pub(crate) async fn run_until_interrupted<T, E: From<ClientError>>(
        &self,
        task: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let result = self.interrupt.run_until_cancelled(task).await;
        result.unwrap_or_else(|| Err(report_interrupt().into()))
    }

    pub(crate) async fn open_history(&self) -> Result<LoadHistory, ClientError> {
        let open = LoadHistory::open(&self.connection, &self.table, self.timeout);
        self.run_until_interrupted(open).await
    }

    fn select_pending_rows(&self, plan: &Plan) -> Option<PendingRows> {
        let details = &plan.record.details;
        let first_row = if self.is_upsert { 0 } else { details.first_row };
        Some(PendingRows {
            file: plan.rows.clone()?,
            rows: first_row..plan.end_row,
            id: Some(details.id),
            schema_version: details.schema_version,
        })
    }

    async fn select_all_rows(
        planner: &Planner<'_>,
        file: &InputFile,
    ) -> Result<PendingRows, ClientError> {
        let file = planner.read_current_rows(file).await?;
        Ok(PendingRows {
            rows: 0..file.row_count,
            file,
            id: None,
            schema_version: planner.get_schema_version(),
        })
    }

    /// Gives each file that has a record its claims, and returns the indexes of the others.
    async fn claim_records(&self, planner: &Planner<'_>) -> Result<Vec<usize>, ClientError> {
        let files = &planner.set.files;
        if self.allows_duplicates {
            return Ok((0..files.len()).collect());
        }
        let tags = Vec::from_iter(files.iter().flat_map(|x| planner.list_first_tags(x)));
        planner.records.prefetch_loads(&tags).await?;
        // A file keeps the last record of its path, even if it has grown or an equal file precedes it.
        for file in files {
            if let Some(record) = planner.find_path_record(file).await? {
                planner.set.try_claim(Claim::Record(record.tag), file);
            }
        }
        let mut new_indexes = Vec::new();
        for (index, file) in files.iter().enumerate() {
            if planner.find_own_record(file).await?.is_err() || self.is_upsert {
                new_indexes.push(index);
            }
        }
        Ok(new_indexes)
    }

    async fn check_status(
        &self,
        planner: &Planner<'_>,
        file: &InputFile,
    ) -> Result<FileStatus, ClientError> {
        let pending = match self.allows_duplicates {
            true => Some(Self::select_all_rows(planner, file).await?),
            false => match planner.plan_file(file).await? {
                None => return Ok(FileStatus::Loaded(Box::default())),
                Some(Plan {
                    record,
                    new_links: None,
                    rows: None,
                    ..
                }) if record.is_finished => {
                    let report =
                        planner.report_skipped_rows(&record.details, record.details.row_count);
                    return Ok(FileStatus::Loaded(report.into()));
                }
                Some(plan) => self.select_pending_rows(&plan),
            },
        };
        if let Some(pending) = &pending {
            self.check_days(planner.history, &pending.file)?;
        }
        Ok(FileStatus::Pending(pending))
    }

    /// Checks every row that loading `set` would save, except against the dictionaries and the primary key.
    /// Call it before [`Self::load_file`] if the set has several files and the table may have loads.
    pub async fn check_files(&self, set: &FileSet) -> Result<Vec<FileStatus>, FileError> {
        let history = self.open_history().await.map_err(|error| (0, error))?;
        let planner = Planner::new(self, set, &history).map_err(|error| (0, error))?;
        let new_indexes = self.claim_records(&planner).await;
        set.parse_files(new_indexes.map_err(|error| (0, error))?)
            .await?;
        let checked_files = set.files.iter().filter_map(InputFile::get_checked_file);
        let tags = checked_files.map(|rows| planner.derive_rows_tag(rows, 0));
        let tags = Vec::from_iter(tags.filter(|_| !self.allows_duplicates));
        (planner.records.prefetch_loads(&tags).await).map_err(|error| (0, error))?;
        let mut statuses = Vec::new();
        for (index, file) in set.files.iter().enumerate() {
            let status = Box::pin(self.check_status(&planner, file)).await;
            statuses.push(status.map_err(|error| (index, error))?);
        }
        set.check_names().map(|()| statuses)
    }

    /// Fails if the table's retention refuses a row of `file`.
    fn check_days(&self, history: &LoadHistory, file: &CheckedFile) -> Result<(), ClientError> {
        let now_ms = self.connection.clock().now_ms();
        (file.days.check_retention(history.table(), now_ms)).map_err(ClientError::invalid)
    }

    /// As [`Self::load_file`], for the only file of a command.
    pub async fn load_source(
        &self,
        source: Source,
        options: &ReadOptions,
    ) -> Result<LoadReport, WriteError> {
        let history = self.open_history().await?;
        let definition = &history.table().definition;
        let options = (options.apply_renames(definition)).map_err(ClientError::invalid)?;
        let file = InputFile::open(source, false, Box::new(|_| {})).await?;
        let set = FileSet::new(&definition.schema, &options, vec![file]);
        self.save_file(history, &set, &set.files[0], &|_| {}).await
    }

    /// Saves the missing rows of `file`, one of `set`, and reports the number of saved rows to `report_progress`.
    pub async fn load_file(
        &self,
        set: &FileSet,
        file: &InputFile,
        report_progress: &(dyn Fn(u64) + Sync),
    ) -> Result<LoadReport, WriteError> {
        let history = self.open_history().await?;
        self.save_file(history, set, file, report_progress).await
    }

    async fn save_file(
        &self,
        mut history: LoadHistory,
        set: &FileSet,
        file: &InputFile,
        report_progress: &(dyn Fn(u64) + Sync),
    ) -> Result<LoadReport, WriteError> {
        for _ in 0..MAX_CONFLICTS {
            let planner = Planner::new(self, set, &history)?;
            let report = if self.allows_duplicates {
                let pending = self.run_until_interrupted(Self::select_all_rows(&planner, file));
                let (pending, start) = (pending.await?, LoadStart(&planner, None));
                Box::pin(self.save_rows(&pending, start, report_progress)).await?
            } else {
                let plan = self.run_until_interrupted(Box::pin(planner.plan_file(file)));
                match plan.await? {
                    Some(plan) => Box::pin(self.run_plans(&planner, plan, report_progress)).await?,
                    None => Some(LoadReport::default()),
                }
            };
            match report {
                Some(report) => return Ok(report),
                None => history = self.open_history().await?,
            }
        }
        let message = "other loads of this file or changes of the columns kept preceding this load";
        Err(ClientError::unavailable(message).into())
    }

    /// Runs the earlier load of `plan`, and then its own. Returns `None` if it must be planned again.
    async fn run_plans(
        &self,
        planner: &Planner<'_>,
        mut plan: Plan,
        report_progress: &(dyn Fn(u64) + Sync),
    ) -> Result<Option<LoadReport>, WriteError> {
        let mut added_count = 0;
        if let Some(earlier) = plan.earlier.take() {
            let Some(report) = self.run_plan(planner, *earlier, report_progress).await? else {
                return Ok(None);
            };
            added_count = report.row_count - report.skipped_row_count;
        }
        let report = self.run_plan(planner, plan, report_progress).await?;
        Ok(report.map(|report| LoadReport {
            skipped_row_count: report.skipped_row_count.saturating_sub(added_count),
            ..report
        }))
    }

    /// Saves the record of `plan`, its rows, and that it has finished. The report counts the file's rows from 0.
    pub(crate) async fn run_plan(
        &self,
        planner: &Planner<'_>,
        mut plan: Plan,
        report_progress: &(dyn Fn(u64) + Sync),
    ) -> Result<Option<LoadReport>, WriteError> {
        let (pending, record) = (self.select_pending_rows(&plan), &plan.record);
        let version = record.details.schema_version;
        let first_change = plan.new_links.take().map(|links| RecordChange {
            claims: links.claims,
            links: links.links,
            schema_version: Some(version).filter(|x| *x == planner.get_schema_version()),
            ..record.build_change(record.is_finished || pending.is_none())
        });
        let needs_finish = !record.is_finished && (pending.is_some() || first_change.is_none());
        let start = LoadStart(planner, first_change);
        let report = match pending {
            None => (self.run_until_interrupted(start.save_record()).await?)
                .then(|| planner.report_skipped_rows(&record.details, plan.end_row)),
            Some(pending) => {
                let first_row = pending.rows.start;
                let report_progress = |row_count| report_progress(first_row + row_count);
                let report = Box::pin(self.save_rows(&pending, start, &report_progress)).await;
                let report = report.map_err(|error| error.prepend_saved_rows(first_row))?;
                let skipped = planner.report_skipped_rows(&record.details, first_row);
                report.map(|report| LoadReport {
                    row_count: first_row + report.row_count,
                    skipped_row_count: first_row + report.skipped_row_count,
                    has_later_retention: skipped.has_later_retention && !self.is_upsert,
                    state: report.state.or(skipped.state),
                    ..report
                })
            }
        };
        if let Some(report) = report.as_ref().filter(|_| needs_finish) {
            let finish = planner.records.save_change(record.build_change(true)).await;
            finish.map_err(|x| WriteError::from(x).prepend_saved_rows(report.row_count))?;
        }
        Ok(report)
    }

    /// Returns `None` if `start` has met a conflict. Rows count from the first of `pending`.
    async fn save_rows(
        &self,
        pending: &PendingRows,
        start: LoadStart<'_>,
        report_progress: &(dyn Fn(u64) + Sync),
    ) -> Result<Option<LoadReport>, WriteError> {
        let (history, file) = (start.0.history, &pending.file);
        self.check_days(history, file)?;
        if self.is_upsert || file.schema.has_primary_key() {
            return Box::pin(self.save_keyed_rows(pending, start, report_progress)).await;
        }
        let options = LoadOptions {
            id: pending.id,
            timeout: self.timeout,
            ..LoadOptions::default()
        };
        let mut load = history.start_load(pending.schema_version.into(), options)?;
        let send = self.run_until_interrupted(async {
            load.check_dimensions(file.dimension_values.clone()).await?;
            // A record fixes the load's schema, so a load that is refused must leave none.
            match start.save_record().await? {
                true => (send_rows(pending, &mut load, report_progress).await).map(|()| true),
                false => Ok(false),
            }
        });
        match send.await {
            Ok(has_started) => Ok(has_started.then_some(load.finish().await?)),
            Err(cause) => Err(load.abort(cause).await),
        }
    }
}

async fn send_rows(
    pending: &PendingRows,
    load: &mut Load,
    report_progress: &(dyn Fn(u64) + Sync),
) -> Result<(), ClientError> {
    let column_count = load.table().definition.schema.columns().len();
    let mut batches = pin!(pending.file.read_checked_rows(pending.rows.clone()));
    while let Some(mut rows) = batches.try_next().await? {
        // A load keeps the columns with which it began. The later ones are NULL.
        rows.columns.truncate(column_count);
        load.write_rows(rows).await.map_err(|error| error.cause)?;
        report_progress(load.get_progress().row_count);
    }
    load.flush_batches().await
}
