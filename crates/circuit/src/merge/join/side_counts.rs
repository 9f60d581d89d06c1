//! The counts by which a join is suppressed: the distinct rows of each side that pass a condition.
//! Joined rows would not do, since ten children of one parent would then disclose that parent.

use serde::Serialize;
use tallyhouse_plan::{Expr, Interval, JoinKind, JoinSide};

use super::{JoinCircuit, pairs::PairTable};
use crate::{
    QueryCircuit,
    builder::Wire,
    gadgets::{GroupShape, Grouping, Rows},
};

/// Where an outer aggregation has those counts: the left one of each condition, then the right ones.
#[derive(Debug, Clone, Serialize)]
pub struct SideCounts {
    first_sum: usize,
    /// The first condition is true.
    condition_count: usize,
    /// For each aggregate, the index of the condition of its contributing and of its excluded rows.
    aggregate_conditions: Vec<[usize; 2]>,
}

impl SideCounts {
    /// Adds the sums of the counts to `outer`.
    pub(super) fn append_sums(outer: &mut QueryCircuit) -> Self {
        let mut conditions = vec![Expr::TRUE];
        // A false condition has no sum, and so gets an index that is out of range.
        let mut find_index = |condition: Expr| {
            if condition != Expr::FALSE && !conditions.contains(&condition) {
                conditions.push(condition.clone());
            }
            (conditions.iter().position(|x| *x == condition)).unwrap_or(usize::MAX)
        };
        let aggregate_conditions = Vec::from_iter(outer.plan.aggregates.iter().map(|x| {
            let contributing = Expr::all([x.filter.clone(), x.is_valid.clone()]);
            [contributing, !x.filter.clone()].map(&mut find_index)
        }));
        let first_sum = outer.sums.len();
        outer.sums.extend([&conditions[..], &conditions].concat());
        outer.partials.sum_count = outer.sums.len();
        Self {
            first_sum,
            condition_count: conditions.len(),
            aggregate_conditions,
        }
    }

    /// Returns what each pair adds to the counts. `rows` has the keys and the conditions of the pairs.
    pub(super) fn count_side_rows<'a>(
        &self,
        join: &JoinCircuit,
        outer: &QueryCircuit,
        pairs: &PairTable<'a>,
        rows: &Rows<'a>,
    ) -> Vec<Wire<'a>> {
        let is_joined_row = match join.kind {
            JoinKind::Inner => pairs.is_matched,
            JoinKind::Left | JoinKind::Mark => pairs.is_pair,
        };
        let conditions = Vec::from_iter(
            (0..self.condition_count).map(|x| rows.get_sum(self.first_sum + x) * is_joined_row),
        );
        let row_counts = pairs.sides.each_ref().map(|side| side.get_sum(0));
        let mut sums = Vec::new();
        for side in JoinSide::BOTH {
            let is_own = |column: &u16| {
                (join.column_keys.get(usize::from(*column)))
                    .map_or(side == JoinSide::Right, |key| {
                        key.is_some_and(|key| key.0 == side)
                    })
            };
            // The group of a side determines the outer keys that read only that side.
            let other_keys = (outer.plan.group_keys.iter().zip(&rows.keys))
                .filter(|(key, _)| !key.list_columns().iter().all(is_own))
                .map(|(_, key)| *key);
            let marks = match side.select_item(pairs.group_ids) {
                Some(id) => mark_distinct_rows(id, other_keys.collect(), &conditions),
                None => conditions.clone(),
            };
            for (mark, condition) in marks.into_iter().zip(&conditions) {
                let mut sum = mark * side.select_item(row_counts);
                if join.kind.is_nullable(side) {
                    sum = sum + *condition * !pairs.is_matched * row_counts[0];
                }
                sums.push(sum);
            }
        }
        sums
    }

    /// Returns the size of each of the exact `groups` of a final step.
    pub fn count_group_rows<'a>(&self, groups: &Rows<'a>) -> Wire<'a> {
        self.select_smaller_count(groups, 0)
    }

    /// Returns the contributing and the excluded rows of the aggregate at `index`.
    pub fn count_aggregate_rows<'a>(&self, groups: &Rows<'a>, index: usize) -> [Wire<'a>; 2] {
        let conditions = (groups.table.builder).require_item(self.aggregate_conditions.get(index));
        (conditions.copied().unwrap_or_default()).map(|x| self.select_smaller_count(groups, x))
    }

    fn select_smaller_count<'a>(&self, groups: &Rows<'a>, condition: usize) -> Wire<'a> {
        if condition >= self.condition_count {
            return groups.table.add_constant(0);
        }
        let [left, right] =
            [0, self.condition_count].map(|x| groups.get_sum(self.first_sum + x + condition));
        (left - (left - right).is_at_least(0) * (left - right)).with_bounds(left.bounds)
    }
}

/// Returns, for each of `conditions`, a bit that is set on exactly one of the rows that pass it and
/// share `id` and `other_keys`.
fn mark_distinct_rows<'a>(
    id: Wire<'a>,
    other_keys: Vec<Wire<'a>>,
    conditions: &[Wire<'a>],
) -> Vec<Wire<'a>> {
    let (table, keys) = (id.table, [vec![id], other_keys].concat());
    let key_bounds = Vec::from_iter(keys.iter().map(|key| key.bounds));
    let mark_rows = |condition: &Wire<'a>| {
        let mark = table.add_witness("is_counted", Interval::BOOLEAN, |solver| {
            solver.mark_distinct_rows(&key_bounds, &keys, *condition)
        });
        (mark * (mark - *condition)).assert_zero("a counted row passes the condition");
        mark
    };
    let marks = Vec::from_iter(conditions.iter().map(mark_rows));
    let shape = GroupShape {
        sum_bounds: vec![Interval::new(0, table.row_count() as u64); 2 * marks.len()],
        key_bounds,
        max_group_count: table.row_count(),
    };
    let sources = [Rows {
        table,
        row_count: table.row_count(),
        keys,
        sums: [conditions, &marks].concat(),
        has_unproved_sums: false,
    }];
    let groups = (Grouping::new(table.builder, &sources, &shape).commit_sorted_groups()).rows;
    for (row_count, mark_count) in groups.sums.iter().zip(groups.sums.iter().skip(marks.len())) {
        (*row_count * !*mark_count).assert_zero("one row of each group is counted");
    }
    marks
}
