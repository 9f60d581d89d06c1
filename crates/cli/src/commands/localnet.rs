//! `tallyhouse localnet`.

use std::{
    env,
    fs::{self, File},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use tallyhouse_deploy::LocalNetwork;

use super::network_arguments::NetworkArguments;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Create the network if DIR is new, start the nodes that are down, and wait until all are ready
    Up(UpArguments),
    /// Stop every node, and keep its data
    Down {
        #[arg(long)]
        dir: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct UpArguments {
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    network: NetworkArguments,
    /// Seconds to wait for the network
    #[arg(long, default_value_t = 120)]
    timeout: u32,
    /// Make every node of a cluster misbehave, running or not. The mode "none" ends it
    #[cfg(feature = "byzantine")]
    #[arg(long, value_name = "CLUSTER=MODE", value_parser = parse_misbehavior)]
    misbehave: Vec<(u16, tallyhouse_deploy::Faults)>,
}

#[cfg(feature = "byzantine")]
fn parse_misbehavior(text: &str) -> anyhow::Result<(u16, tallyhouse_deploy::Faults)> {
    let (cluster, mode) = text.split_once('=').context("expected CLUSTER=MODE")?;
    let faults = tallyhouse_deploy::Faults {
        misbehavior: (mode != "none").then(|| mode.parse()).transpose()?,
        ..Default::default()
    };
    Ok((cluster.parse()?, faults))
}

/// Waits for other commands on `directory`, which would overwrite each other's process ids.
fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    let lock = File::open(directory).and_then(|file| file.lock().map(|()| file));
    lock.with_context(|| format!("cannot lock {}", directory.display()))
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Up(arguments) => {
                fs::create_dir_all(&arguments.dir)
                    .with_context(|| format!("cannot create {}", arguments.dir.display()))?;
                let _lock = lock_directory(&arguments.dir)?;
                arguments.start_network().await
            }
            Self::Down { dir } => {
                let _lock = lock_directory(&dir)?;
                LocalNetwork::open(&dir, &env::current_exe()?)?.stop_nodes()
            }
        }
    }
}

impl UpArguments {
    async fn start_network(self) -> anyhow::Result<()> {
        let executable = env::current_exe()?;
        let mut network = match LocalNetwork::exists(&self.dir) {
            true => LocalNetwork::open(&self.dir, &executable)?,
            false => LocalNetwork::create(&self.dir, &executable, &self.network.to_options())?,
        };
        let (cluster_count, node_count) = (
            network.genesis().initial_membership().cluster_count(),
            network.list_nodes().len(),
        );
        for (flag, requested, actual) in [
            ("--clusters", self.network.clusters, cluster_count),
            (
                "--nodes-per-cluster",
                self.network.nodes_per_cluster,
                node_count / cluster_count,
            ),
        ] {
            let requested = requested.map_or(actual, usize::from);
            ensure!(
                requested == actual,
                "{flag} is {requested}, but the existing network has {actual}"
            );
        }
        #[cfg(feature = "byzantine")]
        for (cluster, faults) in &self.misbehave {
            let nodes = network.list_cluster_nodes(tallyhouse_primitives::ClusterId(*cluster));
            ensure!(
                !nodes.is_empty(),
                "--misbehave names cluster {cluster}, expected less than {cluster_count}"
            );
            network.set_faults(&nodes, faults)?;
        }
        network
            .start_and_wait(Duration::from_secs(self.timeout.into()))
            .await?;
        network.detach();
        let profiles = self.dir.join("profiles");
        println!(
            "{node_count} nodes in {cluster_count} clusters are ready. Profiles: {}/{{owner,writer,buyer}}.toml",
            profiles.display()
        );
        Ok(())
    }
}
