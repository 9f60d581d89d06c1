//! Statements that describe tables, grants and plans from the verified state.

mod lifecycle;
mod loads;
mod membership;

use std::sync::Arc;

use tallyhouse_answer::{QueryResponse, compile_query, compute_plan_id};
use tallyhouse_client_types::ClientError;
use tallyhouse_connection::{Advance, retry_until};
use tallyhouse_ledger_types::{Grant, ProvenState, StateQuery, StateReader, Table, TableId};
use tallyhouse_plan::DimensionAllowance;
use tallyhouse_schema::{Column, Role, TableSchema};
use tallyhouse_sql::{
    Bindings, Datum, OutputColumn, Query, QueryOutput, SqlType, TableName, describe_options,
    describe_row_noise, format_noise_options,
};
use tokio::time::Instant;

use crate::{
    Client, describe_noise_migration,
    query::{Attempt, RemoteCatalog},
};

#[derive(Clone, Copy)]
pub(crate) enum Listing {
    Tables,
    DroppedTables,
    Owner,
    Columns,
    Grants,
    Views,
    ViewAudit,
    NoiseAudit,
    Usage,
    Replication,
    Retention,
    Quotas,
    Loads,
    Feeds,
    Plan,
    Account,
    Audit,
    Membership,
    Proposals,
    Parameters,
}

impl Listing {
    pub fn list_columns(self) -> Vec<OutputColumn> {
        use SqlType::{BigInt, Boolean, Text, TimestampTz};
        let columns: &[_] = match self {
            Self::Tables => &[("table", Text), ("version", BigInt), ("row_count", BigInt)],
            Self::DroppedTables => &[
                ("table", Text),
                ("table_id", BigInt),
                ("row_count", BigInt),
                ("dropped_at", TimestampTz),
                ("stored_until", TimestampTz),
                ("has_drop_delay", Boolean),
                ("namespace", Text),
            ],
            Self::Owner => &[
                ("owner", Text),
                ("offered_to", Text),
                ("drop_delay_seconds", BigInt),
            ],
            Self::Columns => &[
                ("column", Text),
                ("type", Text),
                ("nullable", Boolean),
                ("role", Text),
            ],
            Self::Grants => &[
                ("table", Text),
                ("grantee", Text),
                ("privilege", Text),
                ("min_group_size", BigInt),
                ("price", BigInt),
                ("query_budget", BigInt),
                ("unlimited_dimensions", Text),
                ("breakdowns", Text),
                ("options", Text),
            ],
            Self::Views => &[
                ("name", Text),
                ("kind", Text),
                ("sort_keys", Text),
                ("attested_units", BigInt),
                ("total_units", BigInt),
                ("row_count", BigInt),
                ("generations", BigInt),
                ("merged_segments", BigInt),
            ],
            Self::ViewAudit => &[
                ("name", Text),
                ("table_version", BigInt),
                ("audited_units", BigInt),
                ("audited_rows", BigInt),
                ("not_proved", Text),
            ],
            Self::NoiseAudit => &[
                ("column", Text),
                ("writer", Text),
                ("dimension", Text),
                ("value", Text),
                ("row_count", BigInt),
                ("error_sum", SqlType::Double),
                ("deviations", SqlType::Double),
                ("is_biased", Boolean),
            ],
            Self::Usage => &[
                ("filter_columns", Text),
                ("group_columns", Text),
                ("proofs", BigInt),
                ("rows_read", BigInt),
                ("suggested_index", Text),
            ],
            Self::Replication => &[
                ("max_read_replicas", BigInt),
                ("replicated_segments", BigInt),
                ("automatic_views_percent", BigInt),
            ],
            Self::Retention => &[
                ("cohort", BigInt),
                ("retention_days", BigInt),
                ("first_day", SqlType::Date),
                ("stored_rows", BigInt),
                ("live_rows", BigInt),
                ("awaits_consent_of", Text),
            ],
            Self::Quotas => &[
                ("quota", Text),
                ("subject", Text),
                ("used", BigInt),
                ("limit", BigInt),
                ("remedy", Text),
            ],
            Self::Loads => &[
                ("file", Text),
                ("status", Text),
                ("first_row", BigInt),
                ("row_count", BigInt),
                ("byte_count", BigInt),
                ("load_id", Text),
                ("started_at", TimestampTz),
                ("finished_at", TimestampTz),
            ],
            Self::Feeds => &[
                ("feed", Text),
                ("partition", Text),
                ("position", BigInt),
                ("started_at", TimestampTz),
            ],
            Self::Account => &[
                ("balance", BigInt),
                ("escrowed", BigInt),
                ("deposited", BigInt),
                ("received", BigInt),
                ("sent", BigInt),
                ("spent", BigInt),
                ("operator_revenue", BigInt),
                ("contributor_revenue", BigInt),
            ],
            Self::Audit => &[
                ("role", Text),
                ("identity", Text),
                ("answers_or_rows", BigInt),
                ("credits", BigInt),
                ("last_settled_at", TimestampTz),
            ],
            Self::Membership => &[
                ("cluster", BigInt),
                ("node", BigInt),
                ("status", Text),
                ("address", Text),
                ("consensus_address", Text),
                ("identity", Text),
                ("operator", Text),
                ("disk_limit_mib", BigInt),
            ],
            Self::Proposals => &[
                ("id", Text),
                ("change", Text),
                ("proposer", BigInt),
                ("approving_clusters", Text),
                ("missing_approvals", BigInt),
                ("expires_at", TimestampTz),
            ],
            Self::Parameters => &[("name", Text), ("value", BigInt)],
            Self::Plan => &[("QUERY PLAN", Text)],
        };
        columns
            .iter()
            .map(|(name, sql_type)| OutputColumn {
                is_array: false,
                name: (*name).into(),
                numeric_modifier: None,
                sql_type: *sql_type,
            })
            .collect()
    }

