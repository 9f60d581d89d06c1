//! The decision to answer a query, which a coordinator makes once, before any proving.
//!
//! Only the work of lower ranks delays a query. So an overload refuses the most expensive queries,
//! and those of keys and tables above their share, long before any other.
//!
//! Coordinators that decide at the same moment all see the same idle workers. So the first pieces of a
//! query carry the backlog that its admission allows, and workers refuse them behind a longer one.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_rpc::RpcError;
use tallyhouse_runtime::Consumer;
use tokio::time::{Instant, sleep_until};

use super::{
    JobCost, JobDescription, Scheduler, TaskKind, Ticket,
    cost_model::WorkClass,
    intake::QuerySlot,
    jobs::compute_hedge_delay,
    load::{Capacity, RANK_COUNT},
    messages::JobState,
    placement::{Assignment, Candidate, Placement, assign_jobs},
};

/// A shorter job costs less to run here than to transfer and verify.
const MAX_LOCAL_SECONDS: f64 = 0.12;

/// The CPU time of planning, sending and checking a job.
const JOB_OVERHEAD_SECONDS: f64 = 0.01;
/// A hedge must start before its header expires, or one coordinator could withhold a long query.
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(6);

/// What would happen if a query started now.
struct Forecast {
    query_seconds: f64,
    capacities: BTreeMap<NodeId, Capacity>,
    assignment: Assignment,
}

/// Delays a client's hedge until its first coordinator is late for a query of `expected_seconds`,
/// which the client does not know. Returns whether it has waited.
async fn defer_hedge(ticket: &Ticket, expected_seconds: f64) -> bool {
    let delay = compute_hedge_delay(expected_seconds).min(MAX_HEDGE_DELAY);
    let start = ticket.arrival + delay.saturating_sub(ticket.client_wait);
    let is_early = !ticket.client_wait.is_zero() && start > Instant::now();
    if is_early {
        sleep_until(start).await;
    }
    is_early
}

