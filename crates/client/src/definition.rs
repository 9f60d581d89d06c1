//! Statements that create, drop and share tables and views.

mod alteration;
mod grants;
mod noise_key;
mod noise_migration;
mod ownership;
mod vacuum;

use std::sync::Arc;

pub use noise_migration::describe_noise_migration;
use tallyhouse_answer::{Response, resolve_name};
use tallyhouse_client_types::{
    CHANGED_COLUMNS_SQLSTATE, ClientError, DUPLICATE_TABLE_SQLSTATE, UNKNOWN_TABLE_SQLSTATE,
    report_unknown_table,
};
use tallyhouse_connection::{StatementScope, retry_until};
use tallyhouse_ledger_types::{
    Grantee, Header, Operation, Privilege, ProvenState, Rejection, Replication, StateQuery,
    StateReader, Table, TableId,
};
use tallyhouse_plan::{ViewDefinition, ViewKind};
use tallyhouse_schema::TableSchema;
use tallyhouse_sql::{
    Bindings, IndexDefinition, Insert, LifetimeOptions, Query, ReplicationOptions, TableName,
    ViewOptions,
};
use tallyhouse_views::ViewLayout;
use tallyhouse_writer::{OnConflict, describe_expired_rows};
use tokio::time::Instant;
pub use vacuum::describe_compaction;

use crate::{
    Client,
    query::{Attempt, RemoteCatalog},
};

const WRONG_OBJECT_TYPE_SQLSTATE: &str = "42809";
/// That of a new table. In the ledger an absent value means 0, as it did for the tables of earlier formats.
const DEFAULT_AUTOMATIC_VIEWS_PERCENT: u16 = 100;

fn report_wrong_kind(name: &TableName, kind_name: &str) -> ClientError {
    let message = format!(
        "{name} is another kind of relation; use DROP {}",
        kind_name.to_uppercase()
    );
    ClientError::invalid(message).with_sqlstate(WRONG_OBJECT_TYPE_SQLSTATE)
}

pub(crate) fn get_kind_name(kind: ViewKind) -> &'static str {
    match kind {
        ViewKind::Materialized => "materialized view",
        ViewKind::Index => "index",
        ViewKind::Automatic => "automatic view",
    }
}

/// Turns the error `sqlstate` into success if `is_ignored`, as `IF [NOT] EXISTS` does.
fn ignore_error(
    result: Result<(), ClientError>,
    sqlstate: &str,
    is_ignored: bool,
) -> Result<(), ClientError> {
    result.or_else(|error| {
        if is_ignored && error.sqlstate == sqlstate {
            Ok(())
        } else {
            Err(error)
        }
    })
}

