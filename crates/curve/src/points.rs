//! Operations on many points at once.

use std::ptr;

use blstrs::{G1Affine, G1Projective};
use group::Group;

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
    let multiply_point = |point: &G1Projective| {
        (0..u64::BITS)
            .rev()
            .fold(G1Projective::identity(), |sum, bit| {
                match EFFECTIVE_COFACTOR >> bit & 1 {
                    0 => sum.double(),
                    _ => sum.double() + point,
                }
            })
    };
    normalize_points(&points.iter().map(multiply_point).collect::<Vec<_>>())
}
