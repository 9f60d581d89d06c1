//! The proof of a final step, with the first [`Strategy`] that fits the node's memory.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tallyhouse_circuit::{Cut, FinalProof, split::PartId};
use tallyhouse_commit::BatchVerifier;
use tallyhouse_primitives::I256;
use tallyhouse_query_prover::{FinalStatementExt, MergeStatementExt, TreeStorage, WitnessError};
use tallyhouse_rpc::{ErrorKind, RpcError};
use tallyhouse_schema::VectorIndex;
use tallyhouse_verifier::ReductionProofs;
use tallyhouse_views::Cover;

use super::{
    history::Subtree,
    reductions::FinalInputs,
    strategy::{BoundedCost, Strategy},
    tree::TreeProver,
};
use crate::{
    result::EncodedResult,
    scheduler::{JobCost, TaskKind},
    sources::PieceSources,
    units::PieceUnits,
};

const MAX_UNADMITTED_TIME: Duration = Duration::from_millis(200);

pub enum ProvedStep {
    Whole {
        scan: PieceUnits,
        covers: Vec<Option<Cover>>,
        unit_vectors: BTreeSet<VectorIndex>,
        result: EncodedResult,
        proof: Box<FinalProof>,
        /// If there are any, `scan` has no units.
        reductions: ReductionProofs,
    },
    Ranges(Vec<(Cut, (EncodedResult, FinalProof))>),
    /// No step: the roots are one side of a join. The prover accounts for their memory.
    Hidden(Arc<TreeProver>),
}

