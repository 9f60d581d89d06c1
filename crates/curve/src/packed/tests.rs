//! One set of field laws and comparisons with blst, for every backend.

use std::array;

use blst::{blst_fp_add, blst_fp_mul, blst_fp_sub};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{
    words::{MODULUS, compute_power_of_two, halve_words},
    *,
};
use crate::{CurveBackend, backend::dispatch};

type Operation = unsafe extern "C" fn(*mut blst_fp, *const blst_fp, *const blst_fp);

pub(super) fn apply_blst(operation: Operation, left: blst_fp, right: blst_fp) -> blst_fp {
    let mut result = blst_fp::default();
    // SAFETY: all pointers come from references.
    unsafe { operation(&mut result, &left, &right) };
    result
}

pub(super) fn combine_with_blst(terms: &[(i64, blst_fp)]) -> blst_fp {
    terms
        .iter()
        .fold(blst_fp::default(), |sum, (coefficient, value)| {
            let operation = if *coefficient < 0 {
                blst_fp_sub
            } else {
                blst_fp_add
            };
            (0..coefficient.abs()).fold(sum, |sum, _| apply_blst(operation, sum, *value))
        })
}

/// Draws a canonical integer. Most are next to 0, `p / 2` or `p`, or have extreme limbs.
pub(crate) fn generate_element(rng: &mut ChaCha8Rng) -> blst_fp {
    let from_bits = |is_set: &dyn Fn(usize) -> bool| {
        let mut words = [0; 6];
        (0..380).for_each(|bit| words[bit / 64] |= u64::from(is_set(bit)) << (bit % 64));
        words
    };
    let position = rng.random_range(0..=380);
    let words = match rng.random_range(0..8) {
        0 => [0; 6],
        1 => halve_words(MODULUS),
        2 => from_bits(&|bit| bit < position),
        3 => from_bits(&|bit| bit >= position),
        4 => from_bits(&|bit| bit % 48 == 47),
        5 => from_bits(&|bit| bit % 48 != 47),
        _ => {
            array::from_fn(|word| rng.random_range(0..if word < 5 { u64::MAX } else { MODULUS[5] }))
        }
    };
    combine_with_blst(&[
        (if rng.random() { 1 } else { -1 }, blst_fp { l: words }),
        (
            rng.random_range(-1..=1),
            blst_fp {
                l: compute_power_of_two(0),
            },
        ),
    ])
}

fn unpack_lanes<F: PackedField>(value: F) -> Vec<blst_fp> {
    value.to_blst()[..F::LANE_COUNT].to_vec()
}

#[track_caller]
pub(super) fn assert_lanes<F: PackedField>(actual: F, get_expected: impl Fn(usize) -> blst_fp) {
    let expected = Vec::from_iter((0..F::LANE_COUNT).map(get_expected));
    assert_eq!(
        unpack_lanes(actual),
        expected,
        "{}",
        std::any::type_name::<F>()
    );
}

fn check_operations<F: PackedField>(rng: &mut ChaCha8Rng) {
    let [a, b]: [Lanes<_>; 2] = array::from_fn(|_| array::from_fn(|_| generate_element(rng)));
    let (x, y, mask) = (
        F::from_blst(a.each_ref()),
        F::from_blst(b.each_ref()),
        rng.random(),
    );
    let multiply = |left, right| apply_blst(blst_fp_mul, left, right);
    assert_lanes(x, |lane| a[lane]);
    assert_lanes(x.multiply(&y), |lane| multiply(a[lane], b[lane]));
    assert_lanes(x.square(), |lane| multiply(a[lane], a[lane]));
    assert_lanes(x.blend(mask, &y), |lane| {
        [a, b][usize::from(mask >> lane & 1)][lane]
    });

    // The largest offset and coefficients, and then the largest factors, which are near 2^15 p.
    let first: i64 = rng.random_range(-16..=16);
    let second = (16 - first.abs()) * if rng.random() { 1 } else { -1 };
    let sum = F::combine(1024, [(first, &x), (second, &y)]);
    let get_sum = |lane: usize| combine_with_blst(&[(first, a[lane]), (second, b[lane])]);
    assert_lanes(sum, get_sum);
    assert_lanes(sum.reduce(), get_sum);
    let enlarge = |value| {
        F::combine(
            0,
            [(2, &F::combine(0, [(16, &F::combine(1022, [(1, value)]))]))],
        )
    };
    let [real, imaginary] = F::multiply_complex(&[&x, &y].map(enlarge), &[&y, &y].map(enlarge));
    for (part, sign) in [(real, -1), (imaginary, 1)] {
        assert_lanes(part, |lane| {
            let left = combine_with_blst(&[(32, a[lane]), (32 * sign, b[lane])]);
            multiply(left, combine_with_blst(&[(32, b[lane])]))
        });
    }
}

fn check_laws<F: PackedField>(rng: &mut ChaCha8Rng) {
    let [x, y, z]: [F; 3] =
        array::from_fn(|_| F::from_blst(array::from_fn(|_| generate_element(rng)).each_ref()));
    let add = |left: F, right: F| F::combine(0, [(1, &left), (1, &right)]);
    let complex = [x, y].map(|part| F::combine(1022, [(1, &part)]));
    let (square, product) = (
        F::square_complex(&complex),
        F::multiply_complex(&complex, &complex),
    );
    // Since -1 is not a square, these are not zero.
    let non_zero = [x, y].map(|value| add(value.square(), F::one()));
    let inverses = invert_batch(&non_zero);
    let equations = [
        (x.multiply(&F::one()), x),
        (add(x, F::zero()), x),
        (F::combine(2, [(1, &x), (-1, &x)]), F::zero()),
        (x.multiply(&y), y.multiply(&x)),
        (x.multiply(&y).multiply(&z), x.multiply(&y.multiply(&z))),
        (add(x, y).multiply(&z), add(x.multiply(&z), y.multiply(&z))),
        (square[0], product[0]),
        (square[1], product[1]),
        (non_zero[0].multiply(&inverses[0]), F::one()),
        (non_zero[1].multiply(&inverses[1]), F::one()),
    ];
    for (index, (left, right)) in equations.into_iter().enumerate() {
        let name = std::any::type_name::<F>();
        assert_eq!(
            unpack_lanes(left),
            unpack_lanes(right),
            "equation {index} of {name}"
        );
    }
}

#[test]
fn operations_match_blst() {
    for backend in CurveBackend::list_supported() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        (0..3000).for_each(|_| dispatch!(backend, F => check_operations::<F>(&mut rng)));
    }
}

#[test]
fn operations_follow_the_field_laws() {
    for backend in CurveBackend::list_supported() {
        let mut rng = ChaCha8Rng::seed_from_u64(2);
        (0..1000).for_each(|_| dispatch!(backend, F => check_laws::<F>(&mut rng)));
    }
}
