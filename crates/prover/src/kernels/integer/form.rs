//! Field elements as linear combinations of integer registers.

use tallyhouse_field::{Field, Scalar, ScalarExt};

use super::{ColumnSource, ProgramBuilder, Register};

/// `constant + sum(coefficient * register)`.
#[derive(Debug, Clone, Default)]
pub struct Form {
    pub constant: Scalar,
    pub terms: Vec<(Scalar, Register)>,
}

impl Form {
    pub fn from_constant(constant: Scalar) -> Self {
        let terms = Vec::new();
        Self { constant, terms }
    }

    /// Adds `coefficient * register` as a term of its own, unless it is constant.
    pub fn push_term(&mut self, builder: &ProgramBuilder, coefficient: Scalar, register: Register) {
        match builder.get_bounds(register).get_constant() {
            Some(value) => self.constant += coefficient * Scalar::from_i64(value),
            None if coefficient == Scalar::ZERO => {}
            None => self.terms.push((coefficient, register)),
        }
    }

    /// Adds `coefficient` times the vector of `column` in `slot`.
    pub fn push_column<'a>(
        &mut self,
        builder: &mut ProgramBuilder<'a>,
        coefficient: Scalar,
        column: &ColumnSource<'a>,
        slot: usize,
    ) {
        for limb in 0..column.limb_count() {
            let register = builder.load(column, limb, slot);
            self.push_term(
                builder,
                coefficient * column.get_limb_weight(limb),
                register,
            );
        }
    }

    /// Adds `factor * other`, keeping all terms separate.
    pub fn push_scaled(&mut self, factor: Scalar, other: &Self) {
        self.constant += factor * other.constant;
        let terms = other.terms.iter();
        (self.terms).extend(terms.map(|(coefficient, register)| (factor * coefficient, *register)));
    }

    /// Adds `factor * other`, merging terms whose coefficients are equal up to sign.
    pub fn add_scaled(&mut self, builder: &mut ProgramBuilder, factor: Scalar, other: &Self) {
        self.constant += factor * other.constant;
        for (coefficient, register) in &other.terms {
            self.add_term(builder, factor * coefficient, *register);
        }
    }

    /// Adds `left * right`, merging terms whose coefficients are equal up to sign.
    pub fn add_product(&mut self, builder: &mut ProgramBuilder, left: &Self, right: &Self) {
        self.add_scaled(builder, left.constant, right);
        for (coefficient, register) in &left.terms {
            self.add_term(builder, coefficient * right.constant, *register);
            for (other_coefficient, other) in &right.terms {
                let coefficient = coefficient * other_coefficient;
                for (coefficient, product) in
                    expand_product(builder, coefficient, [*register, *other])
                {
                    self.add_term(builder, coefficient, product);
                }
            }
        }
    }

    /// Adds `coefficient` times the product of `factors`, as terms of its own.
    pub fn push_product(
        &mut self,
        builder: &mut ProgramBuilder,
        coefficient: Scalar,
        factors: [Register; 2],
    ) {
        for (coefficient, product) in expand_product(builder, coefficient, factors) {
            self.push_term(builder, coefficient, product);
        }
    }

    fn add_term(&mut self, builder: &mut ProgramBuilder, coefficient: Scalar, register: Register) {
        if coefficient == Scalar::ZERO {
            return;
        }
        let negated = -coefficient;
        for (existing, target) in &mut self.terms {
            let merged = if *existing == coefficient {
                builder.add(*target, register)
            } else if *existing == negated {
                builder.subtract(*target, register)
            } else {
                None
            };
            if let Some(merged) = merged {
                *target = merged;
                return;
            }
        }
        self.push_term(builder, coefficient, register);
    }
}

/// Returns terms that sum to `coefficient` times the product of `factors`, halving the wider factor
/// until each product fits a register.
fn expand_product(
    builder: &mut ProgramBuilder,
    coefficient: Scalar,
    mut factors: [Register; 2],
) -> Vec<(Scalar, Register)> {
    if let Some(product) = builder.multiply(factors[0], factors[1]) {
        return vec![(coefficient, product)];
    }
    factors.sort_by_key(|factor| builder.get_bounds(*factor).count_bits());
    let [narrow, wide] = factors;
    let bits = builder.get_bounds(wide).count_bits() / 2;
    let [low, high] = builder.split(wide, bits);
    let mut terms = expand_product(builder, coefficient, [narrow, low]);
    terms.extend(expand_product(
        builder,
        coefficient * Scalar::from(1 << bits),
        [narrow, high],
    ));
    terms
}
