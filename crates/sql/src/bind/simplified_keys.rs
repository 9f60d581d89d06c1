//! PostgreSQL's second match of expressions with the keys of grouping sets.
//!
//! Its planner simplifies both and compares them again, so `round(d)` reads the key `round(d, 0)`, and
//! `i + (1 + 1)` the key `i + 2`.

use std::{collections::BTreeMap, mem::take};

use bigdecimal::RoundingMode::{Down, HalfUp};

use super::{
    grouping::{is_constant, replace_keys},
    key_spellings::{is_single_node, negate_test},
};
use crate::{
    Datum, SqlType,
    error::{Result, bail},
    local::Evaluator,
    logical::{
        ColumnId, ColumnSet, Comparison, Function, Node, Operator, Scalar,
        Spelling::{Internal, Standard},
    },
};

/// Replaces the expressions in `nodes` that equal one of `keys` after simplification. `nodes` read the
/// columns of `keys` already. Fails where PostgreSQL's result depends on its plan.
pub(super) fn match_simplified_keys(
    keys: &[(ColumnId, Scalar)],
    nodes: &mut [Node],
    has_repeated_items: bool,
) -> Result<()> {
    if keys.iter().all(|(_, key)| key.operands.is_empty()) {
        return Ok(());
    }
    let evaluator = Evaluator::default();
    // Each copy of a subquery gets its own plan, so no two are equal.
    let keys = keys.iter().filter(|(_, key)| !key.has_subquery());
    let keys = keys.map(|(id, key)| (*id, simplify_scalar(key, &evaluator)));
    let keys = Vec::from_iter(keys.filter(|(_, key)| !is_constant(key)));
    let definitions = BTreeMap::from_iter(keys.iter().cloned());
    let equal_keys = ColumnSet::from_iter(keys.iter().filter_map(|(id, key)| {
        (keys.iter().any(|other| other.0 != *id && other.1 == *key)).then_some(*id)
    }));
    // `HAVING` can move below the aggregation, and a window moves the select list above it.
    let has_windows = nodes.iter().any(|node| matches!(node, Node::Window(_)));
    for node in nodes {
        let is_aggregation_output = matches!(node, Node::Project(_)) && !has_windows;
        for scalar in node.list_scalars_mut() {
            // The first select item that spells a key is that key.
            if is_aggregation_output && !has_repeated_items && scalar.as_column().is_some() {
                continue;
            }
            let simplified = simplify_scalar(scalar, &evaluator);
            let mut matched = simplified.clone();
            matched.substitute(&definitions)?;
            replace_keys(&mut matched, &keys, Scalar::eq);
            if !matched.list_columns().is_disjoint(&equal_keys)
                || matched != simplified && !is_aggregation_output
            {
                bail!(
                    Unsupported,
                    "grouping sets with two spellings of one key are not supported here; write both alike, or make them two columns of a subquery"
                );
            }
            if matched != simplified {
                *scalar = matched;
            }
        }
    }
    Ok(())
}

/// Returns `scalar` after the rules of PostgreSQL's `eval_const_expressions`.
pub(super) fn simplify_scalar(scalar: &Scalar, evaluator: &Evaluator) -> Scalar {
    fn simplify_tree(scalar: &mut Scalar, evaluator: &Evaluator) {
        (scalar.operands.iter_mut()).for_each(|operand| simplify_tree(operand, evaluator));
        if scalar.spelling != Internal {
            let cast_hash = scalar.cast_hash;
            simplify_root(scalar, evaluator);
            scalar.cast_hash |= cast_hash;
        }
    }
    let mut simplified = scalar.clone();
    simplify_tree(&mut simplified, evaluator);
    simplified
}

