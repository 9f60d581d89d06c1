//! Date and time functions on non-NULL values.

use crate::{
    Datum, SqlType,
    error::{Result, bail},
    logical::Function,
    value::{
        calendar::{self, Field, MICROSECONDS_PER_SECOND},
        template::Template,
        zone::{ZoneRules, convert_to_local, convert_to_utc, parse_zone},
    },
};

pub fn call_time_function(
    function: Function,
    arguments: &[Datum],
    sql_type: SqlType,
    rules: ZoneRules,
) -> Result<Datum> {
    use {Datum::*, Function::*};
    let time: i128 = match (function, arguments) {
        (Extract(field), [source]) => return calendar::extract_field(source, field),
        (ExtractByName, [Text(name), source]) => {
            return calendar::extract_field(source, Field::parse(name)?);
        }
        (FormatTime, [_, Text(template)]) if template.is_empty() => return Ok(Null),
        (FormatTime, [TimestampTz(time), Text(template)]) => {
            return Ok(Template::parse(template)?.format_time(*time).into());
        }
        (ParseTime, [Text(text), Text(template)]) => {
            Template::parse(template)?.parse_time(text)?.into()
        }
        (Truncate(unit), [Timestamp(time) | TimestampTz(time)]) => {
            calendar::truncate_timestamp(*time, unit)?.into()
        }
        (TruncateByName, [Text(name), Timestamp(time) | TimestampTz(time)]) => {
            calendar::truncate_timestamp(*time, Field::parse(name)?)?.into()
        }
        (AtTimeZone, [Text(zone), Timestamp(local)]) => {
            convert_to_utc(*local, &parse_zone(zone, rules)?).into()
        }
        (AtTimeZone, [Text(zone), TimestampTz(utc)]) => {
            convert_to_local(*utc, &parse_zone(zone, rules)?).into()
        }
        (TruncateInZone, [Text(name), TimestampTz(utc), Text(zone)]) => {
            let (unit, zone) = (Field::parse(name)?, &parse_zone(zone, rules)?);
            let local = convert_to_local(*utc, zone);
            let start = calendar::truncate_timestamp(local, unit)?;
            // A unit below a day keeps the offset, so that a repeated hour stays two hours.
            if unit < Field::Day {
                start - (local - utc)
            } else {
                convert_to_utc(start, zone)
            }
            .into()
        }
        (
            DateBin,
            [
                Interval(stride),
                Timestamp(time) | TimestampTz(time),
                Timestamp(origin) | TimestampTz(origin),
            ],
        ) => {
            if stride.months != 0 || stride.to_microseconds() <= 0 {
                bail!(
                    InvalidParameter,
                    "the stride of date_bin is {stride}, expected a positive interval without months"
                );
            }
            i128::from(*time) - i128::from(time - origin).rem_euclid(stride.to_microseconds())
        }
        (FromEpoch, [Double(seconds)]) => {
            // PostgreSQL rounds relative to 2000-01-01.
            const ORIGIN_SECONDS: i64 = 946_684_800;
            let offset = ((seconds - ORIGIN_SECONDS as f64) * 1e6).round_ties_even() as i64;
            i128::from(offset) + i128::from(ORIGIN_SECONDS * MICROSECONDS_PER_SECOND)
        }
        _ => bail!(Internal, "{function:?} is not defined for {arguments:?}"),
    };
    calendar::create_timestamp(time, sql_type)
}
