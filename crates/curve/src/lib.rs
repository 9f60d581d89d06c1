//! BLS12-381 points, multi-scalar multiplication and pairings.
//!
//! Nothing here runs in constant time.

#![allow(unsafe_code, reason = "calls into blst, SIMD and memory mapping")]

mod comb;
mod compressed;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod mapped;
mod msm;
mod pairing;
mod point_cache;
mod points;
#[cfg(test)]
mod tests;

pub use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective};
pub use comb::CombTable;
pub use compressed::{CompressedPoint, InvalidPoint, decompress_points};
pub use group::{Curve, CurveAffine, Group};
pub use mapped::{MappedFile, view_as_bytes, view_as_points};
pub use msm::{Bases, Msm, Scalars, WindowTable, compute_joint_msms, compute_msm, compute_msms};
pub use pairing::{PreparedPairings, is_pairing_product_one};
pub use point_cache::PointCache;
pub use points::{clear_cofactors, normalize_points};
