//! The division of cores and memory among the tasks, in order of rank.

use super::{super::TaskKind, Claim, RunQueue, Task, get_max_task_bytes};

/// A shorter task that starts on one core gets a pool of one thread.
const MAX_SERIAL_SECONDS: f64 = 0.4;
/// Tasks whose ranks differ by at most this are *peers*, and share the cores and the memory that are left
/// for them. One thread each is the most efficient, so a task gets more only at the cost of higher ranks.
const MAX_PEER_RANKS: f64 = 1.0;
/// A proof's sequential phases leave its further threads idle: four threads use three cores.
const THREADS_PER_EXTRA_CORE: f64 = 1.5;
/// A shorter task gains little from a second thread.
const MIN_PARALLEL_SECONDS: f64 = 0.08;
/// No slower task hides the time of a final step, so it gets idle cores for less gain.
const MIN_PARALLEL_FINAL_SECONDS: f64 = 0.02;
/// A shorter task that starts at once is not worth a message to the siblings.
const MIN_ANNOUNCED_SECONDS: f64 = 0.008;

fn count_threads(core_count: usize) -> usize {
    (core_count.min(1) as f64 + core_count.saturating_sub(1) as f64 * THREADS_PER_EXTRA_CORE).ceil()
        as usize
}

impl Task {
    fn can_use_threads(&self) -> bool {
        let min_seconds = match self.group.1 {
            TaskKind::Final => MIN_PARALLEL_FINAL_SECONDS,
            _ => MIN_PARALLEL_SECONDS,
        };
        self.pool_size != 1 && self.cpu_seconds >= min_seconds
    }
}

impl RunQueue {
    fn is_small(&self, task: &Task) -> bool {
        task.memory_bytes <= self.memory_bytes / 50
    }

    /// A preempted task keeps its memory. So the more a query costs, the more it leaves to others. Much
    /// costlier ones have left that memory to it, and do not count.
    fn has_memory_for(&self, task: &Task) -> bool {
        let is_preempted = |x: &&Task| x.pool_size > 0 && x.rank > task.rank + MAX_PEER_RANKS;
        let preempted = self
            .tasks
            .iter()
            .filter(is_preempted)
            .filter(|_| !self.is_memory_scarce);
        let preempted_bytes: u64 = preempted.map(|x| x.memory_bytes).sum();
        let used_bytes = (self.memory_bytes - self.free_bytes).saturating_sub(preempted_bytes);
        let [used_share, task_share] = [used_bytes, task.memory_bytes]
            .map(|byte_count| byte_count as f64 / self.memory_bytes as f64);
        let max_share = match self.is_memory_scarce {
            true => 0.0,
            false => (1.0 - self.groups[&task.group].query_seconds.log2() / 10.0).max(0.5),
        };
        task.memory_bytes <= get_max_task_bytes(self.free_bytes)
            && (used_share + task_share <= max_share || used_share <= 0.2 || self.is_small(task))
    }

    /// Counts the cores that are left for a task of `rank`, if this node's others take `used_count`.
    fn count_free_cores(&self, rank: f64, used_count: usize) -> usize {
        let sibling_count = self.siblings.count_claimed_cores(rank, self.charged_at);
        let shared_count = self.siblings.count_shared_cores(self.thread_count);
        let own_count = shared_count.map_or(usize::MAX, |x| x.saturating_sub(sibling_count));
        own_count.min(self.thread_count).saturating_sub(used_count)
    }

    pub(super) fn assign_cores(&mut self) {
        let (mut unclaimed_count, mut used_count) = (self.thread_count, 0);
        // The rank of the first task that waits for memory.
        let mut blocked_rank = None;
        let max_core_count = (1..self.thread_count)
            .find(|x| count_threads(*x) >= self.thread_count)
            .unwrap_or(self.thread_count);
        // The index and the core count of each task that runs.
        let mut running = Vec::new();
        self.claims.clear();
        for (index, task) in self.tasks.iter().enumerate() {
            if unclaimed_count == 0 {
                break;
            } else if task.gate.is_blocked() {
                continue;
            }
            // Behind it only small tasks start, and those that will release memory inherit its rank.
            let may_start = blocked_rank.is_none() || self.is_small(task);
            if task.pool_size == 0 && !(may_start && self.has_memory_for(task)) {
                blocked_rank.get_or_insert(task.rank);
                continue;
            }
            let rank = (blocked_rank.filter(|_| task.pool_size > 0)).unwrap_or(task.rank);
            let mut demand = 1;
            if task.can_use_threads() && task.cpu_seconds >= MIN_PARALLEL_SECONDS {
                let max_peer_rank = task.rank + MAX_PEER_RANKS;
                let followers = self.tasks[index + 1..].iter().take(unclaimed_count);
                let peer_count = followers.filter(|x| x.rank <= max_peer_rank).count();
                let free_count = self.count_free_cores(max_peer_rank, used_count);
                demand = unclaimed_count.min(free_count) / (1 + peer_count);
            }
            let claimed_count = demand.clamp(1, unclaimed_count.min(max_core_count));
            unclaimed_count -= claimed_count;
            self.claims.push(Claim {
                rank,
                core_count: claimed_count as u16,
            });
            let core_count = claimed_count.min(self.count_free_cores(rank, used_count));
            if core_count > 0 {
                self.free_bytes -= task.memory_bytes * u64::from(task.pool_size == 0);
                used_count += core_count;
                running.push((index, core_count));
            }
        }
        let free_count = self.count_free_cores(f64::INFINITY, used_count);
        let growing = running
            .iter_mut()
            .filter(|x| self.tasks[x.0].can_use_threads());
        let mut growing = Vec::from_iter(growing);
        for index in (0..growing.len()).cycle().take(free_count) {
            growing[index].1 = max_core_count.min(growing[index].1 + 1);
        }
        let mut running = running.into_iter().peekable();
        for (index, task) in self.tasks.iter_mut().enumerate() {
            let core_count = running.next_if(|x| x.0 == index).map_or(0, |x| x.1);
            if !task.is_announced && (core_count == 0 || task.cpu_seconds >= MIN_ANNOUNCED_SECONDS)
            {
                task.is_announced = true;
                self.siblings.signal_change();
            }
            if core_count != task.core_count {
                task.core_count = core_count;
                (task.gate).set_thread_count(count_threads(core_count).min(self.thread_count));
            }
            if core_count > 0 && task.pool_size == 0 {
                // A pool of one thread is the most efficient, but cannot use cores that become idle.
                let is_serial = core_count == 1 && task.cpu_seconds <= MAX_SERIAL_SECONDS;
                task.pool_size = if is_serial { 1 } else { self.thread_count };
                task.gate.signal_start(task.pool_size);
            }
        }
    }
}
