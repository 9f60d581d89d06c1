//! The choice of a query's pieces, and the estimate of their cost.

use std::{sync::Arc, time::Duration};

use tallyhouse_rpc::RpcError;

use crate::{
    admission::AdmittedQuery,
    assignment::{AssignedPiece, assign_pieces},
    partition::PieceUnits,
    scheduler::JobCost,
    service::QueryService,
    worker::PieceTask,
};

/// A piece that costs more, and over a third of its query, is divided among all its holders.
const MIN_SPLIT_TIME: Duration = Duration::from_millis(700);

impl QueryService {
    /// Returns the pieces with their workers, and the CPU time of those that are not cached. A group
    /// is split if it is too large for a node's memory, and into single segments if it would keep
    /// the query on few nodes. It compiles circuits, so it must not run on an I/O thread.
    pub(crate) fn plan_pieces(
        &self,
        query: &Arc<AdmittedQuery>,
        groups: Vec<PieceUnits>,
    ) -> Result<(Vec<AssignedPiece>, Duration), RpcError> {
        let groups = assign_pieces(query, groups)?;
        let (query_time, mut pieces) = (self.estimate_missing_time(&groups)?, Vec::new());
        for group in groups {
            let cost = self.estimate_missing_cost(&group.task)?;
            let piece = &group.task.piece;
            let count_bits = match self.scheduler.count_memory_parts(cost) {
                _ if cost.cpu_time > MIN_SPLIT_TIME.max(query_time / 3) => Some(0),
                0 | 1 => None,
                part_count => Some(
                    (piece.list_segments().count() as u64 / part_count)
                        .max(1)
                        .ilog2(),
                ),
            };
            match count_bits.map(|bits| piece.split_segments(bits as u8)) {
                Some(parts) if parts.len() > 1 => pieces.extend(assign_pieces(query, parts)?),
                _ => pieces.push(group),
            }
        }
        let cpu_time = self.estimate_missing_time(&pieces)?;
        _ = query.cpu_time.set(cpu_time);
        Ok((pieces, cpu_time))
    }

    fn estimate_missing_cost(&self, task: &PieceTask) -> Result<JobCost, RpcError> {
        match self.checked_pieces.get_value(&task.cache_key) {
            Some(_) => Ok(JobCost::default()),
            None => task.estimate_cost(),
        }
    }

    fn estimate_missing_time(&self, pieces: &[AssignedPiece]) -> Result<Duration, RpcError> {
        let costs = (pieces.iter()).map(|piece| self.estimate_missing_cost(&piece.task));
        costs.map(|cost| Ok(cost?.cpu_time)).sum()
    }
}
