//! MSM by blst's Pippenger implementation, with which the tests compare every backend.

use blst::{MultiPoint, blst_p1_affine};
use blstrs::G1Projective;
use group::{CurveAffine, Group};

use super::Msm;

pub fn compute_msm(msm: &Msm<'_>) -> G1Projective {
    let (term_count, bit_count) = msm.scalars.measure_terms();
    let mut points = Vec::<blst_p1_affine>::with_capacity(term_count);
    let mut scalar_bytes = Vec::new();
    msm.scalars.visit_terms(|term| {
        if let Some(&point) = msm.bases.points.get(term.index)
            && !bool::from(point.is_identity())
        {
            points.push(*if term.is_negative { -point } else { point }.as_ref());
            let magnitude = term.magnitude.map(u64::to_le_bytes);
            scalar_bytes.extend(magnitude.as_flattened().iter().take(bit_count.div_ceil(8)));
        }
    });
    let mut sum = G1Projective::identity();
    if !points.is_empty() {
        *sum.as_mut() = points.mult(&scalar_bytes, bit_count);
    }
    sum
}
