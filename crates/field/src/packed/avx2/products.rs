//! Products and their unreduced sums.
//!
//! One value fills 9 of the 16 registers, so operands pass through memory in any case. The long
//! operations are therefore compiled once and called, which keeps a kernel's loop within the
//! micro-operation cache.
//!
//! The product of two limbs is below 2^58 in magnitude, or 2^54 if one is a top limb. So a product
//! of two values adds less than `8 * 2^58` to a column.

#![expect(clippy::indexing_slicing, reason = "constant limb indexes")]

use std::{arch::x86_64::*, mem::MaybeUninit};

use super::columns::{
    LIMB_BITS, LIMB_COUNT, LIMB_MASK, MODULUS, Vectors, add, add_repeated_row, add_row,
    create_biased, eliminate_column, eliminate_column_and_subtract, get_carry, get_low_limb,
    propagate_carries, reduce_range, shorten_columns, splat, split_words,
};
use super::{Avx2, extract_half, repeat_limb, select_half, split_integers};
use crate::packed::SmallTerm;

/// Returns the sum of at most two products of lazy values, divided by 2^261.
///
/// Columns stay below `(2 * 8 + 6 + 1) * 2^58` in magnitude. The sum contributes less than
/// `2 * 2.375^2 / 70.6 = 0.16` times p in magnitude, so the result is from 0.84p to 2.16p.
#[inline(always)]
fn sum_products([a, b]: [&Avx2; 2], second: Option<[&Avx2; 2]>) -> Avx2 {
    let [c, d] = second.unwrap_or([a, b]);
    let rows = [[&b.0, &d.0], [&b.extract_half(1), &d.extract_half(1)]];
    let mut halves = [[splat(0); LIMB_COUNT]; 2];
    unroll!(half in [0, 1] {
        let mut columns = create_biased::<18>(1);
        unroll!(offset in [0, 1, 2, 3, 4, 5, 6, 7, 8] {
            add_repeated_row(&mut columns, offset, select_half(a.0[offset], half), rows[half][0]);
            if second.is_some() {
                add_row(&mut columns, offset, select_half(c.0[offset], half), rows[half][1]);
            }
            // Each step follows one row later, which hides the latency of its digit.
            if let Some(previous) = offset.checked_sub(1) {
                eliminate_column(&mut columns, previous);
            }
        });
        eliminate_column(&mut columns, 8);
        halves[half] = propagate_carries(columns);
    });
    Avx2::merge_halves(halves)
}

#[inline(never)]
#[target_feature(enable = "avx2")]
pub fn multiply(left: &Avx2, right: &Avx2, result: &mut MaybeUninit<Avx2>) {
    result.write(sum_products([left, right], None));
}

#[inline(never)]
#[target_feature(enable = "avx2")]
pub fn sum_two_products(a: &Avx2, b: &Avx2, c: &Avx2, d: &Avx2, result: &mut MaybeUninit<Avx2>) {
    result.write(sum_products([a, b], Some([c, d])));
}

/// For each limb of a factor, `challenge * 2^58` times the limb's weight, modulo p.
///
/// With these, a product needs two steps of Montgomery reduction instead of six.
#[derive(Clone, Copy)]
pub struct ChallengeMultiples {
    /// For limbs 0 to 3. Each is below `p + 2^226`.
    long: [Vectors; 4],
    /// For limb 4, and shifted for the higher ones: `bits * 2^18`, whose last limb has 30 bits.
    short: [__m256i; 5],
}

impl ChallengeMultiples {
    /// Uses no AVX2 instruction.
    pub fn new(bits: u128) -> Self {
        let words = [bits << 18, bits >> 46, bits >> 110, 0];
        let mut limbs = split_words(words.map(|word| word as u64));
        let [a, b, c, d, e, f, ..] = limbs;
        let short = [a, b, c, d, e | f << LIMB_BITS].map(repeat_limb);
        let mut long = [[repeat_limb(0); LIMB_COUNT]; 4];
        for multiple in long.iter_mut().rev() {
            let digit = -limbs[0] & LIMB_MASK;
            let mut column = limbs[0] + digit;
            for index in 1..LIMB_COUNT {
                column = (column >> LIMB_BITS) + limbs[index] + digit * MODULUS[index];
                limbs[index - 1] = column & LIMB_MASK;
            }
            limbs[8] = column >> LIMB_BITS;
            *multiple = limbs.map(repeat_limb);
        }
        Self { long, short }
    }
}

/// Returns `addend + challenge * factor`, for a lazy `factor`.
///
/// Columns stay below `(4 + 6 + 6 + 1) * 2^58` in magnitude. The addend minus `quotient * p` is from
/// 0.03p to 1.35p, Montgomery reduction adds up to p, and the rows less than `p / 2^26` in magnitude.
#[inline(never)]
#[target_feature(enable = "avx2")]
pub fn add_scaled(
    addend: &Avx2,
    challenge: &ChallengeMultiples,
    factor: &Avx2,
    result: &mut MaybeUninit<Avx2>,
) {
    let quotient = Avx2::estimate_quotient(addend.0[8], 1 << 20);
    let mut halves = [[splat(0); LIMB_COUNT]; 2];
    unroll!(half in [0, 1] {
        let mut columns = create_biased::<11>(0);
        unroll!(limb in [0, 1, 2, 3] {
            add_row(&mut columns, 0, select_half(factor.0[limb], half), &challenge.long[limb]);
        });
        unroll!(offset in [0, 1, 2, 3, 4] {
            let digit = select_half(factor.0[4 + offset], half);
            add_row(&mut columns, offset, digit, &challenge.short);
            match offset {
                0 => eliminate_column(&mut columns, 0),
                1 => eliminate_column_and_subtract(&mut columns, 1, select_half(quotient, half)),
                _ => {}
            }
        });
        unroll!(limb in [0, 1, 2, 3, 4, 5, 6, 7, 8] {
            columns[2 + limb] = add(columns[2 + limb], extract_half(addend.0[limb], half));
        });
        halves[half] = propagate_carries(columns);
    });
    result.write(Avx2::merge_halves(halves));
}

