//! Dates and timestamps as people write them.

use chrono::{Month, NaiveDate, NaiveTime};
use tallyhouse_schema::{DataType, MICROSECONDS_PER_DAY, Value};
use tallyhouse_sql::Datum;

use crate::{DateOrder, EpochUnit, ReadOptions, values::number::Decimal};

const SYNTAX_ERROR: &str = "is not a valid date or timestamp; expected yyyy-mm-dd[ hh:mm:ss]";
const SIGNED_TIME_ERROR: &str =
    "may have a time of day or a UTC offset after its date; expected yyyy-mm-dd hh:mm:ss";
pub(crate) const ORDER_ERROR: &str =
    "may start with the day or the month; use --date-order dmy or --date-order mdy";

const EPOCH_UNIT_ERROR: &str = "is not a valid date or timestamp; expected yyyy-mm-dd[ hh:mm:ss], or for a time since 1970 use --epoch-unit s, ms, us or ns";

/// Returns the integer encoding of `text` in the date or timestamp type `data_type`.
pub(crate) fn parse_datetime(
    text: &str,
    data_type: DataType,
    options: &ReadOptions,
) -> Result<i128, &'static str> {
    let calendar_time = parse_calendar_time(text, data_type, options);
    if calendar_time.is_ok() && options.epoch_unit.is_none() {
        return calendar_time;
    }
    match (Decimal::parse(text), options.epoch_unit) {
        (Err(_), _) => calendar_time,
        (Ok(_), None) => Err(EPOCH_UNIT_ERROR),
        // A time at midnight ends in 00, which no `yyyymmdd` does.
        (Ok(_), Some(_)) if calendar_time.is_ok() && data_type != DataType::Date => {
            Err("may be a date or a time since 1970; write a date as yyyy-mm-dd")
        }
        (Ok(number), Some(unit)) => {
            calendar_time.or_else(|_| convert_epoch_time(number, unit, data_type))
        }
    }
}

fn convert_epoch_time(
    number: Decimal,
    unit: EpochUnit,
    data_type: DataType,
) -> Result<i128, &'static str> {
    let unit_digits = match unit {
        EpochUnit::Seconds => 0,
        EpochUnit::Milliseconds => 3,
        EpochUnit::Microseconds => 6,
        EpochUnit::Nanoseconds => 9,
    };
    let seconds = Decimal {
        scale: number.scale.saturating_add(unit_digits),
        ..number
    };
    convert_microseconds(
        seconds.rescale(6, true).map_err(|_| "is out of range")?,
        data_type,
    )
}

fn parse_calendar_time(
    text: &str,
    data_type: DataType,
    options: &ReadOptions,
) -> Result<i128, &'static str> {
    let microseconds = match parse_iso_timestamp(text.as_bytes()) {
        Some(microseconds) => microseconds.into(),
        None => {
            let (date, rest) = split_date(text, options.date_order)?;
            // `20240105-1030` has a time or a serial number, which would be read as an offset.
            if rest.starts_with('-') {
                return Err(SYNTAX_ERROR);
            }
            let rest =
                (rest.strip_prefix(['T', 't'])).unwrap_or(rest.trim_start_matches([',', ' ']));
            if rest.starts_with(['+', '-'])
                && (data_type == DataType::Timestamp || !is_zone_offset(rest))
            {
                return Err(SIGNED_TIME_ERROR);
            }
            let twelve_hour_time = ["%I:%M:%S%.f %p", "%I:%M %p"]
                .iter()
                .find_map(|format| NaiveTime::parse_from_str(rest, format).ok());
            let time = twelve_hour_time.map_or(rest.to_owned(), |time| time.to_string());
            let parsed_type = if data_type == DataType::Date {
                DataType::Timestamp
            } else {
                data_type
            };
            match Datum::from(format!("{date} {time}")).to_value(parsed_type) {
                Ok(Value::Integer(microseconds)) => microseconds,
                _ => return Err(SYNTAX_ERROR),
            }
        }
    };
    convert_microseconds(microseconds, data_type)
}

/// Returns whether `text`, which starts with a sign, is like `+01`, `-0500` or `+05:45`. PostgreSQL
/// also reads the time in `2024-01-05+10:30:15` and `2024-01-05 - 10:30` as an offset from midnight.
fn is_zone_offset(text: &str) -> bool {
    let digits = text[1..].replacen(':', "", 1);
    digits.bytes().all(|byte| byte.is_ascii_digit())
        && (digits.len() <= 2
            || digits.len() <= 4 && matches!(&digits[digits.len() - 2..], "00" | "30" | "45"))
}

