//! `WITH` queries whose rows depend on how ties are broken.
//!
//! Each reference to a `WITH` query is a copy of it. A plan returns rows in the order of the columns
//! that it reads, so copies select the same rows only if they are rewritten and pruned identically.

use super::{ColumnId, Node, Relation};
use crate::Access;

impl Relation {
    /// Returns whether the result depends on the order in which a plan returns a table's rows. Under
    /// an aggregate grant, the order of groups is the same for any selection of columns.
    pub fn depends_on_row_order(&self) -> bool {
        self.selects_by_row_order() || self.inputs.iter().any(Self::depends_on_row_order)
    }

    /// As [`Self::depends_on_row_order`], for this node alone.
    pub(super) fn selects_by_row_order(&self) -> bool {
        matches!(
            self.node,
            Node::Limit { .. } | Node::DistinctOn(_) | Node::Window(_)
        ) && self.reads_rows()
    }

    /// Returns the first column of each scan from which a plan may select one row for each key.
    pub fn list_selection_scans(&mut self) -> Vec<ColumnId> {
        let mut columns = Vec::new();
        self.visit_nodes(&mut |selection| {
            if matches!(selection.node, Node::DistinctOn(_) | Node::Window(_)) {
                let mut input = &selection.inputs[0];
                while let Node::Sort(_) | Node::Project(_) | Node::Filter(_) = input.node {
                    input = &input.inputs[0];
                }
                if let Node::Scan(scan) = &input.node {
                    columns.extend(scan.columns.first());
                }
            }
        });
        columns
    }

    fn reads_rows(&self) -> bool {
        matches!(&self.node, Node::Scan(scan) if scan.table.access == Access::Select)
            || self.inputs.iter().any(Self::reads_rows)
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
