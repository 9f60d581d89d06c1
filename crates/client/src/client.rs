//! The execution of SQL statements.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use tallyhouse_answer::{QueryResponse, Response};
use tallyhouse_client_types::ClientError;
use tallyhouse_connection::{Connection, DEFAULT_TIMEOUT, Profile};
use tallyhouse_field::Backend;
use tallyhouse_primitives::Identity;
use tallyhouse_rpc::credentials::decode_verifier_key;
use tallyhouse_sql::{
    ArrayParameters, Bindings, Datum, Description, SqlType, Statement, WindowScope, parse_statement,
};
use tallyhouse_wallet::{PriceLimit, Wallet};
use tallyhouse_writer::{WriterCache, fence_abandoned_writes};
use tokio::time::Instant;

use crate::{
    caches::QueryCaches,
    delivery::DeliveryGate,
    listing::Listing,
    query::{Attempt, RemoteCatalog},
    verification::ReplyVerifier,
    work_queue::WorkQueue,
};

const MAX_QUERY_FENCE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, Clone)]
pub struct StatementOptions {
    /// Covers all attempts, on all nodes.
    pub timeout: Duration,
    /// The values of `$1`, `$2`, ... For arrays, see [`ArrayParameters`].
    pub parameters: Vec<Datum>,
    /// A missing or `None` entry is inferred from the statement.
    pub parameter_types: Vec<Option<SqlType>>,
    pub window_scope: WindowScope,
}

pub(crate) type OutputCheck<'a> =
    dyn Fn(&tallyhouse_sql::QueryOutput) -> Result<(), ClientError> + Sync + 'a;

/// Executes statements, and returns only what it has verified. Statements may run concurrently.
pub struct Client {
    connection: Arc<Connection>,
    namespace: Identity,
    pub(crate) price_limit: PriceLimit,
    pub(crate) caches: Arc<QueryCaches>,
    pub(crate) verifier: Arc<ReplyVerifier>,
    pub(crate) wallet: Arc<Wallet>,
    pub(crate) delivery_gate: Arc<DeliveryGate>,
    pub(crate) writers: WriterCache,
    pub(crate) work_queue: WorkQueue,
}

/// Parses a table name that is written as in SQL.
pub fn parse_table_name(text: &str) -> Result<tallyhouse_sql::TableName, ClientError> {
    match parse_statement(&format!("DESCRIBE {text}")) {
        Ok(Statement::Describe(name)) => Ok(name),
        _ => Err(ClientError::invalid(format!(
            "{text:?} is not a table name; expected name, \"Quoted Name\" or \"<identity>\".name"
        ))),
    }
}

impl Default for StatementOptions {
    fn default() -> Self {
        Self {
            timeout: DEFAULT_TIMEOUT,
            parameters: Vec::new(),
            parameter_types: Vec::new(),
            window_scope: WindowScope::default(),
        }
    }
}

impl Client {
    /// Unqualified table names resolve in `namespace`.
    pub fn new(connection: Arc<Connection>, namespace: Identity) -> Result<Self, ClientError> {
        Backend::get_selected().map_err(ClientError::invalid)?;
        let verifier_key =
            decode_verifier_key(connection.genesis()).map_err(ClientError::invalid)?;
        let caches = Arc::new(QueryCaches::new(verifier_key));
        let work_queue = WorkQueue::default();
        Ok(Self {
            verifier: ReplyVerifier::new(caches.clone(), work_queue.clone()).into(),
            wallet: Arc::new(Wallet::new(connection.clone())),
            price_limit: PriceLimit::new(connection.clone()),
            connection,
            namespace,
            caches,
            delivery_gate: Arc::default(),
            writers: WriterCache::default(),
            work_queue,
        })
    }

    pub fn from_profile(profile: &Profile) -> Result<Self, ClientError> {
        let mut client = Self::new(Arc::new(profile.open_connection()), profile.namespace)?;
        client.price_limit.max_price = profile.max_price;
        Ok(client)
    }

    pub fn connection(&self) -> &Arc<Connection> {
        &self.connection
    }

    pub fn namespace(&self) -> Identity {
        self.namespace
    }

    /// Waits until the vouchers of earlier answers have been sent. A process calls this before it
    /// exits; otherwise its next query carries them.
    pub async fn flush_payments(&self) {
        self.wallet.flush_tasks().await;
    }

    pub(crate) fn create_bindings(&self, options: &StatementOptions) -> Bindings {
        Bindings {
            now_microseconds: self.connection.clock().now_ms() as i64 * 1_000,
            parameters: options.parameters.clone(),
            parameter_types: options.parameter_types.clone(),
            window_scope: options.window_scope,
        }
    }

    /// Executes one statement.
    pub async fn execute(
        &self,
        sql: &str,
        options: &StatementOptions,
    ) -> Result<Response, ClientError> {
        self.execute_with_check(sql, options, &|_| Ok(())).await
    }

