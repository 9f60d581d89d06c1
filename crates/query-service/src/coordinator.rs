//! Coordination of a query: admitting it, and proving its answer.

mod assembly;
mod automatic_views;
mod division;
mod extremes;
mod final_step;
mod generations;
mod history;
mod join;
mod partition;
mod percentiles;
mod pipeline;
mod planning;
mod ranges;
mod reductions;
mod size_check;
mod strategy;
mod stream;
mod table_memory;
mod tail;
mod teams;
mod tree;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tallyhouse_ledger_types::Unit;
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_rpc::{
    ErrorCause, ErrorKind, RpcError,
    messages::{
        query::{AnswerQuery, QueryReply},
        stream::compress_answer,
    },
};
use tallyhouse_verifier::{MAX_KNOWN_STEPS, encode_answer};

#[cfg(test)]
pub(crate) use self::partition::{
    PieceCosts, choose_piece_rows, cut_pieces, tests::build_part as build_test_part,
};
pub(crate) use self::{
    assembly::ProvedAnswer,
    extremes::ExtremeSelection,
    history::{PlanHistory, Subtree},
    partition::partition_units,
    stream::{PieceStream, Streams},
};
use self::{generations::Coverage, tree::QueryUnits};
use crate::{
    admission::AdmittedQuery,
    result::check_reply_size,
    scheduler::{JobCost, TaskKind, Ticket},
    service::QueryService,
};

/// Returns the key in the answer cache of `query` over those of `units` that are in `selected`.
fn compute_answer_key(
    query: &AdmittedQuery,
    units: &[Arc<Unit>],
    selected: &[Arc<Unit>],
) -> Digest {
    let subset =
        (selected.len() < units.len()).then(|| Vec::from_iter(selected.iter().map(|x| x.id)));
    let content = (
        (
            query.compiled.compute_statement_key(),
            query.get_max_result_rows(),
            // Such a proof ends in a denial, which no claimed request may share.
            query.awaited_claim,
        ),
        query.views.compute_digest(),
        Vec::from_iter(units.iter().map(|unit| (unit.content, &unit.views))),
        subset,
    );
    Digest::hash_value("tallyhouse/answer-cache-key/v2", &content)
}

/// Returns whether another coverage may avoid `error`.
fn is_missing_data(error: &RpcError) -> bool {
    matches!(error.kind, ErrorKind::Unavailable | ErrorKind::NotFound)
}

impl QueryService {
    pub(crate) async fn answer_query(
        self: Arc<Self>,
        _peer: Option<NodeId>,
        call: AnswerQuery,
    ) -> Result<QueryReply, RpcError> {
        let (waited_ms, ticket) = (call.waited_ms, Ticket::for_request(&call.request));
        let ticket = ticket.with_client_wait(Duration::from_millis(waited_ms.into()));
        let ticket = Arc::new(ticket.with_continuation(call.is_continuation));
        let report = self.scheduler.start_report(&ticket);
        let result = self.clone().coordinate_query(call, &ticket).await;
        report.record_result(&result);
        result
    }

    async fn coordinate_query(
        self: Arc<Self>,
        call: AnswerQuery,
        ticket: &Arc<Ticket>,
    ) -> Result<QueryReply, RpcError> {
        let (start, coordinator) = (Instant::now(), call.request.message.coordinator);
        if coordinator != self.node {
            return Err(RpcError::denied(format!(
                "the request is for node {coordinator}, not {}",
                self.node
            )));
        }
        // A stream holds a slot of only one table's credit window.
        let registration = (call
            .stream
            .filter(|_| call.request.message.plan.get_join().is_none()))
        .map(|id| self.streams.register_stream(id))
        .transpose()?;
        let request = self.authorize_request(Arc::new(call.request)).await?;
        request.check_header_age(&self.chain)?;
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
        self.record_traffic(&query);
        let query = self.corrupt_query(query).await;
        if let Some(registration) = &registration {
            registration.attach_query(&self, &query, sale.clone());
        }
        ticket.end_stage("billing");
        let _waiter = self.scheduler.add_waiter(ticket, query.stable_plan_id);
        let answer = self.encode_reply(&query, call.known_pieces).await;
        // An exceeded limit depends on the rows, so it needs the claim like an answer.
        if !answer.as_ref().is_err_and(RpcError::is_retryable) {
            query.check_delivery(&self.chain)?;
        }
        let mut reply = self.billing.build_reply(sale, answer?)?;
        if registration.is_some() {
            self.billing.deliver_early(&mut reply, start.elapsed());
        }
        let coordinators = query
            .block
            .state
            .list_coordinators(query.request.message.table);
        reply.slow_coordinators = self
            .scheduler
            .list_slow_coordinators(coordinators.unwrap_or_default());
        ticket.end_stage("reply");
        reply.stages = ticket.list_stages();
        Ok(reply)
    }

