//! The check of a join against the grant on one of its tables.
//!
//! The join is checked as a plain GROUP BY over the table, extended by the other table's columns. The
//! buyer may control those, so the rules must hold for any of their values. An expression that reads
//! only them is left to the other table's grant.

use tallyhouse_schema::{Column, ColumnIndex, DataType, Role, TableSchema};

use super::{
    AggregatePolicy, PolicyViolation, check_no_dropped_columns, checker::PlanChecker,
    time::TimeBounds,
};
use crate::{AggregateFunction, DimensionUse, Expr, JoinSide, QueryPlan, Suppression};

impl Suppression {
    /// Returns the rule of a join of tables whose aggregate grants have `rules`.
    pub fn combine_rules(rules: impl IntoIterator<Item = Self>) -> Option<Self> {
        Some(Self {
            min_group_size: rules.into_iter().map(|rule| rule.min_group_size).max()?,
            is_perturbed: false,
            contributors: None,
        })
    }
}

impl AggregatePolicy {
    /// Checks a validated join whose `sides` read this grant's table, and returns its use of a limited
    /// dimension. That use is never a breakdown, because the other table selects the rows.
    pub fn check_join(
        &self,
        plan: &QueryPlan,
        schemas: [&TableSchema; 2],
        sides: &[JoinSide],
    ) -> Result<Option<DimensionUse>, PolicyViolation> {
        let (Some(join), Some(outer), Some(first)) = (plan.get_join(), &plan.outer, sides.first())
        else {
            return Err(PolicyViolation::new("this plan", "expected a join"));
        };
        self.check_join_suppression(plan.suppression)?;
        // As for hidden groups, an aggregate stands for its column, and a count for a further measure.
        let mut side_columns = schemas.map(|schema| schema.columns().to_vec());
        let [_, right_columns] = &mut side_columns;
        let count_column = right_columns.len() as ColumnIndex;
        if !join.aggregates.is_empty() {
            right_columns.push(Column::new("count", DataType::BigInt, Role::Measure));
        }
        let side_columns = side_columns.each_ref().map(Vec::as_slice);
        let concatenate = |side: &JoinSide| {
            (join.kind.concatenate_columns(side_columns, *side))
                .map_err(|error| PolicyViolation::new("this join", &error.to_string()))
        };
        let joined_schemas: Vec<_> = sides.iter().map(concatenate).collect::<Result<_, _>>()?;
        let schema = first.select_item(schemas);
        let mut checker = PlanChecker::new(self, schema);
        checker.time_bounds = TimeBounds::Inclusive;
        let side_keys = [&plan.group_keys, &join.group_keys];
        for (&side, joined_schema) in sides.iter().zip(&joined_schemas) {
            (plan.to_side_plan(side).iter()).try_for_each(|x| {
                check_no_dropped_columns(x, schema).and(x.check_hidden_columns(schema))
            })?;
            checker.schema = schema;
            checker.first_foreign_column = side.select_item(side_columns).len() as ColumnIndex;
            (side
                .select_item(side_keys)
                .iter()
                .take(join.key_count.into()))
            .try_for_each(|key| checker.check_join_key(key))?;
            checker.check_classifier(side.select_item([&plan.filter, &join.filter]))?;
            (side
                .select_item([&plan.aggregates, &join.aggregates])
                .iter())
            .try_for_each(|aggregate| checker.check_aggregate(aggregate))?;

            checker.schema = joined_schema;
            let mut columns = Vec::new();
            for owner in JoinSide::BOTH {
                let offset = checker.first_foreign_column as i16 * i16::from(owner != side);
                columns.extend(
                    owner
                        .select_item(side_keys)
                        .iter()
                        .map(|x| x.shift_columns(offset)),
                );
            }
            let right_offset = side.select_item([checker.first_foreign_column, 0]);
            let aggregated = Vec::from_iter(join.aggregates.iter().map(|x| {
                right_offset
                    + x.argument
                        .list_columns()
                        .pop_first()
                        .unwrap_or(count_column)
            }));
            let rows = outer.substitute_keys(&columns, &aggregated);
            if !sides.contains(&side.get_opposite()) {
                let operands = rows
                    .aggregates
                    .iter()
                    .flat_map(|x| [&x.argument, &x.filter]);
                for expression in operands.chain(&rows.group_keys).chain([&rows.filter]) {
                    expression.visit_nodes(&mut |node| checker.check_foreign_duration(node));
                }
            }
            (std::iter::once(&rows.filter).chain(&rows.group_keys))
                .try_for_each(|classifier| checker.check_classifier(classifier))?;
            for aggregate in &rows.aggregates {
                let operands = aggregate.argument.clone() + aggregate.is_valid.clone();
                if checker.is_foreign(&operands) {
                    checker.check_classifier(&aggregate.filter)?;
                    continue;
                }
                checker.check_aggregate(aggregate)?;
                if aggregate.function == AggregateFunction::CountDistinct {
                    checker.check_distinct_count(aggregate)?;
                }
            }
        }
        checker.schema = schema;
        checker.require_exact("a join of two tables");
        let dimensions = checker.into_dimensions()?;
        let unlimited = self.create_allowance(schema).map(|x| x.unlimited);
        let limited = unlimited.and_then(|x| dimensions.difference(&x).next().copied());
        Ok(limited.map(|column| DimensionUse {
            column,
            breakdown_row_count: None,
        }))
    }

