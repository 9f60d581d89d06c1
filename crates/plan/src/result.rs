//! The result of a query plan.

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::I256;
use tallyhouse_schema::{ColumnIndex, Role, TableSchema};

use crate::{AggregateFunction, QueryPlan};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryResult {
    /// The shown groups, in strictly increasing order of their keys.
    pub rows: Vec<ResultRow>,
    pub has_suppressed_groups: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultRow {
    /// One value for each key of [`QueryPlan::get_result_columns`].
    #[serde(with = "tallyhouse_primitives::codec::wide_integers")]
    pub keys: Vec<I256>,
    /// One cell for each of its aggregates.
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

impl ResultRow {
    /// Returns one of the keys and then the cells, as an outer aggregation reads it.
    pub fn read_column(&self, column: ColumnIndex) -> Option<I256> {
        let keys = self.keys.iter().copied().map(Cell::Value);
        match keys.chain(self.cells.iter().copied()).nth(column.into())? {
            Cell::Value(value) => Some(value),
            Cell::Null | Cell::Withheld => None,
        }
    }
}

impl QueryPlan {
    /// Returns whether it counts the distinct values of anything but dimensions.
    pub fn counts_unbounded_values(&self, schema: &TableSchema) -> bool {
        (self.aggregates.iter())
            .filter(|aggregate| aggregate.function == AggregateFunction::CountDistinct)
            .flat_map(|aggregate| aggregate.argument.list_columns())
            .any(|index| {
                schema
                    .get_column(index)
                    .is_some_and(|x| x.role != Role::Dimension)
            })
    }

    /// Returns whether the result of `coarser` follows from this plan's partial results.
    pub fn refines_plan(&self, coarser: &Self) -> bool {
        (&self.filter, self.suppression) == (&coarser.filter, coarser.suppression)
            && self.outer.is_none()
            && coarser.outer.is_none()
            && (coarser.group_keys.iter()).all(|key| self.group_keys.contains(key))
            && (coarser.aggregates.iter()).all(|aggregate| self.aggregates.contains(aggregate))
    }
}
