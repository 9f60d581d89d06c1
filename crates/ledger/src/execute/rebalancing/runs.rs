//! Reassigning the segments of a table. Those of one run move together, so that one node can still
//! prove and index the whole run.

use std::collections::{BTreeMap, BTreeSet};

use tallyhouse_primitives::{Digest, NodeId};

use super::{
    VISITS_PER_BLOCK,
    loads::{Loads, RunCopies},
};
use crate::{execute::Executor, state::entry::Holders};
use tallyhouse_ledger_types::{Rebalancing, SegmentHolders, SegmentId, TableId};

/// Before format 6, the rate at which the whole network started to copy rows that it had not lost: 64 MiB/s.
const MOVED_BYTES_PER_MS: u64 = (64 << 20) / 1_000;
/// The estimated size of one row of one vector on a holder's disk.
const STORED_BYTES_PER_VALUE: u64 = 2;

/// The nodes of a full segment.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Assignment {
    /// The replicas that hold the segment, followed by those that its repair turns to first.
    holders: Vec<NodeId>,
    other_replicas: Vec<NodeId>,
}

#[derive(Default)]
struct SegmentGroup {
    segments: Vec<SegmentId>,
    lost: Vec<NodeId>,
    byte_count: u64,
}

impl Assignment {
    fn new(
        mut replicas: Vec<NodeId>,
        is_holder: impl Fn(&NodeId) -> bool,
        append_quorum: usize,
    ) -> Self {
        replicas.sort_by_key(|node| !is_holder(node));
        let holder_count = replicas.partition_point(is_holder);
        Self {
            other_replicas: replicas.split_off(holder_count.max(append_quorum).min(replicas.len())),
            holders: replicas,
        }
    }

    fn list_replicas(&self) -> impl Iterator<Item = NodeId> {
        self.holders.iter().chain(&self.other_replicas).copied()
    }
}

fn add_load(loads: &mut BTreeMap<NodeId, u64>, nodes: &[NodeId], byte_count: i64) {
    for node in nodes {
        let load = loads.entry(*node).or_default();
        *load = load.saturating_add_signed(byte_count);
    }
}

impl Executor {
    /// Visits the runs of `table` from `first_hash` on, until the cursor pauses or a block's limit is
    /// reached. Returns the number of their segments.
    ///
    /// The order of the hashes gives a new member runs of all ages.
    pub(super) fn visit_runs(
        &mut self,
        cursor: &mut Rebalancing,
        table: TableId,
        first_hash: u64,
    ) -> usize {
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        for (segment, holders) in self.state.list_segments(table) {
            let key = self.compute_run_key(segment, holders.number);
            by_key.entry(key).or_default().push(segment);
        }
        let mut runs = BTreeMap::<_, Vec<_>>::new();
        for (key, segments) in by_key {
            let digest = Digest::hash_value("tallyhouse/run-order/v1", &key);
            let hash = u64::from_le_bytes(std::array::from_fn(|index| digest.0[index]));
            runs.entry(hash).or_default().extend(segments);
        }
        let mut visit_count = 0;
        for (hash, segments) in runs.range(first_hash..) {
            if visit_count >= VISITS_PER_BLOCK || self.is_cursor_paused(cursor) {
                cursor.pass.next_run_hash = Some(*hash);
                return visit_count;
            }
            visit_count += segments.len();
            for (assignment, group) in self.inspect_segments(cursor, segments) {
                let holders = self.reassign_group(cursor, assignment, &group);
                add_load(&mut cursor.pass.loads, &holders, group.byte_count as i64);
            }
        }
        (cursor.pass.next_table_id, cursor.pass.next_run_hash) = (table.0 + 1, None);
        visit_count
    }

    /// Counts the pending ones of `segments`, and groups the full ones by their nodes.
    fn inspect_segments(
        &mut self,
        cursor: &mut Rebalancing,
        segments: &[SegmentId],
    ) -> BTreeMap<Assignment, SegmentGroup> {
        let (membership, geometry) = (self.state.membership().clone(), self.genesis.geometry());
        let mut groups = BTreeMap::<_, SegmentGroup>::new();
        for &segment in segments {
            let (Ok(lane), Ok(content)) = (
                self.state.get_lane(segment.table, segment.lane),
                self.state.get_content(segment.table),
            ) else {
                continue;
            };
            let units = self.state.list_segment_units(segment);
            let row_count: u64 = units.iter().map(|unit| u64::from(unit.row_count)).sum();
            let byte_count = row_count * u64::from(content.vector_count) * STORED_BYTES_PER_VALUE;
            let mut stored = self.state.get_reported_holders(segment);
            let replicas = stored.select_replica_set(&self.genesis, &lane, segment, self.version);
            if stored.nodes.len() < membership.append_quorum()
                || !(stored.nodes.iter().chain(&replicas)).all(|x| membership.is_active(*x))
            {
                cursor.pass.pending_count += 1;
                let holder_count = stored.nodes.len();
                self.release_holders(&mut stored, &lane, segment);
                if stored.nodes.len() < holder_count {
                    self.store_holders(segment, stored.clone());
                }
            }
            // A lost node stays only as long as the replicas before it are too few.
            let is_holder = |node: &NodeId| {
                stored.nodes.contains(node)
                    && !(self.get_rules().has_complete_moves && stored.lost.contains(node))
            };
            let assignment = Assignment::new(replicas, is_holder, membership.append_quorum());
            // An open segment follows the candidates of its lane.
            if segment == lane.get_open_segment(geometry) {
                add_load(
                    &mut cursor.pass.loads,
                    &assignment.holders,
                    byte_count as i64,
                );
                continue;
            }
            let group = groups.entry(assignment).or_default();
            group.segments.push(segment);
            group.lost.extend(stored.lost);
            group.byte_count += byte_count;
        }
        groups
    }

