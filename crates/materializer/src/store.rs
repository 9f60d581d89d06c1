//! The files of derived views.
//!
//! A file is one section for each part, a section with the [`ViewFile`], and that section's length.
//! A section is a checksum and an encoded value, so a query reads and checks only the parts that it
//! selects. A file that is missing or damaged is derived again, so none is synced.

use std::{
    collections::{BTreeMap, HashMap},
    fs::{self, File},
    io::{self, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use moka::sync::Cache;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyhouse_commit::{Commitment, RootHint};
use tallyhouse_plan::Suppression;
use tallyhouse_primitives::{Digest, Geometry, codec};
use tallyhouse_runtime::{Consumer, MemoryPool};
use tallyhouse_storage::{check_free_space, is_resource_error};
use tallyhouse_views::PartId;

use crate::{LoadedPart, PartTree, PreparedView, ViewData, data::StoredPart};

/// The memory of a [`ViewFile`]: digests, a separator and a section for each part.
const CACHED_BYTES_PER_PART: usize = 256;
const CACHED_BYTES_PER_FILE: usize = 1_024;
/// The division of [`Consumer::ViewCache`].
const FILE_CACHE_PERCENT: u64 = 45;
const HINT_CACHE_PERCENT: u64 = 5;
const BLOCK_CACHE_PERCENT: u64 = 10;
pub(crate) const RUN_CACHE_PERCENT: u64 = 15;
pub(crate) const DIRECTORY_CACHE_PERCENT: u64 =
    100 - FILE_CACHE_PERCENT - HINT_CACHE_PERCENT - BLOCK_CACHE_PERCENT - RUN_CACHE_PERCENT;

pub struct ViewStore {
    directory: PathBuf,
    files: Mutex<HashMap<Digest, FileEntry>>,
    cache: Cache<Digest, Arc<ViewFile>>,
    /// Those of the newest files, which other nodes may have yet to check.
    hints: Cache<Digest, Arc<[RootHint]>>,
    /// For the segments with inherited attestations that queries have read, by content.
    pub(crate) blocks: Cache<Digest, Arc<SegmentBlocks>>,
    pub(crate) stored_bytes: Gauge,
}

pub(crate) struct SegmentBlocks {
    pub contents: Arc<[Digest]>,
    pub commitments: Vec<Vec<Commitment>>,
    /// The hash chain over `commitments`.
    pub chain: Digest,
}

struct FileEntry {
    byte_count: u64,
    last_needed: Instant,
}

/// One view of one unit, without its parts.
#[derive(Serialize, Deserialize)]
pub struct ViewFile {
    id: Digest,
    pub tree: PartTree,
    #[serde(with = "codec::Extension::<4>")]
    pub(crate) shard: Option<ShardOrigin>,
    sections: BTreeMap<PartId, Range<u64>>,
    /// Whether a rule shows the rows of every separator of a number of keys.
    #[serde(skip)]
    pub(crate) separator_checks: Mutex<HashMap<(Suppression, usize), bool>>,
}

/// What any other view has from its unit.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct ShardOrigin {
    /// The seed of the blinders.
    pub seed: [u8; 32],
    /// The content of each segment of a run. Empty if the shard stores its own values.
    pub segments: Vec<Digest>,
}

/// Names the file of one view of one unit. Views with equal layouts share it.
pub fn compute_file_id(unit_content: Digest, view: &PreparedView) -> Digest {
    Digest::hash_value(
        "tallyhouse/view-file-id/v1",
        &(unit_content, view.layout_digest),
    )
}

fn compute_checksum(id: Digest, offset: u64, content: &[u8]) -> Digest {
    let content_digest = Digest::hash_bytes("tallyhouse/view-file/v2", content);
    Digest::hash_value("tallyhouse/view-checksum/v2", &(id, offset, content_digest))
}

fn append_section(bytes: &mut Vec<u8>, id: Digest, value: &impl Serialize) -> Range<u64> {
    let (start, content) = (bytes.len() as u64, codec::encode(value));
    bytes.extend(compute_checksum(id, start, &content).0);
    bytes.extend(content);
    start..bytes.len() as u64
}

/// Returns the content of the file `id`.
pub(crate) fn encode_view(
    id: Digest,
    ViewData { tree, parts, .. }: ViewData,
    shard: Option<ShardOrigin>,
) -> Vec<u8> {
    let mut bytes = Vec::new();
    let sections = (parts.into_iter()).map(|(part, x)| (part, append_section(&mut bytes, id, &x)));
    let file = ViewFile {
        id,
        tree,
        shard,
        sections: sections.collect(),
        separator_checks: Mutex::default(),
    };
    let range = append_section(&mut bytes, id, &file);
    bytes.extend(((range.end - range.start) as u32).to_le_bytes());
    bytes
}

fn read_section<T: DeserializeOwned>(file: &File, id: Digest, range: &Range<u64>) -> Option<T> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start).ok()?;
    let (checksum, content) = bytes.split_first_chunk()?;
    let is_intact = compute_checksum(id, range.start, content) == Digest(*checksum);
    is_intact.then(|| codec::decode(content).ok())?
}

