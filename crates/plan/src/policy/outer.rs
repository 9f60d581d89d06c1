//! The check of a plan with an outer aggregation.
//!
//! An inner group can be one row. The outer aggregation is then a plain GROUP BY, in which each inner
//! key and aggregate stands for its expression over that row, so the grant must allow that plan.

use std::borrow::Cow;

use tallyhouse_primitives::I256;
use tallyhouse_schema::{Column, ColumnIndex, DataType, Role, TableSchema};

use super::{PolicyViolation, checker::PlanChecker};
use crate::{AVERAGE_FACTOR, Aggregate, AggregateFunction, Expr, OuterAggregation, QueryPlan};

/// If `plan` has an outer aggregation, adds to `schema` a last measure that stands for every count of
/// an inner group.
pub(super) fn extend_schema<'a>(
    plan: &QueryPlan,
    schema: &'a TableSchema,
) -> Result<Cow<'a, TableSchema>, PolicyViolation> {
    if plan.outer.is_none() {
        return Ok(Cow::Borrowed(schema));
    }
    let names = (0..).map(|index| format!("count_{index}"));
    let name = names.filter(|name| schema.find_column(name).is_none());
    let count = name.take(1).map(|name| Column {
        is_nullable: false,
        ..Column::new(name, DataType::BigInt, Role::Measure)
    });
    let extended = TableSchema::new(schema.columns().iter().cloned().chain(count).collect());
    extended.map(Cow::Owned).map_err(|error| {
        PolicyViolation::new(
            "an aggregate of aggregates, which takes one more column",
            &error.to_string(),
        )
    })
}

/// Returns the outer aggregates of `plan` as aggregates of the rows of an [extended](extend_schema) schema.
pub(super) fn list_row_aggregates(
    plan: &QueryPlan,
    schema: &TableSchema,
) -> Result<Vec<Aggregate>, PolicyViolation> {
    if let Some(outer) = plan.count_partition_keys().and(plan.outer.as_ref()) {
        return Ok(outer.substitute_keys(&plan.group_keys, &[]).aggregates);
    }
    let row = RowExpressions::new(plan, schema);
    let aggregates = plan.outer.iter().flat_map(|outer| &outer.aggregates);
    aggregates.map(|x| row.substitute_aggregate(x)).collect()
}

/// Returns whether the value of `count` follows from no condition that the buyer has chosen. The
/// number of distinct values of a comparison is 2 exactly in the groups that have rows on both sides.
fn is_unconditional_count(count: &Aggregate) -> bool {
    let is_whole_column = |column: ColumnIndex| {
        let value = Expr::Value(column);
        count.argument == value || count.argument == value.tag_validity(Expr::IsValid(column))
    };
    count.is_valid == Expr::TRUE
        && (count.function == AggregateFunction::Count
            || count
                .argument
                .list_columns()
                .into_iter()
                .all(is_whole_column))
}

/// The columns of the inner groups of `plan`, as expressions over a group's only row.
struct RowExpressions<'a> {
    plan: &'a QueryPlan,
    count_column: ColumnIndex,
}

impl<'a> RowExpressions<'a> {
    fn new(plan: &'a QueryPlan, schema: &TableSchema) -> Self {
        let count_column = schema.iter_columns().last().map_or(0, |x| x.0);
        Self { plan, count_column }
    }

