//! The assignment of lanes and segments to nodes, as a function of the genesis file.
//!
//! Nodes are arranged in one cyclic sequence that visits the clusters round-robin. Replica set
//! number `s` is the `s`-th window of `2f + 2` consecutive nodes, so consecutive sets tile the
//! network exactly, and a few clusters together hold a copy of every set.

use tallyhouse_primitives::{ClusterId, Digest, Level, NodeId};

use crate::{Genesis, LaneId, SegmentId, TableId};

fn hash_to_integer(value: &impl serde::Serialize) -> usize {
    let Digest([first, second, third, ..]) = Digest::hash_value("tallyhouse/placement/v1", value);
    u32::from_le_bytes([first, second, third, 0]) as usize
}

impl Genesis {
    pub fn has_lane(&self, lane: LaneId) -> bool {
        match lane {
            LaneId::Stream(index) => index < self.parameters().stream_lane_count,
            LaneId::Late => true,
            LaneId::Bulk(index) => index < self.parameters().bulk_lane_count,
        }
    }

    /// Returns the first lane of the group of `lane`. Each `run_length` consecutive bulk lanes are a
    /// group with common replica sets, so a load can fill the segments of one run in parallel.
    pub fn get_lane_group(&self, lane: LaneId) -> LaneId {
        match lane {
            LaneId::Bulk(index) => {
                LaneId::Bulk(index - (u32::from(index) % self.parameters().run_length) as u16)
            }
            _ => lane,
        }
    }

    /// Returns one node of every cluster, in the order in which they become holders of `segment`.
    /// The first `2f + 2` are the replica set of its run.
    pub fn list_repair_order(&self, segment: SegmentId) -> Vec<NodeId> {
        let run = segment.index / u64::from(self.parameters().run_length);
        let lane_offset = match segment.lane {
            LaneId::Stream(_) | LaneId::Late => 0,
            LaneId::Bulk(index) => 1 + usize::from(index) / self.parameters().run_length as usize,
        };
        let run_offset = match run {
            0 => 0,
            _ => hash_to_integer(&self.get_lane_group(segment.lane)) + (run % (1 << 24)) as usize,
        };
        let set = hash_to_integer(&segment.table) + lane_offset + run_offset;
        let clusters = &self.config().clusters;
        let first_position = set as u64 * self.candidate_count() as u64;
        let cluster_count = clusters.len() as u64;
        let mut order: Vec<NodeId> = (first_position..first_position + cluster_count)
            .map(|position| {
                let cluster = (position % cluster_count) as u16;
                let node_count = clusters[usize::from(cluster)].nodes.len() as u64;
                NodeId {
                    cluster: ClusterId(cluster),
                    index: (position / cluster_count % node_count) as u16,
                }
            })
            .collect();
        // Without the rotation, only the clusters at window starts would be first sequencers.
        let replica_set = &mut order[..self.candidate_count()];
        replica_set.rotate_left(hash_to_integer(&(set as u64)) % replica_set.len());
        order
    }

    /// Returns the nodes that coordinate queries on a table of `row_count` rows in preference to its
    /// stream lanes' candidates, which are busy with ingest. A coordinator sees partial results, so
    /// there are none until the table has enough runs to reach every cluster.
    pub fn list_extra_coordinators(&self, table: TableId, row_count: u64) -> Vec<NodeId> {
        let (count, cluster_count) = (self.candidate_count(), self.cluster_count());
        let run_rows = self.geometry().row_capacity(Level::Segment) as u64
            * u64::from(self.parameters().run_length);
        let min_row_count = run_rows * cluster_count.div_ceil(self.append_quorum()) as u64;
        if cluster_count < 3 * count || row_count < min_row_count {
            return Vec::new();
        }
        self.list_lane_order(table, LaneId::Stream(0))[count..3 * count].to_vec()
    }

    /// Returns the order in which nodes become candidates of a lane: that of its first run. It is
    /// the same for a table's stream lanes and its late lane.
    pub fn list_lane_order(&self, table: TableId, lane: LaneId) -> Vec<NodeId> {
        self.list_repair_order(SegmentId {
            table,
            lane,
            index: 0,
        })
    }
}
