//! Conversion from and to the Montgomery form of `blst`, whose radix is 2^256.

#![expect(clippy::indexing_slicing, reason = "constant limb and lane indexes")]

use std::arch::x86_64::*;

use super::columns::{
    LIMB_BITS, LIMB_COUNT, add, add_modulus_multiple, get_low_limb, propagate_carries,
    reduce_range, splat,
};
use super::{Avx2, join_integers, split_integers};
use crate::packed::{LANE_COUNT, words};
use crate::{Scalar, ScalarExt};

/// log2 of the ratio of the two Montgomery radixes.
pub const RADIX_SHIFT: usize = 5;

/// Returns the position in `word` of the lowest bit of `limb`.
const fn get_position(limb: usize, word: usize) -> i64 {
    (limb * LIMB_BITS as usize) as i64 - (64 * word + RADIX_SHIFT) as i64
}

/// Shifts left by `bits`, or right if it is negative. The result is zero from 64 bits on.
#[inline(always)]
fn shift_lanes(value: __m256i, bits: i64) -> __m256i {
    match bits {
        0.. => intrinsic!(_mm256_sllv_epi64(value, splat(bits))),
        _ => intrinsic!(_mm256_srlv_epi64(value, splat(-bits))),
    }
}

#[target_feature(enable = "avx2")]
pub fn pack_scalars(values: &[Scalar; LANE_COUNT]) -> Avx2 {
    let mut words = [[0; LANE_COUNT]; 4];
    for (lane, value) in values.iter().enumerate() {
        unroll!(word in [0, 1, 2, 3] { words[word][lane] = value.to_montgomery_words()[word]; });
    }
    let mut halves = [[splat(0); LIMB_COUNT]; 2];
    unroll!(half in [0, 1] {
        let limbs = &mut halves[half];
        unroll!(limb in [0, 1, 2, 3, 4, 5, 6, 7, 8] {
            unroll!(word in [0, 1, 2, 3] {
                let bits = shift_lanes(split_integers(words[word])[half], -get_position(limb, word));
                limbs[limb] = add(limbs[limb], bits);
            });
        });
        *limbs = reduce_range(*limbs);
    });
    Avx2::merge_halves(halves)
}

#[target_feature(enable = "avx2")]
pub fn unpack_scalars(value: &Avx2) -> [Scalar; LANE_COUNT] {
    let mut halves = [[splat(0); 2]; 4];
    unroll!(half in [0, 1] {
        // p is 1 modulo 32, so adding (-value mod 32) * p gives a multiple of 32 below 34p.
        let mut limbs = value.extract_half(half);
        let negated = _mm256_sub_epi64(splat(0), limbs[0]);
        add_modulus_multiple(&mut limbs, _mm256_and_si256(negated, splat((1 << RADIX_SHIFT) - 1)));
        let limbs = propagate_carries(limbs);
        unroll!(limb in [0, 1, 2, 3, 4, 5, 6, 7, 8] {
            unroll!(word in [0, 1, 2, 3] {
                let bits = shift_lanes(get_low_limb(limbs[limb]), get_position(limb, word));
                halves[word][half] = add(halves[word][half], bits);
            });
        });
    });
    let mut scalars = [Scalar::default(); LANE_COUNT];
    for (lane, scalar) in scalars.iter_mut().enumerate() {
        let mut words = [0; 4];
        unroll!(word in [0, 1, 2, 3] { words[word] = join_integers(halves[word])[lane]; });
        *scalar = words::reduce_once(words);
    }
    scalars
}
