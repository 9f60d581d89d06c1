//! Chooses the next job of a pass, and the nodes that may run it.
//!
//! A job takes the retraction segments that start at the least partition, and all rows of that partition. The
//! retractions that it leaves are sorted by partition, so later jobs read few that they do not drop. A pass ends
//! with jobs for the other segments of its scope, and for those without their perturbed values.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tallyhouse_ledger_types::{
    CompressedPoint, LaneId, MAX_BLOCK_BYTES, MAX_JOB_RETRACTION_SEGMENTS, MIN_RUN_SEGMENTS,
    Partition, Rejection, RewriteInput, RewriteJob, RewritePass, RowId, SegmentId, StateReader,
    TableId,
};
use tallyhouse_primitives::{Level, NodeId};

use super::Executor;
use crate::{
    State,
    state::{
        entry::{Collection, RewriteQueues, SegmentPartitions},
        reader::EntrySource,
    },
};

/// Upper bounds on the encoded parts of a certificate.
const CERTIFICATE_BYTES: usize = 32 << 10;
const UNIT_BYTES: usize = 256;
/// Besides its commitment, a vector may have a share of its column's day bounds.
const VECTOR_BYTES: usize = size_of::<CompressedPoint>() + 6;

impl State {
    pub fn get_rewrite_job(&self, table: TableId) -> Option<&Arc<RewriteJob>> {
        self.get::<RewriteQueues>(&(), &table)?.job.as_ref()
    }

    /// Returns the jobs of all tables, in no particular order.
    pub fn list_rewrite_jobs(&self) -> Vec<Arc<RewriteJob>> {
        let prefix = RewriteQueues::compute_prefix(&());
        let entries = self.list_entries(&prefix);
        Vec::from_iter(entries.filter_map(|x| RewriteQueues::match_entry(x)?.1.job.clone()))
    }

    /// Returns the nodes that may sign `job`, in the order in which they start it: the active members in the
    /// replica set of its first input. So repair and moves replace a job's signers too.
    pub fn list_rewrite_signers(&self, job: &RewriteJob) -> Vec<NodeId> {
        let Some(segment) = job.iter_inputs().next().map(|x| x.segment) else {
            return Vec::new();
        };
        let mut nodes = self.list_replica_set(segment).unwrap_or_default();
        nodes.retain(|node| self.membership().is_active(*node));
        let (holders, liveness) = (self.get_reported_holders(segment), self.get_liveness());
        nodes.sort_by_key(|node| {
            let is_inactive = liveness.is_some_and(|x| x.inactive_nodes.contains(node));
            (is_inactive, !holders.nodes.contains(node))
        });
        nodes
    }

    /// Returns whether `node` needs `segment` in order to sign a rewrite.
    pub fn is_rewrite_input(&self, segment: SegmentId, node: NodeId) -> bool {
        self.get_rewrite_job(segment.table).is_some_and(|job| {
            job.iter_inputs().any(|x| x.segment == segment)
                && self.list_rewrite_signers(job).contains(&node)
        })
    }

    /// Returns `None` if `segment` has no units.
    fn describe_input(&self, segment: SegmentId) -> Option<RewriteInput> {
        let units = self.list_segment_units(segment);
        Some(RewriteInput {
            segment,
            cohort: *units.first()?.column_days.get_cohorts().start(),
            row_count: units.iter().map(|unit| unit.row_count).sum(),
        })
    }

    /// Returns whether the lane of `segment` continues in a later one.
    pub(crate) fn is_segment_closed(&self, segment: SegmentId) -> bool {
        let lane = self.find_lane(segment.table, segment.lane);
        lane.is_some_and(|x| x.get_open_segment(self.genesis().geometry()).index > segment.index)
    }
}

impl Executor {
    /// Returns whether the inputs and the schema of `job` are as they were when it was planned.
    pub(super) fn is_job_current(&self, job: &RewriteJob) -> bool {
        (self.state.get_content(job.table)).is_ok_and(|x| x.schema_digest == job.schema_digest)
            && (job.iter_inputs()).all(|x| self.state.describe_input(x.segment) == Some(*x))
    }

