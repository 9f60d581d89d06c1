//! The mapping from a table's columns to its committed vectors.

use tallyhouse_primitives::{I256, IntSlice};

use crate::{Column, ColumnIndex, DataType, Role, TableSchema, value::DAY_LIMITS};

/// A digit takes at most 2^11 values, so that a look-up table over it fits in a page. The last one of a column
/// whose type was widened takes more.
const MAX_DIGIT_BITS: u32 = 11;
const DECIMAL_RADIX: i128 = 1000;

/// The weights and radixes of a timestamp's microsecond, millisecond, second and minute of the day.
const TIME_OF_DAY_DIGITS: [(i128, i128); 4] =
    [(1, 1000), (1000, 1000), (1_000_000, 60), (60_000_000, 1440)];

/// The index of a vector among all vectors of a table.
pub type VectorIndex = u16;

/// One digit of a mixed-radix integer. `min..=max` always contains 0.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Digit {
    pub vector: VectorIndex,
    pub weight: i128,
    pub min: i128,
    pub max: i128,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Encoding {
    /// A dictionary code, where 0 is NULL.
    Code(VectorIndex),
    /// The sum of `weight * digit`, least significant digit first.
    ///
    /// Every digit but the last is in `0..next_weight / weight`; the last carries the sign. The
    /// last digit of the time column is its day, which [`crate::UnitInfo::days`] bounds.
    Digits(Vec<Digit>),
    /// The result of [`crate::encode_text`].
    Text(VectorIndex),
}

/// The vectors of one column. Each of them is 0 in a NULL row and in padding.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ColumnLayout {
    pub encoding: Encoding,
    /// 1 in a non-NULL row. Absent for `NOT NULL` columns and for dictionary codes.
    pub validity: Option<VectorIndex>,
}

/// The vectors of a table: a function of its schema.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Layout {
    columns: Vec<ColumnLayout>,
    vector_count: VectorIndex,
    time_column: Option<ColumnIndex>,
    /// The vectors of the columns that the table was created with.
    initial_vector_count: VectorIndex,
}

impl Layout {
    pub fn new(schema: &TableSchema) -> Self {
        let time_column = schema.find_time_column().map(|(index, _)| index);
        let mut layout = Self {
            columns: Vec::new(),
            vector_count: 0,
            time_column,
            initial_vector_count: 0,
        };
        for column in schema.columns() {
            let encoding = if column.has_dictionary() {
                Encoding::Code(layout.allocate_vector())
            } else if let Some(range) = column.integer_range() {
                let (min, max) = range.into_inner();
                Encoding::Digits(layout.allocate_digits(column, min.min(0), max.max(0)))
            } else {
                Encoding::Text(layout.allocate_vector())
            };
            let has_validity = column.is_nullable && !column.has_dictionary();
            let validity = has_validity.then(|| layout.allocate_vector());
            layout.columns.push(ColumnLayout { encoding, validity });
            if !column.history.is_added {
                layout.initial_vector_count = layout.vector_count;
            }
        }
        layout
    }

    pub fn columns(&self) -> &[ColumnLayout] {
        &self.columns
    }

    pub fn get_column(&self, index: ColumnIndex) -> Option<&ColumnLayout> {
        self.columns.get(usize::from(index))
    }

    pub fn vector_count(&self) -> usize {
        self.vector_count.into()
    }

    pub fn initial_vector_count(&self) -> usize {
        self.initial_vector_count.into()
    }

    /// Returns the vectors of [`TableSchema::select_stable_prefix`] up to the column of `last_used`.
    pub fn count_stable_vectors(&self, last_used: VectorIndex) -> VectorIndex {
        let mut ends = (self.columns.iter()).filter_map(|x| Some(x.list_vectors().last()? + 1));
        (ends.find(|end| *end > last_used && *end >= self.initial_vector_count))
            .unwrap_or(self.vector_count)
    }

