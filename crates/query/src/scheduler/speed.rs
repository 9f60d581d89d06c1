//! The speed of processors. A node's *time factor* is the CPU time that it needs for one second of a
//! reference core's work. Each node counts CPU time in its own seconds, and converts those of others.

use std::{sync::Arc, time::Duration};

use tallyhouse_primitives::NodeId;
use tallyhouse_prover::{get_assumed_time_factor, measure_time_factor};
use tallyhouse_runtime::get_thread_cpu_time;
use tokio::time::sleep;

use super::Scheduler;

/// Virtual machines slow down by up to half while their neighbours are busy.
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(2);
/// A time factor is the mean of about this many recent measurements.
const MAX_SAMPLE_COUNT: f64 = 8.0;
/// Above this multiple of the median time factor, a coordinator is slow. Equal machines stay below it.
const MIN_SLOW_RATIO: f64 = 2.0;

pub fn find_median(values: impl IntoIterator<Item = f64>) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}

impl Scheduler {
    /// Keeps this node's time factor current from now on. A measurement takes under 2 ms.
    pub fn start_measuring_speed(self: &Arc<Self>) {
        let scheduler = Arc::downgrade(self);
        tokio::spawn(async move {
            // One disturbed measurement must not make a new node count as slow.
            let (mut mean, mut sample_count) = (get_assumed_time_factor(), 1.0);
            while let Some(scheduler) = scheduler.upgrade() {
                sample_count = MAX_SAMPLE_COUNT.min(sample_count + 1.0);
                mean += (measure_time_factor(get_thread_cpu_time) - mean) / sample_count;
                scheduler.queue.lock().time_factor = mean;
                scheduler.metrics.time_factor.set(mean);
                drop(scheduler);
                sleep(MEASUREMENT_INTERVAL).await;
            }
        });
    }

    /// A node that has not reported its time factor is assumed to have this node's.
    fn get_time_factor(&self, node: NodeId) -> f64 {
        let reported = self.peer_loads.lock().find_time_factor(node);
        (reported.filter(|_| node != self.node)).unwrap_or_else(|| self.queue.lock().time_factor)
    }

    /// Returns the CPU time that `node` needs for one second of this node's work.
    pub(super) fn get_time_ratio(&self, node: NodeId) -> f64 {
        self.get_time_factor(node) / self.get_time_factor(self.node)
    }

    pub fn get_median_time_factor(&self, nodes: impl IntoIterator<Item = NodeId>) -> f64 {
        find_median(nodes.into_iter().map(|node| self.get_time_factor(node)))
            .unwrap_or_else(|| self.get_time_factor(self.node))
    }

    /// Returns those of a table's `coordinators` that clients should try last. They are under half.
    pub fn list_slow_coordinators(&self, mut coordinators: Vec<NodeId>) -> Vec<NodeId> {
        let limit = MIN_SLOW_RATIO * self.get_median_time_factor(coordinators.iter().copied());
        coordinators.retain(|node| self.get_time_factor(*node) > limit);
        coordinators
    }
}
