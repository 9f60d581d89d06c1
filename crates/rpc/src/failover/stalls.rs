//! Hedged calls whose attempts have no short timeout. Such a call stalls when all nodes have failed
//! except those of at most `f` clusters, which may be faulty and never answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::{Pending, pending},
    time::Duration,
};

use tallyhouse_primitives::NodeId;
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until},
};

use super::{AttemptError, ErrorClass, Failover};
use crate::RpcError;

const RETRY_DELAY_RANGE: (Duration, Duration) =
    (Duration::from_millis(250), Duration::from_secs(4));

/// The class of each called node's latest error, or `None` while its attempt is pending.
type NodeStates = BTreeMap<NodeId, Option<ErrorClass>>;

/// Records the end of an attempt, also if it is cancelled.
struct AttemptGuard<'a> {
    states: &'a watch::Sender<NodeStates>,
    node: NodeId,
    class: ErrorClass,
}

impl Drop for AttemptGuard<'_> {
    fn drop(&mut self) {
        self.states
            .send_modify(|states| _ = states.insert(self.node, Some(self.class)));
    }
}

fn list_pending_nodes(states: &NodeStates) -> impl Iterator<Item = NodeId> {
    states
        .iter()
        .filter(|(_, class)| class.is_none())
        .map(|(node, _)| *node)
}

impl Failover {
    /// As [`Self::call_hedged`]. While the call is stalled, the nodes that failed are tried again.
    /// If it is stalled at `stall_deadline` or later, it fails and penalizes the pending nodes.
    pub async fn call_with_retries<T, E: AttemptError, F: Future<Output = Result<T, E>>>(
        &self,
        nodes: Vec<NodeId>,
        hedge_delay: Duration,
        stall_deadline: Option<Instant>,
        attempt: impl Fn(NodeId) -> F,
    ) -> Result<T, Vec<E>> {
        self.call_with_free_hedges(nodes, hedge_delay, stall_deadline, attempt, |_| pending())
            .await
    }

    /// As [`Self::call_with_retries`], with the `find_free_hedge` of [`Self::call_hedged_or`].
    pub async fn call_with_free_hedges<
        T,
        E: AttemptError,
        F: Future<Output = Result<T, E>>,
        S: Future<Output = usize>,
    >(
        &self,
        nodes: Vec<NodeId>,
        hedge_delay: Duration,
        stall_deadline: Option<Instant>,
        attempt: impl Fn(NodeId) -> F,
        find_free_hedge: impl Fn(Vec<Option<NodeId>>) -> S,
    ) -> Result<T, Vec<E>> {
        let states = &watch::Sender::new(NodeStates::new());
        let tracked_attempt = |node| {
            states.send_modify(|states| _ = states.insert(node, None));
            let (result, guard) = (
                attempt(node),
                AttemptGuard {
                    states,
                    node,
                    class: ErrorClass::Failure,
                },
            );
            async move {
                let mut guard = guard;
                result
                    .await
                    .inspect_err(|error| guard.class = error.get_class())
            }
        };
        let wait_for_stall = || async {
            let mut receiver = states.subscribe();
            let states = receiver
                .wait_for(|states| self.is_stalled(&nodes, states))
                .await;
            states.expect("the sender outlives the receiver").clone()
        };
        let retry_failed_nodes = async {
            let (mut delay, max_delay) = RETRY_DELAY_RANGE;
            loop {
                let mut failed = wait_for_stall().await;
                failed.retain(|node, class| {
                    matches!(class, Some(ErrorClass::Benign | ErrorClass::Failure))
                        && !self.is_forger(*node)
                });
                sleep(delay).await;
                delay = max_delay.min(2 * delay);
                if failed.is_empty() {
                    continue;
                }
                match self
                    .call_hedged(failed.into_keys().collect(), hedge_delay, &tracked_attempt)
                    .await
                {
                    Err(errors) if self.find_confirmed_refusal(&errors).is_none() => {}
                    result => return result,
                }
            }
        };
        let abandon_call = async {
            sleep_until(stall_deadline?).await;
            Some(wait_for_stall().await)
        };
        let first_attempts = self.call_hedged_or(
            nodes.clone(),
            hedge_delay,
            &tracked_attempt,
            None::<Pending<_>>,
            find_free_hedge,
        );
        tokio::select! {
            biased;
            result = first_attempts => result,
            result = Box::pin(retry_failed_nodes) => result,
            Some(states) = abandon_call => {
                list_pending_nodes(&states).for_each(|node| self.report_stall(node));
                let build_error = |node| RpcError::unavailable(format!("node {node} did not answer, and the other nodes failed")).into();
                Err(list_pending_nodes(&states).map(build_error).collect())
            }
        }
    }

