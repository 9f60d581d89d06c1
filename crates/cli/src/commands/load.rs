//! `tallyhouse load`.

use std::{
    collections::BTreeSet,
    fmt::Display,
    fs::File,
    io::{self, Write},
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, ensure};
use futures::{StreamExt, stream::FuturesOrdered};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tallyhouse_client::{
    Client, ClientError, DUPLICATE_TABLE_SQLSTATE, DimensionValues, LoadReport, StatementOptions,
    UNKNOWN_TABLE_SQLSTATE, WriteError, parse_table_name, resolve_name,
};
use tallyhouse_file_formats::{ReadOptions, SkippedLine, Source, check_table_logs, list_directory};
use tallyhouse_ledger_types::Table;
use tallyhouse_loader::{
    FeedInput, FileError, FileSet, FileStatus, InputFile, Loader, RecordFlags, RejectSink,
};
use tallyhouse_schema::TableSchema;
use tokio::{sync::Semaphore, task::block_in_place, time::Instant};
use tokio_util::sync::CancellationToken;

use super::{
    client_arguments::{
        ProfileArguments, exit_on_termination, listen_for_termination, parse_timeout,
    },
    load_advice::{InputKind, build_advice, explain_feed_failure, parse_row_range},
    load_rejects::RejectsFile,
    read_arguments::ReadArguments,
    table_proposal::{format_create_statement, infer_table_schema},
};
use crate::output::{format_count, print_note};

const PROGRESS_STEPS: u64 = 1_000;
/// A small file waits for several blocks, and needs little else.
const MAX_CONCURRENT_FILES: usize = 64;
/// The limit on the bytes of the files that are saved together. A larger one is saved alone.
const MAX_CONCURRENT_BYTES: u64 = 16 << 20;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    profile: ProfileArguments,
    /// The table's name, as in SQL
    table: String,
    /// CSV, Parquet or JSON Lines, plain or gzipped, or a directory of such files. - is standard input, whose rows are saved as they arrive
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Create the table if it does not exist, with a schema that fits the input
    #[arg(long)]
    create: bool,
    /// The new table's dimensions: buyers can group by them, and their distinct values are public
    #[arg(
        long,
        value_name = "COLUMNS",
        value_delimiter = ',',
        requires = "create"
    )]
    dimensions: Vec<String>,
    /// Check the input and print the proposed CREATE TABLE, but change nothing
    #[arg(long)]
    dry_run: bool,
    /// Add a file's rows even if you already loaded the same rows into this table
    #[arg(long)]
    allow_duplicates: bool,
    /// Record the files as loaded, and save no row
    #[arg(long, conflicts_with_all = ["allow_duplicates", "upsert", "feed", "create", "assume_new"])]
    mark_loaded: bool,
    /// Add all rows of a file that has no record, even if it starts with loaded rows or an earlier release may have loaded it
    #[arg(long)]
    assume_new: bool,
    /// Add the complete form of a grown file's row that an earlier load saved while it was incomplete
    #[arg(long)]
    keep_truncated_row: bool,
    /// Replace your rows that have the same primary key
    #[arg(long, conflicts_with_all = ["allow_duplicates", "create"])]
    upsert: bool,
    /// Save the input's position with its rows. A replay of the pipe or the grown file then adds only the missing rows
    #[arg(long, value_name = "NAME")]
    feed: Option<String>,
    /// Do not read directories such as port=NLRTM as columns of the files in them
    #[arg(long)]
    no_partitions: bool,
    /// Load files as they are, even if a table's log or an unfinished job shows that they may have deleted or repeated rows
    #[arg(long)]
    ignore_table_log: bool,
    /// Resume a stream, or a file with --allow-duplicates, after its first COUNT rows
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    skip_rows: u64,
    /// Resume it without these rows, counted from 1, as in 1-500,601-700
    #[arg(long, value_name = "RANGES", value_delimiter = ',', value_parser = parse_row_range)]
    skip_ranges: Vec<Range<u64>>,
    /// Skip invalid rows, and write each with its error to this file, as JSON Lines
    #[arg(long, value_name = "FILE", requires = "max_errors")]
    rejects: Option<PathBuf>,
    /// Fail if more rows than this are invalid
    #[arg(long, value_name = "COUNT", requires = "rejects")]
    max_errors: Option<u64>,
    #[arg(skip)]
    rejects_file: Option<Arc<RejectsFile>>,
    /// Fail if the network saves nothing for this long
    #[arg(long, value_name = "SECONDS", default_value = "120", value_parser = parse_timeout)]
    timeout: Duration,
    #[command(flatten)]
    read: ReadArguments,
}

