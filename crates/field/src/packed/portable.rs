//! The backend for any CPU: eight independent `blst` elements, always fully reduced.

use std::array::from_fn;
use std::sync::LazyLock;

use super::{LANE_COUNT, Packed, sealed};
use crate::{Challenge, Field, Scalar, ScalarExt};

const MODULUS: [u64; 4] = [
    0xffff_ffff_0000_0001,
    0x53bd_a402_fffe_5bfe,
    0x3339_d808_09a1_d805,
    0x73ed_a753_299d_7d48,
];
/// `-1 / p` modulo 2^64.
const NEGATED_INVERSE: u64 = 0xffff_fffe_ffff_ffff;

#[derive(Clone, Copy)]
pub(super) struct Portable([Scalar; LANE_COUNT]);

impl sealed::PlainData for Portable {}

impl Packed for Portable {
    type ProductSum = Self;
    /// For each lane, an integer sum of Montgomery forms. It stays below 2^317.
    type SmallSum = [[u64; 5]; LANE_COUNT];

    fn vectorize<T>(body: impl FnOnce() -> T) -> T {
        body()
    }

    fn zero() -> Self {
        Self::broadcast(Scalar::ZERO)
    }

    fn broadcast(value: Scalar) -> Self {
        Self([value; LANE_COUNT])
    }

    #[expect(clippy::indexing_slicing, reason = "arrays of eight lanes")]
    fn broadcast_lane(&self, lane: usize) -> Self {
        Self::broadcast(self.0[lane % LANE_COUNT])
    }

    fn from_scalars(values: &[Scalar; LANE_COUNT]) -> Self {
        Self(*values)
    }

    fn to_scalars(&self) -> [Scalar; LANE_COUNT] {
        self.0
    }

    #[expect(clippy::indexing_slicing, reason = "arrays of eight lanes")]
    fn add(&self, other: &Self) -> Self {
        self.update_lanes(|lane, value| *value += &other.0[lane])
    }

    #[expect(clippy::indexing_slicing, reason = "arrays of eight lanes")]
    fn sub(&self, other: &Self) -> Self {
        self.update_lanes(|lane, value| *value -= &other.0[lane])
    }

    #[expect(clippy::indexing_slicing, reason = "arrays of N items")]
    fn sub_lazy_each<const N: usize>(left: [&Self; N], right: [&Self; N]) -> [Self; N] {
        from_fn(|index| left[index].sub(right[index]))
    }

    #[expect(clippy::indexing_slicing, reason = "arrays of N items")]
    fn mul_each<const N: usize>(left: [&Self; N], right: [&Self; N]) -> [Self; N] {
        from_fn(|index| left[index].update_lanes(|lane, value| *value *= &right[index].0[lane]))
    }

    #[expect(clippy::indexing_slicing, reason = "arrays of N items")]
    fn sum_two_products_each<const N: usize>([a, b, c, d]: [[&Self; N]; 4]) -> [Self; N] {
        from_fn(|index| a[index].mul(b[index]).add(&c[index].mul(d[index])))
    }

    #[expect(clippy::indexing_slicing, reason = "arrays of N items")]
    fn add_scaled_each<const N: usize>(
        addends: [&Self; N],
        challenge: &Challenge,
        factors: [&Self; N],
    ) -> [Self; N] {
        let challenge = Self::broadcast(challenge.value());
        from_fn(|index| factors[index].mul(&challenge).add(addends[index]))
    }

    fn new_product_sum() -> Self {
        Self::zero()
    }

    fn add_product(sum: &mut Self, left: &Self, right: &Self) {
        *sum = left.mul(right).add(sum);
    }

    fn reduce_product_sum(sum: &Self) -> Self {
        *sum
    }

    fn get_small_scale() -> Scalar {
        static SCALE: LazyLock<Scalar> = LazyLock::new(|| Scalar::ONE.shl(64));
        *SCALE
    }

    fn new_small_sum(factor: &Self) -> Self::SmallSum {
        factor.0.map(|value| {
            let [a, b, c, d] = value.to_montgomery_words();
            [a, b, c, d, 0]
        })
    }

    fn add_small_product(sum: &mut Self::SmallSum, factor: &Self, integers: &[u64; LANE_COUNT]) {
        for (sum, (factor, integer)) in sum.iter_mut().zip(factor.0.iter().zip(integers)) {
            add_multiple(sum, &factor.to_montgomery_words(), *integer);
        }
    }

    fn reduce_small_sums<const N: usize>(sums: [&Self::SmallSum; N]) -> [Self; N] {
        sums.map(|sum| Self(sum.map(divide_by_word)))
    }
}

impl Portable {
    /// Updates a copy in place, because `blst` writes its results through pointers.
    fn update_lanes(&self, update: impl Fn(usize, &mut Scalar)) -> Self {
        let mut result = *self;
        for (lane, value) in result.0.iter_mut().enumerate() {
            update(lane, value);
        }
        result
    }
}

/// Adds `factor * words` to `sum`, modulo 2^320.
#[inline]
fn add_multiple(sum: &mut [u64; 5], words: &[u64; 4], factor: u64) {
    let mut carry = 0;
    for (sum, word) in sum.iter_mut().zip(words) {
        (*sum, carry) = word.carrying_mul_add(factor, *sum, carry);
    }
    sum[4] = sum[4].wrapping_add(carry);
}

/// Returns the element whose Montgomery form is `sum / 2^64`: one step of Montgomery reduction.
#[inline]
fn divide_by_word(mut sum: [u64; 5]) -> Scalar {
    let digit = sum[0].wrapping_mul(NEGATED_INVERSE);
    add_multiple(&mut sum, &MODULUS, digit);
    // The quotient is below 2^253 + p, so one subtraction reduces it.
    let [_, words @ ..] = sum;
    let (mut difference, mut borrow) = (words, false);
    for (word, modulus) in difference.iter_mut().zip(MODULUS) {
        (*word, borrow) = word.borrowing_sub(modulus, borrow);
    }
    let words = if borrow { words } else { difference };
    blst::blst_fr { l: words }.into()
}
