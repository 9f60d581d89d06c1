//! The templates of `to_char`, `to_timestamp` and `to_date`.

use chrono::{Datelike, NaiveDate, NaiveDateTime, Timelike};

use super::calendar::{Field, to_datetime};
use crate::error::{Result, bail};

#[rustfmt::skip]
const MONTH_NAMES: [&str; 12] = [
    "January", "February", "March", "April", "May", "June", "July", "August", "September", "October", "November", "December",
];
#[rustfmt::skip]
const DAY_NAMES: [&str; 7] = ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"];
const NAME_WIDTH: usize = 9;

/// All of PostgreSQL's patterns and modifiers but `FM`, each before its own prefixes. They are
/// written in upper or lower case, and names also capitalized.
#[rustfmt::skip]
const KEYWORDS: &[&str] = &[
    "A.D.", "A.M.", "AD", "AM", "B.C.", "BC", "CC", "DAY", "DDD", "DD", "DY", "D", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6", "FX",
    "HH24", "HH12", "HH", "IDDD", "ID", "IW", "IYYY", "IYY", "IY", "I", "J", "MI", "MM", "MONTH", "MON", "MS", "OF", "P.M.", "PM",
    "Q", "RM", "SSSSS", "SSSS", "SS", "SP", "TH", "TM", "TZH", "TZM", "TZ", "US", "WW", "W", "Y,YYY", "YYYY", "YYY", "YY", "Y",
];

pub struct Template<'a>(Vec<Item<'a>>);

enum Item<'a> {
    Pattern(Pattern<'a>),
    Literal(char),
}

struct Pattern<'a> {
    keyword: &'static str,
    spelling: &'a str,
    /// Whether it lacks the prefix `FM`.
    is_padded: bool,
}

impl<'a> Template<'a> {
    pub fn parse(text: &'a str) -> Result<Self> {
        let (mut items, mut rest, mut is_quoted) = (Vec::new(), text, false);
        while let Some(character) = rest.chars().next() {
            if !is_quoted {
                let unprefixed = rest.strip_prefix("FM").or(rest.strip_prefix("fm"));
                let start = unprefixed.unwrap_or(rest);
                match Pattern::find(start, unprefixed.is_none()) {
                    Some(pattern) if pattern.format(NaiveDateTime::default()).is_some() => {
                        rest = &start[pattern.spelling.len()..];
                        items.push(Item::Pattern(pattern));
                        continue;
                    }
                    None if unprefixed.is_none() => {}
                    _ => bail!(
                        Unsupported,
                        "the template pattern at {rest:?} is not supported"
                    ),
                }
            }
            let mut characters = rest[character.len_utf8()..].chars();
            match character {
                '"' => is_quoted = !is_quoted,
                '\\' if is_quoted || characters.as_str().starts_with('"') => {
                    items.push(Item::Literal(characters.next().unwrap_or('\\')))
                }
                _ => items.push(Item::Literal(character)),
            }
            rest = characters.as_str();
        }
        Ok(Self(items))
    }

    /// Returns the longest unit, up to a day, in which the formatted text is constant.
    pub fn find_finest_field(&self) -> Field {
        let get_field = |item: &Item| match item {
            Item::Pattern(pattern) => match pattern.keyword {
                "MS" | "US" | "FF1" | "FF2" | "FF3" | "FF4" | "FF5" | "FF6" => Field::Epoch,
                "SS" | "SSSS" | "SSSSS" => Field::Second,
                "MI" => Field::Minute,
                "HH" | "HH12" | "HH24" | "AM" | "PM" | "A.M." | "P.M." => Field::Hour,
                _ => Field::Day,
            },
            _ => Field::Day,
        };
        self.0.iter().map(get_field).min().unwrap_or(Field::Day)
    }

    pub fn format_time(&self, time: i64) -> String {
        let (time, mut text) = (to_datetime(time), String::new());
        for item in &self.0 {
            match item {
                Item::Pattern(pattern) => text.extend(pattern.format(time)),
                Item::Literal(character) => text.push(*character),
            }
        }
        text
    }

