//! Hedged calls to a list of interchangeable nodes, some of which may be slow, down or lying.

mod downloads;
mod hedge_budget;
mod outcomes;
mod penalties;
mod stalls;
#[cfg(test)]
mod tests;

use std::{
    collections::HashMap,
    future::{Pending, pending},
    pin::pin,
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{Either, select},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use tallyhouse_primitives::{ClusterId, NodeId};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use self::{
    downloads::Downloads,
    hedge_budget::HedgeBudget,
    outcomes::{Attempt, Outcomes},
    penalties::Peer,
};
use crate::{ErrorKind, Pool, RpcError, messages::chain::GetStatus};

/// While an attempt is pending, status probes tell a stopped or partitioned node from a busy one. A
/// node is probed after a silence that doubles within this range.
const PROBE_INTERVAL_RANGE: (Duration, Duration) =
    (Duration::from_millis(100), Duration::from_millis(400));
/// The timeout of a probe, beyond three round trips: a new connection takes two more.
const PROBE_MARGIN: Duration = Duration::from_millis(150);
/// Later timers show that this process is short of CPU time, which also delays each wake-up of a probe.
const MAX_TIMER_LAG: Duration = Duration::from_millis(5);
const WAKE_UPS_PER_PROBE: u32 = 8;
/// Assumed until a round trip has been measured.
const DEFAULT_ROUND_TRIP: Duration = Duration::from_millis(250);
/// An attempt fails once its node has ignored a probe for this long.
const LOSS_TIMEOUT: Duration = Duration::from_secs(3);

/// The hedge delay is this many times longer without credits, or if the node completes other calls.
const UNFUNDED_FACTOR: u32 = 6;

/// Once the hedge delay has grown by this factor, the rest of `f + 1` clusters are tried at once. With
/// further doublings, the request could expire before it reaches an honest one.
const MAX_DELAY_FACTOR: u32 = 8;

/// What an error says about its node, and about the other nodes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ErrorClass {
    /// If the node is honest, every honest node refuses the request.
    Refusal,
    /// If the node is honest, no node should start on the request now.
    OverCapacity,
    /// The node is busy or lacks the data, which is no fault.
    Benign,
    Failure,
    /// The response failed verification.
    Forgery,
}

/// The error of one attempt.
pub trait AttemptError: From<RpcError> {
    fn get_class(&self) -> ErrorClass;
}

/// This process's opinion of its peers. It affects only the order in which they are tried.
pub struct Failover {
    max_faulty_clusters: usize,
    peers: Mutex<HashMap<NodeId, Peer>>,
    /// The end of the penalty of each cluster in which a node has forged a reply.
    forging_clusters: Mutex<HashMap<ClusterId, Instant>>,
    probe_pool: Option<Pool>,
    /// Runs the probes that a thread outside a runtime starts.
    probe_runtime: Option<tokio::runtime::Handle>,
    hedge_budget: HedgeBudget,
    penalty_added: Notify,
    max_download_time: Duration,
}

/// Why a call starts another attempt beside a pending one.
enum HedgeCause {
    Silence,
    Lateness {
        is_charged: bool,
    },
    /// `offset` is the node's index among the untried ones.
    SpareCapacity {
        offset: usize,
    },
}

impl AttemptError for RpcError {
    fn get_class(&self) -> ErrorClass {
        match self.kind {
            ErrorKind::Invalid | ErrorKind::Denied => ErrorClass::Refusal,
            ErrorKind::OverCapacity => ErrorClass::OverCapacity,
            ErrorKind::Overloaded | ErrorKind::NotFound => ErrorClass::Benign,
            ErrorKind::Unavailable | ErrorKind::Internal => ErrorClass::Failure,
        }
    }
}

impl Failover {
    pub fn new(max_faulty_clusters: usize) -> Self {
        Self {
            max_faulty_clusters,
            peers: Mutex::default(),
            forging_clusters: Mutex::default(),
            probe_pool: None,
            probe_runtime: None,
            max_download_time: downloads::MAX_DURATION,
            hedge_budget: HedgeBudget::new(),
            penalty_added: Notify::new(),
        }
    }

