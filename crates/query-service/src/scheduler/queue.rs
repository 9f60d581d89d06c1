//! The choice of the tasks that run on a node now, and of their thread counts. It does no I/O.
//!
//! Tasks run in order of their query's rank, and one of a lower rank preempts the others at once.

mod allotment;
#[cfg(test)]
mod tests;

use std::{cell::LazyCell, collections::BTreeMap, sync::Arc, time::Duration};

use tallyhouse_primitives::Digest;
use tokio::time::Instant;

use super::{
    executor::Gate,
    fairness::{Account, COST_CLASS_COUNT, Demotions, Usage, get_cost_class},
    load::{
        LoadReport, PlacementHints, RANK_COUNT, RankLoad, WINDOW_SECONDS, compute_max_delay,
        get_rank_index,
    },
    machine::{Claim, Demand, Siblings},
    placement::compute_memory_seconds,
    weight::Weight,
};

/// Ranks are computed again at most this often.
const REFRESH_INTERVAL: Duration = Duration::from_millis(20);
/// A smaller change in the cores that other services use is not worth a message to the siblings.
const MIN_BACKGROUND_CHANGE: f64 = 0.25;
/// The share of the node that the cheapest queries keep ahead of those that are overdue.
const PROTECTED_SHARE: f64 = 0.5;

/// The tasks of one kind of one query.
pub type GroupId = (u64, super::TaskKind);

pub struct TaskSpec {
    pub group: GroupId,
    /// Set if the task is the work of a job.
    pub job_key: Option<Digest>,
    pub accounts: [Account; 2],
    pub arrival: Instant,
    pub weight: Weight,
    /// The CPU time that the query needs on all nodes, from the start of the group on.
    pub query_seconds: f64,
    pub cpu_seconds: f64,
    pub memory_bytes: u64,
}

pub struct RunQueue {
    thread_count: usize,
    pub siblings: Siblings,
    /// See [`speed`](super::speed).
    pub time_factor: f64,
    pub steal_percent: u8,
    /// See [`PlacementHints::cluster_round_trip_us`].
    pub cluster_round_trip: Duration,
    claims: Vec<Claim>,
    /// The cores that the node's process uses outside its tasks.
    background_cores: f64,
    memory_bytes: u64,
    free_bytes: u64,
    /// Makes large tasks run one at a time.
    pub is_memory_scarce: bool,
    /// In order of rank.
    tasks: Vec<Task>,
    groups: BTreeMap<GroupId, Group>,
    usage: Usage,
    demotions: Demotions,
    /// The recent share of the machine's cores that each rank has taken.
    rank_shares: [f64; RANK_COUNT],
    /// The same by cost class, without the queries that are overdue.
    timely_shares: [f64; COST_CLASS_COUNT],
    /// The CPU time of recent tasks, and the core time that they were given.
    speed_sums: [f64; 2],
    charged_at: Instant,
    refreshed_at: Instant,
}

struct Group {
    accounts: [Account; 2],
    arrival: Instant,
    weight: Weight,
    query_seconds: f64,
    used_seconds: f64,
    remaining_seconds: f64,
    task_count: usize,
    /// Whether other queries have delayed it by more than admission allows.
    is_overdue: bool,
    rank: f64,
}

struct Task {
    gate: Arc<Gate>,
    group: GroupId,
    job_key: Option<Digest>,
    rank: f64,
    cpu_seconds: f64,
    memory_bytes: u64,
    /// The core time that it has been given.
    core_seconds: f64,
    /// The size of its thread pool, or 0 before it starts.
    pool_size: usize,
    core_count: usize,
    /// Whether the siblings may know of it.
    is_announced: bool,
}

/// A task leaves a fifth of the free memory, so that smaller tasks can preempt it.
pub fn get_max_task_bytes(free_bytes: u64) -> u64 {
    free_bytes / 5 * 4
}

