//! Proving of pieces over the rows that this node holds.

use std::{
    collections::{BTreeMap, BTreeSet, hash_map::Entry},
    sync::{Arc, OnceLock},
    time::Duration,
};

use tallyhouse_circuit::PieceStatement;
use tallyhouse_ledger::ManifestUnit;
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_rpc::RpcError;
use tallyhouse_verifier::{AnswerError, Source};
use tallyhouse_views::Cover;

use crate::{
    admission::AdmittedQuery,
    messages::{PieceId, ProvedPiece},
    partition::{PieceUnits, find_piece},
    scheduler::{Job, JobCost, JobDescription, JobError, TaskKind},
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

    /// Returns parts of `2^count_bits` segments, with their costs estimated.
    pub fn split_task(&self, count_bits: u8) -> Result<Vec<Arc<Self>>, RpcError> {
        let build_part = |piece| {
            let part = Self::new(&self.query, piece)?;
            part.estimate_cost().map(|_| part)
        };
        self.piece
            .split_segments(count_bits)
            .into_iter()
            .map(build_part)
            .collect()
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
        }
    }
}

impl Job for PieceTask {
    const KIND: TaskKind = TaskKind::Piece;
    type Service = QueryService;
    type Id = PieceId;
    type Checked = Arc<crate::dispatch::CheckedPiece>;

    fn query(&self) -> &Arc<AdmittedQuery> {
        &self.query
    }

    fn get_id(&self) -> PieceId {
        self.piece.id
    }

    fn describe(&self) -> Result<JobDescription, RpcError> {
        let (mut holders, holder_count) = self
            .piece
            .rank_workers(&self.query, self.statement.digest());
        Ok(JobDescription {
            key: self.cache_key,
            cost: self.estimate_cost()?,
            fallbacks: holders.split_off(holder_count),
            holders,
        })
    }

    async fn from_id(
        service: &Arc<QueryService>,
        query: Arc<AdmittedQuery>,
        id: PieceId,
    ) -> Result<Arc<Self>, RpcError> {
        service.delay_if_slow().await;
        let (worker, ticket) = (service.clone(), query.ticket.clone());
        let build = move || Self::new(&query, worker.corrupt_piece(find_piece(&query, id)?));
        (service
            .scheduler
            .run_task(&ticket, TaskKind::Plan, JobCost::SHORT, build))
        .await?
    }

    async fn run(
        self: Arc<Self>,
        service: &Arc<QueryService>,
    ) -> Result<Arc<ProvedPiece>, RpcError> {
        let (key, proof) = (self.cache_key, service.clone().prove_local_piece(self));
        service.proved_pieces.get_or_compute(key, proof).await
    }

    async fn check(
        self: Arc<Self>,
        service: &Arc<QueryService>,
        worker: NodeId,
        proved: Arc<ProvedPiece>,
    ) -> Result<Self::Checked, JobError> {
        service.accept_piece(worker, self, proved).await
    }
}

impl QueryService {
    pub(crate) fn check_units_held(&self, piece: &PieceUnits) -> Result<(), RpcError> {
        match piece
            .units
            .iter()
            .find(|x| !self.store.has_unit(x.unit.content))
        {
            None => Ok(()),
            Some(missing) => Err(RpcError::not_found(format!(
                "node {} does not hold {:?}",
                self.node, missing.unit.id
            ))),
        }
    }

    /// Returns the piece with its size in bytes.
    async fn prove_local_piece(
        self: Arc<Self>,
        task: Arc<PieceTask>,
    ) -> Result<(ProvedPiece, usize), RpcError> {
        self.check_units_held(&task.piece)?;
        let (scheduler, ticket) = (self.scheduler.clone(), task.query.ticket.clone());
        let plan = move || {
            let sources = self.choose_sources(&task)?;
            let cost = sources
                .statement
                .estimate_cost()
                .map_err(RpcError::invalid)?;
            Ok::<_, RpcError>((cost.into(), move || self.run_prover(&task, &sources)))
        };
        let planned = scheduler.run_task(&ticket, TaskKind::Plan, JobCost::SHORT, plan);
        let (cost, prove) = planned.await??;
        scheduler
            .run_task(&ticket, TaskKind::Piece, cost, prove)
            .await?
    }

    fn run_prover(
        &self,
        task: &PieceTask,
        sources: &PieceSources,
    ) -> Result<(ProvedPiece, usize), RpcError> {
        let row_count = sources.statement.count_rows();
        let proved = self.prove_sources(task, sources)?;
        self.metrics.piece_proofs.inc();
        self.metrics.proved_rows.inc_by(row_count as u64);
        let byte_count = proved.count_bytes();
        let views = BTreeSet::from_iter(proved.covers.iter().map(|x| Some(x.as_ref()?.view.0)));
        tracing::debug!(statement = task.query.ticket.log_id, piece = ?task.piece.id, row_count, byte_count, ?views, "proved a piece");
        Ok((proved, byte_count))
    }
}
