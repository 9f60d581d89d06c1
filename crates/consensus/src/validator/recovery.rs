//! Decides when a starting validator may vote. Its disk may be old or empty, so its vote journal
//! alone cannot prevent a second vote in a view.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{StreamExt, future, stream::FuturesUnordered};
use tallyhouse_rpc::messages::sync::{GetRecoveryReport, MAX_REPORTED_VOTES};

use crate::{Node, clock::convert_to_wall_time_ms, peers::list_other_validators};

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// After a quorum has reported, the wait for the others, which may know further votes.
const REMAINING_REPORTS_TIMEOUT: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Resumption {
    /// The tip was notarized after the wait began, so no earlier process entered a later view.
    AfterNewFinalization,
    /// A quorum sees no progress and has no higher finalization. The vote journal applies, after
    /// the votes that peers have received from this validator are added to it.
    AfterStoppedChain,
}

/// Also returns the unverified votes that peers attribute to this validator.
pub(super) async fn wait_until_safe_to_vote(node: &Node) -> (Resumption, BTreeSet<Bytes>) {
    // A header's timestamp is at most one skew ahead of its voters' clocks, which are at most one
    // skew ahead of this clock.
    let skew_ms = node.config.genesis.parameters().max_clock_skew_ms;
    let start_time = Instant::now();
    let get_min_timestamp_ms =
        || convert_to_wall_time_ms(&node.config.clock, start_time) + 2 * skew_ms;
    let stopped_chain = async {
        loop {
            if let Some(votes) = poll_stopped_chain(node).await {
                return votes;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        _ = node.replica.wait_until(|header| header.timestamp_ms > get_min_timestamp_ms()) => {
            (Resumption::AfterNewFinalization, BTreeSet::new())
        }
        votes = stopped_chain => (Resumption::AfterStoppedChain, votes),
    }
}

/// Returns the reported votes if a quorum, this validator included, reports a stopped chain at or
/// below the tip. A peer that claims a greater height counts only once its blocks are imported, so
/// a false claim removes nobody but that peer from the quorum.
async fn poll_stopped_chain(node: &Node) -> Option<BTreeSet<Bytes>> {
    let (genesis, pool) = (&node.config.genesis, &node.config.pool);
    let peers = list_other_validators(genesis, node.config.node.cluster);
    let mut reports = FuturesUnordered::from_iter(peers.into_iter().map(async |peer| {
        let report = pool.call(peer, &GetRecoveryReport, STATUS_TIMEOUT).await;
        let mut report = report.ok()?;
        report.votes.truncate(MAX_REPORTED_VOTES);
        Some((peer, report))
    }))
    .filter_map(future::ready);
    let (mut stopped_count, mut higher_peers, mut votes) = (1, Vec::new(), BTreeSet::new());
    while let Some((peer, report)) = reports.next().await {
        votes.extend(report.votes);
        if !report.status.is_chain_stopped {
            continue;
        }
        match report.status.height > node.replica.get_header().height {
            true => higher_peers.push(peer),
            false => stopped_count += 1,
        }
        if stopped_count >= genesis.validator_quorum() {
            let remaining = reports.take_until(tokio::time::sleep(REMAINING_REPORTS_TIMEOUT));
            let remaining: Vec<_> = remaining.collect().await;
            votes.extend(remaining.into_iter().flat_map(|(_, report)| report.votes));
            return Some(votes);
        }
    }
    if !higher_peers.is_empty() {
        let peer = higher_peers[rand::random_range(..higher_peers.len())];
        node.fetcher.fetch_blocks(peer, Duration::ZERO).await;
    }
    None
}
