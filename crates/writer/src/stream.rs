//! Low-latency writes to a table's streaming lanes.

use std::{
    collections::BTreeMap,
    mem::take,
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicI64, Ordering},
    },
    time::Duration,
};

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{BoxFuture, join_all},
    stream,
};
use parking_lot::Mutex;
use tallyhouse_client_types::ClientError;
use tallyhouse_connection::Connection;
use tallyhouse_ledger_types::{
    DayCounts, LaneId, SessionId, Table, TableDefinition, TableId, TableName,
};
use tallyhouse_primitives::Digest;
use tallyhouse_row_noise::RowPositions;
use tallyhouse_rpc::messages::ingest::build_session_id;
use tallyhouse_schema::{MICROSECONDS_PER_DAY, RowBatch, Value};
use tokio::{
    runtime::Handle,
    sync::Semaphore,
    time::{Instant, timeout_at},
};

use crate::{
    DimensionValues, LoadReport,
    encoder::{BatchCutter, TableEncoder, convert_batch_error},
    keyed::{Atomicity, KeyedWrite, KeyedWriter, OnConflict, WriteQueue, report_missing_key},
    lateness::Lateness,
    noise::RowIdentities,
    outcome::{BatchOutcome, BatchReceipt, WriteError, insert_range},
    retention::{add_day_counts, get_first_day},
    sender::BatchSender,
    stream_lanes::StreamLanes,
};

/// The limit on unsaved bytes. Further writes wait, which is the writer's backpressure.
const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// How long a session takes new batches. It stays valid for as long again, plus the timeout.
pub(crate) const SESSION_USE_MS: u64 = 600_000;
/// Rows within this many days of the table's newest day are not late.
const CURRENT_DAY_SPAN: i64 = 1;
const MAX_CACHED_WRITERS: usize = 64;
/// The batches of one write that are encoded at a time, each on its own thread.
const MAX_CONCURRENT_DRAFTS: usize = 8;

/// The rows of a write that became one batch. A signed state contains them exactly if its
/// `get_session(table, writer, session)` has a `next_sequence` above `sequence`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct WritePart {
    pub session: SessionId,
    pub sequence: u64,
    /// The indexes of the rows within the written [`RowBatch`].
    pub rows: Vec<Range<u64>>,
}

/// Rows that are on their way and not saved yet. Dropping it does not cancel the write.
pub struct PendingWrite {
    parts: Vec<WritePart>,
    outcomes: Vec<BoxFuture<'static, BatchOutcome>>,
    /// Replaces `parts` if the table has a primary key.
    keyed_outcome: Option<BoxFuture<'static, Result<Vec<BatchReceipt>, WriteError>>>,
    newest_day: Arc<AtomicI64>,
}

struct LaneSession {
    id: SessionId,
    sender: BatchSender,
    next_sequence: u64,
    start_ms: u64,
}

/// Writes to one table. Concurrent calls are pipelined, so share one writer and keep it open.
pub struct TableWriter {
    encoder: Arc<TableEncoder>,
    /// Saves all rows if the table has a primary key.
    keyed: Option<Arc<KeyedWriter>>,
    keyed_queue: OnceLock<WriteQueue>,
    on_conflict: OnConflict,
    lateness: Mutex<Lateness>,
    /// Indexed by [`Lateness::is_unordered`].
    stream_lanes: [Arc<StreamLanes>; 2],
    sessions: Mutex<BTreeMap<LaneId, LaneSession>>,
    buffer: Arc<Semaphore>,
    /// The newest day that the table is known to have.
    newest_day: Arc<AtomicI64>,
}

/// Lets consecutive statements share a writer, because each new one adds sessions to the state.
#[derive(Default)]
pub struct WriterCache(Mutex<BTreeMap<(TableId, u64), Arc<TableWriter>>>);

impl WriterCache {
    /// Returns a writer of the table that has `name` now, with `timeout` rounded up to seconds.
    pub async fn open_writer(
        &self,
        connection: &Arc<Connection>,
        name: &TableName,
        timeout: Duration,
    ) -> Result<Arc<TableWriter>, ClientError> {
        let seconds = timeout.as_secs() + 1;
        let writer = TableWriter::open(connection, name, Duration::from_secs(seconds)).await?;
        let mut writers = self.0.lock();
        if writers.len() >= MAX_CACHED_WRITERS {
            writers.pop_first();
        }
        let snapshot = writer.encoder.get_snapshot();
        writers.retain(|_, x| {
            x.table().id != snapshot.table.id
                || x.encoder.stored_definition == snapshot.table.definition
        });
        let cached = (writers.entry((writer.table().id, seconds))).or_insert(Arc::new(writer));
        // Its height makes lagging nodes wait for a grant that is newer than the cached writer.
        cached.encoder.advance_snapshot(snapshot);
        Ok(cached.clone())
    }
}

