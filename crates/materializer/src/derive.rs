//! The derivation of a view from a unit. Every holder computes the same bytes.

use std::sync::Arc;

use rayon::prelude::*;
use tallyhouse_commit::ProverKey;
use tallyhouse_primitives::{Geometry, I256, IntSlice, IntVector, Level, match_int_slice};
use tallyhouse_schema::{DayRange, UnitInfo, VectorIndex};
use tallyhouse_storage::{PackedVector, StorageError, UnitReader};
use tallyhouse_views::{Part, PartBounds, PartTree, ViewRows};

use crate::{
    PreparedView, ViewCommitments, ViewData,
    commitments::PartCommitter,
    data::PartSecret,
    rows::{group_rows, merge_groups, sort_rows},
};

/// A block of a segment, with its own data of one view if that is available.
pub type BlockView<'a> = (UnitReader<'a>, Option<Arc<ViewData>>);

/// The rows of a view, before they are cut into parts.
enum SortedRows {
    /// Indexes of the unit's rows.
    Permutation(Vec<u32>),
    /// One for each of the layout's vectors.
    Groups(Vec<IntVector>),
}

impl ViewData {
    /// Derives `view` from a full `unit`, on the current Rayon pool. A view that would be larger
    /// than the unit has no parts, and no cover of it is valid.
    ///
    /// Another holder's untrusted `claims` lower the cost if they are right, and are an error if not.
    pub fn derive(
        key: &ProverKey,
        unit: &UnitReader,
        view: &PreparedView,
        claims: Option<ViewCommitments>,
    ) -> Result<Self, StorageError> {
        let (geometry, table) = (key.geometry(), &view.table_layout);
        let sort_vector = view.layout.find_sort_vector(table);
        let rows = match &view.layout.rows {
            ViewRows::Permuted(_) => {
                let mut rows = Vec::from_iter(0..unit.info().row_count);
                if let Some(vector) = sort_vector {
                    let codes = unit.read_dense_vector(vector)?;
                    sort_rows(&mut rows, codes.as_slice());
                }
                SortedRows::Permutation(rows)
            }
            ViewRows::Grouped(rollup) => {
                let page_rows = geometry.row_capacity(Level::Page);
                SortedRows::Groups(group_rows(unit, table, rollup, page_rows)?)
            }
        };
        Self::commit_rows(key, unit, view, rows, claims)
    }

    /// Returns the same as [`Self::derive`] for a segment. For a materialized view, it reads only the
    /// rows of those `blocks` that come without their own data.
    pub fn merge_blocks(
        key: &ProverKey,
        segment: &UnitReader,
        view: &PreparedView,
        blocks: &[BlockView<'_>],
    ) -> Result<Self, StorageError> {
        let Some(rollup) = view.layout.get_rollup() else {
            return Self::derive(key, segment, view, None);
        };
        let page_rows = key.geometry().row_capacity(Level::Page);
        let read_groups = |(block, data): &BlockView<'_>| match data
            .as_ref()
            .filter(|data| !data.secrets.is_empty())
        {
            Some(data) => Ok(data.read_groups(key.geometry())),
            None => group_rows(block, &view.table_layout, rollup, page_rows),
        };
        let parts: Vec<_> = blocks
            .par_iter()
            .map(read_groups)
            .collect::<Result<_, _>>()?;
        let groups = merge_groups(&parts, rollup.key_vectors.len(), page_rows);
        Self::commit_rows(key, segment, view, SortedRows::Groups(groups), None)
    }

    fn commit_rows(
        key: &ProverKey,
        unit: &UnitReader,
        view: &PreparedView,
        rows: SortedRows,
        claims: Option<ViewCommitments>,
    ) -> Result<Self, StorageError> {
        let (geometry, table) = (key.geometry(), &view.table_layout);
        let vectors = view.layout.list_vectors(table);
        let sort_vector = view.layout.find_sort_vector(table);
        if let SortedRows::Groups(groups) = &rows
            && groups[0].len() * groups.len()
                > unit.info().row_count as usize * table.vector_count()
        {
            return Ok(Self::default());
        }
        let read_vector = |index: usize| match &rows {
            SortedRows::Permutation(rows) => unit.gather_vector(vectors[index], rows),
            SortedRows::Groups(groups) => Ok(groups[index].clone()),
        };
        let find_vector = |vector: Option<VectorIndex>| {
            let index = vectors.iter().position(|other| Some(*other) == vector);
            index.map(read_vector).transpose()
        };
        let day_vectors = table.find_day_vectors();
        let keys = SortKeys {
            row_count: match &rows {
                SortedRows::Permutation(rows) => rows.len(),
                SortedRows::Groups(groups) => groups[0].len(),
            },
            codes: find_vector(sort_vector)?,
            days: find_vector(day_vectors.map(|(days, _)| days))?,
            day_validity: find_vector(day_vectors.and_then(|(_, validity)| validity))?,
        };
        let (mut parts, mut secrets) = keys.cut_parts(geometry, unit.info());

        let committer = PartCommitter {
            key,
            seed: unit.derive_seed(view.layout_digest),
            parts: &parts,
            vectors: &vectors,
            read_vector: &read_vector,
        };
        let commitments = match claims {
            Some(claims) => committer.check_commitments(&claims).map(|()| claims)?,
            None => committer.compute_commitments()?,
        };
        let page_counts = Vec::from_iter(parts.iter().map(|part| committer.count_pages(part)));
        let (mut wholes, mut pages) =
            (commitments.parts.into_iter(), commitments.pages.into_iter());
        for vector in &vectors {
            for ((part, secret), page_count) in parts.iter_mut().zip(&mut secrets).zip(&page_counts)
            {
                (part.commitments).extend(wholes.next().map(|commitment| (*vector, commitment)));
                (secret.page_commitments).push(pages.by_ref().take(*page_count).collect());
            }
        }
        let groups = match &rows {
            SortedRows::Permutation(_) => &[][..],
            SortedRows::Groups(groups) => groups,
        };
        let pack_part = |(part, secret): (&Part, &mut PartSecret)| {
            let rows = secret.first_row..secret.first_row + geometry.row_capacity(part.level);
            let pack =
                |values: &IntVector| PackedVector::new(values.as_slice().slice(rows.clone()));
            secret.groups = groups.iter().map(pack).collect();
        };
        parts.iter().zip(&mut secrets).for_each(pack_part);
        Ok(Self {
            tree: PartTree::new(parts),
            secrets,
        })
    }
}

/// The vectors of a view's sorted rows from which the bounds of parts follow, if it has them.
struct SortKeys {
    row_count: usize,
    codes: Option<IntVector>,
    days: Option<IntVector>,
    day_validity: Option<IntVector>,
}

impl SortKeys {
    fn get_code(&self, row: usize) -> u32 {
        (self.codes.as_ref()).map_or(0, |codes| codes.as_slice().get_padded(row).as_u32())
    }

