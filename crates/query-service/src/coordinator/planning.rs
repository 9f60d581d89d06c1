//! The choice of the pieces that a query reuses, those that it proves, and the units that its final
//! step scans.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tallyhouse_circuit::MergeStatement;
use tallyhouse_ledger_types::Unit;
use tallyhouse_primitives::Level;
use tallyhouse_prover::estimate_fixed_time;
use tallyhouse_query_prover::{FinalStatementExt, PieceStatementExt};
use tallyhouse_rpc::RpcError;

use super::{
    history::{PlanHistory, Subtree},
    partition::{PieceCosts, choose_piece_rows, cut_pieces, rank_node},
    tail::{count_overhead_rows, get_replacement_key, plan_tail},
};
use crate::{
    admission::AdmittedQuery, scheduler::JobCost, service::QueryService, units::PieceUnits,
    worker::PieceTask,
};

/// A piece's rows are rounded down to a power of two, so it may take this multiple of a job's limit.
const MAX_JOB_TIME_FACTOR: f64 = 1.5;
/// The final step waits for all pieces, so its scan adds to the latency.
const MAX_SCANNED_BLOCKS: usize = 4;
/// Beside more pieces, that scan is a piece too, which adds little to the answer.
const MAX_PIECES_BEFORE_SCAN: usize = 8;
/// Above this many segments of rows, the final step is estimated before any piece is proved.
const MAX_UNESTIMATED_SEGMENTS: usize = 1;

/// The estimated cost of a scan of one segment. It serves all pieces of a plan.
#[derive(Clone, Copy)]
pub struct RowCost {
    segment_cost: JobCost,
    /// The memory for each further segment, which adds nothing to fixed costs such as the output tables.
    marginal_bytes: u64,
    segment_rows: f64,
}

pub struct PiecePlan {
    pub reused: Vec<Subtree>,
    pub tasks: Vec<Arc<PieceTask>>,
    pub scan: PieceUnits,
    pub row_cost: RowCost,
    pub final_cost: JobCost,
}

/// The estimate of a final step over one partial table with all groups of a query.
#[derive(Default)]
struct MergeEstimate {
    cost: JobCost,
    /// A bound on the groups of the largest table.
    group_count: usize,
}

impl MergeEstimate {
    /// The coordinator receives, checks and merges each piece's groups, in about this share of `cost`.
    const SERIAL_SHARE: f64 = 0.25;
    /// Skewed keys leave a piece far fewer groups than a large bound allows.
    const MAX_SERIAL_TIME: Duration = Duration::from_millis(80);
    /// With fewer rows for each group, larger pieces output about as many groups in total.
    const MIN_ROWS_PER_GROUP: u64 = 16;

    /// Returns the serial time that each further piece adds to a scan of `row_count` rows.
    fn estimate_serial_time(&self, row_count: u64) -> Duration {
        if row_count < Self::MIN_ROWS_PER_GROUP * self.group_count as u64 {
            return Duration::ZERO;
        }
        (self.cost.cpu_time.mul_f64(Self::SERIAL_SHARE)).min(Self::MAX_SERIAL_TIME)
    }
}

impl RowCost {
    /// Estimates a segment with the bounds of `unit`.
    fn new(query: &AdmittedQuery, unit: Option<&PieceUnits>) -> Result<Self, RpcError> {
        let segment_rows = query.get_geometry().row_capacity(Level::Segment);
        let mut units = unit.map_or(Vec::new(), |part| part.project_units(query));
        for unit in &mut units {
            (unit.info.level, unit.info.row_count) = (Level::Segment, segment_rows as u32);
        }
        let estimate_cost = |units: &[_]| -> Result<JobCost, RpcError> {
            let cost = query.build_raw_statement(units)?.estimate_cost();
            Ok(cost.map_err(RpcError::invalid)?.into())
        };
        let segment_cost = estimate_cost(&units)?;
        let pair_bytes =
            estimate_cost(&[&units[..], &units].concat()).map_or(u64::MAX, |x| x.memory_bytes);
        Ok(Self {
            segment_cost,
            marginal_bytes: (pair_bytes.saturating_sub(segment_cost.memory_bytes))
                .min(segment_cost.memory_bytes),
            segment_rows: segment_rows as f64,
        })
    }

