//! One write session: signing, pipelining and resending the batches of one lane.

mod preconditions;

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, abortable},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use tallyhouse_client_types::ClientError;
use tallyhouse_connection::{Connection, READ_HEDGE_DELAY};
use tallyhouse_ledger_types::{
    BatchInfo, BatchPreconditions, FeedLink, Lane, LaneId, SessionId, SessionTip, TableId,
};
use tallyhouse_primitives::{ClusterId, Digest, NodeId, Signature};
use tallyhouse_rpc::{
    ErrorCause, ErrorKind, RpcError, compute_link_time, compute_max_transfer_time,
    messages::{
        chain::GetHeader,
        ingest::{Batch, GetReceipt, SubmitBatches},
    },
};
use tallyhouse_schema::TableSchema;
use tallyhouse_storage::MAX_BATCH_BYTES;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, timeout_at},
};

use self::preconditions::PendingChecks;
use crate::{
    encoder::{PackedBatch, TableEncoder},
    fence::WriteMarker,
    outcome::{BatchFailure, BatchOutcome, BatchReceipt},
    receipt::{
        ProvenSession, SessionMark, fetch_receipt, fetch_recent_receipt, fetch_skipped_receipts,
    },
    uploads::{Upload, Uploads},
    window::{CongestionWindow, WindowSlot},
};

/// The limits on the batches that are sent ahead of the last saved one.
const MAX_WINDOW_BATCHES: usize = 256;
const MAX_WINDOW_BYTES: usize = 12 << 20;
/// Enough to keep a lane's replicas busy while the previous batch is being finalized.
const MAX_LOAD_WINDOW_BATCHES: usize = 2;
/// A resend to all candidates has the first unsaved batch, and further ones up to this total size.
const MAX_BROADCAST_BYTES: usize = 32 << 10;
/// A larger request may share the slowest link with other writers, and is not repeated until it has ended.
const MAX_SMALL_UPLOAD_BYTES: usize = 256 << 10;
/// After this many resends in a row that got only their own batches saved, the session uses a relay.
const MAX_THROTTLED_BROADCASTS: u32 = 2;
const RETRY_DELAY: Duration = Duration::from_millis(100);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// A probe waits only behind the bytes that the socket and the link have buffered.
const MAX_PROBE_QUEUE_TIME: Duration = Duration::from_secs(2);
/// A sequencer whose header is older is probably cut off from the validators.
const MAX_SEQUENCER_LAG_MS: u64 = 3_000;
/// A receipt covers one block, so a node whose round trip exceeds the block interval falls behind.
/// Beyond this lag the session fetches the latest block, and then all skipped ones concurrently.
const MAX_RECEIPT_LAG_MS: i64 = 2_000;

/// The timing of a session's calls.
struct Pacing {
    /// The time after which an unsaved batch is sent again, to all candidates.
    resend_interval: Duration,
    /// The interval between probes of the sequencer while no batch is saved.
    probe_interval: Duration,
    call_timeout: Duration,
    /// The consecutive failures of the sequencer that cause such a resend at once.
    max_failure_count: u32,
    /// The delay after the sequencer fails or is overloaded.
    backoff: Duration,
    receipt_wait: Duration,
    receipt_hedge_delay: Duration,
}

const STREAM_PACING: Pacing = Pacing {
    resend_interval: Duration::from_secs(1),
    probe_interval: Duration::from_millis(450),
    call_timeout: Duration::from_secs(2),
    max_failure_count: 1,
    backoff: Duration::from_millis(100),
    receipt_wait: Duration::from_secs(3),
    receipt_hedge_delay: Duration::from_millis(750),
};

/// Resending megabytes to all candidates must not be the reaction to a busy network, in which a
/// load's window keeps the latency under 8 s.
const BULK_PACING: Pacing = Pacing {
    resend_interval: Duration::from_secs(12),
    probe_interval: Duration::from_secs(1),
    call_timeout: Duration::from_secs(90),
    max_failure_count: 4,
    backoff: Duration::from_secs(1),
    receipt_wait: Duration::from_secs(10),
    receipt_hedge_delay: Duration::from_secs(5),
};

#[derive(Clone)]
pub(crate) struct SenderConfig {
    pub encoder: Arc<TableEncoder>,
    pub client: Arc<Connection>,
    pub table: TableId,
    pub lane: LaneId,
    pub session: SessionId,
    /// The limit on the rows of one request.
    pub max_request_rows: usize,
    /// Shared by the sessions of a load.
    pub window: Option<Arc<CongestionWindow>>,
    /// Whether saved batches must have the bytes of this process's, and not only their row counts.
    pub compares_content: bool,
    /// The session fails if it has unsaved batches and none is saved for this long.
    pub timeout: Duration,
}

