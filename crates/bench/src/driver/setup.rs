//! The owner's statements: tables, views, grants and funds. Repeating them changes nothing.

use std::{fs, path::PathBuf, time::Duration};

use anyhow::Context;
use tallyhouse_client::{
    Client, StatementOptions, is_warm_up_index, retry_until,
    sql::{IndexDefinition, Query, Statement, parse_statement, split_statements},
};
use tallyhouse_ledger_types::{
    LaneId, MAX_OPERATIONS, Operation, ProvenState, StateQuery, StateReader, Table, TableId,
};
use tallyhouse_primitives::{ClusterId, Identity};
use tokio::time::Instant;

use super::{
    Participants,
    clients::{AUDITOR_NAME, format_buyer_name, format_writer_name},
    load::load_lookup_table,
};
use crate::workload::{TableSpec, join_texts};

pub const MIN_GROUP_SIZE: u32 = 10;
const SETUP_TIMEOUT: Duration = Duration::from_secs(60);
/// Allows a GROUP BY on the two largest dimensions.
const MAX_CELLS: u32 = 10_000_000;
const FUNDED_BALANCE: u64 = 1_000_000;
const GRANTEES_PER_STATEMENT: usize = 100;

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "Owner")]
pub struct SetupOptions {
    /// The credits that a buyer pays for each answer
    #[arg(long, default_value_t = 5)]
    pub price: u64,
    /// Give the buyers exact grants, in place of ones with noise
    #[arg(long)]
    pub exact: bool,
    /// Give the buyers grants without any option, and send the published queries in the form that
    /// those allow
    #[arg(long, conflicts_with = "exact")]
    pub strict: bool,
    /// Use the CREATE MATERIALIZED VIEW and CREATE INDEX statements of FILE in place of the workload's
    #[arg(long, value_name = "FILE")]
    pub views: Option<PathBuf>,
    /// Use no views: drop the indexes, and the declared and automatic views
    #[arg(long, conflicts_with = "views")]
    pub no_views: bool,
    /// Let the table's rows expire after this many days
    #[arg(long, value_name = "DAYS")]
    pub retention_days: Option<u16>,
    /// The limit on all views and indexes, in percent of the rows' size. 0 turns automatic views off
    #[arg(
        long,
        value_name = "PERCENT",
        default_value_t = 100,
        conflicts_with = "no_views"
    )]
    pub automatic_views_percent: u16,
    /// The step `views` first chooses automatic views from this many queries of another seed. With 0,
    /// the nodes learn from the run
    #[arg(long, value_name = "COUNT", default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(..=10_000_000))]
    pub warm_up_queries: u32,
}

/// The terms of the buyers' grants.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Grants {
    /// With noise, and with the options that all of the workload's queries need.
    Noise,
    Exact,
    /// With noise, one dimension, and no option that reads true values.
    Strict,
}

impl SetupOptions {
    /// Returns the `automatic_views_percent` that the flags set.
    pub fn get_view_budget(&self) -> u16 {
        self.automatic_views_percent * u16::from(!self.no_views)
    }

    pub fn get_grants(&self) -> Grants {
        match (self.exact, self.strict) {
            (true, _) => Grants::Exact,
            (false, true) => Grants::Strict,
            (false, false) => Grants::Noise,
        }
    }
}

async fn execute_statement(owner: &Client, sql: &str) -> anyhow::Result<()> {
    let options = StatementOptions {
        timeout: SETUP_TIMEOUT,
        ..StatementOptions::default()
    };
    let result = owner.execute(sql, &options).await.map(drop);
    result.with_context(|| {
        format!(
            "{} failed",
            join_texts(sql.split_whitespace().take(6).map(Into::into), " ")
        )
    })
}

