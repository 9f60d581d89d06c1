//! CSV and other delimited text.

use csv::{ReaderBuilder, StringRecord};
use tallyhouse_schema::{TableSchema, Value};

use crate::{
    InputError, ReadOptions,
    blocks::{Block, BlockReader},
    columns::{find_column, list_column_names, map_columns},
    error::quote_text,
    pipeline::ParsedRows,
    text::ValueParser,
};

/// In reverse order of preference, since `max_by_key` returns the last maximum.
const DELIMITERS: [u8; 4] = *b"|\t;,";
/// The header is within this many lines.
const MAX_HEADER_LINE: u64 = 50;

pub(crate) struct CsvParser {
    pub delimiter: u8,
    /// The table's column for each field.
    targets: Vec<Option<usize>>,
    /// The fields of a record, without unnamed ones at the end.
    min_field_count: usize,
    /// The header has spaces next to its delimiters, so those in the rows are padding too.
    trims_text: bool,
    parsers: Vec<ValueParser>,
    options: ReadOptions,
}

fn open_records(text: &str, delimiter: u8) -> csv::Reader<&[u8]> {
    ReaderBuilder::new()
        .has_headers(false)
        .flexible(true)
        .delimiter(delimiter)
        .from_reader(text.as_bytes())
}

fn split_line(line: &str, delimiter: u8) -> Vec<String> {
    let record = open_records(line, delimiter)
        .records()
        .next()
        .and_then(Result::ok);
    record.iter().flatten().map(str::to_owned).collect()
}

fn list_delimiters(options: &ReadOptions) -> &[u8] {
    if options.delimiter.is_some() {
        options.delimiter.as_slice()
    } else {
        &DELIMITERS
    }
}

fn count_filled_fields(fields: &[String]) -> usize {
    fields
        .iter()
        .filter(|field| !field.trim().is_empty())
        .count()
}

/// Returns the column names of an input whose table does not exist yet: the fields of the first
/// line that is filled to about the width of the rows.
pub(crate) fn read_header_names(
    reader: &mut BlockReader,
    options: &ReadOptions,
) -> Result<Vec<String>, InputError> {
    let (mut lines, mut offset) = (Vec::new(), 0);
    while lines.len() < 2 * MAX_HEADER_LINE as usize
        && let Some(line) = reader.peek_line(offset)?
    {
        offset += line.len();
        lines.push(String::from_utf8_lossy(line).into_owned());
    }
    lines.retain(|line| !line.trim().is_empty());
    let measure_rows = |delimiter: &u8| {
        let rows = Vec::from_iter(lines.iter().map(|line| split_line(line, *delimiter)));
        let count_rows = |width: usize| rows.iter().filter(|row| row.len() == width).count();
        let width = rows
            .iter()
            .map(Vec::len)
            .max_by_key(|width| (count_rows(*width), *width))
            .unwrap_or(0);
        let score = (width > 1, count_rows(width), width);
        (
            score,
            Vec::from_iter(rows.into_iter().filter(|row| row.len() == width)),
        )
    };
    let rows = list_delimiters(options)
        .iter()
        .map(measure_rows)
        .max_by_key(|(score, _)| *score)
        .unwrap_or_default()
        .1;
    let filled_count = rows
        .iter()
        .map(|row| count_filled_fields(row))
        .max()
        .unwrap_or(0);
    let header = rows
        .into_iter()
        .find(|row| 2 * count_filled_fields(row) > filled_count);
    let mut names = header.ok_or_else(|| InputError::new("the input has no header"))?;
    names.retain(|name| !name.trim().is_empty());
    Ok(names)
}

