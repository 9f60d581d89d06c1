//! Commitments, openings and batch verification through the public API.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyhouse_commit::{
    BatchVerifier, CompressedPoint, OpeningProof, OpeningTerm, ProverKey, RowRun, Trapdoor,
    UnblindedCommitment, UnitHint, VerifyError, derive_blinder,
};
use tallyhouse_curve::{G1Projective, Group};
use tallyhouse_field::{Field, Scalar, ScalarExt, build_eq_table, evaluate_multilinear};
use tallyhouse_primitives::{
    Geometry, IntSlice,
    Level::{self, Block, Page, Segment},
    codec,
};

const GEOMETRY: Geometry = Geometry {
    page_bits: 8,
    fanout_bits: 2,
};

fn create_setup() -> (Trapdoor, ChaCha8Rng) {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    (Trapdoor::generate(GEOMETRY, &mut rng), rng)
}

#[derive(Clone)]
struct Claim {
    terms: Vec<OpeningTerm>,
    point: Vec<Scalar>,
    value: Scalar,
    proof: OpeningProof,
}

fn prove_claim(key: &ProverKey, levels: &[Level], rng: &mut ChaCha8Rng) -> Claim {
    let point: Vec<_> = (0..GEOMETRY.row_bits(Segment))
        .map(|_| Scalar::random(&mut *rng))
        .collect();
    let (page_bits, page_size) = (
        GEOMETRY.row_bits(Page) as usize,
        GEOMETRY.row_capacity(Page),
    );
    let mut folded_page = vec![Scalar::ZERO; page_size];
    let (mut terms, mut hints) = (Vec::new(), Vec::new());
    for &level in levels {
        let row_count = GEOMETRY.row_capacity(level) - rng.random_range(0..100);
        let values: Vec<i32> = (0..row_count)
            .map(|_| rng.random_range(-2000..2000))
            .collect();
        let (commitment, mut hint) =
            key.commit_unit(level, IntSlice::I32(&values), Scalar::random(&mut *rng));
        if level == Block && terms.len() % 2 == 1 {
            let pages = Vec::from_iter(values.chunks(page_size).map(|page| {
                let blinder = derive_blinder(&[1; 32], &page);
                (key.commit_page(IntSlice::I32(page), blinder), blinder)
            }));
            hint = UnitHint::for_blinded_pages(hint.blinder(), &pages).unwrap();
        }
        let coefficient = Scalar::random(&mut *rng);
        let weights = build_eq_table(&point[page_bits..GEOMETRY.row_bits(level) as usize]);
        for (row, value) in values.iter().enumerate() {
            folded_page[row % page_size] +=
                Scalar::from_i64((*value).into()) * weights[row / page_size] * coefficient;
        }
        terms.push(OpeningTerm {
            coefficient,
            level,
            commitment,
        });
        hints.push((coefficient, hint));
    }
    let hints: Vec<(Scalar, &UnitHint)> = hints
        .iter()
        .map(|(coefficient, hint)| (*coefficient, hint))
        .collect();
    let proof = key.open(&hints, &folded_page, &point, rng);
    let value = evaluate_multilinear(&folded_page, &point[..page_bits]);
    Claim {
        terms,
        point,
        value,
        proof,
    }
}

fn verify_claims(key: &ProverKey, claims: &[Claim]) -> Result<(), VerifyError> {
    let mut batch = BatchVerifier::new(key.verifier_key());
    for claim in claims {
        let mut single = BatchVerifier::new(key.verifier_key());
        single.add_opening(&claim.terms, &claim.point, claim.value, &claim.proof)?;
        batch.merge(single);
    }
    batch.verify()
}

fn shift_point(point: &mut CompressedPoint, shift: G1Projective) {
    *point = (shift + point.decompress().unwrap()).into();
}

