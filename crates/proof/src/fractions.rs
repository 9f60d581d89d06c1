//! The numerators and denominators of both fraction trees, as functions of the challenges.

use tallyhouse_field::{Field, Scalar};
use tallyhouse_primitives::{CheckedSlice, InvariantError};

use crate::{
    layers::{Layer, TableLayer},
    layout::Layout,
    multilinear::iterate_powers,
    program::{Expr, Interaction},
    transcript::Transcript,
};

/// `constant + sum(coefficient * expression)`, over the expressions of one table.
pub struct Combination {
    pub constant: Scalar,
    pub terms: Vec<(Scalar, Expr)>,
}

/// The challenges of the bus identity, drawn after the witnesses are committed.
pub struct BusChallenges {
    alpha: Scalar,
    beta: Scalar,
    gamma: Scalar,
    delta: Scalar,
}

fn combine_by_powers(expressions: &[Expr], base: Scalar) -> Vec<(Scalar, Expr)> {
    (iterate_powers(base).zip(expressions.iter().copied())).collect()
}

impl BusChallenges {
    pub fn draw(transcript: &mut Transcript) -> Self {
        let [alpha, beta, gamma, delta] = std::array::from_fn(|_| transcript.draw_scalar());
        Self {
            alpha,
            beta,
            gamma,
            delta,
        }
    }

    /// Returns `sum_i gamma^i weight_i` and `alpha + delta bus + sum_i beta^i key_i`. On
    /// [`Interaction::NONZERO_BUS`] the denominator is the key alone, and the tree proves that no
    /// denominator is zero.
    pub fn build_fraction(&self, interaction: &Interaction) -> [Combination; 2] {
        let numerator = Combination {
            constant: Scalar::ZERO,
            terms: combine_by_powers(&interaction.weights, self.gamma),
        };
        let denominator = Combination {
            constant: match interaction.bus {
                Interaction::NONZERO_BUS => Scalar::ZERO,
                bus => self.alpha + self.delta * Scalar::from(u64::from(bus)),
            },
            terms: combine_by_powers(&interaction.key, self.beta),
        };
        [numerator, denominator]
    }

    /// Returns one polynomial for each table. If the constraints hold, their multilinear
    /// extensions at `point` sum to `numerator + mu * (denominator - 1)` of the tree's leaves.
    pub fn build_row_polynomials(
        &self,
        layout: &Layout,
        point: &[Scalar],
        mu: Scalar,
    ) -> Result<Vec<Combination>, InvariantError> {
        let mut powers = iterate_powers(mu).skip(2);
        let mut polynomials: Vec<Combination> = (layout.program.tables.iter())
            .map(|table| Combination {
                constant: Scalar::ZERO,
                terms: (table.constraints.iter().zip(&mut powers))
                    .map(|(constraint, power)| (power, constraint.expression))
                    .collect(),
            })
            .collect();
        for segment in &layout.bus_tree.segments {
            let (table, interaction) = segment.source;
            let (_, weight) = segment.split_point(point.try_get(..layout.bus_tree.depth)?)?;
            let polynomial = polynomials.try_get_mut(table)?;
            let [numerator, mut denominator] = self.build_fraction(interaction);
            denominator.constant -= Scalar::ONE;
            for (part, factor) in [(numerator, weight), (denominator, weight * mu)] {
                polynomial.constant += part.constant * factor;
                let terms = part.terms.into_iter();
                (polynomial.terms).extend(terms.map(|(c, term)| (c * factor, term)));
            }
        }
        Ok(polynomials)
    }
}

/// Returns each table's polynomial in the layer after `layer`: the definitions of all inputs, in
/// order, times the powers of a challenge. The inputs' evaluations must be in `transcript`.
pub fn combine_inputs(layer: &Layer, transcript: &mut Transcript) -> Vec<Combination> {
    let mut powers = iterate_powers(transcript.draw_scalar());
    let combine_table = |part: &TableLayer| Combination {
        constant: Scalar::ZERO,
        terms: (part.inputs.iter().zip(&mut powers))
            .map(|([_, definition], power)| (power, *definition))
            .collect(),
    };
    layer.tables.iter().map(combine_table).collect()
}

/// The challenges of the look-up identity, drawn after the pushforwards are committed.
pub struct LookupChallenges {
    alpha: Scalar,
    delta: Scalar,
}

/// The challenges that combine the claims on all look-ups' pairs, drawn after those are sent.
pub struct PairChallenges {
    /// Between the two pairs of a node.
    pub selector: Scalar,
    /// The weight of the numerator.
    pub lambda: Scalar,
    /// Its powers weigh the groups.
    pub base: Scalar,
}

impl PairChallenges {
    pub fn draw(transcript: &mut Transcript) -> Self {
        let [selector, lambda, base] = std::array::from_fn(|_| transcript.draw_scalar());
        Self {
            selector,
            lambda,
            base,
        }
    }
}

impl LookupChallenges {
    pub fn draw(transcript: &mut Transcript) -> Self {
        let [alpha, delta] = std::array::from_fn(|_| transcript.draw_scalar());
        Self { alpha, delta }
    }

    /// Returns `alpha + delta group + index`, the denominator of each row of `group`.
    pub fn build_row_denominator(&self, group: usize, index: Expr) -> Combination {
        Combination {
            constant: self.compute_offset(group),
            terms: vec![(Scalar::ONE, index)],
        }
    }

    /// Returns `-(alpha + delta group + index)` for each entry of the pushforwards.
    pub fn list_entry_denominators(&self, layout: &Layout) -> Vec<Scalar> {
        (layout.lookup_groups.iter().enumerate())
            .flat_map(|(index, group)| {
                let first = -self.compute_offset(index);
                std::iter::successors(Some(first), |previous| Some(previous - Scalar::ONE))
                    .take(group.entries.len())
            })
            .collect()
    }

    /// Returns the denominator of index 0 of `group`.
    pub fn compute_offset(&self, group: usize) -> Scalar {
        self.alpha + self.delta * Scalar::from(group as u64)
    }
}
