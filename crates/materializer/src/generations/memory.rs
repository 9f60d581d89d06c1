//! The share of the node's memory pool that the directories of generations use.

use std::{collections::HashMap, sync::Arc};

use moka::sync::Cache;
use parking_lot::RwLock;
use tallyhouse_primitives::Digest;
use tallyhouse_runtime::{Consumer, MemoryError, MemoryPool, Reservation};

use super::Directory;
use crate::{
    PreparedView,
    store::{DIRECTORY_CACHE_PERCENT, RUN_CACHE_PERCENT},
};

/// The directories that a node has checked, by merge id.
pub(super) struct Directories {
    memory: MemoryPool,
    /// Those of merged generations stay in memory.
    entries: RwLock<HashMap<Digest, DirectoryEntry>>,
    /// Those of runs are small and numerous, and are read from their files on demand.
    pub run_views: RwLock<HashMap<Digest, Arc<PreparedView>>>,
    pub run_cache: Cache<Digest, Arc<Directory>>,
}

struct DirectoryEntry {
    directory: Arc<Directory>,
    byte_count: u64,
    _reservation: Reservation,
}

impl Directories {
    pub fn new(memory: MemoryPool) -> Self {
        let count_bytes = |_: &Digest, directory: &Arc<Directory>| directory.count_bytes();
        Self {
            run_views: RwLock::default(),
            run_cache: memory.build_partial_cache(
                Consumer::ViewCache,
                RUN_CACHE_PERCENT,
                count_bytes,
            ),
            memory,
            entries: RwLock::default(),
        }
    }

    /// Returns whether the node should start no task that adds a directory. Queries read the
    /// segments of a generation whose directory it lacks.
    pub fn is_full(&self) -> bool {
        let byte_count: u64 = self.entries.read().values().map(|x| x.byte_count).sum();
        byte_count >= self.memory.get_limit(Consumer::ViewCache) / 100 * DIRECTORY_CACHE_PERCENT
    }

    pub fn get_directory(&self, merge_id: Digest) -> Option<Arc<Directory>> {
        Some(self.entries.read().get(&merge_id)?.directory.clone())
    }

    pub fn insert_directory(&self, directory: Directory) -> Result<(), MemoryError> {
        let (merge_id, byte_count) = (
            directory.generation.merge_id,
            directory.count_bytes() as u64,
        );
        let entry = DirectoryEntry {
            directory: directory.into(),
            byte_count,
            _reservation: self.memory.try_reserve(Consumer::ViewCache, byte_count)?,
        };
        self.entries.write().insert(merge_id, entry);
        Ok(())
    }

    pub fn retain_directories(&self, is_needed: impl Fn(&Directory) -> bool) {
        self.entries
            .write()
            .retain(|_, entry| is_needed(&entry.directory));
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_ledger_types::{Generation, GenerationId, SegmentInterval, ViewId};
    use tallyhouse_primitives::Geometry;
    use tallyhouse_schema::{Column, DataType, DayRange, Role, TableSchema};
    use tallyhouse_views::{Separator, SortOrder, ViewLayout, ViewRows};

    use super::*;
    use crate::{
        PreparedView,
        generations::{MergePlan, ShardSummary},
    };

    fn build_directory(index: u8) -> Directory {
        let columns = vec![Column::new("size", DataType::Integer, Role::Dimension)];
        let layout = ViewLayout {
            order: SortOrder::Keys(Vec::new()),
            rows: ViewRows::Permuted(vec![0]),
        };
        let view = PreparedView::new(ViewId(0), layout, &TableSchema::new(columns).unwrap());
        let generation = Generation {
            id: GenerationId {
                segments: SegmentInterval { start: 0, end: 8 },
                view: view.id,
            },
            merge_id: Digest([index; 32]),
            root: Digest::default(),
            page_count: 0,
            column_days: Default::default(),
            days: DayRange::EMPTY,
        };
        let shard = ShardSummary::new(Digest::default(), Separator::default(), &[], &[]);
        let plan = MergePlan::new(Geometry::DEFAULT, &view, &[]);
        Directory::new(Geometry::DEFAULT, &view, generation, &plan, vec![shard; 8])
    }

    #[test]
    fn directories_fill_their_share_of_the_pool_and_release_it() {
        let memory = MemoryPool::new(10_000_000);
        let directories = Directories::new(memory.clone());
        for index in (0..=u8::MAX).take_while(|_| !directories.is_full()) {
            directories
                .insert_directory(build_directory(index))
                .unwrap();
        }
        assert!((100_000..110_000).contains(&memory.get_used_bytes(Consumer::ViewCache)));
        directories.retain_directories(|_| false);
        assert!(!directories.is_full() && memory.get_used_bytes(Consumer::ViewCache) == 0);
    }
}
