//! The prover's numbering of distinct keys, and its selection of the rows that have a weight.

use std::hash::{BuildHasher, Hasher};

use foldhash::fast::RandomState;
use hashbrown::HashTable;

use crate::builder::Lane;

/// Keys of up to this many bits index an array, unless it would be far longer than the input.
const MAX_ARRAY_BITS: u32 = 20;
const MAX_ARRAY_RATIO: usize = 8;
const NO_SLOT: u32 = u32::MAX;

/// Gives each distinct key the next *slot*. A key is a fixed number of words.
pub(crate) struct SlotMap<L> {
    word_count: usize,
    /// The words of each slot.
    keys: Vec<L>,
    index: Index,
}

enum Index {
    /// The slot of each one-word key, or [`NO_SLOT`].
    Array(Vec<u32>),
    Hashed(HashTable<u32>, RandomState),
}

#[inline(always)]
fn hash_words<L: Lane>(state: &RandomState, words: impl Iterator<Item = L>) -> u64 {
    let mut hasher = state.build_hasher();
    words.for_each(|word| word.hash(&mut hasher));
    hasher.finish()
}

impl<L: Lane> SlotMap<L> {
    /// `key_bits` is the total width of the words, which are not negative if it is small.
    pub fn new(word_count: usize, key_bits: u32, row_count: usize) -> Self {
        let index = match (word_count, key_bits) {
            (1, ..=MAX_ARRAY_BITS) if 1 << key_bits <= MAX_ARRAY_RATIO * row_count => {
                Index::Array(vec![NO_SLOT; 1 << key_bits])
            }
            _ => Index::Hashed(HashTable::new(), RandomState::default()),
        };
        Self {
            word_count,
            keys: Vec::new(),
            index,
        }
    }

    pub fn count_slots(&self) -> usize {
        self.keys.len() / self.word_count
    }

    /// Returns the words of each slot.
    pub fn iter_keys(&self) -> impl Iterator<Item = &[L]> {
        self.keys.chunks_exact(self.word_count)
    }

    /// Returns the slot of the key whose words `read_word` returns by index.
    #[inline(always)]
    pub fn find_slot(&self, read_word: impl Fn(usize) -> L) -> Option<usize> {
        let slot = match &self.index {
            Index::Array(slots) => slots[read_word(0).to_index() & (slots.len() - 1)],
            Index::Hashed(slots, state) => {
                let words = || (0..self.word_count).map(&read_word);
                *slots.find(hash_words(state, words()), |slot| {
                    let stored = &self.keys[*slot as usize * self.word_count..];
                    words().zip(stored).all(|(x, y)| x == *y)
                })?
            }
        };
        (slot != NO_SLOT).then_some(slot as usize)
    }

    /// As [`Self::find_slot`], but gives an unknown key the next slot.
    #[inline(always)]
    pub fn assign_slot(&mut self, read_word: impl Fn(usize) -> L) -> usize {
        (self.find_slot(&read_word)).unwrap_or_else(|| self.add_slot(&read_word))
    }

    /// Replaces `slots` with the result of [`Self::assign_slot`] for each of `rows` of `words`.
    pub fn assign_slots(&mut self, words: &[&[L]], rows: &[u32], slots: &mut Vec<u32>) {
        slots.clear();
        match &self.index {
            Index::Array(array) => {
                let (keys, mask) = (words[0], array.len() - 1);
                slots.extend(
                    rows.iter()
                        .map(|row| array[keys[*row as usize].to_index() & mask]),
                );
            }
            Index::Hashed(..) => slots.resize(rows.len(), NO_SLOT),
        }
        if slots.contains(&NO_SLOT) {
            for (slot, row) in slots.iter_mut().zip(rows).filter(|x| *x.0 == NO_SLOT) {
                *slot = self.assign_slot(|word| words[word][*row as usize]) as u32;
            }
        }
    }

    #[cold]
    fn add_slot(&mut self, read_word: &dyn Fn(usize) -> L) -> usize {
        let (slot, word_count) = (self.count_slots(), self.word_count);
        self.keys.extend((0..word_count).map(read_word));
        match &mut self.index {
            Index::Array(slots) => {
                let mask = slots.len() - 1;
                slots[read_word(0).to_index() & mask] = slot as u32;
            }
            Index::Hashed(slots, state) => {
                let hash_slot = |slot: &u32| {
                    let words = &self.keys[*slot as usize * word_count..][..word_count];
                    hash_words(state, words.iter().copied())
                };
                slots.insert_unique(hash_slot(&(slot as u32)), slot as u32, hash_slot);
            }
        }
        slot
    }
}

/// Replaces `rows` with the rows of a block on which one of `weights` is not zero.
pub(crate) fn select_rows<L: Lane>(weights: &[&[L]], rows: &mut Vec<u32>) {
    let row_count = weights.first().map_or(0, |weights| weights.len());
    rows.clear();
    rows.resize(row_count, 0);
    tallyhouse_field::Backend::default().vectorize(
        #[inline(always)]
        || {
            for weights in weights {
                for (is_selected, weight) in rows.iter_mut().zip(*weights) {
                    *is_selected |= u32::from(*weight != L::default());
                }
            }
        },
    );
    // Filters are unpredictable, so the loop has no branch on them.
    let mut count = 0;
    for row in 0..row_count {
        let is_selected = rows[row];
        rows[count] = row as u32;
        count += is_selected as usize;
    }
    rows.truncate(count);
}
