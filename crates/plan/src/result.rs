//! The result of a query plan.

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{I256, codec::Extension};
use tallyhouse_schema::{ColumnIndex, Role, TableSchema};

use crate::{AggregateFunction, QueryPlan};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryResult {
    /// The shown groups, in strictly increasing order of their keys.
    pub rows: Vec<ResultRow>,
    /// A perturbed plan does not reveal that. It sets this unless public bounds exclude every row.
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
    /// A count or sum that differs from the true one by at most `2^margin_bits`.
    Perturbed {
        #[serde(with = "tallyhouse_primitives::codec::wide_integer")]
        value: I256,
        #[serde(serialize_with = "Extension::<4>::serialize_variant")]
        margin_bits: u8,
    },
}

impl Cell {
    pub fn get_value(&self) -> Option<I256> {
        match *self {
            Self::Value(value) | Self::Perturbed { value, .. } => Some(value),
            Self::Null | Self::Withheld => None,
        }
    }

    pub fn get_margin_bits(&self) -> Option<u8> {
        match *self {
            Self::Perturbed { margin_bits, .. } => Some(margin_bits),
            Self::Null | Self::Withheld | Self::Value(_) => None,
        }
    }
}

impl ResultRow {
    /// Returns one of the keys and then the cells, as an outer aggregation reads it.
    pub fn read_column(&self, column: ColumnIndex) -> Option<I256> {
        let keys = self.keys.iter().copied().map(Cell::Value);
        (keys.chain(self.cells.iter().copied()).nth(column.into())?).get_value()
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
