//! The groups of a unit's rows.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
};

use rayon::prelude::*;
use tallyhouse_circuit::Rollup;
use tallyhouse_plan::Expr;
use tallyhouse_primitives::{Geometry, I256, IntSlice, IntVector, Level, match_int_slice};
use tallyhouse_schema::{ColumnIndex, Layout, VectorIndex};
use tallyhouse_storage::{StorageError, UnitReader, find_bounds};

use crate::{
    PreparedView,
    evaluation::{BATCH_ROW_COUNT, ColumnValues, evaluate_rows, list_step_factors},
    memory::MemoryLimit,
    row_keys::RowKeyColumns,
    run_groups::Extreme,
};

/// A vector of groups is held unsorted, sorted and packed.
const GROUP_COPY_COUNT: usize = 3;
/// The widest range of values that is sorted by counting.
pub(crate) const MAX_COUNTED_SPAN: u32 = 1 << 20;

/// Sorts `rows` stably by their buckets, which are below `bucket_count`.
pub(crate) fn sort_by_bucket(
    rows: &mut Vec<u32>,
    bucket_count: usize,
    get_bucket: impl Fn(u32) -> usize,
) {
    let buckets = Vec::from_iter(rows.iter().map(|row| get_bucket(*row) as u32));
    if buckets.is_sorted() {
        return;
    }
    let mut offsets = vec![0u32; bucket_count];
    buckets.iter().for_each(|x| offsets[*x as usize] += 1);
    let mut total = 0;
    for offset in &mut offsets {
        total += std::mem::replace(offset, total);
    }
    let mut sorted = vec![0; rows.len()];
    for (row, bucket) in rows.iter().zip(buckets) {
        let offset = &mut offsets[bucket as usize];
        sorted[*offset as usize] = *row;
        *offset += 1;
    }
    *rows = sorted;
}

/// Sorts `rows` stably by their `values`.
fn sort_rows(rows: &mut Vec<u32>, values: IntSlice<'_>) {
    fn sort<T: Copy + Ord + Into<I256>>(rows: &mut Vec<u32>, values: &[T], min: I256, span: I256) {
        if span > I256::from(MAX_COUNTED_SPAN) {
            return rows.sort_by_key(|row| values[*row as usize]);
        }
        let get_bucket = |row: u32| values[row as usize].into().wrapping_sub(min).as_usize();
        sort_by_bucket(rows, span.as_usize() + 1, get_bucket);
    }
    let (min, max) = find_bounds(values);
    if min < max {
        match_int_slice!(values, values => sort(rows, values, min, max - min));
    }
}

/// Returns the `values` at `rows`, followed by zeros up to `length`.
fn select_rows(values: IntSlice<'_>, rows: &[u32], length: usize) -> IntVector {
    let (min, max) = find_bounds(values);
    let selected = rows.iter().map(|row| values.get_padded(*row as usize));
    let padded = selected.chain(std::iter::repeat_n(I256::ZERO, length - rows.len()));
    IntVector::collect_in_range(padded, min.min(I256::ZERO), max.max(I256::ZERO))
}

/// Returns the `values` of one `vector` of a materialized view at `rows`, in whole pages. The last group
/// is repeated with sums of 0, which hides the number of groups.
pub(crate) fn pad_groups(
    geometry: Geometry,
    view: &PreparedView,
    vector: VectorIndex,
    values: IntSlice<'_>,
    rows: &[u32],
) -> IntVector {
    let length = rows
        .len()
        .next_multiple_of(geometry.row_capacity(Level::Page));
    let mut rows = rows.to_vec();
    if usize::from(vector) < view.count_table_vectors() {
        rows.resize(length, rows[rows.len() - 1]);
    }
    select_rows(values, &rows, length)
}

