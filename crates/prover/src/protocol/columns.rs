//! Builds the columns that no caller supplies: public columns, next rows, look-ups and derived
//! columns.

use rayon::prelude::*;
use tallyhouse_field::{Backend, Scalar, ScalarExt, prefetch};
use tallyhouse_primitives::{I256, IntSlice, IntVector};
use tallyhouse_proof::{
    layout::{Layout, LookupGroup, find_column_end},
    program::{Column, Expr, Table},
    relation::{Claim, ClaimKind},
};

use super::sender::Sender;
use crate::{
    Assignment, ValueVector, Values,
    columns::ColumnData,
    kernels::{Indexes, evaluate_columns, evaluate_integers},
};

/// Stands for a look-up index that is out of range, which only a false witness has.
const INVALID_INDEX: i32 = i32::MAX;
/// Small enough for a block of indexes to stay in the first-level cache.
const BLOCK_ROWS: usize = 1 << 10;
const MIN_TASK_BLOCKS: usize = 64;

/// The owned data behind the columns of all tables. Those of other shares have no columns.
pub(super) struct DerivedColumns {
    /// By table and column. `None` for a column that is borrowed as it is.
    columns: Vec<Vec<Option<ValueVector>>>,
    /// The index on the first `row_count` rows of each look-up group of the share.
    pub lookup_indexes: Vec<Indexes>,
}

impl DerivedColumns {
    pub fn new(sender: &mut Sender, layout: &Layout, assignment: &Assignment) -> Self {
        let tables = &layout.program.tables;
        let own_tables = layout.program.get_share_tables(sender.get_share_index());
        let derive_table = |(index, table): (usize, &Table)| {
            let columns = table.columns().iter();
            let columns = columns.filter(|_| own_tables.contains(&index));
            (columns.map(|column| derive_column(layout, assignment, table, column))).collect()
        };
        let mut derived = Self {
            columns: tables.iter().enumerate().map(derive_table).collect(),
            lookup_indexes: Vec::new(),
        };
        for group in (layout.lookup_groups.iter()).filter(|x| own_tables.contains(&x.table)) {
            let table = &tables[group.table];
            let data = derived.list_table_columns(layout, assignment, group.table);
            let indexes = compute_indexes(sender.backend, table, &data, group);
            for (column, slot) in table
                .columns()
                .iter()
                .zip(&mut derived.columns[group.table])
            {
                if let Column::Lookup { index, values } = column
                    && (*index, values.len()) == (group.index, group.entries.len())
                {
                    *slot = Some(gather_values(values, &indexes).into());
                }
            }
            derived.lookup_indexes.push(indexes);
        }
        for (table_index, table) in own_tables.clone().zip(&tables[own_tables]) {
            for (index, column) in table.columns().iter().enumerate() {
                if let Column::Derived(definition) = *column {
                    let row_count = find_column_end(layout.geometry, layout.program, table, column);
                    let data = derived.list_table_columns(layout, assignment, table_index);
                    let values = evaluate_rows(sender.backend, table, &data, definition, row_count);
                    #[cfg(test)]
                    let values = intercept_column(sender, values);
                    derived.columns[table_index][index] = Some(values);
                }
            }
        }
        derived
    }

    pub fn list_table_columns<'a>(
        &'a self,
        layout: &Layout<'a>,
        assignment: &Assignment<'a>,
        table: usize,
    ) -> Vec<ColumnData<'a>> {
        (layout.program.tables[table].columns().iter())
            .zip(&self.columns[table])
            .map(|(column, derived)| match (column, derived) {
                (_, Some(values)) => values.as_values().into(),
                (Column::Committed(vector), _) => {
                    assignment.get_column(layout.geometry, layout.program, *vector)
                }
                (Column::Explicit(values), _) => Values::Int(values.as_slice()).into(),
                _ => ColumnData::default(),
            })
            .map(|column| clip_column(column, layout.program.tables[table].row_count()))
            .collect()
    }
}

/// Returns the value of a claim that is a factor of a product: a column at a point.
pub(super) fn evaluate_claim(
    backend: Backend,
    layout: &Layout,
    assignment: &Assignment,
    claim: &Claim,
) -> Scalar {
    let column = assignment.get_column(layout.geometry, layout.program, claim.vector);
    if column.chunks.iter().all(|(_, values)| values.is_empty()) {
        return Scalar::default();
    }
    let shifted = (claim.kind == ClaimKind::Next).then(|| shift_column(&column));
    let column = shifted.as_ref().map_or(column, |x| x.as_values().into());
    evaluate_columns(backend, &[&column], &claim.point)[0]
}