impl ViewFile {
    fn read_part(&self, file: &File, part: PartId) -> Option<StoredPart> {
        read_section(file, self.id, self.sections.get(&part)?)
    }
}

impl ViewStore {
    pub fn open(directory: PathBuf, memory: &MemoryPool) -> io::Result<Self> {
        fs::create_dir_all(&directory)?;
        let count_bytes = |_: &Digest, file: &Arc<ViewFile>| {
            CACHED_BYTES_PER_FILE + CACHED_BYTES_PER_PART * file.sections.len()
        };
        let store = Self {
            directory,
            files: Mutex::default(),
            cache: memory.build_partial_cache(Consumer::ViewCache, FILE_CACHE_PERCENT, count_bytes),
            hints: memory.build_partial_cache(
                Consumer::ViewCache,
                HINT_CACHE_PERCENT,
                |_, hints: &Arc<[RootHint]>| CACHED_BYTES_PER_FILE + size_of_val(&**hints),
            ),
            blocks: memory.build_partial_cache(
                Consumer::ViewCache,
                BLOCK_CACHE_PERCENT,
                |_, x: &Arc<SegmentBlocks>| x.commitments.iter().map(|x| size_of_val(&x[..])).sum(),
            ),
            stored_bytes: Gauge::default(),
        };
        for entry in fs::read_dir(&store.directory)? {
            let entry = entry?;
            match hex::FromHex::from_hex(entry.file_name().as_encoded_bytes()) {
                Ok(id) => store.insert_entry(Digest(id), entry.metadata().map_or(0, |x| x.len())),
                // The remains of an interrupted write.
                Err(_) => _ = fs::remove_file(entry.path()),
            }
        }
        Ok(store)
    }

    /// The directory may have been deleted. Any other error recurs when a file is created.
    pub(crate) fn ensure_directory(&self) -> &Path {
        _ = fs::create_dir(&self.directory);
        &self.directory
    }

    pub fn has_view(&self, unit_content: Digest, view: &PreparedView) -> bool {
        self.has_file(compute_file_id(unit_content, view))
    }

    pub(crate) fn has_file(&self, id: Digest) -> bool {
        self.files.lock().contains_key(&id)
    }

    pub fn get_file_size(&self, id: Digest) -> Option<u64> {
        Some(self.files.lock().get(&id)?.byte_count)
    }

    /// Records that the file is needed now, and returns whether it exists.
    pub(crate) fn mark_needed(&self, id: Digest) -> bool {
        let mut files = self.files.lock();
        (files.get_mut(&id).map(|x| x.last_needed = Instant::now())).is_some()
    }

    /// This and the other reads return `None` if the file is missing or damaged. They block on the
    /// disk.
    pub fn open_view(&self, unit_content: Digest, view: &PreparedView) -> Option<Arc<ViewFile>> {
        self.open_file(compute_file_id(unit_content, view))
    }

    fn open_file(&self, id: Digest) -> Option<Arc<ViewFile>> {
        self.cache.get(&id).or_else(|| {
            let view: Arc<ViewFile> = self.read_file(id, |file| {
                let mut length = [0; 4];
                let end = (file.metadata().ok()?.len()).checked_sub(length.len() as u64)?;
                file.read_exact_at(&mut length, end).ok()?;
                let start = end.checked_sub(u32::from_le_bytes(length).into())?;
                read_section(file, id, &(start..end))
            })?;
            self.cache.insert(id, view.clone());
            Some(view)
        })
    }

    pub(crate) fn read_parts(
        &self,
        geometry: Geometry,
        view: &ViewFile,
        parts: &[PartId],
    ) -> Option<Vec<LoadedPart>> {
        self.read_file(view.id, |file| {
            let load =
                |id: &PartId| LoadedPart::assemble(geometry, *id, |x| view.read_part(file, x));
            parts.iter().map(load).collect()
        })
    }

    /// As [`Self::read_parts`], without the pages of blocks and segments.
    pub(crate) fn read_part_heads(
        &self,
        view: &ViewFile,
        parts: &[PartId],
    ) -> Option<Vec<LoadedPart>> {
        self.read_file(view.id, |file| {
            let load = |id: &PartId| Some(LoadedPart::from_head(*id, view.read_part(file, *id)?));
            parts.iter().map(load).collect()
        })
    }

    pub fn read_view(&self, id: Digest) -> Option<ViewData> {
        let view = self.open_file(id)?;
        let parts = self.read_file(id, |file| {
            let read_part = |part: &PartId| Some((*part, view.read_part(file, *part)?));
            view.sections.keys().map(read_part).collect()
        })?;
        let tree = view.tree.clone();
        let hints = self.hints.get(&id).map_or(Vec::new(), |x| x.to_vec());
        Some(ViewData { tree, parts, hints })
    }

