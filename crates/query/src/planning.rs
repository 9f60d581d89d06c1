//! The choice of a query's pieces, and the estimate of their cost.

use std::{collections::BTreeSet, sync::Arc};

use tallyhouse_rpc::RpcError;

use crate::{
    admission::AdmittedQuery,
    partition::partition_units,
    scheduler::{Job, JobDescription},
    service::QueryService,
    worker::PieceTask,
};

impl QueryService {
    /// Returns the pieces of `query`, and the jobs of those that are not cached. A group is split if it
    /// exceeds the scheduler's limit. It compiles circuits, so it must not run on an I/O thread.
    pub(crate) fn plan_pieces(
        &self,
        query: &Arc<AdmittedQuery>,
    ) -> Result<(Vec<Arc<PieceTask>>, Vec<JobDescription>), RpcError> {
        let groups = self.corrupt_partition(partition_units(query)?).into_iter();
        let groups: Vec<_> = groups
            .map(|x| PieceTask::new(query, x))
            .collect::<Result<_, _>>()?;
        let jobs = self.describe_missing_pieces(&groups)?;
        let holders = BTreeSet::from_iter(jobs.iter().flat_map(|job| &job.holders));
        let query_time = jobs.iter().map(|job| job.cost.cpu_time).sum();
        let limit = self.scheduler.get_job_limit(query_time, holders.len());
        let mut pieces = Vec::new();
        for group in groups {
            let cost = (jobs.iter().find(|job| job.key == group.cache_key)).map(|job| job.cost);
            let cost = cost.unwrap_or_default();
            let part_count = (cost.cpu_time.div_duration_f64(limit.cpu_time))
                .max(cost.memory_bytes as f64 / limit.memory_bytes as f64);
            let segment_count = group.piece.list_segments().count();
            match part_count > 1.0 && segment_count > 1 {
                true => pieces
                    .extend(group.split_task((segment_count as f64 / part_count).log2() as u8)?),
                false => pieces.push(group),
            }
        }
        let jobs = self.describe_missing_pieces(&pieces)?;
        Ok((pieces, jobs))
    }

    fn describe_missing_pieces(
        &self,
        pieces: &[Arc<PieceTask>],
    ) -> Result<Vec<JobDescription>, RpcError> {
        let is_missing =
            |task: &&Arc<PieceTask>| self.checked_pieces.get_value(&task.cache_key).is_none();
        pieces
            .iter()
            .filter(is_missing)
            .map(|task| task.describe())
            .collect()
    }
}
