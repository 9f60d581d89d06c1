//! Coordination of a query: admitting it, and proving the merge of its pieces.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::try_join_all;
use tallyhouse_circuit::{FinalProof, estimate_final_cost, prove_final};
use tallyhouse_plan::QueryResult;
use tallyhouse_primitives::{Digest, NodeId, codec};
use tallyhouse_rpc::{
    ErrorKind, RpcError,
    messages::query::{AnswerQuery, QueryReply},
};
use tallyhouse_verifier::{ANSWER_FORMAT_VERSION, Answer, Piece, encode_answer};

use crate::{
    admission::{AdmittedQuery, admit_query, authorize_request},
    assignment::AssignedPiece,
    cache::Waiters,
    dispatch::{CheckedPiece, ObtainedPiece},
    partition::partition_units,
    scheduler::{JobCost, MAX_QUEUE_WAIT},
    service::QueryService,
};

/// A client's hedge is deferred until the client has waited for the query's estimated CPU time, and
/// for at most this many times as long as it had when it sent the hedge.
const MAX_DEFERRAL_FACTOR: u32 = 5;
/// Beyond [`BUSY_QUEUE_DELAY`], every query is expected to take this long.
const BUSY_LATENCY: Duration = Duration::from_secs(3);
const BUSY_QUEUE_DELAY: Duration = Duration::from_millis(50);
/// New queries are refused beyond this. With a longer queue, a buyer's answers would be overtaken by
/// those at the next release point and be proved again.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(600);

pub(crate) struct ProvedResult {
    result: QueryResult,
    proof: FinalProof,
}

impl QueryService {
    pub(crate) async fn answer_query(
        self: Arc<Self>,
        _peer: Option<NodeId>,
        call: AnswerQuery,
    ) -> Result<QueryReply, RpcError> {
        let coordinator = call.request.message.coordinator;
        if coordinator != self.node {
            return Err(RpcError::denied(format!(
                "the request is for node {coordinator}, not {}",
                self.node
            )));
        }
        let requester = call.request.signer;
        let request = authorize_request(&self.chain, Arc::new(call.request)).await?;
        let hedge_start = (call.waited_ms > 0).then(Instant::now);
        let defer_hedge = async |latency: Duration| {
            if let Some(start) = hedge_start {
                let waited = Duration::from_millis(call.waited_ms.into());
                let delay = latency
                    .min(MAX_DEFERRAL_FACTOR * waited)
                    .saturating_sub(waited);
                tokio::time::sleep_until((start + delay).into()).await;
            }
        };
        if self.check_queue_delay()? > BUSY_QUEUE_DELAY {
            defer_hedge(BUSY_LATENCY).await;
            self.check_queue_delay()?;
        }
        let _slot = self.slots.acquire_slot(requester)?;
        let query = admit_query(&self.chain, &self.materializer, request)?;
        let request_id = Digest::hash_value(
            "tallyhouse/request-id/v1",
            &(query.request.signer, query.request.message.nonce),
        );
        if !self
            .served_requests
            .entry(request_id)
            .or_insert(())
            .is_fresh()
        {
            return Err(RpcError::denied("the request's nonce has been used"));
        }
        if let Some(voucher) = call.voucher {
            self.billing.accept_voucher(voucher)?;
        }
        let sale = self.billing.admit_sale(&query)?;
        self.metrics.answer_requests.inc();
        let query = self.corrupt_query(query).await;
        let groups = self.corrupt_partition(partition_units(&query)?);
        let (service, admitted) = (self.clone(), query.clone());
        let plan = tokio::task::spawn_blocking(move || service.plan_pieces(&admitted, groups));
        let (groups, cpu_time) = plan.await.map_err(RpcError::internal)??;
        defer_hedge(cpu_time).await;
        let answer = self.corrupt_answer(self.prove_answer(&query, groups, cpu_time).await?);
        query.check_delivery(&self.chain)?;
        Ok(self
            .billing
            .build_reply(sale, encode_answer(answer, &call.known_pieces)))
    }

    /// Returns how long short jobs wait, or an error if that is too long to admit a query.
    fn check_queue_delay(&self) -> Result<Duration, RpcError> {
        match self.scheduler.measure_queue_delay() {
            delay if delay <= MAX_QUEUE_DELAY => Ok(delay),
            delay => Err(RpcError::overloaded(format!(
                "short proofs have waited for {delay:.1?}, and the node admits queries up to {MAX_QUEUE_DELAY:?}"
            ))),
        }
    }

