//! MSM by blst's Pippenger implementation, for every processor.

use blst::{MultiPoint, blst_p1_affine};
use blstrs::G1Projective;
use group::{CurveAffine, Group};

use super::{Msm, scalars::count_bits};

pub(super) fn compute_msm(msm: &Msm<'_>) -> G1Projective {
    let mut terms = msm.scalars.list_terms();
    terms.retain(|term| !bool::from(msm.bases.points[term.index as usize].is_identity()));
    let mut sum = G1Projective::identity();
    if terms.is_empty() {
        return sum;
    }
    let bit_count = count_bits(&terms);
    let mut points = Vec::<blst_p1_affine>::with_capacity(terms.len());
    let mut scalar_bytes = Vec::new();
    for term in &terms {
        let point = msm.bases.points[term.index as usize];
        points.push(*if term.is_negative { -point } else { point }.as_ref());
        let magnitude = term.magnitude.map(u64::to_le_bytes);
        scalar_bytes.extend_from_slice(&magnitude.as_flattened()[..bit_count.div_ceil(8)]);
    }
    *sum.as_mut() = points.mult(&scalar_bytes, bit_count);
    sum
}
