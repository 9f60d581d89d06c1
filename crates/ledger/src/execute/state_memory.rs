//! The limit on the memory of the whole state, of which every node has a copy.
//!
//! The sizes are constants because all nodes must agree. Certified rows and payments from an escrow
//! are never refused here. The limits on tables and payments count only what locks credits and can
//! be released, so keys without credits cannot fill them. Those keys have their own limit.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use tallyhouse_primitives::{Identity, NodeId};

use super::{Executor, MAX_TABLE_DELETIONS};
use crate::{
    State,
    state::entry::{Accounts, Entry, Grants, NodeVersions, TableDefinitions, ValueReservations},
};
use tallyhouse_ledger_types::{
    Account, DictionaryUsage, Grant, GrantUpdate, Grantee, MAX_TRANSACTION_VALUES, Operation,
    Privilege, Quota, QuotaKind, Rejection, StateReader, TableId, internal::check_limit,
};

/// The bounds on the share of the memory budget up to which tables may grow.
const MIN_CATALOG_PERCENT: u64 = 30;
const MAX_CATALOG_PERCENT: u64 = 70;
/// What tables above their minimum share leave for blocks, messages and proofs.
const WORKING_MEMORY_BYTES: u64 = 1 << 30;
/// The further share for a write whose reservation was accepted. Its rows and fingerprints, and
/// concurrent writes, grow the tables while it registers its values.
const RESERVED_WRITE_PERCENT: u64 = 5;
/// The further share for a key's own terms under a `PUBLIC` grant, which may be there to restrict it.
const OVERRIDE_GRANT_PERCENT: u64 = RESERVED_WRITE_PERCENT + 1;
/// The bounds on the share of accounts and escrows that hold credits.
const MIN_PAYMENT_PERCENT: u64 = 10;
const MAX_PAYMENT_PERCENT: u64 = 40;
/// The share up to which accounts without credits keep their cumulative totals.
const EMPTY_ACCOUNT_PERCENT: u64 = 10;
/// The share of keys' records and deleted tables up to which the latter keep theirs.
const RECORD_PERCENT: u64 = 10;
/// Its namespace, its revenue, and its entry in the namespace's list.
const DELETED_TABLE_ENTRIES: u64 = 3;
/// The share of entries without credits up to which a PUBLIC grant lets a key add more, if that key
/// has no credits or has some.
const UNFUNDED_KEY_PERCENT: u64 = 20;
const FUNDED_KEY_PERCENT: u64 = 30;
/// A leaf and a branch of the state tree.
const ENTRY_BYTES: usize = 768;
const COLUMN_BYTES: usize = 192;
const LISTED_VALUE_BYTES: usize = 96;
/// The layout of a vector, which only a table with rows needs.
const VECTOR_LAYOUT_BYTES: usize = 96;
/// A commitment, and its digests in a leaf and a branch of the manifest.
const UNIT_VECTOR_BYTES: usize = 128;
/// The part of that which a numbered segment saves, since its leaf caches no digest.
const LEAF_VECTOR_BYTES: usize = 32;
/// Includes the entries of its holders and its lane.
const UNIT_BYTES: usize = 3_072;
/// The copy in its view's list.
const GENERATION_BYTES: usize = 192;
const FINISHED_LOAD_BYTES: u64 = 20;
const LOAD_ORIGIN_BYTES: u64 = 28;
const DICTIONARY_BYTES: usize = 4_096;
/// What a dictionary value takes besides its encoded size.
const VALUE_BYTES: usize = 64;
/// The first values of a dictionary are also in a hash table.
const INDEXED_VALUE_BYTES: usize = 128;

/// Excludes the encoded size of the values.
fn estimate_dictionary_bytes(length: usize) -> usize {
    length.min(1) * DICTIONARY_BYTES
        + length * VALUE_BYTES
        + length.min(MAX_TRANSACTION_VALUES) * INDEXED_VALUE_BYTES
}

#[derive(Clone, Copy)]
pub(crate) enum EntryCategory {
    /// Deleted with its table.
    Catalog,
    /// An account or an escrow that holds credits.
    Payment,
    EmptyAccount,
    /// A record of one key's writes or purchases, which locks no credits.
    Activity,
    DeletedTable,
}

pub(super) fn is_account_empty(account: &Account) -> bool {
    account.balance + account.deposited + account.escrowed == 0 && account.table_count == 0
}

