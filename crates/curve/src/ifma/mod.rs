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
        use tallyhouse_field::Backend;
        matches!(Backend::default(), Backend::Ifma(_)).then_some(Self(()))
    }
}
