use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use tallyhouse_primitives::{ClusterId, codec};

use super::*;

const HEDGE_DELAY: Duration = Duration::from_millis(100);
const SERVICE_TIME: Duration = Duration::from_millis(10);

fn list_nodes() -> Vec<NodeId> {
    (0..4)
        .map(|cluster| NodeId {
            cluster: ClusterId(cluster),
            index: 0,
        })
        .collect()
}

struct SilentNodes;

impl crate::Transport for SilentNodes {
    fn send_request(
        &self,
        _: NodeId,
        _: &'static str,
        _: Bytes,
        _: usize,
    ) -> BoxFuture<'_, Result<Bytes, RpcError>> {
        Box::pin(std::future::pending())
    }
}

/// Responds after its caller has been woken four times.
struct ResponsiveNodes;

impl crate::Transport for ResponsiveNodes {
    fn send_request(
        &self,
        _: NodeId,
        _: &'static str,
        _: Bytes,
        _: usize,
    ) -> BoxFuture<'_, Result<Bytes, RpcError>> {
        Box::pin(async {
            for _ in 0..4 {
                sleep(Duration::from_millis(1)).await;
            }
            Ok(codec::encode(&Err::<(), _>(RpcError::denied("a response"))).into())
        })
    }
}

#[tokio::test(start_paused = true)]
async fn a_starved_caller_takes_no_responsive_node_for_silent() {
    let pool = Pool::from_transport(std::sync::Arc::new(ResponsiveNodes));
    let (failover, attempt_count) = (Failover::new(1).with_probes(pool), Mutex::new(0));
    let attempt = async |_| {
        *attempt_count.lock() += 1;
        sleep(Duration::from_secs(20)).await;
        Ok::<_, RpcError>(())
    };
    tokio::spawn(async {
        loop {
            tokio::time::advance(Duration::from_millis(500)).await;
        }
    });
    let call = failover.call_hedged(list_nodes(), Duration::from_secs(60), attempt);
    call.await.unwrap();
    assert_eq!(*attempt_count.lock(), 1);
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
async fn a_burst_of_slow_calls_causes_few_hedges() {
    let (failover, attempt_count) = (Failover::new(1), Mutex::new(0));
    let attempt = async |_| {
        *attempt_count.lock() += 1;
        sleep(2 * HEDGE_DELAY).await;
        Ok::<_, RpcError>(())
    };
    let calls = (0..200).map(|_| failover.call_hedged(list_nodes(), HEDGE_DELAY, attempt));
    try_join_all(calls).await.unwrap();
    assert_eq!(*attempt_count.lock(), 200 + 3);
}

/// Returns the duration of 200 concurrent calls that cluster 0 never answers.
async fn measure_burst(failover: Failover, hedge_delay: Duration) -> Duration {
    let attempt = async |node: NodeId| {
        if node.cluster.0 == 0 {
            std::future::pending().await
        }
        sleep(SERVICE_TIME).await;
        Ok::<_, RpcError>(())
    };
    let start = Instant::now();
    let calls = (0..200).map(|_| failover.call_hedged(list_nodes(), hedge_delay, attempt));
    try_join_all(calls).await.unwrap();
    start.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_silent_node_costs_a_burst_at_most_one_hedge_delay() {
    let pool = Pool::from_transport(std::sync::Arc::new(SilentNodes));
    let hedge_delay = 10 * HEDGE_DELAY;
    let elapsed = measure_burst(Failover::new(1).with_probes(pool), hedge_delay).await;
    assert!(elapsed <= hedge_delay + SERVICE_TIME, "{elapsed:?}");
}

#[tokio::test(start_paused = true)]
async fn a_burst_leaves_a_stalled_node_when_its_first_hedge_wins() {
    let pool = Pool::from_transport(std::sync::Arc::new(ResponsiveNodes));
    let elapsed = measure_burst(Failover::new(1).with_probes(pool), HEDGE_DELAY).await;
    assert_eq!(elapsed, HEDGE_DELAY + 2 * SERVICE_TIME);
}

#[tokio::test(start_paused = true)]
async fn hedges_that_win_do_not_exhaust_the_budget() {
    let failover = Failover::new(1);
    let attempt = async |node: NodeId| match node.cluster.0 {
        0 => std::future::pending().await,
        _ => Ok::<_, RpcError>(()),
    };
    for index in 0..10 {
        let (mut nodes, start) = (list_nodes(), Instant::now());
        nodes[0].index = index;
        let result = failover.call_hedged(nodes, HEDGE_DELAY, attempt).await;
        assert_eq!((result, start.elapsed()), (Ok(()), HEDGE_DELAY));
    }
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
    assert!(!failover.is_penalized(list_nodes()[0]));
}

#[tokio::test(start_paused = true)]
async fn the_other_nodes_of_a_forging_cluster_are_tried_last() {
    let (failover, nodes) = (Failover::new(1), list_nodes());
    failover.report_forgery(NodeId {
        index: 1,
        ..nodes[0]
    });
    let attempt = async |node: NodeId| Ok::<_, RpcError>(node.cluster.0);
    let result = failover.call_hedged(nodes.clone(), HEDGE_DELAY, attempt);
    assert_eq!(result.await, Ok(1));
    assert!(failover.is_penalized(nodes[0]) && !failover.is_forger(nodes[0]));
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
async fn the_alternative_starts_one_hedge_delay_after_the_only_holder() {
    let failover = Failover::new(1);
    let attempt = async |node: NodeId| match node.cluster.0 {
        0 => std::future::pending().await,
        _ => Err(RpcError::not_found("a segment is missing")),
    };
    for expected_elapsed in [HEDGE_DELAY, Duration::ZERO] {
        let (start, parts) = (Instant::now(), Some(async { Ok(()) }));
        let result =
            failover.call_hedged_or(list_nodes(), HEDGE_DELAY, attempt, parts, |_| pending());
        assert_eq!((result.await, start.elapsed()), (Ok(()), expected_elapsed));
    }
}

#[tokio::test(start_paused = true)]
async fn a_lack_of_capacity_ends_a_call_unless_an_attempt_was_admitted() {
    let error = RpcError::over_capacity("busy");
    for (admitting_cluster, expected) in [(0, Ok(())), (2, Err(vec![error.clone(); 2]))] {
        let attempt = async |node: NodeId| {
            if node.cluster.0 != admitting_cluster {
                return Err(error.clone());
            }
            sleep(10 * HEDGE_DELAY).await;
            Ok(())
        };
        let failover = Failover::new(1);
        assert_eq!(
            failover
                .call_hedged(list_nodes(), HEDGE_DELAY, attempt)
                .await,
            expected
        );
    }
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

/// A coordinator can prove every answer, and then fail to deliver it.
#[tokio::test(start_paused = true)]
async fn successes_between_failures_do_not_keep_the_penalty_short() {
    let (failover, node) = (Failover::new(1), list_nodes()[0]);
    for expected_seconds in [4, 16, 64, 64] {
        failover.report_success(node);
        failover.report_failure(node);
        sleep(Duration::from_secs(expected_seconds - 1)).await;
        assert!(failover.is_penalized(node));
        sleep(Duration::from_secs(1)).await;
        assert!(!failover.is_penalized(node));
    }
}

#[tokio::test(start_paused = true)]
async fn hedges_that_fail_before_a_slow_success_are_not_penalized() {
    let failover = Failover::new(1);
    let attempt = async |node: NodeId| {
        if node.cluster.0 > 0 {
            return Err(RpcError::unavailable("the request has expired"));
        }
        sleep(10 * HEDGE_DELAY).await;
        Ok(())
    };
    failover
        .call_hedged(list_nodes(), HEDGE_DELAY, attempt)
        .await
        .unwrap();
    assert!(
        !list_nodes()
            .into_iter()
            .any(|node| failover.is_penalized(node))
    );
}

#[tokio::test(start_paused = true)]
async fn a_long_call_runs_on_at_most_f_plus_one_clusters() {
    let (failover, attempt_count) = (Failover::new(1), Mutex::new(0));
    let attempt = async |_| {
        *attempt_count.lock() += 1;
        sleep(100 * HEDGE_DELAY).await;
        Ok::<_, RpcError>(())
    };
    failover
        .call_hedged(list_nodes(), HEDGE_DELAY, attempt)
        .await
        .unwrap();
    assert_eq!(*attempt_count.lock(), 2);
}

#[tokio::test]
async fn a_thread_outside_the_runtime_can_start_a_probe() {
    let pool = Pool::from_transport(std::sync::Arc::new(ResponsiveNodes));
    let (failover, node) = (Failover::new(1).with_probes(pool), list_nodes()[0]);
    let start = Instant::now();
    let is_silent = || failover.is_silent_since(node, start);
    assert!(std::thread::scope(|scope| scope
        .spawn(is_silent)
        .join()
        .unwrap()));
    let wait_for_response = async {
        while is_silent() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    (tokio::time::timeout(Duration::from_secs(60), wait_for_response).await).unwrap();
}