    /// An attempt that was admitted while an honest node lacked capacity is expected to be slow.
    fn is_stalled(&self, nodes: &[NodeId], states: &NodeStates) -> bool {
        let count_clusters = |expected: Option<ErrorClass>| {
            let matches = states.iter().filter(|(_, class)| **class == expected);
            BTreeSet::from_iter(matches.map(|(node, _)| node.cluster)).len()
        };
        nodes.iter().all(|node| states.contains_key(node))
            && states.values().any(Option::is_some)
            && (1..=self.max_faulty_clusters).contains(&count_clusters(None))
            && count_clusters(Some(ErrorClass::OverCapacity)) <= self.max_faulty_clusters
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_primitives::ClusterId;
    use tokio::time::timeout;

    use super::*;

    const HEDGE_DELAY: Duration = Duration::from_millis(700);

    /// Calls `2f + 2` nodes, of which the first `f` never answer. The others refuse a request unless
    /// its age in seconds is in `accepted_ages`, and otherwise take `work_seconds`.
    async fn call_nodes(
        failover: &Failover,
        accepted_ages: std::ops::Range<u64>,
        work_seconds: u64,
    ) -> Result<(), Vec<RpcError>> {
        let (faulty_count, start_time) = (failover.max_faulty_clusters as u16, Instant::now());
        let nodes = (0..2 * faulty_count + 2).map(|cluster| NodeId {
            cluster: ClusterId(cluster),
            index: 0,
        });
        let attempt = async |node: NodeId| {
            if node.cluster.0 < faulty_count {
                pending::<()>().await;
            }
            if !accepted_ages.contains(&start_time.elapsed().as_secs()) {
                return Err(RpcError::unavailable("the request is early or has expired"));
            }
            sleep(Duration::from_secs(work_seconds)).await;
            Ok(())
        };
        let stall_deadline = Some(start_time + Duration::from_secs(15));
        let call =
            failover.call_with_retries(nodes.collect(), HEDGE_DELAY, stall_deadline, attempt);
        timeout(Duration::from_secs(600), call)
            .await
            .expect("the call ends")
    }

    #[tokio::test(start_paused = true)]
    async fn failed_nodes_are_retried_beside_one_that_never_answers() {
        assert_eq!(call_nodes(&Failover::new(1), 2..9, 0).await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_call_fails_and_the_next_one_avoids_its_pending_nodes() {
        for max_faulty_clusters in [1, 6] {
            let failover = Failover::new(max_faulty_clusters);
            assert!(call_nodes(&failover, 0..0, 0).await.is_err());
            let start_time = Instant::now();
            assert_eq!(call_nodes(&failover, 0..9, 0).await, Ok(()));
            assert!(start_time.elapsed() < HEDGE_DELAY);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn honest_node_is_reached_before_the_request_expires_and_may_take_long() {
        for max_faulty_clusters in [1, 4, 6] {
            assert_eq!(
                call_nodes(&Failover::new(max_faulty_clusters), 0..9, 100).await,
                Ok(())
            );
        }
    }
}
