//! The queue in front of all proving on a node.
//!
//! Each [`JobClass`] has its own threads, memory and nice value, so the kernel preempts the jobs of
//! expensive queries for those of cheap ones, also between nodes that share a machine. Within a class,
//! jobs start in order of a virtual deadline that grows with their cost and their requester's backlog.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tallyhouse_primitives::Identity;
use tallyhouse_rpc::RpcError;
use tokio::sync::oneshot;

/// The largest estimated CPU time of a short job.
const SHORT_JOB_LIMIT: Duration = Duration::from_millis(120);
/// The largest of a job that runs on one thread.
const SERIAL_JOB_LIMIT: Duration = Duration::from_millis(400);
/// The largest estimated CPU time of a query whose pieces may be short jobs.
const SHORT_QUERY_LIMIT: Duration = Duration::from_secs(1);
/// The largest of a query whose pieces may be long jobs.
const LONG_QUERY_LIMIT: Duration = Duration::from_secs(4);
/// A job is refused if other requesters' work ahead of it would take longer than this on all threads.
/// Its own does not count, or a large scan would be refused on an idle network.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(4);
/// A job is dropped if it has not started after this time, since its requester has moved on.
pub const MAX_QUEUE_WAIT: Duration = Duration::from_secs(8);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum JobClass {
    Short,
    Medium,
    /// A parallel job.
    Long,
    /// A parallel job that belongs to an expensive query.
    Wide,
}

struct ClassLimits {
    thread_name: &'static str,
    /// Consensus and I/O run at 0. `None` is the kernel's idle policy.
    niceness: Option<i32>,
    /// The share of the scheduler's memory.
    memory_tenths: u64,
    /// Set if each job uses all of the node's threads. A second such job uses the cores that the
    /// sequential phases of the first leave idle.
    max_parallel_jobs: Option<usize>,
}

#[derive(Debug, Clone, Copy, Default)]
pub struct JobCost {
    pub cpu_time: Duration,
    pub memory_bytes: u64,
    /// The CPU time of all missing pieces of the job's query. It is 0 for the steps that follow them.
    pub query_cpu_time: Duration,
    /// How long the node has had the job's query. Its later steps do not queue behind newer queries.
    pub query_age: Duration,
}

#[derive(Clone)]
pub struct Scheduler(Arc<Shared>);

struct Shared {
    /// Deadlines count from this time.
    origin: Instant,
    thread_count: usize,
    memory_budget_bytes: u64,
    state: Mutex<State>,
    /// Indexed by [`JobClass`]. A running job has a pool to itself.
    idle_pools: [Mutex<Vec<ThreadPool>>; 4],
}

#[derive(Default)]
struct State {
    /// Indexed by [`JobClass`].
    classes: [ClassState; 4],
    next_sequence: u64,
}

#[derive(Default)]
struct ClassState {
    queue: BTreeMap<(Duration, u64), QueuedJob>,
    /// The CPU time of each requester's queued and running jobs.
    backlogs: HashMap<Identity, Duration>,
    running_count: usize,
    running_bytes: u64,
}

struct QueuedJob {
    requester: Identity,
    cost: JobCost,
    start_signal: oneshot::Sender<()>,
}

/// A job's entry in the scheduler, from queueing to completion or cancellation.
pub struct Ticket {
    shared: Arc<Shared>,
    requester: Identity,
    class: JobClass,
    cost: JobCost,
    queue_key: (Duration, u64),
}

impl JobCost {
    pub fn is_short(self) -> bool {
        self.cpu_time <= SHORT_JOB_LIMIT && self.query_cpu_time <= SHORT_QUERY_LIMIT
    }
}

impl JobClass {
    fn get_limits(self) -> ClassLimits {
        let (thread_name, niceness, memory_tenths, max_parallel_jobs) = match self {
            Self::Short => ("short-proof", Some(3), 1, None),
            Self::Medium => ("medium-proof", Some(6), 2, None),
            Self::Long => ("long-proof", Some(10), 2, Some(2)),
            Self::Wide => ("wide-proof", None, 5, Some(2)),
        };
        ClassLimits {
            thread_name,
            niceness,
            memory_tenths,
            max_parallel_jobs,
        }
    }
}

/// Under the idle policy a thread runs only on a core that nothing else needs. Unlike a nice value,
/// it also makes the kernel wake other threads on such cores, and not on each other's.
fn lower_thread_priority(niceness: Option<i32>) {
    #[cfg(target_os = "linux")]
    if niceness.is_none() {
        use thread_priority::{NormalThreadSchedulePolicy, ThreadPriority, ThreadSchedulePolicy};
        let policy = ThreadSchedulePolicy::Normal(NormalThreadSchedulePolicy::Idle);
        let thread = thread_priority::thread_native_id();
        _ = thread_priority::set_thread_priority_and_policy(thread, ThreadPriority::Min, policy);
    }
    _ = rustix::process::nice(niceness.unwrap_or(19));
}

