//! The ways to prove an aggregate of groups that a grant denies or withholds.

use super::Execution;
use crate::lower::{has_nested_aggregation, rewrite_totals};

impl Execution {
    /// Returns equivalent executions that reveal fewer groups, in order of cost. The first aggregates
    /// rows in place of groups, and the second also hides the remaining inner groups.
    pub(super) fn list_rewrites(mut self) -> Vec<Self> {
        let mut rewrites = Vec::new();
        if rewrite_totals(&mut self.relation, &mut self.allocator) {
            rewrites.push(self.clone());
        }
        let can_hide_groups =
            (self.tables.values()).all(|table| table.get_rules().has_hidden_inner_groups);
        if can_hide_groups && has_nested_aggregation(&self.relation) {
            self.hides_inner_groups = true;
            rewrites.push(self);
        }
        rewrites
    }
}
