//! Divisions and step functions of mixed-radix integers, rewritten over as few digits as possible.

use std::collections::BTreeSet;

use tallyhouse_plan::{Interval, StepFunction};
use tallyhouse_primitives::I256;

use super::{Kind, Term, count_domain_bits};
use crate::interval::{IntervalExt, divide_floor};

/// With more thresholds inside blocks than this, range checks are cheaper than look-ups.
const MAX_SPLIT_BLOCKS: usize = 6;

impl Term {
    /// Returns `floor(self / divisor)`.
    pub fn divide(self, divisor: Self) -> Self {
        let bounds = self.bounds().divide(divisor.bounds());
        let Some(constant) = divisor.get_constant().filter(|value| *value > 0) else {
            return Self::new(Kind::Divide(self, divisor), bounds);
        };
        let (high, low) = self.split_multiples(constant);
        if low.bounds().max < constant {
            return high.narrow_bounds(bounds);
        }
        let drop_digits = |weight: &I256| {
            let (middle, _) = (constant % weight == 0).then(|| low.split_digits(*weight))??;
            Some((middle, constant / weight))
        };
        let (dividend, constant) = (low.list_weights().iter().rev())
            .find_map(drop_digits)
            .unwrap_or((low, constant));
        let divisor = Self::from_constant(constant);
        let low_bounds = dividend.bounds().divide(divisor.bounds());
        let low_quotient = Self::new(Kind::Divide(dividend, divisor), low_bounds);
        high.add(low_quotient).narrow_bounds(bounds)
    }

    /// Returns `function(self)`.
    pub fn apply_step(self, function: &StepFunction) -> Self {
        let domain = self.bounds();
        let function = function.restrict_domain(domain);
        let first_value = I256::from(function.initial_value());
        if function.iter_steps().len() == 0 {
            return Self::from_constant(first_value);
        }
        if domain.get_span() == 1 {
            let slope = I256::from(function.evaluate(domain.max)) - first_value;
            let bit = Self::from_sum(-domain.min, [(I256::ONE, self)]);
            return Self::from_sum(first_value, [(slope, bit)]);
        }
        if let Kind::Step(input, inner) = self.kind() {
            let composition = inner.map_values(|value| function.evaluate(value.into()));
            return input.clone().apply_step(&composition);
        }
        for weight in self.list_weights().into_iter().rev() {
            if function.iter_steps().all(|(start, _)| start % weight == 0)
                && let Some((high, _)) = self.split_digits(weight)
            {
                return high.apply_step(&sample_blocks(&function, weight));
            }
        }
        let bounds = (function.iter_values().map(Interval::from_point))
            .fold(Interval::from_point(first_value), Interval::union);
        Self::new(Kind::Step(self, function), bounds)
    }

    /// Rewrites step functions of wide integers as polynomials in step functions whose inputs have
    /// at most `max_index_bits` bits: a lexicographic comparison, most significant digit first.
    pub fn expand_steps(&self, max_index_bits: u32) -> Self {
        if !self.has_function() || fits_index(self, max_index_bits) {
            return self.clone();
        }
        let term = self.map_operands(|operand| operand.expand_steps(max_index_bits));
        let Kind::Step(input, function) = term.kind() else {
            return term;
        };
        if !input.is_affine() {
            // Expanding nested steps would copy the inner ones exponentially often.
            return term;
        }
        let split = (input.list_weights().into_iter())
            .filter_map(|weight| Some((weight, input.split_digits(weight)?)))
            .find(|(_, (high, _))| fits_index(high, max_index_bits));
        let Some((weight, (high, low))) = split else {
            return term;
        };
        let inner_starts = function.iter_steps().filter(|step| step.0 % weight != 0);
        let blocks = Vec::from_iter(inner_starts.map(|step| divide_floor(step.0, weight)));
        let is_last_split = fits_index(&low, max_index_bits);
        let has_many_thresholds = !is_last_split && blocks.len() > 2 * MAX_SPLIT_BLOCKS;
        let blocks = BTreeSet::from_iter(blocks);
        if has_many_thresholds || blocks.len() > MAX_SPLIT_BLOCKS {
            return term;
        }
        let block_starts = high.clone().apply_step(&sample_blocks(function, weight));
        let add_block = |sum: Self, block: I256| {
            let offset = block * weight;
            let steps = function.iter_steps();
            let shifted_steps = steps.map(|(start, value)| (start - offset, value));
            let shifted = StepFunction::new(function.initial_value(), shifted_steps);
            let change = (low.clone().apply_step(&shifted))
                .expand_steps(max_index_bits)
                .subtract(Self::from_constant(function.evaluate(offset)));
            let indicator = StepFunction::from_points(0, [(block, 1)]);
            sum.add(Self::from_product([
                high.clone().apply_step(&indicator),
                change,
            ]))
        };
        let expansion = blocks.into_iter().fold(block_starts, add_block);
        expansion.narrow_bounds(term.bounds())
    }

