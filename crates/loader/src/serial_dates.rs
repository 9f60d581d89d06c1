//! Detects dates that a spreadsheet saved as numbers of days since 1899-12-30.

use std::ops::Range;

/// The years 1927 to 2099, which include dates of birth.
const DATE_RANGE: Range<f64> = 9_863.0..73_051.0;
/// The years 2000 to 2039.
const RECENT_DATE_RANGE: Range<f64> = 36_526.0..51_136.0;
#[rustfmt::skip]
const DATE_WORDS: [&str; 8] = ["birthdate", "birthday", "date", "datetime", "datum", "dob", "fecha", "timestamp"];
/// These also end the names of measures, such as `response_time`.
#[rustfmt::skip]
const FINAL_WORDS: [&str; 18] = [
    "at", "cutoff", "day", "deadline", "dt", "due", "end", "expires", "expiry", "month", "on", "period", "since", "start",
    "time", "ts", "until", "week",
];
/// The same for names of one word, such as `orderdate` or `shipped`.
#[rustfmt::skip]
const WORD_SUFFIXES: [&str; 12] = [
    "arrival", "data", "date", "datum", "departure", "due", "ed", "edat", "eta", "start", "time", "when",
];

/// Returns the serial numbers that are plausible dates in a column with the normalized `name`, or
/// `None` if the name does not suggest a date.
pub(crate) fn find_serial_range(name: &str) -> Option<Range<f64>> {
    let words = Vec::from_iter(name.split('_'));
    match words.strip_suffix(&["utc"]).unwrap_or(&words) {
        [_, .., "to" | "per", _] => None,
        [.., "year" | "quarter" | "month", "to", "date", _] => None,
        words if words.iter().any(|word| DATE_WORDS.contains(word)) => Some(DATE_RANGE),
        [.., last] if FINAL_WORDS.contains(last) => Some(RECENT_DATE_RANGE),
        [word] if WORD_SUFFIXES.iter().any(|suffix| word.ends_with(suffix)) => {
            Some(RECENT_DATE_RANGE)
        }
        _ => None,
    }
}
