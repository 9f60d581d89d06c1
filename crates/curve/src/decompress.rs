//! Decompression of one point per lane.

use std::array;

use blst::{blst_fp, blst_p1_affine};
use blstrs::G1Affine;

use crate::{
    CompressedPoint, CurveBackend, InvalidPoint,
    backend::dispatch,
    packed::{
        MAX_LANE_COUNT, PackedField, vectorize,
        words::{
            MODULUS, Words, add_multiple, compute_power_of_two, get_bit, halve_words, is_less,
        },
    },
};

/// `(p + 1) / 4`.
const ROOT_EXPONENT: Words = halve_words(halve_words(add_multiple(
    MODULUS,
    1,
    compute_power_of_two(0),
)));
/// Independent exponentiations hide the latency of each other's multiplications.
const INTERLEAVED_GROUP_COUNT: usize = 2;
const WINDOW_BITS: usize = 5;
/// The digits of [`ROOT_EXPONENT`] in base 2, which are zero or odd and below `2^WINDOW_BITS`.
#[expect(clippy::indexing_slicing, reason = "evaluated at compile time")]
const ROOT_DIGITS: [u8; 379] = {
    let (mut digits, mut bit) = ([0; 379], 0);
    while bit < digits.len() {
        let start = bit;
        bit += 1;
        digits[start] = get_bit(&ROOT_EXPONENT, start) as u8;
        while digits[start] != 0 && bit < start + WINDOW_BITS {
            digits[start] |= (get_bit(&ROOT_EXPONENT, bit) as u8) << (bit - start);
            bit += 1;
        }
    }
    digits
};

impl CurveBackend {
    pub(crate) fn decompress_points(
        self,
        points: &[CompressedPoint],
    ) -> Result<Vec<G1Affine>, InvalidPoint> {
        let lane_count = dispatch!(self, F => F::LANE_COUNT);
        // blst is faster for one point at a time, because it has a squaring without a final reduction.
        if points.len().min(lane_count) == 1 {
            return points.iter().map(CompressedPoint::decompress).collect();
        }
        let mut output = Vec::with_capacity(points.len());
        for chunk in points.chunks(INTERLEAVED_GROUP_COUNT * lane_count) {
            let x = Vec::from_iter(chunk.iter().map(|point| blst_fp {
                l: parse_x(point).unwrap_or_default(),
            }));
            let solutions = dispatch!(self, F => solve_curve_equation::<F>(&x));
            for ((point, x), solution) in chunk.iter().zip(x).zip(solutions) {
                let is_larger_root = point.0[0] & 0x20 != 0;
                // blst decides about the identity and about everything irregular.
                output.push(match solution.filter(|_| x.l != [0; 6]) {
                    Some(smaller) if is_larger_root => -smaller,
                    Some(smaller) => smaller,
                    None => point.decompress()?,
                });
            }
        }
        Ok(output)
    }
}

/// Returns x if the flags denote a compressed finite point and x is below `p`.
#[expect(clippy::indexing_slicing, reason = "48 bytes are six words")]
pub(crate) fn parse_x(point: &CompressedPoint) -> Option<Words> {
    let chunks = point.0.as_chunks().0;
    let mut x: Words = array::from_fn(|word| u64::from_be_bytes(chunks[5 - word]));
    x[5] &= u64::MAX >> 3;
    (point.0[0] & 0xc0 == 0x80 && is_less(&x, &MODULUS)).then_some(x)
}

/// Returns, for each integer x, the point with the smaller y if there is one.
#[expect(
    clippy::indexing_slicing,
    reason = "indexes below the length of a group"
)]
fn solve_curve_equation<F: PackedField>(integers: &[blst_fp]) -> Vec<Option<G1Affine>> {
    // blst represents a value by its product with 2^384.
    let [radix, inverse_radix] = const { [compute_power_of_two(768), compute_power_of_two(0)] }
        .map(|words| F::from_blst([&blst_fp { l: words }; MAX_LANE_COUNT]));
    vectorize!(F, {
        let (mut packed_x, mut y_squares, mut solutions) = (Vec::new(), Vec::new(), Vec::new());
        for group in integers.chunks(F::LANE_COUNT) {
            let x =
                F::from_blst(array::from_fn(|lane| &group[lane % group.len()])).multiply(&radix);
            packed_x.push(x);
            y_squares.push(F::combine(
                0,
                [(1, &x.square().multiply(&x)), (4, &F::one())],
            ));
        }
        let roots = compute_square_roots(&y_squares);
        for ((x, y_squared), y) in packed_x.iter().zip(&y_squares).zip(&roots) {
            let residuals = F::combine(2, [(1, y_squared), (-1, &y.square())]).to_blst();
            let (x, y, integer_y) = (
                x.to_blst(),
                y.to_blst(),
                y.multiply(&inverse_radix).to_blst(),
            );
            solutions.extend((0..F::LANE_COUNT).map(|lane| {
                let mut point = G1Affine::default();
                *point.as_mut() = blst_p1_affine {
                    x: x[lane],
                    y: y[lane],
                };
                let is_larger = is_less(&const { halve_words(MODULUS) }, &integer_y[lane].l);
                (residuals[lane].l == [0; 6]).then(|| if is_larger { -point } else { point })
            }));
        }
        solutions.truncate(integers.len());
        solutions
    })
}

/// Returns each `value^ROOT_EXPONENT`, a square root of `value` if one exists.
#[expect(clippy::indexing_slicing, reason = "digits below 2^WINDOW_BITS")]
fn compute_square_roots<F: PackedField>(values: &[F]) -> Vec<F> {
    vectorize!(F, {
        let mut tables = Vec::from_iter(values.iter().map(|x| [*x; 1 << (WINDOW_BITS - 1)]));
        for odd_powers in &mut tables {
            let square = odd_powers[0].square();
            for index in 1..odd_powers.len() {
                odd_powers[index] = odd_powers[index - 1].multiply(&square);
            }
        }
        let mut results = vec![F::one(); values.len()];
        for &digit in ROOT_DIGITS.iter().rev().skip_while(|digit| **digit == 0) {
            for result in &mut results {
                *result = result.square();
            }
            if digit != 0 {
                for (result, odd_powers) in results.iter_mut().zip(&tables) {
                    *result = result.multiply(&odd_powers[usize::from(digit / 2)]);
                }
            }
        }
        results
    })
}
