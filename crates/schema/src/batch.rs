//! Batches of rows, and their conversion to vectors.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::{I256, IntSlice, IntVector, match_int_slice};

use crate::{
    ColumnIndex, ColumnLayout, DayRange, Dictionaries, Dictionary, Digit, Encoding, Layout,
    TableSchema, Value, encode_text, text::is_long_text,
};

pub const MAX_BATCH_ROWS: usize = 1 << 16;

/// Rows in column-major order, with one entry of `columns` for each column of the schema.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowBatch {
    pub columns: Vec<Vec<Value>>,
}

/// Rows as they are stored and committed to.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct EncodedRows {
    pub row_count: usize,
    /// One vector of `row_count` values for each vector of the layout.
    pub vectors: Vec<IntVector>,
    /// The strings that `vectors` holds only as digests.
    pub long_texts: BTreeSet<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error("the batch has {actual} columns, expected {expected}")]
    ColumnCount { expected: usize, actual: usize },
    #[error("column {column:?} has {actual} rows, expected {expected}")]
    RowCount {
        column: String,
        expected: usize,
        actual: usize,
    },
    /// `row` counts from 0 within the batch. `reason` never contains the value.
    #[error("row {}, column {column:?}: {reason}", row + 1)]
    InvalidValue {
        row: usize,
        column: String,
        reason: String,
    },
}

impl RowBatch {
    /// Each of `rows` has `column_count` values.
    pub fn from_rows(column_count: usize, rows: impl IntoIterator<Item = Vec<Value>>) -> Self {
        let mut columns = vec![Vec::new(); column_count];
        for row in rows {
            (columns.iter_mut().zip(row)).for_each(|(column, value)| column.push(value));
        }
        Self { columns }
    }

    /// `self` has the columns of `rows`, or none.
    pub fn append_rows(&mut self, rows: Self) {
        self.columns.resize(rows.columns.len(), Vec::new());
        (self.columns.iter_mut().zip(rows.columns))
            .for_each(|(column, values)| column.extend(values));
    }

    /// Returns a copy of those rows in `range` that exist.
    pub fn copy_rows(&self, range: Range<usize>) -> Self {
        let copy_values = |values: &Vec<Value>| {
            values
                .iter()
                .take(range.end)
                .skip(range.start)
                .cloned()
                .collect()
        };
        Self {
            columns: self.columns.iter().map(copy_values).collect(),
        }
    }

    pub fn row_count(&self) -> usize {
        self.columns.first().map_or(0, Vec::len)
    }

    /// Checks the shape of the batch, and every value against its column's type and constraints.
    pub fn validate(&self, schema: &TableSchema) -> Result<(), BatchError> {
        let (expected, actual) = (schema.columns().len(), self.columns.len());
        if actual != expected {
            return Err(BatchError::ColumnCount { expected, actual });
        }
        for (column, values) in schema.columns().iter().zip(&self.columns) {
            let (expected, actual) = (self.row_count(), values.len());
            if actual != expected {
                return Err(BatchError::RowCount {
                    column: column.name.clone(),
                    expected,
                    actual,
                });
            }
            for (row, value) in values.iter().enumerate() {
                column
                    .validate_value(value)
                    .map_err(|reason| BatchError::InvalidValue {
                        row,
                        column: column.name.clone(),
                        reason,
                    })?;
            }
        }
        Ok(())
    }

    /// Returns the dimension values that `dictionaries` lacks, for each column that has any.
    pub fn find_unregistered_values(
        &self,
        schema: &TableSchema,
        dictionaries: &Dictionaries,
    ) -> Vec<(ColumnIndex, BTreeSet<Value>)> {
        let empty = Dictionary::default();
        let dimensions = schema.iter_columns().zip(&self.columns);
        dimensions
            .filter(|((_, column), _)| column.has_dictionary())
            .map(|((index, _), values)| {
                let dictionary = dictionaries.get(&index).unwrap_or(&empty);
                let missing = values
                    .iter()
                    .filter(|value| dictionary.get_code(value).is_none());
                (index, BTreeSet::from_iter(missing.cloned()))
            })
            .filter(|(_, values)| !values.is_empty())
            .collect()
    }

    /// Validates the batch and converts it to the vectors of `schema`'s [`Layout`].
    pub fn encode(
        &self,
        schema: &TableSchema,
        dictionaries: &Dictionaries,
    ) -> Result<EncodedRows, BatchError> {
        self.validate(schema)?;
        let layout = Layout::new(schema);
        let empty = Dictionary::default();
        let mut vectors = Vec::with_capacity(layout.vector_count());
        let mut long_texts = BTreeSet::new();
        let columns = schema
            .iter_columns()
            .zip(layout.columns())
            .zip(&self.columns);
        for (((index, column), column_layout), values) in columns {
            match &column_layout.encoding {
                Encoding::Code(_) => {
                    let dictionary = dictionaries.get(&index).unwrap_or(&empty);
                    vectors.push(encode_codes(values, dictionary, &column.name)?);
                }
                Encoding::Digits(digits) => vectors.extend(encode_digits(values, digits)),
                Encoding::Text(_) => vectors.push(encode_texts(values, &mut long_texts)),
            }
            vectors.extend(column_layout.validity.map(|_| encode_validity(values)));
        }
        Ok(EncodedRows {
            row_count: self.row_count(),
            vectors,
            long_texts,
        })
    }
}

