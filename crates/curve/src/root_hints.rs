//! Decompression without square roots. The sum of four y-coordinates determines each of them, for
//! about 20 multiplications a point in place of 460. See `journal/root-hints.md`.

use std::array;

use blst::{blst_fp, blst_p1_affine};
use blstrs::G1Affine;
use serde::{Deserialize, Serialize};
use tallyhouse_field::Field;

use crate::{
    CompressedPoint,
    decompress::parse_x,
    packed::words::{MODULUS, Words, compute_power_of_two, is_less},
};

pub const POINTS_PER_HINT: usize = 4;

/// The sum of the y-coordinates of a group of points, times 2^384, in little-endian order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootHint(#[serde(with = "serde_bytes")] pub [u8; 48]);

/// Some encodings, and a hint that is not trusted.
pub type HintedGroup = ([CompressedPoint; POINTS_PER_HINT], RootHint);

/// `.0 + .1 * y`, for an unknown `y` whose square is known.
#[derive(Clone, Copy)]
struct Linear<F>(F, F);

/// The y-coordinates of a group, of which the last ones have been found.
struct PartialRoots<F> {
    squares: [F; POINTS_PER_HINT],
    roots: [F; POINTS_PER_HINT],
    /// Of those that have not been found.
    sum: F,
}

impl<F: Field> Linear<F> {
    fn multiply(self, other: Self, y_squared: F) -> Self {
        Self(
            self.0 * other.0 + self.1 * other.1 * y_squared,
            self.0 * other.1 + self.1 * other.0,
        )
    }

    fn square(self, y_squared: F) -> Self {
        Self(
            self.0.square() + self.1.square() * y_squared,
            (self.0 * self.1).double(),
        )
    }
}

fn quadruple_value<F: Field>(value: F) -> F {
    value.double().double()
}

impl<F: Field> PartialRoots<F> {
    /// Returns the numerator and the denominator of the root at `index`, once the later ones are found.
    /// Each follows from squaring `y0 + ... = sum` until only that root remains.
    fn express_root(&self, index: usize) -> (F, F) {
        let ([a0, a1, a2, a3], sum) = (self.squares, self.sum);
        match index {
            1 => (sum.square() + a1 - a0, sum.double()),
            2 => {
                let (square, k) = (sum.square(), sum.square() + a2 - a1 - a0);
                (
                    k.square() + quadruple_value(square * a2 - a0 * a1),
                    quadruple_value(sum * k),
                )
            }
            // The fraction above, with `sum - y3` for its sum, has the square `a2`.
            _ => {
                let square = Linear(sum.square() + a3, -sum.double());
                let k_squared = Linear(square.0 + a2 - a1 - a0, square.1).square(a3);
                let scaled = Linear(
                    quadruple_value(square.0 * a2),
                    quadruple_value(square.1 * a2),
                );
                let numerator = Linear(
                    k_squared.0 + scaled.0 - quadruple_value(a0 * a1),
                    k_squared.1 + scaled.1,
                );
                let (left, right) = (numerator.square(a3), scaled.multiply(k_squared, a3));
                (
                    left.0 - quadruple_value(right.0),
                    quadruple_value(right.1) - left.1,
                )
            }
        }
    }
}

/// Finds all roots with three inversions. A group with a zero denominator gets wrong ones.
fn solve_groups<F: Field>(groups: &mut [PartialRoots<F>]) {
    for index in (1..POINTS_PER_HINT).rev() {
        let mut fractions = Vec::from_iter(groups.iter().map(|group| group.express_root(index)));
        group::ff::BatchInvert::batch_invert(
            fractions.iter_mut().map(|(_, denominator)| denominator),
        );
        for (group, (numerator, inverse)) in groups.iter_mut().zip(fractions) {
            let root = numerator * inverse;
            group.sum -= root;
            if let Some([rest, found]) = group.roots.get_mut(index - 1..=index) {
                (*rest, *found) = (group.sum, root);
            }
        }
    }
}

/// Returns a pair of field elements from their Montgomery forms. `blstrs` does not export their type.
fn to_elements(x: Words, y: Words) -> G1Affine {
    let mut pair = G1Affine::default();
    *pair.as_mut() = blst_p1_affine {
        x: blst_fp { l: x },
        y: blst_fp { l: y },
    };
    pair
}

impl RootHint {
    pub fn new(points: &[G1Affine; POINTS_PER_HINT]) -> Self {
        let [y0, y1, y2, y3] = points.map(|point| point.y());
        let (sum, mut bytes) = (blst_fp::from(y0 + y1 + y2 + y3), [0; 48]);
        let words = sum.l.into_iter().flat_map(u64::to_le_bytes);
        bytes
            .iter_mut()
            .zip(words)
            .for_each(|(output, byte)| *output = byte);
        Self(bytes)
    }

