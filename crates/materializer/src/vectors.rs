//! The sorting, selection and narrowing of the vectors of a view.

use std::ops::RangeInclusive;

use tallyhouse_primitives::{Geometry, I256, IntSlice, IntVector, Level, match_int_slice};
use tallyhouse_schema::VectorIndex;
use tallyhouse_storage::{concatenate_vectors, find_bounds};

use crate::PreparedView;

/// The widest range of values that is sorted by counting.
const MAX_COUNTED_SPAN: u32 = 1 << 20;
/// Moves the lowest bit of each byte of a word to the word's highest byte.
const FLAG_PACKING_FACTOR: u64 = 0x0102_0408_1020_4080;

/// Stores `values` in the narrowest variant that holds them.
pub(crate) fn collect_vector<T: Into<I256>>(values: impl Iterator<Item = T> + Clone) -> IntVector {
    let values = values.map(Into::into);
    let (min, max) = (values.clone()).fold((I256::ZERO, I256::ZERO), |(min, max), x| {
        (x.min(min), x.max(max))
    });
    IntVector::collect_in_range(values, min, max)
}

/// As [`collect_vector`], and several times faster.
pub(crate) fn narrow_vector(values: Vec<i64>) -> IntVector {
    concatenate_vectors(&[IntSlice::I64(&values)])
}

/// Returns the indexes of those `buckets` that are in `range`.
pub(crate) fn iter_bucket_rows(
    buckets: &[u8],
    range: RangeInclusive<u8>,
) -> impl Iterator<Item = u32> {
    let (first, span) = (*range.start(), range.end() - range.start());
    ((0..).step_by(64).zip(buckets.chunks(64))).flat_map(move |(first_row, chunk)| {
        let mut flags = [0; 64];
        (flags.iter_mut().zip(chunk))
            .for_each(|(flag, x)| *flag = u8::from(x.wrapping_sub(first) <= span));
        let words = flags.as_chunks().0.iter().copied().map(u64::from_le_bytes);
        let mut mask = words.rfold(0, |mask, x| {
            mask << 8 | x.wrapping_mul(FLAG_PACKING_FACTOR) >> 56
        });
        std::iter::from_fn(move || {
            let row = (mask != 0).then(|| first_row + mask.trailing_zeros())?;
            mask &= mask - 1;
            Some(row)
        })
    })
}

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

/// Returns the indexes of `row_count` rows in the lexicographic order of `keys`. Equal rows keep their order.
pub(crate) fn sort_by_keys(keys: &[IntSlice<'_>], row_count: usize) -> Vec<u32> {
    let mut rows = Vec::from_iter(0..row_count as u32);
    keys.iter().rev().for_each(|key| sort_rows(&mut rows, *key));
    rows
}

/// Returns the `values` at `rows`, followed by zeros up to `length`.
pub(crate) fn select_rows(values: IntSlice<'_>, rows: &[u32], length: usize) -> IntVector {
    fn select<T: Copy + Default>(values: &[T], rows: &[u32], length: usize) -> Vec<T> {
        let mut selected = Vec::with_capacity(length);
        selected.extend(rows.iter().map(|row| values[*row as usize]));
        selected.resize(length, T::default());
        selected
    }
    match values {
        IntSlice::U8(values) => IntVector::U8(select(values, rows, length)),
        IntSlice::U16(values) => IntVector::U16(select(values, rows, length)),
        IntSlice::I32(values) => IntVector::I32(select(values, rows, length)),
        IntSlice::I64(values) => IntVector::I64(select(values, rows, length)),
        IntSlice::Wide(values) => IntVector::Wide(select(values, rows, length)),
    }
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
