//! Operations on many points at once.

use std::ptr;

use blstrs::{G1Affine, G1Projective};
use group::{CurveAffine, Group};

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
const EFFECTIVE_COFACTOR: u64 = 0xd201_0000_0001_0001;

/// Multiplies curve points by the effective cofactor.
///
/// This is a homomorphism from the curve onto G1 that is injective on G1, so a linear equation
/// holds for the results exactly if it holds for the G1 components of `points`.
pub fn clear_cofactors(points: &[G1Projective]) -> Vec<G1Affine> {
    let list_bit_sums = |point: G1Affine| -> Vec<_> {
        // Unused secrets have the identity as their sum, and an empty list costs nothing.
        let bit_count = if point.is_identity().into() {
            0
        } else {
            u64::BITS
        };
        let bits = (0..bit_count).map(|bit| EFFECTIVE_COFACTOR >> bit & 1 == 1);
        bits.map(|is_set| if is_set { point } else { G1Affine::default() })
            .collect()
    };
    let lists: Vec<_> = normalize_points(points)
        .into_iter()
        .map(list_bit_sums)
        .collect();
    #[cfg(target_arch = "x86_64")]
    if let Some(ifma) = crate::ifma::Ifma::detect() {
        return normalize_points(&ifma.evaluate_horner(&lists));
    }

    normalize_points(
        &lists
            .iter()
            .map(|list| evaluate_horner(list))
            .collect::<Vec<_>>(),
    )
}

/// Returns the sum of `2^bit * bit_sums[bit]`.
pub(crate) fn evaluate_horner(bit_sums: &[G1Affine]) -> G1Projective {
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