    /// Returns 0 unless the value is below `p`.
    fn parse_words(&self) -> Words {
        let mut chunks = self.0.as_chunks().0.iter();
        let words = array::from_fn(|_| chunks.next().map_or(0, |x| u64::from_le_bytes(*x)));
        Some(words)
            .filter(|x| is_less(x, &MODULUS))
            .unwrap_or_default()
    }
}

/// Returns [`CompressedPoint::decompress`] of the encodings in `groups`, with the same duty for the
/// caller. It omits a group whose hint is wrong, or which has the identity, or a point and its negative.
pub fn recover_points(groups: &[HintedGroup]) -> Vec<(CompressedPoint, G1Affine)> {
    let constants = to_elements(
        const { compute_power_of_two(768) },
        const { compute_power_of_two(386) },
    );
    let (radix, four) = (constants.x(), constants.y());
    let parse_element = |words| to_elements(words, words).x();
    let parse_group = |(encodings, _): &HintedGroup| {
        encodings.map(|encoding| parse_element(parse_x(&encoding).unwrap_or_default()) * radix)
    };
    let x_values = Vec::from_iter(groups.iter().map(parse_group));
    let mut solutions =
        Vec::from_iter(
            groups
                .iter()
                .zip(&x_values)
                .map(|((_, hint), x)| PartialRoots {
                    squares: x.map(|x| x.square() * x + four),
                    roots: *x,
                    sum: parse_element(hint.parse_words()),
                }),
        );
    solve_groups(&mut solutions);
    let encodings = groups.iter().flat_map(|(encodings, _)| encodings);
    let roots = solutions
        .iter()
        .flat_map(|x| x.roots.into_iter().zip(x.squares));
    let candidates = encodings.zip(x_values.into_iter().flatten()).zip(roots);
    Vec::from_iter(candidates.filter_map(|((encoding, x), (y, y_squared))| {
        let point = G1Affine::from_raw_unchecked(x, y, false);
        // blst refuses the two points with `x = 0`.
        (y.square() == y_squared
            && !x.is_zero_vartime()
            && CompressedPoint::from(point) == *encoding)
            .then_some((*encoding, point))
    }))
}

#[cfg(test)]
mod tests {
    use blstrs::G1Projective;
    use group::Group;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    fn build_group(points: [G1Affine; POINTS_PER_HINT]) -> HintedGroup {
        (points.map(CompressedPoint::from), RootHint::new(&points))
    }

    fn draw_points(rng: &mut StdRng) -> [G1Affine; POINTS_PER_HINT] {
        array::from_fn(|_| G1Projective::random(&mut *rng).into())
    }

    #[test]
    fn right_hints_recover_every_point_beside_degenerate_groups() {
        let rng = &mut StdRng::seed_from_u64(1);
        let points = Vec::from_iter((0..50).map(|_| draw_points(rng)));
        let mut groups = Vec::from_iter(points.iter().copied().map(build_group));
        let [first, second, ..] = draw_points(rng);
        groups.push(build_group([first, -first, second, -second]));
        groups.push(build_group([G1Affine::default(); POINTS_PER_HINT]));
        let expected = points
            .concat()
            .into_iter()
            .map(|point| (point.into(), point));
        assert_eq!(recover_points(&groups), Vec::from_iter(expected));
    }

    #[test]
    fn no_hint_recovers_another_point_than_decompression() {
        let rng = &mut StdRng::seed_from_u64(2);
        let small_order = to_elements(Words::default(), compute_power_of_two(385));
        let groups = Vec::from_iter((0..600).map(|index| {
            let (mut points, position) = (draw_points(rng), rng.random_range(0..POINTS_PER_HINT));
            if index % 6 == 0 {
                points[position] = small_order;
            }
            let (mut encodings, mut hint) = build_group(points);
            match index % 6 {
                1 => encodings[position].0[0] ^= 0x20 << rng.random_range(0..3),
                2 => encodings[position].0 = rng.random(),
                3 => hint.0 = rng.random(),
                4 => hint = RootHint::new(&points.map(|point| -point)),
                5 => hint.0 = [0xff; 48],
                _ => {}
            }
            (encodings, hint)
        }));
        let recovered = recover_points(&groups);
        assert!(recovered.len() >= 300);
        recovered
            .iter()
            .for_each(|(encoding, point)| assert_eq!(encoding.decompress(), Ok(*point)));
    }
}
