//! Simulated machines. The scheduler, the failover and the calls are the real ones; only time, the
//! wire and the provers are simulated.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    iter::repeat_n,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{
    TryFutureExt,
    future::{BoxFuture, pending},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyhouse_ledger_types::{LaneId, TableId, Unit, UnitId};
use tallyhouse_primitives::{Digest, Identity, Level, NodeId, codec};
use tallyhouse_rpc::{
    Failover, Pool, Router, Rpc, RpcError, Transport,
    messages::{chain::GetStatus, query::CLIENT_HEDGE_DELAY},
};
use tallyhouse_runtime::MemoryPool;
use tokio::time::{Instant, sleep};

use super::{kernel::Kernel, topology::Topology};
use crate::{
    cache::ProofCache,
    coordinator::{PieceCosts, build_test_part, choose_piece_rows, cut_pieces},
    scheduler::{
        messages::{GetWorkerLoad, JobId},
        *,
    },
    units::PieceUnits,
};

pub const THREAD_COUNT: usize = 4;
const PLAN_SECONDS: f64 = 0.004;
const CHECK_SECONDS: f64 = 0.01;
const FINAL_SECONDS: f64 = 0.04;
/// What each piece of indivisible units adds to the final step.
const CHILD_SECONDS: f64 = 0.001;
const JOB_OVERHEAD_SECONDS: f64 = 0.02;
const OVERTAKING_TIME: Duration = Duration::from_secs(1);
const UNIT_ROWS: u64 = 1 << 20;
/// The CPU time of a unit, where the size of jobs is chosen and their boundaries may be anywhere.
const SMALL_UNIT_SECONDS: f64 = 0.1;
const TICK_SECONDS: f64 = 0.02;

#[derive(Clone, Serialize, Deserialize)]
pub struct Query {
    pub id: u32,
    pub key: u8,
    pub table: u64,
    /// Equal for queries that share their work.
    pub plan: u32,
    /// The runs of segments that it reads.
    pub runs: std::ops::Range<u16>,
    /// The CPU time of reading all of them.
    pub scan_seconds: f64,
    /// Its estimates over its real costs.
    pub estimate_ratio: f64,
    /// If set, runs consist of indivisible units of this CPU time, which are combined as in a real plan.
    pub unit_seconds: Option<f64>,
    pub can_be_overtaken: bool,
    /// Whether its client lies that the first request is a continuation.
    pub claims_continuation: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Fault {
    Partitioned,
    /// It answers probes, reports no load, and never finishes a task.
    Stalled,
    /// Its jobs fail their checks.
    Forging,
}

pub struct Network {
    topology: Topology,
    routers: BTreeMap<NodeId, Router>,
    /// By machine.
    kernels: Vec<Kernel>,
    round_trip: Duration,
    start: Instant,
    /// By cluster.
    pub faults: Mutex<HashMap<u16, Fault>>,
    /// How long each check waits for its start.
    pub check_delay: Mutex<Duration>,
    /// The share of a final step's cost that its estimate at admission omits.
    pub omitted_final_share: Mutex<f64>,
    /// Workers refuse jobs from this time on, as after the expiry of a header.
    pub job_expiry: Mutex<Option<Instant>>,
    /// The machines that lack the rows of every job, and the number of jobs that they have refused.
    pub lagging_machines: Mutex<(Vec<u16>, usize)>,
    pub schedulers: Mutex<Vec<Arc<Scheduler>>>,
    /// By machine.
    pub cpu_seconds: Mutex<Vec<f64>>,
    /// The duration and the single-threaded CPU time of each job of the last answer, by the query's id.
    pub job_seconds: Mutex<HashMap<u32, Vec<[f64; 2]>>>,
}

/// The network, and the node that sends over it.
struct Link(Arc<Network>, Option<NodeId>);

pub struct Client {
    topology: Topology,
    pool: Pool,
    failover: Failover,
    slow_coordinators: Mutex<Vec<NodeId>>,
}

struct Node {
    id: NodeId,
    answers: ProofCache<()>,
    /// Only for queries with `unit_seconds`.
    pieces: ProofCache<()>,
    network: Arc<Network>,
    scheduler: Arc<Scheduler>,
}

struct ScanJob {
    topology: Topology,
    query: Arc<(Query, Ticket)>,
    id: ScanId,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ScanId {
    index: u32,
    holders: Vec<NodeId>,
    cpu_seconds: f64,
}

#[derive(Serialize, Deserialize)]
struct Answer {
    query: Query,
    waited: Duration,
    is_continuation: bool,
}

impl Rpc for Answer {
    const METHOD: &'static str = "/simulation/Answer";
    const MAX_CONCURRENT_REQUESTS: usize = 2_048;
    /// The slow coordinators.
    type Response = Vec<NodeId>;
}

impl JobId for ScanId {
    const METHOD: &'static str = "/simulation/Scan";
    type Output = ();
}

fn build_cost(topology: Topology, cpu_seconds: f64) -> JobCost {
    JobCost {
        cpu_time: Duration::from_secs_f64(cpu_seconds),
        memory_bytes: (cpu_seconds * topology.bytes_per_second) as u64,
    }
}

impl Transport for Link {
    fn send_request(
        &self,
        node: NodeId,
        method: &'static str,
        body: Bytes,
        _max_response_bytes: usize,
    ) -> BoxFuture<'_, Result<Bytes, RpcError>> {
        Box::pin(async move {
            let Self(network, caller) = self;
            network.cross_wire(*caller, node).await;
            let response = (network.routers[&node].dispatch_request(*caller, method, body)).await;
            network.cross_wire(*caller, node).await;
            response
        })
    }
}

impl Network {
    pub fn start(round_trip: Duration) -> Arc<Self> {
        Self::start_with_topology(Topology::TEN_MACHINES, round_trip)
    }

