//! Finds the panics in the logs of local nodes. A node catches most, and only fails one request.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, Seek, SeekFrom},
    path::PathBuf,
};

use anyhow::{Context, ensure};
use tallyhouse_deploy::LocalNetwork;

/// Each node's log, with its length before the run.
pub(super) struct PanicWatch(Vec<(PathBuf, u64)>);

impl PanicWatch {
    pub fn start(network: &LocalNetwork) -> Self {
        let measure_log = |node| {
            let path = network.get_log_path(node);
            let length = fs::metadata(&path).map_or(0, |metadata| metadata.len());
            (path, length)
        };
        Self(network.list_nodes().into_iter().map(measure_log).collect())
    }

    /// Fails if a node has logged a panic since [`Self::start`].
    pub fn check_logs(&self) -> anyhow::Result<()> {
        for (path, offset) in &self.0 {
            let mut file =
                File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
            file.seek(SeekFrom::Start(*offset))?;
            let mut lines = BufReader::new(file).split(b'\n');
            while let Some(line) = lines.next().transpose()? {
                let line = String::from_utf8_lossy(&line);
                ensure!(
                    !line.contains("panicked"),
                    "a node logged a panic in {}: {line} {}",
                    path.display(),
                    String::from_utf8_lossy(&lines.next().transpose()?.unwrap_or_default())
                );
            }
        }
        Ok(())
    }
}
