//! Leaves that are `eq` weights.
//!
//! On a group of vectors, such leaves are constants times one weight per group. Every numerator
//! above them is linear in that weight, so forms leave it out, and it is multiplied in last.

use tallyhouse_field::packed::{LANE_COUNT, Packed};
use tallyhouse_field::{Field, Scalar, invert_batch, prefetch};

use crate::kernels::LANE_BITS;
use crate::kernels::packed_slices::{
    build_lane_weights, build_suffix_tables, build_weight_table, multiply, pack_lanes,
};

use crate::multilinear::evaluate_eq_at_index;

/// The range of log2 of the vectors in a span, whose weight is multiplied into a form's
/// coefficients. Longer spans need fewer such products, but larger tables.
const MIN_SPAN_BITS: usize = 8;
const MAX_SPAN_BITS: usize = 11;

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
        let span_bits = vector_point
            .len()
            .saturating_sub(4)
            .clamp(MIN_SPAN_BITS, MAX_SPAN_BITS);
        let (inner_point, outer_point) = vector_point.split_at(vector_point.len().min(span_bits));
        Self {
            point: [vector_point, lane_point].concat(),
            row_count: row_count.min(1 << point.len()),
            inner: build_suffix_tables(inner_point, P::broadcast(Scalar::ONE)),
            outer: build_weight_table(outer_point, build_lane_weights(lane_point)),
        }
    }

    pub fn count_span_groups(&self, slot_bits: usize) -> usize {
        self.inner[slot_bits].len()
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
                    prefetch(std::slice::from_ref(weight), 4, 1);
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