impl Task {
    /// A task that has outrun its estimate is expected to go on in proportion.
    fn estimate_remaining_seconds(&self, speed: f64) -> f64 {
        let used_seconds = self.core_seconds * speed;
        (self.cpu_seconds - used_seconds)
            .abs()
            .max(used_seconds / 8.0)
    }
}

impl RunQueue {
    pub fn new(thread_count: usize, memory_bytes: u64, now: Instant) -> Self {
        Self {
            thread_count,
            memory_bytes,
            siblings: Siblings::default(),
            time_factor: tallyhouse_prover::get_assumed_time_factor(),
            steal_percent: 0,
            cluster_round_trip: Duration::ZERO,
            claims: Vec::new(),
            background_cores: 0.0,
            free_bytes: memory_bytes,
            is_memory_scarce: false,
            tasks: Vec::new(),
            groups: BTreeMap::new(),
            usage: Usage::default(),
            demotions: Demotions::default(),
            rank_shares: [0.0; RANK_COUNT],
            timely_shares: [0.0; COST_CLASS_COUNT],
            speed_sums: [0.0; 2],
            charged_at: now,
            refreshed_at: now,
        }
    }

    /// Returns the CPU time that a thread gets in a second. Ingest, consensus and other processes
    /// take the rest.
    fn get_speed(&self) -> f64 {
        ((self.speed_sums[0] + 1.0) / (self.speed_sums[1] + 1.0)).min(1.0)
    }

    /// Returns whether this node and its siblings have more threads than their machine has cores.
    pub fn has_contended_cores(&self) -> bool {
        self.siblings
            .count_shared_cores(self.thread_count)
            .is_some()
    }

    /// Counts the cores that this node can use, with its siblings if they contend for them.
    fn count_cores(&self) -> usize {
        (self.siblings.count_shared_cores(self.thread_count)).unwrap_or(self.thread_count)
    }

    pub fn demotions(&self) -> &Demotions {
        &self.demotions
    }

    pub fn set_background_cores(&mut self, cores: f64) {
        if (cores - self.background_cores).abs() > MIN_BACKGROUND_CHANGE {
            self.background_cores = cores;
            self.siblings.signal_change();
        }
    }

    pub fn record_sibling(&mut self, index: u16, demand: Demand, now: Instant) {
        self.advance_time(now);
        self.siblings.insert_demand(index, demand, now);
        self.assign_cores();
    }

    /// Takes back the cores of siblings that have stopped, and returns this node's demand.
    pub fn refresh_demand(&mut self, now: Instant) -> Demand {
        let load = self.report_own_load(now);
        self.assign_cores();
        (self.tasks.iter_mut()).for_each(|task| task.is_announced = true);
        let claims = self.claims.clone();
        Demand { claims, load }
    }

    pub fn add_task(&mut self, spec: TaskSpec, now: Instant) -> Arc<Gate> {
        self.advance_time(now);
        let group = self.groups.entry(spec.group).or_insert_with(|| {
            let seconds = spec.query_seconds.max(spec.cpu_seconds);
            let age_seconds = (now - spec.arrival).as_secs_f64();
            let weighted_seconds = seconds / spec.weight.get_value();
            Group {
                accounts: spec.accounts,
                arrival: spec.arrival,
                weight: spec.weight,
                query_seconds: seconds,
                used_seconds: 0.0,
                remaining_seconds: 0.0,
                task_count: 0,
                is_overdue: false,
                rank: (self.demotions).compute_rank(
                    &spec.accounts,
                    seconds,
                    weighted_seconds,
                    age_seconds,
                ),
            }
        });
        group.task_count += 1;
        let gate = Arc::new(Gate::default());
        let task = Task {
            gate: gate.clone(),
            group: spec.group,
            job_key: spec.job_key,
            rank: group.rank,
            cpu_seconds: spec.cpu_seconds,
            memory_bytes: spec.memory_bytes,
            core_seconds: 0.0,
            pool_size: 0,
            core_count: 0,
            is_announced: false,
        };
        let index = self.tasks.partition_point(|other| other.rank <= task.rank);
        self.tasks.insert(index, task);
        self.assign_cores();
        gate
    }

