//! One module per command.

mod backup;
mod bench;
mod ceremony;
mod client_arguments;
mod cluster;
mod completions;
mod consume;
mod credits;
mod demo;
mod deploy;
mod genesis;
mod keygen;
mod line_reader;
mod load;
mod load_advice;
mod load_rejects;
mod localnet;
mod network;
mod network_arguments;
mod node;
mod proxy;
mod read_arguments;
mod shell;
mod sql;
mod status;
mod table_proposal;
mod terminal_mode;
mod verify;
mod warm_up;
mod whoami;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show verified queries and a rejected forgery on a temporary local network
    Demo,
    /// Run SQL and print the verified results. Without SQL, start an interactive shell
    Sql(sql::Arguments),
    /// Add the rows of CSV, Parquet or JSON Lines files, or of standard input, to a table
    Load(load::Arguments),
    /// Add each message of a Kafka topic to a table, exactly once
    Consume(consume::Arguments),
    /// Check a saved answer offline, and print its SQL, rows and state
    Verify(verify::Arguments),
    /// Serve the PostgreSQL protocol on this machine, and verify every answer
    Proxy(proxy::Arguments),
    /// Choose a table's automatic views from a log of queries
    WarmUp(warm_up::Arguments),
    /// Show, transfer and claim credits
    #[command(subcommand)]
    Credits(credits::Arguments),
    /// Print the profile's identity, as GRANT takes it
    Whoami(whoami::Arguments),
    /// Print the completion script for a shell
    Completions(completions::Arguments),
    /// Start or stop a network of node processes on this machine
    #[command(subcommand)]
    Localnet(localnet::Arguments),
    /// Show each node's height and readiness
    Status(status::Arguments),
    /// Show the network's clusters, and manage your own
    #[command(subcommand)]
    Cluster(cluster::Arguments),
    /// Propose and approve admissions, expulsions and parameters
    #[command(subcommand)]
    Network(network::Arguments),
    /// Run a node
    Node(node::Arguments),
    /// Back up a node, and restore a network from its operators' backups
    #[command(subcommand)]
    Backup(backup::Arguments),
    /// Create the key of a user or a node
    Keygen(keygen::Arguments),
    /// Create a reference string whose secrets no operator knows
    #[command(subcommand)]
    Ceremony(ceremony::Arguments),
    /// Build a genesis file from operators' public keys
    Genesis(genesis::Arguments),
    /// Write the keys, configurations and start script of a network on a list of machines
    Deploy(deploy::Arguments),
    /// Load a workload, send queries and rows, and check every answer
    Bench(Box<bench::Arguments>),
}

impl Command {
    /// Returns whether the command verifies answers and starts no node.
    fn is_query_client(&self) -> bool {
        match self {
            Self::Bench(arguments) => arguments.options.uses_existing_network(),
            _ => matches!(self, Self::Sql(_) | Self::Proxy(_) | Self::Verify(_)),
        }
    }

    pub fn run(self) -> anyhow::Result<()> {
        if self.is_query_client() {
            crate::allocator::disable_huge_pages();
            log_rejected_answers();
        }
        match self {
            Self::Demo => block_on(demo::run_demo()),
            Self::Proxy(arguments) => block_on(arguments.run()),
            Self::Credits(arguments) => block_on(arguments.run()),
            Self::Sql(arguments) => block_on(arguments.run()),
            Self::Load(arguments) => block_on(arguments.run()),
            Self::Consume(arguments) => block_on(arguments.run()),
            Self::Verify(arguments) => block_on(arguments.run()),
            Self::WarmUp(arguments) => block_on(arguments.run()),
            Self::Whoami(arguments) => arguments.run(),
            Self::Completions(arguments) => arguments.run(),
            Self::Localnet(arguments) => block_on(arguments.run()),
            Self::Status(arguments) => block_on(arguments.run()),
            Self::Cluster(arguments) => block_on(arguments.run()),
            Self::Network(arguments) => block_on(arguments.run()),
            Self::Node(arguments) => arguments.run(),
            Self::Backup(arguments) => block_on(arguments.run()),
            Self::Keygen(arguments) => arguments.run(),
            Self::Ceremony(arguments) => arguments.run(),
            Self::Genesis(arguments) => arguments.run(),
            Self::Deploy(arguments) => arguments.run(),
            Self::Bench(arguments) => block_on(arguments.run()),
        }
    }
}

/// Prints a warning for each answer that fails verification, even if another coordinator's passes.
fn log_rejected_answers() {
    let logger = tracing_subscriber::fmt().with_env_filter("tallyhouse_client::remote=warn");
    let logger = logger.without_time().with_target(false).with_ansi(false);
    logger
        .log_internal_errors(false)
        .with_writer(std::io::stderr)
        .init();
}

fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(command);
    // An interrupted command does not wait for its blocking tasks.
    runtime.shutdown_background();
    result
}
