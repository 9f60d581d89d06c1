//! Operations on tables, views, grants and dictionaries.

use std::sync::Arc;

use tallyhouse_plan::{DimensionUse, GrantNoise, TableBounds, ViewDefinition, ViewKind};
use tallyhouse_primitives::{Digest, Identity};
use tallyhouse_schema::{ColumnIndex, Role, TableSchema, Value, validate_name};

use super::{
    Executor,
    metadata_size::{check_grant_size, count_grant_bytes, count_view_bytes},
};
use crate::state::{content::TableContent, entry::*};
use tallyhouse_ledger_types::{
    AggregateTerms, Grant, GrantUpdate, Grantee, MAX_DICTIONARY_VALUES, Privilege, Rejection,
    Revenue, StateReader, TableDefinition, TableId, TableName, View, ViewId, internal::check_limit,
};

pub(super) fn reject_input(reason: impl ToString) -> Rejection {
    Rejection::InvalidInput(reason.to_string())
}

impl Executor {
    /// Updates the size of a table's metadata, and checks it against the quota.
    pub(super) fn resize_metadata(
        &mut self,
        table: TableId,
        removed_bytes: u64,
        added_bytes: u64,
    ) -> Result<(), Rejection> {
        self.recount_metadata(table);
        let mut usage = self.state.get_table_usage(table).unwrap_or_default();
        usage.metadata_bytes = usage.metadata_bytes - removed_bytes + added_bytes;
        self.state.put::<TableUsages>((), table, usage);
        // The recount of format 3 can leave a table above its quota.
        if added_bytes <= removed_bytes && self.get_rules().has_memory_limits {
            return Ok(());
        }
        usage.check_metadata_bytes(self.state.parameters())
    }

    pub(super) fn load_definition(
        &self,
        table: TableId,
    ) -> Result<Arc<TableDefinition>, Rejection> {
        let definition = self.state.get::<TableDefinitions>(&(), &table);
        definition.cloned().ok_or(Rejection::UnknownTable(table))
    }

    /// Returns the definition of `table` if `signer` owns it, and it is not dropped.
    pub(super) fn check_owner(
        &self,
        signer: Identity,
        table: TableId,
    ) -> Result<Arc<TableDefinition>, Rejection> {
        let definition = self.load_owned_definition(signer, table)?;
        match definition.alterations.ownership.is_dropped {
            true => Err(Rejection::UnknownTable(table)),
            false => Ok(definition),
        }
    }

    pub(super) fn find_owned_table(
        &self,
        signer: Identity,
        TableName { namespace, name }: &TableName,
    ) -> Result<(TableId, Arc<TableDefinition>), Rejection> {
        let table = self.state.get::<TableNames>(namespace, name);
        let table =
            *table.ok_or_else(|| reject_input(format!("table \"{name:.63}\" does not exist")))?;
        Ok((table, self.check_owner(signer, table)?))
    }

    /// As [`Self::check_owner`], and also for a recoverable table.
    pub(super) fn load_owned_definition(
        &self,
        signer: Identity,
        table: TableId,
    ) -> Result<Arc<TableDefinition>, Rejection> {
        let definition = self.load_definition(table)?;
        let owner = definition.get_owner();
        if signer != owner {
            return Err(Rejection::NotOwner { signer, owner });
        }
        Ok(definition)
    }

    /// Checks that `name` is valid, and that no table or view of `namespace` has it.
    pub(super) fn check_new_name(
        &self,
        namespace: Identity,
        name: &String,
    ) -> Result<(), Rejection> {
        validate_name(name).map_err(reject_input)?;
        if self.state.get::<TableNames>(&namespace, name).is_some() {
            return Err(Rejection::TableExists(name.clone()));
        }
        if self.state.get::<ViewNames>(&namespace, name).is_some() {
            return Err(Rejection::ViewExists(name.clone()));
        }
        Ok(())
    }

