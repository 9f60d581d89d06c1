//! Keeping `f + 2` intact copies of every segment on its replica set.

mod audit;
mod garbage;
mod transfer;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

pub(crate) use audit::audit_peers;
use parking_lot::Mutex;
use tallyhouse_ledger::{
    HolderAttestation, Lane, LaneId, Record, SegmentHolders, SegmentId, State, StateReader,
    TableId, Unit,
};
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::Misbehavior;
pub(crate) use transfer::{download_units, handle_fetch};

use self::garbage::GarbageCollector;
use crate::node::Node;

const MIN_SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// Keeps the CPU share of scanning the state constant as it grows.
const SCAN_INTERVAL_PER_SEGMENT: Duration = Duration::from_micros(500);
const MAX_CONCURRENT_DOWNLOADS: usize = 2;
/// One more replica starts to download after each such interval in which a deficit persists.
const ESCALATION_INTERVAL_MS: u64 = 10_000;
/// How long a migration waits for a new holder to derive the segment's views.
const MAX_VIEW_WAIT_MS: u64 = 20_000;
/// Shorter than the garbage collector's delay, so that a replayed attestation cannot name a
/// deleted copy.
const ATTESTATION_LIFETIME_BLOCKS: u64 = 50;

/// A segment of which this node is a holder, a replica, a former holder or a witness.
struct Assignment {
    segment: SegmentId,
    holders: SegmentHolders,
    replica_set: Vec<NodeId>,
    units: Vec<Arc<Unit>>,
    is_open: bool,
    /// The number of further holders that the replica set needs.
    deficit: usize,
}

impl Assignment {
    /// Returns whether `node` may fetch the segment's objects.
    fn is_assigned(&self, node: NodeId) -> bool {
        self.holders.nodes.contains(&node) || self.replica_set.contains(&node)
    }

    /// Returns whether an unexpired loss report names `node`.
    fn is_reported(&self, node: NodeId) -> bool {
        self.holders
            .reports
            .iter()
            .any(|report| report.subject == node)
    }
}

/// Returns the lanes that a record has named, and the first stream lane even if none has, because
/// its candidates coordinate the table's queries.
fn list_audited_lanes(state: &State, table: TableId) -> Vec<Lane> {
    let mut lanes = state.list_lanes(table);
    if lanes.iter().all(|lane| lane.id != LaneId::Stream(0)) {
        lanes.extend(state.get_lane(table, LaneId::Stream(0)));
    }
    lanes
}

/// Returns the assignments of `node`, and the time to wait before the next scan.
fn list_assignments(state: &State, node: NodeId) -> (Vec<Assignment>, Duration) {
    let geometry = state.genesis().geometry();
    let (mut assignments, mut segment_count) = (Vec::new(), 0);
    for lane in state
        .list_table_ids()
        .flat_map(|table| list_audited_lanes(state, table))
    {
        let open = lane.get_open_segment(geometry);
        // A bulk lane that was filled without incident needs no candidates until it is reused.
        let is_finished = matches!(lane.id, LaneId::Bulk(_))
            && lane.count_segment_rows(geometry, open.index) == 0
            && (lane.epoch, lane.complaints.len()) == (0, 0);
        for index in 0..open.index + u64::from(!is_finished) {
            segment_count += 1;
            let segment = SegmentId { index, ..open };
            let mut holders = state.get_reported_holders(segment);
            holders
                .reports
                .retain(|report| report.expires_at_height >= state.header().height);
            let replica_set = state.list_replica_set(segment).unwrap_or_default();
            // If too few replicas survive to reach `f + 1` reports, the other clusters add theirs.
            let is_witness = !holders.reports.is_empty()
                && state.genesis().list_repair_order(segment).contains(&node);
            let is_listed = [&replica_set, &holders.nodes, &holders.lost]
                .iter()
                .any(|nodes| nodes.contains(&node));
            if !is_listed && !is_witness {
                continue;
            }
            let units = state.list_segment_units(segment);
            let required_count = if units.is_empty() {
                0
            } else {
                state.genesis().append_quorum()
            };
            let holder_count = holders
                .nodes
                .iter()
                .filter(|node| replica_set.contains(node))
                .count();
            assignments.push(Assignment {
                segment,
                holders,
                replica_set,
                units,
                is_open: index == open.index,
                deficit: required_count.saturating_sub(holder_count),
            });
        }
    }
    (
        assignments,
        MIN_SCAN_INTERVAL + SCAN_INTERVAL_PER_SEGMENT * segment_count,
    )
}

/// Replaces this node's missing objects, fills deficits, attests copies and deletes garbage.
pub(crate) async fn maintain_copies(node: Arc<Node>) {
    let mut maintainer = Maintainer {
        node: node.clone(),
        deficits: BTreeMap::new(),
        downloads: Arc::default(),
        collector: GarbageCollector::default(),
    };
    loop {
        let scan = move || (maintainer.scan_segments(), maintainer);
        let interval;
        (interval, maintainer) = node.executor.run_blocking(scan).await;
        tokio::time::sleep(interval).await;
    }
}

