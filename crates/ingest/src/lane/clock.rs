//! The clock of a lane's timeouts. It stops for the time that the lane's rows need on a slow link or
//! processor, if a new sequencer would only start that work again and be no faster.

use std::{sync::Arc, time::Duration};

use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{Lane, LaneId, StateReader, TableId};
use tallyhouse_primitives::Level;
use tallyhouse_rpc::compute_link_time;
use tallyhouse_schema::{Encoding, Layout};
use tallyhouse_storage::MAX_BATCH_BYTES;

use super::{
    LaneState,
    queue::SESSION_TIMEOUT_MS,
    speed::{request_processor_sample, request_uplink_sample},
};
use crate::node::Node;

/// The clock slows by this factor while this node builds a chunk of the lane, or is saturated.
const BUSY_CLOCK_DIVISOR: u32 = 8;
/// Another node may take this many times as long as this one to receive, send or build a chunk.
const PEER_TIME_FACTOR: u32 = 3;
/// The number of other values whose commitments cost as much as that to one text.
pub(super) const DIGITS_PER_TEXT: usize = 15;
/// An allowance ends before a batch that is not resent leaves the queue, which would end this clock.
const MAX_BUILD_ALLOWANCE: Duration = Duration::from_millis(SESSION_TIMEOUT_MS / 5 * 4);
/// The node measures its uplink once the clock has stopped for this long for a transfer.
const MIN_MEASURED_TRANSFER_TIME: Duration = Duration::from_millis(300);
/// A sequencer that exceeds the measured allowances by this much counts as slow.
const MIN_SLOW_EXCESS: Duration = Duration::from_secs(1);

/// A time for which the clock may stop.
#[derive(Clone, Copy, Default)]
struct Allowance {
    /// For the slowest supported hardware.
    maximum: Duration,
    /// For hardware like this node's.
    measured: Duration,
}

pub(super) struct LaneClock {
    progress_ms: u64,
    /// The epoch and the row count to which the next five fields apply.
    position: (u64, u64),
    initial_receive_time: Duration,
    /// The most unsaved bytes that all lanes of the sequencer have had together.
    sequencer_byte_count: usize,
    transfer_time: Duration,
    /// The time within a maximum allowance and beyond the measured one.
    excess_time: Duration,
    /// The progress time that the clock has omitted.
    stopped_ms: u64,
    /// The time for which the sequencer has reported work since the epoch started or a block of rows
    /// was completed.
    build_time: Duration,
    /// The most other stream lanes of the table that have waited for the same sequencer in that period.
    other_lane_count: u32,
    /// The slow sequencers that were replaced since a chunk was saved within the measured allowances.
    /// If there are more than `f`, rotation does not help, and the maximum ones apply.
    slow_sequencer_count: usize,
}

fn count_unsaved_bytes(shared: &LaneState) -> usize {
    let signed_bytes = shared.chunks.values().map(|chunk| chunk.byte_count).sum();
    MAX_BATCH_BYTES.min(shared.queue.count_bytes().max(signed_bytes))
}

fn count_replicated_bytes(lane: &Lane, byte_count: usize) -> usize {
    byte_count * (lane.candidates.len() - 1)
}

/// Returns the time that a sequencer needs to send `byte_count` bytes to the other candidates.
pub(super) fn estimate_replication_time(lane: &Lane, byte_count: usize) -> Duration {
    compute_link_time(count_replicated_bytes(lane, byte_count))
}

/// Returns the number of digits whose commitments cost as much as those to `row_count` rows.
pub(crate) fn estimate_digit_count(state: &State, table: TableId, row_count: usize) -> usize {
    let Some(table) = state.get_table(table) else {
        return 0;
    };
    let layout = Layout::new(&table.definition.schema);
    let texts = (layout.columns().iter()).filter(|x| matches!(x.encoding, Encoding::Text(_)));
    row_count * (texts.count() * DIGITS_PER_TEXT + layout.vector_count())
}

