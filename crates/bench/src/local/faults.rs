//! Fault schedules, and their effect on the clusters of a local network.

use std::{fmt, fs, path::Path, str::FromStr};

use anyhow::{Context, bail, ensure};
use rand::{RngExt, seq::IndexedRandom};
use tallyhouse_deploy::LocalNetwork;
use tallyhouse_primitives::{ClusterId, NodeId};
use tallyhouse_rpc::Misbehavior;

use crate::{driver::find_peak_ms, workload::derive_rng};

const SNAPSHOT_EXTENSION: &str = "snapshot";
const PROCESS_FAULTS: [&str; 4] = ["kill", "pause", "wipe", "rollback"];
const BYZANTINE_FAULTS: [&str; 15] = [
    "partition",
    "clock-skew",
    "wrong-result",
    "omit-segment",
    "stale-state",
    "early-ack",
    "drop-data",
    "equivocate",
    "slow",
    "false-commitment",
    "withhold-certificate",
    "censor",
    "post-dated-header",
    "never-propose",
    "shared-key",
];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum FaultKind {
    Kill,
    Pause,
    /// Deletes the data and restarts.
    Wipe,
    /// Restarts from a copy of the data that was made before the run, or with a duration, at the
    /// fault's start.
    Rollback,
    /// The cluster reaches no other, and drops their consensus messages.
    Partition,
    ClockSkew,
    Misbehave(Misbehavior),
}

/// The argument of `--fault`: `CLUSTER=KIND[@START[+DURATION]]`, with times in seconds.
#[derive(Debug, Clone)]
pub struct FaultSpec {
    /// `None` is the next cluster that stores the table's newest rows.
    cluster: Option<ClusterId>,
    kind: FaultKind,
    start_ms: Option<u64>,
    duration_ms: Option<u64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Action {
    Begin(FaultKind),
    CopyData,
    Recover,
}

#[derive(Debug, Clone, Copy)]
pub struct FaultStep {
    /// From the start of the run. `None` is before the run.
    pub offset_ms: Option<u64>,
    cluster: ClusterId,
    action: Action,
}

impl FromStr for FaultKind {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        Ok(match text {
            "kill" => Self::Kill,
            "pause" => Self::Pause,
            "wipe" => Self::Wipe,
            "rollback" => Self::Rollback,
            _ if !BYZANTINE_FAULTS.contains(&text) => {
                bail!(
                    "the fault is {text:?}, expected one of {}, {}",
                    PROCESS_FAULTS.join(", "),
                    BYZANTINE_FAULTS.join(", ")
                )
            }
            _ if !cfg!(feature = "byzantine") => {
                bail!("the fault {text} needs a build with the Cargo feature byzantine")
            }
            "partition" => Self::Partition,
            "clock-skew" => Self::ClockSkew,
            _ => Self::Misbehave(text.parse()?),
        })
    }
}

fn split_suffix(text: &str, separator: char) -> (&str, Option<&str>) {
    text.split_once(separator)
        .map_or((text, None), |(prefix, suffix)| (prefix, Some(suffix)))
}

impl FromStr for FaultSpec {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (cluster, text) = text
            .split_once('=')
            .context("expected CLUSTER=KIND[@START[+DURATION]]")?;
        let (text, duration) = split_suffix(text, '+');
        let (kind, start) = split_suffix(text, '@');
        let parse_ms = |text: &str| {
            text.parse::<u32>()
                .map(|seconds| u64::from(seconds) * 1_000)
        };
        Ok(Self {
            cluster: (cluster != "hot")
                .then(|| cluster.parse().map(ClusterId))
                .transpose()?,
            kind: kind.parse()?,
            start_ms: start.map(parse_ms).transpose()?,
            duration_ms: duration.map(parse_ms).transpose()?,
        })
    }
}

/// Returns faults that follow each other with gaps for recovery, on `f` clusters at a time.
pub fn draw_random_faults(
    network: &LocalNetwork,
    seed: u64,
    duration_ms: u64,
) -> anyhow::Result<Vec<FaultSpec>> {
    let (cluster_count, faulty_count) = (
        network.genesis().cluster_count(),
        network.genesis().max_faulty_clusters(),
    );
    let byzantine_faults = if cfg!(feature = "byzantine") {
        &BYZANTINE_FAULTS[..]
    } else {
        &[]
    };
    let kinds = [&PROCESS_FAULTS[..], &PROCESS_FAULTS, byzantine_faults].concat();
    let (mut rng, mut faults) = (derive_rng("faults", &[seed]), Vec::new());
    for residue in 0..faulty_count {
        // Each sequence has its own clusters, so two faults never overlap on one.
        let clusters = Vec::from_iter((residue..cluster_count).step_by(faulty_count));
        let mut start_ms = rng.random_range(2_000..10_000);
        while start_ms < duration_ms {
            let length_ms = rng.random_range(3_000..20_000);
            faults.push(FaultSpec {
                cluster: clusters
                    .choose(&mut rng)
                    .map(|cluster| ClusterId(*cluster as u16)),
                kind: kinds[rng.random_range(0..kinds.len())].parse()?,
                start_ms: Some(start_ms),
                duration_ms: Some(length_ms),
            });
            start_ms += length_ms + rng.random_range(10_000..25_000);
        }
    }
    Ok(faults)
}

