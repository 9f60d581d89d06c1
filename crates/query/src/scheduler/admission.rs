//! The decision to answer a query, which a coordinator makes once, before any proving.
//!
//! Only the work of lower ranks delays a query. So an overload refuses the most expensive queries,
//! and those of keys and tables above their share, long before any other.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_rpc::RpcError;
use tokio::time::{Instant, sleep_until};

use super::{
    JobCost, JobDescription, Scheduler, TaskKind, Ticket,
    cost_model::WorkClass,
    intake::QuerySlot,
    jobs::compute_hedge_delay,
    load::{Capacity, LoadReport, RANK_COUNT},
    messages::{GetWorkerLoad, JobState, WorkerLoad},
    placement::{Assignment, Candidate, Placement, assign_jobs},
};

/// Holders are asked for their load and caches if a query's jobs cost this much more than four
/// round trips. Otherwise the reports that came with their last results are used.
const MIN_PROBED_SECONDS: f64 = 0.25;
/// The timeout of that question, beyond two round trips.
const PROBE_MARGIN: Duration = Duration::from_millis(25);
/// Without a newer report, a node counts as idle, so that it gets a job and reports again.
const REPORT_LIFETIME: Duration = Duration::from_secs(2);
/// A shorter job costs less to run here than to transfer and verify.
const MAX_LOCAL_SECONDS: f64 = 0.12;

/// The CPU time of planning, sending and checking a job.
const JOB_OVERHEAD_SECONDS: f64 = 0.01;
/// A hedge must start before its header expires, or one coordinator could withhold a long query.
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(6);

pub struct PeerLoad {
    report: LoadReport,
    received_at: Instant,
    advanced_at: Instant,
}

/// What would happen if a query started now.
struct Forecast {
    query_seconds: f64,
    capacities: BTreeMap<NodeId, Capacity>,
    assignment: Assignment,
}

