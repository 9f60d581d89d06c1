//! The clock of a lane's timeouts. It stops for the time that the lane's rows need on a slow link or
//! processor, because a new sequencer would only start that work again.

use std::time::Duration;

use tallyhouse_ledger::{Lane, State, StateReader};
use tallyhouse_primitives::Level;
use tallyhouse_rpc::compute_link_time;
use tallyhouse_schema::{Encoding, Layout};
use tallyhouse_storage::MAX_BATCH_BYTES;

use super::{LaneState, queue::SESSION_TIMEOUT_MS};
use crate::node::Node;

/// The clock slows by this factor while this node builds a chunk.
const BUSY_CLOCK_DIVISOR: u32 = 8;
/// Another replica may take this many times as long as this node to receive a chunk.
const RECEIVE_TIME_FACTOR: u32 = 3;
/// The time to commit to one value of a block, on one busy core without AVX-512 IFMA.
const TEXT_COMMIT_TIME: Duration = Duration::from_micros(30);
const DIGIT_COMMIT_TIME: Duration = Duration::from_micros(2);
/// The part of that estimate which the watchdog's timeouts cover.
const COVERED_BUILD_TIME: Duration = Duration::from_secs(16);

pub(super) struct LaneClock {
    progress_ms: u64,
    /// The epoch and the row count to which the next two fields apply.
    position: Option<(u64, u64)>,
    initial_receive_time: Duration,
    stopped_time: Duration,
    block_time: Duration,
}

/// Returns the time that a sequencer needs to send `byte_count` bytes to the other candidates.
pub(super) fn estimate_replication_time(lane: &Lane, byte_count: usize) -> Duration {
    compute_link_time(byte_count * (lane.candidates.len() - 1))
}

/// Returns the time for the commitments to one block of `lane`, beyond [`COVERED_BUILD_TIME`].
pub(super) fn estimate_block_time(state: &State, lane: &Lane) -> Duration {
    let Some(table) = state.get_table(lane.table) else {
        return Duration::ZERO;
    };
    let layout = Layout::new(&table.definition.schema);
    let texts = (layout.columns().iter()).filter(|x| matches!(x.encoding, Encoding::Text(_)));
    let row_time =
        TEXT_COMMIT_TIME * texts.count() as u32 + DIGIT_COMMIT_TIME * layout.vector_count() as u32;
    let row_count = state.genesis().geometry().row_capacity(Level::Block);
    (row_time * row_count as u32).saturating_sub(COVERED_BUILD_TIME)
}

/// The allowance must end before a waiting batch leaves the queue, since its resend starts a new clock.
fn compute_block_allowance(state: &State, lane: &Lane) -> Duration {
    estimate_block_time(state, lane).min(Duration::from_millis(SESSION_TIMEOUT_MS / 5 * 4))
}

impl LaneClock {
    pub fn new(node: &Node, lane: &Lane) -> Self {
        Self {
            progress_ms: node.get_progress_ms(),
            position: None,
            initial_receive_time: Duration::ZERO,
            stopped_time: Duration::ZERO,
            block_time: compute_block_allowance(&node.get_state(), lane),
        }
    }

    /// Returns for how long the clock has stopped since the lane's epoch or row count changed.
    pub fn get_stopped_ms(&self) -> u64 {
        self.stopped_time.as_millis() as u64
    }

    /// Adds the node's progress time since the last call to `shared.clock_ms`.
    pub fn advance_time(
        &mut self,
        node: &Node,
        lane: &Lane,
        shared: &mut LaneState,
        is_busy: bool,
    ) {
        let previous_ms = std::mem::replace(&mut self.progress_ms, node.get_progress_ms());
        let step = Duration::from_millis(self.progress_ms - previous_ms);
        let receive_time = node.context.router.get_receive_time(lane.get_sequencer());
        let position = Some((lane.epoch, lane.row_count));
        if std::mem::replace(&mut self.position, position) != position {
            self.initial_receive_time = receive_time;
            self.stopped_time = Duration::ZERO;
        }

        // The size of the unsaved rows bounds what a Byzantine sequencer gains by sending slowly.
        let signed_bytes = shared.chunks.values().map(|chunk| chunk.byte_count).sum();
        let byte_count = shared.queue.count_bytes().max(signed_bytes);
        let mut allowance = estimate_replication_time(lane, byte_count.min(MAX_BATCH_BYTES));
        if lane.get_sequencer() != node.context.node {
            let observed_time = receive_time.saturating_sub(self.initial_receive_time);
            allowance = allowance.min(RECEIVE_TIME_FACTOR * observed_time);
        }

        // A sequencer sends nothing while it builds a block.
        let signed_ends = shared.chunks.values().map(|chunk| chunk.end.row_count);
        let end_row = signed_ends.fold(lane.row_count + shared.queue.count_rows(), u64::max);
        let block_bits = node.context.genesis.geometry().row_bits(Level::Block);
        if end_row >> block_bits > lane.row_count >> block_bits {
            allowance += self.block_time;
        }

        let stopped_step = allowance.saturating_sub(self.stopped_time).min(step);
        self.stopped_time += stopped_step;
        let divisor = if is_busy { BUSY_CLOCK_DIVISOR } else { 1 };
        shared.clock_ms += ((step - stopped_step) / divisor).as_millis() as u64;
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_ledger::{
        LaneId,
        testing::{TestChain, build_genesis_config, derive_user_key},
    };
    use tallyhouse_primitives::Geometry;
    use tallyhouse_schema::{Column, DataType, Role, TableSchema};

    use super::*;

    #[test]
    fn the_allowance_for_a_wide_block_ends_before_its_batches_expire() {
        let mut config = build_genesis_config(4, 1);
        config.geometry = Geometry::DEFAULT;
        let mut chain = TestChain::from_config(config);
        let build_column = |index| {
            Column::new(
                format!("c{index}"),
                DataType::Varchar { max_length: None },
                Role::Plain,
            )
        };
        let schema = TableSchema::new((0..200).map(build_column).collect()).unwrap();
        let table = chain.create_table(&derive_user_key(0), "wide", schema);
        let lane = chain.state.get_lane(table, LaneId::Stream(0)).unwrap();
        let allowance = compute_block_allowance(&chain.state, &lane);
        assert!(
            allowance < Duration::from_millis(SESSION_TIMEOUT_MS),
            "{allowance:?}"
        );
    }
}
