//! `tallyhouse status`.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    io::{self, Write},
    ops::RangeInclusive,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::ensure;
use futures::future::join_all;
use tallyhouse_client::{Client, Profile, describe_compaction, describe_noise_migration};
use tallyhouse_deploy::query_statuses;
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::{
    Clock, MembershipTracker, Pool, Rpc, RpcError,
    credentials::read_genesis_file,
    messages::{
        chain::{GetClock, GetStatus, NodeStatus},
        health::{GetStorageHealth, ListAvoidedWorkers, ListQuotas},
        version::{GetVersion, NodeVersion},
    },
};

/// Includes the name lookup, which takes 5 s for each silent name server. The transport ends an
/// attempt to connect to a silent node sooner.
const FIRST_CALL_TIMEOUT: Duration = Duration::from_secs(15);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, required_unless_present = "genesis", conflicts_with = "genesis")]
    profile: Option<PathBuf>,
    #[arg(long)]
    genesis: Option<PathBuf>,
}

/// Returns one line for each known node that a report names. `reports` has an entry for each of `nodes`.
fn describe_reports(
    nodes: &[NodeId],
    reports: impl IntoIterator<Item = Result<Vec<NodeId>, RpcError>>,
    fault: &str,
) -> Vec<String> {
    let mut reporters = BTreeMap::from_iter(nodes.iter().map(|node| (*node, BTreeSet::new())));
    for (reporter, subjects) in nodes.iter().zip(reports) {
        for subject in subjects.unwrap_or_default() {
            reporters.get_mut(&subject).map(|set| set.insert(reporter));
        }
    }
    reporters.retain(|_, set| !set.is_empty());
    let describe = |(subject, set): (NodeId, BTreeSet<&NodeId>)| {
        let names = Vec::from_iter(set.iter().map(ToString::to_string));
        format!("node {subject} {fault}, according to {}", names.join(", "))
    };
    reporters.into_iter().map(describe).collect()
}

/// Returns one line for each format that some node's chain is in, and for each scheduled upgrade.
fn describe_formats(versions: &[Result<NodeVersion, RpcError>]) -> BTreeSet<String> {
    let describe = |version: &NodeVersion| {
        if let Err(refusal) = RpcError::check_served_format(version.network_format) {
            return refusal.message;
        }
        let line = format!("the network runs format {}", version.network_format);
        match version.upgrade_height {
            Some(height) => format!("{line}, and the next one from height {height}"),
            None => line,
        }
    };
    versions.iter().flatten().map(describe).collect()
}

/// Returns the response of each of `nodes`, or its error in `statuses`.
async fn query_reachable_nodes<R: Rpc>(
    pool: &Pool,
    nodes: &[NodeId],
    statuses: &[Result<NodeStatus, RpcError>],
    request: &R,
) -> Vec<Result<R::Response, RpcError>> {
    join_all(nodes.iter().zip(statuses).map(async |(node, status)| {
        status.as_ref().map_err(RpcError::clone)?;
        pool.call(*node, request, STATUS_TIMEOUT).await
    }))
    .await
}

/// Returns bounds on the clock of `node` minus the local one, in milliseconds.
async fn measure_clock_offset(pool: &Pool, node: NodeId) -> Option<RangeInclusive<i128>> {
    let (start_time, sent_ms) = (Instant::now(), Clock::default().now_ms());
    let node_ms = pool.call(node, &GetClock, STATUS_TIMEOUT).await.ok()?;
    let max_offset_ms = i128::from(node_ms) - i128::from(sent_ms);
    Some(max_offset_ms - start_time.elapsed().as_millis() as i128..=max_offset_ms)
}