/// Lanes and holders count through their units instead, since one faulty node can add empty ones.
/// An empty lane counts if a new table or a reservation has placed it.
pub(crate) fn classify_entry(entry: &Entry) -> Option<EntryCategory> {
    match entry {
        Entry::Accounts(.., account) if is_account_empty(account) => {
            Some(EntryCategory::EmptyAccount)
        }
        Entry::Accounts(..) => Some(EntryCategory::Payment),
        Entry::DeletedTables(..) => Some(EntryCategory::DeletedTable),
        Entry::Escrows(.., escrow) if escrow.balance > 0 => Some(EntryCategory::Payment),
        Entry::Escrows(..)
        | Entry::BuyerPurchases(..)
        | Entry::Contributions(..)
        | Entry::Sessions(..)
        | Entry::CohortWriters(..)
        | Entry::FinishedLoads(..)
        | Entry::LoadPages(..)
        | Entry::UnrecordedWriters(..)
        | Entry::Reservations(..) => Some(EntryCategory::Activity),
        Entry::Lanes(.., lane) if lane.membership_version > 0 && lane.row_count == 0 => {
            match lane.id.get_stream_set() {
                Some(_) => Some(EntryCategory::Catalog),
                // A reservation needs no credits, and is checked only against this category's limit.
                None => Some(EntryCategory::Activity),
            }
        }
        Entry::TableNames(..)
        | Entry::RecoverableTables(..)
        | Entry::TablePlacements(..)
        | Entry::ViewNames(..)
        | Entry::TableDefinitions(..)
        | Entry::TableHeads(..)
        | Entry::TableUsages(..)
        | Entry::Views(..)
        | Entry::Grants(..)
        | Entry::DictionaryUsages(..)
        | Entry::Allowances(..)
        | Entry::RunAllocators(..)
        | Entry::Replications(..)
        | Entry::Generations(..)
        | Entry::IndexRuns(..)
        | Entry::ValueFingerprints(..)
        | Entry::ValueReservations(..) => Some(EntryCategory::Catalog),
        Entry::NetworkTotals(..)
        | Entry::Outcomes(..)
        | Entry::Lanes(..)
        | Entry::Holders(..)
        | Entry::RowRoots(..)
        | Entry::SegmentPartitions(..)
        | Entry::RewriteQueues(..)
        | Entry::RewriteDeadlines(..)
        | Entry::Revenues(..)
        | Entry::NodeVersions(..)
        | Entry::Upgrades(..)
        | Entry::Checkpoints(..)
        | Entry::Memberships(..)
        | Entry::Proposals(..)
        | Entry::ReplacedKeys(..)
        | Entry::Rebalancings(..)
        | Entry::NoiseHandovers(..)
        | Entry::ReservationCounts(..)
        | Entry::DroppedTables(..)
        | Entry::NodeLiveness(..)
        | Entry::SessionCleanups(..)
        | Entry::MetadataRecounts(..)
        | Entry::StatementFences(..)
        | Entry::PendingExpiries(..)
        | Entry::PendingNumberings(..) => None,
    }
}

fn compute_share(budget_bytes: u64, percent: u64) -> u64 {
    budget_bytes / 100 * percent
}

fn check_capacity(
    subject: &str,
    byte_count: u64,
    limit: u64,
    budget_bytes: u64,
) -> Result<(), Rejection> {
    let percent = limit / compute_share(budget_bytes, 1).max(1);
    check_limit(
        &format!(
            "the bytes of memory of the network's {subject}, for which {percent}% of the nodes' memory_budget_mib are allowed,"
        ),
        byte_count,
        limit,
    )
}

/// The estimated memory of a block in progress.
#[derive(Clone)]
pub(super) struct MemoryUsage {
    parent: State,
    /// The bytes of the parent's tables, and its memory budget. Most blocks do not need them.
    parent_catalog_bytes: Arc<OnceLock<u64>>,
    budget_bytes: Arc<OnceLock<u64>>,
    added_catalog_bytes: i64,
    /// The bytes that the parent's reservations of dictionary capacity will add, and those of this block.
    parent_reserved_bytes: Arc<OnceLock<u64>>,
    added_reserved_bytes: u64,
    /// The parent's evictable tables in the order of their drops, and the index of the next to evict.
    evictable_tables: Arc<OnceLock<Vec<(u64, TableId)>>>,
    eviction_index: usize,
}

