//! Applies the `Rewrite` record: the inputs of a job leave the state in the block in which its outputs enter it.

mod jobs;
mod passes;

use std::{collections::BTreeMap, sync::Arc};

use tallyhouse_ledger_types::{
    Certificate, ChunkHeader, LaneId, Rejection, Rewrite, RewriteInput, RewriteJob, RewriteOutput,
    SegmentHolders, SegmentId, StateReader, TableId, Unit, internal::check_limit,
};
use tallyhouse_primitives::{Level, NodeId};
use tallyhouse_schema::CohortId;

use super::{Executor, catalog::reject_input};
use crate::state::entry::{Holders, SegmentPartitions};

/// Returns by how many rows of each cohort `outputs` are fewer than `inputs`. Fails if they are more.
fn count_dropped_rows(
    inputs: &[RewriteInput],
    outputs: &[RewriteOutput],
) -> Result<BTreeMap<CohortId, u64>, Rejection> {
    let mut counts = BTreeMap::<_, u64>::new();
    for input in inputs {
        *counts.entry(input.cohort).or_default() += u64::from(input.row_count);
    }
    for output in outputs {
        let count = counts.entry(output.cohort).or_default();
        *count = count.checked_sub(output.count_rows()).ok_or_else(|| {
            reject_input(format!(
                "the rewrite has more rows of cohort {} than its inputs",
                output.cohort
            ))
        })?;
    }
    Ok(counts)
}

/// Checks what makes a pass end: each job leaves only retractions of later partitions.
fn check_progress(job: &RewriteJob, rewrite: &Rewrite) -> Result<(), Rejection> {
    let is_input = |segment: &SegmentId| job.rows.iter().any(|x| x.segment == *segment);
    let expected = if !(rewrite.rows.iter()).all(|x| Some(x.partition) == job.partition) {
        "rows of the job's partition"
    } else if !(rewrite.retractions.iter()).all(|x| Some(x.partition) > job.partition) {
        "retractions of later partitions"
    } else if !(rewrite.kept_segments.iter()).all(|x| is_input(x) && !job.retractions.is_empty()) {
        "kept_segments among the rows of a job with retractions"
    } else {
        return Ok(());
    };
    Err(reject_input(format!(
        "the rewrite of table {} is invalid, expected {expected}",
        job.table
    )))
}

impl Executor {
    pub(super) fn apply_rewrite(
        &mut self,
        certificate: &Certificate<Rewrite>,
    ) -> Result<(), Rejection> {
        let (rewrite, table) = (&certificate.message, certificate.message.table);
        let job = (self.state.get_rewrite_job(table))
            .filter(|job| job.epoch == rewrite.epoch && self.is_job_current(job))
            .filter(|_| !self.is_rewrite_paused(table))
            .ok_or(Rejection::NoEffect)?
            .clone();
        let (signers, replicas) = (
            certificate.list_signers(),
            self.state.list_rewrite_signers(&job),
        );
        if let Some(node) = signers.iter().find(|node| !replicas.contains(node)) {
            return Err(reject_input(format!(
                "node {node} may not sign rewrite {} of table {table}",
                job.epoch
            )));
        }
        check_progress(&job, rewrite)?;
        let mut replaced_rows = job.rows.clone();
        replaced_rows.retain(|x| !rewrite.kept_segments.contains(&x.segment));
        let inputs = replaced_rows.iter().chain(&job.retractions);
        let units = Vec::from_iter(inputs.flat_map(|x| self.state.list_segment_units(x.segment)));
        self.subtract_dropped_rows(
            table,
            &units,
            count_dropped_rows(&replaced_rows, &rewrite.rows)?,
            count_dropped_rows(&job.retractions, &rewrite.retractions)?,
        )?;
        let retention = self.state.get_retention(table).cloned();
        self.remove_stale_generations(table, retention.as_ref(), &units);
        (units.iter()).try_for_each(|unit| self.remove_unit(table, unit.id))?;
        for (lane, outputs) in
            (LaneId::OUTPUT_LANES.into_iter()).zip([&rewrite.rows, &rewrite.retractions])
        {
            for (index, output) in (job.first_output_index..).zip(outputs) {
                self.save_output(
                    SegmentId { table, lane, index },
                    output,
                    &signers,
                    &replicas,
                )?;
            }
        }
        if !replaced_rows.is_empty() {
            // A signed chunk may retract a row whose first retraction has just been dropped.
            for lane in self.state.list_mutation_lanes(table) {
                self.end_lane_epoch(table, lane);
            }
        }
        self.finish_job(&job, rewrite.rows.len().max(rewrite.retractions.len()));
        self.schedule_numbering(table, false)
    }