/// Returns the steps of `faults` by time. `hot_clusters` are assigned in their order.
pub fn list_fault_steps(
    faults: &[FaultSpec],
    cluster_count: usize,
    hot_clusters: &[ClusterId],
    duration_ms: u64,
) -> anyhow::Result<Vec<FaultStep>> {
    let (mut steps, mut hot_clusters) = (Vec::new(), hot_clusters.iter().copied().cycle());
    for fault in faults {
        let cluster = fault
            .cluster
            .or_else(|| hot_clusters.next())
            .context("no cluster stores the table")?;
        ensure!(
            usize::from(cluster.0) < cluster_count,
            "--fault names cluster {}, expected less than {cluster_count}",
            cluster.0
        );
        let start_ms = fault.start_ms.unwrap_or(find_peak_ms(duration_ms));
        let (start, end) = (
            Some(start_ms),
            fault.duration_ms.map(|duration_ms| start_ms + duration_ms),
        );
        let begin = Action::Begin(fault.kind);
        let actions = match (fault.kind, end) {
            (FaultKind::Rollback, None) => vec![(None, Action::CopyData), (start, begin)],
            (FaultKind::Rollback, _) => vec![(start, Action::CopyData), (end, begin)],
            (_, None) => vec![(start, begin)],
            _ => vec![(start, begin), (end, Action::Recover)],
        };
        steps.extend(actions.into_iter().map(|(offset_ms, action)| FaultStep {
            offset_ms,
            cluster,
            action,
        }));
    }
    steps.sort_by_key(|step| step.offset_ms);
    Ok(steps)
}

fn copy_directory(source: &Path, destination: &Path) -> std::io::Result<()> {
    fs::create_dir(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let target = destination.join(entry.file_name());
        match entry.file_type()?.is_dir() {
            true => copy_directory(&entry.path(), &target)?,
            false => drop(fs::copy(entry.path(), target)?),
        }
    }
    Ok(())
}

fn remove_snapshot(network: &LocalNetwork, node: NodeId) -> std::io::Result<()> {
    let path = network
        .get_data_directory(node)
        .with_extension(SNAPSHOT_EXTENSION);
    if path.exists() {
        fs::remove_dir_all(path)
    } else {
        Ok(())
    }
}

/// Writes the fault files of `nodes`, which are one cluster. `None` clears them.
#[cfg(feature = "byzantine")]
fn write_fault_files(
    network: &LocalNetwork,
    nodes: &[NodeId],
    kind: Option<FaultKind>,
) -> anyhow::Result<()> {
    let mut faults = tallyhouse_deploy::Faults::default();
    match kind {
        Some(FaultKind::ClockSkew) => faults.clock_offset_ms = 5_000,
        Some(FaultKind::Misbehave(mode)) => faults.misbehavior = Some(mode),
        Some(FaultKind::Partition) => {
            let others = network
                .list_nodes()
                .into_iter()
                .filter(|node| node.index == 0 && !nodes.contains(node));
            faults.unreachable_clusters = others.map(|node| node.cluster).collect();
        }
        _ => {}
    }
    network.set_faults(nodes, &faults)
}

/// This build refuses to parse the faults that need a fault file, so there is none to write.
#[cfg(not(feature = "byzantine"))]
fn write_fault_files(_: &LocalNetwork, _: &[NodeId], _: Option<FaultKind>) -> anyhow::Result<()> {
    Ok(())
}

fn recover_nodes(network: &mut LocalNetwork, nodes: &[NodeId]) -> anyhow::Result<()> {
    write_fault_files(network, nodes, None)?;
    network.resume_nodes(nodes);
    network.start_nodes(nodes)
}

/// Ends every fault that `steps` may have begun, and deletes their copies of data.
pub fn end_faults(network: &mut LocalNetwork, steps: &[FaultStep]) -> anyhow::Result<()> {
    for step in steps {
        let nodes = network.list_cluster_nodes(step.cluster);
        nodes
            .iter()
            .try_for_each(|node| remove_snapshot(network, *node))?;
        recover_nodes(network, &nodes)?;
    }
    Ok(())
}

impl FaultStep {
    pub fn begins_fault(&self) -> bool {
        matches!(self.action, Action::Begin(_))
    }

    pub fn apply_to(&self, network: &mut LocalNetwork) -> anyhow::Result<()> {
        let nodes = network.list_cluster_nodes(self.cluster);
        let directories =
            Vec::from_iter(nodes.iter().map(|node| network.get_data_directory(*node)));
        match self.action {
            Action::Begin(FaultKind::Kill) => network.kill_nodes(&nodes),
            Action::Begin(FaultKind::Pause) => {
                network.pause_nodes(&nodes);
                Ok(())
            }
            Action::Begin(kind @ (FaultKind::Wipe | FaultKind::Rollback)) => {
                network.wipe_nodes(&nodes)?;
                for directory in directories.iter().filter(|_| kind == FaultKind::Rollback) {
                    fs::rename(directory.with_extension(SNAPSHOT_EXTENSION), directory)?;
                }
                network.start_nodes(&nodes)
            }
            Action::Begin(kind) => write_fault_files(network, &nodes, Some(kind)),
            Action::CopyData => nodes
                .iter()
                .zip(directories)
                .try_for_each(|(node, directory)| {
                    remove_snapshot(network, *node)?;
                    network.pause_nodes(&[*node]);
                    // A thread that is in a system call stops only when the call returns.
                    std::thread::sleep(std::time::Duration::from_millis(100));
                    let result =
                        copy_directory(&directory, &directory.with_extension(SNAPSHOT_EXTENSION));
                    network.resume_nodes(&[*node]);
                    result.with_context(|| format!("cannot copy {}", directory.display()))
                }),
            Action::Recover => recover_nodes(network, &nodes),
        }
    }
}

impl fmt::Display for FaultStep {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.action {
            Action::Begin(FaultKind::Misbehave(mode)) => {
                write!(formatter, "cluster {}: {mode}", self.cluster.0)
            }
            Action::Begin(kind) => write!(formatter, "cluster {}: {kind:?}", self.cluster.0),
            action => write!(formatter, "cluster {}: {action:?}", self.cluster.0),
        }
    }
}
