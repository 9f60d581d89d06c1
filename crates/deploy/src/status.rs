//! Asks nodes how far they are.

use std::time::Duration;

use futures::{StreamExt, stream};
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::{Pool, Rpc, RpcError};

const MAX_CONCURRENT_QUERIES: usize = 128;

/// Returns the unverified response of each of `nodes` to `request`, in order.
pub async fn query_statuses<R: Rpc>(
    pool: &Pool,
    nodes: &[NodeId],
    request: &R,
    timeout: Duration,
) -> Vec<Result<R::Response, RpcError>> {
    let calls = Vec::from_iter(nodes.iter().map(|node| pool.call(*node, request, timeout)));
    stream::iter(calls)
        .buffered(MAX_CONCURRENT_QUERIES)
        .collect()
        .await
}
