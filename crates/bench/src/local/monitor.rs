//! The CPU time, memory and Prometheus counters of processes on this machine.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use procfs::process::Process;
use rayon::prelude::*;
use tallyhouse_deploy::LocalNetwork;
use tallyhouse_primitives::NodeId;

use crate::history::NodeUsage;

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);

type Counters = BTreeMap<String, f64>;

/// Measures from its creation on. A process that starts later counts from its own start, and one
/// that is killed up to its last sample. The counters of a process that is down at the end are lost.
pub struct NodeMonitor {
    initial_cpu_seconds: f64,
    initial_counters: HashMap<u32, Counters>,
    cpu_seconds: HashMap<u32, f64>,
    usage: NodeUsage,
}

/// Returns the user and system time of all threads of the process `pid`.
pub fn read_cpu_seconds(pid: u32) -> procfs::ProcResult<f64> {
    let stat = Process::new(pid as i32)?.stat()?;
    Ok((stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64)
}

fn list_processes(network: &LocalNetwork) -> Vec<(NodeId, u32)> {
    network
        .list_nodes()
        .into_iter()
        .filter_map(|node| Some((node, network.get_pid(node)?)))
        .collect()
}

/// Returns the counters of each process that answers.
fn scrape_counters(network: &LocalNetwork) -> HashMap<u32, Counters> {
    let agent = ureq::Agent::config_builder()
        .timeout_global(Some(SCRAPE_TIMEOUT))
        .proxy(None)
        .build()
        .new_agent();
    let scrape_node = |(node, pid)| {
        let address = network.load_node_config(node).ok()?.metrics_listen?;
        let text = agent
            .get(format!("http://{address}/metrics"))
            .call()
            .ok()?
            .body_mut()
            .read_to_string()
            .ok()?;
        let samples = text
            .lines()
            .filter(|line| !line.starts_with('#'))
            .filter_map(|line| line.rsplit_once(' '));
        let counters = samples.filter_map(|(name, value)| {
            Some((name.strip_suffix("_total")?.to_owned(), value.parse().ok()?))
        });
        Some((pid, counters.collect()))
    };
    list_processes(network)
        .into_par_iter()
        .filter_map(scrape_node)
        .collect()
}

impl NodeMonitor {
    pub fn start(network: &LocalNetwork) -> anyhow::Result<Self> {
        let memory_budget_bytes = network
            .load_node_config(network.list_nodes()[0])?
            .get_memory_budget_bytes()?;
        let mut monitor = Self {
            initial_cpu_seconds: 0.0,
            initial_counters: scrape_counters(network),
            cpu_seconds: HashMap::new(),
            usage: NodeUsage {
                memory_budget_bytes,
                ..NodeUsage::default()
            },
        };
        monitor.sample_processes(network);
        monitor.initial_cpu_seconds = monitor.cpu_seconds.values().sum();
        Ok(monitor)
    }

    /// A process that exits while it is read is skipped.
    pub fn sample_processes(&mut self, network: &LocalNetwork) {
        for (_, pid) in list_processes(network) {
            let status = Process::new(pid as i32).and_then(|process| process.status());
            let (Ok(seconds), Ok(status)) = (read_cpu_seconds(pid), status) else {
                continue;
            };
            self.cpu_seconds.insert(pid, seconds);
            let usage = &mut self.usage;
            usage.peak_anonymous_bytes = usage
                .peak_anonymous_bytes
                .max(status.rssanon.unwrap_or(0) << 10);
            usage.peak_resident_bytes = usage
                .peak_resident_bytes
                .max(status.vmhwm.unwrap_or(0) << 10);
        }
    }

    pub fn finish(mut self, network: &LocalNetwork) -> NodeUsage {
        self.sample_processes(network);
        for (pid, counters) in scrape_counters(network) {
            for (name, value) in counters {
                let initial = self
                    .initial_counters
                    .get(&pid)
                    .and_then(|counters| counters.get(&name));
                *self.usage.counters.entry(name).or_default() += value - initial.unwrap_or(&0.0);
            }
        }
        NodeUsage {
            cpu_seconds: self.cpu_seconds.values().sum::<f64>() - self.initial_cpu_seconds,
            ..self.usage
        }
    }
}
