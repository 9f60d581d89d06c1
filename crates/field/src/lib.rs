//! Scalar and packed arithmetic in the BLS12-381 scalar field.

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

mod backend;
mod challenge;
mod multilinear;
pub mod packed;
mod prefetch;
mod scalar;
mod vectors;

#[cfg(target_arch = "x86_64")]
pub use backend::{Avx2Support, IfmaSupport};
pub use backend::{Backend, BackendError};
pub use blstrs::Scalar;
pub use challenge::Challenge;
pub use ff::{Field, PrimeField};
pub use multilinear::{build_eq_table, compute_dot_product, evaluate_eq, evaluate_multilinear};
pub use prefetch::prefetch;
pub use scalar::{MODULUS, ScalarExt, invert_batch};
pub use vectors::{evaluate_integers, scale_integers, scale_values};
