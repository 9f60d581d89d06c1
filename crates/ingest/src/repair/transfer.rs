//! Serving and downloading objects. A download is checked against the digest in the signed state.

use std::{collections::BTreeSet, io::Write, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream};
use tallyhouse_ledger_types::{SegmentId, TableId, Unit};
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_rpc::{
    ErrorKind, Misbehavior, RpcError,
    messages::ingest::{FetchObject, MAX_FETCH_BYTES},
};
use tallyhouse_runtime::{Consumer, Reservation};
use tallyhouse_storage::{Durability, Object, ObjectMap, Spool};
use tokio::time::Instant;

use crate::node::Node;

const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
/// Holds the header of an object of up to about 100 vectors.
const HEADER_FETCH_BYTES: usize = 16 << 10;
const MIN_LARGE_SECTION_BYTES: usize = 256 << 10;
const SLOW_AUDIT_DURATION: Duration = Duration::from_millis(500);
const MAX_AUDIT_PAUSE: Duration = Duration::from_secs(30);
/// Bounds the time for which a slow peer delays the audits of others.
const AUDIT_LOCK_TIMEOUT: Duration = Duration::from_secs(60);

/// The reason for a download, which sets its urgency and its durability.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    /// A write waits for the open segment.
    Append,
    Repair,
    /// Queries are about to read the units.
    QueryTail,
    QueryHistory,
    /// The units are inputs of a rewrite.
    Rewrite,
}

impl Purpose {
    fn get_durability(self) -> Durability {
        match self {
            Self::Append | Self::Repair => Durability::Synced,
            Self::QueryTail | Self::QueryHistory | Self::Rewrite => Durability::Unsynced,
        }
    }

    /// Returns the time after which the next source is asked as well.
    fn get_hedge_delay(self) -> Duration {
        match self {
            Self::QueryTail => Duration::from_millis(100),
            Self::Append => Duration::from_millis(300),
            Self::Repair | Self::QueryHistory | Self::Rewrite => Duration::from_secs(2),
        }
    }

    fn get_max_concurrent_objects(self) -> usize {
        match self {
            // Repair adapts its number of concurrent segments instead.
            Self::Repair => 1,
            Self::QueryHistory | Self::Rewrite => 2,
            Self::Append | Self::QueryTail => 4,
        }
    }
}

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
    let is_allowed = |peer| {
        state.list_assigned_nodes(segment).contains(&peer)
            || state.is_read_replica(segment, peer)
            || state.is_mutation_candidate(segment, peer)
            || state.is_rewrite_input(segment, peer)
    };
    if !peer.is_some_and(is_allowed) {
        return Err(RpcError::denied(format!(
            "the caller is not assigned to segment {segment}"
        )));
    }
    let store = node.store.clone();
    let read_range = move || store.read_object_range(digest, offset, length.min(MAX_FETCH_BYTES));
    Ok(node.executor.run_blocking(read_range).await.ok())
}

