//! Applies each condition as early as PostgreSQL can, so that the rows it excludes raise no error.
//!
//! A grant may deny the resulting plans, so this is only for a query that has failed without it.

use super::{ColumnSet, JoinKind, Node, Relation, Scalar};
use crate::{Datum, local::Evaluator};

/// Copies the conjuncts of each filter below the operators that they commute with. Returns whether
/// there was any such conjunct.
pub fn add_early_filters(relation: &mut Relation) -> bool {
    let mut is_changed = false;
    let subqueries = relation.node.list_subqueries_mut();
    for child in subqueries.into_iter().chain(&mut relation.inputs) {
        is_changed |= add_early_filters(child);
    }
    if let Node::Filter(conjuncts) = &relation.node {
        let input = &mut relation.inputs[0];
        for conjunct in Scalar::all(conjuncts.clone()).into_conjuncts() {
            if has_columns(input, &conjunct) {
                is_changed |= filter_inputs(input, conjunct);
            }
        }
    }
    is_changed
}

/// Adds `condition`, which reads the output of `relation`, to those inputs that decide it. Returns
/// whether there are any.
fn filter_inputs(relation: &mut Relation, mut condition: Scalar) -> bool {
    let columns = condition.list_columns();
    let is_on_keys =
        |keys: &[Scalar]| columns.is_subset(&keys.iter().filter_map(Scalar::as_column).collect());
    let mut input_count = relation.inputs.len();
    let is_commutative = match &relation.node {
        Node::Filter(_)
        | Node::Sort(_)
        | Node::SetOperation { .. }
        | Node::Join(JoinKind::Inner, _) => true,
        Node::Join(JoinKind::Left, _) => {
            input_count = 1 + usize::from(rejects_nulls(&condition));
            true
        }
        Node::DistinctOn(keys) => is_on_keys(keys),
        Node::Window(calls) => (calls.iter()).all(|(_, call)| is_on_keys(&call.window.partition)),
        Node::Project(outputs) => {
            (condition.substitute(&outputs.iter().cloned().collect())).is_ok()
        }
        Node::Aggregate(grouping) => grouping.substitute_common_keys(&mut condition),
        _ => false,
    };
    let mut is_added = false;
    for input in &mut relation.inputs[..input_count] {
        if is_commutative && has_columns(input, &condition) {
            add_filter(input, condition.clone());
            is_added = true;
        }
    }
    is_added
}

fn add_filter(relation: &mut Relation, condition: Scalar) {
    if let Node::Filter(conjuncts) = &mut relation.node {
        if !filter_inputs(&mut relation.inputs[0], condition.clone()) {
            conjuncts.push(condition);
        }
    } else if !filter_inputs(relation, condition.clone()) {
        *relation = relation.take().apply(Node::Filter(vec![condition]));
    }
}

/// Returns whether `condition` excludes a row in which all its columns are NULL.
fn rejects_nulls(condition: &Scalar) -> bool {
    let mut constant = condition.clone();
    erase_columns(&mut constant);
    !constant.has_subquery()
        && matches!(
            Evaluator::default().evaluate_constant(&constant),
            Ok(Datum::Null | Datum::Boolean(false))
        )
}

fn erase_columns(scalar: &mut Scalar) {
    if scalar.as_column().is_some() {
        *scalar = Scalar::from_datum(Datum::Null, scalar.sql_type);
    }
    scalar.operands.iter_mut().for_each(erase_columns);
}

fn has_columns(relation: &Relation, condition: &Scalar) -> bool {
    (condition.list_columns()).is_subset(&ColumnSet::from_iter(relation.list_columns()))
}
