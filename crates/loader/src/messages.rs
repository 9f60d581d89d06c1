//! Messages of a broker, each of which is one JSON object.

use std::collections::HashMap;

use tallyhouse_client::FeedRecords;
use tallyhouse_ledger::TableDefinition;

use crate::{
    InputError, ReadOptions, json_lines::JsonParser, pipeline::ParsedRows, source::Pass,
    text::ValueParser,
};

pub struct Message {
    pub offset: u64,
    pub timestamp_ms: Option<i64>,
    /// A tombstone has none.
    pub value: Option<Vec<u8>>,
}

pub struct MessageParser {
    parser: JsonParser,
    column_count: usize,
}

impl MessageParser {
    pub fn new(table: &TableDefinition, options: &ReadOptions) -> Result<Self, InputError> {
        let (schema, options) = (&table.schema, &options.apply_renames(table)?);
        Ok(Self {
            parser: JsonParser::new(
                schema,
                ValueParser::build_for_schema(schema),
                options,
                Pass::Load,
            ),
            column_count: schema.columns().len(),
        })
    }

    /// Returns the records of `messages` up to the first invalid one, and that one's offset and error.
    /// Those before `saved_offset` need not be valid in today's columns.
    pub fn parse_messages(
        &self,
        messages: &[Message],
        saved_offset: u64,
    ) -> (FeedRecords, Option<(u64, InputError)>) {
        let (mut rows, mut targets) = (ParsedRows::new(self.column_count), HashMap::new());
        let (mut offsets, mut timestamps_ms, mut failure) = (Vec::new(), Vec::new(), None);
        for message in messages {
            let (offset, Some(bytes)) = (message.offset, &message.value) else {
                continue;
            };
            let text = str::from_utf8(bytes).map(|text| text.trim_start_matches('\u{feff}'));
            let result = (text
                .map_err(|_| InputError::new("the value is not UTF-8, expected JSON")))
            .and_then(|text| self.parser.parse_line(text, &mut targets, &mut rows));
            match result {
                Ok(()) => {}
                Err(error) if offset < saved_offset => rows.record_invalid_row(error),
                Err(error) => {
                    failure = Some((offset, error));
                    break;
                }
            }
            rows.record_row_text(text.unwrap_or_default());
            offsets.resize(rows.row_count, offset);
            timestamps_ms.resize(rows.row_count, message.timestamp_ms);
        }
        let rows = rows.finish(None);
        let records = FeedRecords {
            rows: rows.rows,
            offsets,
            timestamps_ms,
            text_hashes: rows.notes.text_hashes,
            ..FeedRecords::default()
        };
        (records, failure)
    }
}
