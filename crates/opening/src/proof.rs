//! The messages of an opening.

use serde::{Deserialize, Serialize};
use tallyhouse_curve::CompressedPoint;
use tallyhouse_field::{Scalar, build_eq_table};
use tallyhouse_primitives::{CheckedSlice, Geometry, InvariantError, Level};

/// Proves the value at a point of a linear combination of commitments of mixed levels.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpeningProof {
    /// One step per level, from the page level up to the highest level in the combination.
    pub steps: Vec<OpeningStep>,
}

/// The points of one pairing equation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpeningStep {
    /// One freshly blinded commitment per secret of the level: to a quotient for the page level,
    /// and to a sub-unit for the other levels.
    pub parts: Vec<CompressedPoint>,
    /// Accounts for the blinders of both sides of the equation.
    pub correction: CompressedPoint,
}

/// Returns the weights that bind the variables that `level` adds to the level below it.
pub fn build_fold_weights(
    geometry: Geometry,
    level: Level,
    point: &[Scalar],
) -> Result<Vec<Scalar>, InvariantError> {
    let end = geometry.row_bits(level) as usize;
    let start = end.saturating_sub(geometry.fanout_bits.into());
    Ok(build_eq_table(point.try_get(start..end)?))
}
