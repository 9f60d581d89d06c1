//! What depends on all files of one command.

use std::{collections::HashMap, path::PathBuf};

use tallyhouse_primitives::Digest;

use crate::{CheckedFile, InputError, name_symbols::InputNames};

/// The files that are loaded into one table together.
#[derive(Default)]
pub struct FileSet {
    names: InputNames,
    /// The canonical paths of the dataset files with each digest.
    equal_files: HashMap<Digest, Vec<PathBuf>>,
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
        if (is_from_directory || !file.source.partition_keys.is_empty())
            && let Some(path) = &file.source.path
        {
            // The copy of a stream has no name.
            let path = path.canonicalize().unwrap_or_else(|_| path.clone());
            for digest in &file.prefix_digests {
                let paths = self.equal_files.entry(*digest).or_default();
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
