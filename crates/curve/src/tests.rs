//! Compares every backend with blst's single-point operations.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyhouse_field::{Field, PrimeField, Scalar};

use crate::*;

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
        for backend in CurveBackend::list_supported() {
            assert_eq!(
                backend.decompress_points(&[*encoding; 2]),
                expected,
                "{backend:?}"
            );
        }
    }
    let valid_pairs = encodings
        .iter()
        .filter_map(|encoding| Some((*encoding, encoding.decompress().ok()?)));
    let (valid, expected): (Vec<_>, Vec<_>) = valid_pairs.unzip();
    assert!(valid.len() > 100, "only {} valid encodings", valid.len());
    for backend in CurveBackend::list_supported() {
        assert_eq!(
            backend.decompress_points(&valid).as_ref(),
            Ok(&expected),
            "{backend:?}"
        );
    }
}

#[test]
fn cofactor_clearing_maps_the_curve_into_g1() {
    let mut rng = ChaCha8Rng::seed_from_u64(6);
    let decoded = std::iter::repeat_with(|| CompressedPoint(rng.random()).decompress().ok());
    let mut points: Vec<G1Projective> = decoded.flatten().take(10).map(Into::into).collect();
    assert!(!bool::from(G1Affine::from(points[0]).is_torsion_free()));
    points.extend([G1Projective::identity(), G1Projective::generator()]);
    for backend in CurveBackend::list_supported() {
        let cleared = backend.clear_cofactors(&points);
        assert!(
            cleared
                .iter()
                .all(|point| bool::from(point.is_torsion_free()))
        );
        let expected = G1Projective::generator() * Scalar::from(0xd201_0000_0001_0001);
        assert_eq!(cleared[10..], [G1Affine::identity(), expected.into()]);
    }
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
        let backends = CurveBackend::list_supported().into_iter();
        let sums = backends.map(|backend| backend.compute_msms(&[msm])[0]);
        for sum in sums.chain([reference::compute_msm(&msm)]) {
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
        let assert_prepared = |pairs: &[(G1Affine, G2Affine)], expected| {
            let (left, right): (Vec<_>, Vec<_>) = pairs.iter().copied().unzip();
            for backend in CurveBackend::list_supported() {
                let prepared = PreparedPairings::with_backend(backend, &right);
                assert_eq!(prepared.is_product_one(&left), expected, "{backend:?}");
            }
        };
        assert_prepared(&pairs[..2], true);
        assert_prepared(&pairs, false);
        assert!(!is_pairing_product_one(pairs.clone()));
        pairs.push(((-sum).into(), G2Affine::generator()));
        assert_prepared(&pairs, true);
        assert!(is_pairing_product_one(pairs));
    }
}

#[test]
fn packed_miller_loop_is_the_inverse_of_blst() {
    let mut rng = ChaCha8Rng::seed_from_u64(8);
    for count in 1..=18 {
        let left = generate_points(count, &mut rng);
        let right =
            Vec::from_iter((0..count).map(|_| G2Affine::from(G2Projective::random(&mut rng))));
        let expected = blst::blst_fp12::miller_loop_n(
            &Vec::from_iter(right.iter().map(|point| *point.as_ref())),
            &Vec::from_iter(left.iter().map(|point| *point.as_ref())),
        );
        for backend in CurveBackend::list_supported() {
            let actual = PreparedPairings::with_backend(backend, &right).compute_miller_loop(&left);
            assert_eq!(
                (actual * expected).final_exp(),
                blst::blst_fp12::default(),
                "{count} pairs on {backend:?}"
            );
        }
    }
}

#[test]
fn extreme_points_decompress_to_themselves() {
    let mut rng = ChaCha8Rng::seed_from_u64(10);
    let mut points = Vec::from_iter((0..200).map(|_| generate_extreme_point(&mut rng)));
    points.retain(|point| point.as_ref().x.l != [0; 6]);
    points.extend(points.clone().into_iter().map(|point| -point));
    let encodings = Vec::from_iter(points.iter().map(|point| CompressedPoint::from(*point)));
    for backend in CurveBackend::list_supported() {
        assert_eq!(
            backend.decompress_points(&encodings).as_ref(),
            Ok(&points),
            "{backend:?}"
        );
    }
}

