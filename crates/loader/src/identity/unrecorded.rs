//! Files that were loaded before loads had records, in format 5 or earlier.
//!
//! Such a load left only hashes of its id, which depended on the schema, the flags, the directories and the
//! release. The ids that need no other reading of the file are looked up. If another reading may have been
//! loaded, and some load has as many rows, the user decides.

use std::{
    fs::File,
    os::unix::{ffi::OsStrExt, fs::FileExt},
};

use tallyhouse_client_types::ClientError;
use tallyhouse_primitives::{Digest, Level};
use tallyhouse_writer::hash_record;

use crate::{
    CheckedFile, InputFile,
    identity::{
        file_id::hash_prefix,
        planner::{Plan, Planner, RowsLoad, derive_copy_id},
        row_digest::count_added_columns,
    },
};

/// The hash table in which release 0.5 kept the lengths of loaded paths.
const LENGTHS_FILE_NAME: &str = "loaded-lengths";
const SLOT_COUNT: u64 = 1 << 18;
/// The first format whose release read every file as this one does.
const FIRST_CURRENT_READER_FORMAT: u16 = 4;

/// Eight bytes of a key's digest, and two numbers.
type Slot = [[u8; 8]; 3];

#[derive(Clone, Copy)]
enum SlotKind {
    /// It has the length and the row count with which the file was loaded.
    Load = 0,
    /// It has the length and the hash of the bytes that a feed has saved.
    Feed = 1,
}

impl Planner<'_> {
    fn read_slot(&self, kind: SlotKind, file: &InputFile) -> Option<[u64; 2]> {
        let connection = &self.loader.connection;
        let name = (
            kind as u8,
            file.location.path.as_ref()?.as_os_str().as_bytes(),
        );
        let key = (connection.identity(), self.history.table().id, name);
        let digest = Digest::hash_value("tallyhouse/loaded-path/v5", &key);
        let ([index, tag, ..], _) = digest.0.as_chunks() else {
            return None;
        };
        let offset = u64::from_le_bytes(*index) % SLOT_COUNT * size_of::<Slot>() as u64;
        let lengths = File::open(connection.state_directory().join(LENGTHS_FILE_NAME)).ok()?;
        let mut slot = Slot::default();
        (lengths.read_exact_at(slot.as_flattened_mut(), offset)).ok()?;
        (slot[0] == *tag).then(|| [slot[1], slot[2]].map(u64::from_le_bytes))
    }

    /// Returns whether `file` starts with the bytes that a feed of release 0.5 saved from its path.
    pub async fn has_unrecorded_feed(&self, file: &InputFile) -> Result<bool, ClientError> {
        let Some([length, hash]) = self.read_slot(SlotKind::Feed, file) else {
            return Ok(false);
        };
        let prefix = hash_prefix(&file.source, length).await?;
        Ok(hash_record(&prefix.bytes.digest.0) == hash)
    }

    /// Returns the plan of the start of `file` that release 0.5 loaded from its path, unless a stream counts
    /// at most `min_row_count` rows in it.
    pub async fn plan_unrecorded_prefix(
        &self,
        file: &InputFile,
        min_row_count: u64,
    ) -> Result<Option<Plan>, ClientError> {
        let Some([length, row_count]) = self.read_slot(SlotKind::Load, file) else {
            return Ok(None);
        };
        if length > file.bytes.byte_count
            || row_count <= min_row_count
            || self.find_path_record(file).await?.is_some()
        {
            return Ok(None);
        }
        let prefix = file.select_prefix(hash_prefix(&file.source, length).await?.bytes);
        let tag = match self.find_own_record(&prefix).await? {
            Ok(record) => return self.plan_recorded_load(&prefix, record).await.map(Some),
            Err(tag) => tag,
        };
        let rows = self.read_current_rows(&prefix).await;
        let Some(rows) = rows.ok().filter(|rows| rows.row_count > 0) else {
            return Ok(None);
        };
        match self.find_rows_load(&prefix, &rows).await? {
            (RowsLoad::New(_), _) => self.check_unrecorded_loads(file, &rows).map(|()| None),
            load => (self.plan_new_record((&prefix, tag), rows, load).await).map(Some),
        }
    }

    /// Returns the load of `rows` that follows `copy_index` equal ones, if it began without a record.
    pub async fn find_unrecorded_load(
        &self,
        rows: &CheckedFile,
        copy_index: u64,
    ) -> Result<Option<RowsLoad>, ClientError> {
        if self.records.get_unrecorded_loads().is_none() {
            return Ok(None);
        }
        let mut candidates = Vec::new();
        if rows.schema.has_primary_key() {
            let ids = [rows.compute_digest_with_all_keys(), rows.get_rows_digest()];
            candidates.extend(ids.map(|id| (id, self.get_schema_version())));
            candidates.retain(|_| copy_index == 0);
        } else {
            for (schema, version) in self.schemas.iter().zip(0u16..) {
                let Some(digest) = rows.compute_truncated_digest(count_added_columns(schema))
                else {
                    continue;
                };
                let id = match (derive_copy_id(digest, copy_index), u64::from(version)) {
                    (id, 0) => id,
                    input => Digest::hash_value("tallyhouse/loaded-schema/v4", &input),
                };
                candidates.insert(0, (id, version));
            }
        }
        for (id, version) in candidates {
            if self.history.has_started(id).await? {
                return Ok(Some(RowsLoad::Unrecorded(id, version)));
            }
        }
        Ok(None)
    }

    /// Fails if `file`, whose `rows` have no load, may have been loaded with other values or another id.
    pub fn check_unrecorded_loads(
        &self,
        file: &InputFile,
        rows: &CheckedFile,
    ) -> Result<(), ClientError> {
        let Some(loads) = self.records.get_unrecorded_loads() else {
            return Ok(());
        };
        let genesis = self.loader.connection.genesis();
        let remainder = rows.row_count % genesis.geometry().row_capacity(Level::Segment) as u64;
        let has_same_count = loads.remainders.contains(&(remainder as u32));
        let cause = if genesis.config().version < FIRST_CURRENT_READER_FORMAT
            && (has_same_count || rows.differs_from_release_0_3)
        {
            "releases before 0.4 read some files differently"
        } else if has_same_count && self.schemas.iter().any(|schema| *schema != rows.schema) {
            "ALTER TABLE has changed the columns"
        } else if has_same_count && !file.location.keys.is_empty() {
            "the flags and the sibling directories decided which keys of its path identified it"
        } else if loads.has_uncounted_loads {
            "release 0.4 left no trace of a load whose rows were deleted"
        } else {
            return Ok(());
        };
        Err(ClientError::invalid(format!(
            "release 0.5 or earlier may have loaded this file, and it cannot be recognized because {cause}; use --mark-loaded if it was loaded, or --assume-new if it was not"
        )))
    }
}
