//! Compares the dispatched paths with blst's single-point operations.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyhouse_field::{Field, Scalar};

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
