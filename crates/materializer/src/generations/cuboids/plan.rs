//! The division of a cuboid into shards from the outlines of its sources, and the sum of a shard's cells.

use std::{collections::HashSet, io, ops::Range, sync::Arc};

use rayon::prelude::*;
use tallyhouse_primitives::{Digest, Geometry, IntVector, Level};
use tallyhouse_storage::{StorageError, StoredVector, concatenate_vectors};

use super::cells::{CellCodec, CellKey, CellOutline};
use crate::{
    PreparedView, ViewCommitments,
    generations::{
        DerivedShard, ShardDerivation, directory::MAX_SHARD_COUNT, schedule::count_shard_pages,
        transfer::count_pages_per_call,
    },
    grouping::compact_groups,
};

/// A shard has a quarter of a segment's rows on average. One whose keys avoid the sample can exceed this many
/// segments' rows, and then has no generation.
const MAX_SHARD_SEGMENTS: usize = 2;

/// Nodes with equal outlines have equal plans.
pub struct CellPlan {
    pub outlines: Vec<Arc<CellOutline>>,
    /// The least key of each shard but the first, in strictly ascending order.
    cuts: Vec<CellKey>,
}

/// The index of a source, and consecutive pages of it.
pub(super) type PageRange = (usize, Range<usize>);

/// The sum of the partial cells of one shard that have been added so far.
pub struct ShardCells {
    index: usize,
    /// Those of the view, or none before the first cell.
    pub vectors: Vec<IntVector>,
}

impl CellPlan {
    /// Returns `None` if a source has too many cells.
    pub fn new(
        geometry: Geometry,
        view: &PreparedView,
        outlines: Vec<Arc<CellOutline>>,
    ) -> Option<Self> {
        if outlines.iter().any(|outline| outline.pages.is_empty()) {
            return None;
        }
        let mut pages = Vec::from_iter(outlines.iter().flat_map(|outline| &outline.pages));
        pages.sort_by_key(|page| &page.first_key);
        // The distinct sampled keys before a page estimate the cells that precede it in the result.
        let mut samples = HashSet::<u64>::new();
        let ranks = Vec::from_iter(pages.iter().map(|page| {
            let rank = samples.len();
            samples.extend(&page.samples);
            rank
        }));
        let shard_count =
            (samples.len().div_ceil(count_shard_pages(geometry, view))).min(MAX_SHARD_COUNT);
        let find_cut = |index: usize| {
            let page = ranks.partition_point(|rank| *rank < index * samples.len() / shard_count);
            Some(&pages.get(page)?.first_key).filter(|key| **key > pages[0].first_key)
        };
        // A cut is the start of a page, since that of a sampled key would tell buyers that the key occurs.
        let mut cuts = Vec::from_iter((1..shard_count).filter_map(find_cut).cloned());
        cuts.dedup();
        Some(Self { outlines, cuts })
    }

    pub fn count_shards(&self) -> usize {
        self.cuts.len() + 1
    }

    /// Returns the least key of the shard at `index`, and that of the next.
    fn bound_shard(&self, index: usize) -> [Option<&CellKey>; 2] {
        [index.checked_sub(1), Some(index)].map(|cut| self.cuts.get(cut?))
    }

    /// Returns the pages of a source that may have a cell of the shard at `index`.
    fn select_pages(&self, index: usize, source: usize) -> Range<usize> {
        let ([start, end], pages) = (self.bound_shard(index), &self.outlines[source].pages);
        let count_lower = |cut: &CellKey| pages.partition_point(|page| page.first_key < *cut);
        start.map_or(0, count_lower).saturating_sub(1)..end.map_or(pages.len(), count_lower)
    }

    /// Returns all pages that the shard at `index` reads, in batches that are added one after the other. Each
    /// range fits one call.
    pub fn list_batches(
        &self,
        geometry: Geometry,
        view: &PreparedView,
        index: u32,
    ) -> Vec<Vec<PageRange>> {
        let (call_pages, batch_pages) = (
            count_pages_per_call(view),
            count_shard_pages(geometry, view),
        );
        let (mut batches, mut page_count) = (Vec::<Vec<PageRange>>::new(), usize::MAX);
        for source in 0..self.outlines.len() {
            let pages = self.select_pages(index as usize, source);
            for start in pages.clone().step_by(call_pages) {
                if page_count >= batch_pages {
                    batches.push(Vec::new());
                    page_count = 0;
                }
                let (end, last) = (pages.end.min(start + call_pages), batches.len() - 1);
                batches[last].push((source, start..end));
                page_count += end - start;
            }
        }
        batches
    }
}

