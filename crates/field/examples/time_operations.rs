//! Times each packed operation of each backend within the first-level cache.
//!
//! `cargo run --release -p tallyhouse-field --example time_operations`

use std::{hint::black_box, time::Instant};

use tallyhouse_field::{
    Backend, Challenge, Field, Scalar,
    packed::{Kernel, LANE_COUNT, Packed, SmallTerm},
};

const VALUE_COUNT: usize = 32;
const PASS_COUNT: usize = 8;
/// The fastest of many short runs estimates the time on an idle core.
const RUN_COUNT: usize = 2_000;

/// Prints the time of `run_pass`, which does [`VALUE_COUNT`] operations.
fn time_operation<P: Packed>(name: &str, run_pass: impl Fn(&mut [P; VALUE_COUNT], &P)) {
    let draw_value = || P::broadcast(Scalar::random(&mut rand::rng()));
    let (mut values, operand) = (std::array::from_fn(|_| draw_value()), draw_value());
    let durations = (0..RUN_COUNT).map(|_| {
        let start = Instant::now();
        for _ in 0..PASS_COUNT {
            P::vectorize(
                #[inline(always)]
                || run_pass(black_box(&mut values), black_box(&operand)),
            );
        }
        start.elapsed()
    });
    let time_ns = durations.min().unwrap_or_default().as_nanos() as f64;
    println!(
        "  {name:<28}{:>8.1}",
        time_ns / (PASS_COUNT * VALUE_COUNT) as f64
    );
}

struct TimeOperations;

impl Kernel for TimeOperations {
    type Output = ();

    fn run<P: Packed>(self) {
        macro_rules! time_each {
            ($name:expr, |$x:ident, $y:pat_param| $result:expr) => {
                time_operation::<P>(
                    $name,
                    #[inline(always)]
                    |values, $y| {
                        for $x in values {
                            *$x = $result;
                        }
                    },
                )
            };
        }
        let challenge = Challenge::new(rand::random());
        time_each!("add", |x, y| x.add(y));
        time_each!("mul", |x, y| x.mul(y));
        time_each!("sum_two_products", |x, y| {
            P::sum_two_products_each([[&*x], [y], [black_box(y)], [&*x]])[0]
        });
        time_each!("interpolate", |x, y| x.interpolate(y, &challenge));
        time_each!("to and from scalars", |x, _| P::from_scalars(
            &x.to_scalars()
        ));
        time_operation::<P>(
            "add_product",
            #[inline(always)]
            |values, operand| {
                let mut sum = P::new_product_sum();
                for value in &*values {
                    P::add_product(&mut sum, value, operand);
                }
                values[0] = P::reduce_product_sum(&sum);
            },
        );
        for (term_count, bits) in [(3, 22), (12, 22), (12, 44)] {
            let terms = Vec::from_iter((0..term_count).map(|_| {
                let factor = P::broadcast(Scalar::random(&mut rand::rng()));
                (factor, [rand::random_range(0..1 << bits); LANE_COUNT])
            }));
            time_each!(
                &format!("{term_count} products with {bits} bits"),
                |x, y| {
                    P::sum_small_products(
                        [y],
                        black_box(&terms).iter(),
                        #[inline(always)]
                        |&(ref factor, integers), _| SmallTerm {
                            factor,
                            integers,
                            bits,
                        },
                    )[0]
                }
            );
        }
    }
}

fn main() {
    for backend in Backend::list_supported() {
        println!("{backend}, ns for {LANE_COUNT} elements");
        backend.run(TimeOperations);
    }
}
