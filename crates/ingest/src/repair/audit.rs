//! Finding nodes that do not serve the segments that they hold or are assigned.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::join_all;
use tallyhouse_ledger::{LossReport, Record, SegmentId};
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_rpc::{ErrorKind, RpcError, messages::ingest::MAX_FETCH_BYTES};
use tallyhouse_storage::ObjectMap;

use super::{
    Assignment, list_assignments,
    transfer::{fetch_bytes, fetch_range},
};
use crate::node::Node;

/// A node is reported when it has failed every audit for this long, which outlasts a restart.
const LOSS_TIMEOUT_MS: u64 = 30_000;
const REPORT_INTERVAL_MS: u64 = 10_000;
const REPORT_LIFETIME_BLOCKS: u64 = 300;
const ROUTINE_AUDITS_PER_SCAN: usize = 2;
const MAX_SUSPECT_AUDITS_PER_SCAN: usize = 48;
/// Holds the header of an object of up to about 100 vectors.
const HEADER_FETCH_BYTES: usize = 16 << 10;

/// A node's duty to serve a segment.
type Duty = (NodeId, SegmentId);

struct Suspect {
    /// Selects the audited section. It stays the same, so that a partial loss keeps failing.
    seed: [u8; 32],
    audited_at_ms: u64,
    /// Set by the first failure.
    report_at_ms: Option<u64>,
}

/// Lists what this node audits: the other holders of its segments, and the other replicas where
/// they are needed to sign chunks or to fill a deficit. A witness audits only reported nodes.
fn list_duties(assignments: &[Assignment], auditor: NodeId) -> BTreeMap<Duty, &Assignment> {
    let mut duties = BTreeMap::new();
    for assignment in assignments {
        let Assignment {
            segment,
            holders,
            replica_set,
            ..
        } = assignment;

        let is_needed = |node: &&NodeId| {
            assignment.deficit > 0 || assignment.is_open && !holders.lost.contains(node)
        };
        let replicas = replica_set.iter().filter(is_needed);
        let peers = holders.nodes.iter().chain(replicas).filter(|peer| {
            **peer != auditor && (assignment.is_assigned(auditor) || assignment.is_reported(**peer))
        });
        duties.extend(peers.map(|peer| ((*peer, *segment), assignment)));
    }
    duties
}

pub(crate) async fn audit_peers(node: Arc<Node>) {
    let mut suspects = BTreeMap::new();
    let mut last_peer = node.context.node;
    loop {
        let (state, auditor) = (node.get_state(), node.context.node);
        let list = move || list_assignments(&state, auditor);
        let (assignments, interval) = node.executor.run_blocking(list).await;
        if node.context.chain.is_caught_up() {
            audit_duties(
                &node,
                &list_duties(&assignments, auditor),
                &mut suspects,
                &mut last_peer,
            )
            .await;
            let failing = suspects
                .iter()
                .filter(|(_, suspect)| suspect.report_at_ms.is_some());
            *node.metrics.failing_peers.lock() = failing.map(|((peer, _), _)| *peer).collect();
        }
        tokio::time::sleep(interval).await;
    }
}