    pub fn start_with_topology(topology: Topology, round_trip: Duration) -> Arc<Self> {
        let (nodes, machine_count) = (topology.list_nodes(), topology.count_machines());
        let build_router =
            |node: &NodeId| (*node, Router::new(MemoryPool::new(topology.memory_bytes)));
        let network = Arc::new(Self {
            topology,
            routers: nodes.iter().map(build_router).collect(),
            kernels: (0..machine_count).map(|_| Kernel::default()).collect(),
            round_trip,
            start: Instant::now(),
            faults: Mutex::default(),
            check_delay: Mutex::default(),
            omitted_final_share: Mutex::default(),
            job_expiry: Mutex::default(),
            lagging_machines: Mutex::default(),
            schedulers: Mutex::default(),
            cpu_seconds: vec![0.0; machine_count].into(),
            job_seconds: Mutex::default(),
        });
        for (&id, router) in &network.routers {
            let pool = Pool::from_transport(Arc::new(Link(network.clone(), Some(id))));
            let (memory, registry) = (router.memory(), &mut Default::default());
            let max_faulty = topology.count_faulty_clusters();
            let scheduler =
                Scheduler::new(id, THREAD_COUNT, max_faulty, memory.clone(), pool, registry);
            let machine_index = topology.get_machine_index(id);
            let machine = Machine {
                id: Digest::hash_value("machine", &machine_index),
                core_count: THREAD_COUNT,
            };
            let siblings = nodes.iter().copied().filter(|x| x.cluster == id.cluster);
            scheduler.share_machine(machine, &Vec::from_iter(siblings));
            scheduler.queue.lock().time_factor = topology.get_time_factor(machine_index);
            scheduler.register_methods(router);
            network.schedulers.lock().push(scheduler.clone());
            let background_cores =
                topology.get_background_share(machine_index) * THREAD_COUNT as f64;
            if id == nodes[machine_index] {
                scheduler
                    .queue
                    .lock()
                    .set_background_cores(background_cores);
            }
            let node = Arc::new(Node {
                id,
                answers: ProofCache::new(memory, 0),
                pieces: ProofCache::new(memory, 10),
                network: network.clone(),
                scheduler,
            });
            register_job::<ScanJob>(router, &node);
            router.register_method(&node, |node, _, call| node.answer_query(call));
            router.register(async |_, GetStatus| Err(RpcError::internal("a sign of life")));
            router.register_method(&node, async |node: Arc<Node>, _, GetWorkerLoad(keys)| {
                let states = keys.iter().map(|key| node.pieces.get_state(key));
                Ok(node.scheduler.describe_load(states.collect()))
            });
        }
        network
    }

