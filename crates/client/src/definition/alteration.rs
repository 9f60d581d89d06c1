//! `ALTER TABLE`.

use tallyhouse_ledger::{Header, Operation, Rejection, Table};
use tallyhouse_sql::{ColumnChanges, LifetimeOptions, ReplicationOptions, TableName};
use tokio::time::Instant;

use super::{ownership::check_recovery_format, report_missing_upgrade};
use crate::{Client, ClientError, Response, StatementScope};

fn check_retention_format(header: &Header) -> Result<(), ClientError> {
    match header.get_rules().has_retention {
        true => Ok(()),
        false => Err(report_missing_upgrade("retention_days", header.version)),
    }
}

pub(super) fn build_lifetime_operations(
    header: &Header,
    name: &tallyhouse_ledger::TableName,
    options: LifetimeOptions,
) -> Result<Vec<Operation>, ClientError> {
    let mut operations = Vec::new();
    if let Some(retention_days) = options.retention_days {
        check_retention_format(header)?;
        operations.push(Operation::SetRetention {
            name: name.clone(),
            retention_days,
        });
    }
    if let Some(drop_delay_ms) = options.drop_delay_ms {
        check_recovery_format(header, "drop_delay")?;
        operations.push(Operation::SetDropDelay {
            name: name.clone(),
            drop_delay_ms,
        });
    }
    Ok(operations)
}

/// Returns a notice if `table` has rows that `retention_days` does not cover.
fn describe_earlier_rows(table: &Table, retention_days: u16) -> Option<String> {
    let is_shorter = (table.head.get_retention_days()).is_none_or(|days| retention_days < days);
    (is_shorter && table.head.row_count > 0).then(|| {
        format!(
            "the retention covers only later rows; the {} earlier ones get it once each of their writers has run ALTER TABLE {} CONSENT TO (retention_days = {retention_days})",
            table.head.row_count, table.definition.name.name
        )
    })
}

impl Client {
    async fn find_own_table(
        &self,
        name: &TableName,
        deadline: Instant,
    ) -> Result<(Header, Table), ClientError> {
        let (header, table) = self.find_table_with_header(name, deadline).await?;
        let (signer, owner) = (self.session().identity(), table.definition.get_owner());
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
        let mut operations = vec![Operation::SetReplication {
            table: table.id,
            automatic_views_percent: replication.automatic_views_percent,
            max_read_replicas: replication.max_read_replicas,
            replicated_segments: replication.replicated_segments,
        }];
        operations.extend(build_lifetime_operations(
            &header,
            &table.definition.name,
            lifetime,
        )?);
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
            notice: lifetime
                .retention_days
                .and_then(|days| describe_earlier_rows(&table, days)),
        })
    }

    pub(crate) async fn change_columns(
        &self,
        name: &TableName,
        changes: &ColumnChanges,
        deadline: Instant,
    ) -> Result<Response, ClientError> {
        let (
            header,
            Table {
                id: table,
                definition,
                ..
            },
        ) = self.find_own_table(name, deadline).await?;
        if !header.get_rules().has_column_changes {
            return Err(report_missing_upgrade("changing a column", header.version));
        }
        let changes = changes.resolve_changes(&definition.schema)?;
        let operations = vec![Operation::ChangeColumns { table, changes }];
        (self.execute_operations(header, StatementScope::Table(table), operations, deadline))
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
        check_retention_format(&header)?;
        let operations = vec![Operation::ConsentToRetention {
            table,
            retention_days,
        }];
        (self.execute_operations(header, StatementScope::Table(table), operations, deadline))
            .await?;
        Ok(Response::from_tag("ALTER TABLE"))
    }
}
