//! Montgomery multiplication with R = 2^384, by fused multiply-adds of doubles.
//!
//! The product has 15 columns. Eight sequential Montgomery steps would be bound by their
//! latency, so the low seven limbs are instead multiplied by the constants [`FOLD_ROWS`]
//! and added to columns 7 to 14, which is as many products. One Montgomery step clears column 7.
//!
//! # Bounds
//!
//! Let a *unit* be 2^47 for limbs and 2^94 for their products. Both factors are at most `2p` in
//! magnitude, so their top limbs have at most 0.41 units. The other limbs have at most one unit
//! (plus 32, which the margins below absorb) in one factor, and at most four in the other.
//!
//! - [`Column::high`] holds 32 units. Column 6 receives `7 * 4`. Column 7 receives `6 * 4`, 2.1 from
//!   the top limbs, and less than 4 from the constants. Column 8 receives at most
//!   `5 * 4 + 2.1 + 4 + 1`, and the others less.
//! - [`Column::low`] holds 16 remainders. No column has more than 15 products.
//! - A limb before its carry therefore has at most `15 + 16` units, which is below 2^52.
//! - The result is at most `4p^2 / R < 0.41p`, plus half the sum of the constants' magnitudes, which
//!   is less than `0.32p`, plus `p / 2`. So it is again at most `2p`.
//!
//! The tests check the two sums over constants.

#![expect(clippy::indexing_slicing, reason = "constant limb indexes")]

use std::arch::{asm, x86_64::*};

use super::limbs::{
    HIGH_BIAS, INTEGER_BIAS, LIMB_BITS, Limbs, MODULUS_LIMBS, RADIX, balance_limbs, broadcast,
    broadcast_limbs, split_balanced,
};
use crate::packed::words::{
    MODULUS, NEGATED_INVERSE, add_multiple, compute_power_of_two, halve_words, is_less,
};

/// Row `i` is the residue of `2^(48 (i - 7))` with the least magnitude.
static FOLD_ROWS: [Limbs; 7] =
    unroll!(row => broadcast_limbs(compute_fold_row(row)); 0 1 2 3 4 5 6);
static MODULUS_ROW: Limbs = broadcast_limbs(MODULUS_LIMBS);
/// The `high` of an empty [`Column`], and the sum of that and its `low`.
static BIASES: [__m256d; 2] = [broadcast(HIGH_BIAS), broadcast(HIGH_BIAS - INTEGER_BIAS)];
/// The residue of `-1 / p` modulo the radix with the least magnitude, which is below 2^34.
const QUOTIENT_FACTOR: f64 = split_balanced([NEGATED_INVERSE, 0, 0, 0, 0, 0])[0];

pub(super) const fn compute_fold_row(row: usize) -> [f64; 8] {
    let power = compute_power_of_two(LIMB_BITS as i32 * (row as i32 - 7));
    let is_large = is_less(&halve_words(MODULUS), &power);
    split_balanced(add_multiple(power, -(is_large as i64), MODULUS))
}

/// An exact sum of products of limbs.
#[derive(Clone, Copy)]
struct Column {
    /// [`HIGH_BIAS`] plus the products, each rounded to a multiple of the radix.
    high: __m256d,
    /// The remainders of those roundings, minus [`INTEGER_BIAS`], which cancels the bias of the
    /// previous column's `high` when that is carried in.
    low: __m256d,
}

/// Adds `factor * limbs[INDEX]` to `column`, which is `None` while it is empty. The first FMA rounds
/// the product into `high`, and the second subtracts that rounded product from the exact one.
///
/// The compiler may not reorder these blocks. With intrinsics, it spills four times as many
/// registers, and a multiplication takes half as long again.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn add_product<const INDEX: usize>(column: &mut Option<Column>, factor: __m256d, limbs: &Limbs) {
    // Offsets from the middle of `limbs` are encoded in one byte.
    let middle = limbs.as_ptr().wrapping_add(4);
    let (high, low);
    // SAFETY: both blocks read only `limbs[INDEX]`, and need only the features of this function.
    unsafe {
        match column {
            None => asm!(
                "vmovapd {high}, [rip + {biases}]",
                "vmovapd {low}, [rip + {biases} + 32]",
                "vfmadd231pd {high}, {factor}, [{middle} + {offset}]",
                "vsubpd {low}, {low}, {high}",
                "vfmadd231pd {low}, {factor}, [{middle} + {offset}]",
                high = out(ymm_reg) high,
                low = out(ymm_reg) low,
                biases = sym BIASES,
                factor = in(ymm_reg) factor,
                middle = in(reg) middle,
                offset = const (INDEX as isize - 4) * 32,
                options(readonly, nostack, preserves_flags),
            ),
            Some(sum) => asm!(
                "vmovapd {limb}, [{middle} + {offset}]",
                "vmovapd {remainder}, {high}",
                "vfmadd231pd {high}, {factor}, {limb}",
                "vsubpd {remainder}, {remainder}, {high}",
                "vfmadd231pd {remainder}, {factor}, {limb}",
                "vaddpd {low}, {low}, {remainder}",
                limb = out(ymm_reg) _,
                remainder = out(ymm_reg) _,
                high = inout(ymm_reg) sum.high => high,
                low = inout(ymm_reg) sum.low => low,
                factor = in(ymm_reg) factor,
                middle = in(reg) middle,
                offset = const (INDEX as isize - 4) * 32,
                options(readonly, nostack, preserves_flags),
            ),
        }
    }
    *column = Some(Column { high, low });
}

