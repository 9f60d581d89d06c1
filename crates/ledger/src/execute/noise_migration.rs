//! Switches an existing table to row noise. See `journal/noise-migration.md`.
//!
//! **Invariant:** once the schema is no longer pending, every stored row has its perturbed values, and every
//! stored retraction has those of its row.

use std::{collections::BTreeSet, sync::Arc};

use tallyhouse_ledger_types::{
    Grant, Grantee, MAX_DICTIONARY_VALUES, Privilege, Rejection, RewritePass, RewriteScope,
    StateReader, TableId, Unit, ViewId,
};
use tallyhouse_plan::{AggregatePolicy, Expr, TableBounds, ViewDefinition, ViewKind};
use tallyhouse_schema::{ColumnIndex, TableSchema};

use super::{Executor, metadata_size::count_grant_bytes};
use crate::state::entry::{Allowances, Grants, NoiseHandovers};

fn has_row_keys(definition: &ViewDefinition) -> bool {
    let mut has_key = definition.plan.is_perturbed();
    for expression in definition.plan.iter_expressions() {
        expression.visit_nodes(&mut |node| has_key |= matches!(node, Expr::RowKey(_)));
    }
    has_key
}

/// Returns `definition` with the sums of row noise in place of the inputs of answer noise.
fn convert_view(definition: &ViewDefinition, schema: &TableSchema) -> ViewDefinition {
    let mut converted = definition.clone();
    converted.has_row_keys = false;
    converted.plan.suppression.take_if(|x| x.is_perturbed);
    let mut plan = converted.plan.clone();
    plan.add_perturbed_aggregates(schema);
    let bounds = TableBounds::new(schema, |_| MAX_DICTIONARY_VALUES, None);
    if definition.kind == ViewKind::Materialized && plan.validate(&bounds).is_ok() {
        converted.plan = plan;
    }
    converted
}

impl Executor {
    /// Returns the units of rows that have no perturbed values, if the noise of `table` is pending.
    pub(super) fn list_unperturbed_units(&self, table: TableId) -> Vec<Arc<Unit>> {
        let definition = self.load_definition(table).ok();
        let definition = definition.filter(|x| x.schema.is_noise_pending());
        let Some((definition, content)) = definition.zip(self.state.get_content(table).ok()) else {
            return Vec::new();
        };
        let vector_count = definition.schema.count_migrated_vectors();
        (content.units.values())
            .filter(|unit| !unit.id.lane.is_retraction() && unit.commitments.len() < vector_count)
            .cloned()
            .collect()
    }

    /// Starts or resumes the migration of `table`, if its noise is pending.
    pub(super) fn request_noise_pass(&mut self, table: TableId) -> Result<(), Rejection> {
        if self.get_rules().has_column_rewrites
            && self.load_definition(table)?.schema.is_noise_pending()
        {
            self.request_pass(table, RewriteScope::Retractions);
        }
        self.record_noise_progress(table)
    }

    pub(super) fn record_noise_progress(&mut self, table: TableId) -> Result<(), Rejection> {
        let units = self.list_unperturbed_units(table);
        let row_count = (self.load_definition(table)?.schema.is_noise_pending())
            .then(|| units.iter().map(|unit| u64::from(unit.row_count)).sum());
        if self
            .state
            .get_content(table)?
            .rewrites
            .unperturbed_row_count
            != row_count
        {
            self.edit_content(table)?.rewrites.unperturbed_row_count = row_count;
        }
        Ok(())
    }

    /// Switches the grants of `table` if the completed `pass` allows that. Returns whether another pass must
    /// follow first: a row that was retracted before it got its perturbed values differs from its retraction.
    pub(super) fn continue_noise_migration(
        &mut self,
        table: TableId,
        pass: &RewritePass,
    ) -> Result<bool, Rejection> {
        let definition = self.load_definition(table)?;
        let is_ready = !definition.alterations.ownership.is_dropped
            && self.list_unperturbed_units(table).is_empty();
        let Some(schema) = (definition.schema.finish_noise_migration()).filter(|_| is_ready) else {
            return Ok(false);
        };
        if !pass.completes_noise && self.state.get_content(table)?.retraction_count > 0 {
            return Ok(true);
        }
        self.run_atomically(|executor| {
            executor.reset_claims(
                table,
                schema.row_noise().and_then(|x| x.unlimited_dimension),
            );
            executor.convert_views(table, &schema)?;
            executor.edit_content(table)?.noise_key = None;
            executor.state.remove::<NoiseHandovers>(&(), &table);
            executor.save_schema(table, schema)?;
            executor.record_noise_progress(table)
        })?;
        Ok(false)
    }

