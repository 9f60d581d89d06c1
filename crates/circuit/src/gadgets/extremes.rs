//! MIN and MAX without a histogram: the claimed value is a bound, and it is attained.

use serde::{Deserialize, Serialize};
use tallyhouse_plan::Interval;
use tallyhouse_primitives::{I256, IntVector};

use super::{GroupShape, Rows, arithmetic::WeightedValue};
use crate::{
    builder::{FormatVersion, Wire},
    interval::IntervalExt,
    solver::RowFunction,
};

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
        let marks = solution.map(|solution| solution.mark_attaining_rows(index));
        let is_boolean = weight.bounds.is_boolean() && !rows.has_unproved_sums;
        let (distance, is_attained, is_occupied);
        if is_boolean || rows.has_unproved_sums || !table.builder.has_version(FormatVersion::V4) {
            distance = table.add_small_witness(bounds.get_span(), distances.as_ref());
            is_attained = table.add_solved_witness(
                "is_attained",
                table.row_count(),
                Interval::BOOLEAN,
                marks,
            );
            is_occupied = if is_boolean {
                weight
            } else {
                weight.is_positive()
            };
            (is_attained * distance).assert_zero("the extreme is attained");
        } else {
            is_attained = table.add_solved_witness(
                "is_attained",
                table.row_count(),
                Interval::BOOLEAN,
                marks,
            );
            distance = add_distance_or_count(is_attained, weight, bounds.get_span(), distances);
            is_occupied = table.add_constant(1);
        }
        if let Some(is_exact) = is_exact {
            (is_attained * !*is_exact).assert_zero("an exact value attains the extreme");
        }
        let key = [&rows.keys[..], &[*value - distance * sign]].concat();
        let weights = [&rows.sums[..], &[is_occupied * is_attained]].concat();
        table.add_interaction(bus, &key, &weights);
    }
    extreme
}

/// Returns a non-negative distance, which is 0 where `is_attained` is set. Its limbs are free on those
/// rows, and prove instead that `count` is positive.
fn add_distance_or_count<'a>(
    is_attained: Wire<'a>,
    count: Wire<'a>,
    max_distance: I256,
    distances: Option<IntVector>,
) -> Wire<'a> {
    let (table, excess) = (count.table, is_attained * (count - 1));
    let values = (table.builder.get_solver().zip(distances))
        .map(|(solver, distances)| solver.add_wire(distances, excess));
    // The class covers all counts, so that it does not depend on which rows attain the extreme.
    let limbs =
        table.add_small_witness_beside(max_distance.max(count.bounds.max), values.as_ref(), count);
    is_attained.assert_boolean();
    (is_attained * limbs - excess).assert_zero("the extreme is attained");
    (limbs - excess).with_bounds(Interval::new(0, max_distance))
}

/// As [`prove_extreme`], for `sources` that are columns of the table of `target`, whose first sum is
/// the total of theirs. Values are compared within their row, so no distance is sent over a bus.
///
/// # Soundness
///
/// The first sum of every source must be proved non-negative, and every value must be exact.
pub fn prove_aligned_extreme<'a>(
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
    let extreme =
        table.add_solved_witness("aligned extreme", row_count, bounds.include_zero(), values);

    let (mut distances, mut attained_count) = (Vec::new(), table.add_constant(0));
    for (index, ExtremeSource { rows, value, .. }) in sources.iter().enumerate() {
        let distance = WeightedValue {
            value: (*value - extreme) * direction.get_sign(),
            weight: rows.get_sum(0),
            values: solution.map(|solution| solution.compute_distances(index, extreme)),
        };
        let marks = solution.map(|solution| solution.mark_attaining_rows(index));
        let is_selected =
            table.add_solved_witness("is_selected", row_count, Interval::BOOLEAN, marks);
        (is_selected * distance.value).assert_zero("the selected value is the extreme");
        attained_count = attained_count + is_selected * distance.weight;
        distances.push(distance);
    }
    table.assert_small_where(bounds.get_span(), &distances);

    // A sum that is not zero has a term that is not: a selected source that has rows.
    let count = target.get_sum(0);
    let has_rows =
        table.derive_witness("has_rows", Interval::BOOLEAN, RowFunction::IsNonzero(count));
    (count * !has_rows).assert_zero("has_rows");
    (attained_count.with_bounds(count.bounds) + !has_rows)
        .commit_value()
        .assert_nonzero();
    extreme
}
