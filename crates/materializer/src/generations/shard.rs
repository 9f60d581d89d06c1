//! The derivation of one shard from its checked input pages. Every signer computes the same bytes.

use rayon::prelude::*;
use tallyhouse_commit::ProverKey;
use tallyhouse_primitives::{Digest, I256, IntVector, Level};
use tallyhouse_schema::{Dictionaries, VectorIndex};
use tallyhouse_storage::{
    PackedVector, StorageError, StoredVector, concatenate_vectors, gather_rows,
};
use tallyhouse_views::Separator;

use super::{CheckedRuns, MergePlan, ShardSummary, directory::MergeFile};
use crate::{
    PreparedView, ViewCommitments, ViewData,
    grouping::compact_groups,
    parts::PartBuilder,
    sorting::SortedRows,
    store::{ShardOrigin, encode_view},
    vectors::pad_groups,
};

/// Limits the copies of vectors that are committed to together.
pub(super) const MAX_BATCH_BYTES: usize = 64 << 20;

/// The inputs from which the shards of one merge are derived, on the current Rayon pool.
pub struct ShardDerivation<'a> {
    pub key: &'a ProverKey,
    pub view: &'a PreparedView,
    /// Those of any version of the table that has the sources.
    pub dictionaries: &'a Dictionaries,
    pub merge_id: Digest,
    pub plan: &'a MergePlan,
}

/// A shard without rows has the default summary, and no file.
#[derive(Default)]
pub struct DerivedShard {
    pub summary: ShardSummary,
    pub commitments: ViewCommitments,
    /// The id and the content of its file.
    pub file: Option<(Digest, Vec<u8>)>,
}

impl DerivedShard {
    pub(super) fn new(
        view: &PreparedView,
        merge_id: Digest,
        index: u32,
        first_separator: Separator,
        data: ViewData,
        origin: ShardOrigin,
    ) -> Self {
        let (root, commitments) = (
            view.build_attestation(&data.tree).root,
            data.list_commitments(),
        );
        let separators = data.tree.separators().to_vec();
        let file_id = MergeFile::Shard(index).compute_file_id(merge_id, view);
        let bytes = encode_view(file_id, data, Some(origin));
        Self {
            summary: ShardSummary::new(root, first_separator, &separators, &bytes),
            commitments,
            file: Some((file_id, bytes)),
        }
    }
}

impl ShardDerivation<'_> {
    /// `inputs` must be [`MergePlan::list_runs`] of `index`. Another signer's untrusted `claims` lower
    /// the cost if they are right.
    pub fn derive_shard(
        &self,
        index: u32,
        inputs: CheckedRuns,
        claims: Option<ViewCommitments>,
    ) -> Result<DerivedShard, StorageError> {
        let (geometry, view) = (self.key.geometry(), self.view);
        let content = (self.merge_id, self.plan.seed, index, inputs.secret);
        let seed = Digest::hash_value("tallyhouse/shard-seed/v2", &content).0;
        let join_pages = |pages: Vec<StoredVector>| {
            concatenate_vectors(&Vec::from_iter(pages.iter().map(StoredVector::as_slice)))
        };
        let mut vectors: Vec<_> = inputs.vectors.into_par_iter().map(join_pages).collect();
        let mut sorted = self.sort_rows(&vectors)?;
        self.retain_own_rows(index, &mut sorted);
        if sorted.order.is_empty() {
            return Ok(DerivedShard::default());
        }
        if let Some(rollup) = view.layout.get_rollup() {
            let counts = vectors[vectors.len() - rollup.summands.len()].as_slice();
            // A row that pads a page must not become the one that keeps an extreme.
            let has_rows = |row: &u32| counts.get_padded(*row as usize) != I256::ZERO;
            match sorted.order.iter().any(has_rows) {
                true => sorted.order.retain(has_rows),
                false => sorted.order.truncate(1),
            }
            let rows: Vec<_> = vectors
                .into_par_iter()
                .map(|x| gather_rows(x, &sorted.order))
                .collect();
            vectors = compact_groups(&rows, view, rollup, geometry.row_capacity(Level::Segment));
            sorted = self.sort_rows(&vectors)?;
        }
        self.commit_rows(index, seed, vectors, sorted, claims)
    }

    /// Builds the shard that stores the `sorted` rows of `vectors`.
    pub(super) fn commit_rows(
        &self,
        index: u32,
        seed: [u8; 32],
        vectors: Vec<IntVector>,
        sorted: SortedRows,
        claims: Option<ViewCommitments>,
    ) -> Result<DerivedShard, StorageError> {
        let (geometry, view) = (self.key.geometry(), self.view);
        let (first_separator, separators) = (
            sorted.find_separator(geometry, 0),
            sorted.list_separators(geometry),
        );
        let order = sorted.into_order();
        let arrange_vector =
            |(values, vector): (IntVector, &VectorIndex)| match view.layout.get_rollup() {
                Some(_) => pad_groups(geometry, view, *vector, values.as_slice(), &order),
                None => gather_rows(values, &order),
            };
        let vectors: Vec<_> = vectors
            .into_par_iter()
            .zip(&view.vectors)
            .map(arrange_vector)
            .collect();
        let builder = PartBuilder {
            key: self.key,
            view,
            seed,
            pack_page: PackedVector::with_least_bits,
            run_bounds: None,
            page_sum: None,
            max_batch_bytes: MAX_BATCH_BYTES,
        };
        let read_vector = |vector| Ok(vectors[view.find_position(vector)].clone());
        let build_view =
            |claims| builder.build_view(separators.clone(), &read_vector, None, claims);
        let data = build_view(claims).or_else(|_| build_view(None))?;
        drop(vectors);
        let origin = ShardOrigin {
            seed,
            segments: Vec::new(),
        };
        Ok(DerivedShard::new(
            view,
            self.merge_id,
            index,
            first_separator,
            data,
            origin,
        ))
    }

    pub(super) fn sort_rows(&self, vectors: &[IntVector]) -> Result<SortedRows, StorageError> {
        let read_vector = |vector| Ok(vectors[self.view.find_position(vector)].clone());
        SortedRows::from_vectors(self.view, self.dictionaries, vectors[0].len(), read_vector)
    }

    /// Keeps the rows between the cuts of the shard at `index`.
    fn retain_own_rows(&self, index: u32, sorted: &mut SortedRows) {
        let (geometry, runs) = (self.key.geometry(), self.plan.list_runs(index));
        let positions = runs
            .iter()
            .flat_map(|x| x.first_position..x.first_position + x.pages.len());
        let positions = Vec::from_iter(positions);
        // An index has no rows to pad a page with, and a partial page would reveal an exact count.
        // Every page that is not read lies wholly on one side of both cuts, so adjacent shards round
        // their common cut to the same row.
        let row_multiple = match self.view.layout.get_rollup() {
            Some(_) => 1,
            None => geometry.row_capacity(Level::Page),
        };
        let [start, end] = [index, index + 1].map(|index| {
            let Some((keys, position)) = self.plan.shards.get(index as usize).map(|x| &x.start)
            else {
                return sorted.order.len();
            };
            let is_before_cut = |row: &u32| {
                let page_order = positions[*row as usize >> geometry.page_bits].cmp(position);
                sorted
                    .iter_keys(*row)
                    .cmp(keys.iter().copied())
                    .then(page_order)
                    .is_lt()
            };
            sorted
                .order
                .partition_point(is_before_cut)
                .next_multiple_of(row_multiple)
        });
        sorted.order.truncate(end);
        sorted.order.drain(..start);
    }
}
