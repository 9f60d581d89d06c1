//! Proving of pieces over the rows that this node holds.

use std::{
    collections::{BTreeMap, BTreeSet, hash_map::Entry},
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use tallyhouse_circuit::PieceStatement;
use tallyhouse_ledger::ManifestUnit;
use tallyhouse_primitives::{Digest, NodeId, Signed};
use tallyhouse_rpc::{RpcError, messages::query::QueryRequest};
use tallyhouse_verifier::{AnswerError, Source};
use tallyhouse_views::Cover;

use crate::{
    admission::{AdmittedQuery, admit_query, authorize_request},
    cache::Waiters,
    messages::{ProvePiece, ProvedPiece},
    partition::{PieceUnits, find_piece},
    scheduler::JobCost,
    service::QueryService,
    sources::PieceSources,
};

/// The CPU time of a piece that does not depend on its rows.
const FIXED_PIECE_TIME: Duration = Duration::from_millis(15);

/// A piece with its public statement.
pub struct PieceTask {
    pub query: Arc<AdmittedQuery>,
    pub piece: PieceUnits,
    /// The statement without views.
    pub statement: PieceStatement,
    /// Equal for tasks that accept the same proofs.
    pub cache_key: Digest,
    units: Vec<ManifestUnit>,
    /// The estimate compiles the circuit, which a cache hit does not need.
    cost: OnceLock<Result<JobCost, RpcError>>,
}

impl PieceTask {
    pub fn new(query: &Arc<AdmittedQuery>, piece: PieceUnits) -> Result<Arc<Self>, RpcError> {
        let units = piece.project_units(query);
        let (covers, views) = (vec![None; units.len()], BTreeMap::new());
        let vectors = &query.compiled.manifest_query().vectors;
        let (statement, _) = (query.compiled)
            .build_covered_statement(&Vec::from_iter(&units), vectors, &covers, &views)
            .map_err(RpcError::invalid)?;
        Ok(Arc::new(Self {
            cache_key: query.views.compute_cache_key(&piece, statement.digest()),
            query: query.clone(),
            piece,
            statement,
            units,
            cost: OnceLock::new(),
        }))
    }

    pub fn build_covered_statement(
        &self,
        covers: &[Option<Cover>],
    ) -> Result<(PieceStatement, Vec<Source>), AnswerError> {
        let (units, views) = (Vec::from_iter(&self.units), &self.query.views.bound);
        let compiled = &self.query.compiled;
        compiled.build_covered_statement(&units, &compiled.manifest_query().vectors, covers, views)
    }

    /// Estimates the cost before a worker has chosen the piece's views.
    pub fn estimate_cost(&self) -> Result<JobCost, RpcError> {
        let estimate = || {
            // The pieces of a long scan have equal sizes, so one estimate serves them all.
            let cost = match self.query.scan_costs.lock().entry(self.piece.count_rows()) {
                Entry::Occupied(entry) => *entry.get(),
                Entry::Vacant(entry) => *entry.insert(
                    self.statement
                        .estimate_cost()
                        .map_err(RpcError::invalid)?
                        .into(),
                ),
            };
            let geometry = self.query.compiled.circuit().geometry();
            let row_count = self
                .query
                .views
                .estimate_row_count(geometry, &self.piece.units);
            let share = row_count / self.piece.count_rows() as f64;
            Ok(JobCost {
                cpu_time: (cost.cpu_time).min(FIXED_PIECE_TIME + cost.cpu_time.mul_f64(share)),
                memory_bytes: (cost.memory_bytes as f64 * share) as u64,
                ..cost
            })
        };
        self.cost.get_or_init(estimate).clone()
    }
}

impl From<tallyhouse_circuit::Cost> for JobCost {
    fn from(cost: tallyhouse_circuit::Cost) -> Self {
        Self {
            cpu_time: Duration::from_nanos(cost.cpu_nanoseconds),
            memory_bytes: cost.memory_bytes,
            ..Self::default()
        }
    }
}

impl QueryService {
    /// Admits a request that a coordinator forwards. Partial results go only to the coordinator
    /// that the buyer signed for.
    pub(crate) async fn admit_forwarded_query(
        &self,
        peer: Option<NodeId>,
        request: Arc<Signed<QueryRequest>>,
    ) -> Result<Arc<AdmittedQuery>, RpcError> {
        let coordinator = request.message.coordinator;
        if peer != Some(coordinator) {
            return Err(RpcError::denied(format!(
                "only the request's coordinator, node {coordinator}, may forward it"
            )));
        }
        let request = authorize_request(&self.chain, request).await?;
        admit_query(&self.chain, &self.materializer, request)
    }

    pub(crate) async fn serve_piece(
        self: Arc<Self>,
        peer: Option<NodeId>,
        call: ProvePiece,
    ) -> Result<Arc<ProvedPiece>, RpcError> {
        let query = self.admit_forwarded_query(peer, call.request).await?;
        _ = query
            .cpu_time
            .set(Duration::from_millis(call.query_cpu_ms.into()));
        let piece = self.corrupt_piece(find_piece(&query, call.piece)?).await;
        let task = tokio::task::spawn_blocking(move || PieceTask::new(&query, piece));
        self.prove_local_piece(task.await.map_err(RpcError::internal)??)
            .await
    }

    pub(crate) async fn prove_local_piece(
        self: &Arc<Self>,
        task: Arc<PieceTask>,
    ) -> Result<Arc<ProvedPiece>, RpcError> {
        let (service, key) = (self.clone(), task.cache_key);
        let compute = async move |waiters: Arc<Waiters<_>>| {
            if let Some(missing) = task
                .piece
                .units
                .iter()
                .find(|unit| !service.store.has_unit(unit.unit.content))
            {
                return Err(RpcError::unavailable(format!(
                    "node {} does not hold {:?}",
                    service.node, missing.unit.id
                )));
            }
            let (requester, scheduler) = (task.query.request.signer, service.scheduler.clone());
            let plan_job = move || {
                let sources = service.choose_sources(&task)?;
                let cost = sources
                    .statement
                    .estimate_cost()
                    .map_err(RpcError::invalid)?;
                let cost = task.query.add_query_cost(cost.into());
                let job = move || service.run_prover(&task, &sources, cost);
                Ok::<_, RpcError>((cost, job))
            };
            let planned = tokio::task::spawn_blocking(plan_job).await;
            let (cost, job) = planned.map_err(RpcError::internal)??;
            let turn = scheduler.wait_for_turn(requester, cost);
            let proved = waiters
                .run_cancellable(turn)
                .await?
                .start_job(job)
                .await??;
            let byte_count = proved.count_bytes();
            Ok((proved, byte_count))
        };
        self.proved_pieces.get_or_compute(key, compute).await
    }

    fn run_prover(
        &self,
        task: &PieceTask,
        sources: &PieceSources,
        estimate: JobCost,
    ) -> Result<ProvedPiece, RpcError> {
        let (start, row_count) = (Instant::now(), sources.statement.count_rows());
        let proved = self.prove_sources(task, sources)?;
        self.metrics.piece_proofs.inc();
        self.metrics.proved_rows.inc_by(row_count as u64);
        self.metrics
            .piece_seconds
            .inc_by(start.elapsed().as_secs_f64());
        let views = BTreeSet::from_iter(proved.covers.iter().map(|x| Some(x.as_ref()?.view.0)));
        tracing::debug!(statement = task.query.get_log_id(), piece = ?task.piece.id, row_count, ?views, ?estimate, elapsed = ?start.elapsed(), "proved a piece");
        Ok(proved)
    }
}