impl SenderConfig {
    /// Returns the salt and the description of `batch` as the one that follows `tip`, without a fence count or
    /// an expiry.
    pub fn describe_batch(&self, tip: SessionTip, batch: &PackedBatch) -> ([u8; 32], BatchInfo) {
        let SenderConfig {
            client,
            table,
            session,
            ..
        } = self;
        let (sequence, parent_tag) = (tip.next_sequence, tip.position_tag);
        // The salt is secret but repeatable, so that a resumed load signs identical batches.
        let salt_input = (client.key().to_seed(), table, session, sequence);
        let salt = Digest::hash_value("tallyhouse/batch-salt/v1", &salt_input).0;
        let info = BatchInfo {
            feed: batch.position.map(|position| FeedLink {
                parent_tag,
                position,
            }),
            writer: client.identity(),
            session: *session,
            upsert: batch.upsert,
            sequence,
            content_digest: Batch::compute_content_digest(&salt, &batch.rows),
            preconditions: BatchPreconditions {
                schema_version: batch.schema_version,
                expires_at_ms: None,
            },
            fence_count: 0,
            row_count: batch.row_count,
        };
        (salt, info)
    }

    fn sign_info(&self, info: &BatchInfo) -> Signature {
        let client = &self.client;
        Batch::sign_info(
            client.key(),
            client.genesis().network_id(),
            self.table,
            info,
        )
    }
}

/// Released when its batch is saved or has failed.
type Permit = Box<dyn Send + Sync>;

struct Request {
    batch: PackedBatch,
    /// That of its statement, if it has one.
    deadline: Option<Instant>,
    reply: oneshot::Sender<BatchOutcome>,
    permit: Permit,
}

/// The handle of a session's task. The task ends when the session fails, or when the handle is
/// dropped and all batches are saved.
pub(crate) struct BatchSender {
    requests: mpsc::UnboundedSender<Request>,
    last_errors: Arc<Mutex<LastErrors>>,
    abandonment: Arc<Abandonment>,
}

/// Whether a write has ended while its batch is still queued in a session.
struct Abandonment {
    config: SenderConfig,
    is_abandoned: AtomicBool,
}

/// Abandons a batch if it is dropped before the batch has an outcome.
struct AbandonmentGuard(Option<Arc<Abandonment>>);

impl AbandonmentGuard {
    fn disarm(mut self) {
        self.0 = None;
    }
}

impl Drop for AbandonmentGuard {
    fn drop(&mut self) {
        if let Some(abandonment) = &self.0 {
            abandonment.is_abandoned.store(true, Ordering::SeqCst);
            // The session's own marker stays locked while its task runs.
            let config = &abandonment.config;
            let final_time_ms = config.compute_final_time_ms(Instant::now() + config.timeout);
            _ = WriteMarker::create(&config.client, config.table, final_time_ms);
        }
    }
}

impl BatchSender {
    pub fn start(config: SenderConfig) -> Self {
        let mark = SessionMark::new(config.lane);
        Self::continue_session(config, mark, 0)
    }

    /// Sends the batches that follow `mark`, which the session has at `min_height`.
    pub fn continue_session(config: SenderConfig, mark: SessionMark, min_height: u64) -> Self {
        let (requests, receiver) = mpsc::unbounded_channel();
        let abandonment = Arc::new(Abandonment {
            config: config.clone(),
            is_abandoned: AtomicBool::new(false),
        });
        let task = SessionTask::new(config, mark, min_height);
        let last_errors = task.last_errors.clone();
        tokio::spawn(task.run(receiver));
        Self {
            abandonment,
            requests,
            last_errors,
        }
    }

    pub fn has_failed(&self) -> bool {
        self.requests.is_closed() || self.abandonment.is_abandoned.load(Ordering::SeqCst)
    }

    /// Queues `batch` as the session's next. `permit` bounds the queue: it is held until the
    /// batch is saved or has failed. If the future is dropped, the writer's next fence voids the batch.
    pub fn send_batch<P: Send + Sync + 'static>(
        &self,
        batch: PackedBatch,
        permit: P,
    ) -> impl Future<Output = BatchOutcome> + use<P> {
        self.queue_batch(batch, None, permit)
    }

    fn queue_batch<P: Send + Sync + 'static>(
        &self,
        batch: PackedBatch,
        deadline: Option<Instant>,
        permit: P,
    ) -> impl Future<Output = BatchOutcome> + use<P> {
        let (reply, outcome) = oneshot::channel();
        let is_queued = self
            .requests
            .send(Request {
                batch,
                deadline,
                reply,
                permit: Box::new(permit),
            })
            .is_ok();
        let guard = AbandonmentGuard(Some(self.abandonment.clone()));
        outcome.map(move |outcome| {
            guard.disarm();
            outcome.unwrap_or_else(|_| {
                Err(BatchFailure {
                    cause: ClientError::unavailable("the write session has ended"),
                    is_unconfirmed: is_queued,
                    conflict_height: None,
                })
            })
        })
    }

    /// As [`Self::send_batch`]. No block saves the batch once the future has failed after `deadline`.
    pub fn send_batch_until<P: Send + Sync + 'static>(
        &self,
        batch: PackedBatch,
        permit: P,
        deadline: Instant,
    ) -> impl Future<Output = BatchOutcome> + use<P> {
        let last_errors = self.last_errors.clone();
        let timeout = Duration::from_millis((deadline - Instant::now()).as_millis() as u64);
        let abandonment = self.abandonment.clone();
        let outcome = self.queue_batch(batch, Some(deadline), permit);
        async move {
            let final_time = abandonment.config.compute_final_time(deadline);
            if let Ok(outcome) = timeout_at(final_time, outcome).await {
                // The session has given this batch's sequence to another.
                (abandonment.is_abandoned).fetch_or(outcome.is_err(), Ordering::SeqCst);
                return outcome;
            }
            let cause = last_errors.lock().report_timeout(timeout);
            Err(BatchFailure {
                cause,
                is_unconfirmed: true,
                conflict_height: None,
            })
        }
    }
}

