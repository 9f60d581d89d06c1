//! The CPU time, memory and Prometheus counters of the node processes on this machine.

use std::{
    collections::{BTreeMap, HashMap},
    path::{Path, PathBuf},
    time::Duration,
};

use procfs::process::Process;
use tallyhouse_deploy::list_running_nodes;
use tallyhouse_node::NodeConfig;

use super::NodeUsage;

/// A paused node never replies. Its counters are added to a later sample.
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(1);
const TIME_FACTOR_NAME: &str = "tallyhouse_query_time_factor";
const STORED_BYTES_NAMES: [&str; 2] = [
    "tallyhouse_ingest_stored_bytes",
    "tallyhouse_views_stored_bytes",
];

type Series = BTreeMap<String, f64>;

/// Measures from its creation on. A process that starts later counts from its own start, and one
/// that is killed up to its last reading.
pub(super) struct NodeMonitor {
    network_directory: PathBuf,
    cpu_seconds: HashMap<u32, f64>,
    series: HashMap<u32, Series>,
    usage: NodeUsage,
}

/// Returns the user and system time of all threads of the process `pid`.
pub fn read_cpu_seconds(pid: u32) -> procfs::ProcResult<f64> {
    let stat = Process::new(pid as i32)?.stat()?;
    Ok((stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64)
}

fn load_config(node_directory: &Path) -> anyhow::Result<NodeConfig> {
    NodeConfig::load(Some(&node_directory.join("node.toml")), toml::Table::new())
}

/// Returns the metrics of the node, if it replies.
fn scrape_series(config: &NodeConfig) -> Option<Series> {
    let agent = ureq::Agent::config_builder()
        .timeout_global(Some(SCRAPE_TIMEOUT))
        .proxy(None)
        .build()
        .new_agent();
    let url = format!("http://{}/metrics", config.metrics_listen?);
    let mut response = agent.get(url).call().ok()?;
    let text = response.body_mut().read_to_string().ok()?;
    let lines = text.lines().filter(|line| !line.starts_with('#'));
    let parse_line = |line: &str| {
        let (name, value) = line.rsplit_once(' ')?;
        Some((name.to_owned(), value.parse().ok()?))
    };
    Some(lines.filter_map(parse_line).collect())
}

/// Returns `series` without the suffix `_total` of its name, if it is a counter.
fn strip_counter_suffix(series: &str) -> Option<String> {
    let (name, labels) = series.split_at(series.find('{').unwrap_or(series.len()));
    Some(name.strip_suffix("_total")?.to_owned() + labels)
}

impl NodeMonitor {
    /// `network_directory` is a local network, or a bundle that `tallyhouse deploy` wrote.
    pub fn start(network_directory: PathBuf) -> Self {
        let mut monitor = Self {
            network_directory,
            cpu_seconds: HashMap::new(),
            series: HashMap::new(),
            usage: NodeUsage::default(),
        };
        monitor.take_usage();
        monitor
    }

    /// Reads the CPU time and the memory of each node, and returns the nodes' directories and
    /// process ids. A process that exits while it is read is skipped.
    pub fn read_processes(&mut self) -> Vec<(PathBuf, u32)> {
        let nodes = list_running_nodes(&self.network_directory);
        for (_, pid) in &nodes {
            let status = Process::new(*pid as i32).and_then(|process| process.status());
            let (Ok(seconds), Ok(status)) = (read_cpu_seconds(*pid), status) else {
                continue;
            };
            let usage = &mut self.usage;
            usage.cpu_seconds += seconds - self.cpu_seconds.insert(*pid, seconds).unwrap_or(0.0);
            let [anonymous, resident] =
                [status.rssanon, status.vmhwm].map(|x| x.unwrap_or(0) << 10);
            usage.peak_anonymous_bytes = usage.peak_anonymous_bytes.max(anonymous);
            usage.peak_resident_bytes = usage.peak_resident_bytes.max(resident);
        }
        nodes
    }

    /// Returns the usage since the last call, unless no node runs.
    pub fn take_usage(&mut self) -> Option<NodeUsage> {
        let nodes = self.read_processes();
        let configs = Vec::from_iter(
            (nodes.iter())
                .filter_map(|(directory, pid)| Some((*pid, load_config(directory).ok()?))),
        );
        let scrapes = std::thread::scope(|scope| {
            let start_scrape = |(_, config)| scope.spawn(move || scrape_series(config));
            let threads = Vec::from_iter(configs.iter().map(|(pid, x)| (pid, x)).map(start_scrape));
            Vec::from_iter(threads.into_iter().map(|thread| thread.join().ok()?))
        });
        let mut usage = std::mem::take(&mut self.usage);
        for ((pid, _), series) in configs.iter().zip(scrapes) {
            let Some(series) = series else { continue };
            let previous = self.series.entry(*pid).or_default();
            for (name, value) in &series {
                let increase = value - previous.get(name).unwrap_or(&0.0);
                if let Some(name) = strip_counter_suffix(name).filter(|_| increase > 0.0) {
                    *usage.counters.entry(name).or_default() += increase;
                }
            }
            let time_factor = series.get(TIME_FACTOR_NAME).unwrap_or(&0.0);
            usage.time_factor = usage.time_factor.max(*time_factor);
            for (total, name) in usage.stored_bytes.iter_mut().zip(STORED_BYTES_NAMES) {
                *total += series.get(name).unwrap_or(&0.0);
            }
            *previous = series;
        }
        usage.memory_budget_bytes = configs.first()?.1.get_memory_budget_bytes().ok()?;
        Some(usage)
    }
}
