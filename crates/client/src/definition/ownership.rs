//! Statements that restore, purge and transfer tables.

use std::collections::BTreeSet;

use tallyhouse_answer::{QueryResponse, Response, resolve_name};
use tallyhouse_client_types::{ClientError, UNKNOWN_TABLE_SQLSTATE};
use tallyhouse_connection::StatementScope;
use tallyhouse_ledger_types::{
    Header, Operation, RecoverableTable, StateQuery, StateReader, TableHead, TableId,
};
use tallyhouse_primitives::Identity;
use tallyhouse_sql::{Datum, DroppedTableSelector, TableName};
use tokio::time::Instant;

use crate::{
    Client,
    listing::{Listing, to_integer, to_text, to_timestamp},
};

const AMBIGUOUS_TABLE_SQLSTATE: &str = "42P09";

impl Client {
    /// Returns a current header, and the recoverable tables that this key or the key of `namespace`
    /// owns, in the order of their drops.
    async fn list_recoverable_tables(
        &self,
        namespace: Identity,
        deadline: Instant,
    ) -> Result<(Header, Vec<(TableHead, RecoverableTable)>), ClientError> {
        let header = self.connection().read_current_header(deadline).await?;
        let owners = BTreeSet::from([self.connection().identity(), namespace]);
        let queries = owners
            .iter()
            .copied()
            .map(StateQuery::RecoverableTables)
            .collect();
        let read = self.read_current_state(queries, deadline, |state| {
            let tables = owners
                .iter()
                .flat_map(|x| state.list_recoverable_tables(*x));
            Vec::from_iter(
                tables.filter_map(|(id, x)| Some((state.get_table_head(id)?.clone(), x))),
            )
        });
        let mut tables = read.await?;
        tables.sort_by_key(|(_, table)| table.dropped_at_ms);
        Ok((header, tables))
    }

    /// Returns at least one table, and the last one that was dropped first.
    async fn select_dropped_tables(
        &self,
        selector: &DroppedTableSelector,
        deadline: Instant,
    ) -> Result<(Header, Vec<TableId>), ClientError> {
        let name = resolve_name(&selector.name, self.namespace());
        let (header, mut tables) = self
            .list_recoverable_tables(name.namespace, deadline)
            .await?;
        tables.retain(|(head, x)| x.name == name && selector.id.is_none_or(|id| id == head.table));
        if tables.is_empty() {
            let id = selector.id.map(|id| format!(" with table_id {id}"));
            let message = format!(
                "there is no dropped table {:?}{}; SHOW DROPPED TABLES lists those that are still stored",
                name.name,
                id.unwrap_or_default()
            );
            return Err(ClientError::invalid(message).with_sqlstate(UNKNOWN_TABLE_SQLSTATE));
        }
        Ok((header, tables.iter().rev().map(|x| x.0.table).collect()))
    }

    pub(crate) async fn undrop_table(
        &self,
        selector: &DroppedTableSelector,
        deadline: Instant,
    ) -> Result<Response, ClientError> {
        let select = || self.select_dropped_tables(selector, deadline);
        let (header, tables) = self
            .run_on_relation(&selector.name, deadline, select)
            .await?;
        let scope = StatementScope::Name(&selector.name.name);
        let operations = vec![Operation::UndropTable { table: tables[0] }];
        self.execute_operations(header, scope, operations, deadline)
            .await?;
        Ok(Response::from_tag("UNDROP TABLE"))
    }

    pub(crate) async fn purge_tables(
        &self,
        selector: &DroppedTableSelector,
        deadline: Instant,
    ) -> Result<Response, ClientError> {
        let select = || self.select_dropped_tables(selector, deadline);
        let (header, tables) = self
            .run_on_relation(&selector.name, deadline, select)
            .await?;
        let [table] = tables[..] else {
            let ids = Vec::from_iter(tables.iter().map(TableId::to_string));
            return Err(ClientError::invalid(format!(
                "{} dropped tables have the name {:?}, so none was deleted; select one WITH (table_id = N), where N is one of {}, newest first",
                ids.len(),
                selector.name.name,
                ids.join(", ")
            ))
            .with_sqlstate(AMBIGUOUS_TABLE_SQLSTATE));
        };
        let operations = vec![Operation::PurgeTable { table }];
        let scope = StatementScope::Name(&selector.name.name);
        self.execute_operations(header, scope, operations, deadline)
            .await?;
        Ok(Response::from_tag("PURGE TABLE"))
    }

    pub(crate) async fn show_dropped_tables(
        &self,
        deadline: Instant,
    ) -> Result<QueryResponse, ClientError> {
        let (_, tables) = self
            .list_recoverable_tables(self.namespace(), deadline)
            .await?;
        let rows = tables.into_iter().map(|(head, table)| {
            vec![
                to_text(table.name.name),
                to_integer(head.table.0),
                to_integer(head.row_count),
                to_timestamp(table.dropped_at_ms),
                to_timestamp(table.deletion_time_ms),
                Datum::Boolean(table.refunded_deposit.is_none()),
                to_text(table.name.namespace),
            ]
        });
        Ok(Listing::DroppedTables.build_response(rows))
    }

    pub(crate) async fn show_owner(
        &self,
        name: &TableName,
        deadline: Instant,
    ) -> Result<QueryResponse, ClientError> {
        let definition = self.find_table(name, deadline).await?.definition;
        let ownership = definition.alterations.ownership;
        Ok(Listing::Owner.build_response([vec![
            to_text(definition.get_owner()),
            ownership.offered_to.map_or(Datum::Null, to_text),
            to_integer(ownership.drop_delay_ms.div_ceil(1_000)),
        ]]))
    }

    /// Offers the table to `new_owner`, or accepts it. `None` is this key.
    pub(crate) async fn set_owner(
        &self,
        name: &TableName,
        new_owner: Option<Identity>,
        deadline: Instant,
    ) -> Result<Response, ClientError> {
        let (header, table) = self.find_table_with_header(name, deadline).await?;
        let (signer, name) = (self.connection().identity(), &table.definition.name);
        let (table, owner) = (table.id, new_owner.unwrap_or(signer));
        let operations = vec![Operation::SetOwner { table, owner }];
        self.execute_operations(header, StatementScope::Table(table), operations, deadline)
            .await?;
        Ok(Response::Command {
            tag: "ALTER TABLE",
            row_count: None,
            notice: (owner != signer).then(|| {
                format!(
                    "the table and its deposit move once {owner} runs ALTER TABLE \"{}\".{:?} OWNER TO CURRENT_USER",
                    name.namespace, name.name
                )
            }),
        })
    }
}
