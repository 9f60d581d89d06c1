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
    /// becomes one piece per segment if it is too large for a node or would keep the query on few
    /// nodes. It compiles circuits, so it must not run on an I/O thread.
    pub(crate) fn plan_pieces(
        &self,
        query: &Arc<AdmittedQuery>,
        groups: Vec<PieceUnits>,
    ) -> Result<(Vec<AssignedPiece>, Duration), RpcError> {
        let groups = assign_pieces(query, groups)?;
        let (query_time, mut pieces) = (self.estimate_missing_time(&groups)?, Vec::new());
        for group in groups {
            let cost = self.estimate_missing_cost(&group.task)?;
            let is_large = cost.cpu_time > MIN_SPLIT_TIME.max(query_time / 3)
                || !self.scheduler.fits_memory(cost);
            match is_large.then(|| group.task.piece.split_by_segment()) {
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
