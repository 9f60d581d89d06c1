//! The speed of processors. A node's *time factor* is the CPU time that it needs for one second of a
//! reference core's work. Each node counts CPU time in its own seconds, and converts those of others.
//! CPU time omits *steal time*, in which a hypervisor withholds a core, so that is reported beside it.

use std::{sync::Arc, time::Duration};

use procfs::{CurrentSI, KernelStats};
use tallyhouse_primitives::NodeId;
use tallyhouse_prover::{get_assumed_time_factor, measure_time_factor};
use tallyhouse_runtime::get_thread_cpu_time;
use tokio::time::sleep;

use super::{Scheduler, load::compute_steal_factor};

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

/// The recent steal time and busy time of all cores, in ticks.
#[derive(Default)]
struct StealMeter {
    last_totals: Option<[u64; 2]>,
    sums: [f64; 2],
}

impl StealMeter {
    /// Adds the times since the last `totals`, and returns the steal time's share of both.
    fn update_percent(&mut self, totals: [u64; 2]) -> u8 {
        let last_totals = self.last_totals.replace(totals).unwrap_or(totals);
        for ((sum, total), last_total) in self.sums.iter_mut().zip(totals).zip(last_totals) {
            *sum += total.saturating_sub(last_total) as f64 - *sum / MAX_SAMPLE_COUNT;
        }
        let [steal, busy] = self.sums;
        (1e2 * steal / (steal + busy).max(1.0)).round() as u8
    }
}

/// Returns the steal time and the busy time since boot, or `None` without `/proc`.
fn read_cpu_totals() -> Option<[u64; 2]> {
    let time = KernelStats::current().ok()?.total;
    Some([time.steal?, time.user + time.nice + time.system])
}

impl Scheduler {
    /// Keeps this node's time factor current from now on. A measurement takes under 2 ms.
    pub fn start_measuring_speed(self: &Arc<Self>) {
        let scheduler = Arc::downgrade(self);
        tokio::spawn(async move {
            // One disturbed measurement must not make a new node count as slow.
            let (mut mean, mut sample_count) = (get_assumed_time_factor(), 1.0);
            let mut steal_meter = StealMeter::default();
            while let Some(scheduler) = scheduler.upgrade() {
                sample_count = MAX_SAMPLE_COUNT.min(sample_count + 1.0);
                mean += (measure_time_factor(get_thread_cpu_time) - mean) / sample_count;
                scheduler.queue.lock().time_factor = mean;
                scheduler.metrics.time_factor.set(mean);
                if let Some(totals) = read_cpu_totals() {
                    scheduler.queue.lock().steal_percent = steal_meter.update_percent(totals);
                }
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

    /// Returns those of a table's `coordinators` that clients should try last: the slow ones, and those
    /// that each client would otherwise have to find faulty by itself.
    pub fn list_slow_coordinators(&self, mut coordinators: Vec<NodeId>) -> Vec<NodeId> {
        let own_steal_factor = compute_steal_factor(self.queue.lock().steal_percent);
        let estimate_time = |node: &NodeId| {
            let steal_factor = match *node == self.node {
                true => own_steal_factor,
                false => (self.peer_loads.lock().find_steal_factor(*node)).unwrap_or(1.0),
            };
            steal_factor * self.get_time_factor(*node)
        };
        let median = find_median(coordinators.iter().map(estimate_time)).unwrap_or(1.0);
        let is_faulty = |node: NodeId| self.failover.has_forger(node.cluster) || self.is_down(node);
        coordinators.retain(|x| estimate_time(x) > MIN_SLOW_RATIO * median || is_faulty(*x));
        coordinators
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_steal_share_ignores_the_time_before_the_start_and_decays() {
        let mut meter = StealMeter::default();
        assert_eq!(meter.update_percent([9_000, 0]), 0);
        assert_eq!(meter.update_percent([9_300, 100]), 75);
        let percents = (1..=30).map(|index| meter.update_percent([9_300, 100 + 400 * index]));
        assert_eq!(Vec::from_iter(percents).last(), Some(&0));
    }
}
