//! The prover's computation of groups. Nothing here adds a constraint.

use std::{hash::Hash, ops::Range};

use foldhash::HashMap;
use rayon::prelude::*;
use tallyhouse_plan::Interval;
use tallyhouse_primitives::I256;

use super::{GroupShape, Rows, SlotMap, select_rows};
use crate::{
    builder::{Evaluator, Lane, Wire, split_tasks},
    interval::{IntervalExt, count_bits},
    packing::{MAX_WORD_BITS, Packing},
};

/// A large source gives up if its first sixteenth alone has a third of the allowed groups. Parallel
/// tasks would each hash all their rows before any of them noticed.
const MIN_PROBED_ROWS: usize = 1 << 18;
const PROBE_RATIO: usize = 16;
const PROBE_GROUP_RATIO: usize = 3;

/// The keys that have a non-zero sum, in increasing order.
pub(super) struct Groups {
    word_count: usize,
    stride: usize,
    /// For each group, the words of its packed key and then its sums.
    values: Vec<I256>,
}

impl Groups {
    /// Returns the words and the sums of each group.
    pub fn iter_groups(&self) -> impl ExactSizeIterator<Item = (&[I256], &[I256])> + Clone {
        (self.values.chunks_exact(self.stride)).map(|group| group.split_at(self.word_count))
    }

    /// Sorts the groups, adds up those with equal keys, and drops those that cancel.
    fn merge_duplicates(self) -> Self {
        let get_group = |index: usize| {
            self.values[index * self.stride..][..self.stride].split_at(self.word_count)
        };
        // The high bits of the first word decide most comparisons without an indirection.
        let first_words = self.iter_groups().map(|(words, _)| words[0]);
        let shift = count_bits(first_words.clone().max().unwrap_or_default()).saturating_sub(63);
        let mut order = Vec::from_iter(first_words.map(|word| (word >> shift).as_i64()).zip(0..));
        order.par_sort_unstable_by(|left, right| {
            (left.0.cmp(&right.0)).then_with(|| get_group(left.1).0.cmp(get_group(right.1).0))
        });
        let mut values = Vec::with_capacity(self.values.len());
        for run in order.chunk_by(|x, y| x.0 == y.0 && get_group(x.1).0 == get_group(y.1).0) {
            let start = values.len();
            values.extend(get_group(run[0].1).0);
            values.resize(start + self.stride, I256::ZERO);
            let totals = &mut values[start + self.word_count..];
            for (_, index) in run {
                for (total, sum) in totals.iter_mut().zip(get_group(*index).1) {
                    *total = total.wrapping_add(*sum);
                }
            }
            if totals.iter().all(|total| *total == 0) {
                values.truncate(start);
            }
        }
        Self { values, ..self }
    }
}

/// Returns the groups of `sources`. It may return `None` early if there are, or seem to be, more
/// than `max_count`.
pub(super) fn compute_groups(
    sources: &[Rows],
    shape: &GroupShape,
    max_count: usize,
) -> Option<Groups> {
    let word_count = Packing::split_words(&shape.key_bounds).len();
    let mut values = Vec::new();
    for source in sources {
        let fits_lane = |bits| {
            word_count == 1
                && shape.key_bounds.iter().all(|key| key.count_bits() < bits)
                && source.sums.iter().all(|sum| sum.fits_bits(bits))
        };
        let has_narrow_rows = fits_lane(63);
        values.extend(
            if has_narrow_rows && shape.sum_bounds.iter().all(|x| x.fits_bits(63)) {
                sum_source::<i64, i64>(source, shape, max_count)
            } else if has_narrow_rows {
                sum_source::<i64, i128>(source, shape, max_count)
            } else if fits_lane(127) {
                sum_source::<i128, I256>(source, shape, max_count)
            } else {
                sum_source::<I256, I256>(source, shape, max_count)
            }?,
        );
    }
    let groups = Groups {
        word_count,
        stride: word_count + shape.sum_bounds.len(),
        values,
    };
    Some(groups.merge_duplicates())
}

/// Returns the groups of `source` in any order, laid out as in [`Groups`]. A row fits the lane `L`,
/// and a sum the lane `S`.
fn sum_source<L: Lane, S: Lane>(
    source: &Rows,
    shape: &GroupShape,
    max_count: usize,
) -> Option<Vec<I256>> {
    let mut evaluator = Evaluator::new(source.table, &[&source.keys[..], &source.sums].concat());
    let widths = evaluator.pack_keys::<L>(&shape.key_bounds);
    let (row_count, sum_count) = (source.row_count, source.sums.len());
    if row_count >= MIN_PROBED_ROWS && max_count < row_count {
        sum_rows::<L, S>(
            &evaluator,
            &widths,
            0..row_count / PROBE_RATIO,
            max_count / PROBE_GROUP_RATIO,
        )?;
    }
    let merge_tasks = |(mut slots, mut totals): Totals<L, S>,
                       (other_slots, other_totals): Totals<L, S>| {
        for (words, sums) in other_slots.iter_keys().zip(other_totals.chunks(sum_count)) {
            let start = slots.assign_slot(|word| words[word]) * sum_count;
            totals.resize(totals.len().max(start + sum_count), S::default());
            (totals[start..].iter_mut().zip(sums))
                .for_each(|(total, sum)| *total = total.add(*sum));
        }
        (slots.count_slots() <= max_count).then_some((slots, totals))
    };
    let tasks = split_tasks(row_count).into_par_iter();
    let parts = tasks.map(|rows| sum_rows::<L, S>(&evaluator, &widths, rows, max_count));
    let Some(totals) = parts.try_reduce_with(merge_tasks) else {
        return Some(Vec::new());
    };
    let (slots, totals) = totals?;
    let mut values = Vec::with_capacity(totals.len() + slots.count_slots() * widths.len());
    for (words, totals) in slots.iter_keys().zip(totals.chunks(sum_count)) {
        let words = words.iter().map(|word| (*word).into());
        if L::WORD_BITS == MAX_WORD_BITS {
            values.extend(words);
        } else {
            let join = |high: I256, (word, width): (I256, &u32)| (high << width).wrapping_add(word);
            values.push(words.zip(&widths).fold(I256::ZERO, join));
        }
        values.extend(totals.iter().map(|total| (*total).into()));
    }
    Some(values)
}