    async fn cross_wire(&self, caller: Option<NodeId>, node: NodeId) {
        let get_machine = |node| self.topology.get_machine_index(node);
        let round_trip = match caller.map(get_machine) == Some(get_machine(node)) {
            true => super::LOCAL_ROUND_TRIP,
            false => self.round_trip,
        };
        sleep(round_trip / 2).await;
        if self.get_fault(node) == Some(Fault::Partitioned) {
            pending().await
        }
    }

    fn get_fault(&self, node: NodeId) -> Option<Fault> {
        self.faults.lock().get(&node.cluster.0).copied()
    }
}

impl Client {
    pub fn new(network: &Arc<Network>) -> Self {
        let pool = Pool::from_transport(Arc::new(Link(network.clone(), None)));
        let topology = network.topology;
        Self {
            topology,
            failover: Failover::new(topology.count_faulty_clusters()).with_probes(pool.clone()),
            slow_coordinators: Mutex::default(),
            pool,
        }
    }

    pub async fn send_to_coordinator(&self, index: usize, query: &Query) -> Result<(), RpcError> {
        let call = Answer {
            query: query.clone(),
            waited: Duration::ZERO,
            is_continuation: false,
        };
        let node = self.topology.list_coordinators()[index];
        (self.pool.call(node, &call, Duration::from_secs(1_800)))
            .await
            .map(drop)
    }

    /// An answer that is slower than [`OVERTAKING_TIME`] needs another final step, at a newer header.
    pub async fn send_query(&self, query: &Query) -> Result<(), Vec<RpcError>> {
        let start = Instant::now();
        self.send_request(query, query.claims_continuation).await?;
        if query.can_be_overtaken && start.elapsed() > OVERTAKING_TIME {
            let tail = Query {
                runs: 0..0,
                scan_seconds: 0.0,
                ..query.clone()
            };
            self.send_request(&tail, true).await?;
        }
        Ok(())
    }

    async fn send_request(
        &self,
        query: &Query,
        is_continuation: bool,
    ) -> Result<(), Vec<RpcError>> {
        let mut nodes = self.topology.list_coordinators();
        nodes.sort_by_cached_key(|node| Digest::hash_value("order", &(query.plan, node)));
        nodes.sort_by_cached_key(|node| self.slow_coordinators.lock().contains(node));
        let (start, pending_count) = (Instant::now(), &AtomicUsize::new(0));
        let attempt = |node| async move {
            let is_hedge = pending_count.fetch_add(1, Ordering::Relaxed) > 0;
            let waited = Some(start.elapsed()).filter(|x| is_hedge && *x >= CLIENT_HEDGE_DELAY);
            let call = Answer {
                query: query.clone(),
                waited: waited.unwrap_or_default(),
                is_continuation,
            };
            let reply = self.pool.call(node, &call, Duration::from_secs(60)).await;
            pending_count.fetch_sub(1, Ordering::Relaxed);
            reply
        };
        let reply = self
            .failover
            .call_hedged(nodes, CLIENT_HEDGE_DELAY, attempt)
            .await?;
        *self.slow_coordinators.lock() = reply;
        Ok(())
    }
}

impl Node {
    async fn answer_query(self: Arc<Self>, call: Answer) -> Result<Vec<NodeId>, RpcError> {
        let ticket = call.query.build_ticket().with_client_wait(call.waited);
        let admitted = Arc::new((call.query, ticket.with_continuation(call.is_continuation)));
        let (query, ticket) = &*admitted;
        let _slot = self.scheduler.acquire_slot(ticket)?;
        let plan_id = Digest::hash_value("plan", &query.plan);
        let _waiter = self.scheduler.add_waiter(ticket, plan_id);
        let proof = self.clone().prove_answer(admitted.clone());
        let proof = async { Ok((proof.await?, usize::MAX)) };
        let rank = self.scheduler.get_rank(ticket);
        self.answers.get_or_compute(plan_id, rank, proof).await?;
        Ok(self
            .scheduler
            .list_slow_coordinators(self.network.topology.list_coordinators()))
    }

