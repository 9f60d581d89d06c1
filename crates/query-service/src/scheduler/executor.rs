//! The threads that run tasks, and their preemption.
//!
//! A task stops at the prover's checkpoints, where it holds no lock. The kernel's priorities would
//! stop it anywhere, and the I/O threads would then wait for the locks that it holds.

use std::{
    cell::RefCell,
    collections::HashMap,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use parking_lot::{Condvar, Mutex, RwLock};
use rayon::ThreadPool;
use tallyhouse_rpc::RpcError;
use tallyhouse_runtime::{ThreadPriority, configure_thread_pool, get_thread_cpu_time};
use tokio::sync::SetOnce;

use super::background::{TaskClock, TaskTimes, ThreadClock, start_task_clock};

/// The payload with which a cancelled task unwinds.
pub struct TaskCancelled;

thread_local! {
    /// That of the last task whose `work` this thread has called.
    static CURRENT_GATE: RefCell<Arc<Gate>> = RefCell::default();
}

/// The scheduler's control over one task.
#[derive(Default)]
pub struct Gate {
    pool_size: SetOnce<usize>,
    thread_count: AtomicUsize,
    is_cancelled: AtomicBool,
    is_blocked: AtomicBool,
    cpu_clock: OnceLock<TaskClock>,
    change_lock: Mutex<()>,
    change: Condvar,
}

/// Between checkpoints, the kernel prefers the tasks of cheap queries.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct PoolKind {
    pub size: usize,
    pub is_scan: bool,
}

/// A running task has a pool to itself.
pub struct TaskPool {
    kind: PoolKind,
    threads: ThreadPool,
    gate: Arc<RwLock<Arc<Gate>>>,
    clocks: Arc<Mutex<Vec<ThreadClock>>>,
}

pub struct Executor {
    /// For each kind.
    max_idle_count: usize,
    pub task_times: TaskTimes,
    idle_pools: Mutex<HashMap<PoolKind, Vec<Arc<TaskPool>>>>,
}

impl Gate {
    pub fn get_current() -> Arc<Self> {
        CURRENT_GATE.with_borrow(Arc::clone)
    }

    /// A blocked task waits for another node, and gets no cores.
    pub fn set_blocked(&self, is_blocked: bool) {
        self.is_blocked.store(is_blocked, Ordering::Relaxed);
    }

    pub fn is_blocked(&self) -> bool {
        self.is_blocked.load(Ordering::Relaxed)
    }

    pub fn set_cpu_clock(&self, clock: TaskClock) {
        _ = self.cpu_clock.set(clock);
    }

    pub fn read_cpu_time(&self) -> Duration {
        (self.cpu_clock.get()).map_or(Duration::ZERO, |read_time| read_time())
    }

    pub fn signal_start(&self, pool_size: usize) {
        _ = self.pool_size.set(pool_size);
    }

    /// Returns the size of the task's pool.
    pub async fn wait_for_start(&self) -> usize {
        *self.pool_size.wait().await
    }

    pub fn get_thread_count(&self) -> usize {
        self.thread_count.load(Ordering::Relaxed)
    }

    pub fn set_thread_count(&self, thread_count: usize) {
        let _lock = self.change_lock.lock();
        self.thread_count.store(thread_count, Ordering::Relaxed);
        self.change.notify_all();
    }

    pub fn cancel_task(&self) {
        let _lock = self.change_lock.lock();
        self.is_cancelled.store(true, Ordering::Relaxed);
        self.change.notify_all();
    }

    pub fn is_cancelled(&self) -> bool {
        self.is_cancelled.load(Ordering::Relaxed)
    }

    /// Blocks while the task is preempted, and unwinds it if it is cancelled.
    fn wait_for_threads(&self) -> usize {
        if self.get_thread_count() == 0 {
            let is_preempted = |(): &mut ()| self.get_thread_count() == 0 && !self.is_cancelled();
            (self.change).wait_while(&mut self.change_lock.lock(), is_preempted);
        }
        if self.is_cancelled() {
            resume_unwind(Box::new(TaskCancelled));
        }
        self.get_thread_count().max(1)
    }
}