    fn store_holders(&mut self, segment: SegmentId, holders: SegmentHolders) {
        (self.state).put::<Holders>(segment.table, (segment.lane, segment.index), holders);
    }

    /// Returns the holders that `group` should have, or `None` if its replicas stay as they are.
    fn choose_holders(
        &self,
        cursor: &Rebalancing,
        assignment: &Assignment,
        group: &SegmentGroup,
    ) -> Option<Vec<NodeId>> {
        let membership = self.state.membership();
        let is_urgent = !assignment
            .list_replicas()
            .all(|x| membership.is_authorized(x));
        let counted_bytes = (cursor.loads.as_ref()).or(is_urgent.then_some(&cursor.pass.loads))?;
        let (loads, mut holders) = (
            Loads::new(&self.state, counted_bytes),
            assignment.holders.clone(),
        );
        let run = RunCopies {
            holders: &assignment.holders,
            lost: &group.lost,
            byte_count: group.byte_count,
        };
        if assignment.list_replicas().all(|x| membership.is_active(x)) {
            // A pass moves one copy of each run. A node that attests nothing would attract moves forever.
            let evens_loads = cursor.finished_pass_count <= 2 * membership.append_quorum() as u64;
            let (source, target) = loads.choose_move(&run, evens_loads)?;
            *holders.iter_mut().find(|node| **node == source)? = target;
            return Some(holders);
        }
        for (index, &source) in assignment.holders.iter().enumerate() {
            let run = RunCopies {
                holders: &holders,
                ..run
            };
            if !membership.is_active(source)
                && let Some(target) = loads.choose_target(&run, source)
            {
                // A drain waits for room. The copy of an expelled node is replaced at any cost.
                if !is_urgent && !loads.has_room(target, group.byte_count) {
                    return None;
                }
                holders[index] = target;
            }
        }
        Some(holders)
    }

    /// Stores the new replicas of `group`, if it needs any, and returns its holders.
    fn reassign_group(
        &mut self,
        cursor: &mut Rebalancing,
        assignment: Assignment,
        group: &SegmentGroup,
    ) -> Vec<NodeId> {
        let Some(holders) = self.choose_holders(cursor, &assignment, group) else {
            return assignment.holders;
        };
        let mut preferred = [holders.as_slice(), &assignment.other_replicas].concat();
        preferred.retain(|node| self.state.membership().is_active(*node));
        // A former holder that stayed a replica would keep its copy.
        let mut avoided = BTreeSet::from_iter(assignment.holders.iter().copied());
        avoided.retain(|node| !holders.contains(node));
        let (copy_count, sources) = (avoided.len() as u64, avoided.clone());
        avoided.extend((self.state.get_liveness().iter()).flat_map(|x| &x.inactive_nodes));
        for &segment in &group.segments {
            let mut stored = self.state.get_reported_holders(segment);
            let choose_replicas = |stored: &SegmentHolders| {
                let planned = SegmentHolders {
                    nodes: holders.clone(),
                    ..stored.clone()
                };
                planned.choose_replicas(
                    self.state.placement(),
                    segment,
                    &preferred,
                    &avoided,
                    self.version,
                )
            };
            if self.get_rules().has_complete_moves {
                (stored.lost).retain(|x| !holders.contains(x) || assignment.holders.contains(x));
                // A source that must stay a replica is ranked last, so that its copy no longer counts.
                for source in choose_replicas(&stored)
                    .into_iter()
                    .filter(|x| sources.contains(x))
                {
                    stored.lost.retain(|node| *node != source);
                    stored.lost.push(source);
                }
            }
            stored.replicas = choose_replicas(&stored);
            self.store_holders(segment, stored);
        }
        cursor.pass.move_count += 1;
        if let Some(loads) = cursor.loads.as_mut().filter(|_| copy_count > 0) {
            add_load(loads, &holders, group.byte_count as i64);
            add_load(loads, &assignment.holders, -(group.byte_count as i64));
            cursor.copying_segments.extend(&group.segments);
            cursor.progress_at_ms = self.timestamp_ms;
            (group.segments.iter()).for_each(|x| self.count_pending_copies(cursor, *x));
            if !self.get_rules().has_parallel_moves {
                cursor.resume_at_ms = cursor.resume_at_ms.max(self.timestamp_ms)
                    + copy_count * group.byte_count / MOVED_BYTES_PER_MS;
            }
        }
        holders
    }
}
