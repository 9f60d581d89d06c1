//! Detects dates that a spreadsheet saved as numbers of days since 1899-12-30.

use std::ops::Range;

/// The years 1927 to 2099, which include dates of birth.
const DATE_RANGE: Range<f64> = 9_863.0..73_051.0;
/// The years 2000 to 2039.
const RECENT_DATE_RANGE: Range<f64> = 36_526.0..51_136.0;

/// Returns the serial numbers that are plausible dates in a column with the normalized `name`, or
/// `None` if the name does not suggest a date.
pub(crate) fn find_serial_range(name: &str) -> Option<Range<f64>> {
    match Vec::from_iter(name.split('_'))[..] {
        [_, .., "to" | "per", _] => None,
        [
            ..,
            "date" | "datetime" | "timestamp" | "datum" | "dob" | "birthday" | "birthdate",
        ]
        | ["date" | "fecha", ..] => Some(DATE_RANGE),
        [
            ..,
            "at" | "on" | "dt" | "ts" | "day" | "week" | "month" | "period" | "time" | "deadline",
        ]
        | ["start" | "end" | "due" | "arrival" | "departure" | "eta" | "when" | "data"] => {
            Some(RECENT_DATE_RANGE)
        }
        [word]
            if ["date", "datum", "time", "ed", "edat"]
                .iter()
                .any(|suffix| word.ends_with(suffix)) =>
        {
            Some(RECENT_DATE_RANGE)
        }
        _ => None,
    }
}
