//! 384-bit integers, and the constants that the backends derive from the modulus.

#![expect(clippy::indexing_slicing, reason = "indexes below six words")]

/// A 384-bit little-endian integer.
pub(crate) type Words = [u64; 6];

/// The modulus `p` of the base field.
pub(crate) const MODULUS: Words = [
    0xb9fe_ffff_ffff_aaab,
    0x1eab_fffe_b153_ffff,
    0x6730_d2a0_f6b0_f624,
    0x6477_4b84_f385_12bf,
    0x4b1b_a7b6_434b_acd7,
    0x1a01_11ea_397f_e69a,
];

/// Returns `2^exponent` modulo `p`.
pub(crate) const fn compute_power_of_two(mut exponent: i32) -> Words {
    let mut power = [1, 0, 0, 0, 0, 0];
    while exponent > 0 {
        power = add_multiple(power, 1, power);
        if !is_less(&power, &MODULUS) {
            power = add_multiple(power, -1, MODULUS);
        }
        exponent -= 1;
    }
    while exponent < 0 {
        power = halve_words(add_multiple(power, power[0] as i64 & 1, MODULUS));
        exponent += 1;
    }
    power
}

/// Returns `sum + factor * term` modulo 2^384.
pub(crate) const fn add_multiple(mut sum: Words, factor: i64, term: Words) -> Words {
    let (mut carry, mut index) = (0, 0);
    while index < 6 {
        carry = (carry >> 64) + sum[index] as i128 + factor as i128 * term[index] as i128;
        sum[index] = carry as u64;
        index += 1;
    }
    sum
}

/// Divides by two, rounding down.
pub(crate) const fn halve_words(mut words: Words) -> Words {
    let mut index = 0;
    while index < 5 {
        words[index] = words[index] >> 1 | words[index + 1] << 63;
        index += 1;
    }
    words[5] >>= 1;
    words
}

pub(crate) const fn is_less(left: &Words, right: &Words) -> bool {
    let mut index = 5;
    while index > 0 && left[index] == right[index] {
        index -= 1;
    }
    left[index] < right[index]
}

/// Returns the bit at `index`, which is below 384.
pub(crate) const fn get_bit(words: &Words, index: usize) -> u64 {
    words[index / 64] >> (index % 64) & 1
}

/// `-1 / p` modulo 2^64.
#[cfg(target_arch = "x86_64")]
pub(super) const NEGATED_INVERSE: u64 = 0x89f3_fffc_fffc_fffd;

/// Splits `words` into eight limbs of `limb_bits` bits, which is at least 48.
#[cfg(target_arch = "x86_64")]
pub(super) const fn split_words(words: Words, limb_bits: usize) -> [u64; 8] {
    let (mut limbs, mut bit) = ([0; 8], 0);
    while bit < 384 {
        limbs[bit / limb_bits] |= get_bit(&words, bit) << (bit % limb_bits);
        bit += 1;
    }
    limbs
}
