//! Linear functions of public vectors, whose cost a verifier pays for each value.

use tallyhouse_primitives::IntSlice;

use crate::{
    Backend, Scalar, ScalarExt, evaluate_multilinear,
    multilinear::{build_packed_eq_table, pad_lanes, split_lane_weights},
    packed::{Kernel, LANE_COUNT, Packed, SmallTerm},
};

/// log2 of the integers that share one table of weights and one reduction.
const CHUNK_BITS: usize = 9;
/// Adding it makes every `i64` non-negative.
const BIAS: u64 = 1 << 63;

/// Returns each of `values` times `factor`.
pub fn scale_values(values: &[Scalar], factor: Scalar) -> Vec<Scalar> {
    Backend::default().run(ScaleValues(values, factor))
}

/// As [`scale_values`], for integers.
pub fn scale_integers(values: IntSlice, factor: Scalar) -> Vec<Scalar> {
    let backend = Backend::default();
    match values {
        IntSlice::U8(values) => backend.run(ScaleIntegers(values, factor)),
        IntSlice::U16(values) => backend.run(ScaleIntegers(values, factor)),
        IntSlice::I32(values) => backend.run(ScaleIntegers(values, factor)),
        IntSlice::I64(values) => backend.run(ScaleIntegers(values, factor)),
        IntSlice::Wide(_) => scale_values(&convert_integers(values), factor),
    }
}

/// As [`evaluate_multilinear`], for integers.
pub fn evaluate_integers(values: IntSlice, point: &[Scalar]) -> Scalar {
    let backend = Backend::default();
    match values {
        IntSlice::U8(values) => backend.run(EvaluateIntegers(values, point)),
        IntSlice::U16(values) => backend.run(EvaluateIntegers(values, point)),
        IntSlice::I32(values) => backend.run(EvaluateIntegers(values, point)),
        IntSlice::I64(values) => backend.run(EvaluateIntegers(values, point)),
        IntSlice::Wide(_) => evaluate_multilinear(&convert_integers(values), point),
    }
}

fn convert_integers(values: IntSlice) -> Vec<Scalar> {
    values.iter().map(Scalar::from_i256).collect()
}

/// Returns the low and the high 32 bits of [`BIAS`] plus each of `values`, extended with zeros.
#[inline(always)]
fn split_halves<T: Copy + Into<i64>>(values: &[T]) -> [[u64; LANE_COUNT]; 2] {
    let biased = pad_lanes(values.iter().map(|x| (*x).into())).map(|x: i64| x as u64 ^ BIAS);
    [biased.map(|x| x & 0xffff_ffff), biased.map(|x| x >> 32)]
}

/// Replaces each eight of `values` with the lanes that `map` returns.
#[inline(always)]
fn map_lanes<P: Packed, T>(values: &[T], map: impl Fn(&[T]) -> P) -> Vec<Scalar> {
    let mut results = Vec::with_capacity(values.len() + LANE_COUNT);
    P::vectorize(
        #[inline(always)]
        || {
            for chunk in values.chunks(LANE_COUNT) {
                results.extend(map(chunk).to_scalars());
            }
        },
    );
    results.truncate(values.len());
    results
}

struct ScaleValues<'a>(&'a [Scalar], Scalar);

impl Kernel for ScaleValues<'_> {
    type Output = Vec<Scalar>;

    fn run<P: Packed>(self) -> Vec<Scalar> {
        let factor = P::broadcast(self.1);
        map_lanes(
            self.0,
            #[inline(always)]
            |chunk| P::from_scalars(&pad_lanes(chunk.iter().copied())).mul(&factor),
        )
    }
}

struct ScaleIntegers<'a, T>(&'a [T], Scalar);

impl<T: Copy + Into<i64>> Kernel for ScaleIntegers<'_, T> {
    type Output = Vec<Scalar>;

    fn run<P: Packed>(self) -> Vec<Scalar> {
        let factor = self.1 * P::get_small_scale();
        let [factors @ .., offset] =
            [factor, factor.shl(32), -factor * Scalar::from(BIAS)].map(P::broadcast);
        map_lanes(
            self.0,
            #[inline(always)]
            |chunk| {
                let halves = split_halves(chunk);
                let [product] = P::sum_small_products(
                    [&offset],
                    factors.iter().zip(&halves),
                    #[inline(always)]
                    |(factor, &integers), _| SmallTerm {
                        factor,
                        integers,
                        bits: 32,
                    },
                );
                product
            },
        )
    }
}

struct EvaluateIntegers<'a, T>(&'a [T], &'a [Scalar]);

impl<T: Copy + Into<i64>> Kernel for EvaluateIntegers<'_, T> {
    type Output = Scalar;

    fn run<P: Packed>(self) -> Scalar {
        let Self(values, point) = self;
        let chunk_bits = CHUNK_BITS.min(values.len().next_power_of_two().ilog2() as usize);
        let (inner_point, outer_point) = point.split_at_checked(chunk_bits).unwrap_or((point, &[]));
        let (lane_weights, vector_point) = split_lane_weights::<P>(inner_point);
        let weights = build_packed_eq_table(vector_point, P::broadcast(P::get_small_scale()));
        let mut halves = vec![[[0; LANE_COUNT]; 2]; weights.len()];
        let (radix, bias) = (P::broadcast(Scalar::from(1 << 32)), Scalar::from(BIAS));
        let high_weights = P::vectorize(
            #[inline(always)]
            || lane_weights.mul(&radix),
        );
        let evaluate_chunk = |chunk: &[T]| {
            let mut vectors = chunk.chunks(LANE_COUNT);
            let total = P::vectorize(
                #[inline(always)]
                || {
                    for halves in &mut halves {
                        *halves = split_halves(vectors.next().unwrap_or_default());
                    }
                    let [low, high] = P::sum_small_products(
                        [&P::zero(); 2],
                        weights.iter().zip(&halves),
                        #[inline(always)]
                        |(factor, [low, high]), index| SmallTerm {
                            factor,
                            integers: *if index == 0 { low } else { high },
                            bits: 32,
                        },
                    );
                    let [total] = P::sum_two_products_each([
                        [&low],
                        [&lane_weights],
                        [&high],
                        [&high_weights],
                    ]);
                    total
                },
            );
            // The weights sum to one.
            total.to_scalars().iter().sum::<Scalar>() - bias
        };
        let sums = values.chunks(1 << inner_point.len()).map(evaluate_chunk);
        evaluate_multilinear(&Vec::from_iter(sums), outer_point)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_backend_matches_scalar_arithmetic() {
        let point = Vec::from_iter((1..14).map(|x| Scalar::from(2 * x + 1).shr(99)));
        let integers = [i64::MIN, i64::MAX, -1, 0, 1 << 32, 7, -(1 << 40)].repeat(200);
        for backend in Backend::list_supported() {
            for length in [0, 1, 3, 8, 9, 511, 512, 1_027] {
                let (integers, factor) = (&integers[..length], point[0]);
                let values = convert_integers(IntSlice::I64(integers));
                let expected = Vec::from_iter(values.iter().map(|x| x * factor));
                assert_eq!(backend.run(ScaleValues(&values, factor)), expected);
                assert_eq!(backend.run(ScaleIntegers(integers, factor)), expected);
                for point in [0, 2, 9, 13].map(|bits| &point[..bits]) {
                    let expected =
                        crate::compute_dot_product(&values, &crate::build_eq_table(point));
                    assert_eq!(evaluate_multilinear(&values, point), expected);
                    assert_eq!(backend.run(EvaluateIntegers(integers, point)), expected);
                }
            }
        }
    }
}
