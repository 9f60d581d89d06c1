//! The flags that describe a new network.

use std::num::{NonZeroU64, NonZeroUsize};

use tallyhouse_deploy::NetworkOptions;
use tallyhouse_primitives::Geometry;

#[derive(clap::Args)]
pub struct GeometryArguments {
    /// Use pages of 256 rows and segments of 1,024: quick to set up, and slow on large tables
    #[arg(long)]
    small_geometry: bool,
    /// log2 of the rows in a page. Smaller pages make short queries cheaper, and ingest and the
    /// answers over long ranges larger
    // 11 cuts the proving of published queries by a fifth. It is not the default, because views
    // then exceed a fifth of the table's size. See journal/fixed-costs.md.
    #[arg(long, conflicts_with = "small_geometry", default_value_t = Geometry::DEFAULT.page_bits, value_parser = clap::value_parser!(u8).range(10..=14))]
    page_bits: u8,
}

#[derive(clap::Args)]
pub struct NetworkArguments {
    /// The number of clusters [default: 4]
    #[arg(long)]
    pub clusters: Option<u16>,
    /// The number of nodes in each cluster [default: 2]
    #[arg(long)]
    pub nodes_per_cluster: Option<u16>,
    /// The threads with which each node proves and commits
    #[arg(long)]
    threads_per_node: Option<NonZeroUsize>,
    /// The memory budget of each node [default: 1024 per thread]
    #[arg(long)]
    memory_budget_mib: Option<NonZeroU64>,
    #[command(flatten)]
    geometry: GeometryArguments,
}

impl GeometryArguments {
    pub fn to_geometry(&self) -> Geometry {
        match self.small_geometry {
            true => Geometry::SMALLEST,
            false => Geometry {
                page_bits: self.page_bits,
                ..Geometry::DEFAULT
            },
        }
    }
}

impl NetworkArguments {
    pub fn to_options(&self) -> NetworkOptions {
        let mut defaults = NetworkOptions::default();
        // A run is one piece of a scan, so it keeps its number of rows.
        let run_length = &mut defaults.parameters.run_length;
        *run_length = *run_length << Geometry::DEFAULT.page_bits >> self.geometry.page_bits;
        NetworkOptions {
            cluster_count: self.clusters.unwrap_or(defaults.cluster_count),
            nodes_per_cluster: self.nodes_per_cluster.unwrap_or(defaults.nodes_per_cluster),
            geometry: self.geometry.to_geometry(),
            threads_per_node: self.threads_per_node,
            memory_budget_mib: self.memory_budget_mib,
            ..defaults
        }
    }
}
