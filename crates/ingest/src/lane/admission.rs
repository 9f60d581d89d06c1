//! Verifying submitted batches, and adding them to their lane's queue.

use std::{sync::Arc, time::Duration};

use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{Lane, LaneId};
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_rpc::{
    Misbehavior, RpcError,
    messages::ingest::{Batch, SubmitBatches},
};
use tallyhouse_runtime::{Consumer, Reservation};

use super::{
    ActiveLane, LaneState, activate_lane, estimate_digit_count, get_assigned_lane,
    queue::{Admission, BatchQueue, get_saved_tip, get_session_key},
    retractions::{Retractions, load_saved_retractions},
};
use crate::{
    batch::{ChunkCapacity, count_buffered_bytes, get_batch_rules, verify_batch},
    node::{Node, wait_until},
};

/// Checking this many values of a batch costs as much as committing to one.
const CHECKS_PER_COMMITMENT: usize = 32;

/// Lists batches in the lane's `verifying_digests` until it is dropped.
struct Verification {
    lane: Arc<ActiveLane>,
    digests: Vec<Digest>,
}

impl Drop for Verification {
    fn drop(&mut self) {
        let pending = &mut self.lane.shared.lock().verifying_digests;
        self.digests.iter().for_each(|x| _ = pending.remove(x));
        self.lane.change.notify_waiters();
    }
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
    // A resent or forwarded copy waits for the first one, so a busy node verifies each batch once.
    let check_unclaimed = || {
        let pending = &lane.shared.lock().verifying_digests;
        (!batches
            .iter()
            .any(|x| pending.contains(&x.info.content_digest)))
        .then_some(())
    };
    wait_until(&lane.change, Duration::MAX, check_unclaimed).await;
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
    if reserved.is_empty() {
        return Ok(());
    }
    let capacity = ChunkCapacity::for_chunk(&state, table, id, assigned_lane.row_count)?;
    let digests = Vec::from_iter(reserved.iter().map(|(_, batch)| batch.info.content_digest));
    lane.shared.lock().verifying_digests.extend(&digests);
    let (verification, owner) = (Verification { lane, digests }, node.clone());
    // A batch that lost its position in the queue of jobs whenever its call timed out would never be queued.
    let queue =
        async move { queue_batches(&owner, &verification.lane, state, capacity, reserved).await };
    node.run_detached(queue).await
}

async fn queue_batches(
    node: &Arc<Node>,
    lane: &ActiveLane,
    state: Arc<State>,
    capacity: ChunkCapacity,
    reserved: Vec<(Reservation, Batch)>,
) -> Result<(), RpcError> {
    let (table, id) = (lane.table, lane.id);
    let row_count = (reserved.iter()).map(|(_, batch)| batch.info.row_count as usize);
    let digit_count = estimate_digit_count(&state, table, row_count.sum());
    let job = node.observations.start_job(id);
    let unpacked_memory = node.executor.reserve_unpacked_rows(id, digit_count).await;
    let chain = node.context.chain.clone();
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
    node.observations.raise_build_time(id, job.finish());
    let mut state = node.get_state();
    let mut saved = None;
    // While `saved` is locked, the lane's task cannot pass a retraction that this check has not seen.
    if id.is_retraction() {
        let guard = load_saved_retractions(node, &state, &state.get_lane(table, id)?).await?;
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
    result
}
