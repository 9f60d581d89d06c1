//! The simulated processor of one node.

use std::time::Duration;

use parking_lot::Mutex;

/// One core that runs jobs in FIFO order. By default they take no time.
#[derive(Default)]
pub struct Processor {
    digit_time: Mutex<Duration>,
    core: tokio::sync::Mutex<()>,
}

impl Processor {
    /// Sets the time to commit to one value of one vector.
    pub fn set_digit_time(&self, digit_time: Duration) {
        *self.digit_time.lock() = digit_time;
    }

    pub(crate) fn get_digit_time(&self) -> Duration {
        *self.digit_time.lock()
    }

    /// Starts `job` once the core is free, and returns its result after the time of `digit_count` digits.
    pub(crate) async fn run_job<T>(&self, digit_count: usize, job: impl Future<Output = T>) -> T {
        let duration = self.get_digit_time().mul_f64(digit_count as f64);
        if duration.is_zero() {
            return job.await;
        }
        let _core = self.core.lock().await;
        let output = job.await;
        tokio::time::sleep(duration).await;
        output
    }
}
