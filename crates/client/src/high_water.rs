//! The newest version of each table that this client has reported to its user.
//!
//! A dropped table's name can pass to a new table, which has its own mark. So one more mark holds
//! the height of the newest change of definitions that was reported, and no query may precede it.
//!
//! Marks are files, so that they hold across restarts and across concurrent processes.

use std::path::PathBuf;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyhouse_ledger::TableHead;
use tallyhouse_primitives::Digest;
use tallyhouse_rpc::state_file::StateFile;

use crate::ClientError;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Mark {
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
    last_sequence: Mutex<u64>,
}

impl HighWaterMarks {
    /// `directory` is specific to one network, and is created on first use.
    pub fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            last_sequence: Mutex::default(),
        }
    }

    fn lock_mark(&self, head: &TableHead) -> Result<StateFile<Mark>, ClientError> {
        Ok(StateFile::lock(
            &self.directory,
            &format!("table-{}.mark", head.table),
        )?)
    }

    fn lock_catalog_mark(&self) -> Result<StateFile<u64>, ClientError> {
        Ok(StateFile::lock(&self.directory, "catalog.mark")?)
    }

    fn find_newer_catalog_height(&self, height: u64) -> Result<Option<u64>, ClientError> {
        Ok(self.lock_catalog_mark()?.value.filter(|x| *x > height))
    }

    /// Records that a change of tables, views or grants at `height` was reported.
    pub fn advance_catalog_mark(&self, height: u64) -> Result<(), ClientError> {
        let mut file = self.lock_catalog_mark()?;
        match file.value {
            Some(stored) if stored >= height => Ok(()),
            _ => Ok(file.write_value(&height).and_then(|()| file.sync_value())?),
        }
    }

    /// Returns the height of a reported state that is newer than `head` at `height`. Blocks on file
    /// locks.
    pub fn find_newer_height(
        &self,
        height: u64,
        head: &TableHead,
    ) -> Result<Option<u64>, ClientError> {
        let stored = self.lock_mark(head)?.value;
        let newer_mark = stored.filter(|mark| mark.version > head.version);
        let catalog_height = self.find_newer_catalog_height(height)?;
        Ok(newer_mark.map(|mark| mark.height).max(catalog_height))
    }

    /// Records `heads`, which were verified at `height`, unless one of them has been overtaken.
    /// Blocks on file locks and on a sync of each mark that changes.
    pub fn advance_marks(&self, height: u64, heads: &[TableHead]) -> Result<Advance, ClientError> {
        let mut last_sequence = self.last_sequence.lock();
        for head in heads {
            let mark = Mark {
                version: head.version,
                digest: head.compute_digest(),
                height,
            };
            let mut file = self.lock_mark(head)?;
            match file.value {
                Some(stored) if stored.version > mark.version => {
                    return Ok(Advance::Overtaken {
                        height: stored.height,
                    });
                }
                Some(stored) if stored.version == mark.version && stored.digest != mark.digest => {
                    return Err(ClientError::verification(format!(
                        "version {} of table {} was signed with the digests {} and {}",
                        mark.version, head.table, stored.digest, mark.digest
                    )));
                }
                Some(stored) if stored.version == mark.version => {}
                stored => {
                    if stored.is_none() {
                        self.advance_catalog_mark(height)?;
                    }
                    file.write_value(&mark).and_then(|()| file.sync_value())?
                }
            }
        }
        if let Some(height) = self.find_newer_catalog_height(height)? {
            return Ok(Advance::Overtaken { height });
        }
        *last_sequence += 1;
        Ok(Advance::Current {
            sequence: *last_sequence,
        })
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_ledger::TableId;
    use tallyhouse_schema::DayRange;

    use super::*;
    use crate::ErrorKind;

    fn build_head(version: u64, row_count: u64) -> [TableHead; 1] {
        [TableHead {
            table: TableId(3),
            format_version: None,
            column_days: Default::default(),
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
    fn a_dropped_table_is_not_reported_after_its_drop_or_its_replacement() {
        let directory = tempfile::tempdir().unwrap();
        let marks = HighWaterMarks::new(directory.path().into());
        let (dropped, mut replacement) = (build_head(5, 100), build_head(1, 0));
        replacement[0].table = TableId(4);
        marks.advance_marks(10, &dropped).unwrap();
        marks.advance_catalog_mark(20).unwrap();
        assert_eq!(marks.find_newer_height(19, &dropped[0]), Ok(Some(20)));
        marks.advance_marks(30, &replacement).unwrap();
        assert_eq!(
            marks.advance_marks(25, &dropped),
            Ok(Advance::Overtaken { height: 30 })
        );
        assert_eq!(marks.find_newer_height(30, &replacement[0]), Ok(None));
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