pub(crate) fn compute_session_expiry_ms(start_ms: u64, timeout: Duration) -> u64 {
    start_ms + 2 * SESSION_USE_MS + timeout.min(Duration::from_secs(86_400)).as_millis() as u64
}

/// Awaits `step`, before which no row has been sent, until `deadline`.
pub(crate) async fn wait_before_sending<T>(
    deadline: Option<Instant>,
    step: impl Future<Output = T>,
) -> Result<T, ClientError> {
    match deadline {
        Some(deadline) => (timeout_at(deadline, step).await).map_err(|_| {
            ClientError::unavailable(
                "timed out while waiting for new dimension values or for earlier writes",
            )
        }),
        None => Ok(step.await),
    }
}

/// Rows for the late lane or for the stream lanes, with their indexes in the input.
struct LaneRows {
    is_late: bool,
    indexes: Vec<u64>,
    rows: RowBatch,
}

impl TableWriter {
    pub fn count_rows_by_day(&self, rows: &RowBatch) -> DayCounts {
        let mut day_counts = DayCounts::new();
        add_day_counts(&mut day_counts, self.encoder.schema(), rows);
        day_counts
    }

    /// Returns how many rows of a write with `day_counts` were older than the table's retention when
    /// it got `receipts`. The retention may have changed since the writer was opened.
    pub fn count_expired_rows(&self, day_counts: &DayCounts, receipts: &[BatchReceipt]) -> u64 {
        let first_day = (receipts.iter().map(|x| get_first_day(&x.head)).max())
            .unwrap_or_else(|| get_first_day(&self.encoder.get_snapshot().table.head));
        day_counts.range(..first_day).map(|(_, count)| count).sum()
    }

    /// Opens the table `name`. A write fails if the network saves nothing of it for `timeout`.
    pub async fn open(
        connection: &Arc<Connection>,
        name: &TableName,
        timeout: Duration,
    ) -> Result<Self, ClientError> {
        let encoder = TableEncoder::open(connection, name, timeout).await?;
        Ok(Self {
            lateness: Mutex::default(),
            stream_lanes: [0, 1].map(|first_index| StreamLanes::new(&encoder, first_index)),
            sessions: Mutex::default(),
            buffer: Arc::new(Semaphore::new(MAX_BUFFERED_BYTES)),
            newest_day: Arc::new(AtomicI64::new(encoder.table.head.days.last.into())),
            keyed: KeyedWriter::from_encoder(&encoder),
            keyed_queue: OnceLock::new(),
            on_conflict: OnConflict::Fail,
            encoder,
        })
    }

    /// Makes each row replace the one that its writer has with the same primary key.
    pub fn enable_upserts(&mut self) -> Result<(), ClientError> {
        self.keyed
            .as_ref()
            .ok_or_else(|| report_missing_key(self.table()))?;
        (self.on_conflict, self.keyed_queue) = (OnConflict::Replace, OnceLock::new());
        Ok(())
    }

    /// Makes the choice among lanes repeatable. Concurrent writers need different values of `seed`.
    pub fn with_lane_seed(self, seed: u64) -> Self {
        (self.stream_lanes.iter()).for_each(|lanes| lanes.set_stream_id(seed));
        self
    }

    /// The table as it was when the writer was opened.
    pub fn table(&self) -> &Table {
        &self.encoder.table
    }

    /// Returns the definition after every completed `ALTER TABLE`. Later writes keep the columns of
    /// [`Self::table`], and omit the values of those that it has dropped.
    pub async fn read_current_definition(&self) -> Result<Arc<TableDefinition>, ClientError> {
        self.encoder.read_current_definition().await
    }

    /// Returns the index of the first of `rows` that the writer column or the retention forbids, and the
    /// cause. Such a row fails every write that has it.
    pub fn find_invalid_row(&self, rows: &RowBatch) -> Option<(usize, String)> {
        self.encoder.find_invalid_row(rows)
    }

    /// Saves `rows`: [`Self::submit_rows`] followed by [`PendingWrite::wait_for_receipts`].
    pub async fn write_rows(&self, rows: RowBatch) -> Result<Vec<BatchReceipt>, WriteError> {
        if let Some(keyed) = &self.keyed {
            let write = KeyedWrite::new(rows, self.on_conflict.clone(), Atomicity::Row);
            return Ok(keyed.run_write(write).await.into_result()?.1);
        }
        self.submit_rows(rows).await?.wait_for_receipts().await
    }

