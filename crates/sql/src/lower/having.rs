//! Conditions on groups, which PostgreSQL applies before it evaluates their other columns.

use super::{
    outer_join::{can_fail, has_exact_errors},
    source::is_source,
};
use crate::{
    Datum,
    logical::{AggregateKind, ColumnSet, Node, Operator, Relation, Scalar, SubqueryKind},
};

/// If `relation` is a filter, moves its conditions below the aggregates and projections that can fail.
/// A group that they exclude then raises no error.
pub fn push_group_conditions(relation: &mut Relation) {
    if has_exact_errors(relation)
        && !is_source(relation)
        && let Node::Filter(conjuncts) = &mut relation.node
    {
        let input = &mut relation.inputs[0];
        let columns = ColumnSet::from_iter(input.list_columns());
        let mut remaining = Scalar::all(conjuncts.clone()).into_conjuncts();
        let conjunct_count = remaining.len();
        remaining.retain(|conjunct| {
            !(is_movable(conjunct)
                && conjunct.list_columns().is_subset(&columns)
                && push_condition(input, conjunct.clone()))
        });
        if remaining.len() < conjunct_count {
            *conjuncts = remaining;
        }
    }
}

/// Returns whether `relation` is a filter with a condition that can be moved once the values of its
/// subqueries are known. Its input must not be planned until then.
pub fn awaits_subqueries(relation: &Relation) -> bool {
    let Node::Filter(conjuncts) = &relation.node else {
        return false;
    };
    let mut conjuncts = Scalar::all(conjuncts.clone()).into_conjuncts();
    conjuncts.retain(Scalar::has_subquery);
    if conjuncts.is_empty() {
        return false;
    }
    conjuncts.iter_mut().for_each(erase_constant_subqueries);
    let filter = Node::Filter(conjuncts);
    let mut trial = relation.inputs[0].clone().apply(filter.clone());
    push_group_conditions(&mut trial);
    trial.node != filter
}

/// Replaces the subqueries that PostgreSQL evaluates in advance by NULL.
fn erase_constant_subqueries(scalar: &mut Scalar) {
    if let Operator::Subquery(SubqueryKind::Value | SubqueryKind::Exists, query) = &scalar.operator
        && query.list_outer_columns().is_empty()
    {
        *scalar = Scalar::from_datum(Datum::Null, scalar.sql_type);
    }
    scalar
        .operands
        .iter_mut()
        .for_each(erase_constant_subqueries);
}

/// Returns whether `condition` was added inside `relation`.
fn push_condition(relation: &mut Relation, mut condition: Scalar) -> bool {
    match &relation.node {
        Node::Filter(_) | Node::Sort(_) => push_condition(&mut relation.inputs[0], condition),
        Node::Project(outputs) => {
            let (definitions, input) = (outputs.iter().cloned().collect(), &mut relation.inputs[0]);
            if condition.substitute(&definitions).is_err() || !is_movable(&condition) {
                return false;
            }
            if push_condition(input, condition.clone()) {
                return true;
            }
            // A source evaluates its projections after all its filters.
            let is_moved = !is_source(input) && outputs.iter().any(|(_, x)| can_fail(x, true));
            if is_moved {
                *input = input.take().apply(Node::Filter(vec![condition]));
            }
            is_moved
        }
        Node::Aggregate(grouping) => {
            let is_moved = grouping.calls.iter().any(|(_, call)| {
                can_fail(&call.argument, call.kind != AggregateKind::Count)
                    || can_fail(&call.filter, false)
            }) && grouping.substitute_common_keys(&mut condition)
                && !condition.has_subquery();
            if is_moved {
                relation.inputs[0] = relation.inputs[0]
                    .take()
                    .apply(Node::Filter(vec![condition]));
            }
            is_moved
        }
        _ => false,
    }
}

fn is_movable(condition: &Scalar) -> bool {
    !can_fail(condition, false) && !condition.has_subquery()
}
