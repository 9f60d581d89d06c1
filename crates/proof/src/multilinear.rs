//! Multilinear extensions of structured vectors, in time linear in the number of variables.

use std::collections::BTreeMap;

use tallyhouse_field::{Field, Scalar};

/// Returns `1, base, base^2, ...`.
pub fn iterate_powers(base: Scalar) -> impl Iterator<Item = Scalar> {
    std::iter::successors(Some(Scalar::ONE), move |power| Some(power * base))
}

/// Returns `eq(point, index)`, which is zero if `index` has more bits than `point`.
pub fn evaluate_eq_at_index(point: &[Scalar], mut index: usize) -> Scalar {
    let mut product = Scalar::ONE;
    for coordinate in point {
        product *= match index & 1 {
            0 => Scalar::ONE - coordinate,
            _ => *coordinate,
        };
        index >>= 1;
    }
    if index == 0 { product } else { Scalar::ZERO }
}

/// Returns the sum over `j < end` of the product of `factors[i][bit i of j]`.
fn sum_products_below(factors: impl Iterator<Item = [Scalar; 2]>, mut end: usize) -> Scalar {
    let (mut below, mut total) = (Scalar::ZERO, Scalar::ONE);
    for [low, high] in factors {
        below = match end & 1 {
            0 => below * low,
            _ => below * high + total * low,
        };
        total *= low + high;
        end >>= 1;
    }
    if end == 0 { below } else { total }
}

/// Returns the sum over `j < end` of `eq(point, j)`.
pub fn sum_eq_below(point: &[Scalar], end: usize) -> Scalar {
    sum_products_below(point.iter().map(|x| [Scalar::ONE - x, *x]), end)
}

/// Returns the sum over `j < end` of `eq(left, j) * eq(right, j)`, for points of equal length.
pub fn sum_eq_products_below(left: &[Scalar], right: &[Scalar], end: usize) -> Scalar {
    let factors = (left.iter().zip(right)).map(|(x, y)| {
        let high = x * y;
        [Scalar::ONE - x - y + high, high]
    });
    sum_products_below(factors, end)
}

/// Returns the sum over `j` of `eq(left, j) * eq(right, j + 1)`, for points of equal length.
pub fn sum_shifted_eq_products(left: &[Scalar], right: &[Scalar]) -> Scalar {
    let (mut sum, mut carry) = (Scalar::ZERO, Scalar::ONE);
    for (x, y) in left.iter().zip(right) {
        let both = x * y;
        sum = sum * (Scalar::ONE - x - y + both.double()) + carry * (y - both);
        carry *= x - both;
    }
    sum
}

/// Returns the sum over `j < end` of `eq(left, j) * eq(right, j + offset)`, where an index that is
/// negative or too wide has the factor zero.
pub fn sum_offset_eq_products(
    left: &[Scalar],
    right: &[Scalar],
    offset: isize,
    end: usize,
) -> Scalar {
    let get_factors = |point: &[Scalar], index| {
        let coordinate = point.get(index).copied().unwrap_or_default();
        [Scalar::ONE - coordinate, coordinate]
    };
    // Over the lower bits of `j`: by the upper bits of their sum with `offset`, and by whether they are
    // below those of `end`. There are at most four such states.
    let mut sums = BTreeMap::from([((offset, false), Scalar::ONE)]);
    let bit_count = left.len().max(right.len());
    for index in 0..bit_count {
        let ([low, high], end_bit) = (get_factors(right, index), (end >> index & 1) as isize);
        for ((carry, is_below), sum) in std::mem::take(&mut sums) {
            for (bit, factor) in (0..).zip(get_factors(left, index)) {
                let state = (
                    (carry + bit) >> 1,
                    bit < end_bit || bit == end_bit && is_below,
                );
                let right_factor = if (carry + bit) & 1 == 0 { low } else { high };
                *sums.entry(state).or_default() += sum * factor * right_factor;
            }
        }
    }
    sums.retain(|(carry, is_below), _| *carry == 0 && (*is_below || end >> bit_count != 0));
    sums.values().sum()
}

/// Returns the sum over `j < end` of `j * eq(point, j)`.
pub fn sum_eq_indexes_below(point: &[Scalar], mut end: usize) -> Scalar {
    // Each is a sum of `eq` over the lower bits, and the same with the factor `j`.
    let (mut below, mut total) = ([Scalar::ZERO; 2], Scalar::ZERO);
    for (high, power) in point.iter().zip(iterate_powers(Scalar::from(2))) {
        let ([weight, sum], low) = (below, Scalar::ONE - high);
        below = match end & 1 {
            0 => [weight * low, sum * low],
            _ => [
                weight * high + low,
                (sum + weight * power) * high + total * low,
            ],
        };
        total += power * high;
        end >>= 1;
    }
    let [_, sum] = below;
    if end == 0 { sum } else { total }
}

#[cfg(test)]
mod tests {
    use tallyhouse_field::{build_eq_table, compute_dot_product};

    use super::*;

    #[test]
    fn closed_forms_match_explicit_tables() {
        let (left, right) = ([5, 8, 13].map(Scalar::from), [3, 7, 19].map(Scalar::from));
        let (left_table, right_table) = (build_eq_table(&left), build_eq_table(&right));
        for end in 0..10 {
            let prefix = &left_table[..end.min(8)];
            let expected = left_table.get(end).copied().unwrap_or_default();
            assert_eq!(evaluate_eq_at_index(&left, end), expected);
            assert_eq!(sum_eq_below(&left, end), prefix.iter().sum());
            let expected = compute_dot_product(prefix, &Vec::from_iter((0..8).map(Scalar::from)));
            assert_eq!(sum_eq_indexes_below(&left, end), expected);
            let expected = compute_dot_product(prefix, &right_table);
            assert_eq!(sum_eq_products_below(&left, &right, end), expected);
        }
        let expected = compute_dot_product(&left_table, &right_table[1..]);
        assert_eq!(sum_shifted_eq_products(&left, &right), expected);
    }
}
