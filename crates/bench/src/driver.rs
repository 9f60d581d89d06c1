//! The clients of a run, and the steps that need a network.

mod clients;
mod load;
mod payments;
mod replay;
mod run;
mod schedule;
mod setup;

use std::{fmt, str::FromStr};

use anyhow::{Context, ensure};

pub use clients::{AUDITOR_NAME, Participants, format_buyer_name};
pub use load::load_table;
pub use payments::PaymentAudit;
pub use replay::{StreamSource, prepare_stream, read_queries};
pub use run::{Driver, execute_query};
pub use schedule::{
    LoadOptions, ScheduledQuery, find_peak_ms, list_warm_up_queries, schedule_queries,
    schedule_writes,
};
pub use setup::{
    Grants, MIN_GROUP_SIZE, SetupOptions, find_table, format_grant_terms, rank_clusters,
    set_up_tables,
};

/// One of `count` processes that share a step.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Shard {
    pub index: u64,
    pub count: u64,
}

impl Shard {
    pub fn owns_item(self, item: u64) -> bool {
        item % self.count == self.index
    }
}

impl FromStr for Shard {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (index, count) = text
            .split_once('/')
            .context("expected INDEX/COUNT, such as 0/4")?;
        let (index, count) = (index.parse()?, count.parse()?);
        ensure!(
            index < count,
            "the index is {index}, expected less than the count {count}"
        );
        Ok(Self { index, count })
    }
}

impl fmt::Display for Shard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-of-{}", self.index, self.count)
    }
}