    /// Returns the part of each unit that `query` reads, if the scan of a row takes `row_seconds`.
    fn list_parts(&self, query: &Query, row_seconds: f64) -> Vec<PieceUnits> {
        let run_rows = (query.scan_seconds / query.runs.len() as f64 / row_seconds) as u64;
        let mut parts = Vec::new();
        for run in query.runs.clone() {
            // The selected keys begin within a unit.
            let start = u64::from(Digest::hash_value("start", &(query.plan, run)).0[0]) << 12;
            let (mut row, end) = (start, start + run_rows);
            while row < end {
                let row_count = (UNIT_ROWS - row % UNIT_ROWS).min(end - row);
                let id = UnitId {
                    lane: LaneId::Bulk(run),
                    first_row: row / UNIT_ROWS,
                    level: Level::Segment,
                };
                parts.push(PieceUnits {
                    holders: self.network.topology.list_holders(run),
                    ..build_test_part(id, row_count, &[])
                });
                row += row_count;
            }
        }
        parts
    }

    /// Returns each job of `query`, with those that replace it if it unites several runs and fails.
    fn cut_jobs(&self, query: &Query) -> Vec<(ScanId, Vec<ScanId>)> {
        let topology = self.network.topology;
        let row_seconds = query.unit_seconds.unwrap_or(SMALL_UNIT_SECONDS) / UNIT_ROWS as f64;
        let parts = self.list_parts(query, row_seconds);
        let holders = BTreeSet::from_iter(parts.iter().flat_map(|part| &part.holders));
        let costs = PieceCosts {
            row_seconds: row_seconds * query.estimate_ratio,
            merge_seconds: 0.0,
            thread_count: self.scheduler.count_parallel_jobs(holders.len()),
        };
        let estimate = Duration::from_secs_f64(query.scan_seconds * query.estimate_ratio);
        let limit = self.scheduler.get_job_limit(estimate, holders.len());
        let [limit_rows, fitting_rows] = [limit.cpu_time, topology.max_job_time]
            .map(|time| (time.as_secs_f64() / costs.row_seconds) as u64);
        let min_rows = match query.unit_seconds {
            Some(_) => 1 << (limit_rows * 3 / 2).min(fitting_rows).ilog2(),
            None => limit_rows.min(fitting_rows),
        };
        let affinity = Digest::hash_value("plan", &query.plan);
        let max_rows = choose_piece_rows(&parts, &costs, min_rows, affinity, |x| x <= fitting_rows);
        let mut indexes = 0..;
        let mut build_id = |holders, cpu_seconds| ScanId {
            index: indexes.next().unwrap(),
            holders,
            cpu_seconds: cpu_seconds + JOB_OVERHEAD_SECONDS * topology.step_factor,
        };
        let mut jobs = Vec::new();
        if query.unit_seconds.is_none() {
            let run_seconds = query.scan_seconds / query.runs.len() as f64;
            let count = (run_seconds / row_seconds / max_rows as f64).ceil();
            for run in query
                .runs
                .clone()
                .flat_map(|run| repeat_n(run, count as usize))
            {
                jobs.push((
                    build_id(topology.list_holders(run), run_seconds / count),
                    Vec::new(),
                ));
            }
            return jobs;
        }
        let is_avoided = |node| self.scheduler.is_avoided(node);
        let parts_by_id = HashMap::<_, _>::from_iter(parts.iter().map(|x| (x.units[0].id, x)));
        for piece in cut_pieces(&parts, max_rows, affinity, self.id, is_avoided) {
            let runs = Vec::from_iter(piece.units.chunk_by(|x, y| x.id.lane == y.id.lane));
            let unite_units = |units: &&[Arc<Unit>]| {
                PieceUnits::unite(units.iter().map(|unit| parts_by_id[&unit.id].clone()))
            };
            let runs = Vec::from_iter(runs.iter().filter(|_| runs.len() > 1).map(unite_units));
            let mut to_id = |x: PieceUnits| build_id(x.holders, x.row_count as f64 * row_seconds);
            jobs.push((to_id(piece), runs.into_iter().map(to_id).collect()));
        }
        jobs
    }

