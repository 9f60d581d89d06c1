//! The ceremony's reference string in the monomial basis, where an update is a multiplication.

use std::ops::Range;

use rand::{CryptoRng, RngExt};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;
use tallyhouse_curve::{
    CompressedPoint, CurveAffine, G1Affine, G1Projective, G2Affine, compute_msm,
    is_pairing_product_one, normalize_points,
};
use tallyhouse_field::{Field, PrimeField, Scalar};
use tallyhouse_opening::{count_secrets, get_secret_range};
use tallyhouse_primitives::{Digest, Geometry, Level};

use super::{
    CeremonyError, MAX_CONTRIBUTION_COUNT, Receipt, Summary, check_count, check_limit,
    contribution::{Contribution, decode_points, scale_points},
};
use crate::{
    KeyError,
    reference_string::{ReferenceString, Secrets, get_basis_range},
};

/// The unverified contents of a ceremony file.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct CeremonyFile {
    geometry: Geometry,
    contributions: Vec<Contribution>,
    g2_secrets: Vec<ByteArray<96>>,
    /// The three bases, with the monomial `prod tau_j^(bit j of i)` in place of `eq(tau, i)`.
    monomials: Vec<CompressedPoint>,
}

/// The verified contents of a ceremony file.
pub(super) struct CeremonyState {
    pub summary: Summary,
    transcript: Digest,
    contributions: Vec<Contribution>,
    g1_secrets: Vec<G1Affine>,
    g2_secrets: Vec<G2Affine>,
    monomials: Vec<G1Affine>,
}

impl CeremonyFile {
    pub fn new(geometry: Geometry) -> Result<Self, CeremonyError> {
        KeyError::check_geometry(geometry)?;
        Ok(Self {
            geometry,
            contributions: Vec::new(),
            g2_secrets: vec![G2Affine::generator().to_compressed().into(); count_secrets(geometry)],
            monomials: vec![
                G1Affine::generator().into();
                get_basis_range(geometry, Level::Segment).end
            ],
        })
    }

    pub fn verify_state(self) -> Result<CeremonyState, CeremonyError> {
        let geometry = self.geometry;
        KeyError::check_geometry(geometry)?;
        check_limit(
            "contributions",
            self.contributions.len(),
            MAX_CONTRIBUTION_COUNT,
        )?;
        check_count("G2 secrets", self.g2_secrets.len(), count_secrets(geometry))?;
        let mut transcript = Digest::hash_value("tallyhouse/ceremony-start/v1", &geometry);
        let mut g1_secrets = vec![G1Affine::generator(); count_secrets(geometry)];
        let mut receipts = Vec::new();
        for (index, contribution) in self.contributions.iter().enumerate() {
            g1_secrets = contribution.verify_proofs(index, transcript, &g1_secrets)?;
            let receipt = contribution.compute_receipt(transcript);
            transcript = receipt.digest;
            receipts.push(receipt);
        }
        let decode_g2 = |bytes: &ByteArray<96>| {
            Option::from(G2Affine::from_compressed(bytes)).ok_or(CeremonyError::InvalidPoint {
                items: "G2 secrets",
            })
        };
        let point_count = get_basis_range(geometry, Level::Segment).end;
        let state = CeremonyState {
            summary: Summary { geometry, receipts },
            transcript,
            contributions: self.contributions,
            g1_secrets,
            g2_secrets: self
                .g2_secrets
                .iter()
                .map(decode_g2)
                .collect::<Result<_, _>>()?,
            monomials: decode_points("monomials", &self.monomials, point_count)?,
        };
        state.check_structure()?;
        Ok(state)
    }
}

impl CeremonyState {
    pub fn add_contribution(
        mut self,
        name: &str,
        rng: &mut impl CryptoRng,
    ) -> Result<(CeremonyFile, Receipt), CeremonyError> {
        check_limit(
            "contributions",
            self.contributions.len() + 1,
            MAX_CONTRIBUTION_COUNT,
        )?;
        let factors = Secrets::generate(self.summary.geometry, rng);
        let contribution =
            Contribution::create(name, self.transcript, &self.g1_secrets, &factors, rng);
        let receipt = contribution.compute_receipt(self.transcript);
        self.contributions.push(contribution);
        let g2_pairs = self.g2_secrets.iter().zip(factors.values.iter());
        let file = CeremonyFile {
            geometry: factors.geometry,
            contributions: self.contributions,
            g2_secrets: g2_pairs
                .map(|(point, factor)| (point * factor).to_compressed().into())
                .collect(),
            monomials: scale_points(
                &self.monomials,
                &factors.expand_bases(|tau| [Scalar::ONE, tau]),
            ),
        };
        Ok((file, receipt))
    }