impl Scheduler {
    pub fn new(thread_count: usize, memory_budget_bytes: u64) -> Self {
        Self(Arc::new(Shared {
            origin: Instant::now(),
            thread_count,
            memory_budget_bytes,
            state: Mutex::default(),
            idle_pools: Default::default(),
        }))
    }

    /// Returns the number of equal parts of a job that each fit the memory budget.
    pub fn count_memory_parts(&self, cost: JobCost) -> u64 {
        (cost.memory_bytes).div_ceil(self.0.get_memory_limit(JobClass::Wide).max(1))
    }

    /// Returns the longest time for which a short job has been waiting past its deadline. Unlike the
    /// estimates of queued work, it reflects the speed that the node actually has.
    pub fn measure_queue_delay(&self) -> Duration {
        let state = self.0.state.lock();
        let jobs = state.classes[JobClass::Short as usize].queue.iter();
        let due_times = jobs.map(|((deadline, _), job)| *deadline + job.cost.query_age);
        (due_times.min()).map_or(Duration::ZERO, |time| {
            self.0.origin.elapsed().saturating_sub(time)
        })
    }

    /// Returns the estimated CPU time of all queued and running jobs.
    pub fn measure_backlog(&self) -> Duration {
        let state = self.0.state.lock();
        state
            .classes
            .iter()
            .flat_map(|class| class.backlogs.values())
            .sum()
    }

    /// Queues `job`, and returns its result. Dropping the future cancels a job that has not started.
    pub async fn run_job<T: Send + 'static>(
        &self,
        requester: Identity,
        cost: JobCost,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, RpcError> {
        let ticket = self.wait_for_turn(requester, cost).await?;
        ticket.start_job(job).await
    }

    /// Queues a job, and returns when it may start. Dropping the future cancels it.
    pub async fn wait_for_turn(
        &self,
        requester: Identity,
        cost: JobCost,
    ) -> Result<Ticket, RpcError> {
        let (ticket, start_signal) = self.enqueue_job(requester, cost)?;
        let start = tokio::time::timeout(MAX_QUEUE_WAIT, start_signal).await;
        let describe_timeout =
            |_| RpcError::overloaded(format!("the job was queued for {MAX_QUEUE_WAIT:?}"));
        start
            .map_err(describe_timeout)?
            .map_err(RpcError::internal)?;
        Ok(ticket)
    }

    fn enqueue_job(
        &self,
        requester: Identity,
        cost: JobCost,
    ) -> Result<(Ticket, oneshot::Receiver<()>), RpcError> {
        let class = Shared::classify_job(cost);
        let cost = JobCost {
            memory_bytes: cost.memory_bytes.min(self.0.get_memory_limit(class)),
            ..cost
        };
        let mut state = self.0.state.lock();
        let sequence = state.next_sequence;
        state.next_sequence += 1;
        let ClassState {
            queue, backlogs, ..
        } = &mut state.classes[class as usize];
        let backlog = backlogs.get(&requester).copied().unwrap_or_default() + cost.cpu_time;
        let thread_count = self.0.thread_count as u32;
        let slack = backlog.max(cost.query_cpu_time) / thread_count;
        let deadline = (self.0.origin.elapsed() + slack).saturating_sub(cost.query_age);
        let queue_key = (deadline, sequence);
        let earlier_jobs = queue.range(..queue_key).map(|(_, job)| job);
        let other_jobs = earlier_jobs.filter(|job| job.requester != requester);
        let delay = other_jobs.map(|job| job.cost.cpu_time).sum::<Duration>() / thread_count;
        if delay > MAX_QUEUE_DELAY {
            return Err(RpcError::overloaded(format!(
                "the node has {} ms of proving queued, and accepts up to {} ms",
                delay.as_millis(),
                MAX_QUEUE_DELAY.as_millis()
            )));
        }
        let (start_signal, receiver) = oneshot::channel();
        queue.insert(
            queue_key,
            QueuedJob {
                requester,
                cost,
                start_signal,
            },
        );
        backlogs.insert(requester, backlog);
        self.0.start_jobs(&mut state, class);
        Ok((
            Ticket {
                shared: self.0.clone(),
                requester,
                class,
                cost,
                queue_key,
            },
            receiver,
        ))
    }
}

impl Shared {
    fn classify_job(cost: JobCost) -> JobClass {
        if cost.is_short() {
            JobClass::Short
        } else if cost.cpu_time > SHORT_JOB_LIMIT && cost.query_cpu_time > LONG_QUERY_LIMIT {
            JobClass::Wide
        } else if cost.cpu_time <= SERIAL_JOB_LIMIT {
            JobClass::Medium
        } else {
            JobClass::Long
        }
    }

    fn get_memory_limit(&self, class: JobClass) -> u64 {
        self.memory_budget_bytes / 10 * class.get_limits().memory_tenths
    }