impl MemoryUsage {
    pub fn new(parent: &State) -> Self {
        Self {
            parent: parent.clone(),
            parent_catalog_bytes: Arc::default(),
            budget_bytes: Arc::default(),
            added_catalog_bytes: 0,
            parent_reserved_bytes: Arc::default(),
            added_reserved_bytes: 0,
            evictable_tables: Arc::default(),
            eviction_index: 0,
        }
    }

    fn pop_evictable_table(&mut self) -> Option<TableId> {
        let tables = self.evictable_tables.get_or_init(|| {
            let add_drop_time =
                |id| Some((self.parent.find_evictable_table(id)?.dropped_at_ms, id));
            let mut tables = Vec::from_iter(self.parent.list_table_ids().filter_map(add_drop_time));
            tables.sort_unstable();
            tables
        });
        let (_, table) = tables.get(self.eviction_index)?;
        self.eviction_index += 1;
        Some(*table)
    }

    fn get_catalog_bytes(&self) -> u64 {
        let estimate_bytes = || self.parent.estimate_memory(self.parent.list_table_ids());
        (self.parent_catalog_bytes.get_or_init(estimate_bytes))
            .saturating_add_signed(self.added_catalog_bytes)
    }

    fn get_reserved_bytes(&self) -> u64 {
        let estimate_bytes = || self.parent.estimate_reserved_bytes();
        (self.parent_reserved_bytes.get_or_init(estimate_bytes))
            .saturating_add(self.added_reserved_bytes)
    }

    fn get_budget_bytes(&self) -> u64 {
        *(self.budget_bytes).get_or_init(|| self.parent.compute_memory_budget())
    }

    fn compute_share(&self, percent: u64) -> u64 {
        compute_share(self.get_budget_bytes(), percent)
    }

    fn compute_catalog_limit(&self, payment_bytes: u64) -> u64 {
        (self.get_budget_bytes().saturating_sub(WORKING_MEMORY_BYTES))
            .min(self.compute_share(MAX_CATALOG_PERCENT))
            .saturating_sub(payment_bytes)
            .max(self.compute_share(MIN_CATALOG_PERCENT))
    }

    fn compute_payment_limit(&self) -> u64 {
        (self.compute_share(MAX_PAYMENT_PERCENT))
            .saturating_sub(self.get_catalog_bytes())
            .max(self.compute_share(MIN_PAYMENT_PERCENT))
    }

    fn check_capacity(&self, subject: &str, byte_count: u64, limit: u64) -> Result<(), Rejection> {
        check_capacity(subject, byte_count, limit, self.get_budget_bytes())
    }
}

impl State {
    /// Returns the network's quotas once its nodes have reported their budgets, and for each kind of a
    /// table's quotas the fullest of any table.
    pub fn list_fullest_quotas(&self) -> Vec<Quota> {
        let memory = MemoryUsage::new(self);
        let payment_bytes = self.estimate_entry_bytes(EntryCategory::Payment);
        let evictable_sizes = self
            .list_table_ids()
            .filter(|table| self.find_evictable_table(*table).is_some())
            .filter_map(|table| self.estimate_table_memory(table));
        let network_quotas = [
            (
                QuotaKind::TableMemoryBytes,
                memory.get_catalog_bytes() - evictable_sizes.sum::<u64>(),
                memory.compute_catalog_limit(payment_bytes),
            ),
            (
                QuotaKind::PaymentMemoryBytes,
                payment_bytes,
                memory.compute_payment_limit(),
            ),
            (
                QuotaKind::PublicActivityBytes,
                self.estimate_unfunded_bytes(),
                memory.compute_share(UNFUNDED_KEY_PERCENT),
            ),
        ];
        let network_quotas = (network_quotas.into_iter())
            .filter(|_| memory.get_budget_bytes() < u64::MAX)
            .map(|(kind, used, limit)| kind.with_usage("the network", used, limit));
        let quotas = (self.list_table_ids())
            .filter(|table| self.find_recoverable_table(*table).is_none())
            .flat_map(|table| Quota::list_for_table(self, self.parameters(), table))
            .chain(network_quotas);
        let mut fullest = BTreeMap::<_, Quota>::new();
        for quota in quotas {
            if (fullest.get(&quota.kind))
                .is_none_or(|x| x.compute_used_ratio() < quota.compute_used_ratio())
            {
                fullest.insert(quota.kind, quota);
            }
        }
        fullest.into_values().collect()
    }

