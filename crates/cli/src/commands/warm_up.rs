//! `tallyhouse warm-up`.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Context;
use tallyhouse_client::{WarmUpOptions, parse_table_name, sql::split_statements};

use super::client_arguments::{ProfileArguments, parse_timeout};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    profile: ProfileArguments,
    /// Add and drop no index
    #[arg(long)]
    keep_indexes: bool,
    #[arg(long, value_name = "SECONDS", default_value = "600", value_parser = parse_timeout)]
    timeout: Duration,
    table: String,
    /// Queries, separated by semicolons. A .jsonl file has an object with `sql` on each line. The views'
    /// definitions are public, and can have the queries' constants
    log: PathBuf,
}

#[derive(serde::Deserialize)]
struct LogLine {
    sql: String,
}

fn read_log(path: &Path) -> anyhow::Result<Vec<String>> {
    let text = fs::read_to_string(path)?;
    let text = text.trim_start_matches('\u{feff}');
    if path
        .extension()
        .is_none_or(|extension| extension != "jsonl")
    {
        return Ok(split_statements(text)?
            .into_iter()
            .map(Into::into)
            .collect());
    }
    let lines = serde_json::Deserializer::from_str(text).into_iter::<LogLine>();
    lines.map(|line| Ok(line?.sql)).collect()
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let (client, table) = (self.profile.open_client()?, parse_table_name(&self.table)?);
        let log =
            read_log(&self.log).with_context(|| format!("cannot read {}", self.log.display()))?;
        let options = WarmUpOptions {
            timeout: self.timeout,
            keeps_indexes: self.keep_indexes,
        };
        let report = client.warm_up_views(&table, &log, &options).await?;
        let text = report.map_or("the table is too small for automatic views".into(), |x| {
            x.to_string()
        });
        Ok(writeln!(io::stdout(), "{text}")?)
    }
}
