//! The CPU time, memory and Prometheus counters of processes on this machine.

use std::{
    collections::{BTreeMap, HashMap},
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Context;
use procfs::process::Process;
use rayon::prelude::*;
use tallyhouse_deploy::{LocalNetwork, is_node_process};
use tallyhouse_node::NodeConfig;

use crate::history::NodeUsage;

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);

type Counters = BTreeMap<String, f64>;

/// Measures from its creation on. A process that starts later counts from its own start, and one
/// that is killed up to its last sample.
pub struct NodeMonitor {
    initial_cpu_seconds: f64,
    initial_counters: HashMap<u32, Counters>,
    cpu_seconds: HashMap<u32, f64>,
    counters: HashMap<u32, Counters>,
    usage: NodeUsage,
}

/// Returns the user and system time of all threads of the process `pid`.
pub fn read_cpu_seconds(pid: u32) -> procfs::ProcResult<f64> {
    let stat = Process::new(pid as i32)?.stat()?;
    Ok((stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64)
}

/// The nodes of a network that run on this machine.
pub enum LocalNodes<'a> {
    Network(&'a mut LocalNetwork),
    /// The canonical path of a directory that `tallyhouse deploy` wrote.
    Deployment(PathBuf),
}

impl LocalNodes<'_> {
    /// Returns the configuration file and the process id of each running node.
    fn list_processes(&self) -> Vec<(PathBuf, u32)> {
        match self {
            Self::Network(network) => {
                let find_process =
                    |node| Some((network.get_config_path(node), network.get_pid(node)?));
                network
                    .list_nodes()
                    .into_iter()
                    .filter_map(find_process)
                    .collect()
            }
            Self::Deployment(directory) => {
                let find_process = |entry: fs::DirEntry| {
                    let pid = fs::read_to_string(entry.path().join("node.pid"))
                        .ok()?
                        .trim()
                        .parse()
                        .ok()?;
                    let config_path = entry.path().join("node.toml");
                    is_node_process(pid, &config_path).then_some((config_path, pid))
                };
                let entries = fs::read_dir(directory.join("nodes")).into_iter().flatten();
                entries.flatten().filter_map(find_process).collect()
            }
        }
    }
}

fn load_config(path: &Path) -> anyhow::Result<NodeConfig> {
    NodeConfig::load(Some(path), toml::Table::new())
}

/// Returns the counters of each process that answers.
fn scrape_counters(nodes: &LocalNodes) -> HashMap<u32, Counters> {
    let agent = ureq::Agent::config_builder()
        .timeout_global(Some(SCRAPE_TIMEOUT))
        .proxy(None)
        .build()
        .new_agent();
    let scrape_node = |(config_path, pid): (PathBuf, u32)| {
        let address = load_config(&config_path).ok()?.metrics_listen?;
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
    nodes
        .list_processes()
        .into_par_iter()
        .filter_map(scrape_node)
        .collect()
}

impl NodeMonitor {
    pub fn start(nodes: &LocalNodes) -> anyhow::Result<Self> {
        let (config_path, _) = nodes
            .list_processes()
            .pop()
            .context("no node of the network runs on this machine")?;
        let memory_budget_bytes = load_config(&config_path)?.get_memory_budget_bytes()?;
        let mut monitor = Self {
            initial_cpu_seconds: 0.0,
            initial_counters: scrape_counters(nodes),
            cpu_seconds: HashMap::new(),
            counters: HashMap::new(),
            usage: NodeUsage {
                memory_budget_bytes,
                ..NodeUsage::default()
            },
        };
        monitor.sample_processes(nodes);
        monitor.initial_cpu_seconds = monitor.cpu_seconds.values().sum();
        Ok(monitor)
    }

    /// A process that exits while it is read is skipped.
    pub fn sample_processes(&mut self, nodes: &LocalNodes) {
        for (_, pid) in nodes.list_processes() {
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

    /// Waits for [`SCRAPE_TIMEOUT`] if a node is paused.
    pub fn sample_counters(&mut self, nodes: &LocalNodes) {
        self.counters.extend(scrape_counters(nodes));
    }

    pub fn finish(mut self, nodes: &LocalNodes) -> NodeUsage {
        self.sample_processes(nodes);
        self.sample_counters(nodes);
        for (pid, counters) in self.counters {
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
