//! `tallyhouse cluster`.

use std::time::Duration;

use tokio::time::Instant;

use super::client_arguments::{ProfileArguments, parse_timeout};
use crate::output::{OutputArguments, format_count, print_note};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Print every cluster's nodes, keys and addresses from the signed state
    Show {
        #[command(flatten)]
        profile: ProfileArguments,
        #[command(flatten)]
        output: OutputArguments,
        #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_timeout)]
        timeout: Duration,
    },
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let Self::Show {
            profile,
            output,
            timeout,
        } = self;
        let client = profile.open_client()?;
        let (response, read) = client.show_membership(Instant::now() + timeout).await?;
        output.print_response(&response)?;
        print_note(format!(
            "verified at height {}: membership version {}, {}, f = {}",
            read.header().height,
            read.value.version,
            format_count(read.value.cluster_count() as u64, "cluster"),
            read.value.max_faulty_clusters,
        ));
        Ok(())
    }
}
