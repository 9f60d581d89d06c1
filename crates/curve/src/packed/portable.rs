//! One canonical element of the base field, with blst's multiplication.

#![expect(clippy::indexing_slicing, reason = "six words, and slices of one lane")]

use std::{hint::select_unpredictable, mem::MaybeUninit};

use blst::{
    blst_fp, blst_fp_inverse, blst_fp_mul, blst_fp_sqr, blst_fp2_mul, blst_fp2_sqr, blst_p1_affine,
};
use blstrs::G1Affine;

use super::{
    Lanes, MAX_LANE_COUNT, PackedCoordinates, PackedField,
    words::{MODULUS, Words, compute_power_of_two},
};
use crate::msm::PointRef;

/// Calls a function of blst whose first parameter is its output.
macro_rules! call_blst {
    ($function:ident, $($argument:expr),*) => {{
        let mut output = MaybeUninit::<blst_fp>::uninit();
        // SAFETY: the inputs are references, and the function initializes `output`.
        Portable::from_words(unsafe {
            $function(output.as_mut_ptr(), $($argument),*);
            // A copy with wider loads would stall, because blst has just stored single words.
            unroll!(word => output.as_ptr().cast::<u64>().add(word).read_volatile(); 0 1 2 3 4 5)
        })
    }};
}

#[derive(Clone, Copy)]
#[repr(transparent)]
pub(crate) struct Portable(pub(super) blst_fp);

#[inline(always)]
fn add_words(left: &Words, right: &Words) -> Words {
    let (mut sum, mut carry) = (*left, false);
    unroll!(word => (sum[word], carry) = sum[word].carrying_add(right[word], carry); 0 1 2 3 4);
    sum[5] = sum[5].carrying_add(right[5], carry).0;
    sum
}

/// Returns the difference modulo 2^384, and whether it is negative.
#[inline(always)]
fn subtract_words(left: &Words, right: &Words) -> (Words, bool) {
    let (mut rest, mut borrow) = (*left, false);
    unroll!(word => (rest[word], borrow) = rest[word].borrowing_sub(right[word], borrow); 0 1 2 3 4 5);
    (rest, borrow)
}

#[inline(always)]
fn select_words(condition: bool, if_true: &Words, if_false: &Words) -> Words {
    unroll!(word => select_unpredictable(condition, if_true[word], if_false[word]); 0 1 2 3 4 5)
}

impl Portable {
    #[inline(always)]
    fn from_words(words: Words) -> Self {
        Self(blst_fp { l: words })
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> Self {
        let sum = add_words(&self.0.l, &other.0.l);
        let (reduced, is_negative) = subtract_words(&sum, &MODULUS);
        Self::from_words(select_words(is_negative, &sum, &reduced))
    }

    #[inline(always)]
    fn subtract(&self, other: &Self) -> Self {
        let (difference, is_negative) = subtract_words(&self.0.l, &other.0.l);
        Self::from_words(add_words(
            &difference,
            &select_words(is_negative, &MODULUS, &[0; 6]),
        ))
    }

    pub(super) fn invert(&self) -> Self {
        call_blst!(blst_fp_inverse, &self.0)
    }

    /// Returns `factor * self`, for a positive `factor`.
    #[inline(always)]
    fn compute_multiple(&self, factor: u64) -> Self {
        let mut multiple = *self;
        for bit in (0..factor.checked_ilog2().unwrap_or(0)).rev() {
            multiple = multiple.add(&multiple);
            if factor >> bit & 1 == 1 {
                multiple = multiple.add(self);
            }
        }
        multiple
    }
}

impl PackedField for Portable {
    const LANE_COUNT: usize = 1;

    #[inline(always)]
    fn vectorize<T>(body: impl FnOnce() -> T) -> T {
        body()
    }

    #[inline(always)]
    fn zero() -> Self {
        Self(blst_fp::default())
    }

