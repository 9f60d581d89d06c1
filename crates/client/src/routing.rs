//! The order in which a plan is sent to a table's coordinators.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_rpc::messages::state::HeaderChoice;

use crate::{ClientError, Session, TableSnapshot, caches::QueryCaches};

/// A third of the age at which an answer is stale.
const SLOW_DOWNLOAD_TIME: Duration = Duration::from_millis(3_300);

/// The coordinators whose answers to one statement arrived slowly, with the attempts' heights.
#[derive(Default)]
pub(crate) struct SlowDownloads(Mutex<Vec<(NodeId, u64)>>);

impl SlowDownloads {
    pub fn record_download(&self, node: NodeId, height: u64, duration: Duration) {
        let mut downloads = self.0.lock();
        if duration >= SLOW_DOWNLOAD_TIME && !downloads.contains(&(node, height)) {
            downloads.push((node, height));
        }
    }

    /// Moves the first slow coordinator back at once. If the next is slow too, the client's link may be
    /// the cause, so each other one gets a second attempt, in which it omits the pieces that it has sent.
    pub fn sort_coordinators(&self, coordinators: &mut [NodeId]) {
        let downloads = self.0.lock();
        coordinators.sort_by_key(|node| {
            let weighted = downloads.first().into_iter().chain(&*downloads);
            weighted.filter(|(other, _)| other == node).count() / 2
        });
    }
}

/// Returns the coordinators of `table` in an order that depends only on `plan_id`, so that equal
/// plans meet one cache, and the plans about one busy key do not meet on one node.
pub(crate) async fn rank_coordinators(
    session: &Session,
    caches: &QueryCaches,
    table: &TableSnapshot,
    plan_id: Digest,
) -> Result<Vec<NodeId>, ClientError> {
    let id = table.table.id;
    let coordinators = match caches.coordinators.get(&id) {
        Some(cached) => cached,
        None => {
            let choice = HeaderChoice::AtHeight(table.header().height);
            let read = Arc::new(session.read_coordinators(&table.table.head, choice).await?);
            caches.coordinators.insert(id, read.clone());
            read
        }
    };
    let replicas = match table.get_aggregate_terms() {
        Some(terms) if terms.query_budget.is_some() => Vec::new(),
        _ => coordinators
            .list_read_replicas(session.genesis().geometry(), table.table.head.row_count),
    };
    let candidates = &coordinators.candidates;
    // The candidates also ingest. So they come last if the replicas can do without them, and
    // otherwise for a quarter of the plans.
    let min_replica_ratio = if plan_id.0[0] < 64 { 1 } else { 2 };
    let prefers_replicas = replicas.len() >= min_replica_ratio * candidates.len();
    let mut nodes = [candidates.as_slice(), &replicas].concat();
    nodes.sort_by_cached_key(|node| {
        (
            prefers_replicas && candidates.contains(node),
            Digest::hash_value("tallyhouse/coordinator-order/v1", &(plan_id, node)),
        )
    });
    Ok(nodes)
}
