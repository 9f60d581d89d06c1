//! Runs steps through the real clients and loader.

use std::{collections::BTreeSet, fs, pin::Pin, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{LocalBoxFuture, join, maybe_done},
};
use tallyhouse_client::{
    Client, ClientError, Response, StatementOptions, parse_table_name, resolve_name,
};
use tallyhouse_file_formats::{ReadOptions, Source};
use tallyhouse_ledger_types::{StateReader, TableId};
use tallyhouse_loader::{FeedInput, Loader};
use tokio::time::{Instant, advance, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::{
    checks::{Outcome, check_outcome},
    inputs::{
        TABLE_NAME, format_assignment, format_csv, format_day, format_filter, format_insert,
        format_json_lines, format_setup, get_identity,
    },
    model::{Model, Noise},
    network::Network,
    operation::{Disturbance, History, OWNER, OnConflict, Operation, Step, User},
};

const TABLE_ID: TableId = TableId(0);
const TIMEOUT: Duration = Duration::from_secs(60);
/// The timeout of an operation during which the chain stops.
const SHORT_TIMEOUT: Duration = Duration::from_secs(3);
/// Buyers read at release points, of which there is one a second.
const RELEASE_DELAY: Duration = Duration::from_millis(1_300);
/// Nodes delete rows 70 s after their removal.
const DELETION_DELAY: Duration = Duration::from_secs(85);

type Task = LocalBoxFuture<'static, Result<Outcome, ClientError>>;

pub struct Simulation {
    network: Network,
    model: Model,
    start: Instant,
    /// The users with a killed write. It can be saved until their next statement, unlike one that has failed.
    unconfirmed_writers: BTreeSet<User>,
    /// The time of the last step that a buyer's answer must include.
    last_change: Instant,
}

async fn execute_sql(
    client: Arc<Client>,
    sql: String,
    timeout: Duration,
) -> Result<Outcome, ClientError> {
    let options = StatementOptions {
        timeout,
        ..StatementOptions::default()
    };
    Ok(match client.execute(&sql, &options).await? {
        Response::Rows(response) => Outcome::Rows(response),
        Response::Command { row_count, .. } => Outcome::Done(row_count),
    })
}

/// Loads `text` as `tallyhouse load --allow-missing-columns` does: as a file, or as the feed `feed`.
async fn load_text(
    client: Arc<Client>,
    (file_name, text): (String, String),
    feed: Option<&str>,
    rule: OnConflict,
    timeout: Duration,
) -> Result<Outcome, ClientError> {
    // Each run has another directory, as on another machine.
    let (directory, name) = (tempfile::tempdir().unwrap(), parse_table_name(TABLE_NAME)?);
    let path = directory.path().join(file_name);
    fs::write(&path, text).unwrap();
    let source = Source::from_path(&path).unwrap();
    let options = ReadOptions {
        allows_missing_columns: true,
        ..ReadOptions::default()
    };
    let loader = Loader {
        flags: Default::default(),
        reject_row: None,
        connection: client.connection().clone(),
        table: resolve_name(&name, client.namespace()),
        timeout,
        allows_duplicates: false,
        is_upsert: rule == OnConflict::Replace,
        interrupt: CancellationToken::new(),
    };
    if let Some(name) = feed {
        let input = FeedInput {
            name,
            source: &source,
            options: &options,
            first_row: None,
            skipped_rows: &[],
        };
        loader.load_feed(input, |_| {}, |_| {}).await?;
    } else {
        loader.load_source(source, &options).await?;
    }
    Ok(Outcome::Done(None))
}

impl Simulation {
    pub async fn start(seed: u64, history: &History) -> Self {
        let mut simulation = Self {
            network: Network::start(seed, history.jitter_ms),
            model: Model::default(),
            start: Instant::now(),
            unconfirmed_writers: BTreeSet::new(),
            last_change: Instant::now(),
        };
        if !history.has_initial_noise {
            simulation.model.noise = Noise::Absent;
        }
        for sql in format_setup(history.table, history.has_initial_noise) {
            simulation.run_sql(OWNER, sql).await;
        }
        simulation
    }

    async fn run_sql(&mut self, user: User, sql: String) {
        let statement = execute_sql(self.network.get_client(user), sql, TIMEOUT);
        self.network.nodes.run_until(statement).await.unwrap();
    }

    /// Returns the client's part of `operation`.
    fn create_task(&self, user: User, operation: &Operation, timeout: Duration) -> Task {
        let (client, names) = (self.network.get_client(user), &self.model.columns);
        let sql = match operation {
            Operation::Insert(rows, rule) => format_insert(rows, *rule),
            Operation::Load(rows, rule) => {
                let file = (format!("{}.csv", rows.salt), format_csv(rows));
                return load_text(client, file, None, *rule, timeout).boxed_local();
            }
            Operation::Feed(parts, rule) => {
                let file = (
                    "calls.json".into(),
                    parts.iter().map(format_json_lines).collect(),
                );
                return load_text(client, file, Some("calls"), *rule, timeout).boxed_local();
            }
            Operation::Update(filter, assignment) => {
                let assignment = format_assignment(assignment, names);
                let filter = format_filter(filter);
                format!("UPDATE calls SET {assignment} WHERE {filter}")
            }
            Operation::Delete(filter) => {
                format!("DELETE FROM calls WHERE {}", format_filter(filter))
            }
            Operation::AddColumn(column, name) if column % 2 == 0 => {
                format!("ALTER TABLE calls ADD COLUMN {name} SMALLINT WITH (measures = '{name}')")
            }
            Operation::AddColumn(_, name) => format!("ALTER TABLE calls ADD COLUMN {name} INT"),
            Operation::RenameColumn(column, name) => {
                format!("ALTER TABLE calls RENAME {} TO {name}", names[column])
            }
            Operation::DropColumn(column) => format!("ALTER TABLE calls DROP {}", names[column]),
            Operation::WidenColumns => {
                "ALTER TABLE calls ALTER id TYPE BIGINT, ALTER amount TYPE DECIMAL(20)".into()
            }
            Operation::RenameTable => {
                return Box::pin(async move {
                    let sql = "ALTER TABLE calls RENAME TO moves".into();
                    execute_sql(client.clone(), sql, timeout).await?;
                    execute_sql(client, "ALTER TABLE moves RENAME TO calls".into(), timeout).await
                });
            }
            Operation::AddNoise => "ALTER TABLE calls SET (noise = true)".into(),
            Operation::Vacuum => "VACUUM calls".into(),
            Operation::Grant(buyer, grant) => {
                let (buyer, price) = (get_identity(*buyer), grant.price);
                let is_exact = grant.is_exact || !self.model.has_noise();
                let options = format!("exact = {is_exact}, price = {price}");
                format!("GRANT AGGREGATE ON calls TO '{buyer}' WITH ({options})")
            }
            Operation::Revoke(buyer) => {
                format!("REVOKE AGGREGATE ON calls FROM '{}'", get_identity(*buyer))
            }
            Operation::Purchase(first_day) => format!(
                "SELECT port, count(*), sum(amount) FROM calls WHERE day >= '{}' GROUP BY port",
                format_day(*first_day)
            ),
            Operation::ReadRows if !self.model.has_noise() => "SELECT amount, * FROM calls".into(),
            Operation::ReadRows => "SELECT perturbed(amount), * FROM calls".into(),
            Operation::SettlePayments => {
                return Box::pin(async move {
                    let deadline = Instant::now() + timeout;
                    client.settle_payments(TABLE_ID, deadline).await?;
                    Ok(Outcome::Done(None))
                });
            }
            Operation::SkipDay | Operation::Wait | Operation::RestartNodes => {
                return Box::pin(async { Ok(Outcome::Done(None)) });
            }
        };
        execute_sql(client, sql, timeout).boxed_local()
    }

    /// Voids the unconfirmed writes of every user but `user`, whose own statement must do that.
    async fn fence_other_writers(&mut self, user: User) {
        for writer in std::mem::take(&mut self.unconfirmed_writers) {
            if writer != user {
                self.run_sql(writer, "SELECT 1".into()).await;
            }
        }
    }

    /// Does the part of `step` that is no client's, and what its check needs.
    async fn prepare_step(&mut self, step: &Step) {
        match step.operation {
            Operation::ReadRows => self.fence_other_writers(step.user).await,
            Operation::Update(..) | Operation::Delete(_) if step.user == OWNER => {
                self.fence_other_writers(OWNER).await;
            }
            Operation::Purchase(first_day) => {
                if let Some(grant) = self.model.grants.get(&step.user).copied() {
                    let (client, name) = (self.network.get_client(step.user), TABLE_NAME);
                    (client.accept_price(&parse_table_name(name).unwrap(), grant.price)).unwrap();
                    if self.model.compute_answer(grant, first_day).is_none() {
                        let read = (OWNER, Operation::ReadRows).into();
                        Box::pin(self.run_step(&read)).await;
                    }
                }
                let delay = RELEASE_DELAY.saturating_sub(self.last_change.elapsed());
                self.network.nodes.run_until(sleep(delay)).await;
            }
            Operation::SkipDay => {
                advance(Duration::from_hours(24)).await;
                self.network.nodes.run_until(sleep(RELEASE_DELAY)).await;
            }
            Operation::Wait => self.network.nodes.run_until(sleep(DELETION_DELAY)).await,
            Operation::RestartNodes => self.network.restart_nodes(),
            _ => {}
        }
    }

    /// Runs `task` under the disturbance of `step`. Returns `None` if the client is killed first.
    async fn run_task(&mut self, step: &Step, task: Task) -> Option<Result<Outcome, ClientError>> {
        let Some(disturbance) = &step.disturbance else {
            return Some(self.network.nodes.run_until(task).await);
        };
        let (Disturbance::KillClient { after_ms }
        | Disturbance::CrashNode { after_ms, .. }
        | Disturbance::StopChain { after_ms }
        | Disturbance::RunAsOwner { after_ms, .. }) = disturbance;
        let mut task = maybe_done(task);
        let first_part = timeout(Duration::from_millis(*after_ms), &mut task);
        _ = self.network.nodes.run_until(first_part).await;
        match disturbance {
            Disturbance::KillClient { .. } => self.network.restart_client(step.user),
            Disturbance::CrashNode { cluster, .. } => {
                self.network.crash_node(*cluster);
                self.network.nodes.run_until(&mut task).await;
            }
            Disturbance::StopChain { .. } => {
                self.network.nodes.lock_faults().is_chain_stopped = true;
                self.network.nodes.run_until(&mut task).await;
                self.network.nodes.lock_faults().is_chain_stopped = false;
            }
            Disturbance::RunAsOwner { operation, .. } => {
                let other_task = self.create_task(OWNER, operation, TIMEOUT);
                let tasks = join(&mut task, other_task);
                let ((), result) = self.network.nodes.run_until(tasks).await;
                result.expect("the concurrent operation succeeds");
                self.model.apply_command(operation);
            }
        }
        Pin::new(&mut task).take_output()
    }

    fn read_payments(&self, buyer: User) -> Outcome {
        let (state, buyer) = (&self.network.nodes.ledger.state, get_identity(buyer));
        let mut purchases = state.list_purchases(TABLE_ID).into_iter();
        let paid_amount = purchases.find_map(|(key, x)| (key == buyer).then_some(x.amount));
        Outcome::Settled(state.get_account(buyer), paid_amount.unwrap_or(0))
    }

    pub async fn run_step(&mut self, step: &Step) {
        self.prepare_step(step).await;
        println!("{:9.3} {step:?}", self.start.elapsed().as_secs_f64());
        let timeout = match step.disturbance {
            Some(Disturbance::StopChain { .. }) => SHORT_TIMEOUT,
            _ => TIMEOUT,
        };
        let task = self.create_task(step.user, &step.operation, timeout);
        let outcome = match (self.run_task(step, task).await, &step.operation) {
            (Some(Ok(_)), Operation::SettlePayments) => self.read_payments(step.user),
            (Some(result), _) => result.unwrap_or_else(Outcome::Failed),
            (None, _) => Outcome::Killed,
        };
        println!("{:9.3}   {outcome}", self.start.elapsed().as_secs_f64());
        if !matches!(step.operation, Operation::Purchase(_)) {
            self.last_change = Instant::now();
            if matches!(outcome, Outcome::Killed) {
                self.unconfirmed_writers.insert(step.user);
            }
        }
        self.network.check_no_reply_is_rejected(step.user);
        check_outcome(&mut self.model, step, outcome);
    }
}