impl ProvedStep {
    pub fn list_results(&self) -> Vec<&EncodedResult> {
        match self {
            Self::Whole { result, .. } => vec![result],
            Self::Ranges(ranges) => ranges.iter().map(|(_, (result, _))| result).collect(),
            Self::Hidden(_) => Vec::new(),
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
    /// Returns the step over `roots` and `scan`, with its inputs in the order that it reads them. No
    /// job reads `roots` before `confirmation`, since its worker would be blamed for a forged input.
    pub async fn prove_final_step(
        self: &Arc<Self>,
        mut roots: Vec<Subtree>,
        mut scan: PieceUnits,
        confirmation: impl Future + Clone,
    ) -> Result<(Vec<Subtree>, ProvedStep), RpcError> {
        if self.query.join.is_some() {
            return Ok((roots, ProvedStep::Hidden(self.clone())));
        }
        self.service
            .noise_secrets
            .prepare_query(&self.query.compiled)
            .await?;
        let circuit = self.query.compiled.circuit();
        // Under fixed classes, a second attempt shows that the groups exceeded the first limit.
        let mut fallback = (!circuit.has_fixed_classes() || circuit.allows_second_group_limit())
            .then_some(TreeStorage::Compact);
        let mut storage = TreeStorage::Default;
        let mut may_reduce = !circuit.list_reductions().is_empty();
        let step = loop {
            roots.sort_by_key(|root| !root.is_leaf());
            let inputs: Arc<[Subtree]> = roots.clone().into();
            let (trees, units) = (inputs.clone(), scan.clone());
            let strategy = self.run_planning(move |x| {
                storage.run_scope(|| x.choose_strategy(&trees, &units, storage, may_reduce))
            });
            let strategy = strategy.await?;
            if !matches!(strategy, Strategy::Whole(..)) {
                confirmation.clone().await;
            }
            match strategy {
                Strategy::Whole(sources, bounded) => {
                    self.rank_steps(&[bounded.cost]).await;
                    let inputs = FinalInputs::new(&inputs).into();
                    match self
                        .run_whole_step(inputs, scan.clone(), sources, bounded, storage)
                        .await
                    {
                        Ok(Some(step)) => break step,
                        Ok(None) => {
                            let report_error = || {
                                RpcError::memory_limit(WitnessError::TooManyGroups(
                                    bounded.max_group_count,
                                ))
                            };
                            storage = fallback.take().ok_or_else(report_error)?;
                        }
                        Err(error)
                            if error.kind == ErrorKind::NotFound && !scan.units.is_empty() =>
                        {
                            roots.extend(self.obtain_scan(None, std::mem::take(&mut scan)).await?);
                        }
                        Err(error) => return Err(error),
                    }
                }
                Strategy::Reductions(planned) => {
                    match self.prove_reduced_step(inputs, planned).await? {
                        Some(step) => break step,
                        None => may_reduce = false,
                    }
                }
                Strategy::Ranges(ranges, costs) => {
                    self.rank_steps(&costs).await;
                    break self.prove_ranges(inputs, ranges, costs).await?;
                }
                Strategy::TooLarge(_) if !scan.units.is_empty() => {
                    roots.extend(self.obtain_scan(None, std::mem::take(&mut scan)).await?);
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

    /// Obtains `scan` as pieces of the whole plan or of its `part`, which any of its holders can prove.
    pub async fn obtain_scan(
        self: &Arc<Self>,
        part: Option<Arc<PartId>>,
        scan: PieceUnits,
    ) -> Result<Vec<Subtree>, RpcError> {
        let task = self.run_planning(move |prover| {
            let (query, row_cost) = prover.get_part(part.as_ref());
            prover.service.build_task(query, scan, row_cost)
        });
        self.obtain_pieces(vec![task.await?]).await
    }

    fn refuse_step(&self, cost: JobCost) -> RpcError {
        RpcError::memory_limit(format!(
            "the query has too many groups or distinct values: its final step needs {} MiB of memory, and the node's memory_budget_mib allows it {} MiB",
            cost.memory_bytes >> 20,
            self.get_max_job_bytes() >> 20
        ))
    }

    /// Ranks the query again if its pieces have far more groups than the plan assumed.
    pub(super) async fn rank_steps(&self, costs: &[JobCost]) {
        let cpu_time: Duration = costs.iter().map(|cost| cost.cpu_time).sum();
        if cpu_time > 2 * self.admitted_time + MAX_UNADMITTED_TIME {
            (self.service.scheduler)
                .raise_later_cost(&self.query.ticket, cpu_time)
                .await;
        }
    }

    /// Returns `None` if a hidden table has more groups than `bounded` allows.
    pub(super) async fn run_whole_step(
        self: &Arc<Self>,
        inputs: Arc<FinalInputs>,
        scan: PieceUnits,
        sources: Box<PieceSources>,
        bounded: BoundedCost,
        storage: TreeStorage,
    ) -> Result<Option<ProvedStep>, RpcError> {
        let (prover, scheduler) = (self.clone(), &self.service.scheduler);
        let prove = move || {
            let prove_step =
                || prover.prove_whole_step(&inputs, &scan, &sources, bounded.max_group_count);
            storage.run_scope(|| prover.service.audit_on_failure(&scan, prove_step))
        };
        (scheduler.run_task(&self.query.ticket, TaskKind::Final, bounded.cost, prove)).await?
    }

    fn prove_whole_step(
        &self,
        inputs: &FinalInputs,
        scan: &PieceUnits,
        sources: &PieceSources,
        max_group_count: usize,
    ) -> Result<Option<ProvedStep>, RpcError> {
        let (service, query, key) = (&self.service, &self.query, &self.service.prover_key);
        let secret = (inputs.statement).select_secret(query.get_geometry(), &inputs.list_secrets());
        let secret = secret.map_err(RpcError::internal)?;
        let scanned = inputs
            .statement
            .reduced
            .is_empty()
            .then_some(&sources.statement);
        let statement = query.build_final_statement(&inputs.statement, scanned);
        let (outcome, covers) = service.with_inputs(query, scan, sources, |vectors| {
            let check = |result| query.encode_checked_result(&result).map(|x| (x, result));
            Ok(statement.prove_checked_result(
                key,
                &secret,
                service.noise_secrets.get_secret(&query.compiled),
                vectors,
                max_group_count,
                check,
            ))
        })?;
        let ((encoded, result), proof) = match outcome {
            Err(WitnessError::TooManyGroups(_)) => return Ok(None),
            outcome => outcome.map_err(RpcError::invalid)??,
        };
        // An index reads rows that were last hashed by an earlier query. All other reads hash their own.
        let is_index = |cover: &Cover| {
            (query.views.bound.get(&cover.view)).is_none_or(|x| x.layout().get_rollup().is_none())
        };
        if covers.iter().flatten().any(is_index) {
            let mut batch = BatchVerifier::new(key.verifier_key());
            (statement.verify_result(&result, &proof, &mut batch))
                .map_err(RpcError::unavailable)?;
            batch.verify().map_err(RpcError::unavailable)?;
        }
        (service.metrics.proved_rows).inc_by(sources.statement.count_rows() as u64);
        Ok(Some(ProvedStep::Whole {
            unit_vectors: sources.list_unit_vectors(),
            result: encoded,
            scan: scan.clone(),
            covers,
            proof: proof.into(),
            reductions: inputs.reductions.clone(),
        }))
    }
}
