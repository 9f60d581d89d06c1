//! Finding dead, paused and partitioned nodes, however long their work takes. See `journal/flow-control.md`.

use std::{future::pending, pin::pin, sync::Arc, time::Duration};

use futures::{StreamExt, future::join, stream::FuturesOrdered};
use tallyhouse_ledger_types::{Lane, LaneId};
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::{
    ErrorKind, RpcError, messages::ingest::CheckPendingChunk, run_with_transfer_timeout,
};
use tokio::time::{Instant, timeout};

use super::{ActiveLane, watchdog::is_bulk_lane};
use crate::node::{Node, wait_until};

/// Assumed until a round trip is measured.
const DEFAULT_ROUND_TRIP: Duration = Duration::from_millis(100);
/// Bounds the time that a peer gains by answering slowly.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(500);
/// A load fills the links on which probes travel. A bulk lane gives this much more to a peer that has
/// proposed its chunk or answered within [`CONTACT_LIFETIME`], unless that has just failed a probe.
const BULK_QUEUE_TIME: Duration = Duration::from_millis(1_500);
const CONTACT_LIFETIME: Duration = Duration::from_secs(10);
/// The limit on a probe while no block arrives, or while the peer's requests do.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct ProbeTiming {
    /// A sequencer is probed after this long without a proposal, a saved chunk or an answer.
    pub interval: Duration,
    /// A probe also gets three round trips, since a new connection takes two.
    min_timeout: Duration,
    /// It fails only after this many blocks too, so its timeout grows when the whole network is slow.
    block_count: u64,
}

/// A new epoch of a bulk lane discards seconds of work, and nobody waits for a single batch of a load.
pub(super) fn get_probe_timing(lane: LaneId) -> ProbeTiming {
    let (interval_ms, timeout_ms, block_count) = match is_bulk_lane(lane) {
        true => (400, 550, 3),
        false => (250, 300, 2),
    };
    ProbeTiming {
        interval: Duration::from_millis(interval_ms),
        min_timeout: Duration::from_millis(timeout_ms),
        block_count,
    }
}

/// The probes of one epoch's sequencer.
#[derive(Default)]
pub(super) struct Probes {
    epoch: u64,
    is_running: bool,
    finished_at: Option<Instant>,
    /// Whether the sequencer has reported a pending chunk since the lane last grew.
    pub is_working: bool,
    /// The longest recent time in which it answered. It falls by an eighth with each faster answer.
    answer_time: Duration,
}

impl Probes {
    pub fn record_epoch(&mut self, epoch: u64) {
        if epoch > self.epoch {
            *self = Self {
                epoch,
                ..Self::default()
            };
        }
    }
}

pub(crate) async fn handle_pending_check(
    node: Arc<Node>,
    _: Option<NodeId>,
    CheckPendingChunk { table, lane }: CheckPendingChunk,
) -> Result<bool, RpcError> {
    node.context.chain.get_fresh()?;
    let active = node.lanes.lock().get(&(table, lane)).cloned();
    Ok(active.is_some_and(|active| {
        let shared = active.shared.lock();
        active.is_building() || !shared.chunks.is_empty() || !shared.verifying_digests.is_empty()
    }))
}

impl ActiveLane {
    /// `answer_time` is that of a busy peer's earlier probes.
    fn compute_probe_timeout(&self, node: &Node, peer: NodeId, answer_time: Duration) -> Duration {
        let round_trip = (node.context.pool.get_round_trip(peer)).unwrap_or(DEFAULT_ROUND_TRIP);
        let lane = node.get_state().get_lane(self.table, self.id);
        let has_proposed = lane.is_ok_and(|lane| lane.get_sequencer() == peer)
            && !self.shared.lock().chunks.is_empty();
        let has_answered = (Instant::now().checked_sub(CONTACT_LIFETIME))
            .is_some_and(|time| node.context.pool.has_responded_since(peer, time));
        let may_queue = is_bulk_lane(self.id)
            && (has_proposed || has_answered)
            && !node.observations.silent_peers.contains(peer);
        get_probe_timing(self.id).min_timeout
            + 3 * round_trip.max(answer_time).min(MAX_ROUND_TRIP)
            + BULK_QUEUE_TIME * u32::from(may_queue)
    }

    /// Returns whether `peer` has a pending chunk. Fails if it is down or behind the chain.
    async fn send_probe(&self, node: &Node, peer: NodeId) -> Result<bool, RpcError> {
        let (table, lane) = (self.table, self.id);
        let request = CheckPendingChunk { table, lane };
        match node.context.pool.call(peer, &request, CALL_TIMEOUT).await {
            Err(error) if error.kind != ErrorKind::Unavailable => Ok(false),
            result => result,
        }
    }

