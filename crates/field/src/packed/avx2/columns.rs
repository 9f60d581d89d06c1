//! Multi-precision arithmetic in radix 2^29 on one *half* of a packed value: four elements, each in
//! a 64-bit lane.
//!
//! A *column* is a sum of limb products with the same weight. Products read only the low 32 bits of
//! each lane, as a signed integer.
//!
//! AVX2 has no arithmetic shift of 64-bit lanes, so columns that may be negative are *biased*: each
//! holds an extra 2^63, and each but the first lacks the 2^34 that this carries into it. The biases
//! cancel, except for bit 34 and above of the last column, which no limb keeps. A biased column is
//! correct while its value, with the incoming carry, is below 2^63 = 32 * 2^58 in magnitude.

#![expect(clippy::indexing_slicing, reason = "constant limb indexes")]

use std::arch::{asm, x86_64::*};

use super::repeat_limb;
use crate::packed::words;

pub const LIMB_COUNT: usize = 9;
pub const LIMB_BITS: u32 = 29;
pub const LIMB_MASK: i64 = (1 << LIMB_BITS) - 1;
/// The lowest limb is 1, so Montgomery reduction needs no product to find its digit.
pub const MODULUS: [i64; LIMB_COUNT] = split_words(words::MODULUS);

/// Of 16 registers, a row needs nine for columns and three for its digit and intermediate values.
const SPARE_REGISTER_COUNT: usize = 4;

/// The columns or the limbs of a half, or the 32-bit limbs of both halves.
pub type Vectors = [__m256i; LIMB_COUNT];

pub const fn split_words(words: [u64; 4]) -> [i64; LIMB_COUNT] {
    let mut limbs = [0; LIMB_COUNT];
    unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7, 8] {
        let bit = index * LIMB_BITS as usize;
        let high = if bit < 192 { words[bit / 64 + 1] } else { 0 };
        let pair = (high as u128) << 64 | words[bit / 64] as u128;
        limbs[index] = (pair >> (bit % 64)) as i64 & LIMB_MASK;
    });
    limbs
}

#[inline(always)]
pub fn splat(value: i64) -> __m256i {
    intrinsic!(_mm256_set1_epi64x(value))
}

#[inline(always)]
pub fn add(left: __m256i, right: __m256i) -> __m256i {
    intrinsic!(_mm256_add_epi64(left, right))
}

#[inline(always)]
pub fn get_low_limb(column: __m256i) -> __m256i {
    intrinsic!(_mm256_and_si256(column, splat(LIMB_MASK)))
}

#[inline(always)]
pub fn get_carry(column: __m256i) -> __m256i {
    intrinsic!(_mm256_srli_epi64::<{ LIMB_BITS as i32 }>(column))
}

/// Returns `column + digit * factor[INDEX]`, or `column` if `factor` has no such limb.
///
/// With intrinsics, LLVM reorders the products and copies their operands to the stack. The assembly
/// keeps their order and reads each limb where it is: see `journal/prover-kernels.md`.
#[inline]
#[target_feature(enable = "avx2")]
fn multiply_add<const INDEX: usize, const IS_REPEATED: bool, const L: usize>(
    mut column: __m256i,
    digit: __m256i,
    factor: &[__m256i; L],
) -> __m256i {
    if IS_REPEATED && INDEX < SPARE_REGISTER_COUNT {
        // SAFETY: the assembly uses only registers.
        unsafe {
            asm!(
                "vpmuldq {product}, {digit}, {limb}",
                "vpaddq {column}, {column}, {product}",
                product = out(ymm_reg) _,
                column = inout(ymm_reg) column,
                digit = in(ymm_reg) digit,
                limb = in(ymm_reg) factor[INDEX],
                options(nomem, nostack, preserves_flags),
            );
        }
    } else if INDEX < L {
        // SAFETY: the assembly reads only `factor[INDEX]`.
        unsafe {
            asm!(
                "vpmuldq {product}, {digit}, [{factor} + {offset}]",
                "vpaddq {column}, {column}, {product}",
                product = out(ymm_reg) _,
                column = inout(ymm_reg) column,
                digit = in(ymm_reg) digit,
                factor = in(reg) factor.as_ptr(),
                offset = const INDEX * size_of::<__m256i>(),
                options(readonly, nostack, preserves_flags),
            );
        }
    }
    column
}

/// Adds `digit * factor` to `columns` from `offset` on. `factor` has at most nine limbs.
#[inline(always)]
pub fn add_row<const C: usize, const L: usize>(
    columns: &mut [__m256i; C],
    offset: usize,
    digit: __m256i,
    factor: &[__m256i; L],
) {
    add_limb_products::<false, C, L>(columns, offset, digit, factor);
}

/// As [`add_row`], for a `factor` that nine consecutive rows share. Its first limbs stay in
/// registers, because Zen 2 and 3 load only two vectors a cycle.
#[inline(always)]
pub fn add_repeated_row<const C: usize, const L: usize>(
    columns: &mut [__m256i; C],
    offset: usize,
    digit: __m256i,
    factor: &[__m256i; L],
) {
    add_limb_products::<true, C, L>(columns, offset, digit, factor);
}