    /// Returns `(factor, rest)` with `self = factor * part + rest`, if the variables of `part` do
    /// not occur in `rest`.
    pub fn extract_multiple(&self, part: &Self) -> Option<(I256, Self)> {
        let (unit, first) = part.to_linear().1.into_iter().next()?;
        let (coefficient, _) = (self.to_linear().1.into_iter()).find(|entry| entry.1 == first)?;
        let factor = coefficient / unit;
        let rest = Self::from_sum(0, [(I256::ONE, self.clone()), (-factor, part.clone())]);
        (rest.variables().is_disjoint(part.variables())).then_some((factor, rest))
    }

    /// Returns the magnitudes above 1 of the coefficients, in increasing order.
    fn list_weights(&self) -> BTreeSet<I256> {
        let (_, entries) = self.to_linear();
        (entries.into_iter())
            .map(|(coefficient, _)| coefficient.saturating_abs())
            .filter(|weight| *weight > 1)
            .collect()
    }

    /// Returns `(high, low)` with `self = weight * high + low` and `low.min` in `0..weight`, where
    /// `high` takes the entries whose coefficients are multiples of `weight`.
    fn split_multiples(&self, weight: I256) -> (Self, Self) {
        let (constant, entries) = self.to_linear();
        let (high_entries, low_entries): (Vec<_>, Vec<_>) =
            (entries.into_iter()).partition(|(coefficient, _)| coefficient % weight == 0);
        let low = if high_entries.is_empty() {
            self.clone()
        } else {
            Self::from_sum(constant, low_entries)
        };
        let carry = divide_floor(low.bounds().min, weight);
        let high_entries = high_entries.into_iter();
        let high = Self::from_sum(carry, high_entries.map(|(x, term)| (x / weight, term)));
        (high, low.subtract(Self::from_constant(carry * weight)))
    }

    /// Returns the quotient and remainder by `weight`, if both are linear in the entries.
    fn split_digits(&self, weight: I256) -> Option<(Self, Self)> {
        let (high, low) = self.split_multiples(weight);
        let high_bounds = self.bounds().divide(Interval::from_point(weight));
        (low.bounds().max < weight).then(|| (high.narrow_bounds(high_bounds), low))
    }
}

/// Returns whether one look-up can read all variables of `term`, or there is only one.
fn fits_index(term: &Term, max_index_bits: u32) -> bool {
    term.variables().len() == 1 || count_domain_bits(term.variables()) <= max_index_bits
}

/// Returns the function `block -> function(block * weight)`.
fn sample_blocks(function: &StepFunction, weight: I256) -> StepFunction {
    let to_block = |(start, value): (I256, i128)| (divide_floor(start - 1, weight) + 1, value);
    StepFunction::new(
        function.initial_value(),
        function.iter_steps().map(to_block),
    )
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// The weight and bounds of each digit of a signed integer.
    const DIGITS: [(i64, i64, i64); 4] = [
        (1, 0, 999),
        (1000, 0, 59),
        (60_000, 0, 2047),
        (122_880_000, -512, 511),
    ];

    #[test]
    fn rewritten_functions_agree_with_their_definition_around_every_threshold() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let digits = (0..).zip(DIGITS).map(|(vector, (weight, min, max))| {
            (
                weight.into(),
                Term::from_vector(vector, Interval::new(min, max)),
            )
        });
        let integer = Term::from_sum(0, digits);
        for _ in 0..500 {
            let (sign, offset) = (
                [1, -1][rng.random_range(0..2)],
                rng.random_range(0..3i64) * 500,
            );
            let alignment = DIGITS[rng.random_range(0..4)].0;
            let threshold_count = rng.random_range(1..8);
            let mut draw_start =
                |_| rng.random_range(-300..300) * rng.random_range(1..4) * alignment / 2;
            let starts = BTreeSet::from_iter((0..threshold_count).map(&mut draw_start));
            let function = StepFunction::new(
                0,
                starts.iter().map(|x| (I256::from(*x), i128::from(x % 7))),
            );
            let input = Term::from_sum(offset, [(sign.into(), integer.clone())]);
            let step = input.clone().apply_step(&function).expand_steps(11);
            let divisor = alignment * rng.random_range(1..100);
            let quotient = input.divide(Term::from_constant(divisor));
            for value in starts
                .iter()
                .flat_map(|start| [start - 1, *start, start + 1])
            {
                let read_digit = |variable: &super::super::Variable| {
                    let (weight, min, max) = DIGITS[usize::from(variable.vector)];
                    let quotient = ((value - offset) * sign).div_euclid(weight);
                    I256::from(if min < 0 {
                        quotient
                    } else {
                        quotient.rem_euclid(max + 1)
                    })
                };
                assert_eq!(
                    step.evaluate_point(read_digit),
                    function.evaluate(value.into())
                );
                assert_eq!(
                    quotient.evaluate_point(read_digit),
                    I256::from(value.div_euclid(divisor))
                );
            }
        }
    }
}