impl Executor {
    pub fn new(thread_count: usize) -> Arc<Self> {
        Arc::new(Self {
            max_idle_count: 2 * thread_count.min(8),
            task_times: TaskTimes::default(),
            idle_pools: Mutex::default(),
        })
    }

    pub fn take_pool(&self, kind: PoolKind) -> Result<Arc<TaskPool>, RpcError> {
        if let Some(pool) = self.idle_pools.lock().get_mut(&kind).and_then(Vec::pop) {
            return Ok(pool);
        }
        let builder = match kind.is_scan {
            true => configure_thread_pool("scan", kind.size, ThreadPriority::Bulk),
            false => configure_thread_pool("query", kind.size, ThreadPriority::Query),
        };
        let threads = builder.build().map_err(RpcError::internal)?;
        let gate = Arc::<RwLock<Arc<Gate>>>::default();
        let current_gate = gate.clone();
        let clocks = Arc::<Mutex<Vec<_>>>::default();
        let own_clocks = clocks.clone();
        threads.spawn_broadcast(move |_| {
            own_clocks.lock().extend(ThreadClock::for_current_thread());
            let gate = current_gate.clone();
            tallyhouse_prover::set_checkpoint_hook(move || gate.read().wait_for_threads());
        });
        Ok(Arc::new(TaskPool {
            kind,
            threads,
            gate,
            clocks,
        }))
    }

    /// Runs `work` on `pool`, and then `finish` with its result and its CPU time. The result is `None`
    /// after a panic or a cancellation.
    pub fn spawn_task<T>(
        self: &Arc<Self>,
        pool: &Arc<TaskPool>,
        gate: Arc<Gate>,
        work: impl FnOnce() -> T + Send + 'static,
        finish: impl FnOnce(Option<T>, Duration) + Send + 'static,
    ) {
        *pool.gate.write() = gate.clone();
        let (executor, used_pool) = (self.clone(), pool.clone());
        pool.threads.spawn(move || {
            let sum_cpu_time =
                || -> Duration { rayon::broadcast(|_| get_thread_cpu_time()).iter().sum() };
            let start_time = sum_cpu_time();
            let clock = start_task_clock(used_pool.clocks.lock().clone(), start_time);
            gate.set_cpu_clock(clock.clone());
            executor.task_times.begin_task(clock);
            CURRENT_GATE.set(gate);
            let result = catch_unwind(AssertUnwindSafe(work)).ok();
            let cpu_time = sum_cpu_time() - start_time;
            executor.task_times.end_task(cpu_time);
            executor.return_pool(used_pool);
            finish(result, cpu_time);
        });
    }

    /// A thread's heap keeps freed memory until the thread exits.
    pub fn stop_idle_pools(&self) {
        self.idle_pools.lock().clear();
    }

    fn return_pool(&self, pool: Arc<TaskPool>) {
        let mut idle_pools = self.idle_pools.lock();
        let pools = idle_pools.entry(pool.kind).or_default();
        if pools.len() < self.max_idle_count {
            pools.push(pool);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tallyhouse_prover::pass_checkpoint;

    use super::*;

    #[test]
    fn a_preempted_task_waits_at_its_checkpoint_and_a_cancelled_one_frees_its_pool() {
        let (executor, gate) = (Executor::new(2), Arc::new(Gate::default()));
        let kind = PoolKind {
            size: 2,
            is_scan: false,
        };
        let (count_sender, thread_counts) = mpsc::sync_channel(0);
        let (result_sender, results) = mpsc::channel();
        let work = move || while count_sender.send(pass_checkpoint()).is_ok() {};
        let pool = executor.take_pool(kind).unwrap();
        executor.spawn_task(&pool, gate.clone(), work, move |result, _| {
            result_sender.send(result).unwrap();
        });
        assert!(
            thread_counts
                .recv_timeout(Duration::from_millis(50))
                .is_err()
        );
        gate.set_thread_count(2);
        assert_eq!(thread_counts.recv(), Ok(2));
        gate.set_thread_count(0);
        gate.cancel_task();
        assert!(thread_counts.iter().count() <= 1);
        assert_eq!(results.recv(), Ok(None));
        assert!(Arc::ptr_eq(&pool, &executor.take_pool(kind).unwrap()));
    }
}
