//! `ALTER TABLE`.

use tallyhouse_ledger::{Header, Operation, Rejection, Table};
use tallyhouse_sql::{ColumnChanges, ReplicationOptions, TableName};
use tokio::time::Instant;

use super::report_missing_upgrade;
use crate::{Client, ClientError, Response, StatementScope};

fn check_retention_format(header: &Header) -> Result<(), ClientError> {
    match header.get_rules().has_retention {
        true => Ok(()),
        false => Err(report_missing_upgrade("retention_days", header.version)),
    }
}

pub(super) fn build_retention_operation(
    header: &Header,
    name: &str,
    retention_days: Option<u16>,
) -> Result<Option<Operation>, ClientError> {
    let build_operation = |retention_days| {
        check_retention_format(header)?;
        Ok(Operation::SetRetention {
            name: name.into(),
            retention_days,
        })
    };
    retention_days.map(build_operation).transpose()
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
        let (signer, owner) = (self.session().identity(), table.definition.name.namespace);
        match signer == owner {
            true => Ok((header, table)),
            false => Err(Rejection::NotOwner { signer, owner }.into()),
        }
    }

    pub(crate) async fn set_table_options(
        &self,
        name: &TableName,
        retention_days: Option<u16>,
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
        operations.extend(build_retention_operation(
            &header,
            &name.name,
            retention_days,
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
            notice: retention_days.and_then(|days| describe_earlier_rows(&table, days)),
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
