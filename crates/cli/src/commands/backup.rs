//! `tallyhouse backup`.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use tallyhouse_client::{ClientError, Connection, DEFAULT_TIMEOUT, retry_until};
use tallyhouse_ledger_types::{Checkpoint, Header, Operation, StateQuery, StateReader};
use tallyhouse_node::{Backup, CopySummary, Manifest, NodeConfig};
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::{
    Pool,
    credentials::{get_seeds_path, read_genesis_file, read_key_file, write_genesis_file},
};
use tokio::{task::block_in_place, time::Instant};

use super::ceremony::check_output_is_new;
use crate::output::format_count;

/// A node stages a checkpoint only while it retains its block, and needs some time for a large state.
const STAGING_TIMEOUT_MS: u64 = 2 * tallyhouse_rpc::RETENTION_MS;
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Copy a running node's part of the network's checkpoint, and delete expired ones
    Create(NodeArguments),
    /// Show a node's checkpoints, and whether enough other nodes have backed them up
    List(NodeArguments),
    /// Write the genesis file of a new network that continues from a checkpoint
    Genesis {
        /// The genesis file of the lost network
        #[arg(long)]
        genesis: PathBuf,
        /// The checkpoint [default: the latest in DIRECTORY]
        #[arg(long)]
        height: Option<u64>,
        /// The new genesis file. Its seeds are written beside it
        #[arg(long)]
        output: PathBuf,
        /// A backup directory
        directory: PathBuf,
    },
    /// Fill a node's empty data directory, once its configuration names that genesis file
    Restore(NodeArguments),
}

#[derive(clap::Args)]
pub struct NodeArguments {
    /// The node's configuration file
    #[arg(long)]
    config: PathBuf,
    /// Replaces the data_dir of that file
    #[arg(long)]
    data_dir: Option<PathBuf>,
    /// The backup directory, on another disk. Nodes may share one
    directory: PathBuf,
}

/// A node, as its backup sees the network.
struct BackupClient {
    connection: Connection,
    backup: Backup,
    data_dir: PathBuf,
}

fn format_time(header: &Header) -> anyhow::Result<jiff::Timestamp> {
    Ok(jiff::Timestamp::from_second(
        (header.timestamp_ms / 1_000).try_into()?,
    )?)
}

fn describe_copy(summary: &CopySummary) -> String {
    let objects = format_count(summary.object_count as u64, "object");
    format!("{objects} of {} bytes", summary.byte_count)
}

impl NodeArguments {
    fn load_config(&self) -> anyhow::Result<NodeConfig> {
        let mut config = NodeConfig::load(Some(&self.config), toml::Table::new())?;
        config.data_dir = self.data_dir.clone().unwrap_or(config.data_dir);
        Ok(config)
    }

    fn connect(&self, open: fn(&Path) -> anyhow::Result<Backup>) -> anyhow::Result<BackupClient> {
        let config = self.load_config()?;
        let genesis = Arc::new(read_genesis_file(&config.genesis)?);
        let (key, pool) = (
            read_key_file(&config.key)?,
            Pool::new(genesis.clone(), None),
        );
        Ok(BackupClient {
            backup: block_in_place(|| open(&self.directory))?,
            connection: Connection::new(genesis, pool, key, &self.directory.join("client")),
            data_dir: config.data_dir,
        })
    }
}

impl BackupClient {
    async fn read_checkpoints(&self) -> Result<(Header, Vec<Checkpoint>), ClientError> {
        let deadline = Instant::now() + DEFAULT_TIMEOUT;
        let header = self.connection.choose_current_header(false, deadline).await;
        let read = retry_until(deadline, || {
            let queries = vec![StateQuery::Checkpoints];
            (self.connection).read_state(header, queries, |x| x.list_checkpoints().to_vec())
        });
        let read = read.await?;
        Ok((*read.header(), read.value))
    }

    fn find_own_node(&self) -> anyhow::Result<NodeId> {
        let identity = self.connection.identity();
        (self.connection.get_membership().find_node(&identity))
            .with_context(|| format!("the key {identity} is not that of a node"))
    }

    /// Copies and attests each open checkpoint that this node has staged. Returns whether one is recent.
    async fn save_open_checkpoints(&self) -> anyhow::Result<bool> {
        let (header, mut checkpoints) = self.read_checkpoints().await?;
        let (node, genesis) = (self.find_own_node()?, self.connection.genesis());
        let mut has_recent = false;
        checkpoints.retain(|checkpoint| {
            checkpoint.is_open(genesis, header.timestamp_ms)
                && !checkpoint.attesting_nodes.contains(&node)
        });
        for checkpoint in checkpoints {
            let remaining_ms =
                (checkpoint.timestamp_ms + STAGING_TIMEOUT_MS).saturating_sub(header.timestamp_ms);
            let deadline = Instant::now() + Duration::from_millis(remaining_ms);
            loop {
                let save = || {
                    self.backup
                        .save_checkpoint(&self.data_dir, checkpoint.height)
                };
                match block_in_place(save)? {
                    Some((manifest, summary)) => {
                        has_recent |= checkpoint.is_recent(genesis, header.timestamp_ms);
                        break self.attest_checkpoint(&manifest, &summary).await?;
                    }
                    None if Instant::now() > deadline => break,
                    None => tokio::time::sleep(POLL_INTERVAL).await,
                }
            }
        }
        Ok(has_recent)
    }

