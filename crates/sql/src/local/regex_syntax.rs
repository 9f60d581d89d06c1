//! Translation of PostgreSQL's regular expressions, under collation C, to the `regex` crate's.
//! Syntax without a translation is refused, since the two give it different meanings.

use std::sync::LazyLock;

use regex::Regex;

use crate::error::{Result, bail};

const MAX_REPETITIONS: u32 = 255;
#[rustfmt::skip]
const CLASS_NAMES: [&str; 13] = [
    "alnum", "alpha", "ascii", "blank", "digit", "graph", "lower", "print", "punct", "space", "upper", "word", "xdigit",
];

static QUANTIFIER: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^(?:[*+?]|\{([0-9]{1,3})(?:,([0-9]{1,3})?)?\})\??").expect("the pattern is valid")
});

struct Translator<'a> {
    rest: &'a str,
    ignores_case: bool,
}

enum Atom {
    Character(char),
    /// A bracket expression of the `regex` crate.
    Class(String),
}

pub fn translate_regex(pattern: &str, ignores_case: bool) -> Result<String> {
    let unprefixed = pattern.strip_prefix("(?i)");
    let mut translator = Translator {
        rest: unprefixed.unwrap_or(pattern),
        ignores_case: ignores_case || unprefixed.is_some(),
    };
    let mut source = String::new();
    while !translator.rest.is_empty() {
        let start = translator.rest;
        match translator.translate_term() {
            Some(term) => source += &term,
            None => bail!(
                Unsupported,
                "the regular expression is invalid or not supported at {start:?}"
            ),
        }
    }
    Ok(source)
}

impl Translator<'_> {
    fn consume(&mut self, prefix: &str) -> bool {
        self.rest
            .strip_prefix(prefix)
            .map(|rest| self.rest = rest)
            .is_some()
    }

    /// Translates an operator, a constraint, or an atom with its quantifier.
    fn translate_term(&mut self) -> Option<String> {
        #[rustfmt::skip]
        const UNQUANTIFIED: [(&str, &str); 10] = [
            ("(?:", "(?:"), ("(", "(?:"), ("|", "|"), ("^", "^"), ("$", "$"), (r"\A", "^"), (r"\Z", "$"),
            (r"\y", r"(?-u:\b)"), (r"\m", r"(?-u:\b{start})"), (r"\M", r"(?-u:\b{end})"),
        ];
        if let Some((_, translation)) = UNQUANTIFIED.iter().find(|(syntax, _)| self.consume(syntax))
        {
            return Some((*translation).into());
        }
        let mut term =
            if let Some(symbol) = [")", "."].into_iter().find(|symbol| self.consume(symbol)) {
                symbol.into()
            } else if self.consume("[") {
                self.translate_brackets()?
            } else if self.rest.starts_with(['*', '+', '?', '{']) {
                return None;
            } else {
                match self.parse_atom()? {
                    Atom::Character(character) => self.format_range(character, character),
                    Atom::Class(class) => class,
                }
            };
        if let Some(quantifier) = QUANTIFIER.captures(self.rest) {
            for bound in quantifier.iter().skip(1).flatten() {
                bound
                    .as_str()
                    .parse()
                    .ok()
                    .filter(|count: &u32| *count <= MAX_REPETITIONS)?;
            }
            term += &quantifier[0];
            self.consume(&quantifier[0]);
        }
        Some(term)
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
            let has_both_cases = self.ignores_case && matches!(name, "lower" | "upper");
            return Some(Atom::Class(format!(
                "[[:{}:]]",
                if has_both_cases { "alpha" } else { name }
            )));
        }
        if self.consume("[.") || self.consume("[=") {
            return None;
        }
        self.parse_atom()
    }

    fn parse_atom(&mut self) -> Option<Atom> {
        let is_escaped = self.consume("\\");
        let character = self.rest.chars().next()?;
        self.rest = &self.rest[character.len_utf8()..];
        let negation = if character.is_uppercase() { "^" } else { "" };
        let to_class = |name| Atom::Class(format!("[[:{negation}{name}:]]"));
        Some(match character {
            _ if !is_escaped || character.is_ascii() && !character.is_alphanumeric() => {
                Atom::Character(character)
            }
            'n' => Atom::Character('\n'),
            'r' => Atom::Character('\r'),
            't' => Atom::Character('\t'),
            'd' | 'D' => to_class("digit"),
            's' | 'S' => to_class("space"),
            'w' | 'W' => to_class("word"),
            _ => return None,
        })
    }

    /// Returns a class of the characters from `first` to `last`. Only ASCII letters have a case.
    fn format_range(&self, first: char, last: char) -> String {
        let letters = (first..=last.min('z'))
            .filter(|member| self.ignores_case && member.is_ascii_alphabetic());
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
