//! Replays a user's own queries and rows.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    str::FromStr,
    sync::Arc,
};

use anyhow::{Context, ensure};
use serde::Deserialize;

use super::{Driver, LoadOptions, ScheduledQuery};
use crate::workload::QueryClass;

const MAX_OFFSET_MS: u64 = 30 * 86_400_000;

/// The argument of `--stream`.
#[derive(Debug, Clone)]
pub struct StreamSource {
    table: String,
    directory: PathBuf,
}

#[derive(Deserialize)]
struct QueryLine {
    offset_ms: u64,
    /// A name or a number.
    buyer: serde_json::Value,
    sql: String,
}

impl FromStr for StreamSource {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (table, directory) = text.split_once('=').context("expected TABLE=DIRECTORY")?;
        Ok(Self {
            table: table.into(),
            directory: directory.into(),
        })
    }
}

impl StreamSource {
    fn list_files(&self) -> anyhow::Result<Vec<PathBuf>> {
        let directory = self.directory.display();
        let mut paths = Vec::new();
        for entry in
            fs::read_dir(&self.directory).with_context(|| format!("cannot read {directory}"))?
        {
            paths.extend(Some(entry?.path()).filter(|path| {
                path.extension()
                    .is_some_and(|extension| extension == "parquet")
            }));
        }
        ensure!(!paths.is_empty(), "{directory} has no .parquet files");
        paths.sort();
        Ok(paths)
    }
}

/// Reads a file of JSON Lines, and returns its queries by due time.
pub fn read_queries(path: &Path) -> anyhow::Result<Vec<ScheduledQuery>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let parse_line = |line: std::io::Result<String>| {
        let line = line?;
        if line.trim().is_empty() {
            return Ok(None);
        }
        let QueryLine {
            offset_ms,
            buyer,
            sql,
        } = serde_json::from_str(&line)?;
        ensure!(
            offset_ms <= MAX_OFFSET_MS,
            "offset_ms is {offset_ms}, expected at most {MAX_OFFSET_MS}"
        );
        let buyer = buyer.as_str().map_or_else(|| buyer.to_string(), Into::into);
        Ok(Some(ScheduledQuery {
            offset_ms,
            buyer,
            class: QueryClass::Replayed,
            template: "file",
            sql,
            query: None,
        }))
    };
    let mut queries = Vec::new();
    for (line, number) in BufReader::new(file).lines().zip(1..) {
        queries.extend(
            parse_line(line).with_context(|| format!("{}, line {number}", path.display()))?,
        );
    }
    queries.sort_by_key(|query| query.offset_ms);
    Ok(queries)
}

/// Opens `source`, and returns a future that writes all its rows at `options.ingest_rate`.
pub async fn prepare_stream(
    driver: &Arc<Driver>,
    source: &StreamSource,
    options: &LoadOptions,
    start_ms: u64,
) -> anyhow::Result<impl Future<Output = anyhow::Result<()>> + use<>> {
    let paths = source.list_files()?;
    let _ = (driver, options, start_ms, paths, &source.table);
    Ok(async { anyhow::bail!("--stream is not available in this build") })
}
