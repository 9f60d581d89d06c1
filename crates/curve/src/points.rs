//! Operations on many points at once.

use std::ptr;

use blstrs::{G1Affine, G1Projective};
use group::CurveAffine;

use crate::{
    CurveBackend,
    endomorphism::{CURVE_PARAMETER, EIGENVALUE, apply_endomorphism},
};

/// Converts `points` to affine coordinates with a shared inversion.
pub fn normalize_points(points: &[G1Projective]) -> Vec<G1Affine> {
    let mut output = vec![G1Affine::default(); points.len()];
    if !points.is_empty() {
        // A null second pointer tells blst that the first one starts a contiguous array.
        let inputs = [points.as_ptr().cast(), ptr::null()];
        // SAFETY: both types wrap blst's transparently, and both arrays have `points.len()` items.
        unsafe {
            blst::blst_p1s_to_affine(output.as_mut_ptr().cast(), inputs.as_ptr(), points.len())
        };
    }
    output
}

/// The effective cofactor `1 - z` of RFC 9380, section 8.8.1.
const EFFECTIVE_COFACTOR: u64 = CURVE_PARAMETER + 1;

/// Multiplies curve points by the effective cofactor.
///
/// This is a homomorphism from the curve onto G1 that is injective on G1, so a linear equation
/// holds for the results exactly if it holds for the G1 components of `points`.
pub fn clear_cofactors(points: &[G1Projective]) -> Vec<G1Affine> {
    CurveBackend::default().clear_cofactors(points)
}

/// Returns whether all of `points`, which are on the curve, lie in G1.
pub fn are_torsion_free(points: &[G1Affine]) -> bool {
    CurveBackend::default().are_torsion_free(points)
}

impl CurveBackend {
    pub(crate) fn clear_cofactors(self, points: &[G1Projective]) -> Vec<G1Affine> {
        normalize_points(
            &self.multiply_points(&normalize_points(points), EFFECTIVE_COFACTOR.into()),
        )
    }

    /// The endomorphism `e` satisfies `e^2 - e + 1 = 0`. So if it multiplies a point by `z^2`, the
    /// point's order divides `z^4 - z^2 + 1`, which is the order of G1.
    pub(crate) fn are_torsion_free(self, points: &[G1Affine]) -> bool {
        let images = points
            .iter()
            .map(|point| G1Projective::from(apply_endomorphism(point)));
        images.eq(self.multiply_points(points, EIGENVALUE))
    }

    /// Multiplies curve points by the integer `factor`, which is also exact outside G1.
    fn multiply_points(self, points: &[G1Affine], factor: u128) -> Vec<G1Projective> {
        let list_bit_sums = |point: &G1Affine| -> Vec<_> {
            // Unused secrets have the identity as their sum, and an empty list costs nothing.
            let bit_count = match bool::from(point.is_identity()) {
                true => 0,
                false => u128::BITS - factor.leading_zeros(),
            };
            let bits = (0..bit_count).map(|bit| factor >> bit & 1 == 1);
            bits.map(|is_set| if is_set { *point } else { G1Affine::default() })
                .collect()
        };
        self.evaluate_horner(&Vec::from_iter(points.iter().map(list_bit_sums)))
    }
}
