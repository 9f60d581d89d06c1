//! The newest version of each table that this client has reported to its user.
//!
//! Marks are files, so that they hold across restarts and across concurrent processes.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, Read, Seek, Write},
    path::PathBuf,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyhouse_ledger::{TableHead, TableId};
use tallyhouse_primitives::{Digest, codec};

use crate::ClientError;

const FORMAT_VERSION: u8 = 1;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Mark {
    format_version: u8,
    version: u64,
    digest: Digest,
    /// A height at which the table had this version.
    height: u64,
}

/// The outcome of [`HighWaterMarks::advance_marks`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Advance {
    /// No newer version has been reported. `sequence` orders this process's reports.
    Current { sequence: u64 },
    /// A newer version, at `height`, has been reported.
    Overtaken { height: u64 },
}

pub struct HighWaterMarks {
    directory: PathBuf,
    state: Mutex<MarkState>,
}

#[derive(Default)]
struct MarkState {
    files: HashMap<TableId, File>,
    next_sequence: u64,
}

impl HighWaterMarks {
    /// `directory` is specific to one network, and is created on first use.
    pub fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            state: Mutex::default(),
        }
    }

    /// Returns the height of a reported version that is newer than `head`. Blocks on a file lock.
    pub fn find_newer_height(&self, head: &TableHead) -> Result<Option<u64>, ClientError> {
        let stored = self.access_file(&mut self.state.lock(), head.table, read_mark)?;
        Ok(stored
            .filter(|mark| mark.version > head.version)
            .map(|mark| mark.height))
    }

    /// Records `heads`, which were verified at `height`, unless one of them has been overtaken.
    /// Blocks on file locks and on a sync of each mark that changes.
    pub fn advance_marks(&self, height: u64, heads: &[TableHead]) -> Result<Advance, ClientError> {
        let mut state = self.state.lock();
        for head in heads {
            let mark = Mark {
                format_version: FORMAT_VERSION,
                version: head.version,
                digest: head.compute_digest(),
                height,
            };
            let newest =
                self.access_file(&mut state, head.table, |file| exchange_mark(file, mark))?;
            if newest.version > mark.version {
                return Ok(Advance::Overtaken {
                    height: newest.height,
                });
            }
            if newest.digest != mark.digest {
                return Err(ClientError::verification(format!(
                    "version {} of table {} was signed with the digests {} and {}",
                    mark.version, head.table, newest.digest, mark.digest
                )));
            }
        }
        state.next_sequence += 1;
        Ok(Advance::Current {
            sequence: state.next_sequence,
        })
    }

    /// Runs `access` on the locked file of `table`.
    fn access_file<T>(
        &self,
        state: &mut MarkState,
        table: TableId,
        access: impl FnOnce(&mut File) -> io::Result<T>,
    ) -> Result<T, ClientError> {
        let path = self.directory.join(format!("table-{table}.mark"));
        let lock_and_access = || {
            let mut file = match state.files.remove(&table) {
                Some(file) => file,
                None => {
                    fs::create_dir_all(&self.directory)?;
                    File::options()
                        .read(true)
                        .write(true)
                        .create(true)
                        .truncate(false)
                        .open(&path)?
                }
            };
            // On an error the file is closed, which releases the lock.
            file.lock()?;
            let value = access(&mut file)?;
            file.unlock()?;
            state.files.insert(table, file);
            Ok(value)
        };
        lock_and_access().map_err(|error: io::Error| {
            ClientError::invalid(format!(
                "cannot use the high-water mark {}: {error}",
                path.display()
            ))
        })
    }
}

/// Stores `mark` if it is newer than the stored one, and returns the newer of the two.
fn exchange_mark(file: &mut File, mark: Mark) -> io::Result<Mark> {
    if let Some(stored) = read_mark(file)?.filter(|stored| stored.version >= mark.version) {
        return Ok(stored);
    }
    // The encoding never shrinks and is within one sector, so the write is atomic.
    file.rewind()?;
    file.write_all(&codec::encode(&mark))?;
    file.sync_data()?;
    Ok(mark)
}

fn read_mark(file: &mut File) -> io::Result<Option<Mark>> {
    let mut bytes = Vec::new();
    file.rewind()?;
    file.take(128).read_to_end(&mut bytes)?;
    match bytes.first() {
        None => Ok(None),
        Some(&FORMAT_VERSION) => codec::decode(&bytes).map(Some).map_err(io::Error::other),
        Some(version) => Err(io::Error::other(format!(
            "format version {version}, expected {FORMAT_VERSION}"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_schema::DayRange;

    use super::*;
    use crate::ErrorKind;

    fn build_head(version: u64, row_count: u64) -> [TableHead; 1] {
        [TableHead {
            table: TableId(3),
            version,
            previous: Digest::default(),
            row_count,
            days: DayRange::EMPTY,
            dictionaries: Default::default(),
            vector_count: 1,
            manifest_root: Digest::default(),
        }]
    }

    #[test]
    fn marks_hold_across_instances_and_detect_forks() {
        let directory = tempfile::tempdir().unwrap();
        let open_marks = || HighWaterMarks::new(directory.path().join("marks"));
        let (first, second) = (open_marks(), open_marks());
        assert_eq!(
            first.advance_marks(10, &build_head(5, 1)),
            Ok(Advance::Current { sequence: 1 })
        );
        assert_eq!(
            second.advance_marks(200, &build_head(6, 2)),
            Ok(Advance::Current { sequence: 1 })
        );
        assert_eq!(
            first.advance_marks(11, &build_head(5, 1)),
            Ok(Advance::Overtaken { height: 200 })
        );
        assert_eq!(
            open_marks().advance_marks(199, &build_head(6, 2)),
            Ok(Advance::Current { sequence: 1 })
        );
        let fork = open_marks().advance_marks(201, &build_head(6, 3));
        assert_eq!(fork.unwrap_err().kind, ErrorKind::Verification);
    }
}
