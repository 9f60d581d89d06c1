//! The durability of directory entries.

use std::{fs::File, io, path::Path};

/// Makes the entry of `path` survive a power loss. Syncing a new file or directory does not.
pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    let path = path.canonicalize()?;
    File::open(path.parent().unwrap_or(&path))?.sync_all()
}
