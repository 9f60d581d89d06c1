//! The order of a view's rows, and the separators between its pages.

use rayon::prelude::*;
use tallyhouse_primitives::{Geometry, I256, IntVector, Level, match_int_slice};
use tallyhouse_schema::{Dictionaries, Encoding, Layout, Value, VectorIndex};
use tallyhouse_storage::StorageError;
use tallyhouse_views::{KeyRange, NULL_KEY, Separator, SortKey};

use crate::{
    PreparedView,
    rows::{MAX_COUNTED_SPAN, sort_by_bucket},
};

/// The rows of a view in the order of its keys.
pub(crate) struct SortedRows {
    /// Indexes of the source's rows. Those with equal keys keep their order.
    pub order: Vec<u32>,
    /// For each key, its value in each of the source's rows.
    keys: Vec<Vec<i128>>,
}

/// Returns the value of `key` in each row. `dictionaries` must have every code of the rows.
pub(crate) fn compute_key_values(
    key: SortKey,
    table: &Layout,
    dictionaries: &Dictionaries,
    read_vector: impl Fn(VectorIndex) -> Result<IntVector, StorageError>,
) -> Result<Vec<i128>, StorageError> {
    fn add_digits<T: Copy + Into<I256>>(sums: &mut Vec<i128>, digits: &[T], weight: i128) {
        sums.resize(digits.len(), 0);
        for (sum, digit) in sums.iter_mut().zip(digits) {
            *sum += (*digit).into().as_i128() * weight;
        }
    }
    let (column, mut values) = (&table.columns()[usize::from(key.column)], Vec::new());
    let mut add_vector = |vector, weight| {
        let digits = read_vector(vector)?;
        match_int_slice!(digits.as_slice(), x => add_digits(&mut values, x, weight));
        Ok::<_, StorageError>(())
    };
    if let Encoding::Code(vector) = column.encoding {
        add_vector(vector, 1)?;
        let entries = (dictionaries.get(&key.column).into_iter()).flat_map(|x| x.iter_values());
        let entries = (1..).zip(entries).map(|(code, entry)| match entry {
            Value::Integer(value) => *value,
            _ => code,
        });
        let decoded = Vec::from_iter([NULL_KEY].into_iter().chain(entries));
        values.iter_mut().for_each(|x| *x = decoded[*x as usize]);
        return Ok(values);
    }
    for digit in key.list_digits(column) {
        add_vector(digit.vector, digit.weight)?;
    }
    let validity = column.validity.map(&read_vector).transpose()?;
    for (row, value) in values.iter_mut().enumerate() {
        *value = match validity.as_ref().map(|x| x.as_slice().get_padded(row)) {
            Some(I256::ZERO) => NULL_KEY,
            _ if key.divisor == 1 => *value,
            // Timestamps fit in 64 bits, where division is faster.
            _ => (*value as i64).div_euclid(key.divisor as i64).into(),
        };
    }
    Ok(values)
}

impl SortedRows {
    /// Sorts `row_count` rows by the keys of `view`.
    pub fn from_vectors(
        view: &PreparedView,
        dictionaries: &Dictionaries,
        row_count: usize,
        read_vector: impl Fn(VectorIndex) -> Result<IntVector, StorageError> + Sync,
    ) -> Result<Self, StorageError> {
        let compute_key =
            |x: &SortKey| compute_key_values(*x, &view.table_layout, dictionaries, &read_vector);
        let keys = view.layout.get_keys().par_iter().map(compute_key);
        Ok(Self::new(row_count, keys.collect::<Result<_, _>>()?))
    }

    fn new(row_count: usize, keys: Vec<Vec<i128>>) -> Self {
        let mut order = Vec::from_iter(0..row_count as u32);
        for values in keys.iter().rev() {
            let others = values.iter().copied().filter(|value| *value != NULL_KEY);
            let (min, max) = (others.clone().min().zip(others.max())).unwrap_or((0, 0));
            let get_bucket = |row: u32| match values[row as usize] {
                NULL_KEY => 0,
                value => value.abs_diff(min) as usize + 1,
            };
            match max.abs_diff(min) {
                span if span <= u128::from(MAX_COUNTED_SPAN) => {
                    sort_by_bucket(&mut order, span as usize + 2, get_bucket);
                }
                _ => order.sort_by_cached_key(|row| values[*row as usize]),
            }
        }
        Self { order, keys }
    }

    /// Releases the memory of the keys.
    pub fn into_order(self) -> Vec<u32> {
        self.order
    }

    /// Returns the keys of a row of the source.
    pub fn iter_keys(&self, row: u32) -> impl Iterator<Item = &i128> {
        self.keys.iter().map(move |values| &values[row as usize])
    }

    /// Returns the longest prefix of the keys of `order[index]` that many rows share.
    pub fn find_separator(&self, geometry: Geometry, index: usize) -> Separator {
        let is_shared = |KeyRange { low, high }: &KeyRange| {
            let [low, high] = [low, high].map(|bound| &bound[..self.keys.len()]);
            let start = self
                .order
                .partition_point(|row| self.iter_keys(*row).lt(low));
            let last_row = (self.order).get(start + Separator::get_min_row_count(geometry) - 1);
            last_row.is_some_and(|row| self.iter_keys(*row).le(high))
        };
        Separator::from_row(
            &Vec::from_iter(self.iter_keys(self.order[index]).copied()),
            is_shared,
        )
    }

    /// Returns the separator before each page but the first.
    pub fn list_separators(&self, geometry: Geometry) -> Vec<Separator> {
        let starts = (0..self.order.len()).step_by(geometry.row_capacity(Level::Page));
        Vec::from_iter(
            starts
                .skip(1)
                .map(|index| self.find_separator(geometry, index)),
        )
    }
}
