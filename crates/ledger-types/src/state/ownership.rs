//! Who owns a table, and how long it can be restored after a drop.

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::Identity;

use crate::{MILLISECONDS_PER_DAY, TableName};

/// How long the state keeps a dropped table at least, unless it is evicted or purged.
pub const DEFAULT_RECOVERY_PERIOD_MS: u64 = MILLISECONDS_PER_DAY;
pub const MAX_DROP_DELAY_MS: u64 = 365 * MILLISECONDS_PER_DAY;
/// The limit on one key's dropped tables without a `drop_delay`.
pub const MAX_EVICTABLE_TABLES: usize = 64;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ownership {
    /// `None` means the key of the table's namespace.
    pub owner: Option<Identity>,
    /// The key that may accept the table.
    pub offered_to: Option<Identity>,
    /// The time after a drop during which nothing can delete the table.
    pub drop_delay_ms: u64,
    /// The deletion time that earlier values of `drop_delay_ms` guarantee.
    pub min_deletion_time_ms: u64,
    /// A dropped table has no name and no key has access to it, but nodes keep and repair its rows.
    pub is_dropped: bool,
}

/// A dropped table that its owner can restore.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoverableTable {
    pub name: TableName,
    pub dropped_at_ms: u64,
    pub deletion_time_ms: u64,
    /// `None` if a `drop_delay` keeps the deposit locked. Any other table is evicted if its owner
    /// spends these credits, or if the state needs its memory.
    pub refunded_deposit: Option<u64>,
}
