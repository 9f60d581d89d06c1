//! The committed pages that a merge or a final step reads, and their secrets.

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyhouse_commit::Commitment;
use tallyhouse_plan::Interval;
use tallyhouse_primitives::{Geometry, IntVector, Level};
use tallyhouse_proof::{CommittedPage, InputUnit, check_length, program::limits};

use super::ranges::{Cut, KeyRange, Side};
use crate::{
    CircuitError, PieceSecret, QueryCircuit, VerifiedPiece,
    gadgets::GroupLayout,
    interval::{IntervalExt, unite_bounds},
    partial::OutputTable,
    piece::secret::SecretColumn,
};

/// The partial tables that a merge or a final step reads.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct MergeStatement {
    pub(crate) pieces: Vec<Arc<VerifiedPiece>>,
    /// Restricts a final step to some of the groups.
    pub(crate) range: Option<KeyRange>,
}

/// The values and the blinder of each page that a [`MergeStatement`] reads.
#[derive(Clone, Serialize, Deserialize)]
pub struct MergeSecret(Vec<SecretColumn>);

/// The pages of one output table of one piece that a statement reads.
pub(super) struct TableSlice<'a> {
    /// The index among the tables of all pieces.
    pub index: usize,
    /// 0 for the totals, and from 1 on for the histograms.
    pub partial: usize,
    pub table: &'a OutputTable,
    pub pages: Range<usize>,
    /// The pages whose sums the statement proves to be zero.
    pub empty_pages: Range<usize>,
    piece: usize,
    first_column: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PageId {
    Output {
        piece: usize,
        column: usize,
        page: usize,
    },
    /// With an index into [`Cut::commitments`].
    Cut(Side, usize),
}

pub(super) struct Page {
    pub id: PageId,
    pub row_count: usize,
    bounds: Interval,
    pub commitment: Commitment,
}

impl TableSlice<'_> {
    pub fn get_page_id(&self, column: usize, page: usize) -> PageId {
        PageId::Output {
            piece: self.piece,
            column: self.first_column + column,
            page,
        }
    }

    pub fn list_sum_columns(&self) -> Range<usize> {
        let first = self.table.count_key_columns();
        first..first + self.table.shape.sum_bounds.len()
    }
}

impl MergeStatement {
    pub fn new(pieces: Vec<Arc<VerifiedPiece>>) -> Self {
        Self {
            pieces,
            range: None,
        }
    }

    /// Returns a public bound on the groups of any one table of the merge.
    pub fn count_input_groups(&self) -> usize {
        let count_groups =
            |piece: &Arc<VerifiedPiece>| piece.tables.iter().map(|x| x.shape.max_group_count).max();
        self.pieces
            .iter()
            .filter_map(count_groups)
            .fold(0, usize::saturating_add)
    }

    /// Returns the pages that the statement reads. `secrets` has one entry for each piece.
    pub fn select_secret(
        &self,
        geometry: Geometry,
        secrets: &[&PieceSecret],
    ) -> Result<MergeSecret, CircuitError> {
        self.select_pages(geometry, secrets, |_, _| None)
    }