struct UnsavedBatch {
    batch: Batch,
    /// See [`PackedBatch::schema`].
    schema: Option<Arc<TableSchema>>,
    /// That of its statement, if it has one.
    deadline: Option<Instant>,
    /// The deadline from which its expiry derives. Without one, it is not ready to be sent.
    signed_deadline: Option<Instant>,
    reply: oneshot::Sender<BatchOutcome>,
    _permit: Permit,
    slot: Option<WindowSlot>,
}

enum Event {
    /// The congestion window has room for the `waiting` request.
    Slot(WindowSlot),
    /// The ends of [`PendingChecks`].
    State(Option<Box<ProvenSession>>),
    Schema(Result<(), ClientError>),
    Fence,
    /// A receipt, after those of the blocks that it skips.
    Receipt(Result<(Vec<ProvenSession>, Box<ProvenSession>), ClientError>),
    /// Whether `node`, the recipient in `epoch`, has answered with a recent header.
    Probe {
        node: NodeId,
        epoch: u64,
        is_current: bool,
    },
    /// The result of sending `sequences` to a node. `epoch` is set if it was that epoch's recipient
    /// in the normal path, and unset for a broadcast.
    Submission {
        upload_id: u64,
        node: NodeId,
        epoch: Option<u64>,
        sequences: Range<u64>,
        result: Result<(), RpcError>,
    },
}

struct SessionTask {
    config: SenderConfig,
    calls: FuturesUnordered<BoxFuture<'static, Event>>,
    /// The latest verified state. Rows go only to the candidates that it names.
    proven: Option<Box<ProvenSession>>,
    /// The mark after the batches that have left `unsaved`.
    mark: SessionMark,
    /// Batches that `proven` counts, while this process has not yet produced all that it counts.
    unverified: Vec<(BatchInfo, oneshot::Sender<BatchOutcome>)>,
    /// The height of `proven`, once its mark differs from this process's batches.
    conflict_height: Option<u64>,
    unsaved: VecDeque<UnsavedBatch>,
    /// Set while a batch that has been sent is unsaved.
    marker: Option<WriteMarker>,
    /// The next batch, while it waits for the congestion window.
    waiting: Option<Request>,
    checks: PendingChecks,
    sequencer_failure_count: u32,
    /// The position of the recipient among the candidates, counted from the sequencer.
    recipient_offset: usize,
    /// The end of the latest resend to all candidates, if the sequencer had accepted later batches.
    partial_broadcast_end: Option<u64>,
    throttled_broadcast_count: u32,
    /// Whether a node has refused a request since a batch was saved.
    has_refusal: bool,
    /// The height that nodes must have reached to accept the batches.
    min_height: u64,
    /// The sequences up to which batches were accepted by the sequencer, were sent to it in this
    /// epoch, and were sent to any node.
    accepted_end: u64,
    submitted_end: u64,
    sent_end: u64,
    uploads: Uploads,
    /// The lowest age of a receipt's header at its arrival, which includes the local clock's error.
    min_receipt_age_ms: i64,
    /// The timestamp that the next receipt must reach, if the last one was late.
    catch_up_timestamp_ms: Option<u64>,
    is_fetching: bool,
    is_submitting: bool,
    next_submission_time: Instant,
    next_broadcast_time: Instant,
    next_probe_time: Instant,
    last_broadcast_time: Option<Instant>,
    deadline: Instant,
    /// The refusals of the first unsaved batch.
    refusals: BTreeMap<ClusterId, RpcError>,
    last_errors: Arc<Mutex<LastErrors>>,
}

impl SessionTask {
    fn new(config: SenderConfig, mark: SessionMark, min_height: u64) -> Self {
        let now = Instant::now();
        Self {
            calls: FuturesUnordered::new(),
            proven: None,
            mark,
            conflict_height: None,
            unverified: Vec::new(),
            unsaved: VecDeque::new(),
            marker: None,
            waiting: None,
            checks: PendingChecks::default(),
            sequencer_failure_count: 0,
            recipient_offset: 0,
            partial_broadcast_end: None,
            throttled_broadcast_count: 0,
            has_refusal: false,
            min_height,
            accepted_end: 0,
            sent_end: 0,
            submitted_end: 0,
            uploads: Uploads::default(),
            min_receipt_age_ms: i64::MAX,
            catch_up_timestamp_ms: None,
            is_fetching: false,
            is_submitting: false,
            next_submission_time: now,
            next_broadcast_time: now,
            next_probe_time: now,
            last_broadcast_time: None,
            deadline: now,
            refusals: BTreeMap::new(),
            last_errors: Arc::default(),
            config,
        }
    }

