//! The jobs of a query: how a node proves each, and how the coordinator checks its output.

mod deferred;
mod joint;
mod merge;
mod piece;
mod summary;
mod texts;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tallyhouse_circuit::VerifiedPiece;
use tallyhouse_commit::BatchVerifier;
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_query_prover::{check_secret, check_secret_form};
use tallyhouse_rpc::RpcError;
use tallyhouse_runtime::Consumer;
use tallyhouse_schema::VectorIndex;
use tallyhouse_verifier::compute_piece_digest;

use crate::{
    admission::AdmittedQuery,
    messages::ProvedPiece,
    scheduler::{JobCost, JobError, TaskKind},
    service::QueryService,
};

pub(crate) use self::{
    deferred::DeferredCheck,
    joint::{JointJob, Sessions, Team},
    merge::{MergeJob, PartialTableJob, RangeJob, Step},
    piece::{LocalPiece, PieceTask},
    summary::SummaryJob,
    texts::TextsJob,
};

/// The CPU time of verifying a proof, and of committing to one byte of its outputs again.
const CHECK_TIME: Duration = Duration::from_millis(6);
const CHECK_TIME_PER_BYTE: Duration = Duration::from_nanos(50);

type CheckError = Box<dyn std::error::Error + Send + Sync>;

/// A piece or a merge whose proof and partial result this node has verified, but for `deferred`.
pub struct CheckedPiece {
    pub proved: Arc<ProvedPiece>,
    pub verified: Arc<VerifiedPiece>,
    pub byte_count: usize,
    /// Of the statement with the piece's covers. A merge has the default.
    pub statement_digest: Digest,
    /// The vectors that are read from units without a cover.
    pub unit_vectors: BTreeSet<VectorIndex>,
    /// The name by which a client knows a piece.
    pub digest: Digest,
    /// Until it has passed, the piece is in no cache, and nothing that depends on it is returned.
    pub deferred: Option<DeferredCheck>,
}

impl QueryService {
    /// Runs `check` on `byte_count` bytes that `worker` has returned. A failure is a forgery.
    async fn run_check<T: Send + 'static>(
        self: &Arc<Self>,
        query: &AdmittedQuery,
        worker: NodeId,
        byte_count: usize,
        check: impl FnOnce(&Self) -> Result<T, CheckError> + Send + 'static,
    ) -> Result<T, JobError> {
        let cost = JobCost {
            cpu_time: CHECK_TIME + CHECK_TIME_PER_BYTE.mul_f64(byte_count as f64),
            memory_bytes: 2 * byte_count as u64,
        };
        let _reply = (self
            .memory
            .try_reserve(Consumer::PartialResults, byte_count as u64))
        .map_err(RpcError::from)?;
        let service = self.clone();
        let work = move || check(&service);
        let checked = (self.scheduler).run_task(&query.ticket, TaskKind::Check, cost, work);
        checked.await?.map_err(|reason| {
            self.record_rejection(worker, &reason);
            JobError::Forged(reason.to_string())
        })
    }

    fn record_rejection(&self, worker: NodeId, reason: &CheckError) {
        tracing::warn!(%worker, %reason, "rejected a piece");
        self.metrics.rejected_pieces.inc();
    }

    /// Completes the check of `proved`, whose curve equations are in `batch`. With a `deferral_key`,
    /// it may leave the curve arithmetic to [`Self::complete_checks`], which caches the piece under it.
    fn check_outputs(
        &self,
        worker: NodeId,
        proved: Arc<ProvedPiece>,
        verified: VerifiedPiece,
        mut batch: BatchVerifier,
        deferral_key: Option<Digest>,
    ) -> Result<CheckedPiece, CheckError> {
        batch.add_hints(&proved.root_hints)?;
        let deferred = match deferral_key {
            // This node has checked the equations of its own pieces, and its merges read no file.
            _ if worker == self.node => None,
            // A known forger could otherwise win the race for each replacement of its piece.
            Some(cache_key) if !self.scheduler.failover.has_forger(worker.cluster) => {
                check_secret_form(self.prover_key.geometry(), &verified, &proved.secret)?;
                Some(DeferredCheck::new(worker, cache_key, batch))
            }
            _ => {
                batch.verify()?;
                check_secret(&self.prover_key, &verified, &proved.secret)?;
                None
            }
        };
        Ok(CheckedPiece {
            deferred,
            digest: compute_piece_digest(&proved.code_limits, &proved.covers, &proved.proof),
            byte_count: proved.count_bytes(),
            statement_digest: Digest::default(),
            unit_vectors: BTreeSet::new(),
            verified: verified.into(),
            proved,
        })
    }
}