    /// As [`Self::execute`]. A query whose result fails `check_output` is discarded, not paid for.
    pub async fn execute_with_check(
        &self,
        sql: &str,
        options: &StatementOptions,
        check_output: &OutputCheck<'_>,
    ) -> Result<Response, ClientError> {
        let deadline = Instant::now() + options.timeout;
        let expanded = ArrayParameters::find(sql)?.map(|arrays| {
            let mut options = options.clone();
            let sql = arrays.expand_elements(&mut options.parameters, &mut options.parameter_types);
            sql.map(|sql| (sql, options))
        });
        let expanded = expanded.transpose()?;
        let (sql, options) = expanded
            .as_ref()
            .map_or((sql, options), |(sql, options)| (sql, options));
        let statement = parse_statement(sql)?;
        self.connection.check_conflict()?;
        // A query raises the marks of the tables that it reads.
        let is_query = matches!(
            statement,
            Statement::Query(_) | Statement::Explain(_) | Statement::Analyze(_)
        );
        let outcome =
            (self.dispatch_statement(sql, statement, options, check_output, deadline)).await;
        match is_query {
            true => outcome,
            false => self.connection().record_outcome(outcome),
        }
    }

    async fn dispatch_statement(
        &self,
        sql: &str,
        statement: Statement,
        options: &StatementOptions,
        check_output: &OutputCheck<'_>,
        deadline: Instant,
    ) -> Result<Response, ClientError> {
        let bindings = self.create_bindings(options);
        let rows = match statement {
            Statement::Query(query) => {
                // A query must not depend on the ledger's accepting transactions.
                let timeout = (options.timeout / 2).min(MAX_QUERY_FENCE_TIMEOUT);
                _ = Box::pin(fence_abandoned_writes(
                    &self.connection,
                    Instant::now() + timeout,
                ))
                .await;
                self.run_query((sql, &query), &bindings, check_output, None, deadline)
                    .await?
            }
            Statement::Analyze(query) => {
                Box::pin(self.analyze_query((sql, &query), &bindings, deadline)).await?
            }
            Statement::Explain(query) => self.explain_query(&query, &bindings, deadline).await?,
            Statement::ShowTables => self.show_tables(deadline).await?,
            Statement::Describe(table) => self.describe_table(&table, deadline).await?,
            Statement::ShowViews(table) => self.show_views(&table, deadline).await?,
            Statement::AuditView(view) => Box::pin(self.audit_view(&view, deadline)).await?,
            Statement::AuditNoise(table) => {
                Box::pin(self.audit_noise(&table, &bindings, deadline)).await?
            }
            Statement::ShowReplication(table) => self.show_replication(&table, deadline).await?,
            Statement::ShowRetention(table) => self.show_retention(&table, deadline).await?,
            Statement::ShowDroppedTables => self.show_dropped_tables(deadline).await?,
            Statement::ShowOwner(table) => self.show_owner(&table, deadline).await?,
            Statement::ShowQuotas(table) => self.show_quotas(&table, deadline).await?,
            Statement::ShowLoads(table) => Box::pin(self.show_loads(&table, deadline)).await?,
            Statement::ShowFeeds(table) => Box::pin(self.show_feeds(&table, deadline)).await?,
            Statement::ShowUsage(table) => self.show_usage(&table, deadline).await?,
            Statement::ShowGrants(table) => self.show_grants(table.as_ref(), deadline).await?,
            Statement::Insert(insert) => {
                return self.insert_rows(&insert, &bindings, deadline).await;
            }
            Statement::Mutation(statement) => {
                Box::pin(fence_abandoned_writes(&self.connection, deadline)).await?;
                return self
                    .mutate_rows(&statement, &bindings, deadline)
                    .boxed()
                    .await;
            }
            Statement::CreateTable {
                table,
                schema,
                is_mutable,
                lifetime,
                replication,
                if_not_exists,
            } => {
                return self
                    .create_table(
                        &table,
                        (schema, is_mutable),
                        lifetime,
                        replication,
                        if_not_exists,
                        deadline,
                    )
                    .await;
            }
            Statement::DropTable { table, if_exists } => {
                return self.drop_table(&table, if_exists, deadline).await;
            }
            Statement::UndropTable(table) => return self.undrop_table(&table, deadline).await,
            Statement::PurgeTable(tables) => return self.purge_tables(&tables, deadline).await,
            Statement::Vacuum(table) => return self.vacuum_table(&table, deadline).await,
            Statement::SetOwner { table, owner } => {
                return self.set_owner(&table, owner, deadline).await;
            }
            Statement::AlterTable {
                table,
                lifetime,
                replication,
            } => {
                return self
                    .set_table_options(&table, lifetime, replication, deadline)
                    .await;
            }
            Statement::ConsentToRetention {
                table,
                retention_days,
            } => {
                return self
                    .consent_to_retention(&table, retention_days, deadline)
                    .await;
            }
            Statement::RenameTable { table, name } => {
                return self.rename_table(&table, name, deadline).await;
            }
            Statement::AddRowNoise { table, options } => {
                return self.add_row_noise(&table, &options, deadline).await;
            }
            Statement::AlterColumns { table, changes } => {
                return self.change_columns(&table, &changes, deadline).await;
            }
            Statement::Grant(grant) => return self.grant_privileges(&grant, deadline).await,
            Statement::Revoke {
                table,
                privileges,
                grantees,
            } => {
                return self
                    .revoke_privileges(&table, &privileges, &grantees, deadline)
                    .await;
            }
            Statement::CreateView {
                view,
                query,
                options: view_options,
                if_not_exists,
            } => {
                return self
                    .create_view(&view, &query, view_options, if_not_exists, deadline)
                    .await;
            }
            Statement::CreateIndex {
                index,
                has_name,
                table,
                definition,
                if_not_exists,
            } => {
                return self
                    .create_index(
                        &index,
                        has_name,
                        &table,
                        &definition,
                        if_not_exists,
                        deadline,
                    )
                    .await;
            }
            Statement::DropView {
                kind,
                view,
                if_exists,
            } => {
                return self.drop_view(kind, &view, if_exists, deadline).await;
            }
        };
        Ok(Response::Rows(Box::new(rows)))
    }