    fn estimate_unfunded_bytes(&self) -> u64 {
        self.estimate_entry_bytes(EntryCategory::Activity)
            + self.estimate_entry_bytes(EntryCategory::EmptyAccount)
    }

    fn estimate_entry_bytes(&self, category: EntryCategory) -> u64 {
        (self.entries.count_items(category as usize) * ENTRY_BYTES) as u64
    }

    /// Returns the bytes that the values of `usage` would add to `table`.
    fn estimate_planned_bytes(&self, table: TableId, usage: &DictionaryUsage) -> Option<u64> {
        let dictionaries = self.get_dictionaries(table)?;
        let sizes = usage.value_counts.iter().map(|(column, count)| {
            let length = dictionaries.get(column).map_or(0, |x| x.len() as usize);
            estimate_dictionary_bytes(length + *count as usize) - estimate_dictionary_bytes(length)
        });
        Some((usage.byte_count).saturating_add(sizes.sum::<usize>() as u64))
    }

    /// Omits the reservations that overlap another, since no quota of their table bounds their sum, and those
    /// of dropped tables, which accept no values.
    fn estimate_reserved_bytes(&self) -> u64 {
        let mut tables = self.list::<ValueReservations>(&());
        tables.retain(|(table, _)| self.find_recoverable_table(*table).is_none());
        let sizes = tables.iter().flat_map(|(table, reservations)| {
            (reservations.iter())
                .filter(|x| x.expires_at_ms > self.header.timestamp_ms && x.overlap.is_none())
                .filter_map(|x| self.estimate_planned_bytes(*table, &x.usage))
        });
        sizes.fold(0, u64::saturating_add)
    }

    /// Returns the bytes of the entries of all tables, and of the content of `tables`.
    fn estimate_memory(&self, tables: impl IntoIterator<Item = TableId>) -> u64 {
        let table_sizes = tables
            .into_iter()
            .filter_map(|id| self.estimate_table_memory(id));
        self.estimate_entry_bytes(EntryCategory::Catalog) + table_sizes.sum::<u64>()
    }

    fn estimate_table_memory(&self, table: TableId) -> Option<u64> {
        let content = self.tables.get(&table)?;
        let definition = self.get::<TableDefinitions>(&(), &table)?;
        let column_count = definition.schema.columns().len() + definition.count_history_entries();
        let (vector_count, unit_count) = (usize::from(content.vector_count), content.units.len());
        let dictionary_sizes =
            (content.dictionaries.values()).map(|x| estimate_dictionary_bytes(x.len() as usize));
        let pages = self.list_value_fingerprints(table).into_values().flatten();
        let generations = self.list_table_generations(table).into_iter();
        // Each full segment stores one replica set, and the table's placement is as long as three.
        let set_count = match self.get_rules().has_stored_placement {
            true => content.numbered_segments.len() + content.unnumbered_segments.len() + 3,
            false => 0,
        };
        let lists = (definition.schema.columns().iter())
            .filter_map(|x| Some((x.allowed_values.as_ref()?, x)));
        let list_sizes =
            lists.map(|(values, x)| values.len() * LISTED_VALUE_BYTES + x.count_list_bytes());
        let byte_count = column_count * COLUMN_BYTES
            + list_sizes.sum::<usize>()
            + set_count * self.membership().candidate_count() * size_of::<NodeId>()
            + unit_count.min(1) * vector_count * VECTOR_LAYOUT_BYTES
            + unit_count * (UNIT_BYTES + vector_count * UNIT_VECTOR_BYTES)
            - content.numbered_segments.len() * vector_count * LEAF_VECTOR_BYTES
            + generations.map(|(_, x)| x.len()).sum::<usize>() * GENERATION_BYTES
            + dictionary_sizes.sum::<usize>()
            + pages
                .map(|page| size_of_val(page.as_slice()))
                .sum::<usize>();
        let usage = self.get_table_usage(table)?;
        let origin_bytes = LOAD_ORIGIN_BYTES * u64::from(self.get_rules().has_load_origins);
        Some(
            byte_count as u64
                + usage.metadata_bytes
                + usage.finished_load_count * (FINISHED_LOAD_BYTES + origin_bytes),
        )
    }

