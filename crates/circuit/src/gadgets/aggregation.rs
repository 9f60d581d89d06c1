//! The prover's computation of groups. Nothing here adds a constraint.

use std::{hash::Hash, ops::Range};

use foldhash::HashMap;
use rayon::prelude::*;
use tallyhouse_plan::Interval;
use tallyhouse_primitives::I256;

use super::{GroupShape, Rows};
use crate::{
    builder::{Evaluator, Lane, Wire},
    interval::count_bits,
    packing::Packing,
};

/// Keys of up to this many bits index an array.
const MAX_ARRAY_BITS: u32 = 17;
const MIN_TASK_ROWS: usize = 1 << 16;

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

/// Maps packed keys to slots. In the hashed forms, slot 0 absorbs the rows without weight.
enum SlotMap {
    Array { mask: usize },
    Narrow(HashMap<usize, usize>),
    Wide(HashMap<Vec<I256>, usize>),
}

/// Returns the groups of `sources`. It may return `None` early if there are more than `max_count`.
pub(super) fn compute_groups(
    sources: &[Rows],
    shape: &GroupShape,
    max_count: usize,
) -> Option<Groups> {
    let key_bits = Packing::new(shape.key_bounds.iter().copied()).count_bits();
    let fits_lane = |bits| key_bits < 63 && shape.sum_bounds.iter().all(|sum| sum.fits_bits(bits));
    let (fits_i64, fits_i128) = (fits_lane(63), fits_lane(127));
    let word_count = Packing::split_words(&shape.key_bounds).len();
    let mut values = Vec::new();
    for source in sources {
        let mut evaluator =
            Evaluator::new(source.table, &[&source.keys[..], &source.sums].concat());
        evaluator.pack_keys(&shape.key_bounds);
        let task = Task {
            evaluator: &evaluator,
            key_bits,
            word_count,
            sum_count: source.sums.len(),
            max_count,
        };
        let row_count = source.row_count;
        let task_rows = (row_count.div_ceil(rayon::current_num_threads())).max(MIN_TASK_ROWS);
        let starts = (0..row_count).into_par_iter().step_by(task_rows);
        let parts = starts.map(|start| {
            let rows = start..row_count.min(start + task_rows);
            if fits_i64 {
                task.sum_rows::<i64>(rows)
            } else if fits_i128 {
                task.sum_rows::<i128>(rows)
            } else {
                task.sum_rows::<I256>(rows)
            }
        });
        for part in parts.collect::<Option<Vec<_>>>()? {
            if values.is_empty() {
                values = part;
            } else {
                values.extend(part);
            }
        }
    }
    let groups = Groups {
        word_count,
        stride: word_count + shape.sum_bounds.len(),
        values,
    };
    Some(groups.merge_duplicates())
}

/// Evaluates `word_count` key words, followed by `sum_count` weights.
struct Task<'a> {
    evaluator: &'a Evaluator<'a>,
    key_bits: u32,
    word_count: usize,
    sum_count: usize,
    max_count: usize,
}

impl Task<'_> {
    /// Returns the groups of `rows` in any order, laid out as in [`Groups`].
    fn sum_rows<L: Lane>(&self, rows: Range<usize>) -> Option<Vec<I256>> {
        let mut slot_map = match self.key_bits {
            bits @ ..=MAX_ARRAY_BITS => SlotMap::Array {
                mask: (1 << bits) - 1,
            },
            ..63 => SlotMap::Narrow(HashMap::default()),
            _ => SlotMap::Wide(HashMap::default()),
        };
        let mut totals = vec![Vec::<L>::new(); self.sum_count];
        let mut slots = Vec::new();
        self.evaluator.visit_blocks(rows, |values: &[&[L]]| {
            if slot_map.count_hashed_keys() > self.max_count {
                return;
            }
            let (words, weights) = values.split_at(self.word_count);
            let slot_count = slot_map.assign_slots(words, weights, &mut slots);
            for (totals, weights) in totals.iter_mut().zip(weights) {
                totals.resize(slot_count, L::default());
                for (slot, weight) in slots.iter().zip(*weights) {
                    totals[*slot] = totals[*slot].add(*weight);
                }
            }
        });
        if slot_map.count_hashed_keys() > self.max_count {
            return None;
        }
        let mut values = Vec::new();
        let mut push_group = |words: &[I256], slot: usize| {
            if totals.iter().any(|totals| totals[slot] != L::default()) {
                values.extend(words);
                values.extend(totals.iter().map(|totals| totals[slot].into()));
            }
        };
        let to_words = |word: usize| [I256::from(word as u64)];
        match slot_map {
            SlotMap::Array { mask } => (0..=mask).for_each(|x| push_group(&to_words(x), x)),
            SlotMap::Narrow(map) => map
                .iter()
                .for_each(|(x, slot)| push_group(&to_words(*x), *slot)),
            SlotMap::Wide(map) => map
                .iter()
                .for_each(|(words, slot)| push_group(words, *slot)),
        }
        Some(values)
    }
}

impl SlotMap {
    fn count_hashed_keys(&self) -> usize {
        match self {
            Self::Array { .. } => 0,
            Self::Narrow(map) => map.len(),
            Self::Wide(map) => map.len(),
        }
    }

    /// Replaces `slots` with the slot of each row of a block, and returns the number of slots.
    fn assign_slots<L: Lane>(
        &mut self,
        words: &[&[L]],
        weights: &[&[L]],
        slots: &mut Vec<usize>,
    ) -> usize {
        slots.clear();
        let row_count = words[0].len();
        let has_weight = |row: &usize| weights.iter().any(|x| x[*row] != L::default());
        match self {
            Self::Array { mask } => {
                slots.extend(words[0].iter().map(|word| word.to_index() & *mask));
                *mask + 1
            }
            Self::Narrow(map) => {
                slots.resize(row_count, 0);
                for row in (0..row_count).filter(has_weight) {
                    let new_slot = map.len() + 1;
                    slots[row] = *map.entry(words[0][row].to_index()).or_insert(new_slot);
                }
                map.len() + 1
            }
            Self::Wide(map) => {
                slots.resize(row_count, 0);
                for row in (0..row_count).filter(has_weight) {
                    let new_slot = map.len() + 1;
                    let key = words.iter().map(|words| words[row].into()).collect();
                    slots[row] = *map.entry(key).or_insert(new_slot);
                }
                map.len() + 1
            }
        }
    }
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
    let word_count = evaluator.pack_keys(key_bounds);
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
