//! Hedged calls to a list of interchangeable nodes, some of which may be slow, down or lying.

use std::{collections::HashMap, future::Pending, pin::pin, time::Duration};

use futures::{
    StreamExt,
    future::{Either, select},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use tallyhouse_primitives::NodeId;
use tokio::time::{Instant, sleep, timeout};

use crate::{ErrorKind, Pool, RpcError, messages::chain::GetStatus};

/// How long a node is tried last after a failure. Another soon after multiplies it by 4.
const PENALTY_RANGE: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(64));
const FORGERY_PENALTY: Duration = Duration::from_secs(600);

/// While an attempt is pending, status probes tell a stopped or partitioned node from a busy one. A
/// node is probed after a silence that doubles within this range.
const PROBE_INTERVAL_RANGE: (Duration, Duration) =
    (Duration::from_millis(100), Duration::from_millis(400));
/// The timeout of a probe, beyond three round trips: a new connection takes two more.
const PROBE_MARGIN: Duration = Duration::from_millis(150);
/// Assumed until a round trip has been measured.
const DEFAULT_ROUND_TRIP: Duration = Duration::from_millis(250);
/// An attempt fails once its node has ignored a probe for this long.
const LOSS_TIMEOUT: Duration = Duration::from_secs(3);

/// Each call earns one credit, and hedging a late attempt costs this many. Under overload every
/// attempt is late, and hedging them all would double the load.
const HEDGE_COST: u32 = 10;
const MAX_HEDGE_CREDITS: u32 = 16 * HEDGE_COST;
/// The hedge delay is this many times longer without credits, or if the node completes other calls.
const UNFUNDED_FACTOR: u32 = 6;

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
    probe_pool: Option<Pool>,
    hedge_credits: Mutex<u32>,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    penalized_until: Option<Instant>,
    /// The last penalty.
    penalty: Duration,
    /// The start of the first penalty since its last success.
    failing_since: Option<Instant>,
    succeeded_at: Option<Instant>,
    probed_at: Option<Instant>,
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

impl Peer {
    fn get_penalty_end(&self) -> Option<Instant> {
        self.penalized_until.filter(|end| *end > Instant::now())
    }

    fn set_penalty(&mut self, penalty: Duration) {
        (self.penalty, self.penalized_until) = (penalty, Some(Instant::now() + penalty));
    }

    fn add_failure(&mut self, is_repeated: bool) {
        self.failing_since.get_or_insert_with(Instant::now);
        if self.get_penalty_end().is_none() {
            let penalty = self.penalty * if is_repeated { 4 } else { 0 };
            self.set_penalty(penalty.clamp(PENALTY_RANGE.0, PENALTY_RANGE.1));
        }
    }

    fn is_forger(&self) -> bool {
        self.penalty == FORGERY_PENALTY && self.get_penalty_end().is_some()
    }
}

impl Failover {
    pub fn new(max_faulty_clusters: usize) -> Self {
        Self {
            max_faulty_clusters,
            peers: Mutex::default(),
            probe_pool: None,
            hedge_credits: Mutex::new(MAX_HEDGE_CREDITS),
        }
    }

    /// Adds the round trips of `pool` to hedge delays, and hedges as soon as a node fails a probe.
    pub fn with_probes(self, pool: Pool) -> Self {
        Self {
            probe_pool: Some(pool),
            ..self
        }
    }

    fn access_peer<T>(&self, node: NodeId, access: impl FnOnce(&mut Peer) -> T) -> T {
        access(self.peers.lock().entry(node).or_default())
    }

    /// Penalizes a node that has failed to complete what it had agreed to.
    pub fn report_failure(&self, node: NodeId) {
        self.access_peer(node, |peer| {
            peer.add_failure(
                (peer.penalized_until).is_some_and(|end| end.elapsed() < PENALTY_RANGE.1),
            )
        });
    }

    /// Penalizes a node that may only have been busy. A success since its last penalty excuses that one.
    fn report_lost_attempt(&self, node: NodeId) {
        self.access_peer(node, |peer| peer.add_failure(peer.failing_since.is_some()));
    }

    pub fn report_forgery(&self, node: NodeId) {
        self.access_peer(node, |peer| peer.set_penalty(FORGERY_PENALTY));
    }

