//! The state of lanes, sessions and segment holders.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{
    ClusterId, Digest, Geometry, LedgerRules, Level, NodeId, codec::Extension,
};

use crate::{
    BatchInfo, FeedPosition, Genesis, LaneId, Membership, Placement, Rejection, RowOrigin,
    SegmentId, SessionTip, TableId,
};

/// How long after a session's expiry the state keeps it. Chunks signed before the expiry are still
/// accepted, and receipts are still provable, during this time.
pub const SESSION_RETENTION_MS: u64 = 600_000;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lane {
    pub table: TableId,
    pub id: LaneId,
    /// The version of the membership from which all candidates were last chosen.
    #[serde(with = "Extension::<4>")]
    pub membership_version: u64,
    /// Increases when the sequencer or a candidate is replaced.
    pub epoch: u64,
    /// Increases when the sequencer is replaced.
    pub rotation_count: u64,
    /// The digest of the last saved chunk, or zero.
    pub head: Digest,
    /// The rows that the lane's upserts have added to its revision lane without a retraction.
    #[serde(with = "Extension::<4>")]
    pub inserted_count: u64,
    pub row_count: u64,
    /// The `2f + 2` nodes, in distinct clusters, that may sign the lane's chunks. An output lane of
    /// rewrites has none.
    pub candidates: Vec<NodeId>,
    /// The complaints of this epoch.
    pub complaints: Vec<Vote>,
    /// The index in the lane's order at which the search for a replacement candidate starts.
    pub replacement_index: u16,
}

/// A complaint or loss report that has not reached its threshold.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub voter: ClusterId,
    /// The sequencer or holder that the vote is against.
    pub subject: NodeId,
    pub expires_at_height: u64,
}

/// A session's high-water mark.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Session {
    pub lane: LaneId,
    /// That of the last batch, if it belongs to a feed.
    #[serde(with = "Extension::<4>")]
    pub position: Option<FeedPosition>,
    /// The number of saved batches: exactly those with a lower sequence are saved.
    pub next_sequence: u64,
    /// The ledger sets it for a resumable load.
    #[serde(with = "Extension::<5>")]
    pub origin: RowOrigin,
    pub row_count: u64,
    /// A hash chain over the saved batches, which the writer can recompute with `advance`.
    pub batches_digest: Digest,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentHolders {
    /// The replica set of a full segment that was sealed, or lost a node, in format 4 or later.
    /// Read it with [`Self::select_replica_set`].
    #[serde(with = "Extension::<4>")]
    pub replicas: Vec<NodeId>,
    /// The number that a streamed segment got when it was sealed, which selects its replica set.
    /// Any other segment is placed by its lane.
    #[serde(with = "Extension::<2>")]
    pub number: Option<u64>,
    /// The nodes, in distinct clusters, that signed for all saved rows of the segment. Sorted.
    pub nodes: Vec<NodeId>,
    /// The nodes that `f + 1` clusters reported. A node leaves this list by attesting again.
    pub lost: Vec<NodeId>,
    pub reports: Vec<Vote>,
}

impl Lane {
    /// Returns a lane as it is before any record names it.
    pub fn new(genesis: &Genesis, table: TableId, id: LaneId) -> Self {
        let candidates = genesis.initial_placement().list_candidates(table, id);
        Self {
            table,
            id,
            membership_version: 0,
            epoch: 0,
            rotation_count: 0,
            head: Digest::default(),
            inserted_count: 0,
            row_count: 0,
            replacement_index: candidates.len() as u16,
            candidates,
            complaints: Vec::new(),
        }
    }

    /// Returns the candidate that orders this epoch's batches. Lanes that share their candidates
    /// start at different ones.
    pub fn get_sequencer(&self) -> NodeId {
        self.get_later_sequencer(0)
    }

    /// Returns the sequencer after `rotation_count` further rotations.
    #[allow(
        clippy::indexing_slicing,
        reason = "a lane that takes chunks has `2f + 2` candidates"
    )]
    pub fn get_later_sequencer(&self, rotation_count: u64) -> NodeId {
        let offset = match self.id {
            LaneId::Stream(index) => 1 + u64::from(index),
            LaneId::Late
            | LaneId::Generation(_)
            | LaneId::Rewritten
            | LaneId::RewrittenRetractions => 0,
            LaneId::Retraction(_) | LaneId::Revision(_) => 1 + u64::from(LaneId::STREAM_SET_SIZE),
            // Among the first `f + 2` candidates, which are the usual signers of the whole group.
            LaneId::Bulk(index) => u64::from(index) % (self.candidates.len() as u64 / 2 + 1),
        };
        let index = self.rotation_count + rotation_count + offset;
        self.candidates[(index % self.candidates.len() as u64) as usize]
    }

    /// Returns the number that orders the lane's chunks. Each one raises it by the rows of its batches.
    pub fn get_position(&self) -> u64 {
        self.row_count.saturating_add(self.inserted_count)
    }

    /// Returns the segment that the next row goes to. It may have no rows yet.
    pub fn get_open_segment(&self, geometry: Geometry) -> SegmentId {
        SegmentId {
            table: self.table,
            lane: self.id,
            index: self.row_count >> geometry.row_bits(Level::Segment),
        }
    }

    /// Returns the number of saved rows in segment `index`.
    pub fn count_segment_rows(&self, geometry: Geometry, index: u64) -> u64 {
        let capacity = geometry.row_capacity(Level::Segment) as u64;
        self.row_count
            .saturating_sub(index.saturating_mul(capacity))
            .min(capacity)
    }
}

