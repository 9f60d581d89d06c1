//! The vocabulary of histories.

use std::{collections::BTreeMap, ops::Range};

/// An index of `derive_user_key`.
pub type User = u32;
/// Identifies an added column across renames.
pub type ColumnId = u32;

pub const OWNER: User = 0;
pub const WRITERS: [User; 2] = [OWNER, 1];
pub const BUYERS: [User; 2] = [2, 3];
pub const NODE_COUNT: u16 = 4;
pub const RETENTION_DAYS: i64 = 3;
/// The ids that are allocated on day `d` of a history start at `d * IDS_PER_DAY`.
pub const IDS_PER_DAY: i64 = 100_000;

#[derive(Debug)]
pub struct History {
    pub table: TableKind,
    /// Otherwise the table gets its noise from [`Operation::AddNoise`].
    pub has_initial_noise: bool,
    /// Each message takes 1 ms. Those of clients also take a random time up to this.
    pub jitter_ms: u64,
    pub steps: Vec<Step>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum TableKind {
    AppendOnly,
    Mutable,
    /// Mutable, with `id` as its primary key.
    Keyed,
}

#[derive(Debug)]
pub struct Step {
    pub user: User,
    pub operation: Operation,
    pub disturbance: Option<Disturbance>,
}

#[derive(Debug, Clone)]
pub enum Operation {
    Insert(RowSet, OnConflict),
    /// Loads a CSV file. Equal row sets are the same file, whatever their names of columns. So are those
    /// of a [growing](RowSet::is_growing) file.
    Load(RowSet, OnConflict),
    /// Replays the user's feed from its start.
    Feed(Vec<RowSet>, OnConflict),
    Update(Filter, Assignment),
    Delete(Filter),
    AddColumn(ColumnId, String),
    RenameColumn(ColumnId, String),
    DropColumn(ColumnId),
    /// Gives `id` and `amount` a wider type.
    WidenColumns,
    /// Renames the table, and then gives it its name again.
    RenameTable,
    /// Starts the migration to row noise, which the next complete `VACUUM` awaits.
    AddNoise,
    Vacuum,
    Grant(User, Grant),
    Revoke(User),
    /// Sums `amount` by `port` over the days from this one on, under the user's grant.
    Purchase(i64),
    ReadRows,
    SettlePayments,
    /// Moves all clocks forward by a day, which expires rows.
    SkipDay,
    /// Finalizes blocks until nodes have deleted the rows that expired or were rewritten.
    Wait,
    RestartNodes,
}

/// An event during an operation. If the operation ends before `after_ms`, the event follows at once.
#[derive(Debug, Clone)]
pub enum Disturbance {
    /// The client restarts with the files that it had at that time.
    KillClient { after_ms: u64 },
    /// The node loses power, and stays down until [`Operation::RestartNodes`].
    CrashNode { cluster: u16, after_ms: u64 },
    /// No block is finalized until the operation has ended.
    StopChain { after_ms: u64 },
    /// The owner runs an operation that commutes with the disturbed one.
    RunAsOwner { operation: Operation, after_ms: u64 },
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum OnConflict {
    Fail,
    Skip,
    UpdateAmount,
    Replace,
}

/// Rows whose values follow from their id and `salt`.
#[derive(Debug, Clone)]
pub struct RowSet {
    pub ids: Range<i64>,
    /// Unique in a history.
    pub salt: i64,
    /// The added columns that the rows have, with the names that the input uses.
    pub columns: BTreeMap<ColumnId, String>,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row {
    pub port: String,
    pub amount: i64,
    /// The added columns that are not NULL.
    pub added_values: BTreeMap<ColumnId, i64>,
}

#[derive(Debug, Clone)]
pub struct Filter {
    pub ids: Range<i64>,
    pub max_amount: i64,
}

#[derive(Debug, Clone)]
pub enum Assignment {
    AddToAmount(i64),
    SetPort(String),
    SetColumn(ColumnId, i64),
}

#[derive(Debug, Clone, Copy)]
pub struct Grant {
    pub is_exact: bool,
    pub price: u64,
}

/// Returns the `day` column of the row `id`, in days from the start of the history.
pub fn get_row_day(id: i64) -> i64 {
    id / IDS_PER_DAY - id % (RETENTION_DAYS + 1)
}

impl From<(User, Operation)> for Step {
    fn from((user, operation): (User, Operation)) -> Self {
        Self {
            user,
            operation,
            disturbance: None,
        }
    }
}

impl RowSet {
    /// Returns whether later loads of this file can have further ids. It keeps its name and its header.
    pub fn is_growing(&self) -> bool {
        self.salt % 2 == 0
    }

    pub fn iter_rows(&self) -> impl Iterator<Item = (i64, Row)> {
        self.ids.clone().map(|id| {
            // Half of the rows are equal in all row sets, so that some upserts change nothing.
            let hash = (id + self.salt * (id % 2)) * 7_919 % 1_009;
            let columns = self.columns.keys().filter(|_| hash % 5 != 0);
            let row = Row {
                port: format!("port{}", hash % (3 + id / IDS_PER_DAY)),
                amount: hash,
                added_values: columns.map(|x| (*x, hash + i64::from(*x))).collect(),
            };
            (id, row)
        })
    }
}