    /// Replaces each factor `1` or `tau_j` of the monomials by `1 - tau_j` or `tau_j`.
    pub fn convert_to_lagrange(&self) -> ReferenceString {
        let geometry = self.summary.geometry;
        let convert_page = |monomials: &[G1Affine]| {
            let mut points: Vec<_> = monomials.iter().map(G1Projective::from).collect();
            for variable in 0..geometry.page_bits {
                for chunk in points.chunks_mut(2 << variable) {
                    let (low, high) = chunk.split_at_mut(1 << variable);
                    low.iter_mut()
                        .zip(high)
                        .for_each(|(low, high)| *low -= *high);
                }
            }
            normalize_points(&points)
        };
        let pages = self
            .monomials
            .par_chunks(geometry.row_capacity(Level::Page));
        ReferenceString {
            geometry,
            g1_secrets: self.g1_secrets.clone(),
            g2_secrets: self.g2_secrets.clone(),
            bases: pages.flat_map_iter(convert_page).collect(),
        }
    }

    /// Checks that the first monomial is the generator, and that each later one is an earlier one
    /// times a secret. By induction, that determines them all.
    fn check_structure(&self) -> Result<(), CeremonyError> {
        let relations = list_relations(self.summary.geometry).into_par_iter();
        let failure = relations
            .enumerate()
            .position_first(|(index, (sources, product_start))| {
                let products = &self.monomials[product_start..][..sources.len()];
                !self.is_multiple(index, &self.monomials[sources], products)
            });
        match failure.or((self.monomials[0] != G1Affine::generator()).then_some(0)) {
            Some(secret_index) => Err(CeremonyError::WrongStructure { secret_index }),
            None => Ok(()),
        }
    }

    /// Tests, by a random combination, that the G2 point of a secret multiplies the generator to
    /// the secret's G1 point and `sources` to `products`.
    fn is_multiple(
        &self,
        secret_index: usize,
        sources: &[G1Affine],
        products: &[G1Affine],
    ) -> bool {
        let mut rng = rand::rng();
        let weights: Vec<_> = sources
            .iter()
            .map(|_| Scalar::from_u128(rng.random()))
            .collect();
        let source = compute_msm(sources, &weights) + G1Affine::generator();
        let product = compute_msm(products, &weights) + self.g1_secrets[secret_index];
        is_pairing_product_one([
            (source.into(), self.g2_secrets[secret_index]),
            ((-product).into(), G2Affine::generator()),
        ])
    }
}

