//! Threads and randomness: the sources of nondeterminism that a simulation replaces.

use std::{
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::{Arc, Mutex, mpsc},
    time::Duration,
};

use rand::{RngExt, rand_core::UnwrapErr, rngs::SysRng};
use rayon::{ThreadPool, ThreadPoolBuilder};
use tallyhouse_ledger_types::LaneId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, TryAcquireError, oneshot};

/// Enough that completing a block in each streaming lane does not delay the checks of batches.
const MIN_STREAM_THREADS: usize = 4;
/// A streaming lane's job of fewer digits runs on one thread. Idle Rayon threads yield their core in
/// a loop, so on a busy machine every parallel step would wait for other threads' time slices.
const MIN_PARALLEL_DIGITS: usize = 1 << 20;

/// The time to commit to one digit on one core with AVX2. A lane that is slower measures its capacity.
const DIGIT_COMMIT_TIME: Duration = Duration::from_nanos(100);

/// The share of the memory budget for the unpacked rows of wide batches, in each kind of lane. Building
/// their units takes as much again.
const UNPACKED_ROWS_PERCENT: u64 = 20;
/// Smaller jobs never wait for memory, since the threads bound their total.
const MIN_RESERVED_MIB: usize = 16;

type Job = Box<dyn FnOnce() + Send>;

pub(crate) enum Executor {
    /// Streaming lanes have their own threads, because jobs on the global pool wait behind proofs.
    Threads {
        stream_pool: ThreadPool,
        serial_jobs: mpsc::Sender<Job>,
        /// The free MiB for unpacked rows, of streaming and of bulk lanes.
        unpacked_memory: [Arc<Semaphore>; 2],
        max_unpacked_mib: usize,
        /// Has one permit.
        wide_precomputations: Arc<Semaphore>,
    },
    /// Runs all work on the calling thread, with seeded randomness.
    #[cfg(feature = "testing")]
    Inline(Box<InlineExecutor>),
}

#[cfg(feature = "testing")]
pub(crate) struct InlineExecutor {
    pub rng: parking_lot::Mutex<rand::rngs::StdRng>,
    /// Each job first waits for a random time up to this, as on a saturated machine.
    pub max_delay: Arc<parking_lot::Mutex<Duration>>,
    /// Each job that uses the disk also waits for this long.
    pub disk_delay: Arc<parking_lot::Mutex<Duration>>,
    pub processor: Arc<crate::testing::Processor>,
}

#[cfg(feature = "testing")]
impl InlineExecutor {
    async fn run_job<T>(&self, work: impl FnOnce() -> T) -> T {
        let max_delay = *self.max_delay.lock();
        if !max_delay.is_zero() {
            let share = self.rng.lock().random();
            tokio::time::sleep(max_delay.mul_f64(share)).await;
        }
        work()
    }
}

fn compute_unpacked_mib(digit_count: usize) -> usize {
    (digit_count * size_of::<u16>()) >> 20
}

impl Executor {
    pub fn start_threads(memory_budget_bytes: u64) -> anyhow::Result<Self> {
        let stream_pool = ThreadPoolBuilder::new()
            .num_threads(rayon::current_num_threads().max(MIN_STREAM_THREADS))
            .thread_name(|index| format!("ingest-{index}"))
            .build()?;
        // The standard channel and mutex block without first yielding, which forfeits a time slice.
        let (serial_jobs, receiver) = mpsc::channel::<Job>();
        let receiver = Arc::new(Mutex::new(receiver));
        for jobs in std::iter::repeat_n(receiver, stream_pool.current_num_threads()) {
            let run_jobs = move || {
                let pool = ThreadPoolBuilder::new().num_threads(1).use_current_thread();
                let _pool = pool.build().expect("a new thread is in no pool");
                std::iter::from_fn(|| jobs.lock().ok()?.recv().ok()).for_each(|job| job());
            };
            std::thread::Builder::new()
                .name("ingest".into())
                .spawn(run_jobs)?;
        }
        let max_unpacked_mib = ((memory_budget_bytes / 100 * UNPACKED_ROWS_PERCENT) >> 20) as usize;
        Ok(Self::Threads {
            unpacked_memory: [(); 2].map(|()| Arc::new(Semaphore::new(max_unpacked_mib))),
            max_unpacked_mib,
            wide_precomputations: Arc::new(Semaphore::new(1)),
            stream_pool,
            serial_jobs,
        })
    }

    /// Returns fresh entropy from the operating system, which a restored disk cannot repeat.
    pub fn generate_seed(&self) -> [u8; 32] {
        match self {
            Self::Threads { .. } => UnwrapErr(SysRng).random(),
            #[cfg(feature = "testing")]
            Self::Inline(inline) => inline.rng.lock().random(),
        }
    }

    /// Returns the time that one core is assumed to need for `digit_count` digits.
    pub fn estimate_commit_time(&self, digit_count: usize) -> Duration {
        let digit_time = match self {
            Self::Threads { .. } => DIGIT_COMMIT_TIME,
            #[cfg(feature = "testing")]
            Self::Inline(inline) => inline.processor.get_digit_time(),
        };
        digit_time.mul_f64(digit_count as f64)
    }

