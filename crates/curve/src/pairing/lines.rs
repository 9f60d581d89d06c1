//! The lines of the Miller loops of G2 points.
//!
//! All points advance together in affine coordinates, so that each step takes one inversion.

use std::array;

use blstrs::G2Affine;
use group::CurveAffine;

use super::tower::{PackedFp2, PackedLine};
use crate::{
    endomorphism::CURVE_PARAMETER,
    packed::{Lanes, PackedField, vectorize},
};

const LINE_COUNT: usize = (CURVE_PARAMETER.ilog2() + CURVE_PARAMETER.count_ones() - 1) as usize;

/// Yields, for each doubling of the loop, whether an addition follows it.
pub(super) fn iterate_loop_bits() -> impl Iterator<Item = bool> {
    (0..CURVE_PARAMETER.ilog2())
        .rev()
        .map(|bit| CURVE_PARAMETER >> bit & 1 == 1)
}

/// Returns the lines of each of `groups`, which has at most one point per lane, in the order of the
/// loop. Line `[a, b]` has the value `1 + (a w^3 + b x w^5) / 2y` at the G1 point `(x, y)`.
pub(super) fn list_lines<F: PackedField>(groups: &[&[G2Affine]]) -> Vec<Vec<PackedLine<F>>> {
    let mut points = Vec::from_iter(groups.iter().map(|group| RunningPoint::<F>::new(group)));
    for has_addition in iterate_loop_bits().take_while(|_| !groups.is_empty()) {
        for step in [Step::Doubling]
            .into_iter()
            .chain(has_addition.then_some(Step::Addition))
        {
            // No line of a point of G2 is vertical, so no denominator is zero.
            let denominators = Vec::from_iter(points.iter().map(|x| x.compute_denominator(step)));
            for (point, inverse) in points
                .iter_mut()
                .zip(&PackedFp2::invert_batch(&denominators))
            {
                point.apply_step(step, inverse);
            }
        }
    }
    points.into_iter().map(|point| point.lines).collect()
}

#[derive(Clone, Copy)]
enum Step {
    Doubling,
    /// Of `Q`.
    Addition,
}

/// A point `Q` per lane, a running multiple `(x, y)` of it, and the lines of the steps so far. The
/// parts of all coordinates are below `2p`.
struct RunningPoint<F> {
    q_x: PackedFp2<F>,
    q_y: PackedFp2<F>,
    x: PackedFp2<F>,
    y: PackedFp2<F>,
    lines: Vec<PackedLine<F>>,
}

impl<F: PackedField> RunningPoint<F> {
    /// The generator replaces missing points and identities.
    fn new(points: &[G2Affine]) -> Self {
        let generator = G2Affine::generator();
        let q: Lanes<_> = array::from_fn(|lane| {
            let point = points.get(lane).filter(|q| !bool::from(q.is_identity()));
            point.unwrap_or(&generator).as_ref()
        });
        let q_x = PackedFp2::from_blst(q.map(|q| &q.x));
        let q_y = PackedFp2::from_blst(q.map(|q| &q.y));
        Self {
            q_x,
            q_y,
            x: q_x,
            y: q_y,
            lines: Vec::with_capacity(LINE_COUNT),
        }
    }

    /// Returns the denominator of the slope of `step`.
    fn compute_denominator(&self, step: Step) -> PackedFp2<F> {
        vectorize!(F, {
            match step {
                Step::Doubling => PackedFp2::combine(0, [(2, &self.y)]),
                Step::Addition => PackedFp2::combine(2, [(1, &self.q_x), (-1, &self.x)]),
            }
        })
    }

    /// `inverse` is that of [`Self::compute_denominator`].
    fn apply_step(&mut self, step: Step, inverse: &PackedFp2<F>) {
        vectorize!(F, {
            let (numerator, other_x) = match step {
                Step::Doubling => (PackedFp2::combine(0, [(3, &self.x.square())]), &self.x),
                Step::Addition => (
                    PackedFp2::combine(2, [(1, &self.q_y), (-1, &self.y)]),
                    &self.q_x,
                ),
            };
            let slope = numerator.multiply(inverse);
            let constant = PackedFp2::combine(2, [(1, &slope.multiply(&self.x)), (-1, &self.y)]);
            self.x = PackedFp2::combine(4, [(1, &slope.square()), (-1, &self.x), (-1, other_x)])
                .reduce();
            self.y =
                PackedFp2::combine(6, [(1, &constant), (-1, &slope.multiply(&self.x))]).reduce();
            // The line is `constant - slope x w^2 + y w^3`. It is multiplied by `w^3 (1 - u) / 2y`,
            // where `w^6 (1 - u) = 2`.
            let negated_slope = PackedFp2::combine(6, [(-1, &slope)]);
            self.lines.push([
                constant.multiply_by_conjugate_nonresidue(8),
                negated_slope.multiply_by_conjugate_nonresidue(8),
            ]);
        })
    }
}