    /// Returns the bytes that every active node has, except in `f` clusters, which may lie. A node
    /// without a report has no limit.
    pub(crate) fn compute_memory_budget(&self) -> u64 {
        let mut budgets_mib = vec![u64::MAX; self.membership().cluster_count()];
        for (node, report) in self.list::<NodeVersions>(&()) {
            if let Some(budget_mib) = budgets_mib.get_mut(usize::from(node.cluster.0))
                && !self.is_node_inactive(node)
            {
                *budget_mib = report
                    .memory_budget_mib
                    .unwrap_or(u64::MAX)
                    .min(*budget_mib);
            }
        }
        budgets_mib.sort_unstable();
        budgets_mib[self.membership().max_faulty_clusters()].saturating_mul(1 << 20)
    }

    /// Precedes a new session, reservation or escrow of `key`, which has `privilege` on `table`. Keys
    /// are free, so no quota bounds these entries under a PUBLIC grant.
    pub(crate) fn check_activity_capacity(
        &self,
        table: TableId,
        key: Identity,
        privilege: Privilege,
        get_budget_bytes: impl FnOnce() -> u64,
    ) -> Result<(), Rejection> {
        let definition = self.get::<TableDefinitions>(&(), &table);
        if definition.is_some_and(|x| x.get_owner() == key)
            || (self.get::<Grants>(&table, &(Grantee::Key(key), privilege))).is_some()
        {
            return Ok(());
        }
        let percent = match is_account_empty(&self.get_account(key)) {
            true => UNFUNDED_KEY_PERCENT,
            false => FUNDED_KEY_PERCENT,
        };
        let budget_bytes = get_budget_bytes();
        check_capacity(
            "sessions and other entries without credits (a limit on keys that rely on a PUBLIC grant)",
            self.estimate_unfunded_bytes(),
            compute_share(budget_bytes, percent),
            budget_bytes,
        )
    }
}

impl Executor {
    /// See [`State::check_activity_capacity`].
    pub(super) fn check_activity_capacity(
        &self,
        table: TableId,
        key: Identity,
        privilege: Privilege,
    ) -> Result<(), Rejection> {
        if !self.get_rules().has_memory_limits {
            return Ok(());
        }
        let get_budget_bytes = || self.memory.get_budget_bytes();
        (self.state).check_activity_capacity(table, key, privilege, get_budget_bytes)
    }

    /// As [`Self::check_catalog_capacity`], after evicting the oldest dropped tables as needed.
    fn reserve_catalog_capacity(
        &mut self,
        planned_bytes: u64,
        margin_percent: u64,
    ) -> Result<(), Rejection> {
        for _ in 0..MAX_TABLE_DELETIONS {
            if self
                .check_catalog_capacity(planned_bytes, margin_percent)
                .is_ok()
            {
                return Ok(());
            }
            let Some(table) = self.memory.pop_evictable_table() else {
                break;
            };
            // An earlier record of this block may have restored it.
            if self.state.find_evictable_table(table).is_some() {
                self.measure_change(table, |executor| executor.delete_table(table))?;
            }
        }
        self.check_catalog_capacity(planned_bytes, margin_percent)
    }

    /// Runs `change`, and records and returns the bytes that it adds to `table`.
    fn measure_change(
        &mut self,
        table: TableId,
        change: impl FnOnce(&mut Self) -> Result<(), Rejection>,
    ) -> Result<i64, Rejection> {
        let old_bytes = self.state.estimate_memory([table]) as i64;
        change(self)?;
        let added_bytes = self.state.estimate_memory([table]) as i64 - old_bytes;
        self.memory.added_catalog_bytes += added_bytes;
        Ok(added_bytes)
    }

    fn check_catalog_capacity(
        &self,
        planned_bytes: u64,
        margin_percent: u64,
    ) -> Result<(), Rejection> {
        let memory = &self.memory;
        let limit =
            memory.compute_catalog_limit(self.state.estimate_entry_bytes(EntryCategory::Payment));
        memory.check_capacity(
            "tables",
            memory.get_catalog_bytes().saturating_add(planned_bytes),
            limit + memory.compute_share(margin_percent),
        )
    }

    /// Follows the funding of an account or an escrow that held no credits.
    pub(super) fn check_payment_capacity(&self) -> Result<(), Rejection> {
        if !self.get_rules().has_memory_limits {
            return Ok(());
        }
        let payment_bytes = self.state.estimate_entry_bytes(EntryCategory::Payment);
        let memory = &self.memory;
        let limit = memory.compute_payment_limit();
        memory.check_capacity("accounts and escrows with credits", payment_bytes, limit)
    }

