//! Errors in the input.

use std::{fmt, io};

use parquet::errors::ParquetError;

const MAX_QUOTED_CHARACTERS: usize = 60;

/// A position in the input, counted from 1.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Location {
    Line(u64),
    Row(u64),
}

/// Why an input cannot be read.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub struct InputError {
    pub location: Option<Location>,
    pub column: Option<String>,
    pub cause: String,
}

impl InputError {
    pub fn new(cause: impl fmt::Display) -> Self {
        Self {
            location: None,
            column: None,
            cause: cause.to_string(),
        }
    }

    pub fn at_line(self, line: u64) -> Self {
        Self {
            location: Some(Location::Line(line)),
            ..self
        }
    }

    pub fn at_row(self, row: u64) -> Self {
        Self {
            location: Some(Location::Row(row)),
            ..self
        }
    }

    /// Returns the error of an invalid row that follows `max_count` rejected ones.
    pub fn exceed_limit(&self, max_count: u64) -> Self {
        Self {
            cause: format!(
                "{}; more than --max-errors {max_count} rows are invalid",
                self.cause
            ),
            ..self.clone()
        }
    }

    pub fn in_column(self, name: &str) -> Self {
        Self {
            column: Some(name.to_owned()),
            ..self
        }
    }
}

/// Quotes the start of `text` for a message, with control characters escaped.
pub fn quote_text(text: &str) -> String {
    match text.char_indices().nth(MAX_QUOTED_CHARACTERS) {
        Some((end, _)) => format!("{:?}...", &text[..end]),
        None => format!("{text:?}"),
    }
}

impl fmt::Display for InputError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let location = self.location.map(|location| match location {
            Location::Line(line) => format!("line {line}"),
            Location::Row(row) => format!("row {row}"),
        });
        let column = self
            .column
            .as_ref()
            .map(|name| format!("column {}", quote_text(name)));
        match Vec::from_iter(location.into_iter().chain(column))
            .join(", ")
            .as_str()
        {
            "" => formatter.write_str(&self.cause),
            position => write!(formatter, "{position}: {}", self.cause),
        }
    }
}

impl From<io::Error> for InputError {
    fn from(error: io::Error) -> Self {
        Self::new(error)
    }
}

impl From<ParquetError> for InputError {
    fn from(error: ParquetError) -> Self {
        Self::new(error)
    }
}
