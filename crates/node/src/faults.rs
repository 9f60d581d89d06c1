//! Changes a running node's behavior, for fault tests.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::ClusterId;
use tallyhouse_rpc::{Clock, Misbehavior, MisbehaviorSwitch};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The extension of the file in which a node records the faults that are in effect.
const APPLIED_EXTENSION: &str = "applied";

/// The content of a fault file. A missing file means no faults.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    pub misbehavior: Option<Misbehavior>,
    pub clock_offset_ms: i64,
    /// The node's calls to these clusters time out, and it drops their consensus messages.
    pub unreachable_clusters: Vec<ClusterId>,
}

impl Faults {
    /// Replaces the file atomically.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let temporary_path = path.with_extension("tmp");
        fs::write(&temporary_path, toml::to_string(self)?)?;
        Ok(fs::rename(temporary_path, path)?)
    }

    /// Returns whether the node that reads the fault file at `path` has applied these faults.
    pub fn is_applied(&self, path: &Path) -> bool {
        let applied_path = path.with_extension(APPLIED_EXTENSION);
        applied_path.exists() && Self::load(&applied_path).is_ok_and(|faults| faults == *self)
    }

    fn load(path: &Path) -> anyhow::Result<Self> {
        match path.exists() {
            true => Ok(toml::from_str(&fs::read_to_string(path)?)?),
            false => Ok(Self::default()),
        }
    }
}

/// Applies the file at `path` now, and returns a task that applies its changes.
pub(crate) fn watch_fault_file(
    path: PathBuf,
    clock: Clock,
    switch: MisbehaviorSwitch,
) -> anyhow::Result<impl Future<Output = anyhow::Result<()>>> {
    let mut current = Faults::default();
    let mut apply_changes = move || {
        let faults = Faults::load(&path)?;
        if faults != current {
            tracing::warn!(?faults, "applying the fault file");
            switch.set_mode(faults.misbehavior);
            switch.set_unreachable_clusters(faults.unreachable_clusters.clone());
            clock.add_offset(
                faults
                    .clock_offset_ms
                    .saturating_sub(current.clock_offset_ms),
            );
            current = faults;
        }
        if !current.is_applied(&path) {
            let text = toml::to_string(&current)?;
            fs::write(path.with_extension(APPLIED_EXTENSION), text)?;
        }
        anyhow::Ok(())
    };
    apply_changes()?;
    Ok(async move {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            apply_changes()?;
        }
    })
}