    async fn attest_checkpoint(
        &self,
        manifest: &Manifest,
        summary: &CopySummary,
    ) -> anyhow::Result<()> {
        let height = manifest.header.height;
        println!("checkpoint {height}: copied {}", describe_copy(summary));
        if manifest.missing_count > 0 || summary.damaged_count > 0 {
            return Err(ClientError::unavailable(format!(
                "the backup does not count: at checkpoint {height} the node lacked {} segments or secrets, \
                 and {} objects are damaged. Once it is repaired, it can join the next checkpoint",
                manifest.missing_count, summary.damaged_count,
            )))?;
        }
        let operations = vec![Operation::AttestCheckpoint { height }];
        let deadline = Instant::now() + DEFAULT_TIMEOUT;
        (self.connection.execute_transaction(operations, deadline)).await?;
        block_in_place(|| self.backup.remove_expired(manifest))
    }

    async fn create_backup(&self) -> anyhow::Result<()> {
        if !self.save_open_checkpoints().await? {
            let operations = vec![Operation::StartCheckpoint(())];
            let deadline = Instant::now() + DEFAULT_TIMEOUT;
            let (_, start) = (self.connection.commit_transaction(operations, deadline)).await?;
            // If the start is rejected, another node may have started one meanwhile.
            if !self.save_open_checkpoints().await? {
                return Err(ClientError::unavailable(match start {
                    Err(rejection) => format!("no recent checkpoint was copied: {rejection}"),
                    Ok(()) => format!(
                        "no running node has staged the checkpoint in data_dir {}",
                        self.data_dir.display()
                    ),
                }))?;
            }
        }
        self.print_checkpoints().await
    }

    async fn print_checkpoints(&self) -> anyhow::Result<()> {
        let (_, checkpoints) = self.read_checkpoints().await?;
        let copy_count = self.connection.get_membership().append_quorum();
        let own = (
            *self.connection.genesis().network_id(),
            self.find_own_node()?,
        );
        let mut manifests = self.backup.list_manifests()?;
        manifests.retain(|x| (x.network_id, x.node) == own);
        for manifest in manifests {
            let height = manifest.header.height;
            let checkpoint = checkpoints.iter().find(|x| x.height == height);
            let status = match checkpoint.map(|x| manifest.find_missing_nodes(x, copy_count)) {
                None => "the network no longer lists it".into(),
                Some(None) => format!("complete, with {copy_count} copies of all rows"),
                Some(Some(nodes)) => format!(
                    "incomplete: some rows have under {copy_count} copies; their holders without a backup: [{}]",
                    Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(", ")
                ),
            };
            println!(
                "checkpoint {height} of {}: {status}",
                format_time(&manifest.header)?
            );
        }
        Ok(())
    }
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Create(node) => node.connect(Backup::create)?.create_backup().await,
            Self::List(node) => node.connect(Backup::open)?.print_checkpoints().await,
            Self::Genesis {
                genesis,
                height,
                output,
                directory,
            } => {
                check_output_is_new(&output)?;
                let previous = Arc::new(read_genesis_file(&genesis)?);
                let genesis = Backup::open(&directory)?.build_restored_genesis(previous, height)?;
                fs::write(get_seeds_path(&output), genesis.seeds().join("\n") + "\n")?;
                write_genesis_file(&output, &genesis)?;
                let header = genesis.restoration().context("no restoration")?.header;
                println!(
                    "network {} continues from checkpoint {} of {}",
                    genesis.network_id(),
                    header.height,
                    format_time(&header)?,
                );
                Ok(())
            }
            Self::Restore(node) => {
                let config = node.load_config()?;
                let summary = Backup::open(&node.directory)?.restore_node(&config)?;
                let network_id = *read_genesis_file(&config.genesis)?.network_id();
                println!(
                    "restored {} for network {network_id}",
                    describe_copy(&summary)
                );
                if summary.damaged_count > 0 {
                    let count = summary.damaged_count;
                    eprintln!(
                        "warning: {count} objects are damaged; the node will fetch them from others"
                    );
                }
                Ok(())
            }
        }
    }
}
