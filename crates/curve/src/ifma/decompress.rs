//! Decompression of eight points at a time.

use std::array;

use blst::blst_p1_affine;
use blstrs::G1Affine;

use super::{
    Ifma,
    field::{LANE_COUNT, MODULUS, PackedField, Words},
};
use crate::{CompressedPoint, InvalidPoint};

impl Ifma {
    pub(crate) fn decompress_points(
        self,
        points: &[CompressedPoint],
    ) -> Result<Vec<G1Affine>, InvalidPoint> {
        let mut output = Vec::with_capacity(points.len());
        for group in points.chunks(LANE_COUNT) {
            let x = array::from_fn(|lane| group.get(lane).and_then(parse_x).unwrap_or_default());
            // SAFETY: `self` is proof of processor support.
            let solutions = unsafe { solve_curve_equation(&x) };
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

fn is_less(left: &Words, right: &Words) -> bool {
    left.iter().rev().lt(right.iter().rev())
}

/// Returns, for each integer x, the point with the smaller y if there is one.
#[target_feature(enable = "avx512ifma,avx512dq")]
#[expect(clippy::indexing_slicing, reason = "arrays of eight lanes")]
fn solve_curve_equation(x: &[Words; LANE_COUNT]) -> [Option<G1Affine>; LANE_COUNT] {
    let x = PackedField::load(x.each_ref()).multiply(&PackedField::power_of_two::<832>());
    let y_squared = PackedField::combine(
        0,
        [
            (1, &x.square().multiply(&x)),
            (1, &PackedField::power_of_two::<418>()),
        ],
    );
    let y = compute_square_root(&y_squared);
    let to_integers =
        |value: PackedField| value.multiply(&PackedField::power_of_two::<0>()).to_words();
    let residuals = to_integers(PackedField::combine(
        2,
        [(1, &y_squared), (-1, &y.square())],
    ));
    let (roots, negated_roots) = (
        to_integers(y),
        to_integers(PackedField::combine(2, [(-1, &y)])),
    );
    let (x, y) = (x.to_blst(), y.to_blst());
    array::from_fn(|lane| {
        let mut point = G1Affine::default();
        *point.as_mut() = blst_p1_affine {
            x: x[lane],
            y: y[lane],
        };
        let is_smaller = is_less(&roots[lane], &negated_roots[lane]);
        (residuals[lane] == [0; 6]).then(|| if is_smaller { point } else { -point })
    })
}

/// Returns `value^((p + 1) / 4)`, a square root of `value` if one exists.
#[target_feature(enable = "avx512ifma")]
#[expect(clippy::indexing_slicing, reason = "381 bits, 5-bit digits")]
fn compute_square_root(value: &PackedField) -> PackedField {
    let mut powers = [PackedField::power_of_two::<416>(); 32];
    for exponent in 1..powers.len() {
        powers[exponent] = powers[exponent - 1].multiply(value);
    }
    // Since p = 3 mod 4, the exponent is one more than p >> 2.
    let mut result = powers[0];
    for start in (2..381).step_by(5).rev() {
        let mut digit = 0;
        for bit in (start..start + 5).rev() {
            result = result.square();
            digit = 2 * digit + (MODULUS[bit / 64] >> (bit % 64) & 1) as usize;
        }
        result = result.multiply(&powers[digit]);
    }
    result.multiply(value)
}