/// Some keys, and their sums by slot.
type Totals<L, S> = (SlotMap<L>, Vec<S>);

/// Returns the keys of `rows`, and their sums by slot. `evaluator` computes one key word for each
/// of `widths`, followed by the weights.
fn sum_rows<L: Lane, S: Lane>(
    evaluator: &Evaluator,
    widths: &[u32],
    rows: Range<usize>,
    max_count: usize,
) -> Option<Totals<L, S>> {
    let mut slot_map = SlotMap::new(widths.len(), widths.iter().sum(), rows.len());
    let (mut totals, mut selected, mut slots) = (Vec::new(), Vec::new(), Vec::new());
    evaluator.try_visit_blocks(rows, |values: &[&[L]]| {
        let (words, weights) = values.split_at(widths.len());
        select_rows(weights, &mut selected);
        slot_map.assign_slots(words, &selected, &mut slots);
        totals.resize(slot_map.count_slots() * weights.len(), S::default());
        for (index, column) in weights.iter().enumerate() {
            let (totals, stride) = (totals.get_mut(index..).unwrap_or_default(), weights.len());
            for (row, slot) in selected.iter().zip(&slots) {
                let total = &mut totals[*slot as usize * stride];
                *total = total.add(S::from_wide(column[*row as usize].into()));
            }
        }
        (slot_map.count_slots() <= max_count).then_some(())
    })?;
    Some((slot_map, totals))
}

/// Finds the row of a table of groups that has a given key.
pub(crate) struct RowLocator<'a> {
    key_bounds: &'a [Interval],
    rows: RowMap,
}

enum RowMap {
    Narrow(HashMap<i64, u32>),
    Wide(HashMap<Vec<I256>, u32>),
}

impl<'a> RowLocator<'a> {
    /// Indexes the rows of `target` on which `count` is not zero.
    pub fn new<'w>(key_bounds: &'a [Interval], target: &[Wire<'w>], count: Wire<'w>) -> Self {
        fn index_keys<K: Eq + Hash>(keys: Vec<Option<K>>) -> HashMap<K, u32> {
            let entries = keys.into_iter().zip(0..);
            entries.filter_map(|(key, row)| Some((key?, row))).collect()
        }
        let rows = if Packing::new(key_bounds.iter().copied()).count_bits() < 63 {
            RowMap::Narrow(index_keys(map_keys(key_bounds, target, count, |x| {
                Some(x[0])
            })))
        } else {
            RowMap::Wide(index_keys(map_keys(key_bounds, target, count, |x| {
                Some(x.to_vec())
            })))
        };
        Self { key_bounds, rows }
    }

    /// Returns the target row of each row of `weight`'s table on which `weight` is not zero.
    pub fn locate_rows<'w>(&self, keys: &[Wire<'w>], weight: Wire<'w>) -> Vec<Option<u32>> {
        let bounds = self.key_bounds;
        match &self.rows {
            RowMap::Narrow(rows) => map_keys(bounds, keys, weight, |x| rows.get(&x[0]).copied()),
            RowMap::Wide(rows) => map_keys(bounds, keys, weight, |x| rows.get(x).copied()),
        }
    }
}

/// Applies `map` to the packed key of each row on which `count` is not zero.
fn map_keys<'a, L: Lane, T: Clone + Send>(
    key_bounds: &[Interval],
    keys: &[Wire<'a>],
    count: Wire<'a>,
    map: impl Fn(&[L]) -> Option<T> + Sync,
) -> Vec<Option<T>> {
    let mut evaluator = Evaluator::new(count.table, &[keys, &[count]].concat());
    let word_count = evaluator.pack_keys::<L>(key_bounds).len();
    evaluator.map_blocks(count.table.row_count(), |values: &[&[L]], results| {
        let mut words = Vec::new();
        for (row, result) in results.iter_mut().enumerate() {
            if values[word_count][row] != L::default() {
                words.clear();
                words.extend(values[..word_count].iter().map(|column| column[row]));
                *result = map(&words);
            }
        }
    })
}
