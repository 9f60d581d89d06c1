//! `WITH (name = value, ...)` clauses.

use std::{collections::BTreeMap, str::FromStr};

use sqlparser::{
    ast::{Expr, SqlOption},
    keywords::Keyword,
    parser::Parser,
};
use tallyhouse_schema::ColumnIndex;

use super::normalize_identifier;
use crate::error::{Result, bail};

#[derive(Debug, Clone, Default, PartialEq)]
pub struct Options(BTreeMap<String, String>);

pub trait OptionValue: FromStr {
    fn describe_values() -> String;
}

impl OptionValue for bool {
    fn describe_values() -> String {
        "true or false".into()
    }
}

macro_rules! implement_integer_options {
    ($($integer:ty),*) => {$(
        impl OptionValue for $integer {
            fn describe_values() -> String {
                format!("an integer from 0 to {}", Self::MAX)
            }
        }
    )*};
}

implement_integer_options!(u8, u16, u32, u64);

impl Options {
    /// Parses an optional `WITH` clause whose options are among `known_names`.
    pub fn parse(parser: &mut Parser, known_names: &[&str]) -> Result<Self> {
        Self::parse_after(parser, Keyword::WITH, known_names)
    }

    /// As [`Self::parse`], for a clause that starts with `keyword`.
    pub fn parse_after(
        parser: &mut Parser,
        keyword: Keyword,
        known_names: &[&str],
    ) -> Result<Self> {
        let mut options = BTreeMap::new();
        for option in parser.parse_options(keyword)? {
            let SqlOption::KeyValue { key, value } = option else {
                bail!(
                    Syntax,
                    "the option {option} is not of the form name = value"
                );
            };
            let name = normalize_identifier(&key);
            if !known_names.contains(&name.as_str()) {
                bail!(
                    InvalidParameter,
                    "unknown option {name:?}; expected one of: {}",
                    known_names.join(", ")
                );
            }
            let text = match &value {
                Expr::Value(literal) => literal.value.clone().into_string(),
                _ => None,
            };
            if options
                .insert(name, text.unwrap_or_else(|| value.to_string()))
                .is_some()
            {
                bail!(InvalidParameter, "the option {key} is given twice");
            }
        }
        Ok(Self(options))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_text(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str)
    }

    /// Replaces `value` if the option `name` is given.
    pub fn update_value<T: OptionValue>(&self, name: &str, value: &mut T) -> Result<()> {
        if let Some(given) = self.get_value(name)? {
            *value = given;
        }
        Ok(())
    }

    /// Parses a boolean or an unsigned integer.
    pub fn get_value<T: OptionValue>(&self, name: &str) -> Result<Option<T>> {
        let parse = |text: &str| match text.to_ascii_lowercase().parse() {
            Ok(value) => Ok(value),
            Err(_) => bail!(
                InvalidParameter,
                "invalid value {text:?} for the option {name}: expected {}",
                T::describe_values()
            ),
        };
        self.get_text(name).map(parse).transpose()
    }
}

/// Resolves a comma-separated list of column names. Each is matched exactly, or else as an SQL
/// identifier.
pub fn resolve_columns(
    list: &str,
    find_column: impl Fn(&str) -> Option<ColumnIndex>,
) -> Result<Vec<ColumnIndex>> {
    let resolve = |name: &str| {
        let identifier = if name.starts_with('"') {
            name.trim_matches('"').to_owned()
        } else {
            name.to_ascii_lowercase()
        };
        match find_column(name).or_else(|| find_column(&identifier)) {
            Some(index) => Ok(index),
            None => bail!(UndefinedColumn, "column {name:?} does not exist"),
        }
    };
    list.split(',')
        .map(str::trim)
        .filter(|name| !name.is_empty())
        .map(resolve)
        .collect()
}
