//! The files of derived views.
//!
//! A file is the digest of its name and content, then the encoded [`ViewData`]. One that is
//! missing or damaged is derived again.

use std::{
    collections::{HashMap, HashSet},
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use moka::sync::Cache;
use parking_lot::Mutex;
use tallyhouse_primitives::{Digest, codec};
use tallyhouse_storage::Disk;

use crate::{PreparedView, ViewData};

const TEMPORARY_NAME: &str = "view.tmp";
/// Queries at recent headers may still name a unit or view that the latest state lacks.
const RETENTION: Duration = Duration::from_secs(30);

pub(crate) struct ViewStore {
    disk: Box<dyn Disk>,
    files: Mutex<HashMap<Digest, FileEntry>>,
    /// Held while the temporary file is in use.
    write_lock: Mutex<()>,
    /// Decoded files with their sizes.
    cache: Cache<Digest, (Arc<ViewData>, u32)>,
}

struct FileEntry {
    byte_count: u64,
    last_needed: Instant,
}

/// Names the file of one view of one unit. Views with equal layouts share it.
pub(crate) fn compute_file_id(unit_content: Digest, view: &PreparedView) -> Digest {
    Digest::hash_value(
        "tallyhouse/view-file-id/v1",
        &(unit_content, view.layout_digest),
    )
}

fn compute_checksum(id: Digest, content: &[u8]) -> Digest {
    let content_digest = Digest::hash_bytes("tallyhouse/view-file/v1", content);
    Digest::hash_value("tallyhouse/view-file-checksum/v1", &(id, content_digest))
}

impl ViewStore {
    pub fn open(disk: Box<dyn Disk>, cache_bytes: u64) -> io::Result<Self> {
        let mut files = HashMap::new();
        for name in disk.list_files()? {
            if let Ok(id) = hex::FromHex::from_hex(&name) {
                let byte_count = disk.read_file(&name).map_or(0, |bytes| bytes.len());
                files.insert(Digest(id), FileEntry::new(byte_count));
            }
        }
        let cache = Cache::builder().max_capacity(cache_bytes);
        Ok(Self {
            disk,
            files: Mutex::new(files),
            write_lock: Mutex::default(),
            cache: cache.weigher(|_, (_, byte_count)| *byte_count).build(),
        })
    }

    pub fn has_file(&self, id: Digest) -> bool {
        self.files.lock().contains_key(&id)
    }

    pub fn count_bytes(&self) -> u64 {
        self.files.lock().values().map(|file| file.byte_count).sum()
    }

    /// Returns `None` if the file is missing or damaged. Blocks on the disk.
    pub fn read_view(&self, id: Digest) -> Option<Arc<ViewData>> {
        if let Some((data, _)) = self.cache.get(&id) {
            return Some(data);
        }
        if !self.has_file(id) {
            return None;
        }
        let decode_file = || {
            let bytes = self.disk.read_file(&id.to_string()).ok()?;
            let (checksum, content) = bytes.split_first_chunk()?;
            let is_intact = compute_checksum(id, content) == Digest(*checksum);
            let data = is_intact.then(|| codec::decode(content).ok())??;
            Some((Arc::new(data), bytes.len().try_into().unwrap_or(u32::MAX)))
        };
        let Some(entry): Option<(Arc<ViewData>, _)> = decode_file() else {
            tracing::warn!(%id, "discarding a damaged view file");
            self.remove_file(id);
            return None;
        };
        self.cache.insert(id, entry.clone());
        Some(entry.0)
    }

    pub fn write_view(&self, id: Digest, data: &ViewData) -> io::Result<()> {
        let content = codec::encode(data);
        let bytes = [&compute_checksum(id, &content).0[..], &content].concat();
        let _guard = self.write_lock.lock();
        // An earlier write may have been interrupted. If this fails, so does the creation.
        let _ = self.disk.remove_file(TEMPORARY_NAME);
        self.disk.create_file(TEMPORARY_NAME, &bytes)?;
        self.disk.rename_file(TEMPORARY_NAME, &id.to_string())?;
        self.files.lock().insert(id, FileEntry::new(bytes.len()));
        Ok(())
    }

    /// Deletes the files that have not been among `needed` for a while.
    pub fn retain_files(&self, needed: &HashSet<Digest>) {
        let (now, mut expired) = (Instant::now(), Vec::new());
        for (id, file) in self.files.lock().iter_mut() {
            if needed.contains(id) {
                file.last_needed = now;
            } else if now - file.last_needed > RETENTION {
                expired.push(*id);
            }
        }
        expired.into_iter().for_each(|id| self.remove_file(id));
    }

    fn remove_file(&self, id: Digest) {
        // A file that remains is listed again at the next start.
        let _ = self.disk.remove_file(&id.to_string());
        self.files.lock().remove(&id);
        self.cache.invalidate(&id);
    }
}

impl FileEntry {
    fn new(byte_count: usize) -> Self {
        Self {
            byte_count: byte_count as u64,
            last_needed: Instant::now(),
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_storage::LocalDisk;

    use super::*;

    #[test]
    fn files_survive_a_restart_and_damaged_ones_are_discarded() {
        let directory = tempfile::tempdir().unwrap();
        let open = || {
            ViewStore::open(
                Box::new(LocalDisk::open(directory.path()).unwrap()),
                1 << 20,
            )
            .unwrap()
        };
        let data = ViewData::default();
        let [intact, misplaced] = [1, 2].map(|byte| Digest([byte; 32]));
        let get_path = |name: &dyn ToString| directory.path().join(name.to_string());
        std::fs::write(get_path(&TEMPORARY_NAME), b"interrupted").unwrap();
        open().write_view(intact, &data).unwrap();
        std::fs::copy(get_path(&intact), get_path(&misplaced)).unwrap();

        let store = open();
        assert!(store.read_view(intact).is_some());
        assert!(store.has_file(misplaced) && store.read_view(misplaced).is_none());
        assert!(!store.has_file(misplaced) && !get_path(&misplaced).exists());
    }
}
