//! A second GROUP BY over the groups of a plan, which then stay hidden.

use serde::{Deserialize, Serialize};
use tallyhouse_schema::{Column, ColumnIndex, DataType, MAX_COLUMNS, Role, TableSchema};

use crate::{Aggregate, Expr, Join, PlanError, QueryPlan};

/// A filtered GROUP BY whose rows are the *inner groups* of a [`QueryPlan`].
///
/// Its columns are that plan's group keys, followed by its aggregates. Suppression applies to the
/// outer groups only, and counts inner groups in place of rows.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OuterAggregation {
    pub source: OuterSource,
    pub filter: Expr,
    pub group_keys: Vec<Expr>,
    pub aggregates: Vec<Aggregate>,
}

/// The rows of an [`OuterAggregation`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OuterSource {
    /// All inner groups.
    #[default]
    Groups,
    /// Of the groups that share their first `key_count` keys, the one with the greatest other keys.
    /// The plan has no inner aggregates.
    LastGroups { key_count: u16 },
    /// The rows of a join. Suppression counts the distinct rows of the side that has fewer.
    Join(Join),
}

impl OuterAggregation {
    /// Returns the aggregation with `map` of each of its expressions.
    pub fn map_expressions(&self, mut map: impl FnMut(&Expr) -> Expr) -> Self {
        Self {
            source: self.source.clone(),
            filter: map(&self.filter),
            group_keys: self.group_keys.iter().map(&mut map).collect(),
            aggregates: Vec::from_iter(self.aggregates.iter().map(|aggregate| Aggregate {
                function: aggregate.function,
                argument: map(&aggregate.argument),
                is_valid: map(&aggregate.is_valid),
                filter: map(&aggregate.filter),
            })),
        }
    }

    /// Returns the aggregation over table rows, if its columns are `keys` and then the nullable `columns`.
    pub(crate) fn substitute_keys(&self, keys: &[Expr], columns: &[ColumnIndex]) -> Self {
        let find_column =
            |index: &ColumnIndex| columns.get(usize::from(*index).checked_sub(keys.len())?);
        let substitute = |leaf: &Expr| match leaf {
            Expr::Value(index) if let Some(column) = find_column(index) => Expr::Value(*column),
            Expr::IsValid(index) if let Some(column) = find_column(index) => Expr::IsValid(*column),
            Expr::Value(index) => keys
                .get(usize::from(*index))
                .cloned()
                .unwrap_or(Expr::FALSE),
            _ => Expr::TRUE,
        };
        self.map_expressions(|expression| expression.replace_columns(&substitute))
    }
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

    /// Returns the `key_count` of [`OuterSource::LastGroups`], if that is the source.
    pub fn count_partition_keys(&self) -> Option<usize> {
        match self.outer.as_ref()?.source {
            OuterSource::LastGroups { key_count } => Some(key_count.into()),
            OuterSource::Groups | OuterSource::Join(_) => None,
        }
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
        let joined_count = self
            .get_join()
            .map_or(0, |join| join.group_keys.len() + join.aggregates.len());
        let column_count = self.group_keys.len() + self.aggregates.len() + joined_count;
        let names = (0..column_count.max(1)).map(|index| format!("inner_{}", index + 1));
        let columns = names.map(|name| Column::new(name, DataType::BigInt, role));
        TableSchema::new(columns.collect()).map_err(|_| PlanError::LimitExceeded {
            item: "inner keys and aggregates",
            limit: MAX_COLUMNS,
            actual: column_count,
        })
    }
}
