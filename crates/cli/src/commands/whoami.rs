//! `tallyhouse whoami`.

use std::io::{self, Write};

use super::client_arguments::ProfileArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    profile: ProfileArguments,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        let identity = self.profile.load_profile()?.key.identity();
        Ok(writeln!(io::stdout(), "{identity}")?)
    }
}
