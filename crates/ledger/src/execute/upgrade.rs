//! The agreement on when a format version starts, and the migration of the state to it.

use std::sync::Arc;

use tallyhouse_primitives::{LedgerRules, NodeId};

use super::Executor;
use crate::{
    State,
    state::entry::{
        DroppedTables, MetadataRecounts, NodeVersions, Replications, Revenues, Upgrades,
    },
};
use tallyhouse_ledger_types::{
    ChunkHeader, Membership, QuotaKind, Rejection, Replication, StateReader, Unit, VersionReport,
    internal::check_limit,
};

/// The delay of an upgrade that every node supports: about 10 seconds.
const UNANIMOUS_DELAY_BLOCKS: u64 = 50;
/// The time that the remaining nodes get once `n - f` validators support an upgrade: about 7 days.
const GRACE_PERIOD_BLOCKS: u64 = 3_024_000;
/// A chunk of format 1 expires this long after the height at which it was proposed.
const FORMAT_1_CHUNK_LIFETIME_BLOCKS: u64 = 600;

impl State {
    /// Returns the newest format that `node` is known to support.
    pub fn get_node_version(&self, node: NodeId) -> u16 {
        let reported = self.get::<NodeVersions>(&(), &node);
        reported.map_or(0, |x| x.version).max(self.header.version)
    }

    fn iter_outdated_nodes(&self, version: u16) -> impl Iterator<Item = NodeId> {
        let nodes = self.membership().list_nodes().map(|(node, _)| node);
        nodes.filter(move |node| self.get_node_version(*node) < version)
    }

    /// Returns whether all but `f` validators support `version`.
    fn has_quorum_for_version(&self, version: u16) -> bool {
        let outdated = self.iter_outdated_nodes(version).filter(|x| x.index == 0);
        outdated.count() <= self.membership().max_faulty_clusters()
    }

    /// Returns whether the proposer of the next block decides if that starts the next format.
    ///
    /// Format 1 has no version reports, so all of its nodes restart together. Later,
    /// upgraded nodes serve no user until the migration, so a quorum of them waits for no other.
    /// The earlier format stays valid, since a quorum of older releases can still finalize it.
    fn can_migrate_unscheduled(&self) -> bool {
        let version = LedgerRules::find_first_version(|rules| rules.has_unscheduled_start);
        !self.get_rules().has_version_reports
            || self.header.version < version && self.has_quorum_for_version(version)
    }

    /// Returns the format of the next block, whose proposer has chosen `proposed_version`.
    pub(super) fn resolve_next_version(&self, proposed_version: u16) -> u16 {
        let (version, height) = (self.header.version, self.header.height + 1);
        let is_due = (self.get_upgrade_height(version + 1)).is_some_and(|first| first <= height);
        version + u16::from(is_due || proposed_version > version && self.can_migrate_unscheduled())
    }

    /// Returns the format version of the block that a validator proposes on this state.
    pub(super) fn choose_next_version(&self) -> u16 {
        self.resolve_next_version(self.genesis.supported_version())
    }
}

impl Executor {
    /// Returns `rejection` as release 0.1.0 worded it, if this block has format 1. Its state root
    /// covers the text.
    pub(super) fn restore_signed_text(&self, rejection: Rejection) -> Rejection {
        match rejection {
            Rejection::PolicyViolation(text) if !self.get_rules().has_unsigned_rejection_texts => {
                Rejection::PolicyViolation(text.replacen(
                    " or on the NULLs of several columns",
                    "",
                    1,
                ))
            }
            Rejection::LimitExceeded {
                name,
                actual,
                limit,
            } if !self.get_rules().has_unsigned_rejection_texts => {
                let name = name.replacen(
                    &format!(" ({})", QuotaKind::MetadataBytes.get_remedy()),
                    "",
                    1,
                );
                Rejection::LimitExceeded {
                    name,
                    actual,
                    limit,
                }
            }
            other => other,
        }
    }

    pub(super) fn apply_version_report(
        &mut self,
        node: NodeId,
        report: VersionReport,
    ) -> Result<(), Rejection> {
        check_limit("the report's height", report.height, self.height)?;
        let stored = self.state.get::<NodeVersions>(&(), &node);
        let is_repeated = stored.is_some_and(|x| x.version == report.version);
        if stored.is_some_and(|x| x.height >= report.height)
            || is_repeated && !self.state.is_heartbeat_due(node, report.height)
        {
            return Err(Rejection::NoEffect);
        }
        self.state.put::<NodeVersions>((), node, report);
        self.activate_node(node, report);
        if !is_repeated {
            self.schedule_upgrade();
        }
        Ok(())
    }

