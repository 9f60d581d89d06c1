//! The derivation of the shards of a run's index from the run's own rows. Every signer computes the
//! same bytes.
//!
//! The rows of all segments are ordered by their keys and then by their position, and each shard has as
//! many as a segment. So that no step needs the memory of more rows, one pass divides them into buckets
//! of that order, and a shard sorts only the buckets that it overlaps.

use bytes::Bytes;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tallyhouse_circuit::Rollup;
use tallyhouse_commit::ProverKey;
use tallyhouse_primitives::{Digest, IntVector, Level};
use tallyhouse_schema::{Dictionaries, VectorIndex};
use tallyhouse_storage::{PackedVector, StorageError, Store};
use tallyhouse_views::Separator;

use super::{DerivedShard, MergePlan, ShardDerivation, shard::MAX_BATCH_BYTES};
use crate::{
    PreparedView, ViewCommitments,
    parts::PartBuilder,
    run_groups::RunGrouping,
    sorting::{SortedRows, compute_key_values},
    store::ShardOrigin,
};

/// Automatic views are chosen with an estimate of at most one segment of groups for each run.
const MAX_GROUPED_SEGMENTS: usize = 2;
const BUCKET_COUNT: usize = 1 << u8::BITS;
const SAMPLES_PER_BUCKET: usize = 64;

/// The inputs from which the shards of one run are derived, on the current Rayon pool.
pub struct RunDerivation<'a> {
    pub key: &'a ProverKey,
    pub units: &'a Store,
    pub view: &'a PreparedView,
    /// Those of any version of the table that has the run.
    pub dictionaries: &'a Dictionaries,
    pub merge_id: Digest,
    /// The content of each segment, by number.
    pub segments: &'a [Digest],
}

/// Consecutive ranges of a run's sorted rows. They are random, and no shard depends on them.
#[derive(Serialize, Deserialize)]
pub struct RowBuckets {
    /// The number of rows before each bucket.
    starts: Vec<usize>,
    /// The bucket of each row.
    buckets: Bytes,
}

impl RowBuckets {
    /// Returns the rows of the buckets that have the `row_count` ranks from `first_rank`, and how many
    /// of those rows have a lower rank.
    fn select_rows(&self, first_rank: usize, row_count: usize) -> (Vec<u32>, usize) {
        let [first, last] = [first_rank, first_rank + row_count - 1]
            .map(|rank| (self.starts.partition_point(|start| *start <= rank) - 1) as u8);
        let mut rows = Vec::with_capacity(row_count + row_count / 4);
        for (first_row, chunk) in (0..).step_by(64).zip(self.buckets.chunks(64)) {
            let flags = chunk
                .iter()
                .map(|x| u64::from(x.wrapping_sub(first) <= last - first));
            let mut mask = flags
                .enumerate()
                .fold(0, |mask, (bit, flag)| mask | flag << bit);
            while mask != 0 {
                rows.push(first_row + mask.trailing_zeros());
                mask &= mask - 1;
            }
        }
        (rows, first_rank - self.starts[usize::from(first)])
    }
}

