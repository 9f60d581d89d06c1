//! The order and the groups of a unit's rows.

use std::collections::BTreeMap;

use rayon::prelude::*;
use tallyhouse_circuit::Rollup;
use tallyhouse_plan::Expr;
use tallyhouse_primitives::{I256, IntSlice, IntVector, match_int_slice};
use tallyhouse_schema::{Layout, VectorIndex};
use tallyhouse_storage::{StorageError, UnitReader, concatenate_vectors, find_bounds};

/// The widest range of values that is sorted by counting.
const MAX_COUNTED_SPAN: u32 = 1 << 20;

/// Sorts `rows` stably by their `values`.
pub(crate) fn sort_rows(rows: &mut Vec<u32>, values: IntSlice<'_>) {
    fn sort<T: Copy + Ord + Into<I256>>(rows: &mut Vec<u32>, values: &[T], min: I256, span: I256) {
        if span > I256::from(MAX_COUNTED_SPAN) {
            return rows.sort_by_key(|row| values[*row as usize]);
        }
        let get_bucket = |row: u32| values[row as usize].into().wrapping_sub(min).as_usize();
        let mut offsets = vec![0u32; span.as_usize() + 1];
        rows.iter().for_each(|row| offsets[get_bucket(*row)] += 1);
        let mut total = 0;
        for offset in &mut offsets {
            total += std::mem::replace(offset, total);
        }
        let mut sorted = vec![0; rows.len()];
        for row in rows.iter() {
            let offset = &mut offsets[get_bucket(*row)];
            sorted[*offset as usize] = *row;
            *offset += 1;
        }
        *rows = sorted;
    }
    let (min, max) = find_bounds(values);
    match_int_slice!(values, values => sort(rows, values, min, max - min));
}

/// Returns, in row order, the rows whose code in `vector` is in one of the inclusive `ranges`.
pub(crate) fn find_rows(
    unit: &UnitReader,
    vector: VectorIndex,
    ranges: &[(u32, u32)],
) -> Result<Vec<u32>, StorageError> {
    fn append<T: Copy + Into<I256>>(rows: &mut Vec<u32>, start: usize, codes: &[T], mask: &[u8]) {
        // Writing every row and advancing only on a match avoids a mispredicted branch.
        let mut length = rows.len();
        rows.resize(length + codes.len(), 0);
        for (row, code) in (start as u32..).zip(codes) {
            rows[length] = row;
            length += usize::from(mask[(*code).into().as_usize()]);
        }
        rows.truncate(length);
    }
    let codes = unit.read_vector(vector)?;
    let max_code = codes.iter_runs().map(|(_, run)| find_bounds(run).1).max();
    let mut mask = vec![0; max_code.unwrap_or_default().as_usize() + 1];
    for (min, max) in ranges {
        let flags = mask.iter_mut().take(*max as usize + 1).skip(*min as usize);
        flags.for_each(|flag| *flag = 1);
    }
    let (mut rows, mut end) = (Vec::new(), 0);
    let last_run = (unit.info().row_count as usize, IntSlice::U8(&[]));
    for (start, run) in codes.iter_runs().chain([last_run]) {
        // The rows between runs have the code 0.
        if mask[0] == 1 {
            rows.extend(end as u32..start as u32);
        }
        match_int_slice!(run, run => append(&mut rows, start, run, &mask));
        end = start + run.len();
    }
    Ok(rows)
}

/// Returns the key vectors and then the sums of the groups, in order of their keys. The last group
/// is repeated with sums of 0 up to a multiple of `page_rows`, which hides the number of groups.
pub(crate) fn group_rows(
    unit: &UnitReader,
    table: &Layout,
    rollup: &Rollup,
    page_rows: usize,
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
    Ok(sum_groups(
        row_count,
        &keys,
        sum_count,
        compute_summand,
        page_rows,
    ))
}

/// Returns what [`group_rows`] does for the union of the rows of which `parts` are its results.
pub(crate) fn merge_groups(
    parts: &[Vec<IntVector>],
    key_count: usize,
    page_rows: usize,
) -> Vec<IntVector> {
    let join_vector = |index: usize| {
        concatenate_vectors(&Vec::from_iter(parts.iter().map(|x| x[index].as_slice())))
    };
    let vectors = Vec::from_iter((0..parts[0].len()).map(join_vector));
    let slices = Vec::from_iter(vectors.iter().map(IntVector::as_slice));
    let (keys, sums) = slices.split_at(key_count);
    let get_sum = |index: usize, row| sums[index].get_padded(row);
    sum_groups(slices[0].len() as u32, keys, sums.len(), get_sum, page_rows)
}

/// `get_summand` takes the index of a sum and a row.
fn sum_groups(
    row_count: u32,
    keys: &[IntSlice<'_>],
    sum_count: usize,
    get_summand: impl Fn(usize, usize) -> I256 + Sync,
    page_rows: usize,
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
        first_rows.push(group[0] as usize);
    }
    let last_row = first_rows.last().copied().unwrap_or_default();
    first_rows.resize(first_rows.len().next_multiple_of(page_rows), last_row);

    let select_key = |key: &IntSlice| Vec::from_iter(first_rows.iter().map(|x| key.get_padded(*x)));
    let compute_sums = |index| {
        let mut sums = vec![I256::ZERO; first_rows.len()];
        for (row, group) in group_indexes.iter().enumerate() {
            sums[*group as usize] += get_summand(index, row);
        }
        sums
    };
    let sums = (0..sum_count).into_par_iter().map(compute_sums);
    let columns = keys.par_iter().map(select_key).chain(sums);
    (columns.map(|values| IntVector::from_values(&values))).collect()
}
