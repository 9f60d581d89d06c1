//! The Miller loop of the optimal ate pairing, with one pair per lane and precomputed lines.
//!
//! Lines are scaled by elements of proper subfields, and the result is not conjugated for the
//! negative curve parameter. After the final exponentiation it is the inverse of the pairing,
//! which makes no difference to a comparison with one.

use std::{array, sync::OnceLock};

use blst::blst_fp12;
use blstrs::{G1Affine, G2Affine};
use group::CurveAffine;

use super::{
    lines::{iterate_loop_bits, list_lines},
    tower::{MAX_LINES_PER_SQUARING, PackedFp12, PackedLine},
};
use crate::packed::{Lanes, PackedField, invert_batch, vectorize};

/// Fixed G2 points, prepared for one backend.
pub(super) trait MillerLoop: Send + Sync {
    /// Returns the product of the Miller loops of `left` and the G2 points.
    fn compute_product(&self, left: &[G1Affine]) -> blst_fp12;
}

pub(super) fn prepare_points<F: PackedField>(points: &[G2Affine]) -> Box<dyn MillerLoop> {
    let create_group = |points: &[G2Affine]| PreparedGroup::<F> {
        points: points.to_vec(),
        lines: OnceLock::new(),
    };
    Box::new(Vec::from_iter(
        points.chunks(F::LANE_COUNT).map(create_group),
    ))
}

/// At most one G2 point per lane, with their lines in the order of the loop.
struct PreparedGroup<F> {
    points: Vec<G2Affine>,
    lines: OnceLock<Vec<PackedLine<F>>>,
}

/// A group, and the G1 points at which its lines are evaluated.
struct BoundGroup<'a, F> {
    prepared: &'a PreparedGroup<F>,
    x: F,
    /// One in the lanes of `identity_mask`.
    doubled_y: F,
    /// The lanes without a pair, or whose pair has an identity.
    identity_mask: u8,
}

impl<F: PackedField> PreparedGroup<F> {
    /// Returns `None` if all pairs have an identity.
    fn bind_points(&self, left: &[G1Affine]) -> Option<BoundGroup<'_, F>> {
        let left: Lanes<_> =
            array::from_fn(|lane| match left.get(lane).zip(self.points.get(lane)) {
                Some((p, q)) if !bool::from(q.is_identity()) => *p,
                _ => G1Affine::identity(),
            });
        let identity_mask =
            (left.iter().rev()).fold(0, |mask, p| mask << 1 | p.is_identity().unwrap_u8());
        let left = left.each_ref().map(G1Affine::as_ref);
        (identity_mask != u8::MAX).then(|| BoundGroup {
            prepared: self,
            x: F::from_blst(left.map(|p| &p.x)),
            doubled_y: vectorize!(F, {
                let y = F::from_blst(left.map(|p| &p.y));
                F::combine(0, [(2, &y)]).blend(identity_mask, &F::one())
            }),
            identity_mask,
        })
    }
}

impl<F: PackedField> MillerLoop for Vec<PreparedGroup<F>> {
    fn compute_product(&self, left: &[G1Affine]) -> blst_fp12 {
        let groups = left.chunks(F::LANE_COUNT).zip(self);
        let groups = Vec::from_iter(groups.filter_map(|(left, group)| group.bind_points(left)));
        // Most keys have points that no proof uses, so lines are computed on demand.
        let used = groups.iter().map(|group| group.prepared);
        let missing = Vec::from_iter(used.filter(|group| group.lines.get().is_none()));
        let points = Vec::from_iter(missing.iter().map(|group| &group.points[..]));
        for (group, lines) in missing.iter().zip(list_lines(&points)) {
            group.lines.get_or_init(|| lines);
        }
        (groups.chunks(MAX_LINES_PER_SQUARING / 2))
            .flat_map(|groups| {
                compute_lane_products(groups)
                    .into_iter()
                    .take(F::LANE_COUNT)
            })
            .fold(blst_fp12::default(), |product, lane| product * lane)
    }
}

/// The lines of every group have been computed.
#[expect(
    clippy::indexing_slicing,
    reason = "6 degrees, and arrays of one length"
)]
fn compute_lane_products<F: PackedField>(groups: &[BoundGroup<'_, F>]) -> Lanes<blst_fp12> {
    // `1 / 2y` and `x / 2y` evaluate a line. They are zero for a pair with an identity, whose lines
    // are then one.
    let inverses = invert_batch(&Vec::from_iter(groups.iter().map(|group| group.doubled_y)));
    let groups = Vec::from_iter(groups.iter().zip(inverses).map(|(group, inverse)| {
        let inverse = vectorize!(F, inverse.blend(group.identity_mask, &F::zero()));
        (
            group.prepared.lines.wait(),
            [inverse, group.x.multiply(&inverse)],
        )
    }));
    let (mut product, mut line_range) = (PackedFp12::one(), 0..0);
    for has_addition in iterate_loop_bits() {
        product = product.square();
        line_range = line_range.end..line_range.end + 1 + usize::from(has_addition);
        for (lines, [inverse, ratio]) in &groups {
            for [a, b] in lines.iter().take(line_range.end).skip(line_range.start) {
                product = product.multiply_by_line(&[a.scale(inverse), b.scale(ratio)]);
            }
        }
    }
    let coefficients = product.0.map(|coefficient| coefficient.to_blst());
    array::from_fn(|lane| {
        let mut value = blst_fp12::default();
        for (degree, lanes) in coefficients.iter().enumerate() {
            // blst's tower has v = w^2.
            value.fp6[degree % 2].fp2[degree / 2] = lanes[lane];
        }
        value
    })
}
