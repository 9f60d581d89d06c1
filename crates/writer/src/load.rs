//! Parallel, resumable loads.
//!
//! The input is cut into segments. For each, the ledger reserves a bulk lane, or for a shorter
//! remainder rows of segments that loads share. They are committed in parallel.
//! Sessions, batches and salts are functions of the load's id and rows. A repeated load therefore
//! signs identical batches, and the ledger's high-water marks say which are saved.

use std::{
    collections::{BTreeMap, VecDeque},
    num::NonZero,
    ops::Range,
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tallyhouse_client_types::ClientError;
use tallyhouse_connection::Connection;
use tallyhouse_ledger_types::{Table, TableHead, TableName};
use tallyhouse_primitives::{Digest, Level};
use tallyhouse_row_noise::RowPositions;
use tallyhouse_schema::{DayRange, RowBatch};
use tokio::{sync::Semaphore, task::JoinHandle, time::Instant};

use crate::{
    DimensionValues,
    draft::DraftBatch,
    encoder::{BatchCutter, TableEncoder},
    noise::RowIdentities,
    outcome::{BatchOutcome, WriteError, insert_range},
    placement::{DaySample, LoadPart, LoadPlacer, SegmentPlacement, format_load_id},
    sender::{BatchSender, SenderConfig},
    window::CongestionWindow,
};

/// The limit on the batches that wait for a reservation. A segment of more bytes is taken to be full.
const MAX_HELD_BYTES: usize = 256 << 20;
const MAX_ENCODING_TASKS: usize = 16;
/// The limit on the registered values whose rows are not saved, unless one batch has more. They
/// remain in the dictionaries if the process is killed.
const MAX_UNSAVED_VALUES: usize = 4_096;
const DICTIONARY_POLL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, Clone)]
pub struct LoadOptions {
    /// Makes the load resumable: of all loads with one id, key and table, each row is saved once.
    /// They must have the same rows in the same order, so use a digest of the input. It is also the
    /// source of their [`RowPositions`], whose indexes count from the start of the whole input.
    pub id: Option<Digest>,
    /// For loading one input from several machines: the index, within the whole input, of the
    /// segment at which this part starts. Parts that share an `id` then use different lanes.
    pub first_segment: u64,
    /// The limit on the segments that are being saved at once. Each is buffered in packed form.
    pub max_parallel_segments: NonZero<usize>,
    /// The limit on those buffers. It is raised to 512 MiB if it is lower.
    pub max_buffered_bytes: usize,
    /// The load fails if a segment makes no progress for this long.
    pub timeout: Duration,
}

impl Default for LoadOptions {
    fn default() -> Self {
        Self {
            id: None,
            first_segment: 0,
            max_parallel_segments: const { NonZero::new(24).unwrap() },
            max_buffered_bytes: 2 << 30,
            timeout: Duration::from_secs(300),
        }
    }
}

/// The saved part of a load.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct LoadReport {
    /// The saved rows, including `skipped_row_count`.
    pub row_count: u64,
    /// The rows that an earlier load with the same id saved.
    pub skipped_row_count: u64,
    /// Whether the table has got another retention since that load, so that skipped rows may have expired.
    pub has_later_retention: bool,
    /// The input's rows that are older than the table's retention.
    pub expired_row_count: u64,
    /// Names the rows of a load into a mutable table, for `DELETE` and `UPDATE`.
    pub load_id: Option<String>,
    /// A finalized height, and the table at it, that contain all the saved rows.
    pub state: Option<(u64, TableHead)>,
}

impl LoadReport {
    /// Returns the notice of the input's rows that no query counts, if there are any.
    pub fn describe_absent_rows(&self) -> Option<String> {
        let skipped = (self.has_later_retention && self.skipped_row_count > 0).then(|| {
            "retention_days has changed since that load, and skipped rows that have expired are not saved again; to restore them, load a file of only those rows".to_owned()
        });
        let notices = skipped
            .into_iter()
            .chain(crate::describe_expired_rows(self.expired_row_count));
        notices.reduce(|first, second| format!("{first}; {second}"))
    }

    pub(crate) fn record_state(&mut self, height: u64, head: TableHead) {
        if self.state.as_ref().is_none_or(|(x, _)| *x < height) {
            self.state = Some((height, head));
        }
    }
}

