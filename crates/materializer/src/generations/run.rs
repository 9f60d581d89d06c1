//! The derivation of the shards of a run's index from the run's own rows. Every signer computes the
//! same bytes.
//!
//! The rows of all segments are ordered by their keys and then by their position, and each shard has as
//! many as a segment. So that no step needs the memory of more rows, one pass divides them into buckets
//! of that order, and a shard sorts only the buckets that it overlaps.

use std::sync::LazyLock;

use bytes::Bytes;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tallyhouse_commit::{GridSum, PageGrid, ProverKey};
use tallyhouse_primitives::{Digest, Level};
use tallyhouse_schema::Dictionaries;
use tallyhouse_storage::{PackedVector, StorageError, Store, UnitReader};
use tallyhouse_views::Separator;

use super::{DerivedShard, shard::MAX_BATCH_BYTES};
use crate::{
    PreparedView, ViewCommitments,
    index_sums::sum_index_pages,
    parts::PartBuilder,
    sort_keys::KeyDecoder,
    sorting::{SortedRows, sort_pages},
    store::ShardOrigin,
    vectors::iter_bucket_rows,
};

/// Limits the memory of a check of many shards.
pub(super) const MAX_CONCURRENT_SORTS: usize = 4;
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

/// The rows of one shard, and the prefixes of their keys.
struct ShardOrder {
    index: u32,
    rows: Vec<u32>,
    first_separator: Separator,
    separators: Vec<Separator>,
    bounds: [Separator; 2],
}

impl RowBuckets {
    /// Returns the rows of the buckets that have the `row_count` ranks from `first_rank`, and how many
    /// of those rows have a lower rank.
    fn select_rows(&self, first_rank: usize, row_count: usize) -> (Vec<u32>, usize) {
        let [first, last] = [first_rank, first_rank + row_count - 1]
            .map(|rank| (self.starts.partition_point(|start| *start <= rank) - 1) as u8);
        let mut rows = Vec::with_capacity(row_count + row_count / 4);
        iter_bucket_rows(&self.buckets, first..=last).for_each(|row| rows.push(row));
        (rows, first_rank - self.starts[usize::from(first)])
    }
}

/// Returns the keys and the position of the last row of each bucket but the last.
fn sample_bounds(
    run: &UnitReader,
    decoders: &[KeyDecoder],
) -> Result<Vec<(Vec<i128>, u32)>, StorageError> {
    let draw_row = |_| rand::random_range(0..run.info().row_count);
    let mut rows = Vec::from_iter((0..BUCKET_COUNT * SAMPLES_PER_BUCKET).map(draw_row));
    rows.sort_unstable();
    let selection = run.select_rows(rows.clone());
    let read_vector = |x| Ok(run.gather_vector(x, &[&selection])?.remove(0));
    let sorted = SortedRows::new(decoders, rows.len(), read_vector)?;
    let samples = sorted.order.iter().step_by(SAMPLES_PER_BUCKET).skip(1);
    Ok(Vec::from_iter(samples.map(|x| {
        (sorted.iter_keys(*x).collect(), rows[*x as usize])
    })))
}

