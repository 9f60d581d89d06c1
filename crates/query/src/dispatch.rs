//! A coordinator's requests for pieces, with failover, and its checks of what workers return.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::try_join_all;
use tallyhouse_circuit::{VerifiedPiece, check_secret, verify_piece};
use tallyhouse_commit::BatchVerifier;
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_rpc::RpcError;
use tallyhouse_schema::VectorIndex;

use crate::{
    messages::ProvedPiece,
    scheduler::{JobCost, JobError, JobService, TaskKind},
    service::QueryService,
    worker::PieceTask,
};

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
        task: Arc<PieceTask>,
    ) -> Result<Vec<ObtainedPiece>, RpcError> {
        if task.piece.list_segments().count() == 1
            || self.checked_pieces.get_value(&task.cache_key).is_some()
        {
            return Ok(vec![self.obtain_piece(task).await?]);
        }
        self.metrics.piece_requests.inc();
        let obtain_parts = async {
            let (whole, ticket) = (task.clone(), &task.query.ticket);
            let split = move || whole.split_task(0);
            let parts = self
                .scheduler
                .run_task(ticket, TaskKind::Plan, JobCost::SHORT, split);
            try_join_all(
                parts
                    .await??
                    .into_iter()
                    .map(|part| self.obtain_piece(part)),
            )
            .await
        };
        let convert = |checked| vec![(task.clone(), checked)];
        self.obtain_job_or(task.clone(), convert, obtain_parts)
            .await
    }

    async fn obtain_piece(
        self: &Arc<Self>,
        task: Arc<PieceTask>,
    ) -> Result<ObtainedPiece, RpcError> {
        self.metrics.piece_requests.inc();
        let checked = match self.checked_pieces.get_value(&task.cache_key) {
            Some(checked) => checked,
            None => self.obtain_job(task.clone()).await?,
        };
        Ok((task, checked))
    }

    /// Verifies what `worker` returned, and caches it.
    pub(crate) async fn accept_piece(
        self: &Arc<Self>,
        worker: NodeId,
        task: Arc<PieceTask>,
        proved: Arc<ProvedPiece>,
    ) -> Result<Arc<CheckedPiece>, JobError> {
        let (service, key, ticket) = (self.clone(), task.cache_key, task.query.ticket.clone());
        let cost = JobCost {
            cpu_time: CHECK_TIME,
            memory_bytes: 2 * proved.secret.count_bytes() as u64,
        };
        let check = move || match service.checked_pieces.get_value(&key) {
            Some(checked) => Ok(checked),
            None => service.check_piece(worker, &task, proved).map(|checked| {
                let byte_count = checked.proved.count_bytes();
                service
                    .checked_pieces
                    .insert_value(key, checked, byte_count)
            }),
        };
        let checked = self
            .scheduler
            .run_task(&ticket, TaskKind::Check, cost, check);
        checked.await?.map_err(|reason| {
            tracing::warn!(%worker, reason, "rejected a piece");
            self.metrics.rejected_pieces.inc();
            JobError::Forged(reason)
        })
    }

    fn check_piece(
        &self,
        worker: NodeId,
        task: &PieceTask,
        proved: Arc<ProvedPiece>,
    ) -> Result<CheckedPiece, String> {
        let key = self.prover_key.verifier_key();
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
