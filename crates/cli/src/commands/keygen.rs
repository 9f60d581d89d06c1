//! `tallyhouse keygen`.

use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Arguments {
    /// The new secret key file. The public keys go to the same path with ".pub" appended
    #[arg(long)]
    output: PathBuf,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        println!("{}", tallyhouse_deploy::generate_key_files(&self.output)?);
        Ok(())
    }
}
