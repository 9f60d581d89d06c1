//! Where and when the work of queries runs. See `journal/scheduler.md`.
//!
//! A **task** is CPU work on this node. The `queue` ranks tasks by their query's remaining cost, its
//! `weight` and `fairness`, among those of the whole `machine`, and the `executor` runs and preempts them.
//!
//! A **job** is work that any of several
//! holders can do. A coordinator makes the `admission` decision once for all jobs of a query, from
//! their `placement` on the holders' reported `load`, and then obtains each through `jobs`.

mod admission;
mod background;
mod cost_model;
mod executor;
mod fairness;
mod intake;
mod jobs;
mod load;
mod machine;
pub(crate) mod messages;
mod metrics;
mod missing_copies;
mod peer_loads;
mod placement;
mod probes;
mod queue;
#[cfg(test)]
mod simulation;
mod speed;
mod stalls;
mod stragglers;
mod teams;
mod ticket;
mod timeline;
mod watched;
mod weight;

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::{Failover, Pool, Router, RpcError};
use tallyhouse_runtime::{Consumer, MemoryError, MemoryPool, Reclaimable, Reservation};
use tokio::{
    sync::{oneshot, watch},
    time::Instant,
};

use self::{
    cost_model::{CostModel, WorkClass},
    executor::{Executor, Gate, PoolKind},
    intake::Intake,
    load::{LoadReport, PlacementHints},
    messages::{GetJobProgress, JobProgress},
    metrics::Metrics,
    missing_copies::MissingCopies,
    peer_loads::PeerLoads,
    queue::{RunQueue, TaskSpec, get_max_task_bytes},
    stalls::StallTimeouts,
    teams::FailedTeams,
    weight::WaiterCounts,
};
pub use self::{executor::TaskCancelled, machine::Machine, teams::JointProving, ticket::Ticket};
pub(crate) use self::{
    jobs::{
        JOB_TIMEOUT, Job, JobDescription, JobError, JobService, compute_hedge_delay, join_jobs,
        register_job,
    },
    speed::find_median,
    teams::{JobGroup, TeamChoice},
};

/// The tasks of a query with more CPU time run at a lower priority of the kernel.
const MIN_SCAN_SECONDS: f64 = 1.0;
/// Above this share of the budget, freed memory has been released, so the estimates are too low.
const MAX_RESIDENT_PERCENT: u64 = 78;
/// Each job costs about 30 ms to open, check and merge, which is a tenth of this.
const MIN_JOB_LIMIT: Duration = Duration::from_millis(300);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TaskKind {
    /// Compiling a plan, and choosing pieces and views.
    Plan,
    Piece,
    Merge,
    Final,
    /// Verifying another node's result.
    Check,
    Texts,
    /// The first pass of a percentile.
    Summary,
}

/// An estimate, before its correction by measured times.
#[derive(Debug, Clone, Copy, Default)]
pub struct JobCost {
    pub cpu_time: Duration,
    /// An upper bound.
    pub memory_bytes: u64,
}

pub struct Scheduler {
    node: NodeId,
    thread_count: usize,
    memory: MemoryPool,
    pool: Pool,
    pub failover: Failover,
    queue: Mutex<RunQueue>,
    executor: Arc<Executor>,
    costs: CostModel,
    intake: Intake,
    /// When admission last refused a query that was no hedge.
    last_refusal: watch::Sender<Option<Instant>>,
    max_faulty_clusters: usize,
    stall_timeouts: StallTimeouts,
    peer_loads: Mutex<PeerLoads>,
    /// When each node last began to miss the probes of its load.
    missed_probes: Mutex<HashMap<NodeId, Instant>>,
    missing_copies: MissingCopies,
    failed_teams: FailedTeams,
    waiter_counts: WaiterCounts,
    metrics: Metrics,
}

/// A task's entry in the queue, from its arrival until its threads have stopped.
struct TaskEntry {
    scheduler: Arc<Scheduler>,
    gate: Arc<Gate>,
    kind: TaskKind,
    reservation: Option<Reservation>,
    cpu_time: Option<Duration>,
}

/// Cancels a task when its caller leaves.
struct CancellationGuard(Arc<Gate>);

impl JobCost {
    /// The estimate for a step that has none of its own.
    pub const SHORT: Self = Self {
        cpu_time: Duration::from_millis(2),
        memory_bytes: 1 << 20,
    };
}

fn require_node(peer: Option<NodeId>) -> Result<NodeId, RpcError> {
    peer.ok_or_else(|| RpcError::denied("the call requires a node key"))
}