    pub fn estimate_piece(self, row_count: u64) -> JobCost {
        let share = row_count as f64 / self.segment_rows;
        JobCost {
            cpu_time: estimate_fixed_time() + self.segment_cost.cpu_time.mul_f64(share),
            memory_bytes: (self.segment_cost.memory_bytes as f64 * share.min(1.0)
                + self.marginal_bytes as f64 * (share - 1.0).max(0.0))
                as u64,
        }
    }

    /// Returns the rows of the largest piece within `limit`. It is a power of two, so that pieces
    /// do not change with small changes of the limit. A table's length is rounded up to one too.
    fn count_max_rows(self, limit: JobCost) -> u64 {
        let memory_share = match limit
            .memory_bytes
            .checked_sub(self.segment_cost.memory_bytes)
        {
            Some(spare_bytes) => 1.0 + spare_bytes as f64 / self.marginal_bytes as f64,
            None => limit.memory_bytes as f64 / self.segment_cost.memory_bytes as f64,
        };
        let share = (MAX_JOB_TIME_FACTOR
            * limit.cpu_time.div_duration_f64(self.segment_cost.cpu_time))
        .min(memory_share);
        1 << ((share * self.segment_rows) as u64)
            .clamp(1, 1 << 28)
            .ilog2()
    }
}

impl QueryService {
    /// Covers `units`. It compiles circuits, so it must not run on an I/O thread.
    pub(super) fn plan_pieces(
        &self,
        query: &Arc<AdmittedQuery>,
        units: &[Arc<Unit>],
        history: &PlanHistory,
    ) -> Result<PiecePlan, RpcError> {
        let geometry = query.get_geometry();
        let (mut reused, missing) = history.reuse_roots(query, units);
        let parts = self.describe_units(query, &missing);
        let largest_part = parts.iter().max_by_key(|part| part.row_count);
        let row_cost = (history.row_cost.filter(|x| x.segment_cost.memory_bytes > 0))
            .map_or_else(|| RowCost::new(query, largest_part), Ok)?;
        let row_count = parts.iter().map(|part| part.row_count).sum();
        let holders = BTreeSet::from_iter(parts.iter().flat_map(|x| &x.holders).copied());
        let cpu_time = row_cost.estimate_piece(row_count).cpu_time;
        let job_limit = self.scheduler.get_job_limit(cpu_time, holders.len());
        let mut merge = MergeEstimate::default();
        if query.join.is_none()
            && row_count > (MAX_UNESTIMATED_SEGMENTS * geometry.row_capacity(Level::Segment)) as u64
        {
            merge = estimate_merge(query, missing, row_count, job_limit.memory_bytes)?;
        }
        let max_rows = row_cost.count_max_rows(job_limit);

        let (local, mut parts): (Vec<_>, _) =
            (parts.into_iter()).partition(|x| self.can_read_unit(query, &x.units[0]));
        let max_scanned_rows = (MAX_SCANNED_BLOCKS * geometry.row_capacity(Level::Block)) as u64;
        let max_scanned_rows = max_scanned_rows.min(max_rows / 2);
        // A final step that waits for no piece may scan for as long again.
        let is_single_proof = parts.is_empty() && row_count <= 2 * max_scanned_rows;
        let mut tail = plan_tail(
            geometry,
            local,
            &history.scan_counts,
            max_scanned_rows << u32::from(is_single_proof),
            !parts.is_empty(),
        );
        parts.append(&mut tail.excess);
        parts.sort_by_key(|part| part.units[0].id);
        let costs = PieceCosts {
            row_seconds: row_cost.segment_cost.cpu_time.as_secs_f64() / row_cost.segment_rows,
            merge_seconds: merge.estimate_serial_time(row_count).as_secs_f64(),
            thread_count: self.scheduler.count_parallel_jobs(holders.len()),
        };
        let max_bytes = job_limit.memory_bytes;
        let fits_memory = |row_count| {
            row_cost.estimate_piece(row_count).memory_bytes <= max_bytes
                || estimate_scan_bytes(query, &parts, row_count).is_some_and(|x| x <= max_bytes)
        };
        let affinity = query.stable_plan_id;
        let max_rows = choose_piece_rows(&parts, &costs, max_rows, affinity, fits_memory);
        let slow_nodes = self.scheduler.list_slow_nodes();
        let is_avoided = |node| slow_nodes.contains(&node) || self.scheduler.is_avoided(node);
        let mut pieces = cut_pieces(&parts, max_rows, affinity, self.node, is_avoided);
        for local in tail.checkpoints.iter_mut().chain([&mut tail.scan]) {
            local.holders = vec![self.node];
        }
        pieces.extend(tail.checkpoints);
        // Key ranges scan nothing, and would wait for that piece after the last of the others.
        let max_fused_rows = match merge.group_count >= geometry.row_capacity(Level::Block) {
            true => 0,
            false => count_overhead_rows(geometry) / 2,
        };
        if pieces.len() > MAX_PIECES_BEFORE_SCAN && tail.scan.row_count > max_fused_rows
            || (query.join.is_some() || query.whole.is_some()) && !tail.scan.units.is_empty()
        {
            pieces.push(std::mem::take(&mut tail.scan));
        }
        let overhead_rows = count_overhead_rows(geometry);
        let build_task = |piece| {
            let piece = absorb_small_leaves(piece, &mut reused, overhead_rows, max_scanned_rows);
            self.build_task(query, piece, row_cost)
        };
        let tasks = (pieces.into_iter().map(build_task)).collect::<Result<_, _>>()?;
        let mut final_cost = row_cost.estimate_piece(tail.scan.row_count);
        final_cost.cpu_time += merge.cost.cpu_time;
        final_cost.memory_bytes = final_cost.memory_bytes.max(merge.cost.memory_bytes);
        Ok(PiecePlan {
            reused,
            tasks,
            scan: tail.scan,
            row_cost,
            final_cost,
        })
    }