    async fn prove_answer(self: Arc<Self>, admitted: Arc<(Query, Ticket)>) -> Result<(), RpcError> {
        let ((query, ticket), topology) = (&*admitted, self.network.topology);
        let step_factor = topology.step_factor;
        (self.run_task(ticket, TaskKind::Plan, PLAN_SECONDS * step_factor, 1.0)).await?;
        let ids = self.cut_jobs(query);
        let child_count = query.unit_seconds.map_or(0, |_| ids.len());
        let final_seconds = (FINAL_SECONDS + CHILD_SECONDS * child_count as f64) * step_factor;
        let build_job = |id: &ScanId| ScanJob {
            topology,
            query: admitted.clone(),
            id: id.clone(),
        };
        let descriptions = ids.iter().map(|(id, _)| build_job(id).describe());
        let descriptions: Vec<_> = descriptions.collect::<Result<_, _>>()?;
        let admitted_share = 1.0 - *self.network.omitted_final_share.lock();
        let final_step = build_cost(topology, final_seconds * admitted_share);
        (self
            .scheduler
            .admit_jobs(ticket, &descriptions, &[], final_step))
        .await?;
        let obtain_job = async |index: usize| {
            let (start, (id, parts)) = (Instant::now(), &ids[index]);
            let job = Arc::new(build_job(id));
            let parts =
                Vec::from_iter(parts.iter().map(|id| self.obtain_job(build_job(id).into())));
            match parts.is_empty() {
                true => self.obtain_job(job).await?,
                false => (self.obtain_job_or(job, drop, join_jobs(parts).map_ok(drop))).await?,
            }
            Ok([start.elapsed().as_secs_f64(), id.cpu_seconds])
        };
        let job_seconds = join_jobs((0..ids.len()).map(obtain_job).collect()).await?;
        (self.run_task(ticket, TaskKind::Final, final_seconds, 1.0)).await?;
        (self.network.job_seconds.lock()).insert(query.id, job_seconds);
        Ok(())
    }

    async fn run_task(
        &self,
        ticket: &Ticket,
        kind: TaskKind,
        cpu_seconds: f64,
        estimate_ratio: f64,
    ) -> Result<(), RpcError> {
        if let Some(Fault::Partitioned | Fault::Stalled) = self.network.get_fault(self.id) {
            return pending().await;
        }
        let topology = self.network.topology;
        let machine_index = topology.get_machine_index(self.id);
        let machine_speed = topology.speed * (1.0 - topology.get_background_share(machine_index));
        let execute = |mut entry: TaskEntry, pool: PoolKind| async move {
            let mut threads = self.network.kernels[machine_index].start_threads(pool.is_scan);
            let mut remaining_seconds = cpu_seconds * topology.get_time_factor(machine_index);
            let (mut used_time, clock) = (Duration::ZERO, Arc::<Mutex<Duration>>::default());
            let shared_clock = clock.clone();
            entry
                .gate
                .set_cpu_clock(Arc::new(move || *shared_clock.lock()));
            while remaining_seconds > 1e-9 {
                // As measured: four threads use 2.9 cores, and are 2.2 times as fast as one.
                let thread_count = entry.gate.get_thread_count() as f64;
                let [cores, speed] = [0.77, 0.57].map(|power| thread_count.powf(power));
                let jitter = topology.get_jitter(machine_index, self.network.start.elapsed());
                let share = threads.request_cores(cores) * machine_speed * jitter;
                let [cores, speed] = [cores, speed].map(|value| value * share);
                let step_seconds = (remaining_seconds / speed).min(TICK_SECONDS);
                sleep(Duration::from_secs_f64(step_seconds)).await;
                remaining_seconds -= step_seconds * speed;
                used_time += Duration::from_secs_f64(step_seconds * cores);
                self.network.cpu_seconds.lock()[machine_index] += step_seconds * cores;
                (entry.cpu_time, *clock.lock()) = (Some(used_time), used_time);
            }
            drop(entry);
            Ok(((), used_time))
        };
        let cost = build_cost(topology, cpu_seconds * estimate_ratio);
        self.scheduler
            .schedule_task(ticket, kind, cost, execute)
            .await
    }
}

impl Query {
    pub fn build_ticket(&self) -> Ticket {
        Ticket::new(Identity([self.key; 32]), TableId(self.table), self.id)
    }
}

impl JobService for Node {
    type Query = (Query, Ticket);

