//! Deleting the objects that no state can need, and checking the others for corruption.

use std::collections::{BTreeMap, BTreeSet};

use tallyhouse_ledger::{SegmentId, State};
use tallyhouse_primitives::{Digest, Level};
use tallyhouse_rpc::RETENTION_MS;
use tallyhouse_storage::Origin;

use crate::node::Node;

/// Queries may name any retained state, and take some time to read its units.
const DELETION_DELAY_MS: u64 = RETENTION_MS + 10_000;
/// The limits on what one scan reads back from the disk.
const SCRUB_BYTES: u64 = 2 << 20;
const SCRUB_OBJECTS: usize = 16;

#[derive(Default)]
pub(super) struct GarbageCollector {
    /// Since when each object has been unneeded without interruption.
    unneeded: BTreeMap<Digest, u64>,
    /// The last object that was scrubbed.
    scrub_cursor: Digest,
}

/// Returns whether a later block could save a chunk that created the object, or whether `state`
/// is too old to tell. A signature on such a chunk may exist even if this node has forgotten it.
fn is_undecided(state: &State, origin: &Origin) -> bool {
    match state.get_lane(origin.table, origin.lane) {
        Ok(lane) => origin.epoch >= lane.epoch && origin.end_row > lane.row_count,
        Err(_) => !state.is_table_dropped(origin.table),
    }
}

/// Returns the saved objects of `segment` that this node keeps, or `None` to keep all it has.
fn list_needed_objects(node: &Node, state: &State, segment: SegmentId) -> Option<BTreeSet<Digest>> {
    if state.can_delete_segment(segment, node.context.node) {
        return Some(BTreeSet::new());
    }
    let units = state.list_segment_units(segment);
    // Without the segment's own object, its blocks cannot be told from garbage.
    let lacks_root = (units.iter()).any(|unit| {
        unit.id.level == Level::Segment && node.store.get_summary(unit.content).is_none()
    });
    let is_copy_needed = state.get_holders(segment).is_some_and(|holders| {
        holders.nodes.contains(&node.context.node)
            || holders.nodes.len() < state.genesis().append_quorum()
    });
    if lacks_root && is_copy_needed {
        return None;
    }
    let objects = units
        .iter()
        .flat_map(|unit| node.store.list_descendants(unit.content));
    Some(objects.map(|(digest, _)| digest).collect())
}

impl GarbageCollector {
    pub fn collect_garbage(&mut self, node: &Node, state: &State) {
        let now_ms = node.get_progress_ms();
        let (mut segments, mut unneeded, mut kept) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        let objects = node.store.list_objects();
        let stored_bytes: u64 = objects.iter().map(|(_, summary)| summary.byte_count).sum();
        node.metrics.stored_bytes.set(stored_bytes as i64);
        for (digest, summary) in objects {
            let segment = summary.origin.get_segment(state.genesis().geometry());
            let needed = segments
                .entry(segment)
                .or_insert_with(|| list_needed_objects(node, state, segment));
            if needed
                .as_ref()
                .is_none_or(|needed| needed.contains(&digest))
                || is_undecided(state, &summary.origin)
            {
                kept.push((digest, summary.byte_count));
                continue;
            }
            let since_ms = *self.unneeded.get(&digest).unwrap_or(&now_ms);
            if now_ms < since_ms + DELETION_DELAY_MS {
                unneeded.insert(digest, since_ms);
            } else if let Err(error) = node.store.remove_object(digest) {
                tracing::warn!(%error, "cannot delete an object");
            }
        }
        self.unneeded = unneeded;
        self.scrub_objects(node, kept);
    }

    /// Audits the next few of `objects`, which are in digest order. The store marks a corrupt one
    /// as missing, and the next scan downloads it.
    fn scrub_objects(&mut self, node: &Node, mut objects: Vec<(Digest, u64)>) {
        let start = objects.partition_point(|(digest, _)| *digest <= self.scrub_cursor);
        objects.rotate_left(start);
        let mut scrubbed_bytes = 0;
        for (digest, byte_count) in objects.into_iter().take(SCRUB_OBJECTS) {
            let _ = node.store.audit_object(digest);
            self.scrub_cursor = digest;
            scrubbed_bytes += byte_count;
            if scrubbed_bytes >= SCRUB_BYTES {
                break;
            }
        }
    }
}
