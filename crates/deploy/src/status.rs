//! Asks nodes how far they are.

use std::time::Duration;

use futures::{StreamExt, stream};
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::{
    Pool, RpcError,
    messages::chain::{GetStatus, NodeStatus},
};

const MAX_CONCURRENT_QUERIES: usize = 128;

/// Returns the unverified status of each of `nodes`, in order.
pub async fn query_statuses(
    pool: &Pool,
    nodes: &[NodeId],
    timeout: Duration,
) -> Vec<Result<NodeStatus, RpcError>> {
    let calls = Vec::from_iter(
        nodes
            .iter()
            .map(|node| pool.call(*node, &GetStatus, timeout)),
    );
    stream::iter(calls)
        .buffered(MAX_CONCURRENT_QUERIES)
        .collect()
        .await
}