    /// Checks every section, one at a time.
    pub(crate) fn check_view(&self, id: Digest) -> Option<()> {
        self.cache.invalidate(&id);
        let view = self.open_file(id)?;
        self.read_file(id, |file| {
            (view.sections.keys()).try_for_each(|x| view.read_part(file, *x).map(drop))
        })
    }

    /// Returns up to `length` unchecked bytes of a file.
    pub(crate) fn read_bytes(&self, id: Digest, offset: usize, length: usize) -> Option<Vec<u8>> {
        let mut bytes =
            vec![0; length.min((self.get_file_size(id)? as usize).checked_sub(offset)?)];
        self.read_file(id, |file| {
            file.read_exact_at(&mut bytes, offset as u64).ok()
        })?;
        Some(bytes)
    }

    pub fn write_view(&self, id: Digest, data: ViewData) -> io::Result<()> {
        self.hints.insert(id, data.hints[..].into());
        self.write_bytes(id, &encode_view(id, data, None))
    }

    pub fn write_bytes(&self, id: Digest, bytes: &[u8]) -> io::Result<()> {
        check_free_space(self.ensure_directory(), bytes.len())?;
        let mut file = tempfile::NamedTempFile::new_in(&self.directory)?;
        file.write_all(bytes)?;
        file.persist(self.directory.join(id.to_string()))?;
        self.insert_entry(id, bytes.len() as u64);
        Ok(())
    }

    /// Deletes the files that were last needed before `time`.
    pub(crate) fn remove_unneeded(&self, time: Instant) {
        let files = self.files.lock();
        let unneeded = files.iter().filter(|(_, file)| file.last_needed < time);
        let ids = Vec::from_iter(unneeded.map(|(id, _)| *id));
        drop(files);
        ids.into_iter().for_each(|id| self.remove_file(id));
    }

    /// Discards the file if it cannot be opened, or if `read` returns `None`.
    fn read_file<T>(&self, id: Digest, read: impl FnOnce(&File) -> Option<T>) -> Option<T> {
        let path = (self.has_file(id)).then(|| self.directory.join(id.to_string()))?;
        let value = match File::open(path) {
            Ok(file) => read(&file),
            Err(error) if !is_resource_error(&error) => None,
            Err(error) => {
                tracing::warn!(%id, %error, "cannot open a view file");
                return None;
            }
        };
        if value.is_none() {
            tracing::warn!(%id, "discarding a damaged view file");
            self.remove_file(id);
        }
        value
    }

    fn insert_entry(&self, id: Digest, byte_count: u64) {
        let entry = FileEntry {
            byte_count,
            last_needed: Instant::now(),
        };
        let replaced = self.files.lock().insert(id, entry);
        let replaced_bytes = replaced.map_or(0, |file| file.byte_count);
        (self.stored_bytes).inc_by(byte_count as i64 - replaced_bytes as i64);
    }

    pub(crate) fn remove_file(&self, id: Digest) {
        // A file that remains is listed again at the next start.
        let _ = fs::remove_file(self.directory.join(id.to_string()));
        let entry = self.files.lock().remove(&id);
        (self.stored_bytes).dec_by(entry.map_or(0, |file| file.byte_count as i64));
        self.cache.invalidate(&id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_survive_a_restart_and_damaged_ones_are_discarded() {
        let (directory, memory) = (tempfile::tempdir().unwrap(), MemoryPool::new(1 << 30));
        let open = || ViewStore::open(directory.path().into(), &memory).unwrap();
        let pages = [0, 1].map(PartId::from_page);
        let data = ViewData {
            tree: PartTree::default(),
            hints: Vec::new(),
            parts: pages.map(|id| (id, StoredPart::default())).into(),
        };
        let [intact, misplaced] = [1, 2].map(|byte| Digest([byte; 32]));
        let get_path = |name: &dyn ToString| directory.path().join(name.to_string());
        fs::write(get_path(&".tmp"), b"interrupted").unwrap();
        open().write_view(intact, data).unwrap();
        fs::copy(get_path(&intact), get_path(&misplaced)).unwrap();

        let store = open();
        assert!(store.read_view(intact).is_some() && !get_path(&".tmp").exists());
        assert!(store.has_file(misplaced) && store.read_view(misplaced).is_none());
        assert!(!store.has_file(misplaced) && !get_path(&misplaced).exists());

        let mut bytes = fs::read(get_path(&intact)).unwrap();
        assert_eq!(store.stored_bytes.get(), bytes.len() as i64);
        bytes[0] ^= 1;
        fs::write(get_path(&intact), bytes).unwrap();
        let view = store.open_file(intact).unwrap();
        let can_read = |page| (store.read_parts(Geometry::DEFAULT, &view, &[page])).is_some();
        assert!(can_read(pages[1]) && !can_read(pages[0]));
        assert!(!store.has_file(intact) && store.stored_bytes.get() == 0);
    }
}
