//! Detects dates that a spreadsheet saved as numbers of days since 1899-12-30.

use std::ops::Range;

/// The years 1927 to 2099, which include dates of birth.
const DATE_RANGE: Range<f64> = 9_863.0..73_051.0;
/// The years 2000 to 2039.
const RECENT_DATE_RANGE: Range<f64> = 36_526.0..51_136.0;
#[rustfmt::skip]
const DATE_WORDS: [&str; 8] = ["birthdate", "birthday", "date", "datetime", "datum", "dob", "fecha", "timestamp"];
/// The last word in the name of a quantity or an identifier.
#[rustfmt::skip]
const NUMBER_WORDS: [&str; 26] = [
    "amount", "balance", "budget", "bytes", "code", "cost", "count", "eur", "id", "income", "kg", "ms", "no", "number",
    "population", "port", "price", "qty", "quantity", "revenue", "salary", "sales", "total", "usd", "weight", "zip",
];

/// Returns the serial numbers that are plausible dates in a column with the normalized `name`, or
/// `None` if the name says that it has numbers.
pub(crate) fn find_serial_range(name: &str) -> Option<Range<f64>> {
    match &Vec::from_iter(name.split('_'))[..] {
        [.., word, "to", "date"] | [.., word] if NUMBER_WORDS.contains(word) => None,
        [_, .., "per", _] => None,
        [_, .., "to", "date"] => Some(RECENT_DATE_RANGE),
        words if words.iter().any(|word| DATE_WORDS.contains(word)) => Some(DATE_RANGE),
        _ => Some(RECENT_DATE_RANGE),
    }
}