/// One input on its way into a table. End it with [`Load::finish`] or [`Load::abort`].
///
/// The rows after the input's last full segment are sent only by `finish`, so an error in an input
/// that is shorter than a segment saves nothing.
pub struct Load {
    encoder: Arc<TableEncoder>,
    options: LoadOptions,
    placer: LoadPlacer,
    segment_rows: u64,
    cutter: BatchCutter,
    /// Each batch that is being encoded, with the index of its first row. In input order.
    encodings: VecDeque<(u64, JoinHandle<Result<DraftBatch, ClientError>>)>,
    /// By the index of each segment whose placement has not started.
    day_samples: BTreeMap<u64, DaySample>,
    /// The encoded batches that wait for their segment's placement. In input order.
    held: VecDeque<(u64, DraftBatch)>,
    /// By the index of each segment of which no row has been sent.
    placements: BTreeMap<u64, JoinHandle<Result<SegmentPlacement, ClientError>>>,
    /// The number of segments whose placement has started.
    placed_count: u64,
    /// The end, in the input, of the last segment that an earlier load has finished.
    finished_end_row: u64,
    /// The sessions of the segment that is being sent, each with the end of its rows in the input.
    senders: VecDeque<(u64, BatchSender)>,
    /// The number of unsaved batches of each segment that has any.
    unsaved_counts: BTreeMap<u64, usize>,
    /// The number of values that each unsaved batch registered, by the index of its first row.
    unsaved_value_counts: BTreeMap<u64, usize>,
    /// Whether the registration of the first held batch's values has started.
    is_registering: bool,
    outcomes: FuturesUnordered<BoxFuture<'static, (Range<u64>, BatchOutcome)>>,
    buffer: Arc<Semaphore>,
    window: Arc<CongestionWindow>,
    report: LoadReport,
    saved_rows: Vec<Range<u64>>,
    unconfirmed_rows: Vec<Range<u64>>,
    first_error: Option<ClientError>,
}

impl Load {
    pub async fn start(
        connection: &Arc<Connection>,
        table: &TableName,
        options: LoadOptions,
    ) -> Result<Self, ClientError> {
        let encoder = TableEncoder::open(connection, table, options.timeout).await?;
        if encoder.schema().has_primary_key() {
            return Err(ClientError::invalid(format!(
                "table {:?} has a primary key, so it needs a KeyedWriter",
                table.name
            )));
        }
        Ok(Self::from_encoder(encoder, options))
    }

    pub(crate) fn from_encoder(encoder: Arc<TableEncoder>, options: LoadOptions) -> Self {
        let buffer_bytes = options
            .max_buffered_bytes
            .clamp(2 * MAX_HELD_BYTES, Semaphore::MAX_PERMITS);
        let placer = LoadPlacer::new(encoder.clone(), options.id);
        let load_id = placer.get_load_id().map(format_load_id);
        Self {
            placer,
            segment_rows: encoder
                .client
                .genesis()
                .geometry()
                .row_capacity(Level::Segment) as u64,
            cutter: BatchCutter::new(&encoder),
            encodings: VecDeque::new(),
            day_samples: BTreeMap::new(),
            held: VecDeque::new(),
            placements: BTreeMap::new(),
            placed_count: 0,
            finished_end_row: 0,
            senders: VecDeque::new(),
            unsaved_counts: BTreeMap::new(),
            unsaved_value_counts: BTreeMap::new(),
            is_registering: false,
            outcomes: FuturesUnordered::new(),
            buffer: Arc::new(Semaphore::new(buffer_bytes)),
            window: CongestionWindow::new(),
            report: LoadReport {
                load_id,
                ..LoadReport::default()
            },
            saved_rows: Vec::new(),
            unconfirmed_rows: Vec::new(),
            first_error: None,
            encoder,
            options,
        }
    }

    /// The table as it was when the load started.
    pub fn table(&self) -> &Table {
        &self.encoder.table
    }

    /// Checks that `values`, those of the whole input, fit in the dictionaries. Call it first, so
    /// that an input which does not fit registers none, and so that other writes leave room for it.
    pub async fn check_dimensions(&mut self, values: DimensionValues) -> Result<(), ClientError> {
        let nonce = self.encoder.derive_reservation_nonce(&values);
        let values = values.check_encoder(&self.encoder).await?;
        self.encoder.plan_values(values, nonce).await
    }