impl Client {
    /// Runs `read` on a state that is newer than this call, and so includes every earlier statement.
    pub(crate) async fn read_current_state<T>(
        &self,
        queries: Vec<StateQuery>,
        deadline: Instant,
        read: impl Fn(&ProvenState<'_>) -> T,
    ) -> Result<T, ClientError> {
        let header = self
            .connection()
            .choose_current_header(false, deadline)
            .await;
        let attempt = || self.connection().read_state(header, queries.clone(), &read);
        let read = retry_until(deadline, attempt).await?;
        self.connection().record_outcome(Ok(read.value))
    }

    /// Returns a table's definition and current head.
    pub async fn find_table(
        &self,
        name: &TableName,
        deadline: Instant,
    ) -> Result<Table, ClientError> {
        Ok(self.find_table_with_header(name, deadline).await?.1)
    }

    /// As [`Self::find_table`], and returns a header that is newer than this call.
    pub(crate) async fn find_table_with_header(
        &self,
        name: &TableName,
        deadline: Instant,
    ) -> Result<(Header, Table), ClientError> {
        let name = resolve_name(name, self.namespace());
        let (header, table) = self.read_current_table(&name, deadline).await?;
        Ok((header, table.ok_or_else(|| report_unknown_table(&name))?))
    }

    /// Returns a header that is newer than this call, and the table that `name` has in its state.
    pub(crate) async fn read_current_table(
        &self,
        name: &tallyhouse_ledger_types::TableName,
        deadline: Instant,
    ) -> Result<(Header, Option<Table>), ClientError> {
        let (connection, queries) = (self.connection(), vec![StateQuery::Table(name.clone())]);
        let header = connection.choose_current_header(false, deadline).await;
        let attempt = || connection.read_state(header, queries.clone(), |x| x.find_table(name));
        let read = retry_until(deadline, attempt).await?;
        Ok((*read.header(), read.value))
    }

    /// `header` is newer than the statement's start.
    pub(crate) async fn execute_operations(
        &self,
        header: Header,
        scope: StatementScope<'_>,
        operations: Vec<Operation>,
        deadline: Instant,
    ) -> Result<(), ClientError> {
        let header =
            (self.connection()).execute_statement_after(header, scope, operations, deadline);
        self.record_statement(header.await?.height, deadline).await
    }

    /// As [`Self::execute_operations`], for an `operation` that is bound to the columns of `table`. Returns
    /// false, and has no effect, if those have changed.
    async fn execute_in_schema(
        &self,
        header: Header,
        scope: StatementScope<'_>,
        table: &Table,
        operation: Operation,
        deadline: Instant,
    ) -> Result<bool, ClientError> {
        let condition = Operation::RequireSchemaVersion {
            table: table.id,
            version: table.definition.alterations.earlier_schemas.len() as u16,
        };
        let operations = vec![condition, operation];
        match self
            .connection()
            .commit_statement(header, scope, operations, deadline)
            .await?
        {
            (header, Err(Rejection::SchemaChanged)) => self
                .connection()
                .advance_write_height(header.height)
                .map(|()| false),
            (header, result) => {
                result?;
                self.record_statement(header.height, deadline)
                    .await
                    .map(|()| true)
            }
        }
    }

    /// Executes `operation`, which creates or drops the relation `name`.
    async fn change_relation(
        &self,
        name: &str,
        operation: Operation,
        deadline: Instant,
    ) -> Result<(), ClientError> {
        let header = self.connection().read_current_header(deadline).await?;
        self.execute_operations(
            header,
            StatementScope::Name(name),
            vec![operation],
            deadline,
        )
        .await
    }

    /// Runs `attempt`. If `name` is unknown, it also excludes that an interrupted statement creates or
    /// drops it later.
    async fn run_on_relation<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        name: &TableName,
        deadline: Instant,
        attempt: impl Fn() -> F,
    ) -> Result<T, ClientError> {
        match attempt().await {
            Err(error) if error.sqlstate == UNKNOWN_TABLE_SQLSTATE => {
                let scope = StatementScope::Name(&name.name);
                self.connection()
                    .execute_statement(scope, Vec::new(), deadline)
                    .await?;
                // That statement may have executed since the first attempt.
                attempt().await
            }
            result => result,
        }
    }

    /// Makes later queries include a statement that took effect at or before `height`.
    pub(crate) async fn record_statement(
        &self,
        height: u64,
        deadline: Instant,
    ) -> Result<(), ClientError> {
        let advance_marks = async {
            self.connection().advance_write_height(height)?;
            self.connection()
                .advance_catalog_mark(height, deadline)
                .await
        };
        advance_marks.await.map_err(|error| {
            ClientError::unavailable(format!(
                "the statement took effect, but state_dir could not record it: {error}"
            ))
        })
    }

    /// Returns the unqualified name, if it is in the signer's own namespace.
    fn resolve_own_name(&self, name: &TableName) -> Result<String, ClientError> {
        let (name, identity) = (
            resolve_name(name, self.namespace()),
            self.connection().identity(),
        );
        if name.namespace != identity {
            return Err(ClientError::denied(format!(
                "{:?} is in the namespace of {}; this profile can create \"{identity}\".{} instead",
                name.name, name.namespace, name.name
            )));
        }
        Ok(name.name)
    }

