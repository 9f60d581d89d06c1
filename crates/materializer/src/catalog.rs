//! The layouts of a table's views.

use std::sync::Arc;

use moka::sync::Cache;
use tallyhouse_ledger::{State, StateReader, Table, TableId, ViewId};
use tallyhouse_primitives::Digest;
use tallyhouse_schema::Layout;
use tallyhouse_views::ViewLayout;

const MAX_CACHED_VIEWS: u64 = 4_096;

/// A view with what follows from its definition.
#[derive(Debug)]
pub struct PreparedView {
    pub id: ViewId,
    pub layout: ViewLayout,
    pub layout_digest: Digest,
    pub table_layout: Layout,
}

impl PreparedView {
    pub fn new(id: ViewId, layout: ViewLayout, table_layout: Layout) -> Self {
        Self {
            id,
            layout_digest: layout.compute_digest(),
            layout,
            table_layout,
        }
    }
}

/// View ids are never reused, so entries stay valid. `None` is a definition without a layout.
pub(crate) struct Catalog(Cache<(TableId, ViewId), Option<Arc<PreparedView>>>);

impl Catalog {
    pub fn new() -> Self {
        Self(Cache::new(MAX_CACHED_VIEWS))
    }

    /// Returns the views of `table` in order of id.
    pub fn list_views(&self, state: &State, table: &Table) -> Vec<Arc<PreparedView>> {
        let (geometry, schema) = (state.genesis().geometry(), &table.definition.schema);
        let mut views = Vec::from_iter(state.list_views(table.id).iter().filter_map(|view| {
            self.0.get_with((table.id, view.id), || {
                let layout = ViewLayout::new(geometry, schema, &view.definition)
                    .inspect_err(|error| tracing::warn!(view.name, %error, "ignoring a view"));
                let table_layout = Layout::new(schema);
                Some(Arc::new(PreparedView::new(
                    view.id,
                    layout.ok()?,
                    table_layout,
                )))
            })
        }));
        views.sort_by_key(|view| view.id);
        views
    }
}
