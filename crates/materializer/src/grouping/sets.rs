//! Partitions of rows that are in memory: the cells of views that are merged, and the rows of a unit whose
//! view keeps those that have an extreme.

use rayon::prelude::*;
use tallyhouse_circuit::Rollup;
use tallyhouse_primitives::{I256, IntSlice, IntVector, match_int_slice};
use tallyhouse_schema::{Layout, VectorIndex};
use tallyhouse_storage::find_bounds;

use super::{
    Extreme,
    assignment::{CellTable, KeyScale},
};
use crate::{
    PreparedView,
    evaluation::{BATCH_ROW_COUNT, Values},
    vectors::{collect_vector, narrow_vector, select_rows, sort_by_keys},
};

/// A partition of rows into sets that agree on some keys.
pub(super) struct RowSets {
    /// One row of each set.
    pub sample_rows: Vec<u32>,
    /// The index of each row's set.
    pub set_indexes: Vec<u32>,
}

/// Combines the rows of a materialized view that have equal keys, and sorts them by those. `vectors` are
/// those of `view`.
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
    let slices = Vec::from_iter(vectors.iter().map(IntVector::as_slice));
    let (copied, sums) = slices.split_at(slices.len() - rollup.summands.len());
    let stored_extremes = &rollup.computed.extremes;
    let copied = &copied[..copied.len() - 2 * stored_extremes.len()];
    let keys = [
        &copied[..rollup.key_vectors.len()],
        &copied[copied.len() - rollup.computed.buckets.len()..],
    ]
    .concat();
    let mut sets = RowSets::new(&keys, vectors[0].len());
    sets.separate_extremes(&view.table_layout, rollup, |x| {
        copied[view.find_position(x)]
    });
    // The first sum counts the rows that the others add up.
    sets.limit_counts(|row| sums[0].get_padded(row as usize).as_usize(), max_count);
    sets.sort_sets(&keys);
    let copies = copied.par_iter().map(|values| sets.copy_rows(*values));
    let merge_extreme = |(index, (direction, _)): (usize, &(_, _))| {
        let mut extremes = vec![Extreme::default(); sets.sample_rows.len()];
        let stored = Extreme::iter_stored(vectors, rollup, index);
        for (set, stored) in sets.set_indexes.iter().zip(stored) {
            extremes[*set as usize].merge_with(*direction, stored);
        }
        Extreme::build_vectors(&extremes)
    };
    let (extremes, tie_counts): (Vec<_>, Vec<_>) =
        (stored_extremes.par_iter().enumerate().map(merge_extreme)).unzip();
    let sums = sums.par_iter().map(|values| sets.sum_rows(*values));
    (copies.chain(extremes).chain(tie_counts).chain(sums)).collect()
}

