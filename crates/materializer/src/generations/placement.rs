//! The assignment of shards to a table's merge nodes.
//!
//! A shard's nodes follow from its quantile among the shards of its generation. Keys keep about their
//! quantile from one generation to the next, so one node usually holds a key's shard of each, and a
//! selective query needs one piece.

use tallyhouse_ledger::{Generation, State, StateReader, Table};
use tallyhouse_primitives::{Digest, Level, NodeId};

use crate::PreparedView;

/// A coordinator copies a generation of a materialized view that has at most this share of the values
/// of the table's replicated segments.
const COPIED_SHARE_DIVISOR: u64 = 4;

pub(super) struct ShardPlacement {
    /// Every merge node, in the order in which they sign and hold the shard.
    pub candidates: Vec<NodeId>,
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

impl ShardPlacement {
    /// `nodes` are in the same order for all generations of the view.
    pub fn new(nodes: &[NodeId], index: u32, shard_count: usize) -> Self {
        let first = index as usize * nodes.len() / shard_count;
        let end = ((index as usize + 1) * nodes.len()).div_ceil(shard_count);
        let mut candidates = nodes.to_vec();
        candidates.rotate_left(first);
        Self {
            candidates,
            copy_count: end - first + 1,
        }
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
    fn one_node_holds_a_quantile_of_every_generation_although_it_shifts() {
        let nodes = Vec::from_iter((0..28).map(|x| NodeId {
            cluster: ClusterId(x),
            index: 0,
        }));
        let list_holders = |quantile: f64, shard_count: usize| {
            let placement =
                ShardPlacement::new(&nodes, (quantile * shard_count as f64) as u32, shard_count);
            placement.candidates[..placement.copy_count].to_vec()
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
