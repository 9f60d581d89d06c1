//! A setup that keeps its secrets, for the simulator in zero-knowledge tests.

use rand::CryptoRng;
use tallyhouse_curve::{CompressedPoint, G1Projective, Group, compute_msm, decompress_points};
use tallyhouse_field::{Field, Scalar};
use tallyhouse_opening::{HIDING_INDEX, LEVELS, find_top_level, list_step_sums};
use tallyhouse_primitives::Geometry;

use crate::{OpeningProof, OpeningStep, OpeningTerm, ProverKey, reference_string::Secrets};

/// The secrets of a reference string. They open any commitment to any value.
pub struct Trapdoor {
    secrets: Secrets,
    key: ProverKey,
}

impl Trapdoor {
    /// Generates a reference string from `rng`. Panics if `geometry` is not supported.
    pub fn generate(geometry: Geometry, rng: &mut impl CryptoRng) -> Self {
        assert!(geometry.is_supported(), "{geometry:?} is not supported");
        let secrets = Secrets::generate(geometry, rng);
        let key = ProverKey::build_tables(&secrets.derive_reference_string());
        Self {
            secrets,
            key: key.expect("the key fits in memory"),
        }
    }

    pub fn key(&self) -> &ProverKey {
        &self.key
    }

    /// Returns an accepting opening of `terms` to any `value`, distributed as an honest one.
    ///
    /// Panics if a commitment is not a point, or if `point` is too short.
    pub fn simulate_opening(
        &self,
        terms: &[OpeningTerm],
        point: &[Scalar],
        value: Scalar,
        rng: &mut impl CryptoRng,
    ) -> OpeningProof {
        let levels = &LEVELS[..=find_top_level(terms) as usize];
        let mut steps = Vec::new();
        for level in levels {
            let secrets = self.secrets.get_level(*level).iter();
            let parts = secrets
                .map(|_| G1Projective::random(&mut *rng).into())
                .collect();
            steps.push(OpeningStep {
                parts,
                correction: CompressedPoint::IDENTITY,
            });
        }
        let sums = list_step_sums(self.key.verifier_key(), terms, point, value, &steps)
            .expect("point is too short");
        let hiding_inverse = self.secrets.values[HIDING_INDEX]
            .invert()
            .expect("xi is not zero");
        for ((level, step), mut sum) in levels.iter().zip(&mut steps).zip(sums) {
            let secrets = self.secrets.get_level(*level).iter();
            sum.extend(
                secrets
                    .zip(&step.parts)
                    .map(|(secret, part)| (-secret, *part)),
            );
            let (scalars, points): (Vec<_>, Vec<_>) = sum.into_iter().unzip();
            let points = decompress_points(&points).expect("commitments are points");
            step.correction = (compute_msm(&points, &scalars) * hiding_inverse).into();
        }
        OpeningProof { steps }
    }
}