impl Session {
    /// Returns the mark of a session with no saved batch.
    pub fn new(lane: LaneId) -> Self {
        Self {
            lane,
            position: None,
            next_sequence: 0,
            origin: RowOrigin::Unknown,
            row_count: 0,
            batches_digest: Digest::default(),
        }
    }

    pub fn get_tip(&self) -> SessionTip {
        SessionTip {
            next_sequence: self.next_sequence,
            position_tag: self.position.map(|x| x.tag).unwrap_or_default(),
        }
    }

    /// Records `batch` as saved in `lane`, if it is the session's next batch.
    pub fn advance(&mut self, lane: LaneId, batch: &BatchInfo) -> Result<(), Rejection> {
        if lane != self.lane {
            return Err(Rejection::WrongLane {
                expected: self.lane,
                actual: lane,
            });
        }
        self.get_tip().check_next_batch(batch)?;
        self.position = batch.feed.map(|link| link.position);
        self.next_sequence += 1;
        self.row_count += u64::from(batch.row_count);
        // A batch stays the same one when its writer signs it again after a fence or its expiry.
        let batch = BatchInfo {
            preconditions: Default::default(),
            fence_count: 0,
            ..*batch
        };
        self.batches_digest = Digest::hash_value(
            "tallyhouse/session-batches/v1",
            &(self.batches_digest, batch),
        );
        Ok(())
    }
}

impl SegmentHolders {
    /// Returns the `2f + 2` nodes that are assigned `segment`: the lane's candidates while it is
    /// open, and then the stored ones, or else those of the placement of `genesis`.
    pub fn select_replica_set(
        &self,
        genesis: &Genesis,
        lane: &Lane,
        segment: SegmentId,
        format_version: u16,
    ) -> Vec<NodeId> {
        if lane.get_open_segment(genesis.geometry()) == segment {
            return lane.candidates.clone();
        }
        let (placement, no_nodes) = (genesis.initial_placement(), &BTreeSet::new());
        match self.replicas.is_empty() {
            true => self.choose_replicas(placement, segment, &[], no_nodes, format_version),
            false => self.replicas.clone(),
        }
    }

    /// Returns the first `2f + 2` nodes that are not lost, in distinct clusters, of `preferred`
    /// followed by the repair order of the full `segment`. Those of `inactive_nodes` that are no
    /// holders are chosen only if there are too few others.
    pub fn choose_replicas(
        &self,
        placement: &Placement,
        segment: SegmentId,
        preferred: &[NodeId],
        inactive_nodes: &BTreeSet<NodeId>,
        format_version: u16,
    ) -> Vec<NodeId> {
        let mut order = match self.number {
            Some(number) => placement.list_run_order(segment.table, number),
            None => placement.list_repair_order(segment),
        };
        if !self.lost.is_empty() || !inactive_nodes.is_empty() {
            order = placement.extend_order(order, format_version);
        }
        if !preferred.is_empty() {
            order = [preferred, &order].concat();
        }
        // Nodes that are not lost come first, then lost nodes by the age of their report.
        order.sort_by_key(|node| {
            let is_inactive = inactive_nodes.contains(node) && !self.nodes.contains(node);
            (self.lost.iter().position(|lost| lost == node), is_inactive)
        });
        let mut clusters = BTreeSet::new();
        let nodes = order.into_iter().filter(|x| clusters.insert(x.cluster));
        // Collecting would keep the capacity of `order` in the state.
        let mut replicas = Vec::with_capacity(placement.candidate_count);
        replicas.extend(nodes.take(placement.candidate_count));
        replicas
    }

    /// Returns the replicas whose copies count toward the `f + 2` that `segment` needs. From format 3
    /// on, a lost node counts for a full segment only if there are too few others, because it can
    /// attest a copy that it withholds. An expelled node never counts.
    pub fn select_counted_replicas(
        &self,
        genesis: &Genesis,
        membership: &Membership,
        lane: &Lane,
        segment: SegmentId,
        format_version: u16,
    ) -> Vec<NodeId> {
        let mut replicas = self.select_replica_set(genesis, lane, segment, format_version);
        replicas.retain(|node| membership.is_authorized(*node));
        if LedgerRules::new(format_version).has_complete_repair
            && lane.get_open_segment(genesis.geometry()) != segment
        {
            let unreported_count = replicas.partition_point(|node| !self.lost.contains(node));
            replicas.truncate(unreported_count.max(membership.append_quorum()));
        }
        replicas
    }

    /// Returns the number of further holders that `counted_replicas` must have.
    pub fn compute_deficit(&self, membership: &Membership, counted_replicas: &[NodeId]) -> usize {
        let holders = self.nodes.iter().filter(|x| counted_replicas.contains(x));
        membership.append_quorum().saturating_sub(holders.count())
    }
}
