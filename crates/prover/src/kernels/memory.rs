//! How much the kernels store instead of recomputing it, and the memory that this takes.

use std::cell::Cell;

use tallyhouse_proof::program::Table;

use super::{LANE_BITS, SLOT_BITS, lookup::MAX_NARROW_LENGTH};

/// The size of a field element on the IFMA backend. AVX2 needs 36 bytes and the portable backend 32,
/// but a coordinator's estimate must hold for a worker with any backend.
const ELEMENT_BYTES: usize = 40;
/// A tree of this size stays in the processor's caches, so recomputing gains nothing.
const CACHED_TREE_BYTES: usize = 8 << 20;
/// Above this size, a tree recomputes a further level. That takes about as long as reading it from
/// a busy memory bus, and far less than touching fresh memory.
pub const LARGE_TREE_BYTES: usize = 32 << 20;
/// The same for leaves without cheap parents, whose level 1 takes longer to recompute.
const LARGE_COSTLY_TREE_BYTES: usize = 256 << 20;
const MAX_FIRST_STORED_LEVEL: usize = 3;
/// The first stored level under [`TreeStorage::Compact`].
const COMPACT_FIRST_STORED_LEVEL: usize = 6;
/// A row sumcheck recomputes its inputs until they fit the larger of these two sizes.
const ROW_SUMCHECK_BYTES_PER_ROW: usize = 48;
const SMALL_ROW_SUMCHECK_BYTES: usize = 8 << 20;
/// Recomputing an input after more rounds would need too many integer registers.
const MAX_FIRST_STORED_ROUND: usize = 5;
/// The two factors of a product, and the linear term that is added to each.
const INPUTS_PER_PRODUCT: usize = 4;
/// Weights, chunk lists and the tables of the last rounds.
const OVERHEAD_BYTES_PER_ROW: usize = 2;
/// The same for each leaf of a compact tree: a row, a weight and an entry for each chunk.
const COMPACT_OVERHEAD_BYTES: usize = 1;

/// The trade between the memory and the time of the tree of a program's buses. It changes no proof.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TreeStorage {
    Default,
    /// A twelfth of the memory, for several times the time.
    Compact,
}

thread_local! {
    static TREE_STORAGE: Cell<TreeStorage> = const { Cell::new(TreeStorage::Default) };
}

/// Restores the thread's previous [`TreeStorage`], also when a cancelled proof unwinds.
struct StorageGuard(TreeStorage);

impl Drop for StorageGuard {
    fn drop(&mut self) {
        TREE_STORAGE.set(self.0);
    }
}

impl TreeStorage {
    /// Applies `self` to the proofs and the cost estimates that `work` starts on this thread.
    pub fn run_scope<T>(self, work: impl FnOnce() -> T) -> T {
        let _guard = StorageGuard(TREE_STORAGE.replace(self));
        work()
    }

    pub fn get_current() -> Self {
        TREE_STORAGE.get()
    }
}

/// Returns the size of all levels from `level` up: two elements per node.
fn count_level_bytes(leaf_count: usize, level: usize) -> usize {
    leaf_count.saturating_mul(4 * ELEMENT_BYTES) >> level
}

/// Returns the lowest level that a tree stores. `has_cheap_parents` tells whether integer arithmetic
/// can answer the first rounds over level 1 for most leaves.
pub(super) fn choose_first_stored_level(leaf_count: usize, has_cheap_parents: bool) -> usize {
    let is_cached = count_level_bytes(leaf_count, 1) <= CACHED_TREE_BYTES;
    if TreeStorage::get_current() == TreeStorage::Compact {
        return COMPACT_FIRST_STORED_LEVEL;
    }
    let fastest = if has_cheap_parents && !is_cached {
        2
    } else {
        1
    };
    // Without integer rounds, the leaf layer alone needs as much as the levels from 2 up.
    let (last, max_bytes) = match has_cheap_parents {
        true => (MAX_FIRST_STORED_LEVEL, LARGE_TREE_BYTES),
        false => (2, LARGE_COSTLY_TREE_BYTES),
    };
    let fits = |level: &usize| count_level_bytes(leaf_count, *level) <= max_bytes;
    (fastest..last).find(fits).unwrap_or(last)
}

/// Returns the number of variables that are bound when the recomputed `level` is first stored.
pub(super) fn count_unstored_rounds(level: usize, first_stored_level: usize) -> usize {
    // The level below the stored ones fits their memory unbound, and each lower one is twice as large.
    let round_count = first_stored_level.saturating_sub(level + 1);
    match first_stored_level > MAX_FIRST_STORED_LEVEL {
        true => round_count,
        false => round_count.min(1),
    }
}

