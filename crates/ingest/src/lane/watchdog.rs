//! Deciding when a sequencer that answers probes has failed. See `journal/write-recovery.md`.
//!
//! A rotation discards the lane's unsaved chunks, so on saturated machines it only adds work. The
//! timeouts therefore grow with the time that this node itself needs for a chunk, and probes find
//! dead and partitioned nodes independently of them.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tallyhouse_ledger_types::{Lane, LaneId};
use tallyhouse_primitives::{Level, NodeId};
use tokio::time::Instant;

use super::{LaneState, sequencer::MAX_STREAM_PIPELINE_DEPTH, speed::Speeds};
use crate::node::Node;

/// Each epoch without a saved chunk adds this share to the timeout, up to the limit below, so
/// that an overloaded lane stops rotating.
const BACKOFF_DIVISOR: u32 = 4;
const MAX_BACKOFF_STEPS: u32 = 12;
/// Timeouts grow by this multiple of the node's recent time to build a chunk.
const BUILD_TIME_FACTOR: u32 = 4;
const MAX_BUILD_TIME: Duration = Duration::from_secs(14);
/// The sequencer's own complaint ends an epoch alone, although the delay may be its replicas'.
const RESIGNATION_FACTOR: u32 = 8;
const SUSPICION_LIFETIME: Duration = Duration::from_secs(60);

/// The times in which an honest sequencer on an idle machine is expected to act.
struct Timeouts {
    /// To get a chunk saved that this node has signed.
    signed_chunk: Duration,
    /// To get a batch saved while other chunks are undecided.
    queued_batch: Duration,
    /// To propose a batch while no chunk is undecided.
    first_batch: Duration,
}

const STREAM_TIMEOUTS: Timeouts = Timeouts {
    signed_chunk: Duration::from_secs(2),
    queued_batch: Duration::from_secs(2),
    first_batch: Duration::from_secs(2),
};

/// Loads keep their latency under 8 s. `signed_chunk` can be shorter, because the sequencer has a
/// certificate once the `f + 1` replicas that could replace it have signed.
const BULK_TIMEOUTS: Timeouts = Timeouts {
    signed_chunk: Duration::from_secs(4),
    queued_batch: Duration::from_secs(60),
    first_batch: Duration::from_secs(8),
};

/// For a sequencer that another bulk lane has just replaced. A load uses one lane per segment.
const SUSPECT_TIMEOUTS: Timeouts = Timeouts {
    signed_chunk: Duration::from_secs(1),
    first_batch: Duration::from_secs(1),
    ..BULK_TIMEOUTS
};

/// What all lanes of a node have recently seen of its speed and of its peers.
#[derive(Default)]
pub(crate) struct Observations {
    /// Indexed by whether the lane is a bulk lane.
    build_times: Mutex<[Duration; 2]>,
    /// Likewise, the start of each job that is queued or running.
    job_starts: Mutex<[Vec<Instant>; 2]>,
    pub silent_peers: Suspects,
    replaced_sequencers: Suspects,
    pub(super) speeds: Speeds,
}

/// Counts toward [`Observations::is_saturated`] until it is dropped.
pub(super) struct Job<'a> {
    observations: &'a Observations,
    lane: LaneId,
    start: Instant,
}

impl Job<'_> {
    pub fn finish(self) -> Duration {
        self.start.elapsed()
    }
}

impl Drop for Job<'_> {
    fn drop(&mut self) {
        let starts = &mut self.observations.job_starts.lock()[usize::from(is_bulk_lane(self.lane))];
        if let Ok(index) = starts.binary_search(&self.start) {
            starts.remove(index);
        }
    }
}

/// Nodes that leave the set after [`SUSPICION_LIFETIME`], even if they are inserted again.
#[derive(Default)]
pub(crate) struct Suspects(Mutex<BTreeMap<NodeId, Instant>>);

impl Suspects {
    pub fn contains(&self, node: NodeId) -> bool {
        (self.0.lock().get(&node)).is_some_and(|time| time.elapsed() < SUSPICION_LIFETIME)
    }

    pub fn set_suspected(&self, node: NodeId, is_suspected: bool) {
        if !is_suspected {
            self.0.lock().remove(&node);
        } else if !self.contains(node) {
            self.0.lock().insert(node, Instant::now());
        }
    }
}

pub(super) fn is_bulk_lane(lane: LaneId) -> bool {
    matches!(lane, LaneId::Bulk(_))
}

impl Observations {
    pub(super) fn start_job(&self, lane: LaneId) -> Job<'_> {
        let (starts, start) = (&mut self.job_starts.lock(), Instant::now());
        starts[usize::from(is_bulk_lane(lane))].push(start);
        Job {
            observations: self,
            lane,
            start,
        }
    }

    /// Returns whether a job on the threads of `lane` has outlasted the lane's timeout. Its sequencer
    /// signs other lanes' chunks too, so it is probably as busy.
    pub fn is_saturated(&self, lane: LaneId) -> bool {
        let is_bulk = is_bulk_lane(lane);
        let timeout = [STREAM_TIMEOUTS, BULK_TIMEOUTS][usize::from(is_bulk)].signed_chunk;
        (self.job_starts.lock()[usize::from(is_bulk)].first())
            .is_some_and(|x| x.elapsed() > timeout)
    }

    pub fn get_build_time(&self, lane: LaneId) -> Duration {
        self.build_times.lock()[usize::from(is_bulk_lane(lane))]
    }

    /// The estimate rises at once, and falls by an eighth with each faster chunk.
    pub fn record_build_time(&self, lane: LaneId, duration: Duration) {
        let estimate = &mut self.build_times.lock()[usize::from(is_bulk_lane(lane))];
        *estimate = duration.clamp(*estimate * 7 / 8, MAX_BUILD_TIME);
    }

    /// Records the time of a step that takes less than a whole chunk.
    pub fn raise_build_time(&self, lane: LaneId, duration: Duration) {
        let estimate = &mut self.build_times.lock()[usize::from(is_bulk_lane(lane))];
        *estimate = duration.clamp(*estimate, MAX_BUILD_TIME);
    }
}