#[test]
fn honest_openings_of_mixed_levels_verify() {
    let (setup, mut rng) = create_setup();
    let cases: [&[Level]; 6] = [
        &[],
        &[Page],
        &[Block],
        &[Segment],
        &[Page, Segment],
        &[Segment, Block, Page, Block, Segment],
    ];
    let claims = cases.map(|levels| prove_claim(setup.key(), levels, &mut rng));
    assert_eq!(
        claims.each_ref().map(|claim| claim.proof.steps.len()),
        [1, 1, 2, 3, 3, 3]
    );
    assert_eq!(verify_claims(setup.key(), &claims), Ok(()));
    assert_eq!(verify_claims(setup.key(), &[]), Ok(()));
}

#[test]
fn every_modified_input_is_rejected() {
    let (setup, mut rng) = create_setup();
    let claim = prove_claim(setup.key(), &[Page, Block, Segment], &mut rng);
    let assert_rejected = |modify: &dyn Fn(&mut Claim)| {
        let mut modified = claim.clone();
        modify(&mut modified);
        let result = verify_claims(setup.key(), &[claim.clone(), modified]);
        assert_eq!(result, Err(VerifyError::FalseEquation));
    };
    let shift = G1Projective::generator();
    assert_rejected(&|claim| claim.value += Scalar::ONE);
    assert_rejected(&|claim| claim.terms[0].level = Block);
    for index in 0..claim.point.len() {
        assert_rejected(&|claim| claim.point[index] += Scalar::ONE);
    }
    for index in 0..3 {
        assert_rejected(&|claim| claim.terms[index].coefficient += Scalar::ONE);
        assert_rejected(&|claim| shift_point(&mut claim.terms[index].commitment, shift));
        assert_rejected(&|claim| shift_point(&mut claim.proof.steps[index].correction, shift));
        for part in 0..claim.proof.steps[index].parts.len() {
            assert_rejected(&|claim| shift_point(&mut claim.proof.steps[index].parts[part], shift));
        }
    }
    // Errors that cancel between two equations.
    assert_rejected(&|claim| {
        shift_point(&mut claim.proof.steps[0].correction, shift);
        shift_point(&mut claim.proof.steps[1].correction, -shift);
    });
}

#[test]
fn malformed_proofs_are_errors() {
    let (setup, mut rng) = create_setup();
    let claim = prove_claim(setup.key(), &[Block], &mut rng);
    let get_error = |modify: fn(&mut Claim)| {
        let mut modified = claim.clone();
        modify(&mut modified);
        verify_claims(setup.key(), &[modified]).unwrap_err()
    };
    assert_eq!(
        get_error(|claim| claim.proof.steps.clear()),
        VerifyError::WrongStepCount {
            expected: 2,
            actual: 0
        }
    );
    assert_eq!(
        get_error(|claim| claim.point.truncate(9)),
        VerifyError::PointTooShort {
            expected: 10,
            actual: 9
        }
    );
    assert_eq!(
        get_error(|claim| claim.proof.steps[1].parts.truncate(3)),
        VerifyError::WrongPartCount {
            level: Block,
            expected: 4,
            actual: 3
        }
    );
    let error = get_error(|claim| claim.terms[0].commitment = CompressedPoint([0xff; 48]));
    assert!(matches!(error, VerifyError::InvalidPoint(_)), "{error}");
}

#[test]
fn torsion_components_do_not_change_the_verdict() {
    let (setup, mut rng) = create_setup();
    let curve_point = std::iter::repeat_with(|| CompressedPoint(rng.random()).decompress().ok())
        .flatten()
        .next()
        .unwrap();
    // Multiplying by the group order r leaves only the torsion component.
    let order_bits = Scalar::char()
        .into_iter()
        .rev()
        .flat_map(|byte| (0..8).rev().map(move |bit| byte >> bit & 1));
    let torsion = order_bits.fold(G1Projective::identity(), |sum, bit| {
        if bit == 1 {
            sum.double() + curve_point
        } else {
            sum.double()
        }
    });
    assert!(!bool::from(torsion.is_identity()));
    let mut claim = prove_claim(setup.key(), &[Block], &mut rng);
    shift_point(&mut claim.terms[0].commitment, torsion);
    shift_point(&mut claim.proof.steps[0].parts[0], torsion);
    assert_eq!(verify_claims(setup.key(), &[claim.clone()]), Ok(()));
    claim.value += Scalar::ONE;
    assert_eq!(
        verify_claims(setup.key(), &[claim]),
        Err(VerifyError::FalseEquation)
    );
}

