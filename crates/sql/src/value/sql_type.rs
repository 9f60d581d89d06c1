//! The types of expressions.

use std::fmt;

use serde::{Deserialize, Serialize};
use tallyhouse_schema::DataType;

/// The type of an expression. Within a category, a type casts implicitly to one with a greater
/// discriminant. Saved answers encode the order of the variants.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SqlType {
    /// A string literal, NULL or parameter that has no type yet. No result column has this type.
    Unknown = 0,
    Boolean = 1,
    SmallInt = 2,
    Integer = 3,
    BigInt = 4,
    Numeric = 5,
    Double = 7,
    Text = 9,
    Date = 10,
    Timestamp = 11,
    TimestampTz = 12,
    Interval = 13,
    /// Only for parameters. A result column gets the `Double` with the same digits.
    Real = 6,
    /// `char(n)`, only for parameters. A result column gets the `Text` with the padding.
    Character = 8,
}

impl SqlType {
    /// Returns the type of the [`Datum`](crate::Datum) that holds a value of this type.
    pub fn get_datum_type(self) -> Self {
        match self {
            Self::Real => Self::Double,
            Self::Character => Self::Text,
            other => other,
        }
    }

    pub(crate) fn is_integer(self) -> bool {
        (Self::SmallInt..=Self::BigInt).contains(&self)
    }

    pub(crate) fn is_number(self) -> bool {
        (Self::SmallInt..=Self::Double).contains(&self)
    }

    pub(crate) fn is_datetime(self) -> bool {
        (Self::Date..=Self::TimestampTz).contains(&self)
    }

    pub(crate) fn is_timestamp(self) -> bool {
        matches!(self, Self::Timestamp | Self::TimestampTz)
    }

    /// Returns the type to which both cast implicitly.
    pub fn unify(self, other: Self) -> Option<Self> {
        let is_compatible = self == other
            || self.min(other) == Self::Unknown
            || self.get_datum_type() == other.get_datum_type()
            || self.is_number() && other.is_number()
            || self.is_datetime() && other.is_datetime();
        is_compatible.then(|| self.max(other))
    }

    /// Returns whether `CAST` converts this type to `target`.
    pub(crate) fn can_cast_to(self, target: Self) -> bool {
        self.unify(target).is_some()
            || matches!(
                (self, target),
                (Self::Text | Self::Character, _)
                    | (_, Self::Text)
                    | (Self::Boolean, Self::Integer)
                    | (Self::Integer, Self::Boolean)
            )
    }
}

impl From<DataType> for SqlType {
    fn from(data_type: DataType) -> Self {
        match data_type {
            DataType::Boolean => Self::Boolean,
            DataType::SmallInt => Self::SmallInt,
            DataType::Integer => Self::Integer,
            DataType::BigInt => Self::BigInt,
            DataType::Decimal { .. } => Self::Numeric,
            DataType::Date => Self::Date,
            DataType::Timestamp => Self::Timestamp,
            DataType::TimestampTz => Self::TimestampTz,
            DataType::Varchar { .. } => Self::Text,
        }
    }
}

impl fmt::Display for SqlType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Unknown => "unknown",
            Self::Boolean => "boolean",
            Self::SmallInt => "smallint",
            Self::Integer => "integer",
            Self::BigInt => "bigint",
            Self::Numeric => "numeric",
            Self::Double => "double precision",
            Self::Text => "text",
            Self::Date => "date",
            Self::Timestamp => "timestamp without time zone",
            Self::TimestampTz => "timestamp with time zone",
            Self::Interval => "interval",
            Self::Real => "real",
            Self::Character => "character",
        })
    }
}
