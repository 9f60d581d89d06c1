//! The evaluation of terms over public domains.

use tallyhouse_primitives::{I256, IntVector};

use super::{Kind, Term, Variable};
use crate::{builder::Lane, interval::divide_floor, packing::Packing};

impl Term {
    /// Returns the value at every index of the [`Packing`] of `domain`, which must be small and
    /// contain the term's variables.
    pub fn tabulate_values(&self, domain: &[Variable]) -> IntVector {
        if self.is_narrow() {
            self.tabulate_lanes::<i64>(domain)
        } else {
            self.tabulate_lanes::<I256>(domain)
        }
    }

    /// Returns the value for one assignment of the variables.
    pub fn evaluate_point(&self, read_variable: impl Fn(&Variable) -> I256) -> I256 {
        self.evaluate_points(1, &|variable| vec![read_variable(variable)])[0]
    }

    /// Returns whether the value of every node fits in an `i64`.
    fn is_narrow(&self) -> bool {
        self.bounds().fits_bits(63) && self.kind().list_operands().into_iter().all(Self::is_narrow)
    }

    fn tabulate_lanes<L: Lane>(&self, domain: &[Variable]) -> IntVector {
        let packing = Packing::new(domain.iter().map(Variable::get_bounds));
        let length = packing.compute_max_word().as_usize() + 1;
        let read_variable = |variable: &Variable| {
            let mut fields = domain.iter().zip(&packing.fields);
            let field = fields.find(|(other, _)| *other == variable);
            let (shift, width) = field.map_or((0, 0), |(_, field)| (field.shift, field.width));
            let min = L::from_wide(variable.min);
            let read_index = |index: i64| min.add(L::from(index >> shift & ((1 << width) - 1)));
            (0..length as i64).map(read_index).collect()
        };
        let values = self.evaluate_points(length, &read_variable).into_iter();
        IntVector::collect_in_range(values.map(L::into), self.bounds().min, self.bounds().max)
    }

    /// Values are clamped to each node's bounds, which only affects combinations of digits that
    /// no row can hold.
    pub fn evaluate_points<L: Lane>(
        &self,
        length: usize,
        read_variable: &impl Fn(&Variable) -> Vec<L>,
    ) -> Vec<L> {
        let evaluate = |term: &Self| term.evaluate_points(length, read_variable);
        let mut values = match self.kind() {
            Kind::Variable(variable) => read_variable(variable),
            Kind::Linear(constant, entries) => {
                let add_entry = |sums, (coefficient, term): &(I256, Self)| {
                    let coefficient = L::from_wide(*coefficient);
                    combine_values(sums, evaluate(term), |sum, x| {
                        sum.add(coefficient.multiply(x))
                    })
                };
                entries
                    .iter()
                    .fold(vec![L::from_wide(*constant); length], add_entry)
            }
            Kind::Product(factors) => (factors.iter().map(evaluate))
                .fold(vec![L::from(1); length], |products, factor| {
                    combine_values(products, factor, L::multiply)
                }),
            Kind::Divide(dividend, divisor) => {
                let divide = |x: L, y: L| L::from_wide(divide_floor(x.into(), y.into()));
                combine_values(evaluate(dividend), evaluate(divisor), divide)
            }
            Kind::Step(input, function) => {
                let starts = Vec::from_iter(function.iter_steps().map(|x| L::from_wide(x.0)));
                let outputs =
                    Vec::from_iter(function.iter_values().map(|x| L::from_wide(x.into())));
                let apply = |input: L| outputs[starts.partition_point(|start| *start <= input)];
                evaluate(input).into_iter().map(apply).collect()
            }
        };
        let [min, max] = [self.bounds().min, self.bounds().max].map(L::from_wide);
        for value in &mut values {
            *value = (*value).max(min).min(max);
        }
        values
    }
}

fn combine_values<L>(left: Vec<L>, right: Vec<L>, combine: impl Fn(L, L) -> L) -> Vec<L> {
    (left.into_iter().zip(right))
        .map(|(x, y)| combine(x, y))
        .collect()
}
