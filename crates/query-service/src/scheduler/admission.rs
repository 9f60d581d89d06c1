//! The decision to answer a query, which a coordinator makes once, before any proving.
//!
//! Only the work of lower ranks delays a query. So an overload refuses the most expensive queries,
//! and those of keys and tables above their share, long before any other.
//!
//! Coordinators that decide at the same moment all see the same idle workers. So the first pieces of a
//! query carry the backlog that its admission allows, and workers refuse them behind a longer one.

use std::{collections::BTreeMap, future::pending, time::Duration};

use futures::future::join_all;
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_rpc::RpcError;
use tallyhouse_runtime::Consumer;
use tokio::time::{Instant, sleep_until};

use super::{
    JobCost, JobDescription, JobGroup, Scheduler, TaskKind, TeamChoice, Ticket,
    cost_model::WorkClass,
    intake::QuerySlot,
    jobs::compute_hedge_delay,
    load::{Capacity, RANK_COUNT, compute_max_delay},
    messages::JobState,
    placement::{Assignment, Candidate, Placement, assign_jobs},
    teams::choose_teams,
};

/// A shorter job costs less to run here than to transfer and verify.
const MAX_LOCAL_SECONDS: f64 = 0.12;

/// The CPU time of planning, sending and checking a job.
const JOB_OVERHEAD_SECONDS: f64 = 0.01;
/// A hedge must start before its header expires, or one coordinator could withhold a long query.
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(6);
/// A node counts as overloaded for this long after it has refused a query that is no hedge.
const OVERLOAD_PERIOD: Duration = Duration::from_secs(1);

/// What would happen if a query started now.
struct Forecast {
    query_seconds: f64,
    capacities: BTreeMap<NodeId, Capacity>,
    assignment: Assignment,
    /// One for each group of jobs.
    teams: Vec<Option<TeamChoice>>,
}

/// What each probed node has reported of the jobs that it could run.
type JobStates = BTreeMap<NodeId, BTreeMap<Digest, JobState>>;

fn get_joint_state(states: &JobStates, key: Digest, team: &[NodeId]) -> JobState {
    let state = team.last().and_then(|leader| states.get(leader)?.get(&key));
    state.copied().unwrap_or(JobState::Missing)
}

impl Forecast {
    /// Chooses the teams of `groups`, and moves their `jobs` to them.
    fn assign_teams(&mut self, groups: &[JobGroup], mut jobs: Vec<Candidate>, states: &JobStates) {
        self.teams = choose_teams(groups, &jobs, &self.assignment.placements, &self.capacities);
        let chosen = groups.iter().zip(&self.teams);
        let chosen = chosen.filter_map(|(group, team)| Some((group, team.as_ref()?)));
        for (group, team) in chosen.clone() {
            let is_shared = get_joint_state(states, group.key, &team.nodes) != JobState::Missing;
            for (index, node) in group.job_indexes.iter().zip(&team.nodes) {
                (jobs[*index].holders, jobs[*index].cached_at) =
                    (vec![*node], is_shared.then_some(*node));
            }
        }
        self.assignment = assign_jobs(&jobs, &self.capacities);
        for (group, team) in chosen {
            for index in &group.job_indexes {
                self.assignment.placements[*index].expected_seconds = team.expected_seconds;
            }
        }
    }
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
    /// Returns a team for those of `groups` whose joint job replaces their jobs.
    pub async fn admit_jobs(
        &self,
        ticket: &Ticket,
        jobs: &[JobDescription],
        groups: &[JobGroup],
        final_step: JobCost,
    ) -> Result<Vec<Option<TeamChoice>>, RpcError> {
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
        let mut forecast = self
            .forecast_jobs(ticket, jobs, groups, later_seconds)
            .await;
        if defer_hedge(ticket, estimate_latency(&forecast)).await {
            forecast = self
                .forecast_jobs(ticket, jobs, groups, later_seconds)
                .await;
        }
        let machine_seconds = &forecast.assignment.machine_seconds;
        let final_capacity = self.estimate_capacity(self.node, ticket, later_seconds);
        let mut demands = (forecast.capacities.values())
            .filter_map(|capacity| Some((*capacity, *machine_seconds.get(&capacity.machine)?)))
            .chain([(final_capacity, final_seconds)]);
        let query_seconds = forecast.query_seconds;
        if let Some(delay) = demands
            .find_map(|(capacity, x)| capacity.find_excessive_delay(x, ticket, query_seconds))
        {
            self.metrics.refusals.inc();
            let planning_time = ticket.state.lock().used_time;
            (self.intake).record_refusal(ticket.accounts[0], ticket.is_continuation, planning_time);
            if ticket.client_wait.is_zero() {
                self.last_refusal.send_replace(Some(Instant::now()));
            }
            return Err(RpcError::over_capacity(format!(
                "the query needs {query_seconds:.2} s of CPU time, and would wait {delay:.1} s for other queries"
            )));
        }
        tracing::debug!(
            statement = ticket.log_id,
            job_count = jobs.len(),
            group_count = groups.len(),
            team_count = forecast.teams.iter().flatten().count(),
            worker_count = machine_seconds.len(),
            predicted_cpu_ms = (query_seconds * 1e3) as u64,
            predicted_ms = (estimate_latency(&forecast) * 1e3) as u64,
            "admitted a query"
        );
        self.record_assignment(ticket, &forecast);
        let mut state = ticket.state.lock();
        (state.query_seconds, state.later_seconds) = (query_seconds, later_seconds);
        let is_first = state.admitted_at.is_none();
        let admitted_at = *state.admitted_at.get_or_insert_with(Instant::now);
        let max_delay = compute_max_delay(final_seconds / final_capacity.cores, false);
        state.start_deadline = (is_first && jobs.is_empty() && !ticket.is_continuation)
            .then(|| admitted_at + Duration::from_secs_f64(max_delay));
        state.final_estimate = Some(final_step.cpu_time);
        let keys = jobs.iter().map(|job| job.key);
        (state.placements).extend(keys.zip(forecast.assignment.placements));
        // A joint job gets the placement of its leader's share. If it fails, its shares are placed anew.
        for (group, _) in groups.iter().zip(&forecast.teams).filter(|x| x.1.is_some()) {
            for index in &group.job_indexes {
                let placement = state.placements.remove(&jobs[*index].key);
                state.placements.extend(placement.map(|x| (group.key, x)));
            }
        }
        Ok(forecast.teams)
    }

