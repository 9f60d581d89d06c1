//! An owner's choice of automatic views from a log of queries. The log and the sample stay on its machine.

mod choice;
mod planning;
mod sample;

use std::{fmt, sync::Arc, time::Duration};

use tallyhouse_answer::resolve_name;
use tallyhouse_client_types::ClientError;
use tallyhouse_connection::{DEFAULT_TIMEOUT, StatementScope, retry_until};
use tallyhouse_ledger_types::{
    Grant, ManifestQuery, ManifestUnit, PARTITION_FANOUT, StateQuery, StateReader, TableId,
};
use tallyhouse_primitives::Level;
use tallyhouse_sql::{Access, Catalog, TableInfo, TableName};
use tokio::time::Instant;

pub use self::choice::is_warm_up_index;
use self::{
    choice::{ChoiceInputs, TableViews},
    planning::{LogPlanner, LoggedQuery, Lookup, list_distinct_queries},
    sample::read_sample,
};
use crate::{
    Client, StatementOptions,
    query::{Attempt, RemoteCatalog},
};

/// A query that the grants of this many kinds all deny is skipped.
const MAX_DISTINCT_GRANTS: usize = 8;
/// A larger table is no look-up table, and counts as empty.
const MAX_LOOKUP_ROWS: u64 = 1 << 20;
/// The ledger numbers loaded segments after a pause of the load.
const NUMBERING_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Clone)]
pub struct WarmUpOptions {
    /// Covers all steps.
    pub timeout: Duration,
    /// Whether no index is added or dropped.
    pub keeps_indexes: bool,
}

#[derive(Debug, Clone, Default)]
pub struct WarmUpReport {
    pub planned_count: usize,
    pub skipped_count: usize,
    /// The text and the error of the first skipped query.
    pub first_error: Option<(String, String)>,
    pub added_count: usize,
    pub kept_count: usize,
    pub removed_count: usize,
    pub added_indexes: Vec<String>,
    pub dropped_indexes: Vec<String>,
    /// Estimates of the mean rows that a query of the log reads, before and afterwards.
    pub mean_rows: [f64; 2],
    /// An estimate of the bytes of all views and indexes, in percent of the rows' bytes.
    pub stored_percent: f64,
}

impl Default for WarmUpOptions {
    fn default() -> Self {
        Self {
            timeout: 20 * DEFAULT_TIMEOUT,
            keeps_indexes: false,
        }
    }
}

impl fmt::Display for WarmUpReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "queries: {} planned, {} skipped",
            self.planned_count, self.skipped_count
        )?;
        if let Some((sql, error)) = &self.first_error {
            write!(formatter, "; the first is {sql:?}: {error}")?;
        }
        let (added, kept, removed) = (self.added_count, self.kept_count, self.removed_count);
        writeln!(
            formatter,
            "\nautomatic views: {added} added, {kept} kept, {removed} dropped"
        )?;
        for (label, names) in [
            ("added", &self.added_indexes),
            ("dropped", &self.dropped_indexes),
        ] {
            if !names.is_empty() {
                writeln!(formatter, "{label} indexes: {}", names.join(", "))?;
            }
        }
        let ([before, after], percent) = (self.mean_rows, self.stored_percent);
        write!(
            formatter,
            "estimates: {after:.0} rows a query instead of {before:.0}; views and indexes take {percent:.0}% of the rows' size"
        )
    }
}

impl Client {
    /// Waits until the table's full segments are numbered, or until a load has continued for half of the time left.
    async fn read_table_views(
        &self,
        table: TableId,
        deadline: Instant,
    ) -> Result<TableViews, ClientError> {
        let last_attempt = deadline - (deadline - Instant::now()) / 2;
        let (mut views, mut segments) = loop {
            let header = self
                .connection()
                .choose_current_header(false, deadline)
                .await;
            let read = || self.read_views(ManifestQuery::new(table), header);
            let (views, units) = retry_until(deadline, read).await?;
            let is_pending = |x: &ManifestUnit| x.id.level == Level::Segment && x.number.is_none();
            if !units.iter().any(is_pending) || Instant::now() > last_attempt {
                break (views, units);
            }
            tokio::time::sleep(NUMBERING_POLL_INTERVAL).await;
        };
        views.sort_by_key(|(view, _)| view.id);
        segments.retain(|unit| unit.number.is_some());
        segments.sort_by_key(|unit| std::cmp::Reverse(unit.number));
        let queries = [
            StateQuery::IndexRuns,
            StateQuery::Replication,
            StateQuery::Grants,
        ]
        .map(|x| x(table));
        let read = self.read_current_state(queries.into(), deadline, |state| {
            let grants =
                state
                    .list_grants(table)
                    .into_iter()
                    .filter_map(|(_, grant)| match grant {
                        Grant::Select => Some(Access::Select),
                        Grant::Aggregate(terms) => Some(Access::Aggregate(terms.policy)),
                        Grant::Insert | Grant::Delete | Grant::Update => None,
                    });
            (
                state.list_index_runs(table).to_vec(),
                state.get_replication(table),
                grants.collect(),
            )
        });
        let (runs, replication, grants) = read.await?;
        Ok(TableViews {
            views,
            segments,
            runs,
            replication,
            grants,
        })
    }

