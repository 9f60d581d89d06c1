//! A candidate's work on one lane: queueing batches, and watching the sequencer.

mod certificate;
mod queue;
mod replica;
mod sequencer;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
pub(crate) use replica::handle_proposal;
use tallyhouse_ledger::{Complaint, Lane, LaneId, Record, State, TableId};
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_rpc::{ErrorKind, Misbehavior, RpcError, messages::ingest::SubmitBatches};
use tokio::{sync::Notify, time::Instant};

use self::{
    queue::{BatchQueue, count_saved_batches, get_session_key},
    replica::SignedChunk,
    sequencer::Sequencer,
};
use crate::{
    batch::{ChunkCapacity, count_buffered_bytes, verify_batch},
    node::Node,
};

const COMPLAINT_LIFETIME_BLOCKS: u64 = 50;
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(1);
/// Each epoch without a saved chunk adds this share to the timeout, up to the limit below, so
/// that an overloaded lane stops rotating.
const BACKOFF_DIVISOR: u32 = 4;
const MAX_BACKOFF_STEPS: u32 = 12;
/// The lane's clock slows by this factor while this node builds a chunk. If the machines are
/// overloaded, a rotation would only discard work.
const BUSY_CLOCK_DIVISOR: u64 = 8;
/// The longest sleep of a lane's task.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

/// The time in which an honest sequencer is expected to get a batch saved.
fn get_timeout(lane: LaneId) -> Duration {
    match lane {
        // Loads keep their latency near 8 s, so a busy network stays far below this.
        LaneId::Bulk(_) => Duration::from_secs(60),
        _ => Duration::from_secs(2),
    }
}

/// The time in which an honest sequencer is expected to propose a chunk while none is undecided.
/// It is shorter for a bulk lane, because a rotation then discards no signed chunk.
fn get_idle_timeout(lane: LaneId) -> Duration {
    get_timeout(lane).min(Duration::from_secs(12))
}

/// The time for which a sequencer waits for one replica before it tries again, or another one.
/// The transport reports a dead replica sooner.
fn get_proposal_timeout(lane: LaneId) -> Duration {
    match lane {
        LaneId::Bulk(_) => Duration::from_secs(40),
        _ => Duration::from_secs(10),
    }
}

/// A lane with queued batches or undecided chunks. Nothing here outlives the process: after a
/// restart the lane continues from the finalized state, and writers resend what is not saved.
pub(crate) struct ActiveLane {
    table: TableId,
    id: LaneId,
    /// Notified after every new block, and after every change of `shared`.
    pub change: Notify,
    /// Held while a chunk is built or the open segment is downloaded.
    build_lock: tokio::sync::Mutex<()>,
    shared: Mutex<LaneState>,
}

#[derive(Default)]
struct LaneState {
    /// The clock of the lane's timeouts: the node's progress time, slowed while it builds chunks.
    clock_ms: u64,
    queue: BatchQueue,
    /// The chunks that this node has signed and that may still be saved, by digest.
    chunks: BTreeMap<Digest, Arc<SignedChunk>>,
    /// The replicas that failed to sign a chunk, from the earliest failure to the latest.
    failed_replicas: Vec<NodeId>,
    /// The last complaint's epoch and time.
    complaint: Option<(u64, Instant)>,
    is_forwarding: bool,
}

/// Returns the lane's state if this node is one of its candidates.
fn get_assigned_lane(
    node: &Node,
    state: &State,
    table: TableId,
    id: LaneId,
) -> Result<Lane, RpcError> {
    let (lane, node) = (state.get_lane(table, id)?, node.context.node);
    match lane.candidates.contains(&node) {
        true => Ok(lane),
        false => Err(RpcError::unavailable(format!(
            "node {node} is not a candidate of lane {id}"
        ))),
    }
}

fn activate_lane(node: &Arc<Node>, lane: &Lane) -> Arc<ActiveLane> {
    let start_lane = || {
        let active = Arc::new(ActiveLane {
            table: lane.table,
            id: lane.id,
            change: Notify::new(),
            build_lock: tokio::sync::Mutex::new(()),
            shared: Mutex::default(),
        });
        node.spawn_task(run_lane(node.clone(), active.clone(), Watchdog::new(lane)));
        active
    };
    node.lanes
        .lock()
        .entry((lane.table, lane.id))
        .or_insert_with(start_lane)
        .clone()
}