impl Scheduler {
    /// Counts a query that this node coordinates, until the result is dropped.
    pub fn acquire_slot(&self, ticket: &Ticket) -> Result<QuerySlot<'_>, RpcError> {
        let slot = self
            .intake
            .acquire_slot(ticket.accounts[0], ticket.is_continuation);
        slot.inspect_err(|_| _ = self.metrics.refusals.inc())
    }

    /// Returns the rank of a query, for a comparison with others that need the same result. Until its
    /// cost is known, it counts as a scan, and a hedge as the last of all since it may be deferred.
    pub fn get_rank(&self, ticket: &Ticket) -> f64 {
        let query_seconds = ticket.state.lock().query_seconds;
        // The queries of one plan have the same waiter count, but at different times.
        let weight = ticket.state.lock().weight.get_own_value();
        let (seconds, is_deferred) = match query_seconds > 0.0 {
            true => (query_seconds, false),
            false => (1e3, !ticket.client_wait.is_zero()),
        };
        let rank = (self.queue.lock().demotions()).compute_rank(
            &ticket.accounts,
            seconds,
            seconds / weight,
            0.0,
        );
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
        let predict_seconds = |job| {
            self.build_candidate(ticket, TaskKind::Piece, job)
                .cpu_seconds
        };
        let piece_seconds = jobs.iter().map(predict_seconds).sum();
        let (plan_id, shape) = {
            let state = ticket.state.lock();
            (state.weight.plan_id, state.shape)
        };
        let class = WorkClass::for_admitted_final_step(shape);
        let final_seconds = self.costs.predict_seconds(class, final_step.cpu_time);
        let known_seconds = (self.costs).predict_later_seconds(plan_id, shape, piece_seconds);
        let later_seconds = final_seconds.max(known_seconds);
        let estimate_latency = |forecast: &Forecast| {
            let placements = forecast.assignment.placements.iter();
            let capacity = self.estimate_capacity(self.node, ticket, later_seconds);
            placements.map(|x| x.expected_seconds).fold(0.0, f64::max)
                + capacity.estimate_deadline(later_seconds, final_seconds)
        };
        let mut forecast = self.forecast_jobs(ticket, jobs, later_seconds).await;
        if defer_hedge(ticket, estimate_latency(&forecast)).await {
            forecast = self.forecast_jobs(ticket, jobs, later_seconds).await;
        }
        let machine_seconds = &forecast.assignment.machine_seconds;
        let final_capacity = self.estimate_capacity(self.node, ticket, later_seconds);
        let mut demands = (forecast.capacities.values())
            .filter_map(|capacity| Some((*capacity, *machine_seconds.get(&capacity.machine)?)))
            .chain([(final_capacity, final_seconds)]);
        let query_seconds = forecast.query_seconds;
        if let Some(delay) =
            demands.find_map(|(capacity, x)| capacity.find_excessive_delay(x, ticket))
        {
            self.metrics.refusals.inc();
            let planning_time = ticket.state.lock().used_time;
            (self.intake).record_refusal(ticket.accounts[0], ticket.is_continuation, planning_time);
            return Err(RpcError::over_capacity(format!(
                "the query needs {query_seconds:.2} s of CPU time, and would wait {delay:.1} s for other queries"
            )));
        }
        tracing::debug!(
            statement = ticket.log_id,
            job_count = jobs.len(),
            worker_count = machine_seconds.len(),
            predicted_cpu_ms = (query_seconds * 1e3) as u64,
            predicted_ms = (estimate_latency(&forecast) * 1e3) as u64,
            "admitted a query"
        );
        self.record_assignment(ticket, &forecast);
        let mut state = ticket.state.lock();
        (state.query_seconds, state.later_seconds) = (query_seconds, later_seconds);
        state.admitted_at.get_or_insert_with(Instant::now);
        state.final_estimate = Some(final_step.cpu_time);
        let keys = jobs.iter().map(|job| job.key);
        (state.placements).extend(keys.zip(forecast.assignment.placements));
        Ok(())
    }

    /// Refuses a job of `ticket` if this machine's backlog for it exceeds `max_backlog_ms`.
    pub(super) fn check_backlog(
        &self,
        ticket: &Ticket,
        max_backlog_ms: u32,
    ) -> Result<(), RpcError> {
        let query_seconds = ticket.state.lock().query_seconds;
        let backlog_seconds = self.report_load().estimate_backlog(ticket, query_seconds);
        if backlog_seconds * 1e3 <= f64::from(max_backlog_ms) {
            return Ok(());
        }
        Err(RpcError::over_capacity(format!(
            "the query needs {query_seconds:.2} s of CPU time, and would wait {backlog_seconds:.1} s for other queries at node {}",
            self.node
        )))
    }

    /// Ranks an admitted query, and later ones like it, by the `cpu_time` of later steps that far
    /// exceed their estimate. Its pieces are proved, so it is never refused, but a hedge is deferred.
    pub async fn raise_later_cost(&self, ticket: &Ticket, cpu_time: Duration) {
        let seconds = cpu_time.as_secs_f64();
        {
            let mut state = ticket.state.lock();
            let piece_seconds = state.query_seconds - state.later_seconds;
            let plan_id = state.weight.plan_id;
            (self.costs).record_later_seconds(plan_id, state.shape, piece_seconds, seconds);
            state.later_seconds = state.later_seconds.max(seconds);
            state.query_seconds = state.query_seconds.max(state.later_seconds);
        }
        let capacity = self.estimate_capacity(self.node, ticket, seconds);
        defer_hedge(ticket, capacity.estimate_latency(seconds)).await;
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
        self.missing_copies
            .remove_holders(&job.holders, &mut holders);
        if cpu_seconds <= MAX_LOCAL_SECONDS {
            holders.sort_by_key(|node| *node != self.node);
        }
        Candidate {
            cpu_seconds,
            memory_share: job.cost.memory_bytes as f64
                / self.memory.get_limit(Consumer::Proving) as f64,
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
            (
                node,
                self.probe_holder(ticket, node, keys, total_seconds).await,
            )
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

    fn forecast_candidates(
        &self,
        ticket: &Ticket,
        jobs: &[Candidate],
        query_seconds: f64,
    ) -> Forecast {
        let mut capacities = BTreeMap::<_, Capacity>::new();
        for node in jobs.iter().flat_map(|job| &job.holders) {
            let estimate = || self.estimate_capacity(*node, ticket, query_seconds);
            capacities.entry(*node).or_insert_with(estimate);
        }
        // This machine also checks every result, while the other jobs are still running.
        let own_machine = self.get_own_machine();
        for capacity in capacities.values_mut().filter(|x| x.machine == own_machine) {
            capacity.ahead_seconds += JOB_OVERHEAD_SECONDS * (jobs.len() - 1) as f64;
        }
        Forecast {
            query_seconds,
            assignment: assign_jobs(jobs, &capacities),
            capacities,
        }
    }

    fn record_assignment(&self, ticket: &Ticket, forecast: &Forecast) {
        for (machine, cpu_seconds) in &forecast.assignment.machine_seconds {
            let cpu_seconds = cpu_seconds * self.get_time_ratio(*machine);
            (self.peer_loads.lock().extrapolate_report(*machine)).add_job(
                ticket,
                forecast.query_seconds,
                cpu_seconds,
            );
        }
    }
}
