//! A node's backups of checkpoints, and the restoration of a network from them. See `journal/checkpoints.md`.
//!
//! A backup directory has each object once, and a subdirectory for each checkpoint of each node.

mod manifest;
mod restore;
pub(crate) mod staging;

use std::{
    collections::BTreeSet,
    fs::{self, DirBuilder, File},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use anyhow::Context;
use tallyhouse_ledger_types::{CHECKPOINT_LIFETIME_MS, MILLISECONDS_PER_DAY};
use tallyhouse_primitives::Digest;
use tallyhouse_storage::{StorageError, Store};

use crate::data_directory::{CHECKPOINT_DIRECTORY, NOISE_DIRECTORY, UNIT_DIRECTORY};
pub use manifest::Manifest;
use manifest::{SNAPSHOT_FILE, copy_file, copy_files, publish_directory};

/// Daily backups then delete each checkpoint within its lifetime.
const MAX_CHECKPOINT_AGE_MS: u64 = CHECKPOINT_LIFETIME_MS - MILLISECONDS_PER_DAY;
/// These objects share one sync of the directory.
const OBJECTS_PER_BATCH: usize = 64;

/// An open backup directory, which no other process uses.
pub struct Backup {
    directory: PathBuf,
    store: Store,
    _lock: File,
}

#[derive(Debug, Default)]
pub struct CopySummary {
    pub object_count: usize,
    pub byte_count: u64,
    /// The objects that the source lacks, or that fail their digest there.
    pub damaged_count: usize,
}

/// Copies those of `digests` that `target` lacks, and skips damaged ones.
fn copy_objects(source: &Store, digests: &[Digest], target: &Store) -> anyhow::Result<CopySummary> {
    let (mut summary, first_bytes) = (CopySummary::default(), target.stored_bytes());
    let missing = (digests.iter().copied()).filter(|digest| target.get_summary(*digest).is_none());
    for batch in Vec::from_iter(missing).chunks(OBJECTS_PER_BATCH) {
        let mut batch = batch.to_vec();
        loop {
            match source.copy_objects(&batch, target) {
                Err(StorageError::NotHeld(digest) | StorageError::Corrupt { digest, .. }) => {
                    batch.retain(|other| *other != digest);
                    summary.damaged_count += 1;
                }
                result => break result?,
            }
        }
        summary.object_count += batch.len();
    }
    summary.byte_count = target.stored_bytes() - first_bytes;
    Ok(summary)
}

impl Backup {
    /// Creates `directory` if needed. Only its owner can read it, since it holds rows.
    pub fn create(directory: &Path) -> anyhow::Result<Self> {
        let checkpoints = directory.join(CHECKPOINT_DIRECTORY);
        (DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(checkpoints))
        .with_context(|| format!("cannot create {}", directory.display()))?;
        Self::open(directory)
    }

    /// Waits until no other process uses the existing `directory`.
    pub fn open(directory: &Path) -> anyhow::Result<Self> {
        let lock = File::open(directory.join(CHECKPOINT_DIRECTORY))
            .with_context(|| format!("{} is not a backup directory", directory.display()))?;
        lock.lock()?;
        Ok(Self {
            directory: directory.to_owned(),
            store: Store::open(&directory.join(UNIT_DIRECTORY))?,
            _lock: lock,
        })
    }

    fn get_checkpoint_path(&self, manifest: &Manifest) -> PathBuf {
        let Manifest {
            network_id, node, ..
        } = manifest;
        let name = format!("{network_id}-{}-{node}", manifest.header.height);
        self.directory.join(CHECKPOINT_DIRECTORY).join(name)
    }

    /// Returns the checkpoints of all nodes and networks, the oldest first.
    pub fn list_manifests(&self) -> anyhow::Result<Vec<Manifest>> {
        let paths = manifest::list_published(&self.directory.join(CHECKPOINT_DIRECTORY))?;
        let manifests = paths.iter().map(|path| Manifest::read(path));
        let mut manifests = manifests.collect::<anyhow::Result<Vec<_>>>()?;
        manifests.sort_by_key(|x| (x.header.timestamp_ms, x.node));
        Ok(manifests)
    }

    /// Copies the checkpoint at `height`, or returns `None` if the node in `data_dir` has not staged it.
    /// Everything is on stable storage when it returns.
    pub fn save_checkpoint(
        &self,
        data_dir: &Path,
        height: u64,
    ) -> anyhow::Result<Option<(Manifest, CopySummary)>> {
        let staged = staging::get_staged_path(data_dir, height);
        if !staged.try_exists()? {
            return Ok(None);
        }
        let manifest = Manifest::read(&staged)?;
        let source = Store::open(&staged.join(UNIT_DIRECTORY))?;
        let summary = copy_objects(&source, &manifest.objects, &self.store)?;
        publish_directory(&self.get_checkpoint_path(&manifest), |directory| {
            copy_file(&staged.join(SNAPSHOT_FILE), directory)?;
            copy_files(
                &staged.join(NOISE_DIRECTORY),
                &directory.join(NOISE_DIRECTORY),
            )?;
            manifest.write(directory)
        })?;
        Ok(Some((manifest, summary)))
    }

    /// Deletes the checkpoints that are too much older than `newest`, and the objects that no other has.
    /// Only a new checkpoint of a node expires its earlier ones, so the last of a stopped network stay.
    pub fn remove_expired(&self, newest: &Manifest) -> anyhow::Result<()> {
        let mut needed_objects = BTreeSet::new();
        for manifest in self.list_manifests()? {
            let age_ms = (newest.header.timestamp_ms).saturating_sub(manifest.header.timestamp_ms);
            let has_same_origin = (manifest.original_network_id, manifest.node)
                == (newest.original_network_id, newest.node);
            match has_same_origin && age_ms > MAX_CHECKPOINT_AGE_MS {
                true => manifest::remove_published(&self.get_checkpoint_path(&manifest))?,
                false => needed_objects.extend(manifest.objects),
            }
        }
        let objects = self.store.list_objects().into_iter();
        for (digest, _) in objects.filter(|(digest, _)| !needed_objects.contains(digest)) {
            self.store.remove_object(digest)?;
        }
        self.store.remove_malformed_files();
        Ok(fs::File::open(self.directory.join(UNIT_DIRECTORY))?.sync_all()?)
    }
}
