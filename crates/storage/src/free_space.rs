//! Keeps rows and views from filling the file system. Without space the chain stops, and then no
//! table can be dropped.

use std::{io, path::Path};

const MAX_RESERVED_BYTES: u64 = 1 << 30;
/// The reserve on a small file system, as a divisor of its size.
const RESERVE_DIVISOR: u64 = 3;

/// Fails if `byte_count` more bytes in `directory` would leave less than the chain's reserve.
pub fn check_free_space(directory: &Path, byte_count: usize) -> io::Result<()> {
    // The write itself reports a missing directory, and some file systems have no statistics.
    let Ok(statistics) = rustix::fs::statvfs(directory) else {
        return Ok(());
    };
    let [total_bytes, free_bytes] = [statistics.f_blocks, statistics.f_bavail]
        .map(|block_count| block_count.saturating_mul(statistics.f_frsize));
    let reserved_bytes = MAX_RESERVED_BYTES.min(total_bytes / RESERVE_DIVISOR);
    if total_bytes == 0 || free_bytes >= reserved_bytes + byte_count as u64 {
        return Ok(());
    }
    let message = format!(
        "No space left on device: {free_bytes} bytes are free, and {reserved_bytes} are reserved for the chain"
    );
    Err(io::Error::new(io::ErrorKind::StorageFull, message))
}
