//! CSV and other delimited text.

mod record_kinds;
mod tab_dialects;
mod titles;
mod trailing_delimiters;

use tallyhouse_schema::{TableSchema, Value};

use self::{
    record_kinds::RecordKind,
    tab_dialects::{ESCAPED_NULL, unescape_text},
};
use crate::{
    EmptyRows, InputError, QuotedEmpty, Quoting, ReadOptions,
    columns::mapping::{list_positional_columns, map_columns, map_positions},
    csv::{
        header::{Record, peek_first_row, read_header},
        later_headers::HeaderMatcher,
        records::{Dialect, Field, RecordError},
        shell_output::{DISPLAY_TABLE_ERROR, is_top_border},
    },
    error::quote_text,
    pipeline::{ParsedRows, SkippedLine},
    source::Pass,
    text::blocks::{Block, BlockReader, LineCounter},
    values::parser::ValueParser,
};

const QUOTED_EMPTY_ERROR: &str = "\"\" may be NULL or an empty text, because every field is quoted; use --quoted-empty null or --quoted-empty text";

pub(crate) struct CsvParser {
    pub dialect: Dialect,
    header: Option<Record>,
    /// `None` if no later line is checked for being another header.
    header_matcher: Option<HeaderMatcher>,
    /// The table's column for each field.
    targets: Vec<Option<usize>>,
    /// The fields of a record, without unnamed ones at the end.
    min_field_count: usize,
    /// The first rows' blank fields beyond `targets`. Every row must have as many, because an
    /// unquoted delimiter in a value also pushes a blank last field there.
    extra_field_count: Option<usize>,
    parsers: Vec<ValueParser>,
    options: ReadOptions,
    pass: Pass,
}

impl CsvParser {
    /// Reads up to the first row, and adds the titles to `skipped_lines`. Returns `None` for an empty
    /// input.
    pub fn open(
        reader: &mut BlockReader,
        schema: &TableSchema,
        parsers: Vec<ValueParser>,
        options: &ReadOptions,
        pass: Pass,
        skipped_lines: &mut Vec<SkippedLine>,
    ) -> Result<Option<Self>, InputError> {
        let build_headerless = |delimiter, targets: Vec<Option<usize>>| Self {
            dialect: Dialect {
                delimiter,
                is_padded: false,
                has_quotes: options.has_quotes(),
            },
            header: None,
            header_matcher: None,
            min_field_count: targets.len(),
            targets,
            extra_field_count: None,
            parsers: parsers.clone(),
            options: options.clone(),
            pass,
        };
        let mut unpartitioned = list_positional_columns(schema, options);
        unpartitioned.retain(|column| parsers[*column].partition.is_none());
        if options.is_headerless {
            let Some(first_row) = peek_first_row(reader, unpartitioned.len(), options)? else {
                return Ok(None);
            };
            let has_partition_value = |field: usize, parser: &ValueParser| {
                let text = &first_row.fields[field].text;
                let is_escaped_null =
                    options.quoting == Some(Quoting::Backslash) && text == ESCAPED_NULL;
                let value = match text.is_empty() || is_escaped_null {
                    true => Ok(Value::Null),
                    false => parser.parse_text(text, options),
                };
                (value.ok().zip(parser.partition.as_ref()))
                    .is_some_and(|(value, partition)| partition.check_value(&value).is_ok())
            };
            let field_count = first_row.fields.len();
            let targets =
                map_positions(field_count, has_partition_value, schema, &parsers, options)?;
            let targets = targets.into_iter().map(Some).collect();
            return build_headerless(first_row.delimiter, targets)
                .measure_first_rows(reader)
                .map(Some);
        }
        let is_required = |column: &&usize| {
            let column = &parsers[**column].column;
            !column.holds_writer && !column.is_optional_input()
        };
        let required_count = unpartitioned.iter().filter(is_required).count();
        let Some((header, titles)) =
            read_header(reader, schema, required_count, options, skipped_lines)?
        else {
            return Ok(None);
        };
        let mut parser = build_headerless(header.delimiter, Vec::new());
        let names = &header.fields[..header.measure_width()];
        if !options.keeps_name_rows {
            parser.header_matcher = Some(HeaderMatcher::new(names, schema));
        }
        if parser.recognizes_shell_lines()
            && let Some(title) = titles
                .last()
                .filter(|title| is_top_border(&title.text, &header.text))
        {
            return Err(title.build_error(DISPLAY_TABLE_ERROR));
        }
        parser.dialect.is_padded =
            names.len() > 1 && names[1..].iter().all(|name| name.has_leading_space);
        parser.min_field_count = names.len();
        parser.targets = map_columns(
            header.fields.iter().map(|name| &*name.text),
            schema,
            &parsers,
            options,
        )
        .map_err(|error| error.at_line(header.start.line))?;
        if parser.rejects_ambiguity() {
            parser.check_titles(&titles, &header, schema)?;
        }
        parser.header = Some(header);
        parser.measure_first_rows(reader).map(Some)
    }

