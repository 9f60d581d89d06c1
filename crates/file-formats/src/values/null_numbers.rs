//! Matches the numbers of JSON and Parquet with `--null`, by value.

use crate::{ReadOptions, values::number::Decimal};

/// The `null_texts` that spell a number.
pub(crate) struct NullNumbers {
    /// Each value, and whether it is spelled as an integer.
    entries: Vec<(Decimal, bool)>,
}

fn parse_value(text: &str) -> Option<Decimal> {
    Decimal::parse(text)
        .ok()
        .map(Decimal::remove_trailing_zeros)
}

impl NullNumbers {
    pub fn new(options: &ReadOptions) -> Self {
        // A code such as `00000` or `1E3` is no spelling of a number.
        let parse_entry = |text: &String| {
            let integer = text.parse::<i128>();
            let is_spelling = match integer {
                Ok(integer) => integer.to_string() == *text,
                Err(_) => {
                    text.contains(['.', '+', '-']) && text.parse::<serde_json::Number>().is_ok()
                }
            };
            Some((parse_value(text).filter(|_| is_spelling)?, integer.is_ok()))
        };
        let entries = options.null_texts.iter().filter_map(parse_entry).collect();
        Self { entries }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns whether the number `text` is NULL. `0.0` matches no number that `has_integer_type`.
    pub fn contains(&self, text: &str, has_integer_type: bool) -> bool {
        !self.is_empty()
            && parse_value(text).is_some_and(|number| {
                (self.entries.iter()).any(|(value, is_integer)| {
                    *value == number && (*is_integer || !has_integer_type)
                })
            })
    }
}
