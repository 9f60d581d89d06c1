//! The merges that a state calls for. Every node computes the same ones.
//!
//! The generations of a view follow the binary digits of the table's segment count. A row is so
//! merged again about once for every fourfold growth, and a query reads few generations.

use std::sync::Arc;

use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{
    Generation, GenerationId, MIN_GENERATION_SEGMENTS, SegmentInterval, TableId, Unit,
};
use tallyhouse_primitives::{Digest, Geometry, Level};

use super::directory::MAX_SHARD_COUNT;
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
    /// The rows of a segment of a run. All sources of its merge are such.
    Rows(Arc<Unit>),
    /// The partial cells of a cuboid over these segments. All sources of its merge are such.
    Cells(SegmentInterval),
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

fn count_max_sources(geometry: Geometry, view: &PreparedView) -> usize {
    (count_shard_pages(geometry, view) / MIN_PAGES_PER_SOURCE).max(MIN_GENERATION_SEGMENTS as usize)
}

impl ScheduledMerge {
    /// Returns a digest of all that the merge's files depend on. Its namespace
    /// must change with the rules of `cuts.rs`, `shard.rs` and `run.rs`.
    pub fn compute_merge_id(&self, table: TableId) -> Digest {
        let roots = Vec::from_iter(self.sources.iter().map(|source| match source {
            Source::Segment(unit) => unit.find_attestation(self.id.view).map(|x| x.root),
            Source::Generation(generation) => Some(generation.root),
            Source::Rows(unit) => Some(unit.content),
            // No number is assigned twice.
            Source::Cells(segments) => {
                Some(Digest::hash_value("tallyhouse/cell-source/v6", segments))
            }
        }));
        let content = (table, self.id, roots);
        Digest::hash_value("tallyhouse/merge-id/v2", &content)
    }

    pub fn count_shards(&self, geometry: Geometry, view: &PreparedView) -> usize {
        let mut page_count = 0;
        for source in &self.sources {
            page_count += match source {
                Source::Segment(unit) => unit.find_attestation(view.id).map_or(0, |x| x.page_count),
                Source::Generation(generation) => generation.page_count,
                // Only its plan tells.
                Source::Cells(_) => return 1,
                Source::Rows(_) => return self.sources.len(),
            } as usize;
        }
        page_count.div_ceil(count_shard_pages(geometry, view))
    }

    pub fn reads_segments(&self) -> bool {
        self.sources
            .iter()
            .any(|x| !matches!(x, Source::Generation(_)))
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
        let geometry = state.genesis().geometry();
        let max_source_count = count_max_sources(geometry, view);
        let (mut sources, mut page_counts, mut number) = (Vec::new(), Vec::new(), segments.start);
        while number < segments.end {
            if let Some(largest) = generations.iter().rfind(|x| x.id.segments.start == number) {
                sources.push(Source::Generation(largest.clone()));
                number = largest.id.segments.end;
                continue;
            }
            // Segments do not wait for a large merge.
            let unit = state.get_numbered_segment(table, number);
            let Some(unit) =
                unit.filter(|_| segments.count_segments() as usize <= max_source_count)
            else {
                break;
            };
            page_counts.push(unit.find_attestation(view.id).map(|x| x.page_count));
            sources.push(Source::Segment(unit.clone()));
            number += 1;
        }
        let id = GenerationId {
            segments,
            view: view.id,
        };
        let merge = ScheduledMerge { id, sources };
        // A view that would be larger than its segment has no pages, and is in no generation.
        if number < segments.end
            || merge.sources.len() > max_source_count
            || merge.count_shards(geometry, view) > MAX_SHARD_COUNT
            || page_counts.contains(&Some(0))
            || state.bound_segments(table, segments).is_none()
        {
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
            self.merges.push(merge);
        }
    }
}
