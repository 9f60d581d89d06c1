//! Multilinear extensions. Coordinate `i` of a point belongs to bit `i` of an index.

use crate::{
    Backend, Field, Scalar,
    packed::{Kernel, LANE_COUNT, MAX_PRODUCT_TERMS, Packed},
};

/// Shorter dot products do not repay the sum over the lanes.
const MIN_PACKED_LENGTH: usize = 32;

/// Returns `eq(point, index)` for every index below `2^point.len()`.
pub fn build_eq_table(point: &[Scalar]) -> Vec<Scalar> {
    if 1 << point.len() >= MIN_PACKED_LENGTH {
        return Backend::default().run(EqTable(point));
    }
    let mut table = vec![Scalar::ONE];
    for coordinate in point {
        let highs = Vec::from_iter(table.iter().map(|weight| weight * coordinate));
        table
            .iter_mut()
            .zip(&highs)
            .for_each(|(low, high)| *low -= high);
        table.extend(highs);
    }
    table
}

/// Returns each entry of [`build_eq_table`] times `factor`.
pub(crate) fn build_packed_eq_table<P: Packed>(point: &[Scalar], factor: P) -> Vec<P> {
    let mut table = vec![factor; 1 << point.len()];
    for (bit, coordinate) in point.iter().enumerate() {
        let coordinate = P::broadcast(*coordinate);
        let (lows, highs) = table.split_at_mut_checked(1 << bit).unwrap_or_default();
        P::vectorize(
            #[inline(always)]
            || {
                for (low, high) in lows.iter_mut().zip(highs) {
                    *high = low.mul(&coordinate);
                    *low = low.sub(high);
                }
            },
        );
    }
    table
}

/// Returns [`build_eq_table`] of the first three coordinates of `point`, extended with zeros, and
/// the other coordinates.
pub(crate) fn split_lane_weights<P: Packed>(point: &[Scalar]) -> (P, &[Scalar]) {
    let (lane_point, upper_point) =
        (point.split_at_checked(LANE_COUNT.ilog2() as usize)).unwrap_or((point, &[]));
    let lanes = pad_lanes(build_eq_table(lane_point).into_iter());
    (P::from_scalars(&lanes), upper_point)
}

/// Returns the first eight `values`, extended with zeros.
#[inline(always)]
pub(crate) fn pad_lanes<T: Default>(mut values: impl Iterator<Item = T>) -> [T; LANE_COUNT] {
    std::array::from_fn(|_| values.next().unwrap_or_default())
}

struct EqTable<'a>(&'a [Scalar]);

impl Kernel for EqTable<'_> {
    type Output = Vec<Scalar>;

    fn run<P: Packed>(self) -> Vec<Scalar> {
        let (lane_weights, upper_point) = split_lane_weights::<P>(self.0);
        let table = build_packed_eq_table(upper_point, lane_weights);
        Vec::from_iter(table.iter().map(P::to_scalars)).into_flattened()
    }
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
        values.resize(values.len().next_multiple_of(2), Scalar::ZERO);
        let pairs = values.as_chunks().0.iter();
        values = Vec::from_iter(pairs.map(|[low, high]| low + (high - low) * coordinate));
    }
    values.first().copied().unwrap_or(Scalar::ZERO)
}

/// Returns the sum of `left[i] * right[i]`. The shorter slice is extended with zeros.
pub fn compute_dot_product(left: &[Scalar], right: &[Scalar]) -> Scalar {
    let length = left.len().min(right.len());
    if length < MIN_PACKED_LENGTH {
        return left.iter().zip(right).map(|(x, y)| x * y).sum();
    }
    let [left, right] = [left, right].map(|x| x.get(..length).unwrap_or(x).as_chunks());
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
