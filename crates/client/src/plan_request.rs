//! The request of one plan's answer: a hedged call, the fetch of a priced answer, and its verification.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::future::{Either, select};
use tallyhouse_plan::QueryPlan;
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::{
    AttemptError, ErrorClass, ErrorKind as RpcErrorKind,
    messages::query::{AnswerQuery, AnswerTicket, CLIENT_HEDGE_DELAY, FetchAnswer, QueryRequest},
};
use tokio::{
    sync::RwLockReadGuard,
    time::{Instant, sleep},
};

use crate::{
    ClientError, TableSnapshot,
    attempts::AttemptFailure,
    catalog::PlanAnswer,
    charge::Charge,
    remote::RemoteSource,
    session::CALL_TIMEOUT,
    verification::{BatchSlot, ExpectedAnswer},
};

const FETCH_RETRY_DELAY: Duration = Duration::from_millis(20);
/// A download is stalled if its connection receives fewer bytes within one hedge delay.
const MIN_DOWNLOAD_PROGRESS_BYTES: u64 = 8 << 10;
/// That delay grows by this multiple of the statement's latency so far. A slow statement suggests a
/// busy coordinator, and gains too little to risk a slot of the credit window.
const SLOW_STATEMENT_FACTOR: u32 = 3;

pub(crate) struct PlanRequest<'a> {
    pub source: &'a RemoteSource<'a>,
    pub table: &'a TableSnapshot,
    pub plan: &'a QueryPlan,
    pub claim_height: u64,
    pub expected: Arc<ExpectedAnswer>,
}

/// An unverified answer, or a ticket for one that costs nothing until it is fetched.
struct Reply {
    coordinator: NodeId,
    answer: Bytes,
    ticket: Option<AnswerTicket>,
    charge: Option<Charge>,
}

/// The outcome of one hedged call.
type Replies = Result<Reply, Vec<ClientError>>;

