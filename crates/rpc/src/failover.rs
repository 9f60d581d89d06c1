//! Hedged calls to a list of interchangeable nodes, some of which may be slow, down or lying.

use std::{collections::HashMap, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tallyhouse_primitives::NodeId;
use tokio::time::Instant;

use crate::RpcError;

/// How long a node is tried last after it failed, or after a later attempt finished before it.
pub const FAILURE_PENALTY: Duration = Duration::from_secs(15);
/// How long a node is tried last after its response failed verification.
pub const FORGERY_PENALTY: Duration = Duration::from_secs(600);

/// The error of one attempt.
pub trait AttemptError {
    fn get_penalty(&self) -> Duration;
    /// Whether an honest node that returns this error implies that all honest nodes do.
    fn is_refusal(&self) -> bool;
}

/// This process's opinion of its peers. It affects only the order in which they are tried.
pub struct Failover {
    max_faulty_clusters: usize,
    penalized_until: Mutex<HashMap<NodeId, Instant>>,
}

impl AttemptError for RpcError {
    fn get_penalty(&self) -> Duration {
        FAILURE_PENALTY
    }

    fn is_refusal(&self) -> bool {
        !self.is_retryable()
    }
}

impl Failover {
    pub fn new(max_faulty_clusters: usize) -> Self {
        Self {
            max_faulty_clusters,
            penalized_until: Mutex::default(),
        }
    }

    pub fn penalize_node(&self, node: NodeId, penalty: Duration) {
        let until = Instant::now() + penalty;
        let mut penalized_until = self.penalized_until.lock();
        let entry = penalized_until.entry(node).or_insert(until);
        *entry = until.max(*entry);
    }

    /// Moves penalized nodes to the end, and keeps the order of the others.
    fn rank_nodes(&self, mut nodes: Vec<NodeId>) -> Vec<NodeId> {
        let (now, penalized_until) = (Instant::now(), self.penalized_until.lock());
        nodes.sort_by_key(|node| {
            penalized_until
                .get(node)
                .filter(|until| **until > now)
                .copied()
        });
        nodes
    }

    /// Returns the first success of `attempt` on `nodes`, which are in distinct clusters.
    ///
    /// The next node is tried when an attempt fails, and whenever `hedge_delay` passes without a
    /// result. The call fails once every node has, or once `f + 1` have refused. In the second case
    /// the errors are only the refusals.
    pub async fn call_hedged<T, E: AttemptError, F: Future<Output = Result<T, E>>>(
        &self,
        nodes: Vec<NodeId>,
        hedge_delay: Duration,
        attempt: impl Fn(NodeId) -> F,
    ) -> Result<T, Vec<E>> {
        let nodes = self.rank_nodes(nodes);
        let mut attempts = FuturesUnordered::new();
        let mut errors: Vec<E> = Vec::new();
        let mut is_pending = Vec::new();
        loop {
            let index = is_pending.len();
            if let Some(node) = nodes.get(index) {
                let result = attempt(*node);
                attempts.push(async move { (index, result.await) });
                is_pending.push(true);
            }
            let finished = tokio::select! {
                finished = attempts.next() => finished,
                () = tokio::time::sleep(hedge_delay), if is_pending.len() < nodes.len() => continue,
            };
            let Some((index, result)) = finished else {
                return Err(errors);
            };
            is_pending[index] = false;
            match result {
                Ok(value) => {
                    for earlier in (0..index).filter(|earlier| is_pending[*earlier]) {
                        self.penalize_node(nodes[earlier], FAILURE_PENALTY);
                    }
                    return Ok(value);
                }
                Err(error) => {
                    self.penalize_node(nodes[index], error.get_penalty());
                    errors.push(error);
                }
            }
            if errors.iter().filter(|error| error.is_refusal()).count() > self.max_faulty_clusters {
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
}
