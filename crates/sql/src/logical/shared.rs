//! `WITH` queries whose rows depend on how ties are broken.
//!
//! Each reference to a `WITH` query is a copy of it. A plan returns rows in the order of the columns
//! that it reads, so copies select the same rows only if they are rewritten and pruned identically.

use super::{Node, Relation, Scalar, Scan, SortKey, WindowFunction};
use crate::{Access, lower::MAX_READ_ROWS};

/// Returns the scan below the filters and projections `rows`, if a plan may select among them.
fn find_provable_scan(rows: &Relation) -> Option<&Scan> {
    match &rows.node {
        Node::Scan(scan) => Some(scan).filter(|Scan { table, .. }| {
            table.get_rules().has_joins
                && (table.access != Access::Select || table.row_count > MAX_READ_ROWS)
        }),
        Node::Filter(_) | Node::Project(_) => find_provable_scan(&rows.inputs[0]),
        _ => None,
    }
}

/// Appends to `order` each column of the pruned `rows` that neither it nor `partition` has.
fn complete_order(order: &mut Vec<SortKey>, partition: &[Scalar], rows: &Relation) {
    match &rows.node {
        Node::Filter(_) => complete_order(order, partition, &rows.inputs[0]),
        Node::Project(outputs) if find_provable_scan(rows).is_some() => {
            for (column, output) in outputs {
                let value = Scalar::from_column(*column, output.sql_type);
                if !partition.contains(&value) && order.iter().all(|key| key.value != value) {
                    order.push(SortKey {
                        value,
                        is_descending: true,
                        has_nulls_first: false,
                    });
                }
            }
        }
        _ => {}
    }
}

impl Relation {
    /// Returns whether the result depends on the order in which a plan returns a table's rows. Under
    /// an aggregate grant, the order of groups is the same for any selection of columns.
    pub fn depends_on_row_order(&self) -> bool {
        match self.node {
            Node::Limit { .. } | Node::DistinctOn(_) | Node::Window(_) if self.reads_rows() => true,
            Node::DistinctOn(_) | Node::Window(_) | Node::Sort(_)
                if find_provable_scan(&self.inputs[0]).is_some() =>
            {
                true
            }
            _ => self.inputs.iter().any(Self::depends_on_row_order),
        }
    }

    fn reads_rows(&self) -> bool {
        matches!(&self.node, Node::Scan(scan) if scan.table.access == Access::Select)
            || self.inputs.iter().any(Self::reads_rows)
    }

    /// Orders each selection of one row for a key by all its columns, once they are pruned. A plan that
    /// proves the selection then breaks ties like every other copy, whichever columns it aggregates.
    pub(super) fn break_ties(&mut self) {
        self.visit_nodes(
            &mut |relation| match (&mut relation.node, &mut relation.inputs[..]) {
                (Node::DistinctOn(keys), [input]) => {
                    if find_provable_scan(input).is_some() {
                        *input = input.take().apply(Node::Sort(Vec::new()));
                    }
                    if let Node::Sort(order) = &mut input.node {
                        complete_order(order, keys, &input.inputs[0]);
                    }
                }
                (Node::Window(calls), [input]) => {
                    if let [(_, call)] = &mut calls[..]
                        && call.function == WindowFunction::RowNumber
                    {
                        complete_order(&mut call.window.order, &call.window.partition, input);
                    }
                }
                _ => {}
            },
        );
    }

    /// Calls `rewrite` on each node, parents first. In subqueries it does so only below a
    /// [`Node::Shared`], whose other copies can be outside of subqueries.
    pub fn rewrite_nodes(&mut self, rewrite: &mut dyn FnMut(&mut Self)) {
        self.rewrite_subtree(true, rewrite);
    }

    fn rewrite_subtree(&mut self, mut is_enabled: bool, rewrite: &mut dyn FnMut(&mut Self)) {
        is_enabled |= matches!(self.node, Node::Shared(_));
        if is_enabled {
            rewrite(self);
        }
        for subquery in self.node.list_subqueries_mut() {
            subquery.rewrite_subtree(false, rewrite);
        }
        for input in &mut self.inputs {
            input.rewrite_subtree(is_enabled, rewrite);
        }
    }
}
