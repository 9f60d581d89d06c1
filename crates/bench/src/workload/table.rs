//! Table descriptions, and generated rows as columns of integers.

use chrono::DateTime;
use tallyhouse_schema::{MICROSECONDS_PER_DAY, RowBatch, Value};

use super::distribution::Discrete;

/// The integer that stands for NULL.
pub const NULL: i64 = i64::MIN;

/// How a column's integers are read as SQL values.
#[derive(Debug, Clone)]
pub enum ColumnKind {
    Boolean,
    /// An integer or decimal, times `10^scale`.
    Number {
        scale: u32,
    },
    Date,
    Timestamp,
    /// An index into the names.
    Name(Vec<String>),
    /// The argument of a function that returns the text.
    Formatted(fn(i64) -> String),
}

#[derive(Debug, Clone)]
pub struct ColumnSpec {
    pub name: &'static str,
    pub kind: ColumnKind,
}

/// A dimension, with the distribution of the constants that queries compare it with.
#[derive(Debug, Clone)]
pub struct Dimension {
    pub column: usize,
    pub constants: Discrete,
}

/// A measure, with the constants that queries compare it with, from most to least common.
#[derive(Debug, Clone)]
pub struct Measure {
    pub column: usize,
    pub thresholds: Vec<i64>,
}

/// A small public table that queries join to. Row `i` describes the dimension code `i`.
#[derive(Debug, Clone)]
pub struct LookupTable {
    pub name: &'static str,
    pub definition: &'static str,
    /// The first column is the join key.
    pub columns: Vec<ColumnSpec>,
    pub rows: Rows,
    /// The column of this table that drill-downs group by.
    pub group_column: usize,
    /// The columns of the main table that refer to it.
    pub referring_columns: Vec<usize>,
}

/// The main table of a workload.
#[derive(Debug, Clone)]
pub struct TableSpec {
    pub name: &'static str,
    /// The `CREATE TABLE` statement from its column list on.
    pub definition: &'static str,
    /// `CREATE MATERIALIZED VIEW` and `CREATE INDEX` statements.
    pub views: &'static str,
    pub columns: Vec<ColumnSpec>,
    pub time_column: usize,
    /// The dimension whose code is the index of the row's writer.
    pub writer_column: usize,
    pub writer_shares: Discrete,
    /// From most to least queried, as are `measures`.
    pub dimensions: Vec<Dimension>,
    pub measures: Vec<Measure>,
    pub lookup: LookupTable,
}

/// Rows in column-major order.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Rows {
    pub columns: Vec<Vec<i64>>,
}

impl ColumnSpec {
    pub fn new(name: &'static str, kind: ColumnKind) -> Self {
        Self { name, kind }
    }
}

impl ColumnKind {
    pub const INTEGER: Self = Self::Number { scale: 0 };

    pub fn from_names(count: usize, format_name: impl Fn(usize) -> String) -> Self {
        Self::Name((0..count).map(format_name).collect())
    }

    pub fn get_scale(&self) -> u32 {
        match self {
            Self::Number { scale } => *scale,
            _ => 0,
        }
    }

    /// Returns the integer value of one day in a time column.
    pub fn get_ticks_per_day(&self) -> i64 {
        match self {
            Self::Timestamp => MICROSECONDS_PER_DAY,
            _ => 1,
        }
    }

    fn to_value(&self, integer: i64) -> Value {
        match self {
            _ if integer == NULL => Value::Null,
            Self::Name(_) | Self::Formatted(_) => Value::Text(self.format_text(integer)),
            _ => Value::Integer(integer.into()),
        }
    }

    /// Returns PostgreSQL's text format of a value that is not NULL.
    pub fn format_text(&self, integer: i64) -> String {
        let format_time = |microseconds, format| {
            let time = DateTime::from_timestamp_micros(microseconds).unwrap_or_default();
            time.format(format).to_string()
        };
        match self {
            Self::Boolean => if integer == 0 { "f" } else { "t" }.into(),
            Self::Number { scale } => format_decimal(integer.into(), *scale),
            Self::Date => format_time(integer * MICROSECONDS_PER_DAY, "%Y-%m-%d"),
            Self::Timestamp => format_time(integer, "%Y-%m-%d %H:%M:%S"),
            Self::Name(names) => names[integer as usize].clone(),
            Self::Formatted(format) => format(integer),
        }
    }

    pub fn format_literal(&self, integer: i64) -> String {
        let text = self.format_text(integer);
        match self {
            Self::Boolean => (integer != 0).to_string(),
            Self::Number { .. } => text,
            Self::Date => format!("DATE '{text}'"),
            Self::Timestamp => format!("TIMESTAMP '{text}'"),
            Self::Name(_) | Self::Formatted(_) => format!("'{}'", text.replace('\'', "''")),
        }
    }
}

/// Formats `scaled / 10^scale` with `scale` fractional digits.
pub fn format_decimal(scaled: i128, scale: u32) -> String {
    let (sign, magnitude) = (if scaled < 0 { "-" } else { "" }, scaled.unsigned_abs());
    let (divisor, width) = (10u128.pow(scale), scale as usize);
    match scale {
        0 => scaled.to_string(),
        _ => format!(
            "{sign}{}.{:0width$}",
            magnitude / divisor,
            magnitude % divisor
        ),
    }
}

impl TableSpec {
    pub fn get_time_kind(&self) -> &ColumnKind {
        &self.columns[self.time_column].kind
    }
}

impl Rows {
    pub fn with_capacity(column_count: usize, row_count: usize) -> Self {
        Self {
            columns: (0..column_count)
                .map(|_| Vec::with_capacity(row_count))
                .collect(),
        }
    }

    pub fn row_count(&self) -> usize {
        self.columns.first().map_or(0, Vec::len)
    }

    pub fn push_row(&mut self, values: impl IntoIterator<Item = i64>) {
        for (column, value) in self.columns.iter_mut().zip(values) {
            column.push(value);
        }
    }

    /// Appends the rows of `source` at `indexes`.
    pub fn append_rows(&mut self, source: &Self, indexes: impl Iterator<Item = usize> + Clone) {
        for (column, values) in self.columns.iter_mut().zip(&source.columns) {
            column.extend(indexes.clone().map(|index| values[index]));
        }
    }

    pub fn to_batch(&self, columns: &[ColumnSpec]) -> RowBatch {
        let convert_column = |(values, column): (&Vec<i64>, &ColumnSpec)| {
            values
                .iter()
                .map(|value| column.kind.to_value(*value))
                .collect()
        };
        RowBatch {
            columns: self
                .columns
                .iter()
                .zip(columns)
                .map(convert_column)
                .collect(),
        }
    }
}
