//! Leaves that are `eq` weights.
//!
//! On a group of vectors, such leaves are constants times one weight per group. Every numerator
//! above them is linear in that weight, so forms leave it out, and it is multiplied in last.

use tallyhouse_field::packed::{LANE_COUNT, Packed};
use tallyhouse_field::{Field, Scalar, invert_batch};

use crate::kernels::LANE_BITS;
use crate::kernels::packed_slices::{
    build_lane_weights, build_suffix_tables, build_weight_table, multiply, pack_lanes,
};

/// log2 of the vectors in a span. The weight of a span is multiplied into a form's coefficients.
pub const SPAN_BITS: usize = 8;

pub struct EqLeaves<P> {
    /// In binding order.
    point: Vec<Scalar>,
    pub row_count: usize,
    /// For each `slot_bits`, the weights of the groups within a span.
    inner: Vec<Vec<P>>,
    /// The weight of each span, including that of the lanes.
    pub outer: Vec<P>,
}

impl<P: Packed> EqLeaves<P> {
    pub fn new(point: &[Scalar], row_count: usize) -> Self {
        let (lane_point, vector_point) = point.split_at(LANE_BITS);
        let (inner_point, outer_point) = vector_point.split_at(vector_point.len().min(SPAN_BITS));
        Self {
            point: [vector_point, lane_point].concat(),
            row_count: row_count.min(1 << point.len()),
            inner: build_suffix_tables(inner_point, P::broadcast(Scalar::ONE)),
            outer: build_weight_table(outer_point, build_lane_weights(lane_point)),
        }
    }

    /// Returns the factor of the leaves in `slot` that the weight of their group lacks.
    pub fn get_slot_weight(&self, slot_bits: usize, slot: usize) -> Scalar {
        evaluate_eq_at_index(&self.point[..slot_bits], slot)
    }

    /// Multiplies each of `values`, of consecutive groups within a span, by the group's inner
    /// weight. With `slot_bits` 0, also clears the rows from `row_count` on.
    pub fn apply_inner_weights<'b>(
        &self,
        slot_bits: usize,
        first_group: usize,
        values: impl Iterator<Item = &'b mut P>,
    ) {
        let weights = &self.inner[slot_bits];
        let weights = &weights[first_group % weights.len()..];
        P::vectorize(
            #[inline(always)]
            || {
                for ((group, value), weight) in (first_group..).zip(values).zip(weights) {
                    *value = value.mul(weight);
                    let live_lanes = self.row_count.saturating_sub(group * LANE_COUNT);
                    if slot_bits == 0 && live_lanes < LANE_COUNT {
                        *value = multiply(
                            value,
                            &pack_lanes(std::iter::repeat_n(Scalar::ONE, live_lanes)),
                        );
                    }
                }
            },
        );
    }

    /// Returns `(factor, merged)` such that `factor * eq(merged, group)` is `eq(point, group)`
    /// times the weight of the group.
    pub fn merge_weights(&self, slot_bits: usize, point: &[Scalar]) -> (Scalar, Vec<Scalar>) {
        let pairs = point.iter().zip(&self.point[slot_bits..]);
        let mut sums: Vec<_> = (pairs.clone())
            .map(|(x, y)| (x * y).double() + Scalar::ONE - x - y)
            .collect();
        let factor = sums.iter().product();
        invert_batch(&mut sums);
        (
            factor,
            pairs
                .zip(sums)
                .map(|((x, y), inverse)| x * y * inverse)
                .collect(),
        )
    }
}

pub fn evaluate_eq_at_index(point: &[Scalar], index: usize) -> Scalar {
    let select = |(bit, x): (usize, &Scalar)| {
        if index >> bit & 1 == 1 {
            *x
        } else {
            Scalar::ONE - x
        }
    };
    point.iter().enumerate().map(select).product()
}
