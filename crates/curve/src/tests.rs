//! Compares the dispatched paths, and the portable MSM, with blst's single-point operations.

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tallyhouse_field::{Field, Scalar, ScalarExt};
use tallyhouse_primitives::{I256, IntVector};

use crate::*;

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

fn assert_matches_portable(msms: &[Msm<'_>]) {
    let expected: Vec<_> = msms.iter().map(msm::portable::compute_msm).collect();
    assert_eq!(compute_msms(msms), expected);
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
                assert_eq!(compute_msms(&[msm]), [expected]);
                assert_eq!(msm::portable::compute_msm(&msm), expected);
            }
        }
    }
}

#[test]
fn random_batches_match_the_portable_path() {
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
            assert_matches_portable(&msms);
        }
    }
}

#[test]
fn long_and_skewed_msms_match_the_portable_path() {
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    let points = generate_points(20_000, &mut rng);
    let inputs = [
        IntVector::U16(vec![1234; 20_000]),
        IntVector::I64(vec![i64::MIN; 3000]),
        generate_integers(20_000, 11, &mut rng),
        generate_integers(20_000, 250, &mut rng),
    ];
    assert_matches_portable(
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
        assert_eq!(CombTable::new(&table).compute_multiples(&scalars), expected);
    }
}

#[test]
fn batch_decompression_accepts_exactly_what_blst_accepts() {
    let mut rng = ChaCha8Rng::seed_from_u64(5);
    let mut encodings: Vec<_> = (0..3000).map(|_| CompressedPoint(rng.random())).collect();
    for flags in 0..8 {
        for last_byte in 0..5 {
            let mut bytes = [0; 48];
            (bytes[0], bytes[47]) = (flags << 5, last_byte);
            encodings.push(CompressedPoint(bytes));
        }
    }
    for encoding in &encodings {
        let expected = encoding.decompress().map(|point| vec![point; 2]);
        assert_eq!(decompress_points(&[*encoding; 2]), expected);
    }
    let valid_pairs = encodings
        .iter()
        .filter_map(|encoding| Some((*encoding, encoding.decompress().ok()?)));
    let (valid, expected): (Vec<_>, Vec<_>) = valid_pairs.unzip();
    assert!(valid.len() > 100, "only {} valid encodings", valid.len());
    assert_eq!(decompress_points(&valid), Ok(expected));
}

#[test]
fn cofactor_clearing_maps_the_curve_into_g1() {
    let mut rng = ChaCha8Rng::seed_from_u64(6);
    let decoded = std::iter::repeat_with(|| CompressedPoint(rng.random()).decompress().ok());
    let mut points: Vec<G1Projective> = decoded.flatten().take(10).map(Into::into).collect();
    assert!(!bool::from(G1Affine::from(points[0]).is_torsion_free()));
    points.extend([G1Projective::identity(), G1Projective::generator()]);
    let cleared = clear_cofactors(&points);
    assert!(
        cleared
            .iter()
            .all(|point| bool::from(point.is_torsion_free()))
    );
    let expected = G1Projective::generator() * Scalar::from(0xd201_0000_0001_0001);
    assert_eq!(cleared[10..], [G1Affine::identity(), expected.into()]);
}

/// blst normalizes the first 8 multiples of all bases of a short MSM with one inversion, which a
/// point at infinity among them would corrupt. Order 3 does not decompress, and 11 is the next.
#[test]
fn bases_of_small_order_leave_the_g1_component_of_an_msm_unchanged() {
    let mut order_three = [0; 48];
    order_three[0] = 0x80;
    assert!(decompress_points(&[CompressedPoint(order_three)]).is_err());
    let encoding = hex::FromHex::from_hex(
        "99b3e2c8c6bbf59d3c326b531fc1e639d29200c28624ac60\
         4f251a12908c9b7f735318617f625954cc71cdf03229b1ef",
    );
    let torsion = CompressedPoint(encoding.unwrap()).decompress().unwrap();
    let multiple: G1Projective = std::iter::repeat_n(G1Projective::from(torsion), 11).sum();
    assert_eq!(multiple, G1Projective::identity());

    let mut rng = ChaCha8Rng::seed_from_u64(9);
    for count in [1, 2, 9, 31, 70] {
        let (mut points, scalars) = (
            generate_points(count, &mut rng),
            generate_scalars(count, &mut rng),
        );
        let terms = points.iter().zip(&scalars).skip(1).step_by(2);
        let expected = clear_cofactors(&[terms.map(|(point, value)| point * value).sum()]);
        points.iter_mut().step_by(2).for_each(|x| *x = torsion);
        let msm = Msm::new(&points[..], &scalars[..]);
        for sum in [compute_msms(&[msm])[0], msm::portable::compute_msm(&msm)] {
            assert_eq!(clear_cofactors(&[sum]), expected, "{count} bases");
        }
    }
}

#[test]
fn pairing_products_follow_bilinearity() {
    let mut rng = ChaCha8Rng::seed_from_u64(7);
    for count in [1, 2, 7, 8, 9, 20, 110] {
        let mut pairs = vec![
            (G1Affine::identity(), G2Affine::generator()),
            (G1Affine::generator(), G2Affine::identity()),
        ];
        let mut sum = G1Projective::identity();
        for point in generate_points(count, &mut rng) {
            let factor = Scalar::random(&mut rng);
            pairs.push((point, (G2Projective::generator() * factor).into()));
            sum += point * factor;
        }
        let check_prepared = |pairs: &[(G1Affine, G2Affine)]| {
            let (left, right): (Vec<_>, _) = pairs.iter().copied().unzip();
            PreparedPairings::new(right).is_product_one(&left)
        };
        assert!(check_prepared(&pairs[..2]) && !check_prepared(&pairs));
        assert!(!is_pairing_product_one(pairs.clone()));
        pairs.push(((-sum).into(), G2Affine::generator()));
        assert!(check_prepared(&pairs));
        assert!(is_pairing_product_one(pairs));
    }
}

#[cfg(target_arch = "x86_64")]
#[test]
fn packed_miller_loop_is_the_inverse_of_blst() {
    let Some(ifma) = ifma::Ifma::detect() else {
        return;
    };
    let mut rng = ChaCha8Rng::seed_from_u64(8);
    for count in 1..=18 {
        let left = generate_points(count, &mut rng);
        let right =
            Vec::from_iter((0..count).map(|_| G2Affine::from(G2Projective::random(&mut rng))));
        let product = ifma.compute_miller_loop(&left, &ifma::PreparedGroup::split_points(&right))
            * blst::blst_fp12::miller_loop_n(
                &Vec::from_iter(right.iter().map(|point| *point.as_ref())),
                &Vec::from_iter(left.iter().map(|point| *point.as_ref())),
            );
        assert_eq!(
            product.final_exp(),
            blst::blst_fp12::default(),
            "{count} pairs"
        );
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
                let (bases, expected) = (points[..].into(), compute_msms(&msms));
                assert_eq!(compute_joint_msms(bases, vectors), expected);
                assert_eq!(
                    msm::portable::compute_joint_msms(&points, vectors),
                    expected
                );
            }
        }
    }
}
