//! A second GROUP BY over the groups of a plan, which then stay hidden.

use serde::{Deserialize, Serialize};
use tallyhouse_schema::{Column, DataType, MAX_COLUMNS, Role, TableSchema};

use crate::{Aggregate, Expr, PlanError, QueryPlan};

/// A filtered GROUP BY whose rows are the *inner groups* of a [`QueryPlan`].
///
/// Its columns are that plan's group keys, followed by its aggregates. Suppression applies to the
/// outer groups only, and counts inner groups in place of rows.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OuterAggregation {
    pub filter: Expr,
    pub group_keys: Vec<Expr>,
    pub aggregates: Vec<Aggregate>,
}

impl QueryPlan {
    /// Returns the outer aggregation as a plan over [`Self::build_group_schema`].
    pub fn to_outer_plan(&self) -> Option<Self> {
        let outer = OuterAggregation::clone(self.outer.as_ref()?);
        Some(Self {
            filter: outer.filter,
            group_keys: outer.group_keys,
            aggregates: outer.aggregates,
            outer: None,
            suppression: self.suppression,
        })
    }

    /// Returns the keys and the aggregates that a row of the result has.
    pub fn get_result_columns(&self) -> (&[Expr], &[Aggregate]) {
        match &self.outer {
            Some(outer) => (&outer.group_keys, &outer.aggregates),
            None => (&self.group_keys, &self.aggregates),
        }
    }

    /// Returns one nullable integer column with `role` for each key and aggregate. Their ranges are
    /// those of [`TableBounds::bound_groups`](crate::TableBounds::bound_groups), not of their type.
    pub fn build_group_schema(&self, role: Role) -> Result<TableSchema, PlanError> {
        let column_count = self.group_keys.len() + self.aggregates.len();
        let names = (0..column_count.max(1)).map(|index| format!("inner_{}", index + 1));
        let columns = names.map(|name| Column::new(name, DataType::BigInt, role));
        TableSchema::new(columns.collect()).map_err(|_| PlanError::LimitExceeded {
            item: "inner keys and aggregates",
            limit: MAX_COLUMNS,
            actual: column_count,
        })
    }
}
