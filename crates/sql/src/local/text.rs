//! String functions, with collation C: only ASCII letters have a case.

use std::{error::Error, sync::Arc};

use regex_automata::meta::Regex;

use super::{
    Evaluator,
    regex_syntax::{RegexOptions, format_terms, translate_regex},
};
use crate::{
    Datum,
    error::{Result, bail},
    logical::Function,
};

const MAX_TEXT_BYTES: usize = 1 << 20;
/// Copying this many bytes counts as one evaluation step.
pub(super) const BYTES_PER_STEP: usize = 8;

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Pattern {
    text: Arc<str>,
    /// The escape character of a `LIKE` pattern, or `None` for a regular expression.
    escape: Option<Arc<str>>,
    ignores_case: bool,
}

impl Evaluator<'_> {
    pub(super) fn call_text_function(
        &self,
        function: Function,
        text: &str,
        rest: &[Datum],
    ) -> Result<Datum> {
        use {Datum::*, Function::*};
        let count_characters = |text: &str| text.chars().count() as i64;
        let result = match (function, rest) {
            (Length, []) => return Ok(Integer(count_characters(text))),
            (OctetLength, []) => return Ok(Integer(text.len() as i64)),
            (Position, [Text(part)]) => {
                return Ok(Integer(
                    text.find(&**part)
                        .map_or(0, |offset| count_characters(&text[..offset]) + 1),
                ));
            }
            (StartsWith, [Text(prefix)]) => return Ok(Boolean(text.starts_with(&**prefix))),
            (Like { ignores_case }, [Text(pattern), Text(escape)]) => {
                return self.match_pattern(
                    text,
                    Pattern {
                        text: pattern.clone(),
                        escape: Some(escape.clone()),
                        ignores_case,
                    },
                );
            }
            (MatchRegex { ignores_case }, [Text(pattern)]) => {
                return self.match_pattern(
                    text,
                    Pattern {
                        text: pattern.clone(),
                        escape: None,
                        ignores_case,
                    },
                );
            }
            (Concatenate, _) => rest.iter().try_fold(text.to_owned(), |joined, part| {
                check_length(joined.len()).map(|()| joined + &part.to_string())
            })?,
            (Lower, []) => text.to_ascii_lowercase(),
            (Upper, []) => text.to_ascii_uppercase(),
            (Reverse, []) => text.chars().rev().collect(),
            (Substring, [Integer(start)]) => slice_characters(text, start - 1, i64::MAX),
            (Substring, [_, Integer(..0)]) => bail!(
                InvalidParameter,
                "a negative substring length is not allowed"
            ),
            (Substring, [Integer(start), Integer(length)]) => {
                slice_characters(text, start - 1, start - 1 + length)
            }
            (Left, [Integer(count)]) => slice_characters(
                text,
                0,
                if *count < 0 {
                    count_characters(text) + count
                } else {
                    *count
                },
            ),
            (Right, [Integer(count)]) => slice_characters(
                text,
                if *count < 0 {
                    -count
                } else {
                    count_characters(text) - count
                },
                i64::MAX,
            ),
            (
                Trim {
                    is_leading,
                    is_trailing,
                },
                _,
            ) => {
                let characters = if let [Text(characters)] = rest {
                    characters
                } else {
                    " "
                };
                let text = text
                    .trim_start_matches(|character| is_leading && characters.contains(character));
                text.trim_end_matches(|character| is_trailing && characters.contains(character))
                    .to_owned()
            }
            (Replace, [Text(old), Text(_)]) if old.is_empty() => text.to_owned(),
            (Replace, [Text(old), Text(new)]) => {
                check_length(text.matches(&**old).count() * new.len())?;
                text.replace(&**old, new)
            }
            (ReplaceRegex, [Text(pattern), Text(replacement), rest @ ..]) => {
                self.replace_matches(text, pattern, replacement, rest)?
            }
            (SplitPart, [_, Integer(0)]) => bail!(
                InvalidParameter,
                "the field position of split_part must not be zero"
            ),
            (SplitPart, [Text(delimiter), Integer(position)]) => {
                let parts = if delimiter.is_empty() {
                    vec![text]
                } else {
                    text.split(&**delimiter).collect()
                };
                let index = if *position > 0 {
                    position - 1
                } else {
                    parts.len() as i64 + position
                };
                usize::try_from(index)
                    .ok()
                    .and_then(|index| parts.get(index).copied())
                    .unwrap_or("")
                    .to_owned()
            }
            _ => bail!(
                Internal,
                "{function:?} is not defined for a text and {rest:?}"
            ),
        };
        check_length(result.len())?;
        self.count_steps(result.len() / BYTES_PER_STEP)?;
        Ok(result.into())
    }

    fn match_pattern(&self, text: &str, pattern: Pattern) -> Result<Datum> {
        let regex = self.compile_cached(&self.patterns.regexes, pattern, Pattern::compile)?;
        Ok(Datum::Boolean(regex.is_match(text)))
    }
}

impl Pattern {
    fn compile(&self) -> Result<(Regex, usize)> {
        let options = RegexOptions {
            ignores_case: self.ignores_case,
            ..RegexOptions::default()
        };
        let source = match &self.escape {
            Some(escape) => self.translate_like(escape)?,
            None => format_terms(&translate_regex(&self.text, options)?),
        };
        let regex = compile_regex(&source, &self.text)?;
        let byte_count = regex.memory_usage();
        Ok((regex, byte_count))
    }

    fn translate_like(&self, escape: &str) -> Result<String> {
        if escape.chars().count() > 1 {
            bail!(
                InvalidParameter,
                "the escape string {escape:?} has more than one character"
            );
        }
        let quote = |character: char| match character {
            'a'..='z' | 'A'..='Z' if self.ignores_case => format!("(?i-u:{character})"),
            _ => regex::escape(&character.to_string()),
        };
        let (mut source, mut characters) = ("(?s)^".to_owned(), self.text.chars());
        while let Some(character) = characters.next() {
            match character {
                _ if escape.starts_with(character) => match characters.next() {
                    Some(escaped) => source += &quote(escaped),
                    None => bail!(
                        InvalidParameter,
                        "a LIKE pattern must not end with the escape character"
                    ),
                },
                '%' => source += ".*",
                '_' => source += ".",
                _ => source += &quote(character),
            }
        }
        Ok(source + "$")
    }
}

/// Compiles `source`, which is the translation of `pattern`.
pub(super) fn compile_regex(source: &str, pattern: &str) -> Result<Regex> {
    match Regex::new(source) {
        Ok(regex) => Ok(regex),
        Err(error) => {
            let cause = error.source().unwrap_or(&error);
            bail!(InvalidParameter, "invalid pattern {pattern:?}: {cause}")
        }
    }
}

pub(super) fn check_length(byte_count: usize) -> Result<()> {
    if byte_count > MAX_TEXT_BYTES {
        bail!(
            LimitExceeded,
            "a computed text has more than {MAX_TEXT_BYTES} bytes"
        );
    }
    Ok(())
}

/// Returns the characters with zero-based indexes in `start..end`.
fn slice_characters(text: &str, start: i64, end: i64) -> String {
    text.chars()
        .take(end.max(0) as usize)
        .skip(start.max(0) as usize)
        .collect()
}