    fn rejects_ambiguity(&self) -> bool {
        self.pass != Pass::Inference
    }

    /// Returns whether field `index` belongs to a column that is not a `VARCHAR`.
    fn is_typed_field(&self, index: usize) -> bool {
        matches!(self.targets.get(index), Some(Some(target)) if !self.parsers[*target].is_text())
    }

    pub fn parse_block(&self, block: &Block) -> ParsedRows {
        let (text, encoding_error) = block.decode_text();
        let mut rows = ParsedRows::new(self.parsers.len());
        rows.defers_value_errors = self.pass == Pass::Resume;
        let (mut fields, mut offset) = (Vec::new(), 0);
        let mut lines = LineCounter::new(block);
        let names = self.header.iter().flat_map(|header| &header.fields);
        for (name, target) in names.zip(&self.targets) {
            if let Some(target) = target {
                rows.record_name(*target, &name.text);
            }
        }
        rows.notes.field_names = self.list_field_names();
        rows.notes.has_ordered_fields = true;
        while offset < text.len() {
            let mut locate_error = |error: InputError| error.at_line(lines.advance_to(offset));
            let length = match self.dialect.split_record(&text[offset..], &mut fields) {
                // The record continues on the line that cannot be decoded.
                Err(RecordError::UnclosedQuote) if encoding_error.is_some() => break,
                Err(error) => return rows.finish(Some(locate_error(InputError::new(error)))),
                Ok(length) => length,
            };
            if !block.continues_line_break(offset) {
                let record = &text[offset..offset + length];
                let follows_header = offset == 0
                    && self
                        .header
                        .as_ref()
                        .is_some_and(|header| header.end.line == block.first_line);
                match self.classify_record(record, &fields, follows_header, &mut rows.notes) {
                    // The record gets no row number, because its flag would renumber later rows.
                    Err(error) => return rows.finish(Some(locate_error(error))),
                    Ok(RecordKind::Row) if let Err(error) = self.parse_row(&fields, &mut rows) => {
                        match self.pass {
                            Pass::Resume => rows.record_invalid_row(locate_error(error)),
                            _ => return rows.finish(Some(locate_error(error))),
                        }
                    }
                    Ok(RecordKind::Blank)
                        if self.pass == Pass::Resume
                            && let Some(flag) = self.find_row_flag(&fields) =>
                    {
                        rows.record_optional_row(flag)
                    }
                    Ok(RecordKind::Row | RecordKind::Blank) => {}
                    Ok(kind @ (RecordKind::RepeatedHeader | RecordKind::Annotation)) => {
                        let line = SkippedLine::new(lines.advance_to(offset), record);
                        rows.notes.skipped_lines.push(line);
                        if kind == RecordKind::Annotation {
                            rows.skip_numbered_record(self.pass);
                        }
                    }
                }
                rows.locate_value_errors(|| lines.advance_to(offset));
                if self.options.max_rejected_rows.is_some() {
                    rows.record_invalid_text(record);
                }
                if self.options.is_feed {
                    rows.record_row_text(record);
                }
            }
            offset += length;
        }
        rows.finish(encoding_error)
    }

    /// An unnamed field has the name of its column.
    fn list_field_names(&self) -> Vec<String> {
        let get_name = |(index, target): (usize, &Option<usize>)| {
            let field = self.header.as_ref().and_then(|x| x.fields.get(index));
            match field.filter(|field| !field.is_blank()) {
                Some(field) => Some(field.text.to_string()),
                None => Some(self.parsers[(*target)?].column.name.clone()),
            }
        };
        self.targets
            .iter()
            .enumerate()
            .filter_map(get_name)
            .collect()
    }