    #[inline(always)]
    fn one() -> Self {
        Self::from_words(const { compute_power_of_two(384) })
    }

    #[inline(always)]
    fn from_blst([value, ..]: Lanes<&blst_fp>) -> Self {
        Self(*value)
    }

    #[inline(always)]
    fn to_blst(&self) -> Lanes<blst_fp> {
        [self.0; MAX_LANE_COUNT]
    }

    #[inline(always)]
    fn multiply(&self, other: &Self) -> Self {
        call_blst!(blst_fp_mul, &self.0, &other.0)
    }

    #[inline(always)]
    fn square(&self) -> Self {
        call_blst!(blst_fp_sqr, &self.0)
    }

    #[inline(always)]
    fn combine<const COUNT: usize>(_: u64, terms: [(i64, &Self); COUNT]) -> Self {
        let mut sum = Self::zero();
        for (index, &(coefficient, value)) in terms.iter().enumerate() {
            let term = value.compute_multiple(coefficient.unsigned_abs());
            sum = match (index, coefficient) {
                (_, ..0) => sum.subtract(&term),
                (_, 0) => sum,
                (0, 1..) => term,
                (_, 1..) => sum.add(&term),
            };
        }
        sum
    }

    #[inline(always)]
    fn multiply_complex(left: &[Self; 2], right: &[Self; 2]) -> [Self; 2] {
        let mut product = MaybeUninit::<[Self; 2]>::uninit();
        // SAFETY: `[Self; 2]` has the layout of `blst_fp2`, and the function initializes `product`.
        unsafe {
            blst_fp2_mul(
                product.as_mut_ptr().cast(),
                left.as_ptr().cast(),
                right.as_ptr().cast(),
            );
            product.assume_init()
        }
    }

    #[inline(always)]
    fn square_complex(value: &[Self; 2]) -> [Self; 2] {
        let mut square = MaybeUninit::<[Self; 2]>::uninit();
        // SAFETY: `[Self; 2]` has the layout of `blst_fp2`, and the function initializes `square`.
        unsafe {
            blst_fp2_sqr(square.as_mut_ptr().cast(), value.as_ptr().cast());
            square.assume_init()
        }
    }

    #[inline(always)]
    fn blend(&self, mask: u8, other: &Self) -> Self {
        *if mask & 1 == 1 { other } else { self }
    }
}

impl PackedCoordinates for Portable {
    #[inline(always)]
    unsafe fn load_points(points: &[PointRef<'_>]) -> [Self; 2] {
        // SAFETY: the caller guarantees that the point is present.
        let point: &blst_p1_affine = unsafe { &*points[0].as_pointer() }.as_ref();
        [Self(point.x), Self(point.y)]
    }

    #[inline(always)]
    unsafe fn store_points([x, y]: [&Self; 2], outputs: &[*mut G1Affine]) {
        let point = blst_p1_affine { x: x.0, y: y.0 };
        // SAFETY: the output is writable, and `G1Affine` wraps blst's type transparently.
        unsafe { outputs[0].cast::<blst_p1_affine>().write(point) };
    }

    #[inline(always)]
    fn apply_signs(&self, points: &[PointRef<'_>]) -> Self {
        // Zero becomes `p`, but only in the identity, whose sums are not computed from coordinates.
        let (negated, _) = subtract_words(&MODULUS, &self.0.l);
        Self::from_words(select_words(points[0].is_negated(), &negated, &self.0.l))
    }

    #[inline(always)]
    fn compare_equal(&self, other: &Self) -> u8 {
        u8::from(self.0.l == other.0.l)
    }

    #[inline(always)]
    fn compare_lowest_limbs(&self, other: &Self) -> u8 {
        u8::from(self.0.l[0] == other.0.l[0])
    }

    #[inline(always)]
    fn combine_canonical<const COUNT: usize>(offset: u64, terms: [(i64, &Self); COUNT]) -> Self {
        Self::combine(offset, terms)
    }
}