    /// Returns the day vector of the time column, and that column's validity vector.
    pub fn find_day_vectors(&self) -> Option<(VectorIndex, Option<VectorIndex>)> {
        let column = self.get_column(self.time_column?)?;
        let Encoding::Digits(digits) = &column.encoding else {
            return None;
        };
        Some((digits.last()?.vector, column.validity))
    }

    fn allocate_vector(&mut self) -> VectorIndex {
        self.vector_count += 1;
        self.vector_count - 1
    }

    fn allocate_digit(&mut self, weight: i128, min: i128, max: i128) -> Digit {
        Digit {
            vector: self.allocate_vector(),
            weight,
            min,
            max,
        }
    }

    fn allocate_digits(&mut self, column: &Column, mut min: i128, mut max: i128) -> Vec<Digit> {
        let mut digits = Vec::new();
        let mut weight = 1;
        let is_timestamp = matches!(
            column.data_type,
            DataType::Timestamp | DataType::TimestampTz
        );
        if is_timestamp && column.role != Role::Identifier {
            for (digit_weight, radix) in TIME_OF_DAY_DIGITS {
                digits.push(self.allocate_digit(digit_weight, 0, radix - 1));
                weight = digit_weight * radix;
            }
            (min, max) = DAY_LIMITS.into_inner();
        }
        if !matches!(column.role, Role::Time | Role::Identifier) {
            let (low, high) = (column.initial_range.as_deref())
                .map_or((min, max), |x| (0.min(*x.start()), 0.max(*x.end())));
            for radix in choose_radixes(low, high) {
                digits.push(self.allocate_digit(weight, 0, radix - 1));
                (weight, min, max) = (weight * radix, min.div_euclid(radix), max.div_euclid(radix));
            }
        }
        digits.push(self.allocate_digit(weight, min, max));
        digits
    }
}

/// Returns the radix of each digit but the last of an integer in `min..=max`.
///
/// Digits are decimal unless that takes more of them. A comparison with a round constant, or a
/// division by one, then does not read the lowest digit.
fn choose_radixes(min: i128, max: i128) -> Vec<i128> {
    let count_bits = |min: i128, max: i128| u128::BITS - max.abs_diff(min).leading_zeros();
    let (mut binary, mut remaining_bits) = (Vec::new(), count_bits(min, max));
    while remaining_bits > MAX_DIGIT_BITS {
        let bits = remaining_bits.div_ceil(remaining_bits.div_ceil(MAX_DIGIT_BITS));
        binary.push(1 << bits);
        remaining_bits -= bits;
    }
    let weight = DECIMAL_RADIX.checked_pow(binary.len() as u32);
    let count_last_bits = |weight| count_bits(min.div_euclid(weight), max.div_euclid(weight));
    match weight.is_some_and(|weight| count_last_bits(weight) <= MAX_DIGIT_BITS) {
        true => vec![DECIMAL_RADIX; binary.len()],
        false => binary,
    }
}

impl ColumnLayout {
    /// Returns every vector of the column.
    pub fn list_vectors(&self) -> Vec<VectorIndex> {
        let mut vectors = match &self.encoding {
            Encoding::Code(vector) | Encoding::Text(vector) => vec![*vector],
            Encoding::Digits(digits) => digits.iter().map(|digit| digit.vector).collect(),
        };
        vectors.extend(self.validity);
        vectors
    }

    /// Returns the code, integer or encoded text in `row`, or `None` if it is NULL.
    pub fn read_row<'a>(
        &self,
        get_vector: impl Fn(VectorIndex) -> IntSlice<'a>,
        row: usize,
    ) -> Option<I256> {
        let read = |vector| get_vector(vector).get_padded(row);
        if self.validity.is_some_and(|vector| read(vector) == 0) {
            return None;
        }
        match &self.encoding {
            Encoding::Code(vector) => Some(read(*vector)).filter(|code| *code != 0),
            Encoding::Text(vector) => Some(read(*vector)),
            Encoding::Digits(digits) => Some(
                digits
                    .iter()
                    .map(|digit| read(digit.vector) * digit.weight)
                    .sum(),
            ),
        }
    }
}
