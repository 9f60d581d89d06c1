//! Moving assignments after a change of members, and retiring the members that have none left.
//!
//! A cursor makes passes over every table: first its lanes and coordinators, then its runs. It only
//! edits assignments. The nodes' repair copies the rows, and a former holder is released when the new
//! ones have attested. See `journal/membership-changes.md`.

mod coordinators;
mod loads;
mod runs;

use std::sync::Arc;

use super::Executor;
use crate::state::entry::Rebalancings;
use tallyhouse_ledger_types::{
    MemberStatus, Membership, Rebalancing, SegmentId, StateReader, TableId,
};

/// A block starts no further step once it has visited this many lanes and segments.
const VISITS_PER_BLOCK: usize = 512;
/// No further run moves while one node has the segments of this many runs to copy. So each receiver has
/// its next run before it finishes one, and its own link sets its rate.
const MAX_PENDING_RUNS: u32 = 2;
/// The limit on all segments that are being copied, which each block checks.
const MAX_COPYING_SEGMENTS: usize = 1_024;
/// That limit before format 6, which had none for each node.
const MAX_SERIAL_COPYING_SEGMENTS: usize = 16;
/// Copies stop counting toward these limits if none ends for this long, as when their sources are down.
const COPY_STALL_TIMEOUT_MS: u64 = 600_000;
const PASS_INTERVAL_MS: u64 = 1_000;
/// New rows are placed without regard to disk limits, so passes continue while any node has one.
const DISK_LIMIT_CHECK_INTERVAL_MS: u64 = 60_000;

fn has_node_with(membership: &Membership, predicate: impl Fn(MemberStatus) -> bool) -> bool {
    let nodes = membership.list_all_nodes();
    (nodes.filter_map(|(node, _)| membership.get_status(node))).any(predicate)
}

impl Executor {
    /// Starts a new pass, since the visited assignments may name a member that has just changed.
    pub(super) fn restart_rebalancing(&mut self) {
        let previous = self.state.get_rebalancing().cloned().unwrap_or_default();
        let cursor = Rebalancing {
            copying_segments: previous.copying_segments.clone(),
            progress_at_ms: previous.progress_at_ms,
            ..Rebalancing::default()
        };
        self.state.put::<Rebalancings>((), (), Arc::new(cursor));
    }

    /// Advances the cursor within the limits of one block. It runs after the block's records.
    pub(super) fn continue_rebalancing(&mut self) {
        let stored = self.state.get_rebalancing();
        let Some(stored) = stored.filter(|x| x.resume_at_ms <= self.timestamp_ms) else {
            return;
        };
        let (mut cursor, mut visit_count) = (Rebalancing::clone(stored), 0);
        self.remove_finished_copies(&mut cursor);
        while visit_count < VISITS_PER_BLOCK && !self.is_cursor_paused(&cursor) {
            let next_id = TableId(cursor.pass.next_table_id);
            let Some((&table, _)) = self.state.tables.range(next_id..).next() else {
                return self.finish_pass(cursor);
            };
            visit_count += match cursor.pass.next_run_hash.filter(|_| table == next_id) {
                Some(hash) => self.visit_runs(&mut cursor, table, hash),
                None => {
                    (cursor.pass.next_table_id, cursor.pass.next_run_hash) = (table.0, Some(0));
                    self.visit_coordinators(&mut cursor.pass, table)
                }
            };
        }
        self.state.put::<Rebalancings>((), (), Arc::new(cursor));
    }

    fn remove_finished_copies(&self, cursor: &mut Rebalancing) {
        let previous_count = cursor.copying_segments.len();
        (cursor.copying_segments).retain(|x| self.state.compute_holder_deficit(*x) > 0);
        if cursor.copying_segments.len() < previous_count {
            cursor.progress_at_ms = self.timestamp_ms;
        } else if cursor.progress_at_ms + COPY_STALL_TIMEOUT_MS < self.timestamp_ms {
            cursor.copying_segments.clear();
        }
        cursor.pending_copies.clear();
        for segment in cursor.copying_segments.clone() {
            self.count_pending_copies(cursor, segment);
        }
    }

    /// Counts `segment` for the replicas that its repair turns to first.
    fn count_pending_copies(&self, cursor: &mut Rebalancing, segment: SegmentId) {
        if !self.get_rules().has_parallel_moves {
            return;
        }
        let holders = self.state.get_reported_holders(segment).nodes;
        let replicas = self.state.list_replica_set(segment).unwrap_or_default();
        let receivers = replicas.into_iter().filter(|node| !holders.contains(node));
        for node in receivers.take(self.state.compute_holder_deficit(segment)) {
            *cursor.pending_copies.entry(node).or_default() += 1;
        }
    }

    /// The first pass only counts the loads and replaces expelled nodes, so it never waits.
    fn is_cursor_paused(&self, cursor: &Rebalancing) -> bool {
        let max_segment_count = match self.get_rules().has_parallel_moves {
            true => MAX_COPYING_SEGMENTS,
            false => MAX_SERIAL_COPYING_SEGMENTS,
        };
        let max_pending_count = MAX_PENDING_RUNS * self.genesis.parameters().run_length;
        cursor.loads.is_some()
            && (cursor.resume_at_ms > self.timestamp_ms
                || cursor.copying_segments.len() >= max_segment_count
                || (cursor.pending_copies.values()).any(|count| *count >= max_pending_count))
    }

    fn finish_pass(&mut self, mut cursor: Rebalancing) {
        let mut pass = std::mem::take(&mut cursor.pass);
        pass.pending_count += self.finish_noise_handovers();
        cursor.finished_pass_count += 1;
        let is_first_pass = cursor.loads.replace(pass.loads).is_none();
        let previous_pending_count = cursor.previous_pending_count.replace(pass.pending_count);
        let membership = self.state.membership().clone();
        let has_departures = has_node_with(&membership, MemberStatus::is_departing);
        cursor.is_settled = !has_departures
            && !is_first_pass
            && pass.move_count == 0
            && cursor.copying_segments.is_empty();
        let delay_ms = if has_departures && pass.pending_count == 0 {
            if previous_pending_count == Some(0) {
                self.retire_departing_members();
                PASS_INTERVAL_MS
            } else {
                // Queries at earlier headers still use the departing nodes, which also settle vouchers.
                self.genesis.parameters().max_header_age_ms
            }
        } else if !cursor.is_settled {
            PASS_INTERVAL_MS
        } else if (membership.list_nodes()).any(|(_, node)| node.disk_limit_mib.is_some()) {
            DISK_LIMIT_CHECK_INTERVAL_MS
        } else {
            return self.state.remove::<Rebalancings>(&(), &());
        };
        cursor.resume_at_ms = self.timestamp_ms + delay_ms;
        self.state.put::<Rebalancings>((), (), Arc::new(cursor));
    }

    /// # Soundness
    ///
    /// A whole pass that started after the last change of a status has found no assignment of a
    /// departing node, and `f + 2` active holders of every segment.
    fn retire_departing_members(&mut self) {
        let mut membership = Membership::clone(self.state.membership());
        for cluster in &mut membership.clusters {
            let statuses = cluster.nodes.iter_mut().map(|node| &mut node.status);
            for status in statuses
                .chain([&mut cluster.status])
                .filter(|x| x.is_departing())
            {
                *status = MemberStatus::Retired;
            }
        }
        self.commit_membership(membership);
    }
}
