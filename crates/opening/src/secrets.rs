//! The order of the secrets of a reference string.

use std::ops::Range;

use tallyhouse_primitives::{Geometry, Level};

/// The index of the hiding secret `xi` in a list with one item per secret.
pub const HIDING_INDEX: usize = 0;

/// Returns the indexes of the secrets that `level` adds: `tau`, `alpha` or `beta`.
pub fn get_secret_range(geometry: Geometry, level: Level) -> Range<usize> {
    let tau_end = 1 + usize::from(geometry.page_bits);
    match level {
        Level::Page => 1..tau_end,
        Level::Block => tau_end..tau_end + geometry.fanout(),
        Level::Segment => tau_end + geometry.fanout()..tau_end + 2 * geometry.fanout(),
    }
}

pub fn count_secrets(geometry: Geometry) -> usize {
    get_secret_range(geometry, Level::Segment).end
}
