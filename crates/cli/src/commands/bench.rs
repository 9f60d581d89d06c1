//! `tallyhouse bench`.

use tallyhouse_bench::{BenchOptions, run_benchmark};
use tallyhouse_deploy::NetworkOptions;

use super::network_arguments::NetworkArguments;

const DEFAULT_CLUSTER_COUNT: u16 = 10;
const DEFAULT_NODES_PER_CLUSTER: u16 = 5;

#[derive(clap::Args)]
#[command(
    mut_arg("clusters", |arg| arg.help("The number of clusters of a new network [default: 10]")),
    mut_arg("nodes_per_cluster", |arg| arg.help("The number of nodes in each of them [default: 5]")),
)]
pub struct Arguments {
    #[command(flatten)]
    pub options: BenchOptions,
    #[command(flatten)]
    network: NetworkArguments,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let network = NetworkOptions {
            cluster_count: self.network.clusters.unwrap_or(DEFAULT_CLUSTER_COUNT),
            nodes_per_cluster: self
                .network
                .nodes_per_cluster
                .unwrap_or(DEFAULT_NODES_PER_CLUSTER),
            ..self.network.to_options()
        };
        run_benchmark(&self.options, &network).await
    }
}