    /// A `bigint` column becomes `numeric` if one of its values is 2^63 or more.
    pub fn build_response(self, rows: impl IntoIterator<Item = Vec<Datum>>) -> QueryResponse {
        let (mut columns, mut rows) = (self.list_columns(), Vec::from_iter(rows));
        for (index, column) in columns.iter_mut().enumerate() {
            if (rows.iter()).any(|row| matches!(row[index], Datum::Numeric(_))) {
                column.sql_type = SqlType::Numeric;
                for row in &mut rows {
                    if let Datum::Integer(value) = row[index] {
                        row[index] = Datum::Numeric(value.into());
                    }
                }
            }
        }
        let output = QueryOutput {
            columns,
            rows,
            ..QueryOutput::default()
        };
        QueryResponse {
            output,
            ..QueryResponse::default()
        }
    }
}

pub(crate) fn to_text(value: impl ToString) -> Datum {
    Datum::Text(value.to_string().into())
}

pub(crate) fn to_timestamp(time_ms: u64) -> Datum {
    Datum::TimestampTz((time_ms as i64).saturating_mul(1_000))
}

pub(crate) fn to_integer(value: impl Into<Option<u64>>) -> Datum {
    value.into().map_or(Datum::Null, Datum::from)
}

fn describe_column(column: &Column) -> Vec<Datum> {
    let role = match column.role {
        Role::Plain => Datum::Null,
        _ if column.holds_writer => to_text("writer"),
        role => to_text(format!("{role:?}").to_lowercase()),
    };
    vec![
        to_text(&column.name),
        to_text(column.data_type),
        Datum::Boolean(column.is_nullable),
        role,
    ]
}

/// Returns the unlimited dimensions, and the recorded breakdowns by the others.
fn describe_allowance(allowance: Option<DimensionAllowance>, schema: &TableSchema) -> [Datum; 2] {
    let (mut unlimited, mut breakdowns) = (Vec::new(), Vec::new());
    for (index, Column { name, role, .. }) in schema.iter_visible_columns() {
        match &allowance {
            _ if *role != Role::Dimension => {}
            Some(allowance) if !allowance.unlimited.contains(&index) => {
                let row_count = allowance.breakdowns.get(&index);
                breakdowns.extend(row_count.map(|count| format!("{name} at {count} rows")));
            }
            _ => unlimited.push(name.clone()),
        }
    }
    [unlimited, breakdowns].map(|items| to_text(items.join(", ")))
}