struct Input {
    name: String,
    source: Source,
    /// The copy of a stream that has to be read more than once. It has no name, so no exit leaves it.
    copy: Option<File>,
    /// The argument that stands for this file, if that is a directory.
    directory: Option<PathBuf>,
}

impl Input {
    fn print_note(&self, note: impl Display) {
        print_note(format!("{}: {note}", self.name));
    }

    fn print_checked_rows(&self, row_count: u64) {
        let rows = format_count(row_count, "row");
        self.print_note(format!("{rows} checked, none saved"));
    }
}

/// The inputs that are checked before any row is saved.
struct CheckedInputs {
    set: FileSet,
    /// The index among all inputs of each file of `set`.
    input_indexes: Vec<usize>,
    /// For each file of `set`. It is empty if the table is new.
    statuses: Vec<FileStatus>,
}

impl CheckedInputs {
    /// Returns the file of the input with `input_index`, and its report if it needs no write.
    fn find_file(&self, input_index: usize) -> Option<(&InputFile, Option<&LoadReport>)> {
        let index = self.input_indexes.binary_search(&input_index).ok()?;
        let report = match self.statuses.get(index) {
            Some(FileStatus::Loaded(report)) => Some(&**report),
            Some(FileStatus::Pending(_)) | None => None,
        };
        Some((&self.set.files[index], report))
    }

    fn count_rows(&self, input_index: usize) -> Option<u64> {
        let (file, report) = self.find_file(input_index)?;
        (report.map(|x| x.row_count)).or(file.get_checked_file().map(|x| x.row_count))
    }

    fn report_error(&self, inputs: &[Input], (index, error): FileError) -> anyhow::Error {
        let name = inputs[self.input_indexes[index]].name.clone();
        anyhow::Error::from(WriteError::from(error)).context(name)
    }
}

/// Returns the data files of `directory`, and prints which entries it skips.
fn list_data_files(directory: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let listing = list_directory(directory).context(directory.display().to_string())?;
    // Hadoop writes a checksum file beside each file.
    let is_checksum =
        |path: &&PathBuf| path.extension().is_some_and(|extension| extension == "crc");
    for path in listing
        .skipped_paths
        .iter()
        .filter(|path| !is_checksum(path))
    {
        print_note(format!(
            "{}: skipped, because it is empty or its name starts with . or _",
            path.display()
        ));
    }
    Ok(listing.file_paths)
}

/// Fails if the table lacks a partition key inside a directory argument. Prints the keys above the
/// arguments that are taken for plain directories.
fn check_ignored_keys(
    inputs: &[Input],
    schema: &TableSchema,
    options: &ReadOptions,
) -> anyhow::Result<()> {
    let mut ignored_names = BTreeSet::new();
    for input in inputs {
        for key in &input.source.partition_keys {
            if let Some(directory) = &input.directory {
                (key.check_dataset_column(directory, schema, options))
                    .context(input.name.clone())?;
            }
            ignored_names.extend(
                key.is_ignored(schema, options)
                    .then_some(&key.directory_name),
            );
        }
    }
    for name in ignored_names {
        print_note(format!(
            "the directory {name:?} is not read as a partition, because the table lacks its column"
        ));
    }
    Ok(())
}

