//! Adding, renaming, widening and dropping columns. Only a later rewrite changes stored units.

use std::{collections::BTreeSet, sync::Arc};

use tallyhouse_plan::{AggregatePolicy, Expr, TableBounds, ViewKind};
use tallyhouse_primitives::{Digest, Identity};
use tallyhouse_schema::{
    ColumnChange, ColumnIndex, Layout, MAX_COLUMNS, Role, SchemaDelta, TableSchema,
};

use super::{Executor, catalog::reject_input};
use crate::state::entry::{Allowances, Collection, Grants, TableDefinitions};
use tallyhouse_ledger_types::{
    Grant, Grantee, MAX_DICTIONARY_VALUES, Rejection, StateReader, TableDefinition, TableId, View,
    internal::check_limit,
};

/// Each change validates the whole schema.
const MAX_COLUMN_CHANGES: usize = 64;
/// Every reader of a table downloads its earlier schemas.
const MAX_HISTORY_ENTRIES: usize = 1_024;

/// A materialized view that is read by name runs its text, which may name a column that its plan omits.
fn is_used_by_view(view: &View, index: ColumnIndex, name: &str) -> bool {
    let definition = &view.definition;
    let (sql, name) = (definition.sql.to_lowercase(), name.to_lowercase());
    let is_name_character = |x: char| x.is_alphanumeric() || x == '_' || x == '\'';
    let is_identifier = |(start, _)| {
        let (before, after) = (&sql[..start], &sql[start + name.len()..]);
        !before.ends_with(is_name_character)
            && !after.starts_with(|x| is_name_character(x) || x == '(')
    };
    let has_column = |x: &Expr| x.list_columns().contains(&index);
    if definition.has_implicit_columns {
        return definition.plan.group_keys.iter().any(has_column);
    }
    definition.plan.iter_expressions().any(has_column)
        || definition.kind == ViewKind::Materialized && sql.match_indices(&name).any(is_identifier)
}

fn list_policy_columns(policy: &AggregatePolicy) -> impl Iterator<Item = ColumnIndex> {
    (policy.expressions.iter().flat_map(Expr::list_columns))
        .chain(policy.suppression.contributors.map(|x| x.column))
        .chain(policy.extensions.weight_columns.iter().copied())
}

impl Executor {
    pub(super) fn change_columns(
        &mut self,
        signer: Identity,
        table: TableId,
        changes: &[ColumnChange],
    ) -> Result<(), Rejection> {
        check_limit(
            "the number of column changes",
            changes.len(),
            MAX_COLUMN_CHANGES,
        )?;
        let definition = self.check_owner(signer, table)?;
        let old = &definition.schema;
        let schema = (changes.iter())
            .try_fold(old.clone(), |schema, x| schema.apply_change(x))
            .map_err(reject_input)?;
        if schema.is_noise_pending() && schema.find_seed_column().is_some() != definition.is_mutable
        {
            return Err(reject_input(
                "row noise needs a column for its seeds exactly if the table is mutable",
            ));
        }
        if definition.is_mutable {
            // DELETE and UPDATE plan with the row id as one more column.
            check_limit(
                "a mutable table's column count",
                schema.count_declared_columns(),
                MAX_COLUMNS - 1,
            )?;
        }
        self.check_grant_columns(table, &schema)?;
        self.release_view_columns(signer, table, old, &schema)?;
        self.replace_row_key_views(signer, table, old, &schema)?;
        self.replace_widened_views(table, old, &schema)?;
        self.check_dictionaries(table, old, &schema)?;
        self.keep_unlimited_dimension(table, old, &schema);
        // All blocks of a segment have the same vectors, and all signers of a chunk clear the same ones.
        let list_histories =
            |x: &TableSchema| Vec::from_iter(x.columns().iter().map(|x| x.history));
        if list_histories(old) != list_histories(&schema) {
            self.close_open_segments(table, |_| true);
        }
        self.schedule_column_erasure(table, old, &schema);
        check_limit(
            "the number of the table's column changes",
            self.save_schema(table, schema)?.count_history_entries(),
            MAX_HISTORY_ENTRIES,
        )?;
        self.request_noise_pass(table)
    }

    /// Gives `table` a new schema version, unless it has `schema` already. Returns its definition.
    pub(super) fn save_schema(
        &mut self,
        table: TableId,
        schema: TableSchema,
    ) -> Result<Arc<TableDefinition>, Rejection> {
        let definition = self.load_definition(table)?;
        let old = &definition.schema;
        if schema.gains_duration_columns(old) {
            self.restrict_time_columns(table, old, &schema);
        }
        let content = self.edit_content(table)?;
        content.vector_count = Layout::new(&schema).vector_count() as u16;
        content.schema_digest = Some(Digest::hash_value("tallyhouse/table-schema/v4", &schema));
        let delta = (schema != *old).then(|| SchemaDelta::new(old, &schema));
        let mut definition = TableDefinition {
            schema,
            ..TableDefinition::clone(&definition)
        };
        definition.alterations.earlier_schemas.extend(delta);
        if self.get_rules().has_batch_preconditions && old.apply_drops(&definition.schema) != *old {
            definition.alterations.last_drop_version = definition.get_schema_version();
        }
        let definition = Arc::new(definition);
        (self.state).put::<TableDefinitions>((), table, definition.clone());
        Ok(definition)
    }