/// Returns the rollup's vectors of the table and then its sums, in order of its key vectors.
/// Returns `None`, before it computes any, if there are more than `max_group_count` groups.
pub(crate) fn group_rows(
    unit: &UnitReader,
    table: &Layout,
    rollup: &Rollup,
    max_group_count: usize,
    memory: &MemoryLimit,
) -> Result<Option<Vec<IntVector>>, StorageError> {
    let get_column = |column: &ColumnIndex| &table.columns()[usize::from(*column)];
    let mut row_keys = RowKeyColumns::default();
    let summands = Vec::from_iter(rollup.summands.iter().map(|x| row_keys.replace_keys(x)));
    let summed_columns = BTreeSet::from_iter(summands.iter().flat_map(Expr::list_columns));
    let copied_vectors = rollup.list_table_vectors(table);
    let summed_vectors = (summed_columns.iter())
        .filter_map(|x| table.get_column(*x))
        .flat_map(|x| x.list_vectors());
    let vectors = BTreeSet::from_iter(summed_vectors.chain(copied_vectors.iter().copied()));
    let read_vector = |vector: &VectorIndex| {
        Ok((
            *vector,
            memory.add_vector(unit.read_dense_vector(*vector)?, 1)?,
        ))
    };
    let vectors: BTreeMap<_, _> =
        (vectors.par_iter().map(read_vector)).collect::<Result<_, StorageError>>()?;
    let get_vector = |vector: VectorIndex| vectors[&vector].as_slice();

    let row_count = unit.info().row_count as usize;
    let copied = Vec::from_iter(copied_vectors.into_iter().map(get_vector));
    let read_extreme =
        |column| ColumnValues::new(get_column(column), get_vector, 0..row_count).values;
    let extremes = rollup.extreme_columns.iter().map(read_extreme);
    let groups = Groups::new(row_count, &copied[..rollup.key_vectors.len()], extremes);
    if groups.sample_rows.len() > max_group_count {
        return Ok(None);
    }
    row_keys.read_unit(unit, table, memory)?;
    let list_batches = || {
        let starts = (0..row_count).step_by(BATCH_ROW_COUNT);
        starts.map(|start| start..row_count.min(start + BATCH_ROW_COUNT))
    };
    let evaluate_batch = |expression: &Expr, rows: Range<usize>| {
        let read_column = |x| {
            let read_stored = || ColumnValues::new(get_column(&x), get_vector, rows.clone());
            (
                x,
                row_keys
                    .read_column(x, rows.clone())
                    .unwrap_or_else(read_stored),
            )
        };
        let columns = BTreeMap::from_iter(expression.list_columns().into_iter().map(read_column));
        evaluate_rows::<I256>(expression, &columns, rows.len())
    };
    // Sums often share a condition that few batches pass, such as a time of exactly midnight.
    let mut passing_batches = HashMap::<&Expr, Vec<bool>>::new();
    let conditions = Vec::from_iter(summands.iter().flat_map(list_step_factors));
    for (index, condition) in conditions.iter().enumerate() {
        if conditions[..index].contains(condition) {
            let can_pass = |rows| evaluate_batch(condition, rows).iter().any(|x| *x != 0);
            (passing_batches.entry(condition))
                .or_insert_with(|| list_batches().map(can_pass).collect());
        }
    }
    let compute_sums = |summand: &Expr| {
        let factors = list_step_factors(summand).into_iter();
        let masks = Vec::from_iter(factors.filter_map(|factor| passing_batches.get(factor)));
        groups.sum_rows(list_batches().enumerate().flat_map(|(index, rows)| {
            match masks.iter().all(|mask| mask[index]) {
                true => evaluate_batch(summand, rows),
                false => vec![I256::ZERO; rows.len()],
            }
        }))
    };
    let copies = copied.par_iter().map(|values| groups.copy_rows(*values));
    let vectors = copies.chain(summands.par_iter().map(compute_sums));
    let vectors = vectors.map(|vector| memory.add_vector(vector, GROUP_COPY_COUNT));
    vectors.collect::<Result<_, _>>().map(Some)
}

/// Combines the rows of a materialized view that have equal keys. `vectors` are those of `view`.
///
/// # Soundness
///
/// Circuits bound a stored sum as that of one segment, so `max_count` is at most its rows. No row of
/// the result stands for more.
pub(crate) fn compact_groups(
    vectors: &[IntVector],
    view: &PreparedView,
    rollup: &Rollup,
    max_count: usize,
) -> Vec<IntVector> {
    let (slices, row_count) = (
        Vec::from_iter(vectors.iter().map(IntVector::as_slice)),
        vectors[0].len(),
    );
    let (copied, sums) = slices.split_at(slices.len() - rollup.summands.len());
    let stored_extremes = &rollup.computed.extremes;
    let copied = &copied[..copied.len() - 2 * stored_extremes.len()];
    let keys = [
        &copied[..rollup.key_vectors.len()],
        &copied[copied.len() - rollup.computed.buckets.len()..],
    ]
    .concat();
    let read_extreme = |column: &ColumnIndex| {
        let column = &view.table_layout.columns()[usize::from(*column)];
        ColumnValues::new(column, |x| copied[view.find_position(x)], 0..row_count).values
    };
    let extremes = rollup.extreme_columns.iter().map(read_extreme);
    let mut groups = Groups::new(row_count, &keys, extremes);
    // The first sum counts the rows that the others add up.
    groups.limit_counts(sums[0], max_count);
    let copies = copied.par_iter().map(|values| groups.copy_rows(*values));
    let merge_extreme = |(index, (direction, _)): (usize, &(_, ColumnIndex))| {
        let mut extremes = vec![Extreme::default(); groups.sample_rows.len()];
        for (set, stored) in groups
            .set_indexes
            .iter()
            .zip(Extreme::iter_stored(vectors, rollup, index))
        {
            extremes[*set as usize].merge_with(*direction, stored);
        }
        Extreme::build_vectors(&extremes)
    };
    let (extremes, tie_counts): (Vec<_>, Vec<_>) = stored_extremes
        .iter()
        .enumerate()
        .map(merge_extreme)
        .unzip();
    (copies
        .chain(extremes)
        .chain(tie_counts)
        .chain(sums.par_iter().map(|x| groups.sum_rows(x.iter()))))
    .collect()
}

