//! The answer to a plan with an arbitrary time bound in the last second of a period.
//!
//! Nodes allow only the [inclusive](TimeBounds::Inclusive) bounds, since a binary search over the others
//! gives a row's exact time. Any other bound lies in a *gap* between two of those. The rounded plan
//! includes the rows in the gaps, and also counts each group's rows outside them. If that is all of its
//! rows, the group is exactly that of the original plan.

use std::ops::Range;

use tallyhouse_primitives::I256;
use tallyhouse_schema::TableSchema;

use super::{
    AggregatePolicy,
    checker::PlanChecker,
    time::{MICROSECONDS_PER_SECOND, TimeBounds, iter_inclusive_distances},
};
use crate::{Aggregate, Cell, Expr, QueryPlan, QueryResult, StepFunction};

/// Returns the gap that contains `bound`, unless nodes allow that bound or it is in no last second.
fn find_gap(bound: I256, period: i128) -> Option<Range<I256>> {
    let offset = bound.rem_euclid(period.into()).as_i128();
    if TimeBounds::Inclusive.allows_offset(offset, period) {
        return None;
    }
    let distance = period - offset;
    let start = iter_inclusive_distances().filter(|x| *x > distance).min()?;
    let end = iter_inclusive_distances().filter(|x| *x < distance).max()?;
    Some(bound + (distance - start)..bound + (distance - end))
}

impl PlanChecker<'_> {
    /// Returns an expression that equals `expression` outside the gaps of its bounds, and adds to
    /// `gap_tests` the predicate of each gap.
    fn round_bounds(&self, expression: &Expr, gap_tests: &mut Vec<Expr>) -> Expr {
        let period = i128::from(self.policy.time_granularity_seconds) * MICROSECONDS_PER_SECOND;
        let test_count = gap_tests.len();
        let rounded = match expression {
            _ if self.is_measure(expression) => return expression.clone(),
            Expr::Step(time, function) if self.is_timestamp(time) => {
                let steps = function.iter_steps().map(|(bound, value)| {
                    let gap = find_gap(bound, period).inspect(|gap| {
                        let is_inside = StepFunction::new(0, [(gap.start, 1), (gap.end, 0)]);
                        gap_tests.push(Expr::clone(time).apply_step(is_inside));
                    });
                    (gap.map_or(bound, |gap| gap.start), value)
                });
                Expr::clone(time).apply_step(StepFunction::new(function.initial_value(), steps))
            }
            _ => expression.map_operands(|operand| self.round_bounds(operand, gap_tests)),
        };
        match gap_tests.len() > test_count {
            true => rounded,
            false => expression.clone(),
        }
    }
}

impl AggregatePolicy {
    /// Returns the plan to request in place of `plan`, if a filter has a bound in a gap.
    /// [`QueryResult::remove_gap_counts`] converts its result.
    pub fn round_time_bounds(&self, plan: &QueryPlan, schema: &TableSchema) -> Option<QueryPlan> {
        let (checker, mut gap_tests) = (PlanChecker::new(self, schema), Vec::new());
        let conjuncts = plan.filter.clone().into_conjuncts().into_iter();
        let conjuncts = Vec::from_iter(conjuncts.map(|conjunct| {
            let test_count = gap_tests.len();
            let rounded = checker.round_bounds(&conjunct, &mut gap_tests);
            let tests = gap_tests.iter().skip(test_count).cloned();
            tests.fold(rounded, |widened, test| Expr::any([widened, test]))
        }));
        let mut aggregates = plan.aggregates.clone();
        for aggregate in &mut aggregates {
            aggregate.filter = checker.round_bounds(&aggregate.filter, &mut gap_tests);
        }
        // The counts of hidden inner groups would not reach the result, and equal perturbed counts
        // would not show that the gaps are empty.
        if gap_tests.is_empty() || plan.outer.is_some() || plan.is_perturbed() {
            return None;
        }
        let outside_count = Aggregate {
            filter: !Expr::any(gap_tests),
            ..Aggregate::COUNT_ROWS
        };
        aggregates.extend([outside_count, Aggregate::COUNT_ROWS]);
        Some(QueryPlan {
            filter: Expr::all(conjuncts),
            group_keys: plan.group_keys.clone(),
            aggregates,
            outer: None,
            suppression: plan.suppression,
        })
    }
}

impl QueryResult {
    /// Converts the result of [`AggregatePolicy::round_time_bounds`] to that of the original plan.
    /// Returns `None` if a shown group has a row in a gap.
    pub fn remove_gap_counts(mut self) -> Option<Self> {
        for row in &mut self.rows {
            let (row_count, outside_count) = (row.cells.pop()?, row.cells.pop()?);
            if outside_count != row_count || row_count == Cell::Withheld {
                return None;
            }
        }
        Some(self)
    }
}
