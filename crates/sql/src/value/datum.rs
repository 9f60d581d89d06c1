//! One SQL value.

use std::{
    cmp::Ordering,
    fmt,
    hash::{Hash, Hasher},
    sync::Arc,
};

use bigdecimal::{BigDecimal, ToPrimitive};
use serde::{Deserialize, Serialize};
use tallyhouse_primitives::I256;
use tallyhouse_schema::{DataType, Value};

use super::{SqlType, TimeInterval, calendar, numeric};
use crate::error::{Result, bail};

/// One value. `Display` prints PostgreSQL's text format.
///
/// Values of one type are ordered as by `ORDER BY` with collation C: NULLs are equal, and last.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Datum {
    Null,
    /// An unknown value: one that an aggregate grant withholds, or that depends on withheld data.
    Withheld,
    Boolean(bool),
    /// A `smallint`, `integer` or `bigint`.
    Integer(i64),
    /// Its scale is never negative.
    Numeric(#[serde(with = "numeric::as_text")] BigDecimal),
    /// Always finite.
    Double(f64),
    Text(Arc<str>),
    /// Days since 1970-01-01.
    Date(i32),
    /// Microseconds since 1970-01-01.
    Timestamp(i64),
    /// Microseconds since 1970-01-01 UTC.
    TimestampTz(i64),
    Interval(TimeInterval),
}

impl Datum {
    /// Returns whether this is `Null` or `Withheld`.
    pub fn is_null(&self) -> bool {
        matches!(self, Self::Null | Self::Withheld)
    }

    pub fn is_withheld(&self) -> bool {
        matches!(self, Self::Withheld)
    }

    /// Returns the type that a constant with this value has.
    pub fn get_type(&self) -> SqlType {
        match self {
            Self::Null | Self::Withheld => SqlType::Unknown,
            Self::Boolean(_) => SqlType::Boolean,
            Self::Integer(integer) if i32::try_from(*integer).is_ok() => SqlType::Integer,
            Self::Integer(_) => SqlType::BigInt,
            Self::Numeric(_) => SqlType::Numeric,
            Self::Double(_) => SqlType::Double,
            Self::Text(_) => SqlType::Text,
            Self::Date(_) => SqlType::Date,
            Self::Timestamp(_) => SqlType::Timestamp,
            Self::TimestampTz(_) => SqlType::TimestampTz,
            Self::Interval(_) => SqlType::Interval,
        }
    }

    pub(crate) fn is_true(&self) -> bool {
        matches!(self, Self::Boolean(true))
    }

    /// Converts a stored value of a column of type `data_type`.
    pub fn from_value(value: &Value, data_type: DataType) -> Result<Self> {
        match value {
            Value::Null => Ok(Self::Null),
            Value::Text(text) => Ok(text.as_str().into()),
            Value::Integer(integer) => Self::from_scaled(
                (*integer).into(),
                numeric::get_scale(data_type),
                data_type.into(),
            ),
        }
    }

    /// Converts to a stored value, as an assignment to a column of type `data_type` does. Decimals
    /// are rounded to the column's scale, and a text loses the trailing spaces beyond its length. The
    /// column's constraints are not checked.
    pub fn to_value(&self, data_type: DataType) -> Result<Value> {
        let scale = numeric::get_scale(data_type);
        let datum = match self.cast(data_type.into())? {
            Self::Null | Self::Withheld => return Ok(Value::Null),
            Self::Text(text) => {
                let mut text = &*text;
                if let DataType::Varchar {
                    max_length: Some(length),
                } = data_type
                    && let Some((offset, _)) = text.char_indices().nth(length as usize)
                    && text[offset..].bytes().all(|byte| byte == b' ')
                {
                    text = &text[..offset];
                }
                return Ok(Value::Text(text.into()));
            }
            Self::Numeric(number) => Self::Numeric(numeric::round(&number, scale.into())),
            datum => datum,
        };
        match datum.to_scaled(scale) {
            Some(integer) => Ok(Value::Integer(integer)),
            None => bail!(OutOfRange, "the value is out of range for {data_type}"),
        }
    }

    /// Returns the value of `sql_type` whose integer encoding is `integer`. `scale` is the number
    /// of fractional digits of a `numeric` or `double precision`.
    pub(crate) fn from_scaled(integer: I256, scale: u32, sql_type: SqlType) -> Result<Self> {
        let datum = match (sql_type, i64::try_from(integer)) {
            (SqlType::Numeric | SqlType::Double, _) => {
                Self::Numeric(numeric::from_scaled(integer, scale))
            }
            (SqlType::Boolean, _) => Self::Boolean(integer != 0),
            (SqlType::Date, Ok(day)) => calendar::create_date(day)?,
            (SqlType::Timestamp | SqlType::TimestampTz, Ok(time)) => {
                calendar::create_timestamp(time.into(), sql_type)?
            }
            (SqlType::Interval, _) if let Some(interval) = TimeInterval::from_total(integer) => {
                Self::Interval(interval)
            }
            (_, Ok(integer)) => Self::Integer(integer),
            (_, Err(_)) => bail!(OutOfRange, "{sql_type} out of range"),
        };
        datum.into_cast(sql_type)
    }

    /// Returns the integer encoding at `scale`, if it is exact and fits.
    pub(crate) fn to_scaled(&self, scale: u32) -> Option<i128> {
        let integer = match self {
            Self::Numeric(number) => {
                let scaled = number.with_scale(scale.into());
                return (scaled == *number).then(|| scaled.into_bigint_and_scale().0.to_i128())?;
            }
            Self::Boolean(boolean) => i128::from(*boolean),
            Self::Date(day) => i128::from(*day),
            Self::Integer(integer) | Self::Timestamp(integer) | Self::TimestampTz(integer) => {
                i128::from(*integer)
            }
            Self::Interval(interval) => interval.to_microseconds(),
            _ => return None,
        };
        integer.checked_mul(10i128.checked_pow(scale)?)
    }