/// Detects a slow or censoring sequencer, and a withheld certificate.
pub(super) struct Watchdog {
    epoch: u64,
    sequencer: NodeId,
    position: u64,
    epoch_start_ms: u64,
    /// When the epoch or the lane's position last changed.
    last_change_ms: u64,
    backoff_steps: u32,
}

impl Watchdog {
    pub fn new(lane: &Lane) -> Self {
        Self {
            epoch: lane.epoch,
            sequencer: lane.get_sequencer(),
            position: lane.get_position(),
            epoch_start_ms: 0,
            last_change_ms: 0,
            backoff_steps: 0,
        }
    }

    fn record_changes(&mut self, node: &Node, lane: &Lane, shared: &mut LaneState) {
        let (now_ms, sequencer) = (shared.clock_ms, self.sequencer);
        let set_suspected = |is_suspected| {
            if is_bulk_lane(lane.id) {
                node.observations
                    .replaced_sequencers
                    .set_suspected(sequencer, is_suspected);
            }
        };
        if lane.epoch != self.epoch {
            if shared
                .complaint
                .is_some_and(|(epoch, _)| epoch == self.epoch)
            {
                set_suspected(true);
            }
            (self.epoch, self.sequencer) = (lane.epoch, lane.get_sequencer());
            (self.epoch_start_ms, self.last_change_ms) = (now_ms, now_ms);
            shared.queue.reset_turns();
            self.backoff_steps = (self.backoff_steps + 1).min(MAX_BACKOFF_STEPS);
        }
        if lane.get_position() != self.position {
            set_suspected(false);
            let block_bits = node.context.genesis.geometry().row_bits(Level::Block);
            let block_count =
                (lane.get_position() >> block_bits).saturating_sub(self.position >> block_bits);
            if !is_bulk_lane(lane.id) && block_count > 0 {
                shared
                    .queue
                    .record_completed_blocks(block_count as usize, now_ms);
            }
            (self.position, self.last_change_ms) = (lane.get_position(), now_ms);
            self.backoff_steps = self.backoff_steps.saturating_sub(1);
        }
    }

    /// Returns the reason to complain, if there is one.
    pub fn check_progress(
        &mut self,
        node: &Node,
        lane: &Lane,
        shared: &mut LaneState,
    ) -> Option<&'static str> {
        self.record_changes(node, lane, shared);
        // The clock of a busy node is slow, so a censor in a busy lane is found by counting.
        if shared.queue.count_overdue_blocks() > MAX_STREAM_PIPELINE_DEPTH {
            return Some("a batch was not saved in its turn");
        }
        let (observations, is_bulk, now_ms) =
            (&node.observations, is_bulk_lane(lane.id), shared.clock_ms);
        let timeouts = match (
            is_bulk,
            observations.replaced_sequencers.contains(self.sequencer),
        ) {
            (false, _) => STREAM_TIMEOUTS,
            (true, false) => BULK_TIMEOUTS,
            (true, true) => SUSPECT_TIMEOUTS,
        };
        let allowance = BUILD_TIME_FACTOR * observations.get_build_time(lane.id);
        let factor = if self.sequencer == node.context.node {
            RESIGNATION_FACTOR
        } else {
            1
        };
        let is_overdue = |since_ms: u64, timeout: Duration| {
            let timeout = timeout * (BACKOFF_DIVISOR + self.backoff_steps) / BACKOFF_DIVISOR;
            now_ms >= since_ms + ((timeout + allowance) * factor).as_millis() as u64
        };
        let batch_timeout = match shared.chunks.values().map(|chunk| chunk.signed_at_ms).min() {
            Some(since_ms)
                if is_overdue(since_ms.max(self.last_change_ms), timeouts.signed_chunk) =>
            {
                return Some("a signed chunk was not saved in time");
            }
            Some(_) => timeouts.queued_batch,
            None => timeouts.first_batch,
        };
        let since_ms = shared
            .queue
            .find_waiting_since_ms()?
            .max(self.epoch_start_ms);
        is_overdue(since_ms, batch_timeout).then_some("a batch was not saved in time")
    }

    /// Returns for how long the lane has had unsaved work and no change, if it has any.
    pub fn get_stall_ms(&self, shared: &mut LaneState) -> Option<u64> {
        let chunk_times_ms = shared.chunks.values().map(|chunk| chunk.signed_at_ms);
        let since_ms = chunk_times_ms
            .chain(shared.queue.find_waiting_since_ms())
            .min();
        since_ms.map(|since_ms| shared.clock_ms - since_ms.max(self.last_change_ms))
    }
}
