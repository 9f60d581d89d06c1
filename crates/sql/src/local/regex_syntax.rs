//! Translation of PostgreSQL's regular expressions, under collation C, to the `regex` crate's.
//! Syntax without a translation is refused, since the two give it different meanings.

use std::{fmt, sync::LazyLock};

use regex::Regex;

use crate::error::{Result, bail};

const MAX_REPETITIONS: u32 = 255;
#[rustfmt::skip]
const CLASS_NAMES: [&str; 13] = [
    "alnum", "alpha", "ascii", "blank", "digit", "graph", "lower", "print", "punct", "space", "upper", "word", "xdigit",
];

static QUANTIFIER: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^(?:[*+?]|\{(?<min>[0-9]{1,3})(?<comma>,(?<max>[0-9]{1,3})?)?\})(?<lazy>\?)?")
        .expect("the pattern is valid")
});

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct RegexOptions {
    pub ignores_case: bool,
    /// Whether `.` and `[^...]` do not match a newline.
    pub excludes_newline: bool,
    /// Whether `^` and `$` also match at a newline.
    pub anchors_lines: bool,
    /// Whether white space and `#` comments outside brackets are ignored.
    pub is_expanded: bool,
}

pub struct Term {
    pub kind: TermKind,
    /// In the syntax of the `regex` crate, without the quantifier. No group captures.
    pub source: String,
    pub quantifier: Option<Quantifier>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum TermKind {
    /// A character, a class or an assertion.
    Atom,
    Alternation,
    GroupStart,
    CaptureStart,
    GroupEnd,
}

#[derive(Clone, Copy)]
pub struct Quantifier {
    pub min_count: u32,
    pub max_count: Option<u32>,
    /// `None` for `{n}`, which has the preference of its operand.
    pub preference: Option<Preference>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Preference {
    Longest,
    Shortest,
}

struct Translator<'a> {
    rest: &'a str,
    options: RegexOptions,
}

enum Atom {
    Character(char),
    /// A bracket expression of the `regex` crate.
    Class(String),
}

impl RegexOptions {
    pub fn apply_flag(&mut self, flag: char) -> Result<()> {
        match flag {
            'c' | 'i' => self.ignores_case = flag == 'i',
            'm' | 'n' | 'p' | 's' | 'w' => {
                self.excludes_newline = matches!(flag, 'm' | 'n' | 'p');
                self.anchors_lines = matches!(flag, 'm' | 'n' | 'w');
            }
            't' | 'x' => self.is_expanded = flag == 'x',
            'b' | 'e' | 'q' => bail!(
                Unsupported,
                "the regular expression flag {flag:?} is not supported"
            ),
            _ => bail!(
                InvalidParameter,
                "{flag:?} is not a regular expression flag"
            ),
        }
        Ok(())
    }
}

pub fn translate_regex(pattern: &str, mut options: RegexOptions) -> Result<Vec<Term>> {
    let (flags, rest) = (pattern.strip_prefix("(?").and_then(|x| x.split_once(')')))
        .filter(|(flags, _)| !flags.is_empty() && flags.chars().all(|x| x.is_ascii_alphabetic()))
        .unwrap_or(("", pattern));
    flags
        .chars()
        .try_for_each(|flag| options.apply_flag(flag))?;
    let mut translator = Translator { rest, options };
    let mut terms = Vec::new();
    while !translator.skip_ignored_text().is_empty() {
        let start = translator.rest;
        match translator.translate_term() {
            Some(term) => terms.push(term),
            None => bail!(
                Unsupported,
                "the regular expression is invalid or not supported at {start:?}"
            ),
        }
    }
    Ok(terms)
}

pub fn format_terms(terms: &[Term]) -> String {
    let format_term = |term: &Term| match term.quantifier {
        Some(quantifier) => format!("{}{quantifier}", term.source),
        None => term.source.clone(),
    };
    terms.iter().map(format_term).collect()
}

impl fmt::Display for Quantifier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let max_count = (self.max_count).map_or(String::new(), |count| count.to_string());
        let suffix = match self.preference {
            Some(Preference::Shortest) => "?",
            Some(Preference::Longest) | None => "",
        };
        write!(formatter, "{{{},{max_count}}}{suffix}", self.min_count)
    }
}

