//! The copy of the prover key that a node maps.
//!
//! `cp` and `scp` truncate their destination, which ends a process that maps it with `SIGBUS`.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
};

use anyhow::Context;
use tallyhouse_commit::ProverKey;

use crate::NodeConfig;

/// Returns `key` as a mapping of a hidden copy. The nodes of one machine share a copy beside the
/// original, if they can write there.
pub(crate) fn map_key_copy(config: &NodeConfig, key: ProverKey) -> ProverKey {
    let load_any_copy = || {
        let original = config.prover_key.canonicalize()?;
        load_copy(&key, &original, &original.with_file_name(""))
            .or_else(|_| load_copy(&key, &original, &config.data_dir))
    };
    load_any_copy()
        .inspect_err(
            |error| tracing::warn!(%error, "cannot copy prover_key; replace it only by a rename"),
        )
        .unwrap_or(key)
}

fn load_copy(key: &ProverKey, original: &Path, directory: &Path) -> anyhow::Result<ProverKey> {
    let name = original.file_name().context("prover_key is not a file")?;
    let prefix = format!(".{}.mapped-", name.display());
    // Nodes that start together write one copy. Without locks, each writes its own.
    let lock = File::open(original)?;
    _ = lock.lock();
    // The inode number keeps a recursive copy of another directory from overwriting this file.
    let path = directory.join(format!("{prefix}{}", lock.metadata()?.ino()));
    // A read error in the mapping would be a `SIGBUS` at every start.
    if File::open(&path)
        .and_then(|mut file| io::copy(&mut file, &mut io::sink()))
        .is_err()
    {
        for entry in fs::read_dir(directory)?.flatten() {
            if entry.file_name().to_string_lossy().starts_with(&prefix) {
                _ = fs::remove_file(entry.path());
            }
        }
        key.save(&path)?;
    }
    drop(lock);
    let load_key = || ProverKey::load(&path, key.verifier_key());
    Ok(load_key().or_else(|_| key.save(&path).and_then(|()| load_key()))?)
}
