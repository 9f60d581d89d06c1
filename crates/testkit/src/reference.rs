//! An in-memory database that executes plans with the reference executor, without proofs.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::FutureExt;
use parking_lot::Mutex;
use tallyhouse_ledger_types::{AggregateTerms, Grant};
use tallyhouse_plan::{
    AggregatePolicy, JoinSide, PolicyViolation, QueryPlan, ViewDefinition, noise::NoiseGenerator,
    reference,
};
use tallyhouse_primitives::AnswerRules;
use tallyhouse_row_noise::perturb_rows;
use tallyhouse_schema::{
    BatchError, Column, ColumnChange, DayRange, EncodedRows, Layout, Role, RowBatch, TableSchema,
    Value,
};
use tallyhouse_sql::{
    Access, Bindings, Catalog, NamedRelation, PlanOutput, QueryOutput, SqlError, SqlState,
    Statement, TableInfo, TableName, parse_statement,
};

use crate::{Failure, SqlSystem, User};

#[derive(Default)]
pub struct ReferenceDatabase {
    tables: HashMap<String, Table>,
    pub views: HashMap<String, ViewDefinition>,
    /// The result of [`Catalog::accept_ambiguous_view`].
    pub accepts_ambiguous_views: bool,
    pub bindings: Bindings,
    /// The format of the tables that are created, if it is not the current one.
    pub format_version: Option<u16>,
    /// Whether the tables that are created lack perturbed columns, as those from before format 6 do.
    pub uses_answer_noise: bool,
    /// Selects the noise of later rows, and that of answers.
    pub noise_key: u64,
    /// The plans that were executed, in order.
    pub executed_plans: Mutex<Vec<QueryPlan>>,
    /// The time spent on executing them.
    pub execution_time: Mutex<Duration>,
}

struct Table {
    /// The owner's view of the table.
    info: Arc<TableInfo>,
    buyer_access: Access,
    terms: Option<AggregateTerms>,
    batches: Vec<EncodedRows>,
}

struct UserCatalog<'a> {
    database: &'a ReferenceDatabase,
    user: User,
}

impl ReferenceDatabase {
    pub fn with_answer_noise() -> Self {
        Self {
            uses_answer_noise: true,
            ..Self::default()
        }
    }

    pub fn get_catalog(&self, user: User) -> impl Catalog<Error = SqlError> {
        UserCatalog {
            database: self,
            user,
        }
    }

    /// Adds `column` as `ALTER TABLE` does. The table must have no rows.
    pub fn add_column(&mut self, table: &str, column: Column) {
        let table = self.tables.get_mut(table).expect("the table exists");
        assert!(table.batches.is_empty(), "the table has rows");
        let info = Arc::make_mut(&mut table.info);
        info.schema =
            (info.schema.apply_change(&ColumnChange::Add(column))).expect("the column is valid");
    }

    /// Perturbs the measures of `batch`, registers its dimension values, and appends it.
    pub fn append_batch(&mut self, name: &str, batch: &RowBatch) -> Result<(), SqlError> {
        let table = self
            .tables
            .get_mut(name)
            .ok_or_else(|| report_missing_table(name))?;
        let info = Arc::make_mut(&mut table.info);
        let row_indexes = info.row_count..info.row_count + batch.row_count() as u64;
        let seeds = Vec::from_iter(row_indexes.map(|row| (self.noise_key << 32 ^ row) as i64));
        let report_invalid =
            |error: BatchError| SqlState::InvalidData.with_message(error.to_string());
        let batch = &perturb_rows(&info.schema, batch.clone(), &seeds).map_err(report_invalid)?;
        for (column, values) in batch.find_unregistered_values(&info.schema, &info.dictionaries) {
            let dictionary = info.dictionaries.entry(column).or_default();
            for value in values {
                dictionary.insert(value);
            }
        }
        let rows = batch
            .encode(&info.schema, &info.dictionaries)
            .map_err(report_invalid)?;
        info.days = info
            .days
            .union(rows.compute_day_range(&Layout::new(&info.schema), 0..rows.row_count));
        for ((index, column), values) in info.schema.iter_columns().zip(&batch.columns) {
            let Some(ticks) = column
                .data_type
                .ticks_per_day()
                .filter(|_| column.role == Role::Plain)
            else {
                continue;
            };
            let days = info.other_days.entry(index).or_insert(DayRange::EMPTY);
            for value in values {
                if let Value::Integer(time) = value {
                    let day = time.div_euclid(ticks.into()) as i32;
                    *days = days.union(DayRange {
                        first: day,
                        last: day,
                    });
                }
            }
        }
        info.row_count += rows.row_count as u64;
        table.batches.push(rows);
        Ok(())
    }