    fn convert_views(&mut self, table: TableId, schema: &TableSchema) -> Result<(), Rejection> {
        let (automatic, declared): (Vec<_>, Vec<_>) = (self.state.list_views(table).into_iter())
            .partition(|view| view.definition.kind == ViewKind::Automatic);
        let obsolete = automatic.iter().filter(|x| has_row_keys(&x.definition));
        let obsolete_ids = BTreeSet::<ViewId>::from_iter(obsolete.map(|view| view.id));
        self.drop_automatic_views(table, |id| obsolete_ids.contains(&id))?;
        let has_perturbed_columns = schema
            .columns()
            .iter()
            .any(|x| x.get_perturbation().is_some());
        for view in declared {
            let definition = convert_view(&view.definition, schema);
            // The layout of an index has the perturbed columns of its measures.
            if definition != view.definition
                || definition.kind == ViewKind::Index && has_perturbed_columns
            {
                self.replace_view(table, &view, definition)?;
            }
        }
        Ok(())
    }

    /// Removes the claims of all grants with noise, which then have the table's unlimited `dimension`.
    ///
    /// The buyer of an exact grant may have read true values along another one, so its grant names that one.
    fn reset_claims(&mut self, table: TableId, dimension: Option<ColumnIndex>) {
        let grants = Vec::from_iter(self.iter_policies(table).map(|(grantee, policy)| {
            let names_dimension = policy.dimension_sets.iter().any(|set| !set.is_empty());
            (grantee, policy.suppression.is_perturbed, names_dimension)
        }));
        // The allowance of PUBLIC also binds a key whose own grant names no dimension.
        let is_public_exact = (grants.iter()).any(|x| (x.0, x.1) == (Grantee::Public, false));
        let public = self.state.get_allowance(table, Grantee::Public);
        let public_dimensions = public
            .filter(|_| is_public_exact)
            .unwrap_or_default()
            .unlimited;
        for (grantee, has_noise, names_dimension) in grants {
            let allowance = self.state.get_allowance(table, grantee);
            if has_noise {
                self.state.remove::<Allowances>(&table, &grantee);
            } else if let Some(mut allowance) = allowance.filter(|_| !names_dimension) {
                let claimable = std::mem::take(&mut allowance.claimable);
                if allowance.unlimited.is_empty() {
                    let preferred = public_dimensions.iter().copied().chain(dimension);
                    let mut candidates = preferred.chain(claimable.iter().copied());
                    let is_claimable = |x: &_| claimable.is_empty() || claimable.contains(x);
                    allowance.unlimited.extend(candidates.find(is_claimable));
                }
                if !allowance.unlimited.iter().copied().eq(dimension) {
                    let sets = Vec::from_iter(allowance.unlimited.iter().map(|x| [*x].into()));
                    self.edit_policy(table, grantee, |x| x.dimension_sets = sets);
                }
                if self.state.get::<Allowances>(&table, &grantee).is_some() {
                    self.state.put::<Allowances>(table, grantee, allowance);
                }
            }
        }
    }

    pub(super) fn restrict_time_columns(
        &mut self,
        table: TableId,
        old: &TableSchema,
        new: &TableSchema,
    ) {
        let grants = (self.iter_policies(table)).filter(|(_, x)| x.loses_time_columns(old, new));
        for grantee in Vec::from_iter(grants.map(|(grantee, _)| grantee)) {
            self.edit_policy(table, grantee, |x| {
                x.extensions.allows_all_time_columns = false
            });
        }
    }

    /// No quota prevents the `change`.
    fn edit_policy(
        &mut self,
        table: TableId,
        grantee: Grantee,
        change: impl FnOnce(&mut AggregatePolicy),
    ) {
        let Some(mut terms) = self.state.get_aggregate_terms(table, grantee).cloned() else {
            return;
        };
        let old_bytes = count_grant_bytes(&Grant::Aggregate(terms.clone()), self.version);
        change(&mut terms.policy);
        let grant = Grant::Aggregate(terms);
        _ = self.resize_metadata(table, old_bytes, count_grant_bytes(&grant, self.version));
        (self.state).put::<Grants>(table, (grantee, Privilege::Aggregate), grant);
    }
}
