//! The numbering of segments, and the generations of merged views.

use std::{collections::BTreeSet, sync::Arc};

use super::Executor;
use crate::{
    Certificate, Generation, GenerationAction, GenerationChange, MAX_GENERATION_SEGMENTS,
    Rejection, Retention, StateReader, TableId, Unit, ViewAttestation, ViewId,
    state::{
        content::ManifestLeaf,
        entry::{Collection, Generations, PendingNumberings},
        manifest::VIEW_COLUMN_COUNT,
        reader::EntrySource,
    },
};

/// A numbered unit is hashed again, with a leaf and about one branch in each column of the manifest.
/// A block numbers no further unit after this many hashes.
const MAX_NUMBERING_HASHES: usize = 1 << 17;

impl Executor {
    fn list_merged_views(&self, table: TableId) -> Vec<ViewId> {
        let views = self.state.list_views(table).into_iter();
        Vec::from_iter(views.filter(|x| x.definition.is_merged).map(|x| x.id))
    }

    /// Schedules the numbering of a table's full segments, after one of them has got `attestations`.
    ///
    /// A parallel load seals its segments in any order. They wait until a merged view has been
    /// backfilled for all of them, so that each generation gets a range of days.
    pub(super) fn schedule_numbering(
        &mut self,
        table: TableId,
        attestations: &[ViewAttestation],
    ) -> Result<(), Rejection> {
        let content = self.state.get_content(table)?;
        let segments = &content.unnumbered_segments;
        let is_backfilled = |view: ViewId| {
            let mut loaded =
                (segments.iter().rev()).take_while(|x| x.lane.get_stream_set().is_none());
            segments.len() >= MAX_GENERATION_SEGMENTS as usize
                || loaded.all(|id| content.units[id].find_attestation(view).is_some())
        };
        let merged_views = self.list_merged_views(table);
        if (attestations.iter()).any(|x| merged_views.contains(&x.view) && is_backfilled(x.view)) {
            self.state.put::<PendingNumberings>((), table, ());
        }
        Ok(())
    }

    /// Numbers the segments of the scheduled tables in the order of their days, within the limit of
    /// one block. It runs after the block's records.
    pub(super) fn continue_numberings(&mut self) {
        let (prefix, mut hash_count) = (PendingNumberings::compute_prefix(&()), 0);
        while hash_count < MAX_NUMBERING_HASHES {
            let next = (self.state.list_entries(&prefix)).find_map(PendingNumberings::match_entry);
            let Some((&table, ())) = next else { return };
            if let Some(content) = self.state.tables.get_mut(&table) {
                let ids = content.unnumbered_segments.iter();
                let mut segments = Vec::from_iter(ids.map(|id| content.units[id].clone()));
                segments.sort_by_cached_key(|unit| ManifestLeaf::compute_path(unit));
                for unit in segments {
                    if hash_count >= MAX_NUMBERING_HASHES {
                        return;
                    }
                    hash_count += 2 * (usize::from(content.vector_count) + VIEW_COLUMN_COUNT);
                    content.insert_unit(Arc::new(Unit {
                        number: Some(content.next_segment_number),
                        ..Arc::unwrap_or_clone(unit)
                    }));
                    self.changed_tables.insert(table);
                }
            }
            self.state.remove::<PendingNumberings>(&(), &table);
        }
    }

    pub(super) fn apply_generation_change(
        &mut self,
        certificate: &Certificate<GenerationChange>,
    ) -> Result<(), Rejection> {
        let (change, table) = (&certificate.message, certificate.message.table);
        self.check_expiry_height(change.expires_at_height)?;
        let merge_nodes = self.state.list_merge_nodes(table);
        if let Some((node, _)) =
            (certificate.signatures.iter()).find(|x| !merge_nodes.contains(&x.0))
        {
            return Err(Rejection::InvalidInput(format!(
                "node {node} is not a merge node of table {table}"
            )));
        }
        let (GenerationAction::Add(Generation { id, .. }) | GenerationAction::Remove(id)) =
            change.action;
        let mut generations = self.state.list_generations(table, id.view).to_vec();
        match (
            &change.action,
            generations.binary_search_by_key(&id, |x| x.id),
        ) {
            (GenerationAction::Add(generation), Err(index))
                if !(generations.iter()).any(|x| x.id.segments.contains(id.segments)) =>
            {
                self.check_generation(table, generation)?;
                generations.insert(index, generation.clone());
            }
            (GenerationAction::Remove(_), Ok(index)) => _ = generations.remove(index),
            _ => return Err(Rejection::NoEffect),
        }
        match generations.is_empty() {
            true => self.state.remove::<Generations>(&table, &id.view),
            false => self.state.put::<Generations>(table, id.view, generations),
        }
        Ok(())
    }

    /// Removes the generations that have rows of `removed_units`, or whose cohorts expire differently.
    pub(super) fn remove_expired_generations(
        &mut self,
        table: TableId,
        retention: &Retention,
        removed_units: &[Arc<Unit>],
    ) {
        let numbers = BTreeSet::from_iter(removed_units.iter().filter_map(|unit| unit.number));
        for (view, mut generations) in self.state.list::<Generations>(&table) {
            generations.retain(|x| {
                numbers
                    .range(x.id.segments.start..x.id.segments.end)
                    .next()
                    .is_none()
                    && retention.has_common_first_day(x.days, &x.column_days)
            });
            match generations.is_empty() {
                true => self.state.remove::<Generations>(&table, &view),
                false => self.state.put::<Generations>(table, view, generations),
            }
        }
    }

    fn check_generation(&self, table: TableId, generation: &Generation) -> Result<(), Rejection> {
        let id = generation.id;
        let bounds = (generation.days, generation.column_days.clone());
        let expected = if !self.list_merged_views(table).contains(&id.view) {
            "a merged view"
        } else if !id.segments.is_aligned() {
            "an aligned interval"
        } else if self.state.bound_segments(table, id.segments) != Some(bounds) {
            "the day bounds of numbered segments"
        } else {
            return Ok(());
        };
        Err(Rejection::InvalidInput(format!(
            "generation {id} of table {table} is invalid, expected {expected}"
        )))
    }
}
