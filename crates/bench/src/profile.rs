//! Where the time goes: samples of each machine, and their summary for each phase.
//!
//! A file of samples is JSON Lines: one machine, and then its samples and the phases of its process.

mod nodes;
mod phases;
mod sampler;
mod stages;

use std::{
    collections::BTreeMap,
    fs::File,
    io::{BufRead, BufReader},
    path::Path,
};

use anyhow::{Context, bail};
use serde::{Deserialize, Serialize};

pub use nodes::read_cpu_seconds;
pub use phases::{LastMachines, PhaseFigures};
pub use sampler::Sampler;
pub use stages::StageFigures;

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line {
    Machine(Machine),
    Sample(Sample),
    Phase(Phase),
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Machine {
    pub host_name: String,
    pub boot_id: String,
    pub core_count: usize,
}

/// What one machine did between two Unix times.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Sample {
    pub start_ms: u64,
    pub end_ms: u64,
    pub cpu: CpuTimes,
    /// Without the loopback interface.
    pub sent_bytes: f64,
    /// Absent if no node of the network ran on the machine.
    pub nodes: Option<NodeUsage>,
}

/// Core-seconds, or their shares, by the kernel's accounting.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct CpuTimes {
    pub user: f64,
    pub kernel: f64,
    /// Idle while a disk request was pending.
    pub disk: f64,
    /// Taken by the host of a virtual machine.
    pub stolen: f64,
    pub idle: f64,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct NodeUsage {
    pub cpu_seconds: f64,
    /// The largest anonymous resident memory of any node, sampled once a second.
    pub peak_anonymous_bytes: u64,
    /// The largest resident memory of any node, mapped files included.
    pub peak_resident_bytes: u64,
    pub memory_budget_bytes: u64,
    /// The largest `query_time_factor` of any node.
    pub time_factor: f64,
    /// The bytes of rows, and of all views and indexes, summed over the nodes and the samples.
    #[serde(default)]
    pub stored_bytes: [f64; 2],
    /// The increase of each Prometheus counter, summed over the nodes. A name has its labels, and
    /// lacks `_total`.
    pub counters: BTreeMap<String, f64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PhaseName {
    Load,
    Views,
    Queries,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Phase {
    pub name: PhaseName,
    pub start_ms: u64,
    pub end_ms: u64,
}

/// The samples and phases of all machines and processes.
#[derive(Debug, Clone, Default)]
pub struct Samples {
    pub machines: BTreeMap<Machine, Vec<Sample>>,
    pub phases: Vec<Phase>,
}

impl CpuTimes {
    fn combine(self, other: Self, operation: impl Fn(f64, f64) -> f64) -> Self {
        Self {
            user: operation(self.user, other.user),
            kernel: operation(self.kernel, other.kernel),
            disk: operation(self.disk, other.disk),
            stolen: operation(self.stolen, other.stolen),
            idle: operation(self.idle, other.idle),
        }
    }

    fn to_shares(self) -> Self {
        let total = self.user + self.kernel + self.disk + self.stolen + self.idle;
        self.combine(self, |seconds, _| seconds / total)
    }
}

impl NodeUsage {
    /// Returns the size of all views and indexes, in percent of the rows' size.
    pub fn compute_stored_percent(&self) -> f64 {
        100.0 * self.stored_bytes[1] / self.stored_bytes[0]
    }

    /// Adds the fraction `share` of `other`, which is of another machine or time.
    fn add_share(&mut self, other: &Self, share: f64) {
        self.cpu_seconds += share * other.cpu_seconds;
        self.peak_anonymous_bytes = self.peak_anonymous_bytes.max(other.peak_anonymous_bytes);
        self.peak_resident_bytes = self.peak_resident_bytes.max(other.peak_resident_bytes);
        self.memory_budget_bytes = match self.memory_budget_bytes {
            0 => other.memory_budget_bytes,
            bytes => bytes.min(other.memory_budget_bytes),
        };
        self.time_factor = self.time_factor.max(other.time_factor);
        self.stored_bytes = [0, 1].map(|x| self.stored_bytes[x] + share * other.stored_bytes[x]);
        for (name, value) in &other.counters {
            *self.counters.entry(name.clone()).or_default() += share * value;
        }
    }

    /// Returns the increase of the counter `tallyhouse_NAME` by the value of `label`, summed over
    /// its other labels. Only the series that `is_selected` accepts count.
    fn sum_by_label(
        &self,
        name: &str,
        label: &str,
        is_selected: impl Fn(&str) -> bool,
    ) -> BTreeMap<String, f64> {
        let prefix = format!("tallyhouse_{name}{{");
        let mut sums = BTreeMap::new();
        for (series, value) in &self.counters {
            if series.starts_with(&prefix)
                && is_selected(series)
                && let Some(key) = find_label(series, label)
            {
                *sums.entry(key.to_owned()).or_default() += value;
            }
        }
        sums
    }
}

/// Returns the value of `label` in a series such as `name{label="value"}`.
fn find_label<'a>(series: &'a str, label: &str) -> Option<&'a str> {
    let (_, labels) = series.strip_suffix('}')?.split_once('{')?;
    let mut pairs = labels.split(',').filter_map(|pair| pair.split_once('='));
    Some(pairs.find(|(name, _)| *name == label)?.1.trim_matches('"'))
}

