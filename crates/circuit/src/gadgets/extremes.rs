//! MIN and MAX without a histogram: the claimed value is a bound, and it is attained.

use serde::{Deserialize, Serialize};
use tallyhouse_plan::Interval;
use tallyhouse_primitives::I256;

use super::{GroupShape, Rows};
use crate::{builder::Wire, interval::IntervalExt};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Direction {
    Min,
    Max,
}

impl Direction {
    /// Returns the factor that turns the extreme into a minimum.
    pub fn get_sign(self) -> i64 {
        match self {
            Self::Min => 1,
            Self::Max => -1,
        }
    }
}

/// Rows whose first sum counts the occurrences of `value` in the group `rows.keys`.
pub struct ExtremeSource<'a> {
    pub rows: Rows<'a>,
    pub value: Wire<'a>,
    /// Where this is not 1, `value` only bounds the row's values, and cannot attain the extreme.
    pub is_exact: Option<Wire<'a>>,
}

/// Returns the extreme value of each row of `target`, whose first sum is the number of occurrences
/// that the row stands for. The result is unconstrained where that count is zero.
///
/// Every source row moves its count to the bus entry `(keys, value -+ distance)`, for a
/// non-negative distance of its choice, and each target row takes its count from `(keys, extreme)`.
/// All counts are proved non-negative, so nothing cancels and every value is bounded by an extreme
/// of its group. A second weight requires one occupied source row at distance 0.
///
/// Any further sums travel with the counts, which proves them as a GROUP BY would.
pub fn prove_extreme<'a>(
    direction: Direction,
    sources: &[ExtremeSource<'a>],
    target: &Rows<'a>,
    shape: &GroupShape,
    bounds: Interval,
) -> Wire<'a> {
    let (table, row_count) = (target.table, target.row_count);
    let solution = (table.builder.get_solver())
        .map(|solver| solver.find_extremes(direction, sources, target, shape, bounds));
    let solution = solution.as_deref();
    let values = solution.map(|solution| solution.list_extremes(row_count));
    let extreme = table.add_solved_witness("extreme", row_count, bounds.include_zero(), values);
    let bus = table.builder.add_bus();
    let key = [&target.keys[..], &[extreme]].concat();
    let weights = [&target.sums[..], &[target.get_sum(0).is_positive()]].concat();
    table.add_interaction(bus, &key, &Vec::from_iter(weights.into_iter().map(|x| -x)));

    let sign = I256::from(direction.get_sign());
    for (
        index,
        ExtremeSource {
            rows,
            value,
            is_exact,
        },
    ) in sources.iter().enumerate()
    {
        let (table, weight) = (rows.table, rows.get_sum(0));
        let distances = solution.map(|solution| solution.compute_distances(index, extreme));
        let distance = table.add_small_witness(bounds.get_span(), distances.as_ref());
        let marks = solution.map(|solution| solution.mark_attaining_rows(index));
        let is_attained =
            table.add_solved_witness("is_attained", table.row_count(), Interval::BOOLEAN, marks);
        let is_occupied = if weight.bounds.is_boolean() && !rows.has_unproved_sums {
            weight
        } else {
            weight.is_positive()
        };
        (is_attained * distance).assert_zero("the extreme is attained");
        if let Some(is_exact) = is_exact {
            (is_attained * !*is_exact).assert_zero("an exact value attains the extreme");
        }
        let key = [&rows.keys[..], &[*value - distance * sign]].concat();
        let weights = [&rows.sums[..], &[is_occupied * is_attained]].concat();
        table.add_interaction(bus, &key, &weights);
    }
    extreme
}
