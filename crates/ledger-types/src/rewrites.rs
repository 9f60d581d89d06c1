//! Rewrites, by which holders replace segments without a change of the table's live rows. See
//! `journal/rewrites.md`.
//!
//! A *pass* removes all retractions that a table had at its start, with the rows that they name. The ledger
//! divides it into *jobs*, one at a time, and a [`Rewrite`] record finishes each.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{Digest, Geometry, Level, Signable};
use tallyhouse_schema::CohortId;

use crate::{LaneId, ROW_INDEX_BITS, RowId, SegmentId, TableId, Unit};

/// The time from a deletion or a `DROP COLUMN` to the start of the pass that erases its values. The last
/// checkpoint that has them then expires within 7 days of the deletion.
pub const ERASURE_DELAY_MS: u64 = 7 * crate::MILLISECONDS_PER_DAY - crate::CHECKPOINT_LIFETIME_MS;
/// The time from when a table's retractions reach a quarter of its live rows to the start of a pass.
pub const COMPACTION_DELAY_MS: u64 = 60_000;
/// The limit on the time for which writers can delay one job.
pub const MAX_REWRITE_PAUSE_MS: u64 = 30_000;
/// The limit on the retraction segments of one job.
pub const MAX_JOB_RETRACTION_SEGMENTS: usize = 16;
/// A partition has the rows of `2^PARTITION_SEGMENT_BITS` appended segments.
const PARTITION_SEGMENT_BITS: u32 = 5;

/// The rows that were appended to 32 adjacent segments, named by their least possible id. A rewrite moves no
/// row to a segment of another partition, so a row's id tells which segments may have it.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Partition(pub u64);

/// What a table's head says about its rewrites. Each height is that of the start of a pass.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RewriteHistory {
    pub started_height: u64,
    /// No retraction that was saved before this height is stored.
    pub completed_height: u64,
    /// The last pass that has ended early, because the record of its next job could have exceeded a block.
    pub abandoned_height: u64,
    /// The time of the last [`Rewrite`] record, or of the start of a later pass.
    pub progress_at_ms: u64,
    /// The number of [`Rewrite`] records.
    pub rewrite_count: u64,
    /// The rows and retractions that rewrites have removed while the table had no retention.
    pub dropped_row_count: u64,
    /// Set while the table's noise is [pending](tallyhouse_schema::NoiseMode::Pending): the stored rows that had
    /// no perturbed values when the last job was planned.
    pub unperturbed_row_count: Option<u64>,
}

/// The segments that a pass replaces. The later variant includes the earlier one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RewriteScope {
    /// Those of retractions, and those with a row that they name.
    Retractions,
    /// All, which erases dropped columns.
    AllSegments,
}

/// A pass that starts at a later time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RewriteDeadline {
    pub due_at_ms: u64,
    pub scope: RewriteScope,
}

/// The running pass of a table, and the one that follows it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RewriteQueue {
    pub pass: Option<Arc<RewritePass>>,
    /// A job of `pass`.
    pub job: Option<Arc<RewriteJob>>,
    pub next_scope: Option<RewriteScope>,
    /// The times in ms at which no record finishes `job`, because a writer needs its rows to stay.
    pub pause_ms: Option<Range<u64>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RewritePass {
    pub scope: RewriteScope,
    /// For each lane of `scope`, the index of its open segment at the start. The pass replaces all earlier ones.
    pub lane_ends: BTreeMap<LaneId, u64>,
    /// Whether the table's noise was pending at its start, and all rows had their perturbed values. Then it drops
    /// the last retractions that lack them.
    pub completes_noise: bool,
}

/// Everything on which the outputs of a rewrite depend, besides the content of its inputs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RewriteJob {
    pub table: TableId,
    /// That of both output lanes. It rises when the job is finished or cancelled.
    pub epoch: u64,
    /// The partition of `rows`. A job without one only sorts `retractions`.
    pub partition: Option<Partition>,
    /// Closed segments of `partition`: all of them if there are `retractions`.
    pub rows: Vec<RewriteInput>,
    /// They name no row of a lower partition. A job without any replaces all of `rows`.
    pub retractions: Vec<RewriteInput>,
    /// The index of the first output segment, in each output lane.
    pub first_output_index: u64,
    /// The [`TableHead::schema_digest`](crate::TableHead::schema_digest) of the outputs.
    pub schema_digest: Option<Digest>,
    /// The outputs have no row of these cohorts with an earlier day.
    pub first_days: BTreeMap<CohortId, i32>,
}

/// A closed segment. Only the expiry of a unit changes it, which lowers its row count.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RewriteInput {
    pub segment: SegmentId,
    pub cohort: CohortId,
    pub row_count: u32,
}

