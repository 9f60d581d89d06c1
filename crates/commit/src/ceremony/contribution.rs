//! One participant's update of the secrets, with a Schnorr proof of knowledge of each factor.

use rand::CryptoRng;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tallyhouse_curve::{CompressedPoint, CurveAffine, G1Affine, decompress_points};
use tallyhouse_field::Scalar;
use tallyhouse_primitives::Digest;

use super::{CeremonyError, MAX_NAME_LENGTH, Receipt, check_count, check_limit};
use crate::{reference_string::Secrets, units::hash_to_scalar};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Contribution {
    pub name: String,
    /// Each secret after this contribution, times the generator of G1.
    pub g1_secrets: Vec<CompressedPoint>,
    /// Each nonce times the secret's previous point.
    pub nonce_points: Vec<CompressedPoint>,
    pub responses: Vec<Scalar>,
}

impl Contribution {
    /// Multiplies the `previous` points by `factors`. `transcript` covers all earlier contributions.
    pub fn create(
        name: &str,
        transcript: Digest,
        previous: &[G1Affine],
        factors: &Secrets,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let nonces = Secrets::generate(factors.geometry, rng);
        let mut contribution = Self {
            name: name.to_owned(),
            g1_secrets: scale_points(previous, &factors.values),
            nonce_points: scale_points(previous, &nonces.values),
            responses: Vec::new(),
        };
        let challenge = contribution.derive_challenge(transcript);
        let pairs = nonces.values.iter().zip(factors.values.iter());
        contribution.responses = pairs
            .map(|(nonce, factor)| nonce + challenge * factor)
            .collect();
        contribution
    }

    /// Returns the updated points if the contributor knows their logarithms to the `previous` ones.
    pub fn verify_proofs(
        &self,
        contribution_index: usize,
        transcript: Digest,
        previous: &[G1Affine],
    ) -> Result<Vec<G1Affine>, CeremonyError> {
        check_limit("bytes of a name", self.name.len(), MAX_NAME_LENGTH)?;
        check_count("responses", self.responses.len(), previous.len())?;
        let updated = decode_points("G1 secrets", &self.g1_secrets, previous.len())?;
        let nonce_points = decode_points("nonce points", &self.nonce_points, previous.len())?;
        let challenge = self.derive_challenge(transcript);
        let is_valid = (0..previous.len()).all(|index| {
            previous[index] * self.responses[index]
                == updated[index] * challenge + nonce_points[index]
        });
        is_valid
            .then_some(updated)
            .ok_or(CeremonyError::InvalidProof { contribution_index })
    }

    pub fn compute_receipt(&self, transcript: Digest) -> Receipt {
        Receipt {
            name: self.name.clone(),
            digest: Digest::hash_value("tallyhouse/ceremony-transcript/v1", &(transcript, self)),
        }
    }

    fn derive_challenge(&self, transcript: Digest) -> Scalar {
        let namespace = "tallyhouse/ceremony-challenge/v1";
        hash_to_scalar(
            &transcript.0,
            &(namespace, &self.name, &self.g1_secrets, &self.nonce_points),
        )
    }
}

/// Returns `factors[i] * points[i]`, by blst's constant-time multiplication.
pub(super) fn scale_points(points: &[G1Affine], factors: &[Scalar]) -> Vec<CompressedPoint> {
    points
        .par_iter()
        .zip(factors)
        .map(|(point, factor)| (point * factor).into())
        .collect()
}

/// Decodes exactly `expected_count` points of G1, none of them the identity.
pub(super) fn decode_points(
    items: &'static str,
    points: &[CompressedPoint],
    expected_count: usize,
) -> Result<Vec<G1Affine>, CeremonyError> {
    check_count(items, points.len(), expected_count)?;
    let is_valid = |point: &G1Affine| bool::from(point.is_torsion_free() & !point.is_identity());
    let decoded = decompress_points(points)
        .ok()
        .filter(|points| points.par_iter().all(is_valid));
    decoded.ok_or(CeremonyError::InvalidPoint { items })
}
