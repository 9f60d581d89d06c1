//! The pages and blocks of a view, with their commitments and their tree.

use std::collections::BTreeMap;

use rayon::prelude::*;
use tallyhouse_commit::{GridSum, PageGrid, ProverKey};
use tallyhouse_primitives::{Digest, IntSlice, IntVector, Level, codec};
use tallyhouse_schema::VectorIndex;
use tallyhouse_storage::{PackedVector, StorageError};
use tallyhouse_views::{OpenedVectors, PartId, Separator};

use crate::{
    PartTree, PreparedView, ViewCommitments, ViewData, commitments::PartCommitter,
    data::StoredPart, row_list::RowList,
};

/// Builds one view of one unit or shard.
pub(crate) struct PartBuilder<'a> {
    pub key: &'a ProverKey,
    pub view: &'a PreparedView,
    /// Secret, and unique to the view and its rows.
    pub seed: [u8; 32],
    pub pack_page: fn(IntSlice<'_>) -> PackedVector,
    /// Set for a shard of a run: prefixes of the keys of its first and its last row.
    pub run_bounds: Option<[Separator; 2]>,
    /// See [`PartCommitter::page_sum`].
    pub page_sum: Option<(&'a PageGrid, &'a GridSum)>,
    /// See [`PartCommitter::max_batch_bytes`].
    pub max_batch_bytes: usize,
}

impl PartBuilder<'_> {
    /// `read_vector` returns values in the order of the view. The pages store those values, unless they
    /// are the `unit_rows` of a unit. Fails if `claims` are wrong.
    pub fn build_view(
        &self,
        separators: Vec<Separator>,
        read_vector: &(dyn Fn(VectorIndex) -> Result<IntVector, StorageError> + Sync),
        unit_rows: Option<&[u32]>,
        claims: Option<ViewCommitments>,
    ) -> Result<ViewData, StorageError> {
        let (ids, page_rows) = (
            self.list_parts(&separators),
            self.key.geometry().row_capacity(Level::Page),
        );
        let committer = PartCommitter {
            key: self.key,
            seed: self.seed,
            parts: &ids,
            vectors: &self.view.vectors,
            read_vector,
            page_sum: self.page_sum,
            max_batch_bytes: self.max_batch_bytes,
        };
        let ViewCommitments { hints, points } = match claims {
            Some(claims) => committer.check_commitments(&claims).map(|()| claims)?,
            None => committer.compute_commitments()?,
        };
        let mut parts = Vec::from_iter((0..ids.len()).map(|index| StoredPart {
            commitments: Vec::from_iter(points[index..].iter().step_by(ids.len()).copied()),
            ..StoredPart::default()
        }));
        for (part, rows) in parts
            .iter_mut()
            .zip(unit_rows.unwrap_or_default().chunks(page_rows))
        {
            part.rows = match self.run_bounds.is_some() {
                true => RowList::for_run(rows),
                false => RowList::for_unit(rows),
            };
        }
        let pack_pages = |vector: &VectorIndex| {
            let values = read_vector(*vector)?;
            let pack_page =
                |start| (self.pack_page)(values.as_slice().slice(start..start + page_rows));
            Ok(Vec::from_iter(
                (0..values.len()).step_by(page_rows).map(pack_page),
            ))
        };
        let stored_vectors = self.view.vectors.par_iter().filter(|_| unit_rows.is_none());
        for pages in stored_vectors
            .map(pack_pages)
            .collect::<Result<Vec<_>, StorageError>>()?
        {
            (parts.iter_mut().zip(pages)).for_each(|(part, values)| part.values.push(values));
        }
        let data = self.build_tree(separators, ids.into_iter().zip(parts).collect());
        Ok(ViewData { hints, ..data })
    }

    pub fn build_tree(
        &self,
        separators: Vec<Separator>,
        parts: BTreeMap<PartId, StoredPart>,
    ) -> ViewData {
        let (view, seed) = (self.view, self.seed);
        let content = Digest::hash_bytes(
            "tallyhouse/view-parts/v2",
            &codec::encode(&(&separators, &parts)),
        );
        let vector_trees = (parts.iter()).map(|(id, x)| {
            (
                *id,
                OpenedVectors::new(&view.vectors, &x.commitments, |_| false),
            )
        });
        let (geometry, key_count) = (self.key.geometry(), view.layout.get_keys().len());
        let tree = PartTree::with_bounds(
            geometry,
            &seed,
            content,
            key_count,
            separators,
            self.run_bounds.clone().unwrap_or_default(),
            vector_trees,
        );
        ViewData {
            tree,
            parts,
            hints: Vec::new(),
        }
    }

    /// Returns every page, and then the blocks and the segment that a query is likely to read whole. Each adds
    /// about 70% to the cost of its pages. The choice depends only on the first key's separators, so
    /// it reveals nothing more.
    fn list_parts(&self, separators: &[Separator]) -> Vec<PartId> {
        let (fanout, page_count) = (self.key.geometry().fanout(), separators.len() + 1);
        let is_read_whole = |separators: &[Separator]| {
            let ranges = Vec::from_iter(separators.iter().map(Separator::to_range));
            let has_frequent_value = (ranges.windows(ranges.len().div_ceil(2)))
                .any(|run| run[0].low[0] == run[run.len() - 1].high[0]);
            self.view.layout.get_rollup().is_some()
                || page_count > fanout && (self.view.has_range_key || has_frequent_value)
        };
        let first_pages = (0..page_count / fanout).map(|block| block * fanout);
        let blocks = first_pages
            .filter(|page| is_read_whole(&separators[*page..][..fanout - 1]))
            .map(PartId::from_block);
        // The queries of an index by several columns, besides the day, select short ranges.
        if self.run_bounds.is_some()
            && self.view.layout.get_keys().len() <= 2
            && is_read_whole(separators)
        {
            let levels = [Level::Page, Level::Block, Level::Segment].into_iter();
            return Vec::from_iter(
                levels.flat_map(|x| PartId::SEGMENT.iter_parts(self.key.geometry(), x)),
            );
        }
        Vec::from_iter((0..page_count).map(PartId::from_page).chain(blocks))
    }
}