/// Consumes the lines up to the header, and returns its delimiter, fields and line number.
/// Returns `None` for an input of only blank lines.
fn read_header(
    reader: &mut BlockReader,
    schema: &TableSchema,
    options: &ReadOptions,
) -> Result<Option<(u8, Vec<String>, u64)>, InputError> {
    let column_count = schema.columns().len();
    let mut best_candidate: Option<(usize, u64, String)> = None;
    for line_number in 1..=MAX_HEADER_LINE {
        let Some(bytes) = reader.peek_line(0)? else {
            break;
        };
        let (line, length) = (String::from_utf8_lossy(bytes).into_owned(), bytes.len());
        let count_matches = |fields: &[String]| match options.is_headerless {
            true => fields.len(),
            false => fields
                .iter()
                .filter_map(|name| find_column(schema, name))
                .count(),
        };
        let splits = list_delimiters(options)
            .iter()
            .map(|delimiter| (*delimiter, split_line(&line, *delimiter)));
        let rate_split = |(_, fields): &(u8, Vec<String>)| {
            (count_matches(fields) == column_count, count_matches(fields))
        };
        let (delimiter, fields) = splits.max_by_key(rate_split).unwrap_or_default();
        let (match_count, filled_count) = (count_matches(&fields), count_filled_fields(&fields));
        if options.is_headerless && filled_count > 0 {
            let names = schema.columns().iter().map(|column| column.name.clone());
            return Ok(Some((delimiter, names.collect(), line_number)));
        }
        reader.take_block(length);
        let is_specific = match_count >= column_count.min(2) || options.allows_missing_columns;
        if is_specific && match_count > 0 && 2 * match_count > filled_count.min(column_count) {
            return Ok(Some((delimiter, fields, line_number)));
        }
        if filled_count > 0
            && best_candidate
                .as_ref()
                .is_none_or(|(count, ..)| match_count > *count)
        {
            best_candidate = Some((match_count, line_number, line));
        }
    }
    match best_candidate {
        None if reader.peek_line(0)?.is_none() => Ok(None),
        candidate => {
            let (_, line_number, line) = candidate.unwrap_or((0, 1, String::new()));
            let cause = format!(
                "{} is not a header with the columns {}; use --no-header if the input has none",
                quote_text(line.trim_end()),
                list_column_names(schema)
            );
            Err(InputError::new(cause).at_line(line_number))
        }
    }
}

impl CsvParser {
    /// Reads up to the first row. Returns `None` for an empty input.
    pub fn open(
        reader: &mut BlockReader,
        schema: &TableSchema,
        options: &ReadOptions,
    ) -> Result<Option<Self>, InputError> {
        let Some((delimiter, header, line)) = read_header(reader, schema, options)? else {
            return Ok(None);
        };
        let targets = map_columns(header.iter().map(String::as_str), schema, options)
            .map_err(|error| error.at_line(line))?;
        Ok(Some(Self {
            delimiter,
            targets,
            min_field_count: header
                .iter()
                .rposition(|name| !name.trim().is_empty())
                .map_or(0, |index| index + 1),
            trims_text: header.len() > 1 && header[1..].iter().all(|name| name.starts_with(' ')),
            parsers: ValueParser::build_for_schema(schema),
            options: options.clone(),
        }))
    }

    pub fn parse_block(&self, block: &Block) -> ParsedRows {
        let (text, encoding_error) = block.decode_text();
        let mut rows = ParsedRows::new(self.parsers.len());
        let (mut records, mut record) = (open_records(text, self.delimiter), StringRecord::new());
        loop {
            let offset = records.position().byte() as usize;
            let result = match records.read_record(&mut record) {
                Ok(false) => return rows.finish(encoding_error),
                // The record continues on the line that cannot be decoded.
                Ok(true)
                    if encoding_error.is_some()
                        && ends_inside_quotes(&text[offset..], &records, offset) =>
                {
                    return rows.finish(encoding_error);
                }
                Ok(true) => self.parse_record(&record, &mut rows),
                Err(error) => Err(InputError::new(error)),
            };
            if let Err(error) = result {
                return rows.finish(Some(error.at_line(block.find_line(offset))));
            }
        }
    }

    fn parse_record(&self, record: &StringRecord, rows: &mut ParsedRows) -> Result<(), InputError> {
        // In an input of one column, a quoted empty field is a NULL row.
        let is_null_row = self.targets.len() == 1 && record.len() == 1 && record[0].is_empty();
        if record.as_slice().trim().is_empty() && !is_null_row {
            return Ok(());
        }
        let has_extra_fields = record
            .iter()
            .skip(self.targets.len())
            .any(|field| !field.trim().is_empty());
        if record.len() < self.min_field_count || has_extra_fields {
            return Err(InputError::new(format!(
                "the row has {} fields, expected {}",
                record.len(),
                self.min_field_count
            )));
        }
        for (index, (field, target)) in record.iter().zip(&self.targets).enumerate() {
            let Some(target) = *target else {
                if self.options.ignores_extra_columns || field.trim().is_empty() {
                    continue;
                }
                let cause = format!(
                    "field {} has a value but no name in the header; use --ignore-extra-columns to skip it",
                    index + 1
                );
                return Err(InputError::new(cause));
            };
            let (parser, field) = (
                &self.parsers[target],
                if self.trims_text { field.trim() } else { field },
            );
            rows.push_value(
                target,
                match field.is_empty() && !self.options.keeps_empty_text {
                    true => parser.validate_value(Value::Null)?,
                    false => parser.parse_text(field, &self.options)?,
                },
            );
        }
        rows.end_row(&self.parsers)
    }
}

/// Returns whether the record just read, which starts `rest` at `offset`, was cut inside quotes.
fn ends_inside_quotes(rest: &str, records: &csv::Reader<&[u8]>, offset: usize) -> bool {
    records.position().byte() as usize == offset + rest.len() && rest.matches('"').count() % 2 == 1
}
