//! The errors for values that a column does not allow.

use tallyhouse_schema::{Column, Value};

use crate::{SqlState, error::Result};

/// As [`Column::validate_value`], with PostgreSQL's SQLSTATE for each kind of violation.
pub fn check_column_value(column: &Column, value: &Value) -> Result<()> {
    column.validate_value(value).map_err(|reason| {
        let type_range = column.data_type.integer_range();
        let state = match value {
            Value::Null => SqlState::NotNullViolation,
            Value::Integer(integer) if type_range.is_some_and(|x| x.contains(integer)) => {
                SqlState::CheckViolation
            }
            Value::Integer(_) => SqlState::OutOfRange,
            Value::Text(text) if text.contains('\0') => SqlState::InvalidCharacter,
            Value::Text(_) if !column.is_listed_value(value) => SqlState::CheckViolation,
            Value::Text(_) => SqlState::TextTooLong,
        };
        state.with_message(format!("column {:?}: {reason}", column.name))
    })
}
