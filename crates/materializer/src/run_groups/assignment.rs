//! The assignment of rows to groups, which are numbered in the order of their first rows.

use std::ops::{Range, RangeInclusive};

use foldhash::HashMap;

use crate::evaluation::BATCH_ROW_COUNT;

/// Maps the result of the table before it, together with some keys, to consecutive numbers.
struct KeyTable {
    keys: Range<usize>,
    ids: HashMap<u64, u32>,
}

pub(super) struct Groups {
    /// The least value and the number of bits of each key.
    scales: Vec<(i32, u32)>,
    tables: Vec<KeyTable>,
    /// The last group of each distinct combination of keys, and its rows.
    open_groups: Vec<(u32, u32)>,
    /// The value of each key in each group.
    pub keys: Vec<Vec<i32>>,
    pub group_count: usize,
}

impl Groups {
    /// `bounds` has the range of each key.
    pub fn new(bounds: &[RangeInclusive<i32>]) -> Self {
        let count_bits =
            |x: &RangeInclusive<i32>| u32::BITS - x.end().abs_diff(*x.start()).leading_zeros();
        let scales = Vec::from_iter(bounds.iter().map(|x| (*x.start(), count_bits(x))));
        let (mut tables, mut free_bits) = (Vec::<KeyTable>::new(), 0);
        for (key, (_, bit_count)) in scales.iter().enumerate() {
            match tables.last_mut().filter(|_| *bit_count <= free_bits) {
                Some(table) => table.keys.end += 1,
                None => {
                    free_bits = if tables.is_empty() {
                        u64::BITS
                    } else {
                        u32::BITS
                    };
                    tables.push(KeyTable {
                        keys: key..key + 1,
                        ids: HashMap::default(),
                    });
                }
            }
            free_bits -= bit_count;
        }
        Self {
            scales,
            tables,
            open_groups: Vec::new(),
            keys: vec![Vec::new(); bounds.len()],
            group_count: 0,
        }
    }

    /// Returns the group of each of the `row_count` rows of a segment, given the values of each key.
    ///
    /// # Soundness
    ///
    /// Circuits bound a stored sum as that of one segment, so a group with as many rows is closed.
    pub fn assign_rows(&mut self, keys: &[Vec<i32>], row_count: usize) -> Vec<u32> {
        let mut ids = vec![0; row_count];
        for table in &mut self.tables {
            for (start, ids) in (0..)
                .step_by(BATCH_ROW_COUNT)
                .zip(ids.chunks_mut(BATCH_ROW_COUNT))
            {
                let mut words = Vec::from_iter(ids.iter().copied().map(u64::from));
                for key in table.keys.clone() {
                    let (min, bit_count) = self.scales[key];
                    for (word, value) in words.iter_mut().zip(&keys[key][start..]) {
                        *word = word.wrapping_shl(bit_count)
                            | u64::from(value.wrapping_sub(min) as u32);
                    }
                }
                for (id, word) in ids.iter_mut().zip(words) {
                    *id = table.ids.get(&word).copied().unwrap_or_else(|| {
                        let next_id = table.ids.len() as u32;
                        table.ids.insert(word, next_id);
                        next_id
                    });
                }
            }
        }
        // A new combination counts as one whose group is full.
        let id_count = self.tables.last().map_or(1, |table| table.ids.len());
        self.open_groups.resize(id_count, (0, row_count as u32));
        for (row, id) in ids.iter_mut().enumerate() {
            let (group, count) = &mut self.open_groups[*id as usize];
            if *count == row_count as u32 {
                (*group, *count) = (self.group_count as u32, 0);
                self.group_count += 1;
                (self.keys.iter_mut().zip(keys)).for_each(|(all, values)| all.push(values[row]));
            }
            (*id, *count) = (*group, *count + 1);
        }
        ids
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_of_several_words_stay_distinct_and_a_full_group_is_closed() {
        let mut groups = Groups::new(&[0..=0, i32::MIN..=i32::MAX, -1..=1, 0..=i32::MAX, 0..=3]);
        assert_eq!(groups.tables.len(), 3);
        let keys = [
            [0; 5],
            [-1, i32::MAX, -1, -1, -1],
            [1, 1, -1, 1, 1],
            [7, 7, 7, 1 << 30, 7],
            [3, 3, 3, 3, 0],
        ];
        assert_eq!(groups.assign_rows(&keys.map(Vec::from), 5), [0, 1, 2, 3, 4]);
        assert_eq!(groups.keys, keys);
        let first_keys = keys.map(|values| vec![values[0]; 5]);
        assert_eq!(groups.assign_rows(&first_keys, 5), [0, 0, 0, 0, 5]);
    }
}
