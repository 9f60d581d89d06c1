//! The flags and helpers that commands with a profile share.

use std::{io, path::PathBuf, time::Duration};

use anyhow::Context;
use tallyhouse_client::{Client, ErrorKind, Profile};
use tokio::signal::unix::{SignalKind, signal};

use crate::output::print_note;

const MAX_TIMEOUT_SECONDS: f64 = 604_800.0;

#[derive(clap::Args)]
pub struct ProfileArguments {
    /// The TOML file that names the network, your key and the default namespace
    #[arg(long, value_name = "FILE", env = "TALLYHOUSE_PROFILE")]
    profile: PathBuf,
}

impl ProfileArguments {
    pub fn load_profile(&self) -> anyhow::Result<Profile> {
        Ok(Profile::load(&self.profile)?)
    }

    pub fn open_client(&self) -> anyhow::Result<Client> {
        Ok(Client::from_profile(&self.load_profile()?)?)
    }
}

pub fn parse_timeout(text: &str) -> anyhow::Result<Duration> {
    let seconds = text
        .parse()
        .ok()
        .filter(|seconds| *seconds > 0.0 && *seconds <= MAX_TIMEOUT_SECONDS);
    seconds
        .map(Duration::from_secs_f64)
        .with_context(|| format!("expected seconds above 0 and at most {MAX_TIMEOUT_SECONDS}"))
}

/// Handles SIGINT and SIGTERM from now on, and returns a future that ends at the next one.
pub fn listen_for_termination() -> io::Result<impl Future<Output = ()> + Send> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Exits at the next SIGINT or SIGTERM, unless the returned task is aborted. `outcome` says what is saved.
pub fn exit_on_termination(outcome: &'static str) -> io::Result<tokio::task::JoinHandle<()>> {
    Ok(exit_after(listen_for_termination()?, outcome))
}

pub fn exit_after(
    signal: impl Future<Output = ()> + Send + 'static,
    outcome: &'static str,
) -> tokio::task::JoinHandle<()> {
    tokio::spawn(async move {
        signal.await;
        print_note(format!("error: interrupted; {outcome}"));
        crate::exit_process(ErrorKind::Unavailable.to_exit_code());
    })
}
