//! Evaluates long expressions once, so that the kernels read one column.
//!
//! The kernels size their integer arithmetic by interval bounds. Those of a signed multi-digit
//! value are far wider than the value, because its upper digits cancel.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
};

use tallyhouse_field::{Backend, Field, Scalar, ScalarExt};
use tallyhouse_primitives::{IntSlice, IntVector};
use tallyhouse_proof::{
    fractions::Combination,
    program::{Column, Expr, Node, Table},
};

use super::columns::compute_narrow_sums;
use crate::{Values, columns::ColumnData, kernels::evaluate_integers};

/// Smaller tables do not repay the extra pass.
const MIN_ROW_BITS: u32 = 13;
const MIN_COLUMN_COUNT: usize = 3;
/// The bus tree reads each key and weight about six times, so from this many nodes on it is stored.
const MIN_STORED_NODES: usize = 8;
/// Bounds the memory of one table's fused columns.
const MAX_FUSED_COLUMNS: usize = 6;
/// Leaves room in a register for the grid of a row sumcheck.
const MAX_FUSED_BITS: u32 = 48;

/// Returns the linear nodes of `table` that are worth a column: those that read enough columns and
/// that something other than a linear node uses.
pub(crate) fn list_fusible_nodes(table: &Table) -> Vec<Expr> {
    if table.row_bits < MIN_ROW_BITS {
        return Vec::new();
    }
    let definitions = table.columns().iter().filter_map(|column| match column {
        Column::Derived(definition) => Some(*definition),
        _ => None,
    });
    let mut candidates = Vec::from_iter(table.iterate_roots().chain(definitions));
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
        let (_, terms) = table.expand_affine(node);
        let row_count = terms
            .iter()
            .map(|x| columns[x.0].get_end())
            .max()
            .unwrap_or(0);
        let values = evaluate_integers(backend, table, columns, node, row_count);
        if let Some(values) =
            values.or_else(|| evaluate_wide_sum(backend, &terms, columns, row_count))
        {
            fused_table.redirect_node(node, columns.len() + vectors.len());
            vectors.push(values);
        }
    }
    (fused_table, vectors)
}

/// Evaluates a combination of columns whose summands may exceed a register, such as a difference of
/// timestamps. Returns `None` unless every value has at most [`MAX_FUSED_BITS`] bits.
fn evaluate_wide_sum(
    backend: Backend,
    terms: &[(usize, Scalar)],
    columns: &[ColumnData],
    row_count: usize,
) -> Option<IntVector> {
    fn find_magnitude<T: Copy + Into<i64>>(backend: Backend, values: &[T]) -> u64 {
        backend.vectorize(
            #[inline(always)]
            || {
                values
                    .iter()
                    .fold(0, |max, x| (*x).into().unsigned_abs().max(max))
            },
        )
    }
    let mut max_sum = 0i64;
    for (column, coefficient) in terms {
        let mut magnitude = 0;
        for (_, values) in &columns[*column].chunks {
            magnitude = magnitude.max(match *values {
                Values::Int(IntSlice::U8(values)) => find_magnitude(backend, values),
                Values::Int(IntSlice::U16(values)) => find_magnitude(backend, values),
                Values::Int(IntSlice::I32(values)) => find_magnitude(backend, values),
                _ => return None,
            });
        }
        let coefficient = i64::try_from(coefficient.to_i256().abs()).ok()?;
        max_sum = max_sum.checked_add(coefficient.checked_mul(magnitude as i64)?)?;
    }
    let sums: Vec<i64> = compute_narrow_sums(backend, Scalar::ZERO, terms, columns, row_count)?;
    (find_magnitude(backend, &sums) >> MAX_FUSED_BITS == 0).then_some(IntVector::I64(sums))
}

/// Returns the keys and weights of `table` that may be worth a column while the bus tree runs.
pub(crate) fn list_long_roots(table: &Table) -> Vec<Expr> {
    let interactions = (table.interactions.iter()).filter(|_| table.row_bits >= MIN_ROW_BITS);
    let roots = interactions
        .flat_map(|x| x.key.iter().chain(&x.weights))
        .copied();
    let is_long = |root: &Expr| {
        let is_used = table.mark_operands([*root]);
        is_used.into_iter().filter(|x| *x).count() >= MIN_STORED_NODES
    };
    let roots = BTreeSet::from_iter(roots).into_iter().filter(is_long);
    roots.take(MAX_FUSED_COLUMNS).collect()
}

/// A table for the bus tree only, which needs the values of its roots but not their degrees.
pub(super) struct StoredRoots {
    pub table: Table,
    /// They follow the columns of the original table.
    pub vectors: Vec<IntVector>,
    /// For each stored root, its value on padding rows and the node that reads the rest.
    replacements: BTreeMap<Expr, (Scalar, Expr)>,
}

impl StoredRoots {
    pub fn new(backend: Backend, original: &Table, columns: &[ColumnData]) -> Self {
        let (mut table, mut vectors) = (original.clone(), Vec::new());
        let mut replacements = BTreeMap::new();
        let padding_values = LazyCell::new(|| original.evaluate_nodes(|_, _| Scalar::ZERO));
        let mut stored_nodes = Vec::new();
        for root in list_long_roots(original) {
            let row_count = columns.iter().map(ColumnData::get_end).max().unwrap_or(0);
            let padding = padding_values[root.index()];
            let offset = table.add_constant(padding.to_i256());
            let node = table.subtract(root, offset);
            if let Some(values) = evaluate_integers(backend, &table, columns, node, row_count) {
                replacements.insert(root, (padding, node));
                stored_nodes.push(node);
                vectors.push(values);
            }
        }
        for (index, node) in stored_nodes.into_iter().enumerate() {
            table.redirect_node(node, columns.len() + index);
        }
        Self {
            table,
            vectors,
            replacements,
        }
    }

    /// Returns `combination` over the stored roots.
    pub fn replace_roots(&self, mut combination: Combination) -> Combination {
        for (coefficient, root) in &mut combination.terms {
            if let Some((padding, node)) = self.replacements.get(root) {
                combination.constant += *coefficient * padding;
                *root = *node;
            }
        }
        combination
    }
}
