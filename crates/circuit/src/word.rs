//! The integer types in which terms and wires are evaluated.

use std::hash::Hash;

use tallyhouse_primitives::I256;

use crate::packing::MAX_WORD_BITS;

/// A wrapping integer type.
pub trait Word: Copy + Default + Hash + Ord + Send + Sync + From<i64> + Into<I256> {
    const MIN: Self;
    const MAX: Self;
    /// The width of the words into which it packs keys.
    const WORD_BITS: u32;

    fn from_wide(value: I256) -> Self;
    fn to_index(self) -> usize;
    fn add(self, other: Self) -> Self;
    fn subtract(self, other: Self) -> Self;
    fn multiply(self, other: Self) -> Self;
}

macro_rules! implement_word {
    ($word:ty, $word_bits:expr, $from_wide:expr, $to_index:expr) => {
        impl Word for $word {
            const MIN: Self = <$word>::MIN;
            const MAX: Self = <$word>::MAX;
            const WORD_BITS: u32 = $word_bits;

            #[inline]
            fn from_wide(value: I256) -> Self {
                $from_wide(value)
            }
            #[inline]
            fn to_index(self) -> usize {
                $to_index(self)
            }
            #[inline]
            fn add(self, other: Self) -> Self {
                self.wrapping_add(other)
            }
            #[inline]
            fn subtract(self, other: Self) -> Self {
                self.wrapping_sub(other)
            }
            #[inline]
            fn multiply(self, other: Self) -> Self {
                self.wrapping_mul(other)
            }
        }
    };
}

implement_word!(i64, 62, I256::as_i64, |value| value as usize);
implement_word!(i128, 126, I256::as_i128, |value| value as usize);
implement_word!(I256, MAX_WORD_BITS, std::convert::identity, I256::as_usize);
