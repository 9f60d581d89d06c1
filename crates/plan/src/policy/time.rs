//! The resolution at which a plan may read dates and timestamps.

use chrono::DateTime;
use tallyhouse_primitives::I256;
use tallyhouse_schema::{ColumnIndex, MICROSECONDS_PER_DAY, Role};

use super::checker::PlanChecker;
use crate::{Expr, StepFunction};

pub(super) const MICROSECONDS_PER_SECOND: i128 = 1_000_000;
/// The granularities that a denial proposes, in seconds.
const PROPOSED_GRANULARITIES: [u32; 9] = [3600, 1800, 900, 600, 300, 60, 30, 5, 1];
/// SQL Server's `datetime` ends a day at `23:59:59.997`, and so do queries that were written for it.
const SQL_SERVER_END_DISTANCE: i128 = 3_000;

/// `floor(column / divisor)`, or a step function of it.
pub(super) struct TimeUse<'e> {
    column: ColumnIndex,
    is_date: bool,
    divisor: i128,
    function: Option<&'e StepFunction>,
}

/// The times with which a timestamp may be compared.
#[derive(Clone, Copy)]
pub(super) enum TimeBounds {
    /// Multiples of the granularity, with `<` and `>=`.
    Aligned,
    /// Those multiples, and a period's last second with a fraction of only nines, `.997` or none, as
    /// in `23:59:59.999`, with any operator. A granularity of one second allows every time.
    Inclusive,
    /// Also every other time in that second, which a binary search turns into exact values. A
    /// client rounds such bounds before it sends a plan.
    LastSecond,
}

/// Returns the distances in µs before the end of a period at which an inclusive bound can lie.
pub(super) fn iter_inclusive_distances() -> impl Iterator<Item = i128> {
    let powers = (0..=6).map(|exponent| 10i128.pow(exponent));
    (powers.chain([SQL_SERVER_END_DISTANCE])).flat_map(|distance| [distance, distance - 1])
}

impl TimeBounds {
    /// Returns whether a value may change `offset` µs after a multiple of `period` µs.
    pub fn allows_offset(self, offset: i128, period: i128) -> bool {
        let distance = period - offset;
        match self {
            Self::Aligned => offset == 0,
            _ if offset <= 1 || period == MICROSECONDS_PER_SECOND => true,
            Self::Inclusive => iter_inclusive_distances().any(|x| x == distance),
            Self::LastSecond => distance <= MICROSECONDS_PER_SECOND,
        }
    }
}

impl TimeUse<'_> {
    /// Returns whether the value changes only where `bounds` allow at a granularity of `seconds`.
    fn is_aligned(&self, seconds: u32, bounds: TimeBounds) -> bool {
        let period = i128::from(seconds) * MICROSECONDS_PER_SECOND;
        let is_boundary = |(start, _): (I256, i128)| {
            let offset = ((start % period).as_i128() * (self.divisor % period)).rem_euclid(period);
            bounds.allows_offset(offset, period)
        };
        self.is_date
            || self.divisor % period == 0
            || (self.function).is_some_and(|function| function.iter_steps().all(is_boundary))
    }

    /// Returns the shortest buckets that are multiples of `seconds`, and no shorter than these.
    fn describe_nearest_buckets(&self, name: &str, seconds: u32) -> Option<String> {
        let length = u64::try_from(self.divisor / MICROSECONDS_PER_SECOND).ok()?;
        Some(
            match length.max(1).checked_next_multiple_of(seconds.into())? {
                86_400 => format!("date_trunc('day', {name})"),
                3_600 => format!("date_trunc('hour', {name})"),
                60 => format!("date_trunc('minute', {name})"),
                length => format!("date_bin('{length} seconds', {name}, '1970-01-01')"),
            },
        )
    }

    /// Returns the smallest range of multiples of `seconds` that contains the accepted times.
    fn describe_nearest_range(&self, name: &str, seconds: u32) -> Option<String> {
        let function = self.function.filter(|x| x.iter_steps().len() <= 2)?;
        let (support, period) = (function.find_support()?, i64::from(seconds) * 1_000_000);
        let describe_bound = |operator, start: I256, padding: i64| {
            let time = i64::try_from(start.checked_mul(self.divisor.into())?).ok()?;
            let rounded = time
                .checked_add(padding)?
                .div_euclid(period)
                .checked_mul(period)?;
            let bound = DateTime::from_timestamp_micros(rounded)?.naive_utc();
            Some(format!("{name} {operator} '{bound}'"))
        };
        let end = support.max.saturating_add(I256::ONE);
        let bounds = [
            describe_bound(">=", support.min, 0),
            describe_bound("<", end, period - 1),
        ];
        (bounds.into_iter().flatten()).reduce(|lower, upper| format!("{lower} AND {upper}"))
    }
}

