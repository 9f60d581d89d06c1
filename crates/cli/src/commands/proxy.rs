//! `tallyhouse proxy`.

use std::{
    env, fs,
    io::{self, Write},
    net::SocketAddr,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, ensure};
use rand::distr::{Alphanumeric, SampleString};
use tallyhouse_proxy::Proxy;
use tokio::net::TcpListener;

use super::client_arguments::{ProfileArguments, listen_for_termination, parse_timeout};
use crate::output::print_note;

const PASSWORD_VARIABLE: &str = "TALLYHOUSE_PROXY_PASSWORD";
const GENERATED_PASSWORD_LENGTH: usize = 24;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    profile: ProfileArguments,
    /// Port 0 picks a free port. The connection URI is printed once the proxy listens
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:5433")]
    listen: SocketAddr,
    /// The file whose first line is the password [default: $TALLYHOUSE_PROXY_PASSWORD, or a random one in the printed URI]
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// Let every user of this machine spend the profile's credits
    #[arg(long, conflicts_with_all = ["password_file", "allow_remote"])]
    no_password: bool,
    /// Allow an address other than loopback. Rows then cross the network unencrypted and without proofs
    #[arg(long)]
    allow_remote: bool,
    /// The limit for each statement, until a client sets statement_timeout
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_timeout)]
    timeout: Duration,
}

impl Arguments {
    fn read_password(&self) -> anyhow::Result<Option<String>> {
        let password = match &self.password_file {
            Some(path) => {
                let text = fs::read_to_string(path).with_context(|| path.display().to_string())?;
                Some(text.lines().next().unwrap_or_default().to_owned())
            }
            None => env::var(PASSWORD_VARIABLE).ok(),
        };
        ensure!(password.as_deref() != Some(""), "the password is empty");
        Ok(password)
    }

    pub async fn run(self) -> anyhow::Result<()> {
        let address = self.listen;
        ensure!(
            address.ip().is_loopback() || self.allow_remote,
            "--listen is {address}, expected a loopback address or --allow-remote"
        );
        let (password, credentials) = match self.read_password()? {
            _ if self.no_password => (None, String::new()),
            Some(password) => (Some(password), String::new()),
            None => {
                let password =
                    Alphanumeric.sample_string(&mut rand::rng(), GENERATED_PASSWORD_LENGTH);
                (Some(password.clone()), format!(":{password}"))
            }
        };
        let client = Arc::new(self.profile.open_client()?);
        let proxy = Proxy::new(client.clone(), password.as_deref(), self.timeout)?;
        let listener = TcpListener::bind(address)
            .await
            .with_context(|| format!("cannot listen on {address}"))?;
        let termination = listen_for_termination()?;
        writeln!(
            io::stdout(),
            "postgresql://tallyhouse{credentials}@{}/tallyhouse",
            listener.local_addr()?
        )?;
        print_note(
            "the proxy is ready; it verifies every answer before it sends a row. Stop it with Ctrl-C",
        );
        tokio::select! {
            () = proxy.serve_connections(listener) => {}
            () = termination => {}
        }
        client.flush_payments().await;
        Ok(())
    }
}
