//! Feeds, upserts, updates, deletions and expiry while nodes fail and writers are killed.

mod checker;
mod clients;

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::future::join_all;
use tallyhouse_client::{Client, ClientError, ErrorKind, Session, parse_table_name, retry_until};
use tallyhouse_deploy::{Faults, NetworkOptions};
use tallyhouse_ledger::{LaneId, MILLISECONDS_PER_DAY, StateQuery, StateReader};
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::{Clock, Misbehavior};
use tokio::{
    runtime::{Builder, Runtime},
    task::JoinSet,
    time::Instant,
};

use self::{
    checker::check_history,
    clients::{LARGE_INSERTION_COUNT, RETENTION_DAYS, Recorder, SOURCES, TABLES},
};
use crate::{
    fixture::{Fixture, TIMEOUT, run_sql},
    generations::wait_until,
};

/// The table `weights` has the ids below it, each as its own weight.
const WEIGHT_COUNT: i64 = 300;
const SERIALIZATION_FAILURE_SQLSTATE: &str = "40001";

#[derive(Debug, Clone, Copy)]
enum Step {
    /// The next four affect `f` nodes, among them the sequencer of a retraction lane.
    Kill,
    Pause,
    Partition,
    Misbehave(Misbehavior),
    /// Empties the disks of the first `f` nodes.
    Wipe,
    KillAll,
    AlterTables(&'static str),
    NextDay,
}

/// Clients with all of their tasks and connections. Dropping it ends them as SIGKILL would.
struct Process {
    runtime: Option<Runtime>,
    tasks: JoinSet<()>,
    /// The owner and the writer.
    clients: Arc<[Client; 2]>,
}

impl Drop for Process {
    fn drop(&mut self) {
        self.runtime.take().unwrap().shutdown_background();
    }
}

struct Scenario {
    /// The one with the readers, and then those with writers.
    processes: Vec<Process>,
    fixture: Fixture,
    recorder: Arc<Recorder>,
    clock_offset_ms: i64,
    /// The errors of statements that may succeed when they are repeated.
    errors: Arc<Mutex<Vec<String>>>,
}

impl Scenario {
    async fn start(options: NetworkOptions) -> Self {
        let mut this = Self {
            processes: Vec::new(),
            fixture: Fixture::start_network(NetworkOptions {
                nodes_per_cluster: 1,
                ..options
            })
            .await,
            recorder: Arc::default(),
            clock_offset_ms: 0,
            errors: Arc::default(),
        };
        this.recorder.lock_history().day =
            (Clock::default().now_ms() / MILLISECONDS_PER_DAY) as i64;
        this.advance_day();
        let weights = Vec::from_iter((0..WEIGHT_COUNT).map(|id| format!("({id}, {id})")));
        let mut statements = vec![
            "CREATE TABLE weights (id BIGINT, weight INTEGER)".to_owned(),
            "GRANT SELECT ON weights TO PUBLIC".to_owned(),
            format!("INSERT INTO weights VALUES {}", weights.join(", ")),
        ];
        let writer = this.fixture.open_client("writer").session().identity();
        for table in TABLES {
            let key = if table == TABLES[0] {
                ", PRIMARY KEY (source, id)"
            } else {
                ""
            };
            statements.extend([
                format!("CREATE TABLE {table} (source VARCHAR, id BIGINT, amount INTEGER, day DATE NOT NULL, written_by VARCHAR{key}) \
                         WITH (dimensions = 'source', measures = 'amount', time_column = 'day', writer_column = 'written_by', mutable = true, retention_days = {RETENTION_DAYS})"),
                format!("GRANT SELECT, INSERT, UPDATE, DELETE ON {table} TO '{writer}'"),
                format!("CREATE MATERIALIZED VIEW {table}_daily AS SELECT source, day, count(*), sum(amount), min(amount), max(amount) FROM {table} GROUP BY 1, 2"),
            ]);
        }
        for sql in statements {
            run_sql(&this.fixture.owner, &sql).await.expect(&sql);
        }
        this
    }

