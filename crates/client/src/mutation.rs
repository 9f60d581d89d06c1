//! `DELETE` and `UPDATE`. The statement's rows are selected at one header, and then retracted.

mod remainder;
mod search;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use parking_lot::Mutex;
use tallyhouse_answer::Response;
use tallyhouse_client_types::{CHANGED_COLUMNS_SQLSTATE, ClientError};
use tallyhouse_plan::{Expr, QueryPlan, ViewDefinition, reference::group_rows};
use tallyhouse_rpc::ErrorCause;
use tallyhouse_schema::{ColumnIndex, Layout, TableSchema};
use tallyhouse_sql::{
    Access, Bindings, Catalog, Description, MutationStatement, NamedRelation, PlanOutput, Query,
    SqlType, TableInfo, TableName,
};
use tallyhouse_storage::VerifiedRows;
use tallyhouse_writer::{LeaseHolder, LeaseScope, RowIds, SelectedRows, save_mutation};
use tokio::time::Instant;

use self::{remainder::FixedSelection, search::RowFinder};
use crate::{
    Client,
    query::{Attempt, RemoteCatalog},
};

const SERIALIZATION_FAILURE_SQLSTATE: &str = "40001";
/// After this many, a `DELETE` pauses the upserts of its rows' writers.
const MAX_CONFLICTS: usize = 2;

/// Answers the plans on the statement's target from its stored rows, and those of subqueries by proofs.
struct MutationCatalog<'a> {
    remote: Arc<RemoteCatalog<'a>>,
    finder: RowFinder<'a>,
    target: Arc<TableInfo>,
    query: Query,
    /// The plans on the target so far, and the rows that they have read.
    plans: Mutex<Vec<QueryPlan>>,
    parts: Mutex<Vec<VerifiedRows>>,
    /// Whether a subquery reads the table that the statement changes.
    is_self_referencing: AtomicBool,
}

/// Returns the conditions of `plan` that holders can evaluate.
fn build_predicate(plan: &QueryPlan, layout: &Layout) -> Expr {
    let id_column = layout.columns().len() as ColumnIndex;
    let mut conjuncts = plan.filter.clone().into_conjuncts();
    conjuncts.retain(|conjunct| !conjunct.list_columns().contains(&id_column));
    Expr::all(conjuncts)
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
            finder: RowFinder::open(client.connection(), table, statement).await?,
            remote,
            plans: Mutex::default(),
            parts: Mutex::default(),
            is_self_referencing: AtomicBool::new(false),
        })
    }

    async fn open_subquery_table(&self, name: &TableName) -> Result<Arc<TableInfo>, ClientError> {
        let (table, info) = self.remote.open_table(name).await?;
        // An aggregate grant withholds and perturbs values, which must not decide what is deleted.
        if info.access != Access::Select {
            return Err(ClientError::denied(format!(
                "a subquery of DELETE or UPDATE needs a SELECT grant on {name}"
            )));
        }
        let is_target = table.table.id == self.finder.table.table.id;
        (self.is_self_referencing).fetch_or(is_target, Ordering::Relaxed);
        Ok(info)
    }

    /// Evaluates `statement`. It also returns what a `DELETE` needs if it cannot be evaluated again.
    async fn select_rows(
        self,
        statement: &MutationStatement,
        bindings: &Bindings,
    ) -> Result<(SelectedRows, Option<FixedSelection>), ClientError> {
        let rows = self.query.execute(&self, bindings).await?.rows;
        let is_fixed = self.is_self_referencing.into_inner() && !statement.is_update();
        let (plans, revision_count) = (self.plans.into_inner(), self.finder.count_revisions());
        let mut selected = SelectedRows {
            table: self.finder.table,
            evidence: self.finder.evidence,
            parts: self.parts.into_inner(),
            values: BTreeMap::new(),
        };
        let statement = statement.clone();
        let convert = move || {
            let schema = &selected.table.table.definition.schema;
            selected.values = statement.convert_rows(&schema.to_input_schema(), &rows)?;
            let columns = statement.list_condition_columns(schema);
            let fixed =
                is_fixed.then(|| FixedSelection::new(&selected, columns, &plans, revision_count));
            Ok((selected, fixed))
        };
        self.remote.run_blocking(convert).await?
    }
}

