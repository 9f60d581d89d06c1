//! The numbering of segments, and the generations of merged views.

use std::sync::Arc;

use super::Executor;
use crate::{
    Certificate, Generation, GenerationAction, GenerationChange, MAX_GENERATION_SEGMENTS,
    Rejection, StateReader, TableId, Unit, ViewAttestation, ViewId,
    state::{content::ManifestLeaf, entry::Generations},
};

impl Executor {
    fn list_merged_views(&self, table: TableId) -> Vec<ViewId> {
        let views = self.state.list_views(table).into_iter();
        Vec::from_iter(views.filter(|x| x.definition.is_merged).map(|x| x.id))
    }

    /// Numbers the full segments in the order of their days, after a segment has got `attestations`.
    ///
    /// A parallel load seals its segments in any order. They wait until a merged view has been
    /// backfilled for all of them, so that each generation gets a range of days.
    pub(super) fn number_segments(
        &mut self,
        table: TableId,
        attestations: &[ViewAttestation],
    ) -> Result<(), Rejection> {
        let (content, max_count) = (
            self.state.get_content(table)?,
            MAX_GENERATION_SEGMENTS as usize,
        );
        let segments = || (content.unnumbered_segments.iter()).map(|id| &content.units[id]);
        let is_backfilled = |view: ViewId| {
            let mut loaded =
                (segments().rev()).take_while(|x| x.id.lane.get_stream_set().is_none());
            content.unnumbered_segments.len() >= max_count
                || loaded.all(|unit| unit.find_attestation(view).is_some())
        };
        let merged_views = self.list_merged_views(table);
        if !(attestations.iter()).any(|x| merged_views.contains(&x.view) && is_backfilled(x.view)) {
            return Ok(());
        }
        let first_number = content.numbered_segments.len() as u32;
        let mut segments = Vec::from_iter(segments().cloned());
        segments.sort_by_cached_key(|unit| ManifestLeaf::compute_path(unit));
        for (number, unit) in (first_number..).zip(segments).take(max_count) {
            self.edit_content(table)?.insert_unit(Arc::new(Unit {
                number: Some(number),
                ..Arc::unwrap_or_clone(unit)
            }));
        }
        Ok(())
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
