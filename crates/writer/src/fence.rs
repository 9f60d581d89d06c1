//! Orders a key's statements after its writes that were killed, cancelled or cut off. See
//! `journal/write-fences.md`.
//!
//! A session with unsaved batches has a locked file in `state_dir`. An unlocked file therefore stands for
//! batches for which no process waits, and the next statement has the ledger void them unless they have expired.
//!
//! The locks are those of `fcntl`, because a forked child would keep one of `flock` after its parent's death.
//! A process loses such a lock if it opens and closes the file again, so it recognizes its own by their names.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process,
    sync::LazyLock,
};

use futures::future::try_join_all;
use rustix::fs::{FlockOperation, fcntl_lock};
use tallyhouse_client_types::ClientError;
use tallyhouse_connection::Connection;
use tallyhouse_ledger_types::{Operation, Rejection, TableId};
use tempfile::NamedTempFile;
use tokio::time::Instant;

/// The file of one session's unsaved batches. Dropping it abandons them.
pub(crate) struct WriteMarker {
    path: PathBuf,
    locked_file: File,
}

/// Returns the extension of the markers that this process has locked. Containers can have equal process ids.
fn get_process_tag() -> String {
    static RANDOM_PART: LazyLock<u64> = LazyLock::new(rand::random);
    format!("{}-{:x}", process::id(), *RANDOM_PART)
}

fn report_state_error(directory: &Path, error: io::Error) -> ClientError {
    ClientError::invalid(format!(
        "cannot use the state in {}: {error}",
        directory.display()
    ))
}

impl WriteMarker {
    /// No block can save the batches from `final_time_ms` on, by the client's clock.
    pub fn create(
        connection: &Connection,
        table: TableId,
        final_time_ms: u64,
    ) -> Result<Self, ClientError> {
        let directory = get_marker_directory(connection);
        let name = format!("{}-{:x}", table.0, rand::random::<u128>());
        let path = directory.join(name).with_extension(get_process_tag());
        // The file gets its name only once it is locked.
        let create_file = || {
            fs::create_dir_all(&directory)?;
            let file = NamedTempFile::new_in(&directory)?;
            fcntl_lock(file.as_file(), FlockOperation::LockExclusive)?;
            (file.as_file()).write_all_at(&final_time_ms.to_le_bytes(), 0)?;
            Ok(file.persist(&path)?)
        };
        Ok(Self {
            locked_file: create_file().map_err(|x| report_state_error(&directory, x))?,
            path,
        })
    }

    pub fn set_final_time(&self, final_time_ms: u64) -> Result<(), ClientError> {
        (self
            .locked_file
            .write_all_at(&final_time_ms.to_le_bytes(), 0))
        .map_err(|error| report_state_error(&self.path, error))
    }

    /// Call it once no batch of the session can be saved any more.
    pub fn remove(self) {
        // A file that remains causes only an unneeded fence.
        _ = fs::remove_file(&self.path);
    }
}

impl Drop for WriteMarker {
    fn drop(&mut self) {
        // It fails if the marker has been removed.
        _ = fs::rename(&self.path, self.path.with_extension(""));
    }
}

/// Returns the unlocked markers in `directory`, by their table.
fn list_abandoned_markers(directory: &Path) -> io::Result<BTreeMap<TableId, Vec<PathBuf>>> {
    let mut markers = BTreeMap::<_, Vec<_>>::new();
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(markers),
        entries => entries?,
    };
    let process_tag = get_process_tag();
    for entry in entries {
        let path = entry?.path();
        let parse_table = || path.file_name()?.to_str()?.split_once('-')?.0.parse().ok();
        // A writer that finishes removes its file before it releases the lock.
        let is_unlocked =
            |file: File| fcntl_lock(file, FlockOperation::NonBlockingLockShared).is_ok();
        let is_abandoned = || {
            path.extension().is_none_or(|x| *x != *process_tag)
                && File::open(&path).is_ok_and(is_unlocked)
                && path.exists()
        };
        if let Some(table) = parse_table().filter(|_| is_abandoned()) {
            markers.entry(TableId(table)).or_default().push(path);
        }
    }
    Ok(markers)
}

/// A marker of an earlier release has none.
fn read_final_time_ms(path: &Path) -> Option<u64> {
    Some(u64::from_le_bytes(fs::read(path).ok()?.try_into().ok()?))
}

fn get_marker_directory(connection: &Connection) -> PathBuf {
    let key_directory = connection
        .state_directory()
        .join(connection.identity().to_string());
    key_directory.join("unsaved-writes")
}

/// Afterwards, each write of this key and `state_dir` that has ended is in every later read, or is
/// never saved. It needs a key that can write to the table or has done so.
pub async fn fence_abandoned_writes(
    connection: &Connection,
    deadline: Instant,
) -> Result<(), ClientError> {
    let directory = get_marker_directory(connection);
    let markers =
        list_abandoned_markers(&directory).map_err(|x| report_state_error(&directory, x))?;
    if markers.is_empty() {
        return Ok(());
    }
    let fences = markers.into_iter().map(|(table, mut paths)| async move {
            let now_ms = connection.clock().now_ms();
            let is_final = |path: &PathBuf| read_final_time_ms(path).map(|time| time <= now_ms);
            // Without a fence, the transaction gives a height that has all that was saved of the batches.
            let needs_fence = paths.iter().any(|path| is_final(path) != Some(true));
            let operations = Vec::from_iter(needs_fence.then_some(Operation::FenceWrites { table }));
            let fence = connection.commit_transaction(operations, deadline);
            let (header, result) = fence.await.map_err(|error| {
                let message = format!(
                    "the statement did not start, because an unconfirmed earlier write of this key could not be voided: {}",
                    error.message
                );
                ClientError { message, ..error }
            })?;
            connection.advance_write_height(header.height)?;
            // Nodes refuse the batches of a key whose fence is rejected, but a new grant admits them again.
            if result.is_err_and(|x| !matches!(x, Rejection::UnknownTable(_))) {
                paths.retain(|path| is_final(path) != Some(false));
            }
            // Another process may have removed them.
            paths.iter().for_each(|path| _ = fs::remove_file(path));
            Ok(())
        });
    try_join_all(fences).await.map(drop)
}
