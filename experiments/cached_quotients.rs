//! Compares two ways to bind the upper variables of segment commitments: sending folded sub-unit
//! commitments (the product's), and cached quotient commitments (Hyperproofs).
//!
//! This is a cost model. It runs MSMs and pairings of the shapes that each design needs, over
//! arbitrary points, and proves nothing. `journal/commitment-scheme.md` has the results.
//!
//! Run with `cargo run --release -p tallyhouse-curve --example cached_quotients`.

use std::{hint::black_box, iter, time::Instant};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyhouse_curve::{
    G1Affine, G1Projective, G2Affine, G2Projective, Group, Msm, compute_msms,
    is_pairing_product_one, normalize_points,
};
use tallyhouse_field::{Field, Scalar};
use tallyhouse_primitives::IntSlice;

const SEGMENT_SIZE: usize = 1 << 20;
const OPENED_SEGMENT_COUNT: usize = 8;

fn measure_best_ms<T>(operation: impl Fn() -> T) -> f64 {
    let runs =
        iter::repeat_with(Instant::now).map(|start| (black_box(operation()), start.elapsed()).1);
    runs.take(5).min().unwrap_or_default().as_secs_f64() * 1e3
}

/// `hints` lists one `(unit size, values)` per level, and `part_sizes` the hints per segment that
/// each point of the proof sums.
fn report_design(
    name: &str,
    points: &[G1Affine],
    hints: &[(usize, Vec<i32>)],
    part_sizes: &[usize],
    pair_count: usize,
) {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    let units = hints.iter().flat_map(|(size, values)| values.chunks(*size));
    let hint_msms: Vec<_> = units
        .map(|values| Msm::new(points, IntSlice::I32(values)))
        .collect();
    let scalars: Vec<_> = (0..128 * OPENED_SEGMENT_COUNT)
        .map(|_| Scalar::random(&mut rng))
        .collect();
    let parts = part_sizes
        .iter()
        .map(|size| Msm::new(points, &scalars[..size * OPENED_SEGMENT_COUNT]));
    let part_msms: Vec<_> = parts.collect();
    let g2_point = G2Affine::from(G2Projective::random(&mut rng));
    let pairs: Vec<_> = points[..pair_count]
        .iter()
        .map(|point| (*point, g2_point))
        .collect();
    println!(
        "{name}: hints {:.0} ms per vector, folding {:.1} ms, {pair_count} pairings {:.1} ms",
        measure_best_ms(|| compute_msms(&hint_msms)),
        measure_best_ms(|| compute_msms(&part_msms)),
        measure_best_ms(|| is_pairing_product_one(pairs.clone())),
    );
}

fn main() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let step = G1Projective::random(&mut rng);
    let points = iter::successors(Some(step), |point| Some(point.double() + step));
    let points = normalize_points(&points.take(SEGMENT_SIZE / 2).collect::<Vec<_>>());
    let values: Vec<i32> = (0..SEGMENT_SIZE)
        .map(|_| rng.random_range(0..1 << 11))
        .collect();

    let sub_units = [(1 << 12, values.clone()), (1 << 16, values.clone())];
    report_design(
        "folded sub-units",
        &points,
        &sub_units,
        &[[1; 16], [16; 16]].concat(),
        46,
    );

    // The quotients for a variable are the differences between the halves of each aligned range.
    let compute_quotients = |variable: usize| {
        let halves = values
            .chunks(2 << variable)
            .map(|range| range.split_at(1 << variable));
        let pairs = halves.flat_map(|(low, high)| low.iter().zip(high));
        (1 << variable, pairs.map(|(low, high)| high - low).collect())
    };
    let quotients: Vec<_> = (12..20).map(compute_quotients).collect();
    report_design(
        "cached quotients",
        &points,
        &quotients,
        &[1, 2, 4, 8, 16, 32, 64, 128],
        22,
    );
}
