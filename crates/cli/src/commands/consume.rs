//! `tallyhouse consume`.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Context;
use tallyhouse_client::{parse_table_name, resolve_name};
use tallyhouse_kafka::{TopicOptions, consume_topic};
use tallyhouse_loader::Loader;

use super::{
    client_arguments::{ProfileArguments, parse_timeout},
    load::{describe_report, handle_interrupts},
    load_advice::explain_feed_failure,
    read_arguments::ValueArguments,
};
use crate::output::print_note;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    profile: ProfileArguments,
    /// The table's name, as in SQL
    table: String,
    /// The value of each of its messages is one JSON object
    topic: String,
    /// One or more brokers, separated by commas
    #[arg(long, value_name = "HOST:PORT")]
    brokers: String,
    /// A file of librdkafka's properties, as NAME=VALUE lines
    #[arg(long, value_name = "FILE")]
    kafka_config: Option<PathBuf>,
    /// The name under which the topic's offsets are saved. A new name starts at the earliest messages
    #[arg(long, value_name = "NAME", default_value = "kafka")]
    feed: String,
    /// Replace your rows that have the same primary key
    #[arg(long)]
    upsert: bool,
    /// Exit at the end of the topic, instead of waiting for messages
    #[arg(long)]
    until_end: bool,
    /// Leave these messages out
    #[arg(long, value_name = "PARTITION:OFFSET", value_delimiter = ',', value_parser = parse_message_id)]
    skip_messages: Vec<(i32, u64)>,
    /// Continue although the brokers have deleted messages that were not read
    #[arg(long)]
    allow_deleted_messages: bool,
    /// Fail if a partition is unreachable, or the network saves nothing, for this long
    #[arg(long, value_name = "SECONDS", default_value = "120", value_parser = parse_timeout)]
    timeout: Duration,
    #[command(flatten)]
    values: ValueArguments,
}

fn parse_message_id(text: &str) -> anyhow::Result<(i32, u64)> {
    let (partition, offset) = text.split_once(':').context("expected PARTITION:OFFSET")?;
    Ok((partition.parse()?, offset.parse()?))
}

fn read_properties(path: &Path) -> anyhow::Result<Vec<(String, String)>> {
    let text = std::fs::read_to_string(path)?;
    let lines = text
        .trim_start_matches('\u{feff}')
        .lines()
        .map(str::trim)
        .zip(1..);
    (lines.filter(|(line, _)| !line.is_empty() && !line.starts_with('#')))
        .map(|(line, number)| {
            let (name, value) = line
                .split_once('=')
                .with_context(|| format!("line {number} is not NAME=VALUE"))?;
            Ok((name.trim().to_owned(), value.trim().to_owned()))
        })
        .collect()
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.profile.open_client()?;
        let loader = Loader {
            flags: Default::default(),
            reject_row: None,
            connection: client.connection().clone(),
            table: resolve_name(&parse_table_name(&self.table)?, client.namespace()),
            timeout: self.timeout,
            allows_duplicates: false,
            is_upsert: self.upsert,
            interrupt: handle_interrupts()?,
        };
        let options = TopicOptions {
            brokers: self.brokers,
            topic: self.topic,
            properties: match &self.kafka_config {
                Some(path) => read_properties(path).context(path.display().to_string())?,
                None => Vec::new(),
            },
            feed: self.feed,
            stops_at_end: self.until_end,
            allows_deleted_messages: self.allow_deleted_messages,
            skipped_messages: self.skip_messages.into_iter().collect(),
        };
        let result = consume_topic(&loader, &options, &self.values.to_options()).await;
        let report = result.map_err(explain_feed_failure)?;
        print_note(format!(
            "{}: {}",
            options.topic,
            describe_report(&report, "")
        ));
        Ok(())
    }
}
