//! Multilinear extensions. Coordinate `i` of a point belongs to bit `i` of an index.

use crate::{Field, Scalar};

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
    left.iter().zip(right).map(|(x, y)| x * y).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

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
