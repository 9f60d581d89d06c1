//! The threads on which a client plans, verifies and evaluates. See `journal/client-cpu.md`.
//!
//! Each thread faults in a heap of several megabytes, which can take longer than ten answers. So there
//! are few threads, and a job goes to the one that ran last. The runtime's pool rotates its threads.
//! The clients of a process share their idle threads, since a proxy or a benchmark can have thousands.

use std::{
    collections::{BTreeMap, HashMap},
    panic::{AssertUnwindSafe, catch_unwind},
    process,
    sync::{Arc, LazyLock, Weak, mpsc},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tallyhouse_client_types::ClientError;
use tallyhouse_sql::{CancellationGuard, SqlState};
use tokio::{
    runtime::{Handle, RuntimeFlavor},
    sync::oneshot::{self, error::RecvError},
    time::{timeout, timeout_at},
};

use crate::admission::Admission;

/// The number of threads follows the backlog, so that a job waits for about this many others.
const JOBS_PER_THREAD: usize = 6;
/// A job that takes longer gets a thread beyond that number.
const TIME_SLICE: Duration = Duration::from_millis(100);
/// Beyond this, only jobs that are expected to be short start.
const MAX_THREADS_PER_CORE: usize = 4;
/// Cheaper jobs overtake a job for this many times its estimated duration.
const OVERTAKING_FACTOR: u32 = 8;
/// Fewer jobs are no backlog, nor are two for each core, because long jobs do not delay others.
const MIN_BACKLOG_JOBS: usize = 12;
/// The mean interval between completions follows about this many of them.
const INTERVAL_SAMPLE_COUNT: u32 = 32;
const THREAD_IDLE_TIMEOUT: Duration = Duration::from_secs(600);

type Job = Box<dyn FnOnce() + Send>;
/// The queue that a thread serves, and the thread's ID in it.
type Assignment = (Weak<Mutex<QueueState>>, u64);
/// A stack of the channels that activate idle threads.
type IdleThreads = Arc<Mutex<Vec<mpsc::SyncSender<Assignment>>>>;

/// Runs the cheapest job first, on few threads.
#[derive(Clone)]
pub(crate) struct WorkQueue(Arc<Mutex<QueueState>>);

#[derive(Default)]
struct QueueState {
    core_count: usize,
    time_slice: Duration,
    /// Whether the queue ends too soon to reuse threads of its own.
    is_temporary: bool,
    next_id: u64,
    /// By priority and ID, with the estimated duration.
    jobs: BTreeMap<(Instant, u64), (Duration, Job)>,
    /// For each active thread, when its job stops counting as short.
    slice_ends: HashMap<u64, Instant>,
    idle_threads: IdleThreads,
    /// The last completion of a job, or the end of an idle period.
    last_progress: Option<Instant>,
    /// The mean time from one such event to the next completion.
    completion_interval: Duration,
    admission: Admission,
}

impl QueueState {
    fn allocate_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    /// Returns the time that the waiting and running jobs take at the recent rate.
    fn estimate_backlog(&self) -> Duration {
        match self.jobs.len() + self.slice_ends.len() {
            count if count < MIN_BACKLOG_JOBS.max(2 * self.core_count) => Duration::ZERO,
            count => self.completion_interval.saturating_mul(count as u32),
        }
    }

    fn record_completion(&mut self, now: Instant) {
        let interval = TIME_SLICE.min(now - self.last_progress.replace(now).unwrap_or(now));
        let total = self.completion_interval * (INTERVAL_SAMPLE_COUNT - 1) + interval;
        self.completion_interval = total / INTERVAL_SAMPLE_COUNT;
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

    /// Returns the next job of a thread, or `None` if the thread becomes idle.
    fn take_job(&mut self, thread_id: u64) -> Option<Job> {
        self.slice_ends.remove(&thread_id);
        let (estimate, job) = self.jobs.remove(&self.find_next_job()?)?;
        // On a saturated machine every job is slow, and more threads would not help.
        let time_slice = self.time_slice.max(self.estimate_backlog());
        let slice_end = Instant::now() + time_slice.saturating_sub(estimate);
        self.slice_ends.insert(thread_id, slice_end);
        Some(job)
    }
}

impl Default for WorkQueue {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        static SHARED: LazyLock<(u32, IdleThreads)> =
            LazyLock::new(|| (process::id(), IdleThreads::default()));
        let queue = Self::new(core_count, TIME_SLICE);
        // A forked process has none of its parent's threads.
        if SHARED.0 == process::id() {
            queue.0.lock().idle_threads = SHARED.1.clone();
        }
        queue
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

    /// Returns a queue for a single job, which runs on one of the runtime's blocking threads.
    pub fn for_one_job() -> Self {
        let queue = Self::new(1, TIME_SLICE);
        queue.0.lock().is_temporary = true;
        queue
    }

    /// Fails if the queue is too long for another attempt of a statement.
    pub fn admit_attempt(&self, is_retry: bool) -> Result<(), ClientError> {
        let mut state = self.0.lock();
        let backlog = state.estimate_backlog();
        state
            .admission
            .admit_attempt(backlog, is_retry, Instant::now())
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
        if state.slice_ends.is_empty() {
            state.last_progress = Some(Instant::now());
        }
        let (thread_id, slice_end) = (state.allocate_id(), Instant::now() + state.time_slice);
        state.slice_ends.insert(thread_id, slice_end);
        let queue = Arc::downgrade(&self.0);
        // A runtime with paused time must know of the work, and must not wait for an idle thread.
        if state.is_temporary || Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread
        {
            tokio::task::spawn_blocking(move || run_jobs(&queue, thread_id, || ()));
            return;
        }
        let idle_threads = state.idle_threads.clone();
        let activate =
            |thread: mpsc::SyncSender<_>| thread.send((queue.clone(), thread_id)).is_ok();
        let mut stack = idle_threads.lock();
        if std::iter::from_fn(|| stack.pop()).any(activate) {
            return;
        }
        drop(stack);
        let thread = std::thread::Builder::new().name("client-work".into());
        let run = move || run_thread((queue, thread_id), &idle_threads);
        if let Err(error) = thread.spawn(run) {
            tracing::warn!(%error, "cannot start a thread, and the waiting job tries again");
            state.slice_ends.remove(&thread_id);
        }
    }
}

/// Runs the jobs of `queue` until it has none for this thread. Then calls `finish` under its lock.
fn run_jobs(queue: &Weak<Mutex<QueueState>>, thread_id: u64, finish: impl FnOnce()) {
    while let Some(queue) = queue.upgrade() {
        let mut state = queue.lock();
        let Some(job) = state.take_job(thread_id) else {
            return finish();
        };
        drop(state);
        _ = catch_unwind(AssertUnwindSafe(job));
        queue.lock().record_completion(Instant::now());
    }
}

/// Serves one queue after another, until its queue is dropped or none has needed it for a long time.
fn run_thread(mut assignment: Assignment, idle_threads: &IdleThreads) -> Option<()> {
    loop {
        let (sender, receiver) = mpsc::sync_channel(1);
        run_jobs(&assignment.0, assignment.1, || {
            idle_threads.lock().push(sender)
        });
        assignment = receiver
            .recv_timeout(THREAD_IDLE_TIMEOUT)
            .ok()
            .or_else(|| {
                // Under the lock, no assignment can arrive between the last read and the end of the channel.
                let _stack = idle_threads.lock();
                let last_assignment = receiver.try_recv().ok();
                drop(receiver);
                last_assignment
            })?;
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tallyhouse_connection::DEFAULT_TIMEOUT;

    use super::*;
    use crate::admission::StatementProgress;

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
    async fn a_long_queue_refuses_statements_only_while_it_drains_slowly() {
        let queue = WorkQueue::new(1, 9 * HOUR);
        let release = block_thread(&queue).await;
        let mut jobs = Box::pin(join_all(
            (0..20).map(|_| queue.run_job(Duration::ZERO, || ())),
        ));
        assert!(futures::poll!(&mut jobs).is_pending());
        assert_eq!(queue.admit_attempt(false), Ok(()));
        for index in 0..100 {
            queue
                .0
                .lock()
                .record_completion(Instant::now() + index * TIME_SLICE / 2);
        }
        assert_eq!(queue.admit_attempt(false), Ok(()));
        tokio::time::sleep(crate::admission::BATCH_DURATION).await;
        let start_statement = async |timeout| {
            let deadline = tokio::time::Instant::now() + timeout;
            (StatementProgress::default().wait_for_admission(&queue, deadline)).await
        };
        let refusal = start_statement(DEFAULT_TIMEOUT).await.unwrap_err();
        assert_eq!(refusal.sqlstate, "53000");
        let mut waiting = Box::pin(start_statement(HOUR));
        assert!(futures::poll!(&mut waiting).is_pending());
        drop(release);
        jobs.await;
        assert_eq!(waiting.await, Ok(()));
        assert_eq!(queue.admit_attempt(false), Ok(()));
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn consecutive_jobs_run_on_one_thread() {
        let (queue, mut threads) = (WorkQueue::new(8, HOUR), std::collections::HashSet::new());
        for _ in 0..100 {
            let job = queue.run_job(Duration::ZERO, || std::thread::current().id());
            threads.insert(job.await.unwrap());
        }
        assert_eq!(threads.len(), 1);
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_thousand_clients_that_take_turns_share_their_threads() {
        let queues = Vec::from_iter((0..1_000).map(|_| WorkQueue::default()));
        let mut threads = std::collections::HashSet::new();
        for queue in &queues {
            let job = queue.run_job(Duration::ZERO, || std::thread::current().id());
            threads.insert(job.await.unwrap());
        }
        // A job can start before the thread of the previous one is idle.
        assert!(threads.len() < 200, "{} threads", threads.len());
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