// A default would hide what the wrapped catalog knows.
#[deny(clippy::missing_trait_methods)]
impl Catalog for MutationCatalog<'_> {
    type Error = ClientError;

    async fn get_table(&self, name: &TableName) -> Result<Arc<TableInfo>, ClientError> {
        match MutationStatement::is_target(name) {
            true => Ok(self.target.clone()),
            false => self.open_subquery_table(name).await,
        }
    }

    async fn get_relation(&self, name: &TableName) -> Result<NamedRelation, ClientError> {
        match MutationStatement::is_target(name) {
            true => Ok(NamedRelation::Table(self.target.clone())),
            false => match self.remote.get_relation(name).await? {
                NamedRelation::Table(_) => {
                    (self.open_subquery_table(name).await).map(NamedRelation::Table)
                }
                view @ NamedRelation::View(_) => Ok(view),
            },
        }
    }

    async fn list_earlier_schemas(
        &self,
        name: &TableName,
    ) -> Result<Vec<TableSchema>, ClientError> {
        self.remote.list_earlier_schemas(name).await
    }

    fn can_execute_plan(&self, name: &TableName, plan: &QueryPlan) -> bool {
        MutationStatement::is_target(name) || self.remote.can_execute_plan(name, plan)
    }

    fn takes_dimension(&self, name: &TableName, plan: &QueryPlan) -> bool {
        !MutationStatement::is_target(name) && self.remote.takes_dimension(name, plan)
    }

    fn record_missing_plan(&self) {
        self.remote.record_missing_plan();
    }

    fn record_failed_run(&self) {
        self.remote.record_failed_run();
    }

    fn is_size_denial(&self, error: &ClientError) -> bool {
        self.remote.is_size_denial(error)
    }

    fn is_memory_refusal(&self, error: &ClientError) -> bool {
        self.remote.is_memory_refusal(error)
    }

    fn accept_ambiguous_view(&self, name: &TableName, definition: &ViewDefinition) -> bool {
        self.remote.accept_ambiguous_view(name, definition)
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
            self.open_subquery_table(name).await?;
            return self.remote.execute_plan(name, plan).await;
        }
        if plan.outer.is_some() {
            return Err(ClientError::invalid(
                "DELETE and UPDATE cannot aggregate the rows that they change",
            ));
        }
        let layout = Layout::new(&self.finder.table.table.definition.schema);
        self.plans.lock().push(plan.clone());
        let parts = self
            .finder
            .find_live_rows(&self.remote, build_predicate(plan, &layout))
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
            let catalog = MutationCatalog::open(self, remote, statement).await?;
            catalog.query.describe(&catalog, declared_types).await
        };
        let (mut description, _) =
            (self.evaluate_at_header(Attempt::new(self)?, deadline, describe)).await?;
        description.columns.clear();
        Ok(description)
    }

    /// Selects the rows in a state that is newer than this call: those of `statement`, or else what
    /// remains of `fixed`.
    async fn select_rows<'a>(
        &'a self,
        statement: &MutationStatement,
        bindings: &Bindings,
        fixed: Option<&FixedSelection>,
        deadline: Instant,
    ) -> Result<(SelectedRows, Option<FixedSelection>), ClientError> {
        let mut attempt = Attempt::new(self)?;
        let write_height = attempt.minimum.height;
        attempt.minimum = self.connection().find_current_minimum(deadline).await;
        attempt.minimum.height = attempt.minimum.height.max(write_height);
        let select = |remote: Arc<RemoteCatalog<'a>>| async move {
            let catalog = MutationCatalog::open(self, remote, statement).await?;
            match fixed {
                None => catalog.select_rows(statement, bindings).await,
                Some(fixed) => {
                    let search = fixed.find_remainder(catalog.finder, &catalog.remote);
                    search.await.map(|(rows, fixed)| (rows, Some(fixed)))
                }
            }
        };
        Ok(self.evaluate_at_header(attempt, deadline, select).await?.0)
    }

    pub(crate) async fn mutate_rows(
        &self,
        statement: &MutationStatement,
        bindings: &Bindings,
        deadline: Instant,
    ) -> Result<Response, ClientError> {
        let (is_update, mut saved_count) = (statement.is_update(), 0);
        let mut fixed: Option<FixedSelection> = None;
        let (mut lease, mut conflict_count) = (None, 0);
        let result = loop {
            let start = Instant::now();
            // Until a batch is saved, no state has the statement's own deletions.
            let earlier = fixed.as_ref().filter(|_| saved_count > 0);
            let rows;
            (rows, fixed) = match (self.select_rows(statement, bindings, earlier, deadline)).await {
                Ok(selection) => selection,
                Err(error) => break Err(error),
            };
            let (mut saved_ids, snapshot) = (RowIds::default(), rows.table.clone());
            let result =
                save_mutation(self.connection(), rows, is_update, deadline, &mut saved_ids).await;
            saved_count += saved_ids.len() as u64;
            match result {
                Err(error) if error.cause == Some(ErrorCause::RowRetracted) => match &mut fixed {
                    // A refusal proves nothing, so a second batch could update the rows twice.
                    _ if is_update && error.has_unconfirmed_rows => {
                        break Err(error.with_sqlstate(SERIALIZATION_FAILURE_SQLSTATE));
                    }
                    Some(fixed) => fixed.remove_rows(&saved_ids),
                    None => {}
                },
                // The update's one batch is void, so the statement is bound to the new columns.
                Err(error)
                    if error.sqlstate == CHANGED_COLUMNS_SQLSTATE
                        && !error.has_unconfirmed_rows => {}
                result => break result,
            }
            // A stream of upserts replaces its rows faster than they can be selected again.
            conflict_count += 1;
            if conflict_count >= MAX_CONFLICTS && snapshot.table.definition.schema.has_primary_key()
            {
                let scope = match snapshot.access.is_owner {
                    true => LeaseScope::Table,
                    false => LeaseScope::OwnKey,
                };
                let lease = lease.get_or_insert_with(|| LeaseHolder::new(snapshot.table.id, scope));
                if let Err(error) = lease
                    .acquire(self.connection(), start.elapsed(), deadline)
                    .await
                {
                    break Err(error);
                }
            }
        };
        if let Some(lease) = lease {
            lease.release(self.connection(), deadline).await;
        }
        let check_selection = |()| {
            fixed
                .as_ref()
                .map_or(Ok(()), FixedSelection::check_complete)
        };
        let Err(mut error) = result.and_then(check_selection) else {
            return Ok(Response::Command {
                tag: if is_update { "UPDATE" } else { "DELETE" },
                row_count: Some(saved_count),
                notice: None,
            });
        };
        match (is_update, error.has_unconfirmed_rows) {
            (_, false) if saved_count == 0 => {}
            (true, _) => error.message += "; all or none of the rows may be updated",
            (false, _) => {
                let advice = match fixed {
                    Some(_) => {
                        "the same statement can now select other rows, because a subquery reads the table"
                    }
                    None => "the same statement deletes the rest",
                };
                error.message +=
                    &format!("; at least {saved_count} rows were deleted, and {advice}");
                error.has_unconfirmed_rows = true;
            }
        }
        Err(error)
    }
}
