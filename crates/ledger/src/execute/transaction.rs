//! User transactions: replay protection, outcomes and the dispatch of operations.

use tallyhouse_primitives::{Identity, Signed};
use tallyhouse_schema::TableSchema;

use super::Executor;
use crate::state::{
    check_expiry,
    entry::{NetworkTotals, Outcomes, Replications},
};
use tallyhouse_ledger_types::{
    MAX_TRANSACTION_LIFETIME_MS, MAX_TRANSACTION_VALUES, Operation, Outcome, Rejection,
    Replication, StateReader, TableId, Transaction, TransactionId, internal::check_limit,
};

impl Executor {
    /// Executes a transaction and stores its outcome. An error means that it did not execute.
    pub(super) fn apply_transaction(
        &mut self,
        signed: &Signed<Transaction>,
    ) -> Result<(), Rejection> {
        let Transaction {
            order,
            expires_at_ms,
            ref operations,
            ..
        } = signed.message;
        let id = self.admit_transaction(signed)?;
        // The fence stays if an operation fails, since `IF NOT EXISTS` reports that as a success.
        let order_result = order.map_or(Ok(()), |order| self.advance_fence(signed.signer, order));
        let result = self.run_atomically(|executor| {
            order_result?;
            if executor.get_rules().has_work_limits {
                check_limit(
                    "the transaction's dictionary values",
                    operations
                        .iter()
                        .map(Operation::count_values)
                        .sum::<usize>(),
                    MAX_TRANSACTION_VALUES,
                )?;
            }
            // Each visits all lanes and all writers or grants of its table.
            let alterations = operations.iter().filter(|x| {
                matches!(
                    x,
                    Operation::SetRetention { .. } | Operation::ChangeColumns { .. }
                )
            });
            check_limit(
                "the transaction's alterations of tables",
                alterations.count(),
                2,
            )?;
            let actions = operations
                .iter()
                .filter(|x| matches!(x, Operation::Membership(_)));
            check_limit("the transaction's membership actions", actions.count(), 1)?;
            executor.apply_within_memory_limit(signed.signer, operations)?;
            // Only a key's own transactions lower its balance.
            executor.evict_unfunded_tables(signed.signer)
        });
        self.state.put::<Outcomes>(
            (),
            id,
            Outcome {
                height: self.height,
                expires_at_ms,
                has_unsigned_text: self.get_rules().has_unsigned_rejection_texts && result.is_err(),
                result: result.map_err(|error| self.restore_signed_text(error)),
            },
        );
        Ok(())
    }

    /// Decides whether a transaction executes, whatever the result of its operations.
    pub(super) fn admit_transaction(
        &mut self,
        signed: &Signed<Transaction>,
    ) -> Result<TransactionId, Rejection> {
        let id = TransactionId::compute(signed);
        // This comes first, so that a transaction that has executed is not reported as expired.
        if self.state.get_outcome(id).is_some() {
            return Err(Rejection::NoEffect);
        }
        check_expiry(
            "the transaction's lifetime in ms",
            signed.message.expires_at_ms,
            self.timestamp_ms,
            MAX_TRANSACTION_LIFETIME_MS,
        )?;
        self.reserve_outcome(signed)?;
        Ok(id)
    }

    /// Counts one more retained outcome. Keys are free, so the limit rises with the signer's
    /// credits: a flood from unfunded keys bounds the state without locking out funded ones.
    fn reserve_outcome(&mut self, signed: &Signed<Transaction>) -> Result<(), Rejection> {
        let account = self.state.get_account(signed.signer);
        let credits = account.balance + account.deposited + account.escrowed;
        let base_limit = u64::from(self.state.parameters().max_unfunded_outcomes);
        // An empty transaction is a read barrier, which a client can replace by waiting.
        let limit = match signed.message.operations.is_empty() && self.get_rules().has_read_barriers
        {
            true => base_limit / 2,
            false => base_limit + credits.min(base_limit),
        };
        check_limit(
            "the network's count of recent transactions, whose limit rises with the signer's credits,",
            self.state.get_totals().outcome_count + 1,
            limit,
        ).or_else(|rejection| self.use_operator_reserve(signed).ok_or(rejection))?;
        self.state
            .update::<NetworkTotals>((), (), |totals| totals.outcome_count += 1);
        Ok(())
    }

    fn create_indexed_table(
        &mut self,
        owner: Identity,
        name: &String,
        schema: &TableSchema,
        indexes_measures: bool,
        replication: Replication,
    ) -> Result<TableId, Rejection> {
        let table = TableId(self.state.get_totals().created_table_count);
        self.create_table(owner, name, schema)?;
        self.create_default_indexes(table, indexes_measures);
        if replication != Replication::default() {
            self.state.put::<Replications>((), table, replication);
        }
        Ok(table)
    }