    pub(super) fn exceeds_record_share(&self) -> bool {
        let estimate_bytes = |category| self.state.estimate_entry_bytes(category);
        estimate_bytes(EntryCategory::Activity)
            + DELETED_TABLE_ENTRIES * estimate_bytes(EntryCategory::DeletedTable)
            > self.memory.compute_share(RECORD_PERCENT)
    }

    /// Deletes the account of `key` if it is empty and too many are, so that one credit cannot leave
    /// an account behind at each of any number of keys.
    pub(super) fn prune_account(&mut self, key: Identity) {
        if self.get_rules().has_memory_limits
            && is_account_empty(&self.state.get_account(key))
            && self.state.estimate_entry_bytes(EntryCategory::EmptyAccount)
                > self.memory.compute_share(EMPTY_ACCOUNT_PERCENT)
        {
            self.state.remove::<Accounts>(&(), &key);
        }
    }

    /// Applies the operations of one transaction, and fails if they grow the tables beyond their limit.
    pub(super) fn apply_within_memory_limit(
        &mut self,
        signer: Identity,
        operations: &[Operation],
    ) -> Result<(), Rejection> {
        if !self.get_rules().has_memory_limits {
            return (operations.iter()).try_for_each(|x| self.apply_operation(signer, x));
        }
        let margin_percent = match operations.first() {
            Some(&Operation::ReserveValues { table, nonce, .. })
                if self.has_reserved_values(table, (signer, nonce)) =>
            {
                RESERVED_WRITE_PERCENT
            }
            _ => 0,
        };
        for operation in operations {
            self.apply_measured_operation(signer, operation, margin_percent)?;
        }
        // A write whose values cannot all fit fails before it registers any. Its reservation excludes
        // the values of this transaction, so it is checked after those.
        for operation in operations {
            if let Operation::ReserveValues { table, usage, .. } = operation
                && !usage.value_counts.is_empty()
                && let Some(planned_bytes) = self.state.estimate_planned_bytes(*table, usage)
            {
                self.reserve_catalog_capacity(planned_bytes, margin_percent)?;
                if margin_percent == 0 && self.get_rules().has_reserved_memory {
                    self.add_reserved_bytes(planned_bytes)?;
                }
            }
        }
        Ok(())
    }

    /// Makes a new write wait while it fits only without the values that other writes have yet to register.
    fn add_reserved_bytes(&mut self, planned_bytes: u64) -> Result<(), Rejection> {
        let total_bytes = planned_bytes.saturating_add(self.memory.get_reserved_bytes());
        (self.check_catalog_capacity(total_bytes, 0)).map_err(|_| Rejection::ValuesReserved)?;
        self.memory.added_reserved_bytes += planned_bytes;
        Ok(())
    }

    fn apply_measured_operation(
        &mut self,
        signer: Identity,
        operation: &Operation,
        mut margin_percent: u64,
    ) -> Result<(), Rejection> {
        let (table, is_exempt) = match *operation {
            Operation::CreateTable { .. }
            | Operation::CreateIndexedTable { .. }
            | Operation::CreateMutableTable { .. } => {
                (TableId(self.state.get_totals().created_table_count), false)
            }
            Operation::Grant {
                table,
                grantee,
                grant: Grant::Aggregate(ref terms),
            }
            | Operation::UpdateGrant(GrantUpdate {
                table,
                grantee,
                ref terms,
                ..
            }) => {
                if self.get_rules().has_override_grant_margin
                    && grantee != Grantee::Public
                    && (self.state.get_aggregate_terms(table, Grantee::Public)).is_some()
                {
                    margin_percent = OVERRIDE_GRANT_PERCENT;
                }
                (table, self.is_exempt_grant_change(table, grantee, terms))
            }
            // Its rows would not be refused, so a load goes on for a while after the tables are full.
            Operation::RecordLoad(ref update) => {
                margin_percent = RESERVED_WRITE_PERCENT;
                (update.table, false)
            }
            Operation::CreateView { table, .. }
            | Operation::ChangeColumns { table, .. }
            | Operation::Grant { table, .. }
            | Operation::PublishFingerprints { table, .. }
            | Operation::RegisterValues { table, .. } => (table, false),
            _ => return self.apply_operation(signer, operation),
        };
        let added_bytes = self.measure_change(table, |x| x.apply_operation(signer, operation))?;
        match added_bytes > 0 && !is_exempt {
            true => self.reserve_catalog_capacity(0, margin_percent),
            false => Ok(()),
        }
    }
}
