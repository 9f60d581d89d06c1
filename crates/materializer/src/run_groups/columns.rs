//! The columns of one segment, and the evaluation of expressions over them in the narrowest type.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use rayon::prelude::*;
use tallyhouse_plan::{Expr, Interval, TableBounds};
use tallyhouse_primitives::{I256, IntVector};
use tallyhouse_schema::{ColumnIndex, ColumnLayout, Encoding, Layout, VectorIndex};
use tallyhouse_storage::{StorageError, UnitReader, find_bounds};

use crate::evaluation::{BATCH_ROW_COUNT, ColumnValues, evaluate_batch, evaluate_rows};

/// A value of this many bits is never the saturated bound of a step.
const MAX_NARROW_BITS: u32 = 62;

pub(crate) struct SegmentColumns<'a> {
    pub row_count: usize,
    columns: BTreeMap<ColumnIndex, SegmentColumn<'a>>,
    /// Those of the segment's own values, which are usually far narrower than their types.
    bounds: TableBounds,
}

struct SegmentColumn<'a> {
    layout: &'a ColumnLayout,
    vectors: BTreeMap<VectorIndex, IntVector>,
    /// Its values are right only if `bounds` fit 64 bits.
    narrow: ColumnValues<i64>,
    bounds: Interval,
}

/// The values of an expression in consecutive rows.
pub(crate) enum Batch<'a> {
    Narrow(&'a [i64]),
    Wide(&'a [I256]),
}

impl<'a> SegmentColumn<'a> {
    fn new(segment: &UnitReader, layout: &'a ColumnLayout) -> Result<Self, StorageError> {
        let mut vectors = BTreeMap::new();
        for vector in layout.list_vectors() {
            let is_zero = segment.get_bounds(vector)? == (I256::ZERO, I256::ZERO);
            let is_digit =
                matches!(layout.encoding, Encoding::Digits(_)) && layout.validity != Some(vector);
            let values = match is_zero && is_digit {
                true => IntVector::U8(Vec::new()),
                false => segment.read_dense_vector(vector)?,
            };
            vectors.insert(vector, values);
        }
        let bound_term = |vector, weight: i128| {
            let (min, max) = find_bounds(vectors[&vector].as_slice());
            min.abs().max(max.abs()) * weight.abs()
        };
        let magnitude = match &layout.encoding {
            Encoding::Code(vector) | Encoding::Text(vector) => bound_term(*vector, 1),
            Encoding::Digits(digits) => digits.iter().map(|x| bound_term(x.vector, x.weight)).sum(),
        };
        let rows = 0..segment.info().row_count as usize;
        let narrow = ColumnValues::<i64>::new(layout, |x| vectors[&x].as_slice(), rows);
        let mut bounds = Interval::new(-magnitude, magnitude);
        if bounds.fits_bits(i64::BITS - 1) {
            let (min, max) =
                (narrow.values.iter()).fold((0, 0), |(min, max), x| (*x.min(&min), *x.max(&max)));
            bounds = Interval::new(min, max);
        }
        Ok(Self {
            layout,
            vectors,
            narrow,
            bounds,
        })
    }
}

impl<'a> SegmentColumns<'a> {
    /// Reads `columns` on the current Rayon pool.
    pub fn new(
        segment: &UnitReader,
        table: &'a Layout,
        columns: &BTreeSet<ColumnIndex>,
    ) -> Result<Self, StorageError> {
        let read_column = |x: &ColumnIndex| {
            Ok((
                *x,
                SegmentColumn::new(segment, &table.columns()[usize::from(*x)])?,
            ))
        };
        let columns: BTreeMap<_, _> =
            (columns.par_iter().map(read_column)).collect::<Result<_, StorageError>>()?;
        let get_bounds = |x| {
            columns
                .get(&x)
                .map_or(Interval::from_point(0), |x| x.bounds)
        };
        Ok(Self {
            row_count: segment.info().row_count as usize,
            bounds: TableBounds::from_values(
                (0..table.columns().len() as ColumnIndex).map(get_bounds),
            ),
            columns,
        })
    }

    pub fn retain_columns(&mut self, columns: &BTreeSet<ColumnIndex>) {
        self.columns.retain(|column, _| columns.contains(column));
    }

    /// Calls `visit` with consecutive ranges of all rows, and the values of `expression` in each.
    pub fn visit_batches(&self, expression: &Expr, mut visit: impl FnMut(Range<usize>, Batch)) {
        let mut is_narrow = true;
        expression.visit_nodes(&mut |node| {
            is_narrow &=
                (self.bounds.bound_expression(node)).is_ok_and(|x| x.fits_bits(MAX_NARROW_BITS));
        });
        for start in (0..self.row_count).step_by(BATCH_ROW_COUNT) {
            let rows = start..self.row_count.min(start + BATCH_ROW_COUNT);
            if is_narrow {
                let values = evaluate_batch(expression, &|x| &self.columns[&x].narrow, &rows);
                visit(rows, Batch::Narrow(&values));
                continue;
            }
            let read_column = |index| {
                let SegmentColumn {
                    layout, vectors, ..
                } = &self.columns[&index];
                (
                    index,
                    ColumnValues::new(layout, |x| vectors[&x].as_slice(), rows.clone()),
                )
            };
            let columns = expression
                .list_columns()
                .into_iter()
                .map(read_column)
                .collect();
            let values = evaluate_rows(expression, &columns, rows.len());
            visit(rows, Batch::Wide(&values));
        }
    }

    /// Returns the value of `expression` in each row.
    pub fn compute_values<T>(&self, expression: &Expr, cast: impl Fn(I256) -> T) -> Vec<T> {
        let mut values = Vec::with_capacity(self.row_count);
        self.visit_batches(expression, |_, batch| match batch {
            Batch::Narrow(batch) => values.extend(batch.iter().map(|x| cast((*x).into()))),
            Batch::Wide(batch) => values.extend(batch.iter().map(|x| cast(*x))),
        });
        values
    }
}
