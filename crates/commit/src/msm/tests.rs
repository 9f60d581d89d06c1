//! Compares the MSMs of every backend with blst's.

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tallyhouse_curve::{
    CurveBackend, G1Affine, G1Projective, Group, Msm, Scalars, normalize_points,
    reference::compute_msm,
};
use tallyhouse_field::{Field, Scalar, ScalarExt};
use tallyhouse_primitives::{I256, IntVector};

use super::{CombTable, WindowTable, compute_tabled_msms, joint::compute_joint_msms_on};

fn generate_points(count: usize, rng: &mut ChaCha8Rng) -> Vec<G1Affine> {
    let (start, step) = (G1Projective::random(&mut *rng), G1Projective::random(rng));
    let points = std::iter::successors(Some(start), |point| Some(point.double() + step));
    normalize_points(&points.take(count).collect::<Vec<_>>())
}

/// Draws from -3P, ..., 3P, so that doublings, cancellations and identities are frequent.
fn generate_colliding_points(count: usize, rng: &mut ChaCha8Rng) -> Vec<G1Affine> {
    let base = G1Projective::random(&mut *rng);
    let multiples: Vec<_> = (-3..=3)
        .map(|factor| base * Scalar::from_i64(factor))
        .collect();
    let multiples = normalize_points(&multiples);
    (0..count)
        .map(|_| *multiples.choose(rng).unwrap())
        .collect()
}

fn generate_integers(count: usize, bit_count: u32, rng: &mut ChaCha8Rng) -> IntVector {
    let (is_signed, max) = (rng.random::<bool>(), (I256::ONE << bit_count) - 1);
    let generate_value = |_| {
        let magnitude = match rng.random_range(0..8) {
            0 => I256::ZERO,
            1 => max,
            2 => I256::ONE << rng.random_range(0..bit_count),
            _ => I256::from_words(rng.random(), rng.random()) & max,
        };
        if is_signed && rng.random() {
            -magnitude
        } else {
            magnitude
        }
    };
    IntVector::from_values(&(0..count).map(generate_value).collect::<Vec<_>>())
}

fn generate_scalars(count: usize, rng: &mut ChaCha8Rng) -> Vec<Scalar> {
    let power = Scalar::ONE.shl(254);
    let special = [
        Scalar::ZERO,
        Scalar::ONE,
        -Scalar::ONE,
        power,
        power - Scalar::ONE,
    ];
    let generate_scalar = |_| match special.get(rng.random_range(0..20)) {
        Some(scalar) => *scalar,
        None => Scalar::random(&mut *rng),
    };
    (0..count).map(generate_scalar).collect()
}

fn assert_matches_blst(msms: &[Msm<'_>]) {
    let expected: Vec<_> = msms.iter().map(compute_msm).collect();
    for backend in CurveBackend::list_supported() {
        assert_eq!(backend.compute_msms(msms), expected, "{backend:?}");
    }
}

#[test]
fn msms_match_single_multiplications() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for count in [0, 1, 2, 9, 70] {
        for points in [
            generate_points(count, &mut rng),
            generate_colliding_points(count, &mut rng),
        ] {
            let integers = generate_integers(count, rng.random_range(1..=250), &mut rng);
            let converted: Vec<_> = integers.as_slice().iter().map(Scalar::from_i256).collect();
            let scalars = generate_scalars(count, &mut rng);
            for (input, values) in [
                (Scalars::from(&scalars[..]), &scalars),
                (integers.as_slice().into(), &converted),
            ] {
                let expected = points
                    .iter()
                    .zip(values)
                    .map(|(point, value)| point * value)
                    .sum();
                let msm = Msm::new(&points[..], input);
                assert_matches_blst(&[msm]);
                assert_eq!(compute_msm(&msm), expected);
            }
        }
    }
}

