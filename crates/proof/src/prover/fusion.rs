//! Evaluates long linear combinations of columns once, so that the kernels read one column.
//!
//! The kernels size their integer arithmetic by interval bounds. Those of a signed multi-digit
//! value are far wider than the value, because its upper digits cancel.

use tallyhouse_field::{Backend, ScalarExt};
use tallyhouse_primitives::{IntSlice, IntVector};

use crate::{
    Values,
    columns::ColumnData,
    program::{Column, Expr, Node, Table},
};

/// Smaller tables do not repay the extra pass.
const MIN_ROW_BITS: u32 = 13;
const MIN_COLUMN_COUNT: usize = 3;
/// Bounds the memory of one table's fused columns.
const MAX_FUSED_COLUMNS: usize = 6;
/// Small enough for a block's sums to stay in the first-level cache.
const BLOCK_ROWS: usize = 1024;

/// Returns the linear nodes of `table` that are worth a column: those that read enough columns and
/// that something other than a linear node uses.
pub(crate) fn list_fusible_nodes(table: &Table) -> Vec<Expr> {
    if table.row_bits < MIN_ROW_BITS {
        return Vec::new();
    }
    let lookup_indexes = table.columns().iter().filter_map(|column| match column {
        Column::Lookup { index, .. } => Some(*index),
        _ => None,
    });
    let mut candidates = Vec::from_iter(table.iterate_roots().chain(lookup_indexes));
    let is_used = table.mark_operands(candidates.iter().copied());
    // For each node without a constant term, the number of columns that it adds up.
    let mut column_counts: Vec<Option<usize>> = Vec::new();
    for (node, is_used) in table.nodes().iter().zip(is_used) {
        let count = |operand: Expr| column_counts[operand.index()];
        let column_count = match *node {
            Node::Column(_) => Some(1),
            Node::Constant(_) => None,
            Node::Add(x, y) | Node::Sub(x, y) => {
                (count(x).zip(count(y))).map(|(x, y)| x.saturating_add(y))
            }
            Node::Mul(x, y) => {
                (table.get_constant(x).and(count(y))).or(table.get_constant(y).and(count(x)))
            }
        };
        if let (None, true, Node::Add(x, y) | Node::Sub(x, y) | Node::Mul(x, y)) =
            (column_count, is_used, node)
        {
            candidates.extend([x, y]);
        }
        column_counts.push(column_count);
    }
    candidates.retain(|node| column_counts[node.index()] >= Some(MIN_COLUMN_COUNT));
    candidates.sort();
    candidates.dedup();
    candidates.truncate(MAX_FUSED_COLUMNS);
    candidates
}

/// Returns a copy of `table` whose fused nodes read further columns, and those columns' values.
pub(super) fn fuse_nodes(
    backend: Backend,
    table: &Table,
    columns: &[ColumnData],
) -> (Table, Vec<IntVector>) {
    let (mut fused_table, mut vectors) = (table.clone(), Vec::new());
    for node in list_fusible_nodes(table) {
        if let Some(values) = evaluate_node(backend, table, columns, node) {
            fused_table.redirect_node(node, columns.len() + vectors.len());
            vectors.push(IntVector::I32(values));
        }
    }
    (fused_table, vectors)
}

/// Returns `None` unless all values fit in an `i32`.
fn evaluate_node(
    backend: Backend,
    table: &Table,
    columns: &[ColumnData],
    node: Expr,
) -> Option<Vec<i32>> {
    let mut terms = Vec::new();
    for (column, coefficient) in table.expand_affine(node).1 {
        terms.push((&columns[column], i64::try_from(coefficient.to_i256()).ok()?));
    }
    // Columns have at most 32 bits, so this keeps every sum within an `i64`.
    let magnitudes = terms.iter().map(|(_, x)| x.unsigned_abs());
    if magnitudes.fold(0, u64::saturating_add) >= 1 << 32 {
        return None;
    }
    let row_count = terms.iter().map(|(column, _)| column.get_end()).max()?;
    let mut values = vec![0; row_count];
    backend.vectorize(
        #[inline(always)]
        || {
            for (block, values) in values.chunks_mut(BLOCK_ROWS).enumerate() {
                let mut sums = [0; BLOCK_ROWS];
                for (column, coefficient) in &terms {
                    add_column(&mut sums, block * BLOCK_ROWS, *coefficient, column)?;
                }
                let mut is_exact = true;
                for (value, sum) in values.iter_mut().zip(&sums) {
                    *value = *sum as i32;
                    is_exact &= i64::from(*value) == *sum;
                }
                is_exact.then_some(())?;
            }
            Some(())
        },
    )?;
    Some(values)
}

/// Adds `factor` times the rows from `first_row` on to `sums`, unless the column is wide.
#[inline(always)]
fn add_column(sums: &mut [i64], first_row: usize, factor: i64, column: &ColumnData) -> Option<()> {
    #[inline(always)]
    fn add_values<T: Copy + Into<i64>>(sums: &mut [i64], factor: i64, values: &[T]) {
        tallyhouse_field::prefetch(values, BLOCK_ROWS, values.len());
        for (sum, value) in sums.iter_mut().zip(values) {
            *sum += factor * (*value).into();
        }
    }
    let end = first_row + sums.len();
    let first = (column.chunks).partition_point(|(start, x)| start + x.len() <= first_row);
    for (start, values) in column.chunks[first..].iter().take_while(|x| x.0 < end) {
        let sums = &mut sums[start.saturating_sub(first_row)..];
        match values.slice(first_row.saturating_sub(*start)..end - start) {
            Values::Int(IntSlice::U8(values)) => add_values(sums, factor, values),
            Values::Int(IntSlice::U16(values)) => add_values(sums, factor, values),
            Values::Int(IntSlice::I32(values)) => add_values(sums, factor, values),
            _ => return None,
        }
    }
    Some(())
}
