//! The test of whether a part can hold a row that passes a query's filter.

use tallyhouse_ledger::Table;
use tallyhouse_plan::{Expr, QueryPlan};
use tallyhouse_primitives::I256;
use tallyhouse_schema::{ColumnIndex, DayRange, Role};

use crate::PartBounds;

/// Necessary conditions of a filter on one dimension and on the day.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PartFilter {
    /// The codes that can pass, in increasing order. `None` if all can.
    pub(crate) codes: Option<Vec<u32>>,
    pub(crate) days: Option<DayRange>,
}

impl PartFilter {
    /// Returns the filter of a validated `plan` for views that are sorted by `sort_column`.
    pub fn new(table: &Table, plan: &QueryPlan, sort_column: Option<ColumnIndex>) -> Self {
        Self {
            codes: sort_column.and_then(|column| list_passing_codes(table, &plan.filter, column)),
            days: plan.compute_day_range(&table.definition.schema),
        }
    }

    pub fn get_codes(&self) -> Option<&[u32]> {
        self.codes.as_deref()
    }

    /// Returns the part of `days` in which a row may pass.
    pub fn restrict_days(&self, days: DayRange) -> DayRange {
        self.days.map_or(days, |own| DayRange {
            first: own.first.max(days.first),
            last: own.last.min(days.last),
        })
    }

    /// Returns whether a row within `bounds` may pass.
    pub fn selects(&self, bounds: PartBounds) -> bool {
        let has_code = |codes: &Vec<u32>| {
            let index = codes.partition_point(|code| *code < bounds.min_code);
            codes
                .get(index)
                .is_some_and(|code| *code <= bounds.max_code)
        };
        self.codes.as_ref().is_none_or(has_code)
            && self.days.is_none_or(|days| days.overlaps(bounds.days))
    }
}

/// Evaluates the conjuncts that read only `column` for each of its codes.
///
/// `column` may come from a forged layout. A plan is validated only for values that its columns can
/// hold, so any other value could make a divisor 0.
fn list_passing_codes(table: &Table, filter: &Expr, column: ColumnIndex) -> Option<Vec<u32>> {
    let definition = table.definition.schema.get_column(column)?;
    if definition.role != Role::Dimension {
        return None;
    }
    let has_dictionary = definition.has_dictionary();
    let mut conjuncts = filter.clone().into_conjuncts();
    conjuncts.retain(|conjunct| {
        let mut reads_other = false;
        conjunct.visit_nodes(&mut |node| {
            reads_other |= matches!(node, Expr::Value(x) | Expr::IsValid(x) if *x != column);
        });
        !reads_other
    });
    if conjuncts.is_empty() {
        return None;
    }
    let passes = |value: Option<u32>| {
        let read_column = |_| value.map(I256::from);
        conjuncts.iter().all(|x| x.evaluate(&read_column) == 1)
    };
    let max_code = match has_dictionary {
        true => table.head.get_dictionary(column).length,
        false => 1,
    };
    // The code 0 is NULL, and for a Boolean also false.
    let is_passing = |code: &u32| match code {
        0 if definition.is_nullable => passes(None) || !has_dictionary && passes(Some(0)),
        _ => passes(Some(*code)),
    };
    let codes = Vec::from_iter((0..=max_code).filter(is_passing));
    (codes.len() <= max_code as usize).then_some(codes)
}