fn simplify_root(scalar: &mut Scalar, evaluator: &Evaluator) {
    use Function::{Add, Compare, DecimalLogarithm, ExtractByName, Like, Not, Round};
    if let Some(datum) = fold_constant(scalar, evaluator) {
        *scalar = Scalar::from_datum(datum, scalar.sql_type);
        return;
    }
    let is_numeric = scalar.sql_type == SqlType::Numeric;
    match (&scalar.operator, scalar.operands.as_mut_slice()) {
        (Operator::Call(_), operands) if operands.iter().any(is_null) => {
            *scalar = Scalar::from_datum(Datum::Null, scalar.sql_type)
        }
        // PostgreSQL inlines the next four functions.
        (Operator::Call(Round(HalfUp | Down)), [_]) if is_numeric => {
            scalar.operands.push(Scalar::from_integer(0))
        }
        (Operator::Call(DecimalLogarithm), _) if is_numeric => scalar.spelling = Standard,
        (Operator::Call(Add), [left, right]) if right.sql_type.is_datetime() => {
            std::mem::swap(left, right)
        }
        (_, [part])
            if part.spelling == Internal && part.operator == Operator::Call(ExtractByName) =>
        {
            let time = &mut part.operands[1];
            if time.sql_type == SqlType::Date {
                *time = time.clone().cast(SqlType::Timestamp);
            } else if time.spelling == Internal {
                time.spelling = Standard;
            }
        }
        (Operator::Call(Not), [test]) if test.spelling != Internal => {
            *scalar = negate_test(test.clone())
        }
        // `ESCAPE '\'` is the default.
        (Operator::Call(Like { .. }), _) => scalar.spelling = Standard,
        (Operator::Call(Not), [test]) if matches!(test.operator, Operator::Call(Like { .. })) => {
            scalar.spelling = Standard
        }
        (Operator::Call(Compare(comparison)), [left, right])
            if [Comparison::EQUAL, Comparison::NOT_EQUAL].contains(comparison) =>
        {
            if let Some((Datum::Boolean(constant), test)) =
                (left.as_literal().zip(Some(&*right))).or(right.as_literal().zip(Some(&*left)))
            {
                *scalar = match *constant == (*comparison == Comparison::EQUAL) {
                    true => test.clone(),
                    false => negate_test(test.clone()),
                };
            }
        }
        (Operator::And | Operator::Or, _) => simplify_connective(scalar),
        (Operator::Case, _) => simplify_case(scalar, evaluator),
        (Operator::Coalesce, _) => {
            scalar.operands.retain(|operand| !is_null(operand));
            match (scalar.operands.iter()).position(|operand| operand.as_literal().is_some()) {
                Some(0) => *scalar = scalar.operands.remove(0),
                Some(index) => scalar.operands.truncate(index + 1),
                None => {}
            }
        }
        _ => {}
    }
}

fn is_null(scalar: &Scalar) -> bool {
    matches!(scalar.as_literal(), Some(Datum::Null))
}

/// Returns the value of `scalar` if it is an immutable function of literals.
fn fold_constant(scalar: &Scalar, evaluator: &Evaluator) -> Option<Datum> {
    fn is_foldable(scalar: &Scalar) -> bool {
        let has_type = |is_match: fn(SqlType) -> bool| {
            is_match(scalar.sql_type) || scalar.operands.iter().any(|x| is_match(x.sql_type))
        };
        let is_stable = match scalar.operator {
            Operator::Call(Function::Cast) if has_type(|x| x == SqlType::Text) => {
                has_type(|x| x.is_datetime() || x == SqlType::Interval)
            }
            Operator::Call(Function::AtTimeZone | Function::Compare(_)) => false,
            Operator::Call(_) => has_type(|x| x == SqlType::TimestampTz),
            // This is an operand of `concat`.
            Operator::Coalesce => scalar.spelling == Internal,
            Operator::Subquery(..) => true,
            _ => scalar.operands.is_empty(),
        };
        !is_stable
            && (scalar.operands.iter())
                .all(|x| x.as_literal().is_some() || x.spelling == Internal && is_foldable(x))
    }
    is_foldable(scalar).then(|| evaluator.evaluate_constant(scalar).ok())?
}

fn simplify_connective(scalar: &mut Scalar) {
    if is_single_node(scalar) {
        return;
    }
    let is_conjunction = scalar.operator == Operator::And;
    for test in take(&mut scalar.operands) {
        match test.as_literal() {
            Some(Datum::Boolean(boolean)) if *boolean == is_conjunction => {}
            Some(Datum::Boolean(_)) => return *scalar = test,
            _ if test.operator == scalar.operator && !is_single_node(&test) => {
                scalar.operands.extend(test.operands)
            }
            _ => scalar.operands.push(test),
        }
    }
    if scalar.operands.len() < 2 {
        *scalar = (scalar.operands.pop()).unwrap_or(Scalar::from_boolean(is_conjunction));
    }
}

fn simplify_case(scalar: &mut Scalar, evaluator: &Evaluator) {
    for branch in take(&mut scalar.operands).chunks(2) {
        let condition = &branch[0];
        let constant = condition.as_literal().cloned();
        match (
            branch,
            constant.or_else(|| fold_constant(condition, evaluator)),
        ) {
            ([result], _) | ([_, result], Some(Datum::Boolean(true))) => {
                scalar.operands.push(result.clone());
                break;
            }
            (_, Some(_)) => {}
            (_, None) => scalar.operands.extend_from_slice(branch),
        }
    }
    if scalar.operands.len() == 1 {
        *scalar = scalar.operands.remove(0);
    }
}