    fn report_success(&self, node: NodeId) {
        self.access_peer(node, |peer| {
            (peer.succeeded_at, peer.failing_since) = (Some(Instant::now()), None);
            if !peer.is_forger() {
                peer.penalized_until = peer.penalized_until.min(peer.succeeded_at);
            }
        });
    }

    fn has_succeeded_since(&self, node: NodeId, time: Instant) -> bool {
        self.access_peer(node, |peer| peer.succeeded_at > Some(time))
    }

    pub fn is_penalized(&self, node: NodeId) -> bool {
        self.access_peer(node, |peer| peer.get_penalty_end().is_some())
    }

    /// Returns the nodes that are tried last for a forgery, or after minutes of failures.
    pub fn list_avoided_nodes(&self) -> Vec<NodeId> {
        let peers = self.peers.lock();
        let keeps_failing = |peer: &Peer| {
            let period = peer.failing_since.zip(peer.get_penalty_end());
            period.is_some_and(|(start, end)| end - start > 4 * PENALTY_RANGE.1)
        };
        let avoided = peers
            .iter()
            .filter(|(_, peer)| peer.is_forger() || keeps_failing(peer));
        avoided.map(|(node, _)| *node).collect()
    }

    /// Returns a refusal among the errors of one call, if an honest node has sent one.
    pub fn find_confirmed_refusal<'a, E: AttemptError>(&self, errors: &'a [E]) -> Option<&'a E> {
        let mut refusals = errors
            .iter()
            .filter(|x| x.get_class() == ErrorClass::Refusal);
        refusals.nth(self.max_faulty_clusters)
    }

    fn try_spend_credits(&self) -> bool {
        let mut credits = self.hedge_credits.lock();
        let remainder = credits.checked_sub(HEDGE_COST);
        remainder.inspect(|value| *credits = *value).is_some()
    }

    /// Returns when an attempt on `node` should be hedged: with `true` if it is late, and with `false`
    /// if the node is silent.
    async fn wait_for_hedge(&self, node: Option<NodeId>, delay: Duration) -> bool {
        let round_trip = (self.probe_pool.as_ref()).and_then(|pool| pool.get_round_trip(node?));
        let delay = delay + 2 * round_trip.unwrap_or_default().min(DEFAULT_ROUND_TRIP);
        let mut silence = pin!(self.wait_for_silence(node, PROBE_INTERVAL_RANGE, PROBE_MARGIN));
        let start = Instant::now();
        let is_busy = || node.is_some_and(|node| self.has_succeeded_since(node, start));
        timeout(delay, &mut silence).await.is_err()
            && (!is_busy() && self.try_spend_credits()
                || (timeout((UNFUNDED_FACTOR - 1) * delay, silence).await).is_err())
    }

    /// Returns once `node` has answered neither a probe nor any other call.
    async fn wait_for_silence(
        &self,
        node: Option<NodeId>,
        (mut interval, max_interval): (Duration, Duration),
        margin: Duration,
    ) {
        let Some((pool, node)) = self.probe_pool.as_ref().zip(node) else {
            return std::future::pending().await;
        };
        loop {
            let start = Instant::now();
            sleep(interval).await;
            if !pool.has_responded_since(node, start) {
                self.send_probe(pool, node, start);
                let round_trip = pool.get_round_trip(node).unwrap_or(DEFAULT_ROUND_TRIP);
                sleep(margin + 3 * round_trip).await;
                if !pool.has_responded_since(node, start) {
                    return;
                }
            }
            interval = max_interval.min(2 * interval);
        }
    }

    /// Probes `node`, unless another call has done so after `time`.
    fn send_probe(&self, pool: &Pool, node: NodeId, time: Instant) {
        self.access_peer(node, |peer| {
            if peer.probed_at <= Some(time) {
                peer.probed_at = Some(Instant::now());
                let pool = pool.clone();
                tokio::spawn(async move { pool.call(node, &GetStatus, LOSS_TIMEOUT).await });
            }
        });
    }

    /// Returns the first success of `attempt` on `nodes`.
    ///
    /// The next node is tried when an attempt fails, its node is silent, or `hedge_delay` passes
    /// without a result. That delay then doubles. The call fails once every node has, or once `f + 1`
    /// clusters agree on a refusal or on a lack of capacity. It then returns only their errors.
    pub async fn call_hedged<T, E: AttemptError, F: Future<Output = Result<T, E>>>(
        &self,
        nodes: Vec<NodeId>,
        hedge_delay: Duration,
        attempt: impl Fn(NodeId) -> F,
    ) -> Result<T, Vec<E>> {
        (self.call_hedged_or(nodes, hedge_delay, attempt, None::<Pending<_>>)).await
    }

    /// As [`Self::call_hedged`], with one more attempt after those on the nodes without a penalty.
    pub async fn call_hedged_or<T, E: AttemptError, F: Future<Output = Result<T, E>>>(
        &self,
        nodes: Vec<NodeId>,
        mut hedge_delay: Duration,
        attempt: impl Fn(NodeId) -> F,
        mut alternative: Option<impl Future<Output = Result<T, E>>>,
    ) -> Result<T, Vec<E>> {
        // `None` stands for the alternative.
        let mut targets = Vec::from_iter(nodes.into_iter().map(Some));
        targets.extend(alternative.is_some().then_some(None));
        targets.sort_by_cached_key(|node| self.access_peer((*node)?, |x| x.get_penalty_end()));
        {
            let mut credits = self.hedge_credits.lock();
            *credits = MAX_HEDGE_CREDITS.min(*credits + 1);
        }
        let (mut attempts, mut outcomes) = (FuturesUnordered::new(), Outcomes::default());
        let mut starts_next = true;
        loop {
            let index = outcomes.attempts.len();
            if let Some(node) = targets.get(index).copied().filter(|_| starts_next) {
                let result = match node {
                    Some(node) => Either::Left(self.fail_if_lost(node, attempt(node))),
                    None => Either::Right(alternative.take().expect("there is one alternative")),
                };
                attempts.push(async move { (index, result.await) });
                outcomes.attempts.push((node, Instant::now(), None));
            }
            let started_count = outcomes.attempts.len();
            let hedge = async {
                self.wait_for_hedge(targets[started_count - 1], hedge_delay)
                    .await
            };
            let finished = tokio::select! {
                biased;
                finished = attempts.next() => finished,
                is_late = hedge, if started_count < targets.len() => {
                    hedge_delay *= if is_late { 2 } else { 1 };
                    outcomes.silent_count += usize::from(!is_late);
                    starts_next = true;
                    continue;
                }
            };
            match finished {
                None => return Err(outcomes.errors),
                Some((index, Ok(value))) => {
                    self.judge_attempts(&outcomes.attempts, index);
                    return Ok(value);
                }
                Some((index, Err(error))) => {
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
            if !starts_next && attempts.len() <= outcomes.silent_count {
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

/// A node, the start of its attempt, and the class of its error.
type Attempt = (Option<NodeId>, Instant, Option<ErrorClass>);

/// The attempts of one call.
struct Outcomes<E> {
    attempts: Vec<Attempt>,
    /// The first error of each class from each cluster.
    errors: Vec<E>,
    silent_count: usize,
}

impl<E> Default for Outcomes<E> {
    fn default() -> Self {
        Self {
            attempts: Vec::new(),
            errors: Vec::new(),
            silent_count: 0,
        }
    }
}

impl<E: AttemptError> Outcomes<E> {
    fn record_error(&mut self, index: usize, error: E) {
        let get_key = |(node, _, class): &Attempt| (node.map(|node| node.cluster), *class);
        self.attempts[index].2 = Some(error.get_class());
        let key = get_key(&self.attempts[index]);
        if self.attempts.iter().filter(|x| get_key(x) == key).count() == 1 {
            self.errors.push(error);
        }
    }

    fn count_errors(&self, class: ErrorClass) -> usize {
        self.errors
            .iter()
            .filter(|x| x.get_class() == class)
            .count()
    }

    fn select_errors(mut self, class: ErrorClass) -> Vec<E> {
        self.errors.retain(|error| error.get_class() == class);
        self.errors
    }
}

#[cfg(test)]
mod tests;
