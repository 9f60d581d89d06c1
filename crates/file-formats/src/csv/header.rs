//! Finds the header and the delimiter of a CSV input whose table exists.

use std::collections::BTreeSet;

use tallyhouse_schema::{MAX_TEXT_BYTES, TableSchema};

use crate::{
    EmptyRows, InputError, ReadOptions, ShellLines, SkippedLine,
    columns::mapping::{find_column, find_field_column, list_column_names},
    csv::{
        records::{Dialect, Field, RecordError},
        shell_output::{DISPLAY_TABLE_ERROR, ShellLine, classify_shell_line},
    },
    error::quote_text,
    text::blocks::{BlockReader, ENCODING_ERROR},
};

/// In reverse order of preference, since `max_by_key` returns the last maximum.
const DELIMITERS: [u8; 4] = *b"|\t;,";
/// Without `--header-line`, the header is within this many lines.
pub(crate) const MAX_HEADER_LINE: u64 = 50;
/// The search for the header ends after this many bytes.
pub(crate) const MAX_SAMPLE_BYTES: usize = 4 << 20;

/// The start of a line that the reader has not consumed.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Position {
    pub offset: usize,
    pub line: u64,
}

/// A record near the start of the input.
#[derive(Debug, Clone)]
pub(crate) struct Record {
    pub start: Position,
    pub end: Position,
    pub text: String,
    pub delimiter: u8,
    /// A malformed record, which may be a title, is one line and one field.
    pub fields: Vec<Field<'static>>,
    error: Option<InputError>,
}

impl Record {
    /// Returns the record at `start`, and consumes nothing.
    pub fn peek(
        reader: &mut BlockReader,
        start: Position,
        delimiter: u8,
        options: &ReadOptions,
    ) -> Result<Option<Self>, InputError> {
        let dialect = Dialect {
            delimiter,
            is_padded: true,
            has_quotes: options.has_quotes(),
        };
        let Some(mut bytes) = reader.peek_line(start.offset)?.map(Vec::from) else {
            return Ok(None);
        };
        let (first_line, mut is_unclosed) = Self::parse(&bytes, start, 1, dialect);
        let mut line_count = 1;
        while is_unclosed
            && bytes.len() <= 2 * MAX_TEXT_BYTES
            && let Some(line) = reader.peek_line(start.offset + bytes.len())?
        {
            bytes.extend_from_slice(line);
            line_count += 1;
            if memchr::memchr_iter(b'"', line).count() % 2 == 1 {
                let record;
                (record, is_unclosed) = Self::parse(&bytes, start, line_count, dialect);
                if record.error.is_none() {
                    return Ok(Some(record));
                }
            }
        }
        Ok(Some(first_line))
    }

    /// Also returns whether `bytes` end inside a quoted field.
    fn parse(bytes: &[u8], start: Position, line_count: u64, dialect: Dialect) -> (Self, bool) {
        let (text, mut fields) = (String::from_utf8_lossy(bytes), Vec::new());
        let syntax_error = dialect.split_record(&text, &mut fields).err();
        if syntax_error.is_some() {
            fields = vec![Field {
                text: text.trim().into(),
                is_quoted: false,
                has_leading_space: false,
            }];
        }
        let error = if bytes.contains(&0) {
            Some(InputError::new(
                "the line has NUL bytes; if the input is text, name its encoding, as in --encoding utf-16le",
            ))
        } else if str::from_utf8(bytes).is_err() {
            Some(InputError::new(ENCODING_ERROR))
        } else {
            syntax_error.map(InputError::new)
        };
        let record = Self {
            start,
            end: Position {
                offset: start.offset + bytes.len(),
                line: start.line + line_count,
            },
            delimiter: dialect.delimiter,
            fields: fields.into_iter().map(Field::into_owned).collect(),
            text: text.into_owned(),
            error: error.map(|error| error.at_line(start.line)),
        };
        (record, syntax_error == Some(RecordError::UnclosedQuote))
    }

    pub fn check_syntax(&self) -> Result<(), InputError> {
        self.error.clone().map_or(Ok(()), Err)
    }

    pub fn count_filled_fields(&self) -> usize {
        self.fields.iter().filter(|field| !field.is_blank()).count()
    }

