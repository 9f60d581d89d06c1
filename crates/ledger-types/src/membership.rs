//! The clusters and nodes of a network, as an entry of the signed state.

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{ClusterId, Identity, NodeId};

use crate::{ClusterConfig, NodeConfig, Parameters, ValidatorInfo, ValidatorPublicKey};

/// Ids are indexes, so a cluster or node that leaves keeps its entry.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// 0 for that of the genesis file. Each change adds one, and so does the migration to format 4,
    /// which can change the placement of new rows.
    pub version: u64,
    /// Indexed by [`ClusterId`].
    pub clusters: Vec<MemberCluster>,
    /// `f`: the number of clusters that may be Byzantine.
    pub max_faulty_clusters: u16,
    /// Those of the genesis file, with the changes that a quorum has approved.
    pub parameters: Parameters,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberCluster {
    pub status: MemberStatus,
    /// The key that manages the cluster and approves proposals. Its account receives the revenue.
    pub operator: Identity,
    /// Indexed by [`NodeId::index`]. Node 0 is the validator.
    pub nodes: Vec<MemberNode>,
    pub validator_key: ValidatorPublicKey,
    /// The `host:port` of the validator's consensus listener.
    pub consensus_address: String,
    /// The chain time before which only a quorum can replace the validator's key.
    pub next_rotation_at_ms: u64,
    /// The chain time at which the operator's past changes stop counting toward its rate limit.
    pub changes_expire_at_ms: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberNode {
    /// [`Membership::get_status`] combines it with that of the cluster.
    pub status: MemberStatus,
    pub identity: Identity,
    /// The `host:port` of the node's RPC listener.
    pub address: String,
    /// The limit on the estimated size of the segments of which the node is a holder.
    pub disk_limit_mib: Option<u64>,
}

/// Ordered so that a node has the greater of its own status and its cluster's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MemberStatus {
    /// The only status in which a node is chosen for new segments, lanes and tables.
    Active,
    Joining,
    /// Keeps its assignments.
    Draining,
    /// Its signatures are void, but rows can still be fetched from it.
    Expelled,
    Retired,
}

impl MemberStatus {
    /// Returns whether other nodes accept the member's signatures and calls.
    pub fn is_authorized(self) -> bool {
        match self {
            Self::Active | Self::Joining | Self::Draining => true,
            Self::Expelled | Self::Retired => false,
        }
    }

    /// Returns whether the member's assignments must move to others.
    pub fn is_departing(self) -> bool {
        matches!(self, Self::Draining | Self::Expelled)
    }

    /// Returns whether a cluster with this status has a validator, and a vote on proposals.
    pub fn is_voting(self) -> bool {
        matches!(self, Self::Active | Self::Draining)
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Active => "active",
            Self::Joining => "joining",
            Self::Draining => "draining",
            Self::Expelled => "expelled",
            Self::Retired => "retired",
        }
    }
}

impl From<ClusterConfig> for MemberCluster {
    fn from(config: ClusterConfig) -> Self {
        let convert_node = |NodeConfig { identity, address }| MemberNode {
            status: MemberStatus::Active,
            identity,
            address,
            disk_limit_mib: None,
        };
        Self {
            status: MemberStatus::Active,
            operator: config.operator,
            nodes: config.nodes.into_iter().map(convert_node).collect(),
            validator_key: config.validator_key,
            consensus_address: config.consensus_address,
            next_rotation_at_ms: 0,
            changes_expire_at_ms: 0,
        }
    }
}

impl Membership {
    /// The number of clusters of any status.
    pub fn cluster_count(&self) -> usize {
        self.clusters.len()
    }

    /// `f`.
    pub fn max_faulty_clusters(&self) -> usize {
        self.max_faulty_clusters.into()
    }

    /// The clusters that an append certificate needs, and the holders that a segment needs: `f + 2`.
    pub fn append_quorum(&self) -> usize {
        self.max_faulty_clusters() + 2
    }

    /// The size of a replica set: `2f + 2`, which never exceeds the number of active clusters.
    pub fn candidate_count(&self) -> usize {
        2 * self.max_faulty_clusters() + 2
    }

    /// Returns a cluster of any status.
    pub fn get_cluster(&self, cluster: ClusterId) -> Option<&MemberCluster> {
        self.clusters.get(usize::from(cluster.0))
    }

    /// Returns a node of any status.
    pub fn get_node(&self, node: NodeId) -> Option<&MemberNode> {
        let cluster = self.get_cluster(node.cluster)?;
        cluster.nodes.get(usize::from(node.index))
    }

    pub fn get_status(&self, node: NodeId) -> Option<MemberStatus> {
        let cluster = self.get_cluster(node.cluster)?;
        Some(cluster.status.max(self.get_node(node)?.status))
    }

    pub fn is_authorized(&self, node: NodeId) -> bool {
        (self.get_status(node)).is_some_and(MemberStatus::is_authorized)
    }

    pub fn is_active(&self, node: NodeId) -> bool {
        self.get_status(node) == Some(MemberStatus::Active)
    }

    /// Returns the node of any status whose key is `identity`, by a linear search.
    pub fn find_any_node(&self, identity: &Identity) -> Option<NodeId> {
        let mut nodes = self.list_all_nodes();
        nodes.find_map(|(id, node)| (node.identity == *identity).then_some(id))
    }

    /// Returns the clusters that have a validator and a vote on proposals, in ascending order.
    pub fn list_voting_clusters(&self) -> impl Iterator<Item = (ClusterId, &MemberCluster)> {
        let clusters = self.list_clusters().zip(&self.clusters);
        clusters.filter(|(_, cluster)| cluster.status.is_voting())
    }

    pub fn list_validators(&self) -> Vec<ValidatorInfo> {
        let validators = self.list_voting_clusters().filter_map(|(cluster, entry)| {
            Some(ValidatorInfo {
                cluster,
                identity: entry.nodes.first()?.identity,
                validator_key: entry.validator_key.clone(),
            })
        });
        validators.collect()
    }

    /// Returns the authorized node whose key is `identity`, by a linear search.
    pub fn find_node(&self, identity: &Identity) -> Option<NodeId> {
        (self.find_any_node(identity)).filter(|node| self.is_authorized(*node))
    }

    /// Returns the clusters of any status.
    pub fn list_clusters(&self) -> impl Iterator<Item = ClusterId> + use<> {
        (0..self.cluster_count() as u16).map(ClusterId)
    }

    /// Returns the authorized nodes.
    pub fn list_nodes(&self) -> impl Iterator<Item = (NodeId, &MemberNode)> {
        (self.list_all_nodes()).filter(|(node, _)| self.is_authorized(*node))
    }

    /// Returns the nodes of any status, in ascending order.
    pub fn list_all_nodes(&self) -> impl Iterator<Item = (NodeId, &MemberNode)> {
        let clusters = self.list_clusters().zip(&self.clusters);
        clusters.flat_map(|(cluster, entry)| {
            (0..)
                .zip(&entry.nodes)
                .map(move |(index, node)| (NodeId { cluster, index }, node))
        })
    }
}
