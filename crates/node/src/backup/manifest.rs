//! The files of one node's copy of a checkpoint.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, bail};
use serde::{Deserialize, Serialize};
use tallyhouse_ledger_types::{Checkpoint, Header};
use tallyhouse_primitives::{Digest, Identity, NodeId, codec};
use tallyhouse_rpc::sync_parent_directory;

pub(super) const SNAPSHOT_FILE: &str = "state.v1";
const MANIFEST_FILE: &str = "manifest.v1";
const TEMPORARY_EXTENSION: &str = "tmp";

/// One node's part of a checkpoint.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub original_network_id: Digest,
    pub network_id: Digest,
    /// The node has verified it.
    pub header: Header,
    pub node: NodeId,
    pub identity: Identity,
    pub(super) objects: Vec<Digest>,
    /// The segments and noise secrets that the node should have had, and lacked.
    pub missing_count: u64,
    /// The distinct sets of nodes that hold a segment or a noise secret of the checkpoint.
    pub(super) holder_sets: BTreeSet<BTreeSet<NodeId>>,
}

fn compute_checksum(body: &[u8]) -> Digest {
    Digest::hash_bytes("tallyhouse/backup-manifest/v1", body)
}

impl Manifest {
    pub(super) fn read(directory: &Path) -> anyhow::Result<Self> {
        let path = directory.join(MANIFEST_FILE);
        let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        match bytes.split_first_chunk() {
            Some((checksum, body)) if compute_checksum(body).0 == *checksum => {
                Ok(codec::decode(body)?)
            }
            _ => bail!(
                "{} fails its checksum; delete its directory",
                path.display()
            ),
        }
    }

    pub(super) fn write(&self, directory: &Path) -> io::Result<()> {
        let (body, mut file) = (
            codec::encode(self),
            File::create(directory.join(MANIFEST_FILE))?,
        );
        file.write_all(&[&compute_checksum(&body).0[..], &body].concat())?;
        file.sync_all()
    }

    /// Returns the holders that have not attested `checkpoint`, of each segment and noise secret that
    /// fewer than `copy_count` clusters have backed up. The checkpoint is complete if that is `None`.
    pub fn find_missing_nodes(
        &self,
        checkpoint: &Checkpoint,
        copy_count: usize,
    ) -> Option<BTreeSet<NodeId>> {
        let lacks_copies = |nodes: &&BTreeSet<NodeId>| {
            checkpoint.count_attesting_clusters(nodes.iter().copied()) < copy_count
        };
        let sets = self.holder_sets.iter().filter(lacks_copies);
        (sets.map(|nodes| nodes - &checkpoint.attesting_nodes)).reduce(|x, y| &x | &y)
    }
}

pub(super) fn copy_file(path: &Path, directory: &Path) -> io::Result<()> {
    let target = directory.join(path.file_name().unwrap_or_default());
    fs::copy(path, &target)?;
    File::open(target)?.sync_all()
}

/// A missing `source` has no files.
pub(super) fn copy_files(source: &Path, directory: &Path) -> io::Result<()> {
    if !source.try_exists()? {
        return Ok(());
    }
    fs::create_dir_all(directory)?;
    for entry in fs::read_dir(source)? {
        copy_file(&entry?.path(), directory)?;
    }
    File::open(directory)?.sync_all()
}

fn remove_temporary(path: &Path) -> io::Result<PathBuf> {
    let temporary = path.with_added_extension(TEMPORARY_EXTENSION);
    if temporary.try_exists()? {
        fs::remove_dir_all(&temporary)?;
    }
    Ok(temporary)
}

/// Creates the directory `path` atomically, unless it exists. `write_files` syncs what it writes.
pub(super) fn publish_directory(
    path: &Path,
    write_files: impl FnOnce(&Path) -> io::Result<()>,
) -> io::Result<()> {
    if !path.try_exists()? {
        let temporary = remove_temporary(path)?;
        fs::create_dir_all(&temporary)?;
        write_files(&temporary)?;
        File::open(&temporary)?.sync_all()?;
        fs::rename(temporary, path)?;
    }
    sync_parent_directory(path)
}

pub(super) fn remove_published(path: &Path) -> io::Result<()> {
    fs::rename(path, remove_temporary(path)?)?;
    remove_temporary(path).map(drop)
}

/// Lists the results of [`publish_directory`] in `parent`, and deletes the remains of interrupted calls.
pub(super) fn list_published(parent: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(parent)? {
        let path = entry?.path();
        match path.extension().is_some_and(|x| x == TEMPORARY_EXTENSION) {
            true => fs::remove_dir_all(path)?,
            false => paths.push(path),
        }
    }
    Ok(paths)
}