impl ShardCells {
    pub fn new(index: u32) -> Self {
        Self {
            index: index as usize,
            vectors: Vec::new(),
        }
    }

    /// Adds one of [`CellPlan::list_batches`], with the checked bytes of each range. It runs on the current Rayon
    /// pool, and fails with [`io::ErrorKind::FileTooLarge`] if the shard has too many cells.
    pub fn add_batch(
        &mut self,
        codec: &CellCodec,
        plan: &CellPlan,
        batch: Vec<(PageRange, impl AsRef<[u8]> + Send)>,
    ) -> Result<(), StorageError> {
        let ranges = batch.into_par_iter().map(|((source, pages), bytes)| {
            let decoded = plan.outlines[source].decode_pages(&pages, bytes.as_ref());
            let own_pages = plan.select_pages(self.index, source);
            Vec::from_iter(pages.zip(decoded).map(|(page, vectors)| {
                let is_inner = own_pages.start < page && page + 1 < own_pages.end;
                let cells = match is_inner {
                    true => 0..vectors[0].as_slice().len(),
                    false => self.select_cells(codec, plan, &vectors)?,
                };
                Ok((vectors, cells))
            }))
        });
        let pages: Vec<_> = (ranges.flatten_iter()).collect::<Result<_, StorageError>>()?;
        if pages.iter().all(|(_, cells)| cells.is_empty()) {
            return Ok(());
        }
        let join_vector = |position: usize| {
            let earlier = self.vectors.get(position).map(IntVector::as_slice);
            let added =
                (pages.iter()).map(|(x, cells)| x[position].as_slice().slice(cells.clone()));
            concatenate_vectors(&Vec::from_iter(earlier.into_iter().chain(added)))
        };
        let positions = (0..codec.view.vectors.len()).into_par_iter();
        let vectors: Vec<_> = positions.map(join_vector).collect();
        drop(pages);
        let segment_rows = codec.geometry.row_capacity(Level::Segment);
        self.vectors = compact_groups(&vectors, codec.view, codec.rollup, segment_rows);
        let (cell_count, limit) = (self.vectors[0].len(), MAX_SHARD_SEGMENTS * segment_rows);
        if cell_count > limit {
            let message = format!("a shard has {cell_count} cells, expected at most {limit}");
            return Err(io::Error::new(io::ErrorKind::FileTooLarge, message).into());
        }
        Ok(())
    }

    /// Builds the shard, once all batches have been added. Another signer's untrusted `claims` lower the cost if
    /// they are right.
    pub fn commit_cells(
        self,
        derivation: &ShardDerivation,
        claims: Option<ViewCommitments>,
    ) -> Result<DerivedShard, StorageError> {
        let content = (derivation.merge_id, derivation.plan.seed, self.index);
        let seed = Digest::hash_value("tallyhouse/cuboid-shard-seed/v6", &content).0;
        let sorted = derivation.sort_rows(&self.vectors)?;
        derivation.commit_rows(self.index as u32, seed, self.vectors, sorted, claims)
    }

    /// Returns the cells of one page that lie between the shard's cuts.
    fn select_cells(
        &self,
        codec: &CellCodec,
        plan: &CellPlan,
        vectors: &[StoredVector],
    ) -> Result<Range<usize>, StorageError> {
        let slices = Vec::from_iter(vectors.iter().map(StoredVector::as_slice));
        let (get_key, cells) = (
            codec.bind_keys(&slices)?,
            Vec::from_iter(0..slices[0].len()),
        );
        let count_lower = |cut: &CellKey| cells.partition_point(|cell| get_key(*cell) < *cut);
        let [start, end] = plan.bound_shard(self.index);
        Ok(start.map_or(0, count_lower)..end.map_or(cells.len(), count_lower))
    }
}