    /// Adds the round trips of `pool` to hedge delays, and hedges as soon as a node fails a probe.
    pub fn with_probes(self, pool: Pool) -> Self {
        Self {
            probe_pool: Some(pool),
            probe_runtime: tokio::runtime::Handle::try_current().ok(),
            ..self
        }
    }

    /// Never lets copies of a response share the link. For calls that know the size of their response,
    /// which bounds the delay that a useless one can cause.
    pub fn with_bounded_responses(self) -> Self {
        Self {
            max_download_time: Duration::MAX,
            ..self
        }
    }

    /// Returns a refusal among the errors of one call, if an honest node has sent one.
    pub fn find_confirmed_refusal<'a, E: AttemptError>(&self, errors: &'a [E]) -> Option<&'a E> {
        let mut refusals = errors
            .iter()
            .filter(|x| x.get_class() == ErrorClass::Refusal);
        refusals.nth(self.max_faulty_clusters)
    }

    /// Returns once an attempt on `node` is late, with whether the budget was charged for its hedge.
    async fn wait_for_lateness(&self, node: Option<NodeId>, delay: Duration) -> bool {
        let round_trip = (self.probe_pool.as_ref()).and_then(|pool| pool.get_round_trip(node?));
        let delay = delay + 2 * round_trip.unwrap_or_default().min(DEFAULT_ROUND_TRIP);
        let start = Instant::now();
        sleep(delay).await;
        let is_busy = node.is_some_and(|node| self.has_succeeded_since(node, start));
        if !is_busy && self.hedge_budget.try_charge_hedge() {
            return true;
        }
        // Once another call's hedge has shown that the node is stalled, this one needs no credits.
        _ = timeout((UNFUNDED_FACTOR - 1) * delay, self.wait_for_penalty(node)).await;
        false
    }

    /// Returns once `node` has answered neither a probe nor any other call.
    pub async fn wait_until_silent(&self, node: NodeId) {
        (self.wait_for_silence(Some(node), PROBE_INTERVAL_RANGE, PROBE_MARGIN)).await;
    }

    async fn wait_for_silence(
        &self,
        node: Option<NodeId>,
        (mut interval, max_interval): (Duration, Duration),
        margin: Duration,
    ) {
        let Some((pool, node)) = self.probe_pool.as_ref().zip(node) else {
            return pending().await;
        };
        loop {
            let start = Instant::now();
            sleep(interval).await;
            if !pool.has_responded_since(node, start) {
                self.send_probe(pool, node, start);
                let round_trip = pool.get_round_trip(node).unwrap_or(DEFAULT_ROUND_TRIP);
                let probe_timeout = margin + 3 * round_trip;
                sleep(probe_timeout).await;
                if let Some(lag) =
                    (start.elapsed()).checked_sub(interval + probe_timeout + MAX_TIMER_LAG)
                {
                    sleep(LOSS_TIMEOUT.min(WAKE_UPS_PER_PROBE * lag)).await;
                }
                if !pool.has_responded_since(node, start) {
                    return;
                }
            }
            interval = max_interval.min(2 * interval);
        }
    }

    /// Returns whether `node` has answered nothing since `time`. If so it is probed, at most once a second.
    pub fn is_silent_since(&self, node: NodeId, time: Instant) -> bool {
        let pool = (self.probe_pool.as_ref()).filter(|pool| !pool.has_responded_since(node, time));
        let last_second = Instant::now().checked_sub(Duration::from_secs(1));
        pool.inspect(|pool| self.send_probe(pool, node, last_second.unwrap_or(time)))
            .is_some()
    }

    /// Probes `node`, unless another call has done so after `time`.
    fn send_probe(&self, pool: &Pool, node: NodeId, time: Instant) {
        self.access_peer(node, |peer| {
            let current = tokio::runtime::Handle::try_current().ok();
            if peer.probed_at <= Some(time)
                && let Some(runtime) = current.as_ref().or(self.probe_runtime.as_ref())
            {
                peer.probed_at = Some(Instant::now());
                let pool = pool.clone();
                runtime.spawn(async move { pool.call(node, &GetStatus, LOSS_TIMEOUT).await });
            }
        });
    }

    /// Returns the first success of `attempt` on `nodes`.
    ///
    /// The next node is tried when an attempt fails, its node is silent, or `hedge_delay` passes
    /// without a result. That delay then doubles, and no longer applies once `f + 1` are at work.
    /// No attempt is hedged while a response is arriving, and only one of several continues.
    /// The call fails once every node has, or once `f + 1`
    /// clusters agree on a refusal or on a lack of capacity. It then returns only their errors.
    pub async fn call_hedged<T, E: AttemptError, F: Future<Output = Result<T, E>>>(
        &self,
        nodes: Vec<NodeId>,
        hedge_delay: Duration,
        attempt: impl Fn(NodeId) -> F,
    ) -> Result<T, Vec<E>> {
        (self.call_hedged_or(nodes, hedge_delay, attempt, None::<Pending<_>>, |_| {
            pending()
        }))
        .await
    }

    /// As [`Self::call_hedged`], with one more attempt after those on the nodes without a penalty.
    /// An attempt is also hedged, for free, once `find_free_hedge` returns. That is given the untried
    /// nodes, with `None` for `alternative`. It returns the index of one of them.
    pub async fn call_hedged_or<
        T,
        E: AttemptError,
        F: Future<Output = Result<T, E>>,
        S: Future<Output = usize>,
    >(
        &self,
        nodes: Vec<NodeId>,
        mut hedge_delay: Duration,
        attempt: impl Fn(NodeId) -> F,
        mut alternative: Option<impl Future<Output = Result<T, E>>>,
        find_free_hedge: impl Fn(Vec<Option<NodeId>>) -> S,
    ) -> Result<T, Vec<E>> {
        let max_hedge_delay = MAX_DELAY_FACTOR * hedge_delay;
        // `None` stands for the alternative.
        let mut targets = Vec::from_iter(nodes.into_iter().map(Some));
        targets.extend(alternative.is_some().then_some(None));
        targets.sort_by_cached_key(|node| self.find_penalty_end((*node)?));
        self.hedge_budget.record_call();
        let (mut attempts, mut outcomes) = (FuturesUnordered::new(), Outcomes::default());
        let (mut downloads, mut starts_next) = (Downloads::default(), true);
        let mut latest_index = 0;
        loop {
            let index = outcomes.attempts.len();
            if let Some(node) = targets.get(index).copied().filter(|_| starts_next) {
                let result = match node {
                    Some(node) => Either::Left(
                        downloads.add_attempt(index, self.fail_if_lost(node, attempt(node))),
                    ),
                    None => Either::Right(
                        alternative
                            .take()
                            .expect("there is one alternative")
                            .map(Some),
                    ),
                };
                latest_index = index;
                attempts.push(async move { (index, result.await) });
                outcomes.attempts.push((node, Instant::now(), None));
            }
            let started_count = outcomes.attempts.len();
            if hedge_delay >= max_hedge_delay {
                hedge_delay = Duration::ZERO;
            }
            // One of `f + 1` working clusters is honest, so further copies would only add load.
            let may_be_late = outcomes.count_working_clusters() <= self.max_faulty_clusters;
            let hedge = async {
                let node = targets[latest_index];
                let free_hedge = find_free_hedge(targets[started_count..].to_vec());
                let lateness = self.wait_for_lateness(node, hedge_delay);
                let cause = tokio::select! {
                    biased;
                    () = self.wait_for_silence(node, PROBE_INTERVAL_RANGE, PROBE_MARGIN) => {
                        HedgeCause::Silence
                    }
                    is_charged = lateness, if may_be_late => {
                        HedgeCause::Lateness { is_charged }
                    }
                    offset = free_hedge, if may_be_late => HedgeCause::SpareCapacity { offset },
                };
                downloads.wait_until_idle().await;
                cause
            };
            let finished = tokio::select! {
                biased;
                finished = attempts.next() => finished,
                cause = hedge, if started_count < targets.len() => {
                    match cause {
                        HedgeCause::Silence => outcomes.silent_indexes.push(latest_index),
                        HedgeCause::Lateness { is_charged } => {
                            hedge_delay *= 2;
                            outcomes.charged_indexes.extend(is_charged.then_some(started_count));
                        }
                        HedgeCause::SpareCapacity { offset } => {
                            hedge_delay *= 2;
                            targets[started_count..=started_count + offset].rotate_right(1);
                        }
                    }
                    starts_next = true;
                    continue;
                }
                never = downloads.cancel_duplicates(self.max_download_time) => never,
            };
            let Some((index, result)) = finished else {
                return Err(outcomes.errors);
            };
            downloads.remove_attempt(index);
            match result {
                // The preferred response may be useless, so the node gets one more attempt.
                None => {
                    outcomes.attempts[index].2 = Some(ErrorClass::Benign);
                    targets.push(targets[index]);
                    let pending_index = outcomes.attempts.iter().rposition(|x| x.2.is_none());
                    (latest_index, starts_next) =
                        (pending_index.unwrap_or(0), pending_index.is_none());
                    continue;
                }
                Some(Ok(value)) => {
                    self.judge_attempts(&outcomes.attempts, index);
                    if outcomes.charged_indexes.contains(&index) {
                        self.hedge_budget.refund_hedge();
                    }
                    return Ok(value);
                }
                Some(Err(error)) => {
                    if let (Some(node), ErrorClass::Forgery) = (targets[index], error.get_class()) {
                        self.report_forgery(node);
                    }
                    outcomes.record_error(index, error);
                }
            }
            let is_confirmed = |class| outcomes.count_errors(class) > self.max_faulty_clusters;
            starts_next = !is_confirmed(ErrorClass::OverCapacity);
            if is_confirmed(ErrorClass::Refusal) {
                return Err(outcomes.select_errors(ErrorClass::Refusal));
            }
            // An attempt that was admitted before the others were refused goes on.
            if !starts_next && outcomes.count_working_clusters() == 0 {
                return Err(outcomes.select_errors(ErrorClass::OverCapacity));
            }
        }
    }

    async fn fail_if_lost<T, E: AttemptError>(
        &self,
        node: NodeId,
        attempt: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let loss = self.wait_for_silence(Some(node), (LOSS_TIMEOUT, LOSS_TIMEOUT), LOSS_TIMEOUT);
        match select(pin!(attempt), pin!(loss)).await {
            Either::Left((result, _)) => result,
            Either::Right(_) => {
                let message = format!("node {node} did not answer a probe within {LOSS_TIMEOUT:?}");
                Err(RpcError::unavailable(message).into())
            }
        }
    }

    /// Penalizes the nodes that the success of attempt `winner` shows to be at fault. A pending one
    /// must have taken twice as long and completed nothing else, or it may only be busy.
    fn judge_attempts(&self, attempts: &[Attempt], winner: usize) {
        let (winning_node, winning_start, _) = attempts[winner];
        // The request may have expired before the later attempts.
        for (node, start, class) in attempts[..=winner].iter().copied() {
            let Some(node) = node else { continue };
            let is_stalled = start.elapsed() > 2 * winning_start.elapsed()
                && !self.has_succeeded_since(node, start);
            match class {
                _ if Some(node) == winning_node => self.report_success(node),
                Some(ErrorClass::Refusal | ErrorClass::Failure) => self.report_lost_attempt(node),
                None if is_stalled => self.report_lost_attempt(node),
                _ => {}
            }
        }
    }
}