#[test]
fn random_batches_match_blst() {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    for points in [
        generate_points(600, &mut rng),
        generate_colliding_points(600, &mut rng),
    ] {
        let table = WindowTable::build_points(&points);
        for _ in 0..12 {
            let mut inputs = Vec::new();
            for _ in 0..rng.random_range(1..20) {
                let count = rng.random_range(0..512) >> rng.random_range(0..9);
                let bit_count = *[1, 2, 8, 11, 12, 13, 16, 31, 63, 64, 128, 250]
                    .choose(&mut rng)
                    .unwrap();
                let start = rng.random_range(0..88);
                inputs.push((
                    start,
                    generate_integers(count, bit_count, &mut rng),
                    generate_scalars(count, &mut rng),
                ));
            }
            let mut msms = Vec::new();
            for (start, integers, scalars) in &inputs {
                let bases = match rng.random() {
                    true => WindowTable::new(&table).get_bases(*start..points.len()),
                    false => points[*start..].into(),
                };
                msms.extend([
                    Msm::new(bases, integers.as_slice()),
                    Msm::new(bases, &scalars[..]),
                ]);
            }
            assert_matches_blst(&msms);
        }
    }
}

#[test]
fn long_and_skewed_msms_match_blst() {
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    let points = generate_points(20_000, &mut rng);
    let inputs = [
        IntVector::U16(vec![1234; 20_000]),
        IntVector::I64(vec![i64::MIN; 3000]),
        generate_integers(20_000, 11, &mut rng),
        generate_integers(20_000, 250, &mut rng),
    ];
    assert_matches_blst(
        &inputs
            .each_ref()
            .map(|values| Msm::new(&points[..], values.as_slice())),
    );
}

#[test]
fn comb_table_matches_single_multiplications() {
    let mut rng = ChaCha8Rng::seed_from_u64(4);
    let base = G1Projective::random(&mut rng);
    let table = CombTable::build_points(base);
    for count in [0, 1, 100] {
        let scalars = generate_scalars(count, &mut rng);
        let expected: Vec<_> = scalars.iter().map(|scalar| base * scalar).collect();
        for backend in CurveBackend::list_supported() {
            let actual = CombTable::new(&table).compute_multiples_on(backend, &scalars);
            assert_eq!(actual, expected, "{backend:?}");
        }
    }
}

#[test]
fn joint_msms_match_separate_ones() {
    let mut rng = ChaCha8Rng::seed_from_u64(9);
    for count in [0, 1, 2, 9, 300, 5000] {
        for points in [
            generate_points(count, &mut rng),
            generate_colliding_points(count, &mut rng),
        ] {
            let mut vectors = vec![
                IntVector::U8(vec![1; count]),
                IntVector::U16(
                    (0..count)
                        .map(|row| 900 + u16::from(row % 97 == 5))
                        .collect(),
                ),
                IntVector::I32(vec![-7; count / 2]),
                IntVector::I64(
                    (0..count)
                        .map(|row| [i64::MIN, i64::MAX][row % 2])
                        .collect(),
                ),
                IntVector::U8(vec![0; count]),
            ];
            for bit_count in [1, 3, 11, 16, 17, 31, 63, 64, 250] {
                let length = rng.random_range(count / 2..count + 3);
                vectors.push(generate_integers(length, bit_count, &mut rng));
            }
            let vectors = Vec::from_iter(vectors.iter().map(IntVector::as_slice));
            // The subsets have no planes, no constants, and both.
            for vectors in [&vectors[..1], &vectors[4..5], &vectors[..]] {
                let msms = Vec::from_iter(vectors.iter().map(|x| Msm::new(&points[..], *x)));
                let expected = Vec::from_iter(msms.iter().map(compute_msm));
                for backend in CurveBackend::list_supported() {
                    assert_eq!(backend.compute_msms(&msms), expected, "{backend:?}");
                    for compute_msms in [compute_joint_msms_on, compute_tabled_msms] {
                        let actual = compute_msms(backend, &points, vectors);
                        assert_eq!(actual, expected, "{backend:?}");
                    }
                }
            }
        }
    }
}

#[test]
fn tables_of_every_size_give_the_joint_msms() {
    let mut rng = ChaCha8Rng::seed_from_u64(9);
    let (points, backend) = (generate_points(45, &mut rng), CurveBackend::default());
    for (vector_count, thread_count) in [(1, 1), (5, 2), (20, 9), (70, 3), (600, 2)] {
        let vectors =
            Vec::from_iter((0..vector_count).map(|_| generate_integers(45, 200, &mut rng)));
        let vectors = Vec::from_iter(vectors.iter().map(IntVector::as_slice));
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count);
        let actual =
            (pool.build().unwrap()).install(|| compute_tabled_msms(backend, &points, &vectors));
        assert_eq!(actual, compute_joint_msms_on(backend, &points, &vectors));
    }
}
