//! The values of a view's sort keys.

use std::ops::Range;

use tallyhouse_primitives::{I256, IntVector, match_int_slice};
use tallyhouse_schema::{Dictionaries, Encoding, Layout, Value, VectorIndex};
use tallyhouse_storage::{StorageError, find_bounds};
use tallyhouse_views::{NULL_KEY, SortKey};

use crate::{PreparedView, evaluation::BATCH_ROW_COUNT};

/// Computes one key from the vectors of its column.
pub(crate) struct KeyDecoder {
    /// Each digit with its weight, or the codes with the weight 1.
    digits: Vec<(VectorIndex, i128)>,
    divisor: i64,
    validity: Option<VectorIndex>,
    /// The value of each code. Empty unless the column has codes.
    code_values: Vec<i128>,
}

/// The vectors of one key in some rows, without the digits that are 0 in all of them.
struct KeyVectors<'a> {
    decoder: &'a KeyDecoder,
    row_count: usize,
    digits: Vec<(IntVector, i128)>,
    validity: Option<IntVector>,
}

/// One key of some rows, as numbers below `rank_count` that have the order of its values.
pub(crate) struct KeyRanks {
    pub ranks: Vec<u32>,
    pub rank_count: usize,
    values: RankValues,
}

enum RankValues {
    /// Rank 0 is NULL, and the others are consecutive values from this one on.
    Consecutive(i128),
    Listed(Vec<i128>),
}

impl KeyDecoder {
    pub fn for_view(view: &PreparedView, dictionaries: &Dictionaries) -> Vec<Self> {
        let keys = view.layout.get_keys().iter();
        Vec::from_iter(keys.map(|key| Self::new(*key, &view.table_layout, dictionaries)))
    }

    /// `dictionaries` must have every code of the rows.
    pub fn new(key: SortKey, table: &Layout, dictionaries: &Dictionaries) -> Self {
        let column = &table.columns()[usize::from(key.column)];
        if let Encoding::Code(vector) = column.encoding {
            let entries = (dictionaries.get(&key.column).into_iter()).flat_map(|x| x.iter_values());
            let entries = (1..).zip(entries).map(|(code, entry)| match entry {
                Value::Integer(value) => *value,
                _ => code,
            });
            return Self {
                digits: vec![(vector, 1)],
                divisor: 1,
                validity: None,
                code_values: [NULL_KEY].into_iter().chain(entries).collect(),
            };
        }
        let (digits, divisor) = (key.list_digits(column), i128::from(key.divisor));
        let is_exact = digits.iter().all(|digit| digit.weight % divisor == 0);
        let common_factor = if is_exact { divisor } else { 1 };
        Self {
            digits: Vec::from_iter(digits.iter().map(|x| (x.vector, x.weight / common_factor))),
            divisor: (divisor / common_factor) as i64,
            validity: column.validity,
            code_values: Vec::new(),
        }
    }

    fn read_vectors(
        &self,
        read_vector: impl Fn(VectorIndex) -> Result<IntVector, StorageError>,
    ) -> Result<KeyVectors<'_>, StorageError> {
        let (mut digits, mut row_count) = (Vec::new(), 0);
        for (vector, weight) in &self.digits {
            let values = read_vector(*vector)?;
            row_count = values.len();
            if find_bounds(values.as_slice()) != (I256::ZERO, I256::ZERO) {
                digits.push((values, *weight));
            }
        }
        Ok(KeyVectors {
            decoder: self,
            row_count,
            digits,
            validity: self.validity.map(read_vector).transpose()?,
        })
    }

    /// Returns the value of the key in each row.
    pub fn compute_values(
        &self,
        read_vector: impl Fn(VectorIndex) -> Result<IntVector, StorageError>,
    ) -> Result<Vec<i128>, StorageError> {
        let vectors = self.read_vectors(read_vector)?;
        Ok(vectors.compute_values(0..vectors.row_count))
    }

    /// Takes a quarter of the memory of [`Self::compute_values`], unless the values span over 32 bits.
    pub fn compute_ranks(
        &self,
        read_vector: impl Fn(VectorIndex) -> Result<IntVector, StorageError>,
    ) -> Result<KeyRanks, StorageError> {
        let vectors = self.read_vectors(read_vector)?;
        let (row_count, mut null_rows) = (vectors.row_count, Vec::new());
        let (mut ranks, mut min, mut max) = (Vec::with_capacity(row_count), i128::MAX, NULL_KEY);
        for start in (0..row_count).step_by(BATCH_ROW_COUNT) {
            let values = vectors.compute_values(start..row_count.min(start + BATCH_ROW_COUNT));
            ranks.extend(values.iter().map(|value| *value as u32));
            for (row, value) in (start as u32..).zip(values) {
                match value {
                    NULL_KEY => null_rows.push(row),
                    _ => (min, max) = (min.min(value), max.max(value)),
                }
            }
        }
        let span = max.max(min).abs_diff(min);
        if span >= u128::from(u32::MAX) {
            return Ok(KeyRanks::from_values(&vectors.compute_values(0..row_count)));
        }
        (ranks.iter_mut()).for_each(|rank| *rank = rank.wrapping_sub(min as u32).wrapping_add(1));
        null_rows.iter().for_each(|row| ranks[*row as usize] = 0);
        Ok(KeyRanks {
            ranks,
            rank_count: span as usize + 2,
            values: RankValues::Consecutive(min),
        })
    }
}

impl KeyVectors<'_> {
    fn compute_values(&self, rows: Range<usize>) -> Vec<i128> {
        fn add_digits<T: Copy + Into<I256>>(sums: &mut [i128], digits: &[T], weight: i128) {
            for (sum, digit) in sums.iter_mut().zip(digits) {
                *sum = sum.wrapping_add((*digit).into().as_i128().wrapping_mul(weight));
            }
        }
        let (decoder, mut values) = (self.decoder, vec![0; rows.len()]);
        for (digits, weight) in &self.digits {
            match_int_slice!(digits.as_slice().slice(rows.clone()), x => add_digits(&mut values, x, *weight));
        }
        if !decoder.code_values.is_empty() {
            (values.iter_mut()).for_each(|x| *x = decoder.code_values[*x as usize]);
        } else if decoder.divisor > 1 {
            // Timestamps fit in 64 bits, where division is faster.
            (values.iter_mut()).for_each(|x| *x = (*x as i64).div_euclid(decoder.divisor).into());
        }
        if let Some(validity) = &self.validity {
            match_int_slice!(validity.as_slice().slice(rows), flags => for (value, flag) in values.iter_mut().zip(flags) {
                *value = if *flag == 0 { NULL_KEY } else { *value };
            });
        }
        values
    }
}

impl KeyRanks {
    fn from_values(values: &[i128]) -> Self {
        let mut rows = Vec::from_iter(0..values.len() as u32);
        rows.sort_by_cached_key(|row| values[*row as usize]);
        let (mut ranks, mut distinct) = (vec![0; values.len()], Vec::new());
        for row in rows.into_iter().map(|row| row as usize) {
            distinct.extend((distinct.last() != Some(&values[row])).then_some(values[row]));
            ranks[row] = distinct.len() as u32 - 1;
        }
        Self {
            ranks,
            rank_count: distinct.len(),
            values: RankValues::Listed(distinct),
        }
    }

    pub fn get_value(&self, row: u32) -> i128 {
        match (&self.values, self.ranks[row as usize]) {
            (RankValues::Consecutive(_), 0) => NULL_KEY,
            (RankValues::Consecutive(min), rank) => min + i128::from(rank - 1),
            (RankValues::Listed(values), rank) => values[rank as usize],
        }
    }
}
