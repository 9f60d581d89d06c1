//! The AVX-512 IFMA backend: five 52-bit limbs per element, in Montgomery form with radix 2^260.
//!
//! With modulus p, 2^260 is 35.3p. Stored limbs are below 2^52. A reduced value is below 2.001p and
//! a lazy one below 5.001p. Intermediate limbs are signed and below 2^63 in magnitude.

#![allow(unsafe_code, reason = "CPU intrinsics")]

use std::arch::x86_64::*;
use std::sync::LazyLock;

use super::{LANE_COUNT, Packed, sealed};
use crate::{Challenge, Field, Scalar, ScalarExt};

const LIMB_MASK: u64 = (1 << 52) - 1;
const MODULUS: [u64; 5] = [
    0xf_ffff_0000_0001,
    0x0_2fff_e5bf_efff,
    0x9_a1d8_0553_bda4,
    0x7_d483_339d_8080,
    0x0_73ed_a753_299d,
];
/// `-1 / p` modulo 2^52.
const NEGATED_INVERSE: u64 = 0xf_fffe_ffff_ffff;
/// Bounds the carry that unnormalized lower limbs can add to or take from the top limb.
const CARRY_MARGIN: u64 = 1 << 12;

pub(super) fn is_supported() -> bool {
    is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("avx512ifma")
}

/// Calls an intrinsic that takes no pointer.
macro_rules! intrinsic {
    ($call:expr) => {
        // SAFETY: code in this module is reachable only through `Backend::run`, after
        // `is_supported` returned true.
        unsafe { $call }
    };
}

/// Repeats `$body` for each listed index, because the optimizer does not unroll nested loops of
/// this size and would keep their limbs in memory.
macro_rules! unroll {
    ($index:ident in [$($value:literal),*] $body:block) => {
        $({
            let $index: usize = $value;
            $body
        })*
    };
}

/// One limb of each of the eight elements.
#[derive(Clone, Copy)]
pub(super) struct Limb(__m512i);

impl Limb {
    #[inline(always)]
    fn splat(value: u64) -> Self {
        Self(intrinsic!(_mm512_set1_epi64(value as i64)))
    }

    #[inline(always)]
    fn from_lanes(lanes: [u64; LANE_COUNT]) -> Self {
        // SAFETY: both types are 64 bytes of plain data.
        Self(unsafe { std::mem::transmute::<[u64; LANE_COUNT], __m512i>(lanes) })
    }

    #[inline(always)]
    fn as_lanes(&self) -> &[u64; LANE_COUNT] {
        // SAFETY: both types are 64 bytes of plain data, and the array needs less alignment.
        unsafe { &*std::ptr::from_ref(&self.0).cast() }
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(intrinsic!(_mm512_add_epi64(self.0, other.0)))
    }

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(intrinsic!(_mm512_sub_epi64(self.0, other.0)))
    }

    #[inline(always)]
    fn mask(self, mask: u64) -> Self {
        Self(intrinsic!(_mm512_and_si512(self.0, Self::splat(mask).0)))
    }

    /// Returns the signed bits above the low 52.
    #[inline(always)]
    fn get_carry(self) -> Self {
        Self(intrinsic!(_mm512_srai_epi64::<52>(self.0)))
    }

    /// Adds the low 52 bits of the product of the low 52 bits of `left` and `right`.
    #[inline(always)]
    fn add_low(self, left: Self, right: Self) -> Self {
        Self(intrinsic!(_mm512_madd52lo_epu64(self.0, left.0, right.0)))
    }

    /// Adds the high 52 bits of the product of the low 52 bits of `left` and `right`.
    #[inline(always)]
    fn add_high(self, left: Self, right: Self) -> Self {
        Self(intrinsic!(_mm512_madd52hi_epu64(self.0, left.0, right.0)))
    }
}

#[inline(always)]
fn splat_limbs(limbs: [u64; 5]) -> [Limb; 5] {
    let mut result = [Limb::splat(0); 5];
    unroll!(index in [0, 1, 2, 3, 4] { result[index] = Limb::splat(limbs[index]); });
    result
}

