//! CSV and other delimited text.

use tallyhouse_schema::{TableSchema, Value};

use crate::{
    EmptyRows, InputError, QuotedEmpty, ReadOptions, ReaderVersion,
    blocks::{Block, BlockReader, LineCounter},
    columns::map_columns,
    error::quote_text,
    header::{
        MAX_SAMPLE_BYTES, Position, Record, count_matches, find_row_delimiter, list_delimiters,
        read_header,
    },
    inference::{is_date_or_year, is_typed_value},
    pipeline::{ParsedRows, RowNotes},
    records::{Dialect, Field, RecordError},
    source::Pass,
    text::ValueParser,
    titles::TitleClassifier,
};

const QUOTED_EMPTY_ERROR: &str = "\"\" may be NULL or an empty text, because every field is quoted; use --quoted-empty null or --quoted-empty text";

const EMPTY_LINE_ERROR: &str = "an empty line may be a row with NULL, because the input has one column; use --empty-rows null or --empty-rows skip";
/// A stream's first rows wait until most of them cannot be shifted, but not for more than this many.
const MAX_AMBIGUOUS_STREAM_ROWS: usize = 20;

pub(crate) struct CsvParser {
    pub dialect: Dialect,
    header: Option<Record>,
    /// The table's column for each field.
    targets: Vec<Option<usize>>,
    /// The fields of a record, without unnamed ones at the end.
    min_field_count: usize,
    /// The first rows' blank fields beyond `targets`. Every row must have as many, because an
    /// unquoted delimiter in a value also pushes a blank last field there.
    extra_field_count: Option<usize>,
    /// Whether spaces around a field are removed although `dialect` has no padding.
    trims_fields: bool,
    parsers: Vec<ValueParser>,
    options: ReadOptions,
    pass: Pass,
}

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
            extra_field_count: None,
            trims_fields: false,
            parsers: ValueParser::build_for_schema(schema),
            options: options.clone(),
            pass,
        };
        if options.is_headerless {
            let parser = find_row_delimiter(reader, column_count, options)?.map(build_headerless);
            return parser
                .map(|parser| parser.measure_first_rows(reader))
                .transpose();
        }
        let Some((header, titles)) = read_header(reader, schema, options)? else {
            return Ok(None);
        };
        let mut parser = build_headerless(header.delimiter);
        let names = &header.fields[..header.measure_width()];
        parser.dialect.is_padded =
            names.len() > 1 && names[1..].iter().all(|name| name.has_leading_space);
        if options.version.is_release_0_1() {
            parser.trims_fields = std::mem::take(&mut parser.dialect.is_padded);
        }
        parser.min_field_count = names.len();
        parser.targets = map_columns(
            header.fields.iter().map(|name| &*name.text),
            schema,
            options,
        )
        .map_err(|error| error.at_line(header.start.line))?;
        if parser.rejects_ambiguity() {
            parser.check_titles(&titles, &header, schema)?;
        }
        parser.header = Some(header);
        parser.measure_first_rows(reader).map(Some)
    }

    /// The reading of an earlier release only identifies a load, so it needs none of these checks.
    fn rejects_ambiguity(&self) -> bool {
        self.pass != Pass::Inference && self.options.version == ReaderVersion::Current
    }

    /// Sets `extra_field_count`. Fails if a delimiter in a value explains it in 90% of the sampled
    /// rows. A few rows cannot rule that out, because they may have invalid values.
    fn measure_first_rows(mut self, reader: &mut BlockReader) -> Result<Self, InputError> {
        if self.options.version != ReaderVersion::Current {
            return Ok(self);
        }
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
            && let Some(row) = Record::peek(reader, position, self.dialect.delimiter)?
        {
            position = row.end;
            if self.find_repeated_header(&row.fields).is_some()
                || self.is_blank_record(&row.fields, self.options.version)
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
            (is_split_text || is_split_number || is_split_group).then_some(value)
        })
    }

    /// Fails if one of `titles`, the records above `header`, may be a row.
    fn check_titles(
        &self,
        titles: &[Record],
        header: &Record,
        schema: &TableSchema,
    ) -> Result<(), InputError> {
        let classifier = TitleClassifier {
            schema,
            options: &self.options,
            dialect: self.dialect,
            parsers: &self.parsers,
            targets: &self.targets[..self.min_field_count],
        };
        let possible_row = classifier.find_possible_row(titles);
        let mut earlier_header = None::<&Record>;
        for (index, title) in titles.iter().enumerate() {
            let is_separated = (titles[index..].iter()).any(|line| line.count_filled_fields() == 0);
            // A single name may be a title itself, unless a number or a date is below it.
            let fits_earlier_header = title.count_filled_fields() > 0
                && earlier_header.is_some_and(|earlier| match earlier.count_filled_fields() {
                    1 => {
                        title.fields.len() == 1
                            && !is_separated
                            && is_typed_value(title.text.trim(), &self.options)
                    }
                    _ => title.fields.len() >= earlier.measure_width(),
                });
            let continues_table = titles[..index].last().is_some_and(|previous| {
                count_matches(previous, schema) > 0 || self.resembles_row(previous, header)
            });
            if fits_earlier_header
                || possible_row == Some(index)
                || self.may_be_row(title, header, is_separated)
                || self.resembles_row(title, header) && (continues_table || !is_separated)
            {
                let line = header.start.line;
                return Err(title.build_error(&format!(
                "may be a row, but is above the header on line {line}; load the parts separately, or use --header-line {line} to skip it"
            )));
            }
            if 2 * count_matches(title, schema)
                > title.count_filled_fields().min(self.parsers.len())
            {
                earlier_header = Some(title);
            }
        }
        Ok(())
    }

    /// `is_separated` says whether a blank line is between `title` and `header`.
    fn may_be_row(&self, title: &Record, header: &Record, is_separated: bool) -> bool {
        let (mut fields, mut rows) = (Vec::new(), ParsedRows::new(self.parsers.len()));
        if self.dialect.split_record(&title.text, &mut fields).is_err()
            || self.parse_row(&fields, &mut rows).is_err()
        {
            return false;
        }
        let filled = || (0..fields.len()).filter(|index| !fields[*index].is_blank());
        let is_full = 2 * filled().count() > header.count_filled_fields();
        let has_typed_value = filled().any(|index| self.is_typed_field(index));
        is_full && has_typed_value || !is_separated && (is_full || has_typed_value)
    }

    /// Returns whether `title` may be a row with other columns, another delimiter or an invalid value:
    /// it fills most fields of `header`, one of them with a valid number, date or boolean.
    fn resembles_row(&self, title: &Record, header: &Record) -> bool {
        list_delimiters(&self.options).iter().any(|&delimiter| {
            let (dialect, mut fields) = (
                Dialect {
                    delimiter,
                    ..self.dialect
                },
                Vec::new(),
            );
            let is_split = dialect.split_record(&title.text, &mut fields).is_ok();
            let mut filled = (0..fields.len()).filter(|index| !fields[*index].is_blank());
            let has_typed_value = |index: usize| {
                self.is_typed_field(index)
                    && self.targets[index].is_some_and(|target| {
                        self.parsers[target]
                            .parse_text(&fields[index].text, &self.options)
                            .is_ok()
                    })
            };
            is_split
                && 2 * filled.clone().count() > header.count_filled_fields()
                && filled.any(has_typed_value)
        })
    }

    /// Returns whether field `index` belongs to a column that is not a `VARCHAR`.
    fn is_typed_field(&self, index: usize) -> bool {
        matches!(self.targets.get(index), Some(Some(target)) if !self.parsers[*target].is_text())
    }

    pub fn parse_block(&self, block: &Block) -> ParsedRows {
        let (text, encoding_error) = block.decode_text();
        let mut rows = ParsedRows::new(self.parsers.len());
        let (mut fields, mut offset) = (Vec::new(), 0);
        let mut lines = LineCounter::new(block);
        while offset < text.len() {
            let mut locate_error = |error: InputError| error.at_line(lines.advance_to(offset));
            let length = match self.dialect.split_record(&text[offset..], &mut fields) {
                // The record continues on the line that cannot be decoded.
                Err(RecordError::UnclosedQuote) if encoding_error.is_some() => break,
                Err(error) => return rows.finish(Some(locate_error(InputError::new(error)))),
                Ok(length) => length,
            };
            if !block.continues_line_break(offset) {
                match self.is_row(&fields, &mut rows.notes) {
                    // The record gets no row number, because its flag would renumber later rows.
                    Err(error) => return rows.finish(Some(locate_error(error))),
                    Ok(true) if let Err(error) = self.parse_row(&fields, &mut rows) => {
                        match self.pass {
                            Pass::Resume => rows.record_invalid_row(locate_error(error)),
                            _ => return rows.finish(Some(locate_error(error))),
                        }
                    }
                    Ok(false)
                        if self.pass == Pass::Resume
                            && let Some(flag) = self.find_row_flag(&fields) =>
                    {
                        rows.record_optional_row(flag)
                    }
                    Ok(_) => {}
                }
            }
            offset += length;
        }
        rows.finish(encoding_error)
    }

    /// Returns whether `fields` are neither blank nor a repeated header. Fails if a flag must decide.
    fn is_row(&self, fields: &[Field<'_>], notes: &mut RowNotes) -> Result<bool, InputError> {
        if self.is_blank_record(fields, self.options.version) {
            let may_be_null = self.options.empty_rows.is_none()
                && fields.len() == 1
                && matches!(self.targets[..], [Some(target)] if self.parsers[target].column.is_nullable)
                && (fields[0].text.is_empty() || !self.is_typed_field(0));
            return match may_be_null && self.rejects_ambiguity() {
                true => Err(InputError::new(EMPTY_LINE_ERROR)),
                false => Ok(false),
            };
        }
        notes.depends_on_version |= self.is_blank_record(fields, ReaderVersion::Release0_2);
        let Some(header) = (self.find_repeated_header(fields))
            .filter(|_| self.options.version != ReaderVersion::Release0_1Uncorrected)
        else {
            return Ok(true);
        };
        let is_valid_row = self.pass != Pass::Inference
            && (self.parse_row(fields, &mut ParsedRows::new(self.parsers.len()))).is_ok();
        if is_valid_row && self.options.header_line.is_none() {
            return Err(InputError::new(format!(
                "the line repeats the header; remove it, or use --header-line {} to load it as a row",
                header.start.line
            )));
        }
        Ok(is_valid_row)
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
    fn is_blank_record(&self, fields: &[Field<'_>], version: ReaderVersion) -> bool {
        let is_quoted_row = self.targets.len() == 1
            && fields[0].is_quoted
            && (fields[0].text.is_empty() || !version.is_release_0_1());
        if !fields.iter().all(Field::is_blank) || is_quoted_row {
            return false;
        }
        let fields = &fields[..fields.len().min(self.min_field_count)];
        if version == ReaderVersion::Current
            && self.options.empty_rows == Some(EmptyRows::Null)
            && fields.len() == self.min_field_count
        {
            return false;
        }
        if version.is_release_0_1() || !fields.iter().any(|field| field.is_quoted) {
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
        fields.iter().all(|field| field.is_quoted)
            && !(has_text && version == ReaderVersion::Current)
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
            let text = if self.trims_fields {
                field.text.trim()
            } else {
                &field.text
            };
            // Release 0.2 did not need the option below such a header.
            rows.notes.depends_on_version |= text.is_empty()
                && field.is_quoted
                && self.options.quoted_empty.is_some()
                && self.has_unquoted_header()
                && fields[..self.min_field_count]
                    .iter()
                    .all(|field| field.is_quoted);
            let is_null = text.is_empty()
                && !self.options.keeps_empty_text
                && !(field.is_quoted
                    && self.resolve_quoted_empty(fields, parser)? == QuotedEmpty::Text);
            rows.push_value(
                target,
                match is_null {
                    true => parser.validate_value(Value::Null)?,
                    false => parser.parse_text(text, &self.options)?,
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
        if self.options.version.is_release_0_1() {
            Ok(QuotedEmpty::Null)
        } else if let Some(meaning) = self.options.quoted_empty {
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
