//! MIN and MAX without a histogram: the claimed value is a bound, and it is attained.

use std::cell::LazyCell;

use serde::{Deserialize, Serialize};
use tallyhouse_plan::Interval;
use tallyhouse_primitives::{I256, IntVector};

use super::{GroupShape, RowLocator, Rows};
use crate::{
    builder::{Evaluator, Lane, Wire},
    interval::IntervalExt,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Direction {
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
pub(crate) struct ExtremeSource<'a> {
    pub rows: Rows<'a>,
    pub value: Wire<'a>,
    /// Where this is not 1, `value` only bounds the row's values, and cannot attain the extreme.
    pub is_exact: Option<Wire<'a>>,
}

/// The prover's solution.
struct Extremes<L> {
    /// The extreme of each target row, and the source and row that attain it.
    winners: Vec<Option<(L, usize, usize)>>,
    /// The values and the target rows of each source.
    sources: Vec<(Vec<L>, Vec<Option<u32>>)>,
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
pub(crate) fn prove_extreme<'a>(
    direction: Direction,
    sources: &[ExtremeSource<'a>],
    target: &Rows<'a>,
    shape: &GroupShape,
    bounds: Interval,
) -> Wire<'a> {
    match bounds.fits_bits(62) {
        true => build_extreme(direction, sources, target, shape, bounds, IntVector::I64),
        false => build_extreme(direction, sources, target, shape, bounds, IntVector::Wide),
    }
}

/// Computes the witnesses in the lane type that `to_vector` takes.
fn build_extreme<'a, L: Lane>(
    direction: Direction,
    sources: &[ExtremeSource<'a>],
    target: &Rows<'a>,
    shape: &GroupShape,
    bounds: Interval,
    to_vector: fn(Vec<L>) -> IntVector,
) -> Wire<'a> {
    let solution = LazyCell::new(|| find_extremes::<L>(direction, sources, target, shape));
    let (table, row_count) = (target.table, target.row_count);
    let extreme = table.add_short_witness("extreme", row_count, bounds.include_zero(), || {
        let winners = solution.winners.iter().take(row_count);
        let values = winners.map(|winner| winner.map_or(I256::ZERO, |(value, ..)| value.into()));
        IntVector::from_values(&Vec::from_iter(values))
    });
    let bus = table.builder.add_bus();
    let key = [&target.keys[..], &[extreme]].concat();
    let weights = [&target.sums[..], &[target.sums[0].is_positive()]].concat();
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
        let (table, weight) = (rows.table, rows.sums[0]);
        let distance = table.add_small_witness("distance", bounds.get_span(), || {
            let extremes = evaluate_lanes::<L>(extreme);
            let (values, target_rows) = &solution.sources[index];
            let measure = |(value, row): (&L, &Option<u32>)| {
                let extreme = row.map_or(*value, |row| extremes[row as usize]);
                value.subtract(extreme).multiply(L::from_wide(sign))
            };
            to_vector(values.iter().zip(target_rows).map(measure).collect())
        });
        let is_attained = table.add_witness("is_attained", Interval::BOOLEAN, || {
            let mut bits = vec![0; table.row_count()];
            for (_, _, row) in solution.winners.iter().flatten().filter(|x| x.1 == index) {
                bits[*row] = 1;
            }
            IntVector::U8(bits)
        });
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

fn evaluate_lanes<L: Lane>(wire: Wire) -> Vec<L> {
    Evaluator::new(wire.table, &[wire]).collect_column(wire.table.row_count())
}

fn find_extremes<'a, L: Lane>(
    direction: Direction,
    sources: &[ExtremeSource<'a>],
    target: &Rows<'a>,
    shape: &GroupShape,
) -> Extremes<L> {
    let locator = RowLocator::new(&shape.key_bounds, &target.keys, target.sums[0]);
    let evaluate_source = |ExtremeSource { rows, value, .. }: &ExtremeSource<'a>| {
        (
            evaluate_lanes::<L>(*value),
            locator.locate_rows(&rows.keys, rows.sums[0]),
        )
    };
    let exact_flags = sources
        .iter()
        .map(|x| x.is_exact.map(evaluate_lanes::<i64>));
    let sources = Vec::from_iter(sources.iter().map(evaluate_source));
    let mut winners: Vec<Option<(L, usize, usize)>> = vec![None; target.table.row_count()];
    for (source, ((values, target_rows), flags)) in sources.iter().zip(exact_flags).enumerate() {
        for (row, (value, target_row)) in values.iter().copied().zip(target_rows).enumerate() {
            let Some(winner) = target_row.map(|row| &mut winners[row as usize]) else {
                continue;
            };
            let is_exact = || flags.as_ref().is_some_and(|flags| flags[row] == 1);
            if winner.is_none_or(|(best, ..)| match direction {
                _ if value == best => is_exact(),
                Direction::Min => value < best,
                Direction::Max => value > best,
            }) {
                *winner = Some((value, source, row));
            }
        }
    }
    Extremes { winners, sources }
}