impl Scheduler {
    /// Counts a query that this node coordinates, until the result is dropped.
    pub fn acquire_slot(&self, ticket: &Ticket) -> Result<QuerySlot<'_>, RpcError> {
        let slot = self.intake.acquire_slot(ticket.accounts[0]);
        slot.inspect_err(|_| _ = self.metrics.refusals.inc())
    }

    /// Returns the rank of a query, for a comparison with others that need the same result. Until its
    /// cost is known, it counts as a scan, and a hedge as the last of all since it may be deferred.
    pub fn get_rank(&self, ticket: &Ticket) -> f64 {
        let query_seconds = ticket.state.lock().query_seconds;
        let (seconds, is_deferred) = match query_seconds > 0.0 {
            true => (query_seconds, false),
            false => (1e3, !ticket.client_wait.is_zero()),
        };
        let rank =
            (self.queue.lock().demotions()).compute_rank(&ticket.accounts, seconds, seconds, 0.0);
        rank + if is_deferred { RANK_COUNT as f64 } else { 0.0 }
    }

    /// Places the missing `jobs` of a query, or refuses it. `final_step` follows them on this node.
    pub async fn admit_jobs(
        &self,
        ticket: &Ticket,
        jobs: &[JobDescription],
        final_step: JobCost,
    ) -> Result<(), RpcError> {
        for cost in jobs.iter().map(|job| &job.cost).chain([&final_step]) {
            self.check_memory(*cost)?;
        }
        let class = WorkClass::for_admitted_final_step(ticket.state.lock().shape);
        let later_seconds = self.costs.predict_seconds(class, final_step.cpu_time);
        let estimate_latency = |forecast: &Forecast| {
            let placements = forecast.assignment.placements.iter();
            let capacity = self.estimate_capacity(self.node, ticket, later_seconds);
            placements.map(|x| x.expected_seconds).fold(0.0, f64::max)
                + capacity.estimate_deadline(later_seconds, later_seconds)
        };
        let mut forecast = self.forecast_jobs(ticket, jobs, later_seconds).await;
        let is_hedge = !ticket.client_wait.is_zero();
        if is_hedge {
            // A client hedges without knowing the cost. The first coordinator is not late until then.
            let delay = compute_hedge_delay(estimate_latency(&forecast)).min(MAX_HEDGE_DELAY);
            let start = ticket.arrival + delay.saturating_sub(ticket.client_wait);
            if start > Instant::now() {
                sleep_until(start).await;
                forecast = self.forecast_jobs(ticket, jobs, later_seconds).await;
            }
        }
        let node_seconds = &forecast.assignment.node_seconds;
        let final_capacity = self.estimate_capacity(self.node, ticket, later_seconds);
        let mut demands = (node_seconds.iter())
            .map(|(node, seconds)| (forecast.capacities[node], *seconds))
            .chain([(final_capacity, later_seconds)]);
        let query_seconds = forecast.query_seconds;
        if let Some(delay) =
            demands.find_map(|(capacity, x)| capacity.find_excessive_delay(x, is_hedge))
        {
            self.metrics.refusals.inc();
            (self.intake).record_refusal(ticket.accounts[0], ticket.state.lock().used_time);
            return Err(RpcError::over_capacity(format!(
                "the query needs {query_seconds:.2} s of CPU time, and would wait {delay:.1} s for other queries"
            )));
        }
        tracing::debug!(
            statement = ticket.log_id,
            job_count = jobs.len(),
            worker_count = node_seconds.len(),
            predicted_cpu_ms = (query_seconds * 1e3) as u64,
            predicted_ms = (estimate_latency(&forecast) * 1e3) as u64,
            "admitted a query"
        );
        self.record_assignment(ticket, &forecast);
        let mut state = ticket.state.lock();
        (state.query_seconds, state.later_seconds) = (query_seconds, later_seconds);
        state.final_estimate = Some(final_step.cpu_time);
        let keys = jobs.iter().map(|job| job.key);
        (state.placements).extend(keys.zip(forecast.assignment.placements));
        Ok(())
    }

    /// Ranks an admitted query by the `cpu_time` of later steps that far exceed their estimate.
    pub fn raise_later_cost(&self, ticket: &Ticket, cpu_time: Duration) {
        let mut state = ticket.state.lock();
        state.later_seconds = state.later_seconds.max(cpu_time.as_secs_f64());
        state.query_seconds = state.query_seconds.max(state.later_seconds);
    }

    /// Returns the placement of `job`, and makes one if the query was admitted without it.
    pub(super) async fn place_job(
        &self,
        ticket: &Ticket,
        kind: TaskKind,
        job: &JobDescription,
    ) -> Placement {
        if let Some(placement) = ticket.state.lock().placements.remove(&job.key) {
            return placement;
        }
        let candidate = self.build_candidate(ticket, kind, job);
        if kind == TaskKind::Merge {
            ticket.state.lock().add_merge(candidate.cpu_seconds);
            // The merges that start together add their costs meanwhile.
            tokio::task::yield_now().await;
        }
        let query_seconds = ticket
            .state
            .lock()
            .get_ranked_seconds(kind)
            .max(candidate.cpu_seconds);
        let mut forecast = self.forecast_candidates(ticket, &[candidate], query_seconds);
        self.record_assignment(ticket, &forecast);
        forecast.assignment.placements.remove(0)
    }

    fn build_candidate(&self, ticket: &Ticket, kind: TaskKind, job: &JobDescription) -> Candidate {
        let class = WorkClass {
            kind,
            is_job: true,
            shape: ticket.state.lock().shape,
        };
        let cpu_seconds = self.costs.predict_seconds(class, job.cost.cpu_time);
        let mut holders = job.holders.clone();
        holders.retain(|node| !self.failover.is_penalized(*node));
        if cpu_seconds <= MAX_LOCAL_SECONDS {
            holders.sort_by_key(|node| *node != self.node);
        }
        Candidate {
            cpu_seconds,
            holders,
            cached_at: None,
        }
    }

    async fn forecast_jobs(
        &self,
        ticket: &Ticket,
        jobs: &[JobDescription],
        later_seconds: f64,
    ) -> Forecast {
        let build_candidate = |job| self.build_candidate(ticket, TaskKind::Piece, job);
        let mut candidates = Vec::from_iter(jobs.iter().map(build_candidate));
        let mut keys = BTreeMap::<NodeId, Vec<Digest>>::new();
        for (job, candidate) in jobs.iter().zip(&candidates) {
            for node in &candidate.holders {
                keys.entry(*node).or_default().push(job.key);
            }
        }
        let total_seconds: f64 = candidates.iter().map(|job| job.cpu_seconds).sum();
        let probes = (keys.into_iter()).map(|(node, keys)| async move {
            (node, self.probe_holder(node, keys, total_seconds).await)
        });
        let states = BTreeMap::from_iter(join_all(probes).await);
        let mut query_seconds = later_seconds;
        for (job, candidate) in jobs.iter().zip(&mut candidates) {
            let get_claim = |node: &NodeId| Some((*states[node].get(&job.key)?, *node));
            let claim = candidate
                .holders
                .iter()
                .filter_map(get_claim)
                .min_by_key(|x| x.0);
            let claim = claim.filter(|(state, _)| *state != JobState::Missing);
            candidate.cached_at = claim.map(|(_, node)| node);
            // A hedge must not outrank the request that it repeats.
            let is_free =
                matches!(claim, Some((JobState::Cached, _))) && ticket.client_wait.is_zero();
            query_seconds +=
                JOB_OVERHEAD_SECONDS + if is_free { 0.0 } else { candidate.cpu_seconds };
        }
        self.forecast_candidates(ticket, &candidates, query_seconds)
    }

    /// Refreshes the load of `node`, and returns what it reports of `keys`.
    async fn probe_holder(
        &self,
        node: NodeId,
        keys: Vec<Digest>,
        job_seconds: f64,
    ) -> BTreeMap<Digest, JobState> {
        let round_trip = self.pool.get_round_trip(node).unwrap_or_default();
        if job_seconds < MIN_PROBED_SECONDS + 4.0 * round_trip.as_secs_f64() {
            return BTreeMap::new();
        }
        let (request, timeout) = (GetWorkerLoad(keys), 2 * round_trip + PROBE_MARGIN);
        let Ok(reply) = self.pool.call(node, &request, timeout).await else {
            return BTreeMap::new();
        };
        self.record_load(node, reply.load);
        request.0.into_iter().zip(reply.job_states).collect()
    }

    /// Answers [`GetWorkerLoad`].
    pub fn describe_load(&self, job_states: Vec<JobState>) -> WorkerLoad {
        let load = self.report_load();
        WorkerLoad { job_states, load }
    }

    fn forecast_candidates(
        &self,
        ticket: &Ticket,
        jobs: &[Candidate],
        query_seconds: f64,
    ) -> Forecast {
        let mut capacities = BTreeMap::new();
        for node in jobs.iter().flat_map(|job| &job.holders) {
            let estimate = || self.estimate_capacity(*node, ticket, query_seconds);
            capacities.entry(*node).or_insert_with(estimate);
        }
        Forecast {
            query_seconds,
            assignment: assign_jobs(jobs, &capacities),
            capacities,
        }
    }

    fn estimate_capacity(&self, node: NodeId, ticket: &Ticket, query_seconds: f64) -> Capacity {
        let accounts = &ticket.accounts;
        if node == self.node {
            return (self.report_load()).estimate_capacity(accounts, query_seconds, Duration::ZERO);
        }
        let round_trip = self.pool.get_round_trip(node).unwrap_or_default();
        self.access_report(node, |report| {
            report.estimate_capacity(accounts, query_seconds, round_trip)
        })
    }

    fn record_assignment(&self, ticket: &Ticket, forecast: &Forecast) {
        for (node, cpu_seconds) in &forecast.assignment.node_seconds {
            self.access_report(*node, |report| {
                report.add_job(&ticket.accounts, forecast.query_seconds, *cpu_seconds);
            });
        }
    }

    pub(super) fn record_load(&self, node: NodeId, report: LoadReport) {
        self.peer_loads.lock().insert(node, PeerLoad::new(report));
    }

    /// Calls `access` on the last report of `node`, extrapolated to now.
    fn access_report<T>(&self, node: NodeId, access: impl FnOnce(&mut LoadReport) -> T) -> T {
        let build_idle = || PeerLoad::new(LoadReport::for_idle_node(self.thread_count));
        let mut loads = self.peer_loads.lock();
        let load = loads.entry(node).or_insert_with(build_idle);
        if load.received_at.elapsed() > REPORT_LIFETIME {
            *load = build_idle();
        }
        load.report.advance_time(load.advanced_at.elapsed());
        load.advanced_at = Instant::now();
        access(&mut load.report)
    }
}

impl PeerLoad {
    fn new(report: LoadReport) -> Self {
        Self {
            report,
            received_at: Instant::now(),
            advanced_at: Instant::now(),
        }
    }
}