    /// Passing exactly this many rows to each [`Load::write_rows`] avoids a copy.
    pub fn get_batch_rows(&self) -> usize {
        self.encoder.max_batch_rows
    }

    /// Returns what has been verified as saved so far.
    pub fn get_progress(&self) -> &LoadReport {
        &self.report
    }

    /// Appends `rows` to the input, and waits while the buffers are full. An error may concern
    /// earlier rows; it ends the load, once the rows that were already sent have an outcome.
    pub async fn write_rows(&mut self, rows: RowBatch) -> Result<(), WriteError> {
        let result = match self.first_error.clone() {
            Some(error) => Err(error),
            None => self.add_rows(rows).await,
        };
        match result {
            Ok(()) => Ok(()),
            Err(cause) => Err(self.abort(cause).await),
        }
    }

    /// Ends the input, and waits until every row is saved.
    pub async fn finish(mut self) -> Result<LoadReport, WriteError> {
        let result = self.flush_batches().await;
        if result.is_ok() {
            self.encoder.release_values().await;
            self.wait_for_outcomes().await;
        }
        match result.err().or(self.first_error.clone()) {
            Some(cause) => Err(self.abort(cause).await),
            None => Ok(self.report),
        }
    }

    /// Ends the load because of `cause`, such as a parse error, and returns exactly what is saved.
    pub async fn abort(&mut self, cause: ClientError) -> WriteError {
        if self.is_registering {
            // Its values would otherwise take up dictionary capacity without any row.
            _ = self.send_first_batch().await;
            self.is_registering = false;
        }
        let cause = self.first_error.get_or_insert(cause).clone();
        self.held.clear();
        self.placements.values().for_each(JoinHandle::abort);
        self.encodings.drain(..).for_each(|(_, task)| task.abort());
        self.encoder.release_values().await;
        self.wait_for_outcomes().await;
        WriteError {
            cause,
            saved_rows: self.saved_rows.clone(),
            unconfirmed_rows: self.unconfirmed_rows.clone(),
        }
    }

    async fn add_rows(&mut self, rows: RowBatch) -> Result<(), ClientError> {
        for batch in self.cutter.add_rows(rows)? {
            self.start_encoding(batch);
            let is_due = |encodings: &VecDeque<(_, JoinHandle<_>)>| {
                encodings.len() >= MAX_ENCODING_TASKS
                    || encodings
                        .front()
                        .is_some_and(|(_, task)| task.is_finished())
            };
            while is_due(&self.encodings) {
                self.forward_encoded_batch().await?;
            }
        }
        Ok(())
    }

    /// Ends the input, and sends its remaining rows. Unlike [`Load::finish`], it can be cancelled and
    /// followed by [`Load::abort`].
    pub async fn flush_batches(&mut self) -> Result<(), ClientError> {
        self.first_error.clone().map_or(Ok(()), Err)?;
        if let Some(batch) = self.cutter.take_pending() {
            self.start_encoding(batch);
        }
        while !self.encodings.is_empty() {
            self.forward_encoded_batch().await?;
        }
        if let Some((first_row, batch)) = self.held.back() {
            self.start_placement(first_row + batch.row_count() as u64);
        }
        self.send_placed_batches(0).await
    }

    fn start_encoding(&mut self, (first_row, rows): (u64, RowBatch)) {
        let sample = self.day_samples.entry(first_row / self.segment_rows);
        sample.or_default().add_rows(self.encoder.schema(), &rows);
        self.report.expired_row_count += self.encoder.count_expired_rows(&rows).unwrap_or(0);
        let first_index =
            (self.options.first_segment.wrapping_mul(self.segment_rows)).wrapping_add(first_row);
        let identities = RowIdentities::Positions(RowPositions {
            source: self.placer.id,
            indexes: Vec::from_iter(
                (0..rows.row_count() as u64).map(|x| first_index.wrapping_add(x)),
            ),
        });
        let encoder = self.encoder.clone();
        let task =
            tokio::spawn(async move { encoder.draft_batch(rows, identities, first_row).await });
        self.encodings.push_back((first_row, task));
    }

