//! Dates and timestamps. The years 1 to 9999 are supported.

use std::sync::LazyLock;

use chrono::{DateTime, Datelike, Months, NaiveDate, NaiveDateTime};
use regex::Regex;
use tallyhouse_schema::{DataType, MICROSECONDS_PER_DAY};

use super::{Datum, SqlType, TimeInterval, numeric, zone};
use crate::error::{Result, bail};

pub const MICROSECONDS_PER_SECOND: i64 = 1_000_000;

/// A unit of `date_trunc`, or a field of `extract`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Field {
    Epoch,
    Second,
    Minute,
    Hour,
    Day,
    DayOfWeek,
    IsoDayOfWeek,
    DayOfYear,
    Week,
    Month,
    Quarter,
    IsoYear,
    Year,
    Decade,
}

impl Field {
    pub fn parse(name: &str) -> Result<Self> {
        Ok(match name.to_ascii_lowercase().as_str() {
            "epoch" => Self::Epoch,
            "second" | "seconds" => Self::Second,
            "minute" | "minutes" => Self::Minute,
            "hour" | "hours" => Self::Hour,
            "day" | "days" => Self::Day,
            "dow" => Self::DayOfWeek,
            "isodow" => Self::IsoDayOfWeek,
            "doy" => Self::DayOfYear,
            "week" | "weeks" => Self::Week,
            "month" | "months" => Self::Month,
            "quarter" => Self::Quarter,
            "isoyear" => Self::IsoYear,
            "year" | "years" => Self::Year,
            "decade" | "decades" => Self::Decade,
            _ => bail!(
                InvalidParameter,
                "the date or time unit {name:?} is not supported"
            ),
        })
    }

    /// Returns the length in microseconds of the longest fixed unit that this field is made of.
    pub fn get_resolution(self) -> i64 {
        match self {
            Self::Epoch => 1,
            Self::Second => MICROSECONDS_PER_SECOND,
            Self::Minute => 60 * MICROSECONDS_PER_SECOND,
            Self::Hour => 3600 * MICROSECONDS_PER_SECOND,
            _ => MICROSECONDS_PER_DAY,
        }
    }
}

pub fn create_date(day: i64) -> Result<Datum> {
    if !DataType::Date
        .integer_range()
        .is_some_and(|range| range.contains(&i128::from(day)))
    {
        bail!(OutOfRange, "a date is outside the years 1 to 9999");
    }
    Ok(Datum::Date(day as i32))
}

pub fn create_timestamp(time: i128, sql_type: SqlType) -> Result<Datum> {
    if !DataType::Timestamp
        .integer_range()
        .is_some_and(|range| range.contains(&time))
    {
        bail!(OutOfRange, "a timestamp is outside the years 1 to 9999");
    }
    Ok(if sql_type == SqlType::TimestampTz {
        Datum::TimestampTz(time as i64)
    } else {
        Datum::Timestamp(time as i64)
    })
}

pub fn to_date(day: i32) -> NaiveDate {
    NaiveDate::from_epoch_days(day).unwrap_or(NaiveDate::MAX)
}

pub fn to_datetime(time: i64) -> NaiveDateTime {
    DateTime::from_timestamp_micros(time).map_or(NaiveDateTime::MAX, |time| time.naive_utc())
}

fn to_microseconds(datetime: NaiveDateTime) -> i64 {
    datetime.and_utc().timestamp_micros()
}

pub fn format_timestamp(time: i64) -> String {
    let microseconds = time.rem_euclid(MICROSECONDS_PER_SECOND);
    format!(
        "{}{}",
        to_datetime(time - microseconds),
        format_fraction(microseconds as u64)
    )
}

/// Formats the fraction of a second without trailing zeros.
pub fn format_fraction(microseconds: u64) -> String {
    format!(".{microseconds:06}")
        .trim_end_matches('0')
        .trim_end_matches('.')
        .to_owned()
}

