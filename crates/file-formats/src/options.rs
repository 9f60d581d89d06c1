//! How an input is read.

use std::{num::NonZero, str::FromStr};

use encoding_rs::Encoding;
use tallyhouse_schema::TableSchema;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Format {
    Csv,
    JsonLines,
    Parquet,
}

/// The order of the fields in a date such as `01/02/2024`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DateOrder {
    DayFirst,
    MonthFirst,
}

/// The unit of a number in a date or timestamp column, which counts from 1970-01-01 UTC.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum EpochUnit {
    Seconds,
    Milliseconds,
    Microseconds,
    Nanoseconds,
}

impl FromStr for EpochUnit {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        match name {
            "s" => Ok(Self::Seconds),
            "ms" => Ok(Self::Milliseconds),
            "us" => Ok(Self::Microseconds),
            "ns" => Ok(Self::Nanoseconds),
            _ => Err(format!(
                "the epoch unit is {name:?}, expected s, ms, us or ns"
            )),
        }
    }
}

/// The meaning of the CSV field `""` in a `VARCHAR` column.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum QuotedEmpty {
    Null,
    Text,
}

/// The meaning of a CSV row that has every field, each of them blank and without quotes, and of a
/// JSON object that has only skipped keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum EmptyRows {
    Null,
    Skip,
}

/// The meaning of a CSV line that reads like a database shell's ruler or message.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ShellLines {
    Keep,
    Skip,
}

/// How a CSV field holds a delimiter or a line break.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Quoting {
    /// Between double quotes, as in RFC 4180.
    Double,
    /// As an escape such as `\t`. NULL is `\N`, and an empty field is the empty text.
    Backslash,
    /// It cannot. Quotes and backslashes are ordinary characters.
    None,
}

/// The meaning of a directory such as `port=NULL` for a `VARCHAR` column.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NullPartitions {
    Null,
    Text,
}

/// The default reads every unambiguous input, and rejects the rest.
#[derive(Debug, Clone, Default)]
pub struct ReadOptions {
    /// `None` decides by the first bytes.
    pub format: Option<Format>,
    /// `None` is UTF-8, or UTF-16 after a byte order mark.
    pub encoding: Option<&'static Encoding>,
    /// `None` takes the comma, semicolon, tab or vertical bar that splits the header.
    pub delimiter: Option<u8>,
    /// `None` is [`Quoting::Double`], but rejects a tab-separated record that may have another one.
    pub quoting: Option<Quoting>,
    /// `None` rejects such a directory, unless the file has the column.
    pub null_partitions: Option<NullPartitions>,
    /// The CSV input has no header, and has the table's columns in order.
    pub is_headerless: bool,
    /// The line of the only CSV header, counted from 1. `None` searches for it.
    pub header_line: Option<NonZero<u64>>,
    /// Further spellings of NULL, in columns of any type.
    pub null_texts: Vec<String>,
    /// An empty CSV field in a `VARCHAR` column is the empty string instead of NULL.
    pub keeps_empty_text: bool,
    /// `None` decides by which other fields are quoted.
    pub quoted_empty: Option<QuotedEmpty>,
    /// `None` skips them, but rejects the empty line of an input of one nullable column, and such a
    /// JSON object.
    pub empty_rows: Option<EmptyRows>,
    /// `None` skips them, but rejects one that is also a valid row.
    pub shell_lines: Option<ShellLines>,
    /// Reads a CSV line of column names that differs from the header as a row, instead of failing.
    pub keeps_name_rows: bool,
    /// The rows end in a delimiter that the header lacks, even if each also looks shifted.
    pub has_trailing_delimiter: bool,
    /// Proposes a numeric column for numbers that look like a spreadsheet's dates, instead of failing.
    pub keeps_serial_numbers: bool,
    /// Rejects a file whose last row has the totals of the others.
    pub rejects_total_row: bool,
    pub date_order: Option<DateOrder>,
    pub epoch_unit: Option<EpochUnit>,
    /// `b'.'` or `b','`. The other one then separates thousands.
    pub decimal_separator: Option<u8>,
    /// Rounds numbers that have more fractional digits than their column, instead of failing.
    pub rounds_numbers: bool,
    pub ignores_extra_columns: bool,
    /// Fills nullable columns that the input lacks with NULL.
    pub allows_missing_columns: bool,
    /// Sets up to this many invalid rows aside, instead of failing at the first.
    pub max_rejected_rows: Option<u64>,
    /// The input belongs to a feed, so its last record may still be growing.
    pub is_feed: bool,
    /// The names from before a `RENAME COLUMN`, each with its column's index. See [`Self::apply_renames`].
    pub earlier_names: Vec<(String, usize)>,
    /// The earlier schema whose columns an input without a header has, instead of the current ones.
    pub field_schema: Option<TableSchema>,
    /// Reads an invalid value of a dropped column as its text instead of NULL, for a file's digest.
    pub keeps_invalid_texts: bool,
}

impl ReadOptions {
    pub(crate) fn has_quotes(&self) -> bool {
        self.quoting
            .is_none_or(|quoting| quoting == Quoting::Double)
    }
}
