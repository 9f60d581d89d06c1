//! The choice and the proof of a final step: whole and on the coordinator, or by key ranges.

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use tallyhouse_circuit::{
    CircuitError, Cut, FinalProof, KeyRanges, MAX_RANGE_COUNT, MergeStatement, TreeStorage,
    exceeds_row_count,
};
use tallyhouse_commit::BatchVerifier;
use tallyhouse_plan::CodeLimits;
use tallyhouse_primitives::{Digest, I256};
use tallyhouse_rpc::{ErrorKind, RpcError, messages::query::MAX_REPLY_BYTES};
use tallyhouse_schema::VectorIndex;
use tallyhouse_views::Cover;

use super::{
    history::Subtree,
    tree::{TreeProver, split_outputs},
};
use crate::{
    messages::MergeInput,
    result::{EncodedResult, check_reply_size},
    scheduler::{JobCost, JobService, TaskKind},
    sources::PieceSources,
    units::PieceUnits,
    worker::RangeJob,
};

/// A longer step is spread over the holders, in ranges of half this time.
const MAX_WHOLE_TIME: Duration = Duration::from_secs(1);
/// Keeps the decoded result of a range within the limits of a message and of a program.
const MAX_RANGE_RESULT_BYTES: u64 = MAX_REPLY_BYTES as u64;
const GROUP_LIMIT_BITS: Range<u32> = 16..30;
const MAX_UNADMITTED_TIME: Duration = Duration::from_millis(200);
const MAX_CONCURRENT_RANGES: usize = 32;

pub enum ProvedStep {
    Whole {
        scan: PieceUnits,
        covers: Vec<Option<Cover>>,
        unit_vectors: BTreeSet<VectorIndex>,
        result: EncodedResult,
        proof: Box<FinalProof>,
    },
    Ranges(Vec<(Cut, (EncodedResult, FinalProof))>),
}

enum Strategy {
    /// With the most hidden groups for which the cost holds.
    Whole(Box<PieceSources>, JobCost, usize),
    Ranges(KeyRanges, Vec<JobCost>),
    /// The step may fit a job once the scan is a piece, or the pieces have been merged.
    TooLarge(JobCost),
}

impl ProvedStep {
    pub fn list_results(&self) -> Vec<&EncodedResult> {
        match self {
            Self::Whole { result, .. } => vec![result],
            Self::Ranges(ranges) => ranges.iter().map(|(_, (result, _))| result).collect(),
        }
    }

    /// Returns the digests of the long texts in the first `row_count` rows.
    pub fn list_text_digests(&self, mut row_count: usize) -> BTreeSet<I256> {
        let mut digests = BTreeSet::new();
        for result in self.list_results() {
            let keys = result
                .text_digests
                .iter()
                .take_while(|(row, _)| *row < row_count);
            digests.extend(keys.map(|(_, digest)| *digest));
            row_count = row_count.saturating_sub(result.row_count);
        }
        digests
    }
}

impl TreeProver {
    /// Returns the step over `roots` and `scan`, with its inputs in the order that it reads them.
    pub async fn prove_final_step(
        self: &Arc<Self>,
        mut roots: Vec<Subtree>,
        mut scan: PieceUnits,
    ) -> Result<(Vec<Subtree>, ProvedStep), RpcError> {
        let circuit = self.query.compiled.circuit();
        // Under fixed classes, a second attempt shows that the groups exceeded the first limit.
        let mut fallback = (!circuit.has_fixed_classes() || circuit.allows_second_group_limit())
            .then_some(TreeStorage::Compact);
        let mut storage = TreeStorage::Default;
        let step = loop {
            roots.sort_by_key(|root| !root.is_leaf());
            let inputs: Arc<[Subtree]> = roots.clone().into();
            let (trees, units) = (inputs.clone(), scan.clone());
            match (self.run_planning(move |x| {
                storage.run_scope(|| x.choose_strategy(&trees, &units, storage))
            }))
            .await?
            {
                Strategy::Whole(sources, cost, limit) => {
                    self.rank_steps(&[cost]);
                    let (prover, ticket) = (self.clone(), &self.query.ticket);
                    let units = scan.clone();
                    let prove = move || {
                        let prove_step =
                            || prover.prove_whole_step(&inputs, units.clone(), &sources, limit);
                        storage.run_scope(|| prover.service.audit_on_failure(&units, prove_step))
                    };
                    let scheduler = &self.service.scheduler;
                    match (scheduler.run_task(ticket, TaskKind::Final, cost, prove)).await? {
                        Ok(Some(step)) => break step,
                        Ok(None) => {
                            let report_error =
                                || RpcError::memory_limit(CircuitError::TooManyGroups(limit));
                            storage = fallback.take().ok_or_else(report_error)?;
                        }
                        Err(error)
                            if error.kind == ErrorKind::NotFound && !scan.units.is_empty() =>
                        {
                            roots.extend(self.obtain_scan(std::mem::take(&mut scan)).await?);
                        }
                        Err(error) => return Err(error),
                    }
                }
                Strategy::Ranges(ranges, costs) => {
                    self.rank_steps(&costs);
                    break self.prove_ranges(inputs, ranges.into(), costs).await?;
                }
                Strategy::TooLarge(_) if !scan.units.is_empty() => {
                    roots.extend(self.obtain_scan(std::mem::take(&mut scan)).await?);
                }
                Strategy::TooLarge(cost) => match self.merge_level(&roots, storage).await? {
                    Some(merged) => roots = merged,
                    None => storage = fallback.take().ok_or_else(|| self.refuse_step(cost))?,
                },
            }
        };
        let row_count = step.list_results().iter().map(|x| x.row_count).sum();
        self.query.check_result_rows(row_count)?;
        self.service.metrics.final_proofs.inc();
        Ok((roots, step))
    }