static TIMESTAMP: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(
        r"(?x-u) ^ (?<year>\d{4}) - (?<month>\d\d?) - (?<day>\d\d?)
        (?: (?:\s+|[Tt]) (?<hour>\d\d?) : (?<minute>\d\d?) (?: : (?<second>\d\d?) (?<fraction>\.\d+)? )? )?
        \s* (?: (?<sign>[+-]) (?<zone_hour>\d\d)
        (?: (?<zone_colon>:)? (?<zone_minute>\d\d) (?: : (?<zone_second>\d\d) )? )? | (?<zone>[A-Za-z][\w/+-]*) )? $",
    )
    .expect("the pattern is valid")
});

/// Parses `yyyy-mm-dd[ hh:mm[:ss[.f]]][zone]` to microseconds. A `timestamp` ignores the zone, and
/// a `date` also the time.
pub fn parse_timestamp(text: &str, target: SqlType) -> Option<i64> {
    let fields = TIMESTAMP.captures(text)?;
    let get_text = |name| fields.name(name).map(|field| field.as_str());
    let get_number = |name, max: i64| {
        let number = get_text(name).unwrap_or("0").parse::<i64>().ok();
        number.filter(|number| *number <= max)
    };
    let date = NaiveDate::from_ymd_opt(
        fields["year"].parse().ok().filter(|year| *year > 0)?,
        fields["month"].parse().ok()?,
        fields["day"].parse().ok()?,
    )?;
    let seconds =
        (get_number("hour", 24)? * 60 + get_number("minute", 59)?) * 60 + get_number("second", 60)?;
    let time =
        seconds * MICROSECONDS_PER_SECOND + parse_fraction(get_text("fraction").unwrap_or("0"))?;
    let midnight = to_microseconds(date.into());
    let local = (time <= MICROSECONDS_PER_DAY).then_some(midnight + time)?;
    if get_text("zone_second").is_some() && get_text("zone_colon").is_none() {
        return None;
    }
    let offset_minutes = get_number("zone_hour", 15)? * 60 + get_number("zone_minute", 59)?;
    let offset = (offset_minutes * 60 + get_number("zone_second", 59)?) * MICROSECONDS_PER_SECOND;
    let utc = match (get_text("sign"), get_text("zone")) {
        // Without a space, this is a fourth field of the date.
        (Some("-"), _) if fields.name("day")?.end() == fields.name("sign")?.start() => return None,
        (Some("-"), _) => local + offset,
        (_, None | Some("Z" | "z")) => local - offset,
        (_, Some(name)) => zone::convert_to_utc(
            local,
            &zone::parse_zone(name, zone::ZoneRules::Current).ok()?,
        ),
    };
    Some(match target {
        SqlType::Date => midnight,
        SqlType::Timestamp => local,
        _ => utc,
    })
}

/// Returns whether `value` is a text without the zone that a value of the type `target` needs.
pub fn lacks_zone(value: &Datum, target: SqlType) -> bool {
    let (Datum::Text(text), SqlType::TimestampTz) = (value, target) else {
        return false;
    };
    TIMESTAMP
        .captures(text.trim_ascii())
        .is_some_and(|fields| fields.name("sign").or(fields.name("zone")).is_none())
}

/// Rounds the fraction of a second, such as `.25`, to microseconds.
pub fn parse_fraction(text: &str) -> Option<i64> {
    Some((text.parse::<f64>().ok()? * 1e6).round_ties_even() as i64)
}

pub fn add_interval(time: i64, interval: TimeInterval) -> i128 {
    let (datetime, months) = (
        to_datetime(time),
        Months::new(interval.months.unsigned_abs()),
    );
    let shifted = if interval.months < 0 {
        datetime.checked_sub_months(months)
    } else {
        datetime.checked_add_months(months)
    };
    let rest = TimeInterval {
        months: 0,
        ..interval
    }
    .to_microseconds();
    shifted.map_or(i128::MAX, |shifted| {
        i128::from(to_microseconds(shifted)) + rest
    })
}

