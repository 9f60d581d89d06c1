//! What a coordinator asks the holders of its jobs, and concludes about their capacity.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyhouse_primitives::{Digest, NodeId};
use tokio::time::{Instant, sleep};

use super::{
    Scheduler, Ticket,
    load::{Capacity, LoadReport},
    messages::{GetWorkerLoad, JobState, WorkerLoad},
    speed::find_median,
};

/// Holders are asked for their load and caches if a query's jobs cost this much more than four
/// round trips. Otherwise the reports that came with their last results are used.
const MIN_PROBED_SECONDS: f64 = 0.25;
/// The timeout of that question, beyond two round trips.
pub(super) const PROBE_MARGIN: Duration = Duration::from_millis(25);
/// The same if joint pieces are preferred, which only nodes that have answered can prove.
const REQUIRED_PROBE_MARGIN: Duration = Duration::from_millis(500);
/// The backlog that is assumed of a machine that misses that timeout and has no recent report.
const UNKNOWN_BACKLOG_SECONDS: f64 = 1.0;
/// A node that has missed a probe is only busy if it answers another within this time.
const MIN_SILENCE_TIME: Duration = Duration::from_secs(1);
const DEFAULT_ROUND_TRIP: Duration = Duration::from_millis(50);
const SPARE_CORE_POLL_INTERVAL: Duration = Duration::from_millis(250);

impl Scheduler {
    /// Refreshes the load of `node` if that `is_required` or pays for `job_seconds` of work, and returns
    /// what it reports of `keys`.
    pub(super) async fn probe_holder(
        &self,
        ticket: &Ticket,
        node: NodeId,
        keys: Vec<Digest>,
        job_seconds: f64,
        is_required: bool,
    ) -> BTreeMap<Digest, JobState> {
        let round_trip = self.pool.get_round_trip(node).unwrap_or_default();
        let margin = if is_required {
            REQUIRED_PROBE_MARGIN
        } else {
            PROBE_MARGIN
        };
        if !is_required && job_seconds < MIN_PROBED_SECONDS + 4.0 * round_trip.as_secs_f64() {
            return BTreeMap::new();
        }
        self.request_load(node, keys, margin)
            .await
            .unwrap_or_else(|| {
                let mut report = LoadReport::for_idle_node(self.thread_count);
                report.add_job(ticket, 0.0, UNKNOWN_BACKLOG_SECONDS);
                self.peer_loads.lock().assume_report(node, report);
                BTreeMap::new()
            })
    }

    /// Estimates the round trip to a node that has never answered.
    fn estimate_round_trip(&self) -> Duration {
        let machines = self.peer_loads.lock().list_machines();
        let round_trips = machines
            .into_iter()
            .filter_map(|x| self.pool.get_round_trip(x));
        find_median(round_trips.map(|x| x.as_secs_f64()))
            .map_or(DEFAULT_ROUND_TRIP, Duration::from_secs_f64)
    }

    pub(super) fn get_probe_timeout(&self, node: NodeId, margin: Duration) -> Duration {
        // A new connection takes two more round trips.
        let round_trip = self.pool.get_round_trip(node);
        2 * round_trip.unwrap_or_else(|| 2 * self.estimate_round_trip()) + margin
    }

    /// Returns the time of the probe that `node` has missed, unless it has answered anything since.
    fn find_silence_start(&self, node: NodeId) -> Option<Instant> {
        let start = *self.missed_probes.lock().get(&node)?;
        self.failover.is_silent_since(node, start).then_some(start)
    }

    /// Returns whether `node` is penalized, or seems to be down. No query waits for its load.
    pub fn is_avoided(&self, node: NodeId) -> bool {
        self.failover.is_penalized(node) || self.is_down(node)
    }

    pub(super) fn is_down(&self, node: NodeId) -> bool {
        (self.find_silence_start(node)).is_some_and(|start| start.elapsed() > MIN_SILENCE_TIME)
    }

    /// Returns the state of the jobs with `keys` on `node`, and refreshes its load.
    pub(super) async fn request_load(
        &self,
        node: NodeId,
        keys: Vec<Digest>,
        margin: Duration,
    ) -> Option<BTreeMap<Digest, JobState>> {
        let (request, timeout) = (GetWorkerLoad(keys), self.get_probe_timeout(node, margin));
        let start = Instant::now();
        let Ok(reply) = self.pool.call(node, &request, timeout).await else {
            if self.find_silence_start(node).is_none() {
                self.missed_probes.lock().insert(node, start);
                self.failover.is_silent_since(node, start);
            }
            return None;
        };
        self.peer_loads.lock().insert_report(node, reply.load);
        Some(request.0.into_iter().zip(reply.job_states).collect())
    }

    /// Answers [`GetWorkerLoad`].
    pub fn describe_load(&self, job_states: Vec<JobState>) -> WorkerLoad {
        let load = self.report_load();
        WorkerLoad { job_states, load }
    }

    /// Returns once `node` could repeat a job of `job_seconds` on a core that would otherwise be idle.
    pub(super) async fn wait_for_spare_core(
        &self,
        ticket: &Ticket,
        node: NodeId,
        job_seconds: f64,
    ) {
        loop {
            let has_report = self
                .request_load(node, Vec::new(), PROBE_MARGIN)
                .await
                .is_some();
            let capacity = self.estimate_capacity(node, ticket, job_seconds);
            if has_report && capacity.has_spare_core(job_seconds) {
                return;
            }
            sleep(SPARE_CORE_POLL_INTERVAL).await;
        }
    }

    /// Returns the nodes on which no job should depend, because their cores are slow or taken.
    pub fn list_slow_nodes(&self) -> BTreeSet<NodeId> {
        self.peer_loads.lock().list_slow_nodes()
    }

    pub(super) fn estimate_capacity(
        &self,
        node: NodeId,
        ticket: &Ticket,
        query_seconds: f64,
    ) -> Capacity {
        let own_machine = self.get_own_machine();
        let estimate_own = || {
            let report = self.queue.lock().report_load(Instant::now());
            report.estimate_capacity(own_machine, ticket, query_seconds, Duration::ZERO)
        };
        if node == self.node {
            return estimate_own();
        }
        let round_trip = self.pool.get_round_trip(node).unwrap_or_default();
        let time_ratio = self.get_time_ratio(node);
        let mut loads = self.peer_loads.lock();
        let capacity = match loads.get_machine(node) {
            machine if machine == own_machine => estimate_own(),
            machine => (loads.extrapolate_report(node)).estimate_capacity(
                machine,
                ticket,
                query_seconds,
                round_trip,
            ),
        };
        Capacity {
            time_ratio,
            slowdown: loads.get_slowdown(node).max(capacity.slowdown),
            memory_seconds: loads.get_memory_seconds(node),
            ..capacity
        }
    }
}
