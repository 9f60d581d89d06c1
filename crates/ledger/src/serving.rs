//! The nodes that serve a table's queries.
//!
//! Every query reads the newest rows. So besides the candidates of the first stream lane, a large
//! table has *read replicas*, which copy that lane set's open segments and sign nothing. Both kinds
//! coordinate queries, and so see partial results before suppression, and bill buyers.

use tallyhouse_primitives::{Level, NodeId};

use crate::{Genesis, LaneId, Rejection, SegmentId, State, TableId};

impl Genesis {
    /// Returns the read replicas of a table of `row_count` rows whose first stream lane has
    /// `candidates`: one for each segment of rows, in other clusters.
    ///
    /// They are at most twice as many as the candidates, since each coordinator has its own escrow
    /// and credit window for every buyer.
    pub fn list_read_replicas(
        &self,
        table: TableId,
        row_count: u64,
        candidates: &[NodeId],
    ) -> Vec<NodeId> {
        let segment_count = row_count / self.geometry().row_capacity(Level::Segment) as u64;
        // Candidates that were replaced as lost are skipped too.
        let others = self.list_lane_order(table, LaneId::Stream(0)).into_iter();
        (others.skip(self.candidate_count()))
            .filter(|node| candidates.iter().all(|x| x.cluster != node.cluster))
            .take(segment_count.min(2 * self.candidate_count() as u64) as usize)
            .collect()
    }
}

impl State {
    pub fn list_read_replicas(&self, table: TableId) -> Result<Vec<NodeId>, Rejection> {
        let candidates = self.get_lane(table, LaneId::Stream(0))?.candidates;
        let row_count = self.get_content(table)?.row_count;
        Ok(self
            .genesis()
            .list_read_replicas(table, row_count, &candidates))
    }

    /// Returns whether `node` may copy `segment` as a read replica.
    pub fn is_read_replica(&self, segment: SegmentId, node: NodeId) -> bool {
        let geometry = self.genesis().geometry();
        segment.lane.get_stream_set() == Some(0)
            && (self.get_lane(segment.table, segment.lane))
                .is_ok_and(|lane| lane.get_open_segment(geometry) == segment)
            && (self.list_read_replicas(segment.table)).is_ok_and(|nodes| nodes.contains(&node))
    }

    /// Returns whether `node` may coordinate queries on `table`.
    pub fn is_coordinator(&self, table: TableId, node: NodeId) -> Result<bool, Rejection> {
        let candidates = self.get_lane(table, LaneId::Stream(0))?.candidates;
        Ok(candidates.contains(&node) || self.list_read_replicas(table)?.contains(&node))
    }
}
