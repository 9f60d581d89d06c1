//! Nodes' votes on sequencers and on the holders of segments.

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{NodeId, Signable};

use crate::{LaneId, SegmentId, TableId};

/// The limit on how far a vote's `expires_at_height` may be ahead of the block that includes it.
pub const MAX_VOTE_LIFETIME_BLOCKS: u64 = 10_000;

/// A candidate's vote to replace a lane's sequencer. `f + 1` unexpired complaints end the epoch,
/// and so does one from the sequencer itself.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Complaint {
    pub table: TableId,
    pub lane: LaneId,
    pub epoch: u64,
    /// The number of the next sequencers, at most `f`, that the vote is against as well. The new epoch
    /// skips those with `f + 1` votes.
    #[serde(with = "tallyhouse_primitives::codec::Extension::<6>")]
    pub skipped_count: u8,
    /// The last height at which the vote counts.
    pub expires_at_height: u64,
}

/// A node's statement that it has checked and durably stored all saved rows of a segment.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HolderAttestation {
    pub segment: SegmentId,
    /// Must equal the segment's row count in the state.
    pub row_count: u64,
    pub expires_at_height: u64,
}

/// A vote that `node` does not serve a segment that it holds or is assigned.
///
/// Unexpired reports from `f + 1` clusters remove the node from the holders and from the replica
/// set. If the segment is its lane's open segment, they also replace the node as a candidate.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossReport {
    pub segment: SegmentId,
    pub node: NodeId,
    /// The last height at which the vote counts.
    pub expires_at_height: u64,
}

impl Signable for Complaint {
    const NAMESPACE: &'static str = "tallyhouse/complaint/v1";
}

impl Signable for HolderAttestation {
    const NAMESPACE: &'static str = "tallyhouse/holder-attestation/v1";
}

impl Signable for LossReport {
    const NAMESPACE: &'static str = "tallyhouse/loss-report/v1";
}