impl Scheduler {
    pub fn new(
        node: NodeId,
        thread_count: usize,
        max_faulty_clusters: usize,
        memory: MemoryPool,
        pool: Pool,
        registry: &mut Registry,
    ) -> Arc<Self> {
        let proving_bytes = memory.get_limit(Consumer::Proving);
        let scheduler = Arc::new(Self {
            node,
            thread_count,
            memory,
            failover: Failover::new(max_faulty_clusters).with_probes(pool.clone()),
            pool,
            queue: Mutex::new(RunQueue::new(thread_count, proving_bytes, Instant::now())),
            executor: Executor::new(thread_count),
            costs: CostModel::new(),
            intake: Intake::new(thread_count),
            last_refusal: watch::Sender::default(),
            max_faulty_clusters,
            stall_timeouts: StallTimeouts::new(),
            peer_loads: PeerLoads::new(thread_count).into(),
            missed_probes: Mutex::default(),
            missing_copies: MissingCopies::new(),
            failed_teams: FailedTeams::default(),
            waiter_counts: WaiterCounts::new(),
            metrics: Metrics::register(registry),
        });
        scheduler.add_reclaimers();
        scheduler
    }

    fn add_reclaimers(self: &Arc<Self>) {
        let (executor, scheduler) = (self.executor.clone(), Arc::downgrade(self));
        (self.memory).add_reclaimer(Reclaimable::FreeBuffers, move || executor.stop_idle_pools());
        self.memory.add_reclaimer(Reclaimable::Tasks, move || {
            if let Some(scheduler) = scheduler.upgrade() {
                scheduler.queue.lock().cancel_largest_task();
            }
        });
    }

    /// Serves the calls of other schedulers that need no job's data.
    pub fn register_methods(self: &Arc<Self>, router: &Router) {
        router.register_method(self, async |scheduler: Arc<Self>, peer, call| {
            Ok(scheduler.receive_demand(require_node(peer)?, call))
        });
        router.register_method(self, async |scheduler: Arc<Self>, peer, update| {
            (scheduler.waiter_counts).apply_update(require_node(peer)?, update);
            Ok(())
        });
        router.register_method(
            self,
            async |scheduler: Arc<Self>, _, GetJobProgress(key)| {
                let task = scheduler.queue.lock().find_job_task(key);
                Ok(JobProgress {
                    cpu_ms: task.map(|task| task.read_cpu_time().as_millis() as u32),
                    load: scheduler.report_load(),
                })
            },
        );
    }

    /// Returns the most memory of a job, and the CPU time of the jobs with which a query of
    /// `query_cpu_time` would use all `holder_count` nodes that hold its rows.
    /// Other nodes are assumed to have this node's memory.
    pub fn get_job_limit(&self, query_cpu_time: Duration, holder_count: usize) -> JobCost {
        let max_job_count = self.count_parallel_jobs(holder_count) as u32;
        JobCost {
            cpu_time: MIN_JOB_LIMIT.max(query_cpu_time / max_job_count),
            memory_bytes: get_max_task_bytes(self.memory.get_limit(Consumer::Proving)),
        }
    }

    /// Counts the jobs of one query that `holder_count` nodes are expected to run at once, on one thread each.
    pub fn count_parallel_jobs(&self, holder_count: usize) -> usize {
        (3 * holder_count.max(1) * self.thread_count).div_ceil(4)
    }

    fn check_memory(&self, cost: JobCost) -> Result<(), RpcError> {
        let limit_bytes = get_max_task_bytes(self.memory.get_limit(Consumer::Proving));
        if cost.memory_bytes <= limit_bytes {
            return Ok(());
        }
        let error = MemoryError::ExceedsLimit {
            consumer: Consumer::Proving,
            byte_count: cost.memory_bytes,
            limit_bytes,
        };
        Err(RpcError::memory_limit(format!(
            "the query has too many groups or columns. {error}"
        )))
    }

    /// Returns the node that stands for this one and its siblings.
    fn get_own_machine(&self) -> NodeId {
        let queue = self.queue.lock();
        let indexes = (queue.siblings.list_indexes()).filter(|_| queue.has_contended_cores());
        let index = indexes.fold(self.node.index, u16::min);
        NodeId { index, ..self.node }
    }

    /// Returns the load of this node's machine, as other nodes receive it.
    fn report_load(&self) -> LoadReport {
        let report = self.queue.lock().report_load(Instant::now());
        let first_index = self.get_own_machine().index;
        let hints = PlacementHints {
            first_sibling_index: (first_index != self.node.index).then_some(first_index),
            ..report.hints
        };
        LoadReport { hints, ..report }
    }

