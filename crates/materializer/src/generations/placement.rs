//! The assignment of shards to nodes.
//!
//! A merged shard's holders follow from its quantile among the shards of its generation. Keys keep about their
//! quantile from one generation to the next, so one node usually holds a key's shard of each, and a
//! selective query needs one piece.

use std::collections::BTreeSet;

use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{Generation, SegmentInterval, StateReader, Table, TableId, ViewId};
use tallyhouse_primitives::{Digest, Level, NodeId};

use crate::PreparedView;

/// A coordinator copies a generation of a materialized view that has at most this share of the values
/// of the table's replicated segments.
const COPIED_SHARE_DIVISOR: u64 = 4;
const CUBOID_COPY_COUNT: usize = 3;

/// The order in which nodes sign or hold one shard.
pub(super) struct ShardPlacement<'a> {
    /// The order is their concatenation.
    candidates: [&'a [NodeId]; 3],
    /// At least 2. A shard can be derived again, so it needs fewer copies than signers.
    pub copy_count: usize,
}

/// Returns `merge_nodes` from one on that depends on `key`.
pub(super) fn rotate_nodes(merge_nodes: &[NodeId], key: &impl serde::Serialize) -> Vec<NodeId> {
    let Digest([low, high, ..]) = Digest::hash_value("tallyhouse/merge-order/v2", key);
    let mut nodes = merge_nodes.to_vec();
    nodes.rotate_left(usize::from(u16::from_le_bytes([low, high])) % merge_nodes.len());
    nodes
}

/// Returns those of `merge_nodes` that derive and hold the generations of a cuboid: twice `min_cluster_count`, and
/// more if they are in fewer clusters than that count. A node that joins or leaves displaces no more than one other.
pub(super) fn select_team(
    merge_nodes: &[NodeId],
    min_cluster_count: usize,
    cuboid: (TableId, ViewId),
) -> Vec<NodeId> {
    let (mut nodes, mut clusters) = (merge_nodes.to_vec(), BTreeSet::new());
    nodes.sort_by_cached_key(|node| {
        Digest::hash_value("tallyhouse/cuboid-team/v6", &(cuboid, node))
    });
    let is_needed = |(index, node): &(usize, NodeId)| {
        let is_needed = *index < 2 * min_cluster_count || clusters.len() < min_cluster_count;
        clusters.insert(node.cluster);
        is_needed
    };
    Vec::from_iter(
        nodes
            .into_iter()
            .enumerate()
            .take_while(is_needed)
            .map(|x| x.1),
    )
}

/// Returns how many of the first `nodes` share `shard_count` shards. They include every cluster.
pub(super) fn count_sharing_nodes(nodes: &[NodeId], shard_count: usize) -> usize {
    let mut clusters = BTreeSet::new();
    let counts = (1..)
        .zip(nodes)
        .filter(|(_, node)| clusters.insert(node.cluster));
    shard_count.clamp(counts.last().map_or(0, |(count, _)| count), nodes.len())
}

impl<'a> ShardPlacement<'a> {
    /// Spreads the shards by their quantiles over the first `sharing_count` of `nodes`.
    pub fn new(nodes: &'a [NodeId], sharing_count: usize, index: u32, shard_count: usize) -> Self {
        let first = index as usize * sharing_count / shard_count;
        let end = ((index as usize + 1) * sharing_count).div_ceil(shard_count);
        Self::from_rotation(nodes, sharing_count, first, end - first + 1)
    }

    /// The first `quorum` of `nodes` have the rows of a run, so each holds every shard. They take turns
    /// in computing the commitments.
    pub fn for_run(nodes: &'a [NodeId], quorum: usize, index: u32) -> Self {
        let sharing_count = quorum.min(nodes.len());
        Self::from_rotation(nodes, sharing_count, index as usize % sharing_count, quorum)
    }

    /// The generations that have one shard share their holders, so that a query over a small cuboid is one piece.
    /// The shards of the others spread over the whole `team`.
    pub fn for_cuboid(
        team: &'a [NodeId],
        partition: SegmentInterval,
        index: u32,
        shard_count: usize,
    ) -> Self {
        let partition_number = (partition.end / partition.count_segments()) as usize;
        let first = match shard_count {
            1 => 0,
            _ => partition_number * CUBOID_COPY_COUNT + index as usize * team.len() / shard_count,
        };
        Self::from_rotation(team, team.len(), first % team.len(), CUBOID_COPY_COUNT)
    }

    fn from_rotation(
        nodes: &'a [NodeId],
        sharing_count: usize,
        first: usize,
        copy_count: usize,
    ) -> Self {
        Self {
            candidates: [
                &nodes[first..sharing_count],
                &nodes[..first],
                &nodes[sharing_count..],
            ],
            copy_count,
        }
    }

    pub fn find_first(&self, is_counted: impl Fn(&NodeId) -> bool) -> Option<NodeId> {
        self.candidates
            .into_iter()
            .flatten()
            .copied()
            .find(is_counted)
    }

