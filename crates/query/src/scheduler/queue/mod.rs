//! The choice of the tasks that run on a node now, and of their thread counts. It does no I/O.
//!
//! Tasks run in order of their query's rank, and one of a lower rank preempts the others at once.

<<<<<<< HEAD:crates/query/src/scheduler/queue.rs
use std::{cell::LazyCell, collections::BTreeMap, sync::Arc, time::Duration};
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd):crates/query/src/scheduler/queue.rs
use std::{collections::BTreeMap, sync::Arc, time::Duration};
=======
mod allotment;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, sync::Arc, time::Duration};
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd):crates/query/src/scheduler/queue/mod.rs

use tokio::time::Instant;

use super::{
    executor::Gate,
<<<<<<< HEAD:crates/query/src/scheduler/queue.rs
    fairness::{Account, COST_CLASS_COUNT, Demotions, Usage, get_cost_class},
    load::{LoadReport, RANK_COUNT, RankLoad, compute_max_delay, get_rank_index},
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd):crates/query/src/scheduler/queue.rs
    fairness::{Account, Demotions, Usage},
    load::{LoadReport, RANK_COUNT, RankLoad, get_rank_index},
=======
    fairness::{Account, Demotions, Usage},
    load::{LoadReport, RANK_COUNT, RankLoad, WINDOW_SECONDS, get_rank_index},
    machine::{Claim, Demand, Siblings},
    placement::compute_memory_seconds,
    weight::Weight,
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd):crates/query/src/scheduler/queue/mod.rs
};

/// Ranks are computed again at most this often.
const REFRESH_INTERVAL: Duration = Duration::from_millis(20);
<<<<<<< HEAD:crates/query/src/scheduler/queue.rs
/// A task takes a core for each this much of its CPU time, even if others wait. It gets more only if
/// they are idle.
const MAX_SECONDS_PER_CORE: f64 = 0.8;
/// A proof's sequential phases leave its further threads idle: four threads use under two cores.
const THREADS_PER_EXTRA_CORE: usize = 3;
/// A shorter task gains nothing from a second thread.
const MIN_PARALLEL_SECONDS: f64 = 0.08;
/// The share of the node that the cheapest queries keep ahead of those that are overdue.
const PROTECTED_SHARE: f64 = 0.5;
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd):crates/query/src/scheduler/queue.rs
/// A task takes a core for each this much of its CPU time, even if others wait. It gets more only if
/// they are idle.
const MAX_SECONDS_PER_CORE: f64 = 0.8;
/// A proof's sequential phases leave its further threads idle: four threads use under two cores.
const THREADS_PER_EXTRA_CORE: usize = 3;
/// A shorter task gains nothing from a second thread.
const MIN_PARALLEL_SECONDS: f64 = 0.08;
=======
/// A smaller change in the cores that other services use is not worth a message to the siblings.
const MIN_BACKGROUND_CHANGE: f64 = 0.25;
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd):crates/query/src/scheduler/queue/mod.rs

/// The tasks of one kind of one query.
pub type GroupId = (u64, super::TaskKind);

pub struct TaskSpec {
    pub group: GroupId,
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
<<<<<<< HEAD:crates/query/src/scheduler/queue.rs
                is_overdue: false,
                rank: (self.demotions).compute_rank(&spec.accounts, seconds, seconds, age_seconds),
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd):crates/query/src/scheduler/queue.rs
                rank: (self.demotions).compute_rank(&spec.accounts, seconds, seconds, age_seconds),
