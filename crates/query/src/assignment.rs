//! The assignment of one query's pieces to workers.

use std::{cmp::Reverse, collections::HashMap, sync::Arc};

use tallyhouse_ledger::LaneId;
use tallyhouse_primitives::{ClusterId, NodeId};
use tallyhouse_rpc::RpcError;

use crate::{admission::AdmittedQuery, partition::PieceUnits, worker::PieceTask};

/// The clusters of the stream lanes' candidates already ingest, derive views and prove the tail. They
/// get no other piece if it has this many other holders. With fewer, those would become the hot spot.
const MIN_OTHER_HOLDER_COUNT: usize = 3;

/// A piece with its possible workers, in the order in which they are tried.
pub struct AssignedPiece {
    pub task: Arc<PieceTask>,
    pub workers: Vec<NodeId>,
    /// The number of leading `workers` that have signed for the piece's rows.
    pub holder_count: usize,
}

/// The number of pieces that each node and each cluster is the first choice for.
#[derive(Default)]
struct WorkerLoads {
    nodes: HashMap<NodeId, usize>,
    clusters: HashMap<ClusterId, usize>,
}

impl WorkerLoads {
    fn add_load(&mut self, node: NodeId) {
        *self.nodes.entry(node).or_default() += 1;
        *self.clusters.entry(node.cluster).or_default() += 1;
    }

    /// Moves the least loaded of `holders` to the front, and counts a piece for it. The earliest wins
    /// a tie. Clusters count too, since their nodes may share machines.
    fn select_worker(&mut self, holders: &mut [NodeId]) {
        let get_load = |index: &usize| {
            let node = holders[*index];
            self.nodes.get(&node).unwrap_or(&0) + self.clusters.get(&node.cluster).unwrap_or(&0)
        };
        if let Some(index) = (0..holders.len()).min_by_key(get_load) {
            holders[..=index].rotate_right(1);
            self.add_load(holders[0]);
        }
    }
}

/// Spreads `pieces` evenly over their holders: a scan is as slow as its busiest worker.
///
/// The assignment is greedy from the newest piece and reads no local state, so that coordinators
/// agree on it, and time ranges that end at the present reach the same workers' caches.
pub fn assign_pieces(
    query: &Arc<AdmittedQuery>,
    mut pieces: Vec<PieceUnits>,
) -> Result<Vec<AssignedPiece>, RpcError> {
    pieces.sort_by_cached_key(|piece| Reverse(piece.units.iter().map(|x| x.unit.days.last).max()));
    let mut loads = WorkerLoads::default();
    let table = query.request.message.table;
    let candidates = (query.block.state.get_lane(table, LaneId::Stream(0))?).candidates;
    let is_streaming = |node: &NodeId| candidates.iter().any(|x| x.cluster == node.cluster);
    let assign_piece = |piece| {
        let task = PieceTask::new(query, piece)?;
        let (mut workers, holder_count) = task.piece.rank_workers(query, task.statement.digest());
        // The tail changes with every version, and would change the assignment of all other pieces.
        if !task.piece.id.group.is_tail() {
            let mut holders = &mut workers[..holder_count];
            let other_count = holders.iter().filter(|node| !is_streaming(node)).count();
            if other_count >= MIN_OTHER_HOLDER_COUNT {
                holders.sort_by_key(is_streaming);
                holders = &mut holders[..other_count];
            }
            loads.select_worker(holders);
        }
        Ok(AssignedPiece {
            task,
            workers,
            holder_count,
        })
    };
    pieces.into_iter().map(assign_piece).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_go_to_distinct_clusters_then_to_distinct_nodes() {
        let build_node = |cluster, index| NodeId {
            cluster: ClusterId(cluster),
            index,
        };
        let nodes = [build_node(0, 0), build_node(0, 1), build_node(1, 0)];
        let mut loads = WorkerLoads::default();
        for expected in [[0, 1, 2], [2, 0, 1], [1, 0, 2], [2, 0, 1]] {
            let mut holders = nodes;
            loads.select_worker(&mut holders);
            assert_eq!(holders, expected.map(|index| nodes[index]));
        }
    }
}