/// Returns up to `length` unverified bytes of an object of `peer`.
async fn fetch_bytes(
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

/// Appends the unverified bytes in `range` of an object of `peer` to `output`, for an audit. It
/// pauses after each slow transfer, which leaves most of the link to downloads and writes.
async fn fetch_range(
    node: &Node,
    peer: NodeId,
    digest: Digest,
    range: Range<usize>,
    output: &mut Vec<u8>,
) -> Result<(), RpcError> {
    for offset in range.clone().step_by(MAX_FETCH_BYTES) {
        let length = (range.end - offset).min(MAX_FETCH_BYTES);
        let start = Instant::now();
        output.extend_from_slice(&fetch_bytes(node, peer, digest, offset, length).await?);
        if length >= MIN_LARGE_SECTION_BYTES && start.elapsed() > SLOW_AUDIT_DURATION {
            tokio::time::sleep(MAX_AUDIT_PAUSE.min(3 * start.elapsed())).await;
        }
    }
    Ok(())
}

/// Fails if `peer` does not answer, or is behind the chain.
pub(super) async fn probe_peer(node: &Node, peer: NodeId) -> Result<(), RpcError> {
    match fetch_bytes(node, peer, Digest::default(), 0, 0).await {
        Err(error) if error.kind == ErrorKind::Unavailable => Err(error),
        _ => Ok(()),
    }
}

/// Asks `peer` for one section of `units` that `seed` selects, and checks it against the signed digest.
pub(super) async fn check_sampled_section(
    node: &Node,
    peer: NodeId,
    units: &[Arc<Unit>],
    seed: [u8; 32],
) -> Result<(), RpcError> {
    let draws = seed.as_chunks().0.iter().cycle();
    let mut draws = draws.map(|bytes| u32::from_le_bytes(*bytes) as usize);
    let mut draw_index = |length: usize| draws.next().unwrap_or_default() % length;
    let mut digest = units[draw_index(units.len())].content;
    loop {
        let mut prefix = fetch_bytes(node, peer, digest, 0, HEADER_FETCH_BYTES).await?;
        if let Some(end) = ObjectMap::read_header_end(&prefix).filter(|end| *end > prefix.len()) {
            prefix = fetch_bytes(node, peer, digest, 0, end.min(MAX_FETCH_BYTES)).await?;
        }
        let map = ObjectMap::parse(digest, &prefix).map_err(RpcError::internal)?;
        let ranges = map.list_section_ranges();
        let index = draw_index(ranges.len() + map.children.len());
        let Some(range) = ranges.get(index) else {
            digest = map.children[index - ranges.len()];
            continue;
        };
        let _guard = match range.len() >= MIN_LARGE_SECTION_BYTES {
            true => tokio::time::timeout(AUDIT_LOCK_TIMEOUT, node.repair.large_audit_lock.lock())
                .await
                .ok(),
            false => None,
        };
        let mut bytes = Vec::new();
        fetch_range(node, peer, digest, range.clone(), &mut bytes).await?;
        return match map.is_section(range, &bytes) {
            true => Ok(()),
            false => Err(RpcError::internal(format!(
                "bytes {range:?} of object {digest:?} are wrong"
            ))),
        };
    }
}

async fn reserve_memory(node: &Node, byte_count: usize) -> Result<Reservation, RpcError> {
    let memory = &node.context.memory;
    // An object above the limit is downloaded alone, since its rows must not be lost.
    let byte_count = (byte_count as u64).min(memory.get_limit(Consumer::Repair));
    Ok(memory.reserve(Consumer::Repair, byte_count).await?)
}

async fn fetch_object(
    node: &Node,
    peer: NodeId,
    digest: Digest,
) -> Result<(Object, Reservation), RpcError> {
    let mut reservation = reserve_memory(node, MAX_FETCH_BYTES).await?;
    let bytes = fetch_bytes(node, peer, digest, 0, MAX_FETCH_BYTES).await?;
    let byte_count = ObjectMap::parse(digest, &bytes)
        .map_err(RpcError::internal)?
        .byte_count;
    let content = if bytes.len() < byte_count {
        drop(reservation);
        reservation = reserve_memory(node, byte_count.min(Spool::MAX_HEAP_BYTES)).await?;
        let mut spool = node.store.create_spool();
        let record_failure = |error: std::io::Error| node.record_write_failure(error.into());
        spool.write_all(&bytes).map_err(record_failure)?;
        for offset in (bytes.len()..byte_count).step_by(MAX_FETCH_BYTES) {
            let length = (byte_count - offset).min(MAX_FETCH_BYTES);
            let part = fetch_bytes(node, peer, digest, offset, length).await?;
            let append_part = move || spool.write_all(&part).map(|()| spool);
            spool = node
                .executor
                .run_blocking(append_part)
                .await
                .map_err(record_failure)?;
        }
        spool.into_content().map_err(RpcError::internal)?
    } else {
        bytes.into()
    };
    let verify = move || Object::verify_content(digest, content);
    let object = node.executor.run_blocking(verify).await;
    Ok((object.map_err(RpcError::internal)?, reservation))
}

/// Returns the holders of `segment` from a random one on, and then the other nodes that may have it.
fn list_sources(node: &Node, segment: SegmentId) -> Vec<NodeId> {
    let state = node.get_state();
    let mut sources = state.list_assigned_nodes(segment);
    if let Some(holders) = state.get_holders(segment) {
        sources[..holders.nodes.len()].rotate_left(node.draw_index(holders.nodes.len()));
        // A node that was reported lost may be back, with the only copy.
        sources.extend(&holders.lost);
    }
    sources.retain(|source| *source != node.context.node);
    sources
}

async fn download_object(
    node: &Node,
    segment: SegmentId,
    digest: Digest,
    purpose: Purpose,
) -> Result<(), RpcError> {
    node.check_writable()?;
    // An unsynced copy only has to be written again.
    if node.store.get_summary(digest).is_some() {
        let store = node.store.clone();
        let read_object =
            move || Object::verify_bytes(digest, store.read_object_range(digest, 0, usize::MAX)?);
        if let Ok(object) = node.executor.run_blocking(read_object).await {
            return node
                .write_objects(vec![object], purpose.get_durability())
                .await;
        }
    }
    // A refusal may come from a lagging source, so it must not end the search.
    let fetch = async |source| {
        match fetch_object(node, source, digest).await {
            // The source is not at fault, and another would not help.
            Err(error) if node.check_writable().is_err() => Ok(Err(RpcError::unavailable(error))),
            result => result.map(Ok).map_err(RpcError::unavailable),
        }
    };
    let sources = list_sources(node, segment);
    let result = node
        .repair
        .sources
        .call_hedged(sources, purpose.get_hedge_delay(), fetch)
        .await;
    let (object, _reservation) = result.map_err(|errors| {
        let cause = errors
            .first()
            .map_or("it has no other holder", |error| &error.message);
        RpcError::unavailable(format!(
            "no node serves object {digest:?} of segment {segment}: {cause}"
        ))
    })??;
    node.metrics
        .downloaded_bytes
        .inc_by(object.bytes().len() as u64);
    node.write_objects(vec![object], purpose.get_durability())
        .await
}

/// Returns whether a write or a query waits for the download, or `segment` has lost half its copies.
fn is_urgent(node: &Node, segment: SegmentId, purpose: Purpose) -> bool {
    match purpose {
        Purpose::Append | Purpose::QueryTail => true,
        Purpose::QueryHistory | Purpose::Rewrite => false,
        Purpose::Repair => {
            let holders = node.get_state().get_reported_holders(segment);
            2 * holders.nodes.len() <= node.context.chain.get_membership().append_quorum()
        }
    }
}

/// Downloads and stores every missing or corrupt object of `units`, which are in one segment.
/// Returns the number of those objects.
pub(crate) async fn download_units(
    node: &Node,
    table: TableId,
    units: &[Arc<Unit>],
    purpose: Purpose,
) -> Result<usize, RpcError> {
    let (mut attempted, mut result) = (BTreeSet::new(), Ok(()));
    // Each iteration finds the children of the objects that the previous one stored. Other objects
    // may still be available when one is not.
    loop {
        let list_missing = |unit: &Arc<Unit>| {
            node.store
                .list_missing_objects(unit.content, purpose.get_durability())
        };
        let mut digests = Vec::from_iter(units.iter().flat_map(list_missing));
        digests.retain(|digest| attempted.insert(*digest));
        if digests.is_empty() {
            return result.map(|()| attempted.len());
        }
        let segment = units[0]
            .id
            .get_segment(node.context.genesis.geometry(), table);
        let downloads = digests.into_iter().map(|digest| async move {
            let start = Instant::now();
            download_object(node, segment, digest, purpose).await?;
            let pause = (node.repair.pacer).compute_pause(start.elapsed(), node.get_progress_ms());
            if pause >= Duration::from_millis(1) && !is_urgent(node, segment, purpose) {
                tokio::time::sleep(pause).await;
            }
            Ok(())
        });
        let mut results = stream::iter(Vec::from_iter(downloads))
            .buffer_unordered(purpose.get_max_concurrent_objects());
        while let Some(next) = results.next().await {
            result = result.and(next);
        }
    }
}
