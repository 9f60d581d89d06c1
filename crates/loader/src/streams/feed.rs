//! Loads of pipes and growing files, which continue at a position in the signed state.

use std::{ops::Range, sync::Arc};

use futures::{Stream, StreamExt, TryStreamExt, stream};
use tallyhouse_client_types::{ClientError, ErrorKind};
use tallyhouse_file_formats::{
    ReadOptions, SkippedLine, Source, describe_position_changes, list_shifted_columns,
};
use tallyhouse_schema::TableSchema;
use tallyhouse_writer::{
    DimensionValues, Feed, FeedRecords, FeedWriter, KeyedWriter, LoadReport, OnConflict,
};

use crate::{
    CheckedFile, FileSet, InputFile, Loader,
    files::load::report_interrupt,
    identity::{
        file_id::{FileLocation, list_tags},
        planner::Planner,
    },
    streams::load::{Flush, RowCollector, merge_ranges},
};

/// A part of a feed's source.
pub struct FeedInput<'a> {
    pub name: &'a str,
    pub source: &'a Source,
    pub options: &'a ReadOptions,
    /// The index in the feed of the first row of `source`, which can then be repeated. `None` is 0.
    pub first_row: Option<u64>,
    /// The indexes in `source` of the rows that are never saved.
    pub skipped_rows: &'a [Range<u64>],
}

impl Loader {
    pub async fn open_feed(&self, name: &str) -> Result<Feed, ClientError> {
        let mut feed = Feed::open(&self.connection, &self.table, name, self.timeout).await?;
        if self.is_upsert {
            feed.enable_upserts()?;
        }
        Ok(feed)
    }

    /// Saves the rows of `input` that its feed has not saved, until it ends.
    pub async fn load_feed(
        &self,
        input: FeedInput<'_>,
        report_progress: impl Fn(u64),
        report_skipped_line: impl Fn(&SkippedLine) + Sync,
    ) -> Result<LoadReport, ClientError> {
        self.run_feed(input, false, report_progress, report_skipped_line)
            .await
    }

    /// Applies the checks of [`Self::load_feed`] to `input`, and saves nothing.
    pub async fn check_feed(
        &self,
        input: FeedInput<'_>,
        report_skipped_line: impl Fn(&SkippedLine) + Sync,
    ) -> Result<LoadReport, ClientError> {
        self.run_feed(input, true, |_| {}, report_skipped_line)
            .await
    }

    async fn check_records(
        &self,
        mut writer: FeedWriter,
        schema: &TableSchema,
        records: impl Stream<Item = Result<FeedRecords, ClientError>>,
    ) -> Result<LoadReport, ClientError> {
        let (mut report, mut values) = (LoadReport::default(), DimensionValues::default());
        let batches = records.map(|records| {
            let records = records?;
            let record_count = records.offsets.len() as u64;
            let rows = writer.select_unsaved_rows(records)?;
            report.row_count += record_count;
            report.skipped_row_count += record_count - rows.row_count() as u64;
            values.merge_values(DimensionValues::from_rows(schema, &rows));
            Ok(rows)
        });
        if schema.has_primary_key() && !self.is_upsert {
            let keyed = KeyedWriter::open(&self.connection, &self.table, self.timeout).await?;
            let mut check = keyed.start_check(OnConflict::Fail).await;
            check.check_input(batches).await?;
        } else {
            batches.try_for_each(|_| async { Ok(()) }).await?;
        }
        writer.check_input_end()?;
        (values.check_table(&self.connection, &self.table, self.timeout)).await?;
        Ok(report)
    }

    /// Returns the rows of `collector`, the first of which has `first_offset` in `feed`.
    fn read_records(
        &self,
        feed: &Feed,
        collector: RowCollector<'_>,
        first_offset: u64,
    ) -> impl Stream<Item = Result<FeedRecords, ClientError>> {
        let flushes = Box::pin(collector.read_flushes(|| feed.read_current_definition()));
        stream::try_unfold((flushes, None), move |(mut flushes, end)| async move {
            if let Some(result) = end {
                return Result::map(result, |()| None);
            }
            // An interrupt may be what ended the input.
            let flush = self.interrupt.run_until_cancelled(flushes.next()).await;
            let Flush { mut records, end } = (flush.flatten())
                .filter(|_| !self.interrupt.is_cancelled())
                .ok_or_else(report_interrupt)?;
            let offsets = records
                .offsets
                .iter_mut()
                .chain(&mut records.skipped_offsets);
            offsets.for_each(|offset| *offset += first_offset);
            Ok(Some((records, (flushes, end))))
        })
    }

