//! The outputs of pieces, as tables of a merge or a final step.

use tallyhouse_plan::Interval;
use tallyhouse_primitives::{CheckedSlice, InvariantError, Level};
use tallyhouse_proof::{Column, UnitShape};

use super::statement::{MergeStatement, Page, PageId, TableSlice};
use crate::{
    builder::{Builder, TableRef, Wire},
    gadgets::{GroupLayout, GroupShape, Rows},
    interval::unite_bounds,
    partial::{OutputTable, SourceRows, TableSources},
};

/// More sparse outputs than this share one table, at the price of padding each to whole pages.
const MAX_SEPARATE_TABLES: usize = 16;

/// Declares the pages of a statement as inputs of a program.
pub(super) struct PageReader<'a> {
    pub builder: &'a Builder<'a>,
    pages: Vec<Page>,
    /// The part index of the first page.
    first_part: usize,
}

impl<'a> PageReader<'a> {
    pub fn new(
        builder: &'a Builder<'a>,
        statement: &MergeStatement,
        first_part: usize,
    ) -> Result<Self, InvariantError> {
        Ok(Self {
            builder,
            pages: statement.list_pages(builder.geometry)?,
            first_part,
        })
    }

    /// Returns the part index after that of the last page.
    pub fn get_next_part(&self) -> usize {
        self.first_part + self.pages.len()
    }

    /// Returns the concatenation of the pages with `ids`, each extended to a full page.
    pub fn read_pages(
        &self,
        table: TableRef<'a>,
        ids: impl IntoIterator<Item = PageId>,
        bounds: Interval,
    ) -> Wire<'a> {
        let units = ids.into_iter().map_while(|id| {
            let index = self.pages.partition_point(|page| page.id < id);
            let page =
                (self.builder).require_item(self.pages.get(index).filter(|page| page.id == id))?;
            let (level, row_count) = (Level::Page, page.row_count);
            Some((UnitShape { level, row_count }, self.first_part + index))
        });
        table.read_column(Column::Committed(self.builder.add_input(units)), bounds)
    }

    /// Returns the sources of the totals and of each histogram, or none if no piece has outputs.
    pub fn read_tables(
        &self,
        statement: &MergeStatement,
    ) -> Result<Vec<TableSources<'a>>, InvariantError> {
        let mut slices = statement.list_slices(self.builder.geometry)?;
        slices.sort_by_key(|slice| slice.partial);
        let read_table = |instances: &[TableSlice]| {
            let merged = merge_tables(&Vec::from_iter(instances))?;
            let sources = match &statement.range {
                Some(range) => range.read_slices(self, instances, &merged)?,
                None => self.read_instances(instances)?,
            };
            let mut shape = merged.shape;
            if statement.range.is_some() {
                let row_count = sources.iter().map(|source| source.rows.row_count).sum();
                shape.max_group_count = shape.max_group_count.min(row_count);
            }
            Ok(TableSources {
                shape,
                extreme_bounds: merged.extreme_bounds,
                sources,
            })
        };
        let tables = slices.chunk_by(|left, right| left.partial == right.partial);
        tables.map(read_table).collect()
    }

    /// Reads all rows of the same output table of each piece.
    fn read_instances(
        &self,
        instances: &[TableSlice],
    ) -> Result<Vec<SourceRows<'a>>, InvariantError> {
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
        let mut batches: Vec<Vec<&TableSlice>> = Vec::new();
        for instance in instances {
            match batches.iter_mut().find(|batch| {
                (batch.first()).is_some_and(|x| shares_table(x.table, instance.table))
            }) {
                Some(batch) => batch.push(instance),
                None => batches.push(vec![instance]),
            }
        }
        batches.iter().map(|x| self.read_batch(x)).collect()
    }

    /// Reads compatible instances as one table. Dense sums are added cell by cell, which costs no
    /// rows. Everything else is concatenated.
    fn read_batch(&self, batch: &[&TableSlice]) -> Result<SourceRows<'a>, InvariantError> {
        let merged = merge_tables(batch)?;
        let is_dense = merged.layout == GroupLayout::Dense;
        let is_additive = is_dense && merged.extreme_bounds.is_empty();
        let summands = Vec::from_iter(batch.chunks(if is_additive { 1 } else { batch.len() }));
        let page_rows = self.builder.geometry.row_capacity(Level::Page);
        let row_count = (summands.try_get(0)?.iter()).fold(0usize, |end, instance| {
            end.next_multiple_of(page_rows) + instance.table.count_rows()
        });
        let table = self.builder.add_table("piece outputs", row_count);
        let read_column = |(column, bounds): (usize, Interval)| {
            let add_summand = |sum: Wire<'a>, instances: &&[&TableSlice]| {
                let ids = instances.iter().flat_map(|instance| {
                    (instance.pages.clone()).map(move |page| instance.get_page_id(column, page))
                });
                sum + self.read_pages(table, ids, bounds)
            };
            (summands.iter().fold(table.add_constant(0), add_summand)).with_bounds(bounds)
        };
        let column_bounds = merged.list_column_bounds().into_iter();
        let mut columns = column_bounds.enumerate().map(read_column);
        let keys = match is_dense {
            true => merged.shape.read_dense_keys(table),
            false => columns.by_ref().take(merged.count_key_columns()).collect(),
        };
        let rows = Rows {
            table,
            row_count,
            keys,
            sums: (columns.by_ref().take(merged.shape.sum_bounds.len())).collect(),
            has_unproved_sums: !is_dense,
        };
        let extremes = columns.map(|value| (value, None)).collect();
        Ok(SourceRows { rows, extremes })
    }
}

/// Returns the bounds of the union of `instances`, with the layout of the first.
fn merge_tables(instances: &[&TableSlice]) -> Result<OutputTable, InvariantError> {
    Ok(OutputTable {
        shape: GroupShape::merge(instances.iter().map(|x| &x.table.shape)),
        extreme_bounds: unite_bounds(instances.iter().map(|x| x.table.extreme_bounds.clone())),
        ..*instances.try_get(0)?.table
    })
}
