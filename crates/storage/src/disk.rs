//! The file operations that the store needs, so that a simulation can inject faults into them.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use bytes::Bytes;

/// A flat directory of immutable files.
pub trait Disk: Send + Sync {
    fn list_files(&self) -> io::Result<Vec<String>>;
    fn read_file(&self, name: &str) -> io::Result<Bytes>;
    /// Creates a file and syncs its content. Its name is durable after [`Disk::sync_directory`].
    fn create_file(&self, name: &str, content: &[u8]) -> io::Result<()>;
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;
    fn remove_file(&self, name: &str) -> io::Result<()>;
    fn sync_directory(&self) -> io::Result<()>;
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
}

impl Disk for LocalDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.directory)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    #[allow(unsafe_code, reason = "queries read rows in place from the page cache")]
    fn read_file(&self, name: &str) -> io::Result<Bytes> {
        let file = File::open(self.directory.join(name))?;
        // SAFETY: the mapped bytes must not change. The store maps only files that it has renamed
        // to their final name, and afterwards only replaces or unlinks them, which leaves the
        // mapped inode intact. No other process may write to the data directory.
        let mapping = unsafe { memmap2::Mmap::map(&file) }?;
        Ok(Bytes::from_owner(mapping))
    }

    fn create_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        let mut file = File::create_new(self.directory.join(name))?;
        file.write_all(content)?;
        file.sync_data()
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
