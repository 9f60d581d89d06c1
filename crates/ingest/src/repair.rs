//! Keeping `f + 2` intact copies of every segment on its replica set, and copies of the newest ones
//! on a table's coordinators.

mod assignment;
mod audit;
mod downloads;
mod duties;
mod garbage;
mod heartbeat;
mod maintainer;
mod pacing;
mod read_replica;
mod transfer;
mod verification;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

pub(crate) use heartbeat::send_heartbeats;
use parking_lot::Mutex;
use tallyhouse_ledger_types::{MAX_BLOCK_RECORDS, Membership};
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::Failover;
pub(crate) use transfer::{Purpose, download_units, handle_fetch};

use self::{downloads::DownloadQueue, duties::Duties, pacing::Pacer, verification::Verification};
use crate::node::Node;

/// The interval between rounds of maintenance and of audits: about one block.
const ROUND_INTERVAL: Duration = Duration::from_millis(200);

/// The state that the repair tasks share.
pub(crate) struct Repair {
    downloads: DownloadQueue,
    duties: Mutex<Duties>,
    verification: Mutex<Verification>,
    /// The audited peers that do not answer probes.
    silent_peers: Mutex<BTreeSet<NodeId>>,
    /// Held during the audit of a large section, so that audits do not fill a slow link.
    large_audit_lock: tokio::sync::Mutex<()>,
    /// Orders the sources of downloads.
    sources: Failover,
    pub pacer: Pacer,
}

impl Repair {
    pub fn new(membership: &Membership) -> Self {
        Self {
            downloads: DownloadQueue::default(),
            duties: Mutex::default(),
            verification: Mutex::default(),
            pacer: Pacer::default(),
            silent_peers: Mutex::default(),
            large_audit_lock: Default::default(),
            sources: Failover::new(membership.max_faulty_clusters()).with_bounded_responses(),
        }
    }
}

pub(crate) fn start_tasks(node: &Arc<Node>) {
    node.spawn_task(maintainer::maintain_copies(node.clone()));
    node.spawn_task(downloads::download_segments(node.clone()));
    node.spawn_task(garbage::scrub_objects(node.clone()));
    node.spawn_task(verification::verify_segments(node.clone()));
    node.spawn_task(audit::audit_peers(node.clone()));
    node.spawn_task(read_replica::copy_newest_rows(node.clone()));
}

/// Returns the number of attestations, and of loss reports on one peer, that a node submits in one
/// round. All nodes together then leave room in blocks and in the validators' mesh for appends.
fn get_max_round_votes(membership: &Membership) -> usize {
    (MAX_BLOCK_RECORDS / 4 / membership.list_nodes().count()).clamp(2, 48)
}
