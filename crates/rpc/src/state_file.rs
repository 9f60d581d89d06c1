//! Small versioned values in files that concurrent processes share.

use std::{
    fmt::Display,
    fs::{self, File},
    io::{self, ErrorKind, Read, Seek, Write},
    path::{Path, PathBuf},
};

use serde::{Serialize, de::DeserializeOwned};
use tallyhouse_primitives::{Digest, codec};

const FORMAT_VERSION: u8 = 1;
/// A write within one sector is atomic.
const MAX_FILE_BYTES: u64 = 512;

/// Unlocks its file when it is dropped. Closing would not, while a forked child has the descriptor.
pub struct LockedFile(File);

impl LockedFile {
    pub fn lock(file: File) -> io::Result<Self> {
        file.lock().map(|()| Self(file))
    }

    pub fn try_lock(file: File) -> Option<Self> {
        file.try_lock().ok().map(|()| Self(file))
    }

    pub fn try_lock_shared(file: File) -> Option<Self> {
        file.try_lock_shared().ok().map(|()| Self(file))
    }
}

impl AsRef<File> for LockedFile {
    fn as_ref(&self) -> &File {
        &self.0
    }
}

impl Drop for LockedFile {
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

/// A file that is locked until this value is dropped.
pub struct StateFile<T> {
    /// The value when the lock was taken, or `None` for a new file.
    pub value: Option<T>,
    file: LockedFile,
    path: PathBuf,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot use the state file {}: {reason}", path.display())]
pub struct StateFileError {
    path: PathBuf,
    reason: String,
    /// Whether the file was read and has no valid value. After any other error it may be intact.
    pub is_damaged: bool,
}

fn report_error(path: &Path, error: impl Display) -> StateFileError {
    StateFileError {
        path: path.into(),
        reason: error.to_string(),
        is_damaged: false,
    }
}

/// A damaged voucher would be signed as it is, and a damaged mark would admit older versions.
fn compute_checksum(value: &impl Serialize) -> Digest {
    Digest::hash_value("tallyhouse/client-state/v1", value)
}

impl<T: Serialize + DeserializeOwned> StateFile<T> {
    /// Creates the file and its directory if needed, and waits for its lock.
    pub fn lock(directory: &Path, name: &str) -> Result<Self, StateFileError> {
        let path = directory.join(name);
        let mut bytes = Vec::with_capacity(MAX_FILE_BYTES as usize);
        let mut open_and_read = || {
            let mut options = File::options();
            options.read(true).write(true).create(true).truncate(false);
            let file = (options.open(&path))
                .or_else(|_| fs::create_dir_all(directory).and_then(|()| options.open(&path)))?;
            let file = LockedFile::lock(file)?;
            (&file.0)
                .take(MAX_FILE_BYTES)
                .read_to_end(&mut bytes)
                .map(|_| file)
        };
        let file = open_and_read().map_err(|error| report_error(&path, error))?;
        let value = Self::decode_value(&path, &bytes)?;
        Ok(Self { value, file, path })
    }

    fn decode_value(path: &Path, bytes: &[u8]) -> Result<Option<T>, StateFileError> {
        let report_error = |path, reason: String| StateFileError {
            is_damaged: true,
            ..report_error(path, reason)
        };
        let value = match bytes.split_first() {
            None => None,
            Some((&FORMAT_VERSION, body)) => {
                let (checksum, value) = codec::decode::<(Digest, T)>(body)
                    .map_err(|error| report_error(path, error.to_string()))?;
                if checksum != compute_checksum(&value) {
                    return Err(report_error(path, "it fails its checksum".into()));
                }
                Some(value)
            }
            Some((version, _)) => {
                return Err(report_error(
                    path,
                    format!("format version {version}, expected {FORMAT_VERSION}"),
                ));
            }
        };
        Ok(value)
    }

    /// Returns the value, and waits for the file's lock only if it has read a part of a write.
    pub fn read_value(directory: &Path, name: &str) -> Result<Option<T>, StateFileError> {
        let path = directory.join(name);
        match fs::read(&path) {
            Ok(bytes) => Self::decode_value(&path, &bytes)
                .or_else(|_| Ok(Self::lock(directory, name)?.value)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(report_error(&path, error)),
        }
    }

    /// Overwrites the value in place. Its encoding must not shrink, which holds for counters that
    /// only grow and for byte arrays.
    pub fn write_value(&mut self, value: &T) -> Result<(), StateFileError> {
        let bytes = codec::encode(&(FORMAT_VERSION, compute_checksum(value), value));
        let result = (self.file.0.rewind()).and_then(|()| self.file.0.write_all(&bytes));
        result.map_err(|error| report_error(&self.path, error))
    }

    pub fn sync_value(&self) -> Result<(), StateFileError> {
        let sync_file = || {
            self.file.0.sync_data()?;
            match self.value {
                Some(_) => Ok(()),
                // The file is new.
                None => crate::sync_parent_directory(&self.path),
            }
        };
        sync_file().map_err(|error| report_error(&self.path, error))
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_fuzz::fuzz_decoder;

    use super::*;

    #[test]
    fn an_inherited_descriptor_does_not_keep_the_lock() {
        let directory = tempfile::tempdir().unwrap();
        let locked = StateFile::<u64>::lock(directory.path(), "value").unwrap();
        let _inherited_file = locked.file.0.try_clone().unwrap();
        let other_file = File::open(&locked.path).unwrap();
        assert!(other_file.try_lock().is_err());
        drop(locked);
        other_file.try_lock().unwrap();
    }

    #[test]
    fn a_damaged_file_is_an_error() {
        let (directory, value) = (tempfile::tempdir().unwrap(), (3u64, 1_500u64));
        let lock_file = || StateFile::lock(directory.path(), "value");
        lock_file().unwrap().write_value(&value).unwrap();
        let path = directory.path().join("value");
        let original = fs::read(&path).unwrap();
        fuzz_decoder(&original, |bytes| {
            fs::write(&path, bytes).unwrap();
            let stored = lock_file().ok().and_then(|file| file.value);
            assert_eq!(stored, (bytes == original).then_some(value), "{bytes:?}");
        });
    }
}