    /// Starts to save `rows`, and waits only for new dictionary entries and for credit. Late
    /// rows go to the late lane, so different blocks can save the parts. An error saves nothing.
    pub async fn submit_rows(&self, rows: RowBatch) -> Result<PendingWrite, ClientError> {
        self.submit_source_rows(rows, Digest(rand::random()), 0)
            .await
    }

    /// As [`Self::submit_rows`], for the rows of `source` from `first_index` on. These [`RowPositions`] make
    /// their noise repeatable, so no other row may have the same.
    pub async fn submit_source_rows(
        &self,
        rows: RowBatch,
        source: Digest,
        first_index: u64,
    ) -> Result<PendingWrite, ClientError> {
        let is_late = self.classify_rows(&rows)?;
        if let Some(keyed) = &self.keyed {
            let queue = (self.keyed_queue)
                .get_or_init(|| WriteQueue::start(keyed.clone(), self.on_conflict.clone()));
            let mut pending = self.start_write();
            pending.keyed_outcome = Some(queue.submit_rows(rows).await);
            return Ok(pending);
        }
        let mut parts = [false, true].map(|is_late| LaneRows {
            is_late,
            indexes: Vec::new(),
            rows: RowBatch {
                columns: vec![Vec::new(); rows.columns.len()],
            },
        });
        for (row, is_late) in (0..).zip(&is_late) {
            parts[usize::from(*is_late)].indexes.push(row);
        }
        for (column, values) in rows.columns.into_iter().enumerate() {
            for (value, is_late) in values.into_iter().zip(&is_late) {
                parts[usize::from(*is_late)].rows.columns[column].push(value);
            }
        }
        let mut batches = Vec::new();
        for part in parts {
            batches.extend(Self::cut_batches(
                BatchCutter::for_stream(&self.encoder),
                part,
            )?);
        }
        self.submit_batches(batches, (source, first_index), None)
            .await
    }

    /// Saves all of `rows` or none, as one batch. Fails if they exceed the limits of a batch, and
    /// returns `None` if there are no rows.
    pub async fn write_atomically(
        &self,
        rows: RowBatch,
    ) -> Result<Option<BatchReceipt>, WriteError> {
        if let Some(keyed) = &self.keyed {
            let deadline = Instant::now() + self.encoder.timeout;
            self.encoder.read_current_snapshot(deadline).await?;
            let write = KeyedWrite::new(
                rows,
                self.on_conflict.clone(),
                Atomicity::Statement(deadline),
            );
            return Ok(keyed.run_write(write).await.into_result()?.1.pop());
        }
        self.write_atomically_until(rows, None).await
    }

    /// Saves the rows of an `INSERT` that has just opened this writer, and returns their counts.
    pub async fn insert_rows(
        &self,
        rows: RowBatch,
        on_conflict: OnConflict,
        deadline: Instant,
    ) -> Result<LoadReport, WriteError> {
        if let Some(keyed) = &self.keyed {
            let write = KeyedWrite::new(rows, on_conflict, Atomicity::Statement(deadline));
            return Ok(keyed.run_write(write).await.into_result()?.0);
        }
        let (row_count, day_counts) = (rows.row_count() as u64, self.count_rows_by_day(&rows));
        let receipt = self.write_atomically_until(rows, Some(deadline)).await?;
        Ok(LoadReport {
            row_count,
            expired_row_count: self.count_expired_rows(&day_counts, receipt.as_slice()),
            ..LoadReport::default()
        })
    }

    /// As [`Self::write_atomically`]. `deadline` bounds all steps together.
    async fn write_atomically_until(
        &self,
        rows: RowBatch,
        deadline: Option<Instant>,
    ) -> Result<Option<BatchReceipt>, WriteError> {
        let is_late = self.classify_rows(&rows)?.contains(&true);
        let row_count = rows.row_count();
        let batches = Self::cut_batches(
            BatchCutter::new(&self.encoder),
            LaneRows {
                is_late,
                indexes: (0..row_count as u64).collect(),
                rows,
            },
        )?;
        if let [first, _, ..] = &batches[..] {
            let limit = first.indexes.len();
            let message = format!(
                "an atomic write has {row_count} rows, expected at most {limit} of this size"
            );
            return Err(ClientError::invalid(message).into());
        }
        Ok(self
            .submit_batches(batches, (Digest(rand::random()), 0), deadline)
            .await?
            .wait_for_receipts()
            .await?
            .pop())
    }

