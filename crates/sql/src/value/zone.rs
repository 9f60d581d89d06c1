//! Time zones. Their rules are built into the program, so that every verifier applies the same.

use std::sync::LazyLock;

use jiff::{
    Timestamp,
    tz::{Offset, TimeZone, TimeZoneDatabase},
};
use tallyhouse_schema::MICROSECONDS_PER_DAY;

use super::calendar::MICROSECONDS_PER_SECOND;
use crate::error::{Result, bail};

/// PostgreSQL reads these as fixed offsets in hours, even those that also name an IANA zone with
/// daylight saving time.
#[rustfmt::skip]
const ABBREVIATIONS: [(&str, i8); 15] = [
    ("WET", 0), ("CET", 1), ("MET", 1), ("CEST", 2), ("EET", 2), ("EEST", 3), ("EDT", -4), ("EST", -5),
    ("CDT", -5), ("CST", -6), ("MDT", -6), ("MST", -7), ("PDT", -7), ("PST", -8), ("HST", -10),
];

static DATABASE: LazyLock<TimeZoneDatabase> = LazyLock::new(TimeZoneDatabase::bundled);

pub fn parse_zone(name: &str) -> Result<TimeZone> {
    if let Some((_, hours)) = ABBREVIATIONS
        .iter()
        .find(|entry| entry.0.eq_ignore_ascii_case(name))
    {
        return Ok(TimeZone::fixed(Offset::constant(*hours)));
    }
    match DATABASE.get(name) {
        Ok(zone) if !zone.is_unknown() => Ok(zone),
        _ => bail!(
            InvalidParameter,
            "the time zone {name:?} is not an IANA name such as 'Europe/Amsterdam'"
        ),
    }
}

/// Returns the microseconds by which local time is ahead of UTC at the instant `utc`.
pub fn find_offset(utc: i64, zone: &TimeZone) -> i64 {
    let instant = Timestamp::from_second(utc.div_euclid(MICROSECONDS_PER_SECOND));
    i64::from(zone.to_offset(instant.unwrap_or(Timestamp::MAX)).seconds()) * MICROSECONDS_PER_SECOND
}

pub fn convert_to_local(utc: i64, zone: &TimeZone) -> i64 {
    utc + find_offset(utc, zone)
}

/// A repeated local time is the later instant; a skipped one uses the offset before the gap.
pub fn convert_to_utc(local: i64, zone: &TimeZone) -> i64 {
    let later = local - find_offset(local + MICROSECONDS_PER_DAY, zone);
    if convert_to_local(later, zone) == local {
        later
    } else {
        local - find_offset(local - MICROSECONDS_PER_DAY, zone)
    }
}
