//! The choice of other nodes.

use std::time::Duration;

use rand::seq::IndexedRandom;
use tallyhouse_ledger::{Genesis, State};
use tallyhouse_primitives::{ClusterId, NodeId};
use tallyhouse_rpc::{MAX_ROUND_TRIP, Pool, messages::chain::GetStatus};

/// Covers the TCP handshake, the TLS handshake and one call.
pub(crate) const FIRST_CALL_TIMEOUT: Duration = MAX_ROUND_TRIP.saturating_mul(3);

/// Returns whether `peer` answers a call, which also leaves a connection to it open.
pub(crate) async fn is_reachable(pool: &Pool, peer: NodeId) -> bool {
    pool.call(peer, &GetStatus, FIRST_CALL_TIMEOUT)
        .await
        .is_ok()
}

pub(crate) fn get_validator(cluster: ClusterId) -> NodeId {
    NodeId { cluster, index: 0 }
}

/// Returns the validators of all clusters but `excluded`.
pub(crate) fn list_other_validators(genesis: &Genesis, excluded: ClusterId) -> Vec<NodeId> {
    let clusters = genesis
        .validators()
        .list_clusters()
        .filter(|cluster| *cluster != excluded);
    clusters.map(get_validator).collect()
}

/// Returns a random validator of a cluster other than `excluded`.
pub(crate) fn choose_validator(genesis: &Genesis, excluded: ClusterId) -> NodeId {
    let validators = list_other_validators(genesis, excluded);
    *validators
        .choose(&mut rand::rng())
        .expect("a network has at least 4 clusters")
}

/// Returns a random node other than `own`. Three in four are validators, which have blocks first.
pub(crate) fn choose_source(state: &State, own: NodeId) -> NodeId {
    if rand::random_ratio(3, 4) {
        return choose_validator(state.genesis(), own.cluster);
    }
    let nodes = Vec::from_iter(
        state
            .membership()
            .list_nodes()
            .map(|(id, _)| id)
            .filter(|id| *id != own),
    );
    *nodes
        .choose(&mut rand::rng())
        .expect("a network has at least 4 nodes")
}
