//! The costs from which both sides derive the parts of a circuit that a proof does not name.
//! Changing one changes the proof format.

use tallyhouse_primitives::{Geometry, Level};

/// One row of one interaction or virtual look-up.
pub(crate) const LEAF_NS: u64 = 40;
/// One committed cell of at most 16 bits.
pub(crate) const SMALL_CELL_NS: u64 = 100;
/// One committed field element, such as an entry of a virtual look-up's pushforward.
const FULL_WIDTH_CELL_NS: u64 = 1_200;
/// One row of one factor in the row sumcheck.
pub(crate) const FACTOR_NS: u64 = 25;
/// One public value, which both the prover and the verifier compute.
pub(crate) const PUBLIC_CELL_NS: u64 = 100;
/// The fixed cost of virtual look-ups per row of a page. It includes a charge for the second
/// fraction tree's share of the proof, 6 to 13 KB.
const LOOKUP_PHASE_NS_PER_PAGE_ROW: u64 = 2_000;

/// Returns the cost of a look-up in a table of `length` entries from `row_count` rows: if it is
/// virtual, and if its results are committed.
pub(crate) fn estimate_lookup(geometry: Geometry, row_count: usize, length: usize) -> (u64, u64) {
    let (row_count, length) = (row_count as u64, length as u64);
    let fixed_cost = geometry.row_capacity(Level::Page) as u64 * LOOKUP_PHASE_NS_PER_PAGE_ROW;
    (
        fixed_cost + row_count * LEAF_NS + length * FULL_WIDTH_CELL_NS,
        (row_count + length) * (LEAF_NS + SMALL_CELL_NS),
    )
}
