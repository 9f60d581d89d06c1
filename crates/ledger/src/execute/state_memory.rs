//! The limit on the memory of the whole state, of which every node has a copy.
//!
//! The sizes are constants because all nodes must agree. Rows are never refused here, and entries
//! that expire have their own limits.

use std::sync::{Arc, OnceLock};

use super::Executor;
use crate::{
    MAX_TRANSACTION_VALUES, Operation, Rejection, State, StateReader, TableId,
    internal::check_limit,
    state::entry::{NodeVersions, TableDefinitions},
};

/// The share of the memory budget up to which tables, views, grants and values may be added.
const CATALOG_LIMIT_PERCENT: u64 = 30;
/// The same for accounts and escrows, so that a full catalog does not exclude new buyers.
const PAYMENT_LIMIT_PERCENT: u64 = 40;
/// A leaf and a branch of the state tree.
const ENTRY_BYTES: usize = 768;
const COLUMN_BYTES: usize = 192;
/// The layout of a vector, which only a table with rows needs.
const VECTOR_LAYOUT_BYTES: usize = 96;
/// A commitment, and its digests in a leaf and a branch of the manifest.
const UNIT_VECTOR_BYTES: usize = 128;
const UNIT_BYTES: usize = 2_048;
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

/// The estimated memory of a block in progress.
#[derive(Clone)]
pub(super) struct MemoryUsage {
    parent: State,
    /// The parent's estimate and its memory budget. Most blocks do not need them.
    parent_totals: Arc<OnceLock<(u64, u64)>>,
    added_bytes: i64,
}

impl MemoryUsage {
    pub fn new(parent: &State) -> Self {
        Self {
            parent: parent.clone(),
            parent_totals: Arc::default(),
            added_bytes: 0,
        }
    }

    fn check_capacity(&self, planned_bytes: u64, limit_percent: u64) -> Result<(), Rejection> {
        let parent = &self.parent;
        let (parent_bytes, budget_bytes) = *self.parent_totals.get_or_init(|| {
            (
                parent.estimate_memory(parent.list_table_ids()),
                parent.compute_memory_budget(),
            )
        });
        check_limit(
            &format!(
                "the bytes of memory of the network's state, of which {limit_percent}% of the nodes' memory_budget_mib are allowed,"
            ),
            parent_bytes
                .saturating_add_signed(self.added_bytes)
                .saturating_add(planned_bytes),
            budget_bytes / 100 * limit_percent,
        )
    }
}

impl State {
    /// Returns the bytes of all entries that do not expire, and of the content of `tables`.
    fn estimate_memory(&self, tables: impl IntoIterator<Item = TableId>) -> u64 {
        let entry_count = self.entries.count_permanent_items();
        let table_sizes = tables
            .into_iter()
            .filter_map(|id| self.estimate_table_memory(id));
        (entry_count * ENTRY_BYTES) as u64 + table_sizes.sum::<u64>()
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

    /// Returns the bytes that every node has, except in `f` clusters, which may lie. A node without
    /// a report has no limit.
    fn compute_memory_budget(&self) -> u64 {
        let mut budgets_mib = vec![u64::MAX; self.genesis.cluster_count()];
        for (node, report) in self.list::<NodeVersions>(&()) {
            if let Some(budget_mib) = budgets_mib.get_mut(usize::from(node.cluster.0)) {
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
    /// Runs `apply_operation`, and fails if it grows the state beyond the limit of `operation`.
    pub(super) fn run_within_memory_limit(
        &mut self,
        operation: &Operation,
        apply_operation: impl FnOnce(&mut Self) -> Result<(), Rejection>,
    ) -> Result<(), Rejection> {
        let table = match operation {
            _ if self.version < 3 => return apply_operation(self),
            Operation::CreateTable { .. } | Operation::CreateIndexedTable { .. } => {
                Some(TableId(self.state.get_totals().created_table_count))
            }
            Operation::CreateView { table, .. }
            | Operation::Grant { table, .. }
            | Operation::PublishFingerprints { table, .. }
            | Operation::RegisterValues { table, .. } => Some(*table),
            Operation::UpdateGrant(update) => Some(update.table),
            Operation::Transfer { .. } | Operation::FundEscrows { .. } => None,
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
                return self
                    .memory
                    .check_capacity(planned_bytes, CATALOG_LIMIT_PERCENT);
            }
            _ => return apply_operation(self),
        };
        let old_bytes = self.state.estimate_memory(table) as i64;
        apply_operation(self)?;
        let added_bytes = self.state.estimate_memory(table) as i64 - old_bytes;
        self.memory.added_bytes += added_bytes;
        match table {
            _ if added_bytes <= 0 => Ok(()),
            Some(_) => self.memory.check_capacity(0, CATALOG_LIMIT_PERCENT),
            None => self.memory.check_capacity(0, PAYMENT_LIMIT_PERCENT),
        }
    }
}
