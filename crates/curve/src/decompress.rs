//! Decompression of one point per lane.

use std::array;

use blst::{blst_fp, blst_p1_affine};
use blstrs::G1Affine;

use crate::{
    CompressedPoint, CurveBackend, InvalidPoint,
    backend::dispatch,
    packed::{
        Lanes, MAX_LANE_COUNT, PackedField, vectorize,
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
        let mut output = Vec::with_capacity(points.len());
        for group in points.chunks(dispatch!(self, F => F::LANE_COUNT)) {
            let x = array::from_fn(|lane| group.get(lane).and_then(parse_x).unwrap_or_default());
            let solutions = dispatch!(self, F => solve_curve_equation::<F>(x));
            for ((point, x), solution) in group.iter().zip(x).zip(solutions) {
                let is_larger_root = point.0[0] & 0x20 != 0;
                // blst decides about the identity and about everything irregular.
                output.push(match solution.filter(|_| x != [0; 6]) {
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
fn parse_x(point: &CompressedPoint) -> Option<Words> {
    let chunks = point.0.as_chunks().0;
    let mut x: Words = array::from_fn(|word| u64::from_be_bytes(chunks[5 - word]));
    x[5] &= u64::MAX >> 3;
    (point.0[0] & 0xc0 == 0x80 && is_less(&x, &MODULUS)).then_some(x)
}

/// Returns, for each integer x, the point with the smaller y if there is one.
#[expect(clippy::indexing_slicing, reason = "arrays of one length")]
fn solve_curve_equation<F: PackedField>(x: Lanes<Words>) -> Lanes<Option<G1Affine>> {
    // blst represents a value by its product with 2^384.
    let [radix, inverse_radix] = const { [compute_power_of_two(768), compute_power_of_two(0)] }
        .map(|words| F::from_blst([&blst_fp { l: words }; MAX_LANE_COUNT]));
    let [x, y, integer_y, residual] = vectorize!(F, {
        let x = F::from_blst(x.map(|words| blst_fp { l: words }).each_ref()).multiply(&radix);
        let y_squared = F::combine(0, [(1, &x.square().multiply(&x)), (4, &F::one())]);
        let y = compute_square_root(&y_squared);
        let residual = F::combine(2, [(1, &y_squared), (-1, &y.square())]);
        [
            x.to_blst(),
            y.to_blst(),
            y.multiply(&inverse_radix).to_blst(),
            residual.to_blst(),
        ]
    });
    array::from_fn(|lane| {
        (lane < F::LANE_COUNT && residual[lane].l == [0; 6]).then(|| {
            let mut point = G1Affine::default();
            *point.as_mut() = blst_p1_affine {
                x: x[lane],
                y: y[lane],
            };
            let is_larger = is_less(&const { halve_words(MODULUS) }, &integer_y[lane].l);
            if is_larger { -point } else { point }
        })
    })
}

/// Returns `value^ROOT_EXPONENT`, a square root of `value` if one exists.
fn compute_square_root<F: PackedField>(value: &F) -> F {
    vectorize!(F, {
        let (square, mut power) = (value.square(), *value);
        let mut odd_powers = [power; 1 << (WINDOW_BITS - 1)];
        for odd_power in odd_powers.iter_mut().skip(1) {
            power = power.multiply(&square);
            *odd_power = power;
        }
        let get_power = |digit: u8| odd_powers.get(usize::from(digit.checked_sub(1)? / 2));
        let mut factors = ROOT_DIGITS.iter().rev().map(|digit| get_power(*digit));
        let mut result = *factors.find_map(|factor| factor).unwrap_or(value);
        for factor in factors {
            result = result.square();
            if let Some(factor) = factor {
                result = result.multiply(factor);
            }
        }
        result
    })
}