    /// Returns whether the feed `name` has saved records, and `file` starts with all of them.
    pub(crate) async fn has_feed_records(
        &self,
        name: &str,
        file: &CheckedFile,
    ) -> Result<bool, ClientError> {
        // Opening the feed voids the unconfirmed batches of a killed run.
        let feed = self.open_feed(name).await?;
        let mut writer = feed.open_writer(None).await?;
        if writer.get_end_offset() == 0 {
            return Ok(false);
        }
        // Only a feed's reading has the texts, and only a load's has a last record without a line break.
        for is_feed in [true, false] {
            let options = ReadOptions {
                is_feed,
                ..file.options.clone()
            };
            let mut collector =
                RowCollector::new(&file.source, &file.schema, &options, Vec::new(), &|_| {});
            collector.reject_row = Some(Arc::new(|_, _| Ok(())));
            let records = self.read_records(&feed, collector, 0);
            if writer.match_saved_records(&file.schema, records).await {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Finishes the load of the start of `source`, if it has one with rows after a feed's `position`. Returns
    /// its rows as a stream counts them, and the number that were missing.
    async fn finish_loaded_prefix(
        &self,
        source: &Source,
        (schema, options): (&TableSchema, &ReadOptions),
        position: u64,
        is_dry_run: bool,
    ) -> Result<Option<(u64, u64)>, ClientError> {
        let options = ReadOptions {
            is_feed: false,
            // The earlier load may have kept a total that is no longer the last row.
            rejects_total_row: false,
            ..options.clone()
        };
        let file = InputFile::open(source.clone(), false, Box::new(|_| {})).await?;
        let set = FileSet::new(schema, &options, Vec::new());
        loop {
            let history = self.open_history().await?;
            let planner = Planner::new(self, &set, &history)?;
            let prefix = self.run_until_interrupted(planner.find_loaded_prefix(&file, position));
            let Some(prefix) = prefix.await? else {
                return Ok(None);
            };
            let report = match is_dry_run {
                true => Some(LoadReport::default()),
                false => self.run_plan(&planner, prefix.plan, &|_| {}).await?,
            };
            if let Some(report) = report {
                let saved_count = report.row_count - report.skipped_row_count;
                return Ok(Some((prefix.stream_row_count, saved_count)));
            }
        }
    }

    async fn run_feed(
        &self,
        input: FeedInput<'_>,
        is_dry_run: bool,
        report_progress: impl Fn(u64),
        report_skipped_line: impl Fn(&SkippedLine) + Sync,
    ) -> Result<LoadReport, ClientError> {
        let open = self.interrupt.run_until_cancelled(async {
            let feed = self.open_feed(input.name).await?;
            Ok::<_, ClientError>((feed.open_writer(None).await?, feed))
        });
        let (mut writer, feed) = open.await.ok_or_else(report_interrupt)??;
        if let Some(offset) = input.first_row {
            writer.seek_to_offset(offset)?;
            writer.pin_start();
        }
        let is_whole_file = input.first_row.is_none() && !input.source.is_stream();
        if is_whole_file {
            let tags = FileLocation::new(input.source).derive_feed_tags(&feed.open_records());
            writer.set_links(list_tags(tags));
        }
        let first_offset = input.first_row.unwrap_or(0);
        // Saved rows need not be valid in today's columns.
        let mut skipped_rows = input.skipped_rows.to_vec();
        skipped_rows.push(0..writer.get_position() - first_offset);
        let options = ReadOptions {
            is_feed: true,
            ..input
                .options
                .apply_renames(&feed.table().definition)
                .map_err(ClientError::invalid)?
        };
        let (schema, mut added_count) = (&feed.table().definition.schema, 0);
        if is_whole_file && !(self.allows_duplicates || self.is_upsert || self.flags.assumes_new) {
            let position = writer.get_position();
            let prefix =
                self.finish_loaded_prefix(input.source, (schema, &options), position, is_dry_run);
            if let Some((row_count, saved_count)) = Box::pin(prefix).await? {
                added_count = saved_count;
                writer.set_loaded_prefix(row_count);
                skipped_rows.push(0..row_count);
            }
        }
        let skipped_rows = merge_ranges(&skipped_rows);
        let mut collector = RowCollector::new(
            input.source,
            schema,
            &options,
            skipped_rows,
            &report_skipped_line,
        );
        collector.reject_row.clone_from(&self.reject_row);
        let records = self.read_records(&feed, collector, first_offset);
        let changes = describe_position_changes(&feed.table().definition)
            .map_err(ClientError::invalid)?
            .filter(|_| options.is_headerless);
        if changes.is_some() {
            writer.require_same_context(list_shifted_columns(input.source, schema, &options));
        }
        let changes = changes.filter(|_| writer.get_position() > 0);
        let result = match is_dry_run {
            true => Box::pin(self.check_records(writer, schema, records)).await,
            false => writer.save_records(records, report_progress).await,
        };
        let result = result.map(|report| LoadReport {
            skipped_row_count: report.skipped_row_count.saturating_sub(added_count),
            ..report
        });
        result.map_err(|mut error| {
            if let Some(changes) = changes.filter(|_| error.kind == ErrorKind::Invalid) {
                error.message += &format!(
                    ". If this feed began before ALTER TABLE ({changes}), which shifted the columns, give the input a header instead"
                );
            }
            error
        })
    }
}