/// Returns a bar that is drawn only if standard error is a terminal.
fn start_progress_bar(
    message: String,
    length: Option<u64>,
    details: &str,
) -> anyhow::Result<ProgressBar> {
    let bar = length
        .map_or_else(ProgressBar::no_length, ProgressBar::new)
        .with_message(message);
    let bar = bar.with_style(ProgressStyle::with_template(&format!(
        "{{spinner}} {{msg}} {details}"
    ))?);
    // A short phase can end before the ticker's thread has started.
    bar.tick();
    bar.enable_steady_tick(Duration::from_millis(200));
    Ok(bar.with_finish(ProgressFinish::AndClear))
}

/// The first signal ends the load in order, and the second one at once.
pub(super) fn handle_interrupts() -> io::Result<CancellationToken> {
    let (token, first_signal) = (CancellationToken::new(), listen_for_termination()?);
    let guard = token.clone().drop_guard();
    tokio::spawn(async move {
        first_signal.await;
        let _ = exit_on_termination("rows that were sent may or may not be saved");
        drop(guard);
        print_note(
            "interrupted; waiting for the outcome of the rows that were sent. Interrupt again to exit at once",
        );
    });
    Ok(token)
}

/// `reason` follows the number of skipped rows.
pub(super) fn describe_report(report: &LoadReport, reason: &str) -> String {
    let mut text = format!(
        "{} saved",
        format_count(report.row_count - report.skipped_row_count, "row")
    );
    if report.skipped_row_count > 0 {
        text += &format!(", {} skipped{reason}", report.skipped_row_count);
    }
    if let Some(notice) = report.describe_absent_rows() {
        text += &format!("; {notice}");
    }
    if let Some(id) = &report.load_id {
        text += &format!("; load_id = '{id}'");
    }
    if let Some((_, head)) = &report.state {
        text += &format!(
            "; signed version {} of the table has {}",
            head.version,
            format_count(head.row_count, "row")
        );
    }
    text
}

impl Arguments {
    pub async fn run(mut self) -> anyhow::Result<()> {
        let result = Box::pin(self.load_inputs()).await;
        (self
            .rejects_file
            .and_then(|x| x.describe_rows())
            .into_iter())
        .for_each(print_note);
        result
    }

    async fn load_inputs(&mut self) -> anyhow::Result<()> {
        let early_exit = exit_on_termination("this run saved no rows")?;
        let (client, mut options) = (self.profile.open_client()?, self.read.to_options());
        (options.is_feed, options.max_rejected_rows) = (self.feed.is_some(), self.max_errors);
        let name = parse_table_name(&self.table)?;
        let timeout = self.timeout;
        let find_table = async || {
            let table = client.find_table(&name, Instant::now() + timeout);
            table.await.map(|table| table.to_input_table())
        };
        let existing_table = match find_table().await {
            Err(error) if error.sqlstate == UNKNOWN_TABLE_SQLSTATE && self.create => None,
            Err(error) if error.sqlstate == UNKNOWN_TABLE_SQLSTATE => {
                anyhow::bail!("{error}; use --create to create it")
            }
            table => {
                let table = table?;
                options = options.apply_renames(&table.definition)?;
                Some(table)
            }
        };
        let is_new_table = existing_table.is_none();
        let inputs = self.open_inputs(is_new_table || self.dry_run)?;
        ensure!(
            self.feed.is_none() || inputs.len() == 1,
            "--feed has {} inputs, expected one pipe or file; give each its own feed name",
            inputs.len()
        );
        if let Some((path, max_count)) = self.rejects.as_ref().zip(self.max_errors) {
            let is_resumed = self.feed.is_some() || !self.list_skipped_rows().is_empty();
            let sources = inputs.iter().map(|input| &input.source);
            self.rejects_file =
                Some(RejectsFile::open(path, max_count, is_resumed, sources)?.into());
        }
        let schema = match &existing_table {
            Some(table) => table.definition.schema.clone(),
            None => {
                let sources = Vec::from_iter(inputs.iter().map(|input| input.source.clone()));
                block_in_place(|| infer_table_schema(&sources, &options, &self.dimensions))
                    .context("cannot propose a schema")?
            }
        };
        check_ignored_keys(&inputs, &schema, &options)?;
        let create_statement = format_create_statement(&self.table, &schema);
        if is_new_table {
            // The load goes on if standard output is closed.
            let _ = writeln!(io::stdout(), "{create_statement}");
        }
        if self.dry_run && !is_new_table && self.feed.is_some() {
            return self.check_feed(&client, &inputs[0], &options).await;
        }
        let checked = self.check_inputs(&client, &inputs, (&schema, &options), is_new_table);
        let checked = Box::pin(checked).await?;
        if self.dry_run {
            for (index, input) in inputs.iter().enumerate() {
                input.print_checked_rows(checked.count_rows(index).unwrap_or(0));
            }
            return Ok(());
        }
        let table = match existing_table {
            Some(table) => table,
            None => {
                let options = StatementOptions {
                    timeout: self.timeout,
                    ..StatementOptions::default()
                };
                // A concurrent load may have created the table that the inputs were checked against.
                if let Err(error) = client.execute(&create_statement, &options).await
                    && (error.sqlstate != DUPLICATE_TABLE_SQLSTATE
                        || find_table().await?.definition.schema != schema)
                {
                    return Err(error.into());
                }
                find_table().await?
            }
        };
        let interrupt = handle_interrupts()?;
        early_exit.abort();
        let _ = early_exit.await;
        let loader = self.create_loader(&client, interrupt)?;
        Box::pin(self.save_inputs(&loader, &table, &inputs, &checked)).await
    }

