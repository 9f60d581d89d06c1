//! JSON Lines: one flat object per line.

use std::{borrow::Cow, collections::HashMap, fmt};

use serde::{
    Deserialize, Deserializer,
    de::{Error, IgnoredAny, MapAccess, Visitor},
};
use serde_json::value::RawValue;
use tallyhouse_schema::{TableSchema, Value};

use crate::{
    EmptyRows, InputError, ReadOptions,
    columns::mapping::{
        build_name_key, find_column, get_name_age, list_column_names, report_extra_column,
    },
    csv::records::MAX_FIELDS,
    error::quote_text,
    pipeline::{ParsedRows, RowNotes},
    source::Pass,
    text::blocks::{Block, LineCounter},
    values::{
        null_numbers::NullNumbers,
        number::{convert_json_number, format_written_number},
        parser::ValueParser,
    },
};

#[derive(Deserialize)]
pub(crate) struct Text<'a>(#[serde(borrow)] pub Cow<'a, str>);

/// An object's members in order, with repeated keys and with numbers as they are written.
struct Members<'a>(Vec<(Text<'a>, &'a RawValue)>);

impl<'a> Deserialize<'a> for Members<'a> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Vec::new()))
    }
}

impl<'a> Visitor<'a> for Members<'a> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("one object per line")
    }

    fn visit_map<M: MapAccess<'a>>(mut self, mut map: M) -> Result<Self, M::Error> {
        while let Some(member) = map.next_entry()? {
            if self.0.len() == MAX_FIELDS {
                return Err(M::Error::custom(format!(
                    "it has more than {MAX_FIELDS} keys"
                )));
            }
            self.0.push(member);
        }
        Ok(self)
    }
}

/// Returns the members of the object on `line`, and none for a blank line.
pub(crate) fn parse_members(line: &str) -> Result<Option<Vec<(Text<'_>, &RawValue)>>, InputError> {
    if line.trim().is_empty() {
        return Ok(None);
    }
    let Members(members) = serde_json::from_str(line).map_err(|error| {
        let cause = error.to_string().replace("at line 1 column", "at byte");
        InputError::new(format!("the line is not one JSON object: {cause}"))
    })?;
    Ok(Some(members))
}

/// Returns whether `line` is blank or a whole value, which no further bytes can change.
pub(crate) fn is_complete_json(line: &[u8]) -> bool {
    line.trim_ascii().is_empty() || serde_json::from_slice::<IgnoredAny>(line).is_ok()
}

/// Returns each line of `text` with its offset.
pub(crate) fn split_lines(text: &str) -> impl Iterator<Item = (usize, &str)> {
    text.split(['\n', '\r']).scan(0, |offset, line| {
        Some((std::mem::replace(offset, *offset + line.len() + 1), line))
    })
}

/// Finds a key at any depth of `json` that `is_match` accepts, and whose value is not null.
fn find_nested_key<'a>(
    json: &'a serde_json::Value,
    is_match: &dyn Fn(&str) -> bool,
) -> Option<&'a str> {
    if let Some(elements) = json.as_array() {
        return elements.iter().find_map(|x| find_nested_key(x, is_match));
    }
    (json.as_object()?.iter()).find_map(|(key, value)| match !value.is_null() && is_match(key) {
        true => Some(key.as_str()),
        false => find_nested_key(value, is_match),
    })
}

/// The column of a key.
#[derive(Clone, Copy, PartialEq)]
pub struct KeyTarget {
    column: usize,
    name_age: usize,
}

pub struct JsonParser {
    schema: TableSchema,
    /// By [`build_name_key`].
    column_indexes: HashMap<String, usize>,
    parsers: Vec<ValueParser>,
    options: ReadOptions,
    null_numbers: NullNumbers,
    pass: Pass,
}

impl JsonParser {
    pub fn new(
        schema: &TableSchema,
        parsers: Vec<ValueParser>,
        options: &ReadOptions,
        pass: Pass,
    ) -> Self {
        let name_keys = schema.columns().iter().map(|x| build_name_key(&x.name));
        Self {
            schema: schema.clone(),
            column_indexes: name_keys.zip(0..).collect(),
            parsers,
            options: options.clone(),
            null_numbers: NullNumbers::new(options),
            pass,
        }
    }

    pub(crate) fn parse_block(&self, block: &Block) -> ParsedRows {
        let (text, encoding_error) = block.decode_text();
        let (mut rows, mut targets) = (ParsedRows::new(self.parsers.len()), HashMap::new());
        rows.defers_value_errors = self.pass == Pass::Resume;
        let mut lines = LineCounter::new(block);
        for (offset, line) in split_lines(text) {
            if let Err(error) = self.parse_line(line, &mut targets, &mut rows) {
                let error = error.at_line(lines.advance_to(offset));
                match self.pass {
                    Pass::Resume => rows.record_invalid_row(error),
                    _ => return rows.finish(Some(error)),
                }
            }
            rows.locate_value_errors(|| lines.advance_to(offset));
            if self.options.max_rejected_rows.is_some() {
                rows.record_invalid_text(line);
            }
            if self.options.is_feed {
                rows.record_row_text(line);
            }
        }
        rows.finish(encoding_error)
    }