/// A partition of rows into sets that agree on some keys.
struct Groups {
    /// One row of each set, in order of the keys.
    sample_rows: Vec<u32>,
    /// The index of each row's set.
    set_indexes: Vec<u32>,
}

impl Groups {
    /// Among the rows with equal keys, one with the least and one with the greatest value in each of
    /// `extremes` are samples. The first sample's set has all other rows too.
    fn new(
        row_count: usize,
        keys: &[IntSlice<'_>],
        extremes: impl Iterator<Item = Vec<I256>>,
    ) -> Self {
        let mut rows = Vec::from_iter(0..row_count as u32);
        keys.iter().rev().for_each(|key| sort_rows(&mut rows, *key));
        let mut is_first = vec![false; row_count];
        for key in keys {
            match_int_slice!(*key, key => for (flag, pair) in is_first[1..].iter_mut().zip(rows.windows(2)) {
                *flag |= key[pair[0] as usize] != key[pair[1] as usize];
            });
        }
        let ends = Vec::from_iter((0..=row_count).filter(|x| x % row_count == 0 || is_first[*x]));
        let list_groups = || ends.windows(2).map(|pair| &rows[pair[0]..pair[1]]);
        let mut is_extreme = Vec::new();
        for values in extremes {
            is_extreme.resize(row_count, false);
            for group in list_groups() {
                let get_value = |row: &&u32| values[**row as usize];
                let found = [
                    group.iter().min_by_key(get_value),
                    group.iter().max_by_key(get_value),
                ];
                found
                    .into_iter()
                    .flatten()
                    .for_each(|row| is_extreme[*row as usize] = true);
            }
        }
        let (mut sample_rows, mut set_indexes) = (Vec::new(), vec![0; row_count]);
        for group in list_groups() {
            let first_set = sample_rows.len() as u32;
            sample_rows.extend(is_extreme.is_empty().then_some(group[0]));
            for row in group {
                set_indexes[*row as usize] = first_set;
                if is_extreme.get(*row as usize) == Some(&true) {
                    set_indexes[*row as usize] = sample_rows.len() as u32;
                    sample_rows.push(*row);
                }
            }
        }
        Self {
            sample_rows,
            set_indexes,
        }
    }

    /// Divides the sets, so that the `counts` of none add up to more than `max_count`.
    fn limit_counts(&mut self, counts: IntSlice<'_>, max_count: usize) {
        let get_count = |row: u32| counts.get_padded(row as usize).as_usize();
        // The last part of each set, and its total.
        let mut parts = Vec::from_iter((0..).zip(self.sample_rows.iter().copied().map(get_count)));
        for (row, set) in (0..).zip(&mut self.set_indexes) {
            if self.sample_rows[*set as usize] == row {
                continue;
            }
            let (part, total) = &mut parts[*set as usize];
            if *total + get_count(row) > max_count {
                (*part, *total) = (self.sample_rows.len() as u32, 0);
                self.sample_rows.push(row);
            }
            (*set, *total) = (*part, *total + get_count(row));
        }
    }

    fn copy_rows(&self, values: IntSlice<'_>) -> IntVector {
        select_rows(values, &self.sample_rows, self.sample_rows.len())
    }

    fn sum_rows(&self, values: impl Iterator<Item = I256>) -> IntVector {
        let mut sums = vec![I256::ZERO; self.sample_rows.len()];
        values
            .enumerate()
            .filter(|x| x.1 != 0)
            .for_each(|(row, value)| {
                let sum = &mut sums[self.set_indexes[row] as usize];
                *sum = sum.wrapping_add(value);
            });
        IntVector::from_values(&sums)
    }
}