    /// As [`Self::resolve_own_name`], but the views of a received table are in that table's namespace.
    fn resolve_view_name(
        &self,
        view: &TableName,
        table: Option<&Table>,
    ) -> Result<String, ClientError> {
        let identity = self.connection().identity();
        let owned = table.filter(|table| table.definition.get_owner() == identity);
        match owned.map(|table| table.definition.name.namespace) {
            Some(namespace) if namespace == resolve_name(view, self.namespace()).namespace => {
                Ok(view.name.clone())
            }
            Some(namespace) if namespace != identity => Err(ClientError::invalid(format!(
                "a view is in the namespace of its table; name it \"{namespace}\".{}",
                view.name
            ))),
            _ => self.resolve_own_name(view),
        }
    }

    pub(crate) async fn create_table(
        &self,
        name: &TableName,
        (schema, is_mutable): (TableSchema, bool),
        lifetime: LifetimeOptions,
        options: ReplicationOptions,
        if_not_exists: bool,
        deadline: Instant,
    ) -> Result<Response, ClientError> {
        let defaults = Replication::default();
        let replication = Replication {
            automatic_views_percent: options
                .automatic_views_percent
                .unwrap_or(DEFAULT_AUTOMATIC_VIEWS_PERCENT),
            max_read_replicas: (options.max_read_replicas).unwrap_or(defaults.max_read_replicas),
            replicated_segments: (options.replicated_segments)
                .unwrap_or(defaults.replicated_segments),
        };
        let qualified_name = resolve_name(name, self.namespace());
        let name = self.resolve_own_name(name)?;
        let header = self.connection().read_current_header(deadline).await?;
        let operation = match is_mutable {
            true => Operation::CreateMutableTable {
                name: name.clone(),
                replication,
                schema,
            },
            false => Operation::CreateIndexedTable {
                indexes_measures: true,
                name: name.clone(),
                replication,
                schema,
            },
        };
        let mut operations = vec![operation];
        operations.extend(alteration::build_lifetime_operations(
            &qualified_name,
            lifetime,
        ));
        ignore_error(
            self.execute_operations(header, StatementScope::Name(&name), operations, deadline)
                .await,
            DUPLICATE_TABLE_SQLSTATE,
            if_not_exists,
        )?;
        Ok(Response::from_tag("CREATE TABLE"))
    }

    pub(crate) async fn drop_table(
        &self,
        name: &TableName,
        if_exists: bool,
        deadline: Instant,
    ) -> Result<Response, ClientError> {
        let try_drop = || self.try_drop_table(name, deadline);
        let result = self.run_on_relation(name, deadline, try_drop).await;
        ignore_error(result, UNKNOWN_TABLE_SQLSTATE, if_exists)?;
        Ok(Response::from_tag("DROP TABLE"))
    }

    async fn try_drop_table(&self, name: &TableName, deadline: Instant) -> Result<(), ClientError> {
        let drop_table = async {
            let (header, table) = self.find_table_with_header(name, deadline).await?;
            let operations = vec![Operation::SoftDropTable { table: table.id }];
            self.execute_operations(
                header,
                StatementScope::Name(&name.name),
                operations,
                deadline,
            )
            .await
        };
        let result = drop_table.await;
        if (result.as_ref()).is_err_and(|error| error.sqlstate == UNKNOWN_TABLE_SQLSTATE)
            && let Some((_, view)) = self.find_view_definition(name, deadline).await?
        {
            return Err(report_wrong_kind(name, get_kind_name(view.kind)));
        }
        result
    }

