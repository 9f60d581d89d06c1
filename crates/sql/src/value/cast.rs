//! Conversions between types, and parsing of PostgreSQL's text format.

use std::sync::LazyLock;

use bigdecimal::{BigDecimal, ToPrimitive, Zero};
use regex::Regex;
use tallyhouse_schema::MICROSECONDS_PER_DAY;

use super::{Datum, SqlType, TimeInterval, calendar, numeric};
use crate::error::{Result, bail};

static DECIMAL: LazyLock<Regex> = LazyLock::new(|| {
    const DIGITS: &str = "[0-9](_?[0-9])*";
    Regex::new(&format!(
        r"^[+-]?({DIGITS}\.?|({DIGITS})?\.{DIGITS})([eE][+-]?{DIGITS})?$"
    ))
    .expect("the pattern is valid")
});

impl Datum {
    /// Converts to `target` as `CAST` does. Text is parsed, and NULL stays NULL.
    pub fn cast(&self, target: SqlType) -> Result<Self> {
        self.clone().into_cast(target)
    }

    pub(crate) fn into_cast(self, target: SqlType) -> Result<Self> {
        use SqlType::*;
        Ok(match (self, target) {
            (datum @ (Self::Null | Self::Withheld), _)
            | (datum @ Self::Text(_), Text | Unknown)
            | (datum @ Self::Boolean(_), Boolean)
            | (datum @ Self::Interval(_), Interval) => datum,
            // A caller's parameter can be outside the range of its own type.
            (Self::Numeric(number), Numeric) => Self::Numeric(numeric::check_size(number)?),
            (Self::Double(number), Double) => Self::from_double(number)?,
            (Self::Date(day), Date) => calendar::create_date(day.into())?,
            (Self::Text(text), _) => parse_text(text.trim_ascii(), target)?,
            (Self::Boolean(boolean), Text) => boolean.to_string().into(),
            (datum, Text) => datum.to_string().into(),
            (Self::Boolean(boolean), Integer) => Self::Integer(boolean.into()),
            (Self::Integer(integer), Boolean) => Self::Boolean(integer != 0),
            (Self::Integer(integer), Numeric) => Self::Numeric(integer.into()),
            (Self::Integer(integer), Double) => Self::Double(integer as f64),
            (Self::Integer(integer), SmallInt | Integer | BigInt) => {
                Self::from_integer(Some(integer), target)?
            }
            (Self::Numeric(number), SmallInt | Integer | BigInt) => {
                Self::from_integer(numeric::round(&number, 0).to_i64(), target)?
            }
            (Self::Double(number), SmallInt | Integer | BigInt) => {
                Self::from_integer(number.round_ties_even().to_i64(), target)?
            }
            (Self::Numeric(number), Double) => {
                Self::from_rounded_double(numeric::to_double(&number), !number.is_zero())?
            }
            // PostgreSQL keeps 15 significant digits.
            (Self::Double(number), Numeric) => match format!("{number:.14e}").parse::<BigDecimal>()
            {
                Ok(number) => Self::Numeric(numeric::check_size(number.normalized())?),
                Err(_) => bail!(OutOfRange, "cannot convert {number} to numeric"),
            },
            (Self::Date(day), Timestamp | TimestampTz) => calendar::create_timestamp(
                i128::from(day) * i128::from(MICROSECONDS_PER_DAY),
                target,
            )?,
            (Self::Timestamp(time) | Self::TimestampTz(time), Timestamp | TimestampTz) => {
                calendar::create_timestamp(time.into(), target)?
            }
            (Self::Timestamp(time) | Self::TimestampTz(time), Date) => {
                calendar::create_date(time.div_euclid(MICROSECONDS_PER_DAY))?
            }
            (datum, _) => bail!(TypeMismatch, "cannot cast the value {datum} to {target}"),
        })
    }

    /// Checks `integer` against the range of `sql_type`. `None` is an overflow.
    pub(crate) fn from_integer(integer: Option<i64>, sql_type: SqlType) -> Result<Self> {
        let is_in_range = |integer: &i64| match sql_type {
            SqlType::SmallInt => i16::try_from(*integer).is_ok(),
            SqlType::Integer => i32::try_from(*integer).is_ok(),
            _ => true,
        };
        match integer.filter(is_in_range) {
            Some(integer) => Ok(Self::Integer(integer)),
            None => bail!(OutOfRange, "{sql_type} out of range"),
        }
    }
}

fn parse_text(text: &str, target: SqlType) -> Result<Datum> {
    if text.len() > 2 * numeric::MAX_DIGITS as usize {
        bail!(
            InvalidText,
            "a text of {} bytes is too long for type {target}",
            text.len()
        );
    }
    let parsed = match target {
        SqlType::Boolean => match text.to_ascii_lowercase().as_str() {
            "t" | "true" | "y" | "yes" | "on" | "1" => Some(Datum::Boolean(true)),
            "f" | "false" | "n" | "no" | "off" | "0" => Some(Datum::Boolean(false)),
            _ => None,
        },
        SqlType::Numeric | SqlType::Double if !DECIMAL.is_match(text) => None,
        SqlType::Numeric => text
            .parse()
            .ok()
            .map(numeric::check_size)
            .transpose()?
            .map(Datum::Numeric),
        SqlType::Double => {
            let is_nonzero = text
                .split(['e', 'E'])
                .next()
                .is_some_and(|mantissa| mantissa.contains(|digit| ('1'..='9').contains(&digit)));
            let convert = |number| Datum::from_rounded_double(number, is_nonzero);
            text.parse().ok().map(convert).transpose()?
        }
        SqlType::Interval => TimeInterval::parse(text).map(Datum::Interval),
        _ if target.is_datetime() => match calendar::parse_timestamp(text, target) {
            Some(time) => Some(Datum::Timestamp(time)),
            None => bail!(
                InvalidDatetime,
                "invalid input syntax for type {target}: {text:?}; expected yyyy-mm-dd[ hh:mm:ss]"
            ),
        },
        _ => text
            .parse::<i128>()
            .ok()
            .map(|integer| Datum::from_integer(integer.to_i64(), target))
            .transpose()?,
    };
    match parsed {
        Some(datum) => datum.into_cast(target),
        None if target == SqlType::Interval => bail!(
            InvalidDatetime,
            "invalid input syntax for type {target}: {text:?}"
        ),
        None => bail!(
            InvalidText,
            "invalid input syntax for type {target}: {text:?}"
        ),
    }
}