    async fn forward_encoded_batch(&mut self) -> Result<(), ClientError> {
        let Some((first_row, task)) = self.encodings.pop_front() else {
            return Ok(());
        };
        let result = task.await.map_err(ClientError::unavailable)?;
        if result.as_ref().is_err_and(|error| !error.is_retryable()) {
            _ = self.send_placed_batches(0).await;
        }
        let batch = result?;
        let end_row = first_row + batch.row_count() as u64;
        self.held.push_back((first_row, batch));
        self.send_placed_batches(MAX_HELD_BYTES).await?;
        if end_row.is_multiple_of(self.segment_rows) || self.count_held_bytes() > MAX_HELD_BYTES {
            self.start_placement(end_row.next_multiple_of(self.segment_rows));
        }
        Ok(())
    }

    fn count_held_bytes(&self) -> usize {
        self.held.iter().map(|(_, batch)| batch.byte_count()).sum()
    }

    /// Starts to place the segment whose rows end at `end_row`, unless that has started.
    fn start_placement(&mut self, end_row: u64) {
        let segment = self.placed_count;
        let row_count = end_row.saturating_sub(segment * self.segment_rows);
        if row_count == 0 {
            return;
        }
        // The days of a few rows must not become public.
        let sample = self
            .day_samples
            .remove(&segment)
            .filter(|_| row_count == self.segment_rows);
        let task = tokio::spawn(self.placer.clone().place_segment(
            self.options.first_segment.wrapping_add(segment),
            row_count as u32,
            sample.map_or(DayRange::EMPTY, DaySample::estimate_range),
        ));
        self.placements.insert(segment, task);
        self.placed_count += 1;
    }

    /// Sends the held batches whose placement has finished. While more than `max_held_bytes` are
    /// held, it also waits for the placements that have started.
    async fn send_placed_batches(&mut self, max_held_bytes: usize) -> Result<(), ClientError> {
        while let Some(&(first_row, _)) = self.held.front() {
            if first_row < self.finished_end_row {
                self.skip_first_batch();
                continue;
            }
            self.senders.retain(|(end_row, _)| *end_row > first_row);
            if self.senders.is_empty() {
                let segment = first_row / self.segment_rows;
                let must_wait = self.count_held_bytes() > max_held_bytes;
                let entry = self.placements.first_entry();
                let Some(entry) = entry.filter(|x| must_wait || x.get().is_finished()) else {
                    break;
                };
                match entry.remove().await.map_err(ClientError::unavailable)?? {
                    SegmentPlacement::Parts(parts) => self.start_senders(segment, parts).await,
                    SegmentPlacement::Finished { state, .. } => {
                        let (height, head) = *state;
                        self.encoder
                            .client
                            .advance_marks(height, vec![head.clone()])
                            .await?;
                        self.report.record_state(height, head);
                        self.finished_end_row = (segment + 1) * self.segment_rows;
                        continue;
                    }
                }
            }
            self.send_first_batch().await?;
        }
        Ok(())
    }

    fn skip_first_batch(&mut self) {
        if let Some((first_row, draft)) = self.held.pop_front() {
            let row_count = draft.row_count() as u64;
            self.report.row_count += row_count;
            self.report.skipped_row_count += row_count;
            insert_range(&mut self.saved_rows, first_row..first_row + row_count);
        }
    }

    async fn start_senders(&mut self, segment: u64, parts: Vec<LoadPart>) {
        while self.unsaved_counts.len() >= self.options.max_parallel_segments.get()
            && let Some((rows, outcome)) = self.outcomes.next().await
        {
            self.record_outcome(rows, outcome);
        }
        let mut end_row = segment * self.segment_rows;
        // An earlier run of this load has sent the values of the columns that were not dropped yet.
        let snapshot = self.encoder.get_snapshot();
        let columns = snapshot.table.definition.schema.columns();
        let compares_content = !columns.iter().any(|x| x.history.is_dropped);
        for part in parts {
            end_row += u64::from(part.row_count);
            let sender = BatchSender::start(SenderConfig {
                window: Some(self.window.clone()),
                compares_content,
                ..self.encoder.build_sender_config(part.lane, part.session)
            });
            self.senders.push_back((end_row, sender));
        }
        if let Some((end_row, _)) = self.senders.back_mut() {
            *end_row = (segment + 1) * self.segment_rows;
        }
    }

