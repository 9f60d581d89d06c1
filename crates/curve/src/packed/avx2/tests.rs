//! Checks the bounds of the limbs at their extremes, which no canonical input reaches.

use std::array;

use blst::{blst_fp_lshift, blst_fp_mul};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyhouse_field::Backend;

use super::{
    limbs::{LIMB_BITS, MODULUS_LIMBS},
    product::compute_fold_row,
    *,
};
use crate::packed::tests::{apply_blst, assert_lanes, combine_with_blst};

const UNIT: i64 = 1 << 47;
const BALANCED_LIMIT: i64 = UNIT + 32;
const MODULUS_TOP: i64 = MODULUS_LIMBS[7] as i64;

fn is_supported() -> bool {
    "avx2".parse::<Backend>().is_ok()
}

fn pack_limbs(lanes: [[i64; 8]; 4]) -> Avx2 {
    let limbs: [[f64; 4]; 8] = array::from_fn(|limb| lanes.map(|lane| lane[limb] as f64));
    // SAFETY: a vector is four doubles.
    Avx2(unsafe { std::mem::transmute::<[[f64; 4]; 8], Limbs>(limbs) })
}

/// Returns the canonical residue of the integer with `limbs`.
fn evaluate_limbs(limbs: [i64; 8]) -> blst_fp {
    limbs.iter().rfold(blst_fp::default(), |sum, limb| {
        let (mut shifted, words) = (sum, [limb.unsigned_abs(), 0, 0, 0, 0, 0]);
        // SAFETY: both pointers come from references.
        unsafe { blst_fp_lshift(&mut shifted, &sum, LIMB_BITS) };
        combine_with_blst(&[(1, shifted), (limb.signum(), blst_fp { l: words })])
    })
}

/// Draws limbs at or just inside their limits. Equal signs maximize the columns, and the distances
/// from the limits vary the remainders.
fn generate_extremes(limit: i64, modulus_count: i64, rng: &mut ChaCha8Rng) -> [[i64; 8]; 4] {
    array::from_fn(|_| {
        let signs = [0, u8::MAX, 0x55, rng.random()][rng.random_range(0..4)];
        let max_distance = [0, 3, 1 << 26][rng.random_range(0..3)];
        array::from_fn(|limb| {
            let limit = if limb < 7 {
                limit
            } else {
                modulus_count * MODULUS_TOP
            };
            (limit - rng.random_range(0..=max_distance)) * (1 - 2 * i64::from(signs >> limb & 1))
        })
    })
}

#[track_caller]
fn assert_balanced(value: Avx2, modulus_count: f64) {
    // SAFETY: a vector is four doubles.
    let [lower @ .., top] = unsafe { std::mem::transmute::<Limbs, [[f64; 4]; 8]>(value.0) };
    assert!(
        lower
            .as_flattened()
            .iter()
            .all(|limb| limb.abs() <= BALANCED_LIMIT as f64),
        "{lower:?}"
    );
    assert!(
        top.iter()
            .all(|limb| limb.abs() <= modulus_count * MODULUS_LIMBS[7]),
        "{top:?}"
    );
}

#[test]
fn constants_have_the_magnitudes_that_the_bounds_assume() {
    let sum_magnitudes =
        |limb: usize| -> f64 { (0..7).map(|row| compute_fold_row(row)[limb].abs()).sum() };
    assert!((0..8).all(|limb| sum_magnitudes(limb) < 4.0 * UNIT as f64));
    assert!(sum_magnitudes(7) / 2.0 < 0.32 * MODULUS_LIMBS[7]);
    assert!(2.0 * MODULUS_LIMBS[7] < 0.41 * UNIT as f64);
}

#[test]
fn products_of_extreme_limbs_are_exact() {
    if !is_supported() {
        return;
    }
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let multiply =
        |left, right| apply_blst(blst_fp_mul, evaluate_limbs(left), evaluate_limbs(right));
    for _ in 0..2000 {
        let [a, b] = [4 * UNIT, BALANCED_LIMIT].map(|limit| generate_extremes(limit, 2, &mut rng));
        let (lazy, balanced) = (pack_limbs(a), pack_limbs(b));
        for (product, left) in [
            (lazy.multiply(&balanced), a),
            (balanced.multiply(&lazy), a),
            (balanced.square(), b),
        ] {
            assert_lanes(product, |lane| multiply(left[lane], b[lane]));
            assert_balanced(product, 1.23);
        }
    }
}

#[test]
fn sums_of_extreme_limbs_are_exact() {
    if !is_supported() {
        return;
    }
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    for _ in 0..1000 {
        let lanes = generate_extremes(BALANCED_LIMIT, 2, &mut rng);
        let sum = Avx2::combine(0, [(15, &pack_limbs(lanes)), (1, &pack_limbs(lanes))]);
        assert_lanes(sum, |lane| {
            combine_with_blst(&[(16, evaluate_limbs(lanes[lane]))])
        });
        assert_balanced(sum, 0.51);
        let lanes = generate_extremes(1 << 51, 8, &mut rng);
        assert_lanes(pack_limbs(lanes), |lane| evaluate_limbs(lanes[lane]));
    }
}

/// The quotient is estimated from the top limb, which pending carries shift.
#[test]
fn values_next_to_multiples_of_the_modulus_become_canonical() {
    if !is_supported() {
        return;
    }
    for multiple in -8..=8 {
        for (carry, top_distance) in (-4..=4).flat_map(|x| (-60..=60).map(move |y| (x, y))) {
            let lanes = [-1, 0, 1, UNIT].map(|distance| {
                let mut limbs = MODULUS_LIMBS.map(|limb| multiple * limb as i64);
                limbs[0] += distance;
                limbs[6] += carry << LIMB_BITS;
                limbs[7] += top_distance - carry;
                limbs
            });
            assert_lanes(pack_limbs(lanes), |lane| evaluate_limbs(lanes[lane]));
        }
    }
}
