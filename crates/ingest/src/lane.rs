//! A candidate's work on one lane: queueing batches, and watching the sequencer.

mod allocation;
mod certificate;
mod clock;
mod mutations;
mod precomputation;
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

pub(crate) use allocation::{Allocations, handle_credit_request};
pub(crate) use clock::estimate_digit_count;
use parking_lot::Mutex;
pub(crate) use replica::{CHUNK_LIFETIME_BLOCKS, handle_proposal};
pub(crate) use retractions::RetractionCache;
use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{Complaint, Lane, LaneId, Record, TableId};
use tallyhouse_primitives::{Digest, Level, NodeId};
use tallyhouse_rpc::{
    ErrorKind, Misbehavior, RpcError, compute_link_time,
    messages::ingest::{CheckPendingChunk, ProposeChunk, SubmitBatches},
};
use tallyhouse_runtime::{Consumer, Reservation};
use tallyhouse_storage::BlockPrefix;
use tokio::{sync::Notify, time::Instant};
pub(crate) use watchdog::Observations;

use self::{
    clock::LaneClock,
    queue::{Admission, BatchQueue, get_saved_tip, get_session_key},
    replica::SignedChunk,
    retractions::{Retractions, load_saved_retractions},
    sequencer::Sequencer,
    watchdog::{Watchdog, check_responsive},
};
use crate::{
    batch::{ChunkCapacity, count_buffered_bytes, get_batch_rules, verify_batch},
    node::Node,
};

/// Short, so that complaints about different moments do not add up to a rotation.
const COMPLAINT_LIFETIME_BLOCKS: u64 = 12;
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(1);
/// Before it forwards more than this, a candidate asks whether the sequencer has the batches.
const MAX_UNCONDITIONAL_FORWARD_BYTES: usize = 64 << 10;
/// The longest sleep of a lane's task.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// A lane that has stalled for this long probes its sequencer, and repeats that at this interval.
const PROBE_INTERVAL_MS: u64 = 350;
/// For this long after a streamed chunk, a lack of further ones counts as a stall. Otherwise the
/// candidates learn of waiting batches only when a writer resends them.
const STREAM_WATCH_MS: u64 = 10_000;
const PENDING_CHECK_TIMEOUT: Duration = Duration::from_secs(2);
/// Checking this many values of a batch costs as much as committing to one.
const CHECKS_PER_COMMITMENT: usize = 32;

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
    /// The epoch of the latest probe, and the earliest progress time of the next one in that epoch,
    /// which is `u64::MAX` during a probe.
    next_probe: (u64, u64),
    /// The progress time at which a streaming lane's latest proposal arrived, for [`STREAM_WATCH_MS`].
    proposed_at_ms: Option<u64>,
    /// The epoch whose sequencer reported a pending chunk at its latest probe.
    working_epoch: Option<u64>,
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

fn get_queue_consumer(lane: LaneId) -> Consumer {
    match lane {
        LaneId::Bulk(_) => Consumer::BulkIngest,
        _ => Consumer::StreamIngest,
    }
}

/// Reserves the memory of a queued batch. A sequencer whose memory holds only batches that wait for
/// other sequencers drops them, since those nodes may be waiting for this one in the same way.
fn reserve_queue_memory(
    node: &Node,
    state: &State,
    lane: &Lane,
    byte_count: usize,
) -> Result<Reservation, RpcError> {
    let consumer = get_queue_consumer(lane.id);
    let is_sequencer = |lane: &Lane| lane.get_sequencer() == node.context.node;
    let result = node.reserve_memory(consumer, byte_count);
    if result.is_ok() || !is_sequencer(lane) {
        return result;
    }
    let mut lanes = Vec::from_iter(node.lanes.lock().values().cloned());
    lanes.retain(|x| get_queue_consumer(x.id) == consumer && !x.shared.lock().queue.is_empty());
    if (lanes.iter()).any(|x| {
        state
            .get_lane(x.table, x.id)
            .as_ref()
            .is_ok_and(is_sequencer)
    }) {
        return result;
    }
    lanes.iter().fold(result, |result, active| {
        result.or_else(|_| {
            active.shared.lock().queue = BatchQueue::default();
            node.reserve_memory(consumer, byte_count)
        })
    })
}