    /// Returns a refusal once the proof of a query has not started within the delay that admission allows,
    /// and the node still refuses new queries. At the onset of an overload the forecasts are too low, since
    /// they lack the speed of a busy machine. Such a refusal wastes no proof.
    pub(super) async fn wait_for_late_refusal(&self, ticket: &Ticket) -> RpcError {
        let Some(deadline) = ticket.state.lock().start_deadline.take() else {
            return pending().await;
        };
        sleep_until(deadline).await;
        let is_recent =
            |time: &Option<Instant>| time.is_some_and(|x| x.elapsed() < OVERLOAD_PERIOD);
        _ = self.last_refusal.subscribe().wait_for(is_recent).await;
        self.metrics.refusals.inc();
        RpcError::over_capacity(format!(
            "the query has waited {:.1} s for other queries",
            ticket.arrival.elapsed().as_secs_f64()
        ))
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
        ticket.state.lock().start_deadline = None;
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
        holders.retain(|node| !self.is_avoided(*node));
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
        groups: &[JobGroup],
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
        for group in groups {
            for leader in group.teams.iter().filter_map(|team| team.last()) {
                (keys.entry(*leader)).and_modify(|keys| keys.push(group.key));
            }
        }
        let total_seconds: f64 = candidates.iter().map(|job| job.cpu_seconds).sum();
        let is_required = groups.iter().any(|group| group.is_preferred);
        let probes = (keys.into_iter()).map(|(node, keys)| async move {
            (
                node,
                self.probe_holder(ticket, node, keys, total_seconds, is_required)
                    .await,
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
        let mut groups = groups.to_vec();
        for group in &mut groups {
            if self.narrow_teams(group, &candidates, &states) == JobState::Cached
                && ticket.client_wait.is_zero()
            {
                query_seconds -=
                    (group.job_indexes.iter().map(|x| candidates[*x].cpu_seconds)).sum::<f64>();
            }
        }
        let mut forecast = self.forecast_candidates(ticket, &candidates, query_seconds);
        if !groups.is_empty() {
            forecast.assign_teams(&groups, candidates, &states);
        }
        forecast
    }

    /// Keeps the teams of `group` whose nodes have all answered their probe with `states`, or else the one
    /// that has its joint piece. Returns the state of that piece.
    fn narrow_teams(
        &self,
        group: &mut JobGroup,
        jobs: &[Candidate],
        states: &JobStates,
    ) -> JobState {
        let indexes = &group.job_indexes;
        let can_prove = |(node, index): (&NodeId, &usize)| {
            jobs[*index].holders.contains(node) && !states[node].is_empty()
        };
        group.teams.retain(|team| {
            team.iter().zip(indexes).all(can_prove)
                && (group.is_preferred || !self.failed_teams.is_avoided(team[0].cluster))
        });
        let get_state = |team: &Vec<NodeId>| get_joint_state(states, group.key, team);
        let state = group
            .teams
            .iter()
            .map(get_state)
            .min()
            .unwrap_or(JobState::Missing);
        let has_cached_share = indexes.iter().any(|x| jobs[*x].cached_at.is_some());
        group.is_preferred |= state != JobState::Missing;
        group.teams.retain(|team| {
            get_state(team) == state && (state != JobState::Missing || !has_cached_share)
        });
        state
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
            teams: Vec::new(),
        }
    }

    fn record_assignment(&self, ticket: &Ticket, forecast: &Forecast) {
        for (machine, cpu_seconds) in &forecast.assignment.machine_seconds {
            self.record_job(*machine, ticket, forecast.query_seconds, *cpu_seconds);
        }
    }

    /// Adds `cpu_seconds` of a query of `query_seconds` to the last report of `node`.
    pub(super) fn record_job(
        &self,
        node: NodeId,
        ticket: &Ticket,
        query_seconds: f64,
        cpu_seconds: f64,
    ) {
        let cpu_seconds = cpu_seconds * self.get_time_ratio(node);
        (self.peer_loads.lock().extrapolate_report(node)).add_job(
            ticket,
            query_seconds,
            cpu_seconds,
        );
    }
}
