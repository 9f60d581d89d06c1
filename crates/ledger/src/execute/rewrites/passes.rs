//! Schedules, starts and ends the passes of rewrites.

use tallyhouse_ledger_types::{
    COMPACTION_DELAY_MS, ERASURE_DELAY_MS, Lane, LaneId, MAX_REWRITE_PAUSE_MS, Privilege,
    Rejection, RewriteDeadline, RewriteJob, RewritePass, RewriteQueue, RewriteScope, StateReader,
    Table, TableId,
};
use tallyhouse_primitives::{Identity, Level};
use tallyhouse_schema::TableSchema;

use super::Executor;
use crate::state::entry::{Collection, Lanes, RewriteDeadlines, RewriteQueues, SegmentPartitions};

/// The limit on the tables for which one block plans a job, which lists all of a table's segments.
const MAX_PLANNED_JOBS: usize = 4;
/// A table is compacted once it has a retraction for this many live rows, and a block of them.
const LIVE_ROWS_PER_RETRACTION: u64 = 4;

fn count_dropped_columns(schema: &TableSchema) -> usize {
    (schema.columns().iter().filter(|x| x.history.is_dropped)).count()
}

impl Executor {
    pub(in crate::execute) fn vacuum_table(
        &mut self,
        signer: Identity,
        table: TableId,
    ) -> Result<(), Rejection> {
        self.check_owner(signer, table)?;
        self.request_pass(table, RewriteScope::Retractions);
        Ok(())
    }

    pub(in crate::execute) fn pause_rewrite(
        &mut self,
        writer: Identity,
        table: TableId,
        until_ms: u64,
    ) -> Result<(), Rejection> {
        (self.state).check_privilege(table, writer, Privilege::Insert)?;
        if self.state.get_rewrite_job(table).is_some() {
            let now_ms = self.timestamp_ms;
            self.state.update::<RewriteQueues>((), table, |queue| {
                let pause = queue.pause_ms.get_or_insert(now_ms..now_ms);
                pause.end = until_ms.clamp(pause.end, pause.start + MAX_REWRITE_PAUSE_MS);
            });
        }
        Ok(())
    }

    pub(super) fn is_rewrite_paused(&self, table: TableId) -> bool {
        let queue = self.state.get::<RewriteQueues>(&(), &table);
        (queue.and_then(|x| x.pause_ms.as_ref())).is_some_and(|x| x.contains(&self.timestamp_ms))
    }

    /// Starts a pass of at least `scope` as soon as `table` has no other.
    pub(in crate::execute) fn request_pass(&mut self, table: TableId, scope: RewriteScope) {
        (self.state)
            .update::<RewriteQueues>((), table, |x| x.next_scope = x.next_scope.max(Some(scope)));
    }

    /// Schedules the erasure of what this block deletes or drops.
    pub(in crate::execute) fn schedule_erasure(&mut self, table: TableId, scope: RewriteScope) {
        self.schedule_pass(table, ERASURE_DELAY_MS, scope);
        self.schedule_compaction(table);
    }

    /// Schedules the erasure of what was deleted or dropped before the format had rewrites.
    pub(in crate::execute) fn schedule_earlier_erasures(&mut self, table: TableId) {
        let Some(Table {
            definition, head, ..
        }) = self.state.get_table(table)
        else {
            return;
        };
        if count_dropped_columns(&definition.schema) > 0 {
            self.schedule_erasure(table, RewriteScope::AllSegments);
        } else if head.retraction_count > 0 {
            self.schedule_erasure(table, RewriteScope::Retractions);
        }
    }

    /// Schedules the erasure of the columns that `new` drops from `old`.
    pub(in crate::execute) fn schedule_column_erasure(
        &mut self,
        table: TableId,
        old: &TableSchema,
        new: &TableSchema,
    ) {
        if count_dropped_columns(old) < count_dropped_columns(new) {
            self.schedule_erasure(table, RewriteScope::AllSegments);
        }
    }

    fn schedule_compaction(&mut self, table: TableId) {
        let block_rows = self.genesis.geometry().row_capacity(Level::Block) as u64;
        let is_due = self.state.get_content(table).is_ok_and(|content| {
            let live_count = content.count_live_rows();
            content.retraction_count
                >= block_rows.max(live_count.div_ceil(LIVE_ROWS_PER_RETRACTION))
        });
        // The count includes the retractions that a running pass is about to drop.
        if is_due && self.state.get::<RewriteQueues>(&(), &table).is_none() {
            self.schedule_pass(table, COMPACTION_DELAY_MS, RewriteScope::Retractions);
        }
    }

    /// Makes a pass of at least `scope` start within `delay_ms`.
    fn schedule_pass(&mut self, table: TableId, delay_ms: u64, scope: RewriteScope) {
        let (stored, due_at_ms) = (self.get_deadline(table), self.timestamp_ms + delay_ms);
        let deadline = RewriteDeadline {
            due_at_ms: stored.map_or(due_at_ms, |x| x.due_at_ms.min(due_at_ms)),
            scope: stored.map_or(scope, |x| x.scope.max(scope)),
        };
        if self.get_rules().has_rewrites && stored != Some(deadline) {
            self.remove_deadline(table);
            self.state.put::<RewriteDeadlines>((), table, deadline);
        }
    }

