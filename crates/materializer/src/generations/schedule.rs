//! The merges that a state calls for. Every node computes the same ones.
//!
//! The generations of a view follow the binary digits of the table's segment count. A row is so
//! merged again about once for every fourfold growth, and a query reads few generations.

use std::sync::Arc;

use tallyhouse_ledger::{
    Generation, GenerationId, MIN_GENERATION_SEGMENTS, SegmentInterval, State, StateReader,
    TableId, Unit,
};
use tallyhouse_primitives::{Digest, Geometry, Level};

use crate::PreparedView;

/// A view with a greater `row_weight` has shorter shards, so that they fit the same memory.
const MAX_FULL_SHARD_WEIGHT: usize = 48;
/// A shard reads about two pages of each source beyond its own rows. It has this many pages for each
/// source, which limits that overhead to a quarter.
const MIN_PAGES_PER_SOURCE: usize = 8;

#[derive(Clone)]
pub(super) enum Source {
    Segment(Arc<Unit>),
    Generation(Generation),
}

pub(super) struct ScheduledMerge {
    pub id: GenerationId,
    /// They partition the segments of `id`, in ascending order.
    pub sources: Vec<Source>,
}

/// The merges of one view that can run now.
#[derive(Default)]
pub(super) struct Schedule {
    pub merges: Vec<ScheduledMerge>,
    /// The merges that wait for the attestation of a segment.
    pub waiting_count: usize,
}

/// Returns the number of input pages of a shard.
pub(super) fn count_shard_pages(geometry: Geometry, view: &PreparedView) -> usize {
    let segment_pages = geometry.row_capacity(Level::Segment) >> geometry.page_bits;
    (segment_pages * MAX_FULL_SHARD_WEIGHT / view.row_weight)
        .clamp(geometry.fanout(), segment_pages)
}

impl ScheduledMerge {
    /// Returns a digest of all that the merge's files and their placement depend on. Its namespace
    /// must change with the rules of `cuts.rs` and `shard.rs`.
    pub fn compute_merge_id(&self, state: &State, table: TableId) -> Digest {
        let roots = Vec::from_iter(self.sources.iter().map(|source| match source {
            Source::Segment(unit) => unit.find_attestation(self.id.view).map(|x| x.root),
            Source::Generation(generation) => Some(generation.root),
        }));
        let content = (table, self.id, roots, state.list_merge_nodes(table));
        Digest::hash_value("tallyhouse/merge-id/v2", &content)
    }

    pub fn reads_segments(&self) -> bool {
        self.sources.iter().any(|x| matches!(x, Source::Segment(_)))
    }
}

impl Schedule {
    pub fn new(state: &State, table: TableId, view: &PreparedView) -> Self {
        let mut schedule = Self::default();
        for target in SegmentInterval::list_targets(state.count_numbered_segments(table)) {
            let mut steps = Self::default();
            steps.add_merges(state, table, view, target);
            // Generations that are merged meanwhile would be merged again at once.
            if steps.waiting_count > 0 || steps.merges.iter().any(ScheduledMerge::reads_segments) {
                steps.merges.retain(ScheduledMerge::reads_segments);
            }
            schedule.merges.extend(steps.merges);
            schedule.waiting_count += steps.waiting_count;
        }
        schedule
    }

    /// Adds the merge that yields the generation of `segments`, or else those of its halves.
    fn add_merges(
        &mut self,
        state: &State,
        table: TableId,
        view: &PreparedView,
        segments: SegmentInterval,
    ) {
        let generations = state.list_generations(table, view.id);
        if generations.iter().any(|x| x.id.segments.contains(segments)) {
            return;
        }
        // Some of the segments have expired, or expire differently.
        if state.bound_segments(table, segments).is_none() {
            let middle = segments.start.midpoint(segments.end);
            for (start, end) in [(segments.start, middle), (middle, segments.end)] {
                if end - start >= MIN_GENERATION_SEGMENTS {
                    self.add_merges(state, table, view, SegmentInterval { start, end });
                }
            }
            return;
        }
        let (mut sources, mut page_counts, mut number) = (Vec::new(), Vec::new(), segments.start);
        while number < segments.end {
            if let Some(largest) = generations.iter().rfind(|x| x.id.segments.start == number) {
                sources.push(Source::Generation(largest.clone()));
                number = largest.id.segments.end;
                continue;
            }
            let Some(unit) = state.get_numbered_segment(table, number) else {
                return;
            };
            page_counts.push(unit.find_attestation(view.id).map(|x| x.page_count));
            sources.push(Source::Segment(unit.clone()));
            number += 1;
        }
        let shard_pages = count_shard_pages(state.genesis().geometry(), view);
        let max_source_count =
            (shard_pages / MIN_PAGES_PER_SOURCE).max(MIN_GENERATION_SEGMENTS as usize);
        // Segments do not wait for a large merge.
        let source_count = match page_counts.is_empty() {
            true => sources.len(),
            false => segments.count_segments() as usize,
        };
        // A view that would be larger than its segment has no pages, and is in no generation.
        if source_count > max_source_count || page_counts.contains(&Some(0)) {
            let middle = segments.start.midpoint(segments.end);
            let halves = [
                SegmentInterval {
                    end: middle,
                    ..segments
                },
                SegmentInterval {
                    start: middle,
                    ..segments
                },
            ];
            for half in halves.into_iter().filter(|half| half.is_aligned()) {
                self.add_merges(state, table, view, half);
            }
        } else if page_counts.contains(&None) {
            self.waiting_count += 1;
        } else {
            let id = GenerationId {
                segments,
                view: view.id,
            };
            self.merges.push(ScheduledMerge { id, sources });
        }
    }
}
