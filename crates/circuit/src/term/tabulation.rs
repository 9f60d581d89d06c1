//! The evaluation of terms over public domains.

use tallyhouse_primitives::{I256, IntVector};

use super::{Kind, Term, Variable};
use crate::{interval::divide_floor, packing::Packing, word::Word};

impl Term {
    /// Returns the value at every index of the [`Packing`] of `domain`, which must be small and
    /// contain the term's variables.
    pub fn tabulate_values(&self, domain: &[Variable]) -> IntVector {
        if self.is_narrow() {
            self.tabulate_words::<i64>(domain)
        } else {
            self.tabulate_words::<I256>(domain)
        }
    }

    /// Returns the value for one assignment of the variables.
    pub fn evaluate_point(&self, read_variable: impl Fn(&Variable) -> I256) -> I256 {
        let values = self.evaluate_points(1, &|variable| vec![read_variable(variable)]);
        values.into_iter().sum()
    }

    /// Returns whether the value of every node fits in an `i64`.
    fn is_narrow(&self) -> bool {
        self.bounds().fits_bits(63) && self.kind().list_operands().into_iter().all(Self::is_narrow)
    }

    fn tabulate_words<W: Word>(&self, domain: &[Variable]) -> IntVector {
        let packing = Packing::new(domain.iter().map(Variable::get_bounds));
        let length = packing.compute_max_word().as_usize() + 1;
        let read_variable = |variable: &Variable| {
            let mut fields = domain.iter().zip(&packing.fields);
            let field = fields.find(|(other, _)| *other == variable);
            let (shift, width) = field.map_or((0, 0), |(_, field)| (field.shift, field.width));
            let min = W::from_wide(variable.min);
            let read_index = |index: i64| min.add(W::from(index >> shift & ((1 << width) - 1)));
            (0..length as i64).map(read_index).collect()
        };
        let values = self.evaluate_points(length, &read_variable).into_iter();
        IntVector::collect_in_range(values.map(W::into), self.bounds().min, self.bounds().max)
    }

    /// Values are clamped to each node's bounds, which only affects combinations of digits that
    /// no row can hold.
    pub fn evaluate_points<W: Word>(
        &self,
        length: usize,
        read_variable: &impl Fn(&Variable) -> Vec<W>,
    ) -> Vec<W> {
        let evaluate = |term: &Self| term.evaluate_points(length, read_variable);
        let mut values = match self.kind() {
            Kind::Variable(variable) => read_variable(variable),
            Kind::Linear(constant, entries) => {
                let add_entry = |sums, (coefficient, term): &(I256, Self)| {
                    let coefficient = W::from_wide(*coefficient);
                    combine_values(sums, evaluate(term), |sum, x| {
                        sum.add(coefficient.multiply(x))
                    })
                };
                entries
                    .iter()
                    .fold(vec![W::from_wide(*constant); length], add_entry)
            }
            Kind::Product(factors) => (factors.iter().map(evaluate))
                .fold(vec![W::from(1); length], |products, factor| {
                    combine_values(products, factor, W::multiply)
                }),
            Kind::Divide(dividend, divisor) => {
                let divide = |x: W, y: W| W::from_wide(divide_floor(x.into(), y.into()));
                combine_values(evaluate(dividend), evaluate(divisor), divide)
            }
            Kind::LowBits(input, bit_count) => {
                let mask = (I256::ONE << bit_count) - 1;
                let select_bits = |x: W| W::from_wide(x.into() & mask);
                evaluate(input).into_iter().map(select_bits).collect()
            }
            Kind::Step(input, function) => {
                let to_words =
                    |(start, value): (I256, i128)| [start, value.into()].map(W::from_wide);
                let steps = Vec::from_iter(function.iter_steps().map(to_words));
                let initial_value = W::from_wide(function.initial_value().into());
                let apply = |input: W| {
                    let step_count = steps.partition_point(|[start, _]| *start <= input);
                    (steps.get(step_count.wrapping_sub(1)))
                        .map_or(initial_value, |[_, value]| *value)
                };
                evaluate(input).into_iter().map(apply).collect()
            }
        };
        let [min, max] = [self.bounds().min, self.bounds().max].map(W::from_wide);
        for value in &mut values {
            *value = (*value).max(min).min(max);
        }
        values
    }
}

fn combine_values<W>(left: Vec<W>, right: Vec<W>, combine: impl Fn(W, W) -> W) -> Vec<W> {
    (left.into_iter().zip(right))
        .map(|(x, y)| combine(x, y))
        .collect()
}
