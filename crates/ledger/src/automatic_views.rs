//! Who chooses a table's automatic views, from whose queries, and which generations they can have.

use std::sync::Arc;

use tallyhouse_plan::ViewKind;
use tallyhouse_primitives::{Identity, NodeId};

use crate::{State, state::entry::Grants};
use tallyhouse_ledger_types::{GenerationId, Grantee, Privilege, StateReader, TableId, View};

impl State {
    /// Returns them in order of id.
    pub fn list_automatic_views(&self, table: TableId) -> Vec<Arc<View>> {
        let mut views = self.list_views(table);
        views.retain(|view| view.definition.kind == ViewKind::Automatic);
        views.sort_by_key(|view| view.id);
        views
    }

    /// Returns the coordinators of `table`, or none unless its owner allows automatic views.
    pub fn list_view_selectors(&self, table: TableId) -> Vec<NodeId> {
        let replication = self.get_replication(table);
        match replication.automatic_views_percent > 0 && replication.replicated_segments > 0 {
            true => self.list_coordinators(table).unwrap_or_default(),
            false => Vec::new(),
        }
    }

    /// Returns whether `buyer` has credits, or a grant that names it. Other keys cost nothing to create.
    pub fn is_funded_buyer(&self, table: TableId, buyer: Identity) -> bool {
        let account = self.get_account(buyer);
        [Privilege::Select, Privilege::Aggregate]
            .into_iter()
            .any(|privilege| {
                self.get::<Grants>(&table, &(Grantee::Key(buyer), privilege))
                    .is_some()
                    || account.balance.max(account.escrowed) > 0
                        && self.check_privilege(table, buyer, privilege).is_ok()
            })
    }

    /// Returns whether `id` names a partition of an automatic view, or whole runs of one before format 6.
    pub(crate) fn is_automatic_generation(&self, table: TableId, id: GenerationId) -> bool {
        let runs = self.list_index_runs(table);
        let (first, last) = (
            runs.binary_search_by_key(&id.segments.start, |run| run.start),
            runs.binary_search_by_key(&id.segments.end, |run| run.end),
        );
        let has_valid_segments = match self.get_rules().has_default_automatic_views {
            true => id.segments.is_partition(),
            false => matches!((first, last), (Ok(first), Ok(last)) if first <= last),
        };
        has_valid_segments
            && self
                .list_automatic_views(table)
                .iter()
                .any(|view| view.id == id.view)
    }
}
