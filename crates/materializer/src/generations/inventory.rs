//! Which files of generations each node reports. A report is not trusted: a false one costs time.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_rpc::{Rpc, RpcError};
use tokio::sync::{Notify, watch};

use crate::{Materializer, exchange::call_node};

/// A node answers after this time even if its report has not changed.
const MAX_POLL_TIME: Duration = Duration::from_secs(8);
const POLL_TIMEOUT: Duration = Duration::from_secs(12);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(300);
/// Limits the responses that a node with many peers processes to 100 a second.
const POLL_INTERVAL_PER_PEER: Duration = Duration::from_millis(10);
/// A caller whose last report is not among this many gets a complete one.
const MAX_RETAINED_REPORTS: usize = 64;
const MAX_REPORT_BYTES: usize = 8 << 20;
const BYTES_PER_MERGE: usize = 64;
const RECONNECT_INTERVAL: Duration = Duration::from_secs(1);
/// Other nodes copy the shards of a node that has not answered for this long.
const TAKEOVER_DELAY: Duration = Duration::from_secs(20);

/// One node's files of one merge.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct MergeFiles {
    pub has_directory: bool,
    /// Stands for a full `stored_shards`.
    pub has_all_shards: bool,
    pub stored_shards: BTreeSet<u32>,
    /// Empty once the generation is in the state.
    pub signed_shards: BTreeSet<u32>,
}

/// By merge id.
pub(super) type Report = BTreeMap<Digest, Arc<MergeFiles>>;
/// The files of one merge that each node reports.
pub(super) type MergeReports = BTreeMap<NodeId, Arc<MergeFiles>>;
/// A random number that names one report of one node.
type ReportId = u64;

#[derive(Serialize, Deserialize)]
pub(super) struct ReportChange {
    id: ReportId,
    /// Whether `entries` change the caller's report, and not an empty one.
    is_incremental: bool,
    entries: Vec<(Digest, Option<Arc<MergeFiles>>)>,
}

/// Returns the change of the node's report as soon as that is not the given one, or else `None` after a
/// few seconds.
#[derive(Serialize, Deserialize)]
pub(super) struct WatchInventory(Option<ReportId>);

impl Rpc for WatchInventory {
    const METHOD: &'static str = "/tallyhouse.v1.Views/WatchInventory";
    const MAX_RESPONSE_BYTES: usize = MAX_REPORT_BYTES;
    const REQUIRES_NODE_KEY: bool = true;
    type Response = Option<ReportChange>;

    fn get_download_bytes(&self) -> usize {
        Self::MAX_RESPONSE_BYTES
    }
}

struct Peer {
    /// Whether the last call succeeded.
    is_responsive: bool,
    last_response_time: Instant,
    ignored_until: Instant,
    report_bytes: usize,
}

#[derive(Default)]
struct Reports {
    peers: HashMap<NodeId, Peer>,
    merges: HashMap<Digest, MergeReports>,
}

/// The reports of this node and of those that it watches.
pub(super) struct Inventory {
    node: NodeId,
    /// The latest is first.
    own_reports: watch::Sender<VecDeque<(ReportId, Report)>>,
    reports: RwLock<Reports>,
    pub change: Notify,
}

/// The nodes that are not ignored, at one time.
pub(super) struct PeerSnapshot {
    pub responsive_nodes: BTreeSet<NodeId>,
    /// Those nodes, and the ones that may only be restarting.
    pub live_nodes: BTreeSet<NodeId>,
}

impl MergeFiles {
    pub fn has_shard(&self, index: u32) -> bool {
        self.has_all_shards || self.stored_shards.contains(&index)
    }

    fn count_bytes(&self) -> usize {
        BYTES_PER_MERGE + size_of::<u32>() * (self.stored_shards.len() + self.signed_shards.len())
    }
}

impl ReportChange {
    /// Returns the change from the report `known` to the first of `reports`.
    fn new(reports: &VecDeque<(ReportId, Report)>, known: Option<ReportId>) -> Self {
        let (id, latest) = &reports[0];
        let base = reports.iter().find(|x| Some(x.0) == known).map(|x| &x.1);
        let changed =
            (latest.iter()).filter(|(id, files)| base.and_then(|x| x.get(id)) != Some(files));
        let removed = (base.into_iter().flat_map(Report::keys)).filter(|x| !latest.contains_key(x));
        Self {
            id: *id,
            is_incremental: base.is_some(),
            entries: (removed.map(|id| (*id, None)))
                .chain(changed.map(|(id, files)| (*id, Some(files.clone()))))
                .collect(),
        }
    }
}

