//! Keeps rows and views from filling the file system. Without space the chain stops, and then no
//! table can be dropped.

use std::{io, path::Path};

const MAX_RESERVED_BYTES: u64 = 1 << 30;
const MAX_RESERVED_INODES: u64 = 16_384;
/// The reserve on a small file system, as a divisor of its size.
const RESERVE_DIVISOR: u64 = 3;

/// Fails if `byte_count` more bytes in `directory` would leave less than the chain's reserve, or if
/// only its inodes are left.
pub fn check_free_space(directory: &Path, byte_count: usize) -> io::Result<()> {
    // The write itself reports a missing directory, and some file systems have no statistics.
    let Ok(statistics) = rustix::fs::statvfs(directory) else {
        return Ok(());
    };
    let [total_bytes, free_bytes] = [statistics.f_blocks, statistics.f_bavail]
        .map(|block_count| block_count.saturating_mul(statistics.f_frsize));
    // Some file systems without a limit on inodes report that none is free.
    let inode_count = statistics.f_files * u64::from(statistics.f_favail > 0);
    for (unit, total, free, needed, max_reserved) in [
        (
            "bytes",
            total_bytes,
            free_bytes,
            byte_count as u64,
            MAX_RESERVED_BYTES,
        ),
        (
            "inodes",
            inode_count,
            statistics.f_favail,
            1,
            MAX_RESERVED_INODES,
        ),
    ] {
        let reserved = max_reserved.min(total / RESERVE_DIVISOR);
        if total > 0 && free < reserved + needed {
            let message = format!(
                "No space left on device: {free} {unit} are free, and {reserved} are reserved for the chain"
            );
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
    }
    Ok(())
}