impl Client {
    /// Returns the tables of the default namespace, in order of name.
    pub async fn list_tables(&self, deadline: Instant) -> Result<Vec<Table>, ClientError> {
        let namespace = self.namespace();
        let heads = self
            .read_current_state(vec![StateQuery::Tables(namespace)], deadline, |state| {
                state.list_tables(namespace)
            })
            .await?;
        let ids = Vec::from_iter(heads.iter().map(|(_, head)| head.table));
        self.report_tables(&ids, deadline).await
    }

    /// Returns the tables of `ids` that exist. Their versions take part in the order of answers.
    pub async fn report_tables(
        &self,
        ids: &[TableId],
        deadline: Instant,
    ) -> Result<Vec<Table>, ClientError> {
        let queries = Vec::from_iter(ids.iter().copied().map(StateQuery::TableById));
        let read_tables = |state: &ProvenState<'_>| {
            Vec::from_iter(ids.iter().filter_map(|id| state.get_table(*id)))
        };
        let connection = self.connection();
        let header = connection.choose_current_header(false, deadline).await;
        let attempt = || async {
            let read = (connection.read_state(header, queries.clone(), read_tables)).await?;
            let heads = read.value.iter().map(|table| table.head.clone()).collect();
            match connection
                .advance_marks(read.header().height, heads)
                .await?
            {
                Advance::Current { .. } => Ok(read.value),
                Advance::Overtaken { height } => Err(ClientError::unavailable(format!(
                    "the state at height {height} overtook the list of tables"
                ))),
            }
        };
        retry_until(deadline, attempt).await
    }

    pub(crate) async fn show_tables(
        &self,
        deadline: Instant,
    ) -> Result<QueryResponse, ClientError> {
        let to_row = |table: Table| {
            vec![
                to_text(&table.definition.name.name),
                to_integer(table.head.version),
                to_integer(table.head.row_count),
            ]
        };
        Ok(Listing::Tables
            .build_response(self.list_tables(deadline).await?.into_iter().map(to_row)))
    }

    pub(crate) async fn describe_table(
        &self,
        name: &TableName,
        deadline: Instant,
    ) -> Result<QueryResponse, ClientError> {
        let table = self.find_table(name, deadline).await?;
        let schema = &table.definition.schema;
        let rows = (schema.iter_visible_columns()).map(|(_, column)| describe_column(column));
        let mut response = Listing::Columns.build_response(rows);
        let options = format_noise_options(schema).map(|x| format!("the table has {x}"));
        let migration = describe_noise_migration(&table, table.head.noise_key.is_some());
        let parts = (migration.into_iter().chain(describe_row_noise(schema))).chain(options);
        response.notice = parts.reduce(|first, second| format!("{first}; {second}"));
        Ok(response)
    }

    pub(crate) async fn show_replication(
        &self,
        name: &TableName,
        deadline: Instant,
    ) -> Result<QueryResponse, ClientError> {
        let table = self.find_table(name, deadline).await?.id;
        let queries = vec![StateQuery::Replication(table)];
        let read = self.read_current_state(queries, deadline, |state| state.get_replication(table));
        let replication = read.await?;
        let limits: [u64; 3] = [
            replication.max_read_replicas.into(),
            replication.replicated_segments.into(),
            replication.automatic_views_percent.into(),
        ];
        Ok(Listing::Replication.build_response([limits.map(to_integer).to_vec()]))
    }

    pub(crate) async fn show_grants(
        &self,
        name: Option<&TableName>,
        deadline: Instant,
    ) -> Result<QueryResponse, ClientError> {
        let tables = match name {
            Some(name) => vec![self.find_table(name, deadline).await?],
            None => self.list_tables(deadline).await?,
        };
        let queries = tables
            .iter()
            .map(|table| StateQuery::Grants(table.id))
            .collect();
        let grants = self
            .read_current_state(queries, deadline, |state| {
                let read_grants = |table: &Table| {
                    let grants = state.list_grants(table.id).into_iter();
                    Vec::from_iter(grants.map(|(grantee, grant)| {
                        (grantee, grant, state.get_allowance(table.id, grantee))
                    }))
                };
                Vec::from_iter(tables.iter().map(read_grants))
            })
            .await?;
        let mut rows = Vec::new();
        for (table, grants) in tables.iter().zip(grants) {
            let schema = &table.definition.schema;
            for (grantee, grant, allowance) in grants {
                let terms = if let Grant::Aggregate(terms) = &grant {
                    Some(terms)
                } else {
                    None
                };
                let [unlimited, breakdowns] = match terms {
                    Some(_) => describe_allowance(allowance, schema),
                    None => [Datum::Null, Datum::Null],
                };
                rows.push(vec![
                    to_text(&table.definition.name.name),
                    to_text(grantee),
                    to_text(grant.privilege()),
                    to_integer(terms.map(|terms| terms.policy.suppression.min_group_size.into())),
                    to_integer(terms.map(|terms| terms.price)),
                    to_integer(terms.and_then(|terms| terms.query_budget)),
                    unlimited,
                    breakdowns,
                    terms.map_or(Datum::Null, |x| {
                        to_text(describe_options(&x.policy, schema))
                    }),
                ]);
            }
        }
        Ok(Listing::Grants.build_response(rows))
    }

    pub(crate) async fn explain_query<'a>(
        &'a self,
        query: &Query,
        bindings: &Bindings,
        deadline: Instant,
    ) -> Result<QueryResponse, ClientError> {
        let explain = |catalog: Arc<RemoteCatalog<'a>>| async move {
            let explanation = query.explain(catalog.as_ref(), bindings).await?;
            let (mut lines, mut numbers) = (explanation.lines, std::collections::HashMap::new());
            for (number, (name, plan)) in (1..).zip(&explanation.plans) {
                let table = catalog.open_plan_tables(name, plan).await?;
                let rounded = catalog.round_time_bounds(&table, plan);
                let plan = rounded.as_ref().unwrap_or(plan);
                let first = *numbers
                    .entry(compute_plan_id(&table, plan))
                    .or_insert(number);
                if first != number {
                    lines.push(format!("Proved #{number}: the same answer as #{first}"));
                    continue;
                }
                let compiled = compile_query(self.connection().genesis(), &table, plan)?;
                let (tables, joined_name) = (
                    &table,
                    plan.get_join().map(tallyhouse_sql::TableName::from_join),
                );
                let joined = joined_name.as_ref().zip(compiled.get_joined_query());
                let sides = std::iter::once((name, &compiled)).chain(joined);
                for (table, (name, compiled)) in tables.iter_tables().zip(sides) {
                    let terms = table.get_aggregate_terms();
                    lines.push(format!(
                    "Proved #{number}: reads {} of {} vectors of {name} at version {}; price {}",
                    compiled.manifest_query().vectors.len(),
                    table.table.head.vector_count,
                    table.table.head.version,
                    terms.map_or(0, |terms| terms.price),
                ));
                    if let Some(requested) =
                        tables.find_missing_use((table, &table.access), plan)?
                    {
                        let schema = &table.table.definition.schema;
                        let extended = table.access.extend_allowances(requested, schema)?;
                        lines.extend(extended.into_iter().map(|(grantee, allowance)| {
                        let [unlimited, breakdowns] = describe_allowance(Some(allowance), schema);
                        format!("  Changes the grant to {grantee}: unlimited dimensions [{unlimited}], breakdowns [{breakdowns}]")
                    }));
                    }
                    lines.extend(self.explain_views(table, compiled).await?);
                }
            }
            Ok(lines)
        };
        let explain = |catalog: Arc<RemoteCatalog<'a>>| async move {
            let result = explain(catalog.clone()).await;
            catalog.complete_remedy(query, bindings, result).await
        };
        let mut attempt = Attempt::new(self)?;
        // The result shows versions, so it takes part in the order of answers.
        let lines = loop {
            let (lines, record) =
                (self.evaluate_at_header(attempt.clone(), deadline, explain)).await?;
            let snapshots = record.tables.values().map(|(snapshot, _)| snapshot);
            let Some(height) = snapshots.clone().map(|x| x.header().height).next() else {
                break lines;
            };
            let heads = snapshots.map(|x| x.table.head.clone()).collect();
            match (attempt
                .delivery
                .advance_marks(height, heads, deadline)
                .await?)
                .0
            {
                Advance::Current { .. } => break lines,
                Advance::Overtaken { height } => attempt.minimum.height = height,
            }
            attempt.delivery.end_attempt();
            attempt.delivery.begin_retry();
        };
        Ok(Listing::Plan.build_response(lines.into_iter().map(|line| vec![to_text(line)])))
    }
}
