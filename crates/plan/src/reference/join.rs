//! The definition of the result of a join.

use std::collections::{BTreeMap, BTreeSet};

use tallyhouse_primitives::I256;
use tallyhouse_schema::{ColumnIndex, EncodedRows, Layout};

use super::{aggregate_values, group_rows};
use crate::{Cell, Expr, JoinKind, JoinSide, QueryPlan, QueryResult};

/// The values of a joined row, and the indexes of the rows that it derives from.
struct JoinedRow<'a> {
    values: Vec<Option<I256>>,
    left_index: usize,
    /// Empty without a match, and all matches in a mark join.
    right_indexes: &'a [usize],
}

impl JoinedRow<'_> {
    fn read_column(&self, column: ColumnIndex) -> Option<I256> {
        self.values.get(usize::from(column)).copied()?
    }

    fn evaluate(&self, expression: &Expr) -> I256 {
        expression.evaluate(&|column| self.read_column(column))
    }
}

/// Returns the group keys and the aggregates' arguments of each row that passes the filter of `plan`.
fn read_rows(
    plan: &QueryPlan,
    (layout, batches): (&Layout, &[EncodedRows]),
) -> Vec<Vec<Option<I256>>> {
    let rows = (batches.iter()).flat_map(|batch| (0..batch.row_count).map(move |row| (batch, row)));
    let read_row = |(batch, row): (&EncodedRows, usize)| {
        let read_column = |x| (layout.get_column(x)?).read_row(|x| batch.get_vector(x), row);
        let evaluate = |expression: &Expr| expression.evaluate(&read_column);
        let keys = plan.group_keys.iter().map(|key| Some(evaluate(key)));
        let arguments = (plan.aggregates.iter())
            .map(|x| (evaluate(&x.is_valid) == 1).then(|| evaluate(&x.argument)));
        (evaluate(&plan.filter) == 1).then(|| keys.chain(arguments).collect())
    };
    rows.filter_map(read_row).collect()
}

/// Returns the count that suppression uses for those of `rows` that pass `condition`: the distinct rows
/// of the side that has fewer. A row without a match has a right row of its own.
fn count_rows(rows: &[&JoinedRow], condition: &Expr) -> u64 {
    let rows = rows.iter().filter(|row| row.evaluate(condition) == 1);
    let left = BTreeSet::from_iter(rows.clone().map(|row| row.left_index));
    let right = BTreeSet::from_iter(rows.clone().flat_map(|row| row.right_indexes));
    let unmatched_count = rows.filter(|row| row.right_indexes.is_empty()).count();
    left.len().min(right.len() + unmatched_count) as u64
}

/// Executes a validated join over the rows of its two `tables`. Returns `None` for any other plan.
pub fn execute_join(
    plan: &QueryPlan,
    [left, right]: [(&Layout, &[EncodedRows]); 2],
) -> Option<QueryResult> {
    let (join, mut outer) = plan.get_join().zip(plan.to_outer_plan())?;
    let key_count = usize::from(join.key_count);
    let right_rows = read_rows(&plan.to_side_plan(JoinSide::Right)?, right);
    let mut matches = BTreeMap::<_, Vec<_>>::new();
    for (index, row) in right_rows.iter().enumerate() {
        matches
            .entry(row.get(..key_count)?)
            .or_default()
            .push(index);
    }
    let (mut rows, zeros) = (Vec::new(), vec![Some(I256::ZERO); join.group_keys.len()]);
    for (left_index, row) in (read_rows(plan, left).iter()).enumerate() {
        let index_lists = match (matches.get(row.get(..key_count)?), join.kind) {
            (None, JoinKind::Inner) => Vec::new(),
            (None, JoinKind::Left | JoinKind::Mark) => vec![&[][..]],
            (Some(indexes), JoinKind::Inner | JoinKind::Left) => indexes.chunks(1).collect(),
            (Some(indexes), JoinKind::Mark) => vec![&indexes[..]],
        };
        for right_indexes in index_lists {
            let right_row = right_indexes.first().and_then(|x| right_rows.get(*x));
            let mut values = [row, right_row.unwrap_or(&zeros).get(..zeros.len())?].concat();
            for (column, aggregate) in (zeros.len()..).zip(&join.aggregates) {
                let arguments = right_indexes
                    .iter()
                    .filter_map(|x| *right_rows.get(*x)?.get(column)?);
                let value =
                    aggregate_values(aggregate.function, arguments.map(|x| (x, 1)).collect());
                values.push(right_row.and(value));
            }
            rows.push(JoinedRow {
                values,
                left_index,
                right_indexes,
            });
        }
    }
    let rule = outer.suppression.take();
    let mut result = group_rows(&outer, rows.iter(), JoinedRow::read_column);
    let Some(rule) = rule else {
        return Some(result);
    };
    let mut groups = BTreeMap::<Vec<_>, Vec<_>>::new();
    for row in rows.iter().filter(|row| row.evaluate(&outer.filter) == 1) {
        let keys = outer.group_keys.iter().map(|key| row.evaluate(key));
        groups.entry(keys.collect()).or_default().push(row);
    }
    for (mut row, rows) in std::iter::zip(std::mem::take(&mut result.rows), groups.values()) {
        if !rule.shows_group(count_rows(rows, &Expr::TRUE), 0) {
            result.has_suppressed_groups = true;
            continue;
        }
        for (cell, aggregate) in row.cells.iter_mut().zip(&outer.aggregates) {
            let contributing = Expr::all([aggregate.filter.clone(), aggregate.is_valid.clone()]);
            let excluded = !aggregate.filter.clone();
            if !rule.shows_value(count_rows(rows, &contributing), count_rows(rows, &excluded)) {
                *cell = Cell::Withheld;
            }
        }
        result.rows.push(row);
    }
    Some(result)
}