    pub(super) fn create_table(
        &mut self,
        owner: Identity,
        name: &String,
        schema: &TableSchema,
    ) -> Result<(), Rejection> {
        self.check_new_name(owner, name)?;
        if schema.columns().iter().any(|x| x.is_optional_input())
            || schema.is_noise_pending()
            || (schema.row_noise()).is_some_and(|x| x.migrated_column_count > 0)
        {
            return Err(reject_input(
                "a new table cannot have added or dropped columns",
            ));
        }
        let deposit = self.state.parameters().table_deposit;
        self.lock_deposit(owner, deposit)?;
        let table = TableId(self.state.get_totals().created_table_count);
        self.state
            .update::<NetworkTotals>((), (), |totals| totals.created_table_count += 1);
        let definition = TableDefinition {
            name: TableName {
                namespace: owner,
                name: name.clone(),
            },
            is_mutable: false,
            schema: schema.clone(),
            alterations: Default::default(),
            created_at_ms: self.timestamp_ms,
        };
        let content = TableContent::new(schema);
        let definition_digest = Digest::hash_value("tallyhouse/table-definition/v1", &definition);
        self.state.put::<TableHeads>(
            (),
            table,
            content.build_head(table, self.version, 0, definition_digest),
        );
        self.state.tables.insert(table, content);
        self.state.put::<TableNames>(owner, name.clone(), table);
        self.state
            .put::<TableDefinitions>((), table, Arc::new(definition));
        self.state.put::<Revenues>((), table, Revenue::new(owner));
        self.place_table(table)?;
        self.scan_lanes(table);
        self.state
            .update::<TableUsages>((), table, |usage| usage.deposit += deposit);
        Ok(())
    }

    pub(super) fn rename_table(
        &mut self,
        signer: Identity,
        table: TableId,
        name: &String,
    ) -> Result<(), Rejection> {
        let mut definition = TableDefinition::clone(&*self.check_owner(signer, table)?);
        // The recipient of one table must not take the other names of its namespace.
        if signer != definition.name.namespace {
            return Err(reject_input(
                "a table in another key's namespace cannot be renamed",
            ));
        }
        self.check_new_name(signer, name)?;
        let old_name = std::mem::replace(&mut definition.name.name, name.clone());
        self.state.remove::<TableNames>(&signer, &old_name);
        self.state.put::<TableNames>(signer, name.clone(), table);
        definition.alterations.first_name.get_or_insert(old_name);
        (self.state).put::<TableDefinitions>((), table, Arc::new(definition));
        // Clients take tables of equal versions to be equal.
        self.edit_content(table).map(drop)
    }

    /// Adds a table with `deposit` to the account of `owner`.
    pub(super) fn lock_deposit(&mut self, owner: Identity, deposit: u64) -> Result<(), Rejection> {
        check_limit(
            "the namespace's table count",
            u64::from(self.state.get_account(owner).table_count) + 1,
            self.state.parameters().max_tables_per_namespace,
        )?;
        self.debit_account(owner, deposit)?;
        self.update_account(owner, |account| {
            account.deposited += deposit;
            account.table_count += 1;
        });
        Ok(())
    }

    /// Reverses [`Self::lock_deposit`], and returns the deposit.
    pub(super) fn release_deposit(&mut self, owner: Identity, table: TableId) -> u64 {
        let deposit = self.state.get_table_usage(table).map_or(0, |x| x.deposit);
        self.update_account(owner, |account| {
            account.balance += deposit;
            account.deposited -= deposit;
            account.table_count -= 1;
        });
        deposit
    }

    pub(super) fn add_deposit(
        &mut self,
        signer: Identity,
        table: TableId,
        amount: u64,
    ) -> Result<(), Rejection> {
        self.check_owner(signer, table)?;
        self.debit_account(signer, amount)?;
        self.update_account(signer, |account| account.deposited += amount);
        self.state
            .update::<TableUsages>((), table, |usage| usage.deposit += amount);
        Ok(())
    }