    /// Reads a table or a plan's output that the log needs. Only a small table that is free to read has rows.
    async fn add_lookup<'a>(
        &'a self,
        planner: &mut LogPlanner,
        lookup: Lookup,
        deadline: Instant,
    ) -> Result<(), ClientError> {
        let attempt = Attempt::new(self)?;
        match &lookup {
            Lookup::Table(name) => {
                let read =
                    |catalog: Arc<RemoteCatalog<'a>>| async move { catalog.get_table(name).await };
                let info = self.evaluate_at_header(attempt, deadline, read).await;
                planner
                    .tables
                    .insert(name.clone(), info.map(|(info, _)| info));
            }
            Lookup::Output(name, plan) => {
                let read = |catalog: Arc<RemoteCatalog<'a>>| async move {
                    let info = catalog.get_table(name).await?;
                    match info.access == Access::Select && info.row_count <= MAX_LOOKUP_ROWS {
                        true => catalog.execute_plan(name, plan).await,
                        false => Ok(Arc::default()),
                    }
                };
                let output = self.evaluate_at_header(attempt, deadline, read).await;
                (planner.outputs).insert(
                    (name.clone(), *plan.clone()),
                    output.map(|(output, _)| output),
                );
            }
        }
        Ok(())
    }

    async fn plan_log(
        &self,
        (name, info): (&TableName, &TableInfo),
        grants: &[Access],
        log: &[String],
        deadline: Instant,
    ) -> Result<Vec<LoggedQuery>, ClientError> {
        let mut planner = LogPlanner {
            name: TableName {
                namespace: Some(resolve_name(name, self.namespace()).namespace),
                name: name.name.clone(),
            },
            default_namespace: self.namespace(),
            bindings: self.create_bindings(&StatementOptions::default()),
            infos: Vec::new(),
            grantees: Vec::new(),
            tables: Default::default(),
            outputs: Default::default(),
        };
        for access in grants
            .iter()
            .chain(grants.is_empty().then_some(&Access::Select))
        {
            let index = planner
                .infos
                .iter()
                .take_while(|x| x.access != *access)
                .count();
            if index == planner.infos.len() && index < MAX_DISTINCT_GRANTS {
                planner.infos.push(Arc::new(TableInfo {
                    access: access.clone(),
                    ..info.clone()
                }));
            }
            planner
                .grantees
                .extend(Some(index).filter(|x| *x < MAX_DISTINCT_GRANTS));
        }
        let mut queries = list_distinct_queries(log);
        loop {
            let plan = move || (planner.plan_queries(&mut queries), planner, queries);
            let lookups;
            (lookups, planner, queries) = Self::run_local_work(deadline, plan).await?;
            if lookups.is_empty() {
                return Ok(queries);
            }
            for lookup in lookups {
                self.add_lookup(&mut planner, lookup, deadline).await?;
            }
        }
    }

    /// Replaces the automatic views and the default indexes of the table `name` with those that suit `log`, planned as the table's grantees
    /// would. Their definitions are public, and can have the log's constants. Owner only.
    ///
    /// Returns `None` if the table is too small for automatic views.
    pub async fn warm_up_views<'a>(
        &'a self,
        name: &TableName,
        log: &[String],
        options: &WarmUpOptions,
    ) -> Result<Option<WarmUpReport>, ClientError> {
        let deadline = Instant::now() + options.timeout;
        let (_, table) = self.find_own_table(name, deadline).await?;
        if table.head.retraction_count > 0 {
            return Err(ClientError::invalid(format!(
                "table {name} stores deleted rows, so no part of it is a sample; run VACUUM first"
            )));
        }
        let state = self.read_table_views(table.id, deadline).await?;
        if state.replication.automatic_views_percent == 0
            || state.replication.replicated_segments == 0
        {
            return Err(ClientError::invalid(format!(
                "table {name} has automatic_views_percent or replicated_segments at 0, expected both above 0"
            )));
        }
        if state.segments.len() < PARTITION_FANOUT as usize {
            return Ok(None);
        }
        let open = |catalog: Arc<RemoteCatalog<'a>>| async move { catalog.open_table(name).await };
        let ((snapshot, info), _) = self
            .evaluate_at_header(Attempt::new(self)?, deadline, open)
            .await?;
        let schema = &info.schema;
        let read = |catalog: Arc<RemoteCatalog<'a>>| async move {
            read_sample(&catalog, name, schema).await
        };
        let ((sample, _), queries) = futures::try_join!(
            self.evaluate_at_header(Attempt::new(self)?, deadline, read),
            self.plan_log((name, &info), &state.grants, log, deadline),
        )?;
        let mut report = WarmUpReport::default();
        for query in &queries {
            if let Some(Err(error)) = &query.plans {
                report.skipped_count += query.occurrence_count;
                (report.first_error).get_or_insert_with(|| (query.sql.clone(), error.to_string()));
            }
        }
        report.planned_count = log.len() - report.skipped_count;
        if report.planned_count == 0 {
            let cause = (report.first_error).map_or(String::new(), |(sql, error)| {
                format!("; the first is {sql:?}: {error}")
            });
            return Err(ClientError::invalid(format!(
                "the log has no valid query{cause}"
            )));
        }
        let (connection, keeps_indexes) = (self.connection().clone(), options.keeps_indexes);
        let choose = move || {
            let inputs = ChoiceInputs {
                genesis: connection.genesis(),
                max_faulty_count: connection.get_membership().max_faulty_clusters(),
                table: &snapshot,
                state: &state,
                sample: &sample,
                keeps_indexes,
            };
            (inputs.choose_views(&queries, &mut report)).map(|operations| (operations, report))
        };
        let (operations, report) = Self::run_local_work(deadline, choose).await??;
        if !operations.is_empty() {
            let header = self.connection().read_current_header(deadline).await?;
            self.execute_operations(
                header,
                StatementScope::Table(table.id),
                operations,
                deadline,
            )
            .await?;
        }
        Ok(Some(report))
    }
}
