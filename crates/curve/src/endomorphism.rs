//! The map `(x, y) -> (beta x, -y)`, which multiplies the points of G1 by `z^2`.

use blst::{blst_fp, blst_fp_mul};
use blstrs::G1Affine;

/// The magnitude of the curve parameter `z`, which is negative.
pub(crate) const CURVE_PARAMETER: u64 = 0xd201_0000_0001_0000;
/// `z^2`, which is about the square root of the order of G1.
pub(crate) const EIGENVALUE: u128 = (CURVE_PARAMETER as u128).pow(2);
/// A cube root of one, in Montgomery form.
const BETA: blst_fp = blst_fp {
    l: [
        0x30f1_361b_798a_64e8,
        0xf3b8_ddab_7ece_5a2a,
        0x16a8_ca3a_c615_77f7,
        0xc26a_2ff8_74fd_029b,
        0x3636_b766_6070_1c6e,
        0x051b_a4ab_241b_6160,
    ],
};

pub(crate) fn apply_endomorphism(point: &G1Affine) -> G1Affine {
    let mut image = -point;
    // SAFETY: all pointers come from references.
    unsafe { blst_fp_mul(&mut image.as_mut().x, &point.as_ref().x, &BETA) };
    image
}