    /// Returns the number of fractional digits of a `numeric`, and 0 for any other value.
    pub(crate) fn get_scale(&self) -> u32 {
        match self {
            Self::Numeric(number) => number.fractional_digit_count() as u32,
            _ => 0,
        }
    }

    /// Returns a finite `double precision`, or an overflow error.
    pub(crate) fn from_double(number: f64) -> Result<Self> {
        if !number.is_finite() {
            bail!(OutOfRange, "double precision value out of range");
        }
        Ok(Self::Double(number))
    }

    /// Also fails if `number` is zero although the exact result `is_nonzero`.
    pub(crate) fn from_rounded_double(number: f64, is_nonzero: bool) -> Result<Self> {
        if is_nonzero && number == 0.0 {
            bail!(OutOfRange, "double precision value out of range: underflow");
        }
        Self::from_double(number)
    }

    /// Returns whether no function can tell the two apart, unlike the equal values `1.0` and
    /// `1.00`, or `1 month` and `30 days`.
    pub(crate) fn is_identical(&self, other: &Self) -> bool {
        self.compare_representations(other).is_eq()
    }

    /// Refines the order of values so that only identical ones are equal.
    pub(crate) fn compare_representations(&self, other: &Self) -> Ordering {
        self.cmp(other).then_with(|| match (self, other) {
            (Self::Interval(left), Self::Interval(right)) => {
                (left.months, left.days).cmp(&(right.months, right.days))
            }
            (Self::Double(left), Self::Double(right)) => left.total_cmp(right),
            _ => self.get_scale().cmp(&other.get_scale()),
        })
    }

    /// Returns whether this is no interval, or has the fields of a difference of two timestamps.
    pub(crate) fn has_normalized_fields(&self) -> bool {
        let Self::Interval(interval) = self else {
            return true;
        };
        self.is_identical(&Self::Interval(TimeInterval::from_difference(
            interval.to_microseconds() as i64,
        )))
    }

    fn get_variant_rank(&self) -> u8 {
        match self {
            Self::Boolean(_) => 0,
            Self::Integer(_) => 1,
            Self::Numeric(_) => 2,
            Self::Double(_) => 3,
            Self::Text(_) => 4,
            Self::Date(_) => 5,
            Self::Timestamp(_) => 6,
            Self::TimestampTz(_) => 7,
            Self::Interval(_) => 8,
            Self::Null => 9,
            Self::Withheld => 10,
        }
    }
}

/// A `bigint` if the value fits, and otherwise a `numeric`, like an integer literal.
impl From<u64> for Datum {
    fn from(value: u64) -> Self {
        i64::try_from(value).map_or_else(|_| Self::Numeric(value.into()), Self::Integer)
    }
}

impl From<&str> for Datum {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

impl From<String> for Datum {
    fn from(text: String) -> Self {
        Self::Text(text.into())
    }
}

impl Ord for Datum {
    fn cmp(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Boolean(left), Self::Boolean(right)) => left.cmp(right),
            (Self::Integer(left), Self::Integer(right))
            | (Self::Timestamp(left), Self::Timestamp(right))
            | (Self::TimestampTz(left), Self::TimestampTz(right)) => left.cmp(right),
            (Self::Numeric(left), Self::Numeric(right)) => left.cmp(right),
            // Adding zero turns a negative zero into zero.
            (Self::Double(left), Self::Double(right)) => (left + 0.0).total_cmp(&(right + 0.0)),
            (Self::Text(left), Self::Text(right)) => left.cmp(right),
            (Self::Date(left), Self::Date(right)) => left.cmp(right),
            (Self::Interval(left), Self::Interval(right)) => {
                left.to_microseconds().cmp(&right.to_microseconds())
            }
            _ => self.get_variant_rank().cmp(&other.get_variant_rank()),
        }
    }
}

impl PartialOrd for Datum {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Datum {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Datum {}

impl Hash for Datum {
    fn hash<H: Hasher>(&self, state: &mut H) {
        match self {
            Self::Numeric(number) => number.hash(state),
            Self::Double(number) => (number + 0.0).to_bits().hash(state),
            Self::Text(text) => text.hash(state),
            _ => self.to_scaled(0).hash(state),
        }
    }
}

impl fmt::Display for Datum {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null | Self::Withheld => formatter.write_str("NULL"),
            Self::Boolean(boolean) => formatter.write_str(if *boolean { "t" } else { "f" }),
            Self::Integer(integer) => write!(formatter, "{integer}"),
            Self::Numeric(number) => number.write_plain_string(formatter),
            Self::Double(number) if *number == 0.0 || (1e-4..1e15).contains(&number.abs()) => {
                write!(formatter, "{number}")
            }
            Self::Double(number) => {
                let text = format!("{number:e}");
                let (mantissa, exponent) = text.split_once('e').unwrap_or((&text, "0"));
                write!(
                    formatter,
                    "{mantissa}e{:+03}",
                    exponent.parse::<i32>().unwrap_or(0)
                )
            }
            Self::Text(text) => formatter.write_str(text),
            Self::Date(day) => write!(formatter, "{}", calendar::to_date(*day)),
            Self::Timestamp(time) => formatter.write_str(&calendar::format_timestamp(*time)),
            Self::TimestampTz(time) => {
                write!(formatter, "{}+00", calendar::format_timestamp(*time))
            }
            Self::Interval(interval) => write!(formatter, "{interval}"),
        }
    }
}