    pub(super) fn select_pages<'s>(
        &self,
        geometry: Geometry,
        secrets: &[&PieceSecret],
        get_cut_page: impl Fn(Side, usize) -> Option<&'s SecretColumn>,
    ) -> Result<MergeSecret, CircuitError> {
        check_length("secrets", self.pieces.len(), secrets.len())?;
        for (secret, piece) in secrets.iter().zip(&self.pieces) {
            secret.list_tables(piece)?;
        }
        let page_rows = geometry.row_capacity(Level::Page);
        let select_page = |page: Page| match page.id {
            PageId::Output {
                piece,
                column,
                page,
            } => {
                let SecretColumn { values, blinders } = &secrets[piece].columns[column];
                let rows = page * page_rows..(page + 1) * page_rows;
                let blinders = vec![blinders[page]];
                Some(SecretColumn::new(values.as_slice().slice(rows), blinders))
            }
            PageId::Cut(side, index) => get_cut_page(side, index).cloned(),
        };
        let pages: Option<_> = (self.list_pages(geometry).into_iter().map(select_page)).collect();
        (pages.map(MergeSecret)).ok_or(CircuitError::InvalidSecret("it lacks the pages of a cut"))
    }

    /// Checks everything that the other methods rely on. A statement may come from another node.
    pub(crate) fn check_shape(&self, query: &QueryCircuit) -> Result<(), CircuitError> {
        let is_foreign = |piece: &Arc<VerifiedPiece>| !has_valid_shape(piece, query);
        if let Some(index) = self.pieces.iter().position(is_foreign) {
            return Err(CircuitError::ForeignPiece { index });
        }
        let page_rows = query.geometry.row_capacity(Level::Page);
        let tables = self.pieces.iter().flat_map(|piece| &piece.tables);
        let page_counts = Vec::from_iter(tables.map(|x| x.count_rows().div_ceil(page_rows)));
        let key_count = query.plan.group_keys.len();
        if self.range.is_some() && key_count > query.partials.group_key_count {
            return Err(CircuitError::MalformedProof(
                "a key range has more keys than the pieces",
            ));
        }
        (self.range.as_ref()).map_or(Ok(()), |range| range.check_shape(&page_counts, key_count))
    }

    /// Returns one slice for each table of each piece.
    pub(super) fn list_slices(&self, geometry: Geometry) -> Vec<TableSlice<'_>> {
        let mut slices = Vec::new();
        for (piece, outputs) in self.pieces.iter().enumerate() {
            for (partial, (table, columns)) in outputs.iter_tables().enumerate() {
                let page_count = (table.count_rows()).div_ceil(geometry.row_capacity(Level::Page));
                let (pages, empty_pages) = match &self.range {
                    Some(range) => range.select_pages(slices.len(), page_count),
                    None => (0..page_count, page_count..page_count),
                };
                slices.push(TableSlice {
                    index: slices.len(),
                    partial,
                    table,
                    pages,
                    empty_pages,
                    piece,
                    first_column: columns.start,
                });
            }
        }
        slices
    }

    /// Returns the bounds of each group key in all pieces, and 0.
    pub(super) fn unite_key_bounds(&self) -> Vec<Interval> {
        let totals = self.pieces.iter().filter_map(|piece| piece.tables.first());
        let bounds = unite_bounds(totals.map(|table| table.shape.key_bounds.clone()));
        bounds.into_iter().map(Interval::include_zero).collect()
    }

    /// Returns the pages that the statement reads, sorted by id.
    pub(super) fn list_pages(&self, geometry: Geometry) -> Vec<Page> {
        let (page_rows, mut pages) = (geometry.row_capacity(Level::Page), Vec::new());
        let slices = self.list_slices(geometry);
        for slice in &slices {
            for (column, bounds) in slice.table.list_column_bounds().into_iter().enumerate() {
                let end = match slice.list_sum_columns().contains(&column) {
                    true => slice.empty_pages.end,
                    false => slice.pages.end,
                };
                let commitments = &self.pieces[slice.piece].commitments;
                pages.extend((slice.pages.start..end).map(|page| Page {
                    id: slice.get_page_id(column, page),
                    row_count: page_rows.min(slice.table.count_rows() - page * page_rows),
                    bounds,
                    commitment: commitments[slice.first_column + column][page],
                }));
            }
        }
        for (side, Cut { commitments, .. }) in self.range.iter().flat_map(KeyRange::iter_cuts) {
            let mask_bounds = std::iter::repeat_n(Interval::BOOLEAN, slices.len());
            let columns = (mask_bounds.chain(self.unite_key_bounds())).zip(commitments);
            pages.extend(columns.enumerate().map(|(index, (bounds, point))| Page {
                id: PageId::Cut(side, index),
                row_count: page_rows,
                bounds,
                commitment: *point,
            }));
        }
        pages
    }
}

impl MergeSecret {
    /// Returns the rows and the opening hint of each page of `statement`.
    pub(crate) fn open_pages(
        &self,
        query: &QueryCircuit,
        statement: &MergeStatement,
    ) -> Result<(Vec<IntVector>, Vec<InputUnit>), CircuitError> {
        statement.check_shape(query)?;
        let pages = statement.list_pages(query.geometry);
        check_length("secret pages", pages.len(), self.0.len())?;
        let open_page = |(page, secret): (&Page, &SecretColumn)| {
            check_length("blinders", 1, secret.blinders.len())?;
            secret.check_bounds(page.row_count, page.bounds)?;
            Ok(InputUnit::from(CommittedPage {
                commitment: page.commitment,
                blinder: secret.blinders[0],
            }))
        };
        let units: Result<_, CircuitError> = pages.iter().zip(&self.0).map(open_page).collect();
        units.map(|units| (self.pad_pages(query.geometry, statement), units))
    }

    /// Returns the rows of each page of `statement`, and checks nothing.
    pub(crate) fn pad_pages(
        &self,
        geometry: Geometry,
        statement: &MergeStatement,
    ) -> Vec<IntVector> {
        let pages = self.0.iter().zip(statement.list_pages(geometry));
        (pages.map(|(secret, page)| secret.pad_values(page.row_count))).collect()
    }
}

/// Returns whether `piece` has the tables, columns and pages of a piece of `query`.
fn has_valid_shape(piece: &VerifiedPiece, query: &QueryCircuit) -> bool {
    let (partials, page_rows) = (&query.partials, query.geometry.row_capacity(Level::Page));
    let key_count = partials.group_key_count;
    let is_valid_table = |(partial, (table, columns)): (usize, (&OutputTable, Range<usize>))| {
        let expected_counts = match partial {
            0 => [key_count, partials.sum_count, partials.extremes.len()],
            _ => [key_count + 1, 1, 0],
        };
        let shape = &table.shape;
        let bounds = [&shape.key_bounds, &shape.sum_bounds, &table.extreme_bounds];
        let has_pages = |pages: &Vec<_>| pages.len() == table.count_rows().div_ceil(page_rows);
        bounds.map(Vec::len) == expected_counts
            && bounds.into_iter().flatten().all(|x| x.min <= x.max)
            && match table.layout {
                GroupLayout::Dense => shape.pack_keys().count_bits() as usize <= limits::ROW_BITS,
                GroupLayout::Sparse { capacity } => (1..=1 << limits::ROW_BITS).contains(&capacity),
            }
            && (piece.commitments.get(columns)).is_some_and(|x| x.iter().all(has_pages))
    };
    piece.partials == *partials
        && [0, 1 + partials.histograms.len()].contains(&piece.tables.len())
        && piece.iter_tables().enumerate().all(is_valid_table)
}
