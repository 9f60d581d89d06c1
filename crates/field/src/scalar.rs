//! Conversions between integers, bytes and [`Scalar`].

use std::sync::LazyLock;

use ff::BatchInvert;
use tallyhouse_primitives::I256;

use crate::{Field, Scalar};

/// The field's modulus.
pub const MODULUS: I256 = I256::from_words(
    0x73ed_a753_299d_7d48_3339_d808_09a1_d805,
    0x53bd_a402_fffe_5bfe_ffff_ffff_0000_0001,
);

/// Conversions that `blstrs` lacks. [`Scalar::to_bytes_le`] gives the canonical bytes.
pub trait ScalarExt: Sized {
    fn from_i64(value: i64) -> Self;
    /// Reduces `value` modulo the field's order.
    fn from_i256(value: I256) -> Self;
    /// Returns the representative of least magnitude.
    fn to_i256(&self) -> I256;
    /// Decodes little-endian `bytes`. Returns `None` unless they are below the modulus.
    fn from_canonical_bytes(bytes: &[u8; 32]) -> Option<Self>;
    /// Reduces a little-endian 512-bit integer. Uniform `bytes` give a bias below 2^-256.
    fn from_uniform_bytes(bytes: &[u8; 64]) -> Self;
    /// Returns the little-endian words of `self * 2^256` modulo the field's order, at no cost.
    fn to_montgomery_words(&self) -> [u64; 4];
}

impl ScalarExt for Scalar {
    fn from_i64(value: i64) -> Self {
        let magnitude = convert_words([value.unsigned_abs(), 0, 0, 0]);
        if value < 0 { -magnitude } else { magnitude }
    }

    fn from_i256(value: I256) -> Self {
        let mut magnitude = value.unsigned_abs();
        if magnitude >= MODULUS.as_u256() {
            magnitude -= MODULUS.as_u256();
        }
        let (high, low) = magnitude.into_words();
        let words = [low, low >> 64, high, high >> 64].map(|word| word as u64);
        let magnitude = convert_words(words);
        if value < 0 { -magnitude } else { magnitude }
    }

    fn to_i256(&self) -> I256 {
        let value = I256::from_le_bytes(self.to_bytes_le());
        if value > MODULUS >> 1 {
            value - MODULUS
        } else {
            value
        }
    }

    fn from_canonical_bytes(bytes: &[u8; 32]) -> Option<Self> {
        Self::from_bytes_le(bytes).into()
    }

    fn from_uniform_bytes(bytes: &[u8; 64]) -> Self {
        static RADIX: LazyLock<Scalar> = LazyLock::new(|| convert_words([0, 0, 0, 1]));
        // Three digits of at most 192 bits, each of which is below the modulus.
        let (words, _) = bytes.as_chunks::<8>();
        words.chunks(3).rev().fold(Self::ZERO, |sum, digit| {
            let get_word = |index| digit.get(index).copied().map_or(0, u64::from_le_bytes);
            sum * *RADIX + convert_words(std::array::from_fn(get_word))
        })
    }

    #[inline]
    fn to_montgomery_words(&self) -> [u64; 4] {
        blst::blst_fr::from(*self).l
    }
}

/// Converts little-endian `words`, which must be below the modulus.
fn convert_words(words: [u64; 4]) -> Scalar {
    Scalar::from_u64s_le(&words).expect("words are below the modulus")
}

/// Inverts every non-zero element of `values` with one field inversion. Zeros stay zero.
pub fn invert_batch(values: &mut [Scalar]) {
    values.iter_mut().batch_invert();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signed_integers_round_trip() {
        let half: I256 = MODULUS >> 1;
        for value in [I256::ZERO, I256::ONE, I256::from(i64::MIN), half] {
            assert_eq!(Scalar::from_i256(value).to_i256(), value);
            assert_eq!(Scalar::from_i256(-value).to_i256(), -value);
        }
        assert_eq!(Scalar::from_i256(MODULUS), Scalar::ZERO);
        assert_eq!(Scalar::from_i256(I256::MIN), -Scalar::ONE.shl(255));
        assert_eq!(Scalar::from_i64(i64::MIN), -Scalar::ONE.shl(63));
    }

    #[test]
    fn non_canonical_bytes_are_rejected() {
        assert_eq!(Scalar::from_canonical_bytes(&MODULUS.to_le_bytes()), None);
        let largest = (MODULUS - 1i128).to_le_bytes();
        assert_eq!(Scalar::from_canonical_bytes(&largest), Some(-Scalar::ONE));
    }

    #[test]
    fn uniform_bytes_are_reduced_as_one_integer() {
        let bytes: [u8; 64] = std::array::from_fn(|index| 255 - 3 * index as u8);
        let expected = bytes.iter().rev().fold(Scalar::ZERO, |sum, byte| {
            sum.shl(8) + Scalar::from(u64::from(*byte))
        });
        assert_eq!(Scalar::from_uniform_bytes(&bytes), expected);
    }

    #[test]
    fn batch_inversion_skips_zeros() {
        let mut values = [3, 0, 7].map(Scalar::from);
        invert_batch(&mut values);
        assert_eq!(values[0] * Scalar::from(3), Scalar::ONE);
        assert_eq!(values[1], Scalar::ZERO);
        assert_eq!(values[2] * Scalar::from(7), Scalar::ONE);
    }
}
