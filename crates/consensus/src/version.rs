//! A node's part in an upgrade: it reports the format that it supports, and stops at a newer one.

use std::{sync::Arc, time::Duration};

use tallyhouse_ledger::{BlockError, NodeSigned, Record, State, StateReader, VersionReport};
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::{RecordSink, messages::version::NodeVersion};

use crate::Node;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Far above the delay of an upgrade that every node supports, and far below the grace period.
const MAX_UNANIMOUS_DELAY_BLOCKS: u64 = 1_000;
/// Nodes take turns of this length at [`should_reschedule_upgrade`], since any of them may be down.
const RESCHEDULING_TURN_BLOCKS: u64 = 25;

impl Node {
    pub(crate) fn get_version(&self) -> NodeVersion {
        let state = self.replica.get_tip();
        NodeVersion {
            release: env!("CARGO_PKG_VERSION").into(),
            supported_format: self.config.genesis.supported_version(),
            network_format: state.header().version,
            upgrade_height: state.get_upgrade_height(state.header().version + 1),
        }
    }
}

/// The ledger schedules an upgrade only when a node's report changes, so it misses the removal of the
/// last outdated node. Returns whether `node` should cause such a change, by reporting the current
/// format once.
fn should_reschedule_upgrade(state: &State, node: NodeId) -> bool {
    let (height, next_version) = (state.header().height, state.header().version + 1);
    let list_nodes = || state.membership().list_nodes().map(|(node, _)| node);
    let turn = (height / RESCHEDULING_TURN_BLOCKS) as usize;
    (state.get_upgrade_height(next_version)).is_none_or(|x| x > height + MAX_UNANIMOUS_DELAY_BLOCKS)
        && list_nodes().all(|node| state.get_node_version(node) >= next_version)
        && list_nodes().nth(turn % list_nodes().count()) == Some(node)
}

/// Keeps the node's version in the state current. Fails when the next block needs a newer release.
pub(crate) async fn report_version(node: Arc<Node>) -> anyhow::Result<()> {
    let (config, mut warned_height) = (&node.config, None);
    let version = config.genesis.supported_version();
    loop {
        let state = node.replica.get_tip();
        let height = state.header().height;
        if let Some(first_height) = state.get_upgrade_height(version + 1) {
            let error = BlockError::UnsupportedVersion {
                version: version + 1,
                height: first_height,
            };
            if first_height <= height + 1 {
                return Err(error.into());
            }
            if warned_height.replace(first_height) != Some(first_height) {
                tracing::warn!("{error}");
            }
        }
        let reported_version = match should_reschedule_upgrade(&state, config.node) {
            true => state.header().version,
            false => version,
        };
        if state.header().get_rules().has_version_reports
            && state.get_node_version(config.node) != reported_version
        {
            let report = VersionReport {
                version: reported_version,
                memory_budget_mib: None,
                height,
            };
            let signed = NodeSigned::sign(&config.genesis, config.node, &config.key, report);
            _ = node
                .submitter
                .submit_record(Record::VersionReport(signed))
                .await;
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}