/// Returns one line for each of `nodes` whose clock is far from the median, at which the local
/// clock also counts.
async fn describe_wrong_clocks(pool: &Pool, nodes: &[NodeId], max_skew_ms: u64) -> Vec<String> {
    let offsets = join_all(nodes.iter().map(|node| measure_clock_offset(pool, *node))).await;
    let midpoints = offsets
        .iter()
        .flatten()
        .map(|range| range.start().midpoint(*range.end()));
    let mut midpoints = Vec::from_iter(midpoints.chain([0]));
    midpoints.sort_unstable();
    let median_ms = 0.clamp(
        midpoints[(midpoints.len() - 1) / 2],
        midpoints[midpoints.len() / 2],
    );
    let describe = |(node, range): (&NodeId, Option<RangeInclusive<i128>>)| {
        let (min_ms, max_ms) = range?.into_inner();
        let offset_ms = median_ms.clamp(min_ms, max_ms) - median_ms;
        let direction = if offset_ms > 0 { "ahead" } else { "behind" };
        let seconds = (offset_ms.abs() as f64 / 1e3).round().max(1.0);
        (offset_ms.abs() > i128::from(max_skew_ms) * 3 / 4)
            .then(|| format!("node {node}: its clock is about {seconds} s {direction}"))
    };
    nodes.iter().zip(offsets).filter_map(describe).collect()
}

/// Returns one line for each kind of quota, from the first of `nodes` that reports them.
async fn describe_quotas(pool: &Pool, nodes: &[NodeId]) -> Vec<String> {
    for node in nodes {
        if let Ok(quotas) = pool.call(*node, &ListQuotas, STATUS_TIMEOUT).await {
            return Vec::from_iter(quotas.iter().map(ToString::to_string));
        }
    }
    Vec::new()
}

/// Returns one line for each table of the profile's namespace that needs its owner's attention, or none if
/// the tables cannot be read.
async fn describe_tables(profile: &Profile) -> Vec<String> {
    let Ok(client) = Client::from_profile(profile) else {
        return Vec::new();
    };
    let tables = client
        .list_tables((Instant::now() + STATUS_TIMEOUT).into())
        .await;
    let descriptions = tables.iter().flatten().flat_map(|table| {
        [
            describe_noise_migration(table, table.head.noise_key.is_some()),
            describe_compaction(table, Clock::default().now_ms()),
        ]
    });
    descriptions.flatten().collect()
}