    /// As [`Self::send_probe`]. It also fails if `peer` stays silent while this node sees new blocks.
    pub(super) async fn check_responsive(
        &self,
        node: &Node,
        peer: NodeId,
        answer_time: Duration,
    ) -> Result<bool, RpcError> {
        let get_height = || node.context.chain.get_latest().height();
        let end_height = get_height() + get_probe_timing(self.id).block_count;
        let min_timeout = self.compute_probe_timeout(node, peer, answer_time);
        let expiry = async {
            // The response shares the peer's uplink with the requests that it is sending.
            let get_receive_time = || node.context.router.get_receive_time(peer);
            run_with_transfer_timeout(min_timeout, get_receive_time, pending::<()>()).await;
            let check_height = || (get_height() >= end_height).then_some(());
            wait_until(&node.block_arrival, Duration::MAX, check_height).await
        };
        let result = tokio::select! {
            biased;
            result = self.send_probe(node, peer) => result,
            _ = expiry => Err(RpcError::unavailable(format!(
                "node {peer} did not answer a probe within {min_timeout:?}"
            ))),
        };
        (node.observations.silent_peers).set_suspected(peer, result.is_err());
        result
    }

    /// Returns how many of a streaming lane's next `f` sequencers in a row miss half of a probe's
    /// timeout. Skipping a correct one costs nothing.
    pub(super) async fn count_silent_successors(&self, node: &Node, lane: &Lane) -> u8 {
        let max_count = node.context.chain.get_membership().max_faulty_clusters();
        let distances = 1..=max_count as u64 * u64::from(!is_bulk_lane(self.id));
        let successors = distances.map(|distance| lane.get_later_sequencer(distance));
        let probes = successors.take_while(|x| *x != node.context.node);
        let mut results = FuturesOrdered::from_iter(probes.map(|peer| {
            let limit = self.compute_probe_timeout(node, peer, Duration::ZERO) / 2;
            timeout(limit, self.send_probe(node, peer))
        }));
        let mut silent_count = 0_u8;
        while let Some(Err(_) | Ok(Err(_))) = results.next().await {
            silent_count = silent_count.saturating_add(1);
        }
        silent_count
    }

    /// Starts a probe of the sequencer if one is due, and complains if that fails. Returns when the
    /// next one is due, unless one is running.
    pub(super) fn probe_sequencer(
        self: &Arc<Self>,
        node: &Arc<Node>,
        lane: &Lane,
        contact_time: Option<Instant>,
    ) -> Option<Instant> {
        let (probes, start) = (&mut self.shared.lock().probes, Instant::now());
        // The first probe of an epoch measures the round trip, on which later timeouts depend.
        let latest_time = probes.finished_at.max(probes.finished_at.and(contact_time));
        let due_time = latest_time.map_or(start, |x| x + get_probe_timing(self.id).interval);
        if probes.is_running || start < due_time {
            return Some(due_time).filter(|_| !probes.is_running);
        }
        probes.is_running = true;
        let (active, owner, lane) = (self.clone(), node.clone(), lane.clone());
        let (sequencer, answer_time) = (lane.get_sequencer(), probes.answer_time);
        node.spawn_task(async move {
            let mut check = pin!(active.check_responsive(&owner, sequencer, answer_time));
            let first_wait = active.compute_probe_timeout(&owner, sequencer, answer_time) / 2;
            let count_skipped = active.count_silent_successors(&owner, &lane);
            let (result, elapsed, skipped_count) = match timeout(first_wait, &mut check).await {
                Ok(Ok(is_working)) => (Ok(is_working), start.elapsed(), 0),
                Ok(failure) => (failure, start.elapsed(), count_skipped.await),
                Err(_) => {
                    let timed_check = async { (check.await, start.elapsed()) };
                    let ((result, elapsed), count) = join(timed_check, count_skipped).await;
                    (result, elapsed, count)
                }
            };
            if let Err(error) = &result {
                active.complain(&owner, lane.epoch, skipped_count, &error.message);
            }
            let probes = &mut active.shared.lock().probes;
            if probes.epoch == lane.epoch {
                (probes.is_running, probes.finished_at) = (false, Some(Instant::now()));
                if let Ok(is_working) = result {
                    probes.is_working = is_working;
                    probes.answer_time = elapsed.max(answer_time * 7 / 8);
                }
            }
            active.change.notify_waiters();
        });
        None
    }
}