impl PlanChecker<'_> {
    /// Returns whether the column is a date or timestamp other than a dimension or identifier.
    pub(super) fn is_time_column(&self, index: ColumnIndex) -> bool {
        let column = self.get_column(index);
        matches!(column.role, Role::Time | Role::Plain)
            && column.data_type.ticks_per_day().is_some()
    }

    pub(super) fn is_timestamp(&self, expression: &Expr) -> bool {
        matches!(expression, Expr::Value(index) if self.is_time_column(*index)
            && self.get_column(*index).data_type.ticks_per_day() == Some(MICROSECONDS_PER_DAY))
    }

    pub(super) fn match_time_use<'e>(&self, expression: &'e Expr) -> Option<TimeUse<'e>> {
        let (input, function) = match expression {
            Expr::Step(input, function) => (&**input, Some(function)),
            _ => (expression, None),
        };
        let mut leaf = input;
        while let Expr::FloorDivide(dividend, _) = leaf {
            leaf = dividend;
        }
        match *leaf {
            Expr::Value(column) if self.is_time_column(column) => Some(TimeUse {
                column,
                is_date: !self.is_timestamp(leaf),
                divisor: input.match_divided_column(column)?,
                function,
            }),
            _ => None,
        }
    }

    pub(super) fn allows_time_use(&self, time: &TimeUse) -> bool {
        let allows_all = self.policy.extensions.allows_all_time_columns;
        let bounds = match allows_all {
            true => self.time_bounds,
            false => TimeBounds::Aligned,
        };
        (allows_all || self.get_column(time.column).role == Role::Time)
            && time.is_aligned(self.policy.time_granularity_seconds, bounds)
    }

    /// Requires the options that allow `time`. Returns false if none do.
    pub(super) fn require_time_use(&mut self, time: &TimeUse) -> bool {
        let current = self.policy.time_granularity_seconds;
        let mut candidates = [current].into_iter().chain(PROPOSED_GRANULARITIES);
        let Some(seconds) = candidates
            .find(|x| current.is_multiple_of(*x) && time.is_aligned(*x, self.time_bounds))
        else {
            return false;
        };
        self.require_time_column(time.column);
        let name = &self.get_column(time.column).name;
        let mut usage = format!("using {name:?} at a resolution finer than {current} s in UTC");
        if let Some(range) = time.describe_nearest_range(name, current) {
            usage += &format!(" (the nearest range that it allows is {range})");
        } else if let Some(buckets) = time.describe_nearest_buckets(name, current) {
            usage += &format!(" (the nearest time grain that it allows is {buckets})");
        }
        self.require_granularity(seconds, &usage);
        if !time.is_aligned(seconds, TimeBounds::Aligned) {
            self.require_all_time_columns(&usage);
        }
        true
    }

    pub(super) fn require_time_column(&mut self, index: ColumnIndex) {
        let column = self.get_column(index);
        if column.role != Role::Time {
            self.require_all_time_columns(&format!("using the column {:?}", column.name));
        }
    }

    pub(super) fn require_all_time_columns(&mut self, usage: &str) {
        self.require_option(
            self.policy.extensions.allows_all_time_columns,
            usage,
            "all_time_columns",
        );
    }
}