/// The result of a [`RewriteJob`], signed by replicas of its first input.
///
/// # Soundness
///
/// The ledger sees no rows. A node signs only outputs that it has computed from the job's inputs and has
/// durably stored. They are the replaced inputs without expired rows, without the values of dropped columns,
/// and without each pair of a row and a retraction that names it. A row that had no perturbed values gets them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rewrite {
    pub table: TableId,
    pub epoch: u64,
    /// Those of [`RewriteJob::rows`] that stay. All other inputs are replaced.
    pub kept_segments: Vec<SegmentId>,
    /// Consecutive segments of [`LaneId::Rewritten`].
    pub rows: Vec<RewriteOutput>,
    /// Consecutive segments of [`LaneId::RewrittenRetractions`].
    pub retractions: Vec<RewriteOutput>,
}

/// A full or closed segment.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RewriteOutput {
    pub cohort: CohortId,
    /// That of its rows, or the least one of the rows that its retractions name.
    pub partition: Partition,
    pub units: Vec<Unit>,
    /// The [`RowRoot::digest`](crate::RowRoot::digest), exactly if the table is mutable.
    pub row_root: Option<Digest>,
}

impl Signable for Rewrite {
    const NAMESPACE: &'static str = "tallyhouse/rewrite/v6";
}

impl Partition {
    /// A partition has consecutive segments of one lane, or one segment of each of consecutive bulk lanes. Those
    /// usually have common holders.
    pub fn from_row_id(geometry: Geometry, id: RowId) -> Self {
        let (offset_bits, segment_mask) = (
            geometry.row_bits(Level::Segment),
            (1 << PARTITION_SEGMENT_BITS) - 1,
        );
        let segment_shift = match id.has_lane_kind(LaneId::Bulk(0)) {
            true => ROW_INDEX_BITS,
            false => offset_bits,
        };
        Self(id.0 >> offset_bits << offset_bits & !(segment_mask << segment_shift))
    }
}

impl RewriteHistory {
    pub fn is_pass_running(&self) -> bool {
        self.started_height > self.completed_height.max(self.abandoned_height)
    }

    /// Returns whether the last pass that has ended was abandoned.
    pub fn is_abandoned(&self) -> bool {
        self.abandoned_height > self.completed_height
    }
}

impl RewriteJob {
    pub fn iter_inputs(&self) -> impl Iterator<Item = &RewriteInput> {
        self.rows.iter().chain(&self.retractions)
    }
}

impl Rewrite {
    pub fn iter_units(&self) -> impl Iterator<Item = &Unit> {
        (self.rows.iter().chain(&self.retractions)).flat_map(|output| &output.units)
    }
}

impl RewriteOutput {
    pub fn count_rows(&self) -> u64 {
        self.units.iter().map(|x| u64::from(x.row_count)).sum()
    }
}

impl LaneId {
    /// The lanes that only rewrites extend.
    pub const OUTPUT_LANES: [Self; 2] = [Self::Rewritten, Self::RewrittenRetractions];

    pub fn is_rewritten(self) -> bool {
        Self::OUTPUT_LANES.contains(&self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_has_32_segments_of_a_lane_or_of_adjacent_bulk_lanes() {
        let geometry = Geometry::SMALLEST;
        let find_partition = |lane, index: u64, offset| {
            let row_index = index << geometry.row_bits(Level::Segment) | offset;
            Partition::from_row_id(geometry, RowId::new(lane, row_index))
        };
        let (stream, bulk) = (LaneId::Stream, LaneId::Bulk);
        let first = find_partition(stream(1), 32, 0);
        assert_eq!(first, find_partition(stream(1), 63, 1_023));
        assert!(find_partition(stream(1), 31, 1_023) < first);
        assert!(first < find_partition(stream(1), 64, 0));
        assert!(first < find_partition(stream(2), 32, 0));
        let first = find_partition(bulk(32), 1, 0);
        assert_eq!(first, find_partition(bulk(63), 1, 1_023));
        assert!(first < find_partition(bulk(32), 2, 0));
        assert!(first < find_partition(bulk(64), 1, 0));
    }

    #[test]
    fn shards_follow_the_units_of_the_output_lanes() {
        let generation = crate::GenerationId {
            segments: crate::SegmentInterval::from_number(0),
            view: crate::ViewId(0),
        };
        let lanes = [LaneId::Revision(u16::MAX), LaneId::Generation(generation)];
        assert!((LaneId::OUTPUT_LANES.iter()).all(|x| lanes[0] < *x && *x < lanes[1]));
    }
}