    /// Returns the first row whose code is at least `code`.
    fn find_first_row(&self, code: u32) -> usize {
        let codes = self
            .codes
            .as_ref()
            .map_or(IntSlice::U8(&[]), IntVector::as_slice);
        fn find<T: Copy + Into<I256>>(codes: &[T], code: u32) -> usize {
            codes.partition_point(|other| (*other).into().as_u32() < code)
        }
        match_int_slice!(codes, codes => find(codes, code))
    }

    fn bound_days(&self, rows: std::ops::Range<usize>) -> Option<DayRange> {
        let days = self.days.as_ref()?.as_slice();
        let validity = self.day_validity.as_ref().map(IntVector::as_slice);
        let valid_rows = rows.filter(|row| validity.is_none_or(|x| x.get_padded(*row) == 1));
        let ranges = valid_rows.map(|row| DayRange::from_day(days.get_padded(row).as_i32()));
        Some(ranges.fold(DayRange::EMPTY, DayRange::union))
    }

    /// Returns parts without commitments. A block takes one commitment in an answer where its
    /// pages take many, so one is cut wherever a single code fills three quarters of it.
    fn cut_parts(&self, geometry: Geometry, unit: UnitInfo) -> (Vec<Part>, Vec<PartSecret>) {
        let block_rows = geometry.row_capacity(Level::Block);
        let (mut parts, mut secrets) = (Vec::new(), Vec::new());
        let mut start = 0;
        while start < self.row_count {
            let code = self.get_code(start);
            let is_block = unit.level == Level::Segment
                && start + block_rows <= self.row_count
                && self.get_code(start + block_rows / 4 * 3 - 1) == code;
            let level = if is_block { Level::Block } else { Level::Page };
            let end = start + geometry.row_capacity(level);
            // The outer bounds reveal nothing, since the last page may hold a single group.
            let is_last = end == self.row_count;
            let bounds = PartBounds {
                min_code: if start == 0 { 0 } else { code },
                max_code: if is_last {
                    u32::MAX
                } else {
                    self.get_code(end - 1)
                },
                days: (self.bound_days(start..end).filter(|_| !is_last)).unwrap_or(unit.days),
            };
            secrets.push(PartSecret {
                first_row: start,
                earlier_row_count: start.saturating_sub(self.find_first_row(code)),
                ..PartSecret::default()
            });
            parts.push(Part {
                level,
                bounds,
                commitments: Vec::new(),
            });
            start = end;
        }
        (parts, secrets)
    }
}
