//! `regexp_replace`.

use std::sync::Arc;

use regex_automata::{Input, meta::Regex};

use super::{
    Evaluator,
    regex_match::{Matcher, Spans, Subpattern},
    regex_syntax::{RegexOptions, format_terms, translate_regex},
    text::{check_length, compile_regex},
};
use crate::{
    Datum,
    error::{Result, bail},
};

pub type ReplacePattern = (Arc<str>, RegexOptions);

pub struct CompiledPattern {
    /// Finds the start of a match, which does not depend on preferences.
    regex: Regex,
    root: Subpattern,
}

/// The arguments after the replacement.
struct Arguments {
    /// The zero-based index of the character at which the search starts.
    start_index: usize,
    /// The one-based index of the match to replace, or 0 for all matches.
    occurrence: i64,
    options: RegexOptions,
}

enum ReplacementPart {
    Character(char),
    /// An index into [`Spans`].
    Group(usize),
}

impl Evaluator<'_> {
    pub(super) fn replace_matches(
        &self,
        text: &str,
        pattern: &Arc<str>,
        replacement: &str,
        rest: &[Datum],
    ) -> Result<String> {
        let (arguments, parts) = (parse_arguments(rest)?, parse_replacement(replacement));
        let key = (pattern.clone(), arguments.options);
        let compiled =
            self.compile_cached(&self.patterns.replace_patterns, key, compile_pattern)?;
        let group_indexes = parts.iter().map(|part| match part {
            ReplacementPart::Group(index) => *index,
            ReplacementPart::Character(_) => 0,
        });
        let matcher = Matcher {
            evaluator: self,
            text,
            last_group_index: group_indexes.max().unwrap_or(0),
        };
        let (mut result, mut copied_length, mut match_count) = (String::new(), 0, 0);
        let mut offset = skip_characters(text, 0, arguments.start_index);
        let find_match = |offset| compiled.regex.find(Input::new(text).range(offset..));
        while let Some(found) = offset.and_then(find_match) {
            let (start, mut spans) = (found.start(), Spans::default());
            let end = matcher.find_end(&compiled.root, start)?;
            self.count_steps(found.len() + parts.len())?;
            match_count += 1;
            if match_count >= arguments.occurrence {
                spans[0] = start..end;
                if matcher.last_group_index > 0 {
                    matcher.locate_groups(&compiled.root, start..end, &mut spans)?;
                }
                result += &text[copied_length..start];
                for part in &parts {
                    match part {
                        ReplacementPart::Character(character) => result.push(*character),
                        ReplacementPart::Group(index) => result += &text[spans[*index].clone()],
                    }
                    check_length(result.len())?;
                }
                copied_length = end;
            }
            if match_count == arguments.occurrence {
                break;
            }
            offset = skip_characters(text, end, usize::from(start == end));
        }
        Ok(result + &text[copied_length..])
    }
}

fn compile_pattern((pattern, options): &ReplacePattern) -> Result<(CompiledPattern, usize)> {
    let terms = translate_regex(pattern, *options)?;
    let regex = compile_regex(&format_terms(&terms), pattern)?;
    let root = Subpattern::parse(&terms)?;
    let byte_count = regex.memory_usage() + root.count_source_bytes();
    Ok((CompiledPattern { regex, root }, byte_count))
}

/// Returns the byte offset that is `count` characters after `offset`, if `text` has that many.
fn skip_characters(text: &str, offset: usize, count: usize) -> Option<usize> {
    let offsets = text[offset..]
        .char_indices()
        .map(|(index, _)| offset + index);
    offsets.chain([text.len()]).nth(count)
}

fn parse_arguments(rest: &[Datum]) -> Result<Arguments> {
    use Datum::{Integer, Text};
    let (start, occurrence, flags) = match rest {
        [] => (1, 1, ""),
        [Text(flags)] => (1, i64::from(!flags.contains('g')), &**flags),
        [Integer(start)] => (*start, 1, ""),
        [Integer(start), Integer(occurrence)] => (*start, *occurrence, ""),
        [Integer(start), Integer(occurrence), Text(flags)] => (*start, *occurrence, &**flags),
        _ => bail!(Internal, "regexp_replace is not defined for {rest:?}"),
    };
    for (name, value, minimum) in [("start", start, 1), ("n", occurrence, 0)] {
        if value < minimum {
            bail!(
                InvalidParameter,
                "the parameter {name} of regexp_replace is {value}, expected at least {minimum}"
            );
        }
    }
    let mut options = RegexOptions::default();
    for flag in flags.chars().filter(|flag| *flag != 'g') {
        options.apply_flag(flag)?;
    }
    Ok(Arguments {
        start_index: start as usize - 1,
        occurrence,
        options,
    })
}

fn parse_replacement(replacement: &str) -> Vec<ReplacementPart> {
    let (mut parts, mut characters) = (Vec::new(), replacement.chars().peekable());
    while let Some(character) = characters.next() {
        let is_escaped = |next: &char| character == '\\' && matches!(next, '1'..='9' | '&' | '\\');
        parts.push(match characters.next_if(is_escaped) {
            Some('&') => ReplacementPart::Group(0),
            Some(digit @ '1'..='9') => ReplacementPart::Group(digit as usize - '0' as usize),
            _ => ReplacementPart::Character(character),
        });
    }
    parts
}
