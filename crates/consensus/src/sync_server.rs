//! Serves finalized blocks and snapshots to other nodes.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tallyhouse_primitives::codec;
use tallyhouse_rpc::{
    RETENTION_MS, Router, RpcError,
    messages::{
        chain::MAX_WAIT_MS,
        sync::{BlockBatch, GetBlocks, GetSnapshot, MAX_BATCH_BLOCKS, TARGET_BATCH_BYTES},
    },
};
use tokio::sync::Mutex;

use crate::{
    replica::{Replica, copy_block, encode_snapshot},
    run_blocking,
};

/// One encoding serves all requests of this period, which leaves them time to fetch later blocks.
const SNAPSHOT_REUSE_PERIOD: Duration = Duration::from_millis(RETENTION_MS / 12);

pub(crate) fn register_sync_handlers(router: &Router, replica: &Arc<Replica>) {
    router.register_method(replica, |replica, _, request| get_blocks(replica, request));
    let state = (replica.clone(), Arc::default());
    router.register_method(&state, |(replica, cache), _, GetSnapshot| {
        get_snapshot(replica, cache)
    });
}

async fn get_blocks(replica: Arc<Replica>, request: GetBlocks) -> Result<BlockBatch, RpcError> {
    let wait = Duration::from_millis(request.wait_ms.min(MAX_WAIT_MS).into());
    let arrival = replica.wait_until(|header| header.height > request.after_height);
    let Ok(chain) = tokio::time::timeout(wait, arrival).await else {
        return Ok(BlockBatch::Empty);
    };
    let (mut blocks, mut byte_count, mut last) = (Vec::new(), 0, None);
    let heights = (request.after_height + 1..).take(MAX_BATCH_BLOCKS);
    for finalized in heights.map_while(|height| chain.get_at_height(height)) {
        byte_count += codec::encode(&finalized.records).len();
        blocks.push(copy_block(&finalized));
        last = Some(finalized);
        if byte_count > TARGET_BATCH_BYTES {
            break;
        }
    }
    Ok(match last {
        Some(last) => BlockBatch::Blocks(blocks, Box::new(last.certified.clone())),
        None => BlockBatch::Pruned(Box::new(chain.get_latest().certified.clone())),
    })
}

async fn get_snapshot(
    replica: Arc<Replica>,
    cache: Arc<Mutex<Option<Bytes>>>,
) -> Result<Bytes, RpcError> {
    let chain = replica.get_chain();
    let chain = chain.ok_or_else(|| RpcError::unavailable("the node is at height 0"))?;
    let mut cached = cache.lock().await;
    if let Some(bytes) = &*cached {
        return Ok(bytes.clone());
    }
    let latest = chain.get_latest();
    let bytes = Bytes::from(run_blocking(move || encode_snapshot(&latest)).await);
    *cached = Some(bytes.clone());
    let cache = cache.clone();
    tokio::spawn(async move {
        tokio::time::sleep(SNAPSHOT_REUSE_PERIOD).await;
        *cache.lock().await = None;
    });
    Ok(bytes)
}