    pub(super) fn release_names(&mut self, table: TableId, name: &TableName) {
        for view in self.state.list_views(table) {
            self.state.remove::<ViewNames>(&name.namespace, &view.name);
        }
        self.state.remove::<TableNames>(&name.namespace, &name.name);
        if self.get_rules().has_dropped_table_lists {
            self.state.put::<DroppedTables>(name.namespace, table, ());
        }
    }

    /// Unless they are pruned, revenue, contributions and escrows remain, and so do sessions until their
    /// deletion time.
    pub(super) fn delete_table(&mut self, table: TableId) -> Result<(), Rejection> {
        let definition = self.load_definition(table)?;
        let owner = definition.get_owner();
        let recoverable = self.state.remove_recoverable_table(owner, table);
        if recoverable.is_none() {
            self.release_names(table, &definition.name);
        }
        if recoverable.is_none_or(|x| x.refunded_deposit.is_none()) {
            self.release_deposit(owner, table);
        }
        if self.get_rules().has_record_pruning {
            (self.state).put::<DeletedTables>((), table, definition.name.namespace);
        }
        self.clean_up_table(table);
        self.delete_rewrites(table);
        let state = &mut self.state;
        state.tables.remove(&table);
        state.remove::<TableDefinitions>(&(), &table);
        state.remove::<TableHeads>(&(), &table);
        state.remove::<TableUsages>(&(), &table);
        state.remove::<Replications>(&(), &table);
        state.remove::<TablePlacements>(&(), &table);
        state.remove_group::<Views>(&table);
        state.remove_table_generations(table);
        state.remove::<IndexRuns>(&(), &table);
        state.remove_group::<Grants>(&table);
        state.remove_group::<Allowances>(&table);
        state.remove_group::<DictionaryUsages>(&table);
        state.remove::<ValueReservations>(&(), &table);
        state.remove_group::<ValueFingerprints>(&table);
        state.remove_group::<Lanes>(&table);
        state.remove_group::<Holders>(&table);
        state.remove_group::<RowRoots>(&table);
        state.remove::<RunAllocators>(&(), &table);
        state.remove_group::<Reservations>(&table);
        state.remove_group::<ReservationCounts>(&table);
        state.remove_group::<FinishedLoads>(&table);
        state.remove_group::<LoadPages>(&table);
        state.remove_group::<UnrecordedWriters>(&table);
        state.remove_group::<CohortWriters>(&table);
        Ok(())
    }

    pub(super) fn create_view(
        &mut self,
        signer: Identity,
        table: TableId,
        name: &String,
        definition: &ViewDefinition,
    ) -> Result<(), Rejection> {
        let table_name = &self.check_owner(signer, table)?.name;
        self.check_new_name(table_name.namespace, name)?;
        // The recipient of one table must not take the other names of its namespace.
        let prefix = format!("{}_", table_name.name);
        if signer != table_name.namespace && !name.starts_with(&prefix) {
            return Err(reject_input(format!(
                "the name {name:?} must start with {prefix:?}, because the table is in another key's namespace"
            )));
        }
        if definition.kind == ViewKind::Automatic {
            return Err(reject_input(
                "only a table's coordinators create automatic views",
            ));
        }
        let views = self.state.list_views(table);
        let view_count = views.iter().filter(|x| x.is_declared()).count() + 1;
        check_limit(
            "the table's view count",
            view_count,
            self.state.parameters().max_views_per_table,
        )?;
        self.insert_view(signer, table, name, definition)
    }