impl Arguments {
    /// Prints the nodes' own reports, and fails as unavailable unless every node is ready.
    pub async fn run(self) -> anyhow::Result<()> {
        let profile = self.profile.map(|path| Profile::load(&path)).transpose()?;
        let tracker = match &profile {
            Some(profile) => profile.open_connection().tracker().clone(),
            None => Arc::new(MembershipTracker::new(
                read_genesis_file(&self.genesis.unwrap_or_default())?.into(),
            )),
        };
        let genesis = tracker.genesis();
        let pool = Pool::new(genesis.clone(), None);
        tracker
            .find_fresh_membership(&pool, &Clock::default())
            .await;
        let membership = tracker.get_membership();
        let nodes = Vec::from_iter(membership.list_nodes().map(|(node, _)| node));
        let statuses = query_statuses(&pool, &nodes, &GetStatus, FIRST_CALL_TIMEOUT).await;
        let (storages, avoided_workers, versions) = tokio::join!(
            query_reachable_nodes(&pool, &nodes, &statuses, &GetStorageHealth),
            query_reachable_nodes(&pool, &nodes, &statuses, &ListAvoidedWorkers),
            query_reachable_nodes(&pool, &nodes, &statuses, &GetVersion),
        );
        let mut output = io::stdout().lock();
        let mut print_row = |[
            node,
            address,
            state,
            voting,
            height,
            age,
            stored,
            incomplete,
            release,
            format,
        ]: [&dyn Display; 10]| {
            writeln!(
                output,
                "{node:<8} {address:<24} {state:<12} {voting:<7} {height:>10} {age:>8} {stored:>11} {incomplete:>19} {release:>8} {format:>6}"
            )
        };
        print_row([
            &"node",
            &"address",
            &"state",
            &"voting",
            &"height",
            &"age_ms",
            &"stored_mib",
            &"incomplete_segments",
            &"release",
            &"format",
        ])?;
        let reachable = nodes
            .iter()
            .zip(&statuses)
            .filter(|(_, status)| status.is_ok());
        let reachable = Vec::from_iter(reachable.map(|(node, _)| *node));
        let max_skew_ms = genesis.parameters().max_clock_skew_ms;
        let (mut ready_count, mut notes) = (
            0,
            describe_wrong_clocks(&pool, &reachable, max_skew_ms).await,
        );
        for (node, status) in nodes.iter().zip(&statuses) {
            if node.index == 0 && status.as_ref().is_ok_and(|status| !status.is_voting) {
                notes.push(format!("node {node}: its validator does not vote"));
            }
        }
        let reports = statuses.into_iter().zip(storages.iter().zip(&versions));
        for ((node, config), (status, (storage, version))) in membership.list_nodes().zip(reports) {
            let (node, address) = (node.to_string(), &config.address);
            match status {
                Ok(status) => {
                    let write_error = (storage.as_ref().err())
                        .filter(|error| error.kind == tallyhouse_rpc::ErrorKind::Internal);
                    notes.extend(
                        write_error.map(|x| format!("node {node}: {}", x.message.escape_debug())),
                    );
                    ready_count += usize::from(status.is_ready && write_error.is_none());
                    let state = match status.is_ready {
                        true => "ready",
                        false if version.as_ref().is_ok_and(NodeVersion::is_upgrading) => {
                            "upgrading"
                        }
                        false => "behind",
                    };
                    let [stored, incomplete] = match storage {
                        Ok(storage) => {
                            [storage.stored_bytes >> 20, storage.incomplete_segment_count]
                                .map(|value| value.to_string())
                        }
                        Err(_) => ["-", "-"].map(String::from),
                    };
                    let [release, format] = match version {
                        Ok(x) => [
                            x.release.escape_debug().to_string(),
                            x.supported_format.to_string(),
                        ],
                        Err(_) => ["-", "-"].map(String::from),
                    };
                    print_row([
                        &node,
                        address,
                        &state,
                        &status.is_voting,
                        &status.height,
                        &status.header_age_ms,
                        &stored,
                        &incomplete,
                        &release,
                        &format,
                    ])?;
                }
                Err(error) => {
                    let mut cells: [&dyn Display; _] = [&"-"; 10];
                    cells[..3].copy_from_slice(&[&node, address, &"unreachable"]);
                    print_row(cells)?;
                    notes.push(format!("node {node}: {}", error.message.escape_debug()));
                }
            }
        }
        for (node, storage) in nodes.iter().zip(&storages) {
            if let Ok(count @ 1..) = storage
                .as_ref()
                .map(|storage| storage.incomplete_segment_count)
            {
                notes.push(format!(
                    "node {node}: {count} of its segments need repair or are not verified yet (a missing noise secret counts as one)"
                ));
            }
        }
        let failing_peers = storages
            .into_iter()
            .map(|storage| Ok(storage?.failing_peers));
        notes.extend(describe_reports(
            &nodes,
            failing_peers,
            "fails storage audits",
        ));
        notes.extend(describe_reports(
            &nodes,
            avoided_workers,
            "sent an invalid proof or keeps failing to prove",
        ));
        notes.extend(describe_quotas(&pool, &reachable).await);
        if let Some(profile) = profile.filter(|_| ready_count > nodes.len() / 2) {
            notes.extend(describe_tables(&profile).await);
        }
        notes.extend(describe_formats(&versions));
        for note in notes {
            writeln!(output, "{note}")?;
        }
        let summary = format!("{ready_count} of {} nodes are ready", nodes.len());
        ensure!(ready_count == nodes.len(), RpcError::unavailable(summary));
        Ok(writeln!(
            output,
            "{summary} on network {}",
            genesis.network_id()
        )?)
    }
}
