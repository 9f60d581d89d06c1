//! Dropped tables that their owners can restore. See `journal/table-recovery-and-transfer.md`.

use tallyhouse_primitives::Identity;

use super::{Executor, catalog::reject_input};
use crate::{
    State,
    state::entry::{
        Collection, DroppedTables, RecoverableTables, TableDefinitions, TableNames, ViewNames,
    },
};
use tallyhouse_ledger_types::{
    DEFAULT_RECOVERY_PERIOD_MS, MAX_DROP_DELAY_MS, MAX_EVICTABLE_TABLES, RecoverableTable,
    Rejection, StateReader, TableDefinition, TableId, TableName, internal::check_limit,
};

impl State {
    pub(super) fn find_recoverable_table(&self, table: TableId) -> Option<&RecoverableTable> {
        let definition = self.get::<TableDefinitions>(&(), &table)?;
        self.get::<RecoverableTables>(&definition.get_owner(), &table)
    }

    pub(super) fn find_evictable_table(&self, table: TableId) -> Option<&RecoverableTable> {
        self.find_recoverable_table(table)
            .filter(|x| x.refunded_deposit.is_some())
    }

    /// Also cancels the table's scheduled deletion.
    pub(super) fn remove_recoverable_table(
        &mut self,
        owner: Identity,
        table: TableId,
    ) -> Option<RecoverableTable> {
        let recoverable = self.get::<RecoverableTables>(&owner, &table)?.clone();
        let path = RecoverableTables::compute_path(&owner, &table);
        self.deletions.remove(&(recoverable.deletion_time_ms, path));
        self.entries.remove(&path);
        Some(recoverable)
    }
}

impl Executor {
    /// Returns the time until which a `drop_delay` protects the table after a drop at `dropped_at_ms`, unless
    /// that time has passed.
    fn compute_protection_end_ms(
        &self,
        definition: &TableDefinition,
        dropped_at_ms: u64,
    ) -> Option<u64> {
        let ownership = definition.alterations.ownership;
        let end_ms = dropped_at_ms
            .saturating_add(ownership.drop_delay_ms)
            .max(ownership.min_deletion_time_ms);
        (end_ms > self.timestamp_ms).then_some(end_ms)
    }

    pub(super) fn set_drop_delay(
        &mut self,
        signer: Identity,
        name: &TableName,
        drop_delay_ms: u64,
    ) -> Result<(), Rejection> {
        let (table, definition) = self.find_owned_table(signer, name)?;
        check_limit("drop_delay in ms", drop_delay_ms, MAX_DROP_DELAY_MS)?;
        let end_ms = self.compute_protection_end_ms(&definition, self.timestamp_ms);
        self.update_ownership(table, |ownership| {
            ownership.min_deletion_time_ms = end_ms.unwrap_or(0);
            ownership.drop_delay_ms = drop_delay_ms;
        })
    }

    pub(super) fn soft_drop_table(
        &mut self,
        owner: Identity,
        table: TableId,
    ) -> Result<(), Rejection> {
        let definition = self.check_owner(owner, table)?;
        let protection_end_ms = self.compute_protection_end_ms(&definition, self.timestamp_ms);
        let default_end_ms = self.timestamp_ms.saturating_add(DEFAULT_RECOVERY_PERIOD_MS);
        let recoverable = RecoverableTable {
            name: definition.name.clone(),
            dropped_at_ms: self.timestamp_ms,
            deletion_time_ms: match protection_end_ms {
                Some(end_ms) if !self.get_rules().has_minimum_recovery_period => end_ms,
                end_ms => default_end_ms.max(end_ms.unwrap_or(0)),
            },
            refunded_deposit: protection_end_ms
                .is_none()
                .then(|| self.release_deposit(owner, table)),
        };
        self.state
            .put::<RecoverableTables>(owner, table, recoverable);
        self.release_names(table, &definition.name);
        self.update_ownership(table, |x| (x.is_dropped, x.offered_to) = (true, None))
    }

    pub(super) fn undrop_table(
        &mut self,
        owner: Identity,
        table: TableId,
    ) -> Result<(), Rejection> {
        let TableName { namespace, name } = self.load_owned_definition(owner, table)?.name.clone();
        self.check_new_name(namespace, &name)?;
        let recoverable = self.state.remove_recoverable_table(owner, table);
        if let Some(deposit) = recoverable
            .ok_or(Rejection::UnknownTable(table))?
            .refunded_deposit
        {
            self.lock_deposit(owner, deposit)?;
        }
        self.state.put::<TableNames>(namespace, name, table);
        for view in self.state.list_views(table) {
            self.check_new_name(namespace, &view.name)?;
            self.state
                .put::<ViewNames>(namespace, view.name.clone(), table);
        }
        self.state.remove::<DroppedTables>(&namespace, &table);
        self.update_ownership(table, |ownership| ownership.is_dropped = false)?;
        self.request_noise_pass(table)
    }

    pub(super) fn drop_table(&mut self, owner: Identity, table: TableId) -> Result<(), Rejection> {
        let definition = self.check_owner(owner, table)?;
        self.check_unprotected(self.compute_protection_end_ms(&definition, self.timestamp_ms))?;
        self.delete_table(table)
    }

    pub(super) fn purge_table(&mut self, owner: Identity, table: TableId) -> Result<(), Rejection> {
        let definition = self.load_owned_definition(owner, table)?;
        let recoverable = self
            .state
            .find_recoverable_table(table)
            .ok_or(Rejection::UnknownTable(table))?;
        self.check_unprotected(
            self.compute_protection_end_ms(&definition, recoverable.dropped_at_ms),
        )?;
        self.delete_table(table)
    }

    fn check_unprotected(&self, protection_end_ms: Option<u64>) -> Result<(), Rejection> {
        match protection_end_ms {
            Some(end_ms) => Err(reject_input(format!(
                "the table's drop_delay prevents its deletion for another {} s",
                (end_ms - self.timestamp_ms).div_ceil(1_000)
            ))),
            None => Ok(()),
        }
    }

    /// Keeps the newest dropped tables whose refunded deposits `owner` has not spent. Credits then bound
    /// dropped tables as they bound live ones.
    pub(super) fn evict_unfunded_tables(&mut self, owner: Identity) -> Result<(), Rejection> {
        let tables = self.state.list_recoverable_tables(owner).into_iter().rev();
        let (mut balance, mut kept_count) = (self.state.get_account(owner).balance, 0);
        for (table, deposit) in tables.filter_map(|(id, x)| Some((id, x.refunded_deposit?))) {
            match deposit <= balance && kept_count < MAX_EVICTABLE_TABLES {
                true => (balance, kept_count) = (balance - deposit, kept_count + 1),
                false => self.delete_table(table)?,
            }
        }
        Ok(())
    }
}