    /// Executes a statement that returns rows.
    pub async fn query(
        &self,
        sql: &str,
        options: &StatementOptions,
    ) -> Result<QueryResponse, ClientError> {
        match self.execute(sql, options).await? {
            Response::Rows(response) => Ok(*response),
            Response::Command { .. } => Ok(QueryResponse::default()),
        }
    }

    /// Returns the types of a statement's parameters and columns. It proves and pays for nothing.
    pub async fn describe<'a>(
        &'a self,
        sql: &str,
        options: &StatementOptions,
    ) -> Result<Description, ClientError> {
        let (deadline, types) = (Instant::now() + options.timeout, &options.parameter_types);
        let expanded = ArrayParameters::find(sql)?.map(|arrays| arrays.format_with_one_element());
        let columns = match &parse_statement(expanded.as_deref().unwrap_or(sql))? {
            statement @ (Statement::Query(query)
            | Statement::Explain(query)
            | Statement::Analyze(query)
            | Statement::CreateView { query, .. }) => {
                let describe = |catalog: Arc<RemoteCatalog<'a>>| async move {
                    query.describe(catalog.as_ref(), types).await
                };
                let (mut description, _) = self
                    .evaluate_at_header(Attempt::new(self)?, deadline, describe)
                    .await?;
                if matches!(statement, Statement::CreateView { .. }) {
                    description.columns.clear();
                } else if matches!(statement, Statement::Explain(_) | Statement::Analyze(_)) {
                    description.columns = Listing::Plan.list_columns();
                    description.uses_time_zone = false;
                }
                return Ok(description);
            }
            Statement::CreateIndex {
                table, definition, ..
            } => {
                let table = self.find_table(table, deadline).await?;
                return Ok(Description {
                    uses_time_zone: definition.uses_time_zone(&table.definition.schema),
                    ..Description::default()
                });
            }
            Statement::Insert(insert) => {
                let table = self.find_table(&insert.table, deadline).await?;
                return Ok(insert.describe(&table.definition.schema, types)?);
            }
            Statement::Mutation(statement) => {
                return self
                    .describe_mutation(statement, types, deadline)
                    .boxed()
                    .await;
            }
            Statement::ShowTables => Listing::Tables.list_columns(),
            Statement::Describe(_) => Listing::Columns.list_columns(),
            Statement::ShowViews(_) => Listing::Views.list_columns(),
            Statement::AuditView(_) => Listing::ViewAudit.list_columns(),
            Statement::AuditNoise(_) => Listing::NoiseAudit.list_columns(),
            Statement::ShowReplication(_) => Listing::Replication.list_columns(),
            Statement::ShowRetention(_) => Listing::Retention.list_columns(),
            Statement::ShowDroppedTables => Listing::DroppedTables.list_columns(),
            Statement::ShowOwner(_) => Listing::Owner.list_columns(),
            Statement::ShowQuotas(_) => Listing::Quotas.list_columns(),
            Statement::ShowLoads(_) => Listing::Loads.list_columns(),
            Statement::ShowFeeds(_) => Listing::Feeds.list_columns(),
            Statement::ShowUsage(_) => Listing::Usage.list_columns(),
            Statement::ShowGrants(_) => Listing::Grants.list_columns(),
            _ => Default::default(),
        };
        Ok(Description {
            columns,
            ..Description::default()
        })
    }
}