/// Returns the allowance for a sequencer of `lane_count` lanes, if a full chunk takes this node `own_time`.
fn build_chunk_allowance(own_time: Option<Duration>, lane_count: u32) -> Allowance {
    // Even the slowest processor must complete a block.
    let maximum = MAX_BUILD_ALLOWANCE.max(own_time.unwrap_or_default() * 3 / 4);
    Allowance {
        maximum,
        measured: own_time.map_or(maximum, |time| {
            maximum.min(PEER_TIME_FACTOR * lane_count * time)
        }),
    }
}

impl LaneClock {
    pub fn new(node: &Node, lane: &Lane) -> Self {
        Self {
            progress_ms: node.get_progress_ms(),
            position: (lane.epoch, lane.get_position()),
            initial_receive_time: node.context.router.get_receive_time(lane.get_sequencer()),
            sequencer_byte_count: 0,
            transfer_time: Duration::ZERO,
            excess_time: Duration::ZERO,
            stopped_ms: 0,
            build_time: Duration::ZERO,
            other_lane_count: 0,
            slow_sequencer_count: 0,
        }
    }

    /// Returns for how long the clock has stopped since the lane's epoch or row count changed.
    pub fn get_stopped_ms(&self) -> u64 {
        self.stopped_ms
    }

    /// Counts the lanes and rows that share the sequencer's processor and uplink. The caller must hold
    /// no lane's lock.
    pub fn record_sequencer_load(&mut self, node: &Node, state: &State, lane: &Lane) {
        if self.transfer_time < MIN_MEASURED_TRANSFER_TIME && self.build_time.is_zero() {
            return;
        }
        let mut lanes = Vec::from_iter(node.lanes.lock().values().cloned());
        lanes.retain(|active| {
            (state.get_lane(active.table, active.id))
                .is_ok_and(|other| other.get_sequencer() == lane.get_sequencer())
        });
        let (mut total_byte_count, mut stream_lane_count) = (0, 0);
        for other in lanes {
            let byte_count = count_unsaved_bytes(&other.shared.lock());
            total_byte_count += byte_count;
            // A sequencer must not gain time by writing to tables of its own.
            let is_same_stream = other.table == lane.table && matches!(other.id, LaneId::Stream(_));
            stream_lane_count += u32::from(is_same_stream && other.id != lane.id && byte_count > 0);
        }
        self.other_lane_count = self.other_lane_count.max(stream_lane_count);
        self.sequencer_byte_count = self.sequencer_byte_count.max(total_byte_count);
    }

    /// Adds the node's progress time since the last call to `shared.clock_ms`.
    pub fn advance_time(
        &mut self,
        node: &Arc<Node>,
        lane: &Lane,
        shared: &mut LaneState,
        is_building: bool,
    ) {
        let previous_ms = std::mem::replace(&mut self.progress_ms, node.get_progress_ms());
        let step = Duration::from_millis(self.progress_ms - previous_ms);
        self.record_position(node, lane, shared);
        let transfer = self.compute_transfer_allowance(node, lane, shared);
        let build = self.compute_build_allowance(node, lane, shared);
        let max_slow_count = node.context.chain.get_membership().max_faulty_clusters();
        let is_measured = lane.get_sequencer() != node.context.node
            && self.slow_sequencer_count <= max_slow_count;
        let mut remaining = step;
        for (used, allowance) in [
            (&mut self.transfer_time, transfer),
            (&mut self.build_time, build),
        ] {
            let [maximum_step, measured_step] = [allowance.maximum, allowance.measured]
                .map(|limit| remaining.min(limit.saturating_sub(*used)));
            *used += maximum_step;
            self.excess_time += maximum_step - measured_step;
            remaining -= if is_measured {
                measured_step
            } else {
                maximum_step
            };
        }
        if is_building || node.observations.is_saturated(lane.id) {
            remaining /= BUSY_CLOCK_DIVISOR;
        }
        shared.clock_ms += remaining.as_millis() as u64;
        self.stopped_ms += (step - remaining).as_millis() as u64;
    }

