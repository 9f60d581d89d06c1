//! Hedged calls to a list of interchangeable nodes, some of which may be slow, down or lying.

use std::{collections::HashMap, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tallyhouse_primitives::NodeId;
use tokio::time::Instant;

use crate::{ErrorKind, Pool, RpcError, messages::chain::GetStatus};

/// How long a node is tried last after it failed, or after another answered much faster.
pub const FAILURE_PENALTY: Duration = Duration::from_secs(15);
/// How long a node is tried last after it reported an overload, which soon passes.
pub const OVERLOAD_PENALTY: Duration = Duration::from_secs(1);
/// How long a node is tried last after its response failed verification.
pub const FORGERY_PENALTY: Duration = Duration::from_secs(600);

/// A pending attempt is penalized if it has taken this many times as long as the one that succeeded.
/// Penalties for smaller differences would scatter equal requests over the caches of busy nodes.
const SLOWNESS_FACTOR: u32 = 2;
/// A node that fails again soon after a penalty ends gets this many times the previous penalty.
const PENALTY_GROWTH: u32 = 4;
/// An attempt that is still pending after this time is accompanied by status probes, which tell a
/// stopped or partitioned node from a busy one.
const FIRST_PROBE_DELAY: Duration = Duration::from_millis(80);
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
const PROBE_TIMEOUT: Duration = Duration::from_millis(170);

/// Each call earns one credit, and a hedge at its normal delay costs this many. Under overload every
/// attempt is late, and hedging them all would double the load.
const HEDGE_COST: u32 = 20;
const MAX_HEDGE_CREDITS: u32 = 3 * HEDGE_COST;
/// Without credits, hedge delays and probe timeouts are this many times longer.
const UNFUNDED_FACTOR: u32 = 6;

/// The error of one attempt.
pub trait AttemptError {
    fn get_penalty(&self) -> Duration;
    /// Whether an honest node that returns this error implies that all honest nodes do.
    fn is_refusal(&self) -> bool;
}

/// This process's opinion of its peers. It affects only the order in which they are tried.
pub struct Failover {
    max_faulty_clusters: usize,
    penalties: Mutex<HashMap<NodeId, Penalty>>,
    probe_pool: Option<Pool>,
    hedge_credits: Mutex<u32>,
}

#[derive(Clone, Copy)]
struct Penalty {
    until: Instant,
    duration: Duration,
}

impl AttemptError for RpcError {
    fn get_penalty(&self) -> Duration {
        match self.kind {
            ErrorKind::Overloaded => OVERLOAD_PENALTY,
            _ => FAILURE_PENALTY,
        }
    }

    fn is_refusal(&self) -> bool {
        !self.is_retryable()
    }
}

impl Failover {
    pub fn new(max_faulty_clusters: usize) -> Self {
        Self {
            max_faulty_clusters,
            penalties: Mutex::default(),
            probe_pool: None,
            hedge_credits: Mutex::new(MAX_HEDGE_CREDITS),
        }
    }

    /// Also hedges as soon as the node of a pending attempt fails a status probe.
    pub fn with_probes(self, pool: Pool) -> Self {
        Self {
            probe_pool: Some(pool),
            ..self
        }
    }

    pub fn penalize_node(&self, node: NodeId, duration: Duration) {
        let (now, mut penalties) = (Instant::now(), self.penalties.lock());
        let duration = match penalties.get(&node) {
            Some(previous) if previous.until > now => duration.max(previous.duration),
            Some(previous) => duration
                .max(PENALTY_GROWTH * previous.duration)
                .min(FORGERY_PENALTY),
            None => duration,
        };
        penalties.insert(
            node,
            Penalty {
                until: now + duration,
                duration,
            },
        );
    }

    /// Returns the nodes that have the longest penalty now.
    pub fn list_avoided_nodes(&self) -> Vec<NodeId> {
        let (now, penalties) = (Instant::now(), self.penalties.lock());
        (penalties.iter())
            .filter(|(_, penalty)| penalty.until > now && penalty.duration >= FORGERY_PENALTY)
            .map(|(node, _)| *node)
            .collect()
    }

    /// Moves penalized nodes to the end, and keeps the order of the others.
    fn rank_nodes(&self, mut nodes: Vec<NodeId>) -> Vec<NodeId> {
        let (now, penalties) = (Instant::now(), self.penalties.lock());
        nodes.sort_by_key(|node| {
            penalties
                .get(node)
                .map(|penalty| penalty.until)
                .filter(|until| *until > now)
        });
        nodes
    }

    fn try_spend_credits(&self) -> bool {
        let mut credits = self.hedge_credits.lock();
        let remainder = credits.checked_sub(HEDGE_COST);
        remainder.inspect(|value| *credits = *value).is_some()
    }

    /// Returns when an attempt on `node` should be hedged: with `true` if it is late, and with `false`
    /// if the node is unresponsive. Both tests are more lenient if hedges have been frequent.
    async fn wait_for_hedge(&self, node: NodeId, delay: Duration) -> bool {
        let wait = async |deadline, probe_timeout| {
            let probes = self.wait_until_unresponsive(node, probe_timeout);
            tokio::time::timeout_at(deadline, probes).await.is_err()
        };
        let start = Instant::now();
        let is_late = wait(start + delay, PROBE_TIMEOUT).await;
        if self.try_spend_credits() {
            return is_late;
        }
        wait(
            start + delay * UNFUNDED_FACTOR,
            PROBE_TIMEOUT * UNFUNDED_FACTOR,
        )
        .await
    }

    /// Returns once `node` fails a probe.
    async fn wait_until_unresponsive(&self, node: NodeId, timeout: Duration) {
        let Some(pool) = &self.probe_pool else {
            return std::future::pending().await;
        };
        tokio::time::sleep(FIRST_PROBE_DELAY).await;
        while (pool.call(node, &GetStatus, timeout).await).is_ok_and(|status| status.is_ready) {
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
    }

    /// Returns the first success of `attempt` on `nodes`. Only the first refusal of each cluster
    /// is counted and returned.
    ///
    /// The next node is tried when an attempt or a probe fails, or when `hedge_delay` passes without
    /// a result. The delay then doubles, so that hedges add little to an overload. The call fails once every node has, or once `f + 1` have refused. In the second case
    /// the errors are only the refusals.
    pub async fn call_hedged<T, E: AttemptError, F: Future<Output = Result<T, E>>>(
        &self,
        nodes: Vec<NodeId>,
        mut hedge_delay: Duration,
        attempt: impl Fn(NodeId) -> F,
    ) -> Result<T, Vec<E>> {
        let nodes = self.rank_nodes(nodes);
        {
            let mut credits = self.hedge_credits.lock();
            *credits = MAX_HEDGE_CREDITS.min(*credits + 1);
        }
        let mut attempts = FuturesUnordered::new();
        let mut errors: Vec<E> = Vec::new();
        let mut refusing_nodes = Vec::<NodeId>::new();
        // The start of each attempt, until it ends.
        let mut start_times = Vec::new();
        loop {
            let index = start_times.len();
            if let Some(node) = nodes.get(index) {
                let result = attempt(*node);
                attempts.push(async move { (index, result.await) });
                start_times.push(Some(Instant::now()));
            }
            let untried_count = nodes.len() - start_times.len();
            let finished = tokio::select! {
                finished = attempts.next() => finished,
                is_late = async { self.wait_for_hedge(nodes[index], hedge_delay).await }, if untried_count > 0 => {
                    hedge_delay *= if is_late { 2 } else { 1 };
                    continue;
                }
            };
            let Some((index, result)) = finished else {
                return Err(errors);
            };
            let latency = start_times[index].take().map(|start| start.elapsed());
            match result {
                Ok(value) => {
                    let overtaken = (0..index).filter(|earlier| {
                        start_times[*earlier].map(|start| start.elapsed() / SLOWNESS_FACTOR)
                            > latency
                    });
                    for node in overtaken
                        .map(|earlier| nodes[earlier])
                        .chain(refusing_nodes)
                    {
                        self.penalize_node(node, FAILURE_PENALTY);
                    }
                    let mut penalties = self.penalties.lock();
                    if penalties
                        .get(&nodes[index])
                        .is_some_and(|penalty| penalty.duration < FORGERY_PENALTY)
                    {
                        penalties.remove(&nodes[index]);
                    }
                    return Ok(value);
                }
                Err(error) => {
                    let node = nodes[index];
                    if !error.is_refusal() {
                        self.penalize_node(node, error.get_penalty());
                    } else if refusing_nodes.iter().any(|x| x.cluster == node.cluster) {
                        continue;
                    } else {
                        refusing_nodes.push(node);
                    }
                    errors.push(error);
                }
            }
            if refusing_nodes.len() > self.max_faulty_clusters {
                errors.retain(E::is_refusal);
                return Err(errors);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_primitives::ClusterId;

    use super::*;

    const HEDGE_DELAY: Duration = Duration::from_millis(100);

    fn list_nodes() -> Vec<NodeId> {
        (0..4)
            .map(|cluster| NodeId {
                cluster: ClusterId(cluster),
                index: 0,
            })
            .collect()
    }

    #[tokio::test(start_paused = true)]
    async fn an_overload_causes_few_hedges() {
        let (failover, attempt_count) = (Failover::new(1), Mutex::new(0));
        let attempt = async |_| {
            *attempt_count.lock() += 1;
            tokio::time::sleep(2 * HEDGE_DELAY).await;
            Ok::<_, RpcError>(())
        };
        for _ in 0..200 {
            let result = failover.call_hedged(list_nodes(), HEDGE_DELAY, attempt);
            result.await.unwrap();
        }
        assert_eq!(*attempt_count.lock(), 200 + 12);
    }

    #[tokio::test(start_paused = true)]
    async fn silent_and_failing_nodes_are_tried_last() {
        let failover = Failover::new(1);
        let attempt = async |node: NodeId| match node.cluster.0 {
            0 => std::future::pending().await,
            1 => Err(RpcError::denied("a lie")),
            cluster => Ok(cluster),
        };
        for expected_elapsed in [HEDGE_DELAY, Duration::ZERO] {
            let start = Instant::now();
            assert_eq!(
                failover
                    .call_hedged(list_nodes(), HEDGE_DELAY, attempt)
                    .await,
                Ok(2)
            );
            assert_eq!(start.elapsed(), expected_elapsed);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slightly_slower_node_keeps_its_rank() {
        let failover = Failover::new(1);
        let attempt = async |node: NodeId| {
            let factor = if node.cluster.0 == 0 { 3.0 } else { 1.5 };
            tokio::time::sleep(HEDGE_DELAY.mul_f64(factor)).await;
            Ok::<_, RpcError>(node.cluster.0)
        };
        let result = failover.call_hedged(list_nodes(), HEDGE_DELAY, attempt);
        assert_eq!(result.await, Ok(1));
        assert_eq!(failover.rank_nodes(list_nodes()), list_nodes());
    }

    #[tokio::test(start_paused = true)]
    async fn more_than_f_refusals_end_the_call() {
        let attempt = async |node: NodeId| match node.cluster.0 {
            0 => Err(RpcError::unavailable("down")),
            1 | 2 => Err(RpcError::denied("no grant")),
            _ => Ok(()),
        };
        let result = Failover::new(1)
            .call_hedged(list_nodes(), HEDGE_DELAY, attempt)
            .await;
        assert_eq!(result, Err(vec![RpcError::denied("no grant"); 2]));
    }

    #[tokio::test(start_paused = true)]
    async fn refusals_of_one_cluster_count_once() {
        let mut nodes = list_nodes();
        nodes[1] = NodeId {
            index: 1,
            ..nodes[0]
        };
        let attempt = async |node: NodeId| match node.cluster.0 {
            0 => Err(RpcError::denied("a lie")),
            cluster => Ok(cluster),
        };
        let result = Failover::new(1)
            .call_hedged(nodes, HEDGE_DELAY, attempt)
            .await;
        assert_eq!(result, Ok(2));
    }
}