    pub(super) fn apply_operation(
        &mut self,
        signer: Identity,
        operation: &Operation,
    ) -> Result<(), Rejection> {
        match *operation {
            Operation::CreateTable { ref schema, .. }
            | Operation::CreateIndexedTable { ref schema, .. }
                if schema.has_primary_key() =>
            {
                Err(Rejection::InvalidInput(
                    "a primary key needs mutable = true".into(),
                ))
            }
            Operation::CreateTable {
                ref name,
                ref schema,
            } => self.create_table(signer, name, schema),
            Operation::CreateIndexedTable {
                indexes_measures,
                ref name,
                replication,
                ref schema,
            } => self
                .create_indexed_table(signer, name, schema, indexes_measures, replication)
                .map(drop),
            Operation::CreateMutableTable {
                ref name,
                replication,
                ref schema,
            } => {
                let table = self.create_indexed_table(signer, name, schema, true, replication)?;
                self.enable_mutations(table)
            }
            Operation::RenameTable { table, ref name } => self.rename_table(signer, table, name),
            Operation::DropTable { table } => self.drop_table(signer, table),
            Operation::PurgeTable { table } => self.purge_table(signer, table),
            Operation::SoftDropTable { table } => self.soft_drop_table(signer, table),
            Operation::UndropTable { table } => self.undrop_table(signer, table),
            Operation::SetDropDelay {
                ref name,
                drop_delay_ms,
            } => self.set_drop_delay(signer, name, drop_delay_ms),
            Operation::SetOwner { table, owner } => self.set_owner(signer, table, owner),
            Operation::AddDeposit { table, amount } => self.add_deposit(signer, table, amount),
            Operation::CreateView {
                table,
                ref name,
                ref definition,
            } => self.create_view(signer, table, name, definition),
            Operation::DropView { table, ref name } => self.drop_view(signer, table, name),
            Operation::Grant {
                table,
                grantee,
                ref grant,
            } => self.add_grant(signer, table, grantee, grant),
            Operation::UpdateGrant(ref update) => self.update_grant(signer, update),
            Operation::SetNoiseKey {
                ref certificate,
                nonce,
            } => self.set_noise_key(signer, certificate, nonce),
            Operation::Revoke {
                table,
                grantee,
                privilege,
            } => self.revoke_grant(signer, table, grantee, privilege),
            Operation::RegisterValues {
                table,
                column,
                ref values,
            } => self.register_values(signer, table, column, values),
            Operation::Issue { recipient, amount } => {
                self.check_treasury(signer)?;
                self.issue_credits(recipient, amount)
            }
            Operation::Redeem { amount } => {
                self.check_treasury(signer)?;
                self.redeem_credits(signer, amount)
            }
            Operation::Transfer { recipient, amount } => {
                self.transfer_credits(signer, recipient, amount)
            }
            Operation::FundEscrows {
                table,
                ref clusters,
                balance,
            } => self.fund_escrows(signer, table, clusters, balance),
            Operation::CloseEscrows { table } => {
                self.close_escrows(signer, table);
                Ok(())
            }
            Operation::WithdrawEscrows { table } => self.withdraw_escrows(signer, table),
            Operation::RequireBalance { minimum } => {
                self.compute_remaining_balance(signer, minimum).map(drop)
            }
            Operation::ReserveValues {
                table,
                nonce,
                ref usage,
                ref overlap,
            } => self.reserve_values(table, (signer, nonce), usage, overlap.as_ref()),
            Operation::PublishFingerprints {
                table,
                nonce,
                page_index,
                ref page,
            } => self.publish_fingerprints(table, (signer, nonce), page_index, page),
            Operation::SaveSourceMark {
                table,
                nonce,
                ref link,
            } => self.save_source_mark(signer, table, nonce, link),
            Operation::StartCheckpoint(()) => self.start_checkpoint(signer),
            Operation::AttestCheckpoint { height } => self.attest_checkpoint(signer, height),
            Operation::PauseRewrite { table, until_ms } => {
                self.pause_rewrite(signer, table, until_ms)
            }
            Operation::Vacuum { table } => self.vacuum_table(signer, table),
            Operation::RecordLoad(ref update) => self.record_load(signer, update),
            Operation::FenceWrites { table } => self.fence_writes(signer, table),
            Operation::RecordKeyedLoad {
                table,
                load_id,
                progress,
            } => self.record_keyed_load(signer, table, load_id, progress),
            Operation::ReserveRows(request) => self.reserve_rows(signer, request),
            Operation::SetReplication {
                table,
                automatic_views_percent,
                max_read_replicas,
                replicated_segments,
            } => {
                self.check_owner(signer, table)?;
                let current = self.state.get_replication(table);
                let replication = Replication {
                    automatic_views_percent: automatic_views_percent
                        .unwrap_or(current.automatic_views_percent),
                    max_read_replicas: max_read_replicas.unwrap_or(current.max_read_replicas),
                    replicated_segments: replicated_segments.unwrap_or(current.replicated_segments),
                };
                let merge_nodes = self.state.list_merge_nodes(table);
                self.state.put::<Replications>((), table, replication);
                // Other nodes would hold the shards. They derive them again.
                if self.state.list_merge_nodes(table) != merge_nodes {
                    self.remove_merged_generations(table);
                }
                match self.state.list_view_selectors(table).is_empty() {
                    true => self.drop_automatic_views(table, |_| true),
                    false => self.schedule_numbering(table, false),
                }
            }
            Operation::SetAutomaticViews {
                table,
                ref kept_views,
                ref added_plans,
            } => self.set_automatic_views(signer, table, kept_views, added_plans),
            Operation::SetRetention {
                ref name,
                retention_days,
            } => self.set_retention(signer, name, retention_days),
            Operation::ConsentToRetention {
                table,
                retention_days,
            } => self.record_consent(signer, table, retention_days),
            Operation::ChangeColumns { table, ref changes } => {
                self.change_columns(signer, table, changes)
            }
            Operation::RequireSchemaVersion { table, version } => {
                self.check_schema_version(table, version)
            }
            Operation::Membership(ref action) => self.apply_membership_action(signer, action),
            Operation::ClaimRevenue { table } => self.claim_revenue(signer, table),
            Operation::ClaimDimension { table, requested } => {
                self.claim_dimension(signer, table, requested)
            }
        }
    }
}
