//! Decides when a starting validator may vote. Its disk may be old or empty, so its vote journal
//! alone cannot prevent a second vote in a view.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use tallyhouse_rpc::messages::chain::GetStatus;

use crate::{Node, peers::list_other_validators};

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Resumption {
    /// The tip was notarized after the wait began, so no earlier process entered a later view.
    AfterNewFinalization,
    /// A quorum sees no progress and has no higher finalization. The vote journal applies.
    AfterStoppedChain,
}

pub(super) async fn wait_until_safe_to_vote(node: &Node) -> Resumption {
    // A header's timestamp is at most one skew ahead of its voters' clocks, which are at most one
    // skew ahead of this clock.
    let skew_ms = node.config.genesis.parameters().max_clock_skew_ms;
    let min_timestamp_ms = node.config.clock.now_ms() + 2 * skew_ms;
    let stopped_chain = async {
        while !is_chain_stopped(node).await {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        _ = node.replica.wait_until(|header| header.timestamp_ms > min_timestamp_ms) => {
            Resumption::AfterNewFinalization
        }
        () = stopped_chain => Resumption::AfterStoppedChain,
    }
}

/// Returns whether a quorum, this validator included, reports a stopped chain at or below the tip.
/// A peer that claims a greater height counts only once its blocks are imported, so a false claim
/// removes nobody but that peer from the quorum.
async fn is_chain_stopped(node: &Node) -> bool {
    let (genesis, pool) = (&node.config.genesis, &node.config.pool);
    let peers = list_other_validators(genesis, node.config.node.cluster);
    let mut reports = FuturesUnordered::from_iter(peers.into_iter().map(async |peer| {
        let status = pool.call(peer, &GetStatus, STATUS_TIMEOUT).await.ok()?;
        status.is_chain_stopped.then_some((peer, status.height))
    }));
    let (mut stopped_count, mut higher_peers) = (1, Vec::new());
    while let Some(report) = reports.next().await {
        match report {
            Some((peer, height)) if height > node.replica.get_header().height => {
                higher_peers.push(peer);
            }
            Some(_) => stopped_count += 1,
            None => {}
        }
        if stopped_count >= genesis.validator_quorum() {
            return true;
        }
    }
    if !higher_peers.is_empty() {
        let peer = higher_peers[rand::random_range(..higher_peers.len())];
        node.fetcher.fetch_blocks(peer, Duration::ZERO).await;
    }
    false
}
