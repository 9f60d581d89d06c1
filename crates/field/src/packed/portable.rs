//! The backend for any CPU: eight independent `blst` elements, always fully reduced.

use std::array::from_fn;
use std::sync::LazyLock;

use super::{LANE_COUNT, Packed, sealed};
use crate::{Challenge, Field, Scalar};

#[derive(Clone, Copy)]
pub(super) struct Portable([Scalar; LANE_COUNT]);

impl sealed::PlainData for Portable {}

impl Packed for Portable {
    type ProductSum = Self;
    type SmallSum = Self;

    fn vectorize<T>(body: impl FnOnce() -> T) -> T {
        body()
    }

    fn zero() -> Self {
        Self::broadcast(Scalar::ZERO)
    }

    fn broadcast(value: Scalar) -> Self {
        Self([value; LANE_COUNT])
    }

    fn broadcast_lane(&self, lane: usize) -> Self {
        Self::broadcast(self.0[lane])
    }

    fn from_scalars(values: &[Scalar; LANE_COUNT]) -> Self {
        Self(*values)
    }

    fn to_scalars(&self) -> [Scalar; LANE_COUNT] {
        self.0
    }

    fn add(&self, other: &Self) -> Self {
        self.update_lanes(|lane, value| *value += &other.0[lane])
    }

    fn sub(&self, other: &Self) -> Self {
        self.update_lanes(|lane, value| *value -= &other.0[lane])
    }

    fn sub_lazy_each<const N: usize>(left: [&Self; N], right: [&Self; N]) -> [Self; N] {
        from_fn(|index| left[index].sub(right[index]))
    }

    fn mul_each<const N: usize>(left: [&Self; N], right: [&Self; N]) -> [Self; N] {
        from_fn(|index| left[index].update_lanes(|lane, value| *value *= &right[index].0[lane]))
    }

    fn sum_two_products_each<const N: usize>([a, b, c, d]: [[&Self; N]; 4]) -> [Self; N] {
        from_fn(|index| a[index].mul(b[index]).add(&c[index].mul(d[index])))
    }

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
        static SCALE: LazyLock<Scalar> = LazyLock::new(|| Scalar::ONE.shl(256));
        *SCALE
    }

    fn new_small_sum(factor: &Self) -> Self {
        factor.mul(&Self::broadcast(embed_integer(1)))
    }

    fn add_small_product(sum: &mut Self, factor: &Self, integers: &[u64; LANE_COUNT]) {
        let integers = Self(from_fn(|lane| embed_integer(integers[lane])));
        Self::add_product(sum, factor, &integers);
    }

    fn reduce_small_sums<const N: usize>(sums: [&Self; N]) -> [Self; N] {
        sums.map(|sum| *sum)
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

/// Returns `integer / 2^256`, whose Montgomery form is `integer` itself.
fn embed_integer(integer: u64) -> Scalar {
    let words = [integer, 0, 0, 0];
    blst::blst_fr { l: words }.into()
}