pub(crate) async fn handle_submission(
    node: Arc<Node>,
    _: Option<NodeId>,
    request: SubmitBatches,
) -> Result<(), RpcError> {
    let SubmitBatches {
        table,
        lane: id,
        min_height,
        mut batches,
    } = request;
    let state = node.wait_for_fresh(min_height).await?.state.clone();
    let lane = get_assigned_lane(&node, &state, table, id)?;
    ChunkCapacity::new(&state, table)?.check_batches(&batches)?;
    node.check_writable()?;
    if node.is_misbehaving(Misbehavior::Censor) || node.is_misbehaving(Misbehavior::EarlyAck) {
        return Ok(());
    }
    let lane = activate_lane(&node, &lane);
    batches.retain(|batch| {
        let key = get_session_key(batch);
        let saved_count = count_saved_batches(&state, table, key);
        batch.info.sequence >= lane.shared.lock().queue.get_next_sequence(key, saved_count)
    });
    let mut reserved = Vec::new();
    for batch in batches {
        reserved.push((
            node.queue_budget
                .reserve_bytes(id, count_buffered_bytes(&batch))?,
            batch,
        ));
    }
    let verify_batches = move || {
        Vec::from_iter(reserved.into_iter().map(|(permit, batch)| {
            verify_batch(&state, table, id, &batch).map(|_| (permit, batch))
        }))
    };
    let verified = node.executor.run_compute(id, verify_batches).await;
    let state = node.get_state();
    // A forwarded request mixes writers, so one bad batch must not keep the others out.
    let mut result = Ok(());
    for entry in verified {
        result = result.and(entry.and_then(|(permit, batch)| {
            let saved_count = count_saved_batches(&state, table, get_session_key(&batch));
            let LaneState {
                queue, clock_ms, ..
            } = &mut *lane.shared.lock();
            queue.insert_batch(batch, permit, saved_count, *clock_ms)
        }));
    }
    lane.change.notify_waiters();
    result
}

impl ActiveLane {
    /// Votes to end `epoch`. The sequencer's own vote ends it at once.
    fn complain(&self, node: &Node, epoch: u64, reason: &str) {
        let mut shared = self.shared.lock();
        if shared.complaint.is_some_and(|(last_epoch, time)| {
            last_epoch > epoch || last_epoch == epoch && time.elapsed() < COMPLAINT_INTERVAL
        }) {
            return;
        }
        shared.complaint = Some((epoch, Instant::now()));
        let (table, lane) = (self.table, self.id);
        tracing::info!(node = %node.context.node, %table, %lane, epoch, reason, "voting to replace the sequencer");
        node.metrics.complaints.inc();
        let expires_at_height = node.get_state().header().height + COMPLAINT_LIFETIME_BLOCKS;
        node.submit_vote(
            Record::Complaint,
            Complaint {
                table,
                lane,
                epoch,
                expires_at_height,
            },
        );
    }

    /// Sends waiting batches to the sequencer, so that a writer cannot frame it as a censor.
    fn forward_batches(self: &Arc<Self>, node: &Arc<Node>, state: &State, lane: &Lane) {
        let mut shared = self.shared.lock();
        let (Ok(capacity), false) = (ChunkCapacity::new(state, self.table), shared.is_forwarding)
        else {
            return;
        };
        let request = SubmitBatches {
            table: self.table,
            lane: self.id,
            min_height: state.header().height,
            batches: shared.queue.take_unforwarded(lane.epoch, capacity),
        };
        if request.batches.is_empty() {
            return;
        }
        shared.is_forwarding = true;
        let (sequencer, epoch) = (lane.get_sequencer(), lane.epoch);
        let (active, owner) = (self.clone(), node.clone());
        node.spawn_task(async move {
            let result = owner
                .context
                .pool
                .call(sequencer, &request, get_timeout(active.id))
                .await;
            if let Err(RpcError {
                kind: ErrorKind::Unavailable,
                message,
            }) = result
            {
                active.complain(&owner, epoch, &message);
            }
            active.shared.lock().is_forwarding = false;
            active.change.notify_waiters();
        });
    }
}

/// Detects a dead, slow or censoring sequencer, and a withheld certificate.
struct Watchdog {
    epoch: u64,
    row_count: u64,
    epoch_start_ms: u64,
    /// When the epoch or the row count last changed.
    last_change_ms: u64,
    backoff_steps: u32,
}

