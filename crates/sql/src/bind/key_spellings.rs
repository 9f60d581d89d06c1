//! The spelling of expressions under grouping sets.
//!
//! A grouping set makes an expression NULL if its parse tree in PostgreSQL equals that of an absent
//! key. The binder gives one tree to forms that PostgreSQL keeps apart, such as `mod(i, 2)` and
//! `i % 2`. A [`Spelling`] makes these unequal until the keys are matched.

use sqlparser::ast::{Expr, UnaryOperator, Value};

use super::{derive_column_name, expression::strip_parentheses};
use crate::{
    Datum, SqlType,
    error::Result,
    logical::{Function, Operator, Scalar, Spelling},
};

/// The forms that are bound as another form is.
const SYNONYMS: [&str; 20] = [
    "any",
    "ceiling",
    "char_length",
    "character_length",
    "current_date",
    "current_timestamp",
    "escape",
    "interval unit",
    "is unknown",
    "localtimestamp",
    "log10",
    "mod",
    "pow",
    "power",
    "statement_timestamp",
    "strpos",
    "substr",
    "transaction_timestamp",
    "unary sign",
    "varchar",
];

fn find_synonym(name: &str) -> Option<Spelling> {
    let index = SYNONYMS.iter().position(|synonym| *synonym == name)?;
    Some(Spelling::Synonym(index as u8))
}

/// Sets the spellings in `scalar`, which was bound from `syntax`.
pub(super) fn record_spelling(scalar: &mut Scalar, syntax: &Expr) {
    let synonym = match syntax {
        Expr::Function(_) | Expr::Substring { .. } => find_synonym(&derive_column_name(syntax)),
        Expr::Like { escape_char, .. } | Expr::ILike { escape_char, .. }
            if escape_char.is_some() =>
        {
            find_synonym("escape")
        }
        Expr::Interval(interval) if interval.leading_field.is_some() => {
            find_synonym("interval unit")
        }
        // `spell_test` handles an array of several elements.
        Expr::AnyOp { .. } if scalar.operator != Operator::Or => find_synonym("any"),
        Expr::IsUnknown(_) | Expr::IsNotUnknown(_) => find_synonym("is unknown"),
        Expr::UnaryOp { op, .. } if *op != UnaryOperator::Not && scalar.as_call().is_some() => {
            find_synonym("unary sign")
        }
        _ => None,
    };
    scalar.spelling = synonym.unwrap_or(scalar.spelling);
    mark_internal_operands(scalar);
}

/// Returns PostgreSQL's parse tree of `syntax`, whose positive form was bound as `test`.
pub(super) fn spell_test(mut test: Scalar, is_negated: bool, syntax: &Expr) -> Scalar {
    mark_internal_operands(&mut test);
    match syntax {
        Expr::Between { .. } | Expr::InList { .. } => {
            // The comparison with an array of the constants precedes those with the other values.
            let is_element = |operand: &Scalar| operand.spelling == Spelling::Internal;
            if test.operator == Operator::Or
                && !is_single_node(&test)
                && test.operands.iter().any(is_element)
            {
                let (elements, others): (Vec<_>, _) =
                    test.operands.into_iter().partition(is_element);
                test.operands = [vec![Scalar::any(elements).into_explicit()], others].concat();
            }
            return if is_negated { negate_test(test) } else { test };
        }
        Expr::AnyOp { .. } if test.operator == Operator::Or && !is_single_node(&test) => {
            (test.operands.iter_mut()).for_each(|operand| operand.spelling = Spelling::Internal);
            test.spelling = find_synonym("any").expect("SYNONYMS lists any");
        }
        Expr::IsDistinctFrom(left, right) | Expr::IsNotDistinctFrom(left, right) => {
            let is_null =
                |x: &Expr| matches!(strip_parentheses(x), Expr::Value(x) if x.value == Value::Null);
            if let Some(index) = [right, left].iter().position(|x| is_null(x)) {
                test = test.operands[0].operands[0].operands[index]
                    .clone()
                    .test(Operator::IsNull);
            } else if !is_negated {
                return test.negate().into_explicit().negate();
            }
        }
        _ => {}
    }
    if is_negated { test.negate() } else { test }
}

