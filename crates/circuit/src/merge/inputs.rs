//! The outputs of pieces, as tables of the final step.

use std::ops::Range;

use tallyhouse_plan::Interval;
use tallyhouse_primitives::{Geometry, Level};
use tallyhouse_proof::{Column, UnitShape};

use crate::{
    VerifiedPiece,
    builder::{Builder, Wire},
    gadgets::{GroupLayout, GroupShape, Rows},
    interval::unite_bounds,
    piece::outputs::OutputTable,
};

/// More sparse outputs than this share one table, at the price of padding each to whole pages.
const MAX_SEPARATE_TABLES: usize = 16;

/// One output table of one piece.
pub(super) struct PieceTable<'p> {
    table: &'p OutputTable,
    /// The parts of each column, which are its pages.
    columns: Vec<Range<usize>>,
}

/// The union of the same output table of all pieces.
pub(super) struct MergedInput<'a> {
    pub shape: GroupShape,
    pub extreme_bounds: Vec<Interval>,
    /// Rows, and their extremes.
    pub sources: Vec<(Rows<'a>, Vec<Wire<'a>>)>,
}

/// Returns, for each output table, its instance in each piece that has outputs. Parts are numbered
/// in the order of pieces, columns and pages.
pub(super) fn list_piece_tables<'p>(pieces: &[&'p VerifiedPiece]) -> Vec<Vec<PieceTable<'p>>> {
    let mut instances = Vec::new();
    let mut part_count = 0;
    for piece in pieces {
        instances.resize_with(instances.len().max(piece.tables.len()), Vec::new);
        let mut parts = piece.commitments.iter().map(|pages| {
            part_count += pages.len();
            part_count - pages.len()..part_count
        });
        for (table, instances) in piece.tables.iter().zip(&mut instances) {
            let column_count = table.list_column_bounds().len();
            let columns = parts.by_ref().take(column_count).collect();
            instances.push(PieceTable { table, columns });
        }
    }
    instances
}

impl<'a> MergedInput<'a> {
    pub fn new(builder: &'a Builder<'a>, instances: &[PieceTable]) -> Self {
        let has_many_instances = instances.len() > MAX_SEPARATE_TABLES;
        let shares_table =
            |left: &OutputTable, right: &OutputTable| match (left.layout, right.layout) {
                (GroupLayout::Dense, GroupLayout::Dense) => {
                    left.shape.key_bounds == right.shape.key_bounds
                        && (has_many_instances || left.extreme_bounds.is_empty())
                }
                (GroupLayout::Sparse { .. }, GroupLayout::Sparse { .. }) => has_many_instances,
                _ => false,
            };
        let mut batches: Vec<Vec<&PieceTable>> = Vec::new();
        for instance in instances {
            match batches
                .iter_mut()
                .find(|x| shares_table(x[0].table, instance.table))
            {
                Some(batch) => batch.push(instance),
                None => batches.push(vec![instance]),
            }
        }
        let (shape, extreme_bounds) = merge_bounds(&Vec::from_iter(instances));
        Self {
            shape,
            extreme_bounds,
            sources: batches.iter().map(|x| read_batch(builder, x)).collect(),
        }
    }

    pub fn list_rows(&self) -> Vec<Rows<'a>> {
        self.sources.iter().map(|(rows, _)| rows.clone()).collect()
    }
}

impl PieceTable<'_> {
    fn list_pages(&self, geometry: Geometry, column: usize) -> Vec<(UnitShape, usize)> {
        let pages = UnitShape::list_pages(geometry, self.table.count_rows());
        pages
            .into_iter()
            .zip(self.columns[column].clone())
            .collect()
    }
}

fn merge_bounds(instances: &[&PieceTable]) -> (GroupShape, Vec<Interval>) {
    let shape = GroupShape::merge(instances.iter().map(|x| &x.table.shape));
    let extreme_bounds = instances.iter().map(|x| x.table.extreme_bounds.clone());
    (shape, unite_bounds(extreme_bounds))
}

/// Reads compatible instances as one table. Dense sums are added cell by cell, which costs no
/// rows. Everything else is concatenated.
fn read_batch<'a>(builder: &'a Builder<'a>, batch: &[&PieceTable]) -> (Rows<'a>, Vec<Wire<'a>>) {
    let geometry = builder.geometry;
    let (shape, extreme_bounds) = merge_bounds(batch);
    let merged = OutputTable {
        shape,
        extreme_bounds,
        layout: batch[0].table.layout,
    };
    let is_dense = merged.layout == GroupLayout::Dense;
    let is_additive = is_dense && merged.extreme_bounds.is_empty();
    let summands = Vec::from_iter(batch.chunks(if is_additive { 1 } else { batch.len() }));
    let page_rows = geometry.row_capacity(Level::Page);
    let row_count = (summands[0].iter()).fold(0usize, |end, instance| {
        end.next_multiple_of(page_rows) + instance.table.count_rows()
    });
    let table = builder.add_table("piece outputs", row_count);
    let read_column = |(column, bounds): (usize, Interval)| {
        let add_summand = |sum: Wire<'a>, instances: &&[&PieceTable]| {
            let pages = instances
                .iter()
                .flat_map(|x| x.list_pages(geometry, column));
            sum + table.read_column(Column::Committed(builder.add_input(pages)), bounds)
        };
        (summands.iter().fold(table.add_constant(0), add_summand)).with_bounds(bounds)
    };
    let column_bounds = merged.list_column_bounds().into_iter();
    let mut columns = column_bounds.enumerate().map(read_column);
    let keys = match is_dense {
        true => merged.shape.read_dense_keys(table),
        false => columns
            .by_ref()
            .take(merged.shape.key_bounds.len())
            .collect(),
    };
    let rows = Rows {
        table,
        row_count,
        keys,
        sums: columns
            .by_ref()
            .take(merged.shape.sum_bounds.len())
            .collect(),
        has_unproved_sums: !is_dense,
    };
    (rows, columns.collect())
}