    /// Returns the flag that makes a row of the skipped `fields`, if a later error may advise it.
    fn find_row_flag(&self, fields: &[Field<'_>]) -> Option<&'static str> {
        let fields = (fields.get(..self.min_field_count))
            .filter(|fields| fields.iter().all(Field::is_blank))?;
        if self.targets.len() == 1 {
            return self
                .options
                .empty_rows
                .is_none()
                .then_some("--empty-rows null");
        }
        let is_quoted_text = |index: usize| fields[index].is_quoted && !self.is_typed_field(index);
        (self.options.quoted_empty.is_none() && (0..fields.len()).all(is_quoted_text))
            .then_some("--quoted-empty text")
    }

    fn find_repeated_header(&self, fields: &[Field<'_>]) -> Option<&Record> {
        (self.header.as_ref()).filter(|header| header.is_repeated_by(fields))
    }

    /// Returns whether `fields` are a spacer, and not a row of NULLs and blank texts.
    fn is_blank_record(&self, fields: &[Field<'_>], is_release_0_2: bool) -> bool {
        // With backslashes, an empty field is a text.
        if self.options.quoting == Some(Quoting::Backslash)
            && fields.len() >= self.min_field_count
            && !(0..fields.len()).any(|index| self.is_typed_field(index))
        {
            return false;
        }
        let is_quoted_row = self.targets.len() == 1 && fields[0].is_quoted;
        if !fields.iter().all(Field::is_blank) || is_quoted_row {
            return false;
        }
        let fields = &fields[..fields.len().min(self.min_field_count)];
        if !is_release_0_2
            && self.options.empty_rows == Some(EmptyRows::Null)
            && fields.len() == self.min_field_count
        {
            return false;
        }
        if !fields.iter().any(|field| field.is_quoted) {
            return true;
        }
        let quotes_text = match self.options.quoted_empty {
            Some(meaning) => meaning == QuotedEmpty::Text,
            None => self.options.keeps_empty_text || self.has_unquoted_header(),
        };
        // A writer that quotes a blank number quotes NULLs too.
        let has_only_texts = fields.len() == self.min_field_count
            && !(0..fields.len()).any(|index| self.is_typed_field(index));
        let has_text =
            has_only_texts && (quotes_text || fields.iter().any(|field| !field.text.is_empty()));
        fields.iter().all(|field| field.is_quoted) && (!has_text || is_release_0_2)
    }

    fn has_unquoted_header(&self) -> bool {
        (self.header.as_ref())
            .is_some_and(|header| !header.fields.iter().any(|name| name.is_quoted))
    }

    fn parse_row(&self, fields: &[Field<'_>], rows: &mut ParsedRows) -> Result<(), InputError> {
        let extra_fields = fields.get(self.targets.len()..).unwrap_or_default();
        if fields.len() < self.min_field_count || !extra_fields.iter().all(Field::is_blank) {
            return Err(InputError::new(format!(
                "the row has {} fields, expected {}",
                fields.len(),
                self.min_field_count
            )));
        }
        if let Some(count) = self
            .extra_field_count
            .filter(|count| *count != extra_fields.len())
        {
            return Err(InputError::new(format!(
                "the row has {} fields, expected {} like the other rows; a value that has the delimiter needs quotes",
                fields.len(),
                self.targets.len() + count
            )));
        }
        for (index, (field, target)) in fields.iter().zip(&self.targets).enumerate() {
            let Some(target) = *target else {
                if self.options.ignores_extra_columns || field.is_blank() {
                    rows.record_skipped_text(&field.text);
                    continue;
                }
                let cause = format!(
                    "field {} has a value but no name in the header; use --ignore-extra-columns to skip it",
                    index + 1
                );
                return Err(InputError::new(cause));
            };
            let parser = &self.parsers[target];
            let text = &*field.text;
            // Release 0.2 did not need the option below such a header.
            rows.notes.differs_from_release_0_2 |= text.is_empty()
                && field.is_quoted
                && self.options.quoted_empty.is_some()
                && self.has_unquoted_header()
                && fields[..self.min_field_count]
                    .iter()
                    .all(|field| field.is_quoted);
            let parse_field = || {
                if self.options.quoting == Some(Quoting::Backslash) {
                    return self.parse_escaped_text(text, parser);
                }
                let is_null = text.is_empty()
                    && !self.options.keeps_empty_text
                    && !(field.is_quoted
                        && self.resolve_quoted_empty(fields, parser)? == QuotedEmpty::Text);
                match is_null {
                    true => parser.validate_value(Value::Null),
                    false => parser.parse_text(text, &self.options),
                }
            };
            let handle_error =
                |error| parser.handle_error(error, || text.to_owned(), &self.options);
            rows.push_value(target, parse_field().or_else(handle_error))?;
        }
        rows.end_row(&self.parsers, self.pass)
    }

    fn parse_escaped_text(&self, text: &str, parser: &ValueParser) -> Result<Value, InputError> {
        match unescape_text(text) {
            Some(text) => parser.parse_text(&text, &self.options),
            None if text == ESCAPED_NULL => parser.validate_value(Value::Null),
            None => Err(parser.build_error(format!(
                r"{} has an unknown escape, expected \\, \b, \f, \n, \r, \t, \v, \0 or an escaped quote",
                quote_text(text)
            ))),
        }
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
            // PostgreSQL's `FORCE_QUOTE *` quotes every value, but neither NULL nor the header.
            match self.rejects_ambiguity() && parser.is_text() && self.has_unquoted_header() {
                true => Err(parser.build_error(QUOTED_EMPTY_ERROR)),
                false => Ok(QuotedEmpty::Null),
            }
        } else if width > 1
            && (self.header.as_ref()).is_some_and(|header| !is_all_quoted(&header.fields))
        {
            Ok(QuotedEmpty::Text)
        } else {
            Err(parser.build_error(QUOTED_EMPTY_ERROR))
        }
    }
}
