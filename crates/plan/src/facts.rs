//! What public bounds tell about committed rows and one query's filter.

use std::collections::BTreeMap;

use serde::Serialize;
use tallyhouse_primitives::Level;
use tallyhouse_schema::{ColumnIndex, DayRange};

use crate::Expr;

/// The days of the non-NULL values of dates and timestamps. Those of an absent column are unknown.
pub type DaysByColumn = BTreeMap<ColumnIndex, DayRange>;

/// The key of [`DaysByColumn`] under which a set with expired rows has the days of the time column
/// that are live. A scan counts only the rows of those days. No column has this index.
pub const LIVE_DAYS_KEY: ColumnIndex = ColumnIndex::MAX;

/// The value, on a set of rows, of those conjuncts of a filter that read only one column.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum FilterOutcome {
    /// A row passes them exactly if the column is not NULL.
    PassesUnlessNull,
    Passes,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RowFacts {
    pub days: DaysByColumn,
    pub outcomes: BTreeMap<ColumnIndex, FilterOutcome>,
}

/// A unit of a table, or a part of a view.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RowSet {
    pub level: Level,
    pub row_count: usize,
    pub facts: RowFacts,
    /// Whether the rows are copies of deleted rows, which a scan subtracts.
    pub is_retraction: bool,
}

impl RowFacts {
    /// Returns the day before which the rows are expired, unless all are live.
    pub fn get_first_live_day(&self) -> Option<i32> {
        self.days.get(&LIVE_DAYS_KEY).map(|days| days.first)
    }

    /// Returns what holds for the rows of all of `sets`. A scan may use it only if they have the same
    /// [`Self::get_first_live_day`].
    pub fn unite<'a>(sets: impl IntoIterator<Item = &'a Self>) -> Self {
        fn merge<T: Copy>(
            own: &mut BTreeMap<ColumnIndex, T>,
            other: &BTreeMap<ColumnIndex, T>,
            combine: fn(T, T) -> T,
        ) {
            own.retain(|column, x| other.get(column).map(|y| *x = combine(*x, *y)).is_some());
        }
        let mut sets = sets.into_iter();
        let mut union = sets.next().cloned().unwrap_or_default();
        for other in sets {
            merge(&mut union.days, &other.days, DayRange::union);
            merge(&mut union.outcomes, &other.outcomes, Ord::min);
        }
        union
    }

    /// Returns a predicate that equals the query's `filter` on these rows.
    pub fn simplify_filter(&self, filter: &Expr) -> Expr {
        let simplify = |conjunct: Expr| match *Vec::from_iter(conjunct.list_columns()) {
            [column] => match self.outcomes.get(&column) {
                Some(FilterOutcome::Passes) => Expr::TRUE,
                Some(FilterOutcome::PassesUnlessNull) => Expr::IsValid(column),
                None => conjunct,
            },
            _ => conjunct,
        };
        Expr::all(filter.clone().into_conjuncts().into_iter().map(simplify))
    }
}
