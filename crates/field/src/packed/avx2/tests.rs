//! The limb bounds of the AVX2 backend, at their extremes.

use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;
use crate::Backend;
use crate::packed::tests::check_operations;

/// The greatest top limb for which all values are below 2.375p.
const MAX_TOP_LIMB: i64 = MODULUS[8] * 19 / 8 - 1;

type Limbs = [[i32; LANE_COUNT]; LIMB_COUNT];

/// Draws the lower limbs from all zeros, all ones and mixtures, and the top limb from the extremes
/// and from both sides of each value at which a quotient changes.
fn draw_value(rng: &mut StdRng) -> (Avx2, [Scalar; LANE_COUNT]) {
    let mut limbs = Limbs::default();
    let mut scalars = [Scalar::ZERO; LANE_COUNT];
    for (lane, scalar) in scalars.iter_mut().enumerate() {
        let pattern = rng.random_range(0..5);
        for index in (0..LIMB_COUNT).rev() {
            let limb = match (index, pattern) {
                (8, _) => {
                    let boundary = (rng.random_range(1..=17) << 20) - rng.random_range(0..2);
                    [0, MAX_TOP_LIMB, boundary][rng.random_range(0..3)]
                }
                (_, 0) => 0,
                (_, 1 | 2) => LIMB_MASK,
                (_, 3) => LIMB_MASK * rng.random_range(0..2),
                _ => rng.random_range(0..=LIMB_MASK),
            };
            limbs[index][lane % 4 * 2 + lane / 4] = limb as i32;
            *scalar = scalar.shl(LIMB_BITS as usize) + Scalar::from_i64(limb);
        }
    }
    // SAFETY: both types are plain data of the same size.
    let value = Avx2(unsafe { transmute::<Limbs, Vectors>(limbs) });
    (value, scalars.map(|scalar| scalar.shr(261)))
}

fn is_reduced(value: &Avx2) -> bool {
    // SAFETY: both types are plain data of the same size.
    let [lower @ .., top] = unsafe { transmute::<Vectors, Limbs>(value.0) };
    let are_within = |limbs: &[i32], max| limbs.iter().all(|x| (0..=max).contains(&i64::from(*x)));
    are_within(lower.as_flattened(), LIMB_MASK) && are_within(&top, MAX_TOP_LIMB)
}

#[test]
fn extreme_limbs_give_correct_and_reduced_results() {
    if !matches!("avx2".parse(), Ok(Backend::Avx2(_))) {
        return;
    }
    let mut rng = StdRng::seed_from_u64(3);
    for _ in 0..1_500 {
        check_operations(&mut rng, draw_value, is_reduced);
    }
}

#[test]
fn the_modulus_has_the_limbs_that_the_bounds_assume() {
    assert_eq!(MODULUS[0], 1);
    assert!(MODULUS.iter().all(|limb| *limb <= (1 << LIMB_BITS) - 8));
    assert!(MODULUS.iter().sum::<i64>() < 6 << LIMB_BITS);
}