#[test]
fn simulator_opens_to_any_value() {
    let (setup, mut rng) = create_setup();
    let mut claim = prove_claim(setup.key(), &[Segment, Page], &mut rng);
    claim.value = Scalar::from(7);
    claim.proof = setup.simulate_opening(&claim.terms, &claim.point, claim.value, &mut rng);
    assert_eq!(verify_claims(setup.key(), &[claim]), Ok(()));
}

#[test]
fn repeated_openings_of_zeros_share_no_point() {
    let (setup, mut rng) = create_setup();
    let (_, hint) = setup
        .key()
        .commit_unit(Segment, IntSlice::U8(&[]), Scalar::ONE);
    let mut points = vec![CompressedPoint::IDENTITY];
    for _ in 0..2 {
        let proof = setup
            .key()
            .open(&[(Scalar::ONE, &hint)], &[], &[Scalar::ONE; 12], &mut rng);
        points.extend(
            proof
                .steps
                .into_iter()
                .flat_map(|step| step.parts.into_iter().chain([step.correction])),
        );
    }
    points.sort();
    points.dedup();
    assert_eq!(points.len(), 1 + 2 * (9 + 5 + 5));
}

#[test]
fn equality_checks_values_and_blinder() {
    let (setup, mut rng) = create_setup();
    let values: Vec<_> = (0..65).map(|_| Scalar::random(&mut rng)).collect();
    let two = Scalar::from(2);
    let doubled: Vec<_> = values[..64].iter().map(|value| value * two).collect();
    let commitment = setup.key().commit_page(&values[..64], Scalar::ONE);
    let verify_equality = |values: &[Scalar], blinder| {
        let mut batch = BatchVerifier::new(setup.key().verifier_key());
        batch.add_equality(&[(two, commitment)], values, blinder)?;
        batch.verify()
    };
    assert_eq!(verify_equality(&doubled, two), Ok(()));
    assert_eq!(
        verify_equality(&doubled, Scalar::ONE),
        Err(VerifyError::FalseEquation)
    );
    assert_eq!(
        verify_equality(&doubled[..63], two),
        Err(VerifyError::FalseEquation)
    );
    assert_eq!(
        verify_equality(&values, two),
        Err(VerifyError::TooManyValues { actual: 65 })
    );
}

#[test]
fn runs_add_up_to_their_unit() {
    let (setup, mut rng) = create_setup();
    let key = setup.key();
    for level in [Page, Block, Segment] {
        let values: Vec<i64> = (0..GEOMETRY.row_capacity(level))
            .map(|_| rng.random())
            .collect();
        let values = IntSlice::I64(&values);
        let runs = [0..1, 1..1, 1..77, 77..values.len()].map(|rows| RowRun {
            level,
            offset: rows.start,
            values: values.slice(rows),
        });
        let sum: UnblindedCommitment = key.commit_runs(&runs).into_iter().sum();
        assert_eq!(codec::decode(&codec::encode(&sum)), Ok(sum));
        let blinder = derive_blinder(&[1; 32], &level);
        assert_ne!(blinder, derive_blinder(&[2; 32], &level));
        assert_ne!(blinder, derive_blinder(&[1; 32], &(level, 1)));
        assert_eq!(
            key.blind_commitments(&[(sum, blinder)]),
            [key.commit_unit(level, values, blinder).0]
        );
    }
}
