//! The nodes that are tried last, and for how long.

use std::time::Duration;

use tallyhouse_primitives::{ClusterId, NodeId};
use tokio::time::Instant;

use super::Failover;

/// How long a node is tried last after a failure. Another soon after multiplies it by 4.
const PENALTY_RANGE: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(64));
const FORGERY_PENALTY: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Default)]
pub struct Peer {
    penalized_until: Option<Instant>,
    /// The last penalty.
    penalty: Duration,
    /// The start of the first penalty since its last success.
    failing_since: Option<Instant>,
    succeeded_at: Option<Instant>,
    pub probed_at: Option<Instant>,
}

impl Peer {
    fn get_penalty_end(&self) -> Option<Instant> {
        self.penalized_until.filter(|end| *end > Instant::now())
    }

    fn set_penalty(&mut self, penalty: Duration) {
        (self.penalty, self.penalized_until) = (penalty, Some(Instant::now() + penalty));
    }

    fn add_failure(&mut self, is_repeated: bool) {
        self.failing_since.get_or_insert_with(Instant::now);
        if self.get_penalty_end().is_none() {
            let penalty = self.penalty * if is_repeated { 4 } else { 0 };
            self.set_penalty(penalty.clamp(PENALTY_RANGE.0, PENALTY_RANGE.1));
        }
    }

    fn is_forger(&self) -> bool {
        self.penalty == FORGERY_PENALTY && self.get_penalty_end().is_some()
    }
}

impl Failover {
    pub(super) fn access_peer<T>(&self, node: NodeId, access: impl FnOnce(&mut Peer) -> T) -> T {
        access(self.peers.lock().entry(node).or_default())
    }

    /// Penalizes a node that has failed to complete what it had agreed to.
    pub fn report_failure(&self, node: NodeId) {
        self.access_peer(node, |peer| {
            peer.add_failure(
                (peer.penalized_until).is_some_and(|end| end.elapsed() < PENALTY_RANGE.1),
            )
        });
    }

    /// Penalizes a node that may only have been busy. A success since its last penalty excuses that one.
    pub(super) fn report_lost_attempt(&self, node: NodeId) {
        self.access_peer(node, |peer| peer.add_failure(peer.failing_since.is_some()));
        self.penalty_added.notify_waiters();
    }

    /// Returns once `node` has a penalty, and never for `None`.
    pub(super) async fn wait_for_penalty(&self, node: Option<NodeId>) {
        loop {
            let notification = self.penalty_added.notified();
            if node.is_some_and(|node| self.is_penalized(node)) {
                return;
            }
            notification.await;
        }
    }

    /// Penalizes a node for which a call has waited in vain, for longer than a repeated call takes.
    pub fn report_stall(&self, node: NodeId) {
        self.access_peer(node, |peer| {
            peer.failing_since.get_or_insert_with(Instant::now);
            if !peer.is_forger() {
                peer.set_penalty(PENALTY_RANGE.1);
            }
        });
    }

    /// Penalizes `node` and the other nodes of its operator, each of which could cost another failed attempt.
    pub fn report_forgery(&self, node: NodeId) {
        self.access_peer(node, |peer| peer.set_penalty(FORGERY_PENALTY));
        (self.forging_clusters.lock()).insert(node.cluster, Instant::now() + FORGERY_PENALTY);
    }

    /// Returns whether a node of `cluster` is a [forger](Self::is_forger).
    pub fn has_forger(&self, cluster: ClusterId) -> bool {
        (self.forging_clusters.lock().get(&cluster)).is_some_and(|end| *end > Instant::now())
    }

    /// Returns the time until which `node` is tried last.
    pub(super) fn find_penalty_end(&self, node: NodeId) -> Option<Instant> {
        let cluster_end = self.forging_clusters.lock().get(&node.cluster).copied();
        let own_end = self.access_peer(node, |peer| peer.get_penalty_end());
        own_end.max(cluster_end.filter(|end| *end > Instant::now()))
    }

    pub(super) fn report_success(&self, node: NodeId) {
        self.access_peer(node, |peer| {
            (peer.succeeded_at, peer.failing_since) = (Some(Instant::now()), None);
            if !peer.is_forger() {
                peer.penalized_until = peer.penalized_until.min(peer.succeeded_at);
            }
        });
    }

    pub(super) fn has_succeeded_since(&self, node: NodeId, time: Instant) -> bool {
        self.access_peer(node, |peer| peer.succeeded_at > Some(time))
    }

    pub fn is_penalized(&self, node: NodeId) -> bool {
        self.find_penalty_end(node).is_some()
    }

    /// Returns whether `node` is tried last because a reply of it has failed verification.
    pub fn is_forger(&self, node: NodeId) -> bool {
        self.access_peer(node, |peer| peer.is_forger())
    }

    /// Returns the nodes that are tried last for a forgery, or after minutes of failures.
    pub fn list_avoided_nodes(&self) -> Vec<NodeId> {
        let peers = self.peers.lock();
        let keeps_failing = |peer: &Peer| {
            let period = peer.failing_since.zip(peer.get_penalty_end());
            period.is_some_and(|(start, end)| end - start > 4 * PENALTY_RANGE.1)
        };
        let avoided = peers
            .iter()
            .filter(|(_, peer)| peer.is_forger() || keeps_failing(peer));
        avoided.map(|(node, _)| *node).collect()
    }
}
