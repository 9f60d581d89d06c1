//! The copy of the prover key that a node maps.
//!
//! A process that maps a file ends with `SIGBUS` if a sector is unreadable, or if `cp` or `scp`
//! truncates the file. The copy is therefore a sealed file in memory, which also needs no disk space.

use std::{
    fs::{self, File, TryLockError},
    io,
    os::{
        fd::{AsRawFd, IntoRawFd},
        unix::fs::MetadataExt,
    },
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::Context;
use tallyhouse_commit::ProverKey;

use crate::NodeConfig;

const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(20);

/// Returns `key` as a mapping of a copy in memory. The nodes of one user and machine share a copy,
/// if they can write in the original's directory.
pub(crate) fn map_key_copy(config: &NodeConfig, key: ProverKey) -> ProverKey {
    load_copy(&key, &config.prover_key)
        .inspect_err(
            |error| tracing::warn!(%error, "cannot copy prover_key; replace it only by a rename"),
        )
        .unwrap_or(key)
}

fn load_copy(key: &ProverKey, original: &Path) -> anyhow::Result<ProverKey> {
    let original = original.canonicalize()?;
    let name = original.file_name().context("prover_key is not a file")?;
    // Each line is the `/proc` path of one node's descriptor for its copy.
    let list_path = original.with_file_name(format!(".{}.copies", name.display()));
    // Nodes that start together write one copy. Without the lock, each writes its own.
    let mut source = File::open(original)?;
    wait_for_lock(&source);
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
    let (copy, own_path) = match shared_copy {
        Some(copy) => copy,
        None => map_open_file(key, create_sealed_copy(&mut source)?)?,
    };
    // If this fails, later nodes write their own copy.
    _ = fs::write(list_path, [&paths[..], &[&own_path]].concat().join("\n"));
    Ok(copy)
}

/// Locks `file`, unless its file system has no locks, or a paused process holds it for `LOCK_TIMEOUT`.
fn wait_for_lock(file: &File) {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    while matches!(file.try_lock(), Err(TryLockError::WouldBlock)) && Instant::now() < deadline {
        thread::sleep(LOCK_RETRY_DELAY);
    }
}

/// Returns a file in memory with the content of `source`, which no process can change.
#[cfg(target_os = "linux")]
fn create_sealed_copy(source: &mut File) -> io::Result<File> {
    use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

    let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
    let mut file = File::from(memfd_create("prover-key", flags)?);
    io::copy(source, &mut file)?;
    fcntl_add_seals(
        &file,
        SealFlags::SHRINK | SealFlags::GROW | SealFlags::WRITE,
    )?;
    Ok(file)
}

#[cfg(not(target_os = "linux"))]
fn create_sealed_copy(_: &mut File) -> io::Result<File> {
    Err(io::ErrorKind::Unsupported.into())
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