    pub(super) fn build_task(
        &self,
        query: &Arc<AdmittedQuery>,
        piece: PieceUnits,
        row_cost: RowCost,
    ) -> Result<Arc<PieceTask>, RpcError> {
        let mut cost = row_cost.estimate_piece(piece.row_count);
        // That is the worst case. The worker finds out whether the actual groups fit a job.
        let max_bytes = (self.scheduler.get_job_limit(Duration::ZERO, 1)).memory_bytes;
        cost.memory_bytes = cost.memory_bytes.min(max_bytes);
        let mut task = PieceTask::new(query, piece, cost)?;
        (task.piece.holders).sort_by_cached_key(|node| rank_node(task.cache_key, *node));
        Ok(task.into())
    }

    /// Returns smaller pieces for a task of several units that no node has proved: its shares, or one
    /// for each set of holders, or else for each segment, or else for each half.
    pub(super) fn split_task(
        &self,
        task: &PieceTask,
        row_cost: RowCost,
    ) -> Result<Vec<Arc<PieceTask>>, RpcError> {
        let query = &task.query;
        if let Some(team) = &task.team {
            self.scheduler.record_team_failure(team.nodes[0].cluster);
            let shares = team.shares.iter().cloned();
            return shares
                .map(|x| self.build_task(query, x, row_cost))
                .collect();
        }
        let mut parts = self.describe_units(query, &task.piece.units);
        (parts.iter_mut()).for_each(|part| part.windows.clone_from(&task.piece.windows));
        parts.sort_by(|left, right| left.holders.cmp(&right.holders));
        let get_segment = |part: &PieceUnits| query.get_segment(part.units[0].id);
        let divisions = [
            Vec::from_iter(parts.chunk_by(|left, right| left.holders == right.holders)),
            Vec::from_iter(parts.chunk_by(|left, right| get_segment(left) == get_segment(right))),
        ];
        // A large piece has probably exceeded a job's memory, and its halves need no fallbacks.
        let max_bytes = (self.scheduler.get_job_limit(Duration::ZERO, 1)).memory_bytes;
        let division_count = 1 + usize::from(task.cost.memory_bytes <= max_bytes / 4);
        let groups = (divisions.into_iter().take(division_count)).find(|groups| groups.len() > 1);
        let groups = groups.unwrap_or_else(|| parts.chunks(parts.len().div_ceil(2)).collect());
        let build_task =
            |x: &[PieceUnits]| self.build_task(query, PieceUnits::unite(x.to_vec()), row_cost);
        groups.into_iter().map(build_task).collect()
    }
}

