//! The queue in front of all proving on a node.
//!
//! Short and medium jobs each get a thread of their own, so the kernel's scheduler runs them beside long ones.
//! Long jobs share Rayon's global pool, which has a lower priority. Within each class, jobs start in
//! order of a virtual deadline that grows with their cost and with their requester's backlog.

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
/// The largest of a medium job. Such a job, typically over an index, does not wait for a scan.
const MEDIUM_JOB_LIMIT: Duration = Duration::from_millis(500);
/// The nice values of short and medium jobs, which must not starve consensus and ingest.
const NICENESS: [i32; 2] = [3, 7];
/// A second long job uses the cores that the sequential phases of the first leave idle.
const MAX_RUNNING_LONG_JOBS: usize = 2;
/// A job is refused if the work ahead of it would take longer than this on all threads.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(4);
/// A job is dropped if it has not started after this time, since its requester has moved on.
const MAX_QUEUE_WAIT: Duration = Duration::from_secs(8);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum JobSize {
    Short,
    Medium,
    Long,
}

#[derive(Debug, Clone, Copy)]
pub struct JobCost {
    pub cpu_time: Duration,
    pub memory_bytes: u64,
}

#[derive(Clone)]
pub struct Scheduler(Arc<Shared>);

struct Shared {
    thread_count: usize,
    memory_budget_bytes: u64,
    state: Mutex<State>,
    /// For short jobs, and for medium jobs.
    idle_threads: [Mutex<Vec<ThreadPool>>; 2],
}

#[derive(Default)]
struct State {
    /// Indexed by [`JobSize`].
    classes: [JobClass; 3],
    /// The CPU time of each requester's queued and running jobs.
    backlogs: HashMap<Identity, Duration>,
    next_sequence: u64,
}

#[derive(Default)]
struct JobClass {
    queue: BTreeMap<(Instant, u64), (JobCost, oneshot::Sender<()>)>,
    running_count: usize,
    running_bytes: u64,
}

/// A job's entry in the scheduler, from queueing to completion or cancellation.
struct Ticket {
    shared: Arc<Shared>,
    requester: Identity,
    cost: JobCost,
    queue_key: (Instant, u64),
}

impl JobCost {
    pub fn is_short(self) -> bool {
        self.get_size() == JobSize::Short
    }

    fn get_size(self) -> JobSize {
        match self.cpu_time {
            time if time <= SHORT_JOB_LIMIT => JobSize::Short,
            time if time <= MEDIUM_JOB_LIMIT => JobSize::Medium,
            _ => JobSize::Long,
        }
    }
}

impl Scheduler {
    pub fn new(thread_count: usize, memory_budget_bytes: u64) -> Self {
        Self(Arc::new(Shared {
            thread_count,
            memory_budget_bytes,
            state: Mutex::default(),
            idle_threads: Default::default(),
        }))
    }

    /// Returns whether a job fits the memory budget. One that does not runs alone in its class.
    pub fn fits_memory(&self, cost: JobCost) -> bool {
        cost.memory_bytes <= self.0.get_memory_limit(JobSize::Long)
    }

    /// Queues `job`, and returns its result. Dropping the future cancels a job that has not started.
    pub async fn run_job<T: Send + 'static>(
        &self,
        requester: Identity,
        cost: JobCost,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, RpcError> {
        let memory_bytes = cost
            .memory_bytes
            .min(self.0.get_memory_limit(cost.get_size()));
        let cost = JobCost {
            memory_bytes,
            ..cost
        };
        let (ticket, start_signal) = self.enqueue_job(requester, cost)?;
        let start = tokio::time::timeout(MAX_QUEUE_WAIT, start_signal).await;
        let describe_timeout =
            |_| RpcError::overloaded(format!("the job was queued for {MAX_QUEUE_WAIT:?}"));
        start
            .map_err(describe_timeout)?
            .map_err(RpcError::internal)?;
        let task = tokio::task::spawn_blocking(move || ticket.run_job(job));
        task.await.map_err(RpcError::internal)?
    }

