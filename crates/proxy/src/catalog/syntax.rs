//! Searches in the syntax tree of an expression.

use sqlparser::ast::{
    self, AccessExpr, BinaryOperator, Expr, FunctionArg, FunctionArgExpr, FunctionArguments,
    Subscript,
};

/// Returns those `arguments` that are unnamed expressions.
pub(super) fn list_argument_expressions(arguments: &[FunctionArg]) -> Vec<&Expr> {
    let expressions = arguments.iter().filter_map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(syntax)) => Some(syntax),
        _ => None,
    });
    expressions.collect()
}

pub(super) fn list_arguments(function: &ast::Function) -> Vec<&Expr> {
    match &function.args {
        FunctionArguments::List(list) => list_argument_expressions(&list.args),
        FunctionArguments::None | FunctionArguments::Subquery(_) => Vec::new(),
    }
}

/// Returns the operands of `syntax`, without subqueries.
#[rustfmt::skip]
fn list_operands(syntax: &Expr) -> Vec<&Expr> {
    use Expr::*;
    match syntax {
        Nested(expr) | IsNull(expr) | IsNotNull(expr) | IsTrue(expr) | IsNotTrue(expr) | IsFalse(expr) | IsNotFalse(expr)
        | IsUnknown(expr) | IsNotUnknown(expr) | Cast { expr, .. } | Collate { expr, .. } | UnaryOp { expr, .. }
        | InSubquery { expr, .. } | Extract { expr, .. } | Ceil { expr, .. } | Floor { expr, .. } => vec![expr],
        BinaryOp { left, right, .. } | AnyOp { left, right, .. } | AllOp { left, right, .. }
        | IsDistinctFrom(left, right) | IsNotDistinctFrom(left, right) | Position { expr: left, r#in: right }
        | AtTimeZone { timestamp: left, time_zone: right } => vec![left, right],
        Between { expr, low, high, .. } => vec![expr, low, high],
        Like { expr, pattern, escape_char, .. } | ILike { expr, pattern, escape_char, .. } | SimilarTo { expr, pattern, escape_char, .. } => {
            [expr, pattern].into_iter().chain(escape_char).map(Box::as_ref).collect()
        }
        Substring { expr, substring_from, substring_for, .. } => {
            [expr].into_iter().chain(substring_from).chain(substring_for).map(Box::as_ref).collect()
        }
        Trim { expr, trim_what, .. } => [expr].into_iter().chain(trim_what).map(Box::as_ref).collect(),
        InList { expr, list, .. } => list.iter().chain([&**expr]).collect(),
        Tuple(list) | Array(ast::Array { elem: list, .. }) => list.iter().collect(),
        Case { operand, conditions, else_result, .. } => {
            let branches = conditions.iter().flat_map(|branch| [&branch.condition, &branch.result]);
            branches.chain(operand.as_deref()).chain(else_result.as_deref()).collect()
        }
        CompoundFieldAccess { root, access_chain } => {
            let indexes = access_chain.iter().filter_map(|access| match access {
                AccessExpr::Subscript(Subscript::Index { index }) => Some(index),
                _ => None,
            });
            indexes.chain([&**root]).collect()
        }
        Function(function) => list_arguments(function),
        _ => Vec::new(),
    }
}

/// Returns `syntax` and all expressions in it, except those in subqueries.
pub(super) fn iter_expressions(syntax: &Expr) -> impl Iterator<Item = &Expr> {
    let mut stack = vec![syntax];
    std::iter::from_fn(move || {
        let next = stack.pop()?;
        stack.extend(list_operands(next));
        Some(next)
    })
}

pub(super) fn has_subquery(syntax: &Expr) -> bool {
    iter_expressions(syntax).any(|part| match part {
        Expr::Function(function) => matches!(function.args, FunctionArguments::Subquery(_)),
        Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. } => true,
        _ => false,
    })
}

pub(super) fn list_conjuncts(syntax: &Expr) -> Vec<&Expr> {
    match syntax {
        Expr::Nested(inner) => list_conjuncts(inner),
        Expr::BinaryOp {
            left,
            op: BinaryOperator::And,
            right,
        } => [list_conjuncts(left), list_conjuncts(right)].concat(),
        _ => vec![syntax],
    }
}
