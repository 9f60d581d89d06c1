//! `DELETE` and `UPDATE`. The statement's rows are selected at one header, and then retracted.

pub(crate) mod holders;
mod search;

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tallyhouse_ledger::RowId;
use tallyhouse_plan::{Expr, QueryPlan, reference::group_rows};
use tallyhouse_rpc::{ErrorCause, messages::state::StateEvidence};
use tallyhouse_schema::{ColumnIndex, Layout, Value};
use tallyhouse_sql::{
    Access, Bindings, Catalog, Description, MutationStatement, NamedRelation, PlanOutput, Query,
    SqlType, TableInfo, TableName,
};
use tallyhouse_storage::VerifiedRows;
use tokio::time::Instant;

use self::search::RowFinder;
use crate::{
    Client, ClientError, Response, TableSnapshot,
    query::{Attempt, RemoteCatalog},
    write::save_mutation,
};

const SERIALIZATION_FAILURE_SQLSTATE: &str = "40001";

/// The live rows that a statement affects.
pub(crate) struct SelectedRows {
    pub table: Arc<TableSnapshot>,
    /// Proves the root of each of `parts`.
    pub evidence: StateEvidence,
    /// They have each row at least once, and possibly others.
    pub parts: Vec<VerifiedRows>,
    /// The new values of each row, which are empty for a `DELETE`.
    pub values: BTreeMap<RowId, Vec<Value>>,
}

/// Answers the plans on the statement's target from its stored rows, and those of subqueries by proofs.
struct MutationCatalog<'a> {
    remote: Arc<RemoteCatalog<'a>>,
    finder: RowFinder<'a>,
    target: Arc<TableInfo>,
    query: Query,
    /// The rows that the plans so far have read.
    parts: Mutex<Vec<VerifiedRows>>,
}

/// Executes `plan` over `parts`. The column after those of `layout` is the row id.
fn execute_over_rows(plan: &QueryPlan, layout: &Layout, parts: &[VerifiedRows]) -> PlanOutput {
    let rows = parts
        .iter()
        .flat_map(|part| (0..part.ids.len()).map(move |row| (part, row)));
    let result = group_rows(plan, rows, |(part, row), column| {
        match layout.get_column(column) {
            Some(column) => column.read_row(|vector| part.rows.get_vector(vector), row),
            None => Some(part.ids[row].0.into()),
        }
    });
    PlanOutput {
        result,
        long_texts: parts
            .iter()
            .flat_map(|x| &x.rows.long_texts)
            .cloned()
            .collect(),
    }
}

impl<'a> MutationCatalog<'a> {
    async fn open(
        client: &'a Client,
        remote: Arc<RemoteCatalog<'a>>,
        statement: &MutationStatement,
        is_retry: bool,
    ) -> Result<Self, ClientError> {
        let (table, info) = remote.open_table(&statement.table).await?;
        if !table.table.definition.is_mutable {
            return Err(ClientError::invalid(format!(
                "table {} is append-only; {} needs a table that was created with mutable = true",
                statement.table,
                statement.get_privilege()
            ))
            .with_sqlstate("0A000"));
        }
        Ok(Self {
            query: statement.to_query(&info.schema)?,
            target: MutationStatement::describe_target(&info)?.into(),
            finder: RowFinder::open(client.session(), table, statement, is_retry).await?,
            remote,
            parts: Mutex::default(),
        })
    }
}

impl Catalog for MutationCatalog<'_> {
    type Error = ClientError;

    async fn get_table(&self, name: &TableName) -> Result<Arc<TableInfo>, ClientError> {
        match MutationStatement::is_target(name) {
            true => Ok(self.target.clone()),
            false => self.remote.get_table(name).await,
        }
    }

    async fn get_relation(&self, name: &TableName) -> Result<NamedRelation, ClientError> {
        match MutationStatement::is_target(name) {
            true => Ok(NamedRelation::Table(self.target.clone())),
            false => self.remote.get_relation(name).await,
        }
    }

    fn normalize_name(&self, name: &TableName) -> TableName {
        self.remote.normalize_name(name)
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, ClientError> {
        self.remote.run_blocking(work).await
    }

    async fn execute_plan(
        &self,
        name: &TableName,
        plan: &QueryPlan,
    ) -> Result<Arc<PlanOutput>, ClientError> {
        if !MutationStatement::is_target(name) {
            // An aggregate grant withholds and perturbs values, which must not decide what is deleted.
            if self.remote.get_table(name).await?.access != Access::Select {
                return Err(ClientError::denied(format!(
                    "a subquery of DELETE or UPDATE needs a SELECT grant on {name}"
                )));
            }
            return self.remote.execute_plan(name, plan).await;
        }
        if plan.outer.is_some() {
            return Err(ClientError::invalid(
                "DELETE and UPDATE cannot aggregate the rows that they change",
            ));
        }
        let layout = Layout::new(&self.finder.table.table.definition.schema);
        let id_column = layout.columns().len() as ColumnIndex;
        let mut conjuncts = plan.filter.clone().into_conjuncts();
        conjuncts.retain(|conjunct| !conjunct.list_columns().contains(&id_column));
        let parts = self
            .finder
            .find_live_rows(&self.remote, Expr::all(conjuncts))
            .await?;
        let plan = plan.clone();
        let (output, parts) = self
            .run_blocking(move || (execute_over_rows(&plan, &layout, &parts), parts))
            .await?;
        self.parts.lock().extend(parts);
        Ok(output.into())
    }
}