pub fn truncate_timestamp(time: i64, unit: Field) -> Result<i64> {
    let date = to_datetime(time).date();
    let first = match unit {
        Field::Second | Field::Minute | Field::Hour | Field::Day => {
            return Ok(time - time.rem_euclid(unit.get_resolution()));
        }
        Field::Week => date.week(chrono::Weekday::Mon).checked_first_day(),
        Field::Month => date.with_day(1),
        Field::Quarter => NaiveDate::from_ymd_opt(date.year(), date.month0() / 3 * 3 + 1, 1),
        Field::Year => date.with_ordinal(1),
        Field::Decade => NaiveDate::from_yo_opt(date.year() / 10 * 10, 1),
        _ => None,
    };
    match first {
        Some(first) => Ok(to_microseconds(first.into())),
        None => bail!(
            InvalidParameter,
            "date_trunc does not support the unit {unit:?}"
        ),
    }
}

/// Returns a field of a date, timestamp or interval, as a `numeric`.
pub fn extract_field(source: &Datum, field: Field) -> Result<Datum> {
    let (value, scale) = match (source, field) {
        (Datum::Date(day), Field::Epoch) => (i128::from(*day) * 86_400, 0),
        (Datum::Date(day), _) if field >= Field::Day => {
            extract_from_timestamp(i64::from(*day) * MICROSECONDS_PER_DAY, field)
        }
        (Datum::Timestamp(time) | Datum::TimestampTz(time), _) => {
            extract_from_timestamp(*time, field)
        }
        (Datum::Interval(interval), Field::Epoch) => {
            // A year is 365.25 days, which is 5.25 days more than 12 months.
            let year_excess =
                i128::from(interval.months / 12) * i128::from(MICROSECONDS_PER_DAY) * 21 / 4;
            (interval.to_microseconds() + year_excess, 6)
        }
        (Datum::Interval(interval), Field::Second) => {
            ((interval.microseconds % 60_000_000).into(), 6)
        }
        (Datum::Interval(interval), Field::Minute) => {
            ((interval.microseconds / 60_000_000 % 60).into(), 0)
        }
        (Datum::Interval(interval), Field::Hour) => {
            ((interval.microseconds / 3_600_000_000).into(), 0)
        }
        (Datum::Interval(interval), Field::Day) => (interval.days.into(), 0),
        (Datum::Interval(interval), Field::Month) => ((interval.months % 12).into(), 0),
        (Datum::Interval(interval), Field::Year) => ((interval.months / 12).into(), 0),
        _ => bail!(
            Unsupported,
            "the field {field:?} cannot be extracted from {source}"
        ),
    };
    Ok(Datum::Numeric(numeric::from_scaled(value.into(), scale)))
}

fn extract_from_timestamp(time: i64, field: Field) -> (i128, u32) {
    let date = to_datetime(time).date();
    let value: i64 = match field {
        Field::Epoch => return (time.into(), 6),
        Field::Second => return (time.rem_euclid(Field::Minute.get_resolution()).into(), 6),
        Field::Minute => time.div_euclid(field.get_resolution()).rem_euclid(60),
        Field::Hour => time.div_euclid(field.get_resolution()).rem_euclid(24),
        Field::Day => date.day().into(),
        Field::DayOfWeek => date.weekday().num_days_from_sunday().into(),
        Field::IsoDayOfWeek => date.weekday().number_from_monday().into(),
        Field::DayOfYear => date.ordinal().into(),
        Field::Week => date.iso_week().week().into(),
        Field::Month => date.month().into(),
        Field::Quarter => date.quarter().into(),
        Field::IsoYear => date.iso_week().year().into(),
        Field::Year => date.year().into(),
        Field::Decade => (date.year() / 10).into(),
    };
    (value.into(), 0)
}
