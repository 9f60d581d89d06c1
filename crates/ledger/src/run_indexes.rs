//! Which nodes index a run of segments, and which of those segments keep indexes of their own.

use std::cmp::Reverse;

use tallyhouse_primitives::{Geometry, Level, NodeId};

use crate::{
    State,
    state::{
        entry::{Collection, Grants, PendingNumberings},
        reader::EntrySource,
    },
};
use tallyhouse_ledger_types::{
    GenerationId, Grant, SegmentId, SegmentInterval, StateReader, TableId, Unit,
    count_separator_rows,
};

/// Selects the units of one table that have indexes of their own.
pub struct IndexPolicy<'a> {
    geometry: Geometry,
    table: TableId,
    runs: &'a [SegmentInterval],
    is_numbering_pending: bool,
    /// Whether more segments await their numbers than are replicated, so that most soon will not be.
    is_large_load: bool,
    /// A coordinator proves these alone, and lacks the other rows of their runs.
    replicated_segments: Vec<SegmentId>,
    /// Whether a grant could withhold the rows that share a separator. Only the separators of a unit
    /// are checked against such a grant.
    has_strict_grant: bool,
}

impl IndexPolicy<'_> {
    /// Returns `false` if the indexes of a run replace those of `unit`, or may soon do so.
    pub fn needs_own_indexes(&self, unit: &Unit) -> bool {
        let is_in_run = |number: u32| {
            let index = self.runs.partition_point(|run| run.end <= number);
            self.runs.get(index).is_some_and(|run| run.start <= number)
        };
        let is_loading =
            self.is_large_load && unit.number.is_none() && unit.id.lane.get_stream_set().is_none();
        unit.id.level != Level::Segment
            || self.has_strict_grant
            || !unit.number.map_or(self.is_numbering_pending, is_in_run)
            || !is_loading
                && (self.replicated_segments)
                    .contains(&unit.id.get_segment(self.geometry, self.table))
    }

    /// Returns whether every coordinator has all of `segments`, so that an index of their run would not
    /// be read.
    pub fn is_replicated<'u>(&self, mut segments: impl Iterator<Item = &'u Unit>) -> bool {
        segments.all(|x| {
            (self.replicated_segments).contains(&x.id.get_segment(self.geometry, self.table))
        })
    }
}

impl State {
    pub fn get_index_policy(&self, table: TableId) -> IndexPolicy<'_> {
        let row_count = count_separator_rows(Geometry::DEFAULT) as u64;
        let is_strict = |(_, grant): (_, &Grant)| matches!(grant, Grant::Aggregate(x) if !x.policy.suppression.shows_group(row_count, 0));
        let prefix = Grants::compute_prefix(&table);
        let mut grants = self.list_entries(&prefix).filter_map(Grants::match_entry);
        IndexPolicy {
            geometry: self.genesis().geometry(),
            table,
            runs: self.list_index_runs(table),
            is_numbering_pending: self.is_numbering_pending(table),
            is_large_load: self.get_content(table).is_ok_and(|content| {
                content.unnumbered_segments.len()
                    > self.get_replication(table).replicated_segments.into()
            }),
            replicated_segments: self.list_replicated_segments(table).unwrap_or_default(),
            has_strict_grant: grants.any(is_strict),
        }
    }

    /// Returns whether some full segments of `table` are about to get their numbers.
    pub fn is_numbering_pending(&self, table: TableId) -> bool {
        self.get::<PendingNumberings>(&(), &table).is_some()
    }

    /// Returns the nodes that may fetch every segment of `run`. Those that hold the most come first.
    pub fn list_run_nodes(&self, table: TableId, run: SegmentInterval) -> Vec<NodeId> {
        let mut held_counts = None::<Vec<(NodeId, usize)>>;
        for number in run.start..run.end {
            let Some(unit) = self.get_numbered_segment(table, number) else {
                return Vec::new();
            };
            let segment = unit.id.get_segment(self.genesis().geometry(), table);
            let replicas = self.list_replica_set(segment).unwrap_or_default();
            let holders = self.get_holders(segment).map_or(&[][..], |x| &x.nodes);
            let counts =
                held_counts.get_or_insert_with(|| replicas.iter().map(|x| (*x, 0)).collect());
            counts.retain_mut(|(node, count)| {
                *count += usize::from(holders.contains(node));
                holders.contains(node) || replicas.contains(node)
            });
        }
        let mut counts = held_counts.unwrap_or_default();
        counts.sort_by_key(|(_, count)| Reverse(*count));
        counts.into_iter().map(|(node, _)| node).collect()
    }

    /// Returns whether the replicas of a run derive the generation `id`, and not the merge nodes.
    pub fn is_run_generation(&self, table: TableId, id: GenerationId) -> bool {
        let has_partitions = self.get_rules().has_default_automatic_views;
        self.list_index_runs(table)
            .binary_search(&id.segments)
            .is_ok()
            && (self.list_views(table).iter())
                .filter(|x| !(has_partitions && x.definition.is_merged))
                .any(|x| x.id == id.view && x.definition.is_derived_by_run())
    }

    /// Returns the nodes that may read the rows of the generation `id`, and sign it.
    pub fn list_generation_nodes(&self, table: TableId, id: GenerationId) -> Vec<NodeId> {
        match self.is_run_generation(table, id) {
            true => self.list_run_nodes(table, id.segments),
            false => self.list_merge_nodes(table),
        }
    }
}
