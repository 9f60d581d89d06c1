//! CSV and other delimited text.

use tallyhouse_schema::{TableSchema, Value};

use crate::{
    InputError, QuotedEmpty, ReadOptions,
    blocks::{Block, BlockReader},
    columns::map_columns,
    header::{Record, find_row_delimiter, read_header},
    pipeline::ParsedRows,
    records::{Dialect, Field, RecordError},
    source::Pass,
    text::ValueParser,
};

pub(crate) struct CsvParser {
    pub dialect: Dialect,
    header: Option<Record>,
    /// The table's column for each field.
    targets: Vec<Option<usize>>,
    /// The fields of a record, without unnamed ones at the end.
    min_field_count: usize,
    parsers: Vec<ValueParser>,
    options: ReadOptions,
    pass: Pass,
}

impl CsvParser {
    /// Reads up to the first row. Returns `None` for an empty input.
    pub fn open(
        reader: &mut BlockReader,
        schema: &TableSchema,
        options: &ReadOptions,
        pass: Pass,
    ) -> Result<Option<Self>, InputError> {
        let column_count = schema.columns().len();
        let build_headerless = |delimiter| Self {
            dialect: Dialect {
                delimiter,
                is_padded: false,
            },
            header: None,
            targets: (0..column_count).map(Some).collect(),
            min_field_count: column_count,
            parsers: ValueParser::build_for_schema(schema),
            options: options.clone(),
            pass,
        };
        if options.is_headerless {
            return Ok(find_row_delimiter(reader, column_count, options)?.map(build_headerless));
        }
        let Some((header, titles)) = read_header(reader, schema, options)? else {
            return Ok(None);
        };
        let mut parser = build_headerless(header.delimiter);
        let names = &header.fields[..header.measure_width()];
        parser.dialect.is_padded =
            names.len() > 1 && names[1..].iter().all(|name| name.has_leading_space);
        parser.min_field_count = names.len();
        parser.targets = map_columns(
            header.fields.iter().map(|name| &*name.text),
            schema,
            options,
        )
        .map_err(|error| error.at_line(header.start.line))?;
        if pass == Pass::Load {
            parser.check_titles(&titles, &header)?;
        }
        parser.header = Some(header);
        Ok(Some(parser))
    }

    /// Fails if one of `titles`, the records above `header`, may be a row.
    fn check_titles(&self, titles: &[Record], header: &Record) -> Result<(), InputError> {
        for (index, title) in titles.iter().enumerate() {
            let (mut fields, mut rows) = (Vec::new(), ParsedRows::new(self.parsers.len()));
            if self.dialect.split_record(&title.text, &mut fields).is_err()
                || self.parse_row(&fields, &mut rows).is_err()
            {
                continue;
            }
            let filled = || (0..fields.len()).filter(|index| !fields[*index].is_blank());
            let is_full = 2 * filled().count() > header.count_filled_fields();
            let has_typed_value = filled().any(|index| self.is_typed_field(index));
            let is_separated = (titles[index..].iter()).any(|line| line.count_filled_fields() == 0);
            if is_full && has_typed_value || !is_separated && (is_full || has_typed_value) {
                let line = header.start.line;
                return Err(title.build_error(&format!(
                    "may be a row, but is above the header on line {line}; use --header-line {line} to skip it"
                )));
            }
        }
        Ok(())
    }

    /// Returns whether field `index` belongs to a column that is not a `VARCHAR`.
    fn is_typed_field(&self, index: usize) -> bool {
        matches!(self.targets.get(index), Some(Some(target)) if !self.parsers[*target].is_text())
    }

    pub fn parse_block(&self, block: &Block) -> ParsedRows {
        let (text, encoding_error) = block.decode_text();
        let mut rows = ParsedRows::new(self.parsers.len());
        let (mut fields, mut offset) = (Vec::new(), 0);
        while offset < text.len() {
            let result = match self.dialect.split_record(&text[offset..], &mut fields) {
                // The record continues on the line that cannot be decoded.
                Err(RecordError::UnclosedQuote) if encoding_error.is_some() => break,
                Err(error) => Err(InputError::new(error)),
                Ok(length) => self.parse_record(&fields, &mut rows).map(|()| length),
            };
            match result {
                Ok(length) => offset += length,
                Err(error) => return rows.finish(Some(error.at_line(block.find_line(offset)))),
            }
        }
        rows.finish(encoding_error)
    }