    /// Returns the time in `text`. Unlike in PostgreSQL, `text` must have the template's
    /// separators, though it may end early.
    pub fn parse_time(&self, text: &str) -> Result<i64> {
        let (mut fields, mut rest) = (ParsedFields::default(), text.trim_ascii_end());
        for (index, item) in self.0.iter().enumerate() {
            let remainder = match item {
                _ if rest.is_empty() => break,
                Item::Pattern(pattern) => fields.parse_field(pattern, rest)?,
                Item::Literal(character) => rest.strip_prefix(*character),
            };
            let Some(remainder) = remainder else { break };
            // A number that another one follows must have all its digits.
            if self
                .0
                .get(index + 1)
                .and_then(Item::count_input_digits)
                .is_some()
                && Some(rest.len() - remainder.len()) < item.count_input_digits()
            {
                break;
            }
            rest = remainder;
        }
        if !rest.is_empty() {
            bail!(
                InvalidDatetime,
                "{text:?} does not match the template at {rest:?}"
            );
        }
        match fields.to_datetime() {
            Some(time) => Ok(time.and_utc().timestamp_micros()),
            None => bail!(
                InvalidDatetime,
                "a date or time field of {text:?} is out of range"
            ),
        }
    }
}

impl Item<'_> {
    fn count_input_digits(&self) -> Option<usize> {
        match self {
            Self::Pattern(pattern) => pattern.count_input_digits(),
            Self::Literal(_) => None,
        }
    }
}

impl<'a> Pattern<'a> {
    /// Returns the pattern that `text` starts with.
    fn find(text: &'a str, is_padded: bool) -> Option<Self> {
        KEYWORDS.iter().find_map(|&keyword| {
            let spelling =
                (text.get(..keyword.len())).filter(|start| start.eq_ignore_ascii_case(keyword))?;
            let is_valid = spelling == keyword
                || !spelling.contains(char::is_uppercase)
                || matches!(spelling, "Day" | "Dy" | "Month" | "Mon");
            is_valid.then_some(Self {
                keyword,
                spelling,
                is_padded,
            })
        })
    }

    /// Returns `None` if the pattern is not supported.
    fn format(&self, time: NaiveDateTime) -> Option<String> {
        let (month, day) = (
            MONTH_NAMES[time.month0() as usize],
            DAY_NAMES[time.weekday().num_days_from_monday() as usize],
        );
        let (is_afternoon, _) = time.hour12();
        let (name, width) = match self.keyword {
            "MONTH" => (month, NAME_WIDTH),
            "MON" => (&month[..3], 0),
            "DAY" => (day, NAME_WIDTH),
            "DY" => (&day[..3], 0),
            "AM" | "PM" => (if is_afternoon { "PM" } else { "AM" }, 0),
            "A.M." | "P.M." => (if is_afternoon { "P.M." } else { "A.M." }, 0),
            _ => return self.format_number(time),
        };
        let name = format!("{name:0$}", if self.is_padded { width } else { 0 });
        Some(match self.spelling {
            spelling if spelling == self.keyword => name.to_ascii_uppercase(),
            spelling if spelling.starts_with(char::is_lowercase) => name.to_ascii_lowercase(),
            _ => name,
        })
    }

    fn format_number(&self, time: NaiveDateTime) -> Option<String> {
        if let Some(width) = self.count_fraction_digits() {
            return Some(format!("{:09}", time.nanosecond())[..width].into());
        }
        let length = self.keyword.len();
        let abbreviate = |year: i32| (year.unsigned_abs() % 10u32.pow(length as u32), length);
        let (number, width) = match self.keyword {
            "YYYY" | "YYY" | "YY" | "Y" => abbreviate(time.year()),
            "IYYY" | "IYY" | "IY" | "I" => abbreviate(time.iso_week().year()),
            "Q" => (time.quarter(), 1),
            "MM" => (time.month(), 2),
            "WW" => (time.ordinal0() / 7 + 1, 2),
            "W" => (time.day0() / 7 + 1, 1),
            "IW" => (time.iso_week().week(), 2),
            "DDD" => (time.ordinal(), 3),
            "DD" => (time.day(), 2),
            "D" => (time.weekday().number_from_sunday(), 1),
            "ID" => (time.weekday().number_from_monday(), 1),
            "HH24" => (time.hour(), 2),
            "HH12" | "HH" => (time.hour12().1, 2),
            "MI" => (time.minute(), 2),
            "SS" => (time.second(), 2),
            "SSSS" | "SSSSS" => (time.num_seconds_from_midnight(), 0),
            _ => return None,
        };
        Some(format!(
            "{number:00$}",
            if self.is_padded { width } else { 0 }
        ))
    }