impl PlanRequest<'_> {
    /// Returns the first verified answer of `coordinators`. `pending_reply` is released at the first
    /// ticket.
    pub async fn obtain_answer(
        &self,
        mut coordinators: Vec<NodeId>,
        pending_reply: RwLockReadGuard<'_, ()>,
    ) -> Result<PlanAnswer, AttemptFailure> {
        let (source, session) = (self.source, self.source.session);
        let (mut pending_reply, mut errors) = (Some(pending_reply), Vec::new());
        let mut slot = Some(source.verifier.reserve_slot());
        let mut replies = self.request_reply(&coordinators).await;
        let last_errors = loop {
            let mut reply = match replies {
                Ok(reply) => reply,
                Err(errors) => break errors,
            };
            let coordinator = reply.coordinator;
            coordinators.retain(|other| other.cluster != coordinator.cluster);
            if reply.ticket.is_some() {
                drop(pending_reply.take());
                source.reserve_delivery(self.table).await?;
            }
            // Outside the hedged call, so that a slow client neither hedges nor penalizes its coordinator.
            let (fetched, replacement) = self.fetch_or_replace(&mut reply, &coordinators).await;
            let error = match fetched {
                Ok(()) => match self.verify_reply(reply, slot.take()).await {
                    Ok(answer) => return Ok(answer),
                    Err(error) => error,
                },
                Err(error) => error,
            };
            source.delivery.cancel_reservations();
            match error.get_class() {
                ErrorClass::Forgery => session.failover().report_forgery(coordinator),
                _ => session.failover().report_failure(coordinator),
            }
            errors.push(error);
            replies = match replacement {
                Some(replies) => replies,
                None => self.request_reply(&coordinators).await,
            };
        };
        errors.extend(last_errors);
        let error = ClientError::from_attempts(errors, session.genesis().max_faulty_clusters());
        Err(AttemptFailure::Error(match error.get_class() {
            ErrorClass::Failure => {
                source.caches.coordinators.invalidate(&self.table.table.id);
                error
            }
            ErrorClass::OverCapacity if source.delivery.record_refusal() => {
                ClientError::unavailable(error)
            }
            _ => error,
        }))
    }

    async fn request_reply(&self, coordinators: &[NodeId]) -> Replies {
        let (start, pending_count) = (Instant::now(), &AtomicUsize::new(0));
        let attempt = |coordinator| async move {
            let is_hedge = pending_count.fetch_add(1, Ordering::Relaxed) > 0;
            let waited = Some(start.elapsed()).filter(|x| is_hedge && *x >= CLIENT_HEDGE_DELAY);
            let reply = self.call_coordinator(coordinator, waited.unwrap_or_default());
            (reply.await).inspect_err(|_| _ = pending_count.fetch_sub(1, Ordering::Relaxed))
        };
        (self.source.session.failover())
            .call_hedged(coordinators.to_vec(), CLIENT_HEDGE_DELAY, attempt)
            .await
    }

    async fn call_coordinator(
        &self,
        coordinator: NodeId,
        waited: Duration,
    ) -> Result<Reply, ClientError> {
        let (source, session, wallet) = (self.source, self.source.session, self.source.wallet);
        let (table, terms) = (self.table.table.id, self.table.get_aggregate_terms());
        let request = QueryRequest {
            coordinator,
            nonce: rand::random(),
            height: self.table.header().height,
            claim_height: self.claim_height,
            table,
            plan: self.plan.clone(),
            source_plan: self.expected.source_plan.clone(),
        };
        let voucher = terms.map(|_| wallet.sign_latest_voucher(table, coordinator));
        let call = AnswerQuery {
            request: session.sign(request),
            voucher: voucher.transpose()?,
            waited_ms: waited.as_millis() as u32,
            is_continuation: source.delivery.has_reply(),
            known_pieces: self.expected.known_pieces.digests().to_vec(),
        };
        let timeout = source.deadline.saturating_duration_since(Instant::now());
        let reply = session.pool().call(coordinator, &call, timeout).await?;
        source.delivery.record_reply();
        Ok(Reply {
            coordinator,
            answer: reply.answer,
            ticket: reply.ticket,
            charge: terms.map(|x| Charge::new(wallet, table, coordinator, x.price, reply.voucher)),
        })
    }

    /// Fetches the answer if `reply` has a ticket. While that download is stalled, it also asks
    /// `others`, and returns their outcome if there is one.
    ///
    /// An abandoned fetch may use up a slot of the credit window, so it is abandoned only for a reply.
    async fn fetch_or_replace(
        &self,
        reply: &mut Reply,
        others: &[NodeId],
    ) -> (Result<(), ClientError>, Option<Replies>) {
        let (Some(ticket), coordinator) = (reply.ticket, reply.coordinator) else {
            return (Ok(()), None);
        };
        let transport = self.source.session.pool().transport();
        let count_bytes = || transport.count_received_bytes(coordinator);
        let hedge_delay =
            CLIENT_HEDGE_DELAY + SLOW_STATEMENT_FACTOR * self.source.delivery.start.elapsed();
        let replacement = async {
            let mut progress_bytes = 0;
            while count_bytes() >= progress_bytes {
                progress_bytes = count_bytes() + MIN_DOWNLOAD_PROGRESS_BYTES;
                sleep(hedge_delay).await;
            }
            let replies = self.request_reply(others).await;
            (replies, count_bytes() < progress_bytes)
        };
        match select(pin!(self.fetch_answer(reply, ticket)), pin!(replacement)).await {
            Either::Left((fetched, _)) => (fetched, None),
            Either::Right(((Ok(other), true), _)) => {
                let message = format!("node {coordinator} did not send the answer of its ticket");
                (Err(ClientError::unavailable(message)), Some(Ok(other)))
            }
            Either::Right(((replies, _), fetch)) => (fetch.await, Some(replies)),
        }
    }

    async fn fetch_answer(
        &self,
        reply: &mut Reply,
        ticket: AnswerTicket,
    ) -> Result<(), ClientError> {
        let (request, deadline) = (FetchAnswer(ticket), Instant::now() + CALL_TIMEOUT);
        // A statement that has run for long may have a large answer.
        let timeout = CALL_TIMEOUT + self.source.delivery.start.elapsed();
        let pool = self.source.session.pool();
        loop {
            reply.charge.iter_mut().for_each(Charge::record_fetch);
            match pool.call(reply.coordinator, &request, timeout).await {
                // The credit window is full until the vouchers of concurrent statements arrive.
                Err(error) if error.kind == RpcErrorKind::Overloaded => {
                    reply
                        .charge
                        .iter_mut()
                        .for_each(Charge::record_refused_fetch);
                    if Instant::now() >= deadline {
                        return Err(error.into());
                    }
                    sleep(FETCH_RETRY_DELAY).await
                }
                result => return Ok(result.map(|answer| reply.answer = answer)?),
            }
        }
    }

    async fn verify_reply(
        &self,
        reply: Reply,
        slot: Option<BatchSlot>,
    ) -> Result<PlanAnswer, ClientError> {
        let (coordinator, encoded, mut charge) = (reply.coordinator, reply.answer, reply.charge);
        let answer = self
            .source
            .verifier
            .verify_reply(&self.expected, encoded, slot);
        let answer = (answer.await)
            .inspect_err(|error| tracing::warn!(%coordinator, %error, "rejected an answer"))?;
        if reply.ticket.is_some() {
            charge.iter_mut().for_each(Charge::record_verification);
        }
        Ok(PlanAnswer { charge, ..answer })
    }
}