impl RunDerivation<'_> {
    /// Also checks the rows against their digests.
    pub fn partition_rows(&self) -> Result<RowBuckets, StorageError> {
        (self.segments.par_iter()).try_for_each(|content| self.units.audit_unit(*content))?;
        let segment_rows = self.key.geometry().row_capacity(Level::Segment);
        let bounds = self.sample_bounds(self.segments.len() * segment_rows)?;
        let mut buckets = Vec::with_capacity(self.segments.len() * segment_rows);
        for content in self.segments {
            let (segment, first_row) = (self.units.open_unit(*content)?, buckets.len());
            let keys = self.compute_keys(|vector| segment.read_dense_vector(vector))?;
            let find_bucket = |row: usize| {
                let values = keys.iter().map(|values| values[row]);
                let mut range = 0..BUCKET_COUNT - 1;
                for (value, bounds) in values.chain([(first_row + row) as i128]).zip(&bounds) {
                    range.start += bounds[range.clone()].partition_point(|(x, _)| *x < value);
                    match bounds[range.clone()].first() {
                        Some((bound, end)) if *bound == value => range.end = *end,
                        _ => break,
                    }
                }
                range.start as u8
            };
            buckets.par_extend((0..segment_rows).into_par_iter().map(find_bucket));
        }
        let mut starts = vec![0; BUCKET_COUNT];
        buckets.iter().for_each(|x| starts[usize::from(*x)] += 1);
        (starts.iter_mut()).fold(0, |start, count| start + std::mem::replace(count, start));
        Ok(RowBuckets {
            starts,
            buckets: buckets.into(),
        })
    }

    /// Returns, for each key and then for the position, its value in the last row of each bucket but
    /// the last. Each comes with the end of the bounds that are equal up to that key.
    fn sample_bounds(&self, row_count: usize) -> Result<Vec<Vec<(i128, usize)>>, StorageError> {
        let indexes = 0..BUCKET_COUNT * SAMPLES_PER_BUCKET;
        let mut rows = Vec::from_iter(
            indexes
                .clone()
                .map(|_| rand::random_range(0..row_count as u32)),
        );
        rows.sort_unstable();
        let run = self.units.open_run(self.segments)?;
        let selection = run.select_rows(rows.clone());
        let mut keys = self.compute_keys(|x| Ok(run.gather_vector(x, &[&selection])?.remove(0)))?;
        keys.push(rows.into_iter().map(i128::from).collect());
        let mut samples =
            Vec::from_iter(indexes.map(|x| Vec::from_iter(keys.iter().map(|key| key[x]))));
        samples.sort_unstable();
        let bounds = Vec::from_iter(samples.iter().step_by(SAMPLES_PER_BUCKET).skip(1));
        let list_values = |key: usize| {
            let find_end = |bound: &[i128]| bounds.partition_point(|x| x[..=key] <= bound[..=key]);
            Vec::from_iter(bounds.iter().map(|bound| (bound[key], find_end(bound))))
        };
        Ok((0..keys.len()).map(list_values).collect())
    }

    fn compute_keys(
        &self,
        read_vector: impl Fn(VectorIndex) -> Result<IntVector, StorageError> + Sync,
    ) -> Result<Vec<Vec<i128>>, StorageError> {
        let (keys, table) = (
            self.view.layout.get_keys().par_iter(),
            &self.view.table_layout,
        );
        keys.map(|key| compute_key_values(*key, table, self.dictionaries, &read_vector))
            .collect()
    }

    fn derive_seed(&self, index: u32) -> Result<[u8; 32], StorageError> {
        let derive_seed = |x: &Digest| Ok(self.units.open_unit(*x)?.derive_seed(self.merge_id));
        let seeds: Result<Vec<_>, StorageError> = self.segments.iter().map(derive_seed).collect();
        let content = (seeds?, self.view.layout_digest, index);
        Ok(Digest::hash_value("tallyhouse/run-shard-seed/v4", &content).0)
    }

    /// Derives the only shard of an automatic view. See [`Self::derive_shard`].
    pub fn derive_groups(
        &self,
        rollup: &Rollup,
        claims: Option<ViewCommitments>,
    ) -> Result<DerivedShard, StorageError> {
        let segments = self.segments.iter().map(|x| self.units.open_unit(*x));
        let grouping = RunGrouping {
            segments: &segments.collect::<Result<Vec<_>, _>>()?,
            table: &self.view.table_layout,
            rollup,
            max_group_count: MAX_GROUPED_SEGMENTS
                * self.key.geometry().row_capacity(Level::Segment),
        };
        let vectors = grouping.group_rows()?;
        grouping
            .segments
            .iter()
            .try_for_each(|x| x.check_readable())?;
        let derivation = ShardDerivation {
            key: self.key,
            view: self.view,
            dictionaries: self.dictionaries,
            merge_id: self.merge_id,
            plan: &MergePlan::for_run(1),
        };
        let sorted = derivation.sort_rows(&vectors)?;
        let shard =
            derivation.commit_rows(0, self.derive_seed(0)?, vectors, sorted, claims.clone())?;
        // Rows that yield another node's commitments are intact.
        if claims.is_none_or(|claims| claims != shard.commitments) {
            (self.segments.par_iter()).try_for_each(|content| self.units.audit_unit(*content))?;
        }
        Ok(shard)
    }

    /// Another signer's untrusted `claims` lower the cost if they are right.
    pub fn derive_shard(
        &self,
        index: u32,
        buckets: &RowBuckets,
        claims: Option<ViewCommitments>,
    ) -> Result<DerivedShard, StorageError> {
        let (geometry, view) = (self.key.geometry(), self.view);
        let (run, row_count) = (
            self.units.open_run(self.segments)?,
            geometry.row_capacity(Level::Segment),
        );
        let (rows, skipped_count) = buckets.select_rows(index as usize * row_count, row_count);
        let selection = run.select_rows(rows.clone());
        let read_vector = |x| Ok(run.gather_vector(x, &[&selection])?.remove(0));
        let mut sorted =
            SortedRows::from_vectors(view, self.dictionaries, rows.len(), read_vector)?;
        sorted.order.drain(..skipped_count);
        sorted.order.truncate(row_count);
        let (first_separator, separators) = (
            sorted.find_separator(geometry, 0),
            sorted.list_separators(geometry),
        );
        // The ends of a run stay unbounded: the length of a prefix of its least or greatest key
        // would disclose how far that one row lies from the others.
        let mut bounds = [Separator::default(), Separator::default()];
        if index > 0 {
            bounds[0] = first_separator.clone();
        }
        if index as usize + 1 < self.segments.len() {
            bounds[1] = sorted.find_separator(geometry, row_count - 1);
        }
        let mut order = sorted.into_order();
        // No query depends on the order within a page, and this one is the shortest to store.
        (order.par_chunks_mut(geometry.row_capacity(Level::Page))).for_each(|page| {
            page.sort();
            page.iter_mut().for_each(|row| *row = rows[*row as usize]);
        });
        let origin = ShardOrigin {
            seed: self.derive_seed(index)?,
            segments: self.segments.to_vec(),
        };
        let builder = PartBuilder {
            key: self.key,
            view,
            seed: origin.seed,
            pack_page: PackedVector::new,
            run_bounds: Some(bounds),
            max_batch_bytes: MAX_BATCH_BYTES,
        };
        let selection = run.select_rows(order.clone());
        let read_vector = |x| Ok(run.gather_vector(x, &[&selection])?.remove(0));
        let build_view =
            |claims| builder.build_view(separators.clone(), &read_vector, Some(&order), claims);
        let data = build_view(claims).or_else(|_| build_view(None))?;
        let mut shard =
            DerivedShard::new(view, self.merge_id, index, first_separator, data, origin);
        shard.summary.coarsen_separators(geometry);
        Ok(shard)
    }
}
