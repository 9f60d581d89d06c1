//! The verifier of openings, which defers all curve arithmetic to one multi-pairing.

use std::collections::HashMap;

use tallyhouse_curve::{
    CompressedPoint, CurveAffine, G1Affine, HintedGroup, InvalidPoint, Msm, POINTS_PER_HINT,
    RootHint, build_split_scalar, clear_cofactors, compute_msms, recover_points,
};
use tallyhouse_field::{Field, Scalar};
use tallyhouse_primitives::{CheckedSlice, InvariantError, Level};

use crate::{
    Commitment, HIDING_INDEX, LEVELS, MAX_PUBLIC_VALUE_COUNT, OpeningProof, OpeningStep,
    VerifierKey, build_fold_weights, count_secrets, get_secret_range,
};

/// Why a [`BatchVerifier`] rejects.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    #[error("the opening has {actual} steps, expected {expected}")]
    WrongStepCount { expected: usize, actual: usize },
    #[error("the {level:?} step of the opening has {actual} parts, expected {expected}")]
    WrongPartCount {
        level: Level,
        expected: usize,
        actual: usize,
    },
    #[error("the evaluation point has {actual} coordinates, expected at least {expected}")]
    PointTooShort { expected: usize, actual: usize },
    #[error("{actual} public values exceed the limit of {MAX_PUBLIC_VALUE_COUNT}")]
    TooManyValues { actual: usize },
    #[error("there are {actual} root hints, expected {expected}")]
    WrongHintCount { expected: usize, actual: usize },
    #[error(transparent)]
    InvalidPoint(#[from] InvalidPoint),
    #[error(transparent)]
    Invariant(#[from] InvariantError),
    #[error("at least one opening or commitment equation is false")]
    FalseEquation,
}

/// One summand of an opened linear combination.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct OpeningTerm {
    pub coefficient: Scalar,
    pub level: Level,
    pub commitment: Commitment,
}

/// `e(sum of terms, g2)` equals the right side of `step`, or one without a step.
#[derive(Debug, Clone)]
struct Equation {
    terms: Vec<(Scalar, CompressedPoint)>,
    step: Option<(Level, OpeningStep)>,
}

/// Collects the curve equations of any number of proofs. Never panics.
///
/// # Soundness
///
/// Nothing is established until [`Self::verify`] succeeds. A commitment stands for the G1
/// component of the point that it encodes, so different encodings can commit to the same values.
#[derive(Debug, Clone)]
#[must_use = "no equation is checked before `verify`"]
pub struct BatchVerifier {
    key: VerifierKey,
    equations: Vec<Equation>,
    hinted_groups: Vec<HintedGroup>,
}

impl BatchVerifier {
    pub fn new(key: &VerifierKey) -> Self {
        Self {
            key: key.clone(),
            equations: Vec::new(),
            hinted_groups: Vec::new(),
        }
    }

    pub fn key(&self) -> &VerifierKey {
        &self.key
    }

    pub fn is_empty(&self) -> bool {
        self.equations.is_empty()
    }

    /// The time of [`Self::verify`] is about linear in this number.
    pub fn count_terms(&self) -> usize {
        self.equations.iter().map(|x| x.terms.len()).sum()
    }

    /// Takes over the equations of `other`, to be checked under the key of `self`.
    pub fn merge(&mut self, other: Self) {
        self.equations.extend(other.equations);
        self.hinted_groups.extend(other.hinted_groups);
    }

    /// Returns the hints with which a verifier of the same equations needs almost no square roots.
    pub fn compute_hints(&self) -> Result<Vec<RootHint>, VerifyError> {
        let points = (self.key.point_cache).decompress_points(&self.list_finite_points())?;
        Ok(points.as_chunks().0.iter().map(RootHint::new).collect())
    }

    /// Takes no hints, or those for the current equations. A wrong one only costs time.
    pub fn add_hints(&mut self, hints: &[RootHint]) -> Result<(), VerifyError> {
        if hints.is_empty() {
            return Ok(());
        }
        let points = self.list_finite_points();
        let (expected, actual) = (points.len() / POINTS_PER_HINT, hints.len());
        if actual != expected {
            return Err(VerifyError::WrongHintCount { expected, actual });
        }
        let groups = points.as_chunks().0.iter().copied();
        self.hinted_groups.extend(groups.zip(hints.iter().copied()));
        Ok(())
    }

    fn list_finite_points(&self) -> Vec<CompressedPoint> {
        let mut set = PointSet::default();
        for Equation { terms, step } in &self.equations {
            let step_points = step
                .iter()
                .flat_map(|(_, x)| x.parts.iter().chain([&x.correction]));
            (terms.iter().map(|(_, point)| point).chain(step_points))
                .for_each(|x| _ = set.intern(x));
        }
        set.points
            .retain(|point| *point != CompressedPoint::IDENTITY);
        set.points
    }