    /// Returns the first task of the job with `key`.
    pub fn find_job_task(&self, key: Digest) -> Option<Arc<Gate>> {
        let task = self.tasks.iter().find(|task| task.job_key == Some(key));
        task.map(|task| task.gate.clone())
    }

    pub fn set_blocked(&mut self, gate: &Gate, is_blocked: bool, now: Instant) {
        self.advance_time(now);
        gate.set_blocked(is_blocked);
        self.siblings.signal_change();
        self.assign_cores();
    }

    /// Releases the threads and the memory of a task. `cpu_time` is set if it has run.
    pub fn remove_task(&mut self, gate: &Arc<Gate>, cpu_time: Option<Duration>, now: Instant) {
        self.advance_time(now);
        let index = self.tasks.iter().position(|x| Arc::ptr_eq(&x.gate, gate));
        let task = self.tasks.remove(index.expect("a task is removed once"));
        if task.is_announced {
            self.siblings.signal_change();
        }
        if task.pool_size > 0 {
            self.free_bytes += task.memory_bytes;
        }
        if let Some(cpu_time) = cpu_time.filter(|_| task.pool_size == 1) {
            self.speed_sums[0] += cpu_time.as_secs_f64();
            self.speed_sums[1] += task.core_seconds;
        }
        match self.groups.get_mut(&task.group) {
            Some(group) if group.task_count > 1 => group.task_count -= 1,
            _ => drop(self.groups.remove(&task.group)),
        }
        self.assign_cores();
    }

    /// Cancels the started task with the most memory. Until it has stopped, no other is cancelled
    /// unless a larger one starts.
    pub fn cancel_largest_task(&mut self) {
        self.is_memory_scarce = true;
        let started = self.tasks.iter().filter(|task| task.pool_size > 0);
        if let Some(task) = started.max_by_key(|task| task.memory_bytes) {
            task.gate.cancel_task();
        }
    }

    /// Returns the load of this node and its siblings.
    pub fn report_load(&mut self, now: Instant) -> LoadReport {
        let mut report = self.report_own_load(now);
        if self.has_contended_cores() {
            self.siblings.add_loads(&mut report, now);
        }
        report
    }

    fn report_own_load(&mut self, now: Instant) -> LoadReport {
        self.advance_time(now);
        let speed = self.get_speed();
        let mut ranks = self.rank_shares.map(|share| RankLoad {
            backlog_ms: 0,
            share_permille: (share * 1e3).round() as u16,
        });
        let mut memory_seconds = 0.0;
        for task in &self.tasks {
            let memory_share = task.memory_bytes as f64 / self.memory_bytes as f64;
            memory_seconds +=
                compute_memory_seconds(memory_share, task.estimate_remaining_seconds(speed));
            let load = &mut ranks[get_rank_index(task.rank)];
            let remaining_ms = (task.estimate_remaining_seconds(speed) * 1e3).ceil();
            load.backlog_ms = load.backlog_ms.saturating_add(remaining_ms as u32);
        }
        let rank_count = ranks.iter().rposition(|load| *load != RankLoad::default());
        LoadReport {
            hints: PlacementHints {
                first_sibling_index: None,
                cluster_round_trip_us: self.cluster_round_trip.as_micros() as u32,
                background_millicores: (self.background_cores * 1e3) as u32,
                memory_ms: (memory_seconds * 1e3) as u32,
                time_factor_percent: (self.time_factor * 1e2).round() as u16,
                steal_percent: self.steal_percent,
            },
            millicores: (self.count_cores() as f64 * speed * 1e3) as u32,
            ranks: ranks[..rank_count.map_or(0, |index| index + 1)].to_vec(),
            demotions: self.demotions.clone(),
        }
    }

