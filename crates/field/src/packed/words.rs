//! Multi-precision arithmetic on little-endian 64-bit words, for one element at a time.

use crate::Scalar;

pub const MODULUS: [u64; 4] = [
    0xffff_ffff_0000_0001,
    0x53bd_a402_fffe_5bfe,
    0x3339_d808_09a1_d805,
    0x73ed_a753_299d_7d48,
];
/// `-1 / p` modulo 2^64.
const NEGATED_INVERSE: u64 = 0xffff_fffe_ffff_ffff;

/// Returns `left + right` modulo `2^(64 * N)`.
#[inline(always)]
pub fn add_words<const N: usize>(mut left: [u64; N], right: [u64; N]) -> [u64; N] {
    let mut carry = false;
    for (word, other) in left.iter_mut().zip(&right) {
        (*word, carry) = word.carrying_add(*other, carry);
    }
    left
}

/// Returns `left - right` modulo 2^256, and whether it is negative.
#[inline(always)]
pub fn subtract_words(mut left: [u64; 4], right: [u64; 4]) -> ([u64; 4], bool) {
    let mut borrow = false;
    for (word, other) in left.iter_mut().zip(&right) {
        (*word, borrow) = word.borrowing_sub(*other, borrow);
    }
    (left, borrow)
}

/// Adds `digit * factor` to the four words of `sum` from `offset`, and returns the carry.
#[inline(always)]
pub fn add_row(sum: &mut [u64], offset: usize, digit: u64, factor: &[u64; 4]) -> u64 {
    // Two separate carry chains need no instruction that saves a flag.
    let (mut row, mut high, mut carry) = ([0; 4], 0, false);
    for (word, factor) in row.iter_mut().zip(factor) {
        let product = u128::from(digit) * u128::from(*factor);
        (*word, carry) = (product as u64).carrying_add(high, carry);
        high = (product >> 64) as u64;
    }
    (high, carry) = (high.wrapping_add(carry.into()), false);
    let words = sum.get_mut(offset..).unwrap_or_default();
    for (word, addend) in words.iter_mut().zip(&row) {
        (*word, carry) = word.carrying_add(*addend, carry);
    }
    high.wrapping_add(carry.into())
}

/// Returns `left * right`. `N` must be at least `L + 4`.
#[inline(always)]
#[expect(clippy::indexing_slicing, reason = "constant word indexes")]
pub fn multiply_words<const L: usize, const N: usize>(left: [u64; L], right: [u64; 4]) -> [u64; N] {
    let mut product = [0; N];
    for (offset, digit) in left.iter().enumerate() {
        product[offset + 4] = add_row(&mut product, offset, *digit, &right);
    }
    product
}

/// Montgomery reduction: adds the multiple of p that makes the lowest `STEPS` words of `sum` zero.
/// The result must fit `N` words, and `N` must be `STEPS + 4` or `STEPS + 5`.
#[inline(always)]
#[expect(clippy::indexing_slicing, reason = "constant word indexes")]
pub fn clear_words<const STEPS: usize, const N: usize>(mut sum: [u64; N]) -> [u64; N] {
    let mut overflow = false;
    for offset in 0..STEPS {
        let digit = sum[offset].wrapping_mul(NEGATED_INVERSE);
        let carry = add_row(&mut sum, offset, digit, &MODULUS);
        (sum[offset + 4], overflow) = sum[offset + 4].carrying_add(carry, overflow);
    }
    if let Some(word) = sum.get_mut(STEPS + 4) {
        *word = word.wrapping_add(overflow.into());
    }
    sum
}

/// Returns the element whose Montgomery form is congruent to `words`, which must be below 2p.
#[inline(always)]
pub fn reduce_once(words: [u64; 4]) -> Scalar {
    let (mut result, is_negative) = subtract_words(words, MODULUS);
    for (word, original) in result.iter_mut().zip(&words) {
        *word = std::hint::select_unpredictable(is_negative, *original, *word);
    }
    blst::blst_fr { l: result }.into()
}
