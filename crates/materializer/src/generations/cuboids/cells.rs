//! The partial cells of one cuboid over one source, as pages and their outline. Every holder computes the
//! same bytes. Both are as secret as rows.

use std::{cmp::Ordering, io, ops::Range};

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tallyhouse_circuit::Rollup;
use tallyhouse_primitives::{
    Digest, Geometry, I256, IntSlice, IntVector, Level, codec, match_int_slice,
};
use tallyhouse_schema::{Dictionaries, VectorIndex};
use tallyhouse_storage::{PackedVector, StorageError, StoredVector, gather_rows};

use crate::{
    PreparedView, generations::directory::hash_file, sort_keys::KeyDecoder, sorting::SortedRows,
};

/// A page has this many sampled keys on average.
pub(super) const SAMPLES_PER_PAGE: usize = 4;
const HASH_FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;

/// The sort keys of a cell, and then its key vectors and buckets. Cells are in the order of these.
pub(super) type CellKey = Vec<i128>;

/// It has no pages if the source has too many cells.
#[derive(Default, Serialize, Deserialize)]
pub struct CellOutline {
    /// A digest of the seeds of the source's segments.
    secret: Digest,
    pub(super) pages: Vec<PageOutline>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct PageOutline {
    pub first_key: CellKey,
    /// The hashes of the keys that are sampled. A key is sampled in all sources or in none.
    pub samples: Vec<u64>,
    cell_count: usize,
    /// Its part of the file of all pages.
    bytes: Range<usize>,
    digest: Digest,
}

/// Encodes and decodes the partial cells of one view.
pub struct CellCodec<'a> {
    pub(super) geometry: Geometry,
    pub(super) view: &'a PreparedView,
    pub(super) rollup: &'a Rollup,
    decoders: Vec<KeyDecoder>,
}

impl CellOutline {
    /// Returns the part of the file that has `pages`, which is not empty.
    pub fn locate_pages(&self, pages: &Range<usize>) -> Range<usize> {
        self.pages[pages.start].bytes.start..self.pages[pages.end - 1].bytes.end
    }

    fn split_pages<'a>(
        &'a self,
        pages: &Range<usize>,
        bytes: &'a [u8],
    ) -> impl Iterator<Item = (&'a PageOutline, &'a [u8])> {
        let offset = self.locate_pages(pages).start;
        (self.pages[pages.clone()].iter()).map(move |page| {
            (
                page,
                &bytes[page.bytes.start - offset..page.bytes.end - offset],
            )
        })
    }

    /// Returns whether the untrusted `bytes` are exactly `pages`.
    pub fn check_pages(&self, pages: &Range<usize>, bytes: &[u8]) -> bool {
        bytes.len() == self.locate_pages(pages).len()
            && (self.split_pages(pages, bytes)).all(|(page, bytes)| hash_file(bytes) == page.digest)
    }

    /// Returns the vectors of each of `pages`. [`Self::check_pages`] must have accepted `bytes`.
    pub(super) fn decode_pages(
        &self,
        pages: &Range<usize>,
        bytes: &[u8],
    ) -> Vec<Vec<StoredVector>> {
        let decode_page = |(page, bytes): (&PageOutline, &[u8])| {
            let vectors = codec::decode::<Vec<PackedVector>>(bytes).ok()?;
            vectors.iter().map(|x| x.unpack(page.cell_count)).collect()
        };
        let pages: Option<_> = self.split_pages(pages, bytes).map(decode_page).collect();
        pages.expect("an honest holder has encoded the pages")
    }
}

impl<'a> CellCodec<'a> {
    /// `dictionaries` are those of any version of the table that has the source.
    ///
    /// # Panics
    ///
    /// If `view` is an index.
    pub fn new(geometry: Geometry, view: &'a PreparedView, dictionaries: &Dictionaries) -> Self {
        Self {
            geometry,
            view,
            rollup: view.layout.get_rollup().expect("a cuboid has a rollup"),
            decoders: KeyDecoder::for_view(view, dictionaries),
        }
    }

    fn count_key_vectors(&self) -> usize {
        self.rollup.key_vectors.len() + self.rollup.computed.buckets.len()
    }

