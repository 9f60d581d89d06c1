//! Injects faults into the nodes of a [`LocalNetwork`] through their fault files.

use std::{path::PathBuf, time::Duration};

use anyhow::ensure;
use tallyhouse_node::Faults;
use tallyhouse_primitives::{ClusterId, NodeId};

use crate::{
    LocalNetwork,
    process::{is_process_paused, wait_until},
};

const APPLY_TIMEOUT: Duration = Duration::from_secs(60);

impl LocalNetwork {
    /// Sets the faults of `nodes`, and blocks until the running ones have applied them.
    pub fn set_faults(&self, nodes: &[NodeId], faults: &Faults) -> anyhow::Result<()> {
        self.apply_faults(nodes, |_| faults.clone())
    }

    /// Replaces every node's faults with a simulated partition between `side` and the other
    /// clusters. Users still reach every node. An empty `side` heals it.
    pub fn partition_clusters(&self, side: &[ClusterId]) -> anyhow::Result<()> {
        self.apply_faults(&self.list_nodes(), |node| {
            let is_on_side = side.contains(&node.cluster);
            let clusters = self.get_membership().list_clusters();
            Faults {
                unreachable_clusters: clusters
                    .filter(|cluster| side.contains(cluster) != is_on_side)
                    .collect(),
                ..Faults::default()
            }
        })
    }

    pub(crate) fn get_fault_path(&self, node: NodeId) -> PathBuf {
        self.get_node_file(node, "faults.toml")
    }

    fn apply_faults(
        &self,
        nodes: &[NodeId],
        get_faults: impl Fn(NodeId) -> Faults,
    ) -> anyhow::Result<()> {
        for &node in nodes {
            get_faults(node).save(&self.get_fault_path(node))?;
        }
        for &node in nodes {
            let is_done = wait_until(APPLY_TIMEOUT, || {
                self.get_pid(node).is_none_or(is_process_paused)
                    || get_faults(node).is_applied(&self.get_fault_path(node))
            });
            ensure!(
                is_done,
                "node {node} has not applied its fault file after {APPLY_TIMEOUT:?}"
            );
        }
        Ok(())
    }
}