impl Client {
    pub(crate) async fn describe_mutation<'a>(
        &'a self,
        statement: &MutationStatement,
        declared_types: &[Option<SqlType>],
        deadline: Instant,
    ) -> Result<Description, ClientError> {
        let describe = |remote: Arc<RemoteCatalog<'a>>| async move {
            let catalog = MutationCatalog::open(self, remote, statement, false).await?;
            catalog.query.describe(&catalog, declared_types).await
        };
        let (mut description, _) =
            (self.evaluate_at_header(Attempt::new(self)?, deadline, describe)).await?;
        description.columns.clear();
        Ok(description)
    }

    /// Selects the rows in a state that is newer than this call.
    async fn select_rows<'a>(
        &'a self,
        statement: &MutationStatement,
        bindings: &Bindings,
        is_retry: bool,
        deadline: Instant,
    ) -> Result<SelectedRows, ClientError> {
        let mut attempt = Attempt::new(self)?;
        let write_height = attempt.minimum.height;
        attempt.minimum = self.session().find_current_minimum(deadline).await;
        attempt.minimum.height = attempt.minimum.height.max(write_height);
        let select = |remote: Arc<RemoteCatalog<'a>>| async move {
            let catalog = MutationCatalog::open(self, remote, statement, is_retry).await?;
            let rows = catalog.query.execute(&catalog, bindings).await?.rows;
            let (statement, definition) = (
                statement.clone(),
                catalog.finder.table.table.definition.clone(),
            );
            let convert = move || {
                (rows.iter())
                    .map(|row| statement.convert_row(&definition.schema, row))
                    .collect::<Result<_, _>>()
            };
            Ok(SelectedRows {
                values: catalog.run_blocking(convert).await??,
                table: catalog.finder.table,
                evidence: catalog.finder.evidence,
                parts: catalog.parts.into_inner(),
            })
        };
        Ok(self.evaluate_at_header(attempt, deadline, select).await?.0)
    }

    pub(crate) async fn mutate_rows(
        &self,
        statement: &MutationStatement,
        bindings: &Bindings,
        deadline: Instant,
    ) -> Result<Response, ClientError> {
        let (mut saved_count, mut is_retry) = (0, false);
        let mut error = loop {
            let result = match self
                .select_rows(statement, bindings, is_retry, deadline)
                .await
            {
                Ok(rows) => {
                    save_mutation(
                        self.session(),
                        rows,
                        statement.is_update(),
                        deadline,
                        &mut saved_count,
                    )
                    .await
                }
                Err(error) => Err(error),
            };
            match result {
                Ok(()) => {
                    return Ok(Response::Command {
                        tag: if statement.is_update() {
                            "UPDATE"
                        } else {
                            "DELETE"
                        },
                        row_count: Some(saved_count),
                        notice: None,
                    });
                }
                Err(error) if error.cause != Some(ErrorCause::RowRetracted) => break error,
                // A refusal proves nothing, so a second batch could update the rows twice.
                Err(error) if statement.is_update() => {
                    break error.with_sqlstate(SERIALIZATION_FAILURE_SQLSTATE);
                }
                Err(_) => is_retry = true,
            }
        };
        match (statement.is_update(), error.has_unconfirmed_rows) {
            (_, false) if saved_count == 0 => {}
            (true, _) => error.message += "; all or none of the rows may be updated",
            (false, _) => {
                error.message += &format!(
                    "; at least {saved_count} rows were deleted, and the same statement deletes the rest"
                );
                error.has_unconfirmed_rows = true;
            }
        }
        Err(error)
    }
}
