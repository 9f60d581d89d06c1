//! Decides which validator of each pair opens their connection.
//!
//! commonware refuses a peer's connection while it dials that peer. If both redial sooner than one
//! round trip, they refuse each other without end. It dials only the peers tracked as primary.

use std::{ops::Range, time::Duration};

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{AddressableManager, AddressableTrackedPeers, authenticated::lookup::Oracle};
use commonware_utils::ordered::Map;
use tallyhouse_primitives::ClusterId;
use tokio::time::{Instant, timeout_at};

use super::Validator;

/// The time between the periods in which a validator dials every peer, since a link may accept
/// connections in one direction only.
const FALLBACK_INTERVAL_MS: Range<u64> = 3_000..20_000;
/// Covers the dialer's idle wait and one pass over its queue.
const FALLBACK_PERIOD: Duration = Duration::from_millis(600);

/// Holds in exactly one direction for distinct clusters, and for about half of a cluster's peers.
fn is_designated_dialer(own: ClusterId, peer: ClusterId) -> bool {
    (own < peer) == (own.0 % 2 == peer.0 % 2)
}

/// Keeps the mesh's peers and their addresses current. Only a changed address closes a connection.
/// Returns when there are more than `max_peer_count` validators, on which the mesh would panic.
pub(super) async fn track_peers(
    validator: &Validator,
    mut oracle: Oracle<PublicKey>,
    max_peer_count: usize,
) {
    let own = validator.node.config.node.cluster;
    let mut peers = validator.peers.subscribe();
    let (mut is_fallback, mut deadline) = (true, Instant::now());
    for set_index in 0.. {
        if Instant::now() >= deadline {
            is_fallback = !is_fallback;
            let duration = match is_fallback {
                true => FALLBACK_PERIOD,
                false => Duration::from_millis(rand::random_range(FALLBACK_INTERVAL_MS)),
            };
            deadline = Instant::now() + duration;
        }
        let (mut primary, mut secondary) = (Vec::new(), Vec::new());
        let current = peers.borrow_and_update().clone();
        // The mesh counts its own key, which a validator that is leaving no longer finds in the list.
        if current.len() + 1 > max_peer_count {
            return;
        }
        for peer in current {
            match is_fallback || is_designated_dialer(own, peer.cluster) {
                true => primary.push((peer.key, peer.address)),
                false => secondary.push((peer.key, peer.address)),
            }
        }
        let [primary, secondary] = [primary, secondary].map(Map::from_iter_dedup);
        oracle.track(set_index, AddressableTrackedPeers::new(primary, secondary));
        _ = timeout_at(deadline, peers.changed()).await;
    }
}
