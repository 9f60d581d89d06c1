//! The last load reports of other machines.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};

use tallyhouse_primitives::NodeId;
use tokio::time::Instant;

use super::load::LoadReport;

/// Without a newer report, a machine counts as idle, so that it gets a job and reports again.
const REPORT_LIFETIME: Duration = Duration::from_secs(2);
const SLOWDOWN_LIFETIME: Duration = Duration::from_secs(5);

pub struct PeerLoads {
    /// That of a machine without a report.
    thread_count: usize,
    nodes: HashMap<NodeId, NodeLoad>,
    /// By the node that stands for each machine.
    loads: BTreeMap<NodeId, MachineLoad>,
}

struct NodeLoad {
    /// It is in the same cluster.
    machine: NodeId,
    /// When the node's tasks will have released their memory.
    memory_end: Instant,
}

struct MachineLoad {
    report: LoadReport,
    received_at: Instant,
    advanced_at: Instant,
}

impl MachineLoad {
    fn new(report: LoadReport) -> Self {
        Self {
            report,
            received_at: Instant::now(),
            advanced_at: Instant::now(),
        }
    }
}

impl PeerLoads {
    pub fn new(thread_count: usize) -> Self {
        Self {
            thread_count,
            nodes: HashMap::new(),
            loads: BTreeMap::new(),
        }
    }

    pub fn get_machine(&self, node: NodeId) -> NodeId {
        self.nodes.get(&node).map_or(node, |load| load.machine)
    }

    pub fn get_memory_seconds(&self, node: NodeId) -> f64 {
        (self.nodes.get(&node)).map_or(0.0, |x| (x.memory_end - Instant::now()).as_secs_f64())
    }

    /// Returns the nodes that other services slow down over twice as much as the median machine.
    pub fn list_slow_nodes(&self) -> BTreeSet<NodeId> {
        let get_slowdown = |load: &MachineLoad| {
            (load.received_at.elapsed() < SLOWDOWN_LIFETIME)
                .then(|| load.report.estimate_slowdown())
        };
        let mut slowdowns = Vec::from_iter(self.loads.values().filter_map(get_slowdown));
        slowdowns.sort_by(f64::total_cmp);
        let limit = slowdowns
            .get(slowdowns.len() / 2)
            .map(|median| 2.0 * median);
        let is_slow = |x: &NodeLoad| self.loads.get(&x.machine).and_then(get_slowdown) > limit;
        (self.nodes.iter().filter(|x| is_slow(x.1)).map(|x| *x.0)).collect()
    }

    pub fn insert_report(&mut self, node: NodeId, report: LoadReport) {
        // The bound keeps a lying node from adding entries.
        let index = (report.hints.first_sibling_index).map_or(node.index, |x| x.min(node.index));
        let machine = NodeId { index, ..node };
        let memory_end = Instant::now() + Duration::from_millis(report.hints.memory_ms.into());
        self.nodes.insert(
            node,
            NodeLoad {
                machine,
                memory_end,
            },
        );
        self.loads.insert(machine, MachineLoad::new(report));
    }

    /// Uses `report` for the machine of `node`, unless that has a recent one.
    pub fn assume_report(&mut self, node: NodeId, report: LoadReport) {
        self.get_load_or(node, report);
    }

    /// Returns the last report of the machine of `node`, without the work that it has done since.
    pub fn extrapolate_report(&mut self, node: NodeId) -> &mut LoadReport {
        let load = self.get_load_or(node, LoadReport::for_idle_node(self.thread_count));
        load.report.advance_time(load.advanced_at.elapsed());
        load.advanced_at = Instant::now();
        &mut load.report
    }

    fn get_load_or(&mut self, node: NodeId, report: LoadReport) -> &mut MachineLoad {
        let machine = self.get_machine(node);
        if (self.loads.get(&machine)).is_some_and(|x| x.received_at.elapsed() > REPORT_LIFETIME) {
            self.loads.remove(&machine);
        }
        (self.loads.entry(machine)).or_insert_with(|| MachineLoad::new(report))
    }
}
