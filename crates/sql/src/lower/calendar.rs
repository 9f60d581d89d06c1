//! Calendar functions of the day number, for columns whose days cannot be listed: their range
//! is unknown, or includes a placeholder such as 9999-12-31.

use std::ops::RangeInclusive;

use tallyhouse_plan::{Expr, Interval, StepFunction};
use tallyhouse_primitives::I256;

use crate::value::calendar::Field;

/// The number of days from 0000-03-01 to 1970-01-01. A year that starts in March ends with its
/// leap day.
const EPOCH_OFFSET: i128 = 719_468;
const DAYS_PER_400_YEARS: i128 = 146_097;
const DAYS_PER_4_YEARS: i128 = 1_461;
/// From March on, month lengths repeat every five months.
const DAYS_PER_5_MONTHS: i128 = 153;
/// The years 1 to 9999, with room for an added interval.
const MAX_TABULATED_MONTHS: i128 = 1 << 17;

/// How a day is mapped to a function of its month.
pub enum Calendar {
    /// About ten divisions. A proof performs them on every row of a unit that has a distant date.
    Arithmetic,
    /// One step for each of these months, which are counted from 0000-01.
    Table(RangeInclusive<i128>),
}

/// Returns `floor((value * factor + offset) / divisor)`.
fn divide_affine(value: &Expr, factor: i128, offset: i128, divisor: i128) -> Expr {
    (value.clone() * Expr::Constant(factor) + Expr::Constant(offset))
        .floor_divide(Expr::Constant(divisor))
}

/// Returns `(value + offset) mod modulus`.
fn compute_remainder(value: &Expr, offset: i128, modulus: i128) -> Expr {
    value.clone() + Expr::Constant(offset)
        - divide_affine(value, 1, offset, modulus) * Expr::Constant(modulus)
}

/// Returns the number of months since 0000-01, and the number of days since the month's first.
fn split_day(day: &Expr) -> (Expr, Expr) {
    let century = divide_affine(day, 4, 4 * EPOCH_OFFSET + 3, DAYS_PER_400_YEARS);
    // With the skipped leap days added back, every fourth year has one.
    let julian_day = day.clone() + divide_affine(&century, 3, 4 * EPOCH_OFFSET + 3, 4);
    let year = divide_affine(&julian_day, 4, 3, DAYS_PER_4_YEARS);
    let day_of_year = julian_day - divide_affine(&year, DAYS_PER_4_YEARS, 0, 4);
    let month = divide_affine(&day_of_year, 5, 2, DAYS_PER_5_MONTHS);
    let day_of_month = day_of_year - divide_affine(&month, DAYS_PER_5_MONTHS, 2, 5);
    (
        year * Expr::Constant(12) + month + Expr::Constant(2),
        day_of_month,
    )
}

/// Returns the first day of a month that is counted from 0000-01.
fn compute_first_day(month: &Expr) -> Expr {
    let count_periods = |years: i128| divide_affine(month, 1, -2, 12 * years);
    divide_affine(&count_periods(1), DAYS_PER_4_YEARS, -4 * EPOCH_OFFSET, 4) - count_periods(100)
        + count_periods(400)
        + divide_affine(&compute_remainder(month, -2, 12), DAYS_PER_5_MONTHS, 2, 5)
}

impl Calendar {
    /// Returns the table that covers the weeks of `days`, or [`Self::Arithmetic`] if it is too long.
    pub fn tabulate_days(days: Interval) -> Self {
        if !days.fits_bits(i32::BITS) {
            return Self::Arithmetic;
        }
        let month = split_day(&Expr::Value(0)).0;
        let [first, last] =
            [days.min - 6, days.max + 6].map(|day| month.evaluate(&|_| Some(day)).as_i128());
        match last - first < MAX_TABULATED_MONTHS {
            true => Self::Table(first..=last),
            false => Self::Arithmetic,
        }
    }

    /// Returns `function` of the number of whole periods of `month_count` months from 0000-01 to `day`.
    fn map_period(&self, day: &Expr, month_count: i128, function: impl Fn(Expr) -> Expr) -> Expr {
        let Self::Table(months) = self else {
            return function(divide_affine(&split_day(day).0, 1, 0, month_count));
        };
        let first_day = compute_first_day(&(Expr::Value(0) * Expr::Constant(month_count)));
        let value = function(Expr::Value(0));
        let periods = months.start().div_euclid(month_count)..=months.end().div_euclid(month_count);
        let mut steps = periods.map(|period| {
            let evaluate = |expression: &Expr| expression.evaluate(&|_| Some(I256::from(period)));
            (evaluate(&first_day), evaluate(&value).as_i128())
        });
        let initial_value = steps.next().map_or(0, |(_, value)| value);
        day.clone()
            .apply_step(StepFunction::new(initial_value, steps))
    }

    /// Returns the first day of the `unit` that contains `day`.
    pub fn truncate_day(&self, day: &Expr, unit: Field) -> Option<Expr> {
        let month_count = match unit {
            Field::Week => {
                return Some(divide_affine(day, 1, 3, 7) * Expr::Constant(7) - Expr::Constant(3));
            }
            Field::Month => 1,
            Field::Quarter => 3,
            Field::Year => 12,
            Field::Decade => 120,
            _ => return None,
        };
        Some(self.map_period(day, month_count, |period| {
            compute_first_day(&(period * Expr::Constant(month_count)))
        }))
    }

    pub fn extract_from_day(&self, day: &Expr, field: Field) -> Option<Expr> {
        const ONE: Expr = Expr::Constant(1);
        // An ISO week belongs to the year of its Thursday.
        let thursday = divide_affine(day, 1, 3, 7) * Expr::Constant(7);
        Some(match field {
            Field::Day if matches!(self, Self::Arithmetic) => split_day(day).1 + ONE,
            Field::Day => day.clone() - self.truncate_day(day, Field::Month)? + ONE,
            Field::DayOfWeek => compute_remainder(day, 4, 7),
            Field::IsoDayOfWeek => compute_remainder(day, 3, 7) + ONE,
            Field::DayOfYear => day.clone() - self.truncate_day(day, Field::Year)? + ONE,
            Field::Week => divide_affine(
                &self.extract_from_day(&thursday, Field::DayOfYear)?,
                1,
                6,
                7,
            ),
            Field::Month => self.map_period(day, 1, |month| compute_remainder(&month, 0, 12) + ONE),
            Field::Quarter => {
                self.map_period(day, 3, |quarter| compute_remainder(&quarter, 0, 4) + ONE)
            }
            Field::IsoYear => self.extract_from_day(&thursday, Field::Year)?,
            Field::Year => self.map_period(day, 12, |year| year),
            Field::Decade => self.map_period(day, 120, |decade| decade),
            _ => return None,
        })
    }
}
