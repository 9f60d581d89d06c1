//! Key files and the ceremony through the public API.

use std::fs;

use tallyhouse_commit::{
    BatchVerifier, KeyError, OpeningTerm, ProverKey, VerifierKey,
    ceremony::{
        CeremonyError, add_contribution, finalize_ceremony, initialize_ceremony, verify_ceremony,
    },
};
use tallyhouse_field::{Field, Scalar};
use tallyhouse_fuzz::{fuzz_decoder, fuzz_type};
use tallyhouse_primitives::{Geometry, IntSlice, Level, codec};

const GEOMETRY: Geometry = Geometry::SMALLEST;

/// Opens row 0 of a segment.
fn assert_key_opens(key: &ProverKey) {
    let (commitment, hint) = key.commit_unit(Level::Segment, IntSlice::U8(&[7; 1000]), Scalar::ONE);
    let (point, value) = ([Scalar::ZERO; 10], Scalar::from(7));
    let proof = key.open(
        &[(Scalar::ONE, &hint)],
        &[value; 256],
        &point,
        &mut rand::rng(),
    );
    let term = OpeningTerm {
        coefficient: Scalar::ONE,
        level: Level::Segment,
        commitment,
    };
    let mut batch = BatchVerifier::new(key.verifier_key());
    batch.add_opening(&[term], &point, value, &proof).unwrap();
    assert_eq!(batch.verify(), Ok(()));
}

#[test]
fn only_the_pinned_prover_key_loads() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("prover.key");
    let key = ProverKey::generate(GEOMETRY).unwrap();
    let load_key = || ProverKey::load(&path, key.verifier_key());
    assert!(matches!(load_key(), Err(KeyError::Io { .. })));
    key.save(&path).unwrap();
    let loaded = load_key().unwrap();
    let bytes = fs::read(&path).unwrap();
    ProverKey::generate(GEOMETRY).unwrap().save(&path).unwrap();
    assert!(matches!(load_key(), Err(KeyError::WrongDigest { .. })));
    assert_key_opens(&loaded);
    fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
    assert!(matches!(load_key(), Err(KeyError::WrongLength { .. })));
    fs::write(&path, []).unwrap();
    assert!(matches!(load_key(), Err(KeyError::UnknownFormat { .. })));
    let unsupported = Geometry {
        page_bits: 64,
        ..GEOMETRY
    };
    assert!(matches!(
        ProverKey::generate(unsupported),
        Err(KeyError::UnsupportedGeometry(_))
    ));
}

#[test]
fn verifier_key_decodes_only_valid_encodings() {
    let key = ProverKey::generate(GEOMETRY)
        .unwrap()
        .verifier_key()
        .clone();
    let json = serde_json::to_string(&key).unwrap();
    assert_eq!(serde_json::from_str::<VerifierKey>(&json).unwrap(), key);
    let bytes = codec::encode(&key);
    assert_eq!(codec::decode(&bytes), Ok(key));
    // The version, the two geometry fields and the last G2 point.
    for index in [2, 3, 4, bytes.len() - 1] {
        let mut modified = bytes.clone();
        modified[index] ^= 2;
        assert!(
            codec::decode::<VerifierKey>(&modified).is_err(),
            "byte {index}"
        );
    }
    // Another geometry with the same number of secrets.
    let mut modified = bytes;
    (modified[3], modified[4]) = (GEOMETRY.page_bits + 2, 0);
    assert!(codec::decode::<VerifierKey>(&modified).is_err());
}

#[test]
fn ceremony_yields_reproducible_working_keys() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("ceremony");
    initialize_ceremony(GEOMETRY, &path).unwrap();
    assert!(matches!(
        finalize_ceremony(&path),
        Err(CeremonyError::NoContribution)
    ));
    let result = add_contribution(&path, &"x".repeat(257), &path);
    assert!(matches!(result, Err(CeremonyError::LimitExceeded { .. })));
    let receipts = ["first", "second"].map(|name| add_contribution(&path, name, &path).unwrap());
    assert_eq!(verify_ceremony(&path).unwrap().receipts, receipts);
    let (key, _) = finalize_ceremony(&path).unwrap();
    assert_eq!(
        finalize_ceremony(&path).unwrap().0.verifier_key(),
        key.verifier_key()
    );
    assert_key_opens(&key);
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..bytes.len() / 2]).unwrap();
    assert!(matches!(
        verify_ceremony(&path),
        Err(CeremonyError::Malformed(_))
    ));
}

#[test]
fn malformed_files_are_decoded_in_bounded_memory() {
    let directory = tempfile::tempdir().unwrap();
    let (path, key) = (
        directory.path().join("file"),
        ProverKey::generate(GEOMETRY).unwrap(),
    );
    fuzz_type(std::slice::from_ref(key.verifier_key()));
    key.save(&path).unwrap();
    fuzz_decoder(&fs::read(&path).unwrap(), |bytes| {
        fs::write(&path, bytes).unwrap();
        _ = ProverKey::load(&path, key.verifier_key());
    });
    fs::remove_file(&path).unwrap();
    initialize_ceremony(GEOMETRY, &path).unwrap();
    add_contribution(&path, "first", &path).unwrap();
    fuzz_decoder(&fs::read(&path).unwrap(), |bytes| {
        fs::write(&path, bytes).unwrap();
        _ = verify_ceremony(&path);
    });
}
