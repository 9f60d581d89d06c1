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
    if left.is_empty() {
        return true;
    }
    let product = compute_miller_loop(&left, &right).final_exp();
    // `blst_fp12::default()` is one.
    product == blst_fp12::default()
}

fn compute_miller_loop(left: &[blst_p1_affine], right: &[blst_p2_affine]) -> blst_fp12 {
    #[cfg(target_arch = "x86_64")]
    if let Some(ifma) = crate::ifma::Ifma::detect() {
        return ifma.compute_miller_loop(left, right);
    }
    blst_fp12::miller_loop_n(right, left)
}