    fn start_jobs(&self, state: &mut State, class: JobClass) {
        let max_running = (class.get_limits().max_parallel_jobs).unwrap_or(self.thread_count);
        let (memory_limit, class) = (
            self.get_memory_limit(class),
            &mut state.classes[class as usize],
        );
        while let Some(next) = class.queue.first_entry() {
            let running_bytes = class.running_bytes + next.get().cost.memory_bytes;
            let is_over_budget = class.running_count > 0 && running_bytes > memory_limit;
            if class.running_count >= max_running || is_over_budget {
                break;
            }
            (class.running_count, class.running_bytes) = (class.running_count + 1, running_bytes);
            // If the receiver is gone, its ticket is being dropped and releases these resources.
            let _ = next.remove().start_signal.send(());
        }
    }
}

impl Ticket {
    /// Runs `job` to completion, even if the future is dropped.
    pub async fn start_job<T: Send + 'static>(
        self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, RpcError> {
        let task = tokio::task::spawn_blocking(move || self.run_job(job));
        task.await.map_err(RpcError::internal)?
    }

    fn run_job<T: Send>(self, job: impl FnOnce() -> T + Send) -> Result<T, RpcError> {
        let (limits, idle_pools) = (
            self.class.get_limits(),
            &self.shared.idle_pools[self.class as usize],
        );
        let build_pool = || {
            ThreadPoolBuilder::new()
                .num_threads(
                    limits
                        .max_parallel_jobs
                        .map_or(1, |_| self.shared.thread_count),
                )
                .thread_name(move |_| limits.thread_name.into())
                .start_handler(move |_| lower_thread_priority(limits.niceness))
                .build()
        };
        let idle_pool = idle_pools.lock().pop();
        let pool = idle_pool
            .map_or_else(build_pool, Ok)
            .map_err(RpcError::internal)?;
        let result = pool.install(job);
        idle_pools.lock().push(pool);
        Ok(result)
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        let class = &mut state.classes[self.class as usize];
        if class.queue.remove(&self.queue_key).is_none() {
            class.running_count -= 1;
            class.running_bytes -= self.cost.memory_bytes;
        }
        if let Some(backlog) = class
            .backlogs
            .remove(&self.requester)
            .filter(|backlog| *backlog > self.cost.cpu_time)
        {
            class
                .backlogs
                .insert(self.requester, backlog - self.cost.cpu_time);
        }
        self.shared.start_jobs(&mut state, self.class);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn enqueue(
        scheduler: &Scheduler,
        requester: u8,
        seconds: f64,
        memory_bytes: u64,
    ) -> Result<(Ticket, oneshot::Receiver<()>), RpcError> {
        let cost = JobCost {
            cpu_time: Duration::from_secs_f64(seconds),
            memory_bytes,
            ..JobCost::default()
        };
        scheduler.enqueue_job(Identity([requester; 32]), cost)
    }

    #[test]
    fn memory_bounds_long_jobs_without_blocking_short_ones() {
        let scheduler = Scheduler::new(1, 400);
        let (first, mut first_start) = enqueue(&scheduler, 1, 1000.0, 200).unwrap();
        let (_backlogged, mut backlogged_start) = enqueue(&scheduler, 1, 1.0, 200).unwrap();
        let (_other, mut other_start) = enqueue(&scheduler, 2, 2.0, 200).unwrap();
        let (_short, mut short_start) = enqueue(&scheduler, 1, 0.01, 50).unwrap();
        assert!(first_start.try_recv().is_ok() && short_start.try_recv().is_ok());
        assert!(other_start.try_recv().is_err());
        drop(first);
        assert!(
            other_start.try_recv().is_ok(),
            "a requester without a backlog goes first"
        );
        assert!(backlogged_start.try_recv().is_err());
    }

    #[test]
    fn pieces_of_an_expensive_query_do_not_delay_a_cheaper_one() {
        let scheduler = Scheduler::new(1, 400);
        let cost = JobCost {
            cpu_time: Duration::from_secs(1),
            memory_bytes: 0,
            query_cpu_time: Duration::from_secs(20),
            query_age: Duration::ZERO,
        };
        let mut wide = [(); 3].map(|()| scheduler.enqueue_job(Identity([1; 32]), cost).unwrap());
        assert!(wide[2].1.try_recv().is_err());
        assert!(enqueue(&scheduler, 2, 1.0, 0).unwrap().1.try_recv().is_ok());
    }

    #[test]
    fn a_full_queue_refuses_other_requesters_until_jobs_are_cancelled() {
        let scheduler = Scheduler::new(1, 400);
        let jobs = Vec::from_iter((0..5).map(|_| enqueue(&scheduler, 1, 1.5, 0).unwrap()));
        let refusal = enqueue(&scheduler, 2, 9.0, 0).err().unwrap();
        assert_eq!(refusal.kind, tallyhouse_rpc::ErrorKind::Overloaded);
        drop(jobs);
        assert!(enqueue(&scheduler, 1, 3.0, 0).unwrap().1.try_recv().is_ok());
        assert!((scheduler.0.state.lock().classes.iter()).all(|class| class.backlogs.is_empty()));
    }
}
