//! What depends on all files of one command.

use std::{
    collections::HashMap,
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use tallyhouse_client::DimensionValues;
use tallyhouse_primitives::Digest;

use crate::{CheckedFile, InputError, earlier_partitions::GroupPlan, name_symbols::InputNames};

/// The files that are loaded into one table together.
#[derive(Default)]
pub struct FileSet {
    names: InputNames,
    equal_files: EqualFiles,
}

/// The equal files of a command's dataset. Its clones include later files.
#[derive(Clone, Default)]
pub(crate) struct EqualFiles(Arc<Mutex<Dataset>>);

#[derive(Default)]
struct Dataset {
    /// For each digest, the canonical paths of the files that have it, in the command's order.
    copies: HashMap<Digest, Vec<PathBuf>>,
    /// The files with the same values in the table's initial columns. Only those can fit the same load.
    groups: HashMap<Digest, Vec<Arc<CheckedFile>>>,
    /// The index in its group of the file with each path and `rows_digest`.
    member_indexes: HashMap<(PathBuf, Digest), usize>,
    /// The loads of each group, by the version of the schema in which they were assigned.
    plans: HashMap<(Digest, usize), Arc<GroupPlan>>,
}

impl EqualFiles {
    fn lock_dataset(&self) -> MutexGuard<'_, Dataset> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn count_files(&self, digest: &Digest) -> usize {
        self.lock_dataset().copies.get(digest).map_or(0, Vec::len)
    }

    pub fn list_members(&self, group: Digest) -> Vec<Arc<CheckedFile>> {
        (self.lock_dataset().groups.get(&group).cloned()).unwrap_or_default()
    }

    pub fn get_plan(&self, group: Digest, version: usize) -> Option<Arc<GroupPlan>> {
        self.lock_dataset().plans.get(&(group, version)).cloned()
    }

    pub fn store_plan(&self, group: Digest, version: usize, plan: Arc<GroupPlan>) {
        self.lock_dataset().plans.insert((group, version), plan);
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
        if (is_from_directory || !file.source.partition_keys.is_empty())
            && let Some(path) = &file.source.path
        {
            // The copy of a stream has no name.
            let path = path.canonicalize().unwrap_or_else(|_| path.clone());
            let dataset = &mut *self.equal_files.lock_dataset();
            for digest in &file.prefix_digests {
                let copies = dataset.copies.entry(*digest).or_default();
                let index = (copies.iter().position(|x| *x == path)).unwrap_or(copies.len());
                file.copy_indexes.insert(*digest, index);
                if index == copies.len() {
                    copies.push(path.clone());
                }
            }
            let group = file.value_digests[0];
            let members = dataset.groups.entry(group).or_default();
            let add_member = || {
                // It gets no `equal_files`, which would be a reference cycle.
                let mut member = file.clone();
                member.dimension_values = DimensionValues::default();
                members.push(Arc::new(member));
                members.len() - 1
            };
            let entry = dataset.member_indexes.entry((path, file.rows_digest));
            file.group_position = Some((group, *entry.or_insert_with(add_member)));
        }
        file.equal_files = self.equal_files.clone();
        Ok(())
    }
}