    fn get_deadline(&self, table: TableId) -> Option<RewriteDeadline> {
        self.state.get::<RewriteDeadlines>(&(), &table).copied()
    }

    fn remove_deadline(&mut self, table: TableId) {
        (self.state).remove_subtree(&RewriteDeadlines::compute_path(&(), &table));
    }

    pub(in crate::execute) fn delete_rewrites(&mut self, table: TableId) {
        self.remove_deadline(table);
        self.state.remove::<RewriteQueues>(&(), &table);
        self.state.remove_group::<SegmentPartitions>(&table);
    }

    /// Cancels each job that this block has outdated, and plans the next ones. It runs after the block's
    /// records and expiries, so the job of a state is always current.
    pub(in crate::execute) fn continue_rewrites(&mut self) {
        let mut planned_count = 0;
        for (table, mut queue) in self.state.list::<RewriteQueues>(&()) {
            let is_changed = self.changed_tables.contains(&table);
            if let Some(job) = (queue.job).take_if(|x| is_changed && !self.is_job_current(x)) {
                self.end_job_epoch(&job, 0);
                queue.pause_ms = None;
                self.state.put::<RewriteQueues>((), table, queue.clone());
            }
            if queue.job.is_none() && planned_count < MAX_PLANNED_JOBS {
                planned_count += 1;
                // It fails only for a deleted table, which has no queue.
                _ = self.advance_queue(table, queue);
            }
        }
    }

    /// `queue` has no job.
    fn advance_queue(&mut self, table: TableId, mut queue: RewriteQueue) -> Result<(), Rejection> {
        let pass = match queue.pass.take() {
            Some(pass) => pass,
            None => self.start_pass(table, queue.next_scope.take())?.into(),
        };
        self.record_noise_progress(table)?;
        match self.plan_job(table, &pass)? {
            Some(job) if self.fits_block(&job)? => {
                (queue.pass, queue.job) = (Some(pass), Some(job.into()));
            }
            Some(_) => {
                let history = &mut self.edit_content(table)?.rewrites;
                history.abandoned_height = history.started_height;
                // Expiry can make the job smaller.
                self.schedule_pass(table, ERASURE_DELAY_MS, pass.scope);
            }
            None => {
                let history = &mut self.edit_content(table)?.rewrites;
                history.completed_height = history.started_height;
                if self.continue_noise_migration(table, &pass)? {
                    queue.next_scope.get_or_insert(RewriteScope::Retractions);
                }
            }
        }
        if queue == RewriteQueue::default() {
            self.state.remove::<RewriteQueues>(&(), &table);
            self.schedule_compaction(table);
        } else {
            self.state.put::<RewriteQueues>((), table, queue);
        }
        Ok(())
    }

    /// The pass also does the work of a scheduled one.
    fn start_pass(
        &mut self,
        table: TableId,
        scope: Option<RewriteScope>,
    ) -> Result<RewritePass, Rejection> {
        let scope = scope.max(self.get_deadline(table).map(|x| x.scope));
        let scope = scope.unwrap_or(RewriteScope::Retractions);
        self.remove_deadline(table);
        let (height, timestamp_ms) = (self.height, self.timestamp_ms);
        let content = self.edit_content(table)?;
        (
            content.rewrites.started_height,
            content.rewrites.progress_at_ms,
        ) = (height, timestamp_ms);
        // Afterwards each retraction and each row that it names are in closed segments.
        if content.retraction_count > 0 {
            self.close_open_segments(table, |_| true);
        }
        for id in LaneId::OUTPUT_LANES {
            if self.state.find_lane(table, id).is_none() {
                let lane = Lane {
                    candidates: Vec::new(),
                    ..Lane::new(&self.genesis, table, id)
                };
                self.state.put::<Lanes>(table, id, lane);
            }
        }
        let lanes = self.state.list_lanes(table).into_iter();
        let open_segments = lanes.map(|lane| lane.get_open_segment(self.genesis.geometry()));
        let is_in_scope = |lane: LaneId| match scope {
            RewriteScope::Retractions => matches!(lane, LaneId::Retraction(_)),
            RewriteScope::AllSegments => true,
        };
        Ok(RewritePass {
            scope,
            lane_ends: (open_segments.filter(|x| is_in_scope(x.lane)))
                .map(|segment| (segment.lane, segment.index))
                .collect(),
            completes_noise: self.load_definition(table)?.schema.is_noise_pending()
                && self.list_unperturbed_units(table).is_empty(),
        })
    }

    /// `job` has added at most `output_count` segments to each output lane.
    pub(super) fn finish_job(&mut self, job: &RewriteJob, output_count: usize) {
        self.end_job_epoch(job, output_count);
        (self.state).update::<RewriteQueues>((), job.table, |x| (x.job, x.pause_ms) = (None, None));
    }

    /// Voids all signatures on `job`, so that nodes can delete its unsaved outputs.
    fn end_job_epoch(&mut self, job: &RewriteJob, output_count: usize) {
        let end_index =
            self.align_output_index(&job.rows, job.first_output_index + output_count as u64);
        for id in LaneId::OUTPUT_LANES {
            if let Some(mut lane) = self.state.find_lane(job.table, id) {
                lane.epoch += 1;
                lane.row_count = end_index << self.genesis.geometry().row_bits(Level::Segment);
                self.state.put::<Lanes>(job.table, id, lane);
            }
        }
    }
}
