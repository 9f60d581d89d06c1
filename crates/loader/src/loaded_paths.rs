//! What the `state_dir` remembers of the paths that a key has loaded into a table.
//!
//! The ledger finds a load only by the digest of all its rows. These records are hints for that look-up,
//! in a sparse hash table whose slots later paths can take.

use std::{
    fs::File,
    io,
    os::unix::{ffi::OsStringExt, fs::FileExt},
    path::Path,
};

use tallyhouse_client::{LoadHistory, Session};
use tallyhouse_ledger::TableId;
use tallyhouse_primitives::Digest;

const FILE_NAME: &str = "loaded-lengths";
const SLOT_COUNT: u64 = 1 << 18;

/// Eight bytes of a key's digest, and two numbers.
type Slot = [[u8; 8]; 3];

pub(crate) enum RecordKey<'a> {
    /// Its record has the length and the row count with which the file was loaded.
    Path(&'a Path),
    /// Its record has the length and the hash of the bytes that a feed has saved of the file.
    FeedPath(&'a Path),
    /// The id of a load that lacks partition keys. Its record has the digest of those keys.
    Load(Digest),
}

pub(crate) struct LoadedPaths<'a> {
    pub session: &'a Session,
    pub table: TableId,
}

impl<'a> LoadedPaths<'a> {
    pub fn from_history(history: &'a LoadHistory) -> Self {
        Self {
            session: history.session(),
            table: history.table().id,
        }
    }

    /// Returns the offset and the tag of the slot of `key`.
    fn find_slot(&self, key: RecordKey<'_>) -> Option<(u64, [u8; 8])> {
        let name = match key {
            RecordKey::Path(path) => (0u8, path.canonicalize().ok()?.into_os_string().into_vec()),
            RecordKey::FeedPath(path) => (1, path.canonicalize().ok()?.into_os_string().into_vec()),
            RecordKey::Load(id) => (2, id.0.to_vec()),
        };
        let key = (self.session.identity(), self.table, name);
        let digest = Digest::hash_value("tallyhouse/loaded-path/v5", &key);
        let ([index, tag, ..], _) = digest.0.as_chunks() else {
            return None;
        };
        let index = u64::from_le_bytes(*index) % SLOT_COUNT;
        Some((index * size_of::<Slot>() as u64, *tag))
    }

    pub fn write_record(&self, key: RecordKey<'_>, numbers: [u64; 2]) -> io::Result<()> {
        let Some((offset, tag)) = self.find_slot(key) else {
            return Ok(());
        };
        let (directory, mut options) = (self.session.state_directory(), File::options());
        std::fs::create_dir_all(directory)?;
        let file = (options.write(true).create(true)).open(directory.join(FILE_NAME))?;
        let [first, second] = numbers.map(u64::to_le_bytes);
        file.write_all_at([tag, first, second].as_flattened(), offset)
    }

    pub fn read_record(&self, key: RecordKey<'_>) -> Option<[u64; 2]> {
        let ((offset, tag), mut slot) = (self.find_slot(key)?, Slot::default());
        let file = File::open(self.session.state_directory().join(FILE_NAME)).ok()?;
        file.read_exact_at(slot.as_flattened_mut(), offset).ok()?;
        (slot[0] == tag).then(|| [slot[1], slot[2]].map(u64::from_le_bytes))
    }
}
