//! `tallyhouse completions`.

use std::io::{self, Write};

use clap::CommandFactory;

#[derive(clap::Args)]
pub struct Arguments {
    shell: clap_complete::Shell,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        let mut script = Vec::new();
        clap_complete::generate(
            self.shell,
            &mut crate::Arguments::command(),
            "tallyhouse",
            &mut script,
        );
        Ok(io::stdout().write_all(&script)?)
    }
}
