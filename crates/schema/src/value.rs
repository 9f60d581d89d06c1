//! SQL types and values.

use std::{fmt, ops::RangeInclusive};

use serde::{Deserialize, Serialize};

pub const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;
pub const MAX_TEXT_BYTES: usize = 65_536;

/// 0001-01-01 and 9999-12-31, in days since 1970-01-01.
pub(crate) const DAY_LIMITS: RangeInclusive<i128> = -719_162..=2_932_896;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DataType {
    Boolean,
    SmallInt,
    Integer,
    BigInt,
    /// `precision` is 1 to 38, and `scale` is at most `precision`.
    Decimal {
        precision: u8,
        scale: u8,
    },
    Date,
    Timestamp,
    TimestampTz,
    /// `max_length` counts characters.
    Varchar {
        max_length: Option<u32>,
    },
}

/// One cell of a table.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Value {
    Null,
    /// A boolean as 0 or 1, an integer, a decimal times 10^scale, a date in days since 1970-01-01,
    /// or a timestamp in microseconds since then (in UTC for `TimestampTz`).
    Integer(i128),
    Text(String),
}

impl DataType {
    /// Returns the range of this type's [`Value::Integer`]s, or `None` for `Varchar`.
    pub fn integer_range(self) -> Option<RangeInclusive<i128>> {
        let day = i128::from(MICROSECONDS_PER_DAY);
        Some(match self {
            Self::Boolean => 0..=1,
            Self::SmallInt => i16::MIN.into()..=i16::MAX.into(),
            Self::Integer => i32::MIN.into()..=i32::MAX.into(),
            Self::BigInt => i64::MIN.into()..=i64::MAX.into(),
            Self::Decimal { precision, .. } => {
                let max = 10i128.saturating_pow(precision.into()) - 1;
                -max..=max
            }
            Self::Date => DAY_LIMITS,
            Self::Timestamp | Self::TimestampTz => {
                DAY_LIMITS.start() * day..=(DAY_LIMITS.end() + 1) * day - 1
            }
            Self::Varchar { .. } => return None,
        })
    }

    /// Returns the integer value of one day, for dates and timestamps.
    pub fn ticks_per_day(self) -> Option<i64> {
        match self {
            Self::Date => Some(1),
            Self::Timestamp | Self::TimestampTz => Some(MICROSECONDS_PER_DAY),
            _ => None,
        }
    }

    /// Returns the day of a date or timestamp whose integer value is `ticks`.
    pub fn convert_to_day(self, ticks: i128) -> Option<i32> {
        let day = i64::try_from(ticks).ok()?.div_euclid(self.ticks_per_day()?);
        day.try_into().ok()
    }

    /// Formats the number whose [`Value::Integer`] is `value`.
    pub fn format_number(self, value: i128) -> String {
        let Self::Decimal {
            scale: scale @ 1.., ..
        } = self
        else {
            return value.to_string();
        };
        let (unit, magnitude) = (10u128.saturating_pow(scale.into()), value.unsigned_abs());
        let (sign, width) = (if value < 0 { "-" } else { "" }, usize::from(scale));
        format!("{sign}{}.{:0width$}", magnitude / unit, magnitude % unit)
    }

    /// Returns the number of fractional digits.
    pub fn get_scale(self) -> u8 {
        match self {
            Self::Decimal { scale, .. } => scale,
            _ => 0,
        }
    }

    pub fn is_numeric(self) -> bool {
        matches!(
            self,
            Self::SmallInt | Self::Integer | Self::BigInt | Self::Decimal { .. }
        )
    }
}

impl fmt::Display for DataType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Boolean => write!(formatter, "BOOLEAN"),
            Self::SmallInt => write!(formatter, "SMALLINT"),
            Self::Integer => write!(formatter, "INTEGER"),
            Self::BigInt => write!(formatter, "BIGINT"),
            Self::Decimal { precision, scale } => write!(formatter, "DECIMAL({precision},{scale})"),
            Self::Date => write!(formatter, "DATE"),
            Self::Timestamp => write!(formatter, "TIMESTAMP"),
            Self::TimestampTz => write!(formatter, "TIMESTAMPTZ"),
            Self::Varchar { max_length: None } => write!(formatter, "VARCHAR"),
            Self::Varchar {
                max_length: Some(length),
            } => write!(formatter, "VARCHAR({length})"),
        }
    }
}

impl Value {
    /// Appends a prefix-free encoding to `bytes`. The ids of loads depend on it.
    #[inline]
    pub fn append_digest_input(&self, bytes: &mut Vec<u8>) {
        match self {
            Self::Null => bytes.push(u8::MAX),
            Self::Integer(integer) => {
                let zigzag = ((integer << 1) ^ (integer >> 127)) as u128;
                let length = 16 - zigzag.leading_zeros() as usize / 8;
                bytes.push(length as u8);
                bytes.extend_from_slice(&zigzag.to_le_bytes());
                bytes.truncate(bytes.len() - 16 + length);
            }
            // UTF-8 contains neither delimiter.
            Self::Text(text) => {
                bytes.push(u8::MAX - 1);
                bytes.extend_from_slice(text.as_bytes());
                bytes.push(u8::MAX - 1);
            }
        }
    }
}
