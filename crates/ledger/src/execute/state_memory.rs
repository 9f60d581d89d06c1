//! The limit on the memory of the whole state, of which every node has a copy.
//!
//! The sizes are constants because all nodes must agree. Rows are never refused here. The limits
//! count only what locks credits and can be released, so keys without credits cannot fill them.

use std::sync::{Arc, OnceLock};

use tallyhouse_primitives::Identity;

use super::Executor;
use crate::{
    Account, MAX_TRANSACTION_VALUES, Operation, Rejection, State, StateReader, TableId,
    internal::check_limit,
    state::entry::{Accounts, Entry, NodeVersions, TableDefinitions},
};

/// The bounds on the share of the memory budget up to which tables may grow.
const MIN_CATALOG_PERCENT: u64 = 30;
const MAX_CATALOG_PERCENT: u64 = 70;
/// What tables above their minimum share leave for blocks, messages and proofs.
const WORKING_MEMORY_BYTES: u64 = 1 << 30;
/// The bounds on the share of accounts and escrows that hold credits.
const MIN_PAYMENT_PERCENT: u64 = 10;
const MAX_PAYMENT_PERCENT: u64 = 40;
/// The share up to which accounts without credits keep their cumulative totals.
const EMPTY_ACCOUNT_PERCENT: u64 = 10;
/// A leaf and a branch of the state tree.
const ENTRY_BYTES: usize = 768;
const COLUMN_BYTES: usize = 192;
/// The layout of a vector, which only a table with rows needs.
const VECTOR_LAYOUT_BYTES: usize = 96;
/// A commitment, and its digests in a leaf and a branch of the manifest.
const UNIT_VECTOR_BYTES: usize = 128;
/// Includes the entries of its holders and its lane.
const UNIT_BYTES: usize = 3_072;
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
}

fn is_account_empty(account: &Account) -> bool {
    account.balance + account.deposited + account.escrowed == 0 && account.table_count == 0
}

/// Lanes and holders count through their units instead, since one faulty node can add empty ones.
pub(crate) fn classify_entry(entry: &Entry) -> Option<EntryCategory> {
    match entry {
        Entry::Accounts(.., account) if is_account_empty(account) => {
            Some(EntryCategory::EmptyAccount)
        }
        Entry::Accounts(..) => Some(EntryCategory::Payment),
        Entry::Escrows(.., escrow) if escrow.balance > 0 => Some(EntryCategory::Payment),
        Entry::TableNames(..)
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
        | Entry::ValueFingerprints(..)
        | Entry::ValueReservations(..) => Some(EntryCategory::Catalog),
        _ => None,
    }
}

/// The estimated memory of a block in progress.
#[derive(Clone)]
pub(super) struct MemoryUsage {
    parent: State,
    /// The bytes of the parent's tables, and its memory budget. Most blocks do not need them.
    parent_totals: Arc<OnceLock<(u64, u64)>>,
    added_catalog_bytes: i64,
}

impl MemoryUsage {
    pub fn new(parent: &State) -> Self {
        Self {
            parent: parent.clone(),
            parent_totals: Arc::default(),
            added_catalog_bytes: 0,
        }
    }

    /// Returns the bytes of all tables, and the memory budget.
    fn get_totals(&self) -> (u64, u64) {
        let parent = &self.parent;
        let (parent_bytes, budget_bytes) = *self.parent_totals.get_or_init(|| {
            (
                parent.estimate_memory(parent.list_table_ids()),
                parent.compute_memory_budget(),
            )
        });
        (
            parent_bytes.saturating_add_signed(self.added_catalog_bytes),
            budget_bytes,
        )
    }

    fn compute_share(&self, percent: u64) -> u64 {
        self.get_totals().1 / 100 * percent
    }

    fn check_capacity(&self, subject: &str, byte_count: u64, limit: u64) -> Result<(), Rejection> {
        let percent = limit / self.compute_share(1).max(1);
        check_limit(
            &format!(
                "the bytes of memory of the network's {subject}, for which {percent}% of the nodes' memory_budget_mib are allowed,"
            ),
            byte_count,
            limit,
        )
    }
}