    pub(super) fn check_schema_version(
        &self,
        table: TableId,
        version: u16,
    ) -> Result<(), Rejection> {
        let table = self
            .state
            .get_table(table)
            .ok_or(Rejection::UnknownTable(table))?;
        match table.definition.alterations.earlier_schemas.len() == usize::from(version) {
            true => Ok(()),
            false => Err(Rejection::SchemaChanged),
        }
    }

    pub(super) fn iter_policies(
        &self,
        table: TableId,
    ) -> impl Iterator<Item = (Grantee, &AggregatePolicy)> {
        let leaves = self
            .state
            .entries
            .list_items(&Grants::compute_prefix(&table));
        leaves.filter_map(|leaf| match Grants::match_entry(&leaf.entry)? {
            ((grantee, _), Grant::Aggregate(terms)) => Some((*grantee, &terms.policy)),
            (_, Grant::Insert | Grant::Select | Grant::Delete | Grant::Update) => None,
        })
    }

    fn check_grant_columns(&self, table: TableId, schema: &TableSchema) -> Result<(), Rejection> {
        for (grantee, policy) in self.iter_policies(table) {
            let mut columns = list_policy_columns(policy).filter_map(|x| schema.get_column(x));
            if let Some(column) = columns.find(|column| column.history.is_dropped) {
                return Err(reject_input(format!(
                    "the AGGREGATE grant to {grantee} uses column {:?}; change or revoke it first",
                    column.name
                )));
            }
        }
        Ok(())
    }

    /// Drops the views that use a dropped column. Fails if a materialized view uses a dropped or renamed one.
    fn release_view_columns(
        &mut self,
        owner: Identity,
        table: TableId,
        old: &TableSchema,
        new: &TableSchema,
    ) -> Result<(), Rejection> {
        for ((index, old), new) in old
            .iter_columns()
            .zip(new.columns())
            .filter(|((_, x), y)| (&x.name, x.history) != (&y.name, y.history))
        {
            let mut views = self.state.list_views(table);
            views.retain(|view| is_used_by_view(view, index, &old.name));
            for view in views {
                if view.definition.kind == ViewKind::Materialized {
                    return Err(reject_input(format!(
                        "the materialized view {:?} uses column {:?}; drop that view first",
                        view.name, old.name
                    )));
                } else if new.history.is_dropped {
                    self.drop_view(owner, table, &view.name)?;
                }
            }
        }
        Ok(())
    }

    /// The sums of a view are divided by their bounds, so one that reads a widened column has a new layout. That
    /// of an index stays.
    fn replace_widened_views(
        &mut self,
        table: TableId,
        old: &TableSchema,
        new: &TableSchema,
    ) -> Result<(), Rejection> {
        let widened = (old.iter_columns().zip(new.columns()))
            .filter(|((_, x), y)| !x.has_dictionary() && x.integer_range() != y.integer_range());
        let widened = BTreeSet::from_iter(widened.map(|((index, _), _)| index));
        if widened.is_empty() {
            return Ok(());
        }
        let bounds = TableBounds::new(new, |_| MAX_DICTIONARY_VALUES, None);
        let mut automatic_ids = BTreeSet::new();
        for view in self.state.list_views(table) {
            let (definition, plan) = (&view.definition, &view.definition.plan);
            let mut columns = (plan.iter_expressions().flat_map(Expr::list_columns))
                .chain(definition.list_seed_columns(new));
            match definition.kind {
                _ if !columns.any(|x| widened.contains(&x)) => {}
                ViewKind::Index => {}
                ViewKind::Automatic => _ = automatic_ids.insert(view.id),
                ViewKind::Materialized => {
                    plan.validate(&bounds).map_err(|error| {
                        reject_input(format!(
                            "the materialized view {:?} cannot have the new type: {error}; drop that view first",
                            view.name
                        ))
                    })?;
                    self.replace_view(table, &view, definition.clone())?
                }
            }
        }
        self.drop_automatic_views(table, |id| automatic_ids.contains(&id))
    }

    /// Fails if a dictionary has a value that a new CHECK list lacks.
    fn check_dictionaries(
        &self,
        table: TableId,
        old: &TableSchema,
        new: &TableSchema,
    ) -> Result<(), Rejection> {
        for (index, dictionary) in self.state.get_content(table)?.dictionaries.iter() {
            if let Some((old, new)) = old.get_column(*index).zip(new.get_column(*index))
                && old.allowed_values != new.allowed_values
                && new.allowed_values.is_some()
                && let Some(value) = dictionary.iter_values().find(|x| !new.is_listed_value(x))
            {
                return Err(reject_input(format!(
                    "the CHECK list lacks {value:?}, which is in the dictionary of column {:?}",
                    new.name
                )));
            }
        }
        Ok(())
    }

    /// A buyer has had unlimited use of a table's only dimension, so it must not choose a second one.
    fn keep_unlimited_dimension(&mut self, table: TableId, old: &TableSchema, new: &TableSchema) {
        let allowances = self.iter_policies(table).filter_map(|(grantee, policy)| {
            let mut allowance = policy.create_allowance(new)?;
            let dimensions = old
                .iter_columns()
                .filter(|(_, x)| x.role == Role::Dimension);
            allowance
                .unlimited
                .extend(dimensions.map(|(index, _)| index));
            (policy.create_allowance(old).is_none()).then_some((grantee, allowance))
        });
        for (grantee, allowance) in Vec::from_iter(allowances) {
            self.state.put::<Allowances>(table, grantee, allowance);
        }
    }
}