impl Sample {
    fn add_share(&mut self, other: &Self, share: f64) {
        self.cpu = self.cpu.combine(other.cpu, |sum, time| sum + share * time);
        self.sent_bytes += share * other.sent_bytes;
        if let Some(nodes) = &other.nodes {
            self.nodes.get_or_insert_default().add_share(nodes, share);
        }
    }
}

/// Returns the sum of one machine's `samples`, which are ordered by start, from `start_ms` to
/// `end_ms`. A time that several processes have sampled counts once.
fn sum_samples(samples: &[Sample], start_ms: u64, end_ms: u64) -> Sample {
    let mut sum = Sample {
        start_ms,
        end_ms,
        ..Sample::default()
    };
    let mut covered_ms = start_ms;
    for sample in samples {
        let (first_ms, last_ms) = (sample.start_ms.max(covered_ms), sample.end_ms.min(end_ms));
        if first_ms < last_ms {
            let share = (last_ms - first_ms) as f64 / (sample.end_ms - sample.start_ms) as f64;
            sum.add_share(sample, share);
            covered_ms = last_ms;
        }
    }
    sum
}

impl Samples {
    pub fn load(paths: &[impl AsRef<Path>]) -> anyhow::Result<Self> {
        let mut samples = Self::default();
        for path in paths.iter().map(AsRef::as_ref) {
            (samples.add_file(path)).with_context(|| format!("cannot read {}", path.display()))?;
        }
        for machine_samples in samples.machines.values_mut() {
            // A process that knows of no node has not looked for one.
            let has_nodes = machine_samples.iter().any(|sample| sample.nodes.is_some());
            machine_samples.retain(|sample| sample.nodes.is_some() == has_nodes);
            machine_samples.sort_by_key(|sample| sample.start_ms);
        }
        Ok(samples)
    }

    fn add_file(&mut self, path: &Path) -> anyhow::Result<()> {
        let mut machine_samples = None;
        for text in BufReader::new(File::open(path)?).lines() {
            match (serde_json::from_str(&text?)?, &mut machine_samples) {
                (Line::Machine(machine), _) => {
                    machine_samples = Some(self.machines.entry(machine).or_default());
                }
                (Line::Sample(sample), Some(samples)) => samples.push(sample),
                (Line::Sample(_), None) => bail!("a sample precedes the line \"machine\""),
                (Line::Phase(phase), _) => self.phases.push(phase),
            }
        }
        Ok(())
    }

    /// Returns the last phase `name` that started by `latest_start_ms`, joined with the same phase
    /// of the processes that ran beside it.
    pub fn find_phase(&self, name: PhaseName, latest_start_ms: u64) -> Option<Phase> {
        let mut phases = self.phases.clone();
        phases.retain(|phase| phase.name == name && phase.start_ms <= latest_start_ms);
        phases.sort_by_key(|phase| phase.start_ms);
        (phases.into_iter()).reduce(|joined, phase| match phase.start_ms <= joined.end_ms {
            true => Phase {
                end_ms: joined.end_ms.max(phase.end_ms),
                ..joined
            },
            false => phase,
        })
    }

    /// Returns the usage of all nodes during `phase`, if any machine has sampled one.
    pub fn sum_node_usage(&self, phase: Phase) -> Option<NodeUsage> {
        let mut sum = Sample::default();
        for samples in self.machines.values() {
            sum.add_share(&sum_samples(samples, phase.start_ms, phase.end_ms), 1.0);
        }
        sum.nodes
    }
}