    fn find_aggregate(&self, column: ColumnIndex) -> Option<&'a Aggregate> {
        let index = usize::from(column).checked_sub(self.plan.group_keys.len())?;
        self.plan.aggregates.get(index)
    }

    /// Folds no constants: an operand that cannot matter for one row can for several.
    fn substitute_columns(&self, expression: &Expr) -> Expr {
        expression.replace_columns(&|leaf| match *leaf {
            Expr::Value(column) => self.substitute_value(column).unwrap_or(Expr::Constant(0)),
            Expr::IsValid(column)
                if let Some(inner) = self.find_aggregate(column)
                    && !inner.function.is_count() =>
            {
                inner.is_valid.clone()
            }
            _ => Expr::TRUE,
        })
    }

    fn substitute_value(&self, column: ColumnIndex) -> Option<Expr> {
        use AggregateFunction::*;
        let Some(inner) = self.find_aggregate(column) else {
            return self.plan.group_keys.get(usize::from(column)).cloned();
        };
        let (argument, count) = (inner.argument.clone(), Expr::Value(self.count_column));
        Some(match inner.function {
            Count | CountDistinct | HasRows => count,
            Sum if argument.list_columns().is_empty() => count * argument,
            Sum | Min | Max | PercentileDiscrete(_) => argument,
            PercentileContinuous(fraction) => {
                argument * Expr::Constant(fraction.denominator.into())
            }
            Average => argument * Expr::Constant(AVERAGE_FACTOR),
        })
    }

    /// Returns `outer` as an aggregate of rows.
    ///
    /// Suppression does not count the rows that an inner `FILTER` leaves out. So all inner aggregates
    /// of one value must have the same filter, and each contributing group a row that passes it. A
    /// [conditional](is_unconditional_count) count would act as such a filter on the other operands.
    fn substitute_aggregate(&self, outer: &Aggregate) -> Result<Aggregate, PolicyViolation> {
        let (columns, tests) = (
            outer.argument.list_columns(),
            outer.is_valid.clone().into_conjuncts(),
        );
        let is_count = outer.function == AggregateFunction::Count;
        let is_null_test = |test: &Expr| match test {
            Expr::IsValid(column) => is_count || columns.contains(column),
            _ => matches!(test, Expr::Constant(_)),
        };
        let inputs = Vec::from_iter(
            (columns.iter()).filter_map(|column| Some((*column, self.find_aggregate(*column)?))),
        );
        let selects_like_where = |(column, inner): &(ColumnIndex, &Aggregate)| {
            let is_unfiltered =
                inner.filter == Expr::TRUE && inner.is_valid.evaluate(&|_| Some(I256::ONE)) == 1;
            inputs.iter().all(|(_, other)| other.filter == inner.filter)
                && match inner.function.is_count() {
                    true => is_unfiltered && (is_unconditional_count(inner) || columns.len() == 1),
                    false => is_unfiltered || tests.contains(&Expr::IsValid(*column)),
                }
        };
        if !tests.iter().all(is_null_test) || !inputs.iter().all(selects_like_where) {
            return Err(PolicyViolation::new(
                "aggregating inner aggregates whose FILTER, CASE, DISTINCT expression or NULLs could single out a row",
                "move the condition to the inner WHERE, or use such aggregates only in conditions",
            ));
        }
        Ok(Aggregate {
            function: outer.function,
            argument: self.substitute_columns(&outer.argument),
            is_valid: self.substitute_columns(&outer.is_valid),
            filter: self.substitute_columns(&outer.filter),
        })
    }
}

impl PlanChecker<'_> {
    /// Checks a key that selects the last of some groups. It compares the values of one column, as
    /// `MAX` does.
    fn check_order_key(&mut self, key: &Expr) -> Result<(), PolicyViolation> {
        let usage = "selecting the first or latest row for each key";
        self.require_option(self.policy.allows_min_max, usage, "min_max");
        let key = match key {
            Expr::Subtract(minuend, key) if **minuend == Expr::Constant(0) => key,
            _ => key,
        };
        match *key {
            Expr::Value(index) | Expr::IsValid(index) if self.is_hidden_column(index) => {
                self.require_join_column(index, "ordering rows by")?
            }
            Expr::Value(index) | Expr::IsValid(index) if self.is_time_column(index) => {
                self.require_all_time_columns("ordering rows by a date or timestamp")
            }
            Expr::Value(index) | Expr::IsValid(index)
                if self.get_column(index).role == Role::Measure => {}
            _ => self.check_classifier(key)?,
        }
        Ok(())
    }

    /// Checks the keys of `plan` and its `outer` aggregation. The schema is a result of
    /// [`extend_schema`].
    pub(super) fn check_outer_aggregation(
        &mut self,
        plan: &QueryPlan,
        outer: &OuterAggregation,
    ) -> Result<(), PolicyViolation> {
        const USAGE: &str = "an aggregate over hidden inner groups";
        let mut has_identifier = false;
        let partition_key_count = plan.count_partition_keys().unwrap_or(usize::MAX);
        for (key_index, key) in plan.group_keys.iter().enumerate() {
            match *key {
                _ if key_index >= partition_key_count => self.check_order_key(key)?,
                Expr::Value(index) | Expr::IsValid(index) if self.is_hidden_column(index) => {
                    self.require_identifier_counts(index);
                    has_identifier = true;
                }
                _ => self.check_classifier(key)?,
            }
        }
        let is_allowed = has_identifier || self.policy.allows_distinct_counts;
        self.require_option(is_allowed, USAGE, "distinct_counts");

        let row = RowExpressions::new(plan, self.schema);
        for classifier in std::iter::once(&outer.filter).chain(&outer.group_keys) {
            self.check_classifier(&row.substitute_columns(classifier))?;
        }
        (list_row_aggregates(plan, self.schema)?.iter())
            .try_for_each(|aggregate| self.check_aggregate(aggregate))
    }
}
