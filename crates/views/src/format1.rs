//! The covers of format 1, which saved answers still contain. No node produces them.
//!
//! A leaf commits to a part's level, its bounds and an inner tree of its vectors' commitments. A
//! branch commits to the bounds of both children, so a pruned subtree shows why it was left out.

use serde::{Deserialize, Serialize};
use tallyhouse_ledger_types::Table;
use tallyhouse_plan::{Expr, QueryPlan};
use tallyhouse_primitives::{Digest, I256, Level};
use tallyhouse_schema::{ColumnIndex, DayRange, Role};

use crate::{
    CoverError, OpenedVectors,
    merkle::{PrunedTree, Summary},
};

pub(crate) type Tree = PrunedTree<PartSummary, OpenedPart>;

/// Bounds of the table rows that a part holds or stands for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartBounds {
    min_code: u32,
    max_code: u32,
    pub days: DayRange,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenedPart {
    pub level: Level,
    pub bounds: PartBounds,
    pub vectors: OpenedVectors,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PartSummary {
    bounds: PartBounds,
    digest: Digest,
}

/// Necessary conditions of a filter on one dimension and on the day.
#[derive(Debug, Clone)]
pub struct PartFilter {
    /// The codes that can pass, in increasing order. `None` if all can.
    codes: Option<Vec<u32>>,
    days: Option<DayRange>,
}

impl Summary for PartSummary {
    fn join(&self, right: &Self) -> Self {
        let bounds = PartBounds {
            min_code: self.bounds.min_code.min(right.bounds.min_code),
            max_code: self.bounds.max_code.max(right.bounds.max_code),
            days: self.bounds.days.union(right.bounds.days),
        };
        let digest = Digest::hash_value("tallyhouse/view-branch/v1", &(self, right));
        Self { bounds, digest }
    }
}

impl OpenedPart {
    fn summarize(&self) -> PartSummary {
        let content = (self.level, self.vectors.compute_root());
        PartSummary {
            bounds: self.bounds,
            digest: Digest::hash_value("tallyhouse/view-part/v1", &content),
        }
    }
}

impl PartFilter {
    /// Returns the filter of a validated `plan` for views that are sorted by `sort_column`.
    pub fn new(table: &Table, plan: &QueryPlan, sort_column: Option<ColumnIndex>) -> Self {
        Self {
            codes: sort_column.and_then(|column| list_passing_codes(table, &plan.filter, column)),
            days: plan.compute_day_range(&table.definition.schema),
        }
    }

    fn selects(&self, bounds: PartBounds) -> bool {
        let has_code = |codes: &Vec<u32>| {
            let index = codes.partition_point(|code| *code < bounds.min_code);
            (codes.get(index)).is_some_and(|code| *code <= bounds.max_code)
        };
        self.codes.as_ref().is_none_or(has_code)
            && self.days.is_none_or(|days| days.overlaps(bounds.days))
    }
}

pub(crate) fn verify_tree<'a>(
    tree: &'a Tree,
    expected: Digest,
    layout_digest: Digest,
    filter: &PartFilter,
) -> Result<Vec<&'a OpenedPart>, CoverError> {
    let root = (tree.compute_root(OpenedPart::summarize)).ok_or(CoverError::Malformed)?;
    let actual = Digest::hash_value("tallyhouse/view-root/v1", &(layout_digest, Some(root)));
    if actual != expected {
        return Err(CoverError::WrongRoot { expected, actual });
    }
    match tree.iter_pruned().any(|x| filter.selects(x.bounds)) {
        true => Err(CoverError::Incomplete),
        false => Ok(tree.iter_leaves().collect()),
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
    conjuncts.retain(|conjunct| conjunct.list_columns().iter().all(|x| *x == column));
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
