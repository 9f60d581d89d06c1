//! The assignment of rows to cells, which are numbered in the order of their first rows.

use std::ops::Range;

use tallyhouse_primitives::{I256, IntVector};

use crate::{
    evaluation::{BATCH_ROW_COUNT, Values, vectorize},
    vectors::{collect_vector, narrow_vector},
};

const INITIAL_TABLE_BITS: u32 = 10;
/// A table of up to this size stays in the cache, so it may be sparse enough to have few collisions.
const MAX_SPARSE_TABLE_BITS: u32 = 15;
/// A table gets an entry for every possible key if that takes at most this many further bits.
const MAX_DENSE_EXTRA_BITS: u32 = 3;

/// Represents the values of one key by their offsets from the least, in *codes* of up to 32 bits.
#[derive(Clone, Copy)]
pub(super) struct KeyScale {
    min: I256,
    pub bit_count: u32,
}

/// The open cell of one combination of keys.
#[derive(Clone, Copy, Default)]
struct Entry {
    /// The concatenation of its codes, or their hash if they have over 64 bits.
    word: u64,
    cell: u32,
    /// 0 in a vacant entry.
    row_count: u32,
}

/// A hash table with linear probing, which becomes a dense array once that is not much larger.
pub(super) struct CellTable {
    code_bit_counts: Vec<u32>,
    max_cell_rows: u32,
    entries: Vec<Entry>,
    entry_count: usize,
    /// Random, so that no rows can be chosen to collide. No cell's number depends on it.
    odd_seed: u64,
    /// The value of each code in each cell.
    pub cell_codes: Vec<Vec<u32>>,
    pub cell_count: usize,
}

impl KeyScale {
    pub fn new((min, max): (I256, I256)) -> Self {
        let bit_count = I256::BITS - (max - min).leading_zeros();
        Self { min, bit_count }
    }

    /// Returns the width of each code, the least significant first. A constant key has none.
    pub fn iter_bit_counts(self) -> impl Iterator<Item = u32> {
        let shifts = (0..self.bit_count).step_by(u32::BITS as usize);
        shifts.map(move |shift| (self.bit_count - shift).min(u32::BITS))
    }

    /// Appends to each of `codes` that code of each of `values`. A damaged file can have values outside the key's
    /// bounds. Their codes are truncated, since a dense table has no entry for them.
    pub fn append_codes(self, values: &Values, codes: &mut [Vec<u32>]) {
        for ((index, codes), bit_count) in (0..).zip(codes).zip(self.iter_bit_counts()) {
            let start = codes.len();
            codes.resize(start + values.as_slice().len(), 0);
            let (outputs, mask) = (&mut codes[start..], u32::MAX >> (u32::BITS - bit_count));
            let get_offset = |value: I256| value.wrapping_sub(self.min);
            match u32::BITS * index {
                0 => values.update_each(outputs, |code, x| *code = get_offset(x).as_u32() & mask),
                shift => values.update_each(outputs, |code, x| {
                    *code = (get_offset(x) >> shift).as_u32() & mask
                }),
            }
        }
    }

    /// Returns the key's values in `row_count` rows that have these `codes`.
    pub fn decode_values(self, codes: &[Vec<u32>], row_count: usize) -> IntVector {
        if let ([codes], Ok(min)) = (codes, i32::try_from(self.min)) {
            return narrow_vector(
                codes
                    .iter()
                    .map(|x| i64::from(min) + i64::from(*x))
                    .collect(),
            );
        }
        collect_vector((0..row_count).map(|row| {
            let codes = codes.iter().rev().map(|codes| I256::from(codes[row]));
            self.min + codes.fold(I256::ZERO, |high, code| high << u32::BITS | code)
        }))
    }
}

impl CellTable {
    /// # Soundness
    ///
    /// Circuits bound a stored sum as that of one segment. So a cell with `max_cell_rows` is closed, and
    /// the next row with its keys opens another.
    pub fn new(keys: impl Iterator<Item = KeyScale>, max_cell_rows: usize) -> Self {
        let code_bit_counts = Vec::from_iter(keys.flat_map(KeyScale::iter_bit_counts));
        Self {
            cell_codes: vec![Vec::new(); code_bit_counts.len()],
            code_bit_counts,
            max_cell_rows: u32::try_from(max_cell_rows).unwrap_or(u32::MAX),
            entries: Vec::new(),
            entry_count: 0,
            odd_seed: rand::random::<u64>() | 1,
            cell_count: 0,
        }
    }

    pub fn count_bytes(&self) -> usize {
        size_of_val(&self.entries[..]) + size_of::<u32>() * self.cell_codes.len() * self.cell_count
    }

    fn count_key_bits(&self) -> u32 {
        self.code_bit_counts.iter().sum()
    }

    /// Returns the function from a word to the index of the first entry to probe.
    fn get_hasher(&self) -> impl Fn(u64) -> usize + use<> {
        let (table_bits, seed) = (self.entries.len().ilog2(), self.odd_seed);
        let is_dense = self.count_key_bits() <= table_bits;
        move |word| {
            let product = word.wrapping_mul(seed);
            let hash = (product ^ product >> 32).wrapping_mul(seed) >> (u64::BITS - table_bits);
            (if is_dense { word } else { hash }) as usize
        }
    }