    fn enqueue_job(
        &self,
        requester: Identity,
        cost: JobCost,
    ) -> Result<(Ticket, oneshot::Receiver<()>), RpcError> {
        let mut state = self.0.state.lock();
        let backlog = state.backlogs.get(&requester).copied().unwrap_or_default() + cost.cpu_time;
        let thread_count = self.0.thread_count as u32;
        let queue_key = (Instant::now() + backlog / thread_count, state.next_sequence);
        let queue = &mut state.classes[cost.get_size() as usize].queue;
        let delay = queue
            .range(..queue_key)
            .map(|(_, (cost, _))| cost.cpu_time)
            .sum::<Duration>()
            / thread_count;
        if delay > MAX_QUEUE_DELAY {
            return Err(RpcError::overloaded(format!(
                "the node has {} ms of proving queued, and accepts up to {} ms",
                delay.as_millis(),
                MAX_QUEUE_DELAY.as_millis()
            )));
        }
        let (sender, receiver) = oneshot::channel();
        queue.insert(queue_key, (cost, sender));
        state.next_sequence += 1;
        state.backlogs.insert(requester, backlog);
        self.0.start_jobs(&mut state, cost.get_size());
        Ok((
            Ticket {
                shared: self.0.clone(),
                requester,
                cost,
                queue_key,
            },
            receiver,
        ))
    }
}

impl Shared {
    /// Each class has its own share of the memory, so that a long job cannot block short ones.
    fn get_memory_limit(&self, size: JobSize) -> u64 {
        self.memory_budget_bytes / 8 * if size == JobSize::Long { 6 } else { 1 }
    }

    fn start_jobs(&self, state: &mut State, size: JobSize) {
        let class = &mut state.classes[size as usize];
        let max_running = match size {
            JobSize::Short => self.thread_count,
            JobSize::Medium => self.thread_count.div_ceil(2),
            JobSize::Long => MAX_RUNNING_LONG_JOBS,
        };
        while let Some(next) = class.queue.first_entry() {
            let running_bytes = class.running_bytes + next.get().0.memory_bytes;
            let is_over_budget =
                class.running_count > 0 && running_bytes > self.get_memory_limit(size);
            if class.running_count >= max_running || is_over_budget {
                break;
            }
            (class.running_count, class.running_bytes) = (class.running_count + 1, running_bytes);
            // If the receiver is gone, its ticket is being dropped and releases these resources.
            let _ = next.remove().1.send(());
        }
    }
}

impl Ticket {
    fn run_job<T: Send>(self, job: impl FnOnce() -> T + Send) -> Result<T, RpcError> {
        if self.cost.get_size() == JobSize::Long {
            return Ok(rayon::scope(|_| job()));
        }
        // A pool of one thread keeps the job's parallel loops off the global pool.
        let index = self.cost.get_size() as usize;
        let idle_thread = self.shared.idle_threads[index].lock().pop();
        let build_thread = || {
            ThreadPoolBuilder::new()
                .num_threads(1)
                .thread_name(move |_| ["short-proof", "medium-proof"][index].into())
                .start_handler(move |_| _ = rustix::process::nice(NICENESS[index]))
                .build()
        };
        let thread = idle_thread
            .map_or_else(build_thread, Ok)
            .map_err(RpcError::internal)?;
        let result = thread.install(job);
        self.shared.idle_threads[index].lock().push(thread);
        Ok(result)
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        let class = &mut state.classes[self.cost.get_size() as usize];
        if class.queue.remove(&self.queue_key).is_none() {
            class.running_count -= 1;
            class.running_bytes -= self.cost.memory_bytes;
        }
        if let Some(backlog) = state
            .backlogs
            .remove(&self.requester)
            .filter(|backlog| *backlog > self.cost.cpu_time)
        {
            state
                .backlogs
                .insert(self.requester, backlog - self.cost.cpu_time);
        }
        self.shared.start_jobs(&mut state, self.cost.get_size());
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
    fn a_full_queue_refuses_until_jobs_are_cancelled() {
        let scheduler = Scheduler::new(1, 400);
        let jobs = Vec::from_iter((0..4).map(|_| enqueue(&scheduler, 1, 3.0, 0).unwrap()));
        let refusal = enqueue(&scheduler, 1, 3.0, 0).err().unwrap();
        assert_eq!(refusal.kind, tallyhouse_rpc::ErrorKind::Overloaded);
        drop(jobs);
        assert!(enqueue(&scheduler, 1, 3.0, 0).unwrap().1.try_recv().is_ok());
        assert!(scheduler.0.state.lock().backlogs.is_empty());
    }
}