/// Reads a recent verified state, with retries.
async fn read_state<T>(
    owner: &Client,
    queries: Vec<StateQuery>,
    read: impl Fn(&ProvenState<'_>) -> T,
) -> anyhow::Result<T> {
    let connection = owner.connection();
    let attempt = || {
        connection.read_state(
            connection.choose_recent_header(false, 0),
            queries.clone(),
            &read,
        )
    };
    Ok(retry_until(Instant::now() + SETUP_TIMEOUT, attempt)
        .await?
        .value)
}

/// Returns a recent verified state of the table `name`, if it exists.
pub async fn find_table(participants: &Participants, name: &str) -> anyhow::Result<Option<Table>> {
    let name = participants.qualify_name(name);
    let queries = vec![StateQuery::Table(name.clone())];
    read_state(&participants.open_owner()?, queries, |state| {
        state.find_table(&name)
    })
    .await
}

/// Returns every cluster, starting with those of the current sequencer and the other candidates of
/// the table's first stream lane. They store its newest rows and coordinate its queries.
pub async fn rank_clusters(
    participants: &Participants,
    table: TableId,
) -> anyhow::Result<Vec<ClusterId>> {
    let owner = participants.open_owner()?;
    let connection = owner.connection();
    let read_lane = || {
        connection.read_lane(
            table,
            LaneId::Stream(0),
            connection.choose_recent_header(false, 0),
        )
    };
    let lane = retry_until(Instant::now() + SETUP_TIMEOUT, read_lane).await?;
    let mut clusters = Vec::from_iter(connection.get_membership().list_clusters());
    clusters.sort_by_key(|cluster| {
        let is_candidate = lane.candidates.iter().any(|node| node.cluster == *cluster);
        (*cluster != lane.get_sequencer().cluster, !is_candidate)
    });
    Ok(clusters)
}

pub async fn set_up_tables(
    participants: &Participants,
    table: &TableSpec,
    buyer_count: usize,
    options: &SetupOptions,
) -> anyhow::Result<()> {
    let owner = participants.open_owner()?;
    let (name, lookup) = (table.name, table.lookup.name);
    execute_statement(
        &owner,
        &format!("CREATE TABLE IF NOT EXISTS {name} {}", table.definition),
    )
    .await?;
    execute_statement(
        &owner,
        &format!(
            "CREATE TABLE IF NOT EXISTS {lookup} {}",
            table.lookup.definition
        ),
    )
    .await?;
    if let Some(days) = options.retention_days {
        execute_statement(
            &owner,
            &format!("ALTER TABLE {name} SET (retention_days = {days})"),
        )
        .await?;
    }
    let script = match &options.views {
        Some(path) => {
            fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?
        }
        None if options.no_views => String::new(),
        None => table.views.into(),
    };
    let existing = find_table(participants, name).await?;
    replace_views(&owner, existing, &script, options.no_views).await?;
    let percent = options.get_view_budget();
    let sql = format!("ALTER TABLE {name} SET (automatic_views_percent = {percent})");
    execute_statement(&owner, &sql).await?;

    let derive_identities = |count, format_name: fn(usize) -> String| {
        Vec::from_iter((0..count).map(|index| participants.derive_identity(&format_name(index))))
    };
    let writers = derive_identities(table.writer_shares.value_count(), format_writer_name);
    let mut buyers = derive_identities(buyer_count, format_buyer_name);
    buyers.push(participants.derive_identity(AUDITOR_NAME));
    let terms = format_grant_terms(table, options.price, options.get_grants());
    let mut grants = vec![format!("GRANT SELECT ON {lookup} TO PUBLIC")];
    for (privilege, grantees, terms) in [("INSERT", &writers, ""), ("AGGREGATE", &buyers, &terms)] {
        grants.extend(grantees.chunks(GRANTEES_PER_STATEMENT).map(|chunk| {
            let list = join_texts(chunk.iter().map(|identity| format!("'{identity}'")), ", ");
            format!("GRANT {privilege} ON {name} TO {list} {terms}")
        }));
    }
    tokio::try_join!(
        futures::future::try_join_all(grants.iter().map(|sql| execute_statement(&owner, sql))),
        fund_accounts(&owner, [writers, buyers].concat()),
        load_lookup_table(participants, table),
    )?;
    Ok(())
}

/// The query of a materialized view, or the definition of an index.
type Definition = (Option<Query>, Option<IndexDefinition>);

/// Returns the name of the view that `sql` creates, if any, and what it defines.
fn describe_view(sql: &str) -> anyhow::Result<(Option<String>, Definition)> {
    Ok(match parse_statement(sql)? {
        Statement::CreateView { view, query, .. } => (Some(view.name), (Some(query), None)),
        Statement::CreateIndex {
            index, definition, ..
        } => (Some(index.name), (None, Some(definition))),
        Statement::Query(query) => (None, (Some(query), None)),
        _ => (None, (None, None)),
    })
}

/// Makes the table's views exactly those of `script`, and keeps those that are unchanged.
async fn replace_views(
    owner: &Client,
    table: Option<Table>,
    script: &str,
    drops_defaults: bool,
) -> anyhow::Result<()> {
    let mut missing = Vec::new();
    for sql in split_statements(script)? {
        let (name, definition) = describe_view(sql)?;
        let name = name.with_context(|| {
            format!("expected CREATE MATERIALIZED VIEW or CREATE INDEX, found: {sql}")
        })?;
        missing.push((name, definition, sql));
    }
    let existing = match table {
        Some(table) => {
            read_state(owner, vec![StateQuery::Views(table.id)], |state| {
                state.list_views(table.id)
            })
            .await?
        }
        None => Vec::new(),
    };
    for view in existing
        .iter()
        .filter(|x| drops_defaults || x.is_declared() && !is_warm_up_index(x))
    {
        let (_, definition) = describe_view(&view.definition.sql)?;
        match missing
            .iter()
            .position(|(name, other, _)| *name == view.name && *other == definition)
        {
            Some(index) => drop(missing.remove(index)),
            None => {
                execute_statement(
                    owner,
                    &format!(
                        "DROP {} \"{}\"",
                        match view.definition.kind {
                            tallyhouse_plan::ViewKind::Materialized => "MATERIALIZED VIEW",
                            tallyhouse_plan::ViewKind::Index => "INDEX",
                            tallyhouse_plan::ViewKind::Automatic => continue,
                        },
                        view.name.replace('"', "\"\"")
                    ),
                )
                .await?
            }
        }
    }
    for (.., sql) in missing {
        execute_statement(owner, sql).await?;
    }
    Ok(())
}

/// Raises the balance of each of `identities` to [`FUNDED_BALANCE`], from the owner's.
async fn fund_accounts(owner: &Client, identities: Vec<Identity>) -> anyhow::Result<()> {
    for chunk in identities.chunks(MAX_OPERATIONS) {
        let queries = chunk.iter().copied().map(StateQuery::Account).collect();
        let list_transfers = |state: &ProvenState<'_>| {
            Vec::from_iter(chunk.iter().filter_map(|recipient| {
                let amount = FUNDED_BALANCE.saturating_sub(state.get_account(*recipient).balance);
                (amount > 0).then_some(Operation::Transfer {
                    recipient: *recipient,
                    amount,
                })
            }))
        };
        let transfers = read_state(owner, queries, list_transfers).await?;
        if !transfers.is_empty() {
            let result = owner
                .connection()
                .execute_transaction(transfers, Instant::now() + SETUP_TIMEOUT)
                .await;
            result.context("cannot fund the buyers and writers")?;
        }
    }
    Ok(())
}

/// Returns the `WITH` clause of the buyers' aggregate grants on `table`.
pub fn format_grant_terms(table: &TableSpec, price: u64, grants: Grants) -> String {
    // A grant keeps the terms that a later GRANT omits, so the strict one names the defaults.
    let has_options = grants != Grants::Strict;
    let dimensions = table.dimensions.iter().filter(|_| has_options);
    let names = dimensions.map(|dimension| table.columns[dimension.column].name.into());
    format!(
        "WITH (min_group_size = {MIN_GROUP_SIZE}, price = {price}, dimension_sets = '{}', max_cells = {MAX_CELLS}, \
         distinct_counts = {has_options}, percentiles = {has_options}, min_max = {has_options}, \
         measure_thresholds = {has_options}, exact = {})",
        join_texts(names, ", "),
        grants == Grants::Exact
    )
}