impl State {
    fn estimate_entry_bytes(&self, category: EntryCategory) -> u64 {
        (self.entries.count_items(category as usize) * ENTRY_BYTES) as u64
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
        let schema = &self.get::<TableDefinitions>(&(), &table)?.schema;
        let (vector_count, unit_count) = (usize::from(content.vector_count), content.units.len());
        let dictionary_sizes =
            (content.dictionaries.values()).map(|x| estimate_dictionary_bytes(x.len() as usize));
        let pages = self.list_value_fingerprints(table).into_values().flatten();
        let byte_count = schema.columns().len() * COLUMN_BYTES
            + unit_count.min(1) * vector_count * VECTOR_LAYOUT_BYTES
            + unit_count * (UNIT_BYTES + vector_count * UNIT_VECTOR_BYTES)
            + dictionary_sizes.sum::<usize>()
            + pages
                .map(|page| size_of_val(page.as_slice()))
                .sum::<usize>();
        Some(byte_count as u64 + self.get_table_usage(table)?.metadata_bytes)
    }

    /// Returns the bytes that every active node has, except in `f` clusters, which may lie. A node
    /// without a report has no limit.
    fn compute_memory_budget(&self) -> u64 {
        let mut budgets_mib = vec![u64::MAX; self.genesis.cluster_count()];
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
        budgets_mib[self.genesis.max_faulty_clusters()].saturating_mul(1 << 20)
    }
}

impl Executor {
    fn check_catalog_capacity(&self, planned_bytes: u64) -> Result<(), Rejection> {
        let memory = &self.memory;
        let (catalog_bytes, budget_bytes) = memory.get_totals();
        let limit = (budget_bytes.saturating_sub(WORKING_MEMORY_BYTES))
            .min(memory.compute_share(MAX_CATALOG_PERCENT))
            .saturating_sub(self.state.estimate_entry_bytes(EntryCategory::Payment))
            .max(memory.compute_share(MIN_CATALOG_PERCENT));
        memory.check_capacity("tables", catalog_bytes.saturating_add(planned_bytes), limit)
    }

    /// Follows the creation of an account or an escrow. Existing ones can always be refilled.
    pub(super) fn check_payment_capacity(&self) -> Result<(), Rejection> {
        if self.version < 3 {
            return Ok(());
        }
        let payment_bytes = self.state.estimate_entry_bytes(EntryCategory::Payment);
        let memory = &self.memory;
        let (catalog_bytes, _) = memory.get_totals();
        let limit = (memory.compute_share(MAX_PAYMENT_PERCENT))
            .saturating_sub(catalog_bytes)
            .max(memory.compute_share(MIN_PAYMENT_PERCENT));
        memory.check_capacity("accounts and escrows with credits", payment_bytes, limit)
    }

    /// Deletes the account of `key` if it is empty and too many are, so that one credit cannot leave
    /// an account behind at each of any number of keys.
    pub(super) fn prune_account(&mut self, key: Identity) {
        if self.version >= 3
            && is_account_empty(&self.state.get_account(key))
            && self.state.estimate_entry_bytes(EntryCategory::EmptyAccount)
                > self.memory.compute_share(EMPTY_ACCOUNT_PERCENT)
        {
            self.state.remove::<Accounts>(&(), &key);
        }
    }

    /// Runs `apply_operation`, and fails if it grows the tables beyond their limit.
    pub(super) fn run_within_memory_limit(
        &mut self,
        operation: &Operation,
        apply_operation: impl FnOnce(&mut Self) -> Result<(), Rejection>,
    ) -> Result<(), Rejection> {
        let table = match operation {
            _ if self.version < 3 => return apply_operation(self),
            Operation::CreateTable { .. } | Operation::CreateIndexedTable { .. } => {
                TableId(self.state.get_totals().created_table_count)
            }
            Operation::CreateView { table, .. }
            | Operation::Grant { table, .. }
            | Operation::PublishFingerprints { table, .. }
            | Operation::RegisterValues { table, .. } => *table,
            Operation::UpdateGrant(update) => update.table,
            // A write whose values cannot all fit fails before it registers any.
            Operation::ReserveValues { table, usage, .. } if !usage.value_counts.is_empty() => {
                apply_operation(self)?;
                let dictionaries = &self.state.get_content(*table)?.dictionaries;
                let sizes = usage.value_counts.iter().map(|(column, count)| {
                    let length = dictionaries.get(column).map_or(0, |x| x.len() as usize);
                    estimate_dictionary_bytes(length + *count as usize)
                        - estimate_dictionary_bytes(length)
                });
                let planned_bytes = usage.byte_count + sizes.sum::<usize>() as u64;
                return self.check_catalog_capacity(planned_bytes);
            }
            _ => return apply_operation(self),
        };
        let old_bytes = self.state.estimate_memory([table]) as i64;
        apply_operation(self)?;
        let added_bytes = self.state.estimate_memory([table]) as i64 - old_bytes;
        self.memory.added_catalog_bytes += added_bytes;
        match added_bytes {
            ..=0 => Ok(()),
            _ => self.check_catalog_capacity(0),
        }
    }
}
