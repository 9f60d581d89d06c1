//! Generations: one view of many segments, merged into one sorted sequence and cut into shards.
//!
//! A table with views numbers its full segments. A generation holds exactly the rows of an
//! interval of those numbers, so generations with disjoint intervals share no row.

use std::fmt;

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{Digest, Geometry, Level, Signable};
use tallyhouse_schema::{ColumnDays, DayRange};

use crate::{LaneId, TableId, UnitId, ViewId};

/// The segments of a generation are an aligned power of two within these limits.
pub const MIN_GENERATION_SEGMENTS: u32 = 8;
pub const MAX_GENERATION_SEGMENTS: u32 = 4_096;
/// See [`SegmentInterval::list_subranges`]. Each subrange adds about 100 bytes to an answer.
const MAX_SUBRANGE_COUNT: u32 = 16;
const MIN_SUBRANGE_SEGMENTS: u32 = 32;
/// A run has indexes of its own if its number of segments is within these limits.
pub const MIN_RUN_SEGMENTS: u32 = 4;
pub const MAX_RUN_SEGMENTS: u32 = 64;

/// Returns how many rows of a view share each separator, at least.
pub fn count_separator_rows(geometry: Geometry) -> usize {
    geometry.row_capacity(Level::Page) / 16
}

/// The segments whose [`Unit::number`](crate::Unit::number) is in `start..end`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentInterval {
    pub start: u32,
    pub end: u32,
}

/// A union of intervals, in ascending order and with gaps between them.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct SegmentSet(Vec<SegmentInterval>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GenerationId {
    pub segments: SegmentInterval,
    pub view: ViewId,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    pub id: GenerationId,
    /// A digest of the merge's inputs, by which nodes name its files. Opaque to the ledger.
    pub merge_id: Digest,
    /// The root of the search trees over its shards. Opaque to the ledger.
    pub root: Digest,
    pub page_count: u32,
    /// The union of its segments' bounds, as is `days`.
    pub column_days: ColumnDays,
    pub days: DayRange,
}

/// What the merge nodes of a table sign, or the replicas of a run.
///
/// # Soundness
///
/// A node signs [`GenerationAction::Add`] only after it has checked `f + 2` signatures on each shard,
/// by nodes that derived it from authentic and complete inputs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenerationChange {
    pub table: TableId,
    /// The last height at which a block can apply it.
    pub expires_at_height: u64,
    pub action: GenerationAction,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum GenerationAction {
    /// The smaller generations within it stay usable until they are removed.
    Add(Generation),
    /// The generation has been replaced, or has lost a shard.
    Remove(GenerationId),
}

impl Signable for GenerationChange {
    const NAMESPACE: &'static str = "tallyhouse/generation-change/v2";
}

impl SegmentInterval {
    pub fn from_number(number: u32) -> Self {
        Self {
            start: number,
            end: number.saturating_add(1),
        }
    }

    pub fn count_segments(self) -> u32 {
        self.end.saturating_sub(self.start)
    }

    pub fn contains(self, other: Self) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.start < other.end && other.start < self.end
    }

    /// Returns the least interval that contains both.
    pub fn compute_hull(self, other: Self) -> Self {
        Self {
            start: self.start.min(other.start),
            end: self.end.max(other.end),
        }
    }

    /// Returns whether a merged generation may have this interval. Any two such are nested or disjoint.
    pub fn is_aligned(self) -> bool {
        let count = self.count_segments();
        (MIN_GENERATION_SEGMENTS..=MAX_GENERATION_SEGMENTS).contains(&count)
            && count.is_power_of_two()
            && self.start.is_multiple_of(count)
    }

    fn count_subrange_segments(self) -> u32 {
        (self.count_segments() / MAX_SUBRANGE_COUNT).max(MIN_SUBRANGE_SEGMENTS)
    }

    /// Partitions this aligned interval of an outermost generation into the intervals of the generations
    /// that a view without dates keeps beside it. Those serve a window that starts or ends inside it.
    pub fn list_subranges(self) -> impl Iterator<Item = Self> {
        let length = self.count_subrange_segments();
        let starts = (self.start..self.end).step_by(length as usize);
        starts.map(move |start| Self {
            start,
            end: self.end.min(start.saturating_add(length)),
        })
    }

    /// Returns the intervals of the generations of a fully merged view of `segment_count` segments.
    pub fn list_targets(segment_count: u32) -> impl Iterator<Item = Self> {
        let find_next = move |start: u32| {
            let count = 1 << (segment_count - start).checked_ilog2()?;
            let end = start + MAX_GENERATION_SEGMENTS.min(count);
            (count >= MIN_GENERATION_SEGMENTS).then_some(Self { start, end })
        };
        std::iter::successors(find_next(0), move |last| find_next(last.end))
    }
}

