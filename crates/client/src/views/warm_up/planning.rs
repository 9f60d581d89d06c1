//! The plans that buyers' clients would derive from a log of queries. Nothing is proved.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use futures::FutureExt;
use parking_lot::Mutex;
use rayon::prelude::*;
use tallyhouse_client_types::ClientError;
use tallyhouse_plan::QueryPlan;
use tallyhouse_primitives::Identity;
use tallyhouse_sql::{
    Access, Bindings, Catalog, PlanOutput, SqlError, Statement, TableInfo, TableName,
    parse_statement,
};

/// What planning needs of another table, such as one that a query joins.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum Lookup {
    Table(TableName),
    Output(TableName, Box<QueryPlan>),
}

/// Plans queries without I/O. The caller supplies the lookups that it reports.
pub(super) struct LogPlanner {
    pub name: TableName,
    pub default_namespace: Identity,
    pub bindings: Bindings,
    /// The table as each distinct grant shows it.
    pub infos: Vec<Arc<TableInfo>>,
    /// An index into `infos` for each grantee.
    pub grantees: Vec<usize>,
    pub tables: HashMap<TableName, Result<Arc<TableInfo>, ClientError>>,
    pub outputs: HashMap<(TableName, QueryPlan), Result<Arc<PlanOutput>, ClientError>>,
}

pub(super) enum PlanningError {
    Missing(Lookup),
    Failed(ClientError),
}

/// The catalog of one query. It records the plans on the planner's table, and returns no rows for them.
struct LogCatalog<'a> {
    planner: &'a LogPlanner,
    info: &'a Arc<TableInfo>,
    plans: Mutex<Vec<QueryPlan>>,
}

impl From<SqlError> for PlanningError {
    fn from(error: SqlError) -> Self {
        Self::Failed(error.into())
    }
}

fn read_lookup<T: Clone>(
    result: Option<&Result<T, ClientError>>,
    lookup: Lookup,
) -> Result<T, PlanningError> {
    let result = result.ok_or(PlanningError::Missing(lookup))?;
    result.clone().map_err(PlanningError::Failed)
}

impl Catalog for LogCatalog<'_> {
    type Error = PlanningError;

    async fn get_table(&self, name: &TableName) -> Result<Arc<TableInfo>, PlanningError> {
        match self.normalize_name(name) {
            name if name == self.planner.name => Ok(self.info.clone()),
            name => read_lookup(self.planner.tables.get(&name), Lookup::Table(name.clone())),
        }
    }

    fn normalize_name(&self, name: &TableName) -> TableName {
        TableName {
            namespace: name.namespace.or(Some(self.planner.default_namespace)),
            name: name.name.clone(),
        }
    }

    async fn execute_plan(
        &self,
        name: &TableName,
        plan: &QueryPlan,
    ) -> Result<Arc<PlanOutput>, PlanningError> {
        let key = (self.normalize_name(name), plan.clone());
        if plan.get_join().is_some() {
            return Ok(Arc::default());
        }
        if key.0 != self.planner.name {
            return read_lookup(
                self.planner.outputs.get(&key),
                Lookup::Output(key.0.clone(), key.1.clone().into()),
            );
        }
        let rounded = match &self.info.access {
            Access::Aggregate(policy) => policy.round_time_bounds(plan, &self.info.schema),
            Access::Select | Access::None => None,
        };
        self.plans.lock().push(rounded.unwrap_or(key.1));
        Ok(Arc::default())
    }
}

impl LogPlanner {
    /// Plans `sql` under the grant of the grantee at `index`, or else under the first other one that allows it.
    fn plan_query(&self, index: usize, sql: &str) -> Result<Vec<QueryPlan>, PlanningError> {
        let Statement::Query(query) = parse_statement(sql)? else {
            return Err(PlanningError::Failed(ClientError::invalid(
                "the statement is no query",
            )));
        };
        let plan_under_grant = |info| {
            let catalog = LogCatalog {
                planner: self,
                info,
                plans: Mutex::default(),
            };
            let execution = query.execute(&catalog, &self.bindings).now_or_never();
            execution.expect("the catalog never waits")?;
            // A coarser plan is proved from the pieces of a finer one.
            let mut plans = catalog.plans.into_inner();
            plans.sort_by_key(|plan| std::cmp::Reverse(plan.group_keys.len()));
            plans.dedup_by(|coarser, finer| finer.refines_plan(coarser));
            Ok(plans)
        };
        let own = self.grantees[index % self.grantees.len()];
        let others = (self.infos.iter().enumerate()).filter(|(other, _)| *other != own);
        others.fold(
            plan_under_grant(&self.infos[own]),
            |result, (_, info)| match result {
                Err(PlanningError::Failed(error)) => {
                    plan_under_grant(info).or(Err(PlanningError::Failed(error)))
                }
                result => result,
            },
        )
    }

    /// Plans each of the `queries` that has no result yet. Returns the lookups that the others lack.
    pub fn plan_queries(&self, queries: &mut [LoggedQuery]) -> HashSet<Lookup> {
        let pending = queries
            .par_iter_mut()
            .enumerate()
            .filter(|(_, x)| x.plans.is_none());
        let missing = pending.filter_map(|(index, query)| {
            query.plans = Some(match self.plan_query(index, &query.sql) {
                Ok(plans) => Ok(plans),
                Err(PlanningError::Failed(error)) => Err(error),
                Err(PlanningError::Missing(lookup)) => return Some(lookup),
            });
            None
        });
        missing.collect()
    }
}

/// One distinct text of a log.
pub(super) struct LoggedQuery {
    pub sql: String,
    pub occurrence_count: usize,
    pub plans: Option<Result<Vec<QueryPlan>, ClientError>>,
}

/// Returns the distinct texts of `log`, in order of first occurrence.
pub(super) fn list_distinct_queries(log: &[String]) -> Vec<LoggedQuery> {
    let (mut queries, mut indexes) = (Vec::<LoggedQuery>::new(), HashMap::new());
    for sql in log {
        let index = *indexes.entry(sql).or_insert_with(|| {
            queries.push(LoggedQuery {
                sql: sql.clone(),
                occurrence_count: 0,
                plans: None,
            });
            queries.len() - 1
        });
        queries[index].occurrence_count += 1;
    }
    queries
}
