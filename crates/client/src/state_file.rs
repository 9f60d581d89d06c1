//! Small versioned values in files that concurrent processes share.

use std::{
    fmt::Display,
    fs::{self, File},
    io::{Read, Seek, Write},
    path::{Path, PathBuf},
};

use serde::{Serialize, de::DeserializeOwned};
use tallyhouse_primitives::codec;

use crate::ClientError;

const FORMAT_VERSION: u8 = 1;
/// A write within one sector is atomic.
const MAX_FILE_BYTES: u64 = 512;

/// A file that is locked until this value is dropped.
pub(crate) struct StateFile<T> {
    /// The value when the lock was taken, or `None` for a new file.
    pub value: Option<T>,
    file: File,
    path: PathBuf,
}

fn report_error(path: &Path, error: impl Display) -> ClientError {
    ClientError::invalid(format!(
        "cannot use the client state file {}: {error}",
        path.display()
    ))
}

impl<T: Serialize + DeserializeOwned> StateFile<T> {
    /// Creates the file and its directory if needed, and waits for its lock.
    pub fn lock(directory: &Path, name: &str) -> Result<Self, ClientError> {
        let path = directory.join(name);
        let mut bytes = Vec::new();
        let mut open_and_read = || {
            fs::create_dir_all(directory)?;
            let file = File::options()
                .read(true)
                .write(true)
                .create(true)
                .truncate(false)
                .open(&path)?;
            file.lock()?;
            (&file)
                .take(MAX_FILE_BYTES)
                .read_to_end(&mut bytes)
                .map(|_| file)
        };
        let file = open_and_read().map_err(|error| report_error(&path, error))?;
        let value = match bytes.split_first() {
            None => None,
            Some((&FORMAT_VERSION, body)) => {
                Some(codec::decode(body).map_err(|error| report_error(&path, error))?)
            }
            Some((version, _)) => {
                return Err(report_error(
                    &path,
                    format!("format version {version}, expected {FORMAT_VERSION}"),
                ));
            }
        };
        Ok(Self { value, file, path })
    }

    /// Overwrites the value in place. Its encoding must not shrink, which holds for counters.
    pub fn write_value(&mut self, value: &T) -> Result<(), ClientError> {
        let bytes = codec::encode(&(FORMAT_VERSION, value));
        let result = self
            .file
            .rewind()
            .and_then(|()| self.file.write_all(&bytes));
        result.map_err(|error| report_error(&self.path, error))
    }

    pub fn sync_value(&self) -> Result<(), ClientError> {
        self.file
            .sync_data()
            .map_err(|error| report_error(&self.path, error))
    }
}
