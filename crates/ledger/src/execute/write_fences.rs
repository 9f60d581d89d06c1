//! The order of one key's writes. See `journal/write-fences.md` and `journal/batch-preconditions.md`.

use tallyhouse_primitives::Identity;

use super::Executor;
use crate::{
    State,
    state::entry::{Contributions, Grants, TableDefinitions},
};
use tallyhouse_ledger_types::{
    BatchInfo, Contribution, Grantee, Privilege, Rejection, StateReader, TableId,
};

impl State {
    /// Fails if no block from `timestamp_ms` on can save `batch`. Unlike a revocation, that also voids its chunk.
    pub fn check_preconditions(
        &self,
        table: TableId,
        batch: &BatchInfo,
        timestamp_ms: u64,
    ) -> Result<(), Rejection> {
        let definition = self.get::<TableDefinitions>(&(), &table);
        let drop_version = definition.map_or(0, |x| x.alterations.last_drop_version);
        if batch.fence_count < self.get_contribution(table, batch.writer).fence_count {
            Err(Rejection::BatchFenced)
        } else if batch.preconditions.is_expired(timestamp_ms) {
            Err(Rejection::BatchExpired)
        } else if batch.preconditions.schema_version < drop_version {
            Err(Rejection::BatchOutdated)
        } else {
            Ok(())
        }
    }
}

impl Executor {
    pub(super) fn fence_writes(
        &mut self,
        writer: Identity,
        table: TableId,
    ) -> Result<(), Rejection> {
        // Only a key that could write may add an entry to the state.
        if self.state.get_contribution(table, writer) == Contribution::default() {
            let owner = self.load_definition(table)?.get_owner();
            let check_writer = |privilege| {
                // A dropped table denies all access, but `UNDROP` would admit the writer's batches again.
                let has_grant = |x| self.state.get::<Grants>(&table, &(x, privilege)).is_some();
                if writer != owner
                    && !has_grant(Grantee::Key(writer))
                    && !has_grant(Grantee::Public)
                {
                    self.state.check_privilege(table, writer, privilege)?;
                }
                self.check_activity_capacity(table, writer, privilege)
            };
            check_writer(Privilege::Insert)
                .or_else(|_| check_writer(Privilege::Update))
                .or_else(|_| check_writer(Privilege::Delete))?;
        }
        (self.state).update::<Contributions>(table, writer, |x| x.fence_count += 1);
        Ok(())
    }
}
