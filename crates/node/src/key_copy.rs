//! The copy of the prover key that a node maps.
//!
//! `cp` and `scp` truncate their destination, which ends a process that maps it with `SIGBUS`.
//! The copy therefore has no name, which also keeps it out of backups.

use std::{
    fs::{self, File},
    io,
    os::{
        fd::{AsRawFd, IntoRawFd},
        unix::fs::MetadataExt,
    },
    path::Path,
};

use anyhow::Context;
use tallyhouse_commit::ProverKey;

use crate::NodeConfig;

/// Returns `key` as a mapping of an unnamed copy. The nodes of one user and machine share a copy
/// in the original's directory, if they can write there.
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
    // Each line is the `/proc` path of one node's descriptor for its copy.
    let list_path = directory.join(format!(".{}.copies", name.display()));
    // Nodes that start together write one copy. Without locks, each writes its own.
    let mut source = File::open(original)?;
    _ = source.lock();
    let (byte_count, list) = (
        source.metadata()?.len(),
        fs::read_to_string(&list_path).unwrap_or_default(),
    );
    // The line of a node that has exited can name any file of another process.
    let is_copy = |path: &&str| {
        fs::metadata(path).is_ok_and(|x| x.is_file() && x.nlink() == 0 && x.len() == byte_count)
    };
    let paths = Vec::from_iter(list.lines().filter(is_copy));
    let shared_copy =
        (paths.iter()).find_map(|path| map_open_file(key, File::open(path).ok()?).ok());
    let (copy, own_path) = shared_copy.context("no node has a copy").or_else(|_| {
        let mut file = tempfile::tempfile_in(directory)?;
        io::copy(&mut source, &mut file)?;
        map_open_file(key, file)
    })?;
    // If this fails, later nodes write their own copy.
    _ = fs::write(list_path, [&paths[..], &[&own_path]].concat().join("\n"));
    Ok(copy)
}

/// Maps `file` if it has the content of `key`, and keeps it open for other nodes. Also returns its path.
fn map_open_file(key: &ProverKey, file: File) -> anyhow::Result<(ProverKey, String)> {
    let path = format!(
        "{}/fd/{}",
        fs::canonicalize("/proc/self")?.display(),
        file.as_raw_fd()
    );
    // A read error in the mapping would be a `SIGBUS` at every start.
    io::copy(&mut File::open(&path)?, &mut io::sink())?;
    let copy = ProverKey::load(path.as_ref(), key.verifier_key())?;
    _ = file.into_raw_fd();
    Ok((copy, path))
}