#[test]
fn one_point_outside_g1_fails_the_subgroup_check() {
    let mut rng = ChaCha8Rng::seed_from_u64(11);
    let mut points = generate_points(18, &mut rng);
    points.extend([G1Affine::identity(), points[0]]);
    let order_three = find_point(Default::default()).unwrap();
    for backend in CurveBackend::list_supported() {
        assert!(backend.are_torsion_free(&[]) && backend.are_torsion_free(&points));
        for index in 0..points.len() {
            let shifted = G1Projective::from(points[index]) + order_three;
            for point in [
                order_three,
                shifted.into(),
                generate_extreme_point(&mut rng),
            ] {
                let mut points = points.clone();
                points[index] = point;
                assert!(!bool::from(point.is_torsion_free()));
                assert!(
                    !backend.are_torsion_free(&points),
                    "index {index} on {backend:?}"
                );
            }
        }
    }
}

#[test]
fn scalars_next_to_the_rounding_limits_are_split_exactly() {
    let mut rng = ChaCha8Rng::seed_from_u64(12);
    let half = Scalar::from_u128(endomorphism::EIGENVALUE / 2);
    let factors = [
        1,
        2,
        3,
        1 << 127,
        (1 << 127) + 1,
        endomorphism::EIGENVALUE - 1,
        u128::MAX,
    ];
    let limits = factors.map(|factor| half * Scalar::from_u128(factor));
    let neighbors = limits
        .iter()
        .flat_map(|x| [x - Scalar::ONE, *x, x + Scalar::ONE, -x]);
    // The second scalar makes each MSM long enough to be split.
    let pairs = Vec::from_iter(neighbors.map(|x| [x, Scalar::random(&mut rng)]));
    let points = generate_points(2, &mut rng);
    let msms = Vec::from_iter(pairs.iter().map(|pair| Msm::new(&points[..], &pair[..])));
    let expected = Vec::from_iter(pairs.iter().map(|[a, b]| points[0] * a + points[1] * b));
    for backend in CurveBackend::list_supported() {
        assert_eq!(backend.compute_msms(&msms), expected, "{backend:?}");
    }
}

/// Returns a point of the curve with the coordinate `x`, if there is one.
fn find_point(x: blst::blst_fp) -> Option<G1Affine> {
    let [mut square, mut cube, mut four, mut sum, mut y] = [x; 5];
    // SAFETY: all pointers come from references, and the integer has six words.
    let is_square = unsafe {
        blst::blst_fp_sqr(&mut square, &x);
        blst::blst_fp_mul(&mut cube, &square, &x);
        blst::blst_fp_from_uint64(&mut four, [4, 0, 0, 0, 0, 0].as_ptr());
        blst::blst_fp_add(&mut sum, &cube, &four);
        blst::blst_fp_sqrt(&mut y, &sum)
    };
    let mut point = G1Affine::default();
    *point.as_mut() = blst::blst_p1_affine { x, y };
    is_square.then_some(point)
}

/// Draws a point outside G1 whose x is likely to have extreme limbs.
pub(crate) fn generate_extreme_point(rng: &mut ChaCha8Rng) -> G1Affine {
    let mut candidates = std::iter::repeat_with(|| packed::tests::generate_element(rng));
    candidates.find_map(find_point).unwrap()
}

fn generate_points(count: usize, rng: &mut ChaCha8Rng) -> Vec<G1Affine> {
    let (start, step) = (G1Projective::random(&mut *rng), G1Projective::random(rng));
    let points = std::iter::successors(Some(start), |point| Some(point.double() + step));
    normalize_points(&points.take(count).collect::<Vec<_>>())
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
