//! `tallyhouse deploy`.

use std::{fs, path::PathBuf};

use anyhow::Context;

use super::network_arguments::NetworkArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// A file with one host name or IPv4 address per line
    #[arg(long)]
    hosts: PathBuf,
    /// The new directory, to be copied to every machine
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    network: NetworkArguments,
    /// The first port on each machine. Each node takes three
    #[arg(long, default_value_t = 7_400)]
    base_port: u16,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        let hosts = fs::read_to_string(&self.hosts);
        let hosts = hosts.with_context(|| format!("cannot read {}", self.hosts.display()))?;
        tallyhouse_deploy::write_deployment(
            &self.dir,
            &self.network.to_options(),
            &hosts,
            self.base_port,
        )?;
        let directory = self.dir.display();
        println!(
            "Copy {directory} to each machine, and run there: {directory}/control.sh start HOST"
        );
        Ok(())
    }
}