#[inline(always)]
fn add_limb_products<const IS_REPEATED: bool, const C: usize, const L: usize>(
    columns: &mut [__m256i; C],
    offset: usize,
    digit: __m256i,
    factor: &[__m256i; L],
) {
    macro_rules! add_products {
        ($($index:literal)*) => {$(
            if let Some(column) = columns.get_mut(offset + $index) {
                *column = intrinsic!(multiply_add::<$index, IS_REPEATED, L>(*column, digit, factor));
            }
        )*};
    }
    add_products!(0 1 2 3 4 5 6 7 8);
}

/// Adds `digit * (p - 1)` to `columns` from `offset` on.
#[inline(always)]
fn add_upper_modulus<const C: usize>(columns: &mut [__m256i; C], offset: usize, digit: __m256i) {
    static UPPER_LIMBS: [__m256i; 8] = {
        let mut limbs = [repeat_limb(0); 8];
        unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7] { limbs[index] = repeat_limb(MODULUS[index + 1]); });
        limbs
    };
    add_row(columns, offset + 1, digit, &UPPER_LIMBS);
}

/// Adds `multiple * p` to `columns`.
#[inline(always)]
pub fn add_modulus_multiple(columns: &mut Vectors, multiple: __m256i) {
    add_row(columns, 0, multiple, const { &[repeat_limb(1)] });
    add_upper_modulus(columns, 0, multiple);
}

const fn get_bias(column: usize) -> i64 {
    match column {
        0 => i64::MIN,
        _ => i64::MIN.wrapping_sub(1 << (63 - LIMB_BITS)),
    }
}

/// Returns biased columns that are prepared for [`eliminate_column`] on all but the last nine,
/// which hold `multiple * p`.
#[inline(always)]
pub fn create_biased<const C: usize>(multiple: i64) -> [__m256i; C] {
    let mut columns = [splat(0); C];
    for (index, column) in columns.iter_mut().enumerate() {
        let value = match index.checked_sub(C - LIMB_COUNT) {
            Some(limb) => multiple * MODULUS[limb],
            None => LIMB_MASK,
        };
        *column = splat(get_bias(index).wrapping_add(value));
    }
    columns
}

/// One step of Montgomery reduction: adds the multiple of p, below `2^29 * p`, that makes column
/// `offset` divisible by 2^29, and carries that column into the next.
///
/// The column must hold an extra [`LIMB_MASK`], which rounds its carry up. All steps together add
/// less than `6 * 2^58` to a column, because the limbs of p sum to less than `6 * 2^29`.
#[inline(always)]
pub fn eliminate_column<const C: usize>(columns: &mut [__m256i; C], offset: usize) {
    let digit = carry_column(columns, offset);
    add_upper_modulus(columns, offset, digit);
}

/// As [`eliminate_column`], and subtracts `quotient * p` from the columns after `offset`.
/// `quotient` must be from -3 to 4, so that the digit fits 32 bits.
#[inline(always)]
pub fn eliminate_column_and_subtract<const C: usize>(
    columns: &mut [__m256i; C],
    offset: usize,
    quotient: __m256i,
) {
    let step = intrinsic!(_mm256_slli_epi64::<{ LIMB_BITS as i32 }>(quotient));
    let digit = intrinsic!(_mm256_sub_epi64(carry_column(columns, offset), step));
    add_row(columns, offset + 1, quotient, const { &[repeat_limb(-1)] });
    add_upper_modulus(columns, offset, digit);
}

/// Carries column `offset` into the next, and returns the digit by which it was rounded up.
#[inline(always)]
fn carry_column<const C: usize>(columns: &mut [__m256i; C], offset: usize) -> __m256i {
    columns[offset + 1] = add(columns[offset + 1], get_carry(columns[offset]));
    intrinsic!(_mm256_andnot_si256(columns[offset], splat(LIMB_MASK)))
}

/// Returns the last nine of `columns`, each plus the carry of the previous one. The limbs are the
/// low 29 bits of the results, and the low 32 bits of the last.
#[inline(always)]
pub fn propagate_carries<const C: usize>(columns: [__m256i; C]) -> Vectors {
    let mut result = [columns[C - LIMB_COUNT]; LIMB_COUNT];
    unroll!(index in [1, 2, 3, 4, 5, 6, 7, 8] {
        result[index] = add(columns[C - LIMB_COUNT + index], get_carry(result[index - 1]));
    });
    result
}

/// Brings all but the last of the unsigned `columns` below 2^36, without a dependency chain.
#[inline(always)]
pub fn shorten_columns<const C: usize>(columns: &mut [__m256i; C]) {
    for index in (1..C).rev() {
        columns[index] = add(columns[index], get_carry(columns[index - 1]));
        columns[index - 1] = get_low_limb(columns[index - 1]);
    }
}

/// Maps a result of [`propagate_carries`] below 64p in magnitude to one from 0.46p to 1.54p.
#[inline(always)]
pub fn reduce_range(mut columns: Vectors) -> Vectors {
    // The relative error of the reciprocal is below 0.0006, so the product estimates
    // `-2^32 * value / p` within 0.04 * 2^32.
    let product = intrinsic!(_mm256_mul_epi32(columns[8], splat(-(1 << 32) / MODULUS[8])));
    let estimate = add(product, splat(3 << 31));
    unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7] {
        columns[index] = add(get_low_limb(columns[index]), splat(get_bias(index)));
    });
    add_modulus_multiple(&mut columns, intrinsic!(_mm256_srli_epi64::<32>(estimate)));
    propagate_carries(columns)
}