impl Default for Peer {
    fn default() -> Self {
        Self {
            is_responsive: true,
            last_response_time: Instant::now(),
            ignored_until: Instant::now(),
            report_bytes: 0,
        }
    }
}

impl Reports {
    fn retain_nodes(&mut self, is_kept: impl Fn(&NodeId) -> bool) {
        self.merges.retain(|_, reports| {
            reports.retain(|node, _| is_kept(node));
            !reports.is_empty()
        });
    }

    /// Returns the id of the report of `node` after `change`, unless that exceeds `MAX_REPORT_BYTES`.
    fn apply_change(&mut self, node: NodeId, change: ReportChange) -> Option<ReportId> {
        let mut byte_count = self.peers.get(&node)?.report_bytes;
        if !change.is_incremental && std::mem::take(&mut byte_count) > 0 {
            self.retain_nodes(|other| *other != node);
        }
        for (merge_id, files) in change.entries {
            let reports = self.merges.entry(merge_id).or_default();
            byte_count -= reports.remove(&node).map_or(0, |x| x.count_bytes());
            byte_count += files.as_ref().map_or(0, |x| x.count_bytes());
            reports.extend(files.map(|files| (node, files)));
            if reports.is_empty() {
                self.merges.remove(&merge_id);
            }
        }
        let is_valid = byte_count <= MAX_REPORT_BYTES;
        if !is_valid {
            self.retain_nodes(|other| *other != node);
            byte_count = 0;
        }
        self.peers.get_mut(&node)?.report_bytes = byte_count;
        is_valid.then_some(change.id)
    }
}

impl Inventory {
    pub fn new(node: NodeId) -> Self {
        Self {
            node,
            own_reports: watch::Sender::new([(rand::random(), Report::new())].into()),
            reports: RwLock::new(Reports {
                peers: [(node, Peer::default())].into(),
                merges: HashMap::new(),
            }),
            change: Notify::new(),
        }
    }

    pub fn publish_report(&self, mut report: Report) {
        self.own_reports.send_if_modified(|reports| {
            let (last_id, last_report) = (reports[0].0, &reports[0].1);
            if *last_report == report {
                return false;
            }
            // The retained reports share their equal entries.
            for (merge_id, files) in &mut report {
                if let Some(equal) = last_report.get(merge_id).filter(|x| *x == files) {
                    *files = equal.clone();
                }
            }
            reports.truncate(MAX_RETAINED_REPORTS - 1);
            reports.push_front((rand::random(), report));
            (self.reports.write())
                .apply_change(self.node, ReportChange::new(reports, Some(last_id)));
            self.change.notify_one();
            true
        });
    }

    pub fn ignore_node(&self, node: NodeId, duration: Duration) {
        if node != self.node {
            self.update_peer(node, |peer| peer.ignored_until = Instant::now() + duration);
        }
    }

    /// Keeps only the reports of `nodes`. A new one counts as live until a call to it fails.
    pub fn set_peers(&self, nodes: &BTreeSet<NodeId>) {
        let mut reports = self.reports.write();
        let is_kept = |node: &NodeId| *node == self.node || nodes.contains(node);
        if reports.peers.extract_if(|node, _| !is_kept(node)).count() > 0 {
            reports.retain_nodes(is_kept);
        }
        for node in nodes {
            reports.peers.entry(*node).or_default();
        }
    }

    pub fn take_snapshot(&self) -> PeerSnapshot {
        let (reports, now) = (self.reports.read(), Instant::now());
        let peers = reports.peers.iter().filter(|(_, x)| x.ignored_until <= now);
        let is_live = |x: &Peer| x.is_responsive || now < x.last_response_time + TAKEOVER_DELAY;
        PeerSnapshot {
            responsive_nodes: (peers.clone().filter(|x| x.1.is_responsive))
                .map(|x| *x.0)
                .collect(),
            live_nodes: peers.filter(|x| is_live(x.1)).map(|x| *x.0).collect(),
        }
    }

    /// Returns the reports on a merge of the nodes that are responsive and not ignored.
    pub fn list_reports(&self, merge_id: Digest) -> MergeReports {
        let (reports, now) = (self.reports.read(), Instant::now());
        let mut files = reports.merges.get(&merge_id).cloned().unwrap_or_default();
        files.retain(|node, _| {
            (reports.peers.get(node)).is_some_and(|x| x.is_responsive && x.ignored_until <= now)
        });
        files
    }

