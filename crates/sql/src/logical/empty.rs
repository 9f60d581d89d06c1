//! `LIMIT 0` and `WHERE false`, with which tools ask for a query's columns. They read no table.

use super::{JoinKind, Node, Relation, Scalar, fold::fold_scalar};
use crate::{Datum, local::Evaluator};

/// Replaces each part of `relation` that has no rows, whatever the tables hold, by a constant.
pub fn remove_empty_relations(relation: &mut Relation) {
    relation.rewrite_nodes(&mut remove_empty_relation);
}

fn remove_empty_relation(relation: &mut Relation) {
    if is_always_empty(relation) && !needs_empty_plans(relation) {
        remove_rows(relation);
    }
}

/// Replaces `relation` by a constant with its columns and no rows.
pub fn remove_rows(relation: &mut Relation) {
    let (columns, rows) = (relation.list_columns(), Vec::new());
    *relation = Relation::new(Node::Values { columns, rows }, []);
}

fn is_always_empty(relation: &Relation) -> bool {
    let folds_to = |scalar: &Scalar, expected: Datum| {
        scalar.list_columns().is_empty() && {
            let mut scalar = scalar.clone();
            fold_scalar(&mut scalar, &Evaluator::default()).is_ok()
                && scalar.as_literal() == Some(&expected)
        }
    };
    match &relation.node {
        Node::Limit { limit, .. } if folds_to(limit, Datum::Integer(0)) => true,
        Node::Filter(conjuncts)
            if conjuncts
                .iter()
                .any(|conjunct| folds_to(conjunct, Datum::Boolean(false))) =>
        {
            true
        }
        Node::Join(JoinKind::Left, _) => is_always_empty(&relation.inputs[0]),
        Node::Join(JoinKind::Inner, _)
        | Node::Filter(_)
        | Node::Project(_)
        | Node::Shared(_)
        | Node::Window(_)
        | Node::Sort(_) => relation.inputs.iter().any(is_always_empty),
        _ => false,
    }
}

/// A saved answer of format 1 has proofs even for a query without rows.
fn needs_empty_plans(relation: &Relation) -> bool {
    matches!(&relation.node, Node::Scan(scan) if !scan.table.get_rules().omits_empty_plans)
        || relation.inputs.iter().any(needs_empty_plans)
}