impl<'a> Translator<'a> {
    /// Skips white space and comments in the expanded syntax, and returns the remaining pattern.
    fn skip_ignored_text(&mut self) -> &'a str {
        while self.options.is_expanded {
            self.rest = self
                .rest
                .trim_start_matches(|x| matches!(x, ' ' | '\t'..='\r'));
            if !self.consume("#") {
                break;
            }
            self.rest = self.rest.trim_start_matches(|x| x != '\n');
        }
        self.rest
    }

    fn consume_character(&mut self) -> Option<char> {
        let character = self.rest.chars().next()?;
        self.rest = &self.rest[character.len_utf8()..];
        Some(character)
    }

    /// Consumes a code point of `digit_count` hexadecimal digits, or of all that follow.
    fn parse_code_point(&mut self, digit_count: Option<usize>) -> Option<char> {
        let available_count = self.rest.bytes().take_while(u8::is_ascii_hexdigit).count();
        let digits = self.rest[..available_count].get(..digit_count.unwrap_or(available_count))?;
        self.consume(digits);
        char::from_u32(u32::from_str_radix(digits, 16).ok()?)
    }

    fn consume(&mut self, prefix: &str) -> bool {
        self.rest
            .strip_prefix(prefix)
            .map(|rest| self.rest = rest)
            .is_some()
    }

    /// Translates an operator, a constraint, or an atom with its quantifier.
    fn translate_term(&mut self) -> Option<Term> {
        use TermKind::{Alternation, CaptureStart, GroupEnd, GroupStart};
        const ASSERTION: TermKind = TermKind::Atom;
        let [start, end] = match self.options.anchors_lines {
            true => ["(?m:^)", "(?m:$)"],
            false => ["^", "$"],
        };
        #[rustfmt::skip]
        let unquantified = [
            ("(?:", GroupStart, "(?:"), ("(", CaptureStart, "(?:"), ("|", Alternation, "|"),
            ("^", ASSERTION, start), ("$", ASSERTION, end), (r"\A", ASSERTION, "^"), (r"\Z", ASSERTION, "$"),
            (r"\y", ASSERTION, r"(?-u:\b)"), (r"\m", ASSERTION, r"(?-u:\b{start})"), (r"\M", ASSERTION, r"(?-u:\b{end})"),
        ];
        if let Some((_, kind, source)) =
            (unquantified.into_iter()).find(|(syntax, ..)| self.consume(syntax))
        {
            return Some(Term {
                kind,
                source: source.into(),
                quantifier: None,
            });
        }
        let (kind, source) = match self.consume(")") {
            true => (GroupEnd, ")".into()),
            false => (TermKind::Atom, self.translate_atom()?),
        };
        Some(Term {
            kind,
            source,
            quantifier: self.parse_quantifier(),
        })
    }

    fn translate_atom(&mut self) -> Option<String> {
        if self.consume(".") {
            let flag = if self.options.excludes_newline {
                ""
            } else {
                "s"
            };
            Some(format!("(?{flag}:.)"))
        } else if self.consume("[") {
            self.translate_brackets()
        } else if self.rest.starts_with(['*', '+', '?', '{']) {
            None
        } else {
            Some(match self.parse_atom()? {
                Atom::Character(character) => self.format_range(character, character),
                Atom::Class(class) => class,
            })
        }
    }

    /// Consumes a valid quantifier. An invalid one remains, and is refused as the next term.
    fn parse_quantifier(&mut self) -> Option<Quantifier> {
        let captures = QUANTIFIER.captures(self.skip_ignored_text())?;
        let parse_bound = |name| captures.name(name)?.as_str().parse::<u32>().ok();
        let preference = match captures.name("lazy") {
            Some(_) => Some(Preference::Shortest),
            None => Some(Preference::Longest),
        };
        let (min_count, max_count, preference) = match (parse_bound("min"), captures.name("comma"))
        {
            (Some(count), None) => (count, Some(count), None),
            (Some(count), Some(_)) => (count, parse_bound("max"), preference),
            (None, _) => (
                self.rest.starts_with('+').into(),
                self.rest.starts_with('?').then_some(1),
                preference,
            ),
        };
        let is_valid = (min_count..=MAX_REPETITIONS).contains(&max_count.unwrap_or(min_count));
        (is_valid && self.consume(&captures[0])).then_some(Quantifier {
            min_count,
            max_count,
            preference,
        })
    }

    /// Translates what follows a `[`.
    fn translate_brackets(&mut self) -> Option<String> {
        let (negation, mut members) = (if self.consume("^") { "^" } else { "" }, String::new());
        while members.is_empty() || !self.consume("]") {
            if !members.is_empty() && self.starts_range() {
                return None;
            }
            members += &match self.parse_member()? {
                Atom::Class(class) => class,
                Atom::Character(first) if self.starts_range() && self.consume("-") => {
                    match self.parse_member()? {
                        Atom::Character(last) => self.format_range(first, last),
                        Atom::Class(_) => return None,
                    }
                }
                Atom::Character(character) => self.format_range(character, character),
            };
        }
        if !negation.is_empty() && self.options.excludes_newline {
            members += r"\n";
        }
        Some(format!("[{negation}{members}]"))
    }

    fn starts_range(&self) -> bool {
        self.rest.starts_with('-') && !self.rest.starts_with("-]")
    }

    fn parse_member(&mut self) -> Option<Atom> {
        if self.consume("[:") {
            let name = CLASS_NAMES
                .into_iter()
                .find(|name| self.consume(&format!("{name}:]")))?;
            let has_both_cases = self.options.ignores_case && matches!(name, "lower" | "upper");
            return Some(Atom::Class(format!(
                "[[:{}:]]",
                if has_both_cases { "alpha" } else { name }
            )));
        }
        for [start, end] in [["[.", ".]"], ["[=", "=]"]] {
            if self.consume(start) {
                let character = self.consume_character().filter(|_| self.consume(end))?;
                // An equivalence class cannot be the bound of a range.
                return Some(match start {
                    "[." => Atom::Character(character),
                    _ => Atom::Class(self.format_range(character, character)),
                });
            }
        }
        self.parse_atom()
    }

    fn parse_atom(&mut self) -> Option<Atom> {
        let is_escaped = self.consume("\\");
        let character = self.consume_character()?;
        let negation = if character.is_uppercase() { "^" } else { "" };
        let to_class = |name| Atom::Class(format!("[[:{negation}{name}:]]"));
        Some(match character {
            _ if !is_escaped || character.is_ascii() && !character.is_alphanumeric() => {
                Atom::Character(character)
            }
            'n' => Atom::Character('\n'),
            'r' => Atom::Character('\r'),
            't' => Atom::Character('\t'),
            'a' => Atom::Character('\x07'),
            'f' => Atom::Character('\x0c'),
            'v' => Atom::Character('\x0b'),
            'x' => Atom::Character(self.parse_code_point(None)?),
            'u' => Atom::Character(self.parse_code_point(Some(4))?),
            'U' => Atom::Character(self.parse_code_point(Some(8))?),
            'd' | 'D' => to_class("digit"),
            's' | 'S' => to_class("space"),
            'w' | 'W' => to_class("word"),
            _ => return None,
        })
    }

    /// Returns a class of the characters from `first` to `last`. Only ASCII letters have a case.
    fn format_range(&self, first: char, last: char) -> String {
        let letters = (first..=last.min('z'))
            .filter(|member| self.options.ignores_case && member.is_ascii_alphabetic());
        let cases = String::from_iter(
            letters.flat_map(|letter| [letter.to_ascii_lowercase(), letter.to_ascii_uppercase()]),
        );
        format!(
            r"[\x{{{:x}}}-\x{{{:x}}}{cases}]",
            u32::from(first),
            u32::from(last)
        )
    }
}
