//! Ten simulated machines. The scheduler, the failover and the calls are the real ones; only time, the
//! wire and the provers are simulated.

use std::{collections::HashMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::{BoxFuture, pending, try_join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyhouse_ledger::TableId;
use tallyhouse_primitives::{ClusterId, Digest, Identity, NodeId, codec};
use tallyhouse_rpc::{
    Failover, Pool, Router, Rpc, RpcError, Transport,
    messages::{chain::GetStatus, query::CLIENT_HEDGE_DELAY},
};
use tallyhouse_runtime::MemoryPool;
use tokio::time::{Instant, sleep};

use crate::scheduler::{
    messages::{GetWorkerLoad, JobId},
    *,
};

pub const MACHINE_COUNT: u16 = 10;
const THREAD_COUNT: usize = 4;
/// Ingest and consensus take the rest of each core.
const SPEED: f64 = 0.85;
pub const CORE_COUNT: f64 = MACHINE_COUNT as f64 * THREAD_COUNT as f64 * SPEED;
const HOLDER_COUNT: u16 = 4;
const PLAN_SECONDS: f64 = 0.004;
const CHECK_SECONDS: f64 = 0.01;
const FINAL_SECONDS: f64 = 0.04;
const JOB_OVERHEAD_SECONDS: f64 = 0.02;
const TICK_SECONDS: f64 = 0.02;

#[derive(Clone, Serialize, Deserialize)]
pub struct Query {
    pub id: u32,
    pub key: u8,
    pub table: u64,
    /// The runs of segments that it reads, each on four nodes.
    pub runs: std::ops::Range<u16>,
    /// The CPU time of reading all of them.
    pub scan_seconds: f64,
    /// Its estimates over its real costs.
    pub estimate_ratio: f64,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Fault {
    Partitioned,
    /// It answers probes, reports no load, and never finishes a task.
    Stalled,
}

pub struct Network {
    routers: Vec<Router>,
    round_trip: Duration,
    pub faults: Mutex<HashMap<u16, Fault>>,
    /// How long each check waits for its start.
    pub check_delay: Mutex<Duration>,
    /// The share of a final step's cost that its estimate at admission omits.
    pub omitted_final_share: Mutex<f64>,
    /// Workers refuse jobs from this time on, as after the expiry of a header.
    pub job_expiry: Mutex<Option<Instant>>,
    /// By node.
    pub cpu_seconds: Mutex<[f64; MACHINE_COUNT as usize]>,
}

pub struct Client {
    pool: Pool,
    failover: Failover,
}

struct Node {
    index: u16,
    network: Arc<Network>,
    scheduler: Arc<Scheduler>,
}

struct ScanJob {
    query: Arc<(Query, Ticket)>,
    id: ScanId,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct ScanId {
    run: u16,
    part: u32,
    cpu_seconds: f64,
}

/// A query, and how long its client has waited.
#[derive(Serialize, Deserialize)]
struct Answer(Query, Duration);

impl Rpc for Answer {
    const METHOD: &'static str = "/simulation/Answer";
    const MAX_CONCURRENT_REQUESTS: usize = 2_048;
    type Response = ();
}

impl JobId for ScanId {
    const METHOD: &'static str = "/simulation/Scan";
    type Output = ();
}

fn get_node(index: u16) -> NodeId {
    NodeId {
        cluster: ClusterId(index % MACHINE_COUNT),
        index: 0,
    }
}

fn build_cost(cpu_seconds: f64) -> JobCost {
    JobCost {
        cpu_time: Duration::from_secs_f64(cpu_seconds),
        memory_bytes: (cpu_seconds * 5e8) as u64,
    }
}

impl Transport for Network {
    fn send_request(
        &self,
        node: NodeId,
        method: &'static str,
        body: Bytes,
        _max_response_bytes: usize,
    ) -> BoxFuture<'_, Result<Bytes, RpcError>> {
        Box::pin(async move {
            self.cross_wire(node).await;
            let router = &self.routers[usize::from(node.cluster.0)];
            let response = router.dispatch_request(Some(node), method, body).await;
            self.cross_wire(node).await;
            response
        })
    }
}

impl Network {
    pub fn start(round_trip: Duration) -> Arc<Self> {
        let network = Arc::new(Self {
            routers: Vec::from_iter(
                (0..MACHINE_COUNT).map(|_| Router::new(MemoryPool::new(8 << 30))),
            ),
            round_trip,
            faults: Mutex::default(),
            check_delay: Mutex::default(),
            omitted_final_share: Mutex::default(),
            job_expiry: Mutex::default(),
            cpu_seconds: Mutex::default(),
        });
        for (index, router) in (0..).zip(&network.routers) {
            let (memory, pool) = (
                router.memory().clone(),
                Pool::from_transport(network.clone()),
            );
            let registry = &mut Default::default();
            let node = Arc::new(Node {
                index,
                network: network.clone(),
                scheduler: Scheduler::new(get_node(index), THREAD_COUNT, 1, memory, pool, registry),
            });
            register_job::<ScanJob>(router, &node);
            router.register_method(&node, |node, _, call| node.answer_query(call));
            router.register(async |_, GetStatus| Err(RpcError::internal("a sign of life")));
            router.register_method(&node, async |node: Arc<Node>, _, _: GetWorkerLoad| {
                Ok(node.scheduler.describe_load(Vec::new()))
            });
        }
        network
    }

    async fn cross_wire(&self, node: NodeId) {
        sleep(self.round_trip / 2).await;
        if self.faults.lock().get(&node.cluster.0) == Some(&Fault::Partitioned) {
            pending().await
        }
    }
}

impl Client {
    pub fn new(network: &Arc<Network>) -> Self {
        let pool = Pool::from_transport(network.clone());
        Self {
            failover: Failover::new(1).with_probes(pool.clone()),
            pool,
        }
    }

    pub async fn send_to_coordinator(&self, index: u16, query: &Query) -> Result<(), RpcError> {
        let call = Answer(query.clone(), Duration::ZERO);
        self.pool
            .call(get_node(index), &call, Duration::from_secs(1_800))
            .await
    }

    pub async fn send_query(&self, query: &Query) -> Result<(), Vec<RpcError>> {
        let mut nodes = Vec::from_iter((0..MACHINE_COUNT).map(get_node));
        nodes.sort_by_cached_key(|node| Digest::hash_value("order", &(query.id, node)));
        let start = Instant::now();
        let attempt = |node| async move {
            let waited = Some(start.elapsed()).filter(|x| *x >= CLIENT_HEDGE_DELAY);
            let call = Answer(query.clone(), waited.unwrap_or_default());
            self.pool.call(node, &call, Duration::from_secs(60)).await
        };
        self.failover
            .call_hedged(nodes, CLIENT_HEDGE_DELAY, attempt)
            .await
    }
}

impl Node {
    async fn answer_query(self: Arc<Self>, Answer(query, waited): Answer) -> Result<(), RpcError> {
        let ticket = query.build_ticket().with_client_wait(waited);
        let admitted = Arc::new((query, ticket));
        let (query, ticket) = &*admitted;
        let _slot = self.scheduler.acquire_slot(ticket)?;
        self.run_task(ticket, TaskKind::Plan, PLAN_SECONDS, 1.0)
            .await?;
        let estimate = Duration::from_secs_f64(query.scan_seconds * query.estimate_ratio);
        let run_count = query.runs.len();
        let holder_count = (run_count * usize::from(HOLDER_COUNT)).min(MACHINE_COUNT.into());
        let limit = self
            .scheduler
            .get_job_limit(estimate, holder_count)
            .cpu_time;
        let mut jobs = Vec::new();
        for run in query.runs.clone() {
            let part_count = (estimate.div_duration_f64(limit) / run_count as f64).ceil();
            let cpu_seconds =
                JOB_OVERHEAD_SECONDS + query.scan_seconds / run_count as f64 / part_count;
            jobs.extend((0..part_count as u32).map(|part| ScanJob {
                query: admitted.clone(),
                id: ScanId {
                    run,
                    part,
                    cpu_seconds,
                },
            }));
        }
        let descriptions: Vec<_> = jobs.iter().map(Job::describe).collect::<Result<_, _>>()?;
        let final_step =
            build_cost(FINAL_SECONDS * (1.0 - *self.network.omitted_final_share.lock()));
        (self.scheduler.admit_jobs(ticket, &descriptions, final_step)).await?;
        try_join_all(jobs.into_iter().map(|job| self.obtain_job(Arc::new(job)))).await?;
        self.run_task(ticket, TaskKind::Final, FINAL_SECONDS, 1.0)
            .await
    }

    async fn run_task(
        &self,
        ticket: &Ticket,
        kind: TaskKind,
        cpu_seconds: f64,
        estimate_ratio: f64,
    ) -> Result<(), RpcError> {
        if self.network.faults.lock().contains_key(&self.index) {
            return pending().await;
        }
        let execute = |mut entry: TaskEntry, _| async move {
            let (mut remaining_seconds, mut used_time) = (cpu_seconds, Duration::ZERO);
            while remaining_seconds > 1e-9 {
                // As measured: four threads use 1.8 cores, and are 1.6 times as fast as one.
                let thread_count = entry.gate.get_thread_count() as f64;
                let [cores, speed] = [0.42, 0.34].map(|power| thread_count.powf(power) * SPEED);
                let step_seconds = (remaining_seconds / speed).min(TICK_SECONDS);
                sleep(Duration::from_secs_f64(step_seconds)).await;
                remaining_seconds -= step_seconds * speed;
                used_time += Duration::from_secs_f64(step_seconds * cores);
                self.network.cpu_seconds.lock()[usize::from(self.index)] += step_seconds * cores;
                entry.cpu_time = Some(used_time);
            }
            drop(entry);
            Ok(((), used_time))
        };
        let cost = build_cost(cpu_seconds * estimate_ratio);
        self.scheduler
            .schedule_task(ticket, kind, cost, execute)
            .await
    }
}

impl Query {
    fn build_ticket(&self) -> Ticket {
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
        self.id
    }

    fn describe(&self) -> Result<JobDescription, RpcError> {
        let key = Digest::hash_value("job", &(self.query.0.id, self.id.run, self.id.part));
        let indexes = (0..HOLDER_COUNT).map(|offset| HOLDER_COUNT * self.id.run + offset);
        let mut holders = Vec::from_iter(indexes.map(get_node));
        holders.rotate_left(usize::from(key.0[0]) % usize::from(HOLDER_COUNT));
        Ok(JobDescription {
            key,
            cost: build_cost(self.id.cpu_seconds * self.query.0.estimate_ratio),
            holders,
            fallbacks: Vec::new(),
        })
    }

    async fn from_id(
        _node: &Arc<Node>,
        query: Arc<(Query, Ticket)>,
        id: ScanId,
    ) -> Result<Arc<Self>, RpcError> {
        Ok(Arc::new(Self { query, id }))
    }

    async fn run(self: Arc<Self>, node: &Arc<Node>) -> Result<Arc<()>, RpcError> {
        let (query, ticket) = &*self.query;
        let task = node.run_task(
            ticket,
            Self::KIND,
            self.id.cpu_seconds,
            query.estimate_ratio,
        );
        task.await.map(Arc::new)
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
        if worker != get_node(node.index) {
            node.run_task(&self.query.1, TaskKind::Check, CHECK_SECONDS, 1.0)
                .await?;
        }
        Ok(())
    }
}
