//! `tallyhouse localnet`.

use std::{
    env,
    fs::{self, File},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use tallyhouse_deploy::LocalNetwork;
use tallyhouse_primitives::ClusterId;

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
    /// Admit and start a new cluster, and wait until it has its share of the rows
    AddCluster {
        #[command(flatten)]
        change: ChangeArguments,
        /// [default: as many as the first cluster started with]
        #[arg(long, value_parser = clap::value_parser!(u16).range(1..=64))]
        nodes: Option<u16>,
    },
    /// Make a cluster leave, or expel it if it is down. Wait until it has retired, and stop its nodes
    RemoveCluster {
        #[command(flatten)]
        change: ChangeArguments,
        cluster: u16,
    },
}

#[derive(clap::Args)]
pub struct ChangeArguments {
    #[arg(long)]
    dir: PathBuf,
    /// Seconds to wait for each step
    #[arg(long, default_value_t = 1_800)]
    timeout: u32,
}

impl ChangeArguments {
    /// Also returns the lock on the directory, and the timeout.
    fn open_network(&self) -> anyhow::Result<(LocalNetwork, File, Duration)> {
        let lock = lock_directory(&self.dir)?;
        let network = LocalNetwork::open(&self.dir, &env::current_exe()?)?;
        Ok((network, lock, Duration::from_secs(self.timeout.into())))
    }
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
            Self::AddCluster { change, nodes } => {
                let (mut network, _lock, timeout) = change.open_network()?;
                let result = network.add_cluster(nodes, timeout).await;
                // The nodes of an admitted cluster keep running after a timeout.
                network.detach();
                println!("cluster {} is active", result?);
                Ok(())
            }
            Self::RemoveCluster { change, cluster } => {
                let (mut network, _lock, timeout) = change.open_network()?;
                let is_expelled = network.remove_cluster(ClusterId(cluster), timeout).await?;
                let cause = if is_expelled {
                    " after its expulsion"
                } else {
                    ""
                };
                println!("cluster {cluster} has retired{cause}");
                Ok(())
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
        let initial = network.genesis().initial_membership().clone();
        for (flag, requested, actual) in [
            ("--clusters", self.network.clusters, initial.cluster_count()),
            (
                "--nodes-per-cluster",
                self.network.nodes_per_cluster,
                initial.clusters[0].nodes.len(),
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
            let nodes = network.list_cluster_nodes(ClusterId(*cluster));
            ensure!(
                !nodes.is_empty(),
                "--misbehave names cluster {cluster}, expected less than {} and a current member",
                network.get_membership().cluster_count()
            );
            network.set_faults(&nodes, faults)?;
        }
        network
            .start_and_wait(Duration::from_secs(self.timeout.into()))
            .await?;
        let node_count = network.list_nodes().len();
        let cluster_count = network.get_membership().list_voting_clusters().count();
        network.detach();
        let profiles = self.dir.join("profiles");
        println!(
            "{node_count} nodes in {cluster_count} clusters are ready. Profiles: {}/{{owner,writer,buyer}}.toml",
            profiles.display()
        );
        Ok(())
    }
}
