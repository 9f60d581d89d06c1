//! Proving of pieces over the rows that this node holds.

use std::{
    sync::{Arc, OnceLock},
    time::Instant,
};

use tallyhouse_circuit::{InputData, PieceStatement, prove_piece};
use tallyhouse_primitives::{NodeId, Signed};
use tallyhouse_rpc::{RpcError, messages::query::QueryRequest};
use tallyhouse_storage::StorageError;

use crate::{
    admission::{AdmittedQuery, admit_query},
    messages::{ProvePiece, ProvedPiece},
    partition::{PieceUnits, find_piece},
    scheduler::JobCost,
    service::QueryService,
};

/// A piece with its public statement.
pub struct PieceTask {
    pub query: Arc<AdmittedQuery>,
    pub piece: PieceUnits,
    pub statement: PieceStatement,
    /// The estimate compiles the circuit, which a cache hit does not need.
    cost: OnceLock<Result<JobCost, RpcError>>,
}

impl PieceTask {
    pub fn new(query: &Arc<AdmittedQuery>, piece: PieceUnits) -> Result<Arc<Self>, RpcError> {
        let units = piece.project_units(query);
        let statement = query
            .compiled
            .build_statement(&Vec::from_iter(&units))
            .map_err(RpcError::invalid)?;
        Ok(Arc::new(Self {
            query: query.clone(),
            piece,
            statement,
            cost: OnceLock::new(),
        }))
    }

    pub fn estimate_cost(&self) -> Result<JobCost, RpcError> {
        let estimate = || {
            self.statement
                .estimate_cost()
                .map(JobCost::from)
                .map_err(RpcError::invalid)
        };
        self.cost.get_or_init(estimate).clone()
    }
}

impl From<tallyhouse_circuit::Cost> for JobCost {
    fn from(cost: tallyhouse_circuit::Cost) -> Self {
        Self {
            cpu_time: std::time::Duration::from_nanos(cost.cpu_nanoseconds),
            memory_bytes: cost.memory_bytes,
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
        admit_query(&self.chain, request).await
    }

    pub(crate) async fn serve_piece(
        self: Arc<Self>,
        peer: Option<NodeId>,
        call: ProvePiece,
    ) -> Result<Arc<ProvedPiece>, RpcError> {
        let query = self.admit_forwarded_query(peer, call.request).await?;
        let piece = self.corrupt_piece(find_piece(&query, call.piece)?).await;
        self.prove_local_piece(PieceTask::new(&query, piece)?).await
    }

    pub(crate) async fn prove_local_piece(
        self: &Arc<Self>,
        task: Arc<PieceTask>,
    ) -> Result<Arc<ProvedPiece>, RpcError> {
        let (service, key) = (self.clone(), task.statement.digest());
        let compute = async move {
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
            let (requester, cost, scheduler) = (
                task.query.request.signer,
                task.estimate_cost()?,
                service.scheduler.clone(),
            );
            let proved = scheduler
                .run_job(requester, cost, move || service.run_prover(&task))
                .await??;
            let byte_count = proved.count_bytes();
            Ok((proved, byte_count))
        };
        self.proved_pieces.get_or_compute(key, compute).await
    }

    fn run_prover(&self, task: &PieceTask) -> Result<ProvedPiece, RpcError> {
        let start = Instant::now();
        let read_inputs = || {
            let units = task
                .piece
                .units
                .iter()
                .map(|unit| self.store.open_unit(unit.unit.content));
            let units = units.collect::<Result<Vec<_>, _>>()?;
            let inputs = task.statement.list_inputs().iter();
            inputs
                .map(|input| {
                    Ok((
                        units[input.unit].read_vector(input.vector)?,
                        units[input.unit].read_hint(input.vector)?,
                    ))
                })
                .collect::<Result<Vec<_>, StorageError>>()
        };
        let stored = read_inputs().map_err(RpcError::unavailable)?;
        let inputs = stored.iter().map(|(vector, hint)| InputData {
            runs: vector.iter_runs().collect(),
            hint: hint.clone(),
        });
        let (proof, secret) =
            prove_piece(&self.prover_key, &task.statement, &Vec::from_iter(inputs))
                .map_err(RpcError::invalid)?;
        self.metrics.piece_proofs.inc();
        self.metrics.proved_rows.inc_by(task.piece.count_rows());
        self.metrics
            .piece_seconds
            .inc_by(start.elapsed().as_secs_f64());
        tracing::debug!(piece = ?task.piece.id, row_count = task.piece.count_rows(), estimate = ?task.estimate_cost(), elapsed = ?start.elapsed(), "proved a piece");
        Ok(ProvedPiece { proof, secret })
    }
}
