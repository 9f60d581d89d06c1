//! The length of the time buckets on which an expression is constant.

use std::ops::Range;

use num_integer::gcd;
use tallyhouse_schema::MICROSECONDS_PER_DAY;

use crate::{
    Datum, SqlType,
    logical::{ColumnId, Comparison, Function, Operator, Scalar},
    value::{
        calendar::Field,
        zone::{Zone, ZoneRules, find_offset, parse_zone},
    },
};

pub struct TimeColumn {
    pub id: ColumnId,
    /// Contains the day of every value.
    pub days: Range<i64>,
}

impl TimeColumn {
    /// Returns a divisor of a day, in microseconds, such that `scalar` is constant between its
    /// consecutive multiples. `scalar` reads no other column.
    pub fn find_resolution(&self, scalar: &Scalar) -> i64 {
        let coarse = match scalar.as_call() {
            Some((Function::Truncate(unit), [operand])) => self
                .find_shift(operand)
                .map(|shift| gcd(shift, unit.get_resolution())),
            Some((Function::TruncateInZone, [unit, operand, zone]))
                if let Some(Datum::Text(unit)) = unit.as_literal()
                    && let Ok(unit) = Field::parse(unit) =>
            {
                self.find_zoned_shift(operand, zone)
                    .map(|shift| gcd(shift, unit.get_resolution()))
            }
            Some((Function::Cast, [operand])) if scalar.sql_type == SqlType::Date => {
                self.find_shift(operand)
            }
            Some((
                Function::Compare(Comparison::AT_LEAST | Comparison::LESS),
                [operand, bound],
            )) if let Some(Datum::Timestamp(bound) | Datum::TimestampTz(bound)) =
                bound.as_literal() =>
            {
                self.find_shift(operand).map(|shift| gcd(shift, *bound))
            }
            _ => None,
        };
        coarse.unwrap_or_else(|| match &scalar.operator {
            Operator::Column(_) if scalar.sql_type == SqlType::Date => MICROSECONDS_PER_DAY,
            Operator::Column(_) => 1,
            Operator::Subquery(_, relation) if !relation.list_outer_columns().is_empty() => 1,
            _ => scalar
                .operands
                .iter()
                .map(|operand| self.find_resolution(operand))
                .fold(MICROSECONDS_PER_DAY, gcd),
        })
    }

    /// If `scalar` is the timestamp column plus an offset, returns a divisor of a day that divides
    /// the offset, and between whose multiples the offset is constant.
    fn find_shift(&self, scalar: &Scalar) -> Option<i64> {
        if !scalar.sql_type.is_timestamp() {
            return None;
        }
        if scalar.as_column() == Some(self.id) {
            return Some(MICROSECONDS_PER_DAY);
        }
        match scalar.as_call()? {
            (Function::Cast, [operand]) => self.find_shift(operand),
            (Function::Add | Function::Subtract, [operand, interval])
                if let Datum::Interval(interval) = interval.as_literal()? =>
            {
                Some(gcd(
                    self.find_shift(operand)?,
                    interval.microseconds % MICROSECONDS_PER_DAY,
                ))
            }
            (Function::AtTimeZone, [zone, operand]) => self.find_zoned_shift(operand, zone),
            _ => None,
        }
    }

    /// Returns [`Self::find_shift`] of `operand AT TIME ZONE zone`.
    fn find_zoned_shift(&self, operand: &Scalar, zone: &Scalar) -> Option<i64> {
        // After an interval is added, zone rules outside `days` could apply.
        let (Datum::Text(zone), false) = (zone.as_literal()?, adds_interval(operand)) else {
            return None;
        };
        Some(gcd(
            self.find_shift(operand)?,
            self.find_zone_resolution(parse_zone(zone, ZoneRules::Current).ok()?)?,
        ))
    }

    /// Returns the greatest common divisor of a day, the zone's offsets and its transition times.
    fn find_zone_resolution(&self, zone: Zone) -> Option<i64> {
        const MARGIN_DAYS: i64 = 31;
        const MAX_DAYS: i64 = 40_000;
        let get_offset = |time| find_offset(time, &zone);
        let mut resolution = MICROSECONDS_PER_DAY;
        if self.days.end - self.days.start > MAX_DAYS {
            return None;
        }
        for day in self.days.start - MARGIN_DAYS..self.days.end + MARGIN_DAYS {
            let (mut before, mut after) =
                (day * MICROSECONDS_PER_DAY, (day + 1) * MICROSECONDS_PER_DAY);
            let offset = get_offset(before);
            if get_offset(after) != offset {
                while after - before > 1 {
                    let middle = before.midpoint(after);
                    *(if get_offset(middle) == offset {
                        &mut before
                    } else {
                        &mut after
                    }) = middle;
                }
            }
            resolution = gcd(gcd(resolution, offset), after);
        }
        Some(resolution)
    }
}

fn adds_interval(scalar: &Scalar) -> bool {
    scalar
        .operands
        .iter()
        .any(|operand| operand.sql_type == SqlType::Interval || adds_interval(operand))
}
