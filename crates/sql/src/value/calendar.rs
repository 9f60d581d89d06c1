//! Dates, timestamps and time zones. The years 1 to 9999 are supported.

use chrono::{
    DateTime, Datelike, LocalResult, Months, NaiveDate, NaiveDateTime, NaiveTime, Offset,
    TimeDelta, TimeZone,
};
use chrono_tz::{TZ_VARIANTS, Tz};
use tallyhouse_schema::{DataType, MICROSECONDS_PER_DAY};

use super::{Datum, SqlType, TimeInterval, numeric};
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
        Ok(match name.to_ascii_lowercase().trim_end_matches('s') {
            "epoch" => Self::Epoch,
            "second" => Self::Second,
            "minute" => Self::Minute,
            "hour" => Self::Hour,
            "day" => Self::Day,
            "dow" => Self::DayOfWeek,
            "isodow" => Self::IsoDayOfWeek,
            "doy" => Self::DayOfYear,
            "week" => Self::Week,
            "month" => Self::Month,
            "quarter" => Self::Quarter,
            "isoyear" => Self::IsoYear,
            "year" => Self::Year,
            "decade" => Self::Decade,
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

/// Parses `yyyy-mm-dd[ hh:mm[:ss[.f]]][zone]`. The zone is ignored unless `applies_zone`.
pub fn parse_timestamp(text: &str, applies_zone: bool) -> Option<i64> {
    // Without this check, "01-02-03" would be read as a date in the year 1.
    text.get(..4)
        .filter(|year| year.bytes().all(|byte| byte.is_ascii_digit()))?;
    let (date, rest) = NaiveDate::parse_and_remainder(text, "%Y-%m-%d").ok()?;
    let rest = rest.trim_start_matches([' ', 'T', 't']);
    let (time, zone) = NaiveTime::parse_and_remainder(rest, "%H:%M:%S%.f")
        .or_else(|_| NaiveTime::parse_and_remainder(rest, "%H:%M"))
        .unwrap_or((NaiveTime::MIN, rest));
    let local = to_microseconds(date.and_time(time) + TimeDelta::nanoseconds(500));
    let utc = match zone.trim() {
        "" | "Z" | "z" => local,
        offset if offset.starts_with(['+', '-']) => {
            let midnight =
                DateTime::parse_from_str(&format!("1970-01-01 00:00 {offset}"), "%F %R %#z")
                    .ok()?;
            local + midnight.timestamp_micros()
        }
        name => convert_to_utc(local, parse_zone(name).ok()?),
    };
    Some(if applies_zone { utc } else { local })
}

pub fn parse_zone(name: &str) -> Result<Tz> {
    let find_ignoring_case = || {
        TZ_VARIANTS
            .into_iter()
            .find(|zone| zone.name().eq_ignore_ascii_case(name))
    };
    match name.parse().ok().or_else(find_ignoring_case) {
        Some(zone) => Ok(zone),
        None => bail!(
            InvalidParameter,
            "the time zone {name:?} is not an IANA name such as 'Europe/Amsterdam'"
        ),
    }
}

pub fn convert_to_local(utc: i64, zone: Tz) -> i64 {
    utc + i64::from(
        zone.offset_from_utc_datetime(&to_datetime(utc))
            .fix()
            .local_minus_utc(),
    ) * MICROSECONDS_PER_SECOND
}

/// A repeated local time is the later instant; a skipped one uses the offset before the gap.
pub fn convert_to_utc(local: i64, zone: Tz) -> i64 {
    match zone.from_local_datetime(&to_datetime(local)) {
        LocalResult::Single(time) | LocalResult::Ambiguous(_, time) => time.timestamp_micros(),
        LocalResult::None => {
            let earlier = local - MICROSECONDS_PER_DAY;
            local - (convert_to_local(earlier, zone) - earlier)
        }
    }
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

/// The supported patterns of `to_char`, longest first, with their `strftime` equivalents. Those
/// before `HH24` depend only on the day.
const PATTERNS: [(&str, &str); 17] = [
    ("FMMonth", "%B"),
    ("FMDay", "%A"),
    ("YYYY", "%Y"),
    ("IYYY", "%G"),
    ("DDD", "%j"),
    ("Mon", "%b"),
    ("YY", "%y"),
    ("MM", "%m"),
    ("DD", "%d"),
    ("IW", "%V"),
    ("ID", "%u"),
    ("Dy", "%a"),
    ("Q", "%q"),
    ("HH24", "%H"),
    ("HH12", "%I"),
    ("MI", "%M"),
    ("SS", "%S"),
];

/// Translates a `to_char` template to a `strftime` format, and returns the finest field in it.
pub fn translate_template(mut template: &str) -> Result<(String, Field)> {
    let (mut format, mut finest) = (String::new(), Field::Day);
    while let Some(character) = template.chars().next() {
        if let Some((pattern, specifier)) = PATTERNS
            .iter()
            .find(|(pattern, _)| template.starts_with(pattern))
        {
            format.push_str(specifier);
            finest = finest.min(match *pattern {
                "SS" => Field::Second,
                "MI" => Field::Minute,
                "HH24" | "HH12" => Field::Hour,
                _ => Field::Day,
            });
            template = &template[pattern.len()..];
        } else if let Some((quoted, rest)) = template
            .strip_prefix('"')
            .and_then(|rest| rest.split_once('"'))
        {
            format.push_str(&quoted.replace('%', "%%"));
            template = rest;
        } else if " -/:.,_0123456789".contains(character) {
            format.push(character);
            template = &template[1..];
        } else {
            bail!(
                Unsupported,
                "the to_char pattern at {template:?} is not supported"
            );
        }
    }
    Ok((format, finest))
}