impl Watchdog {
    fn new(lane: &Lane) -> Self {
        Self {
            epoch: lane.epoch,
            row_count: lane.row_count,
            epoch_start_ms: 0,
            last_change_ms: 0,
            backoff_steps: 0,
        }
    }

    /// Returns the reason to complain, if there is one.
    fn check_progress(
        &mut self,
        lane: &Lane,
        shared: &mut LaneState,
        now_ms: u64,
    ) -> Option<&'static str> {
        if lane.epoch != self.epoch {
            (self.epoch, self.epoch_start_ms, self.last_change_ms) = (lane.epoch, now_ms, now_ms);
            self.backoff_steps = (self.backoff_steps + 1).min(MAX_BACKOFF_STEPS);
        }
        if lane.row_count != self.row_count {
            (self.row_count, self.last_change_ms) = (lane.row_count, now_ms);
            self.backoff_steps = self.backoff_steps.saturating_sub(1);
        }
        let timeout = match shared.chunks.is_empty() {
            true => get_idle_timeout(lane.id),
            false => get_timeout(lane.id),
        };
        let timeout = timeout * (BACKOFF_DIVISOR + self.backoff_steps) / BACKOFF_DIVISOR;
        let is_overdue = |since_ms: u64| now_ms >= since_ms + timeout.as_millis() as u64;
        let chunk_ms = shared.chunks.values().map(|chunk| chunk.signed_at_ms).min();
        if chunk_ms.is_some_and(|since_ms| is_overdue(since_ms.max(self.last_change_ms))) {
            return Some("a signed chunk was not saved in time");
        }
        let batch_ms = shared.queue.find_waiting_since_ms()?;
        is_overdue(batch_ms.max(self.epoch_start_ms)).then_some("a batch was not saved in time")
    }
}

/// Runs until the lane has no work and no other user.
async fn run_lane(node: Arc<Node>, active: Arc<ActiveLane>, mut watchdog: Watchdog) {
    let mut sequencer = Sequencer::default();
    let (mut pruned_height, mut progress_ms) = (0, node.get_progress_ms());
    let mut advance_clock = |is_busy: bool| {
        let step_ms = node.get_progress_ms() - progress_ms;
        progress_ms += step_ms;
        let mut shared = active.shared.lock();
        shared.clock_ms += if is_busy {
            step_ms / BUSY_CLOCK_DIVISOR
        } else {
            step_ms
        };
        shared.clock_ms
    };
    loop {
        let change = active.change.notified();
        let (state, now_ms) = (
            node.get_state(),
            advance_clock(active.build_lock.try_lock().is_err()),
        );
        let mut wake_time = Instant::now() + IDLE_INTERVAL;
        match get_assigned_lane(&node, &state, active.table, active.id) {
            Ok(lane) => {
                let complaint = {
                    let mut shared = active.shared.lock();
                    if std::mem::replace(&mut pruned_height, state.header().height)
                        != state.header().height
                    {
                        shared.queue.prune(&state, active.table, now_ms);
                    }
                    shared.chunks.retain(|_, chunk| chunk.is_undecided(&lane));
                    watchdog.check_progress(&lane, &mut shared, now_ms)
                };
                let is_sequencer = lane.get_sequencer() == node.context.node;
                // A Byzantine sequencer would not resign.
                let is_silent = is_sequencer && node.context.misbehavior.get_mode().is_some();
                if let (Some(reason), false) = (complaint, is_silent) {
                    active.complain(&node, lane.epoch, reason);
                }
                if !is_sequencer {
                    active.forward_batches(&node, &state, &lane);
                } else if let Some(time) =
                    sequencer.propose_chunk(&node, &active, &state, &lane).await
                {
                    advance_clock(true);
                    wake_time = time;
                }
            }
            Err(_) => {
                *active.shared.lock() = LaneState {
                    clock_ms: now_ms,
                    ..LaneState::default()
                }
            }
        }
        {
            let (mut lanes, shared) = (node.lanes.lock(), active.shared.lock());
            // The two references are this task's and the map's.
            if Arc::strong_count(&active) == 2
                && shared.queue.is_empty()
                && shared.chunks.is_empty()
            {
                lanes.remove(&(active.table, active.id));
                return;
            }
        }
        let _ = tokio::time::timeout_at(wake_time, change).await;
    }
}