/// Adds `digit * factor` to the six limbs of `sum` from `offset`.
#[inline(always)]
fn add_row<const N: usize>(sum: &mut [Limb; N], offset: usize, digit: Limb, factor: &[Limb; 5]) {
    unroll!(index in [0, 1, 2, 3, 4] {
        sum[offset + index] = sum[offset + index].add_low(digit, factor[index]);
    });
    unroll!(index in [0, 1, 2, 3, 4] {
        sum[offset + index + 1] = sum[offset + index + 1].add_high(digit, factor[index]);
    });
}

/// Adds the multiple of p that clears limb `offset` of `sum`, which must not be negative.
#[inline(always)]
fn clear_limb<const N: usize>(sum: &mut [Limb; N], offset: usize) {
    let modulus = splat_limbs(MODULUS);
    let digit = Limb::splat(0).add_low(sum[offset], Limb::splat(NEGATED_INVERSE));
    // The cleared limb is rounded up to a multiple of 2^52, so its carry needs no product.
    let carry = sum[offset].add(Limb::splat(LIMB_MASK)).get_carry();
    unroll!(index in [1, 2, 3, 4] {
        sum[offset + index] = sum[offset + index].add_low(digit, modulus[index]);
    });
    sum[offset + 1] = sum[offset + 1].add(carry.add_high(digit, modulus[0]));
    unroll!(index in [1, 2, 3, 4] {
        sum[offset + index + 1] = sum[offset + index + 1].add_high(digit, modulus[index]);
    });
}

/// Returns `sum / 2^260` modulo p, below `sum / 2^260 + p`.
#[inline(always)]
fn divide_by_radix(mut sum: [Limb; 10]) -> [Limb; 5] {
    unroll!(offset in [0, 1, 2, 3, 4] { clear_limb(&mut sum, offset); });
    [sum[5], sum[6], sum[7], sum[8], sum[9]]
}

/// Subtracts `multiple * p` from every lane that exceeds it by more than 2^222, and from no lane
/// below it.
#[inline(always)]
fn subtract_if_above(mut limbs: [Limb; 5], multiple: u64) -> [Limb; 5] {
    let threshold = Limb::splat((MODULUS[4] + 1) * multiple + CARRY_MARGIN);
    let is_above = intrinsic!(_mm512_cmpgt_epi64_mask(limbs[4].0, threshold.0));
    unroll!(index in [0, 1, 2, 3, 4] {
        let (limb, step) = (limbs[index].0, Limb::splat(MODULUS[index] * multiple).0);
        limbs[index] = Limb(intrinsic!(_mm512_mask_sub_epi64(limb, is_above, limb, step)));
    });
    limbs
}

#[inline(always)]
fn propagate_carries(mut limbs: [Limb; 5]) -> Ifma {
    unroll!(index in [0, 1, 2, 3] {
        limbs[index + 1] = limbs[index + 1].add(limbs[index].get_carry());
        limbs[index] = limbs[index].mask(LIMB_MASK);
    });
    Ifma(limbs)
}

/// Reduces a value below 32p.
#[inline(always)]
fn reduce_range(mut limbs: [Limb; 5]) -> Ifma {
    unroll!(multiple in [16, 8, 4, 2] { limbs = subtract_if_above(limbs, multiple as u64); });
    propagate_carries(limbs)
}

/// Returns the limbs of 16 times the Montgomery form of `blst`, whose radix is 2^256.
#[inline(always)]
fn split_limbs(value: &Scalar) -> [u64; 5] {
    let words = value.to_montgomery_words();
    [
        words[0] << 4 & LIMB_MASK,
        (words[0] >> 48 | words[1] << 16) & LIMB_MASK,
        (words[1] >> 36 | words[2] << 28) & LIMB_MASK,
        (words[2] >> 24 | words[3] << 40) & LIMB_MASK,
        words[3] >> 12,
    ]
}

#[derive(Clone, Copy)]
pub(super) struct Ifma([Limb; 5]);

impl sealed::PlainData for Ifma {}

