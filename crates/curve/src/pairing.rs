//! Multi-pairing checks.

use blst::{blst_fp12, blst_p1_affine, blst_p2_affine};
use blstrs::{G1Affine, G2Affine};
use group::CurveAffine;

/// Returns whether the product of the pairings of `pairs` is one.
///
/// # Soundness
///
/// Every point must lie in its prime-order subgroup.
pub fn is_pairing_product_one(pairs: impl IntoIterator<Item = (G1Affine, G2Affine)>) -> bool {
    // blst's shared Miller loop does not handle the identity, whose pairings are one.
    let (left, right): (Vec<blst_p1_affine>, Vec<blst_p2_affine>) = pairs
        .into_iter()
        .filter(|(left, right)| !bool::from(left.is_identity() | right.is_identity()))
        .map(|(left, right)| (*left.as_ref(), *right.as_ref()))
        .unzip();
    left.is_empty() || is_one_after_exponentiation(blst_fp12::miller_loop_n(&right, &left))
}

fn is_one_after_exponentiation(product: blst_fp12) -> bool {
    // `blst_fp12::default()` is one.
    product.final_exp() == blst_fp12::default()
}

/// Fixed G2 points. The lines of their Miller loops are computed on first use, and take 17 KB a point.
pub struct PreparedPairings {
    points: Vec<G2Affine>,
    #[cfg(target_arch = "x86_64")]
    groups: Vec<crate::ifma::PreparedGroup>,
}

impl PreparedPairings {
    pub fn new(points: Vec<G2Affine>) -> Self {
        Self {
            #[cfg(target_arch = "x86_64")]
            groups: crate::ifma::PreparedGroup::split_points(&points),
            points,
        }
    }

    /// As [`is_pairing_product_one`], with the same duty for the caller. Returns `false` unless `left`
    /// has one point for each G2 point.
    pub fn is_product_one(&self, left: &[G1Affine]) -> bool {
        if left.len() != self.points.len() {
            return false;
        }
        #[cfg(target_arch = "x86_64")]
        if let Some(ifma) = crate::ifma::Ifma::detect() {
            return is_one_after_exponentiation(ifma.compute_miller_loop(left, &self.groups));
        }
        is_pairing_product_one(left.iter().copied().zip(self.points.iter().copied()))
    }
}