    fn record_position(&mut self, node: &Node, lane: &Lane, shared: &mut LaneState) {
        shared.probes.record_epoch(lane.epoch);
        let previous = std::mem::replace(&mut self.position, (lane.epoch, lane.get_position()));
        if previous == self.position {
            return;
        }
        let block_bits = node.context.genesis.geometry().row_bits(Level::Block);
        if (previous.0, previous.1 >> block_bits) != (lane.epoch, lane.get_position() >> block_bits)
        {
            (self.build_time, self.other_lane_count) = (Duration::ZERO, 0);
        }
        // The reported chunk may be the saved one. A further stall causes another probe.
        shared.probes.is_working = false;
        (self.sequencer_byte_count, self.transfer_time) = (0, Duration::ZERO);
        self.stopped_ms = 0;
        self.initial_receive_time = node.context.router.get_receive_time(lane.get_sequencer());
        let is_slow = std::mem::take(&mut self.excess_time) >= MIN_SLOW_EXCESS;
        match (is_slow, previous.1 != lane.get_position()) {
            (true, false) => self.slow_sequencer_count += 1,
            (false, true) => self.slow_sequencer_count = 0,
            _ => {}
        }
    }

    /// Returns the time that a sequencer with a pending chunk gets for each block of rows.
    ///
    /// Other candidates receive only the first batches of a session, so they assume a full chunk.
    /// A chunk that this node has signed gets no such time, since its certificate needs no build.
    fn compute_build_allowance(
        &self,
        node: &Arc<Node>,
        lane: &Lane,
        shared: &LaneState,
    ) -> Allowance {
        if !shared.probes.is_working || !shared.chunks.is_empty() || shared.queue.is_empty() {
            return Allowance::default();
        }
        let own_time = request_processor_sample(node, lane.id).map(|sample| {
            // A full chunk has the pages of one block, and completes a block.
            let row_count = 2 * node.context.genesis.geometry().row_capacity(Level::Block);
            let digit_count = estimate_digit_count(&node.get_state(), lane.table, row_count);
            sample.extrapolate_time(digit_count)
        });
        build_chunk_allowance(own_time, 1 + self.other_lane_count)
    }

    fn compute_transfer_allowance(
        &self,
        node: &Arc<Node>,
        lane: &Lane,
        shared: &LaneState,
    ) -> Allowance {
        // The size of the unsaved rows bounds what a Byzantine sequencer gains by sending slowly.
        let byte_count = count_unsaved_bytes(shared);
        let maximum = estimate_replication_time(lane, byte_count);
        if lane.get_sequencer() == node.context.node {
            // The sequencer measures nothing, and counts itself as slow if it is replaced.
            let measured = Duration::ZERO;
            return Allowance { maximum, measured };
        }
        let receive_time = node.context.router.get_receive_time(lane.get_sequencer());
        let observed_time = receive_time.saturating_sub(self.initial_receive_time);
        let maximum = maximum.min(PEER_TIME_FACTOR * observed_time);
        let is_long = self.transfer_time >= MIN_MEASURED_TRANSFER_TIME;
        let sample = is_long.then(|| request_uplink_sample(node, lane)).flatten();
        let byte_count = count_replicated_bytes(lane, byte_count.max(self.sequencer_byte_count));
        let measured = sample.map_or(maximum, |sample| {
            maximum.min(PEER_TIME_FACTOR * sample.extrapolate_time(byte_count))
        });
        Allowance { maximum, measured }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_allowance_for_a_wide_block_ends_before_its_batches_expire() {
        for own_seconds in [None, Some(100), Some(390)] {
            let Allowance { maximum, measured } =
                build_chunk_allowance(own_seconds.map(Duration::from_secs), 4);
            assert!(measured <= maximum && maximum < Duration::from_millis(SESSION_TIMEOUT_MS));
        }
    }
}
