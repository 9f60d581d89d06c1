//! Horner's rule in Jacobian coordinates, for eight sums at a time.

use std::array;

use blst::blst_p1;
use blstrs::{G1Affine, G1Projective};
use group::Group;

use super::{
    Ifma,
    field::{LANE_COUNT, PackedField},
};
use crate::points::evaluate_horner;

/// Coordinates are below `18p`. The formulas are incomplete: an exceptional case sets `z` to
/// zero, and `z` then stays zero.
#[derive(Clone, Copy)]
struct PackedPoint {
    x: PackedField,
    y: PackedField,
    z: PackedField,
}

impl PackedPoint {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn double_point(&self) -> Self {
        let y_squared = self.y.square();
        let product = self.x.multiply(&y_squared);
        let slope = PackedField::combine(0, [(3, &self.x.square())]);
        let x = PackedField::combine(16, [(1, &slope.square()), (-8, &product)]);
        let run = PackedField::combine(18, [(4, &product), (-1, &x)]);
        let y = PackedField::combine(16, [(1, &slope.multiply(&run)), (-8, &y_squared.square())]);
        let z = PackedField::combine(0, [(2, &self.y.multiply(&self.z))]);
        Self { x, y, z }
    }

    /// Adds `other`, whose `z` is one.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn add_affine(&self, other: &Self) -> Self {
        let z_squared = self.z.square();
        let run = PackedField::combine(18, [(1, &other.x.multiply(&z_squared)), (-1, &self.x)]);
        let other_y = other.y.multiply(&self.z).multiply(&z_squared);
        let rise = PackedField::combine(18, [(1, &other_y), (-1, &self.y)]);
        let run_squared = run.square();
        let (run_cubed, scaled_x) = (run_squared.multiply(&run), run_squared.multiply(&self.x));
        let x = PackedField::combine(6, [(1, &rise.square()), (-1, &run_cubed), (-2, &scaled_x)]);
        let product = rise.multiply(&PackedField::combine(8, [(1, &scaled_x), (-1, &x)]));
        let y = PackedField::combine(2, [(1, &product), (-1, &self.y.multiply(&run_cubed))]);
        Self {
            x,
            y,
            z: self.z.multiply(&run),
        }
    }

    #[target_feature(enable = "avx512ifma")]
    fn blend(&self, mask: u8, other: &Self) -> Self {
        Self {
            x: self.x.blend(mask, &other.x),
            y: self.y.blend(mask, &other.y),
            z: self.z.blend(mask, &other.z),
        }
    }
}

impl Ifma {
    /// Applies [`evaluate_horner`] to each list.
    pub(crate) fn evaluate_horner(self, lists: &[Vec<G1Affine>]) -> Vec<G1Projective> {
        let mut results = vec![G1Projective::identity(); lists.len()];
        let mut jobs = Vec::from_iter(lists.iter().zip(&mut results).filter(|x| !x.0.is_empty()));
        jobs.sort_by_key(|(list, _)| list.len());
        for jobs in jobs.chunks_mut(LANE_COUNT) {
            let lanes = array::from_fn(|lane| jobs.get(lane).map_or(&[][..], |job| job.0));
            let sums = match jobs {
                // blst is faster for a single list.
                [_] => [G1Projective::identity(); LANE_COUNT],
                // SAFETY: `self` is proof of processor support.
                _ => unsafe { evaluate_lanes(lanes) },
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
#[target_feature(enable = "avx512ifma,avx512dq")]
#[expect(clippy::indexing_slicing, reason = "arrays of eight lanes")]
fn evaluate_lanes(lanes: [&[G1Affine]; LANE_COUNT]) -> [G1Projective; LANE_COUNT] {
    let (zero, identity) = (PackedField::zero(), G1Affine::default());
    let mut sum = PackedPoint {
        x: zero,
        y: zero,
        z: zero,
    };
    let mut started_mask = 0;
    for bit in (0..lanes.map(<[_]>::len).into_iter().max().unwrap_or(0)).rev() {
        sum = sum.double_point();
        let points = lanes.map(|lane| lane.get(bit).unwrap_or(&identity).as_ref());
        let y = PackedField::from_blst(points.map(|point| &point.y));
        let present_mask = !y.compare_equal(&zero);
        if present_mask != 0 {
            let point = PackedPoint {
                x: PackedField::from_blst(points.map(|point| &point.x)),
                y,
                z: PackedField::power_of_two::<416>(),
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
}