    fn set_clock(&self, session: &Session) {
        let now_ms = Clock::default().now_ms() as i64 + self.clock_offset_ms;
        session
            .clock()
            .add_offset(now_ms - session.clock().now_ms() as i64);
    }

    fn set_faults(&self, nodes: &[NodeId], faults: Faults) {
        let faults = Faults {
            clock_offset_ms: self.clock_offset_ms,
            ..faults
        };
        self.fixture.network.set_faults(nodes, &faults).unwrap();
    }

    /// Sets all clocks to noon of the next day.
    fn advance_day(&mut self) {
        let day = self.recorder.lock_history().day + 1;
        self.recorder.lock_history().day = day;
        self.clock_offset_ms =
            (2 * day + 1) * MILLISECONDS_PER_DAY as i64 / 2 - Clock::default().now_ms() as i64;
        self.set_faults(&self.fixture.network.list_nodes(), Faults::default());
        let clients = self.processes.iter().flat_map(|x| x.clients.iter());
        (clients.chain([&self.fixture.owner])).for_each(|x| self.set_clock(x.session()));
    }

    fn open_client(&self, profile_name: &str) -> Client {
        let client = self.fixture.open_client(profile_name);
        self.set_clock(client.session());
        client
    }

    /// Runs the large insertions, and waits until a generation has their rows.
    async fn fill_table(&self, clients: &[Client; 2], table: &'static str) {
        for source in SOURCES[2..].repeat(LARGE_INSERTION_COUNT as usize) {
            self.recorder
                .run_statement(clients, (table, source))
                .await
                .unwrap();
        }
        let (owner, deadline) = (&self.fixture.owner, Instant::now() + TIMEOUT);
        let table = owner
            .find_table(&parse_table_name(table).unwrap(), deadline)
            .await
            .unwrap();
        wait_until("a generation", async || {
            let views = owner
                .read_view_progress(table.id, Instant::now() + TIMEOUT)
                .await
                .unwrap();
            views.iter().any(|view| !view.generations.is_empty())
        })
        .await;
    }

    fn create_process(&self) -> Process {
        let runtime = Builder::new_multi_thread()
            .worker_threads(2)
            .thread_stack_size(8 << 20)
            .enable_all()
            .build()
            .unwrap();
        let guard = runtime.enter();
        let clients = ["owner", "writer"].map(|name| self.open_client(name));
        drop(guard);
        Process {
            runtime: Some(runtime),
            tasks: JoinSet::new(),
            clients: clients.into(),
        }
    }

