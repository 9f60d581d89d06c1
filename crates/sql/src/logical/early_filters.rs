//! Applies each condition as early as PostgreSQL can, so that the rows it excludes raise no error.
//!
//! A grant may deny the resulting plans, so this is only for a query that has failed without it.

use super::{
    ColumnSet, JoinKind, Node, Relation, Scalar,
    constant_columns::{infer_constants, list_conjuncts},
};
use crate::{Datum, local::Evaluator};

/// Copies the conjuncts of each filter and join below the operators that they commute with. Returns whether
/// there was any such conjunct.
pub fn add_early_filters(relation: &mut Relation) -> bool {
    copy_conjuncts(relation) | add_implied_filters(relation)
}

fn copy_conjuncts(relation: &mut Relation) -> bool {
    let mut is_changed = false;
    let subqueries = relation.node.list_subqueries_mut();
    for child in subqueries.into_iter().chain(&mut relation.inputs) {
        is_changed |= copy_conjuncts(child);
    }
    for conjunct in list_conjuncts(&relation.node) {
        is_changed |= apply_conjunct(relation, conjunct);
    }
    is_changed
}

/// Copies the equalities that follow from those of each filter or join, and from known constants.
fn add_implied_filters(relation: &mut Relation) -> bool {
    let mut is_changed = false;
    for equality in infer_constants(relation).1 {
        is_changed |= apply_conjunct(relation, equality);
    }
    let subqueries = relation.node.list_subqueries_mut();
    for child in subqueries.into_iter().chain(&mut relation.inputs) {
        is_changed |= add_implied_filters(child);
    }
    is_changed
}

/// Copies `conjunct` below `relation`, a filter or join whose condition implies it.
fn apply_conjunct(relation: &mut Relation, conjunct: Scalar) -> bool {
    match (&relation.node, relation.inputs.as_mut_slice()) {
        (Node::Filter(_), [input]) => {
            has_columns(input, &conjunct) && filter_inputs(input, conjunct)
        }
        (Node::Join(JoinKind::Inner, _), _) => filter_inputs(relation, conjunct),
        (Node::Join(JoinKind::Left, _), [_, right]) if has_columns(right, &conjunct) => {
            add_filter(right, conjunct);
            true
        }
        _ => false,
    }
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
