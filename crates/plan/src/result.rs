//! The result of a query plan.

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::I256;

use crate::QueryPlan;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryResult {
    /// The shown groups, in strictly increasing order of their keys.
    pub rows: Vec<ResultRow>,
    pub has_suppressed_groups: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultRow {
    /// One value for each of the plan's `group_keys`.
    #[serde(with = "tallyhouse_primitives::codec::wide_integers")]
    pub keys: Vec<I256>,
    /// One cell for each of the plan's `aggregates`.
    pub cells: Vec<Cell>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cell {
    /// No row contributes. Under suppression, such a cell is `Withheld` instead.
    Null,
    /// The value fails [`crate::Suppression::shows_value`].
    Withheld,
    Value(#[serde(with = "tallyhouse_primitives::codec::wide_integer")] I256),
}

impl QueryPlan {
    /// Returns whether the result of `coarser` follows from this plan's partial results.
    pub fn refines_plan(&self, coarser: &Self) -> bool {
        (&self.filter, self.suppression) == (&coarser.filter, coarser.suppression)
            && (coarser.group_keys.iter()).all(|key| self.group_keys.contains(key))
            && (coarser.aggregates.iter()).all(|aggregate| self.aggregates.contains(aggregate))
    }
}