pub(crate) async fn handle_submission(
    node: Arc<Node>,
    forwarder: Option<NodeId>,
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
    let (assigned_lane, lane) = (&lane, activate_lane(&node, &lane));
    batches.retain(|batch| {
        let key = get_session_key(batch);
        let saved = get_saved_tip(&state, table, key);
        let queue = &mut lane.shared.lock().queue;
        // Candidates forward their batches in every epoch, also after the writer has exited.
        if forwarder.is_none() {
            queue.renew_session(key, node.get_progress_ms());
        }
        batch.info.sequence >= queue.get_tip(key, saved).next_sequence
    });
    let mut reserved = Vec::new();
    for batch in batches {
        reserved.push((
            reserve_queue_memory(&node, &state, assigned_lane, count_buffered_bytes(&batch))?,
            batch,
        ));
    }
    let row_count = (reserved.iter()).map(|(_, batch)| batch.info.row_count as usize);
    let digit_count = clock::estimate_digit_count(&state, table, row_count.sum());
    let start = Instant::now();
    let unpacked_memory = node.executor.reserve_unpacked_rows(id, digit_count).await;
    let chain = node.context.chain.clone();
    let capacity = ChunkCapacity::for_chunk(&state, table, id, assigned_lane.row_count)?;
    let verify_batches = move || {
        let _unpacked_memory = unpacked_memory;
        Vec::from_iter(reserved.into_iter().map(|(permit, batch)| {
            capacity.check_header_size(&batch.info)?;
            let retractions = Retractions::from_batch(
                &state,
                table,
                &batch.info,
                &verify_batch(&chain, &state, table, id, &batch)?,
            )?;
            Ok((
                Admission {
                    _permit: permit,
                    rules: get_batch_rules(&state, table),
                    retractions,
                },
                batch,
            ))
        }))
    };
    let verified = node
        .executor
        .run_compute(id, digit_count / CHECKS_PER_COMMITMENT, verify_batches)
        .await;
    node.observations.raise_build_time(id, start.elapsed());
    let mut state = node.get_state();
    let mut saved = None;
    // While `saved` is locked, the lane's task cannot pass a retraction that this check has not seen.
    if id.is_retraction() {
        let guard = load_saved_retractions(&node, &state, &state.get_lane(table, id)?).await?;
        (state, saved) = (node.get_state(), Some(guard));
    }
    // A forwarded request mixes writers, so one bad batch must not keep the others out.
    let mut result = Ok(());
    for entry in verified {
        result = result.and(entry.and_then(|(admission, batch): (Admission, _)| {
            let tip = get_saved_tip(&state, table, get_session_key(&batch));
            if let Some(saved) = saved
                .as_ref()
                .filter(|_| batch.info.sequence >= tip.next_sequence)
            {
                admission.retractions.check_disjoint(&saved.ids)?;
                state.check_key_version(table, &batch.info)?;
            }
            let LaneState {
                queue, clock_ms, ..
            } = &mut *lane.shared.lock();
            queue.insert_batch(batch, admission, tip, *clock_ms, node.get_progress_ms())
        }));
    }
    drop(saved);
    lane.change.notify_waiters();
    result
}

pub(crate) async fn handle_pending_check(
    node: Arc<Node>,
    _: Option<NodeId>,
    CheckPendingChunk { table, lane }: CheckPendingChunk,
) -> Result<bool, RpcError> {
    let active = node.lanes.lock().get(&(table, lane)).cloned();
    Ok(
        active
            .is_some_and(|active| active.is_building() || !active.shared.lock().chunks.is_empty()),
    )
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
        let (active, owner) = (self.clone(), node.clone());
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
                active.complain(&owner, epoch, &error.message);
            }
            (active.shared.lock().forwarding_epoch).take_if(|current| *current == epoch);
            active.change.notify_waiters();
        });
    }

    /// Complains if the sequencer is down or partitioned. With `has_build_allowance`, also asks
    /// whether it works on a chunk.
    fn probe_sequencer(self: &Arc<Self>, node: &Arc<Node>, lane: &Lane, has_build_allowance: bool) {
        let mut shared = self.shared.lock();
        if (lane.epoch, node.get_progress_ms()) < shared.next_probe {
            return;
        }
        shared.next_probe = (lane.epoch, u64::MAX);
        let (sequencer, epoch) = (lane.get_sequencer(), lane.epoch);
        let (active, owner) = (self.clone(), node.clone());
        node.spawn_task(async move {
            if let Err(error) = check_responsive(&owner, sequencer).await {
                active.complain(&owner, epoch, &error.message);
            } else if has_build_allowance {
                let (table, lane) = (active.table, active.id);
                let (pool, request) = (&owner.context.pool, CheckPendingChunk { table, lane });
                if let Ok(is_pending) = pool.call(sequencer, &request, PENDING_CHECK_TIMEOUT).await
                {
                    active.shared.lock().working_epoch = is_pending.then_some(epoch);
                }
            }
            let (probed_epoch, probe_at_ms) = &mut active.shared.lock().next_probe;
            if *probed_epoch == epoch {
                *probe_at_ms = owner.get_progress_ms() + PROBE_INTERVAL_MS;
            }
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
                let (complaint, stall_ms, silence_ms) = {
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
                    let is_fenced = is_new_block
                        && batches.any(|x| state.check_fence(active.table, x).is_err());
                    let complaint = (watchdog.check_progress(&node, &lane, &mut shared))
                        .or(is_fenced.then_some("a writer has voided a batch of a signed chunk"));
                    let progress_ms = node.get_progress_ms();
                    (shared.proposed_at_ms).take_if(|x| *x + STREAM_WATCH_MS <= progress_ms);
                    let silence_ms = progress_ms - shared.proposed_at_ms.unwrap_or(progress_ms);
                    (complaint, watchdog.get_stall_ms(&mut shared), silence_ms)
                };
                let is_queue_valid = active.remove_conflicts(&node, &state, &lane);
                let is_sequencer = lane.get_sequencer() == node.context.node;
                // A Byzantine sequencer would not resign.
                let is_silent = is_sequencer && node.context.misbehavior.get_mode().is_some();
                if let (Some(reason), false) = (complaint, is_silent) {
                    active.complain(&node, lane.epoch, reason);
                }
                if !is_sequencer {
                    active.forward_batches(&node, &state, &lane);
                    let is_stalled = stall_ms + clock.get_stopped_ms() >= PROBE_INTERVAL_MS;
                    if is_stalled || silence_ms >= PROBE_INTERVAL_MS {
                        let has_build_allowance = is_stalled && clock.has_build_allowance(&lane);
                        active.probe_sequencer(&node, &lane, has_build_allowance);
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
                && shared.proposed_at_ms.is_none()
            {
                lanes.remove(&(active.table, active.id));
                return;
            }
        }
        let _ = tokio::time::timeout_at(wake_time, change).await;
    }
}
