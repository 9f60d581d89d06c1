//! Coordination of a query: admitting it, and proving the merge of its pieces.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::try_join_all;
use tallyhouse_circuit::{FinalProof, estimate_final_cost, prove_final};
use tallyhouse_plan::QueryResult;
use tallyhouse_primitives::{Digest, NodeId, codec};
use tallyhouse_rpc::{
    RpcError,
    messages::query::{AnswerQuery, QueryReply},
};
use tallyhouse_verifier::{ANSWER_FORMAT_VERSION, Answer, Piece, encode_answer};

use crate::{
    admission::AdmittedQuery,
    dispatch::{CheckedPiece, ObtainedPiece},
    scheduler::{JobCost, TaskKind, Ticket},
    service::QueryService,
    worker::PieceTask,
};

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
        let (waited_ms, ticket) = (call.waited_ms, Ticket::for_request(&call.request));
        let ticket = Arc::new(ticket.with_client_wait(Duration::from_millis(waited_ms.into())));
        let result = self.coordinate_query(call, &ticket).await;
        let error = result.as_ref().err().map(tracing::field::debug);
        tracing::debug!(
            statement = ticket.log_id,
            waited_ms,
            error,
            "coordinated a query: {}",
            ticket.format_stages()
        );
        result
    }

    async fn coordinate_query(
        self: Arc<Self>,
        call: AnswerQuery,
        ticket: &Arc<Ticket>,
    ) -> Result<QueryReply, RpcError> {
        let coordinator = call.request.message.coordinator;
        if coordinator != self.node {
            return Err(RpcError::denied(format!(
                "the request is for node {coordinator}, not {}",
                self.node
            )));
        }
        let request = self.authorize_request(Arc::new(call.request)).await?;
        let _slot = self.scheduler.acquire_slot(ticket)?;
        ticket.end_stage("authorize");
        let query = self.admit_query(request, ticket.clone()).await?;
        ticket.end_stage("compile");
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
        ticket.end_stage("billing");
        let (service, admitted) = (self.clone(), query.clone());
        let plan = move || service.plan_pieces(&admitted);
        let planned = self
            .scheduler
            .run_task(ticket, TaskKind::Plan, JobCost::SHORT, plan);
        let (groups, jobs) = planned.await??;
        ticket.end_stage("plan");
        self.scheduler.admit_jobs(ticket, &jobs, &[]).await?;
        ticket.end_stage("admit");
        let answer = self.corrupt_answer(self.prove_answer(&query, groups).await?);
        query.check_delivery(&self.chain)?;
        let reply = self
            .billing
            .build_reply(sale, encode_answer(answer, &call.known_pieces));
        ticket.end_stage("reply");
        Ok(reply)
    }

    async fn prove_answer(
        self: &Arc<Self>,
        query: &Arc<AdmittedQuery>,
        groups: Vec<Arc<PieceTask>>,
    ) -> Result<Answer, RpcError> {
        query.check_header_age(&self.chain)?;
        let groups = groups.into_iter().map(|group| self.obtain_group(group));
        let pieces = try_join_all(groups).await?.concat();
        query.ticket.end_stage("pieces");
        let proved = self.prove_result(query, &pieces).await?;
        query.ticket.end_stage("final");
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
        let compute = async move {
            let (scheduler, ticket) = (service.scheduler.clone(), query.ticket.clone());
            let plan = move || {
                let outputs = Vec::from_iter(pieces.iter().map(|piece| &piece.verified));
                let cost = estimate_final_cost(query.compiled.circuit(), &outputs);
                cost.map(|cost| {
                    (cost.into(), move || {
                        service.run_final_prover(&query, &pieces)
                    })
                })
            };
            let planned = scheduler.run_task(&ticket, TaskKind::Plan, JobCost::SHORT, plan);
            let (cost, prove) = planned.await?.map_err(RpcError::invalid)?;
            scheduler
                .run_task(&ticket, TaskKind::Final, cost, prove)
                .await?
        };
        self.results.get_or_compute(key, compute).await
    }

    /// Returns the result with its size in bytes.
    fn run_final_prover(
        &self,
        query: &AdmittedQuery,
        pieces: &[Arc<CheckedPiece>],
    ) -> Result<(ProvedResult, usize), RpcError> {
        let compiled = &query.compiled;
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
        // Decoded integers take 32 bytes each, and their encodings about 4.
        let byte_count = 8 * codec::encode(&(&result, &proof)).len();
        Ok((ProvedResult { result, proof }, byte_count))
    }
}
