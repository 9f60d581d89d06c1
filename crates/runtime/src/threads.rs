//! The threads of a node. The metrics report CPU time by their names.

use std::{
    io,
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use rayon::ThreadPoolBuilder;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Runtime};

const MAX_IO_THREADS: usize = 4;

/// The work that yields to I/O, consensus and streaming ingest, and what it adds to their nice value.
/// Five more give a third of the share of a busy core. See `journal/write-latency.md`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ThreadPriority {
    Query = 5,
    /// The views of streamed blocks that queries read.
    UrgentView = 9,
    /// Large scans and loads.
    Bulk = 10,
    /// Other views, and generations.
    Background = 15,
    Idle = 19,
}

impl ThreadPriority {
    /// Threads that the calling one starts later inherit the priority.
    pub fn apply_to_current_thread(self) {
        _ = rustix::process::nice(self as i32);
    }
}

/// Returns a pool of threads named `name-INDEX`.
pub fn configure_thread_pool(
    name: &'static str,
    thread_count: usize,
    priority: ThreadPriority,
) -> ThreadPoolBuilder {
    ThreadPoolBuilder::new()
        .num_threads(thread_count)
        .thread_name(move |index| format!("{name}-{index}"))
        .start_handler(move |_| priority.apply_to_current_thread())
}

/// Returns a runtime whose async threads are named `io`, and its others `blocking`.
pub fn build_io_runtime(thread_count: usize) -> io::Result<Runtime> {
    let worker_count = thread_count.clamp(2, MAX_IO_THREADS);
    // Tokio starts its async threads before any other.
    let started_count = AtomicUsize::new(0);
    let get_name = move || match started_count.fetch_add(1, Ordering::Relaxed) < worker_count {
        true => "io".to_owned(),
        false => "blocking".to_owned(),
    };
    Builder::new_multi_thread()
        .worker_threads(worker_count)
        .thread_name_fn(get_name)
        .enable_all()
        .build()
}

/// Returns the CPU time that the calling thread has used.
pub fn get_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}