    /// Returns the width of a number that is supported for input.
    fn count_input_digits(&self) -> Option<usize> {
        match self.keyword {
            "YYYY" => Some(4),
            "MM" | "DD" | "HH24" | "HH12" | "HH" | "MI" | "SS" => Some(2),
            _ => self.count_fraction_digits(),
        }
    }

    fn count_fraction_digits(&self) -> Option<usize> {
        match self.keyword {
            "MS" => Some(3),
            "US" => Some(6),
            keyword => keyword.strip_prefix("FF")?.parse().ok(),
        }
    }
}

#[derive(Default)]
struct ParsedFields {
    year: Option<u32>,
    month: Option<u32>,
    day: Option<u32>,
    hour: Option<u32>,
    minute: Option<u32>,
    second: Option<u32>,
    microsecond: Option<u32>,
    /// The value of `MS` in microseconds, which is added to `microsecond`.
    millisecond_part: Option<u32>,
    /// 1 for AM and 2 for PM.
    meridiem: Option<u32>,
    has_12_hour_clock: bool,
}

impl ParsedFields {
    /// Reads one field from the start of `text`, and returns the rest unless it is invalid.
    fn parse_field<'t>(&mut self, pattern: &Pattern, text: &'t str) -> Result<Option<&'t str>> {
        let parse_digits = || {
            let count = text
                .bytes()
                .take(pattern.count_input_digits()?)
                .take_while(u8::is_ascii_digit)
                .count();
            Some((text[..count].parse::<u32>().ok()?, count))
        };
        let parse_name = |names: &[&str]| {
            let is_prefix = |name: &str| {
                text.get(..name.len())
                    .is_some_and(|start| start.eq_ignore_ascii_case(name))
            };
            (1..)
                .zip(names)
                .find(|(_, name)| is_prefix(name))
                .map(|(number, name)| (number, name.len()))
        };
        self.has_12_hour_clock |= matches!(pattern.keyword, "HH" | "HH12" | "AM" | "PM");
        let (field, parsed) = match pattern.keyword {
            _ if !pattern.is_padded => {
                bail!(Unsupported, "the modifier FM is not supported for input")
            }
            "YYYY" => (&mut self.year, parse_digits()),
            "MM" => (&mut self.month, parse_digits()),
            "MONTH" => (&mut self.month, parse_name(&MONTH_NAMES)),
            "MON" => (
                &mut self.month,
                parse_name(&MONTH_NAMES.map(|name| &name[..3])),
            ),
            "DD" => (&mut self.day, parse_digits()),
            "HH24" | "HH12" | "HH" => (&mut self.hour, parse_digits()),
            "MI" => (&mut self.minute, parse_digits()),
            "SS" => (&mut self.second, parse_digits()),
            "AM" | "PM" => (&mut self.meridiem, parse_name(&["AM", "PM"])),
            _ if pattern.count_fraction_digits().is_some() => (
                match pattern.keyword {
                    "MS" => &mut self.millisecond_part,
                    _ => &mut self.microsecond,
                },
                parse_digits().map(|(digits, count)| (digits * 10u32.pow(6 - count as u32), count)),
            ),
            keyword => bail!(
                Unsupported,
                "the template pattern {keyword} is not supported for input"
            ),
        };
        let parsed = parsed.filter(|(value, _)| *field.get_or_insert(*value) == *value);
        Ok(parsed.map(|(_, length)| &text[length..]))
    }

    fn to_datetime(&self) -> Option<NaiveDateTime> {
        let hour = match self.hour.unwrap_or(0) {
            hour if !self.has_12_hour_clock => hour,
            hour @ 1..=12 => hour % 12 + if self.meridiem == Some(2) { 12 } else { 0 },
            _ => return None,
        };
        let microsecond = self.microsecond.unwrap_or(0) + self.millisecond_part.unwrap_or(0);
        NaiveDate::from_ymd_opt(
            self.year? as i32,
            self.month.unwrap_or(1),
            self.day.unwrap_or(1),
        )?
        .and_hms_micro_opt(
            hour,
            self.minute.unwrap_or(0),
            self.second.unwrap_or(0),
            (microsecond < 1_000_000).then_some(microsecond)?,
        )
    }
}
