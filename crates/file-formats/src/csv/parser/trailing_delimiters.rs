//! Distinguishes a delimiter at the end of each row from one in a value that lacks its quotes.

use super::CsvParser;
use crate::{
    InputError,
    csv::{
        header::{MAX_SAMPLE_BYTES, Position, Record},
        records::Field,
    },
    error::quote_text,
    inference::{is_date_or_year, is_typed_value},
    text::blocks::BlockReader,
    values::parser::ValueParser,
};

/// A stream's first rows wait until most of them cannot be shifted, but not for more than this many.
const MAX_AMBIGUOUS_STREAM_ROWS: usize = 20;

/// Returns whether `text` is like `$1,200.50`, or like `12,5` if its column `has_fraction`.
fn is_number_with_comma(text: &str, has_fraction: bool) -> bool {
    let is_digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
    let unsigned = text.trim_start_matches(['-', '+', '$', '€', '£', '¥']);
    unsigned.split_once(',').is_some_and(|(whole, rest)| {
        let group = rest.split_once('.').map_or(rest, |(group, _)| group);
        let is_grouped = (1..=3).contains(&whole.len())
            && !whole.starts_with('0')
            && group.len() == 3
            && is_digits(group);
        is_digits(whole) && (is_grouped || has_fraction && is_digits(rest))
    })
}

/// Returns the number of opening brackets in `text` minus that of closing ones.
fn count_open_brackets(text: &str) -> isize {
    let count = |brackets: [char; 3]| text.matches(brackets).count() as isize;
    count(['(', '[', '{']) - count([')', ']', '}'])
}

impl CsvParser {
    /// Sets `extra_field_count`. Fails if a delimiter in a value explains it in 90% of the sampled
    /// rows. A few rows cannot rule that out, because they may have invalid values.
    pub(super) fn measure_first_rows(
        mut self,
        reader: &mut BlockReader,
    ) -> Result<Self, InputError> {
        let mut position = Position {
            offset: 0,
            line: reader.get_next_line(),
        };
        let (mut row_count, mut short_count, mut shifted_count, mut shift_error) = (0, 0, 0, None);
        let may_be_shifted = self.rejects_ambiguity()
            && !self.options.has_trailing_delimiter
            && matches!(self.dialect.delimiter, b',' | b';');
        while position.offset <= MAX_SAMPLE_BYTES
            && !(reader.is_stream() && row_count + short_count == MAX_AMBIGUOUS_STREAM_ROWS)
            && let Some(row) =
                Record::peek(reader, position, self.dialect.delimiter, &self.options)?
        {
            position = row.end;
            if self.find_repeated_header(&row.fields).is_some()
                || self.is_blank_record(&row.fields, false)
            {
                continue;
            }
            if row.fields.len() < self.min_field_count {
                short_count += 1;
                continue;
            }
            let count = row.fields.len().saturating_sub(self.targets.len());
            // The error then names this row, and not the first one.
            if count == 0 && row_count >= 2 && 2 * shifted_count < row_count {
                break;
            }
            if count == 0 || row_count < 2 {
                self.extra_field_count = Some(count.min(self.extra_field_count.unwrap_or(count)));
            }
            if count == 0 {
                return Ok(self);
            }
            row_count += 1;
            if may_be_shifted && let Some(value) = self.find_split_value(&row.fields) {
                shifted_count += 1;
                shift_error.get_or_insert_with(|| row.build_error(&format!(
                    "has {} fields, expected {}, so {} may be one value; quote such values, or use --trailing-delimiter if every row ends in a delimiter",
                    row.fields.len(),
                    self.targets.len(),
                    quote_text(&value)
                )));
            }
            // A stream would save a shifted first row before it reaches the second.
            if row_count >= 2
                && 2 * shifted_count < row_count
                && (reader.is_stream() || !may_be_shifted)
            {
                break;
            }
        }
        shift_error
            .filter(|_| 10 * shifted_count >= 9 * row_count)
            .map_or(Ok(self), Err)
    }

    /// Finds two adjacent `fields` without quotes that read as one value, and give a valid row if
    /// they are joined.
    fn find_split_value(&self, fields: &[Field<'_>]) -> Option<String> {
        let get_parser = |index: usize| self.targets[index].map(|target| &self.parsers[target]);
        let fits_previous_column = |index: usize| {
            get_parser(index - 1).is_none_or(|parser| {
                parser
                    .parse_text(&fields[index].text, &self.options)
                    .is_ok()
            })
        };
        let is_missing_value = |index: usize| {
            let field = &fields[index];
            field.text.is_empty()
                && !(field.is_quoted || field.has_leading_space || self.options.keeps_empty_text)
                && get_parser(index - 1).is_some_and(|parser| !parser.column.is_nullable)
        };
        // With more extra fields, a later value may be split too.
        let last_misfit = (2..fields.len())
            .rfind(|index| fields.len() == self.targets.len() + 1 && !fits_previous_column(*index));
        (last_misfit.map_or(0, |index| index - 1)..self.targets.len()).find_map(|index| {
            let (left, right) = (&fields[index], &fields[index + 1]);
            if [left, right]
                .iter()
                .any(|field| field.is_quoted || field.is_blank())
            {
                return None;
            }
            let delimiter = char::from(self.dialect.delimiter);
            let space = if right.has_leading_space { " " } else { "" };
            let value = format!("{}{delimiter}{space}{}", left.text, right.text);
            let parser = get_parser(index);
            let is_split_text = parser.is_none_or(ValueParser::is_text)
                && match is_typed_value(&right.text, &self.options) {
                    // A space before a number may align it.
                    true => is_date_or_year(&value, &self.options),
                    false => right.has_leading_space && !self.dialect.is_padded,
                };
            let has_fraction = parser.is_some_and(|parser| parser.scale > 0);
            // Two numbers are also adjacent by chance, so `NOT NULL` outweighs them.
            let is_split_number = is_number_with_comma(&value, has_fraction)
                && !(fields.len() == self.targets.len() + 1
                    && (index + 2..fields.len()).any(is_missing_value));
            let is_split_group = parser.is_none_or(ValueParser::is_text)
                && count_open_brackets(&left.text) > 0
                && count_open_brackets(&value) == 0;
            // A typed value after `Doe,Jane` proves nothing if the previous column accepts it too.
            let is_split_phrase = index + 1 < self.targets.len()
                && self.targets[index..].iter().any(Option::is_some)
                && [index, index + 1].iter().all(|index| {
                    get_parser(*index).is_none_or(ValueParser::is_text)
                        && !is_typed_value(&fields[*index].text, &self.options)
                })
                && (index + 2..=self.targets.len())
                    .all(|index| fits_previous_column(index) && !is_missing_value(index));
            (is_split_text
                || is_split_phrase
                || is_split_number
                || is_split_group
                || self.has_only_texts_from(index, fields))
            .then_some(value)
        })
    }

    /// Returns whether no type and no `NOT NULL` confirms the position of a field from `start` on, as
    /// in `Doe,Jane,`.
    fn has_only_texts_from(&self, start: usize, fields: &[Field<'_>]) -> bool {
        self.targets[start..].iter().any(Option::is_some)
            && (start..self.targets.len()).all(|index| {
                let is_nullable = self.targets[index]
                    .is_none_or(|target| self.parsers[target].column.is_nullable);
                (!self.is_typed_field(index) || fields[index].is_blank())
                    && (is_nullable
                        || self.options.keeps_empty_text
                        || !fields[index + 1].is_blank())
            })
    }
}
