//! The file operations that the store needs, so that a simulation can inject faults into them.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
};

use bytes::Bytes;

use crate::{Spool, check_free_space, mapping::Mapping};

/// A file up to this size is copied to the heap, which costs less than a mapping.
const MAX_COPIED_BYTES: u64 = 4 << 10;
const MAX_CONCURRENT_SYNCS: usize = 32;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Durability {
    /// May be lost or damaged by a power loss. No signature may depend on it.
    Unsynced,
    /// Survives a power loss.
    Synced,
}

/// A flat directory of immutable files.
pub trait Disk: Send + Sync {
    fn list_files(&self) -> io::Result<Vec<String>>;
    fn open_file(&self, name: &str) -> io::Result<FileContent>;
    /// Creates each `(name, content)`. The names are durable only after [`Disk::sync_directory`].
    fn create_files(&self, files: &[(&str, &[u8])], durability: Durability) -> io::Result<()>;
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;
    fn remove_file(&self, name: &str) -> io::Result<()>;
    fn sync_directory(&self) -> io::Result<()>;

    fn create_spool(&self) -> Spool {
        Spool::default()
    }

    fn read_file(&self, name: &str) -> io::Result<Bytes> {
        Ok(self.open_file(name)?.bytes)
    }

    /// Creates a file and syncs its content.
    fn create_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        self.create_files(&[(name, content)], Durability::Synced)
    }
}

/// The bytes of a file, on the heap or in a mapping.
pub struct FileContent {
    pub(crate) bytes: Bytes,
    pub(crate) mapping: Option<Arc<Mapping>>,
}

impl From<Bytes> for FileContent {
    fn from(bytes: Bytes) -> Self {
        let mapping = None;
        Self { bytes, mapping }
    }
}

impl FileContent {
    pub(crate) fn map_file(file: &File) -> io::Result<Self> {
        let mapping = Arc::new(Mapping::new(file)?);
        Ok(Self {
            bytes: Bytes::from_owner(MappedBytes(mapping.clone())),
            mapping: Some(mapping),
        })
    }
}

struct MappedBytes(Arc<Mapping>);

impl AsRef<[u8]> for MappedBytes {
    fn as_ref(&self) -> &[u8] {
        self.0.as_slice()
    }
}

/// A directory of the local file system. It keeps no file descriptor open.
pub struct LocalDisk {
    directory: PathBuf,
}

impl LocalDisk {
    /// Creates `directory` and its missing ancestors durably.
    pub fn open(directory: &Path) -> io::Result<Self> {
        let directory = std::path::absolute(directory)?;
        let missing_count = directory
            .ancestors()
            .take_while(|path| !path.exists())
            .count();
        fs::create_dir_all(&directory)?;
        for ancestor in directory.ancestors().take(missing_count + 1) {
            File::open(ancestor)?.sync_all()?;
        }
        Ok(Self { directory })
    }

    /// Creates a deleted directory again. A missing parent is an error, since its file system may
    /// have been unmounted.
    fn restore_directory(&self) -> io::Result<()> {
        let parent = File::open(self.directory.parent().unwrap_or(&self.directory))?;
        fs::create_dir_all(&self.directory)?;
        parent.sync_all()
    }
}

impl Disk for LocalDisk {
    fn create_spool(&self) -> Spool {
        Spool::new(self.directory.clone())
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.directory)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn open_file(&self, name: &str) -> io::Result<FileContent> {
        let file = File::open(self.directory.join(name))?;
        let byte_count = file.metadata()?.len();
        if byte_count > MAX_COPIED_BYTES
            && let Ok(content) = FileContent::map_file(&file)
        {
            return Ok(content);
        }
        let mut bytes = vec![0; byte_count as usize];
        file.read_exact_at(&mut bytes, 0)?;
        Ok(Bytes::from(bytes).into())
    }

    /// Syncs concurrently, so that the files share one commit of the file system's journal.
    fn create_files(&self, files: &[(&str, &[u8])], durability: Durability) -> io::Result<()> {
        if !self.directory.try_exists()? {
            self.restore_directory()?;
        }
        check_free_space(
            &self.directory,
            files.iter().map(|(_, content)| content.len()).sum(),
        )?;
        let write_file = |(name, content): &(&str, &[u8])| {
            let mut file = File::create_new(self.directory.join(name))?;
            file.write_all(content).map(|()| file)
        };
        if durability == Durability::Unsynced {
            return files.iter().try_for_each(|file| write_file(file).map(drop));
        }
        files.chunks(MAX_CONCURRENT_SYNCS).try_for_each(|files| {
            thread::scope(|scope| {
                let threads = Vec::from_iter(files[1..].iter().map(|file| {
                    thread::Builder::new()
                        .spawn_scoped(scope, move || write_file(file)?.sync_data())
                }));
                write_file(&files[0])?.sync_data()?;
                (threads.into_iter())
                    .try_for_each(|thread| thread?.join().expect("a write does not panic"))
            })
        })
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.directory.join(old_name), self.directory.join(new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.directory.join(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        File::open(&self.directory)?.sync_all()
    }
}