    fn get_pacing(&self) -> &'static Pacing {
        match self.config.lane {
            LaneId::Bulk(_) => &BULK_PACING,
            _ => &STREAM_PACING,
        }
    }

    fn get_max_unsaved_count(&self) -> usize {
        (self.config.window.as_ref()).map_or(MAX_WINDOW_BATCHES, |_| MAX_LOAD_WINDOW_BATCHES)
    }

    async fn run(mut self, mut requests: mpsc::UnboundedReceiver<Request>) {
        let Err(cause) = self.save_batches(&mut requests).await else {
            return;
        };
        requests.close();
        // A saved batch that conflicts with the first unsaved one excludes all of them for good.
        let has_conflict =
            self.conflict_height.is_some() || cause.cause == Some(ErrorCause::RowRetracted);
        let is_void = self.list_void_batches();
        if let Some(marker) =
            (self.marker.take()).filter(|_| has_conflict || !is_void.contains(&false))
        {
            marker.remove();
        }
        let fail = |reply: oneshot::Sender<_>, is_unconfirmed| {
            let _ = reply.send(Err(BatchFailure {
                cause: cause.clone(),
                is_unconfirmed,
                conflict_height: self.conflict_height,
            }));
        };
        self.unverified
            .into_iter()
            .for_each(|(.., reply)| fail(reply, true));
        // No refusal invalidates a signed batch, so any node that it was sent to can still save it.
        for (UnsavedBatch { batch, reply, .. }, is_void) in self.unsaved.into_iter().zip(is_void) {
            fail(reply, batch.info.sequence < self.sent_end && !is_void);
        }
        if let Some(request) = self.waiting {
            fail(request.reply, false);
        }
        while let Some(request) = requests.recv().await {
            fail(request.reply, false);
        }
    }

    async fn save_batches(
        &mut self,
        requests: &mut mpsc::UnboundedReceiver<Request>,
    ) -> Result<(), ClientError> {
        let mut is_open = true;
        while is_open || !self.unsaved.is_empty() {
            let wake_time = self.start_calls()?;
            let byte_count: usize = self
                .unsaved
                .iter()
                .map(|entry| entry.batch.rows.len())
                .sum();
            let has_room = self.waiting.is_none()
                && self.unsaved.len() < self.get_max_unsaved_count()
                && byte_count < MAX_WINDOW_BYTES;
            tokio::select! {
                biased;
                Some(event) = self.calls.next() => self.handle_event(event)?,
                request = requests.recv(), if is_open && has_room => match request {
                    Some(request) => self.admit_request(request),
                    None => is_open = false,
                },
                () = tokio::time::sleep_until(wake_time), if !self.unsaved.is_empty() => {}
            }
            self.report_saved_batches()?;
        }
        match self.unverified.is_empty() {
            true => Ok(()),
            false => Err(report_different_input()),
        }
    }

    fn restart_timers(&mut self) {
        self.deadline = Instant::now() + self.config.timeout;
        self.restart_sequencer_timers();
    }

    fn restart_sequencer_timers(&mut self) {
        let (now, pacing) = (Instant::now(), self.get_pacing());
        self.next_broadcast_time = now + pacing.resend_interval;
        self.next_probe_time = now + pacing.probe_interval;
        self.apply_resend_delay();
    }

    /// A load resends sooner once the sequencer has the batch, when its uplink cannot be the cause.
    fn apply_resend_delay(&mut self) {
        if let Some(window) = &self.config.window
            && self.accepted_end > self.mark.next_sequence
        {
            self.request_broadcast(window.get_resend_delay());
        }
    }

    fn admit_request(&mut self, request: Request) {
        let Some(window) = self.config.window.clone() else {
            return self.add_batch(request, None);
        };
        self.waiting = Some(request);
        (self.calls).push(window.acquire_slot().map(Event::Slot).boxed());
    }

    fn add_batch(&mut self, request: Request, slot: Option<WindowSlot>) {
        let batch = request.batch;
        if self.unsaved.is_empty() {
            self.restart_timers();
        }
        // A statement does not inherit the timeout of an earlier one.
        self.deadline = self.deadline.max(request.deadline.unwrap_or(self.deadline));
        let last_batch = self.unsaved.back().map(|entry| &entry.batch.info);
        let tip = last_batch.map_or(self.mark.get_tip(), SessionTip::from_last_batch);
        self.min_height = self.min_height.max(batch.min_height);
        let (salt, info) = self.config.describe_batch(tip, &batch);
        self.unsaved.push_back(UnsavedBatch {
            batch: Batch {
                info,
                salt,
                rows: batch.rows,
                signature: Signature([0; 64]),
            },
            schema: batch.schema,
            deadline: request.deadline,
            signed_deadline: None,
            reply: request.reply,
            _permit: request.permit,
            slot,
        });
    }

    /// Reports the batches that the verified mark covers, once its hash chain matches them.
    fn report_saved_batches(&mut self) -> Result<(), ClientError> {
        let Some(proven) = &self.proven else {
            return Ok(());
        };
        let is_counted =
            |entry: &mut UnsavedBatch| entry.batch.info.sequence < proven.mark.next_sequence;
        while let Some(entry) = self.unsaved.pop_front_if(is_counted) {
            self.mark.advance(self.config.lane, &entry.batch.info)?;
            if let Some(slot) = entry
                .slot
                .filter(|_| entry.batch.info.sequence < self.sent_end)
            {
                slot.record_latency();
            }
            self.unverified.push((entry.batch.info, entry.reply));
        }
        if let Some(marker) = self.marker.take_if(|_| self.unsaved.is_empty()) {
            marker.remove();
        }
        // A load produces the same batches again, and a feed does not.
        let is_catching_up =
            self.mark.position.is_none() && self.mark.next_sequence < proven.mark.next_sequence;
        if self.unverified.is_empty() || is_catching_up {
            return Ok(());
        }
        // Another process of a load may have saved the rows with other dropped columns.
        let is_altered = self.config.window.is_some()
            && proven.get_head()?.schema_digest != self.config.encoder.table.head.schema_digest;
        if !self.config.compares_content || is_altered {
            self.mark.batches_digest = proven.mark.batches_digest;
        }
        if self.mark != proven.mark {
            self.conflict_height = Some(proven.header.height);
            return Err(report_different_input());
        }
        let head = proven.get_head()?;
        for (info, reply) in self.unverified.drain(..) {
            let is_first_version =
                (proven.parent_saved_count).is_some_and(|count| count <= info.sequence);
            let _ = reply.send(Ok(BatchReceipt {
                lane: self.config.lane,
                row_count: info.row_count,
                height: proven.header.height,
                timestamp_ms: proven.header.timestamp_ms,
                head: head.clone(),
                is_first_version,
                was_saved_before: info.sequence >= self.sent_end,
            }));
        }
        self.refusals.clear();
        self.has_refusal = false;
        self.uploads.cancel_saved(self.mark.next_sequence);
        *self.last_errors.lock() = LastErrors::default();
        self.restart_timers();
        Ok(())
    }

    /// Starts the calls that are due, and returns the time at which the next one may be.
    fn start_calls(&mut self) -> Result<Instant, ClientError> {
        let now = Instant::now();
        if self.unsaved.is_empty() {
            return Ok(now);
        }
        if !self.is_fetching {
            self.start_fetch();
        }
        let (can_send, update_time) = self.update_batches()?;
        let Some(lane) = self
            .proven
            .as_ref()
            .filter(|_| can_send)
            .map(|x| x.lane.clone())
        else {
            return Ok(update_time);
        };
        let saved_count = self.mark.next_sequence;
        // The candidates of an idle stream lane probe its sequencer only once they have a batch.
        let is_unanswered = self.is_submitting && self.accepted_end <= saved_count;
        if now >= self.next_probe_time && is_unanswered && self.config.window.is_none() {
            self.request_broadcast(Duration::ZERO);
        }
        if now >= self.get_broadcast_time() {
            self.next_broadcast_time = now + self.get_pacing().resend_interval;
            self.last_broadcast_time = Some(now);
            let accepted_end = self.accepted_end;
            // A load has too few batches in flight to gain from a relay.
            let is_throttled =
                self.partial_broadcast_end == Some(saved_count) && self.config.window.is_none();
            self.throttled_broadcast_count =
                (self.throttled_broadcast_count + 1) * u32::from(is_throttled);
            // The recipient may have accepted the batches only to drop them.
            if self.recipient_offset > 0 && accepted_end > saved_count
                || self.throttled_broadcast_count >= MAX_THROTTLED_BROADCASTS
            {
                self.advance_recipient();
            }
            // The sequencer may have restarted, and the other candidates must see any censorship.
            let mut nodes = lane.candidates.clone();
            nodes.retain(|node| !self.uploads.is_pending(*node, saved_count));
            if nodes.contains(&self.get_recipient(&lane)) {
                self.accepted_end = saved_count;
            }
            let batch_count = self.count_broadcast_batches();
            self.partial_broadcast_end =
                Some(saved_count + batch_count as u64).filter(|end| *end < accepted_end);
            for node in &nodes {
                self.start_submission(*node, None, saved_count, batch_count, nodes.len() as u32);
            }
        }
        if now >= self.next_probe_time {
            self.next_probe_time = now + self.get_pacing().probe_interval;
            self.start_probe(self.get_recipient(&lane), lane.epoch);
        }
        let mut wake_time = (update_time.min(self.get_broadcast_time())).min(self.next_probe_time);
        let start = self.accepted_end.max(saved_count);
        if !self.is_submitting
            && start < saved_count + self.unsaved.len() as u64
            && !(self.uploads).is_resend_blocked(self.get_recipient(&lane), start)
        {
            if now < self.next_submission_time {
                wake_time = wake_time.min(self.next_submission_time);
            } else {
                self.is_submitting = true;
                self.start_submission(
                    self.get_recipient(&lane),
                    Some(lane.epoch),
                    start,
                    MAX_WINDOW_BATCHES,
                    1 + self.uploads.count_pending(start),
                );
            }
        }
        Ok(wake_time)
    }

    /// Returns the node that gets all batches: the sequencer, or a candidate that relays them to it.
    fn get_recipient(&self, lane: &Lane) -> NodeId {
        let index = lane
            .candidates
            .iter()
            .position(|x| *x == lane.get_sequencer());
        lane.candidates[(index.unwrap_or(0) + self.recipient_offset) % lane.candidates.len()]
    }

    fn is_recipient(&self, node: NodeId, epoch: u64) -> bool {
        (self.proven.as_ref())
            .is_some_and(|x| x.lane.epoch == epoch && self.get_recipient(&x.lane) == node)
    }

    /// The candidates keep a sequencer that only this process cannot reach.
    fn advance_recipient(&mut self) {
        let candidate_count = self.proven.as_ref().map_or(1, |x| x.lane.candidates.len());
        self.recipient_offset = (self.recipient_offset + 1) % candidate_count;
        (self.accepted_end, self.submitted_end) = (0, 0);
        self.throttled_broadcast_count = 0;
        (self.is_submitting, self.sequencer_failure_count) = (false, 0);
    }

    /// Only the refusal of a single batch shows which batch is at fault.
    fn count_broadcast_batches(&self) -> usize {
        let mut byte_count = 0;
        let entries = self.unsaved.iter().take_while(|entry| {
            byte_count += entry.batch.rows.len();
            byte_count <= MAX_BROADCAST_BYTES && !self.has_refusal
        });
        entries.count().max(1)
    }

    /// Copies for other candidates would slow the sequencer's copy down. A sequencer that stalls
    /// its upload leaves them at least half of the timeout.
    fn get_broadcast_time(&self) -> Instant {
        let upload_end = self.uploads.find_first_upload_end(self.mark.next_sequence);
        let upload_end = upload_end.map(|time| time.min(self.deadline - self.config.timeout / 2));
        upload_end.map_or(self.next_broadcast_time, |time| {
            time.max(self.next_broadcast_time)
        })
    }

    fn start_probe(&mut self, node: NodeId, epoch: u64) {
        // The probe shares its connection with the batches that are being sent.
        let batches = self.unsaved.iter().map(|entry| &entry.batch);
        let timeout = PROBE_TIMEOUT + estimate_transfer_time(batches).min(MAX_PROBE_QUEUE_TIME);
        let client = self.config.client.clone();
        self.calls.push(Box::pin(async move {
            let min_timestamp_ms = client.clock().now_ms().saturating_sub(MAX_SEQUENCER_LAG_MS);
            let result = client
                .pool()
                .call(node, &GetHeader::default(), timeout)
                .await;
            let is_current = result.is_ok_and(|x| x.header.timestamp_ms >= min_timestamp_ms);
            Event::Probe {
                node,
                epoch,
                is_current,
            }
        }));
    }

    fn build_receipt_request(&self) -> GetReceipt {
        let (config, proven) = (&self.config, self.proven.as_ref());
        GetReceipt {
            table: config.table,
            lane: config.lane,
            writer: config.client.identity(),
            session: config.session,
            saved_count: self.mark.next_sequence,
            epoch: proven.map_or(0, |proven| proven.lane.epoch),
            fence_count: proven.map_or(0, |proven| proven.fence_count),
            // A later batch can raise `self.min_height` above the block that saved an earlier one.
            min_height: proven.map_or(self.min_height, |proven| proven.header.height),
            wait_ms: self.get_pacing().receipt_wait.as_millis() as u32,
        }
    }

    fn start_fetch(&mut self) {
        let (client, request) = (self.config.client.clone(), self.build_receipt_request());
        let catch_up_timestamp_ms = self.catch_up_timestamp_ms.take();
        let (pacing, max_batch_count) = (self.get_pacing(), self.get_max_unsaved_count());
        let is_first = self.proven.is_none();
        let latest_request = GetReceipt {
            wait_ms: 0,
            ..request
        };
        let hedge_delay = pacing.receipt_hedge_delay;
        let receipts = async move {
            let mut skipped = Vec::new();
            let proven = if let Some(time_ms) = catch_up_timestamp_ms {
                let latest =
                    fetch_recent_receipt(&client, latest_request, READ_HEDGE_DELAY, time_ms)
                        .await?;
                skipped =
                    fetch_skipped_receipts(&client, request, hedge_delay, &latest, max_batch_count)
                        .await;
                latest
            } else if !is_first {
                fetch_receipt(&client, request, hedge_delay).await?
            } else {
                fetch_receipt(&client, latest_request, READ_HEDGE_DELAY).await?
            };
            Ok((skipped, Box::new(proven)))
        };
        self.is_fetching = true;
        self.calls.push(Box::pin(async move {
            let result = receipts.await;
            if result.is_err() {
                tokio::time::sleep(RETRY_DELAY).await;
            }
            Event::Receipt(result)
        }));
    }

    /// Sends up to `max_count` batches from the sequence `start` on, as one of `copy_count` requests
    /// that share the uplink.
    fn start_submission(
        &mut self,
        node: NodeId,
        epoch: Option<u64>,
        start: u64,
        max_count: usize,
        copy_count: u32,
    ) {
        let (mut row_count, mut byte_count) = (0, 0);
        let entries = self
            .unsaved
            .iter()
            .skip((start - self.mark.next_sequence) as usize);
        let batches = entries
            .take(max_count)
            .map(|entry| entry.batch.clone())
            .take_while(|batch| {
                row_count += batch.info.row_count as usize;
                byte_count += batch.rows.len();
                row_count <= self.config.max_request_rows && byte_count <= MAX_BATCH_BYTES
            });
        let request = SubmitBatches {
            table: self.config.table,
            lane: self.config.lane,
            min_height: self.min_height,
            batches: batches.collect(),
        };
        let sequences = start..start + request.batches.len() as u64;
        self.sent_end = self.sent_end.max(sequences.end);
        let request_bytes = request.batches.iter().map(|batch| batch.rows.len()).sum();
        let is_large = request_bytes > MAX_SMALL_UPLOAD_BYTES;
        let mut transfer_time = copy_count * compute_link_time(request_bytes);
        if is_large {
            transfer_time = transfer_time.max(compute_max_transfer_time(request_bytes));
        }
        let timeout = self.get_pacing().call_timeout + transfer_time;
        let client = self.config.client.clone();
        let (call, abort_handle) =
            abortable(async move { client.pool().call(node, &request, timeout).await });
        let is_first = epoch.is_some() && start >= self.submitted_end;
        if is_first {
            self.submitted_end = sequences.end;
        }
        let upload = Upload {
            node,
            sequences: sequences.clone(),
            is_first,
            blocks_resend: is_large,
            start_time: Instant::now(),
            duration: transfer_time,
            abort_handle,
        };
        let upload_id = self.uploads.add_upload(upload);
        self.calls.push(Box::pin(async move {
            // A call is aborted once its batches are saved.
            let result = call.await.unwrap_or(Ok(()));
            Event::Submission {
                upload_id,
                node,
                epoch,
                sequences,
                result,
            }
        }));
    }

    fn handle_event(&mut self, event: Event) -> Result<(), ClientError> {
        match event {
            Event::Slot(slot) => {
                if let Some(request) = self.waiting.take() {
                    self.add_batch(request, Some(slot));
                }
            }
            Event::State(proven) => {
                self.checks.is_reading_state = false;
                proven.map_or(Ok(()), |x| self.record_receipt(Vec::new(), x))?;
            }
            Event::Schema(Err(error)) if !error.is_retryable() => return Err(error),
            Event::Schema(result) => {
                self.checks.is_reading_schema = false;
                let last_error = &mut self.last_errors.lock().receipt;
                *last_error = result.err().or(last_error.take());
            }
            Event::Fence => self.checks.is_fencing = false,
            Event::Probe {
                node,
                epoch,
                is_current,
            } => {
                if !is_current && self.is_recipient(node, epoch) {
                    self.advance_recipient();
                    self.uploads.release_broadcasts();
                    self.request_broadcast(Duration::ZERO);
                }
            }
            Event::Receipt(Err(error)) if !error.is_retryable() => return Err(error),
            Event::Receipt(Err(error)) => {
                (self.is_fetching, self.last_errors.lock().receipt) = (false, Some(error))
            }
            Event::Receipt(Ok((skipped, proven))) => {
                self.is_fetching = false;
                self.record_receipt(skipped, proven)?;
            }
            Event::Submission {
                upload_id,
                node,
                epoch,
                sequences,
                result,
            } => {
                self.uploads.record_reply(upload_id, result.is_ok());
                self.has_refusal |= result.as_ref().is_err_and(|error| !error.is_retryable());
                if epoch.is_some_and(|epoch| self.is_recipient(node, epoch)) {
                    self.handle_sequencer_reply(&sequences, &result);
                }
                match result {
                    Err(error) if !error.is_retryable() && sequences.end - sequences.start == 1 => {
                        return self.count_refusal(node, sequences.start, error);
                    }
                    result => {
                        let last_error = &mut self.last_errors.lock().submission;
                        *last_error = result.err().or(last_error.take());
                    }
                }
            }
        }
        Ok(())
    }

    /// `skipped` are those of earlier blocks.
    fn record_receipt(
        &mut self,
        skipped: Vec<ProvenSession>,
        proven: Box<ProvenSession>,
    ) -> Result<(), ClientError> {
        let height = self.proven.as_ref().map_or(0, |x| x.header.height);
        // A read of the latest state has overtaken it.
        if proven.header.height < height {
            return Ok(());
        }
        let current_epoch = self.proven.as_ref().map(|proven| proven.lane.epoch);
        let has_new_fence =
            (self.proven.as_ref()).is_some_and(|x| x.fence_count < proven.fence_count);
        // The fence's sender may have removed the marker, so the batches get a new one with
        // their new signatures.
        if let Some(marker) = self.marker.take_if(|_| has_new_fence) {
            marker.remove();
        }
        for receipt in skipped.into_iter().filter(|x| x.header.height >= height) {
            self.proven = Some(Box::new(receipt));
            self.report_saved_batches()?;
        }
        (self.config.encoder).record_head(proven.header.height, proven.get_head()?);
        self.record_receipt_age(&proven);
        if current_epoch != Some(proven.lane.epoch) || has_new_fence {
            (
                self.accepted_end,
                self.is_submitting,
                self.sequencer_failure_count,
            ) = (0, false, 0);
            (self.submitted_end, self.recipient_offset) = (0, 0);
            self.uploads.release_broadcasts();
            (self.next_submission_time, self.last_broadcast_time) = (Instant::now(), None);
            self.restart_sequencer_timers();
            let slots = self.unsaved.iter_mut().flat_map(|entry| &mut entry.slot);
            slots.for_each(WindowSlot::restart_timer);
        }
        self.min_height = self.min_height.max(proven.header.height);
        self.proven = Some(proven);
        Ok(())
    }

    fn record_receipt_age(&mut self, proven: &ProvenSession) {
        let timestamp_ms = proven.header.timestamp_ms;
        let age_ms = self.config.client.clock().now_ms() as i64 - timestamp_ms as i64;
        self.min_receipt_age_ms = self.min_receipt_age_ms.min(age_ms);
        let excess_ms = age_ms - self.min_receipt_age_ms - MAX_RECEIPT_LAG_MS;
        let is_behind = excess_ms > 0 && proven.mark.next_sequence < self.sent_end;
        self.catch_up_timestamp_ms = is_behind.then(|| timestamp_ms + excess_ms as u64);
    }

    fn handle_sequencer_reply(&mut self, sequences: &Range<u64>, result: &Result<(), RpcError>) {
        let now = Instant::now();
        self.is_submitting = false;
        let Err(error) = result else {
            (self.accepted_end, self.sequencer_failure_count) = (sequences.end, 0);
            return self.apply_resend_delay();
        };
        self.accepted_end = 0;
        self.next_submission_time = now + self.get_pacing().backoff;
        self.sequencer_failure_count += u32::from(error.kind != ErrorKind::Overloaded);
        let is_failing = self.sequencer_failure_count >= self.get_pacing().max_failure_count;
        if is_failing || !error.is_retryable() {
            self.request_broadcast(Duration::ZERO);
        }
        // A relay that reports overload must not keep the batches from the sequencer.
        if is_failing && error.is_retryable() || self.recipient_offset > 0 {
            self.advance_recipient();
        }
    }

    /// Makes a resend to all candidates due within `delay`, unless there was one in this interval.
    fn request_broadcast(&mut self, delay: Duration) {
        let (now, interval) = (Instant::now(), self.get_pacing().resend_interval);
        if self
            .last_broadcast_time
            .is_none_or(|time| now >= time + interval)
        {
            self.next_broadcast_time = self.next_broadcast_time.min(now + delay);
        }
    }

    /// Fails once so many clusters refuse the first unsaved batch that one of them is honest.
    fn count_refusal(
        &mut self,
        node: NodeId,
        sequence: u64,
        error: RpcError,
    ) -> Result<(), ClientError> {
        if sequence == self.mark.next_sequence {
            self.refusals.insert(node.cluster, error.clone());
        }
        match self.refusals.len() > self.config.client.get_membership().max_faulty_clusters() {
            true => Err(error.into()),
            false => Ok(()),
        }
    }
}

/// The latest failures since a batch was saved.
#[derive(Default)]
struct LastErrors {
    submission: Option<RpcError>,
    receipt: Option<ClientError>,
}

impl LastErrors {
    fn report_timeout(&self, timeout: Duration) -> ClientError {
        let last_error = match (&self.submission, &self.receipt) {
            (_, Some(error)) if error.kind == tallyhouse_client_types::ErrorKind::Verification => {
                return error.clone();
            }
            (Some(error), _) => error.to_string(),
            (_, Some(error)) => error.to_string(),
            _ => "none".into(),
        };
        ClientError::unavailable(format!(
            "no batch was saved within {timeout:?}; the last error was: {last_error}"
        ))
    }
}

fn estimate_transfer_time<'a>(batches: impl Iterator<Item = &'a Batch>) -> Duration {
    compute_link_time(batches.map(|batch| batch.rows.len()).sum())
}

fn report_different_input() -> ClientError {
    ClientError::invalid("the rows differ from those that an earlier load with the same id saved")
}