    /// Obtains `scan` as pieces, which any of its holders can prove.
    async fn obtain_scan(self: &Arc<Self>, scan: PieceUnits) -> Result<Vec<Subtree>, RpcError> {
        let task = self.run_planning(|x| x.service.build_task(&x.query, scan, x.row_cost));
        self.obtain_pieces(vec![task.await?]).await
    }

    fn refuse_step(&self, cost: JobCost) -> RpcError {
        RpcError::memory_limit(format!(
            "the query has too many groups or distinct values: its final step needs {} MiB of memory, and the node's memory_budget_mib allows it {} MiB",
            cost.memory_bytes >> 20,
            self.get_max_job_bytes() >> 20
        ))
    }

    /// The caller applies `storage`. Workers prove key ranges with the default one only.
    fn choose_strategy(
        &self,
        roots: &[Subtree],
        scan: &PieceUnits,
        storage: TreeStorage,
    ) -> Result<Strategy, RpcError> {
        let (query, circuit) = (&self.query, self.query.compiled.circuit());
        let ((pieces, secrets), max_rows) = (split_outputs(roots), query.get_max_result_rows());
        if exceeds_row_count(circuit, &pieces, &secrets, max_rows).map_err(RpcError::internal)? {
            query.check_result_rows(max_rows + 1)?;
        }
        let sources = Box::new(
            self.service
                .choose_sources(query, scan, &CodeLimits::new())?,
        );
        let mut whole = MergeStatement::new(pieces.clone());
        if let Some(narrowed) = whole
            .narrow_text_bounds(&secrets)
            .map_err(RpcError::internal)?
        {
            if scan.units.is_empty() {
                whole = narrowed;
            } else if let (cost, _) =
                query.estimate_final_cost(&whole, Some(&sources.statement), usize::MAX)
                && cost.memory_bytes > self.get_max_job_bytes()
            {
                // The lengths of the scan's texts are known once it is a piece.
                return Ok(Strategy::TooLarge(cost));
            }
        }
        let estimate_whole =
            |limit| query.estimate_final_cost(&whole, Some(&sources.statement), limit);
        let (cost, result_bytes) = estimate_whole(usize::MAX);
        // The number of jobs whose memory a step needs.
        let count_jobs = |(cost, result_bytes): (JobCost, u64)| {
            (cost.memory_bytes.div_ceil(self.get_max_job_bytes()))
                .max(result_bytes.div_ceil(MAX_RANGE_RESULT_BYTES))
        };
        let job_count = count_jobs((cost, result_bytes))
            .max(cost.cpu_time.div_duration_f64(MAX_WHOLE_TIME).ceil() as u64);
        if job_count > 1 && circuit.allows_key_ranges() && storage == TreeStorage::Default {
            if !scan.units.is_empty() {
                return Ok(Strategy::TooLarge(cost));
            }
            let first_count = job_count.saturating_mul(2).min(MAX_RANGE_COUNT as u64 / 4) as usize;
            for range_count in [first_count, 4 * first_count] {
                let key = &self.service.prover_key;
                let ranges = KeyRanges::new(key, circuit, &pieces, &secrets, range_count);
                let ranges = ranges.map_err(RpcError::internal)?;
                let costs = (ranges.statements.iter()).map(|statement| {
                    let estimate = query.estimate_final_cost(statement, None, usize::MAX);
                    (count_jobs(estimate) <= 1).then_some(estimate.0)
                });
                if let Some(costs) = costs.collect() {
                    return Ok(Strategy::Ranges(ranges, costs));
                }
            }
        }
        let max_bytes = self.get_max_job_bytes();
        if cost.memory_bytes <= max_bytes {
            return Ok(Strategy::Whole(sources, cost, usize::MAX));
        }
        // The worst case is that no two pieces share a key. Merges help only if the inputs fill the job.
        let mut limits = GROUP_LIMIT_BITS.map(|bits| (estimate_whole(1 << bits).0, 1 << bits));
        if storage == TreeStorage::Compact && circuit.has_fixed_classes() {
            // There is no third attempt, so the inputs are merged until the second limit fits.
            let group_count = whole
                .count_input_groups()
                .saturating_add(sources.statement.count_possible_groups());
            let min_limit = query.find_public_group_limit(group_count, max_bytes);
            let largest = limits.take_while(|x| x.0.memory_bytes <= max_bytes).last();
            return Ok(
                match largest.filter(|x| x.1 >= min_limit.unwrap_or(group_count)) {
                    Some((cost, limit)) => Strategy::Whole(sources, cost, limit),
                    None => Strategy::TooLarge(cost),
                },
            );
        }
        let least = limits.next().filter(|x| x.0.memory_bytes <= max_bytes / 2);
        let limits = limits.take_while(|(cost, _)| cost.memory_bytes <= max_bytes);
        Ok(match least.map(|least| limits.last().unwrap_or(least)) {
            Some((cost, limit)) => Strategy::Whole(sources, cost, limit),
            None => Strategy::TooLarge(cost),
        })
    }