impl SegmentSet {
    /// Returns `None` unless `intervals` ascend and are disjoint.
    pub fn from_disjoint(intervals: impl IntoIterator<Item = SegmentInterval>) -> Option<Self> {
        let mut union = Vec::<SegmentInterval>::new();
        for interval in intervals {
            match union.last_mut() {
                Some(last) if last.end > interval.start => return None,
                Some(last) if last.end == interval.start => last.end = interval.end,
                _ => union.push(interval),
            }
        }
        Some(Self(union))
    }

    /// `number` is a [`Unit::number`](crate::Unit::number).
    pub fn contains_unit(&self, number: Option<u32>) -> bool {
        number.is_some_and(|number| self.contains(SegmentInterval::from_number(number)))
    }

    pub fn contains(&self, interval: SegmentInterval) -> bool {
        let index = self.0.partition_point(|own| own.end < interval.end);
        self.0.get(index).is_some_and(|own| own.contains(interval))
    }
}

impl GenerationId {
    /// Returns whether `other` is a smaller generation of the same view, within this one's segments.
    pub fn encloses_generation(self, other: Self) -> bool {
        self != other && self.view == other.view && self.segments.contains(other.segments)
    }

    /// Returns those of a view's `generations` that make this one obsolete. If the view `has_subranges`,
    /// a generation within a [subrange](SegmentInterval::list_subranges) is replaced only within it.
    pub fn list_replacements(
        self,
        generations: &[Generation],
        has_subranges: bool,
    ) -> impl Iterator<Item = &Generation> {
        let enclosing = (generations.iter()).filter(move |x| x.id.encloses_generation(self));
        let max_length = (enclosing.clone())
            .map(|x| x.id.segments.count_subrange_segments())
            .max()
            .filter(|length| has_subranges && self.segments.count_segments() <= *length)
            .unwrap_or(u32::MAX);
        enclosing.filter(move |x| x.id.segments.count_segments() <= max_length)
    }

    /// Returns whether none of `generations` encloses this one.
    pub fn is_outermost<'a>(self, generations: impl IntoIterator<Item = &'a Generation>) -> bool {
        !(generations.into_iter()).any(|x| x.id.encloses_generation(self))
    }

    /// Returns the id under which pieces read the shard at `index`, as they read a segment.
    pub fn get_shard_id(self, geometry: Geometry, index: u32) -> UnitId {
        UnitId {
            lane: LaneId::Generation(self),
            first_row: u64::from(index) << geometry.row_bits(Level::Segment),
            level: Level::Segment,
        }
    }
}

impl UnitId {
    pub fn is_shard(self) -> bool {
        matches!(self.lane, LaneId::Generation(_))
    }

    /// Reverses [`GenerationId::get_shard_id`].
    pub fn match_shard(self, geometry: Geometry) -> Option<(GenerationId, u32)> {
        let LaneId::Generation(generation) = self.lane else {
            return None;
        };
        let index = (self.first_row >> geometry.row_bits(Level::Segment)) as u32;
        (generation.get_shard_id(geometry, index) == self).then_some((generation, index))
    }
}

impl fmt::Display for GenerationId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let SegmentInterval { start, end } = self.segments;
        write!(formatter, "view-{}/{start}..{end}", self.view.0)
    }
}
