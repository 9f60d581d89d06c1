//! What depends on all files of one command.

use std::{
    collections::HashMap,
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use tallyhouse_primitives::Digest;

use crate::{CheckedFile, InputError, name_symbols::InputNames};

/// The files that are loaded into one table together.
#[derive(Default)]
pub struct FileSet {
    names: InputNames,
    equal_files: EqualFiles,
}

/// The canonical paths of a command's dataset files with each digest. Its clones include later files.
#[derive(Clone, Default)]
pub(crate) struct EqualFiles(Arc<Mutex<HashMap<Digest, Vec<PathBuf>>>>);

impl EqualFiles {
    fn lock_paths(&self) -> MutexGuard<'_, HashMap<Digest, Vec<PathBuf>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn count_files(&self, digest: &Digest) -> usize {
        self.lock_paths().get(digest).map_or(0, Vec::len)
    }
}

impl FileSet {
    /// Fails if `file` and an earlier one have names with different symbols for one column.
    ///
    /// The files of a directory or a partition are parts of one dataset, so each gets its own load
    /// id even if it has the rows of an earlier one.
    pub fn add_file(
        &mut self,
        file: &mut CheckedFile,
        is_from_directory: bool,
    ) -> Result<(), InputError> {
        self.names.merge_names(&file.names, &file.schema)?;
        file.equal_files = self.equal_files.clone();
        if (is_from_directory || !file.source.partition_keys.is_empty())
            && let Some(path) = &file.source.path
        {
            // The copy of a stream has no name.
            let path = path.canonicalize().unwrap_or_else(|_| path.clone());
            let mut equal_files = self.equal_files.lock_paths();
            for digest in &file.prefix_digests {
                let paths = equal_files.entry(*digest).or_default();
                let index = paths
                    .iter()
                    .position(|other| *other == path)
                    .unwrap_or(paths.len());
                file.copy_indexes.insert(*digest, index);
                if index == paths.len() {
                    paths.push(path.clone());
                }
            }
        }
        Ok(())
    }
}
