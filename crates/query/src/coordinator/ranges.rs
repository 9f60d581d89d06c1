//! The jobs of a step that is divided into key ranges.

use std::sync::Arc;

use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use tallyhouse_circuit::MAX_RANGE_COUNT;
use tallyhouse_primitives::Digest;
use tallyhouse_rpc::RpcError;
use tallyhouse_witness::KeyRanges;

use super::{
    final_step::ProvedStep,
    history::Subtree,
    tree::{TreeProver, split_outputs},
};
use crate::{
    messages::{MergeInput, ProvedRange},
    result::check_reply_size,
    scheduler::{JobCost, JobService},
    worker::{PartialTableJob, Step},
};

const MAX_CONCURRENT_RANGES: usize = 32;

impl TreeProver {
    pub(super) async fn prove_ranges(
        self: &Arc<Self>,
        roots: Arc<[Subtree]>,
        ranges: KeyRanges,
        costs: Vec<JobCost>,
    ) -> Result<ProvedStep, RpcError> {
        let (cuts, mut steps, mut byte_count) = (ranges.cuts.clone(), Vec::new(), 0);
        let mut outputs = self.run_range_jobs::<ProvedRange>(roots, ranges, costs)?;
        while let Some((result, proof)) = outputs.try_next().await? {
            byte_count += result.count_bytes();
            check_reply_size(byte_count)?;
            self.reserve_memory(result.count_bytes())?;
            steps.push((result, proof));
        }
        Ok(ProvedStep::Ranges(cuts.into_iter().zip(steps).collect()))
    }

    /// Returns the checked output of each of `ranges`, in order.
    pub(super) fn run_range_jobs<O: Step>(
        self: &Arc<Self>,
        roots: Arc<[Subtree]>,
        ranges: KeyRanges,
        costs: Vec<JobCost>,
    ) -> Result<BoxStream<'_, Result<O::Checked, RpcError>>, RpcError> {
        let ranges = Arc::new(ranges);
        let prove_range = |(index, cost): (usize, JobCost)| {
            let content = (self.query.context, &ranges.cuts[index]);
            let key = Digest::hash_value("tallyhouse/key-range/v2", &content);
            let (workers, roots, ranges) = (
                self.list_workers(&roots, key),
                roots.clone(),
                ranges.clone(),
            );
            async move {
                let input = self.run_planning(move |prover| {
                    let geometry = prover.query.get_geometry();
                    let secret = ranges.select_secret(geometry, &split_outputs(&roots).1, index);
                    let secret = secret.map_err(RpcError::internal)?;
                    Ok(MergeInput::new(ranges.statements[index].clone(), secret))
                });
                let job = PartialTableJob::<O>::new(&self.query, input.await?, key, cost, workers);
                self.service.obtain_job(job).await
            }
        };
        // Each job in progress has a copy of its pages.
        let input_bytes: usize = roots.iter().map(|root| root.checked.byte_count).sum();
        let worker_count = self.list_workers(&roots, Digest::default()).len();
        let concurrency = MAX_CONCURRENT_RANGES.min(2 * worker_count).min(costs.len());
        self.reserve_memory(input_bytes / costs.len() * concurrency)?;
        let jobs = Vec::from_iter(costs.into_iter().enumerate().map(prove_range));
        Ok(stream::iter(jobs).buffered(concurrency).boxed())
    }
}

/// Returns the numbers of ranges to try for a step that needs the time or memory of `job_count` jobs.
pub(super) fn list_range_counts(job_count: u64) -> [usize; 2] {
    let first_count = job_count.saturating_mul(2).min(MAX_RANGE_COUNT as u64 / 4) as usize;
    [first_count, 4 * first_count]
}
