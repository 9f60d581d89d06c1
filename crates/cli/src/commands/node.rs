//! `tallyhouse node`.

use std::{net::SocketAddr, path::PathBuf};

use tallyhouse_node::{NodeConfig, TestOptions, run_node};
use tracing_subscriber::EnvFilter;

use crate::allocator;

#[derive(clap::Args)]
pub struct Arguments {
    /// A TOML file with the settings below, with underscores for hyphens. Flags override it
    #[arg(long)]
    config: Option<PathBuf>,
    #[command(flatten)]
    settings: Settings,
    /// Which events to log, in the syntax of tracing's EnvFilter
    #[arg(
        long,
        env = "TALLYHOUSE_LOG",
        default_value = "warn,tallyhouse=info,commonware=error"
    )]
    log: String,
    /// Log one JSON object per line
    #[arg(long)]
    log_json: bool,
    /// A TOML file with `misbehavior`, `clock_offset_ms` and `unreachable_clusters`, which is read
    /// again every 200 ms
    #[cfg(feature = "byzantine")]
    #[arg(long)]
    fault_file: Option<PathBuf>,
}

#[derive(clap::Args, serde::Serialize)]
struct Settings {
    #[arg(long)]
    genesis: Option<PathBuf>,
    #[arg(long)]
    prover_key: Option<PathBuf>,
    /// The node's secret key, outside the data directory
    #[arg(long)]
    key: Option<PathBuf>,
    #[arg(long)]
    data_dir: Option<PathBuf>,
    /// Where a validator stores its latest epoch, outside the data directory [default: the key's directory]
    #[arg(long)]
    state_dir: Option<PathBuf>,
    /// IP:PORT for clients and other nodes
    #[arg(long)]
    listen: Option<SocketAddr>,
    /// IP:PORT for other validators, on node 0 of a cluster
    #[arg(long)]
    consensus_listen: Option<SocketAddr>,
    /// IP:PORT for /metrics and /health
    #[arg(long)]
    metrics_listen: Option<SocketAddr>,
    /// The threads that prove and commit [default: the number of cores]
    #[arg(long)]
    threads: Option<u16>,
    /// [default: 1024 per thread]
    #[arg(long)]
    memory_budget_mib: Option<u32>,
    /// The memory for cached proofs [default: a tenth of the budget]
    #[arg(long)]
    query_cache_mib: Option<u32>,
    /// When the nodes of a cluster prove one piece together [default: auto]
    #[arg(long, value_parser = ["auto", "always", "never"])]
    joint_proving: Option<String>,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        let config = NodeConfig::load(
            self.config.as_deref(),
            toml::Table::try_from(self.settings)?,
        )?;
        let logger = tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::try_new(self.log)?)
            .with_writer(std::io::stderr)
            // The subscriber reports a failed write with `eprintln!`, which panics on a full disk.
            .log_internal_errors(false)
            .with_ansi(false);
        match self.log_json {
            true => logger.json().init(),
            false => logger.init(),
        }
        let options = TestOptions {
            #[cfg(feature = "byzantine")]
            fault_file: self.fault_file,
        };
        if config.get_memory_budget_bytes()? < allocator::MIN_HUGE_PAGE_BUDGET_BYTES {
            allocator::disable_huge_pages();
        }
        run_node(config, options, allocator::purge_heap)
    }
}
