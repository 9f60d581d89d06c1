//! A table's noise key, which its first grant with answer noise needs.

use tallyhouse_plan::noise::NoiseKey;
use tallyhouse_primitives::Identity;
use tallyhouse_schema::{NoiseMode, TableSchema};

use super::{Executor, catalog::reject_input};
use crate::state::entry::TableDefinitions;
use tallyhouse_ledger_types::{Certificate, NoiseCommitment, Rejection, StateReader, TableId};

impl Executor {
    /// A table keeps its first key: under a second one, equal rows would get new draws.
    pub(super) fn set_noise_key(
        &mut self,
        signer: Identity,
        certificate: &Certificate<NoiseCommitment>,
        nonce: [u8; 32],
    ) -> Result<(), Rejection> {
        let NoiseCommitment { table, commitment } = certificate.message;
        let schema = &self.check_owner(signer, table)?.schema;
        if !matches!(
            schema.noise_mode(),
            NoiseMode::Answers | NoiseMode::Pending(_)
        ) {
            return Err(reject_input(
                "a table with row noise or with noise = false has no noise key",
            ));
        }
        if self.state.get_content(table)?.noise_key.is_some() {
            return Ok(());
        }
        certificate.verify(&self.genesis, self.state.membership())?;
        self.edit_content(table)?.noise_key = Some(NoiseKey { commitment, nonce });
        // A view with further sums has another layout, so it needs a new id.
        for view in self.state.list_views(table) {
            if let Some(definition) = view
                .definition
                .add_noise_inputs(schema, self.get_rules().into())
            {
                self.drop_view(signer, table, &view.name)?;
                self.insert_view(signer, table, &view.name, &definition)?;
            }
        }
        Ok(())
    }

    /// Gives a new id, for its new layout, to each view whose row keys cover a column that `new` has dropped.
    pub(super) fn replace_row_key_views(
        &mut self,
        owner: Identity,
        table: TableId,
        old: &TableSchema,
        new: &TableSchema,
    ) -> Result<(), Rejection> {
        for view in self.state.list_views(table) {
            if view.definition.list_seed_columns(old) != view.definition.list_seed_columns(new) {
                self.drop_view(owner, table, &view.name)?;
                self.insert_view(owner, table, &view.name, &view.definition)?;
            }
        }
        Ok(())
    }

    /// Replaces the views of `table` that hold the inputs of an earlier format's noise. A dropped table
    /// gets that too, and no quota prevents it.
    pub(super) fn upgrade_noise_inputs(&mut self, table: TableId) {
        let Some(definition) = self.state.get::<TableDefinitions>(&(), &table).cloned() else {
            return;
        };
        let rules = self.get_rules().into();
        for view in self.state.list_views(table) {
            if view.definition.plan.is_perturbed()
                && let Some(upgraded) =
                    (view.definition).add_noise_inputs(&definition.schema, rules)
            {
                _ = self.replace_view(table, &view, upgraded);
            }
        }
    }
}