    fn get_table(&self, name: &TableName) -> Result<&Table, SqlError> {
        self.tables
            .get(&name.name)
            .ok_or_else(|| report_missing_table(&name.name))
    }

    fn apply_statement(&mut self, user: User, sql: &str) -> Result<QueryOutput, SqlError> {
        match parse_statement(sql)? {
            Statement::Query(query) => {
                return poll_once(query.execute(&self.get_catalog(user), &self.bindings));
            }
            Statement::CreateTable { table, schema, .. } => {
                let mut info = TableInfo::new(schema);
                info.format_version = self.format_version.unwrap_or(info.format_version);
                if self.uses_answer_noise || !AnswerRules::new(info.format_version).has_row_noise {
                    let columns = info.schema.columns().iter().filter(|x| !x.is_hidden());
                    info.schema = TableSchema::new(columns.cloned().collect())
                        .expect("the columns are valid");
                }
                self.tables.insert(
                    table.name,
                    Table {
                        info: info.into(),
                        buyer_access: Access::None,
                        terms: None,
                        batches: Vec::new(),
                    },
                );
            }
            Statement::DropTable { table, .. } => drop(self.tables.remove(&table.name)),
            Statement::Insert(insert) => {
                let schema = self.get_table(&insert.table)?.info.schema.to_input_schema();
                let batch = insert.to_batch(&schema, &self.bindings)?;
                self.append_batch(&insert.table.name, &batch)?;
            }
            Statement::Grant(statement) => {
                let table = self.get_table(&statement.table)?;
                for grant in statement.to_grants(&table.info.schema, table.terms.as_ref())? {
                    let table = self
                        .tables
                        .get_mut(&statement.table.name)
                        .expect("the table exists");
                    match grant {
                        Grant::Insert | Grant::Delete | Grant::Update => {}
                        Grant::Select => table.buyer_access = Access::Select,
                        Grant::Aggregate(mut terms) => {
                            // A release without noise gave exact grants.
                            let rules = AnswerRules::new(table.info.format_version);
                            terms.policy.suppression.is_perturbed &= rules.has_noise;
                            table.buyer_access = Access::Aggregate(terms.policy.clone());
                            table.terms = Some(terms);
                        }
                    }
                }
            }
            Statement::Revoke { table, .. } => {
                let table = self
                    .tables
                    .get_mut(&table.name)
                    .ok_or_else(|| report_missing_table(&table.name))?;
                (table.buyer_access, table.terms) = (Access::None, None);
            }
            Statement::CreateView { view, query, .. } => {
                let (_, definition) = poll_once(query.define_view(&self.get_catalog(user)))?;
                self.views.insert(view.name, definition);
            }
            _ => {
                return Err(SqlState::Unsupported
                    .with_message("the reference database does not run this kind of statement"));
            }
        }
        Ok(QueryOutput::default())
    }
}

impl SqlSystem for ReferenceDatabase {
    fn run_statement(&mut self, user: User, sql: &str) -> Result<QueryOutput, Failure> {
        Ok(self.apply_statement(user, sql)?)
    }
}

