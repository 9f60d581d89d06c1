//! The jobs of a query: how a node proves each, and how the coordinator checks its output.

mod merge;
mod piece;
mod texts;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tallyhouse_circuit::VerifiedPiece;
use tallyhouse_commit::BatchVerifier;
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_rpc::RpcError;
use tallyhouse_runtime::Consumer;
use tallyhouse_schema::VectorIndex;
use tallyhouse_witness::check_secret;

use crate::{
    admission::AdmittedQuery,
    messages::ProvedPiece,
    scheduler::{JobCost, JobError, TaskKind},
    service::QueryService,
};

pub(crate) use self::{
    merge::{MergeJob, PartialTableJob, RangeJob, Step},
    piece::{LocalPiece, PieceTask},
    texts::TextsJob,
};

/// The CPU time of verifying a proof, and of committing to one byte of its outputs again.
const CHECK_TIME: Duration = Duration::from_millis(6);
const CHECK_TIME_PER_BYTE: Duration = Duration::from_nanos(50);

type CheckError = Box<dyn std::error::Error + Send + Sync>;

/// A piece or a merge whose proof and partial result this node has verified.
pub struct CheckedPiece {
    pub proved: Arc<ProvedPiece>,
    pub verified: Arc<VerifiedPiece>,
    pub byte_count: usize,
    /// Of the statement with the piece's covers. A merge has the default.
    pub statement_digest: Digest,
    /// The vectors that are read from units without a cover.
    pub unit_vectors: BTreeSet<VectorIndex>,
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
            tracing::warn!(%worker, %reason, "rejected a piece");
            self.metrics.rejected_pieces.inc();
            JobError::Forged(reason.to_string())
        })
    }

    /// Completes the check of `proved`, whose curve equations are in `batch`.
    fn check_outputs(
        &self,
        worker: NodeId,
        proved: Arc<ProvedPiece>,
        verified: VerifiedPiece,
        batch: BatchVerifier,
    ) -> Result<CheckedPiece, CheckError> {
        // This node has checked the equations of its own pieces, and its merges read no file.
        if worker != self.node {
            batch.verify()?;
            check_secret(&self.prover_key, &verified, &proved.secret)?;
        }
        Ok(CheckedPiece {
            byte_count: proved.count_bytes(),
            statement_digest: Digest::default(),
            unit_vectors: BTreeSet::new(),
            verified: verified.into(),
            proved,
        })
    }
}
