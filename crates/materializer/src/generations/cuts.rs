//! The division of a merge into shards, from its sources' separators alone.
//!
//! All input rows are ordered by their keys, and then by the *position* of their page in the
//! concatenated sources. A cut is a point in that order, so it divides even the rows of one frequent
//! key. A shard has the rows between two cuts, and reads every page whose bounds reach between them.

use std::{ops::Range, sync::Arc};

use tallyhouse_ledger_types::Unit;
use tallyhouse_primitives::{Digest, Geometry};
use tallyhouse_views::{KeyRange, Separator};

use super::schedule::count_shard_pages;
use crate::PreparedView;

/// The values of the sort keys, and the position of a page.
pub(super) type Cut = (Vec<i128>, usize);

/// What is known of a segment's view or of a generation before its pages are read. It is authentic.
pub struct SourceOutline {
    /// The segment, or the shards in order, each with its number of pages.
    pub units: Vec<(Arc<Unit>, usize)>,
    /// Entry `i` lies between the pages `i` and `i + 1`.
    pub separators: Vec<Separator>,
    /// Known only to those who may see all of the separators.
    pub salt: [u8; 16],
}

/// Consecutive pages of a view of a segment, or of a shard.
#[derive(Clone)]
pub struct PageRun {
    pub unit: Arc<Unit>,
    pub pages: Range<usize>,
    pub(super) first_position: usize,
}

#[derive(Clone, Default)]
pub(super) struct ShardInputs {
    pub start: Cut,
    pub runs: Vec<PageRun>,
}

pub struct MergePlan {
    pub(super) shards: Vec<ShardInputs>,
    /// As secret as the cuts. Nodes with equal seeds have equal plans.
    pub(super) seed: Digest,
}

/// The least and the greatest point of the rows of each page of one source. Both lists ascend.
struct PageBounds {
    first_position: usize,
    lows: Vec<Cut>,
    highs: Vec<Cut>,
}

impl PageBounds {
    fn new(source: &SourceOutline, key_count: usize, first_position: usize) -> Self {
        let ranges = source.separators.iter().map(Separator::to_range);
        let positions = first_position..first_position + source.separators.len() + 1;
        // A short prefix can span many pages, which its neighbors bound more closely.
        let KeyRange { mut low, mut high } = KeyRange::FULL;
        let lows = [KeyRange::FULL]
            .into_iter()
            .chain(ranges.clone())
            .map(|range| {
                low = low.max(range.low);
                low[..key_count].to_vec()
            });
        let highs = ranges.chain([KeyRange::FULL]).rev().map(|range| {
            high = high.min(range.high);
            high[..key_count].to_vec()
        });
        let mut highs = Vec::from_iter(highs.zip(positions.clone().rev()));
        highs.reverse();
        Self {
            first_position,
            lows: lows.zip(positions).collect(),
            highs,
        }
    }

    /// Returns the pages of `source` that may have a row from `start` to `end`, both inclusive.
    fn select_runs(&self, source: &SourceOutline, start: &Cut, end: Option<&Cut>) -> Vec<PageRun> {
        let first_page = self.highs.partition_point(|high| high < start);
        let end_page = (self.lows).partition_point(|low| end.is_none_or(|end| low <= end));
        let (mut runs, mut offset) = (Vec::new(), 0);
        for (unit, page_count) in &source.units {
            let [first, end] = [first_page, end_page].map(|x| x.clamp(offset, offset + page_count));
            runs.extend((first < end).then(|| PageRun {
                unit: unit.clone(),
                pages: first - offset..end - offset,
                first_position: self.first_position + first,
            }));
            offset += page_count;
        }
        runs
    }
}

impl MergePlan {
    pub fn new(geometry: Geometry, view: &PreparedView, sources: &[SourceOutline]) -> Self {
        let (key_count, mut page_count) = (view.layout.get_keys().len(), 0);
        let bounds = Vec::from_iter(sources.iter().map(|source| {
            let bounds = PageBounds::new(source, key_count, page_count);
            page_count += bounds.lows.len();
            bounds
        }));
        let mut lows = Vec::from_iter(bounds.iter().flat_map(|x| &x.lows));
        lows.sort();
        let shard_count = page_count.div_ceil(count_shard_pages(geometry, view));
        let cuts = Vec::from_iter((0..shard_count).map(|x| lows[x * page_count / shard_count]));
        let plan_shard = |(index, start): (usize, &&Cut)| {
            let mut end = cuts.get(index + 1).copied();
            // A shard of an index fills its last page with the first rows after its cut. They lie
            // before the end of any page that starts after the cut.
            if let Some(cut) = end.filter(|_| view.layout.get_rollup().is_none()) {
                let highs = bounds
                    .iter()
                    .filter_map(|x| x.highs.get(x.lows.partition_point(|low| low < cut)));
                end = highs.min();
            }
            let runs = bounds.iter().zip(sources);
            ShardInputs {
                start: Cut::clone(start),
                runs: runs
                    .flat_map(|(x, source)| x.select_runs(source, start, end))
                    .collect(),
            }
        };
        let salts = Vec::from_iter(sources.iter().map(|source| source.salt));
        Self {
            shards: cuts.iter().enumerate().map(plan_shard).collect(),
            seed: Digest::hash_value("tallyhouse/merge-plan/v2", &(salts, &cuts)),
        }
    }

    /// Returns the plan of a run, whose shards read no pages.
    pub fn for_run(shard_count: usize) -> Self {
        Self {
            shards: vec![ShardInputs::default(); shard_count],
            seed: Digest::default(),
        }
    }

    /// Returns the plan of a cuboid, whose shards read no committed pages.
    pub fn for_cuboid(shard_count: usize, seed: Digest) -> Self {
        Self {
            seed,
            ..Self::for_run(shard_count)
        }
    }

    pub fn count_shards(&self) -> u32 {
        self.shards.len() as u32
    }

    /// Returns all pages that the shard at `index` may have a row of, in order of position.
    pub fn list_runs(&self, index: u32) -> &[PageRun] {
        &self.shards[index as usize].runs
    }
}