    fn scheduler(&self) -> &Arc<Scheduler> {
        &self.scheduler
    }

    fn get_ticket(query: &Self::Query) -> &Ticket {
        &query.1
    }

    fn encode_request(query: &Self::Query) -> Bytes {
        codec::encode(&query.0).into()
    }

    async fn admit_forwarded_query(
        self: &Arc<Self>,
        _peer: Option<NodeId>,
        request: Bytes,
    ) -> Result<Arc<Self::Query>, RpcError> {
        if self
            .network
            .job_expiry
            .lock()
            .is_some_and(|time| time <= Instant::now())
        {
            return Err(RpcError::unavailable("the header has expired"));
        }
        let query: Query = codec::decode(&request).unwrap();
        Ok(Arc::new((query.clone(), query.build_ticket())))
    }
}

impl Job for ScanJob {
    const KIND: TaskKind = TaskKind::Piece;
    type Service = Node;
    type Id = ScanId;
    type Checked = ();

    fn query(&self) -> &Arc<(Query, Ticket)> {
        &self.query
    }

    fn get_id(&self) -> ScanId {
        self.id.clone()
    }

    fn describe(&self) -> Result<JobDescription, RpcError> {
        let key = Digest::hash_value("job", &(self.query.0.id, self.id.index));
        let mut holders = self.id.holders.clone();
        let first_index = usize::from(key.0[0]) % holders.len();
        holders.rotate_left(first_index);
        Ok(JobDescription {
            key,
            cost: build_cost(
                self.topology,
                self.id.cpu_seconds * self.query.0.estimate_ratio,
            ),
            holders,
            fallbacks: Vec::new(),
        })
    }

    async fn from_id(
        node: &Arc<Node>,
        query: Arc<(Query, Ticket)>,
        id: ScanId,
    ) -> Result<Arc<Self>, RpcError> {
        let topology = node.network.topology;
        Ok(Arc::new(Self {
            topology,
            query,
            id,
        }))
    }

    async fn run(self: Arc<Self>, node: &Arc<Node>) -> Result<Arc<()>, RpcError> {
        if let (machines, refusal_count) = &mut *node.network.lagging_machines.lock()
            && machines.contains(&node.id.cluster.0)
        {
            *refusal_count += 1;
            return Err(RpcError::not_found("the node has not copied the rows"));
        }
        let (key, rank) = (self.describe()?.key, node.scheduler.get_rank(&self.query.1));
        let (is_cached, worker) = (self.query.0.unit_seconds.is_some(), node.clone());
        let prove = async move {
            let (query, ticket) = &*self.query;
            (worker.run_task(
                ticket,
                Self::KIND,
                self.id.cpu_seconds,
                query.estimate_ratio,
            ))
            .await
        };
        match is_cached {
            true => {
                (node
                    .pieces
                    .get_or_compute(key, rank, prove.map_ok(|()| ((), 1))))
                .await
            }
            false => prove.await.map(Arc::new),
        }
    }

    async fn check(
        self: Arc<Self>,
        node: &Arc<Node>,
        worker: NodeId,
        _output: Arc<()>,
    ) -> Result<(), JobError> {
        let delay = *node.network.check_delay.lock();
        if !delay.is_zero() {
            sleep(delay).await;
        }
        if worker != node.id {
            let cpu_seconds = CHECK_SECONDS * self.topology.check_factor;
            (node.run_task(&self.query.1, TaskKind::Check, cpu_seconds, 1.0)).await?;
        }
        match node.network.get_fault(worker) {
            Some(Fault::Forging) => Err(JobError::Forged("the proof is invalid".into())),
            _ => Ok(()),
        }
    }
}
