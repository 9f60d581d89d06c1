//! A coordinator's requests for pieces, with failover, and its checks of what workers return.

use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::try_join_all;
use tallyhouse_circuit::{VerifiedPiece, check_secret, verify_piece};
use tallyhouse_commit::BatchVerifier;
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_rpc::{ErrorKind, FORGERY_PENALTY, RpcError};
use tallyhouse_schema::VectorIndex;

use crate::{
    admission::AdmittedQuery,
    assignment::{AssignedPiece, assign_pieces},
    cache::Waiters,
    messages::{ProvePiece, ProvedPiece},
    scheduler::JobCost,
    service::QueryService,
    worker::PieceTask,
};

/// A piece is also sent to a second worker after this delay, twice its estimated CPU time, and half
/// of its query's. Probes detect a stopped worker sooner, and a shorter delay repeats long pieces
/// under load.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(900);
const MAX_QUERY_HEDGE_DELAY: Duration = Duration::from_secs(6);
const MIN_PIECE_TIMEOUT: Duration = Duration::from_secs(10);
/// The CPU time of verifying a piece.
const CHECK_TIME: Duration = Duration::from_millis(10);

/// A piece whose proof and partial result this node has verified.
pub(crate) struct CheckedPiece {
    pub proved: Arc<ProvedPiece>,
    pub verified: VerifiedPiece,
    pub proof_digest: Digest,
    /// The vectors that are read from units without a cover.
    pub unit_vectors: BTreeSet<VectorIndex>,
}

pub(crate) type ObtainedPiece = (Arc<PieceTask>, Arc<CheckedPiece>);

impl QueryService {
    /// Obtains a group as one piece, or as one piece per segment if no node can prove all of it.
    pub(crate) async fn obtain_group(
        self: &Arc<Self>,
        query: &Arc<AdmittedQuery>,
        group: AssignedPiece,
    ) -> Result<Vec<ObtainedPiece>, RpcError> {
        let parts = group.task.piece.split_segments(0);
        match self.obtain_piece(group).await {
            Err(error) if error.kind == ErrorKind::Unavailable && parts.len() > 1 => {}
            result => return result.map(|piece| vec![piece]),
        }
        query.check_header_age(&self.chain)?;
        let parts = assign_pieces(query, parts)?;
        try_join_all(parts.into_iter().map(|part| self.obtain_piece(part))).await
    }

    async fn obtain_piece(
        self: &Arc<Self>,
        AssignedPiece { task, workers, .. }: AssignedPiece,
    ) -> Result<ObtainedPiece, RpcError> {
        self.metrics.piece_requests.inc();
        let request = self.clone().request_piece(task.clone(), workers);
        let compute = async move |waiters: Arc<Waiters<_>>| waiters.run_cancellable(request).await;
        let checked = self
            .checked_pieces
            .get_or_compute(task.cache_key, compute)
            .await?;
        Ok((task, checked))
    }

    async fn request_piece(
        self: Arc<Self>,
        task: Arc<PieceTask>,
        mut workers: Vec<NodeId>,
    ) -> Result<(CheckedPiece, usize), RpcError> {
        let cost = task.query.add_query_cost(task.estimate_cost()?);
        if cost.is_short()
            && task
                .piece
                .units
                .iter()
                .all(|unit| self.store.has_unit(unit.unit.content))
        {
            // A short piece costs less to prove here than to transfer and verify.
            workers.sort_by_key(|worker| *worker != self.node);
        }
        let hedge_delay = MIN_HEDGE_DELAY
            + 2 * cost.cpu_time
            + MAX_QUERY_HEDGE_DELAY.min(cost.query_cpu_time / 2);
        let attempt = |worker| {
            self.clone().request_piece_from(
                worker,
                task.clone(),
                MIN_PIECE_TIMEOUT + 10 * hedge_delay,
            )
        };
        let checked = self
            .failover
            .call_hedged(workers, hedge_delay, attempt)
            .await
            .map_err(|errors| {
                let max_faulty = self.chain.genesis().max_faulty_clusters();
                let is_confirmed = |error: &&RpcError| {
                    errors
                        .iter()
                        .filter(|other| other.kind == error.kind)
                        .count()
                        > max_faulty
                };
                let confirmed = errors.iter().find(is_confirmed).cloned();
                confirmed.unwrap_or_else(|| {
                    RpcError::unavailable(format!("no node proved {:?}: {errors:?}", task.piece.id))
                })
            })?;
        let byte_count = checked.proved.count_bytes();
        Ok((checked, byte_count))
    }

    async fn request_piece_from(
        self: Arc<Self>,
        worker: NodeId,
        task: Arc<PieceTask>,
        timeout: Duration,
    ) -> Result<CheckedPiece, RpcError> {
        let proved = match worker == self.node {
            true => self.prove_local_piece(task.clone()).await?,
            false => {
                let cpu_time = task.query.cpu_time.get().copied().unwrap_or_default();
                let call = ProvePiece {
                    query_cpu_ms: cpu_time.as_millis().try_into().unwrap_or(u32::MAX),
                    request: task.query.request.clone(),
                    piece: task.piece.id,
                };
                self.pool.call(worker, &call, timeout).await?
            }
        };
        let (service, requester) = (self.clone(), task.query.request.signer);
        let cost = task.query.add_query_age(JobCost {
            cpu_time: CHECK_TIME,
            ..JobCost::default()
        });
        let checked = self
            .scheduler
            .run_job(requester, cost, move || {
                service.check_piece(worker, &task, proved)
            })
            .await?;
        checked.map_err(|reason| {
            tracing::warn!(%worker, reason, "rejected a piece");
            self.metrics.rejected_pieces.inc();
            self.failover.penalize_node(worker, FORGERY_PENALTY);
            RpcError::unavailable(format!("node {worker} returned an invalid piece"))
        })
    }

    fn check_piece(
        &self,
        worker: NodeId,
        task: &PieceTask,
        proved: Arc<ProvedPiece>,
    ) -> Result<CheckedPiece, String> {
        let (start, key) = (Instant::now(), self.prover_key.verifier_key());
        if !(task.query.views).are_candidates(&task.piece, &proved.covers) {
            return Err("it reads a view that its cache key does not name".into());
        }
        let mut batch = BatchVerifier::new(key);
        let (statement, sources) =
            (task.build_covered_statement(&proved.covers)).map_err(|error| error.to_string())?;
        let verified = verify_piece(&statement, &proved.proof, &mut batch)
            .map_err(|error| error.to_string())?;
        // This node's own inputs are checksummed, and the client verifies every piece again.
        if worker != self.node {
            batch.verify().map_err(|error| error.to_string())?;
            check_secret(&self.prover_key, &verified, &proved.secret)
                .map_err(|error| error.to_string())?;
        }
        self.metrics
            .check_seconds
            .inc_by(start.elapsed().as_secs_f64());
        let inputs = statement.list_inputs().iter();
        let uncovered = inputs.filter(|input| proved.covers[sources[input.unit].unit].is_none());
        Ok(CheckedPiece {
            unit_vectors: uncovered.map(|input| input.vector).collect(),
            proof_digest: Digest::hash_value("tallyhouse/piece-proof/v1", &proved.proof),
            proved,
            verified,
        })
    }
}