    /// Returns how many clusters have a candidate before `node` that `is_counted` accepts, if they are
    /// fewer than `limit` and do not include that of `node`.
    pub fn find_rank(
        &self,
        node: NodeId,
        limit: usize,
        is_counted: impl Fn(&NodeId) -> bool,
    ) -> Option<usize> {
        let mut clusters = Vec::new();
        for candidate in self.candidates.into_iter().flatten() {
            if clusters.len() >= limit || clusters.last() == Some(&node.cluster) {
                break;
            } else if *candidate == node {
                return Some(clusters.len());
            } else if !clusters.contains(&candidate.cluster) && is_counted(candidate) {
                clusters.push(candidate.cluster);
            }
        }
        None
    }
}

/// Returns whether every coordinator of `table` keeps all shards of `generation`.
pub(super) fn is_copied_to_coordinators(
    state: &State,
    table: &Table,
    view: &PreparedView,
    generation: &Generation,
) -> bool {
    let geometry = state.genesis().geometry();
    let value_count =
        (u64::from(generation.page_count) << geometry.page_bits) * view.vectors.len() as u64;
    let replicated_count = u64::from(state.get_replication(table.id).replicated_segments)
        * geometry.row_capacity(Level::Segment) as u64
        * u64::from(table.head.vector_count);
    view.layout.get_rollup().is_some() && value_count <= replicated_count / COPIED_SHARE_DIVISOR
}

#[cfg(test)]
mod tests {
    use tallyhouse_primitives::ClusterId;

    use super::*;

    #[test]
    fn shards_spread_over_all_nodes_and_their_signers_over_distinct_clusters() {
        // Six clusters, of which the first two have five nodes.
        let nodes = (0..5).flat_map(|index| {
            (0..6).map(move |x| NodeId {
                cluster: ClusterId(x),
                index,
            })
        });
        let mut nodes = Vec::from_iter(nodes.filter(|x| x.index == 0 || x.cluster.0 < 2));
        nodes.rotate_left(4);
        assert_eq!(
            [1, 1_000].map(|x| count_sharing_nodes(&nodes[..4], x)),
            [4, 4]
        );
        let (sharing_count, mut first_nodes) = (count_sharing_nodes(&nodes, 28), BTreeSet::new());
        for index in 0..28 {
            let placement = ShardPlacement::new(&nodes, sharing_count, index, 28);
            first_nodes.extend(
                nodes
                    .iter()
                    .filter(|x| placement.find_rank(**x, 1, |_| true).is_some()),
            );
            let is_live = |node: &NodeId| *node != nodes[2];
            let signers = nodes
                .iter()
                .filter(|x| is_live(x) && placement.find_rank(**x, 6, is_live).is_some());
            let mut clusters = Vec::from_iter(signers.map(|node| node.cluster.0));
            clusters.sort_unstable();
            assert_eq!(clusters, [0, 1, 2, 3, 4, 5]);
        }
        assert_eq!(first_nodes, BTreeSet::<NodeId>::from_iter(nodes));
    }

    #[test]
    fn teams_have_enough_clusters_share_the_work_and_survive_a_departure() {
        let build_node = |x: u16| NodeId {
            cluster: ClusterId(x % 28),
            index: (x / 28) as _,
        };
        let (nodes, mut team_counts) = (Vec::from_iter((0..140).map(build_node)), [0; 140]);
        for cuboid in (0..300).map(|view| (TableId(1), ViewId(view))) {
            let team = select_team(&nodes, 14, cuboid);
            assert!(BTreeSet::from_iter(team.iter().map(|x| x.cluster)).len() >= 14);
            (team_counts.iter_mut().zip(&nodes))
                .for_each(|(x, y)| *x += u32::from(team.contains(y)));
            let later_team = select_team(&nodes[1..], 14, cuboid);
            assert!(team.iter().filter(|x| !later_team.contains(x)).count() <= 1);
        }
        assert!(
            team_counts.iter().all(|count| (35..=85).contains(count)),
            "{team_counts:?}"
        );
    }

    #[test]
    fn one_node_holds_a_quantile_of_every_generation_although_it_shifts() {
        let nodes = Vec::from_iter((0..28).map(|x| NodeId {
            cluster: ClusterId(x),
            index: 0,
        }));
        let list_holders = |quantile: f64, shard_count: usize| {
            let placement = ShardPlacement::new(
                &nodes,
                28,
                (quantile * shard_count as f64) as u32,
                shard_count,
            );
            placement.candidates.concat()[..placement.copy_count].to_vec()
        };
        for quantile in (1..99).map(|percent| f64::from(percent) / 100.0) {
            let generations = [
                (256, 0.0),
                (128, 0.01),
                (64, -0.01),
                (16, 0.005),
                (8, -0.005),
            ];
            let holders = generations.map(|(count, shift)| list_holders(quantile + shift, count));
            assert!(holders[0].len() <= 3);
            assert!(
                nodes
                    .iter()
                    .any(|x| holders.iter().all(|all| all.contains(x)))
            );
        }
    }
}
