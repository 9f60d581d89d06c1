//! The materialized views that a query can name.

use tallyhouse_ledger_types::{ProvenState, StateReader, TableName};
use tallyhouse_plan::ViewKind;
use tallyhouse_sql::NamedView;

/// The read that `StateQuery::View` proves: the table and the definition of a materialized view.
pub fn find_view(state: &ProvenState<'_>, name: &TableName) -> Option<(TableName, NamedView)> {
    let table = state.get_table(state.find_view_table(name)?)?;
    let views = state.list_views(table.id);
    let view = views.iter().find(|view| view.name == name.name)?;
    let (table_name, first_name) = (
        &table.definition.name,
        &table.definition.alterations.first_name,
    );
    let view = NamedView {
        definition: view.definition.clone(),
        table_name: first_name.as_ref().map(|_| table_name.name.clone()),
    };
    (view.definition.kind == ViewKind::Materialized).then(|| (table_name.clone(), view))
}
