//! Makes the copies of one subquery equal, so that `GROUP BY` and `ORDER BY` match them. Each is
//! bound with its own column identifiers.

use std::collections::HashMap;

use super::{Binder, MAX_SELECT_ENTRIES};
use crate::logical::{ColumnId, Node, Operator, Relation, Scalar};

impl Binder<'_> {
    /// Replaces the subquery that `scalar` tests or returns by an earlier copy in this `SELECT`.
    pub(super) fn intern_subquery(&mut self, scalar: &mut Scalar) {
        let Operator::Subquery(_, relation) = &mut scalar.operator else {
            return (scalar.operands.iter_mut()).for_each(|operand| self.intern_subquery(operand));
        };
        let canonical = build_canonical_form(relation);
        let subqueries = &mut self.get_scope().subqueries;
        match subqueries.iter().find(|(other, _)| *other == canonical) {
            Some((_, first)) => **relation = first.clone(),
            None if subqueries.len() < MAX_SELECT_ENTRIES => {
                subqueries.push((canonical, Relation::clone(relation)))
            }
            None => {}
        }
    }
}

/// Numbers the columns that `relation` defines in order of appearance, after its outer columns.
fn build_canonical_form(relation: &Relation) -> Relation {
    let outer_columns = relation.list_outer_columns();
    let mut allocator = outer_columns.last().copied().unwrap_or_default();
    allocator.allocate();
    let mut mapping: HashMap<_, _> = outer_columns.iter().map(|id| (*id, *id)).collect();
    let mut canonical = relation.clone();
    visit_relation_columns(&mut canonical, &mut |id| {
        *id = *mapping.entry(*id).or_insert_with(|| allocator.allocate())
    });
    canonical
}

fn visit_relation_columns(relation: &mut Relation, visit: &mut dyn FnMut(&mut ColumnId)) {
    match &mut relation.node {
        Node::Scan(scan) => scan.columns.iter_mut().for_each(&mut *visit),
        Node::Values { columns, .. } => columns.iter_mut().for_each(&mut *visit),
        Node::Project(outputs) => outputs.iter_mut().for_each(|(id, _)| visit(id)),
        Node::Window(calls) => calls.iter_mut().for_each(|(id, _)| visit(id)),
        Node::Aggregate(grouping) => {
            grouping.keys.iter_mut().for_each(|(id, _)| visit(id));
            grouping.calls.iter_mut().for_each(|(id, _)| visit(id));
            visit(&mut grouping.set_column);
        }
        _ => {}
    }
    for scalar in relation.node.list_scalars_mut() {
        visit_scalar_columns(scalar, visit);
    }
    for input in &mut relation.inputs {
        visit_relation_columns(input, visit);
    }
}

fn visit_scalar_columns(scalar: &mut Scalar, visit: &mut dyn FnMut(&mut ColumnId)) {
    match &mut scalar.operator {
        Operator::Column(id) => visit(id),
        Operator::Subquery(_, relation) => visit_relation_columns(relation, visit),
        _ => {}
    }
    for operand in &mut scalar.operands {
        visit_scalar_columns(operand, visit);
    }
}