impl RowSets {
    /// Returns one set for each distinct combination of `keys`.
    pub fn new(keys: &[IntSlice<'_>], row_count: usize) -> Self {
        let scales = Vec::from_iter(keys.iter().map(|key| KeyScale::new(find_bounds(*key))));
        let encode_key = |(key, scale): (&IntSlice, &KeyScale)| {
            let mut codes = vec![Vec::new(); scale.iter_bit_counts().count()];
            for start in (0..row_count).step_by(BATCH_ROW_COUNT) {
                let values = Values::from_slice(key.slice(start..start + BATCH_ROW_COUNT));
                scale.append_codes(&values, &mut codes);
            }
            codes
        };
        let codes = Vec::from_par_iter(keys.par_iter().zip(&scales).flat_map_iter(encode_key));
        let codes = Vec::from_iter(codes.iter().map(Vec::as_slice));
        let set_indexes =
            CellTable::new(scales.into_iter(), usize::MAX).assign_rows(&codes, row_count);
        let mut sample_rows = Vec::new();
        for (row, set) in (0..).zip(&set_indexes) {
            sample_rows.extend((*set as usize == sample_rows.len()).then_some(row));
        }
        Self {
            sample_rows,
            set_indexes,
        }
    }

    /// For each of [`Rollup::extreme_columns`], the first row of a set with the least value and the last with
    /// the greatest become samples. The first sample's set keeps all other rows.
    pub fn separate_extremes<'a>(
        &mut self,
        table: &Layout,
        rollup: &Rollup,
        get_vector: impl Fn(VectorIndex) -> IntSlice<'a>,
    ) {
        fn find_extremes<T: Ord>(values: &[T], sets: &[u32], extremes: &mut [[u32; 2]]) {
            for ((row, value), set) in (0..).zip(values).zip(sets) {
                let [min, max] = &mut extremes[*set as usize];
                *min = if *value < values[*min as usize] {
                    row
                } else {
                    *min
                };
                *max = if *value >= values[*max as usize] {
                    row
                } else {
                    *max
                };
            }
        }
        if rollup.extreme_columns.is_empty() {
            return;
        }
        let (row_count, mut sample_rows) = (self.set_indexes.len(), Vec::new());
        for column in &rollup.extreme_columns {
            let column = &table.columns()[usize::from(*column)];
            let values = Values::read_column(column, &get_vector, 0..row_count);
            let mut extremes = Vec::from_iter(self.sample_rows.iter().map(|row| [*row; 2]));
            match_int_slice!(values.as_slice(), x => find_extremes(x, &self.set_indexes, &mut extremes));
            sample_rows.extend(extremes.into_flattened());
        }
        sample_rows.sort_unstable();
        sample_rows.dedup();
        let mut first_samples = vec![0; self.sample_rows.len()];
        for (sample, row) in sample_rows.iter().enumerate().rev() {
            first_samples[self.set_indexes[*row as usize] as usize] = sample as u32;
        }
        (self.set_indexes.iter_mut()).for_each(|set| *set = first_samples[*set as usize]);
        (0..)
            .zip(&sample_rows)
            .for_each(|(set, row)| self.set_indexes[*row as usize] = set);
        self.sample_rows = sample_rows;
    }

    /// Divides the sets, so that the counts of none add up to more than `max_count`.
    pub fn limit_counts(&mut self, get_count: impl Fn(u32) -> usize + Copy, max_count: usize) {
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

    /// Numbers the sets in the order of their `keys`. Those with equal keys keep their order.
    pub fn sort_sets(&mut self, keys: &[IntSlice<'_>]) {
        let keys = Vec::from_iter(keys.iter().map(|key| self.copy_rows(*key)));
        let keys = Vec::from_iter(keys.iter().map(IntVector::as_slice));
        let order = sort_by_keys(&keys, self.sample_rows.len());
        let mut ranks = vec![0; order.len()];
        (0..)
            .zip(&order)
            .for_each(|(rank, set)| ranks[*set as usize] = rank);
        (self.set_indexes.iter_mut()).for_each(|set| *set = ranks[*set as usize]);
        self.sample_rows = Vec::from_iter(order.iter().map(|set| self.sample_rows[*set as usize]));
    }

    pub fn copy_rows(&self, values: IntSlice<'_>) -> IntVector {
        select_rows(values, &self.sample_rows, self.sample_rows.len())
    }

    fn sum_rows(&self, values: IntSlice<'_>) -> IntVector {
        fn add_rows<S, T: Copy + Into<I256>>(
            sums: &mut [S],
            (sets, values): (&[u32], &[T]),
            add: impl Fn(&mut S, I256),
        ) {
            (sets.iter().zip(values))
                .for_each(|(set, x)| add(&mut sums[*set as usize], (*x).into()));
        }
        let ((min, max), sets) = (find_bounds(values), &self.set_indexes[..]);
        if min.abs().max(max.abs()) <= I256::from(i64::MAX / sets.len().max(1) as i64) {
            let mut sums = vec![0i64; self.sample_rows.len()];
            match_int_slice!(values, x => add_rows(&mut sums, (sets, x), |sum, x| *sum += x.as_i64()));
            return narrow_vector(sums);
        }
        let mut sums = vec![I256::ZERO; self.sample_rows.len()];
        match_int_slice!(values, x => add_rows(&mut sums, (sets, x), |sum, x| *sum = sum.wrapping_add(x)));
        collect_vector(sums.into_iter())
    }
}
