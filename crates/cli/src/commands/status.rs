//! `tallyhouse status`.

use std::{
    io::{self, Write},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::ensure;
use tallyhouse_client::Profile;
use tallyhouse_deploy::query_statuses;
use tallyhouse_rpc::{Pool, RpcError, credentials::read_genesis_file};

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, required_unless_present = "genesis", conflicts_with = "genesis")]
    profile: Option<PathBuf>,
    #[arg(long)]
    genesis: Option<PathBuf>,
}

impl Arguments {
    /// Prints the nodes' own reports, and fails as unavailable unless every node is ready.
    pub async fn run(self) -> anyhow::Result<()> {
        let genesis = match self.profile {
            Some(path) => Profile::load(&path)?.genesis,
            None => Arc::new(read_genesis_file(&self.genesis.unwrap_or_default())?),
        };
        let nodes = Vec::from_iter(genesis.list_nodes().map(|(node, _)| node));
        let statuses =
            query_statuses(&Pool::new(genesis.clone(), None), &nodes, STATUS_TIMEOUT).await;
        let mut output = io::stdout().lock();
        writeln!(
            output,
            "{:<8} {:<24} {:<12} {:<7} {:>10} {:>8}",
            "node", "address", "state", "voting", "height", "age_ms"
        )?;
        let mut ready_count = 0;
        for ((node, config), status) in genesis.list_nodes().zip(statuses) {
            write!(output, "{:<8} {:<24} ", node.to_string(), config.address)?;
            match status {
                Ok(status) => {
                    ready_count += usize::from(status.is_ready);
                    let state = if status.is_ready { "ready" } else { "behind" };
                    let (is_voting, height, age_ms) =
                        (status.is_voting, status.height, status.header_age_ms);
                    writeln!(
                        output,
                        "{state:<12} {is_voting:<7} {height:>10} {age_ms:>8}"
                    )?;
                }
                Err(error) => writeln!(output, "unreachable  {}", error.message.escape_debug())?,
            }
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