    fn list_skipped_rows(&self) -> Vec<Range<u64>> {
        let prefix = (self.skip_rows > 0).then_some(0..self.skip_rows);
        prefix.into_iter().chain(self.skip_ranges.clone()).collect()
    }

    fn open_inputs(&self, needs_files: bool) -> anyhow::Result<Vec<Input>> {
        let open_input = |path: &Path, directory: Option<PathBuf>| {
            let name = if path.as_os_str() == "-" {
                "standard input".to_owned()
            } else {
                path.display().to_string()
            };
            let mut source = Source::from_path(path).context(name.clone())?;
            if let Some(path) = source.path.as_ref().filter(|_| !self.ignore_table_log) {
                check_table_logs(path).context(name.clone())?;
            }
            if !self.no_partitions {
                source
                    .read_partition_keys(&self.read.to_options())
                    .context(name.clone())?;
            }
            let is_resumable = self.files.len() == 1
                && !needs_files
                && (source.is_stream() || self.allow_duplicates && directory.is_none());
            ensure!(
                self.list_skipped_rows().is_empty() || is_resumable || self.feed.is_some(),
                "--skip-rows and --skip-ranges need an existing table, and one stream or one file with --allow-duplicates; any other file resumes by itself"
            );
            ensure!(
                !(self.mark_loaded && source.is_stream()),
                "--mark-loaded needs files, and {name} is a stream"
            );
            if !(needs_files && source.is_stream()) {
                return Ok(Input {
                    name,
                    source,
                    copy: None,
                    directory,
                });
            }
            let (source, copy) = source.copy_to_file().context(name.clone())?;
            Ok(Input {
                name,
                source,
                copy: Some(copy),
                directory,
            })
        };
        let mut inputs = Vec::new();
        for path in &self.files {
            if path.as_os_str() != "-" && path.is_dir() {
                for file_path in list_data_files(path)? {
                    inputs.push(open_input(&file_path, Some(path.clone()))?);
                }
            } else {
                inputs.push(open_input(path, None)?);
            }
        }
        Ok(inputs)
    }