    /// Returns, in ascending order, the nodes whose files of a merge `is_selected` accepts.
    pub fn list_nodes(
        &self,
        merge_id: Digest,
        is_selected: impl Fn(&MergeFiles) -> bool,
    ) -> Vec<NodeId> {
        let reports = self.list_reports(merge_id).into_iter();
        Vec::from_iter(
            reports
                .filter(|(_, files)| is_selected(files))
                .map(|(node, _)| node),
        )
    }

    fn update_peer(&self, node: NodeId, update: impl FnOnce(&mut Peer)) {
        if let Some(peer) = self.reports.write().peers.get_mut(&node) {
            update(peer);
        }
    }
}

impl Materializer {
    pub(super) async fn serve_inventory(
        self: Arc<Self>,
        _peer: Option<NodeId>,
        WatchInventory(known): WatchInventory,
    ) -> Result<Option<ReportChange>, RpcError> {
        let mut reports = self.generations.inventory.own_reports.subscribe();
        let change = reports.wait_for(|reports| Some(reports[0].0) != known);
        let reports = tokio::time::timeout(MAX_POLL_TIME, change).await;
        Ok(reports
            .ok()
            .and_then(|x| Some(ReportChange::new(&*x.ok()?, known))))
    }

    /// Follows the report of `node` until the future is dropped.
    pub(super) async fn watch_inventory(self: Arc<Self>, node: NodeId) {
        let (inventory, mut known) = (&self.generations.inventory, None);
        loop {
            let request = WatchInventory(known);
            let response = call_node(&self.context.pool, node, &request, POLL_TIMEOUT).await;
            let Ok(change) = response else {
                inventory.update_peer(node, |peer| peer.is_responsive = false);
                tokio::time::sleep(RECONNECT_INTERVAL).await;
                continue;
            };
            inventory.update_peer(node, |peer| {
                (peer.is_responsive, peer.last_response_time) = (true, Instant::now());
            });
            if let Some(change) = change {
                known = inventory.reports.write().apply_change(node, change);
                inventory.change.notify_one();
            }
            let peer_count = inventory.reports.read().peers.len() as u32;
            tokio::time::sleep(MIN_POLL_INTERVAL.max(POLL_INTERVAL_PER_PEER * peer_count)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_primitives::ClusterId;

    use super::*;

    fn build_entry(merge: usize, shard: u32) -> (Digest, Arc<MergeFiles>) {
        let files = MergeFiles {
            stored_shards: [shard].into(),
            ..MergeFiles::default()
        };
        (Digest::hash_value("test", &merge), files.into())
    }

    #[test]
    fn a_watcher_follows_changes_restarts_and_no_oversized_report() {
        let [own, peer] = [0, 1].map(|x| NodeId {
            cluster: ClusterId(x),
            index: 0,
        });
        let (watcher, mut known) = (Inventory::new(own), None);
        watcher.set_peers(&[peer].into());
        let mut send_report = |source: &Inventory, report: Report| {
            source.publish_report(report);
            let change = ReportChange::new(&source.own_reports.borrow(), known);
            let entry_count = change.entries.len();
            known = watcher.reports.write().apply_change(peer, change);
            (entry_count, watcher.reports.read().merges.len())
        };
        let build_report =
            |merges: std::ops::Range<_>| Report::from_iter(merges.map(|x| build_entry(x, 0)));
        let source = Inventory::new(peer);
        assert_eq!(send_report(&source, build_report(0..100)), (100, 100));
        let mut report = build_report(1..100);
        report.extend([build_entry(5, 1)]);
        assert_eq!(send_report(&source, report), (2, 99));
        let list_holders = |shard| watcher.list_nodes(build_entry(5, 0).0, |x| x.has_shard(shard));
        assert_eq!([0, 1].map(list_holders), [vec![], vec![peer]]);

        let (restarted, max_count) = (Inventory::new(peer), MAX_REPORT_BYTES / BYTES_PER_MERGE);
        assert_eq!(send_report(&restarted, build_report(0..3)), (3, 3));
        assert_eq!(send_report(&restarted, build_report(0..max_count)).1, 0);
        assert_eq!(send_report(&restarted, build_report(0..4)), (4, 4));
    }
}
