//! Finds the sums of quotients that a query tests for equality, so that their last digits matter.
//!
//! A plan sums the dividends, and the client divides once. PostgreSQL rounds each row's quotient, so it
//! separates groups with equal dividends. See `journal/bug-sum-of-quotients.md`.

use sqlparser::ast::SetOperator;

use super::{
    AggregateKind, ColumnSet, Comparison, Function, Node, Operator, Precision, Relation, Scalar,
    SubqueryKind,
};
use crate::SqlType;

/// Makes each such sum add the rounded quotients of its rows. That needs `SELECT` access.
pub fn keep_compared_quotients(relation: &mut Relation) {
    // The columns that an equality reads. Each is defined below its readers.
    let mut compared = ColumnSet::new();
    relation.visit_nodes(&mut |relation| {
        if let Node::SetOperation {
            operator,
            keeps_duplicates,
        } = relation.node
            && !(operator == SetOperator::Union && keeps_duplicates)
        {
            compared.extend(relation.list_columns());
        }
        for scalar in list_compared_scalars(&relation.node, &compared) {
            collect_sources(scalar, &mut compared);
        }
        for scalar in relation.node.list_scalars() {
            collect_equalities(scalar, &mut compared);
        }
        if let Node::Aggregate(grouping) = &mut relation.node {
            for (column, call) in &mut grouping.calls {
                if compared.contains(column)
                    && (&call.kind, call.precision) == (&AggregateKind::Sum, Precision::Value)
                    && has_quotient(&call.argument)
                {
                    // Only a factor of the whole argument or of a branch is applied after summing.
                    let zero = Scalar::from_integer(0).cast(SqlType::Numeric);
                    call.argument = call.argument.clone().combine(Function::Add, zero);
                }
            }
        }
    });
}

/// Returns the expressions by which `node` groups rows, and those that define a column in `compared`.
fn list_compared_scalars<'a>(node: &'a Node, compared: &ColumnSet) -> Vec<&'a Scalar> {
    match node {
        Node::Project(outputs) => {
            let outputs = outputs.iter().filter(|(x, _)| compared.contains(x));
            outputs.map(|(_, value)| value).collect()
        }
        Node::Aggregate(grouping) => {
            let calls = grouping.calls.iter();
            let calls = calls.filter(|(x, call)| call.is_distinct || compared.contains(x));
            let keys = grouping.keys.iter().map(|(_, key)| key);
            keys.chain(calls.map(|(_, call)| &call.argument)).collect()
        }
        Node::Window(calls) if calls.iter().all(|(x, _)| !compared.contains(x)) => {
            let windows = calls.iter().map(|(_, call)| &call.window);
            windows.flat_map(|window| &window.partition).collect()
        }
        Node::Window(_) | Node::DistinctOn(_) => node.list_scalars(),
        Node::Values { columns, .. } if columns.iter().any(|x| compared.contains(x)) => {
            node.list_scalars()
        }
        _ => Vec::new(),
    }
}

/// Adds the sources of both sides of each equality in `scalar`.
fn collect_equalities(scalar: &Scalar, compared: &mut ColumnSet) {
    let is_equality = match &scalar.operator {
        Operator::Call(Function::Compare(Comparison([less, _, greater]))) => less == greater,
        Operator::Subquery(SubqueryKind::In, relation) => {
            compared.extend(relation.list_columns());
            true
        }
        operator => matches!(operator, Operator::InSet(_)),
    };
    for operand in &scalar.operands {
        if is_equality {
            collect_sources(operand, compared);
        }
        collect_equalities(operand, compared);
    }
}

/// Adds the columns whose last digits reach `scalar`. Rounding removes those digits.
fn collect_sources(scalar: &Scalar, compared: &mut ColumnSet) {
    match &scalar.operator {
        _ if scalar.sql_type != SqlType::Numeric => {}
        Operator::Call(Function::Round(_) | Function::FitNumeric { .. }) => {}
        Operator::Column(column) => _ = compared.insert(*column),
        Operator::Subquery(_, relation) => compared.extend(relation.list_columns()),
        _ => (scalar.operands.iter()).for_each(|operand| collect_sources(operand, compared)),
    }
}

fn has_quotient(scalar: &Scalar) -> bool {
    scalar.sql_type == SqlType::Numeric
        && (scalar.operator == Operator::Call(Function::Divide)
            || scalar.operands.iter().any(has_quotient))
}
