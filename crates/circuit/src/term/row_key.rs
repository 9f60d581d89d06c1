//! The term of a [row key](tallyhouse_plan::noise::compute_row_key).

use tallyhouse_plan::noise::{ROW_KEY_ROOT_BITS, list_row_key_coefficients};
use tallyhouse_primitives::I256;

use super::{Kind, Term};
use crate::interval::IntervalExt;

/// A wider sum is reduced first, so that its square cannot wrap in the field.
const MAX_SQUARED_BITS: u32 = 100;

impl Term {
    pub(super) fn from_row_key(operands: impl Iterator<Item = Self>) -> Self {
        let products = (operands.zip(list_row_key_coefficients()))
            .map(|(operand, factor)| (I256::ONE, operand.multiply_modular((*factor).into())));
        let mut sum = Self::from_sum(0, products);
        if !sum.bounds().fits_bits(MAX_SQUARED_BITS) {
            sum = sum.take_low_bits(ROW_KEY_ROOT_BITS);
        }
        let odd_factor = Self::from_sum(1, [(I256::new(2), sum.clone())]);
        let root = Self::from_product([sum, odd_factor]).take_low_bits(ROW_KEY_ROOT_BITS);
        Self::from_product(vec![root; 4])
    }

    /// Returns a term that is congruent to `factor * self`, with the smallest coefficient for each digit.
    fn multiply_modular(&self, factor: I256) -> Self {
        let modulus = I256::ONE << ROW_KEY_ROOT_BITS;
        let reduce = |value: I256| (value + modulus / 2).rem_euclid(modulus) - modulus / 2;
        match self.kind() {
            Kind::Linear(constant, entries) => Self::from_sum(
                reduce(reduce(*constant) * factor),
                (entries.iter()).map(|(weight, term)| {
                    (
                        I256::ONE,
                        term.multiply_modular(reduce(reduce(*weight) * factor)),
                    )
                }),
            ),
            // A nullable time is the product of its validity and its digits.
            Kind::Product(factors)
                if let Some(widest) = factors.iter().max_by_key(|x| x.bounds().get_magnitude()) =>
            {
                let others = factors
                    .iter()
                    .filter(|x| !std::ptr::eq(*x, widest))
                    .cloned();
                Self::from_product(others.chain([widest.multiply_modular(factor)]))
            }
            _ => Self::from_sum(0, [(reduce(factor), self.clone())]),
        }
    }
}
