//! Serving and downloading objects. A download is checked against the digest in the signed state.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use tallyhouse_ledger::{TableId, Unit};
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_rpc::{
    Misbehavior, RpcError,
    messages::ingest::{FetchObject, MAX_FETCH_BYTES},
};
use tallyhouse_storage::{Object, ObjectMap};

use crate::node::Node;

const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) async fn handle_fetch(
    node: Arc<Node>,
    peer: Option<NodeId>,
    FetchObject {
        digest,
        offset,
        length,
    }: FetchObject,
) -> Result<Option<Bytes>, RpcError> {
    let state = node.context.chain.get_fresh()?.state.clone();
    let summary = node.store.get_summary(digest);
    let Some(summary) = summary.filter(|_| !node.is_misbehaving(Misbehavior::DropData)) else {
        return Ok(None);
    };
    let segment = summary.origin.get_segment(state.genesis().geometry());
    if !peer.is_some_and(|peer| state.list_assigned_nodes(segment).contains(&peer)) {
        return Err(RpcError::denied(format!(
            "the caller is not assigned to segment {segment}"
        )));
    }
    let store = node.store.clone();
    let bytes = node
        .executor
        .run_blocking(move || store.read_object_bytes(digest))
        .await;
    Ok(bytes.ok().map(|bytes| {
        let start = offset.min(bytes.len());
        bytes.slice(start..bytes.len().min(start + length.min(MAX_FETCH_BYTES)))
    }))
}

/// Returns up to `length` unverified bytes of an object of `peer`.
pub(super) async fn fetch_bytes(
    node: &Node,
    peer: NodeId,
    digest: Digest,
    offset: usize,
    length: usize,
) -> Result<Bytes, RpcError> {
    let request = FetchObject {
        digest,
        offset,
        length,
    };
    let bytes = node
        .context
        .pool
        .call(peer, &request, FETCH_TIMEOUT)
        .await?;
    bytes.ok_or_else(|| RpcError::internal(format!("node {peer} lacks object {digest:?}")))
}

/// Appends the unverified bytes in `range` of an object of `peer` to `output`.
pub(super) async fn fetch_range(
    node: &Node,
    peer: NodeId,
    digest: Digest,
    range: Range<usize>,
    output: &mut Vec<u8>,
) -> Result<(), RpcError> {
    for offset in range.clone().step_by(MAX_FETCH_BYTES) {
        let length = (range.end - offset).min(MAX_FETCH_BYTES);
        output.extend_from_slice(&fetch_bytes(node, peer, digest, offset, length).await?);
    }
    Ok(())
}

async fn fetch_object(node: &Node, peer: NodeId, digest: Digest) -> Result<Object, RpcError> {
    let mut bytes = Vec::from(fetch_bytes(node, peer, digest, 0, MAX_FETCH_BYTES).await?);
    let byte_count = ObjectMap::parse(digest, &bytes)
        .map_err(RpcError::internal)?
        .byte_count;
    fetch_range(node, peer, digest, bytes.len()..byte_count, &mut bytes).await?;
    let verify = move || Object::verify_bytes(digest, bytes.into());
    node.executor
        .run_blocking(verify)
        .await
        .map_err(RpcError::internal)
}

/// Downloads and stores every missing or corrupt object of `units`, which are in one segment.
pub(crate) async fn download_units(
    node: &Node,
    table: TableId,
    units: &[Arc<Unit>],
) -> Result<(), RpcError> {
    let find_missing = |unit: &Unit| {
        let objects = node.store.list_descendants(unit.content);
        objects
            .into_iter()
            .find(|(_, is_held)| !is_held)
            .map(|(digest, _)| digest)
    };
    let Some(first) = units.iter().find(|unit| find_missing(unit).is_some()) else {
        return Ok(());
    };
    let state = node.get_state();
    let segment = first.id.get_segment(state.genesis().geometry(), table);
    let mut sources = state.list_assigned_nodes(segment);
    if let Some(holders) = state.get_holders(segment) {
        sources[..holders.nodes.len()].rotate_left(node.draw_index(holders.nodes.len()));
        // A node that was reported lost may be back, with the only copy.
        sources.extend(&holders.lost);
    }
    sources.retain(|source| *source != node.context.node);
    // Other units may still be available when one is not.
    let mut result = Ok(());
    for unit in units {
        while let Some(digest) = find_missing(unit) {
            let Some(object) = fetch_from_any(node, &mut sources, digest).await else {
                let message = format!("no node serves object {digest:?} of segment {segment}");
                result = Err(RpcError::unavailable(message));
                break;
            };
            node.metrics
                .downloaded_bytes
                .inc_by(object.bytes().len() as u64);
            node.write_objects(vec![object]).await?;
        }
    }
    result
}

/// Tries each source once, and moves those that fail to the end of `sources`.
async fn fetch_from_any(node: &Node, sources: &mut [NodeId], digest: Digest) -> Option<Object> {
    for _ in 0..sources.len() {
        match fetch_object(node, sources[0], digest).await {
            Ok(object) => return Some(object),
            Err(error) => tracing::debug!(source = %sources[0], %error, "cannot fetch an object"),
        }
        sources.rotate_left(1);
    }
    None
}