/// Returns `expression` on the first `row_count` rows. Values above 32 bits are far slower.
fn evaluate_rows(
    backend: Backend,
    table: &Table,
    columns: &[ColumnData],
    expression: Expr,
    row_count: usize,
) -> ValueVector {
    if let Some(values) = evaluate_integers(backend, table, columns, expression, row_count) {
        return values.into();
    }
    let evaluate_row =
        |row| table.evaluate_nodes(|x, _| columns[x].get_value(row))[expression.index()];
    ValueVector::Field((0..row_count).into_par_iter().map(evaluate_row).collect())
}

#[cfg(test)]
fn intercept_column(sender: &mut Sender, values: ValueVector) -> ValueVector {
    let rows = 0..values.as_values().len();
    let honest = Vec::from_iter(rows.map(|row| values.as_values().get_padded(row)));
    let mut changed = honest.clone();
    (sender.interceptor)(super::sender::MessageKind::DerivedColumn, &mut changed);
    if changed == honest {
        values
    } else {
        ValueVector::Field(changed)
    }
}

/// Drops empty chunks, and false padding that lies outside the table.
fn clip_column(mut column: ColumnData, row_count: usize) -> ColumnData {
    column.chunks.retain_mut(|(start, values)| {
        *values = values.slice(0..row_count.saturating_sub(*start));
        !values.is_empty()
    });
    column
}

fn derive_column(
    layout: &Layout,
    assignment: &Assignment,
    table: &Table,
    column: &Column,
) -> Option<ValueVector> {
    match column {
        Column::Next(vector) => {
            let data = assignment.get_column(layout.geometry, layout.program, *vector);
            Some(shift_column(&data))
        }
        Column::Indicator(ranges) => {
            let mut values = vec![0; ranges.last().map_or(0, |range| range.end)];
            (ranges.iter()).for_each(|range| values[range.clone()].fill(1));
            Some(IntVector::U8(values).into())
        }
        Column::IndexBits { shift, width } => {
            let mask = (1 << width) - 1;
            let values = (0..table.row_count() as i32).map(|row| (row >> shift) & mask);
            Some(IntVector::I32(values.collect()).into())
        }
        Column::Committed(_) | Column::Explicit(_) | Column::Lookup { .. } | Column::Derived(_) => {
            None
        }
    }
}

/// Returns `column` without its first row.
fn shift_column(column: &ColumnData) -> ValueVector {
    if let [(0, Values::Int(values))] = column.chunks[..] {
        return values.slice(1..values.len()).to_vector().into();
    }
    let mut integers = vec![I256::ZERO; column.get_end()];
    for (start, values) in &column.chunks {
        match values {
            Values::Int(values) => {
                (integers[*start..].iter_mut().zip(values.iter())).for_each(|(x, y)| *x = y);
            }
            // Only a witness holds field elements, and it is a single chunk.
            Values::Field(values) => {
                return ValueVector::Field(values.iter().skip(1).copied().collect());
            }
        }
    }
    IntVector::from_values(integers.get(1..).unwrap_or_default()).into()
}

fn compute_indexes(
    backend: Backend,
    table: &Table,
    columns: &[ColumnData],
    group: &LookupGroup,
) -> Indexes {
    let (constant, terms) = table.expand_affine(group.index);
    let to_index = |value: Scalar| i32::try_from(value.to_i256()).unwrap_or(INVALID_INDEX);
    // The rows after `row_count` have the index `constant`. There are none unless it is in range.
    let offset = if group.row_count < table.row_count() {
        to_index(constant)
    } else {
        0
    };
    let first_term = constant - Scalar::from_i64(offset.into());
    let differences = compute_narrow_sums(backend, first_term, &terms, columns, group.row_count);
    let differences = differences.unwrap_or_else(|| {
        let compute_row = |row| {
            let products = (terms.iter()).map(|(column, x)| columns[*column].get_value(row) * x);
            to_index(products.sum::<Scalar>() + constant).wrapping_sub(offset)
        };
        (0..group.row_count).map(compute_row).collect()
    });
    Indexes {
        offset,
        differences,
    }
}

/// A wrapping integer type.
pub(super) trait Word: Copy + Default + Send + Sync {
    fn truncate(value: i64) -> Self;
    fn add_product(self, left: Self, right: Self) -> Self;
}

