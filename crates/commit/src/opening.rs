//! The prover of openings: two KZH steps for the upper levels, then PST for the page.

use rand::CryptoRng;
use tallyhouse_curve::{G1Affine, G1Projective, Msm};
use tallyhouse_field::{Field, Scalar, build_eq_table, compute_dot_product};
use tallyhouse_opening::{LEVELS, OpeningProof, OpeningStep, build_fold_weights};
use tallyhouse_primitives::{Geometry, Level};

use crate::{ProverKey, UnitHint, msm::compute_parallel_msms};

/// The commitments and coefficients whose sums are the parts of one step.
struct PartSums {
    /// One list of points per part.
    points: Vec<Vec<G1Affine>>,
    coefficients: Vec<Scalar>,
    /// The blinder that each part's sum already includes.
    included_blinders: Vec<Scalar>,
}

impl ProverKey {
    /// Opens the sum of `coefficient * unit` over `terms`, where a unit of level `L` is evaluated
    /// at `point[..row_bits(L)]`. The proof reveals that value and nothing else, and needs no
    /// challenge.
    ///
    /// `folded_page` is that sum with the variables above the page level bound to `point`. It is
    /// zero-extended to a page.
    ///
    /// # Panics
    ///
    /// If `folded_page` is longer than a page, or `point` is too short for a level in `terms`.
    pub fn open(
        &self,
        terms: &[(Scalar, &UnitHint)],
        folded_page: &[Scalar],
        point: &[Scalar],
        rng: &mut impl CryptoRng,
    ) -> OpeningProof {
        let geometry = self.geometry();
        let top_level = terms
            .iter()
            .map(|(_, hint)| hint.level())
            .max()
            .unwrap_or(Level::Page);
        let levels = &LEVELS[..=top_level as usize];
        let quotients = compute_quotients(geometry, folded_page, point);
        let part_sums: Vec<_> = levels[1..]
            .iter()
            .map(|level| collect_part_sums(geometry, *level, terms, point))
            .collect();
        let mut msms = Vec::new();
        for (variable, quotient) in quotients.iter().enumerate() {
            let bases = self.get_lagrange_bases(quotients.len() - 1 - variable, 0..quotient.len());
            msms.push(Msm::new(bases, &quotient[..]));
        }
        for sums in &part_sums {
            msms.extend(
                sums.points
                    .iter()
                    .map(|points| Msm::new(&points[..], &sums.coefficients[..])),
            );
        }
        let part_blinders: Vec<_> = msms.iter().map(|_| Scalar::random(&mut *rng)).collect();
        let (page_blinders, upper_blinders) = part_blinders.split_at(quotients.len());
        let level_blinders: Vec<_> = [page_blinders]
            .into_iter()
            .chain(upper_blinders.chunks(geometry.fanout()))
            .collect();
        let corrections = compute_corrections(geometry, terms, point, &level_blinders);
        for (level, correction) in levels.iter().zip(&corrections) {
            msms.push(Msm::new(self.get_secret_bases(*level), &correction[..]));
        }
        let sums: Vec<G1Projective> = compute_parallel_msms(&msms);
        let mut missing_blinders = part_blinders.clone();
        let included_blinders = part_sums.iter().flat_map(|sums| &sums.included_blinders);
        for (missing, included) in missing_blinders[quotients.len()..]
            .iter_mut()
            .zip(included_blinders)
        {
            *missing -= included;
        }
        // The corrections come last and get no blinder.
        let mut parts = self.blind_points(sums, &missing_blinders);
        let corrections = parts.split_off(part_blinders.len());
        let steps = level_blinders
            .iter()
            .zip(corrections)
            .map(|(blinders, correction)| OpeningStep {
                parts: parts.drain(..blinders.len()).collect(),
                correction,
            });
        OpeningProof {
            steps: steps.collect(),
        }
    }
}

/// Returns `q_j`, in the variables above `j`, such that `f(X) - f(z) = sum (X_j - z_j) q_j(X)`.
///
/// Binding the lowest variable first keeps the quotients of a short page short.
fn compute_quotients(geometry: Geometry, page: &[Scalar], point: &[Scalar]) -> Vec<Vec<Scalar>> {
    let (count, capacity) = (page.len(), geometry.row_capacity(Level::Page));
    assert!(
        count <= capacity,
        "{count} values exceed the page capacity {capacity}"
    );
    let mut remainder = page.to_vec();
    let divide_remainder = |coordinate| {
        let divide_pair = |pair: &[Scalar]| {
            let slope = pair.get(1).unwrap_or(&Scalar::ZERO) - pair[0];
            (slope, pair[0] + slope * coordinate)
        };
        let quotient;
        (quotient, remainder) = remainder.chunks(2).map(divide_pair).unzip();
        quotient
    };
    point[..geometry.page_bits.into()]
        .iter()
        .map(divide_remainder)
        .collect()
}

/// Collects, for the step of `level`, the sub-units of every term of that level or above.
fn collect_part_sums(
    geometry: Geometry,
    level: Level,
    terms: &[(Scalar, &UnitHint)],
    point: &[Scalar],
) -> PartSums {
    let mut sums = PartSums {
        points: vec![Vec::new(); geometry.fanout()],
        coefficients: Vec::new(),
        included_blinders: vec![Scalar::ZERO; geometry.fanout()],
    };
    for (coefficient, hint) in terms.iter().filter(|(_, hint)| hint.level() >= level) {
        let upper_variables =
            geometry.row_bits(level) as usize..geometry.row_bits(hint.level()) as usize;
        let weights = build_eq_table(&point[upper_variables]);
        sums.coefficients
            .extend(weights.iter().map(|weight| weight * coefficient));
        let blinders = hint.part_blinders[level as usize - 1].chunks(geometry.fanout());
        let coefficients = &sums.coefficients[sums.coefficients.len() - weights.len()..];
        for (blinders, coefficient) in blinders.zip(coefficients) {
            for (sum, blinder) in sums.included_blinders.iter_mut().zip(blinders) {
                *sum += blinder * coefficient;
            }
        }
        for (index, part) in hint.parts[level as usize - 1].iter().enumerate() {
            sums.points[index % geometry.fanout()].push(part.0);
        }
    }
    sums
}

/// Returns each level's correction as coefficients of the generator and of the level's secrets.
fn compute_corrections(
    geometry: Geometry,
    terms: &[(Scalar, &UnitHint)],
    point: &[Scalar],
    level_blinders: &[&[Scalar]],
) -> Vec<Vec<Scalar>> {
    let mut corrections = vec![Vec::new(); level_blinders.len()];
    let mut folded_blinder = Scalar::ZERO;
    for (level, part_blinders) in LEVELS.into_iter().zip(level_blinders).rev() {
        let level_terms = terms.iter().filter(|(_, hint)| hint.level() == level);
        let mut blinder = folded_blinder
            + level_terms
                .map(|(coefficient, hint)| hint.blinder() * coefficient)
                .sum::<Scalar>();
        if level == Level::Page {
            blinder += compute_dot_product(part_blinders, &point[..part_blinders.len()]);
        } else {
            let weights = build_fold_weights(geometry, level, point);
            folded_blinder =
                compute_dot_product(part_blinders, &weights.expect("point is too short"));
        }
        let negated_blinders = part_blinders.iter().map(|blinder| -blinder);
        corrections[level as usize] = [blinder].into_iter().chain(negated_blinders).collect();
    }
    corrections
}
