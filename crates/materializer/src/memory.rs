//! The limit on the vectors that one derivation holds.

use std::{
    io,
    sync::atomic::{AtomicUsize, Ordering},
};

use tallyhouse_primitives::{IntVector, match_int_slice};
use tallyhouse_storage::StorageError;

/// Counts vectors as they are built, since their widths depend on the values.
pub(crate) struct MemoryLimit {
    max_bytes: usize,
    used_bytes: AtomicUsize,
}

pub(crate) fn count_vector_bytes(vector: &IntVector) -> usize {
    match_int_slice!(vector.as_slice(), values => size_of_val(values))
}

impl MemoryLimit {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            max_bytes,
            used_bytes: AtomicUsize::new(0),
        }
    }

    /// Counts `copy_count` copies of `vector`. Fails with [`io::ErrorKind::OutOfMemory`] above the limit.
    pub fn add_vector(
        &self,
        vector: IntVector,
        copy_count: usize,
    ) -> Result<IntVector, StorageError> {
        let byte_count = copy_count * count_vector_bytes(&vector);
        if self.used_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count <= self.max_bytes {
            return Ok(vector);
        }
        Err(describe_memory_limit(self.max_bytes))
    }
}

/// Returns an error of the kind [`io::ErrorKind::OutOfMemory`].
pub(crate) fn describe_memory_limit(max_bytes: usize) -> StorageError {
    let message = format!(
        "the view needs more than the {} MiB that the node's memory_budget_mib allows a derivation",
        max_bytes >> 20
    );
    io::Error::new(io::ErrorKind::OutOfMemory, message).into()
}