    /// Updates the table's counts of stored rows. Its live rows stay the same.
    fn subtract_dropped_rows(
        &mut self,
        table: TableId,
        replaced_units: &[Arc<Unit>],
        row_counts: BTreeMap<CohortId, u64>,
        retraction_counts: BTreeMap<CohortId, u64>,
    ) -> Result<(), Rejection> {
        // No row of cohort 0 is dropped for its day.
        let [row_count, retraction_count] =
            [&row_counts, &retraction_counts].map(|x| x.get(&0).copied().unwrap_or(0));
        if row_count != retraction_count {
            return Err(reject_input(format!(
                "the rewrite drops {row_count} rows and {retraction_count} retractions, expected equal numbers"
            )));
        }
        let timestamp_ms = self.timestamp_ms;
        let content = self.edit_content(table)?;
        content.rewrites.rewrite_count += 1;
        content.rewrites.progress_at_ms = timestamp_ms;
        let Some(retention) = &mut content.retention else {
            content.rewrites.dropped_row_count += row_count + retraction_count;
            return Ok(());
        };
        for (id, count) in row_counts.into_iter().chain(retraction_counts) {
            retention.removed_row_count += count;
            if let Some(cohort) = retention.cohorts.get_mut(&id).filter(|_| count > 0) {
                let units =
                    (replaced_units.iter()).filter(|x| x.column_days.get_cohorts().contains(&id));
                let last_day = units.map(|unit| unit.days.last).max();
                cohort.last_dropped_day = cohort.last_dropped_day.max(last_day);
                cohort.stored_row_count -= count;
            }
        }
        // An output may have expired since the job was planned, and a cohort may have no rows left.
        self.schedule_expiry(table);
        Ok(())
    }

    fn save_output(
        &mut self,
        segment: SegmentId,
        output: &RewriteOutput,
        signers: &[NodeId],
        replicas: &[NodeId],
    ) -> Result<(), Rejection> {
        let (table, geometry) = (segment.table, self.genesis.geometry());
        let (row_count, capacity) = (output.count_rows(), geometry.row_capacity(Level::Segment));
        check_limit("the row count of a rewritten segment", row_count, capacity)?;
        if row_count == 0 || output.row_root.is_some() != self.state.is_mutable(table) {
            return Err(reject_input(format!(
                "segment {segment} is invalid, expected at least 1 row, and a row root exactly if its table is mutable"
            )));
        }
        let rows = (segment.lane, segment.index * capacity as u64, row_count);
        let vector_count = self.state.get_content(table)?.vector_count.into();
        ChunkHeader::check_units(geometry, vector_count, rows, &output.units)?;
        for mut unit in output.units.iter().cloned() {
            unit.column_days.set_cohort(output.cohort);
            self.save_unit(table, unit)?;
        }
        if let Some(digest) = output.row_root {
            self.save_row_root(segment, output.cohort, digest);
        }
        let mut holders = SegmentHolders {
            nodes: signers.to_vec(),
            ..SegmentHolders::default()
        };
        self.update_replica_set(&mut holders, segment, &[signers, replicas].concat());
        let key = (segment.lane, segment.index);
        self.state.put::<Holders>(table, key, holders);
        (self.state).put::<SegmentPartitions>(table, key, output.partition);
        Ok(())
    }
}
