//! Multilinear extensions. Coordinate `i` of a point belongs to bit `i` of an index.

use crate::{
    Backend, Field, Scalar,
    packed::{Kernel, LANE_COUNT, MAX_PRODUCT_TERMS, Packed},
};

/// Shorter dot products do not repay the sum over the lanes.
const MIN_PACKED_LENGTH: usize = 32;

/// Returns `eq(point, index)` for every index below `2^point.len()`.
pub fn build_eq_table(point: &[Scalar]) -> Vec<Scalar> {
    let mut table = Vec::with_capacity(1 << point.len());
    table.push(Scalar::ONE);
    for coordinate in point {
        for index in 0..table.len() {
            let high = table[index] * coordinate;
            table[index] -= high;
            table.push(high);
        }
    }
    table
}

/// Returns `eq(left, right)`. The shorter point is extended with zeros.
pub fn evaluate_eq(left: &[Scalar], right: &[Scalar]) -> Scalar {
    let get = |point: &[Scalar], index: usize| point.get(index).copied().unwrap_or(Scalar::ZERO);
    (0..left.len().max(right.len()))
        .map(|index| {
            let (x, y) = (get(left, index), get(right, index));
            (x * y).double() + Scalar::ONE - x - y
        })
        .product()
}

/// Evaluates the multilinear extension of `values`, padded with zeros, at `point`.
///
/// Values at indexes from `2^point.len()` on are ignored.
pub fn evaluate_multilinear(values: &[Scalar], point: &[Scalar]) -> Scalar {
    let mut values = values.to_vec();
    for coordinate in point {
        let length = values.len().div_ceil(2);
        values.resize(2 * length, Scalar::ZERO);
        for index in 0..length {
            let low = values[2 * index];
            values[index] = low + (values[2 * index + 1] - low) * coordinate;
        }
        values.truncate(length);
    }
    values.first().copied().unwrap_or(Scalar::ZERO)
}

/// Returns the sum of `left[i] * right[i]`. The shorter slice is extended with zeros.
pub fn compute_dot_product(left: &[Scalar], right: &[Scalar]) -> Scalar {
    let length = left.len().min(right.len());
    if length < MIN_PACKED_LENGTH {
        return left.iter().zip(right).map(|(x, y)| x * y).sum();
    }
    let [left, right] = [left, right].map(|values| values[..length].as_chunks());
    Backend::default().run(DotProduct([left.0, right.0])) + compute_dot_product(left.1, right.1)
}

struct DotProduct<'a>([&'a [[Scalar; LANE_COUNT]]; 2]);

impl Kernel for DotProduct<'_> {
    type Output = Scalar;

    fn run<P: Packed>(self) -> Scalar {
        let [left, right] = self.0.map(|values| values.chunks(MAX_PRODUCT_TERMS));
        let mut total = P::zero();
        P::vectorize(
            #[inline(always)]
            || {
                for (left, right) in left.zip(right) {
                    let mut sum = P::new_product_sum();
                    for (x, y) in left.iter().zip(right) {
                        P::add_product(&mut sum, &P::from_scalars(x), &P::from_scalars(y));
                    }
                    total = total.add(&P::reduce_product_sum(&sum));
                }
            },
        );
        total.to_scalars().iter().sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packed_dot_products_match_scalar_ones() {
        let values = build_eq_table(
            &[3, 5, 7, 9, 11, 13, 15, 17, 19, 21, 23].map(|x| Scalar::from(x).shr(99)),
        );
        for length in [31, 32, 39, 512, 1_027] {
            let (left, right) = (&values[..length], &values[7..]);
            let expected = left.iter().zip(right).map(|(x, y)| x * y).sum();
            assert_eq!(compute_dot_product(left, right), expected);
        }
    }

    #[test]
    fn coordinate_zero_is_the_lowest_index_bit() {
        let values = [10, 11, 12, 13, 14].map(Scalar::from);
        let point = [1, 1, 0].map(Scalar::from);
        assert_eq!(evaluate_multilinear(&values, &point), values[3]);
        assert_eq!(build_eq_table(&point)[3], Scalar::ONE);
    }

    #[test]
    fn eq_table_and_evaluations_agree() {
        let left = [5, 8, 13].map(Scalar::from);
        let right = [21, 34, 55, 89].map(Scalar::from);
        let table = build_eq_table(&left);
        let expected = evaluate_eq(&left, &right);
        assert_eq!(evaluate_multilinear(&table, &right), expected);
        let right_table = build_eq_table(&right);
        assert_eq!(compute_dot_product(&table, &right_table), expected);
    }
}
