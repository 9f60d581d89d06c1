//! An MSM with twice the terms and half the bits, by the method of Gallant, Lambert and Vanstone.
//!
//! It has as many digits, but half the sets of buckets and half the doublings. The endomorphism
//! maps G1 and the points of other orders each to themselves, so the G1 component is unchanged.

use blstrs::G1Affine;
use tallyhouse_field::{Field, Scalar};
use tallyhouse_primitives::{I256, IntSlice};

use super::Msm;
use crate::endomorphism::{CURVE_PARAMETER, EIGENVALUE, apply_endomorphism};

/// Beyond this many terms, buckets and doublings cost less than the split.
pub(super) const MAX_SPLIT_TERMS: usize = 2048;
/// The bit length from which a split saves a quarter of the windows.
pub(super) const MIN_SPLIT_BITS: usize = 170;

/// Maps `seed` to a scalar that splits into its two 64-bit halves, so that an MSM over such scalars needs
/// 64 doublings. Distinct seeds give distinct scalars, since the eigenvalue is between 2^64 and 2^128.
pub fn build_split_scalar(seed: u128) -> Scalar {
    let [low, high] = [seed as u64, (seed >> 64) as u64].map(Scalar::from);
    low + high * Scalar::from(CURVE_PARAMETER).square()
}

pub(super) struct SplitMsm {
    points: Vec<G1Affine>,
    scalars: Vec<I256>,
}

impl SplitMsm {
    pub fn new(msm: &Msm<'_>) -> Self {
        let (mut points, mut scalars) = (Vec::new(), Vec::new());
        msm.scalars.visit_terms(|term| {
            let Some(point) = msm.bases.points.get(term.index) else {
                return;
            };
            let [low, high] = [0, 128].map(|offset| {
                u128::from(term.get_bits_from(offset + 64)) << 64
                    | u128::from(term.get_bits_from(offset))
            });
            // Rounding to the nearest quotient leaves 127 bits in both halves of a field element.
            let dividend = I256::from_words(high as i128, low as i128).as_u256() + EIGENVALUE / 2;
            let quotient = dividend / EIGENVALUE;
            let remainder = low.wrapping_sub(quotient.as_u128().wrapping_mul(EIGENVALUE)) as i128;
            let halves = [remainder.into(), quotient.as_i256()];
            points.extend([*point, apply_endomorphism(point)]);
            scalars.extend(halves.map(|half| if term.is_negative { -half } else { half }));
        });
        Self { points, scalars }
    }

    pub fn as_msm(&self) -> Msm<'_> {
        Msm::new(&self.points[..], IntSlice::Wide(&self.scalars))
    }
}

#[cfg(test)]
mod tests {
    use group::CurveAffine;

    use super::*;

    #[test]
    fn a_split_recovers_both_halves_of_a_seed() {
        let halves = [0, 1, 1 << 63, u64::MAX];
        for (low, high) in halves.into_iter().flat_map(|x| halves.map(|y| (x, y))) {
            let scalars = [build_split_scalar(u128::from(high) << 64 | u128::from(low))];
            let split = SplitMsm::new(&Msm::new(&[G1Affine::generator()][..], &scalars[..]));
            // An MSM omits a term whose scalar is zero.
            let expected = [low, high]
                .map(I256::from)
                .repeat(usize::from(low | high != 0));
            assert_eq!(split.scalars, expected);
        }
    }
}