    /// Ranks the query again if its pieces have far more groups than the plan assumed.
    fn rank_steps(&self, costs: &[JobCost]) {
        let cpu_time: Duration = costs.iter().map(|cost| cost.cpu_time).sum();
        if cpu_time > 2 * self.admitted_time + MAX_UNADMITTED_TIME {
            (self.service.scheduler).raise_later_cost(&self.query.ticket, cpu_time);
        }
    }

    /// Returns `None` if a hidden table has more than `max_group_count` groups.
    fn prove_whole_step(
        &self,
        roots: &[Subtree],
        scan: PieceUnits,
        sources: &PieceSources,
        max_group_count: usize,
    ) -> Result<Option<ProvedStep>, RpcError> {
        let (service, query) = (&self.service, &self.query);
        let (pieces, secrets) = split_outputs(roots);
        let merged = MergeStatement::new(pieces);
        let secret = merged.select_secret(query.get_geometry(), &secrets);
        let secret = secret.map_err(RpcError::internal)?;
        let statement = query.build_final_statement(&merged, Some(&sources.statement));
        let (outcome, covers) = service.with_inputs(query, &scan, sources, |inputs| {
            Ok(statement.prove_result(&service.prover_key, &secret, inputs, max_group_count))
        })?;
        let (result, proof) = match outcome {
            Err(CircuitError::TooManyGroups(_)) => return Ok(None),
            outcome => outcome.map_err(RpcError::invalid)?,
        };
        // An index reads rows that were last hashed by an earlier query.
        if covers.iter().any(Option::is_some) {
            let mut batch = BatchVerifier::new(service.prover_key.verifier_key());
            (statement.verify_result(&result, &proof, &mut batch))
                .map_err(RpcError::unavailable)?;
            batch.verify().map_err(RpcError::unavailable)?;
        }
        (service.metrics.proved_rows).inc_by(sources.statement.count_rows() as u64);
        Ok(Some(ProvedStep::Whole {
            unit_vectors: sources.list_unit_vectors(),
            result: EncodedResult::new(&query.compiled, &result),
            scan,
            covers,
            proof: proof.into(),
        }))
    }

    async fn prove_ranges(
        self: &Arc<Self>,
        roots: Arc<[Subtree]>,
        ranges: Arc<KeyRanges>,
        costs: Vec<JobCost>,
    ) -> Result<ProvedStep, RpcError> {
        let prove_range = |(index, cost): (usize, JobCost)| {
            let key = Digest::hash_value("tallyhouse/key-range/v2", &ranges.cuts[index]);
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
                let job = RangeJob::new(&self.query, input.await?, key, cost, workers);
                self.service.obtain_job(job).await
            }
        };
        // Each job in progress has a copy of its pages.
        let input_bytes: usize = roots.iter().map(|root| root.checked.byte_count).sum();
        let worker_count = self.list_workers(&roots, Digest::default()).len();
        let concurrency = MAX_CONCURRENT_RANGES.min(2 * worker_count).min(costs.len());
        self.reserve_memory(input_bytes / costs.len() * concurrency)?;
        let jobs = Vec::from_iter(costs.into_iter().enumerate().map(prove_range));
        let mut outputs = stream::iter(jobs).buffered(concurrency);
        let (mut steps, mut byte_count) = (Vec::new(), 0);
        while let Some((result, proof)) = outputs.try_next().await? {
            byte_count += result.count_bytes();
            check_reply_size(byte_count)?;
            self.reserve_memory(result.count_bytes())?;
            steps.push((ranges.cuts[steps.len()].clone(), (result, proof)));
        }
        Ok(ProvedStep::Ranges(steps))
    }
}