    /// Checks all files. A stream is checked as it is saved.
    async fn check_inputs(
        &self,
        client: &Client,
        inputs: &[Input],
        (schema, options): (&TableSchema, &ReadOptions),
        is_new_table: bool,
    ) -> anyhow::Result<CheckedInputs> {
        let is_streamed = self.feed.is_some() || !self.list_skipped_rows().is_empty();
        let is_checked =
            |x: &usize| !inputs[*x].source.is_stream() && (is_new_table || !is_streamed);
        let input_indexes = Vec::from_iter((0..inputs.len()).filter(is_checked));
        let bar = start_progress_bar(
            "checking".into(),
            Some(PROGRESS_STEPS),
            "{wide_bar} {percent}%",
        )?;
        let mut files = Vec::new();
        for input in input_indexes.iter().map(|index| &inputs[*index]) {
            let (bar, message) = (bar.downgrade(), format!("checking {:?}", input.name));
            let report_progress = move |fraction| {
                if let Some(bar) = bar.upgrade() {
                    bar.set_message(message.clone());
                    bar.set_position((fraction * PROGRESS_STEPS as f64) as u64);
                }
            };
            let is_from_directory = input.directory.is_some();
            let file = InputFile::open(
                input.source.clone(),
                is_from_directory,
                Box::new(report_progress),
            );
            files.push((file.await.map_err(WriteError::from)).context(input.name.clone())?);
        }
        let mut checked = CheckedInputs {
            set: FileSet::new(schema, options, files),
            input_indexes,
            statuses: Vec::new(),
        };
        let (loader, set) = (
            self.create_loader(client, CancellationToken::new())?,
            &checked.set,
        );
        let statuses = match is_new_table || set.files.is_empty() {
            true => (set.parse_files((0..set.files.len()).collect()).await).map(|()| Vec::new()),
            false => loader.check_files(set).await,
        };
        checked.statuses = statuses.map_err(|error| checked.report_error(inputs, error))?;
        drop(bar);
        let mut values = DimensionValues::default();
        for (index, file) in checked.set.files.iter().enumerate() {
            let (input, status) = (
                &inputs[checked.input_indexes[index]],
                checked.statuses.get(index),
            );
            let Some(file) = file.get_checked_file() else {
                continue;
            };
            file.skipped_lines
                .iter()
                .for_each(|line| input.print_note(line));
            if let count @ 1.. = file.skipped_line_count - file.skipped_lines.len() {
                input.print_note(format!(
                    "skipped {}",
                    format_count(count as u64, "more line")
                ));
            }
            if matches!(status, None | Some(FileStatus::Pending(Some(_)))) {
                values.merge_values(file.dimension_values.clone());
            }
            let first_row = match status {
                Some(FileStatus::Pending(Some(pending))) => pending.rows.start,
                // A feed finds them again.
                None if !is_streamed => 0,
                // A file without a valid row needs no load.
                _ if file.row_count == 0 && !is_streamed => 0,
                _ => continue,
            };
            for (rejects, row) in self
                .rejects_file
                .iter()
                .cycle()
                .zip(file.iter_rejected_rows(first_row))
            {
                let result = rejects
                    .write_row(&input.source, row)
                    .map_err(WriteError::from);
                result.context(input.name.clone())?;
            }
        }
        // Saving a file checks it too, but neither the later files nor a table yet to be created.
        if is_new_table {
            (values.check_new_table(client.connection(), schema)).map_err(WriteError::from)?;
        } else if self.dry_run || inputs.len() > 1 {
            let check = values.check_table(client.connection(), &loader.table, self.timeout);
            check.await.map_err(WriteError::from)?;
            let result = loader.check_keys(&checked.statuses).await;
            result.map_err(|error| checked.report_error(inputs, error))?;
        }
        Ok(checked)
    }