    /// Returns the next job of `pass`, or `None` if that is complete.
    pub(super) fn plan_job(
        &self,
        table: TableId,
        pass: &RewritePass,
    ) -> Result<Option<RewriteJob>, Rejection> {
        let (state, geometry) = (&self.state, self.genesis.geometry());
        let partitions = BTreeMap::from_iter(state.list::<SegmentPartitions>(&table));
        let (mut rows, mut retractions) = (Vec::new(), Vec::new());
        let is_in_pass = |x: SegmentId| pass.lane_ends.get(&x.lane) > Some(&x.index);
        for (segment @ SegmentId { lane, index, .. }, _) in state.list_segments(table) {
            let stored = partitions.get(&(lane, index)).copied();
            if !lane.is_retraction() {
                let id = RowId::new(lane, index << geometry.row_bits(Level::Segment));
                rows.push((
                    stored.unwrap_or(Partition::from_row_id(geometry, id)),
                    segment,
                ));
            } else if stored.is_some() || is_in_pass(segment) {
                retractions.push((stored, segment));
            }
        }
        rows.sort_unstable();
        retractions.sort_unstable();
        rows.retain(|(_, segment)| state.is_segment_closed(*segment));
        if retractions.is_empty() {
            let units = self.list_unperturbed_units(table).into_iter();
            let unperturbed = BTreeSet::from_iter(units.map(|x| x.id.get_segment(geometry, table)));
            rows.retain(|(_, x)| is_in_pass(*x) || unperturbed.contains(x));
        }
        let partition = match (retractions.first(), rows.first()) {
            (Some((partition, _)), _) => *partition,
            (None, Some((partition, _))) => Some(*partition),
            (None, None) => return Ok(None),
        };
        rows.retain(|(x, _)| Some(*x) == partition);
        let mut rows = Vec::from_iter(rows.iter().filter_map(|x| state.describe_input(x.1)));
        // This order keeps the day bounds of the outputs narrow.
        rows.sort_by_cached_key(|input| {
            let units = state.list_segment_units(input.segment);
            units.iter().map(|unit| unit.days.last).max()
        });
        let retractions = (retractions.iter().take_while(|(x, _)| *x == partition))
            .filter_map(|(_, segment)| state.describe_input(*segment));
        let content = state.get_content(table)?;
        let lane = state.get_lane(table, LaneId::Rewritten)?;
        let cohorts = content.retention.iter().flat_map(|x| &x.cohorts);
        let mut job = RewriteJob {
            table,
            epoch: lane.epoch,
            partition,
            first_output_index: lane.get_open_segment(geometry).index,
            rows,
            retractions: retractions.take(MAX_JOB_RETRACTION_SEGMENTS).collect(),
            schema_digest: content.schema_digest,
            // The ledger counts the live rows of cohort 0 by its stored ones.
            first_days: (cohorts.filter(|(id, _)| **id != 0))
                .map(|(id, cohort)| (*id, cohort.first_day))
                .collect(),
        };
        // Later jobs take the inputs that a wide table's record has no room for. A retraction needs all rows.
        while !self.fits_block(&job)? {
            match (job.retractions.len(), job.rows.len()) {
                (2.., _) => job.retractions.pop(),
                (0, 2..) => job.rows.pop(),
                _ => break,
            };
        }
        job.first_output_index = self.align_output_index(&job.rows, job.first_output_index);
        Ok(Some(job))
    }

    /// Returns the first index from `index` on at which the outputs of a job with `rows` can start or end. Those
    /// that can have indexes of a run share no run with others.
    pub(super) fn align_output_index(&self, rows: &[RewriteInput], index: u64) -> u64 {
        match rows.len() >= MIN_RUN_SEGMENTS as usize {
            true => index.next_multiple_of(self.genesis.parameters().run_length.into()),
            false => index,
        }
    }

    /// Returns whether the record of `job` fits in a block, whatever rows it drops.
    pub(super) fn fits_block(&self, job: &RewriteJob) -> Result<bool, Rejection> {
        let geometry = self.genesis.geometry();
        let mut row_counts = BTreeMap::<_, usize>::new();
        for input in job.iter_inputs() {
            let key = (input.segment.lane.is_retraction(), input.cohort);
            *row_counts.entry(key).or_default() += input.row_count as usize;
        }
        // Each cohort has full segments, and then one of blocks and pages.
        let count_units = |row_count: usize| {
            let [segment_count, block_count, page_count] =
                [Level::Segment, Level::Block, Level::Page]
                    .map(|level| row_count / geometry.row_capacity(level));
            segment_count
                + block_count.min(geometry.fanout())
                + (page_count + 1).min(geometry.fanout())
        };
        let unit_count: usize = row_counts.into_values().map(count_units).sum();
        let vector_count = usize::from(self.state.get_content(job.table)?.vector_count);
        let unit_bytes = UNIT_BYTES + vector_count * VECTOR_BYTES;
        Ok(CERTIFICATE_BYTES + unit_count * unit_bytes <= MAX_BLOCK_BYTES)
    }
}
