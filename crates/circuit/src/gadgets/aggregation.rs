//! The prover's computation of groups. Nothing here adds a constraint.

use std::ops::Range;

use foldhash::HashMap;
use rayon::prelude::*;
use tallyhouse_plan::Interval;
use tallyhouse_primitives::I256;

use super::{GroupShape, Rows};
use crate::{
    builder::{Evaluator, Lane, Wire},
    packing::Packing,
};

/// Keys of up to this many bits index an array.
const MAX_ARRAY_BITS: u32 = 17;
const MIN_TASK_ROWS: usize = 1 << 16;

/// A key with at least one non-zero sum.
pub(super) struct Group {
    /// The packed key.
    pub words: Vec<I256>,
    pub sums: Vec<I256>,
}

/// Maps packed keys to slots. In the hashed forms, slot 0 absorbs the rows without weight.
enum SlotMap {
    Array { mask: usize },
    Narrow(HashMap<usize, usize>),
    Wide(HashMap<Vec<I256>, usize>),
}

/// Returns the groups of `sources` in increasing order of their keys.
pub(super) fn compute_groups(sources: &[Rows], shape: &GroupShape) -> Vec<Group> {
    let key_bits = Packing::new(shape.key_bounds.iter().copied()).count_bits();
    let is_narrow = key_bits < 63 && shape.sum_bounds.iter().all(|sum| sum.fits_bits(63));
    let mut groups = Vec::new();
    for source in sources {
        let mut evaluator =
            Evaluator::new(source.table, &[&source.keys[..], &source.sums].concat());
        let word_count = evaluator.pack_keys(&shape.key_bounds);
        let task = Task {
            evaluator: &evaluator,
            key_bits,
            word_count,
            sum_count: source.sums.len(),
        };
        let row_count = source.row_count;
        let task_rows = (row_count.div_ceil(rayon::current_num_threads())).max(MIN_TASK_ROWS);
        let starts = (0..row_count).into_par_iter().step_by(task_rows);
        groups.par_extend(starts.flat_map_iter(|start| {
            let rows = start..row_count.min(start + task_rows);
            if is_narrow {
                task.sum_rows::<i64>(rows)
            } else {
                task.sum_rows::<I256>(rows)
            }
        }));
    }
    groups.par_sort_unstable_by(|left, right| left.words.cmp(&right.words));
    groups.dedup_by(|group, kept| {
        let is_duplicate = group.words == kept.words;
        if is_duplicate {
            for (total, sum) in kept.sums.iter_mut().zip(&group.sums) {
                *total = total.wrapping_add(*sum);
            }
        }
        is_duplicate
    });
    groups.retain(|group| group.sums.iter().any(|sum| *sum != 0));
    groups
}

/// Evaluates `word_count` key words, followed by `sum_count` weights.
struct Task<'a> {
    evaluator: &'a Evaluator<'a>,
    key_bits: u32,
    word_count: usize,
    sum_count: usize,
}

impl Task<'_> {
    fn sum_rows<L: Lane>(&self, rows: Range<usize>) -> Vec<Group> {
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
            let (words, weights) = values.split_at(self.word_count);
            let slot_count = slot_map.assign_slots(words, weights, &mut slots);
            for (totals, weights) in totals.iter_mut().zip(weights) {
                totals.resize(slot_count, L::default());
                for (slot, weight) in slots.iter().zip(*weights) {
                    totals[*slot] = totals[*slot].add(*weight);
                }
            }
        });
        let to_words = |word: usize| vec![I256::from(word as u64)];
        let to_group = |(words, slot): (Vec<I256>, usize)| Group {
            words,
            sums: totals.iter().map(|totals| totals[slot].into()).collect(),
        };
        match slot_map {
            SlotMap::Array { mask } => (0..=mask)
                .filter(|slot| totals.iter().any(|totals| totals[*slot] != L::default()))
                .map(|slot| to_group((to_words(slot), slot)))
                .collect(),
            SlotMap::Narrow(map) => (map.into_iter())
                .map(|(word, slot)| to_group((to_words(word), slot)))
                .collect(),
            SlotMap::Wide(map) => map.into_iter().map(to_group).collect(),
        }
    }
}

impl SlotMap {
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
    row_by_words: HashMap<Vec<I256>, u32>,
}

impl<'a> RowLocator<'a> {
    /// Indexes the rows of `target` on which `count` is not zero.
    pub fn new<'w>(key_bounds: &'a [Interval], target: &[Wire<'w>], count: Wire<'w>) -> Self {
        let keys = map_keys::<I256, _>(key_bounds, target, count, |words| Some(words.to_vec()));
        let entries = (0..)
            .zip(keys)
            .filter_map(|(row, words)| Some((words?, row)));
        Self {
            key_bounds,
            row_by_words: entries.collect(),
        }
    }

    /// Returns the target row of each row of `weight`'s table on which `weight` is not zero.
    pub fn locate_rows<'w>(&self, keys: &[Wire<'w>], weight: Wire<'w>) -> Vec<Option<u32>> {
        let find_row = |words: &[I256]| self.row_by_words.get(words).copied();
        if Packing::new(self.key_bounds.iter().copied()).count_bits() < 63 {
            map_keys::<i64, _>(self.key_bounds, keys, weight, find_row)
        } else {
            map_keys::<I256, _>(self.key_bounds, keys, weight, find_row)
        }
    }
}

/// Applies `map` to the packed key of each row on which `count` is not zero.
fn map_keys<'a, L: Lane, T: Clone + Send>(
    key_bounds: &[Interval],
    keys: &[Wire<'a>],
    count: Wire<'a>,
    map: impl Fn(&[I256]) -> Option<T> + Sync,
) -> Vec<Option<T>> {
    let mut evaluator = Evaluator::new(count.table, &[keys, &[count]].concat());
    let word_count = evaluator.pack_keys(key_bounds);
    evaluator.map_blocks(count.table.row_count(), |values: &[&[L]], results| {
        let mut words = Vec::new();
        for (row, result) in results.iter_mut().enumerate() {
            if values[word_count][row] != L::default() {
                words.clear();
                words.extend(values[..word_count].iter().map(|column| column[row].into()));
                *result = map(&words);
            }
        }
    })
}
