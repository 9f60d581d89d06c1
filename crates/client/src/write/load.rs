//! Parallel, resumable loads.
//!
//! The input is cut into runs of one segment. Each run goes to its own bulk lane in its own
//! session, so segments keep the input's time order and are committed in parallel.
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
use tallyhouse_ledger::{LaneId, SessionId, Table, TableHead, TableName};
use tallyhouse_primitives::{Digest, Level};
use tallyhouse_rpc::messages::ingest::build_session_id;
use tallyhouse_schema::RowBatch;
use tokio::{sync::Semaphore, task::JoinHandle};

use super::{
    DimensionValues,
    encoder::{BatchCutter, PackedBatch, TableEncoder},
    outcome::{BatchOutcome, WriteError, insert_range},
    sender::{BatchSender, SenderConfig},
    window::CongestionWindow,
};
use crate::{ClientError, Session};

/// The most that is held back to find out whether the input fills a segment.
const MAX_HELD_BYTES: usize = 256 << 20;
const SESSION_LIFETIME_MS: u64 = 86_400_000;
const MAX_ENCODING_TASKS: usize = 16;

#[derive(Debug, Clone)]
pub struct LoadOptions {
    /// Makes the load resumable: of all loads with one id, key and table, each row is saved once.
    /// They must have the same rows in the same order, so use a digest of the input.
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
    /// A finalized height, and the table at it, that contain all the saved rows.
    pub state: Option<(u64, TableHead)>,
}

