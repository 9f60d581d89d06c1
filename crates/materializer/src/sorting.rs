//! The order of a view's rows, and the separators between its pages.

use rayon::prelude::*;
use tallyhouse_primitives::{Geometry, IntVector, Level};
use tallyhouse_schema::{Dictionaries, VectorIndex};
use tallyhouse_storage::StorageError;
use tallyhouse_views::{KeyRange, Separator};

use crate::{
    PreparedView,
    sort_keys::{KeyDecoder, KeyRanks},
    vectors::sort_by_bucket,
};

/// One pass sorts by this many bits of a rank.
const RADIX_BITS: u32 = 16;

/// The rows of a view in the order of its keys.
pub(crate) struct SortedRows {
    /// Indexes of the source's rows. Those with equal keys keep their order.
    pub order: Vec<u32>,
    /// For each key, its value in each of the source's rows.
    keys: Vec<KeyRanks>,
}

/// Sorts the rows of each page of `order`. No query depends on their order, and this one is the
/// shortest to store.
pub(crate) fn sort_pages(geometry: Geometry, order: &mut [u32]) {
    let mut pages = vec![
        u32::MAX;
        order
            .iter()
            .copied()
            .max()
            .map_or(0, |row| row as usize + 1)
    ];
    for (index, row) in (0u32..).zip(&*order) {
        pages[*row as usize] = index >> geometry.page_bits;
    }
    let mut ends = Vec::from_iter((0..order.len()).step_by(geometry.row_capacity(Level::Page)));
    for (row, page) in (0..).zip(pages) {
        if let Some(end) = ends.get_mut(page as usize) {
            order[*end] = row;
            *end += 1;
        }
    }
}

impl SortedRows {
    /// Sorts `row_count` rows by the keys of `view`.
    pub fn from_vectors(
        view: &PreparedView,
        dictionaries: &Dictionaries,
        row_count: usize,
        read_vector: impl Fn(VectorIndex) -> Result<IntVector, StorageError> + Sync,
    ) -> Result<Self, StorageError> {
        Self::new(
            &KeyDecoder::for_view(view, dictionaries),
            row_count,
            read_vector,
        )
    }

    pub fn new(
        decoders: &[KeyDecoder],
        row_count: usize,
        read_vector: impl Fn(VectorIndex) -> Result<IntVector, StorageError> + Sync,
    ) -> Result<Self, StorageError> {
        let keys = decoders.par_iter().map(|x| x.compute_ranks(&read_vector));
        let keys: Vec<_> = keys.collect::<Result<_, _>>()?;
        let mut order = Vec::from_iter(0..row_count as u32);
        for key in keys.iter().rev() {
            for shift in [0, RADIX_BITS] {
                let bucket_count = key.rank_count.div_ceil(1 << shift).min(1 << RADIX_BITS);
                let get_bucket =
                    |row| (key.ranks[row as usize] >> shift) as usize % (1 << RADIX_BITS);
                if bucket_count > 1 {
                    sort_by_bucket(&mut order, bucket_count, get_bucket);
                }
            }
        }
        Ok(Self { order, keys })
    }

    /// Releases the memory of the keys.
    pub fn into_order(self) -> Vec<u32> {
        self.order
    }

    /// Returns the keys of a row of the source.
    pub fn iter_keys(&self, row: u32) -> impl Iterator<Item = i128> {
        self.keys.iter().map(move |key| key.get_value(row))
    }

    /// Returns the longest prefix of the keys of `order[index]` that many rows share.
    pub fn find_separator(&self, geometry: Geometry, index: usize) -> Separator {
        let is_shared = |KeyRange { low, high }: &KeyRange| {
            let [low, high] = [low, high].map(|bound| bound[..self.keys.len()].iter().copied());
            let start = self
                .order
                .partition_point(|row| self.iter_keys(*row).lt(low.clone()));
            let last_row = (self.order).get(start + Separator::get_min_row_count(geometry) - 1);
            last_row.is_some_and(|row| self.iter_keys(*row).le(high))
        };
        Separator::from_row(
            &Vec::from_iter(self.iter_keys(self.order[index])),
            is_shared,
        )
    }

    /// Returns the separator before each page but the first.
    pub fn list_separators(&self, geometry: Geometry) -> Vec<Separator> {
        let starts = (0..self.order.len()).step_by(geometry.row_capacity(Level::Page));
        Vec::from_iter(
            starts
                .skip(1)
                .map(|index| self.find_separator(geometry, index)),
        )
    }
}
