//! Default indexes, the replacement of a view, and the attestations that a saved unit keeps.

use std::sync::Arc;

use tallyhouse_plan::{Expr, ViewDefinition};
use tallyhouse_primitives::Level;
use tallyhouse_schema::Role;

use super::{Executor, metadata_size::count_view_bytes};
use crate::state::entry::{TableUsages, ViewNames, Views};
use tallyhouse_ledger_types::{
    MAX_DEFAULT_INDEXES, Rejection, StateReader, TableId, Unit, View, ViewAttestation, ViewId,
    compute_inherited_root, internal::check_limit,
};

/// The limit under which records without `indexes_measures` were executed, and so must be replayed.
const MAX_DEFAULT_INDEXES_WITHOUT_MEASURES: usize = 16;

fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

impl Executor {
    /// Creates an index on each date and timestamp, then on each dimension, and then, if
    /// `indexes_measures`, on each measure. Their ids are fixed, so it must run at most once for a table.
    pub(super) fn create_default_indexes(&mut self, table: TableId, indexes_measures: bool) {
        let Some(definition) = self.state.get_table(table).map(|table| table.definition) else {
            return;
        };
        let (owner, table_name) = (definition.name.namespace, &definition.name.name);
        let mut columns = Vec::from_iter(
            definition
                .schema
                .iter_columns()
                .filter(|(_, x)| !x.is_hidden()),
        );
        columns.retain(|(_, column)| match column.role {
            Role::Identifier => false,
            Role::Dimension => true,
            Role::Measure if indexes_measures => true,
            Role::Measure | Role::Plain | Role::Time => column.data_type.ticks_per_day().is_some(),
        });
        columns.sort_by_key(|(_, x)| {
            (
                x.data_type.ticks_per_day().is_none(),
                x.role == Role::Measure,
            )
        });
        columns.truncate(match indexes_measures {
            true => MAX_DEFAULT_INDEXES,
            false => MAX_DEFAULT_INDEXES_WITHOUT_MEASURES,
        });
        let first_id = ViewId::get_first_default(columns.len()).0;
        for (id, (index, column)) in (first_id..).zip(columns) {
            let names = [
                format!("{table_name}_{}_default_idx", column.name),
                format!("table_{table}_column_{index}_default_idx"),
            ];
            let Some(name) = (names.into_iter()).find(|x| self.check_new_name(owner, x).is_ok())
            else {
                continue;
            };
            let [index_name, table_name, column_name] =
                [&name, table_name, &column.name].map(|name| quote_identifier(name));
            let sql = format!("CREATE INDEX {index_name} ON {table_name} ({column_name})");
            let view = View {
                id: ViewId(id),
                name: name.clone(),
                definition: ViewDefinition::for_index(sql, vec![Expr::Value(index)]),
            };
            self.state.put::<Views>(table, name.clone(), Arc::new(view));
            self.state.put::<ViewNames>(owner, name, table);
        }
    }

    /// Gives `view` a new id and `definition`, so that holders derive it again. No quota prevents that.
    pub(super) fn replace_view(
        &mut self,
        table: TableId,
        view: &View,
        definition: ViewDefinition,
    ) -> Result<(), Rejection> {
        let (is_default, version) = (view.id.is_default_index(), self.version);
        let next_id = (self.state.get_table_usage(table).unwrap_or_default()).created_view_count;
        if !is_default {
            check_limit("the view id", next_id, ViewId::FIRST_DEFAULT.0 - 1)?;
        }
        let replacement = View {
            id: match is_default {
                true => view.id.get_next_default(),
                false => ViewId(next_id),
            },
            name: view.name.clone(),
            definition,
        };
        self.recount_metadata(table);
        self.state.update::<TableUsages>((), table, |usage| {
            usage.created_view_count += u32::from(!is_default);
            usage.metadata_bytes += count_view_bytes(&replacement, version);
            usage.metadata_bytes -= count_view_bytes(view, version);
        });
        self.state.remove_view_generations(table, view.id);
        (self.state).put::<Views>(table, view.name.clone(), Arc::new(replacement));
        Ok(())
    }

    /// Stores `unit`. Of each existing view it keeps its own attestation, or else an inherited one.
    pub(super) fn save_unit(&mut self, table: TableId, mut unit: Unit) -> Result<(), Rejection> {
        if !unit.views.is_empty() {
            let content = self.state.get_content(table)?;
            let replaced = content.list_units_from(unit.id, unit.row_count.into());
            let blocks = Vec::from_iter(replaced.take_while(|x| x.id.level == Level::Block));
            let chain = (unit.find_attestation(ViewId::BLOCK_CHAIN)).filter(|_| {
                self.get_rules().has_inherited_views && unit.id.level == Level::Segment
            });
            let inherit = |view: ViewId| {
                let attestations = (blocks.iter())
                    .map_while(|block| block.find_attestation(view).filter(|x| x.page_count > 0));
                let roots = Vec::from_iter(attestations.clone().map(|x| x.root));
                let block_count = self.genesis.geometry().fanout();
                (!roots.is_empty()).then_some(ViewAttestation {
                    view: view.to_inherited(),
                    root: compute_inherited_root(chain?.root, block_count, &roots),
                    page_count: attestations.fold(0, |sum, x| x.page_count.saturating_add(sum)),
                })
            };
            let find_attestation = |view: &Arc<View>| {
                (unit.find_attestation(view.id))
                    .or(unit.find_attestation(view.id.to_inherited()))
                    .or_else(|| inherit(view.id))
            };
            let views = self.state.list_views(table);
            unit.views = views.iter().filter_map(find_attestation).collect();
            unit.views.sort_by_key(|attestation| attestation.view);
        }
        self.edit_content(table)?.insert_unit(Arc::new(unit));
        Ok(())
    }
}