    /// Makes room for a batch of rows with new keys.
    fn reserve_batch(&mut self) {
        let key_bits = self.count_key_bits().max(1);
        let sparse_bits = (8 * self.entry_count).next_power_of_two().ilog2();
        let min_entry_count = (3 * self.entry_count / 2 + BATCH_ROW_COUNT + 1).next_power_of_two();
        let hashed_bits = (sparse_bits.clamp(INITIAL_TABLE_BITS, MAX_SPARSE_TABLE_BITS))
            .max(min_entry_count.ilog2());
        let table_bits = match key_bits <= hashed_bits + MAX_DENSE_EXTRA_BITS {
            true => key_bits,
            false => hashed_bits,
        };
        if self.entries.len() >= 1 << table_bits {
            return;
        }
        let entries = std::mem::replace(&mut self.entries, vec![Entry::default(); 1 << table_bits]);
        let hash_word = self.get_hasher();
        for entry in entries.into_iter().filter(|entry| entry.row_count > 0) {
            let mut index = hash_word(entry.word);
            while self.entries[index].row_count > 0 {
                index = (index + 1) % self.entries.len();
            }
            self.entries[index] = entry;
        }
    }

    /// Returns the cell of each of `row_count` rows, given the values of each code.
    pub fn assign_rows(&mut self, codes: &[&[u32]], row_count: usize) -> Vec<u32> {
        let mut cells = vec![0; row_count];
        for (batch, cells) in cells.chunks_mut(BATCH_ROW_COUNT).enumerate() {
            let rows = batch * BATCH_ROW_COUNT..batch * BATCH_ROW_COUNT + cells.len();
            self.reserve_batch();
            match self.count_key_bits() <= u64::BITS {
                true => self.assign_batch::<false>(codes, rows, cells),
                false => self.assign_batch::<true>(codes, rows, cells),
            }
        }
        cells
    }

    fn assign_batch<const IS_WORD_HASHED: bool>(
        &mut self,
        codes: &[&[u32]],
        rows: Range<usize>,
        cells: &mut [u32],
    ) {
        let mut words = [0u64; BATCH_ROW_COUNT];
        vectorize!(
            for (codes, bit_count) in codes.iter().zip(&self.code_bit_counts) {
                for (word, code) in words.iter_mut().zip(&codes[rows.clone()]) {
                    *word = match IS_WORD_HASHED {
                        true => {
                            (*word ^ *word >> 32).wrapping_mul(self.odd_seed) ^ u64::from(*code)
                        }
                        false => word.wrapping_shl(*bit_count) | u64::from(*code),
                    };
                }
            }
        );
        let (hash_word, max_cell_rows) = (self.get_hasher(), self.max_cell_rows);
        let (entries, mut first_rows) = (&mut self.entries[..], Vec::new());
        let (mask, first_cell) = (entries.len() - 1, self.cell_count);
        for ((row, word), cell) in rows.zip(&words).zip(cells) {
            let has_codes = |cell: usize| {
                (codes.iter().zip(&self.cell_codes)).all(|(codes, cell_codes)| {
                    let read_new_code = || &codes[first_rows[cell - first_cell]];
                    codes[row] == *cell_codes.get(cell).unwrap_or_else(read_new_code)
                })
            };
            let mut index = hash_word(*word);
            while let Entry {
                word: other,
                cell,
                row_count: 1..,
            } = entries[index & mask]
                && (other != *word || IS_WORD_HASHED && !has_codes(cell as usize))
            {
                index = index.wrapping_add(1);
            }
            let entry = &mut entries[index & mask];
            if entry.row_count == 0 || entry.row_count == max_cell_rows {
                self.entry_count += usize::from(entry.row_count == 0);
                *entry = Entry {
                    word: *word,
                    cell: (first_cell + first_rows.len()) as u32,
                    row_count: 0,
                };
                first_rows.push(row);
            }
            (*cell, entry.row_count) = (entry.cell, entry.row_count.wrapping_add(1));
        }
        self.cell_count += first_rows.len();
        for (cell_codes, codes) in self.cell_codes.iter_mut().zip(codes) {
            cell_codes.extend(first_rows.iter().map(|row| codes[*row]));
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_primitives::IntSlice;

    use super::*;

    #[test]
    fn keys_with_equal_hashes_stay_distinct() {
        let scale = KeyScale::new((I256::ZERO, u32::MAX.into()));
        let mut table = CellTable::new([scale; 3].into_iter(), 2);
        // With this seed, the hash is the XOR of the codes.
        table.odd_seed = 1;
        let codes: [&[u32]; 3] = [&[1, 0, 1, 0], &[0, 1, 0, 0], &[0, 0, 0, 1]];
        assert_eq!(table.assign_rows(&codes, 4), [0, 1, 0, 2]);
        assert_eq!(table.assign_rows(&codes, 4), [3, 1, 3, 2]);
    }

    #[test]
    fn values_outside_their_bounds_do_not_overfill_a_dense_table() {
        let (scale, mut codes) = (KeyScale::new((I256::new(20), I256::new(21))), [Vec::new()]);
        scale.append_codes(
            &Values::from_slice(IntSlice::U8(&[20, 21, 0, 99])),
            &mut codes,
        );
        assert_eq!(codes, [[0, 1, 0, 1]]);
        let mut table = CellTable::new([scale].into_iter(), 4);
        assert_eq!(table.assign_rows(&[&codes[0]], 4), [0, 1, 0, 1]);
    }
}
