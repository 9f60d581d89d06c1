//! Removal of unused columns, so that they are not proved.

use super::{ColumnSet, Node, Operator, Relation, Scalar, Scan};

/// Removes the outputs that are not in `used`, and puts a projection above each scan and its
/// filter, unless an aggregation or a projection is there already.
pub fn prune_columns(relation: &mut Relation, used: &ColumnSet) {
    let mut input_columns = ColumnSet::new();
    match &mut relation.node {
        Node::Project(outputs) => outputs.retain(|(column, _)| used.contains(column)),
        Node::Aggregate(grouping) => grouping.calls.retain(|(column, _)| used.contains(column)),
        Node::SetOperation { .. } => input_columns.extend(relation.inputs[0].list_columns()),
        _ => input_columns.clone_from(used),
    }
    for scalar in relation.node.list_scalars_mut() {
        prune_subqueries(scalar);
        scalar.collect_columns(&mut input_columns);
    }
    for input in &mut relation.inputs {
        prune_columns(input, &input_columns);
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

fn prune_subqueries(scalar: &mut Scalar) {
    if let Operator::Subquery(_, relation) = &mut scalar.operator {
        let columns = ColumnSet::from_iter(relation.list_columns());
        prune_columns(relation, &columns);
    }
    scalar.operands.iter_mut().for_each(prune_subqueries);
}
