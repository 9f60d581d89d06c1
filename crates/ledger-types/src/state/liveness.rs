//! The nodes whose heartbeats have stopped. A heartbeat is a repeated version report.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::NodeId;

use crate::Membership;

/// About 10 seconds.
const MIN_HEARTBEAT_INTERVAL_BLOCKS: u64 = 50;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Liveness {
    pub inactive_nodes: BTreeSet<NodeId>,
    /// The table id at which the cyclic scan for inactive candidates continues.
    pub next_table_id: u64,
    /// The length of the range of table ids that it has not covered since `inactive_nodes` changed.
    pub remaining_id_count: u128,
}

impl Membership {
    /// Returns the blocks between a node's heartbeats. All nodes together send at most one a block.
    pub fn compute_heartbeat_interval(&self) -> u64 {
        MIN_HEARTBEAT_INTERVAL_BLOCKS.max(self.list_nodes().count() as u64)
    }
}
