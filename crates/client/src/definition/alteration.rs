//! `ALTER TABLE`.

use tallyhouse_answer::Response;
use tallyhouse_client_types::ClientError;
use tallyhouse_connection::StatementScope;
use tallyhouse_ledger_types::{
    Header, Operation, Rejection, Retention, StateQuery, StateReader, Table, WriterRows,
};
use tallyhouse_primitives::Identity;
use tallyhouse_schema::{CohortId, ColumnChange};
use tallyhouse_sql::{ColumnChanges, LifetimeOptions, ReplicationOptions, TableName};
use tallyhouse_writer::wait_for_drop_checks;
use tokio::time::Instant;

use super::noise_migration::TIME_COLUMNS_OPTION;
use crate::Client;

pub(super) fn build_lifetime_operations(
    name: &tallyhouse_ledger_types::TableName,
    options: LifetimeOptions,
) -> Vec<Operation> {
    let mut operations = Vec::new();
    if let Some(retention_days) = options.retention_days {
        operations.push(Operation::SetRetention {
            name: name.clone(),
            retention_days,
        });
    }
    if let Some(drop_delay_ms) = options.drop_delay_ms {
        operations.push(Operation::SetDropDelay {
            name: name.clone(),
            drop_delay_ms,
        });
    }
    operations
}

/// Returns the numbers of live rows in cohorts with a retention above `retention_days`: those whose
/// cohort awaits a consent, and those whose cohort has all consents.
fn count_earlier_rows(
    retention: &Retention,
    writers: &[((CohortId, Identity), WriterRows)],
    retention_days: u16,
) -> (u64, u64) {
    let is_longer = |days: Option<u16>| days.is_none_or(|days| days > retention_days);
    let (mut pending_count, mut consented_count) = (0, 0);
    for (id, _) in (retention.cohorts.iter()).filter(|(_, x)| is_longer(x.retention_days)) {
        let mut rows = (writers.iter()).filter_map(|((x, _), rows)| (x == id).then_some(rows));
        let row_count: u64 = rows.clone().map(WriterRows::count_rows).sum();
        match rows.any(|x| is_longer(x.consented_days)) {
            true => pending_count += row_count,
            false => consented_count += row_count,
        }
    }
    (pending_count, consented_count)
}

impl Client {
    /// Returns what `retention_days` will do to the rows of `table`, if it shortens their retention.
    async fn describe_earlier_rows(
        &self,
        table: &Table,
        retention_days: u16,
        deadline: Instant,
    ) -> Result<Option<String>, ClientError> {
        let (pending_count, consented_count) = match table.head.get_retention_days() {
            None => (table.head.row_count, 0),
            Some(days) if days <= retention_days => return Ok(None),
            Some(_) => {
                let queries = vec![StateQuery::Cohorts(table.id)];
                let read = self.read_current_state(queries, deadline, |state| {
                    let retention = state.get_table_head(table.id)?.retention.as_ref()?;
                    let writers = state.list_cohort_writers(table.id);
                    Some(count_earlier_rows(retention, &writers, retention_days))
                });
                read.await?.unwrap_or_default()
            }
        };
        // The ledger shortens the retention of such a table for all of its rows or for none.
        let (pending_count, consented_count) = match table.definition.schema.has_primary_key() {
            true => (0, pending_count + consented_count),
            false => (pending_count, consented_count),
        };
        let consent = format!(
            "each of their writers has run ALTER TABLE {} CONSENT TO (retention_days = {retention_days})",
            table.definition.name.name
        );
        let consented = format!(
            "the retention also covers {consented_count} earlier rows, whose writers have consented to it"
        );
        Ok(match (pending_count, consented_count) {
            (0, 0) => None,
            (0, _) => Some(consented),
            (_, 0) => Some(format!(
                "the retention covers only later rows; the {pending_count} earlier ones get it once {consent}"
            )),
            _ => Some(format!(
                "{consented}; {pending_count} others get it once {consent}"
            )),
        })
    }

    pub(crate) async fn find_own_table(
        &self,
        name: &TableName,
        deadline: Instant,
    ) -> Result<(Header, Table), ClientError> {
        let (header, table) = self.find_table_with_header(name, deadline).await?;
        let (signer, owner) = (self.connection().identity(), table.definition.get_owner());
        match signer == owner {
            true => Ok((header, table)),
            false => Err(Rejection::NotOwner { signer, owner }.into()),
        }
    }

    pub(crate) async fn set_table_options(
        &self,
        name: &TableName,
        lifetime: LifetimeOptions,
        replication: ReplicationOptions,
        deadline: Instant,
    ) -> Result<Response, ClientError> {
        let (header, table) = self.find_own_table(name, deadline).await?;
        let notice = match lifetime.retention_days {
            Some(days) => self.describe_earlier_rows(&table, days, deadline).await?,
            None => None,
        };
        let mut operations = vec![Operation::SetReplication {
            table: table.id,
            automatic_views_percent: replication.automatic_views_percent,
            max_read_replicas: replication.max_read_replicas,
            replicated_segments: replication.replicated_segments,
        }];
        operations.extend(build_lifetime_operations(&table.definition.name, lifetime));
        (self.execute_operations(
            header,
            StatementScope::Table(table.id),
            operations,
            deadline,
        ))
        .await?;
        Ok(Response::Command {
            tag: "ALTER TABLE",
            row_count: None,
            notice,
        })
    }

    pub(crate) async fn change_columns(
        &self,
        name: &TableName,
        changes: &ColumnChanges,
        deadline: Instant,
    ) -> Result<Response, ClientError> {
        loop {
            let (header, table) = self.find_own_table(name, deadline).await?;
            let old = &table.definition.schema;
            let changes = changes.resolve_changes(old)?;
            let new = (changes.iter()).try_fold(old.clone(), |schema, x| schema.apply_change(x));
            let notice = (new.is_ok_and(|x| x.gains_duration_columns(old)))
                .then(|| format!("grants with noise lose {TIME_COLUMNS_OPTION}"));
            let has_drop = (changes.iter()).any(|x| matches!(x, ColumnChange::Drop { .. }));
            let operation = Operation::ChangeColumns {
                table: table.id,
                changes,
            };
            let scope = StatementScope::Table(table.id);
            if self
                .execute_in_schema(header, scope, &table, operation, deadline)
                .await?
            {
                if has_drop {
                    wait_for_drop_checks(self.connection()).await;
                }
                return Ok(Response::Command {
                    tag: "ALTER TABLE",
                    row_count: None,
                    notice,
                });
            }
        }
    }

    pub(crate) async fn rename_table(
        &self,
        table: &TableName,
        name: String,
        deadline: Instant,
    ) -> Result<Response, ClientError> {
        let (header, Table { id, .. }) = self.find_own_table(table, deadline).await?;
        let operations = vec![Operation::RenameTable { table: id, name }];
        (self.execute_operations(
            header,
            StatementScope::Name(&table.name),
            operations,
            deadline,
        ))
        .await?;
        Ok(Response::from_tag("ALTER TABLE"))
    }

    pub(crate) async fn consent_to_retention(
        &self,
        name: &TableName,
        retention_days: u16,
        deadline: Instant,
    ) -> Result<Response, ClientError> {
        let (header, Table { id: table, .. }) = self.find_table_with_header(name, deadline).await?;
        let operations = vec![Operation::ConsentToRetention {
            table,
            retention_days,
        }];
        (self.execute_operations(header, StatementScope::Table(table), operations, deadline))
            .await?;
        Ok(Response::from_tag("ALTER TABLE"))
    }
}
