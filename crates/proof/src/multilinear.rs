//! Multilinear extensions of structured vectors, in time linear in the number of variables.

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
            let expected = compute_dot_product(prefix, &right_table);
            assert_eq!(sum_eq_products_below(&left, &right, end), expected);
        }
        let expected = compute_dot_product(&left_table, &right_table[1..]);
        assert_eq!(sum_shifted_eq_products(&left, &right), expected);
    }
}