    /// Returns the number of fields without the blank ones at the end.
    pub fn measure_width(&self) -> usize {
        let last_index = self.fields.iter().rposition(|field| !field.is_blank());
        last_index.map_or(0, |index| index + 1)
    }

    /// Returns whether `fields` repeat this header, as in concatenated files.
    pub fn is_repeated_by(&self, fields: &[Field<'_>]) -> bool {
        let is_equal = |(name, field): (&Field<'_>, &Field<'_>)| {
            // A byte order mark hides the opening quote of the first field.
            let unmarked = field.text.strip_prefix('\u{feff}');
            let text = unmarked.map_or(&*field.text, |text| text.trim_matches('"'));
            name.text.trim() == text.trim()
        };
        self.fields.iter().zip(fields).all(is_equal) && fields.len() == self.fields.len()
    }

    /// Returns an error that quotes the record before `cause`, or else its syntax error.
    pub fn build_error(&self, cause: &str) -> InputError {
        let message = format!("{} {cause}", quote_text(self.text.trim_end()));
        (self.error.clone()).unwrap_or(InputError::new(message).at_line(self.start.line))
    }
}

pub(crate) fn list_delimiters(options: &ReadOptions) -> &[u8] {
    match options.delimiter {
        Some(_) => options.delimiter.as_slice(),
        None => &DELIMITERS,
    }
}

/// Returns the only one of `candidates`, which differ in their delimiter. A tab is preferred,
/// because values rarely contain one.
pub(crate) fn choose_delimiter(mut candidates: Vec<Record>) -> Result<Option<Record>, InputError> {
    if candidates.iter().any(|record| record.delimiter == b'\t') {
        candidates.retain(|record| record.delimiter == b'\t');
    }
    match &candidates[..] {
        [.., first, second] => Err(second.build_error(&format!(
            "may be delimited by {:?} or by {:?}; use --delimiter",
            char::from(first.delimiter),
            char::from(second.delimiter)
        ))),
        _ => Ok(candidates.pop()),
    }
}

/// Consumes the lines above `--header-line`, or else the leading blank lines. Adds those of the first
/// [`MAX_HEADER_LINE`] that are not blank to `skipped_lines`.
pub(crate) fn skip_leading_lines(
    reader: &mut BlockReader,
    options: &ReadOptions,
    skipped_lines: &mut Vec<SkippedLine>,
) -> Result<Position, InputError> {
    let line = reader.skip_lines(|line, bytes| {
        let is_blank = bytes.trim_ascii().is_empty();
        let is_skipped =
            (options.header_line).map_or(is_blank, |header_line| line < header_line.get());
        if is_skipped && !is_blank && line <= MAX_HEADER_LINE {
            skipped_lines.push(SkippedLine::new(line, &String::from_utf8_lossy(bytes)));
        }
        is_skipped
    })?;
    let is_blank = (reader.peek_line(0)?).is_none_or(|bytes| bytes.trim_ascii().is_empty());
    match options.header_line {
        Some(header_line) if is_blank => Err(InputError::new(format!(
            "--header-line is {header_line}, but that line is blank or past the end of the input"
        ))),
        _ => Ok(Position { offset: 0, line }),
    }
}

/// Returns the error for `records` in which no header was found, if a ruler among them explains that.
pub(crate) fn report_display_table(
    records: &[Record],
    options: &ReadOptions,
) -> Option<InputError> {
    let is_ruler = |record: &&Record| {
        classify_shell_line(&record.text, &record.fields, &[], true)
            == Some(ShellLine::DisplayRuler)
    };
    // A ruler is the first line or directly below it.
    let ruler = records.iter().take(2).find(is_ruler)?;
    (options.shell_lines != Some(ShellLines::Keep)).then(|| ruler.build_error(DISPLAY_TABLE_ERROR))
}

/// Returns the number of the table's columns that `record` names.
fn count_matches(record: &Record, schema: &TableSchema, options: &ReadOptions) -> usize {
    let names = || record.fields.iter().map(|field| &*field.text);
    if !names().any(|name| find_column(schema, options, name).is_some()) {
        return 0;
    }
    let find = |(index, name)| find_field_column(schema, options, index, name);
    BTreeSet::from_iter(names().enumerate().filter_map(find)).len()
}

/// Returns the record at `start` as each possible delimiter splits it.
fn peek_candidates(
    reader: &mut BlockReader,
    start: Position,
    options: &ReadOptions,
) -> Result<Vec<Record>, InputError> {
    let peek = |delimiter: &u8| Record::peek(reader, start, *delimiter, options).transpose();
    list_delimiters(options).iter().filter_map(peek).collect()
}

/// Returns the first row of an input without a header, split at the delimiter that gives
/// `column_count` fields, or `None` for a blank input.
pub(crate) fn peek_first_row(
    reader: &mut BlockReader,
    column_count: usize,
    options: &ReadOptions,
) -> Result<Option<Record>, InputError> {
    let may_start_with_nulls = match options.empty_rows {
        Some(meaning) => meaning == EmptyRows::Null,
        None => column_count == 1,
    };
    let mut start = match may_start_with_nulls {
        true => Position { offset: 0, line: 1 },
        false => skip_leading_lines(reader, options, &mut Vec::new())?,
    };
    while start.offset <= MAX_SAMPLE_BYTES
        && let Some(line) = reader.peek_line(start.offset)?
        && line.trim_ascii().is_empty()
        && let offset = start.offset + line.len()
        && reader.peek_line(offset)?.is_some()
    {
        start = Position {
            offset,
            line: start.line + 1,
        };
    }
    let mut candidates = peek_candidates(reader, start, options)?;
    let is_fit =
        |record: &Record| (record.measure_width()..=record.fields.len()).contains(&column_count);
    let closest = (candidates.iter())
        .max_by_key(|record| (is_fit(record), record.fields.len()))
        .cloned();
    candidates.retain(|record| record.fields.len() > 1 && is_fit(record));
    let chosen = choose_delimiter(candidates)?;
    Ok(chosen.or(closest))
}

/// Consumes the input up to the end of its header. Returns the header and the records above it,
/// or `None` for a blank input. `required_count` columns get their values from the input alone.
pub(crate) fn read_header(
    reader: &mut BlockReader,
    schema: &TableSchema,
    required_count: usize,
    options: &ReadOptions,
    skipped_lines: &mut Vec<SkippedLine>,
) -> Result<Option<(Record, Vec<Record>)>, InputError> {
    let column_count = schema.columns().len();
    let mut position = skip_leading_lines(reader, options, skipped_lines)?;
    let end_line = position.line + MAX_HEADER_LINE;
    // `best` is the score and the index of the first record with the highest score.
    let (mut records, mut best) = (Vec::new(), None);
    while position.line < end_line {
        let candidates = peek_candidates(reader, position, options)?.into_iter();
        let Some((match_count, record)) = candidates
            .map(|record| (count_matches(&record, schema, options), record))
            .max_by_key(|(match_count, record)| (*match_count, record.count_filled_fields() == 0))
        else {
            break;
        };
        let filled_count = record.count_filled_fields();
        let is_specific = match_count >= required_count.min(2) || options.allows_missing_columns;
        let is_header = options.header_line.is_some()
            || is_specific && 2 * match_count > filled_count.min(column_count);
        let score = (is_header, match_count);
        if filled_count > 0 && best.is_none_or(|(best_score, _)| score > best_score) {
            best = Some((score, records.len()));
        }
        position = record.end;
        records.push(record);
        // A search for a better match would delay the first rows of a stream.
        let is_final =
            match_count == column_count || reader.is_stream() || options.header_line.is_some();
        if is_header && is_final || position.offset > MAX_SAMPLE_BYTES {
            break;
        }
    }
    match best {
        None if reader.peek_line(position.offset)?.is_none() => Ok(None),
        None => Err(InputError::new(format!(
            "the first {MAX_HEADER_LINE} lines have no header; use --header-line"
        ))),
        Some(((true, 1..), index)) => {
            let header = records.swap_remove(index);
            header.check_syntax()?;
            records.truncate(index);
            let titles = records
                .iter()
                .filter(|title| title.count_filled_fields() > 0);
            skipped_lines
                .extend(titles.map(|title| SkippedLine::new(title.start.line, &title.text)));
            reader.take_block(header.end.offset);
            Ok(Some((header, records)))
        }
        Some((_, index)) => Err(report_display_table(&records, options).unwrap_or_else(|| {
            records[index].build_error(&format!(
                "is not a header with the columns {}; use --no-header if the input has none",
                list_column_names(schema)
            ))
        })),
    }
}