/// Attests and deletes in one task, so that it never deletes a copy while attesting it.
struct Maintainer {
    node: Arc<Node>,
    /// Since when each segment has lacked holders.
    deficits: BTreeMap<SegmentId, u64>,
    downloads: Arc<Mutex<BTreeSet<SegmentId>>>,
    collector: GarbageCollector,
}

impl Maintainer {
    fn scan_segments(&mut self) -> Duration {
        let node = self.node.clone();
        let Ok(latest) = node.context.chain.get_fresh() else {
            return MIN_SCAN_INTERVAL;
        };
        let (mut assignments, interval) = list_assignments(&latest.state, node.context.node);
        let now_ms = node.get_progress_ms();
        let lacking = assignments
            .iter()
            .filter(|assignment| assignment.deficit > 0);
        self.deficits = lacking
            .map(|Assignment { segment, .. }| {
                (*segment, *self.deficits.get(segment).unwrap_or(&now_ms))
            })
            .collect();
        // Segments with the fewest holders come first. The rotation keeps unavailable ones from
        // occupying the download slots.
        let rotation = node.draw_index(assignments.len() + 1);
        assignments.rotate_left(rotation);
        assignments.sort_by_key(|assignment| assignment.holders.nodes.len());
        let incomplete = assignments
            .iter()
            .filter(|assignment| !self.maintain_segment(&latest.state, assignment));
        node.metrics
            .incomplete_segments
            .set(incomplete.count() as i64);
        self.collector.collect_garbage(&node, &latest.state);
        interval
    }

    /// Returns whether the segment needs no repair.
    fn maintain_segment(&self, state: &State, assignment: &Assignment) -> bool {
        let Assignment {
            segment,
            holders,
            replica_set,
            units,
            deficit,
            ..
        } = assignment;
        let (node, id) = (&self.node, self.node.context.node);
        let is_complete = units.iter().all(|unit| node.store.has_unit(unit.content));
        let is_holder = holders.nodes.contains(&id);
        let since_ms = self.deficits.get(segment);
        let overdue_ms = since_ms.map_or(0, |since_ms| node.get_progress_ms() - since_ms);
        // Queries follow the holders, and would scan raw rows here. No copy is missing meanwhile.
        let is_awaiting_views = || {
            holders.nodes.len() >= state.genesis().append_quorum()
                && !assignment.is_open
                && overdue_ms < MAX_VIEW_WAIT_MS
                && !state.list_views(segment.table).is_empty()
                && !(units.iter()).all(|unit| node.store.are_views_derived(unit.content))
        };
        if !is_complete {
            let downloader_count = deficit + (overdue_ms / ESCALATION_INTERVAL_MS) as usize;
            let others = replica_set
                .iter()
                .filter(|replica| !holders.nodes.contains(replica));
            if is_holder || others.take(downloader_count).any(|replica| *replica == id) {
                self.start_download(assignment);
            }
        } else if !is_holder
            // The signers of the next chunk replace the holders of an open segment anyway.
            && (*deficit > 0 || !assignment.is_open && replica_set.contains(&id))
            && (replica_set.contains(&id) || holders.lost.contains(&id))
            && !state.can_delete_segment(*segment, id)
            && !is_awaiting_views()
            && units.iter().all(|unit| node.store.audit_unit(unit.content).is_ok())
        {
            let attestation = HolderAttestation {
                segment: *segment,
                row_count: units.iter().map(|unit| u64::from(unit.row_count)).sum(),
                expires_at_height: state.header().height + ATTESTATION_LIFETIME_BLOCKS,
            };
            node.submit_vote(Record::HolderAttestation, attestation);
        }
        *deficit == 0 && (is_complete || !is_holder)
    }

    fn start_download(&self, assignment: &Assignment) {
        let (segment, units) = (assignment.segment, assignment.units.clone());
        let mut downloads = self.downloads.lock();
        if self.node.is_misbehaving(Misbehavior::DropData)
            || self.node.check_writable().is_err()
            || downloads.len() >= MAX_CONCURRENT_DOWNLOADS
            || !downloads.insert(segment)
        {
            return;
        }
        let (node, downloads) = (self.node.clone(), self.downloads.clone());
        self.node.spawn_task(async move {
            match download_units(&node, segment.table, &units).await {
                Ok(()) => {
                    tracing::info!(node = %node.context.node, %segment, "downloaded a segment")
                }
                Err(error) => {
                    tracing::warn!(node = %node.context.node, %error, "cannot repair a segment")
                }
            }
            downloads.lock().remove(&segment);
        });
    }
}
