//! Scalar and packed arithmetic in the BLS12-381 scalar field.

mod challenge;
mod multilinear;
pub mod packed;
pub mod pool;
mod prefetch;
mod scalar;

pub use blstrs::Scalar;
pub use challenge::Challenge;
pub use ff::{Field, PrimeField};
pub use multilinear::{build_eq_table, compute_dot_product, evaluate_eq, evaluate_multilinear};
pub use packed::Backend;
pub use prefetch::prefetch;
pub use scalar::{ScalarExt, invert_batch};