/// Returns limb `index` before carries: the low part of its column, and the high part of the last.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn collect_limb(columns: &[Option<Column>; 16], index: usize) -> __m256d {
    let previous = index.checked_sub(1).and_then(|index| columns[index]);
    let high = previous.map_or(broadcast(HIGH_BIAS), |column| column.high);
    let low = columns[index].map_or(broadcast(-INTEGER_BIAS), |column| column.low);
    _mm256_fmadd_pd(high, broadcast(1.0 / RADIX), low)
}

/// Adds `$factor * $limbs[i]` to column `$start + i`, for those columns that are in `$block`.
macro_rules! add_row {
    ($columns:ident, $block:expr, $start:expr, $factor:expr, $limbs:expr) => {
        add_row!($columns, $block, $start, $factor, $limbs; 0 1 2 3 4 5 6 7)
    };
    ($columns:ident, $block:expr, $start:expr, $factor:expr, $limbs:expr; $($index:literal)*) => {{
        let (block, start, factor) = ($block, $start, $factor);
        $(if block.start <= start + $index && start + $index < block.end {
            add_product::<$index>(&mut $columns[start + $index], factor, $limbs);
        })*
    }};
}

/// Reduces the product whose terms in the columns `$block` are added by `$add_terms`. A block of
/// four columns fits the registers, and has enough independent sums to hide their latency. This is
/// a macro because a function with target features cannot be forced inline.
macro_rules! reduce_product {
    (|$columns:ident, $block:ident| $add_terms:expr) => {{
        let mut $columns = [None; 16];
        unroll!(index => {
            let $block = [0..3, 3..7][index].clone();
            $add_terms;
        }; 1 0);
        let folded = balance_limbs(unroll!(limb => collect_limb(&$columns, limb)));
        let (mut quotient, mut carry) = (_mm256_setzero_pd(), _mm256_setzero_pd());
        unroll!(start => {
            let $block = start..start + 4;
            $add_terms;
            unroll!(row => add_row!($columns, &$block, 7, folded[row], &FOLD_ROWS[row]); 0 1 2 3 4 5 6);
            if start == 7 {
                $columns[6] = None;
                (quotient, carry) = eliminate_limb(_mm256_add_pd(collect_limb(&$columns, 7), folded[7]));
            }
        }; 7 11);
        add_row!($columns, 11..15, 7, quotient, &MODULUS_ROW);
        add_row!($columns, 8..11, 7, quotient, &MODULUS_ROW);
        let mut limbs = unroll!(limb => collect_limb(&$columns, 8 + limb));
        limbs[0] = _mm256_add_pd(limbs[0], carry);
        balance_limbs(limbs)
    }};
}

/// Returns the multiple of `p` that clears `limb`, and the carry of their lowest limbs' sum.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn eliminate_limb(limb: __m256d) -> (__m256d, __m256d) {
    let (factor, bias) = (broadcast(QUOTIENT_FACTOR), broadcast(HIGH_BIAS));
    let rounded = _mm256_sub_pd(bias, _mm256_fmadd_pd(limb, factor, bias));
    let quotient = _mm256_fmadd_pd(limb, factor, rounded);
    // The sum is a multiple of the radix below 2^95, so it is exact.
    let sum = _mm256_fmadd_pd(quotient, broadcast(MODULUS_LIMBS[0]), limb);
    (quotient, _mm256_mul_pd(sum, broadcast(1.0 / RADIX)))
}

/// Returns `left * right / R`. Not inlined, so that a loop fits the cache of decoded instructions.
#[inline(never)]
#[target_feature(enable = "avx2,fma")]
pub(super) fn multiply_limbs(left: &Limbs, right: &Limbs) -> Limbs {
    reduce_product!(
        |columns, block| unroll!(row => add_row!(columns, &block, row, left[row], right))
    )
}

/// Returns `limbs * limbs / R`.
#[inline(never)]
#[target_feature(enable = "avx2,fma")]
pub(super) fn square_limbs(limbs: &Limbs) -> Limbs {
    reduce_product!(|columns, block| unroll!(row => {
        let (diagonal, doubled) = (2 * row, _mm256_add_pd(limbs[row], limbs[row]));
        add_row!(columns, block.start.max(diagonal)..block.end.min(diagonal + 1), row, limbs[row], limbs);
        add_row!(columns, block.start.max(diagonal + 1)..block.end, row, doubled, limbs);
    }))
}
