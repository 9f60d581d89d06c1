//! Conversion of one text field to a value of its column.

use std::{fmt::Display, ops::RangeInclusive};

use tallyhouse_schema::{Column, DataType, TableSchema, Value};
use tallyhouse_sql::Datum;

use crate::{
    InputError, ReadOptions,
    dataset::partitions::PartitionValue,
    error::quote_text,
    values::{datetime::parse_datetime, number::parse_number},
};

/// In a `VARCHAR` column these are text: `NA` is also Namibia's country code.
const NULL_SPELLINGS: [&str; 8] = ["", "NA", "N/A", "#N/A", "NULL", "\\N", "NaN", "None"];

/// Returns whether `text` is NULL in a column that is not a `VARCHAR`.
pub(crate) fn is_null_spelling(text: &str) -> bool {
    NULL_SPELLINGS
        .iter()
        .any(|spelling| spelling.eq_ignore_ascii_case(text))
}

/// Builds and validates the values of one column.
#[derive(Debug, Clone)]
pub struct ValueParser {
    pub column: Column,
    pub scale: u8,
    /// The value of every row, if a directory above the input names the column.
    pub(crate) partition: Option<Box<PartitionValue>>,
    range: Option<RangeInclusive<i128>>,
}

impl ValueParser {
    pub fn build_for_schema(schema: &TableSchema) -> Vec<Self> {
        let build = |column: &Column| Self {
            column: column.clone(),
            scale: if let DataType::Decimal { scale, .. } = column.data_type {
                scale
            } else {
                0
            },
            partition: None,
            range: column.integer_range(),
        };
        schema.columns().iter().map(build).collect()
    }

    pub fn is_text(&self) -> bool {
        self.range.is_none()
    }

    pub fn build_error(&self, cause: impl Display) -> InputError {
        InputError::new(cause).in_column(&self.column.name)
    }

    /// Returns the value of an invalid field: `error`, unless the column is dropped. Then it is NULL, or
    /// the result of `get_text` with [`ReadOptions::keeps_invalid_texts`].
    pub fn handle_error(
        &self,
        error: InputError,
        get_text: impl FnOnce() -> String,
        options: &ReadOptions,
    ) -> Result<Value, InputError> {
        let keeps_text = options.keeps_invalid_texts && self.partition.is_none();
        match (self.column.history.is_dropped, keeps_text) {
            (true, true) => Ok(Value::Text(get_text())),
            (true, false) => Ok(Value::Null),
            (false, _) => Err(error),
        }
    }

    #[inline]
    pub fn validate_value(&self, value: Value) -> Result<Value, InputError> {
        match (&value, &self.range) {
            (Value::Integer(integer), Some(range))
                if range.contains(integer) && self.column.is_listed_value(&value) => {}
            _ => self
                .column
                .validate_value(&value)
                .map_err(|reason| self.build_error(reason))?,
        }
        Ok(value)
    }

    pub fn parse_text(&self, text: &str, options: &ReadOptions) -> Result<Value, InputError> {
        if options.null_texts.iter().any(|spelling| spelling == text) {
            return self.validate_value(Value::Null);
        }
        let data_type = self.column.data_type;
        let trimmed = text.trim();
        let parsed = match data_type {
            DataType::Varchar { .. } => Ok(Value::Text(text.to_owned())),
            _ if trimmed.is_empty() => Ok(Value::Null),
            DataType::Boolean => Datum::from(trimmed)
                .to_value(data_type)
                .map_err(|_| "is not a boolean".to_owned()),
            _ if data_type.is_numeric() => parse_number(trimmed, self.scale, options)
                .map(Value::Integer)
                .map_err(|error| error.to_string()),
            _ => parse_datetime(trimmed, data_type, options)
                .map(Value::Integer)
                .map_err(str::to_owned),
        };
        match parsed {
            Ok(value) => self.validate_value(value),
            Err(_) if is_null_spelling(trimmed) => self.validate_value(Value::Null),
            Err(cause) => Err(self.build_error(format!("{} {cause}", quote_text(text)))),
        }
    }
}
