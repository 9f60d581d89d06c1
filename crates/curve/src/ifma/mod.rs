//! Curve arithmetic over eight AVX-512 IFMA lanes. `journal/msm.md` has the measurements.

mod affine;
mod buckets;
mod decompress;
mod field;
mod horner;
mod miller;
mod pippenger;
mod tower;

pub(crate) use miller::PreparedGroup;
pub use pippenger::{BitTerms, Window};

/// Proof that the processor supports the instructions that this module uses.
#[derive(Debug, Clone, Copy)]
pub struct Ifma(());

impl Ifma {
    pub fn detect() -> Option<Self> {
        let is_supported =
            is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512dq");
        is_supported.then_some(Self(()))
    }
}
