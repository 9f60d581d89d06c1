//! Decides which records below the header are rows.

use super::CsvParser;
use crate::{
    InputError, ShellLines,
    csv::{
        later_headers::LaterHeader,
        records::Field,
        shell_output::{DISPLAY_TABLE_ERROR, ShellLine, classify_shell_line},
    },
    error::quote_text,
    pipeline::{ParsedRows, RowNotes},
    source::Pass,
};

const EMPTY_LINE_ERROR: &str = "an empty line may be a row with NULL, because the input has one column; use --empty-rows null or --empty-rows skip";
const SHELL_LINE_ERROR: &str = "may be a row, or a line that a database shell added; use --shell-lines skip or --shell-lines keep";
const EQUIVALENT_HEADER_ERROR: &str = "repeats the header in another spelling; remove it, or use --keep-name-rows to load it as a row";
const DIFFERENT_HEADER_ERROR: &str = "may be a second header, with other columns or another order; load the parts separately, or use --keep-name-rows to load it as a row";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RecordKind {
    Row,
    Blank,
    RepeatedHeader,
    /// A shell's line, or the header in another spelling. It is skipped, but has a row number.
    Annotation,
}

impl CsvParser {
    /// Classifies the record `text`, which has `fields`. Fails if a flag must decide.
    pub(super) fn classify_record(
        &self,
        text: &str,
        fields: &[Field<'_>],
        follows_header: bool,
        notes: &mut RowNotes,
    ) -> Result<RecordKind, InputError> {
        if self.is_blank_record(fields, false) {
            let may_be_null = self.options.empty_rows.is_none()
                && fields.len() == 1
                && matches!(self.targets[..], [Some(target)] if self.parsers[target].column.is_nullable)
                && (fields[0].text.is_empty() || !self.is_typed_field(0));
            return match may_be_null && self.rejects_ambiguity() {
                true => Err(InputError::new(EMPTY_LINE_ERROR)),
                false => Ok(RecordKind::Blank),
            };
        }
        notes.differs_from_release_0_2 |= self.is_blank_record(fields, true);
        let Some(header) = self.find_repeated_header(fields) else {
            return self.classify_filled_record(text, fields, follows_header);
        };
        if !self.is_valid_row(fields) {
            return Ok(RecordKind::RepeatedHeader);
        }
        if self.options.header_line.is_none() {
            return Err(InputError::new(format!(
                "the line repeats the header; remove it, or use --header-line {} to load it as a row",
                header.start.line
            )));
        }
        Ok(RecordKind::Row)
    }

    /// Classifies a record that is neither blank nor an exact copy of the header.
    fn classify_filled_record(
        &self,
        text: &str,
        fields: &[Field<'_>],
        follows_header: bool,
    ) -> Result<RecordKind, InputError> {
        let names = self
            .header
            .as_ref()
            .map_or(&[][..], |header| &header.fields);
        let cause = if self.recognizes_shell_lines()
            && let Some(line) = classify_shell_line(text, fields, names, follows_header)
        {
            match line {
                ShellLine::DisplayRuler => DISPLAY_TABLE_ERROR,
                _ if self.options.shell_lines.is_none() && self.is_valid_row(fields) => {
                    SHELL_LINE_ERROR
                }
                ShellLine::Message | ShellLine::Underline => return Ok(RecordKind::Annotation),
            }
        } else {
            match self
                .header_matcher
                .as_ref()
                .and_then(|matcher| matcher.classify_record(fields))
            {
                None => {
                    return self
                        .check_tab_dialect(text, fields)
                        .map(|()| RecordKind::Row);
                }
                Some(LaterHeader::Equivalent) if self.is_valid_row(fields) => {
                    EQUIVALENT_HEADER_ERROR
                }
                Some(LaterHeader::Equivalent) => return Ok(RecordKind::Annotation),
                Some(LaterHeader::Different) => DIFFERENT_HEADER_ERROR,
            }
        };
        Err(InputError::new(format!(
            "{} {cause}",
            quote_text(text.trim_end())
        )))
    }

    pub(super) fn recognizes_shell_lines(&self) -> bool {
        self.options.shell_lines != Some(ShellLines::Keep)
    }

    /// Returns false while the column types are unknown.
    pub(super) fn is_valid_row(&self, fields: &[Field<'_>]) -> bool {
        self.pass != Pass::Inference
            && (self.parse_row(fields, &mut ParsedRows::new(self.parsers.len()))).is_ok()
    }
}