    fn decompress_points(&self, set: &PointSet) -> Result<Vec<G1Affine>, InvalidPoint> {
        let mut points = vec![None; set.points.len()];
        for (encoding, point) in recover_points(&self.hinted_groups) {
            if let Some(slot) = set.indexes.get(&encoding).and_then(|x| points.get_mut(*x)) {
                *slot = Some(point);
            }
        }
        let missing = set.points.iter().zip(&points).filter(|(_, x)| x.is_none());
        let missing = Vec::from_iter(missing.map(|(encoding, _)| *encoding));
        let mut others = self
            .key
            .point_cache
            .decompress_points(&missing)?
            .into_iter();
        Ok(points
            .into_iter()
            .filter_map(|x| x.or_else(|| others.next()))
            .collect())
    }

    /// Defers the check that `terms` sum to `value` when a unit of level `L` is evaluated at
    /// `point[..row_bits(L)]`. The counterpart of `ProverKey::open`.
    pub fn add_opening(
        &mut self,
        terms: &[OpeningTerm],
        point: &[Scalar],
        value: Scalar,
        proof: &OpeningProof,
    ) -> Result<(), VerifyError> {
        self.check_shape(terms, point, proof)?;
        let sums = list_step_sums(&self.key, terms, point, value, &proof.steps)?;
        for ((level, step), terms) in LEVELS.into_iter().zip(&proof.steps).zip(sums) {
            self.equations.push(Equation {
                terms,
                step: Some((level, step.clone())),
            });
        }
        Ok(())
    }

    /// Defers the check that the sum of `coefficient * commitment` over `terms` equals
    /// `ProverKey::commit_page(values, blinder)`.
    pub fn add_equality(
        &mut self,
        terms: &[(Scalar, Commitment)],
        values: &[Scalar],
        blinder: Scalar,
    ) -> Result<(), VerifyError> {
        if values.len() > MAX_PUBLIC_VALUE_COUNT {
            return Err(VerifyError::TooManyValues {
                actual: values.len(),
            });
        }
        let fields = &self.key.fields;
        let mut terms = terms.to_vec();
        terms.extend(
            values
                .iter()
                .zip(&fields.public_basis)
                .map(|(value, base)| (-value, *base)),
        );
        terms.push((-blinder, fields.hiding_base));
        self.equations.push(Equation { terms, step: None });
        Ok(())
    }

    /// Checks a random linear combination of all equations.
    pub fn verify(self) -> Result<(), VerifyError> {
        if self.is_empty() {
            return Ok(());
        }
        let mut points = PointSet::default();
        // One sum per G2 point: the secrets, then the generator.
        let mut sums = vec![Vec::new(); count_secrets(self.key.geometry())];
        let mut generator_terms = Vec::new();
        for (equation, weight) in self.equations.iter().zip(self.derive_weights()) {
            for (coefficient, point) in &equation.terms {
                generator_terms.push((points.intern(point), -(weight * coefficient)));
            }
            if let Some((level, step)) = &equation.step {
                for (index, part) in get_secret_range(self.key.geometry(), *level).zip(&step.parts)
                {
                    sums.try_get_mut(index)?.push((points.intern(part), weight));
                }
                (sums.try_get_mut(HIDING_INDEX)?).push((points.intern(&step.correction), weight));
            }
        }
        sums.push(generator_terms);
        let points = self.decompress_points(&points)?;
        let sums: Vec<_> = sums
            .into_iter()
            .map(|terms| merge_terms(terms, &points))
            .collect::<Result<_, _>>()?;
        let msms = sums
            .iter()
            .map(|(bases, scalars)| Msm::new(&bases[..], &scalars[..]));
        let g1_points = clear_cofactors(&compute_msms(&msms.collect::<Vec<_>>()));
        if self.key.pairings.is_product_one(&g1_points) {
            Ok(())
        } else {
            Err(VerifyError::FalseEquation)
        }
    }

    fn check_shape(
        &self,
        terms: &[OpeningTerm],
        point: &[Scalar],
        proof: &OpeningProof,
    ) -> Result<(), VerifyError> {
        let geometry = self.key.geometry();
        let top_level = find_top_level(terms);
        let (expected, actual) = (geometry.row_bits(top_level) as usize, point.len());
        if actual < expected {
            return Err(VerifyError::PointTooShort { expected, actual });
        }
        let (expected, actual) = (top_level as usize + 1, proof.steps.len());
        if actual != expected {
            return Err(VerifyError::WrongStepCount { expected, actual });
        }
        for (level, step) in LEVELS.into_iter().zip(&proof.steps) {
            let (expected, actual) = (get_secret_range(geometry, level).len(), step.parts.len());
            if actual != expected {
                return Err(VerifyError::WrongPartCount {
                    level,
                    expected,
                    actual,
                });
            }
        }
        Ok(())
    }

