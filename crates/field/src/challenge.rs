//! Challenges that packed arithmetic multiplies by cheaply.

use std::sync::LazyLock;

use crate::{Field, Scalar, ScalarExt};

/// One of 2^128 distinct field elements: `bits * 2^-156`.
///
/// The factor cancels three steps of Montgomery reduction in radix 2^52, so a packed product with
/// a challenge costs 60% of a general one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Challenge {
    bits: u128,
    value: Scalar,
}

impl Challenge {
    pub fn new(bits: u128) -> Self {
        static FACTOR: LazyLock<Scalar> = LazyLock::new(|| Scalar::ONE.shr(156));
        Self {
            bits,
            value: Scalar::from_i256(bits.into()) * *FACTOR,
        }
    }

    #[inline]
    pub fn bits(&self) -> u128 {
        self.bits
    }

    #[inline]
    pub fn value(&self) -> Scalar {
        self.value
    }
}
