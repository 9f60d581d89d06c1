//! Distinguishes a failed read from malformed content, whatever a decoder does with the error.

use std::io::{self, Read, Seek, SeekFrom};

pub(crate) struct ErrorTrackingReader<R> {
    inner: R,
    has_failed: bool,
}

impl<R> ErrorTrackingReader<R> {
    pub fn new(inner: R) -> Self {
        Self {
            inner,
            has_failed: false,
        }
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed
    }
}

impl<R: Read> Read for ErrorTrackingReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.inner
            .read(buffer)
            .inspect_err(|_| self.has_failed = true)
    }
}

impl<R: Seek> Seek for ErrorTrackingReader<R> {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.inner
            .seek(position)
            .inspect_err(|_| self.has_failed = true)
    }
}
