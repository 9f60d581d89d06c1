//! A node's part in an upgrade: it reports the format that it supports, and stops at a newer one.

use std::{sync::Arc, time::Duration};

use tallyhouse_ledger::{BlockError, NodeSigned, Record, StateReader, VersionReport};
use tallyhouse_rpc::{RecordSink, messages::version::NodeVersion};

use crate::Node;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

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
        if state.header().get_rules().has_version_reports
            && state.get_node_version(config.node) != version
        {
            let report = VersionReport {
                version,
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