/// Unsigned columns, which are shortened before they can overflow.
#[derive(Clone, Copy)]
pub struct UnreducedSum<const C: usize> {
    halves: [[__m256i; C]; 2],
    product_count: usize,
}

pub type ProductSum = UnreducedSum<18>;
pub type SmallSum = UnreducedSum<10>;

impl<const C: usize> UnreducedSum<C> {
    /// All lanes of `first_term` must be equal.
    #[inline(always)]
    pub fn new(first_term: &Avx2) -> Self {
        let mut columns = [splat(0); C];
        unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7, 8] {
            columns[index] = extract_half(first_term.0[index], 0);
        });
        Self {
            halves: [columns; 2],
            product_count: 0,
        }
    }
}

impl ProductSum {
    /// Columns stay below `2^36 + 7 * 8 * 2^58`, and below `(6 * 8 + 6 + 1) * 2^58` in `reduce`.
    const SHORTENING_INTERVAL: usize = 7;

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn add_product(&mut self, left: &Avx2, right: &Avx2) {
        let rows = [&right.0, &right.extract_half(1)];
        unroll!(half in [0, 1] {
            // Each column is loaded for its first product, and stored after its last.
            let stored = &mut self.halves[half];
            let mut columns = *stored;
            unroll!(offset in [0, 1, 2, 3, 4, 5, 6, 7, 8] {
                columns[offset + 8] = stored[offset + 8];
                add_repeated_row(&mut columns, offset, select_half(left.0[offset], half), rows[half]);
                stored[offset] = columns[offset];
            });
            unroll!(index in [9, 10, 11, 12, 13, 14, 15, 16] { stored[index] = columns[index]; });
        });
        self.product_count += 1;
        if (self.product_count).is_multiple_of(Self::SHORTENING_INTERVAL) {
            self.shorten();
        }
    }

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    fn shorten(&mut self) {
        unroll!(half in [0, 1] { shorten_columns(&mut self.halves[half]); });
    }

    /// Before `reduce_range`, the result is below `(64 * 2.375^2 / 70.6 + 1)p = 6.2p`.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn reduce(&self) -> Avx2 {
        let mut halves = [[splat(0); LIMB_COUNT]; 2];
        for (result, columns) in halves.iter_mut().zip(&self.halves) {
            let mut columns = *columns;
            unroll!(offset in [0, 1, 2, 3, 4, 5, 6, 7, 8] {
                columns[offset] = add(columns[offset], splat(LIMB_MASK));
            });
            unroll!(offset in [0, 1, 2, 3, 4, 5, 6, 7, 8] { eliminate_column(&mut columns, offset); });
            *result = reduce_range(propagate_carries(columns));
        }
        Avx2::merge_halves(halves)
    }
}

impl SmallSum {
    /// A term adds less than `2^58 + 2^52` to a column, so columns stay below `39 * 2^58`.
    const SHORTENING_INTERVAL: usize = 32;
    /// After two steps of Montgomery reduction, a term is below `2.375p * 2^52 / 2^58`, and the steps
    /// add up to p. So this many need no `reduce_range`, and 512 give less than 20p.
    const MAX_REDUCED_PRODUCTS: usize = 36;

    /// Makes one pass over `items` for each half, whose columns then stay in registers.
    #[inline(always)]
    pub fn add_products<'a, T>(
        &self,
        items: impl Iterator<Item = T> + Clone,
        get_term: impl Fn(T) -> SmallTerm<'a, Avx2>,
    ) -> Self {
        let mut halves = [[splat(0); 10]; 2];
        let mut product_count;
        unroll!(half in [0, 1] {
            let mut columns = self.halves[half];
            product_count = self.product_count;
            for item in items.clone() {
                let term = get_term(item);
                // The lanes of the factor are equal, so its first half serves for both.
                let (mut digit, factor) = (split_integers(term.integers)[half], &term.factor.0);
                if term.bits > LIMB_BITS {
                    add_row(&mut columns, 1, get_carry(digit), factor);
                    digit = get_low_limb(digit);
                }
                add_row(&mut columns, 0, digit, factor);
                product_count += 1;
                if product_count.is_multiple_of(Self::SHORTENING_INTERVAL) {
                    shorten_columns(&mut columns);
                }
            }
            halves[half] = columns;
        });
        Self {
            halves,
            product_count,
        }
    }

    /// Sets `result` to the sum divided by 2^58.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn reduce(&self, result: &mut MaybeUninit<Avx2>) {
        let mut halves = [[splat(0); LIMB_COUNT]; 2];
        unroll!(half in [0, 1] {
            let mut columns = [splat(0); 11];
            unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] {
                columns[index] = self.halves[half][index];
            });
            unroll!(offset in [0, 1] { columns[offset] = add(columns[offset], splat(LIMB_MASK)); });
            unroll!(offset in [0, 1] { eliminate_column(&mut columns, offset); });
            halves[half] = propagate_carries(columns);
        });
        let result = result.write(Avx2::merge_halves(halves));
        if self.product_count > Self::MAX_REDUCED_PRODUCTS {
            reduce_long_sum(result);
        }
    }
}

#[inline(never)]
#[target_feature(enable = "avx2")]
fn reduce_long_sum(value: &mut Avx2) {
    let [even, odd] = [value.extract_half(0), value.extract_half(1)];
    *value = Avx2::merge_halves([reduce_range(even), reduce_range(odd)]);
}