    pub(super) fn insert_view(
        &mut self,
        signer: Identity,
        table: TableId,
        name: &String,
        definition: &ViewDefinition,
    ) -> Result<(), Rejection> {
        let table_definition = self.check_owner(signer, table)?;
        let (namespace, schema) = (table_definition.name.namespace, &table_definition.schema);
        self.check_new_name(namespace, name)?;
        // A view outlives the current dictionaries and day bounds, so it must be valid for any.
        let bounds = TableBounds::new(schema, |_| MAX_DICTIONARY_VALUES, None);
        definition.plan.validate(&bounds).map_err(reject_input)?;
        if definition.plan.outer.is_some() {
            return Err(reject_input("a view cannot have an outer aggregation"));
        }
        let id = self
            .state
            .get_table_usage(table)
            .unwrap_or_default()
            .created_view_count;
        check_limit("the view id", id, ViewId::FIRST_DEFAULT.0 - 1)?;
        self.state
            .update::<TableUsages>((), table, |usage| usage.created_view_count += 1);
        let noise_key = self.state.get_content(table)?.noise_key;
        let extended =
            noise_key.and_then(|_| definition.add_noise_inputs(schema, self.get_rules().into()));
        let view = View {
            id: ViewId(id),
            name: name.clone(),
            definition: extended.unwrap_or_else(|| definition.clone()),
        };
        self.resize_metadata(table, 0, count_view_bytes(&view, self.version))?;
        self.state.put::<Views>(table, name.clone(), Arc::new(view));
        self.state.put::<ViewNames>(namespace, name.clone(), table);
        Ok(())
    }

    pub(super) fn drop_view(
        &mut self,
        signer: Identity,
        table: TableId,
        name: &String,
    ) -> Result<(), Rejection> {
        let namespace = self.check_owner(signer, table)?.name.namespace;
        validate_name(name).map_err(reject_input)?;
        let view = self
            .state
            .get::<Views>(&table, name)
            .ok_or_else(|| Rejection::UnknownView(name.clone()))?;
        let id = view.id;
        if !id.is_default_index() {
            self.resize_metadata(table, count_view_bytes(view, self.version), 0)?;
        }
        self.state.remove_view_generations(table, id);
        self.state.remove::<Views>(&table, name);
        self.state.remove::<ViewNames>(&namespace, name);
        Ok(())
    }

    pub(super) fn add_grant(
        &mut self,
        signer: Identity,
        table: TableId,
        grantee: Grantee,
        grant: &Grant,
    ) -> Result<(), Rejection> {
        let definition = self.check_owner(signer, table)?;
        if grant.privilege().is_mutation() && !definition.is_mutable {
            return Err(reject_input(format!(
                "{} needs a table that was created with mutable = true",
                grant.privilege()
            )));
        }
        if let Grant::Aggregate(terms) = grant {
            terms
                .policy
                .validate(&definition.schema)
                .map_err(reject_input)?;
            if terms.policy.get_noise(&definition.schema) == GrantNoise::Answers
                && self.state.get_content(table)?.noise_key.is_none()
            {
                return Err(reject_input(
                    "a grant with noise needs the table's noise key",
                ));
            }
            self.state.remove::<Allowances>(&table, &grantee);
        }
        let key = (grantee, grant.privilege());
        let replaced = self.state.get::<Grants>(&table, &key);
        if self.get_rules().has_memory_limits {
            check_grant_size(grant, replaced)?;
        }
        let old_bytes = replaced.map(|grant| count_grant_bytes(grant, self.version));
        let new_bytes = count_grant_bytes(grant, self.version);
        let quota_result = self.resize_metadata(table, old_bytes.unwrap_or(0), new_bytes);
        if !matches!(grant, Grant::Aggregate(x) if self.is_exempt_grant_change(table, grantee, x)) {
            quota_result?;
        }
        if old_bytes.is_none() {
            let grant_count = u64::from(
                self.state
                    .get_table_usage(table)
                    .unwrap_or_default()
                    .grant_count,
            );
            check_limit(
                "the table's grant count",
                grant_count + 1,
                self.state.parameters().max_grants_per_table,
            )?;
            self.state
                .update::<TableUsages>((), table, |usage| usage.grant_count += 1);
        }
        self.state.put::<Grants>(table, key, grant.clone());
        Ok(())
    }