macro_rules! implement_word {
    ($($word:ty),*) => {$(
        impl Word for $word {
            #[inline(always)]
            fn truncate(value: i64) -> Self {
                value as Self
            }
            #[inline(always)]
            fn add_product(self, left: Self, right: Self) -> Self {
                self.wrapping_add(left.wrapping_mul(right))
            }
        }
    )*};
}

implement_word!(i32, i64);

/// Computes `constant` plus `terms` in wrapping arithmetic, or returns `None` if a column or a
/// coefficient is wider than 64 bits.
///
/// An index that is in range as an integer is equal to its residue. For any other, the proof fails
/// whatever this function returns.
pub(super) fn compute_narrow_sums<W: Word>(
    backend: Backend,
    constant: Scalar,
    terms: &[(usize, Scalar)],
    columns: &[ColumnData],
    row_count: usize,
) -> Option<Vec<W>> {
    let narrow = |value: &Scalar| i64::try_from(value.to_i256()).ok().map(W::truncate);
    let constant = narrow(&constant)?;
    let terms = terms
        .iter()
        .map(|(column, x)| Some((&columns[*column], narrow(x)?)));
    let terms: Vec<_> = terms.collect::<Option<_>>()?;
    let mut differences = vec![W::default(); row_count];
    let blocks = differences
        .par_chunks_mut(BLOCK_ROWS)
        .with_min_len(MIN_TASK_BLOCKS);
    blocks.enumerate().try_for_each(|(block, sums)| {
        backend.vectorize(
            #[inline(always)]
            || {
                sums.fill(constant);
                for (column, factor) in &terms {
                    add_column(sums, block * BLOCK_ROWS, *factor, column)?;
                }
                Some(())
            },
        )
    })?;
    Some(differences)
}

/// Adds `factor` times the rows from `first_row` on to `sums`, unless the column is wide.
#[inline(always)]
fn add_column<W: Word>(
    sums: &mut [W],
    first_row: usize,
    factor: W,
    column: &ColumnData,
) -> Option<()> {
    let end = first_row + sums.len();
    let first = (column.chunks).partition_point(|(start, x)| start + x.len() <= first_row);
    for (start, values) in column.chunks[first..].iter().take_while(|x| x.0 < end) {
        let sums = &mut sums[start.saturating_sub(first_row)..];
        match values.slice(first_row.saturating_sub(*start)..end - start) {
            Values::Int(IntSlice::U8(x)) => add_scaled(sums, factor, x),
            Values::Int(IntSlice::U16(x)) => add_scaled(sums, factor, x),
            Values::Int(IntSlice::I32(x)) => add_scaled(sums, factor, x),
            Values::Int(IntSlice::I64(x)) => add_scaled(sums, factor, x),
            Values::Int(IntSlice::Wide(_)) | Values::Field(_) => return None,
        }
    }
    Some(())
}

#[inline(always)]
fn add_scaled<W: Word, T: Copy + Into<i64>>(sums: &mut [W], factor: W, values: &[T]) {
    prefetch(values, BLOCK_ROWS, values.len());
    for (sum, value) in sums.iter_mut().zip(values) {
        *sum = sum.add_product(factor, W::truncate((*value).into()));
    }
}

/// Returns the look-up column of `values`. An index out of range reads zero.
fn gather_values(values: &IntVector, indexes: &Indexes) -> IntVector {
    fn gather<T: Copy + Default + Send + Sync>(values: &[T], indexes: &Indexes) -> Vec<T> {
        let mut results = vec![T::default(); indexes.differences.len()];
        let blocks = results
            .par_chunks_mut(BLOCK_ROWS)
            .with_min_len(MIN_TASK_BLOCKS);
        (blocks.zip(indexes.differences.par_chunks(BLOCK_ROWS))).for_each(
            |(results, differences)| {
                prefetch(differences, BLOCK_ROWS, BLOCK_ROWS);
                let offset = indexes.offset;
                for (result, difference) in results.iter_mut().zip(differences) {
                    let index = difference.wrapping_add(offset) as usize;
                    *result = values.get(index).copied().unwrap_or_default();
                }
            },
        );
        results
    }
    match values {
        IntVector::U8(values) => IntVector::U8(gather(values, indexes)),
        IntVector::U16(values) => IntVector::U16(gather(values, indexes)),
        IntVector::I32(values) => IntVector::I32(gather(values, indexes)),
        IntVector::I64(values) => IntVector::I64(gather(values, indexes)),
        IntVector::Wide(values) => IntVector::Wide(gather(values, indexes)),
    }
}