/// Returns the lowest level that a tree of `node_count` look-up nodes stores.
pub(super) fn choose_first_lookup_level(node_count: usize) -> usize {
    usize::from(count_level_bytes(node_count, 0) > LARGE_TREE_BYTES)
}

/// Returns the first round in which a row sumcheck may store its `input_count` inputs.
pub(super) fn choose_first_stored_round(vector_count: usize, input_count: usize) -> usize {
    let row_count = vector_count << LANE_BITS;
    let max_bytes = SMALL_ROW_SUMCHECK_BYTES.max(row_count * ROW_SUMCHECK_BYTES_PER_ROW);
    let fits = |round: &usize| (row_count * input_count * ELEMENT_BYTES) >> round <= max_bytes;
    (0..MAX_FIRST_STORED_ROUND)
        .find(fits)
        .unwrap_or(MAX_FIRST_STORED_ROUND)
}

/// Estimates the peak memory of a [`FractionTree`](super::FractionTree) with `leaf_count` leaves
/// that are not padding or look-up nodes.
pub fn estimate_tree_bytes(leaf_count: usize) -> usize {
    if TreeStorage::get_current() == TreeStorage::Compact {
        return count_level_bytes(leaf_count, COMPACT_FIRST_STORED_LEVEL)
            .saturating_add(leaf_count.saturating_mul(COMPACT_OVERHEAD_BYTES));
    }
    let [fastest, smaller] = [1, 2].map(|level| count_level_bytes(leaf_count, level));
    let stored_bytes = fastest.min(LARGE_COSTLY_TREE_BYTES).max(smaller);
    stored_bytes.saturating_add(leaf_count.saturating_mul(OVERHEAD_BYTES_PER_ROW))
}

/// Estimates the peak memory of the tree and the sumchecks of a look-up of `row_count` rows in a
/// table of `length` entries, besides the [`LARGE_TREE_BYTES`] that a whole tree may add.
pub fn estimate_lookup_bytes(row_count: usize, length: usize) -> usize {
    // Without a grid, the sumcheck over nodes holds all its rows and then half of them.
    let node_bytes = match length <= MAX_NARROW_LENGTH {
        true => 2 * ELEMENT_BYTES,
        false => 6 * ELEMENT_BYTES,
    };
    let row_bytes = (node_bytes >> SLOT_BITS) + OVERHEAD_BYTES_PER_ROW;
    row_count
        .saturating_mul(row_bytes)
        .saturating_add(count_level_bytes(length, 0))
}

/// Estimates the peak memory of a [`RowSumcheck`](super::RowSumcheck) over `table`, whose columns
/// are zero from `row_count` on. `product_count` counts its products of non-constant expressions.
pub fn estimate_row_sumcheck_bytes(table: &Table, product_count: usize, row_count: usize) -> usize {
    let input_count = match TreeStorage::get_current() {
        TreeStorage::Default => table.nodes().len(),
        // A linear expression is one input, whatever its length. A compact proof has no room for a margin.
        TreeStorage::Compact => (table.nodes().len()).min(INPUTS_PER_PRODUCT * (product_count + 1)),
    };
    let input_bytes = input_count * ELEMENT_BYTES;
    let row_bytes = ROW_SUMCHECK_BYTES_PER_ROW.max(input_bytes >> MAX_FIRST_STORED_ROUND)
        + OVERHEAD_BYTES_PER_ROW;
    let [unbound, bound] = [input_bytes, row_bytes].map(|bytes| row_count.saturating_mul(bytes));
    unbound.min(SMALL_ROW_SUMCHECK_BYTES).max(bound)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_estimate_covers_the_levels_that_a_tree_stores() {
        for leaf_count in (3..30).flat_map(|bits| [2 << bits, 3 << bits]) {
            let bytes = count_level_bytes(leaf_count, choose_first_lookup_level(leaf_count));
            assert!(bytes <= LARGE_TREE_BYTES + estimate_lookup_bytes(leaf_count << SLOT_BITS, 1));
            for has_cheap_parents in [false, true] {
                let level = choose_first_stored_level(leaf_count, has_cheap_parents);
                assert!(count_level_bytes(leaf_count, level) <= estimate_tree_bytes(leaf_count));
            }
        }
    }
}
