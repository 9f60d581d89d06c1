//! Challenges that packed arithmetic multiplies by cheaply.

use std::{fmt, sync::LazyLock};

#[cfg(target_arch = "x86_64")]
use crate::packed::ChallengeMultiples;
use crate::{Field, Scalar, ScalarExt};

/// One of 2^128 distinct field elements: `bits * 2^-156`.
///
/// The factor cancels three steps of Montgomery reduction in radix 2^52, so a packed product with
/// a challenge costs about 60% of a general one.
#[derive(Clone, Copy)]
pub struct Challenge {
    pub(crate) bits: u128,
    /// `bits` in radix 2^52.
    #[cfg(target_arch = "x86_64")]
    pub(crate) limbs: [u64; 3],
    #[cfg(target_arch = "x86_64")]
    pub(crate) multiples: ChallengeMultiples,
    value: Scalar,
}

impl Challenge {
    pub fn new(bits: u128) -> Self {
        static FACTOR: LazyLock<Scalar> = LazyLock::new(|| Scalar::ONE.shr(156));
        Self {
            bits,
            #[cfg(target_arch = "x86_64")]
            limbs: [0, 52, 104].map(|shift| (bits >> shift) as u64 % (1 << 52)),
            #[cfg(target_arch = "x86_64")]
            multiples: ChallengeMultiples::new(bits),
            value: Scalar::from_i256(bits.into()) * *FACTOR,
        }
    }

    #[inline]
    pub fn value(&self) -> Scalar {
        self.value
    }
}

impl PartialEq for Challenge {
    fn eq(&self, other: &Self) -> bool {
        self.bits == other.bits
    }
}

impl Eq for Challenge {}

impl fmt::Debug for Challenge {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Challenge({:#x})", self.bits)
    }
}