/// Estimates the memory of a scan of `row_count` rows of the segments in `parts`, if they have as many.
/// [`RowCost`] overestimates it, since a large proof stores less for each row.
fn estimate_scan_bytes(query: &AdmittedQuery, parts: &[PieceUnits], row_count: u64) -> Option<u64> {
    let segment_rows = query.get_geometry().row_capacity(Level::Segment) as u64;
    let segments = parts
        .iter()
        .filter(|part| part.row_count == segment_rows && !part.units[0].id.is_shard());
    let piece = PieceUnits::unite(segments.take((row_count / segment_rows) as usize).cloned());
    if piece.row_count < row_count {
        return None;
    }
    let statement = query
        .build_raw_statement(&piece.project_units(query))
        .ok()?;
    Some(statement.estimate_cost().ok()?.memory_bytes)
}

/// Adds to `piece` the cached pieces of `roots` that cost little more to prove again, and removes
/// them. As in a log-structured merge tree, that keeps the number of pieces logarithmic. A merge
/// would not, since a new client must verify its children too.
fn absorb_small_leaves(
    mut piece: PieceUnits,
    roots: &mut Vec<Subtree>,
    overhead_rows: u64,
    max_row_count: u64,
) -> PieceUnits {
    let list_replacement_keys = |piece: &PieceUnits| {
        BTreeSet::from_iter(piece.units.iter().map(|x| get_replacement_key(x.id)))
    };
    let can_absorb = |piece: &PieceUnits, other: &PieceUnits| {
        other.row_count <= 2 * piece.row_count + overhead_rows
            && other.row_count + piece.row_count <= max_row_count
            && other
                .holders
                .iter()
                .any(|node| piece.holders.contains(node))
            && list_replacement_keys(other) == list_replacement_keys(piece)
    };
    while let Some(index) = roots.iter().position(|x| can_absorb(&piece, &x.piece)) {
        piece = PieceUnits::unite([piece, PieceUnits::clone(&roots.remove(index).piece)]);
    }
    piece
}

/// Estimates a final step over the groups of `units`, of which `row_count` rows are read. The memory
/// is 0 unless no division of the step could lower it.
fn estimate_merge(
    query: &AdmittedQuery,
    units: Vec<Arc<Unit>>,
    row_count: u64,
    max_job_bytes: u64,
) -> Result<MergeEstimate, RpcError> {
    let piece = PieceUnits {
        units,
        ..PieceUnits::default()
    };
    let statement = query.build_raw_statement(&piece.project_units(query))?;
    let group_count = statement.count_possible_groups().min(row_count as usize);
    let limit = query.find_public_group_limit(group_count, max_job_bytes);
    let outputs = statement.estimate_outputs(limit.unwrap_or(row_count as usize));
    let merged = MergeStatement::new(vec![outputs.into()]);
    let cost = query
        .build_final_statement(&merged, None)
        .estimate_cost(usize::MAX);
    let mut cost = JobCost::from(cost.map_err(RpcError::invalid)?);
    cost.memory_bytes *= u64::from(query.compiled.circuit().has_fixed_classes());
    Ok(MergeEstimate { cost, group_count })
}
