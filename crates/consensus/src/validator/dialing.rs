//! Decides which validator of each pair opens their connection.
//!
//! commonware refuses a peer's connection while it dials that peer. If both redial sooner than one
//! round trip, they refuse each other without end. It dials only the peers tracked as primary.

use std::{ops::Range, sync::Arc, time::Duration};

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
pub(super) async fn track_peers(validator: Arc<Validator>, mut oracle: Oracle<PublicKey>) {
    let (committee, own) = (&validator.committee, validator.node.config.node.cluster);
    let mut addresses = committee.addresses.subscribe();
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
        let current = addresses.borrow_and_update().clone();
        for ((key, cluster), address) in committee.members.iter().zip(current) {
            match is_fallback || is_designated_dialer(own, *cluster) {
                true => primary.push((key.clone(), address)),
                false => secondary.push((key.clone(), address)),
            }
        }
        let [primary, secondary] = [primary, secondary].map(Map::from_iter_dedup);
        oracle.track(set_index, AddressableTrackedPeers::new(primary, secondary));
        _ = timeout_at(deadline, addresses.changed()).await;
    }
}