impl Ifma {
    /// Returns `self - other + 3p` with unnormalized limbs.
    #[inline(always)]
    fn subtract_limbs(&self, other: &Self) -> [Limb; 5] {
        let mut limbs = self.0;
        unroll!(index in [0, 1, 2, 3, 4] {
            limbs[index] = limbs[index].add(Limb::splat(3 * MODULUS[index])).sub(other.0[index]);
        });
        limbs
    }

    /// Returns the representation of `self` that is `count` moduli larger, modulo the two or three
    /// that are reduced.
    #[cfg(test)]
    pub(super) fn shift_representation(mut self, count: usize) -> Self {
        for _ in 0..count {
            let mut limbs = self.0;
            unroll!(index in [0, 1, 2, 3, 4] {
                limbs[index] = limbs[index].add(Limb::splat(MODULUS[index]));
            });
            self = propagate_carries(subtract_if_above(limbs, 2));
        }
        self
    }
}

impl Packed for Ifma {
    type ProductSum = [Limb; 10];
    type SmallSum = [Limb; 6];

    #[inline(always)]
    fn vectorize<T>(body: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx512f,avx512dq,avx512bw,avx512vl,avx512ifma")]
        fn call_with_features<T>(body: impl FnOnce() -> T) -> T {
            body()
        }
        intrinsic!(call_with_features(body))
    }

    #[inline(always)]
    fn zero() -> Self {
        Self([Limb::splat(0); 5])
    }

    fn broadcast(value: Scalar) -> Self {
        Self::vectorize(
            #[inline(always)]
            || reduce_range(splat_limbs(split_limbs(&value))),
        )
    }

    #[inline(always)]
    fn broadcast_lane(&self, lane: usize) -> Self {
        let mut limbs = self.0;
        unroll!(index in [0, 1, 2, 3, 4] {
            limbs[index] = Limb::splat(self.0[index].as_lanes()[lane]);
        });
        Self(limbs)
    }

    fn from_scalars(values: &[Scalar; LANE_COUNT]) -> Self {
        Self::vectorize(
            #[inline(always)]
            || {
                let mut lanes = [[0; LANE_COUNT]; 5];
                for (lane, value) in values.iter().enumerate() {
                    let limbs = split_limbs(value);
                    unroll!(index in [0, 1, 2, 3, 4] { lanes[index][lane] = limbs[index]; });
                }
                let mut limbs = Self::zero().0;
                unroll!(index in [0, 1, 2, 3, 4] { limbs[index] = Limb::from_lanes(lanes[index]); });
                reduce_range(limbs)
            },
        )
    }

    fn to_scalars(&self) -> [Scalar; LANE_COUNT] {
        Self::vectorize(
            #[inline(always)]
            || {
                // p is 1 modulo 16, so adding (-self mod 16) * p gives a multiple of 16 below 18p.
                let digit = Limb::splat(0).sub(self.0[0]).mask(15);
                let mut sum = Self::new_small_sum(self);
                add_row(&mut sum, 0, digit, &splat_limbs(MODULUS));
                let above = propagate_carries([sum[0], sum[1], sum[2], sum[3], sum[4]]).0;
                let mut below = above;
                unroll!(index in [0, 1, 2, 3, 4] {
                    below[index] = below[index].sub(Limb::splat(16 * MODULUS[index]));
                });
                let mut limbs = propagate_carries(below).0;
                let is_negative = intrinsic!(_mm512_movepi64_mask(limbs[4].0));
                unroll!(index in [0, 1, 2, 3, 4] {
                    let (low, high) = (limbs[index].0, above[index].0);
                    limbs[index] = Limb(intrinsic!(_mm512_mask_blend_epi64(is_negative, low, high)));
                });
                std::array::from_fn(|lane| {
                    let get = |index: usize| limbs[index].as_lanes()[lane];
                    let words = [
                        get(0) >> 4 | get(1) << 48,
                        get(1) >> 16 | get(2) << 36,
                        get(2) >> 28 | get(3) << 24,
                        get(3) >> 40 | get(4) << 12,
                    ];
                    blst::blst_fr { l: words }.into()
                })
            },
        )
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        unroll!(index in [0, 1, 2, 3, 4] { limbs[index] = limbs[index].add(other.0[index]); });
        propagate_carries(subtract_if_above(subtract_if_above(limbs, 2), 2))
    }