    /// Validates `rows`, and returns for each whether it goes to the late lane.
    fn classify_rows(&self, rows: &RowBatch) -> Result<Vec<bool>, ClientError> {
        let schema = self.encoder.schema();
        (self.encoder.validate_rows(rows))
            .and_then(|()| self.encoder.count_expired_rows(rows))
            .map_err(|error| convert_batch_error(error, 0))?;
        let Some((index, column)) = schema.find_time_column() else {
            return Ok(vec![false; rows.row_count()]);
        };
        let ticks_per_day = column.data_type.ticks_per_day().unwrap_or(1);
        let days = Vec::from_iter(rows.columns[usize::from(index)].iter().map(
            |value| match value {
                Value::Integer(ticks) => Some((*ticks as i64).div_euclid(ticks_per_day)),
                _ => None,
            },
        ));
        let today = self.encoder.client.clock().now_ms() as i64 * 1_000 / MICROSECONDS_PER_DAY;
        let batch_day = days.iter().flatten().copied().max().unwrap_or(i64::MIN);
        let newest_day = self
            .newest_day
            .fetch_max(batch_day, Ordering::Relaxed)
            .max(batch_day);
        let current_days = newest_day.min(today) - CURRENT_DAY_SPAN..=today + CURRENT_DAY_SPAN;
        let is_late = |day: &Option<i64>| day.is_some_and(|day| !current_days.contains(&day));
        let late_count = days.iter().filter(|day| is_late(day)).count();
        let lane_count = self.encoder.client.genesis().parameters().stream_lane_count;
        let is_split = self.lateness.lock().record_rows(late_count, days.len()) || lane_count == 1;
        Ok(days.iter().map(|day| is_split && is_late(day)).collect())
    }

    fn cut_batches(
        mut cutter: BatchCutter,
        LaneRows {
            is_late,
            indexes,
            rows,
        }: LaneRows,
    ) -> Result<Vec<LaneRows>, ClientError> {
        let batches = cutter
            .add_rows(rows)?
            .into_iter()
            .chain(cutter.take_pending());
        Ok(Vec::from_iter(batches.map(|(first_row, rows)| LaneRows {
            is_late,
            indexes: indexes[first_row as usize..][..rows.row_count()].to_vec(),
            rows,
        })))
    }

    /// With a `deadline` there is at most one batch, so that an error still means that none was sent.
    async fn submit_batches(
        &self,
        batches: Vec<LaneRows>,
        (source, first_index): (Digest, u64),
        deadline: Option<Instant>,
    ) -> Result<PendingWrite, ClientError> {
        let current_batches = batches.iter().filter(|batch| !batch.is_late);
        let tickets = self.stream_lanes[usize::from(self.lateness.lock().is_unordered)]
            .request_tickets(current_batches.map(|x| x.indexes.len() as u32).collect());
        let pending_drafts = Vec::from_iter(batches.into_iter().map(|batch| async move {
            let indexes =
                Vec::from_iter(batch.indexes.iter().map(|x| first_index.wrapping_add(*x)));
            let identities = RowIdentities::Positions(RowPositions { source, indexes });
            let draft = self.encoder.draft_batch(batch.rows, identities, 0).await;
            draft.map(|draft| (batch.is_late, batch.indexes, draft))
        }));
        let drafts = stream::iter(pending_drafts).buffered(MAX_CONCURRENT_DRAFTS);
        let (drafts, mut values): (Vec<_>, _) =
            (drafts.try_collect().await?, DimensionValues::default());
        for (_, _, draft) in &drafts {
            values.merge_values(self.encoder.list_new_values(draft).await?);
        }
        let all_drafts = Vec::from_iter(drafts.iter().map(|(_, _, draft)| draft));
        wait_before_sending(deadline, self.encoder.register_values(values, &all_drafts)).await??;
        let mut packed = Vec::new();
        for (is_late, indexes, draft) in drafts {
            packed.push((is_late, indexes, self.encoder.finalize_batch(draft).await?));
        }
        let (mut pending, mut tickets) = (self.start_write(), tickets.await.into_iter());
        for (is_late, indexes, batch) in packed {
            let mut ticket = (!is_late).then(|| tickets.next()).flatten();
            let lane = match &mut ticket {
                Some(ticket) => wait_before_sending(deadline, ticket.wait_for_lane()).await?,
                None => LaneId::Late,
            };
            let permit = (self.buffer.clone()).acquire_many_owned(batch.rows.len() as u32);
            let permit = wait_before_sending(deadline, permit).await?;
            let permit = (permit.expect("the semaphore is never closed"), ticket);
            let now_ms = self.encoder.client.clock().now_ms();
            let mut sessions = self.sessions.lock();
            sessions.retain(|_, session| {
                !session.sender.has_failed() && now_ms < session.start_ms + SESSION_USE_MS
            });
            let session = sessions
                .entry(lane)
                .or_insert_with(|| self.start_session(lane, now_ms));
            let runs = indexes.chunk_by(|left, right| left + 1 == *right);
            pending.parts.push(WritePart {
                session: session.id,
                sequence: session.next_sequence,
                rows: runs.map(|run| run[0]..run[0] + run.len() as u64).collect(),
            });
            session.next_sequence += 1;
            pending.outcomes.push(match deadline {
                Some(deadline) => session
                    .sender
                    .send_batch_until(batch, permit, deadline)
                    .boxed(),
                None => session.sender.send_batch(batch, permit).boxed(),
            });
        }
        Ok(pending)
    }

