//! The threads on which a client plans, verifies and evaluates. See `journal/client-cpu.md`.
//!
//! A thread for each job would fault in a heap for each job, just when a burst saturates the machine.

use std::{
    collections::{BTreeMap, HashMap},
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tallyhouse_sql::{CancellationGuard, SqlState};
use tokio::{
    sync::oneshot::{self, error::RecvError},
    time::{timeout, timeout_at},
};

use crate::ClientError;

/// The number of threads follows the backlog, so that a job waits for about this many others.
const JOBS_PER_THREAD: usize = 3;
/// A job that takes longer gets a thread beyond that number.
const TIME_SLICE: Duration = Duration::from_millis(100);
/// Beyond this, only jobs that are expected to be short start.
const MAX_THREADS_PER_CORE: usize = 4;
/// Cheaper jobs overtake a job for this many times its estimated duration.
const OVERTAKING_FACTOR: u32 = 8;

type Job = Box<dyn FnOnce() + Send>;

/// Runs the cheapest job first, on few of the runtime's blocking threads.
#[derive(Clone)]
pub(crate) struct WorkQueue(Arc<Mutex<QueueState>>);

#[derive(Default)]
struct QueueState {
    core_count: usize,
    time_slice: Duration,
    next_id: u64,
    /// By priority and ID, with the estimated duration.
    jobs: BTreeMap<(Instant, u64), (Duration, Job)>,
    /// For each thread, when its job stops counting as short.
    slice_ends: HashMap<u64, Instant>,
}

impl QueueState {
    fn allocate_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    /// Returns the key of the job that one more thread should run, if any.
    fn find_next_job(&self) -> Option<(Instant, u64)> {
        let now = Instant::now();
        let short_count = self.slice_ends.values().filter(|end| **end > now).count();
        let target_count = (self.jobs.len() + short_count).div_ceil(JOBS_PER_THREAD);
        if short_count >= target_count.min(self.core_count) {
            return None;
        }
        let is_full = self.slice_ends.len() >= MAX_THREADS_PER_CORE * self.core_count;
        let mut jobs = self.jobs.iter();
        jobs.find_map(|(key, (estimate, _))| {
            (!is_full || *estimate < self.time_slice).then_some(*key)
        })
    }

    /// Returns the next job of a thread, or `None` if the thread must end.
    fn take_job(&mut self, thread_id: u64) -> Option<Job> {
        self.slice_ends.remove(&thread_id);
        let (estimate, job) = self.jobs.remove(&self.find_next_job()?)?;
        let slice_end = Instant::now() + self.time_slice.saturating_sub(estimate);
        self.slice_ends.insert(thread_id, slice_end);
        Some(job)
    }
}

impl Default for WorkQueue {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self::new(core_count, TIME_SLICE)
    }
}

impl WorkQueue {
    fn new(core_count: usize, time_slice: Duration) -> Self {
        Self(Arc::new(Mutex::new(QueueState {
            core_count,
            time_slice,
            ..Default::default()
        })))
    }

    /// Runs `work`, which takes about `estimate`, unless the future is dropped before its turn. Fails
    /// if `work` panics.
    pub async fn run_job<T: Send + 'static>(
        &self,
        estimate: Duration,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, RecvError> {
        let (sender, mut receiver) = oneshot::channel();
        let job = move || {
            if !sender.is_closed() {
                _ = sender.send(work());
            }
        };
        let priority = Instant::now() + OVERTAKING_FACTOR * estimate;
        let key = (priority, self.0.lock().allocate_id());
        self.0.lock().jobs.insert(key, (estimate, Box::new(job)));
        loop {
            self.start_thread_if_needed();
            if let Ok(result) = timeout(TIME_SLICE / 2, &mut receiver).await {
                return result;
            }
        }
    }

    /// Runs `work`, whose SQL evaluation stops at `deadline`, or when the future is dropped.
    pub async fn run_evaluation<T: Send + 'static>(
        &self,
        deadline: tokio::time::Instant,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, ClientError> {
        let guard = CancellationGuard::default();
        let task = self.run_job(Duration::ZERO, guard.attach_work(work));
        match timeout_at(deadline, task).await {
            Ok(Ok(result)) => Ok(result),
            Ok(Err(_)) => Err(SqlState::Internal
                .with_message("the evaluation of the statement panicked")
                .into()),
            Err(_) => Err(ClientError::unavailable(
                "timed out while the client evaluated the statement",
            )
            .with_sqlstate(SqlState::Cancelled.to_code())),
        }
    }

    fn start_thread_if_needed(&self) {
        let mut state = self.0.lock();
        if state.find_next_job().is_none() {
            return;
        }
        let (thread_id, slice_end) = (state.allocate_id(), Instant::now() + state.time_slice);
        state.slice_ends.insert(thread_id, slice_end);
        drop(state);
        let state = self.0.clone();
        tokio::task::spawn_blocking(move || {
            for job in std::iter::from_fn(|| state.lock().take_job(thread_id)) {
                _ = catch_unwind(AssertUnwindSafe(job));
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::future::join_all;

    use super::*;

    const HOUR: Duration = Duration::from_secs(3_600);

    /// Occupies a thread of `queue` until the result is dropped.
    async fn block_thread(queue: &WorkQueue) -> mpsc::Sender<()> {
        let ((release, released), (start, started)) = (mpsc::channel(), oneshot::channel());
        let (queue, work) = (queue.clone(), move || (start.send(()), released.recv()));
        tokio::spawn(async move { queue.run_job(Duration::ZERO, work).await });
        started.await.unwrap();
        release
    }

    #[tokio::test]
    async fn waiting_jobs_run_cheapest_first_unless_dropped() {
        let (queue, order) = (WorkQueue::new(1, 9 * HOUR), Arc::new(Mutex::new(vec![])));
        let release = block_thread(&queue).await;
        let mut jobs = Vec::new();
        for hours in [3, 1, 2, 0] {
            let order = order.clone();
            let mut job = Box::pin(queue.run_job(hours * HOUR, move || order.lock().push(hours)));
            assert!(futures::poll!(&mut job).is_pending());
            jobs.push(job);
        }
        jobs.pop();
        drop(release);
        join_all(jobs).await;
        assert_eq!(*order.lock(), [1, 2, 3]);
    }

    #[tokio::test]
    async fn neither_long_jobs_nor_a_panic_block_short_jobs() {
        let queue = WorkQueue::new(1, Duration::from_millis(1));
        let mut releases = Vec::new();
        for _ in 0..=MAX_THREADS_PER_CORE {
            releases.push(block_thread(&queue).await);
        }
        let panicking_job = queue.run_job::<()>(Duration::ZERO, || panic!("an injected panic"));
        assert!(panicking_job.await.is_err());
        assert_eq!(queue.run_job(Duration::ZERO, || 7).await, Ok(7));
    }
}