    /// Makes `process` repeat `request`. The task panics at an error that no fault explains.
    fn repeat_request<F: Future<Output = Result<(), ClientError>> + Send>(
        &self,
        process: &mut Process,
        request: impl Fn(Arc<Recorder>, Arc<[Client; 2]>) -> F + Send + 'static,
    ) {
        let (recorder, clients, errors) = (
            self.recorder.clone(),
            process.clients.clone(),
            self.errors.clone(),
        );
        let repeat = async move {
            loop {
                let start_ms = clients
                    .iter()
                    .map(|x| x.session().clock().now_ms())
                    .min()
                    .unwrap();
                if let Err(error) = request(recorder.clone(), clients.clone()).await {
                    // A jump of the clocks ends the sessions and transactions that have started.
                    let has_clock_jump =
                        (start_ms / MILLISECONDS_PER_DAY) as i64 != recorder.lock_history().day;
                    let is_expected = match error.kind {
                        ErrorKind::Unavailable => true,
                        ErrorKind::Invalid => {
                            has_clock_jump || error.sqlstate == SERIALIZATION_FAILURE_SQLSTATE
                        }
                        ErrorKind::Denied | ErrorKind::Verification => false,
                    };
                    assert!(is_expected, "{error:?}");
                    errors.lock().unwrap().push(error.message);
                }
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        };
        process
            .tasks
            .spawn_on(repeat, process.runtime.as_ref().unwrap().handle());
    }

    /// Starts a process that runs both feeds, and the statements of `source`.
    fn start_writers(&self, source: &'static str) -> Process {
        let mut process = self.create_process();
        for table in TABLES {
            self.repeat_request(&mut process, move |recorder, clients| async move {
                recorder.run_feed(&clients[1], table).await
            });
            self.repeat_request(&mut process, move |recorder, clients| async move {
                recorder.run_statement(&clients, (table, source)).await
            });
        }
        process
    }

    /// Returns numbers that rise with each source's confirmed statements and newest visible record.
    fn measure_progress(&self) -> Vec<i64> {
        let mut history = self.recorder.lock_history();
        let sources = TABLES
            .iter()
            .flat_map(|table| [0, 2, 3].map(|index| (*table, SOURCES[index])));
        Vec::from_iter(sources.map(|source| {
            let entry = history.sources.entry(source).or_default();
            let rows = entry
                .observations
                .last()
                .into_iter()
                .flat_map(|x| x.rows.values());
            match source.1 == SOURCES[0] {
                true => rows.map(|row| row.amount).max().unwrap_or(0),
                false => entry
                    .events
                    .iter()
                    .filter(|x| x.confirmation.is_some())
                    .count() as i64,
            }
        }))
    }

    async fn wait_for_progress(&mut self) {
        // A request that a fault has interrupted can use its whole timeout.
        let (before, deadline) = (self.measure_progress(), Instant::now() + 3 * TIMEOUT);
        while (self.measure_progress().iter().zip(&before)).any(|(new, old)| new <= old) {
            assert!(
                Instant::now() < deadline,
                "the progress is {:?}, expected more than {before:?}; errors: {:?}",
                self.measure_progress(),
                self.errors
            );
            for process in &mut self.processes {
                process.tasks.try_join_next().transpose().unwrap();
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// Returns the sequencer of the retraction lane of `table`, and those that would follow it, `f` in all.
    async fn choose_faulty_nodes(&self, table: &str) -> Vec<NodeId> {
        let (owner, deadline) = (&self.fixture.owner, Instant::now() + TIMEOUT);
        let table = owner
            .find_table(&parse_table_name(table).unwrap(), deadline)
            .await
            .unwrap();
        let (lane, table) = (LaneId::for_upserts(table.head.retention.as_ref()), table.id);
        let read_lane = || {
            let header = owner.session().choose_recent_header(false, 1);
            owner
                .session()
                .read_state(header, vec![StateQuery::Lane { table, lane }], move |x| {
                    x.find_lane(table, lane)
                })
        };
        let lane = retry_until(deadline, read_lane)
            .await
            .unwrap()
            .value
            .unwrap();
        let nodes = lane
            .candidates
            .iter()
            .copied()
            .cycle()
            .skip_while(|x| *x != lane.get_sequencer());
        nodes
            .take(self.fixture.network.get_membership().max_faulty_clusters())
            .collect()
    }

    /// Every writer and reader must make progress during `step`. One of the writers' processes is killed.
    async fn run_step(&mut self, index: usize, step: Step) {
        let (faulty, all) = (
            self.choose_faulty_nodes(TABLES[index % 2]).await,
            self.fixture.network.list_nodes(),
        );
        match step {
            Step::Kill => self.fixture.network.kill_nodes(&faulty).unwrap(),
            Step::Pause => self.fixture.network.pause_nodes(&faulty),
            Step::Partition => {
                let others = Vec::from_iter(all.iter().copied().filter(|x| !faulty.contains(x)));
                for (side, other_side) in [(&faulty, &others), (&others, &faulty)] {
                    self.set_faults(
                        side,
                        Faults {
                            unreachable_clusters: other_side.iter().map(|x| x.cluster).collect(),
                            ..Faults::default()
                        },
                    );
                }
            }
            Step::Misbehave(mode) => {
                // This only tells the fixture that replies may be rejected.
                self.fixture.set_misbehavior(&[], mode);
                self.set_faults(
                    &faulty,
                    Faults {
                        misbehavior: Some(mode),
                        ..Faults::default()
                    },
                );
            }
            Step::Wipe => {
                self.fixture
                    .network
                    .wipe_nodes(&all[..faulty.len()])
                    .unwrap();
                self.fixture
                    .network
                    .start_nodes(&all[..faulty.len()])
                    .unwrap();
            }
            Step::KillAll => {
                self.fixture.network.kill_nodes(&all).unwrap();
                self.fixture.network.start_nodes(&all).unwrap();
            }
            Step::AlterTables(action) => {
                for table in TABLES {
                    run_sql(
                        &self.fixture.owner,
                        &format!("ALTER TABLE {table} {action}"),
                    )
                    .await
                    .unwrap();
                }
            }
            Step::NextDay => self.advance_day(),
        }
        self.kill_process(1).await;
        self.processes
            .push(self.start_writers(SOURCES[2 + index % 2]));
        // The first progress can be that of requests from before the step.
        self.wait_for_progress().await;
        self.wait_for_progress().await;
        self.fixture.network.resume_nodes(&all);
        self.set_faults(&all, Faults::default());
        self.fixture.network.start_and_wait(TIMEOUT).await.unwrap();
    }

    async fn kill_process(&mut self, index: usize) {
        let mut tasks = std::mem::take(&mut self.processes.remove(index).tasks);
        // No task records an event after this.
        while let Some(result) = tasks.join_next().await {
            assert!(
                result.is_err_and(|x| x.is_cancelled()),
                "a client's task has panicked"
            );
        }
    }

    async fn run_steps(mut self, steps: &[Step]) {
        let first_day = self.recorder.lock_history().day - RETENTION_DAYS;
        let clients = ["owner", "writer"].map(|name| self.open_client(name));
        join_all(TABLES.map(|table| self.fill_table(&clients, table))).await;
        let mut readers = self.create_process();
        for table in TABLES {
            self.repeat_request(&mut readers, move |recorder, clients| async move {
                recorder.read_table(&clients[0], table).await
            });
        }
        self.processes = vec![
            readers,
            self.start_writers(SOURCES[2]),
            self.start_writers(SOURCES[3]),
        ];
        self.wait_for_progress().await;
        for (index, step) in steps.iter().enumerate() {
            let start = Instant::now();
            self.run_step(index, *step).await;
            eprintln!("{step:?} took {:.1?}", start.elapsed());
        }
        while !self.processes.is_empty() {
            self.kill_process(0).await;
        }
        self.recorder.lock_history().is_complete = true;
        let writer = self.open_client("writer");
        for table in TABLES {
            self.recorder.run_feed(&writer, table).await.unwrap();
            self.recorder.read_table(&writer, table).await.unwrap();
        }
        eprintln!("errors: {:#?}", self.errors.lock().unwrap());
        for (source, history) in std::mem::take(&mut self.recorder.lock_history().sources) {
            let unconfirmed_count = history
                .events
                .iter()
                .filter(|x| x.confirmation.is_none())
                .count();
            eprintln!(
                "{source:?}: {} operations, {unconfirmed_count} unconfirmed, {} answers",
                history.events.len(),
                history.observations.len()
            );
            assert_eq!(
                check_history(&history.events, history.observations, first_day),
                Ok(()),
                "{source:?}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn crashes_lose_and_repeat_no_change() {
    use Step::*;
    let steps = [
        Kill,
        Kill,
        Pause,
        NextDay,
        Partition,
        AlterTables("ADD COLUMN note VARCHAR"),
        KillAll,
        NextDay,
        AlterTables("DROP COLUMN note"),
        NextDay,
        Wipe,
    ];
    Scenario::start(NetworkOptions::default())
        .await
        .run_steps(&steps)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_byzantine_clusters_lose_and_repeat_no_change() {
    use {Misbehavior::*, Step::*};
    let options = NetworkOptions {
        cluster_count: 7,
        max_faulty_clusters: Some(2),
        ..NetworkOptions::default()
    };
    let steps = [
        Misbehave(Equivocate),
        Misbehave(HideRows),
        Misbehave(WithholdCertificate),
        Misbehave(CountDeletedRows),
        Misbehave(Censor),
        NextDay,
        Misbehave(EarlyAck),
        Misbehave(SubtractLiveRows),
    ];
    Scenario::start(options).await.run_steps(&steps).await;
}
