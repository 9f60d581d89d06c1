//! Conditions on groups, which PostgreSQL applies before it evaluates their other columns.

use std::collections::BTreeMap;

use super::{
    outer_join::{can_fail, has_format_3_plans},
    source::is_source,
};
use crate::logical::{AggregateKind, ColumnSet, Node, Operator, Relation, Scalar};

/// If `relation` is a filter, moves its conditions below the aggregates and projections that can fail.
/// A group that they exclude then raises no error.
pub fn push_group_conditions(relation: &mut Relation) {
    if has_format_3_plans(relation)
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
            let common_keys = (grouping.keys.iter().enumerate())
                .filter(|(index, _)| grouping.sets.iter().all(|set| set[*index]));
            let keys = BTreeMap::from_iter(common_keys.map(|(_, key)| key.clone()));
            let columns = condition.list_columns();
            let is_moved = grouping.calls.iter().any(|(_, call)| {
                can_fail(&call.argument, call.kind != AggregateKind::Count)
                    || can_fail(&call.filter, false)
            }) && !columns.is_empty()
                && columns.iter().all(|column| keys.contains_key(column))
                && condition.substitute(&keys).is_ok()
                && !has_subquery(&condition);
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
    !can_fail(condition, false) && !has_subquery(condition)
}

fn has_subquery(scalar: &Scalar) -> bool {
    matches!(scalar.operator, Operator::Subquery(..)) || scalar.operands.iter().any(has_subquery)
}