    /// `targets` caches the table's column for each key.
    pub fn parse_line<'a>(
        &self,
        line: &'a str,
        targets: &mut HashMap<Cow<'a, str>, Option<KeyTarget>>,
        rows: &mut ParsedRows,
    ) -> Result<(), InputError> {
        let Some(members) = parse_members(line)? else {
            return Ok(());
        };
        let (mut has_column, mut extra_key) = (false, None);
        for (Text(key), json) in &members {
            let mut find_target = |key: &Cow<'a, str>| {
                *(targets.entry(key.clone())).or_insert_with(|| self.find_target(key, rows))
            };
            // A column's earlier name is an extra key beside a later one.
            let target = find_target(key).filter(|target| {
                let is_later =
                    |x: KeyTarget| x.column == target.column && x.name_age < target.name_age;
                target.name_age == 0
                    || !(members.iter())
                        .any(|(Text(key), _)| find_target(key).is_some_and(is_later))
            });
            match target.map(|target| target.column) {
                Some(target) if rows.has_value(target) => {
                    return Err(InputError::new("the object has this key twice").in_column(key));
                }
                Some(target) => {
                    let parser = &self.parsers[target];
                    let value = self.parse_value(json.get(), parser, &mut rows.notes);
                    let get_text = || json.get().trim_matches('"').to_owned();
                    let value = value.or_else(|x| parser.handle_error(x, get_text, &self.options));
                    rows.push_value(target, value)?;
                    has_column = true;
                }
                None => {
                    extra_key.get_or_insert(key);
                    if json.get().starts_with('"') {
                        rows.record_skipped_text(json.get().trim_matches('"'));
                    }
                }
            }
        }
        if let Some(key) = extra_key {
            let report_no_column = |advice: &str| {
                InputError::new(format!(
                    "no key of the object is a column: it has {}, expected one of {}{advice}",
                    quote_text(key),
                    list_column_names(&self.schema)
                ))
            };
            match (
                has_column,
                self.options.ignores_extra_columns,
                self.options.empty_rows,
            ) {
                (true, false, _) => return Err(report_extra_column(&self.schema, key)),
                (false, false, _) => return Err(report_no_column("")),
                (true, true, _) | (false, true, Some(EmptyRows::Null)) => {}
                (false, true, Some(EmptyRows::Skip)) => {
                    rows.skip_numbered_record(self.pass);
                    return Ok(());
                }
                (false, true, None) => {
                    return Err(report_no_column(
                        "; move nested values to the top level, or if the object has none, use --empty-rows null or --empty-rows skip",
                    ));
                }
            }
            if has_column {
                self.check_skipped_members(&members, targets, rows)?;
            }
        }
        rows.end_row(&self.parsers, self.pass)
    }

    /// Records `key` in the notes of `rows`, and returns its column.
    fn find_target(&self, key: &str, rows: &mut ParsedRows) -> Option<KeyTarget> {
        rows.notes.field_names.push(key.to_owned());
        let column = find_column(&self.schema, &self.options, key)?;
        rows.record_name(column, key);
        Some(KeyTarget {
            column,
            name_age: get_name_age(&self.schema, &self.options, key),
        })
    }

    /// Fails if a column would be NULL although a skipped member has a nested value of that name.
    fn check_skipped_members(
        &self,
        members: &[(Text<'_>, &RawValue)],
        targets: &HashMap<Cow<'_, str>, Option<KeyTarget>>,
        rows: &ParsedRows,
    ) -> Result<(), InputError> {
        let is_missing =
            |column: usize| !rows.has_value(column) && self.parsers[column].partition.is_none();
        if self.options.allows_missing_columns || !(0..self.parsers.len()).any(is_missing) {
            return Ok(());
        }
        let is_missing_name = |name: &str| {
            (self.column_indexes.get(&build_name_key(name))).is_some_and(|x| is_missing(*x))
        };
        for (Text(key), json) in members {
            if json.get().starts_with(['{', '['])
                && targets[key].is_none()
                && let Ok(value) = serde_json::from_str(json.get())
                && let Some(name) = find_nested_key(&value, &is_missing_name)
            {
                return Err(InputError::new(format!(
                    "the object has this key only inside {}; move it to the top level, or use --allow-missing-columns to fill the column with NULL",
                    quote_text(key)
                ))
                .in_column(name));
            }
        }
        Ok(())
    }

    /// Returns whether `--null` applies to the number `json` in the column of `parser`.
    fn is_null_number(&self, json: &str, parser: &ValueParser) -> bool {
        let texts = &self.options.null_texts;
        if texts.is_empty() {
            return false;
        }
        // Some writers print the float -999.0 as `-999`.
        let has_integer_type = parser.scale == 0 && !json.contains(['.', 'e', 'E']);
        texts.iter().any(|text| text == json) || self.null_numbers.contains(json, has_integer_type)
    }

    fn parse_value(
        &self,
        json: &str,
        parser: &ValueParser,
        notes: &mut RowNotes,
    ) -> Result<Value, InputError> {
        match json.as_bytes() {
            b"null" => parser.validate_value(Value::Null),
            [b'"', ..] => {
                let Text(text) =
                    serde_json::from_str(json).map_err(|error| parser.build_error(error))?;
                parser.parse_text(&text, &self.options)
            }
            [b'{' | b'[', ..] if !parser.is_text() => {
                Err(parser.build_error("the value is an object or an array"))
            }
            [b'-' | b'0'..=b'9', ..] if self.is_null_number(json, parser) => {
                notes.differs_from_release_0_2 = true;
                parser.validate_value(Value::Null)
            }
            [b'-' | b'0'..=b'9', ..] if parser.column.data_type.is_numeric() => {
                let integer = convert_json_number(json, parser.scale, self.options.rounds_numbers);
                let report = |error| parser.build_error(format!("{json:.60} {error}"));
                parser.validate_value(Value::Integer(integer.map_err(report)?))
            }
            [b'-' | b'0'..=b'9', ..] if self.pass == Pass::Inference => {
                Ok(match parser.parse_text(json, &self.options)? {
                    Value::Text(text) => Value::Text(format_written_number(&text, &self.options)),
                    value => value,
                })
            }
            _ => parser.parse_text(json, &self.options),
        }
    }
}