/// One input on its way into a table. End it with [`Load::finish`] or [`Load::abort`].
///
/// An input that is shorter than a segment is sent only by `finish`, so an error in it saves nothing.
pub struct Load {
    encoder: Arc<TableEncoder>,
    options: LoadOptions,
    id: Digest,
    cutter: BatchCutter,
    /// Each batch that is being encoded, with the index of its first row. In input order.
    encodings: VecDeque<(u64, JoinHandle<Result<PackedBatch, ClientError>>)>,
    /// The first batches, until it is known whether the input fills a segment.
    held: Option<Vec<(u64, PackedBatch)>>,
    /// The index and the session of the run that receives batches.
    run: Option<(u64, BatchSender)>,
    /// The number of unsaved batches of each run that has any.
    unsaved_counts: BTreeMap<u64, usize>,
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
        session: &Arc<Session>,
        table: &TableName,
        options: LoadOptions,
    ) -> Result<Self, ClientError> {
        let encoder = TableEncoder::open(session, table, options.timeout).await?;
        let buffer_bytes = options
            .max_buffered_bytes
            .clamp(2 * MAX_HELD_BYTES, Semaphore::MAX_PERMITS);
        Ok(Self {
            id: options.id.unwrap_or_else(|| Digest(rand::random())),
            cutter: BatchCutter::new(&encoder),
            encodings: VecDeque::new(),
            held: (options.first_segment == 0).then(Vec::new),
            run: None,
            unsaved_counts: BTreeMap::new(),
            outcomes: FuturesUnordered::new(),
            buffer: Arc::new(Semaphore::new(buffer_bytes)),
            window: CongestionWindow::new(),
            report: LoadReport::default(),
            saved_rows: Vec::new(),
            unconfirmed_rows: Vec::new(),
            first_error: None,
            encoder,
            options,
        })
    }

    /// The table as it was when the load started.
    pub fn table(&self) -> &Table {
        &self.encoder.table
    }

    /// Checks that `values`, those of the whole input, fit in the dictionaries. Call it first, so
    /// that an input which does not fit registers none.
    pub async fn check_dimensions(&mut self, values: DimensionValues) -> Result<(), ClientError> {
        values.check_encoder(&self.encoder).await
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

    /// Waits until every row is saved.
    pub async fn finish(mut self) -> Result<LoadReport, WriteError> {
        let result = match self.first_error.clone() {
            Some(error) => Err(error),
            None => self.flush_batches().await,
        };
        if result.is_ok() {
            self.wait_for_outcomes().await;
        }
        match result.err().or(self.first_error.clone()) {
            Some(cause) => Err(self.abort(cause).await),
            None => Ok(self.report),
        }
    }

    /// Ends the load because of `cause`, such as a parse error, and returns exactly what is saved.
    pub async fn abort(&mut self, cause: ClientError) -> WriteError {
        let cause = self.first_error.get_or_insert(cause).clone();
        self.held = None;
        self.encodings.drain(..).for_each(|(_, task)| task.abort());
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

    async fn flush_batches(&mut self) -> Result<(), ClientError> {
        if let Some(batch) = self.cutter.take_pending() {
            self.start_encoding(batch);
        }
        while !self.encodings.is_empty() {
            self.forward_encoded_batch().await?;
        }
        // Short loads share one lane, so that together they still fill blocks and segments.
        if self.held.is_some() {
            self.run = Some((0, self.start_sender(0, 0)));
        }
        self.send_held_batches().await
    }

    fn start_encoding(&mut self, (first_row, rows): (u64, RowBatch)) {
        let encoder = self.encoder.clone();
        let task = tokio::spawn(async move { encoder.encode_batch(rows, first_row).await });
        self.encodings.push_back((first_row, task));
    }

    async fn forward_encoded_batch(&mut self) -> Result<(), ClientError> {
        let Some((first_row, task)) = self.encodings.pop_front() else {
            return Ok(());
        };
        let batch = task.await.map_err(ClientError::unavailable)??;
        let is_run_complete = self.get_run(first_row + u64::from(batch.row_count)) > 0;
        let Some(held) = &mut self.held else {
            return self.send_batch(first_row, batch).await;
        };
        held.push((first_row, batch));
        let held_bytes: usize = held.iter().map(|(_, batch)| batch.rows.len()).sum();
        if is_run_complete || held_bytes >= MAX_HELD_BYTES {
            self.send_held_batches().await?;
        }
        Ok(())
    }

    async fn send_held_batches(&mut self) -> Result<(), ClientError> {
        for (first_row, batch) in self.held.take().unwrap_or_default() {
            self.send_batch(first_row, batch).await?;
        }
        Ok(())
    }

    fn get_run(&self, row: u64) -> u64 {
        let segment_bits = self
            .encoder
            .client
            .genesis()
            .geometry()
            .row_bits(Level::Segment);
        self.options.first_segment.wrapping_add(row >> segment_bits)
    }

    /// Returns the index of the bulk lane of `run`. Consecutive runs fill a group of lanes that
    /// share their replicas, so that queries prove them as one piece. Group 0 is for short loads.
    fn choose_lane_index(&self, run: u64) -> u16 {
        let client = &self.encoder.client;
        let parameters = client.genesis().parameters();
        let group_size = u64::from(parameters.run_length);
        let group_count = u64::from(parameters.bulk_lane_count) / group_size;
        let Digest([low, high, ..]) = Digest::hash_value(
            "tallyhouse/load-lane/v1",
            &(client.key().to_seed(), self.id),
        );
        let position = (run / group_size).wrapping_add(u16::from_le_bytes([low, high]).into());
        let group = position.checked_rem(group_count.saturating_sub(1));
        group.map_or(0, |group| {
            ((group + 1) * group_size + run % group_size) as u16
        })
    }

    fn start_sender(&self, run: u64, lane_index: u16) -> BatchSender {
        let client = &self.encoder.client;
        let lane = Some(LaneId::Bulk(lane_index)).filter(|lane| client.genesis().has_lane(*lane));
        let lane = lane.unwrap_or(LaneId::Late);
        // The key hides the id, which would let others test a guess about the input.
        let digest = Digest::hash_value(
            "tallyhouse/load-session/v1",
            &(client.key().to_seed(), self.id, run),
        );
        let expires_at_ms = match self.options.id {
            Some(_) => SessionId::NEVER_EXPIRES,
            None => client.clock().now_ms() + SESSION_LIFETIME_MS,
        };
        let session = build_session_id(
            lane,
            expires_at_ms,
            std::array::from_fn(|index| digest.0[index]),
        );
        BatchSender::start(SenderConfig {
            window: Some(self.window.clone()),
            ..self.encoder.build_sender_config(lane, session)
        })
    }

    async fn send_batch(&mut self, first_row: u64, batch: PackedBatch) -> Result<(), ClientError> {
        let run = self.get_run(first_row);
        self.run.take_if(|(index, _)| *index != run);
        while self.run.is_none()
            && self.unsaved_counts.len() >= self.options.max_parallel_segments.get()
        {
            let Some((rows, outcome)) = self.outcomes.next().await else {
                break;
            };
            self.record_outcome(rows, outcome);
        }
        let permit = self
            .buffer
            .clone()
            .acquire_many_owned(batch.rows.len() as u32)
            .await;
        while let Some(Some((rows, outcome))) = self.outcomes.next().now_or_never() {
            self.record_outcome(rows, outcome);
        }
        if let Some(error) = &self.first_error {
            return Err(error.clone());
        }
        let (_, sender) = self
            .run
            .take()
            .unwrap_or_else(|| (run, self.start_sender(run, self.choose_lane_index(run))));
        let rows = first_row..first_row + u64::from(batch.row_count);
        let outcome = sender.send_batch(batch, permit.map_err(ClientError::unavailable)?);
        self.outcomes
            .push(outcome.map(|outcome| (rows, outcome)).boxed());
        *self.unsaved_counts.entry(run).or_default() += 1;
        self.run = Some((run, sender));
        Ok(())
    }

    async fn wait_for_outcomes(&mut self) {
        self.run = None;
        while let Some((rows, outcome)) = self.outcomes.next().await {
            self.record_outcome(rows, outcome);
        }
    }

    fn record_outcome(&mut self, rows: Range<u64>, outcome: BatchOutcome) {
        *self
            .unsaved_counts
            .entry(self.get_run(rows.start))
            .or_insert(1) -= 1;
        self.unsaved_counts.retain(|_, count| *count > 0);
        match outcome {
            Ok(receipt) => {
                let report = &mut self.report;
                report.row_count += u64::from(receipt.row_count);
                report.skipped_row_count +=
                    u64::from(receipt.row_count) * u64::from(receipt.was_saved_before);
                if report
                    .state
                    .as_ref()
                    .is_none_or(|(height, _)| *height < receipt.height)
                {
                    report.state = Some((receipt.height, receipt.head));
                }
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