    /// Charges the running tasks for the time since the last call.
    fn advance_time(&mut self, now: Instant) {
        let elapsed_seconds = (now - self.charged_at).as_secs_f64();
        self.charged_at = now.max(self.charged_at);
        let is_refresh_due = now >= self.refreshed_at + REFRESH_INTERVAL;
        if is_refresh_due {
            let factor = (-(now - self.refreshed_at).as_secs_f64() / WINDOW_SECONDS).exp();
            self.refreshed_at = now;
            self.usage.decay_shares(factor);
            let averages = self
                .rank_shares
                .iter_mut()
                .chain(&mut self.timely_shares)
                .chain(&mut self.speed_sums);
            averages.for_each(|average| *average *= factor);
        }
        let weight = 1.0 - (-elapsed_seconds / WINDOW_SECONDS).exp();
        let (speed, machine_cores) = (self.get_speed(), self.count_cores() as f64);
        for task in self.tasks.iter_mut().filter(|task| task.core_count > 0) {
            let core_seconds = elapsed_seconds * task.core_count as f64;
            let share = weight * task.core_count as f64 / machine_cores;
            let group = (self.groups.get_mut(&task.group)).expect("a task has a group");
            task.core_seconds += core_seconds;
            group.used_seconds += core_seconds * speed;
            self.rank_shares[get_rank_index(task.rank)] += share;
            if !group.is_overdue {
                self.timely_shares[get_cost_class(group.query_seconds)] += share;
            }
            (self.usage).add_share(&group.accounts, group.query_seconds, share);
        }
        if is_refresh_due {
            self.refresh_ranks(now);
        }
    }

    fn refresh_ranks(&mut self, now: Instant) {
        let speed = self.get_speed();
        (self.groups.values_mut()).for_each(|group| group.remaining_seconds = 0.0);
        for task in &self.tasks {
            let group = (self.groups.get_mut(&task.group)).expect("a task has a group");
            group.remaining_seconds += task.estimate_remaining_seconds(speed);
        }
        // Queued work counts as usage, so that a flood is demoted before it has run.
        let mut usage = self.usage.clone();
        for group in self.groups.values() {
            let share = group.remaining_seconds / (WINDOW_SECONDS * self.thread_count as f64);
            usage.add_share(&group.accounts, group.query_seconds, share);
        }
        self.demotions = usage.compute_demotions();
        // An overdue query is not demoted for its own backlog.
        let overdue_demotions = LazyCell::new(|| self.usage.compute_demotions());
        // The siblings' queries are assumed to have the cost classes of this node's.
        let own_share: f64 = self.rank_shares.iter().sum();
        let machine_share =
            own_share + f64::from(self.has_contended_cores()) * self.siblings.sum_shares(now);
        let mut lower_share = 0.0;
        let first_unprotected_class = self.timely_shares.iter().position(|share| {
            lower_share += share;
            lower_share * machine_share > PROTECTED_SHARE * own_share
        });
        for group in self.groups.values_mut() {
            // The query is assumed to have got as far on the other nodes.
            let local_seconds = group.used_seconds + group.remaining_seconds;
            let total_seconds = group.query_seconds.max(local_seconds);
            let age_seconds = (now - group.arrival).as_secs_f64();
            group.rank = self.demotions.compute_rank(
                &group.accounts,
                total_seconds,
                total_seconds * group.remaining_seconds / local_seconds / group.weight.get_value(),
                age_seconds,
            );
            let idle_seconds = local_seconds / (speed * self.thread_count as f64);
            group.is_overdue |= age_seconds > idle_seconds + compute_max_delay(idle_seconds, false);
            // Admission then counts its backlog as ahead of that class, and refuses more queries.
            if let Some(class) = first_unprotected_class.filter(|_| group.is_overdue) {
                let fraction = (group.rank / RANK_COUNT as f64).clamp(0.0, 0.99);
                let demotion = overdue_demotions.get_demotion(&group.accounts, total_seconds);
                group.rank = group.rank.min(class as f64 - 1.0 + fraction + demotion);
            }
        }
        for task in &mut self.tasks {
            task.rank = self.groups[&task.group].rank;
        }
        (self.tasks).sort_by(|left, right| left.rank.total_cmp(&right.rank));
    }
}
