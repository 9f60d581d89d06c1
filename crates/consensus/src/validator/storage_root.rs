//! Starts commonware's runtime without a sync of the journal's whole file system.
//!
//! The runtime calls `syncfs` on its storage directory when it starts, which waits for the dirty
//! pages of every process. It resolves that path anew for each later operation. So the path is a
//! descriptor's, which names a directory in memory until the runtime has started.

use std::{
    fs::{self, File},
    io,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::fs::symlink,
    },
    path::{Path, PathBuf},
};

use rustix::io::{DupFlags, dup3};
use tallyhouse_rpc::sync_parent_directory;
use tempfile::TempDir;

const MEMORY_DIRECTORY: &str = "/dev/shm";
/// The file whose lock excludes the unfinished operations of an earlier runtime.
const LOCK_FILE: &str = ".hold";

pub(super) struct StorageRoot {
    directory: PathBuf,
    /// `None` on a system without [`MEMORY_DIRECTORY`] or `/proc`, which then syncs everything.
    placeholder: Option<(OwnedFd, TempDir)>,
}

fn build_descriptor_path(descriptor: &OwnedFd) -> PathBuf {
    format!("/proc/self/fd/{}", descriptor.as_raw_fd()).into()
}

fn create_placeholder(directory: &Path) -> io::Result<(OwnedFd, TempDir)> {
    fs::create_dir_all(directory)?;
    let placeholder = TempDir::with_prefix_in("tallyhouse-", MEMORY_DIRECTORY)?;
    let descriptor = File::open(placeholder.path())?.into();
    symlink(
        directory.canonicalize()?.join(LOCK_FILE),
        build_descriptor_path(&descriptor).join(LOCK_FILE),
    )?;
    Ok((descriptor, placeholder))
}

/// A file that does not open is left to the repair of the journal.
fn sync_directory_tree(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        match File::open(entry.path()) {
            Ok(_) if entry.file_type()?.is_dir() => sync_directory_tree(&entry.path())?,
            Ok(file) => file.sync_all()?,
            Err(_) => {}
        }
    }
    File::open(directory)?.sync_all()
}

impl StorageRoot {
    pub fn new(directory: PathBuf) -> Self {
        let placeholder = create_placeholder(&directory).inspect_err(
            |error| tracing::debug!(%error, "syncing the journal's whole file system"),
        );
        Self {
            placeholder: placeholder.ok(),
            directory,
        }
    }

    /// Returns the runtime's storage directory. It is valid for as long as `self` exists.
    pub fn get_path(&self) -> PathBuf {
        match &self.placeholder {
            Some((descriptor, _)) => build_descriptor_path(descriptor),
            None => self.directory.clone(),
        }
    }

    /// Makes what an earlier process wrote durable, and the path name the real directory. It must
    /// precede the runtime's first storage operation.
    pub fn attach_directory(&mut self) -> io::Result<()> {
        let Some((descriptor, placeholder)) = &mut self.placeholder else {
            return Ok(());
        };
        dup3(File::open(&self.directory)?, descriptor, DupFlags::CLOEXEC)?;
        // A killed process would leave it behind.
        _ = fs::remove_dir_all(placeholder.path());
        sync_directory_tree(&self.directory)?;
        sync_parent_directory(&self.directory)
    }
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner as _, Storage as _, tokio as runtime};

    use super::*;

    #[test]
    fn runtime_locks_and_writes_the_real_directory() {
        let parent = tempfile::tempdir().unwrap();
        let directory = parent.path().join("votes");
        let mut root = StorageRoot::new(directory.clone());
        let config = runtime::Config::new().with_storage_directory(root.get_path());
        runtime::Runner::new(config).start(async |context| {
            root.attach_directory().unwrap();
            context.open("partition", &[7]).await.unwrap();
            assert!(directory.join("partition/07").is_file());
            assert!(
                File::open(directory.join(LOCK_FILE))
                    .unwrap()
                    .try_lock()
                    .is_err()
            );
        });
    }
}
