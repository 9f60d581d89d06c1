//! Parsing of intervals.

use std::sync::LazyLock;

use regex::Regex;
use tallyhouse_schema::MICROSECONDS_PER_DAY;

use super::{
    TimeInterval,
    calendar::{MICROSECONDS_PER_SECOND, parse_fraction},
    interval::DAYS_PER_MONTH,
};

/// The length of a unit.
#[derive(Clone, Copy, PartialEq)]
enum Unit {
    Months(i64),
    Days(i64),
    Microseconds(i64),
}

const SECOND: Unit = Unit::Microseconds(MICROSECONDS_PER_SECOND);
#[rustfmt::skip]
const UNITS: [(&[&str], Unit); 12] = [
    (&["microsecond", "microseconds", "us", "usec", "usecs"], Unit::Microseconds(1)),
    (&["millisecond", "milliseconds", "ms", "msec", "msecs"], Unit::Microseconds(1000)),
    (&["second", "seconds", "s", "sec", "secs"], SECOND),
    (&["minute", "minutes", "m", "min", "mins"], Unit::Microseconds(60 * MICROSECONDS_PER_SECOND)),
    (&["hour", "hours", "h", "hr", "hrs"], Unit::Microseconds(3600 * MICROSECONDS_PER_SECOND)),
    (&["day", "days", "d"], Unit::Days(1)),
    (&["week", "weeks", "w"], Unit::Days(7)),
    (&["month", "months", "mon", "mons"], Unit::Months(1)),
    (&["year", "years", "y", "yr", "yrs"], Unit::Months(12)),
    (&["decade", "decades", "dec", "decs"], Unit::Months(120)),
    (&["century", "centuries", "c", "cent"], Unit::Months(1200)),
    (&["millennium", "millennia", "mil", "mils"], Unit::Months(12_000)),
];
/// The number of leading `UNITS` that fractional seconds set, and that `hh:mm:ss` sets.
const SUBSECOND_UNIT_COUNT: usize = 3;
const CLOCK_UNIT_COUNT: usize = 5;

static TERM: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(
        r"(?x-u) ^ (?<sign>[+-]?) (?:
            (?<hours>\d+) : (?<minutes>[0-5]?\d) (?: : (?<seconds>[0-5]?\d) (?<subseconds>\.\d+)? )? (?:\s+|$)
            | (?: (?<whole>\d+) | ^ ) (?<fraction>\.\d+)? \s* (?: (?<unit>[a-z]+) (?:\s+|$) | (?<letter>[ydhms]) \B | $ )
        )",
    )
    .expect("the pattern is valid")
});

impl TimeInterval {
    /// Parses amounts with units, such as `1 year 2 days`, and `hh:mm[:ss]`. A last amount without
    /// a unit is in seconds. No unit may occur twice.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let text = text.to_ascii_lowercase();
        let (mut rest, direction) = text
            .strip_suffix(" ago")
            .map_or((text.as_str(), 1), |rest| (rest, -1));
        let (mut sum, mut is_used) = (Self::default(), [false; UNITS.len()]);
        loop {
            let fields = TERM.captures(rest)?;
            let get_text = |name| fields.name(name).map(|field| field.as_str());
            let get_number = |name| get_text(name).unwrap_or("0").parse::<i64>().ok();
            let (term, units) = if get_text("hours").is_some() {
                let seconds = get_number("hours")?
                    .checked_mul(3600)?
                    .checked_add(get_number("minutes")? * 60 + get_number("seconds")?)?;
                let microseconds = seconds
                    .checked_mul(MICROSECONDS_PER_SECOND)?
                    .checked_add(parse_fraction(get_text("subseconds").unwrap_or("0"))?)?;
                (
                    Self {
                        microseconds,
                        ..Self::default()
                    },
                    0..CLOCK_UNIT_COUNT,
                )
            } else {
                get_text("whole").or(get_text("fraction"))?;
                let name = get_text("unit").or(get_text("letter")).unwrap_or("second");
                let index = UNITS.iter().position(|(names, _)| names.contains(&name))?;
                let (unit, fraction) = (
                    UNITS[index].1,
                    get_text("fraction").unwrap_or("0").parse().ok()?,
                );
                let first = if unit == SECOND && fraction != 0.0 {
                    index + 1 - SUBSECOND_UNIT_COUNT
                } else {
                    index
                };
                (
                    unit.multiply(get_number("whole")?, fraction)?,
                    first..index + 1,
                )
            };
            // PostgreSQL drops the fraction of a day that follows `hh:mm`.
            let follows_clock = !is_used[..CLOCK_UNIT_COUNT].contains(&false);
            if is_used[units.clone()].contains(&true) || follows_clock && term.microseconds != 0 {
                return None;
            }
            is_used[units].fill(true);
            sum = sum
                .add_signed(
                    term,
                    if &fields["sign"] == "-" {
                        -direction
                    } else {
                        direction
                    },
                )
                .ok()?;
            rest = &rest[fields[0].len()..];
            if rest.is_empty() {
                return Some(sum);
            }
        }
    }
}

impl Unit {
    /// A fraction of a year is rounded to months. Other fractions carry down to microseconds.
    fn multiply(self, whole: i64, fraction: f64) -> Option<TimeInterval> {
        let round_half_down = |microseconds: f64| (microseconds - 0.5).ceil() as i64;
        let split_days = |days: f64| {
            (
                days as i64,
                round_half_down(days.fract() * MICROSECONDS_PER_DAY as f64),
            )
        };
        let (months, days, microseconds) = match self {
            Self::Months(1) => {
                let (days, microseconds) = split_days(fraction * DAYS_PER_MONTH as f64);
                (whole, days, microseconds)
            }
            Self::Months(count) => {
                let rounded = (fraction * count as f64).round_ties_even() as i64;
                (whole.checked_mul(count)?.checked_add(rounded)?, 0, 0)
            }
            Self::Days(count) => {
                let (days, microseconds) = split_days(fraction * count as f64);
                (
                    0,
                    whole.checked_mul(count)?.checked_add(days)?,
                    microseconds,
                )
            }
            Self::Microseconds(count) => (
                0,
                0,
                whole
                    .checked_mul(count)?
                    .checked_add(round_half_down(fraction * count as f64))?,
            ),
        };
        Some(TimeInterval {
            months: months.try_into().ok()?,
            days: days.try_into().ok()?,
            microseconds,
        })
    }
}