    fn compute_sort_keys(&self, vectors: &[IntSlice<'_>]) -> Result<Vec<Vec<i128>>, StorageError> {
        let read_vector = |x: VectorIndex| Ok(vectors[self.view.find_position(x)].to_vector());
        self.decoders
            .iter()
            .map(|x| x.compute_values(read_vector))
            .collect()
    }

    /// Fails if the keys of the cells in `vectors` descend. Shards would then omit or repeat some, on all signers.
    fn check_order(&self, vectors: &[IntSlice<'_>]) -> Result<(), StorageError> {
        fn compare_neighbors<T: Ord>(orders: &mut [Ordering], values: &[T]) {
            for (order, pair) in orders.iter_mut().zip(values.windows(2)) {
                *order = order.then(pair[0].cmp(&pair[1]));
            }
        }
        let mut orders = vec![Ordering::Equal; vectors[0].len() - 1];
        for values in self.compute_sort_keys(vectors)? {
            compare_neighbors(&mut orders, &values);
        }
        for key in &vectors[..self.count_key_vectors()] {
            match_int_slice!(*key, values => compare_neighbors(&mut orders, values));
        }
        match orders.contains(&Ordering::Greater) {
            true => Err(io::Error::other("the cells are not sorted by their keys").into()),
            false => Ok(()),
        }
    }

    /// Returns a function from the index of one of the cells in `vectors` to its key.
    pub(super) fn bind_keys<'v>(
        &self,
        vectors: &[IntSlice<'v>],
    ) -> Result<impl Fn(usize) -> CellKey + use<'v>, StorageError> {
        let sort_keys = self.compute_sort_keys(vectors)?;
        let other_keys = vectors[..self.count_key_vectors()].to_vec();
        Ok(move |cell: usize| {
            let others = other_keys.iter().map(|x| x.get_padded(cell).as_i128());
            sort_keys.iter().map(|x| x[cell]).chain(others).collect()
        })
    }

    fn sample_keys(&self, vectors: &[IntSlice<'_>]) -> Vec<u64> {
        fn add_key<T: Copy + Into<I256>>(hashes: &mut [u64], values: &[T]) {
            for (hash, value) in hashes.iter_mut().zip(values) {
                let product = (*hash ^ (*value).into().as_u64()).wrapping_mul(HASH_FACTOR);
                *hash = (product ^ product >> 32).wrapping_mul(HASH_FACTOR);
            }
        }
        let mut hashes = vec![HASH_FACTOR; vectors[0].len()];
        for key in &vectors[..self.count_key_vectors()] {
            match_int_slice!(*key, values => add_key(&mut hashes, values));
        }
        let limit = (u64::MAX >> self.geometry.page_bits).saturating_mul(SAMPLES_PER_PAGE as u64);
        Vec::from_iter(hashes.into_iter().filter(|hash| *hash <= limit))
    }

    /// Returns the outline and the file of the cells in `vectors`, which are sorted by their key vectors and
    /// buckets. It runs on the current Rayon pool.
    pub fn encode_cells(
        &self,
        secret: Digest,
        vectors: Vec<IntVector>,
    ) -> Result<(CellOutline, Vec<u8>), StorageError> {
        let cell_count = vectors[0].len();
        let read_vector = |x| Ok(vectors[self.view.find_position(x)].clone());
        let order = SortedRows::new(&self.decoders, cell_count, read_vector)?.into_order();
        let vectors: Vec<_> = match order.is_sorted() {
            true => vectors,
            false => (vectors.into_par_iter().map(|x| gather_rows(x, &order))).collect(),
        };
        let slice_vectors = |cells: Range<usize>| {
            Vec::from_iter(vectors.iter().map(|x| x.as_slice().slice(cells.clone())))
        };
        let page_rows = self.geometry.row_capacity(Level::Page);
        let encode_page = |start: usize| {
            let end = cell_count.min(start + page_rows);
            self.check_order(&slice_vectors(start.saturating_sub(1)..end))?;
            let page = slice_vectors(start..end);
            let packed = Vec::from_iter(page.iter().copied().map(PackedVector::with_least_bits));
            let bytes = codec::encode(&packed);
            let outline = PageOutline {
                first_key: self.bind_keys(&slice_vectors(start..start + 1))?(0),
                samples: self.sample_keys(&page),
                cell_count: page[0].len(),
                bytes: 0..bytes.len(),
                digest: hash_file(&bytes),
            };
            Ok((outline, bytes))
        };
        let starts = (0..cell_count).into_par_iter().step_by(page_rows);
        let (mut pages, contents): (Vec<_>, Vec<_>) = starts
            .map(encode_page)
            .collect::<Result<_, StorageError>>()?;
        drop(vectors);
        pages.iter_mut().fold(0, |offset, page: &mut PageOutline| {
            page.bytes = offset..offset + page.bytes.len();
            page.bytes.end
        });
        Ok((CellOutline { secret, pages }, contents.concat()))
    }
}