/// Lists, per secret, the monomials that it multiplies and the index of the first product.
fn list_relations(geometry: Geometry) -> Vec<(Range<usize>, usize)> {
    let mut relations = vec![(0..0, 0)];
    relations.extend((0..geometry.page_bits).map(|variable| (0..1 << variable, 1 << variable)));
    for (lower, level) in [(Level::Page, Level::Block), (Level::Block, Level::Segment)] {
        let sources = get_basis_range(geometry, lower);
        let starts = get_basis_range(geometry, level).step_by(sources.len());
        relations.extend(starts.map(|start| (sources.clone(), start)));
        debug_assert_eq!(relations.len(), get_secret_range(geometry, level).end);
    }
    relations
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use tallyhouse_curve::{G2Projective, Group};

    use super::*;
    use crate::ceremony::MAX_NAME_LENGTH;

    const GEOMETRY: Geometry = Geometry::SMALLEST;

    fn run_ceremony(seeds: &[u64]) -> CeremonyFile {
        seeds
            .iter()
            .fold(CeremonyFile::new(GEOMETRY).unwrap(), |file, seed| {
                let mut rng = ChaCha8Rng::seed_from_u64(*seed);
                file.verify_state()
                    .unwrap()
                    .add_contribution("name", &mut rng)
                    .unwrap()
                    .0
            })
    }

    #[test]
    fn result_is_the_reference_string_of_the_products() {
        let [mut secrets, factors] =
            [1, 2].map(|seed| Secrets::generate(GEOMETRY, &mut ChaCha8Rng::seed_from_u64(seed)));
        secrets
            .values
            .iter_mut()
            .zip(factors.values.iter())
            .for_each(|(secret, factor)| *secret *= factor);
        let expected = secrets.derive_reference_string();
        let actual = run_ceremony(&[1, 2])
            .verify_state()
            .unwrap()
            .convert_to_lagrange();
        assert_eq!(actual.g1_secrets, expected.g1_secrets);
        assert_eq!(actual.g2_secrets, expected.g2_secrets);
        assert_eq!(actual.bases, expected.bases);
    }

    #[test]
    fn modified_files_are_rejected() {
        let (file, other) = (run_ceremony(&[1, 2]), run_ceremony(&[3]));
        let assert_rejected = |expected: &str, modify: &dyn Fn(&mut CeremonyFile)| {
            let mut modified = file.clone();
            modify(&mut modified);
            let error = modified.verify_state().err().expect(expected).to_string();
            assert!(error.contains(expected), "{error:?} lacks {expected:?}");
        };
        let mut rng = ChaCha8Rng::seed_from_u64(4);
        let mut encodings = std::iter::repeat_with(|| CompressedPoint(rng.random()));
        let outside_g1 = encodings.find(|point| point.decompress().is_ok()).unwrap();
        for index in [1, 255, 256, 767, 768, 1791] {
            assert_rejected("inconsistent", &|file| {
                file.monomials[index] = other.monomials[index]
            });
        }
        assert_rejected("inconsistent", &|file| {
            let points = decode_points("", &file.monomials, 1792).unwrap();
            file.monomials = scale_points(&points, &[Scalar::from(2); 1792]);
        });
        assert_rejected("secret 0", &|file| file.g2_secrets[0] = other.g2_secrets[0]);
        assert_rejected("secret 3", &|file| {
            file.g2_secrets[3] = G2Projective::identity().to_compressed().into()
        });
        assert_rejected("inconsistent", &|file| file.contributions.truncate(1));
        assert_rejected("monomials include", &|file| file.monomials[9] = outside_g1);
        assert_rejected("G1 secrets include", &|file| {
            file.contributions[1].g1_secrets[0] = CompressedPoint::IDENTITY
        });
        assert_rejected("1791 monomials", &|file| file.monomials.truncate(1791));
        assert_rejected("G2 secrets, expected", &|file| _ = file.g2_secrets.pop());
        assert_rejected("responses, expected", &|file| {
            file.contributions[0].responses.clear()
        });
        assert_rejected("bytes of a name", &|file| {
            file.contributions[0].name = "x".repeat(MAX_NAME_LENGTH + 1)
        });
        assert_rejected("contributions exceed", &|file| {
            file.contributions = vec![other.contributions[0].clone(); MAX_CONTRIBUTION_COUNT + 1]
        });
        assert_rejected("not supported", &|file| file.geometry.page_bits = 200);
        assert_rejected("contribution 0", &|file| {
            file.contributions[0].name.push('x')
        });
        assert_rejected("contribution 1", &|file| {
            file.contributions[1].responses[5] += Scalar::ONE
        });
        // A last participant who discards the earlier secrets for ones that it knows.
        assert_rejected("contribution 2", &|file| {
            file.contributions.extend(other.contributions.clone());
            (file.g2_secrets, file.monomials) = (other.g2_secrets.clone(), other.monomials.clone());
        });
    }

    #[test]
    fn a_receipt_covers_its_contribution_and_the_earlier_ones() {
        let contributions = run_ceremony(&[1, 2]).contributions;
        let compute_digest = |index: usize, transcript| {
            let receipt = contributions[index].compute_receipt(Digest([transcript; 32]));
            receipt.digest
        };
        assert_ne!(compute_digest(0, 0), compute_digest(1, 0));
        assert_ne!(compute_digest(0, 0), compute_digest(0, 1));
    }

    #[test]
    fn a_ceremony_is_limited_in_geometry_and_length() {
        let mut geometry = GEOMETRY;
        geometry.page_bits = 1;
        assert!(CeremonyFile::new(geometry).is_err());
        let mut state = run_ceremony(&[1]).verify_state().unwrap();
        state.contributions = vec![state.contributions[0].clone(); MAX_CONTRIBUTION_COUNT];
        let outcome = state.add_contribution("name", &mut ChaCha8Rng::seed_from_u64(2));
        assert!(matches!(outcome, Err(CeremonyError::LimitExceeded { .. })));
    }
}
