//! Integers in eight signed 48-bit limbs, each held exactly in a double, and their carries.
//!
//! Every result here is an integer of magnitude below 2^53, so no step rounds unless it says so.

#![expect(clippy::indexing_slicing, reason = "constant limb indexes")]

use std::arch::x86_64::*;

use crate::packed::words::{MODULUS, Words, split_words};

pub(super) type Limbs = [__m256d; 8];

pub(super) const LIMB_BITS: usize = 48;
pub(super) const RADIX: f64 = (1u64 << LIMB_BITS) as f64;
/// 1.5 * 2^100. Doubles within 2^99 of it are the multiples of [`RADIX`].
pub(super) const HIGH_BIAS: f64 = INTEGER_BIAS * RADIX;
/// 1.5 * 2^52. Doubles within 2^51 of it are the integers.
pub(super) const INTEGER_BIAS: f64 = (3u64 << 51) as f64;
pub(super) const MODULUS_LIMBS: [f64; 8] = split_balanced(MODULUS);
/// `p / 2^336`, rounded down.
const MODULUS_TOP: f64 = split_words(MODULUS, LIMB_BITS)[7] as f64;

/// Splits an integer in two's complement into limbs of magnitude at most 2^47.
pub(super) const fn split_balanced(words: Words) -> [f64; 8] {
    let unsigned = split_words(words, LIMB_BITS);
    let (mut limbs, mut carry, mut index) = ([0.0; 8], 0, 0);
    while index < 8 {
        let sum = unsigned[index] as i64 + carry;
        carry = (sum + (1 << (LIMB_BITS - 1))) >> LIMB_BITS;
        limbs[index] = (sum - (carry << LIMB_BITS)) as f64;
        index += 1;
    }
    limbs
}

/// Copies `limbs` to all lanes.
pub(super) const fn broadcast_limbs(limbs: [f64; 8]) -> Limbs {
    unroll!(limb => broadcast(limbs[limb]))
}

#[inline(always)]
pub(super) const fn broadcast(value: f64) -> __m256d {
    // SAFETY: a vector is four doubles.
    unsafe { std::mem::transmute([value; 4]) }
}

/// Moves the nearest multiple of the radix from each limb but the last into the next, all at once.
/// If those limbs are at most 2^52 in magnitude, they become at most `2^47 + 16`.
#[inline]
#[target_feature(enable = "avx2,fma")]
pub(super) fn balance_limbs(limbs: Limbs) -> Limbs {
    let (bias, mut result) = (broadcast(INTEGER_BIAS), limbs);
    unroll!(limb => {
        let carry = _mm256_sub_pd(_mm256_fmadd_pd(limbs[limb], broadcast(1.0 / RADIX), bias), bias);
        result[limb] = _mm256_fnmadd_pd(carry, broadcast(RADIX), result[limb]);
        result[limb + 1] = _mm256_add_pd(limbs[limb + 1], carry);
    }; 0 1 2 3 4 5 6);
    result
}

/// Subtracts the multiple of `p` that leaves a magnitude below `0.51p`, and balances the limbs.
///
/// The value is at most `32p` in magnitude and its limbs at most `17 * 2^47`, so the differences
/// are below `49 * 2^47`, and the result's limbs at most `2^47 + 25`.
#[inline]
#[target_feature(enable = "avx2,fma")]
pub(super) fn reduce_balanced(limbs: Limbs) -> Limbs {
    let bias = broadcast(INTEGER_BIAS);
    let quotient = _mm256_fmadd_pd(limbs[7], broadcast(1.0 / MODULUS_TOP), bias);
    balance_limbs(subtract_moduli(limbs, _mm256_sub_pd(quotient, bias)))
}

/// Returns the residue in `[0, p)` with limbs in `[0, 2^48)`. The value is at most `8p` in
/// magnitude, and its limbs at most 2^51.
#[inline]
#[target_feature(enable = "avx2,fma")]
pub(super) fn reduce_canonical(limbs: Limbs) -> Limbs {
    // In units of the top limb, the lower limbs contribute at most 9, and the fraction that
    // `MODULUS_TOP` omits at most 9. So the quotient is never too large, and is too small, by one,
    // only for a residue below 50 * 2^336.
    let top = _mm256_sub_pd(limbs[7], broadcast(32.0));
    let quotient = _mm256_floor_pd(_mm256_mul_pd(top, broadcast(1.0 / MODULUS_TOP)));
    let limbs = subtract_moduli(limbs, quotient);
    // All carries at once. They are at most 13, so a random limb leaves its range once in 2^44.
    let (mut result, mut signs, mut max) = (limbs, broadcast(0.0), broadcast(0.0));
    unroll!(limb => {
        let carry = _mm256_floor_pd(_mm256_mul_pd(limbs[limb], broadcast(1.0 / RADIX)));
        result[limb] = _mm256_fnmadd_pd(carry, broadcast(RADIX), result[limb]);
        result[limb + 1] = _mm256_add_pd(limbs[limb + 1], carry);
        (signs, max) = (_mm256_or_pd(signs, result[limb]), _mm256_max_pd(max, result[limb]));
    }; 0 1 2 3 4 5 6);
    let overflows = _mm256_or_pd(
        _mm256_cmp_pd::<_CMP_GE_OQ>(max, broadcast(RADIX)),
        _mm256_cmp_pd::<_CMP_GE_OQ>(result[7], broadcast(MODULUS_TOP)),
    );
    match _mm256_movemask_pd(_mm256_or_pd(signs, overflows)) {
        0 => result,
        _ => finish_reduction(result),
    }
}

