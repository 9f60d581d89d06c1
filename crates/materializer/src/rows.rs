//! The groups of a unit's rows.

use std::collections::BTreeMap;

use rayon::prelude::*;
use tallyhouse_circuit::Rollup;
use tallyhouse_plan::Expr;
use tallyhouse_primitives::{I256, IntSlice, IntVector, match_int_slice};
use tallyhouse_schema::{Layout, VectorIndex};
use tallyhouse_storage::{StorageError, UnitReader, concatenate_vectors, find_bounds};

/// The widest range of values that is sorted by counting.
pub(crate) const MAX_COUNTED_SPAN: u32 = 1 << 20;

/// Sorts `rows` stably by their buckets, which are below `bucket_count`.
pub(crate) fn sort_by_bucket(
    rows: &mut Vec<u32>,
    bucket_count: usize,
    get_bucket: impl Fn(u32) -> usize,
) {
    let buckets = Vec::from_iter(rows.iter().map(|row| get_bucket(*row) as u32));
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
pub(crate) fn select_rows(values: IntSlice<'_>, rows: &[u32], length: usize) -> IntVector {
    let (min, max) = find_bounds(values);
    let selected = rows.iter().map(|row| values.get_padded(*row as usize));
    let padded = selected.chain(std::iter::repeat_n(I256::ZERO, length - rows.len()));
    IntVector::collect_in_range(padded, min.min(I256::ZERO), max.max(I256::ZERO))
}

/// Returns the key vectors and then the sums of the groups, in order of their key vectors.
pub(crate) fn group_rows(
    unit: &UnitReader,
    table: &Layout,
    rollup: &Rollup,
) -> Result<Vec<IntVector>, StorageError> {
    let mut vectors = rollup.key_vectors.clone();
    for summand in &rollup.summands {
        summand.visit_nodes(&mut |node| {
            if let Expr::Value(column) | Expr::IsValid(column) = node {
                vectors.extend(table.columns()[usize::from(*column)].list_vectors());
            }
        });
    }
    vectors.sort_unstable();
    vectors.dedup();
    let read_vector = |vector: &VectorIndex| Ok((*vector, unit.read_dense_vector(*vector)?));
    let vectors: BTreeMap<_, _> =
        (vectors.par_iter().map(read_vector)).collect::<Result<_, StorageError>>()?;
    let slices = Vec::from_iter((0..table.vector_count() as VectorIndex).map(|vector| {
        vectors
            .get(&vector)
            .map_or(IntSlice::U8(&[]), IntVector::as_slice)
    }));
    let get_vector = |vector: VectorIndex| slices[usize::from(vector)];

    let keys = Vec::from_iter(rollup.key_vectors.iter().copied().map(get_vector));
    let compute_summand = |index: usize, row| {
        let read_column = |column| table.get_column(column)?.read_row(get_vector, row);
        rollup.summands[index].evaluate(&read_column)
    };
    let (row_count, sum_count) = (unit.info().row_count, rollup.summands.len());
    Ok(sum_groups(row_count, &keys, sum_count, compute_summand))
}

/// Returns what [`group_rows`] does for the union of the rows of which `parts` are its results.
pub(crate) fn merge_groups(parts: &[Vec<IntVector>], key_count: usize) -> Vec<IntVector> {
    let join_vector = |index: usize| {
        concatenate_vectors(&Vec::from_iter(parts.iter().map(|x| x[index].as_slice())))
    };
    let vectors = Vec::from_iter((0..parts[0].len()).map(join_vector));
    let slices = Vec::from_iter(vectors.iter().map(IntVector::as_slice));
    let (keys, sums) = slices.split_at(key_count);
    let get_sum = |index: usize, row| sums[index].get_padded(row);
    sum_groups(slices[0].len() as u32, keys, sums.len(), get_sum)
}

/// `get_summand` takes the index of a sum and a row.
fn sum_groups(
    row_count: u32,
    keys: &[IntSlice<'_>],
    sum_count: usize,
    get_summand: impl Fn(usize, usize) -> I256 + Sync,
) -> Vec<IntVector> {
    let mut rows = Vec::from_iter(0..row_count);
    keys.iter().rev().for_each(|key| sort_rows(&mut rows, *key));
    let is_same_group = |left: &u32, right: &u32| {
        (keys.iter())
            .all(|key| match_int_slice!(*key, x => x[*left as usize] == x[*right as usize]))
    };
    let (mut first_rows, mut group_indexes) = (Vec::new(), vec![0; rows.len()]);
    for group in rows.chunk_by(is_same_group) {
        (group.iter()).for_each(|row| group_indexes[*row as usize] = first_rows.len() as u32);
        first_rows.push(group[0]);
    }
    let select_key = |key: &IntSlice| select_rows(*key, &first_rows, first_rows.len());
    let compute_sums = |index| {
        let mut sums = vec![I256::ZERO; first_rows.len()];
        for (row, group) in group_indexes.iter().enumerate() {
            sums[*group as usize] += get_summand(index, row);
        }
        IntVector::from_values(&sums)
    };
    let sums = (0..sum_count).into_par_iter().map(compute_sums);
    keys.par_iter().map(select_key).chain(sums).collect()
}