    pub(super) fn update_grant(
        &mut self,
        signer: Identity,
        update: &GrantUpdate,
    ) -> Result<(), Rejection> {
        let GrantUpdate {
            table,
            grantee,
            ref terms,
            ..
        } = *update;
        let schema = &self.check_owner(signer, table)?.schema;
        let current = self.state.get_aggregate_terms(table, grantee);
        // Options are idempotent, so the statement would not change terms that equal its result.
        if current.map(AggregateTerms::compute_digest) != update.expected_digest
            && current != Some(terms)
        {
            return Err(Rejection::GrantChanged(grantee));
        }
        let previous = self.state.get_allowance(table, grantee);
        self.add_grant(signer, table, grantee, &Grant::Aggregate(terms.clone()))?;
        if let Some(previous) = previous.filter(|_| !update.resets_claims)
            && let Some(allowance) = terms.policy.inherit_allowance(previous, schema)
        {
            self.state.put::<Allowances>(table, grantee, allowance);
        }
        Ok(())
    }

    pub(super) fn revoke_grant(
        &mut self,
        signer: Identity,
        table: TableId,
        grantee: Grantee,
        privilege: Privilege,
    ) -> Result<(), Rejection> {
        self.check_owner(signer, table)?;
        if let Some(grant) = self.state.get::<Grants>(&table, &(grantee, privilege)) {
            self.resize_metadata(table, count_grant_bytes(grant, self.version), 0)?;
            self.state.remove::<Grants>(&table, &(grantee, privilege));
            self.state
                .update::<TableUsages>((), table, |usage| usage.grant_count -= 1);
        }
        if privilege == Privilege::Aggregate {
            self.state.remove::<Allowances>(&table, &grantee);
        }
        Ok(())
    }

    pub(super) fn claim_dimension(
        &mut self,
        buyer: Identity,
        table: TableId,
        requested: DimensionUse,
    ) -> Result<(), Rejection> {
        (self.state).check_privilege(table, buyer, Privilege::Aggregate)?;
        let (schema, index) = (&self.load_definition(table)?.schema, requested.column);
        if (schema.get_column(index)).is_none_or(|column| column.role != Role::Dimension) {
            return Err(reject_input(format!(
                "column index {index} is not a dimension"
            )));
        }
        let content = self.state.get_content(table)?;
        check_limit(
            "the row count of the breakdown",
            requested.breakdown_row_count.unwrap_or(0),
            (content.retention.as_ref()).map_or(content.count_saved_rows(), |x| x.change_count),
        )?;
        let access = self.state.get_access_parts(table, buyer);
        let (access, _) = access.ok_or(Rejection::UnknownTable(table))?;
        for (grantee, allowance) in
            access.extend_allowances_in_format(requested, schema, self.version)?
        {
            self.state.put::<Allowances>(table, grantee, allowance);
        }
        Ok(())
    }

    pub(super) fn register_values(
        &mut self,
        writer: Identity,
        table: TableId,
        index: ColumnIndex,
        values: &[Value],
    ) -> Result<(), Rejection> {
        self.state
            .check_privilege(table, writer, Privilege::Insert)?;
        let definition = self.load_definition(table)?;
        let column = definition
            .schema
            .get_column(index)
            .filter(|column| column.has_dictionary());
        let column = column
            .ok_or_else(|| reject_input(format!("column index {index} has no dictionary")))?;
        let dictionaries = &self.state.get_content(table)?.dictionaries;
        let mut dictionary = dictionaries.get(&index).cloned().unwrap_or_default();
        let old_length = dictionary.len();
        let mut quota = self.state.get_dictionary_quota(table, writer)?;
        quota.add_values(
            self.state.parameters(),
            (index, column),
            &mut dictionary,
            values,
        )?;
        if dictionary.len() == old_length {
            return Ok(());
        }
        self.consume_dictionary_capacity(table, &quota, (index, &dictionary), old_length)?;
        self.state.put::<TableUsages>((), table, quota.table_usage);
        if let Some((grantee, usage)) = quota.grantee_usage {
            self.state.put::<DictionaryUsages>(table, grantee, usage);
        }
        Arc::make_mut(&mut self.edit_content(table)?.dictionaries).insert(index, dictionary);
        Ok(())
    }
}