    async fn prove_answer(
        self: &Arc<Self>,
        query: &Arc<AdmittedQuery>,
        mut groups: Vec<AssignedPiece>,
        cpu_time: Duration,
    ) -> Result<Answer, RpcError> {
        let start = Instant::now();
        query.check_header_age(&self.chain)?;
        self.balance_pieces(&mut groups).await;
        let pieces = try_join_all(
            groups
                .into_iter()
                .map(|group| self.obtain_group(query, group)),
        )
        .await
        .map_err(|error| match error.kind {
            // Workers drop a large scan's queued pieces. Its client must retry, and not give up.
            ErrorKind::Overloaded if start.elapsed() > MAX_QUEUE_WAIT => {
                RpcError::unavailable(error)
            }
            _ => error,
        })?
        .concat();
        let obtained = start.elapsed();
        let proved = self.prove_result(query, &pieces).await?;
        tracing::debug!(statement = query.get_log_id(), piece_count = pieces.len(), ?cpu_time, ?obtained, elapsed = ?start.elapsed(), "proved an answer");
        if let Some(terms) = &query.terms {
            terms
                .policy
                .check_result_size(&query.request.message.plan, proved.result.rows.len())
                .map_err(RpcError::denied)?;
        }
        let tasks = Vec::from_iter(pieces.iter().map(|(task, _)| task.as_ref()));
        let to_piece = |(task, checked): &ObtainedPiece| Piece {
            unit_indexes: task.piece.units.iter().map(|unit| unit.index).collect(),
            covers: checked.proved.covers.clone(),
            proof: checked.proved.proof.clone(),
        };
        let covers = pieces.iter().flat_map(|(task, checked)| {
            let units = task.piece.units.iter().zip(&checked.proved.covers);
            units.filter_map(|(unit, cover)| Some((unit.unit.id, cover.as_ref()?.view)))
        });
        let unit_views = BTreeMap::from_iter(covers);
        let view_ids = BTreeSet::from_iter(unit_views.values().copied());
        let views = query
            .views
            .bound
            .iter()
            .filter(|(id, _)| view_ids.contains(id));
        let vectors = pieces.iter().flat_map(|(_, piece)| &piece.unit_vectors);
        let manifest_query =
            (query.compiled).build_manifest_query(vectors.copied().collect(), !view_ids.is_empty());
        Ok(Answer {
            format_version: ANSWER_FORMAT_VERSION,
            manifest: (query.block.state)
                .prove_sparse_manifest(&manifest_query, |id| unit_views.get(&id).copied())?,
            vectors: manifest_query.vectors,
            views: views
                .map(|(id, view)| (*id, view.layout().clone()))
                .collect(),
            pieces: pieces.iter().map(to_piece).collect(),
            result: proved.result.clone(),
            long_texts: self.collect_texts(query, &tasks, &proved.result).await?,
            final_proof: proved.proof.clone(),
        })
    }

    async fn prove_result(
        self: &Arc<Self>,
        query: &Arc<AdmittedQuery>,
        pieces: &[ObtainedPiece],
    ) -> Result<Arc<ProvedResult>, RpcError> {
        let pieces = Vec::from_iter(pieces.iter().map(|(_, checked)| checked.clone()));
        let proof_digests = Vec::from_iter(pieces.iter().map(|piece| piece.proof_digest));
        let key = Digest::hash_value(
            "tallyhouse/final-step/v1",
            &(query.compiled.context(), proof_digests),
        );
        let (service, query) = (self.clone(), query.clone());
        let compute = async move |waiters: Arc<Waiters<_>>| {
            let outputs = Vec::from_iter(pieces.iter().map(|piece| &piece.verified));
            let cost = estimate_final_cost(query.compiled.circuit(), &outputs)
                .map_err(RpcError::invalid)?;
            let cost = query.add_query_age(cost.into());
            let (scheduler, requester) = (service.scheduler.clone(), query.request.signer);
            let turn = scheduler.wait_for_turn(requester, cost);
            let job = move || service.run_final_prover(&query, &pieces, cost);
            let proved = waiters
                .run_cancellable(turn)
                .await?
                .start_job(job)
                .await??;
            let byte_count = codec::encode(&(&proved.result, &proved.proof)).len();
            // Decoded integers take 32 bytes each, and their encodings about 4.
            Ok((proved, 8 * byte_count))
        };
        self.results.get_or_compute(key, compute).await
    }

    fn run_final_prover(
        &self,
        query: &AdmittedQuery,
        pieces: &[Arc<CheckedPiece>],
        estimate: JobCost,
    ) -> Result<ProvedResult, RpcError> {
        let (start, compiled) = (Instant::now(), &query.compiled);
        let inputs = Vec::from_iter(
            pieces
                .iter()
                .map(|piece| (&piece.verified, &piece.proved.secret)),
        );
        let (result, proof) = prove_final(
            &self.prover_key,
            compiled.circuit(),
            &compiled.context().0,
            &inputs,
        )
        .map_err(RpcError::invalid)?;
        self.metrics.final_proofs.inc();
        self.metrics
            .final_seconds
            .inc_by(start.elapsed().as_secs_f64());
        tracing::debug!(statement = query.get_log_id(), piece_count = pieces.len(), ?estimate, elapsed = ?start.elapsed(), "proved a final step");
        Ok(ProvedResult { result, proof })
    }
}
