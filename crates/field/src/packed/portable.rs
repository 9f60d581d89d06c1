//! The backend for any CPU: eight independent `blst` elements, always fully reduced.

use std::array::from_fn;
use std::sync::LazyLock;

use super::words::{
    MODULUS, add_row, add_words, clear_words, multiply_words, reduce_once, subtract_words,
};
use super::{LANE_COUNT, Packed, SmallTerm, sealed};
use crate::{Challenge, Field, Scalar, ScalarExt};

#[derive(Clone, Copy)]
pub(super) struct Portable([Scalar; LANE_COUNT]);

impl sealed::PlainData for Portable {}

impl Packed for Portable {
    /// For each lane, an integer sum of products of Montgomery forms. It stays below 2^516.
    type ProductSum = [[u64; 9]; LANE_COUNT];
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

    fn add(&self, other: &Self) -> Self {
        compute_lanes(|lane| reduce_once(add_words(self.get_words(lane), other.get_words(lane))))
    }

    fn sub(&self, other: &Self) -> Self {
        compute_lanes(|lane| {
            let (words, is_negative) = subtract_words(self.get_words(lane), other.get_words(lane));
            let step = MODULUS.map(|word| std::hint::select_unpredictable(is_negative, word, 0));
            blst::blst_fr {
                l: add_words(words, step),
            }
            .into()
        })
    }

    #[expect(clippy::indexing_slicing, reason = "arrays of N items")]
    fn sub_lazy_each<const N: usize>(left: [&Self; N], right: [&Self; N]) -> [Self; N] {
        from_fn(|index| left[index].sub(right[index]))
    }

    #[expect(clippy::indexing_slicing, reason = "arrays of N items")]
    fn mul_each<const N: usize>(left: [&Self; N], right: [&Self; N]) -> [Self; N] {
        from_fn(|index| left[index].mul(right[index]))
    }

    #[inline(always)]
    fn mul(&self, other: &Self) -> Self {
        // `blst` writes its results through pointers.
        let mut result = *self;
        for (value, factor) in result.0.iter_mut().zip(&other.0) {
            *value *= factor;
        }
        result
    }

    #[expect(clippy::indexing_slicing, reason = "arrays of N items")]
    fn sum_two_products_each<const N: usize>([a, b, c, d]: [[&Self; N]; 4]) -> [Self; N] {
        from_fn(|index| sum_two_products([a[index], b[index], c[index], d[index]]))
    }

    #[expect(clippy::indexing_slicing, reason = "arrays of N items")]
    fn add_scaled_each<const N: usize>(
        addends: [&Self; N],
        challenge: &Challenge,
        factors: [&Self; N],
    ) -> [Self; N] {
        from_fn(|index| addends[index].add_scaled(challenge, factors[index]))
    }

    fn add_scaled(&self, challenge: &Challenge, other: &Self) -> Self {
        let bits = [challenge.bits as u64, (challenge.bits >> 64) as u64];
        compute_lanes(|lane| {
            // The challenge is `bits * 2^36 / 2^192`, so the product is below `p + p / 2^28`.
            let mut product: [u64; 7] = multiply_words(bits, other.get_words(lane));
            let mut previous = 0;
            for word in &mut product {
                (*word, previous) = (*word << 36 | previous >> 28, *word);
            }
            let [_, _, _, product @ ..] = clear_words::<3, 7>(product);
            let product = reduce_once(product).to_montgomery_words();
            reduce_once(add_words(self.get_words(lane), product))
        })
    }

    fn new_product_sum() -> Self::ProductSum {
        [[0; 9]; LANE_COUNT]
    }

    fn add_product(sum: &mut Self::ProductSum, left: &Self, right: &Self) {
        for (lane, sum) in sum.iter_mut().enumerate() {
            *sum = add_words(
                *sum,
                multiply_words(left.get_words(lane), right.get_words(lane)),
            );
        }
    }

    fn reduce_product_sum(sum: &Self::ProductSum) -> Self {
        Self(sum.map(|sum| {
            // The value is below `64p * p / 2^256 + p = 30p`, and `quotient` at most 1 too low.
            let [_, _, _, _, mut words @ .., top] = clear_words::<4, 9>(sum);
            let quotient = (top << 32 | words[3] >> 32) / ((MODULUS[3] >> 32) + 1);
            add_row(&mut words, 0, quotient, &subtract_words([0; 4], MODULUS).0);
            reduce_once(words)
        }))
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

    #[inline(always)]
    fn add_small_products<'a, T>(
        sum: &mut Self::SmallSum,
        items: impl Iterator<Item = T> + Clone,
        get_term: impl Fn(T) -> SmallTerm<'a, Self>,
    ) {
        for item in items {
            add_small_product(sum, &get_term(item));
        }
    }

    #[expect(clippy::indexing_slicing, reason = "arrays of eight lanes")]
    fn reduce_small_sum(sum: &Self::SmallSum) -> Self {
        compute_lanes(|lane| {
            // The quotient by 2^64 is below `2^253 + p`.
            let [_, words @ ..] = clear_words::<1, 5>(sum[lane]);
            reduce_once(words)
        })
    }

    #[inline(always)]
    #[expect(clippy::indexing_slicing, reason = "arrays of N items")]
    fn sum_small_products<'a, T: Copy, const N: usize>(
        constants: [&Self; N],
        items: impl Iterator<Item = T> + Clone,
        get_term: impl Fn(T, usize) -> SmallTerm<'a, Self>,
    ) -> [Self; N] {
        from_fn(|index| {
            let mut sum = Self::new_small_sum(constants[index]);
            Self::add_small_products(&mut sum, items.clone(), |item| get_term(item, index));
            Self::reduce_small_sum(&sum)
        })
    }
}

impl Portable {
    #[inline(always)]
    #[expect(clippy::indexing_slicing, reason = "arrays of eight lanes")]
    fn get_words(&self, lane: usize) -> [u64; 4] {
        self.0[lane].to_montgomery_words()
    }
}

#[inline(always)]
fn compute_lanes(compute_lane: impl Fn(usize) -> Scalar) -> Portable {
    // `from_fn` would pass each lane through a temporary, which stalls store forwarding.
    let mut result = Portable::zero();
    for (lane, value) in result.0.iter_mut().enumerate() {
        *value = compute_lane(lane);
    }
    result
}

fn sum_two_products([a, b, c, d]: [&Portable; 4]) -> Portable {
    compute_lanes(|lane| {
        // The result is below `2p * p / 2^256 + p = 1.91p`.
        let first = multiply_words(a.get_words(lane), b.get_words(lane));
        let second = multiply_words(c.get_words(lane), d.get_words(lane));
        let [_, _, _, _, words @ ..] = clear_words::<4, 8>(add_words(first, second));
        reduce_once(words)
    })
}

fn add_small_product(sum: &mut [[u64; 5]; LANE_COUNT], term: &SmallTerm<Portable>) {
    let factor = term.factor.get_words(0);
    for (sum, integer) in sum.iter_mut().zip(&term.integers) {
        let carry = add_row(sum, 0, *integer, &factor);
        sum[4] = sum[4].wrapping_add(carry);
    }
}
