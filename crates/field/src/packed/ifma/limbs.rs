//! Multi-precision arithmetic on 52-bit limbs, for `N` interleaved vectors of eight elements.
//!
//! One operation is a long chain of dependent instructions. Interleaving several keeps the
//! multipliers busy. Intermediate limbs are signed and below 2^63 in magnitude.

use std::arch::x86_64::*;

use crate::packed::LANE_COUNT;

pub const LIMB_MASK: u64 = (1 << 52) - 1;
pub const MODULUS: [u64; 5] = [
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

/// One limb of every element.
#[derive(Clone, Copy)]
pub struct Limb<const N: usize>(pub [__m512i; N]);

/// Defines a method that updates each vector of a limb, given the same vector of the arguments.
macro_rules! define_operation {
    ($(#[$documentation:meta])* $name:ident($this:ident $(, $argument:ident)*) = $call:expr) => {
        $(#[$documentation])*
        #[inline(always)]
        #[expect(clippy::indexing_slicing, reason = "arrays of N items")]
        pub fn $name(mut self $(, $argument: Self)*) -> Self {
            for index in 0..N {
                let $this = self.0[index];
                $(let $argument = $argument.0[index];)*
                self.0[index] = intrinsic!($call);
            }
            self
        }
    };
}

impl<const N: usize> Limb<N> {
    #[inline(always)]
    pub fn splat(value: u64) -> Self {
        Self([intrinsic!(_mm512_set1_epi64(value as i64)); N])
    }

    define_operation!(add(x, y) = _mm512_add_epi64(x, y));
    define_operation!(sub(x, y) = _mm512_sub_epi64(x, y));
    define_operation!(
        /// Multiplies the signed low 32 bits.
        mul(x, y) = _mm512_mul_epi32(x, y)
    );
    define_operation!(and(x, y) = _mm512_and_si512(x, y));
    define_operation!(
        /// Returns the signed bits above the low 52.
        get_carry(x) = _mm512_srai_epi64::<52>(x)
    );
    define_operation!(
        /// Adds the low half of the product of the low 52 bits of `y` and `z`.
        add_low(x, y, z) = _mm512_madd52lo_epu64(x, y, z)
    );
    define_operation!(
        /// Adds the high half of the product of the low 52 bits of `y` and `z`.
        add_high(x, y, z) = _mm512_madd52hi_epu64(x, y, z)
    );
    define_operation!(
        /// Subtracts `step` where `left` is greater than `right`.
        sub_if_greater(x, step, left, right) =
            _mm512_mask_sub_epi64(x, _mm512_cmpgt_epi64_mask(left, right), x, step)
    );
}

impl Limb<1> {
    #[inline(always)]
    pub fn from_lanes(lanes: [u64; LANE_COUNT]) -> Self {
        // SAFETY: both types are 64 bytes of plain data.
        Self(unsafe { std::mem::transmute::<[u64; LANE_COUNT], [__m512i; 1]>(lanes) })
    }

    #[inline(always)]
    pub fn as_lanes(&self) -> &[u64; LANE_COUNT] {
        // SAFETY: both types are 64 bytes of plain data, and the array needs less alignment.
        unsafe { &*std::ptr::from_ref(&self.0).cast() }
    }
}

/// Interleaves `N` numbers of `L` limbs.
#[inline(always)]
#[expect(clippy::indexing_slicing, reason = "arrays of N items")]
pub fn interleave<const N: usize, const L: usize>(numbers: [&[Limb<1>; L]; N]) -> [Limb<N>; L] {
    let mut result = [Limb::splat(0); L];
    for (index, limb) in result.iter_mut().enumerate() {
        for (vector, number) in limb.0.iter_mut().zip(&numbers) {
            *vector = number[index].0[0];
        }
    }
    result
}

#[inline(always)]
#[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
pub fn splat_limbs<const N: usize>(limbs: [u64; 5]) -> [Limb<N>; 5] {
    let mut result = [Limb::splat(0); 5];
    unroll!(index in [0, 1, 2, 3, 4] { result[index] = Limb::splat(limbs[index]); });
    result
}

/// Adds `digit * factor` to the six limbs of `sum` from `offset`.
#[inline(always)]
#[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
pub fn add_row<const N: usize, const L: usize>(
    sum: &mut [Limb<N>; L],
    offset: usize,
    digit: Limb<N>,
    factor: &[Limb<N>; 5],
) {
    unroll!(index in [0, 1, 2, 3, 4] {
        sum[offset + index] = sum[offset + index].add_low(digit, factor[index]);
    });
    unroll!(index in [0, 1, 2, 3, 4] {
        sum[offset + index + 1] = sum[offset + index + 1].add_high(digit, factor[index]);
    });
}

#[inline(always)]
#[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
pub fn add_product<const N: usize>(
    sum: &mut [Limb<N>; 10],
    left: &[Limb<N>; 5],
    right: &[Limb<N>; 5],
) {
    unroll!(offset in [0, 1, 2, 3, 4] { add_row(sum, offset, left[offset], right); });
}

/// Adds the multiple of p that clears limb `offset` of `sum`, which must not be negative.
#[inline(always)]
#[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
pub fn clear_limb<const N: usize, const L: usize>(sum: &mut [Limb<N>; L], offset: usize) {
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
pub fn divide_by_radix<const N: usize>(mut sum: [Limb<N>; 10]) -> [Limb<N>; 5] {
    unroll!(offset in [0, 1, 2, 3, 4] { clear_limb(&mut sum, offset); });
    [sum[5], sum[6], sum[7], sum[8], sum[9]]
}

/// Returns `left - right + 3p` with unnormalized limbs.
#[inline(always)]
#[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
pub fn subtract<const N: usize>(mut left: [Limb<N>; 5], right: &[Limb<N>; 5]) -> [Limb<N>; 5] {
    unroll!(index in [0, 1, 2, 3, 4] {
        left[index] = left[index].add(Limb::splat(3 * MODULUS[index])).sub(right[index]);
    });
    left
}

/// Subtracts `multiple * p` from every lane that exceeds it by more than 2^222, and from no lane
/// below it.
#[inline(always)]
#[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
pub fn subtract_if_above<const N: usize>(mut limbs: [Limb<N>; 5], multiple: u64) -> [Limb<N>; 5] {
    let threshold = Limb::splat((MODULUS[4] + 1) * multiple + CARRY_MARGIN);
    unroll!(index in [0, 1, 2, 3, 4] {
        let step = Limb::splat(MODULUS[index] * multiple);
        limbs[index] = limbs[index].sub_if_greater(step, limbs[4], threshold);
    });
    limbs
}

/// Brings all limbs but the last below 2^52.
#[inline(always)]
#[expect(clippy::indexing_slicing, reason = "constant limb indexes")]
pub fn propagate_carries<const N: usize>(mut limbs: [Limb<N>; 5]) -> [Limb<N>; 5] {
    unroll!(index in [0, 1, 2, 3] {
        limbs[index + 1] = limbs[index + 1].add(limbs[index].get_carry());
        limbs[index] = limbs[index].and(Limb::splat(LIMB_MASK));
    });
    limbs
}
