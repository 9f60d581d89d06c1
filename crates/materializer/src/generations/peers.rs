//! Calls to other nodes, with timeouts that follow each node's speed.
//!
//! A node that times out gets more time in its next calls, and is asked after the others. So a slow
//! link, disk or processor cannot stop a merge, and a node that stalls delays it only once.

use std::{collections::HashMap, time::Duration};

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::{ErrorKind, Pool, Rpc, RpcError};
use tokio::time::Instant;

use crate::exchange::add_round_trips;

/// That of a node without a recent timeout. It includes the transfer of the response.
const FIRST_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_TIMEOUT_DOUBLINGS: u32 = 4;
/// A node's timeouts count for this long after the last one.
const TIMEOUT_RETENTION: Duration = Duration::from_secs(600);
const OVERLOAD_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct Peers {
    pool: Pool,
    /// The number of each node's recent timeouts, and the time of the last.
    timeouts: Mutex<HashMap<NodeId, (u32, Instant)>>,
}

impl Peers {
    pub fn new(pool: Pool) -> Self {
        Self {
            pool,
            timeouts: Mutex::default(),
        }
    }

    fn count_timeouts(&self, node: NodeId) -> u32 {
        match self.timeouts.lock().get(&node) {
            Some((count, time)) if time.elapsed() < TIMEOUT_RETENTION => *count,
            _ => 0,
        }
    }

    /// Each recent timeout of `node` doubles its time, which then excludes the transfer of
    /// [`Rpc::get_download_bytes`].
    pub async fn call_node<R: Rpc>(
        &self,
        node: NodeId,
        request: &R,
    ) -> Result<R::Response, RpcError> {
        let (timeout_count, start) = (self.count_timeouts(node), Instant::now());
        let timeout = add_round_trips(&self.pool, node, FIRST_TIMEOUT * (1 << timeout_count));
        let call = self.pool.call(node, request, timeout);
        let result = match timeout_count {
            0 => (tokio::time::timeout(timeout, call).await)
                .map_err(RpcError::unavailable)
                .flatten(),
            _ => call.await,
        };
        if result.is_err() && start.elapsed() >= timeout {
            let count = (timeout_count + 1).clamp(self.count_timeouts(node), MAX_TIMEOUT_DOUBLINGS);
            self.timeouts.lock().insert(node, (count, Instant::now()));
        }
        result
    }

    /// Returns the first success of `attempt`, over `nodes` in a random order, those with fewer
    /// timeouts first. Those that are overloaded are asked again.
    pub async fn try_nodes<T, F: Future<Output = Result<T, RpcError>>>(
        &self,
        mut nodes: Vec<NodeId>,
        attempt: impl Fn(NodeId) -> F,
    ) -> Result<T, RpcError> {
        nodes.shuffle(&mut rand::rng());
        nodes.sort_by_cached_key(|node| self.count_timeouts(*node));
        let start = Instant::now();
        let mut last_error = RpcError::not_found("no node reports the file");
        while !nodes.is_empty() {
            for node in std::mem::take(&mut nodes) {
                match attempt(node).await {
                    Ok(value) => return Ok(value),
                    Err(error) => last_error = error,
                }
                if last_error.kind == ErrorKind::Overloaded && start.elapsed() < FIRST_TIMEOUT {
                    nodes.push(node);
                }
            }
            tokio::time::sleep(OVERLOAD_RETRY_DELAY).await;
        }
        Err(last_error)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use serde::{Deserialize, Serialize};
    use tallyhouse_primitives::{ClusterId, codec};

    use super::*;
    use crate::slow_link::SlowLink;

    #[derive(Serialize, Deserialize)]
    struct Download;

    impl Rpc for Download {
        const METHOD: &'static str = "/tallyhouse.v1.Test/Download";
        type Response = ();

        fn get_download_bytes(&self) -> usize {
            64 << 20
        }
    }

    fn build_peers(transfer_seconds: u64) -> (Peers, [NodeId; 2]) {
        let link = SlowLink {
            transfer_seconds,
            response: codec::encode(&Ok::<_, RpcError>(())).into(),
        };
        let nodes = [0, 1].map(|cluster| NodeId {
            cluster: ClusterId(cluster),
            index: 0,
        });
        (Peers::new(Pool::from_transport(Arc::new(link))), nodes)
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_transfer_succeeds_after_one_timeout() {
        let (peers, [node, _]) = build_peers(200);
        for expected in [false, true, true] {
            assert_eq!(peers.call_node(node, &Download).await.is_ok(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_with_a_recent_timeout_is_asked_last() {
        let (peers, nodes) = build_peers(200);
        peers.call_node(nodes[0], &Download).await.unwrap_err();
        for _ in 0..20 {
            let first = peers.try_nodes(nodes.into(), async |node| Ok(node)).await;
            assert_eq!(first.unwrap(), nodes[1]);
        }
        tokio::time::sleep(TIMEOUT_RETENTION).await;
        assert_eq!(peers.count_timeouts(nodes[0]), 0);
    }
}
