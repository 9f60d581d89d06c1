//! Every operation of every backend against `blst`, on extreme values and representations.

use std::array::from_fn;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::Field;

type Lanes = [Scalar; LANE_COUNT];

/// Draws random elements and elements whose Montgomery form is close to 0 or to the modulus.
fn draw_lanes(rng: &mut StdRng) -> Lanes {
    let unit = Scalar::ONE.shr([256, 260, 261][rng.random_range(0..3)]);
    from_fn(|_| match rng.random_range(0..7) {
        0 => Scalar::ZERO,
        1 => -Scalar::ONE,
        2 => unit,
        3 => -unit,
        4 => unit.shl(rng.random_range(200..224)),
        _ => Scalar::random(rng),
    })
}

/// `draw_value` returns a reduced value and its elements. Every result must satisfy `is_reduced`.
pub(super) fn check_operations<P: Packed>(
    rng: &mut StdRng,
    draw_value: fn(&mut StdRng) -> (P, Lanes),
    is_reduced: fn(&P) -> bool,
) {
    macro_rules! assert_lanes {
        ($actual:expr, $expected:expr $(,)?) => {
            let actual: P = $actual;
            assert!(is_reduced(&actual));
            assert_eq!(actual.to_scalars(), from_fn($expected));
        };
    }
    let [(x, a), (y, b), (z, c)] = from_fn(|_| draw_value(rng));
    let challenge = Challenge::new([0, u128::MAX, rng.random()][rng.random_range(0..3)]);
    assert_lanes!(x, |i| a[i]);
    assert_lanes!(P::broadcast(a[0]), |_| a[0]);
    let lane = rng.random_range(0..LANE_COUNT);
    assert_lanes!(x.broadcast_lane(lane), |_| a[lane]);
    assert_lanes!(x.add(&y), |i| a[i] + b[i]);
    assert_lanes!(x.sub(&y), |i| a[i] - b[i]);
    assert_lanes!(x.mul(&y.add(&z)), |i| a[i] * b[i] + a[i] * c[i]);
    assert_lanes!(x.interpolate(&y, &challenge), |i| {
        a[i] + challenge.value() * (b[i] - a[i])
    });

    let largest = x.sub_lazy(&P::zero());
    let smallest = P::zero().sub_lazy(&y);
    assert_lanes!(largest.mul(&largest), |i| a[i].square());
    assert_lanes!(largest.mul(&smallest), |i| -a[i] * b[i]);
    let factors = [
        [&largest, &x],
        [&largest, &y],
        [&largest, &z],
        [&largest, &smallest],
    ];
    let [squares, mixed] = P::sum_two_products_each(factors);
    assert_lanes!(mixed, |i| (a[i] - c[i]) * b[i]);
    assert_lanes!(P::zero().sub(&squares), |i| -a[i].square().double());

    let [negative] = P::sum_two_products_each([[&largest], [&smallest], [&smallest], [&largest]]);
    assert_lanes!(negative, |i| -(a[i] * b[i]).double());
    assert_lanes!(z.add_scaled(&challenge, &smallest), |i| c[i]
        - challenge.value() * b[i]);

    for count in [rng.random_range(0..MAX_PRODUCT_TERMS), MAX_PRODUCT_TERMS] {
        let mut sum = P::new_product_sum();
        (0..count).for_each(|_| P::add_product(&mut sum, &x, &y));
        assert_lanes!(P::reduce_product_sum(&sum), |i| a[i]
            * b[i]
            * Scalar::from(count as u64));
    }

    let inverse_scale = P::get_small_scale().invert().unwrap();
    let [constant, factors @ ..] = [x, y, z].map(|value| value.broadcast_lane(lane));
    for count in [rng.random_range(0..70), MAX_SMALL_TERMS - 1] {
        let bits = [SMALL_BITS, rng.random_range(0..SMALL_BITS)];
        let integers = bits.map(|bits| from_fn(|lane| ((1 << bits) - 1) >> (7 * lane)));
        let get_term = |_, index: usize| SmallTerm {
            factor: &factors[index],
            integers: integers[index],
            bits: bits[index],
        };
        let results = P::sum_small_products([&constant; 2], 0..count, get_term);
        for (index, factor) in [b[lane], c[lane]].into_iter().enumerate() {
            let (mut sum, middle) = (P::new_small_sum(&constant), rng.random_range(0..=count));
            for items in [0..middle, middle..count] {
                P::add_small_products(&mut sum, items, |item| get_term(item, index));
            }
            let factor = factor * Scalar::from(count as u64);
            for result in [results[index], P::reduce_small_sum(&sum)] {
                assert_lanes!(result, |i| {
                    (a[lane] + factor * Scalar::from(integers[index][i])) * inverse_scale
                });
            }
        }
    }

    let [left, right]: [[u64; LANE_COUNT]; 2] = rng.random();
    let widen = |integer: u64| i64::from(integer as i32);
    assert_eq!(
        P::add_integers(left, right),
        from_fn(|i| left[i].wrapping_add(right[i]))
    );
    assert_eq!(
        P::subtract_integers(left, right),
        from_fn(|i| left[i].wrapping_sub(right[i]))
    );
    assert_eq!(
        P::multiply_integers(left, right),
        from_fn(|i| (widen(left[i]) * widen(right[i])) as u64)
    );

    // Ranges must not grow along a chain of operations.
    let (mut doubled, mut scaled) = (x, x);
    for _ in 0..64 {
        doubled = doubled.add(&doubled);
        scaled = scaled.add_scaled(&challenge, &largest);
    }
    assert_lanes!(doubled, |i| a[i].shl(64));
    assert_lanes!(scaled, |i| a[i] + challenge.value() * a[i].shl(6));
}

struct CheckOperations;

impl Kernel for CheckOperations {
    type Output = ();

    fn run<P: Packed>(self) {
        let mut rng = StdRng::seed_from_u64(1);
        let draw_value = |rng: &mut StdRng| {
            let lanes = draw_lanes(rng);
            (P::from_scalars(&lanes), lanes)
        };
        for _ in 0..300 {
            check_operations(&mut rng, draw_value, |_| true);
        }
    }
}

#[test]
fn every_backend_agrees_with_the_scalar_field() {
    for backend in Backend::list_supported() {
        backend.run(CheckOperations);
    }
}

#[cfg(target_arch = "x86_64")]
#[test]
fn ifma_accepts_every_reduced_representation() {
    if !matches!("ifma".parse(), Ok(Backend::Ifma(_))) {
        return;
    }
    let mut rng = StdRng::seed_from_u64(2);
    let draw_value = |rng: &mut StdRng| {
        let lanes = draw_lanes(rng);
        let value = ifma::Ifma::from_scalars(&lanes);
        (value.shift_representation(rng.random_range(0..3)), lanes)
    };
    for _ in 0..1_500 {
        check_operations(&mut rng, draw_value, |_| true);
    }
}
