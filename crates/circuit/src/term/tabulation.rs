//! The evaluation of terms over public domains.

use tallyhouse_primitives::{I256, IntVector};

use super::{Kind, Term, Variable};
use crate::{interval::divide_floor, packing::Packing};

impl Term {
    /// Returns the value at every index of the [`Packing`] of `domain`, which must be small and
    /// contain the term's variables.
    pub fn tabulate_values(&self, domain: &[Variable]) -> IntVector {
        let packing = Packing::new(domain.iter().map(Variable::get_bounds));
        let length = packing.compute_max_word().as_usize() + 1;
        let read_variable = |variable: &Variable| {
            let mut fields = domain.iter().zip(&packing.fields);
            let Some((_, field)) = fields.find(|(other, _)| *other == variable) else {
                return vec![variable.min; length];
            };
            let extract = |index: usize| field.extract_value(I256::from(index as u64));
            (0..length).map(extract).collect()
        };
        let values = self.evaluate_points(length, &read_variable);
        IntVector::collect_in_range(values.into_iter(), self.bounds().min, self.bounds().max)
    }

    /// Returns the value for one assignment of the variables.
    pub fn evaluate_point(&self, read_variable: impl Fn(&Variable) -> I256) -> I256 {
        self.evaluate_points(1, &|variable| vec![read_variable(variable)])[0]
    }

    /// Values are clamped to each node's bounds, which only affects combinations of digits that
    /// no row can hold.
    fn evaluate_points(
        &self,
        length: usize,
        read_variable: &impl Fn(&Variable) -> Vec<I256>,
    ) -> Vec<I256> {
        let evaluate = |term: &Self| term.evaluate_points(length, read_variable);
        let mut values = match self.kind() {
            Kind::Variable(variable) => read_variable(variable),
            Kind::Linear(constant, entries) => {
                (entries.iter()).fold(vec![*constant; length], |sums, (coefficient, term)| {
                    let add = |sum: I256, x| sum.wrapping_add(coefficient.wrapping_mul(x));
                    combine_values(sums, evaluate(term), add)
                })
            }
            Kind::Product(factors) => (factors.iter().map(evaluate))
                .fold(vec![I256::ONE; length], |products, factor| {
                    combine_values(products, factor, I256::wrapping_mul)
                }),
            Kind::Divide(dividend, divisor) => {
                combine_values(evaluate(dividend), evaluate(divisor), divide_floor)
            }
            Kind::Step(input, function) => (evaluate(input).into_iter())
                .map(|input| function.evaluate(input).into())
                .collect(),
        };
        let bounds = self.bounds();
        for value in &mut values {
            *value = (*value).max(bounds.min).min(bounds.max);
        }
        values
    }
}

fn combine_values(
    left: Vec<I256>,
    right: Vec<I256>,
    combine: impl Fn(I256, I256) -> I256,
) -> Vec<I256> {
    (left.into_iter().zip(right))
        .map(|(x, y)| combine(x, y))
        .collect()
}