impl RunDerivation<'_> {
    pub fn partition_rows(&self) -> Result<RowBuckets, StorageError> {
        let run = self.units.open_run(self.segments)?;
        let decoders = KeyDecoder::for_view(self.view, self.dictionaries);
        let bounds = sample_bounds(&run, &decoders)?;
        let partition_block = |(index, (block, buckets)): (usize, (UnitReader, &mut [u8]))| {
            let sorted = SortedRows::new(&decoders, buckets.len(), |x| block.read_dense_vector(x))?;
            let (first_row, mut rows) = ((index * buckets.len()) as u32, &sorted.order[..]);
            for (bucket, (keys, last_row)) in bounds.iter().enumerate() {
                let count = rows.partition_point(|row| {
                    let order = sorted.iter_keys(*row).cmp(keys.iter().copied());
                    order.then((first_row + row).cmp(last_row)).is_le()
                });
                (rows[..count].iter()).for_each(|row| buckets[*row as usize] = bucket as u8);
                rows = &rows[count..];
            }
            Ok::<_, StorageError>(())
        };
        let mut buckets = vec![u8::MAX; run.info().row_count as usize];
        let outputs = buckets.par_chunks_mut(self.key.geometry().row_capacity(Level::Block));
        let blocks = run.list_blocks()?.into_par_iter().zip(outputs);
        blocks.enumerate().try_for_each(partition_block)?;
        let mut starts = vec![0; BUCKET_COUNT];
        buckets.iter().for_each(|x| starts[usize::from(*x)] += 1);
        (starts.iter_mut()).fold(0, |start, count| start + std::mem::replace(count, start));
        Ok(RowBuckets {
            starts,
            buckets: buckets.into(),
        })
    }

    fn derive_seed(&self, index: u32) -> Result<[u8; 32], StorageError> {
        let derive_seed = |x: &Digest| Ok(self.units.open_unit(*x)?.derive_seed(self.merge_id));
        let seeds: Result<Vec<_>, StorageError> = self.segments.iter().map(derive_seed).collect();
        let content = (seeds?, self.view.layout_digest, index);
        Ok(Digest::hash_value("tallyhouse/run-shard-seed/v4", &content).0)
    }

    /// The caller must have checked the rows against their digests.
    pub fn compute_shard(
        &self,
        index: u32,
        buckets: &RowBuckets,
    ) -> Result<DerivedShard, StorageError> {
        let run = self.units.open_run(self.segments)?;
        self.build_shard(&run, self.sort_shard(&run, index, buckets)?, None)
    }

    /// Returns the same as [`Self::compute_shard`] for the index of each of the untrusted `claims`, or
    /// `None` where the commitments are wrong. It reads the run once for all of them.
    pub fn check_shards(
        &self,
        claims: Vec<(u32, ViewCommitments)>,
        buckets: &RowBuckets,
    ) -> Result<Vec<Option<DerivedShard>>, StorageError> {
        let (run, mut orders) = (self.units.open_run(self.segments)?, Vec::new());
        for claims in claims.chunks(MAX_CONCURRENT_SORTS) {
            let sorted = claims
                .par_iter()
                .map(|x| self.sort_shard(&run, x.0, buckets));
            orders.extend(sorted.collect::<Result<Vec<_>, _>>()?);
        }
        let rows = Vec::from_iter(orders.iter().map(|order| &order.rows[..]));
        let (grid, sums) = sum_index_pages(self.key.geometry(), &run, &self.view.vectors, &rows)?;
        let shards = (orders, claims, &sums)
            .into_par_iter()
            .map(|(order, (_, claims), sum)| {
                match self.build_shard(&run, order, Some((claims, (&grid, sum)))) {
                    Err(StorageError::WrongCommitments) => Ok(None),
                    result => result.map(Some),
                }
            });
        shards.collect()
    }

    fn sort_shard(
        &self,
        run: &UnitReader,
        index: u32,
        buckets: &RowBuckets,
    ) -> Result<ShardOrder, StorageError> {
        let (geometry, view) = (self.key.geometry(), self.view);
        let row_count = geometry.row_capacity(Level::Segment);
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
        sort_pages(geometry, &mut order);
        order.iter_mut().for_each(|row| *row = rows[*row as usize]);
        Ok(ShardOrder {
            index,
            rows: order,
            first_separator,
            separators,
            bounds,
        })
    }

    fn build_shard(
        &self,
        run: &UnitReader,
        order: ShardOrder,
        claims: Option<(ViewCommitments, (&PageGrid, &GridSum))>,
    ) -> Result<DerivedShard, StorageError> {
        let ShardOrder { index, rows, .. } = order;
        let origin = ShardOrigin {
            seed: self.derive_seed(index)?,
            segments: self.segments.to_vec(),
        };
        let (claims, page_sum) = claims.unzip();
        let builder = PartBuilder {
            key: self.key,
            view: self.view,
            seed: origin.seed,
            pack_page: PackedVector::new,
            run_bounds: Some(order.bounds),
            page_sum,
            max_batch_bytes: MAX_BATCH_BYTES,
        };
        let selection = LazyLock::new(|| run.select_rows(rows.clone()));
        let read_vector = |x| Ok(run.gather_vector(x, &[&selection])?.remove(0));
        let data = builder.build_view(order.separators, &read_vector, Some(&rows), claims)?;
        let mut shard = DerivedShard::new(
            self.view,
            self.merge_id,
            index,
            order.first_separator,
            data,
            origin,
        );
        shard.summary.coarsen_separators(self.key.geometry());
        Ok(shard)
    }
}
