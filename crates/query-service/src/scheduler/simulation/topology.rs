//! The clusters and machines of a simulated network, and the rows that they hold.

use std::time::Duration;

use tallyhouse_primitives::{ClusterId, Digest, NodeId};

use super::network::THREAD_COUNT;

#[derive(Clone, Copy)]
pub struct Topology {
    cluster_count: u16,
    nodes_per_cluster: u16,
    /// Whether each node has its own cores, and is as far from its cluster's other nodes as from any.
    /// Otherwise a cluster is one machine.
    has_separate_nodes: bool,
    coordinator_count: u16,
    /// The number of nodes that store one run.
    holder_count: u16,
    /// The number of the newest runs that the coordinators hold instead.
    replicated_run_count: u16,
    /// Ingest and consensus take the rest of each core.
    pub speed: f64,
    /// The number of the last machines that other services keep busy.
    pub busy_machine_count: u16,
    /// The time factors of the machines, which repeat in this order.
    pub time_factors: [f64; 3],
    /// Whether machines slow down for 2 s at a time, which no report predicts.
    pub has_jitter: bool,
    pub memory_bytes: u64,
    /// The estimate of the longest job that fits a node's memory.
    pub max_job_time: Duration,
    /// The CPU time of planning and final steps, and that of checks, over the default.
    pub step_factor: f64,
    pub check_factor: f64,
    /// The memory of a job for each second of its estimate.
    pub bytes_per_second: f64,
}

impl Topology {
    pub const TEN_MACHINES: Self = Self {
        cluster_count: 10,
        nodes_per_cluster: 1,
        has_separate_nodes: false,
        coordinator_count: 10,
        holder_count: 4,
        replicated_run_count: 0,
        speed: 0.85,
        busy_machine_count: 0,
        time_factors: [1.0; 3],
        has_jitter: false,
        memory_bytes: 8 << 30,
        max_job_time: Duration::MAX,
        step_factor: 1.0,
        check_factor: 1.0,
        bytes_per_second: 5e8,
    };

    pub const TEN_SHARED_MACHINES: Self = Self {
        nodes_per_cluster: 3,
        coordinator_count: 30,
        holder_count: 6,
        ..Self::TEN_MACHINES
    };

    pub const SIXTY_MACHINES: Self = Self {
        cluster_count: 60,
        nodes_per_cluster: 5,
        coordinator_count: 28,
        holder_count: 8,
        replicated_run_count: 4,
        speed: 0.7,
        memory_bytes: 1_536 << 20,
        max_job_time: Duration::from_millis(600),
        ..Self::TEN_MACHINES
    };

    /// Setup K. Its CPU times are those of its slow cores.
    pub const THREE_HUNDRED_NODES: Self = Self {
        has_separate_nodes: true,
        replicated_run_count: 1,
        speed: 0.85,
        has_jitter: true,
        memory_bytes: 4 << 30,
        max_job_time: Duration::from_millis(5_200),
        step_factor: 3.0,
        check_factor: 1.4,
        bytes_per_second: 2.5e8,
        ..Self::SIXTY_MACHINES
    };

    pub fn count_machines(self) -> usize {
        let last_node = self.get_node(self.cluster_count * self.nodes_per_cluster - 1);
        self.get_machine_index(last_node) + 1
    }

    pub fn get_machine_index(self, node: NodeId) -> usize {
        let index = node.index * u16::from(self.has_separate_nodes);
        usize::from(index * self.cluster_count + node.cluster.0)
    }

    pub fn count_cores(self) -> f64 {
        self.count_machines() as f64 * THREAD_COUNT as f64 * self.speed
    }

    pub fn count_faulty_clusters(self) -> usize {
        usize::from(self.cluster_count / 10)
    }

    pub fn get_background_share(self, machine_index: usize) -> f64 {
        let is_busy = machine_index + usize::from(self.busy_machine_count) >= self.count_machines();
        if is_busy { 0.9 } else { 0.0 }
    }

    /// Returns the share of its speed that a machine has at `time`. See `journal/setup-m.md`.
    pub fn get_jitter(self, machine_index: usize, time: Duration) -> f64 {
        let machine = ClusterId(machine_index as u16);
        match Digest::hash_value("jitter", &(machine, time.as_secs() / 2)).0[0] {
            0..10 if self.has_jitter => 0.2,
            10..40 if self.has_jitter => 0.5,
            _ => 1.0,
        }
    }

    pub fn get_time_factor(self, machine_index: usize) -> f64 {
        self.time_factors[machine_index % self.time_factors.len()]
    }

    /// Consecutive positions are on different machines.
    fn get_node(self, position: u16) -> NodeId {
        NodeId {
            cluster: ClusterId(position % self.cluster_count),
            index: position / self.cluster_count % self.nodes_per_cluster,
        }
    }

    pub fn list_nodes(self) -> Vec<NodeId> {
        let positions = 0..self.cluster_count * self.nodes_per_cluster;
        positions.map(|x| self.get_node(x)).collect()
    }

    pub fn list_coordinators(self) -> Vec<NodeId> {
        // As in a real network, few of a run's holders are coordinators.
        let stride = 1 + self.cluster_count * u16::from(self.has_separate_nodes);
        Vec::from_iter((0..self.coordinator_count).map(|x| self.get_node(stride * x)))
    }

    pub fn list_holders(self, run: u16) -> Vec<NodeId> {
        if run < self.replicated_run_count {
            return self.list_coordinators();
        }
        let positions = self.holder_count * run..self.holder_count * (run + 1);
        positions.map(|x| self.get_node(x)).collect()
    }
}
