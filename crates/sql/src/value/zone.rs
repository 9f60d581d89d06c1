//! Time zones. Their rules are built into the program, so that every verifier applies the same.

use std::sync::LazyLock;

use chrono::{DateTime, Offset as _};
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

#[derive(Clone, Copy, Default, PartialEq)]
pub enum ZoneRules {
    #[default]
    Current,
    /// tzdata 2025b.
    Format1,
}

pub enum Zone {
    Current(TimeZone),
    Format1(chrono_tz::Tz),
}

pub fn parse_zone(name: &str, rules: ZoneRules) -> Result<Zone> {
    if let Some((_, hours)) = ABBREVIATIONS
        .iter()
        .find(|entry| entry.0.eq_ignore_ascii_case(name))
    {
        return Ok(Zone::Current(TimeZone::fixed(Offset::constant(*hours))));
    }
    if rules == ZoneRules::Format1
        && let Some(zone) =
            (chrono_tz::TZ_VARIANTS.iter()).find(|zone| zone.name().eq_ignore_ascii_case(name))
    {
        return Ok(Zone::Format1(*zone));
    }
    match DATABASE.get(name) {
        Ok(zone) if !zone.is_unknown() => Ok(Zone::Current(zone)),
        _ => bail!(
            InvalidParameter,
            "the time zone {name:?} is not an IANA name such as 'Europe/Amsterdam'"
        ),
    }
}

/// Returns the microseconds by which local time is ahead of UTC at the instant `utc`.
pub fn find_offset(utc: i64, zone: &Zone) -> i64 {
    let second = utc.div_euclid(MICROSECONDS_PER_SECOND);
    let offset = match zone {
        Zone::Current(zone) => {
            (zone.to_offset(Timestamp::from_second(second).unwrap_or(Timestamp::MAX))).seconds()
        }
        Zone::Format1(zone) => {
            let instant = DateTime::from_timestamp(second, 0).unwrap_or_default();
            instant.with_timezone(zone).offset().fix().local_minus_utc()
        }
    };
    i64::from(offset) * MICROSECONDS_PER_SECOND
}

pub fn convert_to_local(utc: i64, zone: &Zone) -> i64 {
    utc + find_offset(utc, zone)
}

/// A repeated local time is the later instant; a skipped one uses the offset before the gap.
pub fn convert_to_utc(local: i64, zone: &Zone) -> i64 {
    let later = local - find_offset(local + MICROSECONDS_PER_DAY, zone);
    if convert_to_local(later, zone) == local {
        later
    } else {
        local - find_offset(local - MICROSECONDS_PER_DAY, zone)
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_primitives::Digest;

    use super::*;

    /// Plans embed zone offsets, and a saved answer is verified by planning its SQL again. Other
    /// rules therefore need a new format, and these must remain for tables of formats 2 and 3.
    #[test]
    fn zone_rules_are_those_of_the_released_formats() {
        let end: Timestamp = "2100-01-01T00:00Z".parse().unwrap();
        let mut rules = Vec::from_iter(DATABASE.available().map(|name| {
            let zone = DATABASE.get(name.as_str()).unwrap();
            let transitions = (zone.following(Timestamp::MIN))
                .take_while(|transition| transition.timestamp() < end)
                .map(|transition| {
                    (
                        transition.timestamp().as_second(),
                        transition.offset().seconds(),
                    )
                });
            (name.to_string(), Vec::from_iter(transitions))
        }));
        rules.sort();
        assert_eq!(
            Digest::hash_value("zone rules", &rules).to_string(),
            "f99ac6608bf03347a87ec87b98aaeaf7f9057e1240e1666ea499ad54956478b4"
        );
    }
}