impl UserCatalog<'_> {
    fn execute_join(
        &self,
        plan: &QueryPlan,
        tables: [&Table; 2],
    ) -> Result<Arc<PlanOutput>, SqlError> {
        let schemas = tables.map(|table| &table.info.schema);
        let [left, right] = schemas.map(Layout::new);
        let inputs = [
            (&left, &tables[0].batches[..]),
            (&right, &tables[1].batches[..]),
        ];
        let result = reference::execute_join(plan, inputs).expect("the plan has a join");
        for table in tables {
            if let (User::Buyer, Access::Aggregate(policy)) = (self.user, &table.buyer_access) {
                let mut sides = JoinSide::BOTH.to_vec();
                sides.retain(|side| Arc::ptr_eq(&side.select_item(tables).info, &table.info));
                policy.check_join(plan, schemas, &sides)?;
                policy.check_result_size(plan, result.rows.len())?;
            }
        }
        self.database.executed_plans.lock().push(plan.clone());
        Ok(Arc::new(PlanOutput {
            result,
            long_texts: (tables.iter().flat_map(|table| &table.batches))
                .flat_map(|batch| batch.long_texts.clone())
                .collect(),
        }))
    }
}

impl Catalog for UserCatalog<'_> {
    type Error = SqlError;

    async fn get_table(&self, name: &TableName) -> Result<Arc<TableInfo>, SqlError> {
        let table = self.database.get_table(name)?;
        Ok(match self.user {
            User::Owner => table.info.clone(),
            User::Buyer => TableInfo {
                access: table.buyer_access.clone(),
                ..TableInfo::clone(&table.info)
            }
            .into(),
        })
    }

    async fn get_relation(&self, name: &TableName) -> Result<NamedRelation, SqlError> {
        match self.database.views.get(&name.name) {
            Some(definition) => Ok(NamedRelation::View(definition.clone().into())),
            None => self.get_table(name).await.map(NamedRelation::Table),
        }
    }

    fn accept_ambiguous_view(&self, _name: &TableName, _definition: &ViewDefinition) -> bool {
        self.database.accepts_ambiguous_views
    }

    /// There is one namespace.
    fn normalize_name(&self, name: &TableName) -> TableName {
        TableName {
            namespace: None,
            ..name.clone()
        }
    }

    fn is_size_denial(&self, error: &SqlError) -> bool {
        error.message.contains(PolicyViolation::SIZE_REMEDY)
    }

    async fn execute_plan(
        &self,
        name: &TableName,
        plan: &QueryPlan,
    ) -> Result<Arc<PlanOutput>, SqlError> {
        let table = self.database.get_table(name)?;
        if let Some(join) = plan.get_join() {
            let right = self.database.get_table(&TableName::from_join(join))?;
            return self.execute_join(plan, [table, right]);
        }
        let (schema, start) = (&table.info.schema, Instant::now());
        let policy: Option<&AggregatePolicy> = match (self.user, &table.buyer_access) {
            (User::Buyer, Access::Aggregate(policy)) => Some(policy),
            _ => None,
        };
        policy
            .iter()
            .try_for_each(|policy| policy.check_plan(plan, schema))?;
        // Batches are pruned as units are, so that a wrong day range changes the result.
        let (layout, days) = (Layout::new(schema), plan.compute_day_range(schema));
        let is_read = |batch: &&EncodedRows| {
            days.is_none_or(|days| {
                days.overlaps(batch.compute_day_range(&layout, 0..batch.row_count))
            })
        };
        let batches = Vec::from_iter(table.batches.iter().filter(is_read).cloned());
        let result = reference::execute_with_noise(
            plan,
            schema,
            &batches,
            &NoiseGenerator::from_key(self.database.noise_key.into()),
        )?;
        policy
            .iter()
            .try_for_each(|policy| policy.check_result_size(plan, result.rows.len()))?;
        *self.database.execution_time.lock() += start.elapsed();
        self.database.executed_plans.lock().push(plan.clone());
        Ok(PlanOutput {
            result,
            long_texts: batches
                .into_iter()
                .flat_map(|batch| batch.long_texts)
                .collect(),
        }
        .into())
    }
}

fn report_missing_table(name: &str) -> SqlError {
    SqlState::UndefinedTable.with_message(format!("relation {name:?} does not exist"))
}

/// Runs a future that does not wait. Unlike an executor, this can be called inside another one.
fn poll_once<T>(future: impl Future<Output = T>) -> T {
    future
        .now_or_never()
        .expect("the reference catalog does not wait")
}
