//! Every operation of every backend against `blst`, on extreme values and representations.

use std::array::from_fn;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::Field;

type Lanes = [Scalar; LANE_COUNT];

/// Draws random elements and elements whose Montgomery form is close to 0 or to the modulus.
fn draw_lanes(rng: &mut StdRng) -> Lanes {
    let unit = Scalar::ONE.shr(260);
    from_fn(|_| match rng.random_range(0..7) {
        0 => Scalar::ZERO,
        1 => -Scalar::ONE,
        2 => unit,
        3 => -unit,
        4 => unit.shl(rng.random_range(200..224)),
        _ => Scalar::random(rng),
    })
}

#[track_caller]
fn assert_lanes<P: Packed>(actual: P, expected: impl Fn(usize) -> Scalar) {
    assert_eq!(actual.to_scalars(), from_fn(expected));
}

fn check_operations<P: Packed>(rng: &mut StdRng, pack: impl Fn(&Lanes) -> P) {
    let [a, b, c] = from_fn(|_| draw_lanes(rng));
    let (x, y, z) = (pack(&a), pack(&b), pack(&c));
    let challenge = Challenge::new([0, u128::MAX, rng.random()][rng.random_range(0..3)]);
    assert_lanes(x, |i| a[i]);
    assert_lanes(P::broadcast(a[0]), |_| a[0]);
    assert_lanes(x.broadcast_lane(5), |_| a[5]);
    assert_lanes(x.add(&y), |i| a[i] + b[i]);
    assert_lanes(x.sub(&y), |i| a[i] - b[i]);
    assert_lanes(x.mul(&y.add(&z)), |i| a[i] * b[i] + a[i] * c[i]);
    assert_lanes(x.interpolate(&y, &challenge), |i| {
        a[i] + challenge.value() * (b[i] - a[i])
    });

    let largest = x.sub_lazy(&P::zero());
    let smallest = P::zero().sub_lazy(&y);
    assert_lanes(largest.mul(&largest), |i| a[i].square());
    assert_lanes(largest.mul(&smallest), |i| -a[i] * b[i]);
    let factors = [
        [&largest, &x],
        [&largest, &y],
        [&largest, &z],
        [&largest, &smallest],
    ];
    let [squares, mixed] = P::sum_two_products_each(factors);
    assert_lanes(mixed, |i| (a[i] - c[i]) * b[i]);
    assert_lanes(P::zero().sub(&squares), |i| -a[i].square().double());

    let mut sum = P::new_product_sum();
    for _ in 0..MAX_PRODUCT_TERMS {
        P::add_product(&mut sum, &largest, &y);
    }
    let count = Scalar::from(MAX_PRODUCT_TERMS as u64);
    assert_lanes(P::zero().sub(&P::reduce_product_sum(&sum)), |i| {
        -a[i] * b[i] * count
    });

    let integers = from_fn(|lane| ((1 << SMALL_BITS) - 1) >> (7 * lane));
    let mut sum = P::new_small_sum(&x);
    for _ in 1..MAX_SMALL_TERMS {
        P::add_small_product(&mut sum, &y, &integers);
    }
    let count = Scalar::from(MAX_SMALL_TERMS as u64 - 1);
    let scale = P::broadcast(P::get_small_scale());
    assert_lanes(
        P::reduce_small_sums([&P::new_small_sum(&z), &sum])[1].mul(&scale),
        |i| a[i] + b[i] * Scalar::from(integers[i]) * count,
    );

    // Ranges must not grow along a chain of operations.
    let (mut doubled, mut scaled) = (x, x);
    for _ in 0..64 {
        doubled = doubled.add(&doubled);
        scaled = scaled.add_scaled(&challenge, &largest);
    }
    assert_lanes(doubled, |i| a[i].shl(64));
    assert_lanes(scaled, |i| a[i] + challenge.value() * a[i].shl(6));
}

struct CheckOperations;

impl Kernel for CheckOperations {
    type Output = ();

    fn run<P: Packed>(self) {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..200 {
            check_operations(&mut rng, P::from_scalars);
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
    for iteration in 0..600 {
        check_operations(&mut rng, |lanes| {
            ifma::Ifma::from_scalars(lanes).shift_representation(iteration % 3)
        });
    }
}
