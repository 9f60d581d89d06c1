//! The sharing of one machine's cores by *siblings*: nodes of one cluster that run on it.
//!
//! Each node sends its siblings the ranks of the tasks that it would run, and leaves them the cores
//! that they claim at lower ranks. The machine then runs tasks in the order in which one node would.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{Digest, NodeId};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::{
    Scheduler,
    load::{LoadReport, sum_shares},
    messages::ShareDemand,
};

/// A node sends its demand at most this often, and at least this often while it has tasks.
const UPDATE_INTERVAL_RANGE: (Duration, Duration) =
    (Duration::from_millis(10), Duration::from_millis(200));
/// After this time without an update, a sibling is assumed to have stopped.
const DEMAND_LIFETIME: Duration = Duration::from_millis(500);
/// A node without tasks sends no updates while its other services use less than this.
const MAX_IDLE_MILLICORES: u32 = 500;

#[derive(Clone, Copy)]
pub struct Machine {
    /// Equal for processes that run on the same cores.
    pub id: Digest,
    pub core_count: usize,
}

/// The cores that a task would get if its node had no siblings.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Claim {
    pub rank: f64,
    pub core_count: u16,
}

#[derive(Serialize, Deserialize)]
pub struct Demand {
    pub claims: Vec<Claim>,
    /// Without that of the siblings.
    pub load: LoadReport,
}

#[derive(Default)]
pub struct Siblings {
    pub machine: Option<Machine>,
    /// The last demand of each sibling and the time of its arrival, by the sibling's index.
    demands: BTreeMap<u16, (Demand, Instant)>,
    /// One for each node to which this one sends its demand.
    changes: Vec<Arc<Notify>>,
}

impl Machine {
    #[cfg(target_os = "linux")]
    pub fn detect_current() -> Option<Self> {
        use rustix::thread::{CpuSet, sched_getaffinity};

        let boot_id = std::fs::read("/proc/sys/kernel/random/boot_id").ok()?;
        let affinity = sched_getaffinity(None).ok()?;
        let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|core| affinity.is_set(*core)));
        Some(Self {
            id: Digest::hash_value("tallyhouse/machine-id/v2", &(boot_id, &cores)),
            core_count: cores.len(),
        })
    }

    #[cfg(not(target_os = "linux"))]
    pub fn detect_current() -> Option<Self> {
        None
    }
}

impl Siblings {
    pub fn insert_demand(&mut self, index: u16, demand: Demand, now: Instant) {
        if self.demands.insert(index, (demand, now)).is_none() {
            tracing::info!(index, "sharing the machine's cores with another node");
            // It may have started after this node's last update.
            self.signal_change();
        }
    }

    pub fn list_indexes(&self) -> impl Iterator<Item = u16> {
        self.demands.keys().copied()
    }

    /// Makes this node send its demand again.
    pub fn signal_change(&self) {
        self.changes.iter().for_each(|change| change.notify_one());
    }

    /// Counts the cores that a node with `thread_count` threads and its siblings can use together.
    /// Returns `None` if each thread has a core, so that the nodes do not affect each other.
    pub fn count_shared_cores(&self, thread_count: usize) -> Option<usize> {
        let core_count = self.machine?.core_count.max(thread_count);
        (core_count < thread_count * (1 + self.demands.len())).then_some(core_count)
    }

    /// Counts the cores that are claimed at ranks below `rank`.
    pub fn count_claimed_cores(&self, rank: f64, now: Instant) -> usize {
        let live = (self.demands.values()).filter(|(_, time)| now - *time < DEMAND_LIFETIME);
        let claims = live.flat_map(|(demand, _)| &demand.claims);
        let lower = claims.filter(|claim| claim.rank < rank);
        lower.map(|claim| usize::from(claim.core_count)).sum()
    }

    /// Returns the recent share of the machine that the siblings have taken.
    pub fn sum_shares(&self, now: Instant) -> f64 {
        let mut report = LoadReport::for_idle_node(0);
        self.add_loads(&mut report, now);
        sum_shares(&report.ranks)
    }

    pub fn add_loads(&self, report: &mut LoadReport, now: Instant) {
        for (demand, time) in self.demands.values() {
            let age = now - *time;
            report.add_sibling(&demand.load, age, age < DEMAND_LIFETIME);
        }
    }
}

impl Scheduler {
    /// Shares the cores of `machine` with those of `cluster_nodes` that run on it too, unless it has
    /// a core for every thread of them all.
    pub fn share_machine(self: &Arc<Self>, machine: Machine, cluster_nodes: &[NodeId]) {
        if self.thread_count * cluster_nodes.len() <= machine.core_count {
            return;
        }
        self.queue.lock().siblings.machine = Some(machine);
        for node in cluster_nodes.iter().filter(|node| **node != self.node) {
            let scheduler = Arc::downgrade(self);
            let change = Arc::new(Notify::new());
            self.queue.lock().siblings.changes.push(change.clone());
            tokio::spawn(send_demands(scheduler, machine.id, *node, change));
        }
    }

    /// Answers [`ShareDemand`].
    pub(super) fn receive_demand(&self, peer: NodeId, call: ShareDemand) -> bool {
        let mut queue = self.queue.lock();
        let is_sibling = peer.cluster == self.node.cluster
            && (queue.siblings.machine).is_some_and(|x| x.id == call.machine_id);
        if is_sibling {
            queue.record_sibling(peer.index, call.demand, Instant::now());
        }
        is_sibling
    }
}

/// Runs until the scheduler is dropped, or `node` turns out to be on another machine.
async fn send_demands(
    scheduler: Weak<Scheduler>,
    machine_id: Digest,
    node: NodeId,
    change: Arc<Notify>,
) {
    let (min_interval, max_interval) = UPDATE_INTERVAL_RANGE;
    while let Some(scheduler) = scheduler.upgrade() {
        let demand = scheduler.queue.lock().refresh_demand(Instant::now());
        let is_idle = demand.claims.is_empty()
            && demand.load.hints.background_millicores < MAX_IDLE_MILLICORES;
        let call = ShareDemand { machine_id, demand };
        // The next iteration takes back the cores of a paused sibling, so it must not wait for long.
        let call_timeout =
            max_interval + 3 * scheduler.pool.get_round_trip(node).unwrap_or_default();
        if scheduler.pool.call(node, &call, call_timeout).await == Ok(false) {
            return;
        }
        drop(scheduler);
        sleep(min_interval).await;
        let interval = if is_idle { Duration::MAX } else { max_interval };
        _ = timeout(interval, change.notified()).await;
    }
}