/// Completes the carries, and subtracts `p` from the lanes that are at least that large.
#[cold]
#[target_feature(enable = "avx2,fma")]
fn finish_reduction(limbs: Limbs) -> Limbs {
    let limbs = propagate_carries(limbs);
    let difference = propagate_carries(subtract_moduli(limbs, broadcast(1.0)));
    let is_negative = _mm256_cmp_pd::<_CMP_LT_OQ>(difference[7], _mm256_setzero_pd());
    unroll!(limb => _mm256_blendv_pd(difference[limb], limbs[limb], is_negative))
}

#[inline]
#[target_feature(enable = "avx2,fma")]
fn subtract_moduli(limbs: Limbs, count: __m256d) -> Limbs {
    unroll!(limb => _mm256_fnmadd_pd(count, broadcast(MODULUS_LIMBS[limb]), limbs[limb]))
}

/// Brings each limb but the last, which keeps the sign, into `[0, 2^48)`.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn propagate_carries(mut limbs: Limbs) -> Limbs {
    unroll!(limb => {
        let carry = _mm256_floor_pd(_mm256_mul_pd(limbs[limb], broadcast(1.0 / RADIX)));
        limbs[limb] = _mm256_fnmadd_pd(carry, broadcast(RADIX), limbs[limb]);
        limbs[limb + 1] = _mm256_add_pd(limbs[limb + 1], carry);
    }; 0 1 2 3 4 5 6);
    limbs
}

/// Reads one 384-bit integer per lane into limbs in `[0, 2^48)`. Two limbs are 12 whole bytes.
#[inline]
#[target_feature(enable = "avx2,fma")]
pub(super) fn load_limbs(lanes: [&Words; 4]) -> Limbs {
    let exponent = broadcast((1u64 << 52) as f64);
    let pairs = unroll!(pair => {
        // The last pair is read 4 bytes early, so that the load ends with the integer.
        let (offset, skip) = if pair < 3 { (12 * pair, 0) } else { (32, 0x0404_0404_0404) };
        let (low, high) = (0x0504_0302_0100 + skip - (1 << 48), 0x0b0a_0908_0706 + skip - (1 << 48));
        let [even, odd] = unroll!(lane => {
            let [lower, upper] = [lanes[lane].as_ptr(), lanes[lane + 2].as_ptr()];
            // SAFETY: `offset + 16` is at most the 48 bytes behind each reference.
            let bytes = unsafe {
                _mm256_loadu2_m128i(upper.byte_add(offset).cast(), lower.byte_add(offset).cast())
            };
            _mm256_castsi256_pd(_mm256_shuffle_epi8(bytes, _mm256_setr_epi64x(low, high, low, high)))
        }; 0 1);
        [_mm256_unpacklo_pd(even, odd), _mm256_unpackhi_pd(even, odd)]
    }; 0 1 2 3);
    unroll!(limb => _mm256_sub_pd(_mm256_or_pd(pairs[limb / 2][limb % 2], exponent), exponent))
}

/// Inverts [`load_limbs`].
///
/// # Safety
///
/// Every pointer is valid for a write.
#[inline]
#[target_feature(enable = "avx2,fma")]
pub(super) unsafe fn store_limbs(limbs: &Limbs, lanes: [*mut Words; 4]) {
    let exponent = broadcast((1u64 << 52) as f64);
    let bits = unroll!(limb => {
        _mm256_castpd_si256(_mm256_xor_pd(_mm256_add_pd(limbs[limb], exponent), exponent))
    });
    let words = unroll!(half => [
        _mm256_or_si256(bits[4 * half], _mm256_slli_epi64::<48>(bits[4 * half + 1])),
        _mm256_or_si256(_mm256_srli_epi64::<16>(bits[4 * half + 1]), _mm256_slli_epi64::<32>(bits[4 * half + 2])),
        _mm256_or_si256(_mm256_srli_epi64::<32>(bits[4 * half + 2]), _mm256_slli_epi64::<16>(bits[4 * half + 3])),
    ]; 0 1);
    let words = words.as_flattened();
    unroll!(pair => {
        let (first, second) = (words[2 * pair], words[2 * pair + 1]);
        let rows = [_mm256_unpacklo_epi64(first, second), _mm256_unpackhi_epi64(first, second)];
        unroll!(lane => {
            let [lower, upper] = [lanes[lane].cast::<__m128i>(), lanes[lane + 2].cast()];
            // SAFETY: these are 16 of the 48 bytes that the caller guarantees to be writable.
            unsafe { _mm256_storeu2_m128i(upper.add(pair), lower.add(pair), rows[lane]) }
        }; 0 1)
    }; 0 1 2);
}