    /// Runs `work` on a Rayon pool, when the rank of its query allows. Dropping the future cancels it,
    /// at the prover's next checkpoint if it has started. `work` must hold no shared lock while it
    /// proves.
    pub async fn run_task<T: Send + 'static>(
        self: &Arc<Self>,
        ticket: &Ticket,
        kind: TaskKind,
        cost: JobCost,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, RpcError> {
        let execute = |mut entry: TaskEntry, pool_kind| async move {
            let pool = self.executor.take_pool(pool_kind)?;
            let (sender, receiver) = oneshot::channel();
            let guard = CancellationGuard(entry.gate.clone());
            let finish = move |result: Option<T>, cpu_time| {
                entry.cpu_time = Some(cpu_time);
                drop(entry);
                _ = sender.send(result.map(|value| (value, cpu_time)));
            };
            (self.executor).spawn_task(&pool, guard.0.clone(), work, finish);
            let result = receiver.await.ok().flatten();
            result.ok_or_else(|| match guard.0.is_cancelled() {
                true => RpcError::overloaded(format!(
                    "the node stopped a {kind:?} task to stay within its memory_budget_mib"
                )),
                false => RpcError::internal(format!("a {kind:?} task panicked")),
            })
        };
        self.schedule_task(ticket, kind, cost, execute).await
    }

    /// Gives the cores of the calling task to others until `wait` returns.
    pub fn wait_without_cores<T>(&self, wait: impl FnOnce() -> T) -> T {
        let gate = Gate::get_current();
        self.queue.lock().set_blocked(&gate, true, Instant::now());
        let value = wait();
        self.queue.lock().set_blocked(&gate, false, Instant::now());
        value
    }

    /// Queues a task, and calls `execute` at its start. That returns its result and its CPU time.
    async fn schedule_task<T, F: Future<Output = Result<(T, Duration), RpcError>>>(
        self: &Arc<Self>,
        ticket: &Ticket,
        kind: TaskKind,
        cost: JobCost,
        execute: impl FnOnce(TaskEntry, PoolKind) -> F,
    ) -> Result<T, RpcError> {
        self.check_memory(cost)?;
        let (shape, weight, query_seconds) = {
            let state = ticket.state.lock();
            (
                state.shape,
                state.weight.clone(),
                state.get_ranked_seconds(kind),
            )
        };
        let class = WorkClass {
            kind,
            is_job: false,
            shape,
        };
        let cpu_seconds = self.costs.predict_seconds(class, cost.cpu_time);
        let spec = TaskSpec {
            group: (ticket.id, kind),
            job_key: jobs::find_job_key(kind),
            accounts: ticket.accounts,
            arrival: ticket.arrival,
            weight,
            query_seconds,
            cpu_seconds,
            memory_bytes: cost.memory_bytes,
        };
        let is_memory_scarce = self.memory.exceeds_resident_share(MAX_RESIDENT_PERCENT);
        self.queue.lock().is_memory_scarce = is_memory_scarce;
        let start = Instant::now();
        let mut entry = TaskEntry {
            scheduler: self.clone(),
            gate: self.queue.lock().add_task(spec, start),
            kind,
            reservation: None,
            cpu_time: None,
        };
        let size = tokio::select! {
            biased;
            size = entry.gate.wait_for_start() => size,
            error = self.wait_for_late_refusal(ticket), if kind == TaskKind::Final => return Err(error),
        };
        let pool_kind = PoolKind {
            size,
            is_scan: query_seconds.max(cpu_seconds) > MIN_SCAN_SECONDS,
        };
        let queue_time = start.elapsed();
        entry.reservation = Some((self.memory).try_reserve(Consumer::Proving, cost.memory_bytes)?);
        let (value, cpu_time) = execute(entry, pool_kind).await?;
        self.costs.record_time(class, cost.cpu_time, cpu_time);
        self.metrics.record_task(kind, queue_time);
        ticket.state.lock().used_time += cpu_time;
        ticket.state.lock().timeline.queue_time += queue_time;
        if let Some(estimate) =
            (ticket.state.lock().final_estimate).take_if(|_| kind == TaskKind::Final)
        {
            (self.costs).record_time(
                WorkClass::for_admitted_final_step(shape),
                estimate,
                cpu_time,
            );
        }
        jobs::record_task_time(kind, cpu_time);
        tracing::debug!(
            statement = ticket.log_id,
            ?kind,
            estimate_ms = cost.cpu_time.as_millis(),
            predicted_ms = (cpu_seconds * 1e3) as u64,
            cpu_us = cpu_time.as_micros(),
            queue_ms = queue_time.as_millis(),
            total_ms = start.elapsed().as_millis(),
            memory_mib = cost.memory_bytes >> 20,
            threads = pool_kind.size,
            "ran a task"
        );
        Ok(value)
    }
}

impl Drop for TaskEntry {
    fn drop(&mut self) {
        // The queue gives this memory to the next task.
        self.reservation = None;
        let scheduler = &self.scheduler;
        (scheduler.metrics).record_cpu_time(self.kind, self.cpu_time.unwrap_or_default());
        (scheduler.queue.lock()).remove_task(&self.gate, self.cpu_time, Instant::now());
    }
}

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        self.0.cancel_task();
    }
}