    fn start_write(&self) -> PendingWrite {
        PendingWrite {
            parts: Vec::new(),
            outcomes: Vec::new(),
            keyed_outcome: None,
            newest_day: self.newest_day.clone(),
        }
    }

    fn start_session(&self, lane: LaneId, start_ms: u64) -> LaneSession {
        let id = build_session_id(
            lane,
            compute_session_expiry_ms(start_ms, self.encoder.timeout),
            rand::random(),
        );
        let sender = BatchSender::start(self.encoder.build_sender_config(lane, id));
        LaneSession {
            id,
            sender,
            next_sequence: 0,
            start_ms,
        }
    }
}

impl Drop for PendingWrite {
    fn drop(&mut self) {
        if let Ok(runtime) = Handle::try_current()
            && !self.outcomes.is_empty()
        {
            runtime.spawn(join_all(take(&mut self.outcomes)));
        }
    }
}

impl PendingWrite {
    pub fn parts(&self) -> &[WritePart] {
        &self.parts
    }

    /// Waits until every part is saved or has failed, and returns the receipts in part order.
    /// Cancelling it lets the key's next statement void them.
    pub async fn wait_for_receipts(mut self) -> Result<Vec<BatchReceipt>, WriteError> {
        if let Some(outcome) = self.keyed_outcome.take() {
            return outcome.await;
        }
        let (mut receipts, mut saved_rows, mut unconfirmed_rows) =
            (Vec::new(), Vec::new(), Vec::new());
        let mut first_cause = None;
        for (part, outcome) in take(&mut self.parts)
            .into_iter()
            .zip(take(&mut self.outcomes))
        {
            let ranges = match outcome.await {
                Ok(receipt) => {
                    self.newest_day
                        .fetch_max(receipt.head.days.last.into(), Ordering::Relaxed);
                    receipts.push(receipt);
                    &mut saved_rows
                }
                Err(failure) => {
                    first_cause.get_or_insert(failure.cause);
                    if !failure.is_unconfirmed {
                        continue;
                    }
                    &mut unconfirmed_rows
                }
            };
            part.rows
                .into_iter()
                .for_each(|rows| insert_range(ranges, rows));
        }
        match first_cause {
            Some(cause) => Err(WriteError {
                cause,
                saved_rows,
                unconfirmed_rows,
            }),
            None => Ok(receipts),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_network::start_network;

    #[tokio::test(start_paused = true)]
    async fn a_cached_writer_requires_the_height_at_which_its_grant_was_last_checked() {
        let directory = tempfile::tempdir().unwrap();
        let (mut network, connection, name) = start_network(directory.path()).await;
        let (writers, mut min_heights) = (WriterCache::default(), Vec::new());
        for _ in 0..2 {
            let earlier_height = network.advance_block().await.certified.header.height;
            let pack_batch = async {
                let writer = writers.open_writer(&connection, &name, Duration::from_secs(60));
                let encoder = writer.await.unwrap().encoder.clone();
                let columns = vec![vec![Value::Integer(1)]];
                let identities = RowIdentities::Positions(RowPositions::default());
                let draft = encoder
                    .draft_batch(RowBatch { columns }, identities, 0)
                    .await
                    .unwrap();
                encoder.finalize_batch(draft).await.unwrap()
            };
            let min_height = network.run_until(pack_batch).await.min_height;
            assert!(
                min_height >= earlier_height,
                "{min_height} < {earlier_height}"
            );
            min_heights.push(min_height);
        }
        assert!(min_heights[1] > min_heights[0]);
    }
}