=======
                rank: (self.demotions).compute_rank(
                    &spec.accounts,
                    seconds,
                    weighted_seconds,
                    age_seconds,
                ),
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd):crates/query/src/scheduler/queue/mod.rs
            }
        });
        group.task_count += 1;
        let gate = Arc::new(Gate::default());
        let task = Task {
            gate: gate.clone(),
            group: spec.group,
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

<<<<<<< HEAD:crates/query/src/scheduler/queue.rs
    /// Cancels the started task with the largest reservation. It stays the largest until it has
    /// released its memory, so repeated calls cancel no other.
    pub fn cancel_largest_task(&mut self) {
        self.is_memory_scarce = true;
        let started = self.tasks.iter().filter(|task| task.pool_size > 0);
        if let Some(task) = started.max_by_key(|task| task.memory_bytes) {
            task.gate.cancel_task();
        }
    }

||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd):crates/query/src/scheduler/queue.rs
=======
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
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd):crates/query/src/scheduler/queue/mod.rs
    pub fn report_load(&mut self, now: Instant) -> LoadReport {
        let mut report = self.report_own_load(now);
        self.siblings.add_loads(&mut report, now);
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
            machine_index: 0,
            background_millicores: (self.background_cores * 1e3) as u32,
            memory_ms: (memory_seconds * 1e3) as u32,
            millicores: (self.siblings.count_shared_cores(self.thread_count) as f64 * speed * 1e3)
                as u32,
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
        let (speed, machine_cores) = (
            self.get_speed(),
            self.siblings.count_shared_cores(self.thread_count) as f64,
        );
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
        let mut lower_share = 0.0;
        let first_unprotected_class = self.timely_shares.iter().position(|share| {
            lower_share += share;
            lower_share > PROTECTED_SHARE
        });
        for group in self.groups.values_mut() {
            // The query is assumed to have got as far on the other nodes.
            let local_seconds = group.used_seconds + group.remaining_seconds;
            let total_seconds = group.query_seconds.max(local_seconds);
            let age_seconds = (now - group.arrival).as_secs_f64();
            group.rank = self.demotions.compute_rank(
                &group.accounts,
                total_seconds,
<<<<<<< HEAD:crates/query/src/scheduler/queue.rs
                total_seconds * group.remaining_seconds / local_seconds,
                age_seconds,
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd):crates/query/src/scheduler/queue.rs
                total_seconds * group.remaining_seconds / local_seconds,
                (now - group.arrival).as_secs_f64(),
=======
                total_seconds * group.remaining_seconds / local_seconds / group.weight.get_value(),
                (now - group.arrival).as_secs_f64(),
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd):crates/query/src/scheduler/queue/mod.rs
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
<<<<<<< HEAD:crates/query/src/scheduler/queue.rs

    /// A preempted task keeps its memory. So the more a query costs, the more it leaves to others.
    fn has_memory_for(&self, task: &Task) -> bool {
        let [used_share, task_share] = [self.memory_bytes - self.free_bytes, task.memory_bytes]
            .map(|byte_count| byte_count as f64 / self.memory_bytes as f64);
        let max_share = match self.is_memory_scarce {
            true => 0.0,
            false => (1.0 - self.groups[&task.group].query_seconds.log2() / 10.0).max(0.5),
        };
        task.memory_bytes <= get_max_task_bytes(self.free_bytes)
            && (used_share + task_share <= max_share || used_share <= 0.2 || task_share <= 0.02)
    }

    fn assign_cores(&mut self) {
        let (mut free_count, mut may_start) = (self.thread_count, true);
        let max_core_count = 1 + (self.thread_count - 1).div_ceil(THREADS_PER_EXTRA_CORE);
        // The index and the core count of each task that runs.
        let mut running = Vec::new();
        for (index, task) in self.tasks.iter().enumerate() {
            if free_count == 0 {
                break;
            }
            if task.pool_size == 0 {
                // Behind a task that waits for memory, only those run that will release some.
                may_start &= self.has_memory_for(task);
                if !may_start {
                    continue;
                }
                self.free_bytes -= task.memory_bytes;
            }
            let demand = (task.cpu_seconds / MAX_SECONDS_PER_CORE).ceil() as usize;
            let core_count = demand.clamp(1, free_count.min(max_core_count));
            free_count -= core_count;
            running.push((index, core_count));
        }
        let can_grow =
            |task: &Task| task.pool_size != 1 && task.cpu_seconds >= MIN_PARALLEL_SECONDS;
        let growing = running.iter_mut().filter(|x| can_grow(&self.tasks[x.0]));
        let mut growing = Vec::from_iter(growing);
        for index in (0..growing.len()).cycle().take(free_count) {
            growing[index].1 = max_core_count.min(growing[index].1 + 1);
        }
        let mut running = running.into_iter().peekable();
        for (index, task) in self.tasks.iter_mut().enumerate() {
            let core_count = running.next_if(|x| x.0 == index).map_or(0, |x| x.1);
            if core_count != task.core_count {
                task.core_count = core_count;
                let thread_count =
                    core_count + core_count.saturating_sub(1) * (THREADS_PER_EXTRA_CORE - 1);
                task.gate
                    .set_thread_count(thread_count.min(self.thread_count));
            }
            if core_count > 0 && task.pool_size == 0 {
                // A pool of one thread is the most efficient, but cannot use cores that become idle.
                let is_serial = core_count == 1 && task.cpu_seconds <= MAX_SECONDS_PER_CORE / 2.0;
                task.pool_size = if is_serial { 1 } else { self.thread_count };
                task.gate.signal_start(task.pool_size);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_ledger::TableId;
    use tallyhouse_primitives::Identity;

    use super::{super::TaskKind, *};

    fn add_task(queue: &mut RunQueue, query_ms: u64, cpu_ms: u64, memory_bytes: u64) -> Arc<Gate> {
        let spec = TaskSpec {
            group: (query_ms, TaskKind::Piece),
            accounts: [Account::Key(Identity([1; 32])), Account::Table(TableId(1))],
            arrival: queue.charged_at,
            query_seconds: query_ms as f64 / 1e3,
            cpu_seconds: cpu_ms as f64 / 1e3,
            memory_bytes,
        };
        queue.add_task(spec, queue.charged_at)
    }

    #[test]
    fn cheaper_queries_narrow_and_preempt_a_scan_until_they_end() {
        let now = Instant::now();
        let mut queue = RunQueue::new(4, 1_000, now);
        let scan = add_task(&mut queue, 20_000, 2_000, 0);
        let medium = add_task(&mut queue, 3_000, 3_000, 0);
        assert_eq!([&scan, &medium].map(|x| x.get_thread_count()), [4, 4]);
        let first = add_task(&mut queue, 50, 50, 0);
        assert_eq!([&scan, &first].map(|x| x.get_thread_count()), [1, 1]);
        let second = add_task(&mut queue, 60, 60, 0);
        assert_eq!([&scan, &second].map(|x| x.get_thread_count()), [0, 1]);
        queue.remove_task(&medium, None, now);
        assert_eq!(scan.get_thread_count(), 4);
    }

    #[test]
    fn a_large_scan_leaves_memory_for_a_smaller_one() {
        let mut queue = RunQueue::new(4, 1_000, Instant::now());
        let large = [(); 4].map(|()| add_task(&mut queue, 60_000, 300, 240));
        assert_eq!(
            large.map(|x| x.get_thread_count() > 0),
            [true, true, false, false]
        );
        assert!(add_task(&mut queue, 1_000, 300, 400).get_thread_count() > 0);
    }

    #[test]
    fn memory_pressure_cancels_only_the_largest_started_task() {
        let mut queue = RunQueue::new(4, 1_000, Instant::now());
        let tasks = [100, 300, 700].map(|bytes| add_task(&mut queue, 300, 300, bytes));
        queue.cancel_largest_task();
        queue.cancel_largest_task();
        assert_eq!(tasks.map(|x| x.is_cancelled()), [false, true, false]);
    }

    #[test]
    fn scarce_memory_serializes_only_large_tasks() {
        let mut queue = RunQueue::new(4, 1_000, Instant::now());
        queue.is_memory_scarce = true;
        let tasks = [(300, 240), (300, 240), (50, 10)]
            .map(|(ms, bytes)| add_task(&mut queue, ms, ms, bytes));
        assert_eq!(tasks.map(|x| x.get_thread_count() > 0), [true, false, true]);
    }

    #[test]
    fn memory_bounds_large_tasks_without_blocking_cheap_ones() {
        let now = Instant::now();
        let mut queue = RunQueue::new(4, 1_000, now);
        let [first, second] = [(); 2].map(|()| add_task(&mut queue, 9_000, 300, 800));
        let cheap = add_task(&mut queue, 50, 50, 100);
        let thread_counts = [&first, &second, &cheap].map(|x| x.get_thread_count());
        assert_eq!(thread_counts, [4, 0, 1]);
        queue.remove_task(&first, None, now);
        queue.remove_task(&cheap, None, now);
        assert_eq!(second.get_thread_count(), 4);
        queue.remove_task(&second, None, now);
        assert_eq!((queue.free_bytes, queue.groups.len()), (1_000, 0));
    }
||||||| parent of 8de29e5 (Keep the work that CI refused after 0940dcd):crates/query/src/scheduler/queue.rs

    /// A preempted task keeps its memory. So the more a query costs, the more it leaves to others.
    fn has_memory_for(&self, task: &Task) -> bool {
        let [used_share, task_share] = [self.memory_bytes - self.free_bytes, task.memory_bytes]
            .map(|byte_count| byte_count as f64 / self.memory_bytes as f64);
        let max_share = match self.is_memory_scarce {
            true => 0.0,
            false => (1.0 - self.groups[&task.group].query_seconds.log2() / 10.0).max(0.5),
        };
        task.memory_bytes <= get_max_task_bytes(self.free_bytes)
            && (used_share + task_share <= max_share || used_share <= 0.2 || task_share <= 0.02)
    }

    fn assign_cores(&mut self) {
        let (mut free_count, mut may_start) = (self.thread_count, true);
        let max_core_count = 1 + (self.thread_count - 1).div_ceil(THREADS_PER_EXTRA_CORE);
        // The index and the core count of each task that runs.
        let mut running = Vec::new();
        for (index, task) in self.tasks.iter().enumerate() {
            if free_count == 0 {
                break;
            }
            if task.pool_size == 0 {
                // Behind a task that waits for memory, only those run that will release some.
                may_start &= self.has_memory_for(task);
                if !may_start {
                    continue;
                }
                self.free_bytes -= task.memory_bytes;
            }
            let demand = (task.cpu_seconds / MAX_SECONDS_PER_CORE).ceil() as usize;
            let core_count = demand.clamp(1, free_count.min(max_core_count));
            free_count -= core_count;
            running.push((index, core_count));
        }
        let can_grow =
            |task: &Task| task.pool_size != 1 && task.cpu_seconds >= MIN_PARALLEL_SECONDS;
        let growing = running.iter_mut().filter(|x| can_grow(&self.tasks[x.0]));
        let mut growing = Vec::from_iter(growing);
        for index in (0..growing.len()).cycle().take(free_count) {
            growing[index].1 = max_core_count.min(growing[index].1 + 1);
        }
        let mut running = running.into_iter().peekable();
        for (index, task) in self.tasks.iter_mut().enumerate() {
            let core_count = running.next_if(|x| x.0 == index).map_or(0, |x| x.1);
            if core_count != task.core_count {
                task.core_count = core_count;
                let thread_count =
                    core_count + core_count.saturating_sub(1) * (THREADS_PER_EXTRA_CORE - 1);
                task.gate
                    .set_thread_count(thread_count.min(self.thread_count));
            }
            if core_count > 0 && task.pool_size == 0 {
                // A pool of one thread is the most efficient, but cannot use cores that become idle.
                let is_serial = core_count == 1 && task.cpu_seconds <= MAX_SECONDS_PER_CORE / 2.0;
                task.pool_size = if is_serial { 1 } else { self.thread_count };
                task.gate.signal_start(task.pool_size);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_ledger::TableId;
    use tallyhouse_primitives::Identity;

    use super::{super::TaskKind, *};

    fn add_task(queue: &mut RunQueue, query_ms: u64, cpu_ms: u64, memory_bytes: u64) -> Arc<Gate> {
        let spec = TaskSpec {
            group: (query_ms, TaskKind::Piece),
            accounts: [Account::Key(Identity([1; 32])), Account::Table(TableId(1))],
            arrival: queue.charged_at,
            query_seconds: query_ms as f64 / 1e3,
            cpu_seconds: cpu_ms as f64 / 1e3,
            memory_bytes,
        };
        queue.add_task(spec, queue.charged_at)
    }

    #[test]
    fn cheaper_queries_narrow_and_preempt_a_scan_until_they_end() {
        let now = Instant::now();
        let mut queue = RunQueue::new(4, 1_000, now);
        let scan = add_task(&mut queue, 20_000, 2_000, 0);
        let medium = add_task(&mut queue, 3_000, 3_000, 0);
        assert_eq!([&scan, &medium].map(|x| x.get_thread_count()), [4, 4]);
        let first = add_task(&mut queue, 50, 50, 0);
        assert_eq!([&scan, &first].map(|x| x.get_thread_count()), [1, 1]);
        let second = add_task(&mut queue, 60, 60, 0);
        assert_eq!([&scan, &second].map(|x| x.get_thread_count()), [0, 1]);
        queue.remove_task(&medium, None, now);
        assert_eq!(scan.get_thread_count(), 4);
    }

    #[test]
    fn a_large_scan_leaves_memory_for_a_smaller_one() {
        let mut queue = RunQueue::new(4, 1_000, Instant::now());
        let large = [(); 4].map(|()| add_task(&mut queue, 60_000, 300, 240));
        assert_eq!(
            large.map(|x| x.get_thread_count() > 0),
            [true, true, false, false]
        );
        assert!(add_task(&mut queue, 1_000, 300, 400).get_thread_count() > 0);
    }

    #[test]
    fn scarce_memory_serializes_only_large_tasks() {
        let mut queue = RunQueue::new(4, 1_000, Instant::now());
        queue.is_memory_scarce = true;
        let tasks = [(300, 240), (300, 240), (50, 10)]
            .map(|(ms, bytes)| add_task(&mut queue, ms, ms, bytes));
        assert_eq!(tasks.map(|x| x.get_thread_count() > 0), [true, false, true]);
    }

    #[test]
    fn memory_bounds_large_tasks_without_blocking_cheap_ones() {
        let now = Instant::now();
        let mut queue = RunQueue::new(4, 1_000, now);
        let [first, second] = [(); 2].map(|()| add_task(&mut queue, 9_000, 300, 800));
        let cheap = add_task(&mut queue, 50, 50, 100);
        let thread_counts = [&first, &second, &cheap].map(|x| x.get_thread_count());
        assert_eq!(thread_counts, [4, 0, 1]);
        queue.remove_task(&first, None, now);
        queue.remove_task(&cheap, None, now);
        assert_eq!(second.get_thread_count(), 4);
        queue.remove_task(&second, None, now);
        assert_eq!((queue.free_bytes, queue.groups.len()), (1_000, 0));
    }
=======
>>>>>>> 8de29e5 (Keep the work that CI refused after 0940dcd):crates/query/src/scheduler/queue/mod.rs
}
