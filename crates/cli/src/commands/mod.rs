//! One module per command.

mod ceremony;
mod deploy;
mod genesis;
mod keygen;
mod localnet;
mod network_arguments;
mod node;
mod status;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start or stop a network of node processes on this machine
    #[command(subcommand)]
    Localnet(localnet::Arguments),
    /// Show each node's height and readiness
    Status(status::Arguments),
    /// Run a node
    Node(node::Arguments),
    /// Create the key of a user or a node
    Keygen(keygen::Arguments),
    /// Create a reference string whose secrets no operator knows
    #[command(subcommand)]
    Ceremony(ceremony::Arguments),
    /// Build a genesis file from operators' public keys
    Genesis(genesis::Arguments),
    /// Write the keys, configurations and start script of a network on a list of machines
    Deploy(deploy::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Localnet(arguments) => block_on(arguments.run()),
            Self::Status(arguments) => block_on(arguments.run()),
            Self::Node(arguments) => arguments.run(),
            Self::Keygen(arguments) => arguments.run(),
            Self::Ceremony(arguments) => arguments.run(),
            Self::Genesis(arguments) => arguments.run(),
            Self::Deploy(arguments) => arguments.run(),
        }
    }
}

fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::runtime::Runtime::new()?.block_on(command)
}