    fn build_feed_input<'a>(
        &'a self,
        input: &'a Input,
        options: &'a ReadOptions,
        skipped_rows: &'a [Range<u64>],
    ) -> FeedInput<'a> {
        FeedInput {
            name: self.feed.as_deref().unwrap_or_default(),
            source: &input.source,
            options,
            first_row: None,
            skipped_rows,
        }
    }

    async fn check_feed(
        &self,
        client: &Client,
        input: &Input,
        options: &ReadOptions,
    ) -> anyhow::Result<()> {
        let (loader, skipped_rows) = (
            self.create_loader(client, CancellationToken::new())?,
            self.list_skipped_rows(),
        );
        let feed_input = self.build_feed_input(input, options, &skipped_rows);
        let check = loader.check_feed(feed_input, |line| input.print_note(line));
        input.print_checked_rows(check.await.context(input.name.clone())?.row_count);
        Ok(())
    }

    fn create_loader(
        &self,
        client: &Client,
        interrupt: CancellationToken,
    ) -> anyhow::Result<Loader> {
        Ok(Loader {
            connection: client.connection().clone(),
            table: resolve_name(&parse_table_name(&self.table)?, client.namespace()),
            timeout: self.timeout,
            allows_duplicates: self.allow_duplicates,
            is_upsert: self.upsert,
            reject_row: (self.rejects_file.clone()).map(|file| {
                Arc::new(move |source: &_, row: &_| file.write_row(source, row)) as RejectSink
            }),
            flags: RecordFlags {
                marks_loaded: self.mark_loaded,
                assumes_new: self.assume_new,
                keeps_truncated_row: self.keep_truncated_row,
            },
            interrupt,
        })
    }

    /// Returns the end of the inputs from `first_index` on that can be saved concurrently: small files whose
    /// order does not matter, and of which any can be loaded again after another's failure.
    fn find_group_end(
        &self,
        table: &Table,
        inputs: &[Input],
        checked: &CheckedInputs,
        first_index: usize,
    ) -> usize {
        let is_ordered = self.allow_duplicates || table.definition.schema.has_primary_key();
        let is_small = |index: &usize| {
            let input = &inputs[*index];
            checked.find_file(*index).is_some()
                && input.copy.is_none()
                && input.source.byte_count <= Some(MAX_CONCURRENT_BYTES)
        };
        let count = (first_index..inputs.len()).take_while(|x| !is_ordered && is_small(x));
        first_index + count.count().max(1)
    }

    async fn save_inputs(
        &self,
        loader: &Loader,
        table: &Table,
        inputs: &[Input],
        checked: &CheckedInputs,
    ) -> anyhow::Result<()> {
        let (mut first_index, capacity) = (0, Semaphore::new(MAX_CONCURRENT_BYTES as usize));
        while first_index < inputs.len() {
            let group = first_index..self.find_group_end(table, inputs, checked, first_index);
            let row_count = group
                .clone()
                .map(|x| checked.count_rows(x))
                .sum::<Option<u64>>();
            let bar = start_progress_bar(
                match group.len() {
                    1 => format!("saving {:?}", inputs[first_index].name),
                    count => format!("saving {count} files"),
                },
                row_count,
                row_count.map_or(
                    "{human_pos} rows",
                    |_| "{wide_bar} {human_pos}/{human_len} rows",
                ),
            )?;
            // It is closed at the first failure, so that no further file starts.
            let (capacity, bar) = (&capacity, &bar);
            let save_input = async |index: usize| {
                let byte_count = (inputs[index].source.byte_count.unwrap_or(0)).clamp(
                    MAX_CONCURRENT_BYTES / MAX_CONCURRENT_FILES as u64,
                    MAX_CONCURRENT_BYTES,
                );
                let _permit = capacity.acquire_many(byte_count as u32).await.ok()?;
                let reported_count = AtomicU64::new(0);
                let report_progress = |row_count: u64| {
                    let previous = reported_count.fetch_max(row_count, Ordering::Relaxed);
                    bar.inc(row_count.saturating_sub(previous));
                };
                let result = self
                    .save_input(loader, inputs, index, checked, &report_progress)
                    .await;
                match &result {
                    Ok(report) => report_progress(report.row_count),
                    Err(_) => capacity.close(),
                }
                Some((index, result))
            };
            // A slow file delays only the reports of the later ones.
            let (mut saves, mut errors) = (
                FuturesOrdered::from_iter(group.clone().map(|x| Box::pin(save_input(x)))),
                Vec::new(),
            );
            let mut started_end = first_index;
            while let Some(Some((index, result))) = saves.next().await {
                started_end = index + 1;
                match result {
                    Ok(report) => bar.suspend(|| {
                        inputs[index]
                            .print_note(self.describe_input(table, checked, index, &report))
                    }),
                    Err(error) => errors.push((index, error)),
                }
            }
            while saves.next().await.is_some() {}
            bar.finish_and_clear();
            if !errors.is_empty() {
                let (index, error) = errors.remove(0);
                for (index, error) in errors {
                    inputs[index].print_note(ClientError::from(error));
                }
                let error = match self.feed {
                    Some(_) => explain_feed_failure(error.cause),
                    None => {
                        self.explain_failure(error, inputs, checked, index..started_end)
                            .await
                    }
                };
                return Err(error).context(inputs[index].name.clone());
            }
            first_index = group.end;
        }
        Ok(())
    }

    fn describe_input(
        &self,
        table: &Table,
        checked: &CheckedInputs,
        index: usize,
        report: &LoadReport,
    ) -> String {
        if self.mark_loaded {
            return format!("{} marked as loaded", format_count(report.row_count, "row"));
        }
        let is_file = checked.find_file(index).is_some() && self.feed.is_none();
        let reason = match is_file && !table.definition.schema.has_primary_key() {
            true => " because an earlier load saved them (--allow-duplicates adds them again)",
            false => "",
        };
        let mut text = describe_report(report, reason);
        if is_file && reason.is_empty() && !self.upsert && report.skipped_row_count > 0 {
            text +=
                "; if skipped rows have since been deleted or changed, --upsert saves them again";
        }
        text
    }

    async fn save_input(
        &self,
        loader: &Loader,
        inputs: &[Input],
        index: usize,
        checked: &CheckedInputs,
        report_progress: &(dyn Fn(u64) + Sync),
    ) -> Result<LoadReport, WriteError> {
        let (input, set, skipped_rows) = (&inputs[index], &checked.set, &self.list_skipped_rows());
        let report_line = |line: &SkippedLine| input.print_note(line);
        match (&self.feed, checked.find_file(index)) {
            (Some(_), _) => {
                let input = self.build_feed_input(input, &set.options, skipped_rows);
                Ok(Box::pin(loader.load_feed(input, report_progress, report_line)).await?)
            }
            (None, Some((_, Some(report)))) => Ok(report.clone()),
            (None, Some((file, None))) => {
                Box::pin(loader.load_file(set, file, report_progress)).await
            }
            (None, None) => {
                // An earlier input may have lasted beyond an `ALTER TABLE`.
                let options = ReadOptions {
                    field_schema: set.options.is_headerless.then(|| set.schema.clone()),
                    ..set.options.clone()
                };
                let load = loader.load_stream(
                    &input.source,
                    &options,
                    skipped_rows,
                    report_progress,
                    report_line,
                );
                Box::pin(load).await
            }
        }
    }

    /// Adds how to continue without duplicates. `started` has the failed input and the later ones that started.
    async fn explain_failure(
        &self,
        mut error: WriteError,
        inputs: &[Input],
        checked: &CheckedInputs,
        started: Range<usize>,
    ) -> ClientError {
        let mut kinds = Vec::new();
        for (index, input) in inputs.iter().enumerate() {
            let is_edited = async || match checked.find_file(index) {
                Some((file, _)) => {
                    index < started.end && !self.upsert && !file.has_same_start().await
                }
                None => false,
            };
            kinds.push(match &input.source {
                source if source.is_stream() => InputKind::Stream,
                _ if self.allow_duplicates || is_edited().await => InputKind::UnidentifiedFile,
                _ if input.copy.is_some() => InputKind::CopiedStream,
                _ => InputKind::ResumableFile,
            });
        }
        let failed_index = started.start;
        let failed_file = (checked.find_file(failed_index)).and_then(|(x, _)| x.get_checked_file());
        if let (InputKind::UnidentifiedFile, Some(file)) = (kinds[failed_index], failed_file) {
            error = file.number_as_stream(error);
        }
        kinds.drain(failed_index + 1..started.end);
        let advice = build_advice(&error, &self.list_skipped_rows(), &kinds, failed_index);
        let error = ClientError::from(error);
        ClientError {
            message: error.message + &advice,
            ..error
        }
    }
}
