//! The 48-byte encoding of G1 points.

use std::{fmt, process, sync::LazyLock};

use blstrs::{G1Affine, G1Projective};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::CurveBackend;

/// From 3 to 13 ms of work.
const POINTS_PER_TASK: usize = 1024;
/// A batch of small answers never starts the thread pool.
const MAX_SEQUENTIAL_POINTS: usize = 4 * POINTS_PER_TASK;

/// A G1 point in the standard compressed encoding, held undecoded and possibly invalid.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CompressedPoint(#[serde(with = "serde_bytes")] pub [u8; 48]);

/// A [`CompressedPoint`] that does not encode a point of the curve.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} does not encode a point of the curve")]
pub struct InvalidPoint(pub CompressedPoint);

impl CompressedPoint {
    /// The point at infinity: the commitment to zeros with blinder zero.
    pub const IDENTITY: Self = {
        let mut bytes = [0; 48];
        bytes[0] = 0xc0;
        Self(bytes)
    };

    /// Decodes a point of the curve.
    ///
    /// # Soundness
    ///
    /// The point may lie outside G1. Check `is_torsion_free`, or pass every combination of such
    /// points through [`clear_cofactors`](crate::clear_cofactors) before using it.
    pub fn decompress(&self) -> Result<G1Affine, InvalidPoint> {
        Option::from(G1Affine::from_compressed_unchecked(&self.0)).ok_or(InvalidPoint(*self))
    }
}

/// Applies [`CompressedPoint::decompress`] to every point, with the same duty for the caller.
/// Uses all cores if there are many points.
pub fn decompress_points(points: &[CompressedPoint]) -> Result<Vec<G1Affine>, InvalidPoint> {
    // Clients call this, and a forked one has the global pool without its threads.
    static POOL_PROCESS_ID: LazyLock<u32> = LazyLock::new(process::id);
    if points.len() > MAX_SEQUENTIAL_POINTS && *POOL_PROCESS_ID == process::id() {
        let chunks = points.par_chunks(POINTS_PER_TASK).map(decompress_points);
        return Ok(chunks.collect::<Result<Vec<_>, _>>()?.concat());
    }
    CurveBackend::default().decompress_points(points)
}

impl Default for CompressedPoint {
    fn default() -> Self {
        Self::IDENTITY
    }
}

impl From<G1Affine> for CompressedPoint {
    fn from(point: G1Affine) -> Self {
        Self(point.to_compressed())
    }
}

impl From<G1Projective> for CompressedPoint {
    fn from(point: G1Projective) -> Self {
        Self(point.to_compressed())
    }
}

impl fmt::Debug for CompressedPoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "CompressedPoint({})", hex::encode(self.0))
    }
}