    /// Returns the new values of `draft` with their number, once that many may be registered. Fails if
    /// any batch has failed.
    async fn wait_for_value_capacity(
        &mut self,
        draft: &DraftBatch,
    ) -> Result<(DimensionValues, usize), ClientError> {
        loop {
            let values = self.encoder.list_new_values(draft).await?;
            let value_count = values.iter_counts().map(|(_, count)| count).sum();
            while let Some(Some((rows, outcome))) = self.outcomes.next().now_or_never() {
                self.record_outcome(rows, outcome);
            }
            self.first_error.clone().map_or(Ok(()), Err)?;
            let unsaved_count: usize = self.unsaved_value_counts.values().sum();
            if value_count == 0 || unsaved_count <= MAX_UNSAVED_VALUES.saturating_sub(value_count) {
                return Ok((values, value_count));
            }
            // If a load with the same id has saved this batch, the earlier ones get their outcome only
            // after it is sent. That load has then registered its values.
            let refresh_dictionaries = async {
                tokio::time::sleep(DICTIONARY_POLL_INTERVAL).await;
                let height = self.encoder.get_snapshot().header().height;
                let header = self.encoder.client.choose_recent_header(false, height);
                self.encoder
                    .refresh_snapshot(header, Instant::now() + self.options.timeout)
                    .await
            };
            tokio::select! {
                Some((rows, outcome)) = self.outcomes.next() => self.record_outcome(rows, outcome),
                result = refresh_dictionaries => drop(result?),
            }
        }
    }

    /// Sends as much of the first held batch as the first session takes, after registering its new
    /// values. If the future is dropped, the batch is still held.
    async fn send_first_batch(&mut self) -> Result<(), ClientError> {
        let (first_row, mut draft) = self.held[0].clone();
        let rows = first_row..(self.senders[0].0).min(first_row + draft.row_count() as u64);
        let row_count = (rows.end - rows.start) as usize;
        if row_count < draft.row_count() {
            let [head, tail] = draft.split_rows(row_count)?;
            self.held[0] = (rows.end, tail);
            self.held.push_front((first_row, head.clone()));
            draft = head;
        }
        let permit = (self.buffer.clone())
            .acquire_many_owned(draft.byte_count() as u32)
            .await;
        let (values, value_count) = self.wait_for_value_capacity(&draft).await?;
        self.is_registering = value_count > 0;
        let registration = self.encoder.register_values(values, &[]).await;
        registration.inspect_err(|_| self.is_registering = false)?;
        let batch = self.encoder.finalize_batch(draft).await?;
        self.is_registering = false;
        self.held.pop_front();
        self.unsaved_value_counts.insert(first_row, value_count);
        let permit = permit.map_err(ClientError::unavailable)?;
        let outcome = (self.senders[0].1).send_batch(batch, permit);
        self.outcomes
            .push(outcome.map(|outcome| (rows, outcome)).boxed());
        *self
            .unsaved_counts
            .entry(first_row / self.segment_rows)
            .or_default() += 1;
        Ok(())
    }

    async fn wait_for_outcomes(&mut self) {
        self.senders.clear();
        while let Some((rows, outcome)) = self.outcomes.next().await {
            self.record_outcome(rows, outcome);
        }
    }

    fn record_outcome(&mut self, rows: Range<u64>, outcome: BatchOutcome) {
        *self
            .unsaved_counts
            .entry(rows.start / self.segment_rows)
            .or_insert(1) -= 1;
        self.unsaved_value_counts.remove(&rows.start);
        self.unsaved_counts.retain(|_, count| *count > 0);
        match outcome {
            Ok(receipt) => {
                let report = &mut self.report;
                report.row_count += u64::from(receipt.row_count);
                report.skipped_row_count +=
                    u64::from(receipt.row_count) * u64::from(receipt.was_saved_before);
                report.record_state(receipt.height, receipt.head);
                insert_range(&mut self.saved_rows, rows);
            }
            Err(failure) => {
                if failure.is_unconfirmed {
                    insert_range(&mut self.unconfirmed_rows, rows);
                }
                self.first_error.get_or_insert(failure.cause);
            }
        }
    }
}
