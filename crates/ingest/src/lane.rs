//! A candidate's work on one lane: queueing batches, and watching the sequencer.

mod admission;
mod allocation;
mod certificate;
mod clock;
mod mutations;
mod precomputation;
mod probe;
mod queue;
mod replica;
mod retractions;
mod sequencer;
mod speed;
mod watchdog;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

pub(crate) use admission::handle_submission;
pub(crate) use allocation::{Allocations, handle_credit_request};
pub(crate) use clock::estimate_digit_count;
use parking_lot::Mutex;
pub(crate) use probe::handle_pending_check;
pub(crate) use replica::{CHUNK_LIFETIME_BLOCKS, handle_proposal};
pub(crate) use retractions::RetractionCache;
use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{Complaint, Lane, LaneId, Record, TableId};
use tallyhouse_primitives::{Digest, Level, NodeId};
use tallyhouse_rpc::{
    ErrorKind, RpcError, compute_link_time,
    messages::ingest::{ProposeChunk, SubmitBatches},
};
use tallyhouse_storage::BlockPrefix;
use tokio::{sync::Notify, time::Instant};
pub(crate) use watchdog::Observations;

use self::{
    clock::LaneClock,
    probe::{Probes, get_probe_timing},
    queue::BatchQueue,
    replica::SignedChunk,
    sequencer::Sequencer,
    watchdog::{Watchdog, is_bulk_lane},
};
use crate::{batch::ChunkCapacity, node::Node};

/// Short, so that complaints about different moments do not add up to a rotation.
const COMPLAINT_LIFETIME_BLOCKS: u64 = 12;
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(1);
/// Before it forwards more than this, a candidate asks whether the sequencer has the batches.
const MAX_UNCONDITIONAL_FORWARD_BYTES: usize = 64 << 10;
/// The longest sleep of a lane's task.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// For this long after a streamed chunk, a lack of further ones counts as a stall. Otherwise the
/// candidates learn of waiting batches only when a writer resends them.
const STREAM_WATCH_TIME: Duration = Duration::from_secs(10);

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
    /// Locked while it grows.
    block_prefix: Arc<tokio::sync::Mutex<BlockPrefix>>,
    shared: Mutex<LaneState>,
}

#[derive(Default)]
struct LaneState {
    /// The clock of the lane's timeouts: see [`LaneClock`].
    clock_ms: u64,
    queue: BatchQueue,
    /// The chunks that this node has signed and that may still be saved, by digest.
    chunks: BTreeMap<Digest, Arc<SignedChunk>>,
    /// The chunks of this sequencer whose certificate was complete only after they had expired.
    expired_chunks: BTreeSet<Digest>,
    /// The replicas that failed to sign a chunk, from the earliest failure to the latest.
    failed_replicas: Vec<NodeId>,
    /// The last complaint's epoch and time.
    complaint: Option<(u64, Instant)>,
    /// The epoch whose sequencer is being sent batches.
    forwarding_epoch: Option<u64>,
    /// The content digests of the submitted batches that are not verified yet.
    verifying_digests: BTreeSet<Digest>,
    probes: Probes,
    /// When a streaming lane's latest proposal arrived, for [`STREAM_WATCH_TIME`], with its epoch.
    latest_proposal: Option<(Instant, u64)>,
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

/// Returns the rows of `proposal`, and whether they complete a block.
fn count_chunk_rows(state: &State, proposal: &ProposeChunk) -> (usize, bool) {
    let row_counts = (proposal.batches.iter()).map(|batch| batch.info.count_lane_rows() as usize);
    let row_count: usize = row_counts.sum();
    let block_rows = state.genesis().geometry().row_capacity(Level::Block);
    let offset = (proposal.first_row % block_rows as u64) as usize;
    (row_count, offset + row_count >= block_rows)
}

fn activate_lane(node: &Arc<Node>, lane: &Lane) -> Arc<ActiveLane> {
    let start_lane = || {
        let active = Arc::new(ActiveLane {
            table: lane.table,
            id: lane.id,
            change: Notify::new(),
            build_lock: tokio::sync::Mutex::new(()),
            block_prefix: Arc::default(),
            shared: Mutex::default(),
        });
        node.spawn_task(run_lane(
            node.clone(),
            active.clone(),
            Watchdog::new(lane),
            LaneClock::new(node, lane),
        ));
        active
    };
    node.lanes
        .lock()
        .entry((lane.table, lane.id))
        .or_insert_with(start_lane)
        .clone()
}

/// Sends the rows of `request` to `sequencer`, unless they are large and it has them already.
async fn forward_request(
    node: &Node,
    sequencer: NodeId,
    request: &SubmitBatches,
) -> Result<(), RpcError> {
    let (pool, timeout) = (&node.context.pool, get_proposal_timeout(request.lane));
    let byte_count = request.batches.iter().map(|batch| batch.rows.len()).sum();
    if byte_count > MAX_UNCONDITIONAL_FORWARD_BYTES {
        let mut empty_request = request.clone();
        (empty_request.batches.iter_mut()).for_each(|batch| batch.rows.clear());
        match pool.call(sequencer, &empty_request, timeout).await {
            Err(error) if error.kind != ErrorKind::Unavailable => {}
            result => return result,
        }
    }
    pool.call(sequencer, request, timeout + compute_link_time(byte_count))
        .await
}

impl ActiveLane {
    fn is_building(&self) -> bool {
        self.build_lock.try_lock().is_err()
    }

