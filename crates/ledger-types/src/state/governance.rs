//! Proposals that await a quorum, and the progress of the moves that follow a change of members.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{ClusterId, Identity, NodeId, codec::Extension};

use crate::{Membership, MembershipChange, SegmentId, compute_quorum};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MembershipProposal {
    pub change: MembershipChange,
    pub proposer: ClusterId,
    /// Operator keys. One that has since been replaced, or whose cluster has left, does not count.
    pub approvers: BTreeSet<Identity>,
    pub expires_at_ms: u64,
}

impl MembershipProposal {
    pub fn list_approving_clusters(&self, membership: &Membership) -> Vec<ClusterId> {
        let clusters = membership.list_voting_clusters();
        let approving = clusters.filter(|(_, cluster)| self.approvers.contains(&cluster.operator));
        approving.map(|(id, _)| id).collect()
    }
}

impl Membership {
    /// Returns the number of clusters that must approve a proposal.
    pub fn compute_approval_quorum(&self) -> usize {
        compute_quorum(self.list_voting_clusters().count())
    }
}

/// A cursor that makes passes over all assignments, until one pass finds nothing left to do.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rebalancing {
    /// The chain time before which the cursor does not advance.
    pub resume_at_ms: u64,
    /// The estimated bytes of each holder after the moves so far, once a pass has counted them.
    pub loads: Option<BTreeMap<NodeId, u64>>,
    /// The moved segments that are still being copied.
    pub copying_segments: Vec<SegmentId>,
    /// For each node, the number of `copying_segments` that it has yet to attest.
    #[serde(with = "Extension::<6>")]
    pub pending_copies: BTreeMap<NodeId, u32>,
    /// The chain time at which a copy last started or ended.
    pub progress_at_ms: u64,
    /// The [`RebalancingPass::pending_count`] of the previous pass, if there was one.
    pub previous_pending_count: Option<u64>,
    pub finished_pass_count: u64,
    /// Whether the previous pass found nothing to do, so that the cursor only watches disk limits.
    pub is_settled: bool,
    pub pass: RebalancingPass,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RebalancingPass {
    pub next_table_id: u64,
    /// The hash of that table's next run, or `None` before its lanes.
    pub next_run_hash: Option<u64>,
    /// The estimated bytes of each holder in the visited runs.
    pub loads: BTreeMap<NodeId, u64>,
    /// The visited lanes, segments and secrets that named a departing node, or lacked active holders.
    pub pending_count: u64,
    pub move_count: u64,
}
