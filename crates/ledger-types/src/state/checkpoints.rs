//! The states that all operators back up together. See `journal/checkpoints.md`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::NodeId;

use crate::{Genesis, MILLISECONDS_PER_DAY};

/// For this long, nodes keep a checkpoint's objects for their backups.
const CHECKPOINT_OPEN_MS: u64 = 6 * 3_600_000;
/// A checkpoint of this age no longer keeps another from starting, and no longer suffices for a new backup.
/// So all backups that start within this time of each other have a checkpoint in common.
pub const CHECKPOINT_INTERVAL_MS: u64 = CHECKPOINT_OPEN_MS / 2;
/// After this time, no backup has the checkpoint. It is part of the deadline for erasing deleted rows.
pub const CHECKPOINT_LIFETIME_MS: u64 = 3 * MILLISECONDS_PER_DAY;

/// The state after the block at `height`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub height: u64,
    pub timestamp_ms: u64,
    /// The nodes whose backups have all of their objects and noise secrets.
    pub attesting_nodes: BTreeSet<NodeId>,
}

impl Checkpoint {
    /// Returns whether nodes still keep its objects at `timestamp_ms`. A restored state lists the
    /// checkpoints of the previous network, which are closed.
    pub fn is_open(&self, genesis: &Genesis, timestamp_ms: u64) -> bool {
        let first_height = genesis.restoration().map_or(0, |x| x.header.height);
        self.height > first_height
            && timestamp_ms < self.timestamp_ms.saturating_add(CHECKPOINT_OPEN_MS)
    }

    /// Returns whether it is open, and younger than [`CHECKPOINT_INTERVAL_MS`].
    pub fn is_recent(&self, genesis: &Genesis, timestamp_ms: u64) -> bool {
        self.is_open(genesis, timestamp_ms)
            && timestamp_ms < self.timestamp_ms.saturating_add(CHECKPOINT_INTERVAL_MS)
    }

    /// Returns the number of clusters in which one of `nodes` has attested.
    pub fn count_attesting_clusters(&self, nodes: impl IntoIterator<Item = NodeId>) -> usize {
        let nodes = (nodes.into_iter()).filter(|node| self.attesting_nodes.contains(node));
        BTreeSet::from_iter(nodes.map(|node| node.cluster)).len()
    }
}
