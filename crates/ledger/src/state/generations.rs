//! The sorted lists of generations. The state has one entry for each, so that an answer proves only
//! those that it reads.

use std::{collections::BTreeMap, sync::Arc};

use tallyhouse_primitives::Digest;

use super::entry::{Collection, Entry, Generations, Views};
use crate::State;
use tallyhouse_ledger_types::{Generation, GenerationId, TableId, ViewId};

/// Has no empty list.
pub(super) type GenerationLists = imbl::OrdMap<(TableId, ViewId), Arc<[Generation]>>;

fn find_generation(sorted: &[Generation], id: GenerationId) -> Option<&Generation> {
    Some(&sorted[sorted.binary_search_by_key(&id, |x| x.id).ok()?])
}

impl State {
    /// As [`StateReader::read_generations`](tallyhouse_ledger_types::StateReader::read_generations), without a copy.
    pub fn list_generations(&self, table: TableId, view: ViewId) -> &[Generation] {
        self.generations.get(&(table, view)).map_or(&[], |x| x)
    }

    /// Returns a digest that changes with the definitions of the views of `table`, without reading them.
    pub fn hash_views(&self, table: TableId) -> Digest {
        let subtree = self.entries.find_subtree(&Views::compute_prefix(&table));
        subtree.map_or_else(Digest::default, |node| *node.summarize())
    }

    /// Returns the generations of each view of `table` that has any.
    pub(crate) fn list_table_generations(
        &self,
        table: TableId,
    ) -> Vec<(ViewId, Arc<[Generation]>)> {
        let lists = (self.generations).range((table, ViewId(0))..=(table, ViewId(u32::MAX)));
        Vec::from_iter(lists.map(|((_, view), list)| (*view, list.clone())))
    }

    /// Replaces the generations of `view`. `generations` are sorted by id.
    pub(crate) fn set_generations(
        &mut self,
        table: TableId,
        view: ViewId,
        generations: &[Generation],
    ) {
        let group = (table, view);
        let replaced = match generations.is_empty() {
            true => self.generations.remove(&group),
            false => self.generations.insert(group, generations.into()),
        };
        let replaced = replaced.unwrap_or_default();
        for old in replaced.iter() {
            if find_generation(generations, old.id).is_none() {
                self.remove::<Generations>(&group, &old.id.segments);
            }
        }
        for new in generations {
            if find_generation(&replaced, new.id) != Some(new) {
                self.put::<Generations>(group, new.id.segments, new.clone().into());
            }
        }
    }

    pub(crate) fn remove_table_generations(&mut self, table: TableId) {
        for (view, _) in self.list_table_generations(table) {
            self.remove_view_generations(table, view);
        }
    }

    pub(crate) fn remove_view_generations(&mut self, table: TableId, view: ViewId) {
        self.generations.remove(&(table, view));
        self.remove_group::<Generations>(&(table, view));
    }

    /// Derives the lists from the entries of a snapshot.
    pub(super) fn load_generations(&mut self) {
        let mut lists = BTreeMap::<_, Vec<Generation>>::new();
        for leaf in self.entries.list_items(&[]) {
            if let Entry::Generations(group, _, generation) = &leaf.entry {
                (lists.entry(*group).or_default()).push(Generation::clone(generation));
            }
        }
        lists.values_mut().for_each(|x| x.sort_by_key(|x| x.id));
        self.generations = lists.into_iter().collect();
    }
}
