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
/// A run has indexes of its own if its number of segments is within these limits.
pub const MIN_RUN_SEGMENTS: u32 = 4;
pub const MAX_RUN_SEGMENTS: u32 = 64;

/// A partition has this many segments, or is this many partitions.
pub const PARTITION_FANOUT: u32 = 4;
/// An automatic view without a day key has partitions of this size, however small its table.
const MIN_UNDATED_PARTITION_SEGMENTS: u32 = 16;
/// The cells of a cuboid over one run are at most the rows of this many segments.
const MAX_SOURCE_CELL_SEGMENTS: usize = 4;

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

    /// Returns the intervals of the generations of a fully merged view of `segment_count` segments.
    pub fn list_targets(segment_count: u32) -> impl Iterator<Item = Self> {
        let find_next = move |start: u32| {
            let count = 1 << (segment_count - start).checked_ilog2()?;
            let end = start + MAX_GENERATION_SEGMENTS.min(count);
            (count >= MIN_GENERATION_SEGMENTS).then_some(Self { start, end })
        };
        std::iter::successors(find_next(0), move |last| find_next(last.end))
    }

    /// Returns whether a generation of an automatic view may have this interval. Any two such are nested or
    /// disjoint.
    pub fn is_partition(self) -> bool {
        let count = self.count_segments();
        (PARTITION_FANOUT..=MAX_GENERATION_SEGMENTS).contains(&count)
            && count == PARTITION_FANOUT.pow(count.ilog(PARTITION_FANOUT))
            && self.start.is_multiple_of(count)
    }

    /// Returns the partitions of an automatic view of `segment_count` segments. Each lies within one of any
    /// greater count. A view without a day key serves only the partitions that lie wholly in a query's window, so
    /// each of its large ones has at most a quarter of the segments.
    pub fn list_partitions(segment_count: u32, has_day_key: bool) -> impl Iterator<Item = Self> {
        let max_count = match has_day_key {
            true => segment_count,
            false => MIN_UNDATED_PARTITION_SEGMENTS.max(segment_count / PARTITION_FANOUT),
        };
        let find_next = move |start: u32| {
            let limit = (segment_count - start).min(max_count.min(MAX_GENERATION_SEGMENTS));
            let end = start + PARTITION_FANOUT.pow(limit.checked_ilog(PARTITION_FANOUT)?);
            (limit >= PARTITION_FANOUT).then_some(Self { start, end })
        };
        std::iter::successors(find_next(0), move |last| find_next(last.end))
    }

    /// Returns the partitions of the next smaller size within this one.
    pub fn split_partition(self) -> impl Iterator<Item = Self> {
        let count = self.count_segments() / PARTITION_FANOUT;
        let starts = (0..PARTITION_FANOUT).map(move |index| self.start + index * count);
        (starts.map(move |start| Self {
            start,
            end: start + count,
        }))
        .filter(|x| x.is_partition())
    }

    /// An automatic view has no generation of this partition if one of its runs has more cells.
    pub fn count_max_source_cells(self, geometry: Geometry) -> usize {
        let (count, segment_rows) = (self.count_segments(), geometry.row_capacity(Level::Segment));
        // Rows soon leave the smallest partitions, and have indexes of their own until then.
        let divisor = if count > PARTITION_FANOUT { 8 } else { 16 };
        (count as usize * segment_rows / divisor).min(MAX_SOURCE_CELL_SEGMENTS * segment_rows)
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
    pub fn replaces_generation(self, other: Self) -> bool {
        self != other && self.view == other.view && self.segments.contains(other.segments)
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
