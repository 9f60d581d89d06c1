//! Challenges that packed arithmetic multiplies by cheaply.

use std::sync::LazyLock;

use crate::{Field, Scalar, ScalarExt};

/// One of 2^128 distinct field elements: `bits * 2^-156`.
///
/// The factor cancels three steps of Montgomery reduction in radix 2^52, so a packed product with
/// a challenge costs 60% of a general one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Challenge {
    /// `bits` in radix 2^52.
    #[cfg(target_arch = "x86_64")]
    pub(crate) limbs: [u64; 3],
    value: Scalar,
}

impl Challenge {
    pub fn new(bits: u128) -> Self {
        static FACTOR: LazyLock<Scalar> = LazyLock::new(|| Scalar::ONE.shr(156));
        Self {
            #[cfg(target_arch = "x86_64")]
            limbs: [0, 52, 104].map(|shift| (bits >> shift) as u64 % (1 << 52)),
            value: Scalar::from_i256(bits.into()) * *FACTOR,
        }
    }

    #[inline]
    pub fn value(&self) -> Scalar {
        self.value
    }
}
