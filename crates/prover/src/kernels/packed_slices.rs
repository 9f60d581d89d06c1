//! Tables of `eq` weights and other operations on slices of packed elements.

use tallyhouse_field::packed::{LANE_COUNT, Packed};
use tallyhouse_field::{Challenge, Field, Scalar, build_eq_table, prefetch};

/// Packs up to eight `values`. The remaining lanes are zero.
pub fn pack_lanes<P: Packed>(values: impl IntoIterator<Item = Scalar>) -> P {
    let mut lanes = [Scalar::ZERO; LANE_COUNT];
    for (lane, value) in lanes.iter_mut().zip(values) {
        *lane = value;
    }
    P::from_scalars(&lanes)
}

pub fn sum_lanes<P: Packed>(value: &P) -> Scalar {
    value.to_scalars().iter().sum()
}

/// Returns the first `length` elements of `values`.
pub fn unpack<P: Packed>(values: &[P], length: usize) -> Vec<Scalar> {
    let mut scalars = Vec::with_capacity(values.len() * LANE_COUNT);
    for value in values {
        scalars.extend(value.to_scalars());
    }
    scalars.truncate(length);
    scalars
}

/// Returns, for each of `width` indexes, the sum of all lanes of all `partial_sums` at that index.
pub fn total_partial_sums<P: Packed>(
    partial_sums: &[impl AsRef<[P]>],
    width: usize,
) -> Vec<Scalar> {
    let mut totals = vec![P::zero(); width];
    for sums in partial_sums {
        add_assign(&mut totals, sums.as_ref());
    }
    totals.iter().map(sum_lanes).collect()
}

pub fn add_assign<P: Packed>(totals: &mut [P], values: &[P]) {
    P::vectorize(
        #[inline(always)]
        || {
            for (total, value) in totals.iter_mut().zip(values) {
                *total = total.add(value);
            }
        },
    );
}

/// Adds `weight * values[i]` to each `totals[i]`.
pub fn add_weighted<P: Packed>(totals: &mut [P], weight: &P, values: &[P]) {
    P::vectorize(
        #[inline(always)]
        || {
            for (total, value) in totals.iter_mut().zip(values) {
                *total = total.add(&value.mul(weight));
            }
        },
    );
}

pub fn multiply<P: Packed>(left: &P, right: &P) -> P {
    P::vectorize(
        #[inline(always)]
        || left.mul(right),
    )
}

/// Returns `eq(point, lane)` in each lane, for at most three coordinates.
pub fn build_lane_weights<P: Packed>(point: &[Scalar]) -> P {
    pack_lanes(build_eq_table(point))
}

/// Returns, for each `start` up to `point.len()`, the table of `factor * eq(point[start..], index)`.
pub fn build_suffix_tables<P: Packed>(point: &[Scalar], factor: P) -> Vec<Vec<P>> {
    let mut tables = vec![vec![factor]];
    for coordinate in point.iter().rev() {
        let coordinate = P::broadcast(*coordinate);
        let previous = &tables[tables.len() - 1];
        let mut table = Vec::with_capacity(2 * previous.len());
        P::vectorize(
            #[inline(always)]
            || {
                for weight in previous {
                    let high = weight.mul(&coordinate);
                    table.push(weight.sub(&high));
                    table.push(high);
                }
            },
        );
        tables.push(table);
    }
    tables.reverse();
    tables
}

/// Returns the table of `factor * eq(point, index)`.
pub fn build_weight_table<P: Packed>(point: &[Scalar], factor: P) -> Vec<P> {
    build_suffix_tables(point, factor).swap_remove(0)
}

/// Sets each of `rows`, of `width` values, to the line through rows `2 * row` and `2 * row + 1` at
/// `challenge`. Earlier rows must be bound first.
pub fn bind_rows<P: Packed>(
    values: &mut [P],
    width: usize,
    rows: std::ops::Range<usize>,
    challenge: &Challenge,
) {
    /// How many values ahead of the reads to prefetch.
    const PREFETCH_DISTANCE: usize = 24;
    P::vectorize(
        #[inline(always)]
        || {
            // The target at `index` is `offset` values before its first source.
            let (mut index, end) = (rows.start * width, rows.end * width);
            let (mut offset, distance) = (index, PREFETCH_DISTANCE.max(2 * width));
            while index < end {
                let mut sources = [0; 2];
                for (step, source) in sources.iter_mut().enumerate() {
                    let target = (index + step).min(end - 1);
                    if target == offset + width {
                        offset = target;
                    }
                    *source = target + offset;
                }
                prefetch(values, 2 * index + distance, 4);
                let [x, y] = sources;
                let (low, high) = (
                    [&values[x], &values[y]],
                    [&values[x + width], &values[y + width]],
                );
                [values[index], values[(index + 1).min(end - 1)]] =
                    P::interpolate_each(low, high, challenge);
                index += 2;
            }
        },
    );
}