    /// Adds a row to `rows`, unless the record is blank or a repeated header.
    fn parse_record(&self, fields: &[Field<'_>], rows: &mut ParsedRows) -> Result<(), InputError> {
        let is_quoted_row = self.targets.len() == 1 && fields[0].is_quoted;
        if fields.iter().all(Field::is_blank) && !is_quoted_row && !self.has_empty_text(fields) {
            return Ok(());
        }
        let repeated_header = (self.header.as_ref())
            .filter(|header| self.options.header_line.is_none() && header.is_repeated_by(fields));
        match repeated_header {
            None => self.parse_row(fields, rows),
            Some(_) if self.pass == Pass::Inference => Ok(()),
            Some(header) => {
                match self.parse_row(fields, &mut ParsedRows::new(self.parsers.len())) {
                    Err(_) => Ok(()),
                    Ok(()) => Err(InputError::new(format!(
                        "the line repeats the header; remove it, or use --header-line {} to load it as a row",
                        header.start.line
                    ))),
                }
            }
        }
    }

    /// Returns whether a record of blank fields quotes a text, and not every field.
    fn has_empty_text(&self, fields: &[Field<'_>]) -> bool {
        let fields = &fields[..fields.len().min(self.min_field_count)];
        fields.iter().any(|field| field.is_quoted) && !fields.iter().all(|field| field.is_quoted)
    }

    fn parse_row(&self, fields: &[Field<'_>], rows: &mut ParsedRows) -> Result<(), InputError> {
        let mut extra_fields = fields.iter().skip(self.targets.len());
        if fields.len() < self.min_field_count || !extra_fields.all(Field::is_blank) {
            return Err(InputError::new(format!(
                "the row has {} fields, expected {}",
                fields.len(),
                self.min_field_count
            )));
        }
        for (index, (field, target)) in fields.iter().zip(&self.targets).enumerate() {
            let Some(target) = *target else {
                if self.options.ignores_extra_columns || field.is_blank() {
                    continue;
                }
                let cause = format!(
                    "field {} has a value but no name in the header; use --ignore-extra-columns to skip it",
                    index + 1
                );
                return Err(InputError::new(cause));
            };
            let parser = &self.parsers[target];
            let is_null = field.text.is_empty()
                && !self.options.keeps_empty_text
                && !(field.is_quoted
                    && self.resolve_quoted_empty(fields, parser)? == QuotedEmpty::Text);
            rows.push_value(
                target,
                match is_null {
                    true => parser.validate_value(Value::Null)?,
                    false => parser.parse_text(&field.text, &self.options)?,
                },
            );
        }
        rows.end_row(&self.parsers)
    }

    /// Returns the meaning of `""` in the row `fields`. Quotes mark an empty text only if the
    /// writer does not quote everything.
    fn resolve_quoted_empty(
        &self,
        fields: &[Field<'_>],
        parser: &ValueParser,
    ) -> Result<QuotedEmpty, InputError> {
        let width = self.min_field_count;
        let is_all_quoted =
            |fields: &[Field<'_>]| fields[..width].iter().all(|field| field.is_quoted);
        if let Some(meaning) = self.options.quoted_empty {
            Ok(meaning)
        } else if !is_all_quoted(fields) || !parser.column.is_nullable {
            Ok(QuotedEmpty::Text)
        } else if self.pass == Pass::Inference || (0..width).any(|index| self.is_typed_field(index))
        {
            Ok(QuotedEmpty::Null)
        } else if width > 1
            && (self.header.as_ref()).is_some_and(|header| !is_all_quoted(&header.fields))
        {
            Ok(QuotedEmpty::Text)
        } else {
            Err(parser.build_error(
                "\"\" may be NULL or an empty text, because every field is quoted; use --quoted-empty null or --quoted-empty text",
            ))
        }
    }
}