    pub(crate) async fn insert_rows(
        &self,
        insert: &Insert,
        bindings: &Bindings,
        deadline: Instant,
    ) -> Result<Response, ClientError> {
        let name = resolve_name(&insert.table, self.namespace());
        // Statements share a writer, and its index of keys, only if `timeout` is the same.
        let timeout = deadline.saturating_duration_since(Instant::now());
        let open_writer = || self.writers.open_writer(self.connection(), &name, timeout);
        let mut writer = open_writer().await?;
        let report = loop {
            let schema = &writer.table().definition.schema;
            let action = insert.bind_conflict_action(schema, bindings)?;
            let on_conflict = action.map_or(OnConflict::Fail, |x| OnConflict::Evaluate(x.into()));
            let rows = insert.to_batch(schema, bindings)?;
            match writer.insert_rows(rows, on_conflict, deadline).await {
                // No batch of this attempt can be saved, so the statement is bound to the new columns.
                Err(error)
                    if error.cause.sqlstate == CHANGED_COLUMNS_SQLSTATE
                        && error.unconfirmed_rows.is_empty()
                        && Instant::now() < deadline =>
                {
                    let opening = tokio::time::timeout_at(deadline, open_writer());
                    writer = opening.await.map_err(|_| error)??;
                }
                result => break result?,
            }
        };
        Ok(Response::Command {
            tag: "INSERT",
            notice: describe_expired_rows(report.expired_row_count),
            row_count: Some(report.row_count - report.skipped_row_count),
        })
    }

    pub(crate) async fn revoke_privileges(
        &self,
        name: &TableName,
        privileges: &[Privilege],
        grantees: &[Grantee],
        deadline: Instant,
    ) -> Result<Response, ClientError> {
        let (
            header,
            Table {
                id: table,
                definition,
                ..
            },
        ) = self.find_table_with_header(name, deadline).await?;
        // `ALL` includes DELETE and UPDATE, which only a mutable table has.
        let privileges = (privileges.iter()).filter(|x| definition.is_mutable || !x.is_mutation());
        let operations = grantees.iter().flat_map(|grantee| {
            privileges.clone().map(|privilege| Operation::Revoke {
                table,
                grantee: *grantee,
                privilege: *privilege,
            })
        });
        self.execute_operations(
            header,
            StatementScope::Table(table),
            operations.collect(),
            deadline,
        )
        .await?;
        Ok(Response::from_tag("REVOKE"))
    }

