//! The order in which sumchecks bind their variables.
//!
//! Coordinate `i` of a point in *index order* belongs to bit `i` of a row index. The lowest
//! [`LANE_BITS`] bits select a SIMD lane and are bound last, so the *binding order* of `n`
//! variables is `3, 4, .., n - 1, 0, 1, 2`: a point in index order, rotated left by `LANE_BITS`.

use tallyhouse_field::{Scalar, packed::LANE_COUNT};

/// log2 of the rows that are processed together.
pub const LANE_BITS: usize = LANE_COUNT.ilog2() as usize;

/// log2 of the rows in a node.
pub const SLOT_BITS: usize = 2;

/// The rows before a look-up's padding are a multiple of this, or else the whole table.
pub const LOOKUP_ROW_ALIGNMENT: usize = 128;

/// Returns the coordinates of `variable_count` variables in binding order.
pub fn iterate_binding_order(variable_count: usize) -> impl Iterator<Item = usize> {
    (LANE_BITS..variable_count).chain(0..variable_count.min(LANE_BITS))
}

/// Splits a point on rows into the coordinates of the slot bits and a point on nodes. Missing
/// coordinates are zero.
pub fn split_slots(point: &[Scalar]) -> ([Scalar; SLOT_BITS], Vec<Scalar>) {
    let mut rest = point.iter().copied();
    let lanes = Vec::from_iter(rest.by_ref().take(LANE_BITS));
    let slots = std::array::from_fn(|_| rest.next().unwrap_or_default());
    (slots, lanes.into_iter().chain(rest).collect())
}
