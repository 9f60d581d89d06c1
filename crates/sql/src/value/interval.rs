//! The `interval` type.

use std::fmt;

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::I256;
use tallyhouse_schema::MICROSECONDS_PER_DAY;

use crate::error::{Result, bail};

pub const DAYS_PER_MONTH: i64 = 30;

/// A duration. In comparisons, a month is 30 days and a day is 24 hours.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct TimeInterval {
    pub months: i32,
    pub days: i32,
    pub microseconds: i64,
}

impl TimeInterval {
    /// Returns the difference of two timestamps that are `microseconds` apart.
    pub(crate) fn from_difference(microseconds: i64) -> Self {
        let days = (microseconds / MICROSECONDS_PER_DAY) as i32;
        Self {
            months: 0,
            days,
            microseconds: microseconds % MICROSECONDS_PER_DAY,
        }
    }

    /// Like [`Self::from_difference`], for a sum of differences.
    pub(crate) fn from_total(microseconds: I256) -> Option<Self> {
        let day = I256::from(MICROSECONDS_PER_DAY);
        Some(Self {
            months: 0,
            days: (microseconds / day).try_into().ok()?,
            microseconds: (microseconds % day).as_i64(),
        })
    }

    pub(crate) fn to_microseconds(self) -> i128 {
        let days = i64::from(self.months) * DAYS_PER_MONTH + i64::from(self.days);
        i128::from(days) * i128::from(MICROSECONDS_PER_DAY) + i128::from(self.microseconds)
    }

    /// Returns `self + sign * other`.
    pub(crate) fn add_signed(self, other: Self, sign: i32) -> Result<Self> {
        let add = || {
            Some(Self {
                months: self.months.checked_add(other.months.checked_mul(sign)?)?,
                days: self.days.checked_add(other.days.checked_mul(sign)?)?,
                microseconds: self
                    .microseconds
                    .checked_add(other.microseconds.checked_mul(sign.into())?)?,
            })
        };
        match add() {
            Some(sum) => Ok(sum),
            None => bail!(OutOfRange, "interval out of range"),
        }
    }

    /// Applies `scale` to each field.
    pub(crate) fn scale_fields(self, scale: impl Fn(f64) -> f64) -> Result<Self> {
        Self::from_fractional_fields(
            [
                self.months.into(),
                self.days.into(),
                self.microseconds as f64,
            ]
            .map(scale),
        )
    }

    /// Carries fractions of months and days downward. A tie is decided by the rounding errors of the
    /// carry, which is therefore computed in seconds, as in PostgreSQL.
    pub(crate) fn from_fractional_fields([months, days, microseconds]: [f64; 3]) -> Result<Self> {
        const SECONDS_PER_DAY: f64 = 86_400.0;
        let round_to_millionths = |value: f64| (value * 1e6).round_ties_even() / 1e6;
        let month_days = round_to_millionths(months.fract() * DAYS_PER_MONTH as f64);
        let carry_days = days.fract() + month_days - month_days.trunc();
        let carry_seconds = round_to_millionths(carry_days * SECONDS_PER_DAY);
        let days = days.trunc() + month_days.trunc() + (carry_seconds / SECONDS_PER_DAY).trunc();
        let microseconds = (microseconds + carry_seconds % SECONDS_PER_DAY * 1e6).round_ties_even();
        if !(months.abs().max(days.abs()) <= i32::MAX.into()
            && microseconds.abs() < i64::MAX as f64)
        {
            bail!(OutOfRange, "interval out of range");
        }
        Ok(Self {
            months: months as i32,
            days: days as i32,
            microseconds: microseconds as i64,
        })
    }
}

impl fmt::Display for TimeInterval {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut parts = Vec::new();
        // A positive field that follows a negative one has an explicit sign.
        let mut positive_sign = "";
        for (amount, unit) in [
            (self.months / 12, "year"),
            (self.months % 12, "mon"),
            (self.days, "day"),
        ] {
            if amount != 0 {
                let sign = if amount > 0 { positive_sign } else { "" };
                parts.push(format!(
                    "{sign}{amount} {unit}{}",
                    if amount == 1 { "" } else { "s" }
                ));
                positive_sign = if amount < 0 { "+" } else { "" };
            }
        }
        if self.microseconds != 0 || parts.is_empty() {
            let sign = if self.microseconds < 0 {
                "-"
            } else {
                positive_sign
            };
            let magnitude = self.microseconds.unsigned_abs();
            let seconds = magnitude / 1_000_000;
            let fraction = super::calendar::format_fraction(magnitude % 1_000_000);
            parts.push(format!(
                "{sign}{:02}:{:02}:{:02}{fraction}",
                seconds / 3600,
                seconds / 60 % 60,
                seconds % 60
            ));
        }
        formatter.write_str(&parts.join(" "))
    }
}