/// Returns the negation of `test` in the form of PostgreSQL's `negate_clause`.
pub(super) fn negate_test(mut test: Scalar) -> Scalar {
    let negation = match test.operator {
        Operator::Literal(Datum::Boolean(boolean)) => Scalar::from_boolean(!boolean),
        Operator::Call(Function::Compare(comparison)) => Scalar {
            operator: Operator::Call(Function::Compare(comparison.negate())),
            ..test
        },
        Operator::Call(Function::Not) if !is_distinctness_test(&test) => {
            let mut positive = test.operands.remove(0);
            if positive.spelling == Spelling::Internal {
                positive.spelling = test.spelling;
            }
            positive
        }
        Operator::And | Operator::Or if !is_single_node(&test) => {
            let operator = match test.operator {
                Operator::And => Operator::Or,
                _ => Operator::And,
            };
            let operands = Vec::from_iter(test.operands.into_iter().map(negate_test));
            Scalar::new(operator, operands, SqlType::Boolean)
        }
        // These have a negated form, which does not contain the positive one.
        Operator::Or
        | Operator::IsNull
        | Operator::IsTrue
        | Operator::Call(Function::Like { .. } | Function::MatchRegex { .. }) => Scalar {
            spelling: std::mem::replace(&mut test.spelling, Spelling::Internal),
            ..test.negate()
        },
        _ => test.negate(),
    };
    negation.into_explicit()
}

/// Returns whether `connective` stands for a comparison with an array, or `IS NOT DISTINCT FROM`.
pub(super) fn is_single_node(connective: &Scalar) -> bool {
    (connective.operands.iter()).all(|operand| operand.spelling == Spelling::Internal)
}

/// Returns whether `negation` stands for `IS DISTINCT FROM`, which has no negated form.
fn is_distinctness_test(negation: &Scalar) -> bool {
    let test = &negation.operands[0];
    test.operator == Operator::Or
        && is_single_node(test)
        && test.operands[0].operator == Operator::IsTrue
}

/// Marks the nodes that a cast to `varchar` has added to `scalar`.
pub(super) fn mark_varchar_cast(scalar: &mut Scalar) {
    if !scalar.is_explicit && scalar.as_call().is_some() {
        scalar.spelling = find_synonym("varchar").expect("SYNONYMS lists varchar");
        mark_varchar_cast(&mut scalar.operands[0]);
    }
}

fn mark_internal_operands(scalar: &mut Scalar) {
    for index in 0..scalar.operands.len() {
        let operand = &scalar.operands[index];
        let is_internal = match operand.operator {
            _ if operand.is_explicit || operand.operands.is_empty() => false,
            Operator::Call(Function::Cast) => accepts_uncast_operand(scalar, operand),
            Operator::Subquery(..) => false,
            _ => true,
        };
        let operand = &mut scalar.operands[index];
        if is_internal {
            operand.spelling = Spelling::Internal;
        }
        mark_internal_operands(operand);
    }
}

/// Returns whether PostgreSQL has a variant of `parent` that needs no implicit `cast`.
fn accepts_uncast_operand(parent: &Scalar, cast: &Scalar) -> bool {
    use Function::{Add, Compare, Divide, ExtractByName, FormatTime, Multiply, Subtract};
    let source = cast.operands[0].sql_type;
    match parent.operator {
        Operator::Call(Compare(_)) => cast.sql_type.is_integer() || source.is_datetime(),
        Operator::Call(Add | Subtract | Multiply | Divide) => {
            parent.sql_type.is_integer() || parent.sql_type == SqlType::Timestamp
        }
        Operator::Call(ExtractByName) => source == SqlType::Date,
        Operator::Call(FormatTime) => source == SqlType::Timestamp,
        // Only `concat` has such an operand.
        Operator::Coalesce => cast.sql_type == SqlType::Text,
        _ => false,
    }
}

/// Makes `scalar` what the binder returns without grouping sets.
pub(super) fn erase_spellings(scalar: &mut Scalar) -> Result<()> {
    scalar.spelling = Spelling::Standard;
    scalar.operands.iter_mut().try_for_each(erase_spellings)?;
    match &mut scalar.operator {
        Operator::Subquery(_, relation) => relation.visit_scalars(&mut erase_spellings)?,
        Operator::And => *scalar = Scalar::all(std::mem::take(&mut scalar.operands)),
        Operator::Or => *scalar = Scalar::any(std::mem::take(&mut scalar.operands)),
        _ => {}
    }
    Ok(())
}