    /// Derives one of 2^128 weights for each equation from a hash of all equations.
    fn derive_weights(&self) -> impl Iterator<Item = Scalar> {
        let mut hasher = blake3::Hasher::new_derive_key("tallyhouse/batch-weights/v1");
        hasher.update(&self.key.fields.prover_digest.0);
        for equation in &self.equations {
            hasher.update(&tallyhouse_primitives::codec::encode(&(
                &equation.terms,
                &equation.step,
            )));
        }
        let mut reader = hasher.finalize_xof();
        std::iter::repeat_with(move || {
            let mut bytes = [0; 16];
            reader.fill(&mut bytes);
            build_split_scalar(u128::from_le_bytes(bytes))
        })
    }
}

pub fn find_top_level(terms: &[OpeningTerm]) -> Level {
    terms
        .iter()
        .map(|term| term.level)
        .max()
        .unwrap_or(Level::Page)
}

/// Lists, for each of the well-shaped `steps`, the terms that its equation pairs with `g2`.
pub fn list_step_sums(
    key: &VerifierKey,
    terms: &[OpeningTerm],
    point: &[Scalar],
    value: Scalar,
    steps: &[OpeningStep],
) -> Result<Vec<Vec<(Scalar, CompressedPoint)>>, InvariantError> {
    let mut sums = vec![Vec::new(); steps.len()];
    for term in terms {
        (sums.try_get_mut(term.level as usize)?).push((term.coefficient, term.commitment));
    }
    for (level, step) in LEVELS.into_iter().zip(steps) {
        let parts = step.parts.iter().copied();
        let sum = sums.try_get_mut((level as usize).saturating_sub(1))?;
        if level == Level::Page {
            sum.push((-value, G1Affine::generator().into()));
            sum.extend(point.iter().copied().zip(parts));
        } else {
            let weights = build_fold_weights(key.geometry(), level, point)?;
            sum.extend(weights.into_iter().zip(parts));
        }
    }
    Ok(sums)
}

/// Distinct points in order of first use, so that each is decompressed once.
#[derive(Default)]
struct PointSet {
    points: Vec<CompressedPoint>,
    indexes: HashMap<CompressedPoint, usize>,
}

impl PointSet {
    fn intern(&mut self, point: &CompressedPoint) -> usize {
        *self.indexes.entry(*point).or_insert_with(|| {
            self.points.push(*point);
            self.points.len() - 1
        })
    }
}

/// Sums the coefficients of equal indexes, and replaces each index by its item of `points`.
fn merge_terms(
    mut terms: Vec<(usize, Scalar)>,
    points: &[G1Affine],
) -> Result<(Vec<G1Affine>, Vec<Scalar>), InvariantError> {
    terms.sort_unstable_by_key(|(index, _)| *index);
    let groups = terms.chunk_by(|left, right| left.0 == right.0);
    let merge_group = |group: &[(usize, Scalar)]| {
        let coefficient = group.iter().fold(Scalar::ZERO, |sum, term| sum + term.1);
        Ok((*points.try_get(group.try_get(0)?.0)?, coefficient))
    };
    groups.map(merge_group).collect()
}

#[cfg(test)]
mod tests {
    use tallyhouse_primitives::{Digest, Geometry};

    use super::*;

    #[test]
    fn hints_of_merged_batches_give_the_points_of_decompression() {
        let generator = G1Affine::generator();
        let key = VerifierKey::new(Geometry::SMALLEST, Digest([0; 32]), generator, &[], &[]);
        let build_batch = |factors: std::ops::Range<u64>| {
            let to_term = |x| (Scalar::ONE, (generator * Scalar::from(x)).into());
            let mut batch = BatchVerifier::new(&key);
            (batch.add_equality(&Vec::from_iter(factors.map(to_term)), &[], Scalar::ZERO)).unwrap();
            let hints = batch.compute_hints().unwrap();
            assert!(batch.add_hints(&hints[1..]).is_err());
            batch.add_hints(&hints).unwrap();
            batch
        };
        let mut batch = build_batch(0..11);
        batch.merge(build_batch(8..22));
        assert_eq!(recover_points(&batch.hinted_groups).len(), 20);
        batch.hinted_groups[1].1.0[0] ^= 1;
        let mut set = PointSet::default();
        set.intern(&CompressedPoint::IDENTITY);
        batch
            .list_finite_points()
            .iter()
            .for_each(|x| _ = set.intern(x));
        assert_eq!(
            batch.decompress_points(&set),
            tallyhouse_curve::decompress_points(&set.points)
        );
    }

    /// A prover that knew the weights in advance could make two false equations cancel.
    #[test]
    fn every_weight_depends_on_every_equation() {
        let key = VerifierKey::new(
            Geometry::SMALLEST,
            Digest([0; 32]),
            G1Affine::generator(),
            &[],
            &[],
        );
        let derive_first_weight = |last_blinder| {
            let mut batch = BatchVerifier::new(&key);
            batch.add_equality(&[], &[], Scalar::ZERO).unwrap();
            batch.add_equality(&[], &[], last_blinder).unwrap();
            batch.derive_weights().next()
        };
        assert_ne!(
            derive_first_weight(Scalar::ZERO),
            derive_first_weight(Scalar::ONE)
        );
    }
}
