//! BLS12-381 points, multi-scalar multiplication and pairings.
//!
//! Nothing here runs in constant time.

// No panics: `clippy.toml` lists the functions and macros that can panic.
#![cfg_attr(
    not(test),
    deny(
        clippy::disallowed_macros,
        clippy::disallowed_methods,
        clippy::indexing_slicing,
        clippy::string_slice
    )
)]
#![allow(unsafe_code, reason = "calls into blst, and SIMD")]

mod backend;
mod compressed;
mod decompress;
mod endomorphism;
mod msm;
mod packed;
mod pairing;
mod point_cache;
mod points;
mod root_hints;
#[cfg(test)]
mod tests;

pub use backend::CurveBackend;
pub use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective};
pub use compressed::{CompressedPoint, InvalidPoint, decompress_points};
pub use group::{Curve, CurveAffine, Group};
pub use msm::{
    Bases, BitTerms, Msm, Scalars, TABLE_WINDOW_BITS, Window, build_split_scalar, compute_msm,
    compute_msms, reference,
};
pub use pairing::{PreparedPairings, is_pairing_product_one};
pub use point_cache::PointCache;
pub use points::{are_torsion_free, clear_cofactors, normalize_points};
pub use root_hints::{HintedGroup, POINTS_PER_HINT, RootHint, recover_points};