async fn audit_duties(
    node: &Node,
    duties: &BTreeMap<Duty, &Assignment>,
    suspects: &mut BTreeMap<Duty, Suspect>,
    last_peer: &mut NodeId,
) {
    let add_suspect = |suspects: &mut BTreeMap<Duty, Suspect>, duty| {
        suspects.entry(duty).or_insert_with(|| Suspect {
            seed: node.executor.generate_seed(),
            audited_at_ms: 0,
            report_at_ms: None,
        });
    };
    let list_peer_duties = |peer| {
        duties
            .keys()
            .copied()
            .filter(move |(other, _)| *other == peer)
    };
    suspects.retain(|duty, _| duties.contains_key(duty));
    // Routine audits visit the peers in turn, so that a dead one is found soon.
    let mut routine_duties = Vec::new();
    for _ in 0..ROUTINE_AUDITS_PER_SCAN {
        let mut peers = duties.keys().map(|(peer, _)| *peer);
        let Some(peer) = peers.clone().find(|peer| peer > last_peer).or(peers.next()) else {
            return;
        };
        *last_peer = peer;
        let choices = Vec::from_iter(list_peer_duties(peer));
        routine_duties.push(choices[node.draw_index(choices.len())]);
    }
    let reported_duties = duties
        .iter()
        .filter(|((peer, _), assignment)| assignment.is_reported(*peer));
    for duty in reported_duties.map(|(duty, _)| duty).chain(&routine_duties) {
        add_suspect(suspects, *duty);
    }

    let mut selected = Vec::from_iter(suspects.iter());
    selected.sort_by_key(|(duty, suspect)| (!routine_duties.contains(duty), suspect.audited_at_ms));
    let audits = selected.into_iter().take(MAX_SUSPECT_AUDITS_PER_SCAN);
    let audits = audits.map(async |(duty, suspect)| {
        (
            *duty,
            audit_duty(node, duty.0, duties[duty], suspect.seed).await,
        )
    });
    let results = join_all(Vec::from_iter(audits)).await;

    let now_ms = node.get_progress_ms();
    for (duty @ (peer, segment), result) in results {
        let (Err(error), Some(suspect)) = (result, suspects.get_mut(&duty)) else {
            suspects.remove(&duty);
            continue;
        };
        suspect.audited_at_ms = now_ms;
        let is_first_failure = suspect.report_at_ms.is_none();
        if now_ms >= *suspect.report_at_ms.get_or_insert(now_ms + LOSS_TIMEOUT_MS) {
            suspect.report_at_ms = Some(now_ms + REPORT_INTERVAL_MS);
            tracing::warn!(node = %node.context.node, %peer, %segment, %error, "reporting a lost copy");
            node.metrics.loss_reports.inc();
            let expires_at_height = node.get_state().header().height + REPORT_LIFETIME_BLOCKS;
            node.submit_vote(
                Record::LossReport,
                LossReport {
                    segment,
                    node: peer,
                    expires_at_height,
                },
            );
        }
        // A node that fails for one segment is likely to fail for the others.
        if is_first_failure && routine_duties.contains(&duty) {
            list_peer_duties(peer).for_each(|duty| add_suspect(suspects, duty));
        }
    }
}

/// Asks a holder for one section that `seed` selects, and checks it against the signed digest.
/// A replica that is not a holder only has to answer, and so does any node that a witness audits.
async fn audit_duty(
    node: &Node,
    peer: NodeId,
    assignment: &Assignment,
    seed: [u8; 32],
) -> Result<(), RpcError> {
    if !assignment.holders.nodes.contains(&peer) || !assignment.is_assigned(node.context.node) {
        return match fetch_bytes(node, peer, Digest::default(), 0, 0).await {
            Err(error) if error.kind == ErrorKind::Unavailable => Err(error),
            _ => Ok(()),
        };
    }
    let mut draws = seed
        .as_chunks()
        .0
        .iter()
        .cycle()
        .map(|bytes| u32::from_le_bytes(*bytes) as usize);
    let mut draw_index = |length: usize| draws.next().unwrap_or_default() % length;
    let mut digest = assignment.units[draw_index(assignment.units.len())].content;
    loop {
        let mut prefix = fetch_bytes(node, peer, digest, 0, HEADER_FETCH_BYTES).await?;
        if ObjectMap::parse(digest, &prefix).is_err() {
            prefix = fetch_bytes(node, peer, digest, 0, MAX_FETCH_BYTES).await?;
        }
        let map = ObjectMap::parse(digest, &prefix).map_err(RpcError::internal)?;
        let ranges = map.list_section_ranges();
        let index = draw_index(ranges.len() + map.children.len());
        let Some(range) = ranges.get(index) else {
            digest = map.children[index - ranges.len()];
            continue;
        };
        let mut bytes = Vec::new();
        fetch_range(node, peer, digest, range.clone(), &mut bytes).await?;
        return match map.is_section(range, &bytes) {
            true => Ok(()),
            false => Err(RpcError::internal(format!(
                "bytes {range:?} of object {digest:?} are wrong"
            ))),
        };
    }
}
