//! Other ways to compute a sum whose argument an aggregate grant does not allow.

use std::cmp::Ordering;

use super::{aggregate::split_factors, predicate::is_nonzero_literal};
use crate::{
    Datum, SqlType,
    logical::{AggregateCall, AggregateKind, Comparison, Function, Operator, Scalar},
};

/// Returns lists of terms whose sums add up to `call`. Those that withhold less come first.
/// With `has_hidden_groups`, a sum without values is NULL, where it is otherwise withheld.
pub fn list_equivalent_terms(
    call: &AggregateCall,
    has_hidden_groups: bool,
    is_never_null: impl Fn(&Scalar) -> bool,
) -> Vec<Vec<Scalar>> {
    let (core, factors) = split_factors(&call.argument);
    let mut alternatives = Vec::new();
    if call.kind == AggregateKind::Sum && is_exact_number(core) {
        let terms = split_addition(core, &is_never_null).map(|mut terms| {
            // The sum is 0, and not NULL, over rows in which every term is NULL.
            if has_hidden_groups && !terms.iter().any(&is_never_null) {
                let zero = Datum::from_scaled(0.into(), 0, core.sql_type).expect("0 is in range");
                terms.push(Scalar::from_datum(zero, core.sql_type));
            }
            terms
        });
        alternatives.extend(terms);
        alternatives.extend(split_extreme(core));
    }
    alternatives.extend(convert_to_case(core).map(|case| vec![case]));
    for term in alternatives.iter_mut().flatten() {
        *term = factors.iter().fold(
            term.clone().cast(call.argument.sql_type),
            |term, (function, constant)| {
                term.combine(*function, constant.clone().cast(call.argument.sql_type))
            },
        );
    }
    alternatives
}

pub fn is_exact_number(scalar: &Scalar) -> bool {
    scalar.sql_type.is_integer() || scalar.sql_type == SqlType::Numeric
}

fn negate_term(term: Scalar) -> Scalar {
    let minus_one = Datum::from_scaled((-1).into(), 0, term.sql_type).expect("-1 is in range");
    Scalar::from_datum(minus_one, term.sql_type).combine(Function::Multiply, term)
}

/// Splits a sum of terms that are never NULL. The sum of `coalesce(x, 0)` is that of `x`.
fn split_addition(
    scalar: &Scalar,
    is_never_null: &impl Fn(&Scalar) -> bool,
) -> Option<Vec<Scalar>> {
    let is_zero =
        |x: &Scalar| x.as_literal().is_some_and(|x| !x.is_null()) && !is_nonzero_literal(x);
    match (&scalar.operator, scalar.operands.as_slice()) {
        (Operator::Coalesce, [value, default]) if is_zero(default) => Some(vec![value.clone()]),
        (Operator::Call(Function::Cast), [inner]) if inner.sql_type.is_integer() => {
            split_addition(inner, is_never_null)
        }
        (Operator::Call(function @ (Function::Add | Function::Subtract)), [left, right]) => {
            let mut terms = split_addition(left, is_never_null)?;
            for term in split_addition(right, is_never_null)? {
                terms.push(if *function == Function::Add {
                    term
                } else {
                    negate_term(term)
                });
            }
            Some(terms)
        }
        _ => is_never_null(scalar).then(|| vec![scalar.clone()]),
    }
}

/// `greatest(x, y)` skips NULLs, so its sum is that of `x` and of `y`, minus that of the lesser one
/// over the rows that have both.
fn split_extreme(scalar: &Scalar) -> Option<Vec<Scalar>> {
    let (Operator::Extreme(direction), [left, right]) = (&scalar.operator, &scalar.operands[..])
    else {
        return None;
    };
    let correction = negate_term(Scalar::call(
        Function::StrictExtreme(direction.reverse()),
        scalar.operands.clone(),
        scalar.sql_type,
    ));
    Some(vec![left.clone(), right.clone(), correction])
}

/// A `CASE` becomes filters, to which the suppression rule applies.
pub fn convert_to_case(scalar: &Scalar) -> Option<Scalar> {
    let [left, right] = &scalar.operands[..] else {
        return None;
    };
    let is_present = left.clone().test(Operator::IsNull).negate();
    let condition = match scalar.operator {
        Operator::Coalesce => is_present,
        Operator::Extreme(direction) => {
            let comparison = if direction == Ordering::Greater {
                Comparison::AT_LEAST
            } else {
                Comparison::AT_MOST
            };
            Scalar::any([
                right.clone().test(Operator::IsNull),
                left.clone().compare(comparison, right.clone()),
            ])
        }
        _ => return None,
    };
    Some(Scalar::new(
        Operator::Case,
        [condition, left.clone(), right.clone()],
        scalar.sql_type,
    ))
}
