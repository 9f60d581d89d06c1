//! Messages of a broker, each of which is one JSON object.

use std::{
    collections::HashMap,
    sync::{Mutex, PoisonError},
};

use tallyhouse_client::FeedRecords;
use tallyhouse_ledger::TableDefinition;
use tallyhouse_schema::TableSchema;

use crate::{
    InputError, ReadOptions, json_lines::JsonParser, name_symbols::InputNames,
    pipeline::ParsedRows, source::Pass, text::ValueParser,
};

pub struct Message {
    pub offset: u64,
    pub timestamp_ms: Option<i64>,
    /// A tombstone has none.
    pub value: Option<Vec<u8>>,
}

pub struct MessageParser {
    parser: JsonParser,
    schema: TableSchema,
    /// Those of all new messages so far.
    names: Mutex<InputNames>,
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
            schema: schema.clone(),
            names: Mutex::default(),
        })
    }

    /// Returns the records of `messages` up to the first invalid one, and that one's offset and error.
    /// Those before `saved_offset` need not be valid in today's columns.
    pub fn parse_messages(
        &self,
        messages: &[Message],
        saved_offset: u64,
    ) -> (FeedRecords, Option<(u64, InputError)>) {
        let (mut rows, mut targets) =
            (ParsedRows::new(self.schema.columns().len()), HashMap::new());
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
        let mut rows = rows.finish(None);
        let is_new = |row: usize| offsets.get(row).is_some_and(|x| *x >= saved_offset);
        rows.notes.names.retain(|(row, ..)| is_new(*row));
        let mut names = self.names.lock().unwrap_or_else(PoisonError::into_inner);
        let name_conflict = names.record_batch(&rows.notes, &self.schema).err();
        let mut records = FeedRecords {
            rows: rows.rows,
            offsets,
            timestamps_ms,
            text_hashes: rows.notes.text_hashes,
            ..FeedRecords::default()
        };
        if let Some((row, error)) = name_conflict {
            failure = Some((records.split_off(row).offsets[0], error));
        }
        (records, failure)
    }
}