    /// Waits for the memory to unpack rows of `digit_count` digits, which may be thousands of times their
    /// packed size. A job above the limit runs alone.
    pub async fn reserve_unpacked_rows(
        &self,
        lane: LaneId,
        digit_count: usize,
    ) -> Option<OwnedSemaphorePermit> {
        let size_mib = compute_unpacked_mib(digit_count);
        match self {
            Self::Threads {
                unpacked_memory,
                max_unpacked_mib,
                ..
            } if size_mib >= MIN_RESERVED_MIB => {
                let memory = unpacked_memory[usize::from(matches!(lane, LaneId::Bulk(_)))].clone();
                (memory
                    .acquire_many_owned(size_mib.min(*max_unpacked_mib) as u32)
                    .await)
                    .ok()
            }
            _ => None,
        }
    }

    /// Admits a precomputation of `digit_count` digits, unless it is wide and another wide one runs. It
    /// is optional and takes seconds, so it neither waits nor takes the memory for which batches wait.
    pub fn try_admit_precomputation(
        &self,
        digit_count: usize,
    ) -> Result<Option<OwnedSemaphorePermit>, TryAcquireError> {
        match self {
            Self::Threads {
                wide_precomputations,
                ..
            } if compute_unpacked_mib(digit_count) >= MIN_RESERVED_MIB => {
                wide_precomputations.clone().try_acquire_owned().map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Runs CPU-bound `work` for `lane` off the async threads. It costs as much as `digit_count` digits.
    pub async fn run_compute<T: Send + 'static>(
        &self,
        lane: LaneId,
        digit_count: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let is_parallel = digit_count >= MIN_PARALLEL_DIGITS;
        (self.run_on_threads(lane, digit_count, is_parallel, work)).await
    }

    /// As [`Self::run_compute`]. `is_parallel` selects the threads that build blocks.
    #[cfg_attr(not(feature = "testing"), expect(unused_variables))]
    pub async fn run_on_threads<T: Send + 'static>(
        &self,
        lane: LaneId,
        digit_count: usize,
        is_parallel: bool,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match self {
            Self::Threads {
                stream_pool,
                serial_jobs,
                ..
            } => {
                let (sender, receiver) = oneshot::channel();
                let job = move || drop(sender.send(catch_unwind(AssertUnwindSafe(work))));
                match lane {
                    LaneId::Bulk(_) => rayon::spawn_fifo(job),
                    _ if is_parallel => stream_pool.spawn_fifo(job),
                    _ => _ = serial_jobs.send(Box::new(job)),
                }
                let outcome = receiver.await.expect("the threads run every job");
                outcome.unwrap_or_else(|panic| resume_unwind(panic))
            }
            #[cfg(feature = "testing")]
            Self::Inline(inline) => {
                (inline.processor.run_job(digit_count, inline.run_job(work))).await
            }
        }
    }

    /// Runs `work`, which waits for the disk, off the async threads.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match self {
            Self::Threads { .. } => match tokio::task::spawn_blocking(work).await {
                Ok(value) => value,
                Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
                // The runtime is shutting down, and is about to drop this task.
                Err(_) => std::future::pending().await,
            },
            #[cfg(feature = "testing")]
            Self::Inline(inline) => {
                let delay = *inline.disk_delay.lock();
                if !delay.is_zero() {
                    tokio::time::sleep(delay).await;
                }
                inline.run_job(work).await
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn wide_batches_are_unpacked_one_at_a_time_under_a_small_budget() {
        let executor = Executor::start_threads(512 << 20).unwrap();
        let try_reserve =
            |lane, digit_count| (executor.reserve_unpacked_rows(lane, digit_count)).now_or_never();
        // 16,384 rows of 256 texts.
        let wide_count = 64 << 20;
        let first = try_reserve(LaneId::Stream(0), wide_count).unwrap();
        assert!(try_reserve(LaneId::Late, wide_count).is_none());
        assert!(try_reserve(LaneId::Late, 1 << 20).is_some());
        assert!(try_reserve(LaneId::Bulk(0), wide_count).is_some());
        drop(first);
        assert!(try_reserve(LaneId::Late, wide_count).is_some());
    }

    #[test]
    fn one_wide_precomputation_runs_at_a_time_and_delays_no_batch() {
        let (executor, wide_count) = (Executor::start_threads(512 << 20).unwrap(), 64 << 20);
        let first = executor.try_admit_precomputation(wide_count).unwrap();
        assert!(executor.try_admit_precomputation(wide_count).is_err());
        assert!(executor.try_admit_precomputation(1 << 20).is_ok());
        let batch = executor.reserve_unpacked_rows(LaneId::Late, wide_count);
        assert!(batch.now_or_never().is_some());
        drop(first);
        assert!(executor.try_admit_precomputation(wide_count).is_ok());
    }
}
