//! MSM by blst's Pippenger implementation, for every processor.

use blst::{MultiPoint, blst_p1_affine};
use blstrs::{G1Affine, G1Projective};
use group::{CurveAffine, Group};

use super::{
    Msm,
    joint::{BitTerms, Window},
};
use crate::normalize_points;

pub(crate) fn compute_msm(msm: &Msm<'_>) -> G1Projective {
    let (term_count, bit_count) = msm.scalars.measure_terms();
    let mut points = Vec::<blst_p1_affine>::with_capacity(term_count);
    let mut scalar_bytes = Vec::new();
    msm.scalars.visit_terms(|term| {
        let point = msm.bases.points[term.index];
        if !bool::from(point.is_identity()) {
            points.push(*if term.is_negative { -point } else { point }.as_ref());
            let magnitude = term.magnitude.map(u64::to_le_bytes);
            scalar_bytes.extend_from_slice(&magnitude.as_flattened()[..bit_count.div_ceil(8)]);
        }
    });
    let mut sum = G1Projective::identity();
    if !points.is_empty() {
        *sum.as_mut() = points.mult(&scalar_bytes, bit_count);
    }
    sum
}

/// Returns, for each bit of each window, the sum of the points whose weight has that bit.
pub(super) fn sum_bit_planes(points: &[G1Affine], windows: &[Window]) -> Vec<G1Affine> {
    let mut sums = Vec::new();
    for window in windows {
        let mut buckets = vec![G1Projective::identity(); 1 << window.bit_count];
        for (point, weight) in points.iter().zip(&window.weights).filter(|x| *x.1 != 0) {
            buckets[usize::from(*weight)] += point;
        }
        // Each pass sums the odd weights, and halves all weights.
        let add = |sum: G1Projective, point: &G1Projective| match bool::from(point.is_identity()) {
            true => sum,
            false => sum + point,
        };
        while buckets.len() > 1 {
            sums.push((buckets[1..].iter().step_by(2)).fold(G1Projective::identity(), add));
            buckets = Vec::from_iter(buckets.chunks(2).map(|pair| add(pair[0], &pair[1])));
        }
    }
    normalize_points(&sums)
}

pub(super) fn sum_bit_terms(terms: &BitTerms) -> G1Projective {
    let bit_count = terms.iter().map(|(bit, _)| bit + 1).max().unwrap_or(0);
    (0..bit_count)
        .rev()
        .fold(G1Projective::identity(), |sum, bit| {
            let points = terms.iter().filter(|term| term.0 == bit);
            points.fold(sum.double(), |sum, (_, point)| sum + point)
        })
}