    /// Sets, moves or cancels the height at which the next format starts.
    fn schedule_upgrade(&mut self) {
        let (height, version) = (self.height, self.version + 1);
        if !self.state.has_quorum_for_version(version) {
            return self.state.remove::<Upgrades>(&(), &version);
        }
        let is_unanimous = self.state.iter_outdated_nodes(version).next().is_none();
        self.state.update::<Upgrades>((), version, |upgrade| {
            upgrade.first_height =
                *(upgrade.deadline_height).get_or_insert(height + GRACE_PERIOD_BLOCKS);
            if is_unanimous {
                upgrade.first_height = upgrade.first_height.min(height + UNANIMOUS_DELAY_BLOCKS);
            }
        });
    }

    /// Runs before the records of the first block of `self.version`. Every table gets a new
    /// version, whose head names the new format.
    pub(super) fn migrate_state(&mut self) {
        let height = self.height;
        (self.state).update::<Upgrades>((), self.version, |x| x.first_height = height);
        let (old, new) = (self.state.get_rules(), self.get_rules());
        let is_added = |get_flag: fn(LedgerRules) -> bool| get_flag(new) && !get_flag(old);
        if is_added(|rules| rules.has_stored_membership) {
            let mut membership = Membership::clone(self.state.membership());
            membership.version += 1;
            self.state.set_membership(membership, new);
        }
        for (table, mut content) in self.state.tables.clone() {
            if is_added(|rules| rules.has_read_replicas) {
                // Copies would show rows to more operators before the owner could object.
                let replication = Replication {
                    max_read_replicas: 0,
                    replicated_segments: 0,
                    automatic_views_percent: 0,
                };
                self.state.put::<Replications>((), table, replication);
            }
            if is_added(|rules| rules.has_default_indexes) {
                self.create_default_indexes(table, false);
                // The definitions stay, and holders attest the views again in their new layout.
                for unit in content
                    .units
                    .clone()
                    .values()
                    .filter(|x| !x.views.is_empty())
                {
                    content.insert_unit(Arc::new(Unit {
                        views: Vec::new(),
                        ..Unit::clone(unit)
                    }));
                }
            }
            if is_added(|rules| rules.has_memory_limits) {
                self.state.put::<MetadataRecounts>((), table, ());
            }
            self.state.tables.insert(table, content);
            if is_added(|rules| rules.has_row_keys) {
                self.upgrade_noise_inputs(table);
            }
            if is_added(|rules| rules.has_persistent_consent) {
                // The state does not say whether a longer retention or later rows followed a consent.
                self.clear_consents(table, None);
            }
            if is_added(|rules| rules.has_load_records) {
                self.summarize_unrecorded_loads(table);
            }
            if is_added(|rules| rules.has_rewrites) {
                self.schedule_earlier_erasures(table);
            }
            self.changed_tables.insert(table);
        }
        if is_added(|rules| rules.has_dropped_table_lists) {
            for (table, revenue) in self.state.list::<Revenues>(&()) {
                if self.state.is_table_dropped(table) {
                    self.state.put::<DroppedTables>(revenue.owner, table, ());
                }
            }
        }
        if is_added(|rules| rules.has_record_pruning) {
            self.index_all_buyers();
        }
        self.schedule_upgrade();
    }

    /// Rejects a chunk that was proposed in format 1 and withheld. A resumed load may have sent its
    /// rows again, in another lane.
    pub(super) fn check_chunk_format(&self, chunk: &ChunkHeader) -> Result<(), Rejection> {
        let version = LedgerRules::find_first_version(|rules| rules.has_lane_reservations);
        match self.state.get_upgrade_height(version) {
            Some(height) if chunk.expires_at_height < height + FORMAT_1_CHUNK_LIFETIME_BLOCKS => {
                Err(Rejection::InvalidInput(format!(
                    "the chunk was proposed before the upgrade at height {height}"
                )))
            }
            _ => Ok(()),
        }
    }
}