impl EncodedRows {
    /// A `vector` outside the layout has no rows.
    pub fn get_vector(&self, vector: crate::VectorIndex) -> IntSlice<'_> {
        (self.vectors.get(usize::from(vector))).map_or(IntSlice::U8(&[]), IntVector::as_slice)
    }

    /// Returns each row's integer in `column`, which is 0 for a NULL. Its digits must be in their ranges.
    pub fn read_integers(&self, column: &ColumnLayout) -> Vec<i128> {
        let mut integers = vec![0i128; self.row_count];
        if let Encoding::Digits(digits) = &column.encoding {
            for digit in digits {
                match_int_slice!(self.get_vector(digit.vector), values => {
                    add_digit_values(&mut integers, values, digit.weight)
                })
            }
        }
        integers
    }

    /// Replaces the vectors of `column`, which has digits. Each of `values` is valid for it.
    pub fn write_integers(&mut self, column: &ColumnLayout, values: &[Value]) {
        let Encoding::Digits(digits) = &column.encoding else {
            return;
        };
        let validity = column.validity.map(|_| encode_validity(values));
        let vectors = encode_digits(values, digits).into_iter().chain(validity);
        for (index, vector) in column.list_vectors().into_iter().zip(vectors) {
            if let Some(stored) = self.vectors.get_mut(usize::from(index)) {
                *stored = vector;
            }
        }
    }

    /// Returns the number of rows of each day of the time column, which must be `NOT NULL`.
    pub fn count_rows_by_day(&self, layout: &Layout) -> BTreeMap<i32, u64> {
        let mut counts = BTreeMap::new();
        if let Some((days, _)) = layout.find_day_vectors() {
            for day in self.get_vector(days).iter() {
                *counts.entry(day.as_i32()).or_default() += 1;
            }
        }
        counts
    }

    /// Returns the bounds of the time column's non-NULL values in `rows`.
    pub fn compute_day_range(&self, layout: &Layout, rows: Range<usize>) -> DayRange {
        let Some((days, validity)) = layout.find_day_vectors() else {
            return DayRange::EMPTY;
        };
        rows.filter(|row| {
            validity.is_none_or(|vector| self.get_vector(vector).get_padded(*row) != 0)
        })
        .map(|row| DayRange::from_day(self.get_vector(days).get_padded(row).as_i32()))
        .fold(DayRange::EMPTY, DayRange::union)
    }
}

fn add_digit_values<T: Copy + Into<I256>>(integers: &mut [i128], values: &[T], weight: i128) {
    for (integer, value) in integers.iter_mut().zip(values) {
        *integer = integer.wrapping_add((*value).into().as_i128().wrapping_mul(weight));
    }
}

fn encode_validity(values: &[Value]) -> IntVector {
    IntVector::U8(Vec::from_iter(
        values.iter().map(|x| u8::from(*x != Value::Null)),
    ))
}

fn encode_codes(
    values: &[Value],
    dictionary: &Dictionary,
    column_name: &str,
) -> Result<IntVector, BatchError> {
    let find_code = |(row, value)| {
        dictionary
            .get_code(value)
            .ok_or_else(|| BatchError::InvalidValue {
                row,
                column: column_name.into(),
                reason: "the value is not registered in the dictionary".into(),
            })
    };
    let codes = values
        .iter()
        .enumerate()
        .map(find_code)
        .collect::<Result<Vec<_>, _>>()?;
    let max_code = dictionary.len().into();
    Ok(IntVector::collect_in_range(
        codes.into_iter().map(I256::from),
        I256::ZERO,
        max_code,
    ))
}

fn encode_digits(values: &[Value], digits: &[Digit]) -> Vec<IntVector> {
    let to_integer = |value: &Value| {
        if let Value::Integer(integer) = value {
            *integer
        } else {
            0
        }
    };
    let mut quotients: Vec<i128> = values.iter().map(to_integer).collect();
    let encode_digit = |(index, digit): (usize, &Digit)| {
        let radix = digits
            .get(index + 1)
            .map(|next| (next.weight / digit.weight) as i64);
        let digit_values = quotients.iter_mut().map(|quotient| match radix {
            Some(radix) => I256::from(take_low_digit(quotient, radix)),
            None => I256::from(*quotient),
        });
        IntVector::collect_in_range(digit_values, digit.min.into(), digit.max.into())
    };
    digits.iter().enumerate().map(encode_digit).collect()
}

/// Divides `value` by `radix`, rounding down, and returns the remainder.
fn take_low_digit(value: &mut i128, radix: i64) -> i64 {
    // 128-bit division is several times slower than 64-bit division.
    let quotient = match i64::try_from(*value) {
        Ok(narrow) => narrow.div_euclid(radix).into(),
        Err(_) => value.div_euclid(radix.into()),
    };
    let remainder = *value - quotient * i128::from(radix);
    *value = quotient;
    remainder as i64
}

fn encode_texts(values: &[Value], long_texts: &mut BTreeSet<String>) -> IntVector {
    let encode_value = |value: &Value| {
        let Value::Text(text) = value else {
            return I256::ZERO;
        };
        if is_long_text(text) {
            long_texts.insert(text.clone());
        }
        encode_text(text)
    };
    IntVector::Wide(values.iter().map(encode_value).collect())
}