    /// Votes to end `epoch`. The sequencer's own vote ends it at once. For `skipped_count`, see [`Complaint`].
    fn complain(&self, node: &Node, epoch: u64, skipped_count: u8, reason: &str) {
        let mut shared = self.shared.lock();
        if shared.complaint.is_some_and(|(last_epoch, time)| {
            last_epoch > epoch || last_epoch == epoch && time.elapsed() < COMPLAINT_INTERVAL
        }) {
            return;
        }
        shared.complaint = Some((epoch, Instant::now()));
        let (table, lane) = (self.table, self.id);
        tracing::info!(node = %node.context.node, %table, %lane, epoch, skipped_count, reason, "voting to replace the sequencer");
        node.metrics.complaints.inc();
        let expires_at_height = node.get_state().header().height + COMPLAINT_LIFETIME_BLOCKS;
        node.submit_vote(
            Record::Complaint,
            Complaint {
                table,
                lane,
                epoch,
                skipped_count,
                expires_at_height,
            },
        );
    }

    /// Sends waiting batches to the sequencer, so that a writer cannot frame it as a censor.
    fn forward_batches(self: &Arc<Self>, node: &Arc<Node>, state: &State, lane: &Lane) {
        let mut shared = self.shared.lock();
        let (Ok(capacity), false) = (
            ChunkCapacity::new(state, self.table),
            shared.forwarding_epoch == Some(lane.epoch),
        ) else {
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
        shared.forwarding_epoch = Some(lane.epoch);
        let (sequencer, epoch) = (lane.get_sequencer(), lane.epoch);
        let (active, owner, lane) = (self.clone(), node.clone(), lane.clone());
        node.spawn_task(async move {
            let start = Instant::now();
            let result = forward_request(&owner, sequencer, &request).await;
            if result.is_err() {
                active.shared.lock().queue.record_forwarding_failure();
            }
            // A late error may mean only that the sequencer is busy.
            if let Err(error) = result
                && error.kind == ErrorKind::Unavailable
                && start.elapsed() < COMPLAINT_INTERVAL
            {
                let skipped_count = active.count_silent_successors(&owner, &lane).await;
                active.complain(&owner, epoch, skipped_count, &error.message);
            }
            (active.shared.lock().forwarding_epoch).take_if(|current| *current == epoch);
            active.change.notify_waiters();
        });
    }
}

/// Runs until the lane has no work and no other user.
async fn run_lane(
    node: Arc<Node>,
    active: Arc<ActiveLane>,
    mut watchdog: Watchdog,
    mut clock: LaneClock,
) {
    let mut sequencer = Sequencer::default();
    let mut pruned_height = 0;
    loop {
        let change = active.change.notified();
        let state = node.get_state();
        let mut wake_time = Instant::now() + IDLE_INTERVAL;
        match get_assigned_lane(&node, &state, active.table, active.id) {
            Ok(lane) => {
                clock.record_sequencer_load(&node, &state, &lane);
                let (complaint, stall_ms, latest_proposal) = {
                    let mut shared = active.shared.lock();
                    clock.advance_time(&node, &lane, &mut shared, active.is_building());
                    let now_ms = shared.clock_ms;
                    let is_new_block = std::mem::replace(&mut pruned_height, state.header().height)
                        != state.header().height;
                    if is_new_block {
                        shared
                            .queue
                            .prune(&state, &lane, now_ms, node.get_progress_ms());
                    }
                    shared.chunks.retain(|_, chunk| chunk.is_undecided(&lane));
                    let mut batches = shared.chunks.values().flat_map(|x| &x.header.batches);
                    let timestamp_ms = state.header().timestamp_ms;
                    let is_void = is_new_block
                        && batches.any(|x| {
                            state
                                .check_preconditions(active.table, x, timestamp_ms)
                                .is_err()
                        });
                    let complaint = (watchdog.check_progress(&node, &lane, &mut shared))
                        .or(is_void.then_some("a batch of a signed chunk has become void"));
                    (shared.latest_proposal).take_if(|(x, _)| x.elapsed() >= STREAM_WATCH_TIME);
                    let stall_ms = watchdog.get_stall_ms(&mut shared);
                    (complaint, stall_ms, shared.latest_proposal)
                };
                let is_queue_valid = active.remove_conflicts(&node, &state, &lane);
                let is_sequencer = lane.get_sequencer() == node.context.node;
                // A Byzantine sequencer would not resign.
                let is_silent = is_sequencer && node.context.misbehavior.get_mode().is_some();
                if let (Some(reason), false) = (complaint, is_silent) {
                    active.complain(&node, lane.epoch, 0, reason);
                }
                if !is_sequencer {
                    active.forward_batches(&node, &state, &lane);
                    let interval_ms = get_probe_timing(lane.id).interval.as_millis() as u64;
                    // A stream's batch reaches this node only if it is late already.
                    let is_watched = match is_bulk_lane(lane.id) {
                        true => stall_ms.is_some_and(|x| x + clock.get_stopped_ms() >= interval_ms),
                        false => stall_ms.is_some() || latest_proposal.is_some(),
                    };
                    let contact = latest_proposal.filter(|(_, epoch)| *epoch == lane.epoch);
                    if is_watched
                        && let Some(time) =
                            active.probe_sequencer(&node, &lane, contact.map(|(time, _)| time))
                    {
                        wake_time = wake_time.min(time);
                    }
                } else if is_queue_valid
                    && let Some(time) = sequencer.propose_chunk(&node, &active, &state, &lane).await
                {
                    clock.advance_time(&node, &lane, &mut active.shared.lock(), true);
                    wake_time = time;
                }
            }
            Err(_) => {
                let mut shared = active.shared.lock();
                *shared = LaneState {
                    clock_ms: shared.clock_ms,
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
                && shared.latest_proposal.is_none()
            {
                lanes.remove(&(active.table, active.id));
                return;
            }
        }
        let _ = tokio::time::timeout_at(wake_time, change).await;
    }
}
