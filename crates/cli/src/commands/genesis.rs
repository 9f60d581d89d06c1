//! `tallyhouse genesis`.

use std::path::PathBuf;

use anyhow::Context;
use tallyhouse_deploy::{GenesisSpec, read_verifier_key_file};
use tallyhouse_rpc::credentials::write_genesis_file;

use super::ceremony::check_output_is_new;

#[derive(clap::Args)]
pub struct Arguments {
    /// A TOML file that lists the clusters, the treasury and the initial balances
    #[arg(long)]
    spec: PathBuf,
    /// The verifier key from `ceremony finalize`
    #[arg(long)]
    verifier_key: PathBuf,
    /// The new genesis file
    #[arg(long)]
    output: PathBuf,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        check_output_is_new(&self.output)?;
        let key = read_verifier_key_file(&self.verifier_key)
            .with_context(|| format!("cannot read {}", self.verifier_key.display()))?;
        let genesis =
            GenesisSpec::load(&self.spec)?.build_genesis(&self.spec.with_file_name(""), &key)?;
        genesis.parameters().check_new_network()?;
        write_genesis_file(&self.output, &genesis)?;
        println!("{}", genesis.network_id());
        Ok(())
    }
}
