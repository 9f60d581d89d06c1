//! A buffer for an object that can exceed the memory budget: a block has up to 2 MiB per vector.

use std::{
    fs::File,
    io::{self, Seek, Write},
    path::PathBuf,
};

use bytes::Bytes;

use crate::{FileContent, check_free_space};

/// Moves to an unnamed file beyond [`Self::MAX_HEAP_BYTES`]. The default has no directory for that.
#[derive(Default)]
pub struct Spool {
    directory: Option<PathBuf>,
    bytes: Vec<u8>,
    file: Option<File>,
}

impl Spool {
    pub const MAX_HEAP_BYTES: usize = 32 << 20;

    pub(crate) fn new(directory: PathBuf) -> Self {
        Self {
            directory: Some(directory),
            ..Self::default()
        }
    }

    /// Returns a spool with `prefix` followed by the content of this one.
    pub(crate) fn prepend_bytes(self, prefix: &[u8]) -> io::Result<Self> {
        let mut result = Self {
            directory: self.directory,
            ..Self::default()
        };
        result.write_all(prefix)?;
        result.write_all(&self.bytes)?;
        if let Some(mut file) = self.file {
            file.rewind()?;
            io::copy(
                &mut io::BufReader::with_capacity(1 << 20, file),
                &mut result,
            )?;
        }
        Ok(result)
    }

    pub fn into_content(self) -> io::Result<FileContent> {
        match self.file {
            Some(file) => FileContent::map_file(&file),
            None => Ok(Bytes::from(self.bytes).into()),
        }
    }
}

impl Write for Spool {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let byte_count = self.bytes.len() + bytes.len();
        if let Some(directory) = &self.directory
            && (self.file.is_some() || byte_count > Self::MAX_HEAP_BYTES)
        {
            check_free_space(directory, byte_count)?;
            if self.file.is_none() {
                let file = self.file.insert(tempfile::tempfile_in(directory)?);
                file.write_all(&std::mem::take(&mut self.bytes))?;
            }
        }
        match &mut self.file {
            Some(file) => file.write(bytes),
            None => self.bytes.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
