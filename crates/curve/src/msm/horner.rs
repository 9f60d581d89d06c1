//! Horner's rule in Jacobian coordinates, for eight sums at a time.

use std::array;

use blst::blst_p1;
use blstrs::{G1Affine, G1Projective};
use group::{CurveAffine, Group};

use crate::{
    CurveBackend,
    backend::dispatch,
    packed::{Lanes, MAX_LANE_COUNT, PackedField, vectorize},
};

/// Coordinates are below `18p`. The formulas are incomplete: an exceptional case sets `z` to
/// zero, and `z` then stays zero.
#[derive(Clone, Copy)]
struct PackedPoint<F> {
    x: F,
    y: F,
    z: F,
}

impl<F: PackedField> PackedPoint<F> {
    fn double_point(&self) -> Self {
        vectorize!(F, {
            let y_squared = self.y.square();
            let product = self.x.multiply(&y_squared);
            let slope = F::combine(0, [(3, &self.x.square())]);
            let x = F::combine(16, [(1, &slope.square()), (-8, &product)]);
            let run = F::combine(18, [(4, &product), (-1, &x)]);
            let y = F::combine(16, [(1, &slope.multiply(&run)), (-8, &y_squared.square())]);
            let z = F::combine(0, [(2, &self.y.multiply(&self.z))]);
            Self { x, y, z }
        })
    }

    /// Adds `other`, whose `z` is one.
    fn add_affine(&self, other: &Self) -> Self {
        vectorize!(F, {
            let z_squared = self.z.square();
            let run = F::combine(18, [(1, &other.x.multiply(&z_squared)), (-1, &self.x)]);
            let other_y = other.y.multiply(&self.z).multiply(&z_squared);
            let rise = F::combine(18, [(1, &other_y), (-1, &self.y)]);
            let run_squared = run.square();
            let (run_cubed, scaled_x) = (run_squared.multiply(&run), run_squared.multiply(&self.x));
            let x = F::combine(6, [(1, &rise.square()), (-1, &run_cubed), (-2, &scaled_x)]);
            let product = rise.multiply(&F::combine(8, [(1, &scaled_x), (-1, &x)]));
            let y = F::combine(2, [(1, &product), (-1, &self.y.multiply(&run_cubed))]);
            Self {
                x,
                y,
                z: self.z.multiply(&run),
            }
        })
    }

    fn blend(&self, mask: u8, other: &Self) -> Self {
        vectorize!(F, {
            Self {
                x: self.x.blend(mask, &other.x),
                y: self.y.blend(mask, &other.y),
                z: self.z.blend(mask, &other.z),
            }
        })
    }
}

impl CurveBackend {
    /// Applies [`evaluate_horner`] to each list.
    pub(crate) fn evaluate_horner(self, lists: &[Vec<G1Affine>]) -> Vec<G1Projective> {
        let lane_count = dispatch!(self, F => F::LANE_COUNT);
        let mut results = vec![G1Projective::identity(); lists.len()];
        let mut jobs = Vec::from_iter(lists.iter().zip(&mut results).filter(|x| !x.0.is_empty()));
        jobs.sort_by_key(|(list, _)| list.len());
        for jobs in jobs.chunks_mut(lane_count) {
            let lanes = array::from_fn(|lane| jobs.get(lane).map_or(&[][..], |job| job.0));
            let sums = match jobs {
                // blst is faster for a single list.
                [_] => [G1Projective::identity(); MAX_LANE_COUNT],
                _ => dispatch!(self, F => evaluate_lanes::<F>(lanes)),
            };
            for ((list, result), sum) in jobs.iter_mut().zip(sums) {
                let is_unknown = bool::from(sum.is_identity());
                **result = if is_unknown {
                    evaluate_horner(list)
                } else {
                    sum
                };
            }
        }
        results
    }
}

/// Returns each lane's sum, or the identity if the lane met an exceptional case.
#[expect(clippy::indexing_slicing, reason = "arrays of one length")]
fn evaluate_lanes<F: PackedField>(lanes: Lanes<&[G1Affine]>) -> Lanes<G1Projective> {
    vectorize!(F, {
        let (zero, identity) = (F::zero(), G1Affine::default());
        let mut sum = PackedPoint {
            x: zero,
            y: zero,
            z: zero,
        };
        let mut started_mask = 0;
        for bit in (0..lanes.map(<[_]>::len).into_iter().max().unwrap_or(0)).rev() {
            sum = sum.double_point();
            let points = lanes.map(|lane| lane.get(bit).unwrap_or(&identity).as_ref());
            let present_mask = (points.iter().rev())
                .fold(0, |mask, point| mask << 1 | u8::from(point.y.l != [0; 6]));
            if present_mask != 0 {
                let point = PackedPoint {
                    x: F::from_blst(points.map(|point| &point.x)),
                    y: F::from_blst(points.map(|point| &point.y)),
                    z: F::one(),
                };
                sum = sum
                    .blend(present_mask, &sum.add_affine(&point))
                    .blend(present_mask & !started_mask, &point);
                started_mask |= present_mask;
            }
        }
        let coordinates = [sum.x, sum.y, sum.z].map(|value| value.to_blst());
        array::from_fn(|lane| {
            let [x, y, z] = coordinates.each_ref().map(|lanes| lanes[lane]);
            let mut point = G1Projective::identity();
            *point.as_mut() = blst_p1 { x, y, z };
            point
        })
    })
}

/// Returns the sum of `2^bit * bit_sums[bit]`.
fn evaluate_horner(bit_sums: &[G1Affine]) -> G1Projective {
    bit_sums
        .iter()
        .rev()
        .fold(G1Projective::identity(), |sum, point| {
            if point.is_identity().into() {
                sum.double()
            } else {
                sum.double() + point
            }
        })
}
