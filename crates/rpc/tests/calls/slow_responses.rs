//! Timeouts and hedging on a simulated downlink of 4 Mbit/s that all responses share.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::future::BoxFuture;
use tallyhouse_primitives::{ClusterId, Digest, NodeId, codec};
use tallyhouse_rpc::{
    BodyObserver, Failover, Pool, Rpc, RpcError, Transport, messages::ingest::FetchObject,
};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

const FRAME_BYTES: usize = 16 << 10;
const FRAME_TIME: Duration = Duration::from_millis(32);
const FRAME_COUNT: usize = 192;

#[derive(Default)]
struct Downlink {
    link: Mutex<()>,
    frame_count: AtomicUsize,
    processing_time: Duration,
    /// The delay that cluster 0 adds to each frame.
    first_cluster_delay: Duration,
}

impl Transport for Downlink {
    fn send_request(
        &self,
        _: NodeId,
        _: &'static str,
        _: Bytes,
        _: usize,
    ) -> BoxFuture<'_, Result<Bytes, RpcError>> {
        Box::pin(std::future::pending())
    }

    fn send_observed_request(
        &self,
        node: NodeId,
        method: &'static str,
        _: Bytes,
        _: usize,
        mut observer: BodyObserver,
    ) -> BoxFuture<'_, Result<Bytes, RpcError>> {
        Box::pin(async move {
            assert_eq!(method, FetchObject::METHOD);
            sleep(self.processing_time).await;
            for _ in 0..FRAME_COUNT {
                if node.cluster.0 == 0 {
                    sleep(self.first_cluster_delay).await;
                }
                let _link = self.link.lock().await;
                sleep(FRAME_TIME).await;
                self.frame_count.fetch_add(1, Ordering::Relaxed);
                observer.record_frame(FRAME_BYTES);
            }
            Ok(codec::encode(&Ok::<_, RpcError>(None::<Bytes>)).into())
        })
    }
}

/// Returns the cluster whose response was accepted, and the number of frames on the link.
async fn fetch_hedged(link: Downlink, is_valid: fn(u16) -> bool) -> (u16, usize) {
    let link = Arc::new(link);
    let pool = Pool::from_transport(link.clone());
    let request = FetchObject {
        digest: Digest::default(),
        offset: 0,
        length: FRAME_COUNT * FRAME_BYTES,
    };
    let attempt = async |node: NodeId| {
        pool.call(node, &request, Duration::from_secs(5)).await?;
        is_valid(node.cluster.0)
            .then_some(node.cluster.0)
            .ok_or(RpcError::internal("invalid response"))
    };
    let nodes = (0..4).map(|cluster| NodeId {
        cluster: ClusterId(cluster),
        index: 0,
    });
    let failover = Failover::new(1);
    let result = failover.call_hedged(nodes.collect(), Duration::from_millis(700), attempt);
    (
        result.await.unwrap(),
        link.frame_count.load(Ordering::Relaxed),
    )
}

#[tokio::test(start_paused = true)]
async fn an_arriving_response_is_neither_timed_out_nor_duplicated() {
    for processing_time in [0, 1, 3].map(Duration::from_secs) {
        let link = Downlink {
            processing_time,
            ..Downlink::default()
        };
        let (cluster, frame_count) = fetch_hedged(link, |_| true).await;
        assert_eq!(cluster, 0);
        assert!(frame_count < FRAME_COUNT * 11 / 10, "{frame_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_attempt_is_repeated_if_the_preferred_response_is_invalid() {
    let link = Downlink {
        processing_time: Duration::from_secs(1),
        ..Downlink::default()
    };
    assert_eq!(fetch_hedged(link, |cluster| cluster == 1).await.0, 1);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_sends_below_the_minimum_rate_is_hedged() {
    let link = Downlink {
        first_cluster_delay: Duration::from_millis(400),
        ..Downlink::default()
    };
    let start = Instant::now();
    assert_ne!(fetch_hedged(link, |_| true).await.0, 0);
    assert!(start.elapsed() < Duration::from_secs(9));
}