    #[inline(always)]
    fn sub(&self, other: &Self) -> Self {
        let limbs = self.subtract_limbs(other);
        propagate_carries(subtract_if_above(subtract_if_above(limbs, 2), 2))
    }

    #[inline(always)]
    fn sub_lazy(&self, other: &Self) -> Self {
        propagate_carries(self.subtract_limbs(other))
    }

    #[inline(always)]
    fn mul(&self, other: &Self) -> Self {
        // At most (5.001^2 / 35.3 + 1)p = 1.71p.
        let mut sum = Self::new_product_sum();
        Self::add_product(&mut sum, self, other);
        propagate_carries(divide_by_radix(sum))
    }

    #[inline(always)]
    fn sum_two_products(left: [&Self; 2], right: [&Self; 2]) -> Self {
        // At most (2 * 5.001^2 / 35.3 + 1)p = 2.42p before the subtraction.
        let mut sum = Self::new_product_sum();
        Self::add_product(&mut sum, left[0], right[0]);
        Self::add_product(&mut sum, left[1], right[1]);
        propagate_carries(subtract_if_above(divide_by_radix(sum), 2))
    }

    #[inline(always)]
    fn add_scaled(&self, challenge: &Challenge, other: &Self) -> Self {
        // At most self + p + other / 2^28 before the subtraction.
        let mut sum = [Limb::splat(0); 8];
        unroll!(index in [0, 1, 2, 3, 4] { sum[index + 3] = self.0[index]; });
        unroll!(offset in [0, 1, 2] {
            let digit = Limb::splat((challenge.bits() >> (52 * offset)) as u64);
            add_row(&mut sum, offset, digit, &other.0);
        });
        unroll!(offset in [0, 1, 2] { clear_limb(&mut sum, offset); });
        propagate_carries(subtract_if_above(
            [sum[3], sum[4], sum[5], sum[6], sum[7]],
            2,
        ))
    }

    #[inline(always)]
    fn new_product_sum() -> [Limb; 10] {
        [Limb::splat(0); 10]
    }

    #[inline(always)]
    fn add_product(sum: &mut [Limb; 10], left: &Self, right: &Self) {
        unroll!(offset in [0, 1, 2, 3, 4] { add_row(sum, offset, left.0[offset], &right.0); });
    }

    #[inline(always)]
    fn reduce_product_sum(sum: &[Limb; 10]) -> Self {
        // At most (64 * 2.001 * 5.001 / 35.3 + 1)p = 19.2p.
        reduce_range(divide_by_radix(*sum))
    }

    fn get_small_scale() -> Scalar {
        static SCALE: LazyLock<Scalar> = LazyLock::new(|| Scalar::ONE.shl(104));
        *SCALE
    }

    #[inline(always)]
    fn new_small_sum(factor: &Self) -> [Limb; 6] {
        let limbs = &factor.0;
        [
            limbs[0],
            limbs[1],
            limbs[2],
            limbs[3],
            limbs[4],
            Limb::splat(0),
        ]
    }

    #[inline(always)]
    fn add_small_product(sum: &mut [Limb; 6], factor: &Self, integers: &[u64; LANE_COUNT]) {
        add_row(sum, 0, Limb::from_lanes(*integers), &factor.0);
    }

    #[inline(always)]
    fn reduce_small_sum(sum: &[Limb; 6]) -> Self {
        // At most (512 * 2.001 / 2^52 + 1)p.
        let mut sum = [
            sum[0],
            sum[1],
            sum[2],
            sum[3],
            sum[4],
            sum[5],
            Limb::splat(0),
        ];
        unroll!(offset in [0, 1] { clear_limb(&mut sum, offset); });
        propagate_carries([sum[2], sum[3], sum[4], sum[5], sum[6]])
    }

    #[inline(always)]
    fn prefetch(address: *const Self) {
        unroll!(index in [0, 1, 2, 3, 4] {
            let line = address.cast::<Limb>().wrapping_add(index).cast();
            // SAFETY: a prefetch does not fault, whatever the address.
            unsafe { _mm_prefetch::<_MM_HINT_T0>(line) };
        });
    }
}
