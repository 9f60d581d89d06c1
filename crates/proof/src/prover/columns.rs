//! Builds the columns that no caller supplies: public columns, next rows and look-ups.

use tallyhouse_field::{Scalar, ScalarExt};
use tallyhouse_primitives::{I256, IntSlice, IntVector};

use crate::{
    Assignment, ValueVector, Values,
    columns::ColumnData,
    layout::{Layout, LookupGroup},
    program::{Column, Table},
};

/// Stands for a look-up index that is out of range, which only a false witness has.
const INVALID_INDEX: i32 = i32::MAX;

/// The owned data behind the columns of all tables.
pub(super) struct DerivedColumns {
    /// By table and column. `None` for a column that is borrowed as it is.
    columns: Vec<Vec<Option<ValueVector>>>,
    /// The index on the first `row_count` rows of each look-up group.
    lookup_indexes: Vec<Vec<i32>>,
}

impl DerivedColumns {
    pub fn new(layout: &Layout, assignment: &Assignment) -> Self {
        let tables = &layout.program.tables;
        let derive_table = |table: &Table| {
            let columns = table.columns().iter();
            (columns.map(|column| derive_column(layout, assignment, table, column))).collect()
        };
        let mut derived = Self {
            columns: tables.iter().map(derive_table).collect(),
            lookup_indexes: Vec::new(),
        };
        for group in &layout.lookup_groups {
            let table = &tables[group.table];
            let data = derived.list_table_columns(layout, assignment, group.table);
            let indexes = compute_indexes(table, &data, group);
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

    pub fn get_lookup_indexes(&self, group: usize) -> ColumnData<'_> {
        Values::Int(IntSlice::I32(&self.lookup_indexes[group])).into()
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
        Column::Committed(_) | Column::Explicit(_) | Column::Lookup { .. } => None,
    }
}

/// Returns `column` without its first row.
fn shift_column(column: &ColumnData) -> ValueVector {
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

fn compute_indexes(table: &Table, columns: &[ColumnData], group: &LookupGroup) -> Vec<i32> {
    let (constant, terms) = table.expand_affine(group.index);
    let check_index = |index: Option<usize>| match index {
        Some(index) if index < group.entries.len() => index as i32,
        _ => INVALID_INDEX,
    };
    if let Some(indexes) = compute_narrow_indexes(constant, &terms, columns, group.row_count) {
        return indexes;
    }
    (0..group.row_count)
        .map(|row| {
            let products = (terms.iter()).map(|(column, x)| columns[*column].get_value(row) * x);
            check_index(
                (products.sum::<Scalar>() + constant)
                    .to_i256()
                    .try_into()
                    .ok(),
            )
        })
        .collect()
}

/// Computes the indexes modulo 2^32, or returns `None` if a column holds field elements.
///
/// An index that is in range as an integer is equal to its residue. For any other, the proof fails
/// whatever this function returns.
fn compute_narrow_indexes(
    constant: Scalar,
    terms: &[(usize, Scalar)],
    columns: &[ColumnData],
    row_count: usize,
) -> Option<Vec<i32>> {
    let narrow = |value: &Scalar| i64::try_from(value.to_i256()).ok().map(|x| x as i32);
    let mut indexes = vec![narrow(&constant)?; row_count];
    for (column, coefficient) in terms {
        let coefficient = narrow(coefficient)?;
        for (start, values) in &columns[*column].chunks {
            let sums = indexes.get_mut(*start..).unwrap_or_default();
            match values {
                Values::Int(IntSlice::U8(x)) => add_scaled(sums, coefficient, x, i32::from),
                Values::Int(IntSlice::U16(x)) => add_scaled(sums, coefficient, x, i32::from),
                Values::Int(IntSlice::I32(x)) => add_scaled(sums, coefficient, x, |x| x),
                Values::Int(IntSlice::I64(x)) => add_scaled(sums, coefficient, x, |x| x as i32),
                Values::Int(IntSlice::Wide(_)) | Values::Field(_) => return None,
            }
        }
    }
    Some(indexes)
}

fn add_scaled<T: Copy>(sums: &mut [i32], factor: i32, values: &[T], narrow: impl Fn(T) -> i32) {
    for (sum, value) in sums.iter_mut().zip(values) {
        *sum = sum.wrapping_add(factor.wrapping_mul(narrow(*value)));
    }
}

/// Returns the look-up column of `values`. An index out of range reads zero.
fn gather_values(values: &IntVector, indexes: &[i32]) -> IntVector {
    fn gather<T: Copy + Default>(values: &[T], indexes: &[i32]) -> Vec<T> {
        let read = |index: &i32| values.get(*index as usize).copied().unwrap_or_default();
        indexes.iter().map(read).collect()
    }
    match values {
        IntVector::U8(values) => IntVector::U8(gather(values, indexes)),
        IntVector::U16(values) => IntVector::U16(gather(values, indexes)),
        IntVector::I32(values) => IntVector::I32(gather(values, indexes)),
        IntVector::I64(values) => IntVector::I64(gather(values, indexes)),
        IntVector::Wide(values) => IntVector::Wide(gather(values, indexes)),
    }
}
