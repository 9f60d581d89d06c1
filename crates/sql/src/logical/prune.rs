//! Removal of unused columns, so that they are not proved.

use std::collections::BTreeSet;

use super::{ColumnSet, Node, Relation, Scalar, Scan};

#[derive(Default)]
struct SharedColumns {
    /// The index of a [`Node::Shared`], and that of an output column that any of its copies needs.
    needed: BTreeSet<(usize, usize)>,
    /// Whether each operator that depends on the order of its input stays as it is.
    keeps_selections: bool,
}

/// Removes the columns that do not affect the result, and the [`Node::Shared`] nodes.
pub fn prune_columns(relation: &mut Relation) {
    let mut shared = SharedColumns::default();
    loop {
        let (mut pruned, previous_count) = (relation.clone(), shared.needed.len());
        prune_query(&mut pruned, &mut shared);
        if shared.needed.len() == previous_count {
            *relation = pruned;
            return;
        }
    }
}

/// Prunes a part of a pruned relation again. Its copies of `WITH` queries are no longer marked, and must
/// keep the columns that they share with the others.
pub fn prune_above_selections(relation: &mut Relation) {
    let mut shared = SharedColumns {
        keeps_selections: true,
        ..SharedColumns::default()
    };
    prune_query(relation, &mut shared);
}

fn prune_query(relation: &mut Relation, shared: &mut SharedColumns) {
    let columns = ColumnSet::from_iter(relation.list_columns());
    prune_relation(relation, &columns, shared);
}

/// Removes the outputs that are not in `used`, and puts a projection above each scan and its
/// filter, unless an aggregation or a projection is there already.
fn prune_relation(relation: &mut Relation, used: &ColumnSet, shared: &mut SharedColumns) {
    if shared.keeps_selections && relation.selects_by_row_order() {
        return;
    }
    let mut input_columns = ColumnSet::new();
    match &mut relation.node {
        Node::Project(outputs) => outputs.retain(|(column, _)| used.contains(column)),
        Node::Aggregate(grouping) => grouping.calls.retain(|(column, _)| used.contains(column)),
        Node::SetOperation { .. } => input_columns.extend(relation.inputs[0].list_columns()),
        &mut Node::Shared(query_index) => {
            *relation = relation.inputs.remove(0);
            for (index, column) in relation.list_columns().into_iter().enumerate() {
                if used.contains(&column) || shared.needed.contains(&(query_index, index)) {
                    shared.needed.insert((query_index, index));
                    input_columns.insert(column);
                }
            }
            return prune_relation(relation, &input_columns, shared);
        }
        _ => input_columns.clone_from(used),
    }
    for subquery in relation.node.list_subqueries_mut() {
        prune_query(subquery, shared);
    }
    for scalar in relation.node.list_scalars() {
        scalar.collect_columns(&mut input_columns);
    }
    for input in &mut relation.inputs {
        prune_relation(input, &input_columns, shared);
        let needs_projection = !matches!(
            relation.node,
            Node::Filter(_) | Node::Project(_) | Node::Aggregate(_)
        );
        if let Some(scan) = find_filtered_scan(input).filter(|_| needs_projection) {
            let columns = scan
                .columns
                .iter()
                .zip(scan.table.schema.columns())
                .filter(|(id, _)| input_columns.contains(id));
            let outputs = columns
                .map(|(id, column)| (*id, Scalar::from_column(*id, column.data_type.into())))
                .collect();
            *input = input.take().apply(Node::Project(outputs));
        }
    }
}

pub(super) fn find_filtered_scan(relation: &Relation) -> Option<&Scan> {
    match &relation.node {
        Node::Scan(scan) => Some(scan),
        Node::Filter(_) => find_filtered_scan(&relation.inputs[0]),
        _ => None,
    }
}
