//! The durable set of objects that one node holds.

use std::{
    collections::BTreeMap,
    io,
    path::Path,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use parking_lot::RwLock;
use tallyhouse_primitives::Digest;

use crate::{Disk, LocalDisk, Object, Origin, StorageError};

const TEMPORARY_SUFFIX: &str = ".tmp";

/// What the store knows about an object without reading it.
#[derive(Debug, Clone)]
pub struct ObjectSummary {
    pub origin: Origin,
    pub children: Arc<[Digest]>,
    pub byte_count: u64,
}

struct Entry {
    summary: ObjectSummary,
    /// The mapping, from the first read on.
    object: Option<Arc<Object>>,
    /// The file stays until a good copy replaces it, because the fault may be transient.
    is_corrupt: bool,
    has_views: bool,
}

/// One file per object, named by its digest. A file has its final name only once it is complete
/// and synced, so there is no log to replay. All methods may block on the disk.
pub struct Store {
    disk: Box<dyn Disk>,
    entries: RwLock<BTreeMap<Digest, Entry>>,
    temporary_file_count: AtomicU64,
    corruption_count: AtomicU64,
    insertion_listener: OnceLock<InsertionListener>,
}

type InsertionListener = Box<dyn Fn(&Origin) + Send + Sync>;

impl Entry {
    fn new(object: &Object) -> Self {
        Self {
            summary: ObjectSummary {
                origin: object.metadata.origin,
                children: object.metadata.children.as_slice().into(),
                byte_count: object.bytes().len() as u64,
            },
            object: None,
            is_corrupt: false,
            has_views: false,
        }
    }
}

fn parse_file_name(name: &str) -> Option<Digest> {
    hex::FromHex::from_hex(name).ok().map(Digest)
}

impl Store {
    /// Opens or creates the store in `directory`, which no other process may use.
    pub fn open(directory: &Path) -> Result<Self, StorageError> {
        Self::open_disk(Box::new(LocalDisk::open(directory)?))
    }

    /// Deletes the remains of interrupted writes, and indexes every object with a valid header.
    pub fn open_disk(disk: Box<dyn Disk>) -> Result<Self, StorageError> {
        let mut entries = BTreeMap::new();
        for name in disk.list_files()? {
            if name.ends_with(TEMPORARY_SUFFIX) {
                disk.remove_file(&name)?;
            } else if let Some(digest) = parse_file_name(&name) {
                match load_object(&*disk, digest) {
                    Ok(object) => drop(entries.insert(digest, Entry::new(&object))),
                    Err(error) => tracing::warn!(%error, "ignoring an unreadable object"),
                }
            }
        }
        // The previous process may have been killed between a rename and its directory sync.
        disk.sync_directory()?;
        Ok(Self {
            disk,
            entries: RwLock::new(entries),
            temporary_file_count: AtomicU64::new(0),
            corruption_count: AtomicU64::new(0),
            insertion_listener: OnceLock::new(),
        })
    }

    /// Calls `listener` after each object that is stored from now on. Only the first call has effect.
    pub fn set_insertion_listener(&self, listener: impl Fn(&Origin) + Send + Sync + 'static) {
        _ = self.insertion_listener.set(Box::new(listener));
    }

    /// Records that this process has the indexes and materialized views of the unit `content`.
    pub fn mark_views_derived(&self, content: Digest) {
        if let Some(entry) = self.entries.write().get_mut(&content) {
            entry.has_views = true;
        }
    }

    pub fn are_views_derived(&self, content: Digest) -> bool {
        (self.entries.read().get(&content)).is_some_and(|entry| entry.has_views)
    }

    /// Stores `objects`. They survive a power loss once this returns `Ok`. After an error the
    /// store holds exactly what it held before.
    pub fn insert_objects(&self, objects: &[Object]) -> Result<(), StorageError> {
        let mut temporary_names = Vec::new();
        if let Err(error) = self.write_files(objects, &mut temporary_names) {
            for name in &temporary_names {
                // A file that remains is deleted at the next start.
                let _ = self.disk.remove_file(name);
            }
            return Err(error.into());
        }
        let entries = objects
            .iter()
            .map(|object| (object.digest(), Entry::new(object)));
        self.entries.write().extend(entries);
        if let Some(listener) = self.insertion_listener.get() {
            objects.iter().for_each(|x| listener(&x.metadata.origin));
        }
        Ok(())
    }

    fn write_files(&self, objects: &[Object], temporary_names: &mut Vec<String>) -> io::Result<()> {
        for object in objects {
            let number = self.temporary_file_count.fetch_add(1, Ordering::Relaxed);
            let name = format!("{number}{TEMPORARY_SUFFIX}");
            temporary_names.push(name.clone());
            self.disk.create_file(&name, object.bytes())?;
        }
        for (object, name) in objects.iter().zip(temporary_names) {
            self.disk.rename_file(name, &object.digest().to_string())?;
        }
        self.disk.sync_directory()
    }

    /// Deletes an object. Readers that already have it are not affected.
    pub fn remove_object(&self, digest: Digest) -> Result<(), StorageError> {
        // The lock orders this after or before the index update of a concurrent insertion.
        let mut entries = self.entries.write();
        let entry = entries.remove(&digest);
        let result = self.disk.remove_file(&digest.to_string());
        drop((entries, entry));
        match result {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }

    pub(crate) fn get_object(&self, digest: Digest) -> Result<Arc<Object>, StorageError> {
        match self.entries.read().get(&digest) {
            Some(Entry {
                object: Some(object),
                ..
            }) => return Ok(object.clone()),
            Some(entry) if !entry.is_corrupt => {}
            _ => return Err(StorageError::NotHeld(digest)),
        }
        let object = Arc::new(self.record_corruption(load_object(&*self.disk, digest))?);
        if let Some(entry) = self.entries.write().get_mut(&digest)
            && !entry.is_corrupt
        {
            entry.object = Some(object.clone());
        }
        Ok(object)
    }

    /// Marks the object that `result` reports as corrupt, so that it counts as missing.
    pub(crate) fn record_corruption<T>(
        &self,
        result: Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        if let Err(error @ StorageError::Corrupt { digest, .. }) = &result
            && let Some(entry) = self.entries.write().get_mut(digest)
            && !entry.is_corrupt
        {
            tracing::warn!(%error, "marking an object for repair");
            (entry.object, entry.is_corrupt) = (None, true);
            self.corruption_count.fetch_add(1, Ordering::Relaxed);
        }
        result
    }

    /// Returns the verified bytes of an object, for another holder.
    pub fn read_object_bytes(&self, digest: Digest) -> Result<Bytes, StorageError> {
        let object = self.get_object(digest)?;
        self.record_corruption(object.verify_sections())?;
        Ok(object.bytes().clone())
    }

    /// Succeeds if `root` and its descendants are intact. Each is hashed once per process.
    pub fn verify_unit(&self, root: Digest) -> Result<(), StorageError> {
        let objects = self.list_descendants(root);
        (objects.iter()).try_for_each(|(digest, _)| self.read_object_bytes(*digest).map(drop))
    }

    /// Reads one object from its file again, and marks it as intact or as corrupt.
    pub fn audit_object(&self, digest: Digest) -> Result<(), StorageError> {
        let result = load_object(&*self.disk, digest).and_then(|object| object.verify_sections());
        self.record_corruption(result)?;
        let mut entries = self.entries.write();
        entries
            .get_mut(&digest)
            .ok_or(StorageError::NotHeld(digest))?
            .is_corrupt = false;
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

    /// Returns `root` and its known descendants, each with whether the store holds it intact.
    pub fn list_descendants(&self, root: Digest) -> Vec<(Digest, bool)> {
        let entries = self.entries.read();
        let mut objects = Vec::new();
        let mut stack = vec![root];
        while let Some(digest) = stack.pop() {
            let entry = entries.get(&digest);
            objects.push((digest, entry.is_some_and(|entry| !entry.is_corrupt)));
            stack.extend(entry.iter().flat_map(|entry| entry.summary.children.iter()));
        }
        objects
    }

    /// Returns whether the store holds `root` and all its descendants, with no known corruption.
    pub fn has_unit(&self, root: Digest) -> bool {
        self.list_descendants(root)
            .iter()
            .all(|(_, is_held)| *is_held)
    }

    pub fn get_summary(&self, digest: Digest) -> Option<ObjectSummary> {
        Some(self.entries.read().get(&digest)?.summary.clone())
    }

    /// Returns every object in digest order, including corrupt ones.
    pub fn list_objects(&self) -> Vec<(Digest, ObjectSummary)> {
        let entries = self.entries.read();
        entries
            .iter()
            .map(|(digest, entry)| (*digest, entry.summary.clone()))
            .collect()
    }

    /// The number of times that an object was found corrupt since the store was opened.
    pub fn corruption_count(&self) -> u64 {
        self.corruption_count.load(Ordering::Relaxed)
    }
}

fn load_object(disk: &dyn Disk, digest: Digest) -> Result<Object, StorageError> {
    let bytes = disk.read_file(&digest.to_string());
    let bytes = bytes.map_err(|error| StorageError::Corrupt {
        digest,
        reason: error.to_string(),
    })?;
    Object::parse(digest, bytes)
}
