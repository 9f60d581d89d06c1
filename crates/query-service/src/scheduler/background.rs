//! The measurement of the cores that a node uses outside its tasks. Ingest and the views of new rows
//! have a higher priority than scans, and can leave them a tenth of a core for seconds.

use std::{
    collections::HashMap,
    fs,
    path::Path,
    sync::Arc,
    thread::{self, ThreadId},
    time::Duration,
};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::{Instant, sleep};

use super::Scheduler;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// Views are derived in bursts, so a peak falls by at most this factor at each sample.
const PEAK_DECAY: f64 = 0.85;

/// The CPU time of one thread, which other threads can read.
#[derive(Clone)]
pub struct ThreadClock(Arc<Path>);

/// Returns the CPU time of one task since its start.
pub type TaskClock = Arc<dyn Fn() -> Duration + Send + Sync>;

#[derive(Default)]
pub struct TaskTimes(Mutex<TaskTimesState>);

#[derive(Clone, Default)]
struct TaskTimesState {
    finished_time: Duration,
    /// By the first thread of each task.
    running: HashMap<ThreadId, TaskClock>,
}

impl ThreadClock {
    /// Returns `None` without `/proc`.
    pub fn for_current_thread() -> Option<Self> {
        let directory = fs::canonicalize("/proc/thread-self").ok()?;
        Some(Self(directory.join("schedstat").into()))
    }

    fn read_time(&self) -> Option<Duration> {
        let text = fs::read_to_string(&self.0).ok()?;
        Some(Duration::from_nanos(text.split(' ').next()?.parse().ok()?))
    }
}

/// Returns the clock of a task on threads with `clocks`, whose sum is now `start_time`.
pub fn start_task_clock(clocks: Vec<ThreadClock>, start_time: Duration) -> TaskClock {
    Arc::new(move || {
        let time: Duration = clocks.iter().filter_map(ThreadClock::read_time).sum();
        time.saturating_sub(start_time)
    })
}

impl TaskTimes {
    pub fn begin_task(&self, clock: TaskClock) {
        (self.0.lock().running).insert(thread::current().id(), clock);
    }

    /// The thread that has begun the task calls this.
    pub fn end_task(&self, cpu_time: Duration) {
        let mut state = self.0.lock();
        state.running.remove(&thread::current().id());
        state.finished_time += cpu_time;
    }

    /// Returns the CPU time of all tasks so far.
    fn sum_times(&self) -> Duration {
        let state = self.0.lock().clone();
        let running_times = state.running.values().map(|read_time| read_time());
        state.finished_time + running_times.sum()
    }

    fn get_background_seconds(&self) -> f64 {
        let process_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
        process_time.unwrap_or_default().as_secs_f64() - self.sum_times().as_secs_f64()
    }
}

impl Scheduler {
    /// Adds the load of the process's other services to this node's reports from now on.
    pub fn start_measuring_background(self: &Arc<Self>) {
        let take_sample = |x: &Self| {
            (
                Instant::now(),
                x.executor.task_times.get_background_seconds(),
            )
        };
        let (scheduler, mut sample) = (Arc::downgrade(self), take_sample(self));
        tokio::spawn(async move {
            let mut peak_cores = 0.0;
            loop {
                sleep(SAMPLE_INTERVAL).await;
                let Some(scheduler) = scheduler.upgrade() else {
                    return;
                };
                let (start, start_seconds) =
                    std::mem::replace(&mut sample, take_sample(&scheduler));
                let cores = (sample.1 - start_seconds) / (sample.0 - start).as_secs_f64();
                peak_cores = cores.max(PEAK_DECAY * peak_cores);
                scheduler.queue.lock().set_background_cores(peak_cores);
            }
        });
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tallyhouse_runtime::get_thread_cpu_time;

    use super::*;

    #[test]
    fn a_running_task_counts_once() {
        let (times, start_time) = (TaskTimes::default(), get_thread_cpu_time());
        let cpu_time = Duration::from_millis(40);
        let clocks = Vec::from_iter(ThreadClock::for_current_thread());
        times.begin_task(start_task_clock(clocks, start_time));
        while get_thread_cpu_time() < start_time + cpu_time {}
        assert!(times.sum_times() >= cpu_time / 2);
        times.end_task(cpu_time);
        assert_eq!(times.sum_times(), cpu_time);
    }
}