    fn check_join_suppression(&self, rule: Option<Suppression>) -> Result<(), PolicyViolation> {
        if self.suppression.contributors.is_some() {
            return Err(PolicyViolation::new(
                "a join of two tables, because it has min_contributors",
                "the owner would have to set min_contributors = 0",
            ));
        }
        match rule == Suppression::combine_rules(rule.into_iter().chain([self.suppression])) {
            true => Ok(()),
            false => Err(PolicyViolation::new(
                "another suppression rule",
                "a join must use at least the grant's minimum group size",
            )),
        }
    }
}

impl PlanChecker<'_> {
    pub(super) fn is_join(&self) -> bool {
        self.first_foreign_column < ColumnIndex::MAX
    }

    /// Returns whether `expression` reads columns of the other table of a join, and no others.
    pub(super) fn is_foreign(&self, expression: &Expr) -> bool {
        self.is_join()
            && (expression.list_columns().first()).is_some_and(|x| *x >= self.first_foreign_column)
    }

    /// A column of the other table can hold any constant, so a comparison with it is a threshold.
    pub(super) fn check_foreign_comparison(&mut self, comparison: &Expr) {
        if (comparison.list_columns().last()).is_some_and(|x| *x >= self.first_foreign_column) {
            self.require_thresholds();
        }
    }

    /// For the same reason, the difference of a timestamp and such a column can bound any time.
    fn check_foreign_duration(&mut self, node: &Expr) {
        let Expr::Subtract(left, right) = node else {
            return;
        };
        let is_exact_time = |operand: &Expr| {
            let mut columns = operand.list_columns().into_iter();
            !matches!(operand, Expr::FloorDivide(..))
                && columns
                    .any(|x| x < self.first_foreign_column && self.is_timestamp(&Expr::Value(x)))
        };
        if is_exact_time(left) && self.is_foreign(right)
            || is_exact_time(right) && self.is_foreign(left)
        {
            let usage = "comparing a timestamp with a column of another table";
            self.require_granularity(1, usage);
            self.require_all_time_columns(usage);
        }
    }

    pub(super) fn require_join_column(
        &mut self,
        index: ColumnIndex,
        usage: &str,
    ) -> Result<(), PolicyViolation> {
        let column = self.get_column(index);
        let usage = format!("{usage} {:?}", column.name);
        if column.history.is_dropped {
            return Err(PolicyViolation::new(usage, "the column was dropped"));
        }
        if self.join_columns.insert(index) {
            self.deny_usage(&usage);
        }
        Ok(())
    }

    fn check_join_key(&mut self, key: &Expr) -> Result<(), PolicyViolation> {
        let columns = key.list_columns();
        let is_dimension = |index: &ColumnIndex| self.get_column(*index).role == Role::Dimension;
        if columns.iter().all(is_dimension) {
            self.check_classifier(key)?;
        } else if !matches!(key, Expr::Value(_) | Expr::IsValid(_)) {
            return Err(PolicyViolation::new(
                "a join on an expression",
                "join on two columns of the same type and scale",
            ));
        }
        (columns.into_iter()).try_for_each(|index| self.require_join_column(index, "a join on"))
    }
}