    /// Proves the answer from parts and from generations if that costs less, and else or if that fails from
    /// segments.
    async fn prove_answer(
        self: &Arc<Self>,
        query: &Arc<AdmittedQuery>,
    ) -> Result<(Arc<ProvedAnswer>, Coverage), RpcError> {
        if query.joined.is_some() {
            return self.prove_join(query).await;
        }
        let circuit = query.compiled.circuit();
        let may_have_parts = query.compiled.allows_split()
            && (!circuit.list_separable_filters().is_empty()
                || !circuit.plan.filter.list_columns().is_empty()
                    && self.has_automatic_views(query));
        if may_have_parts || query.iter_generations().next().is_some() {
            let (service, admitted, ticket) = (self.clone(), query.clone(), &query.ticket);
            let choose = move || {
                let coverage = service.choose_coverage(&admitted)?;
                let divided = may_have_parts.then(|| service.divide_coverage(&admitted, &coverage));
                Ok::<_, RpcError>((divided.transpose()?.flatten(), coverage))
            };
            let choice = (self.scheduler).run_task(ticket, TaskKind::Plan, JobCost::SHORT, choose);
            let (divided, coverage) = choice.await??;
            if let Some(divided) = divided {
                match self.prove_coverage(query, &divided).await {
                    Ok(proved) => {
                        self.metrics.divided_answers.inc();
                        return Ok((proved, divided));
                    }
                    // A final step over parts has fewer ways to save memory.
                    Err(error)
                        if is_missing_data(&error)
                            || error.cause == Some(ErrorCause::MemoryLimit) =>
                    {
                        query.check_header_age(&self.chain)?;
                        self.metrics.failed_divisions.inc();
                        tracing::info!(statement = ticket.log_id, %error, "proving a query without parts");
                    }
                    Err(error) => return Err(error),
                }
            }
            match self.prove_coverage(query, &coverage).await {
                Err(error) if is_missing_data(&error) && !coverage.covers.is_empty() => {
                    query.check_header_age(&self.chain)?;
                    tracing::info!(statement = ticket.log_id, %error, "proving a query without generations");
                }
                proved => return Ok((proved?, coverage)),
            }
        }
        let coverage = Coverage::from_units(query)?;
        Ok((self.prove_coverage(query, &coverage).await?, coverage))
    }

    async fn prove_coverage(
        self: &Arc<Self>,
        query: &Arc<AdmittedQuery>,
        coverage: &Coverage,
    ) -> Result<Arc<ProvedAnswer>, RpcError> {
        let list_units = |x: &Coverage| Arc::from(self.corrupt_units(x.units.clone()));
        let (units, parts) = (list_units(coverage), coverage.list_parts().iter());
        let parts = Vec::from_iter(parts.map(|(part, own)| (part.clone(), list_units(own))));
        match parts.is_empty() {
            true => self.prove_relevant_units(query, units).await,
            false => self.prove_units(query, &units, units.clone(), parts).await,
        }
    }

    /// Proves the result of `query` over those `units` of its manifest that are in `selected`, and over the
    /// units of its `parts`.
    async fn prove_units(
        self: &Arc<Self>,
        query: &Arc<AdmittedQuery>,
        units: &Arc<[Arc<Unit>]>,
        selected: Arc<[Arc<Unit>]>,
        parts: Vec<QueryUnits>,
    ) -> Result<Arc<ProvedAnswer>, RpcError> {
        let part_keys = (parts.iter()).map(|(part, units)| compute_answer_key(part, units, units));
        let keys = (
            compute_answer_key(query, units, &selected),
            Vec::from_iter(part_keys),
        );
        let key = Digest::hash_value("tallyhouse/answer-cache-key/v6", &keys);
        let proving = (self.clone()).prove_tree((query.clone(), selected), units.clone(), parts);
        let proving = async move {
            let proved = proving.await?;
            let byte_count = proved.count_bytes();
            check_reply_size(byte_count).map(|()| (proved, byte_count))
        };
        let rank = self.scheduler.get_rank(&query.ticket);
        self.answers.get_or_compute(key, rank, proving).await
    }

    /// Returns the encoded answer, without the pieces that were streamed or are in `known_pieces`.
    async fn encode_reply(
        self: &Arc<Self>,
        query: &Arc<AdmittedQuery>,
        mut known_pieces: Vec<Digest>,
    ) -> Result<Vec<u8>, RpcError> {
        known_pieces.truncate(MAX_KNOWN_STEPS);
        let stream = query.get_stream();
        if let Some(stream) = &stream {
            stream.exclude_pieces(&known_pieces);
        }
        let (proved, coverage) = self.prove_answer(query).await?;
        let streamed = match stream {
            Some(stream) => stream.finish_stream().await,
            None => Default::default(),
        };
        query.ticket.end_stage("stream");
        known_pieces.extend(streamed.keys());
        let cost = JobCost {
            memory_bytes: 3 * proved.count_bytes() as u64,
            ..JobCost::SHORT
        };
        let (service, admitted) = (self.clone(), query.clone());
        let encode = move || {
            let answer = proved.build_answer(&admitted, &coverage)?;
            let encoded = match service.corrupt_answer(&admitted, &answer) {
                Some(corrupted) => encode_answer(corrupted, &known_pieces),
                None => encode_answer(answer, &known_pieces),
            };
            check_reply_size(encoded.len())?;
            if streamed.is_empty() {
                return Ok(encoded);
            }
            let inputs = Vec::from_iter(streamed.into_values()).concat();
            compress_answer(&encoded, &inputs).map_err(RpcError::internal)
        };
        (self
            .scheduler
            .run_task(&query.ticket, TaskKind::Plan, cost, encode))
        .await?
    }
}