pub(crate) fn round_to_microseconds(nanoseconds: i128) -> i128 {
    (nanoseconds + 500).div_euclid(1_000)
}

/// Converts microseconds since 1970-01-01 to the integer encoding of `data_type`.
pub(crate) fn convert_microseconds(
    microseconds: i128,
    data_type: DataType,
) -> Result<i128, &'static str> {
    let day = i128::from(MICROSECONDS_PER_DAY);
    match data_type {
        DataType::Date if microseconds % day != 0 => {
            Err("has a time of day, but the column is a DATE")
        }
        DataType::Date => Ok(microseconds / day),
        _ => Ok(microseconds),
    }
}

/// The fast path: `yyyy-mm-dd[ hh:mm:ss[.ffffff][Z]]`.
fn parse_iso_timestamp(text: &[u8]) -> Option<i64> {
    let read_digits = |digits: &[u8]| {
        digits.iter().try_fold(0, |number, digit| {
            digit
                .is_ascii_digit()
                .then(|| number * 10 + u32::from(digit - b'0'))
        })
    };
    let (date @ [_, _, _, _, b'-', _, _, b'-', _, _], rest) = text.split_first_chunk::<10>()?
    else {
        return None;
    };
    let date = NaiveDate::from_ymd_opt(
        read_digits(&date[..4])? as i32,
        read_digits(&date[5..7])?,
        read_digits(&date[8..])?,
    )?;
    let time = match rest.strip_suffix(b"Z").unwrap_or(rest) {
        [] => NaiveTime::MIN,
        time @ [b' ' | b'T', _, _, b':', _, _, b':', _, _, fraction @ ..] => {
            let microseconds = match fraction {
                [] => 0,
                [b'.', digits @ ..] if digits.len() <= 6 => {
                    read_digits(digits)? * 10u32.pow(6 - digits.len() as u32)
                }
                _ => return None,
            };
            NaiveTime::from_hms_micro_opt(
                read_digits(&time[1..3])?,
                read_digits(&time[4..6])?,
                read_digits(&time[7..9])?,
                microseconds,
            )?
        }
        _ => return None,
    };
    Some(date.and_time(time).and_utc().timestamp_micros())
}

/// Splits off the leading run of digits or of letters, after any separators.
fn split_field(text: &str) -> (&str, &str) {
    let text = text.trim_start_matches(['-', '/', '.', ',', ' ']);
    let is_numeric = text.starts_with(|character: char| character.is_ascii_digit());
    let is_end = |character: char| {
        if is_numeric {
            !character.is_ascii_digit()
        } else {
            !character.is_ascii_alphabetic()
        }
    };
    text.split_at(text.find(is_end).unwrap_or(text.len()))
}

/// Returns the date at the start of `text`, and the text after it.
fn split_date(text: &str, order: Option<DateOrder>) -> Result<(NaiveDate, &str), &'static str> {
    if !text.starts_with(|character: char| character.is_ascii_alphanumeric()) {
        return Err(SYNTAX_ERROR);
    }
    let (first, after_first) = split_field(text);
    let (second, rest) = split_field(after_first);
    let (third, rest) = split_field(rest);
    let is_month_name = |field: &str| field.parse::<Month>().is_ok();
    let (year, month, day, rest) = match (first.len(), third.len(), order) {
        _ if third.len() == 4 && is_month_name(first) => (third, first, second, rest),
        (8, ..) => (&first[..4], &first[4..6], &first[6..], after_first),
        (4, ..) => (first, second, third, rest),
        (_, 4, _) if is_month_name(second) => (third, second, first, rest),
        (1 | 2, 4, Some(DateOrder::DayFirst)) => (third, second, first, rest),
        (1 | 2, 4, Some(DateOrder::MonthFirst)) => (third, first, second, rest),
        (1 | 2, 4, None) => return Err(ORDER_ERROR),
        (1 | 2, 2, _) => return Err("has no four-digit year; expected yyyy-mm-dd"),
        _ => return Err(SYNTAX_ERROR),
    };
    // `2024-01-001` and `2024-001-01` are serial numbers.
    if day.len() > 2 || month.len() > 2 && !is_month_name(month) {
        return Err(SYNTAX_ERROR);
    }
    let month = month
        .parse()
        .ok()
        .or_else(|| Some(month.parse::<Month>().ok()?.number_from_month()));
    let build_date = || NaiveDate::from_ymd_opt(year.parse().ok()?, month?, day.parse().ok()?);
    Ok((build_date().ok_or(SYNTAX_ERROR)?, rest))
}
