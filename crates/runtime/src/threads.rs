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

/// Returns a pool of threads named `name-INDEX`. I/O and consensus run at a `niceness` of 0.
pub fn configure_thread_pool(
    name: &'static str,
    thread_count: usize,
    niceness: i32,
) -> ThreadPoolBuilder {
    ThreadPoolBuilder::new()
        .num_threads(thread_count)
        .thread_name(move |index| format!("{name}-{index}"))
        .start_handler(move |_| _ = rustix::process::nice(niceness))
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