    pub(crate) async fn create_view<'a>(
        &'a self,
        view: &TableName,
        query: &Query,
        options: ViewOptions,
        if_not_exists: bool,
        deadline: Instant,
    ) -> Result<Response, ClientError> {
        let define = |catalog: Arc<RemoteCatalog<'a>>| async move {
            let (table, definition) = query.define_view(catalog.as_ref()).await?;
            Ok((
                catalog.open_table(&table).await?.0.table.clone(),
                definition,
            ))
        };
        loop {
            let defined = self
                .evaluate_at_header(Attempt::new(self)?, deadline, define)
                .await;
            let name =
                self.resolve_view_name(view, defined.as_ref().ok().map(|((table, _), _)| table))?;
            let ((table, mut definition), _) = defined?;
            definition.is_merged = options.is_merged;
            if options.has_edge_sums {
                (definition.plan).add_edge_aggregates(&table.definition.schema);
            }
            if table.definition.schema.row_noise().is_some() {
                (definition.plan).add_perturbed_aggregates(&table.definition.schema);
            }
            if self
                .submit_view(&table, name, definition, if_not_exists, deadline)
                .await?
            {
                return Ok(Response::from_tag("CREATE MATERIALIZED VIEW"));
            }
        }
    }

    pub(crate) async fn create_index(
        &self,
        index: &TableName,
        has_name: bool,
        table: &TableName,
        index_definition: &IndexDefinition,
        if_not_exists: bool,
        deadline: Instant,
    ) -> Result<Response, ClientError> {
        loop {
            let table = self.find_table(table, deadline).await;
            let (mut name, table) = (self.resolve_view_name(index, table.as_ref().ok())?, table?);
            let (schema, table_name) = (&table.definition.schema, &table.definition.name.name);
            let mut definition = index_definition.define_view(schema, String::new())?;
            let mut collision_count = 0;
            // The same index keeps its name, so that a repeated statement creates no copy.
            while !has_name
                && let Some((other_table, other)) = self
                    .find_view_definition(
                        &TableName {
                            name: name.clone(),
                            ..*index
                        },
                        deadline,
                    )
                    .await?
                && (other_table, other.kind, &other.plan)
                    != (table.id, definition.kind, &definition.plan)
            {
                collision_count += 1;
                name = index_definition.generate_name(table_name, collision_count);
            }
            definition.sql = format!("CREATE INDEX {name:?} ON {table_name:?} {index_definition}");
            if self
                .submit_view(&table, name, definition, if_not_exists, deadline)
                .await?
            {
                return Ok(Response::from_tag("CREATE INDEX"));
            }
        }
    }

    /// Returns false if the columns of `table` have changed since `definition` was bound to them.
    async fn submit_view(
        &self,
        table: &Table,
        name: String,
        definition: ViewDefinition,
        if_not_exists: bool,
        deadline: Instant,
    ) -> Result<bool, ClientError> {
        let geometry = self.connection().genesis().geometry();
        ViewLayout::new(geometry, &table.definition.schema, &definition)
            .map_err(|error| ClientError::invalid(format!("cannot create {name:?}: {error}")))?;
        let operation = Operation::CreateView {
            table: table.id,
            name: name.clone(),
            definition,
        };
        let header = self.connection().read_current_header(deadline).await?;
        let scope = StatementScope::Name(&name);
        match self
            .execute_in_schema(header, scope, table, operation, deadline)
            .await
        {
            Err(error) => {
                ignore_error(Err(error), DUPLICATE_TABLE_SQLSTATE, if_not_exists).map(|()| true)
            }
            result => result,
        }
    }

    /// Returns the table and the definition of the index or materialized view `name`.
    async fn find_view_definition(
        &self,
        name: &TableName,
        deadline: Instant,
    ) -> Result<Option<(TableId, ViewDefinition)>, ClientError> {
        let name = resolve_name(name, self.namespace());
        self.read_current_state(vec![StateQuery::View(name.clone())], deadline, |state| {
            let table = state.find_view_table(&name)?;
            let mut views = state.list_views(table).into_iter();
            Some((
                table,
                views
                    .find(|view| view.name == name.name)?
                    .definition
                    .clone(),
            ))
        })
        .await
    }

    pub(crate) async fn drop_view(
        &self,
        kind: ViewKind,
        view: &TableName,
        if_exists: bool,
        deadline: Instant,
    ) -> Result<Response, ClientError> {
        let try_drop = || self.try_drop_view(kind, view, deadline);
        let result = self.run_on_relation(view, deadline, try_drop).await;
        ignore_error(result, UNKNOWN_TABLE_SQLSTATE, if_exists)?;
        Ok(Response::from_tag(match kind {
            ViewKind::Materialized | ViewKind::Automatic => "DROP MATERIALIZED VIEW",
            ViewKind::Index => "DROP INDEX",
        }))
    }

    async fn try_drop_view(
        &self,
        kind: ViewKind,
        view: &TableName,
        deadline: Instant,
    ) -> Result<(), ClientError> {
        let kind_name = get_kind_name(kind);
        let found = self.find_view_definition(view, deadline).await?;
        let name = resolve_name(view, self.namespace());
        if found.is_none() && self.read_current_table(&name, deadline).await?.1.is_some() {
            return Err(report_wrong_kind(view, "table"));
        }
        match found {
            Some((_, actual)) if actual.kind != kind => {
                Err(report_wrong_kind(view, get_kind_name(actual.kind)))
            }
            Some((table, _)) => {
                let operation = Operation::DropView {
                    table,
                    name: name.name,
                };
                self.change_relation(&view.name, operation, deadline).await
            }
            None => {
                let message = format!("{kind_name} {:?} does not exist", view.name);
                Err(ClientError::invalid(message).with_sqlstate(UNKNOWN_TABLE_SQLSTATE))
            }
        }
    }
}
