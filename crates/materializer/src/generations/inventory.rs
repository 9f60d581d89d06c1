//! Which files of generations each merge node reports. A report is not trusted: a false one costs time.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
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
const RECONNECT_INTERVAL: Duration = Duration::from_secs(1);
/// Other nodes copy the shards of a node that has not answered for this long.
const TAKEOVER_DELAY: Duration = Duration::from_secs(20);

/// One node's files of one merge.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct MergeFiles {
    pub has_directory: bool,
    pub stored_shards: BTreeSet<u32>,
    /// Empty once the generation is in the state.
    pub signed_shards: BTreeSet<u32>,
}

/// By merge id.
pub(super) type Report = BTreeMap<Digest, Arc<MergeFiles>>;

/// Returns the node's report and its digest as soon as that differs from the given one, or else `None`
/// after a few seconds.
#[derive(Serialize, Deserialize)]
pub(super) struct WatchInventory(Digest);

impl Rpc for WatchInventory {
    const METHOD: &'static str = "/tallyhouse.v1.Views/WatchInventory";
    const MAX_RESPONSE_BYTES: usize = 8 << 20;
    const REQUIRES_NODE_KEY: bool = true;
    type Response = Option<(Digest, Arc<Report>)>;

    fn get_download_bytes(&self) -> usize {
        Self::MAX_RESPONSE_BYTES
    }
}

struct Peer {
    /// `None` if the last call failed.
    report: Option<Arc<Report>>,
    last_response_time: Instant,
    ignored_until: Instant,
}

/// The reports of this node and of those that it watches.
pub(super) struct Inventory {
    node: NodeId,
    own_report: watch::Sender<(Digest, Arc<Report>)>,
    peers: RwLock<HashMap<NodeId, Peer>>,
    pub change: Notify,
}

/// The reports at one time, without those of ignored nodes.
pub(super) struct InventorySnapshot {
    /// Those of the nodes that answer.
    pub reports: HashMap<NodeId, Arc<Report>>,
    /// Those nodes, and the ones that may only be restarting.
    pub live_nodes: BTreeSet<NodeId>,
}

impl Default for Peer {
    fn default() -> Self {
        Self {
            report: Some(Arc::default()),
            last_response_time: Instant::now(),
            ignored_until: Instant::now(),
        }
    }
}

impl InventorySnapshot {
    /// Returns the files of a merge that each of `nodes` reports.
    pub fn list_files(&self, merge_id: Digest, nodes: &[NodeId]) -> BTreeMap<NodeId, &MergeFiles> {
        let find_files = |x: &NodeId| Some((*x, self.reports.get(x)?.get(&merge_id)?.as_ref()));
        nodes.iter().filter_map(find_files).collect()
    }
}

impl Inventory {
    pub fn new(node: NodeId) -> Self {
        Self {
            node,
            own_report: watch::Sender::default(),
            peers: RwLock::default(),
            change: Notify::new(),
        }
    }

    pub fn publish_report(&self, report: Report) {
        let report = Arc::new(report);
        if self.own_report.borrow().1 != report {
            let digest = Digest::hash_value("tallyhouse/inventory/v2", &report);
            self.own_report.send_replace((digest, report.clone()));
            self.change.notify_one();
        }
        self.update_peer(self.node, |own| own.report = Some(report));
    }

    pub fn ignore_node(&self, node: NodeId, duration: Duration) {
        if node != self.node
            && let Some(peer) = self.peers.write().get_mut(&node)
        {
            peer.ignored_until = Instant::now() + duration;
        }
    }

    /// Keeps only the reports of `nodes`. A new one counts as live until a call to it fails.
    pub fn set_peers(&self, nodes: &BTreeSet<NodeId>) {
        let mut peers = self.peers.write();
        peers.retain(|node, _| *node == self.node || nodes.contains(node));
        for node in nodes {
            peers.entry(*node).or_default();
        }
    }

    pub fn take_snapshot(&self) -> InventorySnapshot {
        let (peers, now) = (self.peers.read(), Instant::now());
        let peers = peers.iter().filter(|(_, peer)| peer.ignored_until <= now);
        let is_live =
            |peer: &Peer| peer.report.is_some() || now < peer.last_response_time + TAKEOVER_DELAY;
        InventorySnapshot {
            reports: (peers.clone())
                .filter_map(|(node, x)| Some((*node, x.report.clone()?)))
                .collect(),
            live_nodes: peers
                .filter(|(_, x)| is_live(x))
                .map(|(node, _)| *node)
                .collect(),
        }
    }

    /// Returns, in ascending order, the nodes whose files of a merge `is_selected` accepts.
    pub fn list_nodes(
        &self,
        merge_id: Digest,
        is_selected: impl Fn(&MergeFiles) -> bool,
    ) -> Vec<NodeId> {
        let (peers, now) = (self.peers.read(), Instant::now());
        let mut nodes = Vec::from_iter(peers.iter().filter_map(|(node, peer)| {
            let files = peer.report.as_ref()?.get(&merge_id)?;
            (peer.ignored_until <= now && is_selected(files)).then_some(*node)
        }));
        nodes.sort_unstable();
        nodes
    }

    fn update_peer(&self, node: NodeId, update: impl FnOnce(&mut Peer)) {
        update(self.peers.write().entry(node).or_default());
    }
}

impl Materializer {
    pub(super) async fn serve_inventory(
        self: Arc<Self>,
        _peer: Option<NodeId>,
        WatchInventory(known_digest): WatchInventory,
    ) -> Result<Option<(Digest, Arc<Report>)>, RpcError> {
        let mut reports = self.generations.inventory.own_report.subscribe();
        let change = reports.wait_for(|(digest, _)| *digest != known_digest);
        let report = tokio::time::timeout(MAX_POLL_TIME, change).await;
        Ok(report.ok().and_then(|report| Some(report.ok()?.clone())))
    }

    /// Follows the report of `node` until the future is dropped.
    pub(super) async fn watch_inventory(self: Arc<Self>, node: NodeId) {
        let (inventory, mut known) = (
            &self.generations.inventory,
            <(Digest, Arc<Report>)>::default(),
        );
        loop {
            let request = WatchInventory(known.0);
            let response = call_node(&self.context.pool, node, &request, POLL_TIMEOUT).await;
            let Ok(change) = response else {
                inventory.update_peer(node, |peer| peer.report = None);
                tokio::time::sleep(RECONNECT_INTERVAL).await;
                continue;
            };
            let is_changed = change.is_some();
            known = change.unwrap_or(known);
            inventory.update_peer(node, |peer| {
                (peer.report, peer.last_response_time) = (Some(known.1.clone()), Instant::now());
            });
            if is_changed {
                inventory.change.notify_one();
            }
            tokio::time::sleep(MIN_POLL_INTERVAL).await;
        }
    }
}
