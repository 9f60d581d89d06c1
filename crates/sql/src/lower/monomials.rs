//! The sum of a polynomial under a grant with noise, as a combination of the sums that it allows.

use tallyhouse_plan::{Aggregate, Expr};
use tallyhouse_primitives::I256;

use super::{decode::Coding, request::RequestBuilder};
use crate::{
    Datum, SqlType,
    error::Result,
    logical::{Comparison, Function, Operator, Scalar},
};

/// Each monomial is an aggregate of the plan, with several hidden totals.
const MAX_MONOMIALS: usize = 16;

/// The coefficient of each summand. That of [`Expr::TRUE`] is the constant term.
type Polynomial = Vec<(i128, Expr)>;

fn expand_polynomial(expression: &Expr, is_summand: &impl Fn(&Expr) -> bool) -> Option<Polynomial> {
    let expand = |operand: &Expr| expand_polynomial(operand, is_summand);
    let terms = match expression {
        _ if is_summand(expression) => vec![(1, expression.clone())],
        Expr::Constant(value) => vec![(*value, Expr::TRUE)],
        Expr::Add(left, right) => [expand(left)?, expand(right)?].concat(),
        Expr::Subtract(left, right) => [
            expand(left)?,
            expand(&(Expr::Constant(-1) * Expr::clone(right)))?,
        ]
        .concat(),
        Expr::Multiply(left, right) => {
            let (mut terms, right_terms) = (Vec::new(), expand(right)?);
            for (factor, left) in expand(left)? {
                for (other, right) in &right_terms {
                    let mut operands = [left.clone(), right.clone()];
                    operands.sort_by_key(Expr::list_columns);
                    let [first, second] = operands;
                    let product =
                        Some(first * second).filter(|x| *x == Expr::TRUE || is_summand(x));
                    terms.push((factor.checked_mul(*other)?, product?));
                }
            }
            terms
        }
        _ => return None,
    };
    let mut merged = Polynomial::new();
    for (coefficient, summand) in terms {
        match merged.iter_mut().find(|(_, other)| *other == summand) {
            Some((total, _)) => *total = total.checked_add(coefficient)?,
            None => merged.push((coefficient, summand)),
        }
    }
    (merged.len() <= MAX_MONOMIALS).then_some(merged)
}

impl RequestBuilder<'_> {
    /// Returns the terms of `factor * argument`, if the grant allows their sums in place of its own.
    pub(super) fn expand_summand(&self, argument: &Expr, factor: i128) -> Option<Polynomial> {
        let policy = self.lowerer.get_policy()?;
        let is_summand = |x: &Expr| policy.is_canonical_summand(x, &self.lowerer.table.schema);
        let is_needed = policy.suppression.is_perturbed
            && policy.extensions.allows_arithmetic
            && !is_summand(argument);
        let scaled = is_needed.then(|| argument.clone() * Expr::Constant(factor))?;
        expand_polynomial(&scaled, &is_summand)
    }

    /// Returns the sum of `terms / 10^scale` over the contributing rows of `sum`.
    pub(super) fn add_polynomial_sum(
        &mut self,
        sum: &Aggregate,
        terms: Polynomial,
        scale: u32,
        sql_type: SqlType,
    ) -> Result<Scalar> {
        let mut parts = Vec::new();
        for (factor, argument) in terms {
            parts.push(if argument == Expr::TRUE {
                let count = self.add_count(sum.filter.clone(), sum.is_valid.clone());
                let has_rows = count
                    .clone()
                    .compare(Comparison::GREATER, Scalar::from_integer(0));
                let constant = Datum::from_scaled(I256::from(factor), scale, SqlType::Numeric)?;
                (count.cast(SqlType::Numeric))
                    .combine(
                        Function::Multiply,
                        Scalar::from_datum(constant, SqlType::Numeric),
                    )
                    .only_if(has_rows)
            } else {
                let coding = Coding::Number {
                    scale,
                    factor,
                    offset: 0,
                };
                self.add_aggregate(
                    Aggregate {
                        argument,
                        ..sum.clone()
                    },
                    SqlType::Numeric,
                    coding,
                )
            });
        }
        Ok(Scalar::new(Operator::AddParts, parts, SqlType::Numeric).cast(sql_type))
    }
}
