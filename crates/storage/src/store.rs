//! The durable set of objects that one node holds.

use std::{
    collections::BTreeSet,
    io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use moka::sync::Cache;
use parking_lot::{Mutex, RwLock};
use rayon::prelude::*;
use tallyhouse_ledger_types::SegmentId;
use tallyhouse_primitives::{Digest, Geometry};
use tallyhouse_runtime::{Consumer, MemoryPool};

use crate::{
    Disk, Durability, LocalDisk, Object, ObjectSummary, Origin, Spool, StorageError,
    index::{Entry, Index},
    is_resource_error,
    mapping::MAX_MAPPING_COUNT,
};

const TEMPORARY_SUFFIX: &str = ".tmp";
const PROBE_BYTES: usize = 64 << 10;
const UNSYNCED_SUFFIX: &str = ".unsynced";
const DEFAULT_MEMORY_BUDGET_BYTES: u64 = 1 << 30;

/// One file per object, named by its digest. A name has no suffix only once its file is complete
/// and synced, so there is no log to replay. All methods may block on the disk.
pub struct Store {
    disk: Box<dyn Disk>,
    index: RwLock<Index>,
    /// Keeps the most recently opened objects alive. Reads find them faster through the index.
    cache: Cache<Digest, Arc<Object>>,
    /// The objects whose files are being written, which must not be unlinked. The lock also orders
    /// insertions and deletions in the index, and readers never take it.
    pending_insertions: Mutex<Vec<Digest>>,
    /// The files that could not be indexed at the start.
    unreadable_files: Mutex<Vec<Digest>>,
    temporary_file_count: AtomicU64,
    corruption_count: AtomicU64,
    listeners: RwLock<Vec<ChangeListener>>,
    pinned_segments: RwLock<BTreeSet<SegmentId>>,
}

type ChangeListener = Box<dyn Fn(&Origin) + Send + Sync>;

fn build_file_name(digest: Digest, durability: Durability) -> String {
    match durability {
        Durability::Synced => digest.to_string(),
        Durability::Unsynced => format!("{digest}{UNSYNCED_SUFFIX}"),
    }
}

fn parse_file_name(name: &str) -> Option<(Digest, Durability)> {
    let (digest, durability) = match name.strip_suffix(UNSYNCED_SUFFIX) {
        Some(digest) => (digest, Durability::Unsynced),
        None => (name, Durability::Synced),
    };
    Some((Digest(hex::FromHex::from_hex(digest).ok()?), durability))
}

/// A mapped object weighs at least so much that the cache leaves a quarter of the mappings free for
/// reads in progress.
fn build_cache(memory: &MemoryPool) -> Cache<Digest, Arc<Object>> {
    let capacity_bytes = memory.get_limit(Consumer::StorageCache) as usize;
    let mapping_bytes = capacity_bytes.div_ceil(*MAX_MAPPING_COUNT / 4 * 3);
    memory.build_cache(Consumer::StorageCache, move |_, object: &Arc<Object>| {
        let min_bytes = if object.is_mapped() { mapping_bytes } else { 0 };
        object.count_heap_bytes().max(min_bytes)
    })
}

impl Store {
    /// Opens or creates the store in `directory`, which no other process may use.
    pub fn open(directory: &Path) -> Result<Self, StorageError> {
        Self::open_disk(Box::new(LocalDisk::open(directory)?))
    }

    pub fn open_disk(disk: Box<dyn Disk>) -> Result<Self, StorageError> {
        Self::open_with_memory(disk, &MemoryPool::new(DEFAULT_MEMORY_BUDGET_BYTES))
    }

    /// Deletes the remains of interrupted writes, and indexes every object with a valid header.
    pub fn open_with_memory(
        disk: Box<dyn Disk>,
        memory: &MemoryPool,
    ) -> Result<Self, StorageError> {
        let names = disk.list_files()?;
        let mut temporary_file_count = 0;
        for name in &names {
            if let Some(stem) = name.strip_suffix(TEMPORARY_SUFFIX)
                && let Err(error) = disk.remove_file(name)
            {
                tracing::warn!(%error, name, "cannot delete a temporary file");
                // New temporary files must have other names.
                let number = stem.parse::<u32>().unwrap_or(0);
                temporary_file_count = temporary_file_count.max(u64::from(number) + 1);
            }
        }
        let remove_unsynced_file =
            |digest| _ = disk.remove_file(&build_file_name(digest, Durability::Unsynced));
        let load_entry = |(digest, durability)| match load_object(&*disk, digest, durability) {
            Ok(object) => Some(Ok((digest, Entry::new(&object, durability)))),
            Err(StorageError::Corrupt { .. }) if durability == Durability::Unsynced => {
                remove_unsynced_file(digest);
                None
            }
            Err(error @ StorageError::Corrupt { .. }) => {
                tracing::warn!(%error, "ignoring an unreadable object");
                None
            }
            Err(error) => Some(Err(error)),
        };
        let digests = names.par_iter().filter_map(|name| parse_file_name(name));
        let mut entries: Vec<_> = digests.filter_map(load_entry).collect::<Result<_, _>>()?;
        // A synced file replaces an unsynced one of the same object.
        entries.sort_by_key(|(_, entry)| entry.durability);
        let mut index = Index::default();
        for (digest, entry) in entries {
            if index.get_entry(digest).is_some() {
                remove_unsynced_file(digest);
            }
            index.insert_entry(digest, entry);
        }
        let digests = names
            .iter()
            .filter_map(|name| Some(parse_file_name(name)?.0));
        let unreadable_files =
            Mutex::new(digests.filter(|x| index.get_entry(*x).is_none()).collect());
        // The previous process may have been killed between a rename and its directory sync.
        disk.sync_directory()?;
        Ok(Self {
            disk,
            index: RwLock::new(index),
            cache: build_cache(memory),
            pending_insertions: Mutex::default(),
            unreadable_files,
            temporary_file_count: AtomicU64::new(temporary_file_count),
            corruption_count: AtomicU64::new(0),
            pinned_segments: RwLock::default(),
            listeners: RwLock::default(),
        })
    }

    /// Calls `listener` after each object that is stored, found corrupt or found intact again.
    pub fn add_change_listener(&self, listener: impl Fn(&Origin) + Send + Sync + 'static) {
        self.listeners.write().push(Box::new(listener));
    }

    fn notify_listeners(&self, origin: &Origin) {
        self.listeners
            .read()
            .iter()
            .for_each(|listener| listener(origin));
    }

    /// Returns whether the mark has changed.
    fn set_corrupt(&self, digest: Digest, is_corrupt: bool) -> bool {
        let origin = self.index.write().set_corrupt(digest, is_corrupt);
        origin
            .inspect(|origin| self.notify_listeners(origin))
            .is_some()
    }

    /// Names the segments that this node needs for the indexes of their runs. It copies and keeps those
    /// of which it is not a holder.
    pub fn set_pinned_segments(&self, segments: BTreeSet<SegmentId>) {
        *self.pinned_segments.write() = segments;
    }

    pub fn list_pinned_segments(&self) -> BTreeSet<SegmentId> {
        self.pinned_segments.read().clone()
    }

    pub fn is_segment_pinned(&self, segment: SegmentId) -> bool {
        self.pinned_segments.read().contains(&segment)
    }

    /// Records that this process has the indexes and materialized views of the unit `content`.
    pub fn mark_views_derived(&self, content: Digest) {
        self.index.write().mark_views_derived(content);
    }

    pub fn are_views_derived(&self, content: Digest) -> bool {
        (self.index.read().get_entry(content)).is_some_and(|entry| entry.has_views)
    }

    /// Stores `objects`. They survive a power loss once this returns `Ok`.
    pub fn insert_objects(&self, objects: &[Object]) -> Result<(), StorageError> {
        self.write_objects(objects, Durability::Synced)
    }

    /// Stores `objects` with at least `durability`. After an error the store holds exactly what it
    /// held before.
    pub fn write_objects(
        &self,
        objects: &[Object],
        durability: Durability,
    ) -> Result<(), StorageError> {
        let digests = objects.iter().map(Object::digest);
        // The replacement of a corrupt file is as durable as that file.
        let durabilities = digests
            .clone()
            .filter_map(|digest| self.get_durability(digest));
        let durability = durabilities.fold(durability, Ord::max);
        self.pending_insertions.lock().extend(digests.clone());
        let result = self.write_files(objects, durability);
        let mut pending = self.pending_insertions.lock();
        for digest in digests {
            let position = pending.iter().position(|other| *other == digest);
            pending.swap_remove(position.expect("the digest was added above"));
        }
        result?;
        for object in objects {
            let digest = object.digest();
            let previous = self.get_durability(digest);
            if previous <= Some(durability) {
                self.index
                    .write()
                    .insert_entry(digest, Entry::new(object, durability));
                self.cache.invalidate(&digest);
            }
            if previous.is_some_and(|previous| previous != durability) {
                // A file that remains is deleted at the next start.
                _ = self
                    .disk
                    .remove_file(&build_file_name(digest, Durability::Unsynced));
            }
        }
        drop(pending);
        objects
            .iter()
            .for_each(|object| self.notify_listeners(&object.metadata.origin));
        Ok(())
    }

    pub fn create_spool(&self) -> Spool {
        self.disk.create_spool()
    }

    fn build_temporary_name(&self) -> String {
        let number = self.temporary_file_count.fetch_add(1, Ordering::Relaxed);
        format!("{number}{TEMPORARY_SUFFIX}")
    }

    /// Writes, syncs and deletes a small file.
    pub fn probe_disk(&self) -> Result<(), StorageError> {
        let name = self.build_temporary_name();
        let result = (self.disk).create_files(&[(&name, &[0; PROBE_BYTES])], Durability::Synced);
        Ok(result.and(self.disk.remove_file(&name))?)
    }

    fn write_files(&self, objects: &[Object], durability: Durability) -> io::Result<()> {
        let names = Vec::from_iter(objects.iter().map(|_| self.build_temporary_name()));
        let pairs = names.iter().zip(objects);
        let write_and_rename = || {
            let files = pairs
                .clone()
                .map(|(name, object)| (name.as_str(), &object.bytes()[..]));
            self.disk.create_files(&Vec::from_iter(files), durability)?;
            for (name, object) in pairs {
                object.check_readable().map_err(io::Error::other)?;
                self.disk
                    .rename_file(name, &build_file_name(object.digest(), durability))?;
            }
            match durability {
                Durability::Synced => self.disk.sync_directory(),
                Durability::Unsynced => Ok(()),
            }
        };
        // A file that remains is deleted at the next start.
        write_and_rename().inspect_err(|_| {
            names
                .iter()
                .for_each(|name| _ = self.disk.remove_file(name))
        })
    }

    /// Deletes an object, unless it is being inserted. Readers that already have it are not affected.
    pub fn remove_object(&self, digest: Digest) -> Result<(), StorageError> {
        let pending = self.pending_insertions.lock();
        if pending.contains(&digest) {
            return Ok(());
        }
        let Some(entry) = self.index.write().remove_entry(digest) else {
            return Ok(());
        };
        let result = self
            .disk
            .remove_file(&build_file_name(digest, entry.durability));
        // Waiting insertions come before the next of many deletions.
        parking_lot::MutexGuard::unlock_fair(pending);
        // A cached mapping would keep the file's disk space allocated.
        if self.cache.remove(&digest).is_some() {
            self.cache.run_pending_tasks();
        }
        match result {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Deletes the files whose header or length was wrong at the start, and still is. One that cannot
    /// be opened stays, since its content may be intact.
    pub fn remove_malformed_files(&self) {
        for digest in std::mem::take(&mut *self.unreadable_files.lock()) {
            let name = build_file_name(digest, Durability::Synced);
            let pending = self.pending_insertions.lock();
            if !pending.contains(&digest)
                && let Ok(content) = self.disk.open_file(&name)
                && Object::parse(digest, content).is_err()
                && let Err(error) = self.disk.remove_file(&name)
            {
                tracing::warn!(%error, name, "cannot delete a malformed file");
            }
        }
    }

    fn get_durability(&self, digest: Digest) -> Option<Durability> {
        Some(self.index.read().get_entry(digest)?.durability)
    }

    /// Opens the file of an indexed object, bypassing the cache.
    fn reopen_object(&self, digest: Digest) -> Result<Object, StorageError> {
        loop {
            let durability = self
                .get_durability(digest)
                .ok_or(StorageError::NotHeld(digest))?;
            let result = load_object(&*self.disk, digest, durability);
            // Otherwise the file was deleted, or replaced by a synced one.
            if result.is_ok() || self.get_durability(digest) == Some(durability) {
                return self.record_corruption(result);
            }
        }
    }

    pub(crate) fn get_object(&self, digest: Digest) -> Result<Arc<Object>, StorageError> {
        let opened = match self.index.read().get_entry(digest) {
            Some(entry) if !entry.is_corrupt => entry
                .object
                .upgrade()
                .ok_or_else(|| entry.verified_sections.clone()),
            _ => return Err(StorageError::NotHeld(digest)),
        };
        let object = match opened {
            Ok(object) => object,
            Err(verified_sections) => {
                let mut object = self.reopen_object(digest)?;
                object.verified_sections = verified_sections;
                let object = Arc::new(object);
                self.index.write().set_open_object(&object);
                self.cache.insert(digest, object.clone());
                object
            }
        };
        self.record_corruption(object.check_readable().map(|()| object))
    }

    /// Marks the object that `result` reports as corrupt, so that it counts as missing.
    pub(crate) fn record_corruption<T>(
        &self,
        result: Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        if let Err(error @ StorageError::Corrupt { digest, .. }) = &result
            && self.set_corrupt(*digest, true)
        {
            tracing::warn!(%error, "marking an object for repair");
            self.cache.invalidate(digest);
            self.corruption_count.fetch_add(1, Ordering::Relaxed);
        }
        result
    }

    /// Returns up to `length` bytes of an object from `offset` on, for another node. They are hashed
    /// on every call, so a node finds its own damage before an auditor does.
    pub fn read_object_range(
        &self,
        digest: Digest,
        offset: usize,
        length: usize,
    ) -> Result<Bytes, StorageError> {
        self.record_corruption(self.reopen_object(digest)?.read_range(offset, length))
    }

    /// Checks the objects with these `digests`, and stores them in `target`.
    pub fn copy_objects(&self, digests: &[Digest], target: &Self) -> Result<(), StorageError> {
        let read_object = |digest: &Digest| {
            let object = self.reopen_object(*digest)?;
            object.read_range(0, usize::MAX).map(|_| object)
        };
        let objects: Result<Vec<_>, _> = digests.par_iter().map(read_object).collect();
        target.insert_objects(&objects?)
    }

    /// Gives the store in `directory` a synced object of the store in `source`, without a copy of its bytes.
    pub fn link_object(digest: Digest, source: &Path, directory: &Path) -> io::Result<()> {
        let name = build_file_name(digest, Durability::Synced);
        std::fs::hard_link(source.join(&name), directory.join(name))
    }

    /// Succeeds if `root` and its descendants are synced and intact. Each is hashed once per process.
    pub fn verify_unit(&self, root: Digest) -> Result<(), StorageError> {
        for (digest, durability) in self.list_descendants(root) {
            if durability != Some(Durability::Synced) {
                return Err(StorageError::NotHeld(digest));
            }
            self.record_corruption(self.get_object(digest)?.read_range(0, usize::MAX))?;
        }
        Ok(())
    }

    /// Reads one object from its file again, and marks it as intact or as corrupt.
    pub fn audit_object(&self, digest: Digest) -> Result<(), StorageError> {
        self.read_object_range(digest, 0, usize::MAX)?;
        self.set_corrupt(digest, false);
        Ok(())
    }

    /// Audits `root` and its descendants. Call it when a proof over a unit fails to verify.
    pub fn audit_unit(&self, root: Digest) -> Result<(), StorageError> {
        let mut result = Ok(());
        for (digest, _) in self.list_descendants(root) {
            result = result.and(self.audit_object(digest));
        }
        result
    }

    /// Returns `root` and its known descendants, each with the durability of the store's intact copy.
    pub fn list_descendants(&self, root: Digest) -> Vec<(Digest, Option<Durability>)> {
        let index = self.index.read();
        let mut objects = Vec::new();
        let mut stack = vec![root];
        while let Some(digest) = stack.pop() {
            let entry = index.get_entry(digest);
            let intact = entry.filter(|entry| !entry.is_corrupt);
            objects.push((digest, intact.map(|entry| entry.durability)));
            stack.extend(entry.iter().flat_map(|entry| entry.summary.children.iter()));
        }
        objects
    }

    /// Returns those of `root` and its known descendants that lack an intact copy of `durability`.
    pub fn list_missing_objects(&self, root: Digest, durability: Durability) -> Vec<Digest> {
        let objects = self.list_descendants(root).into_iter();
        let missing = objects.filter(|(_, actual)| *actual < Some(durability));
        missing.map(|(digest, _)| digest).collect()
    }

    /// Returns whether `root` and all its descendants are readable, with no known corruption.
    pub fn has_unit(&self, root: Digest) -> bool {
        self.list_missing_objects(root, Durability::Unsynced)
            .is_empty()
    }

    /// As [`Self::has_unit`], for copies that survive a power loss.
    pub fn has_synced_unit(&self, root: Digest) -> bool {
        self.list_missing_objects(root, Durability::Synced)
            .is_empty()
    }

    pub fn get_summary(&self, digest: Digest) -> Option<ObjectSummary> {
        Some(self.index.read().get_entry(digest)?.summary.clone())
    }

    /// Returns every object in digest order, including corrupt ones.
    pub fn list_objects(&self) -> Vec<(Digest, ObjectSummary)> {
        self.list_objects_after(Digest::default(), usize::MAX)
    }

    /// Returns up to `count` objects that follow `cursor` in cyclic digest order.
    pub fn list_objects_after(&self, cursor: Digest, count: usize) -> Vec<(Digest, ObjectSummary)> {
        self.index.read().list_objects_after(cursor, count)
    }

    /// Returns the objects whose origin is in `segment`, saved or not.
    pub fn list_segment_objects(
        &self,
        segment: SegmentId,
        geometry: Geometry,
    ) -> Vec<(Digest, Origin, Durability)> {
        self.index.read().list_segment_objects(segment, geometry)
    }

    /// The size of all objects.
    pub fn stored_bytes(&self) -> u64 {
        self.index.read().stored_bytes
    }

    /// The number of times that an object was found corrupt since the store was opened.
    pub fn corruption_count(&self) -> u64 {
        self.corruption_count.load(Ordering::Relaxed)
    }
}

fn load_object(
    disk: &dyn Disk,
    digest: Digest,
    durability: Durability,
) -> Result<Object, StorageError> {
    let content = disk.open_file(&build_file_name(digest, durability));
    let content = content.map_err(|error| match is_resource_error(&error) {
        true => StorageError::Io(error),
        false => StorageError::Corrupt {
            digest,
            reason: error.to_string(),
        },
    })?;
    Object::parse(digest, content)
}
