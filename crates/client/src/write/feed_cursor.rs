//! Compares a feed's source with its saved positions, and finds the rows that are not saved.

use std::cmp::Reverse;

use tallyhouse_schema::{RowBatch, TableSchema, Value};

use super::checkpoint::{Checkpoint, LanePosition, hash_record};
use crate::ClientError;

/// Consecutive records of a feed's source.
#[derive(Debug, Clone, Default)]
pub struct FeedRecords {
    /// One for each record. It need not be valid if the record is skipped or before the feed's position.
    pub rows: RowBatch,
    /// Increasing, also from one value of this type to the next.
    pub offsets: Vec<u64>,
    /// The [`hash_record`] of each record's text, or none if the source has only values.
    pub text_hashes: Vec<u64>,
    /// Those of `offsets` whose rows are never saved.
    pub skipped_offsets: Vec<u64>,
}

pub(super) struct UnsavedRow {
    /// In its [`FeedRecords`].
    pub index: usize,
    pub end: Checkpoint,
}

pub(super) struct PlannedRecords {
    pub records: FeedRecords,
    pub lanes: [Vec<UnsavedRow>; 2],
    pub end: Checkpoint,
}

#[derive(Default)]
pub(super) struct FeedCursor {
    /// After the records so far. Before `resume`, its routing is undefined.
    current: Checkpoint,
    /// The latest known checkpoint before which all rows are saved.
    resume: Checkpoint,
    positions: [LanePosition; 2],
    /// The saved checkpoints that `current` has yet to reach, the earliest last.
    unverified: Vec<Checkpoint>,
}

fn report_difference(offset: u64) -> ClientError {
    ClientError::invalid(format!(
        "the input differs from what this feed has saved before its position {offset}; replay the same records with the same flags, or use another feed name for other rows"
    ))
}

impl FeedRecords {
    pub(super) fn concatenate(parts: impl Iterator<Item = Self>) -> Self {
        let append_part = |mut all: Self, part: Self| {
            all.rows.append_rows(part.rows);
            all.offsets.extend(part.offsets);
            all.text_hashes.extend(part.text_hashes);
            all.skipped_offsets.extend(part.skipped_offsets);
            all
        };
        parts.reduce(append_part).unwrap_or_default()
    }

    pub(super) fn select_rows(&self, indexes: impl Iterator<Item = usize> + Clone) -> RowBatch {
        let select_values =
            |values: &Vec<Value>| indexes.clone().map(|x| values[x].clone()).collect();
        RowBatch {
            columns: self.rows.columns.iter().map(select_values).collect(),
        }
    }

    pub(super) fn truncate(&mut self, record_count: usize) {
        self.rows
            .columns
            .iter_mut()
            .for_each(|values| values.truncate(record_count));
        self.offsets.truncate(record_count);
        self.text_hashes.truncate(record_count);
    }

    pub(super) fn check_shape(&self, column_count: usize) -> Result<(), ClientError> {
        let (columns, count) = (&self.rows.columns, self.offsets.len());
        let is_valid = columns.len() == column_count
            && columns.iter().all(|values| values.len() == count)
            && [0, count].contains(&self.text_hashes.len());
        is_valid.then_some(()).ok_or_else(|| ClientError::invalid(format!(
            "{count} offsets need as many rows of {column_count} columns, and as many text_hashes or none"
        )))
    }
}

impl FeedCursor {
    pub fn get_resume_offset(&self) -> u64 {
        self.resume.offset
    }

    /// Returns whether the source has matched all saved positions. No row is sent before that.
    pub fn is_verified(&self) -> bool {
        self.unverified.is_empty()
    }

    pub fn check_input_end(&self) -> Result<(), ClientError> {
        match self.unverified.first() {
            None => Ok(()),
            Some(last) => Err(ClientError::invalid(format!(
                "the input ends after {} rows, but this feed has saved rows up to {}; replay it from its start, or use another feed name for other rows",
                self.current.offset, last.offset
            ))),
        }
    }

    /// Returns to `start`, before which all rows are saved, with the lanes' latest `positions`.
    pub fn restart_at(
        &mut self,
        start: Checkpoint,
        positions: [LanePosition; 2],
    ) -> Result<(), ClientError> {
        (self.current, self.positions) = (start, positions);
        for checkpoint in positions.iter().flat_map(|x| [x.base, x.end]) {
            let is_complete = (0..2)
                .all(|lane| checkpoint.routing.row_counts[lane] <= self.count_saved_rows(lane));
            if is_complete && checkpoint.offset > self.resume.offset {
                self.resume = checkpoint;
            }
        }
        // Only a process with another source can have saved further rows from before `start`.
        let has_other_rows = |lane: usize| {
            positions[lane].end.offset < start.offset
                && self.count_saved_rows(lane) != start.routing.row_counts[lane]
        };
        if self.resume.offset <= start.offset && (0..2).any(has_other_rows) {
            return Err(report_difference(start.offset));
        }
        self.unverified = vec![self.resume, positions[0].end, positions[1].end];
        self.unverified.retain(|x| x.offset >= start.offset);
        self.unverified.sort_by_key(|x| Reverse(x.offset));
        self.verify_reached_checkpoints()
    }

    pub fn seek_to_offset(&mut self, offset: u64) -> Result<Checkpoint, ClientError> {
        let saved = self.positions.iter().flat_map(|x| [x.base, x.end]);
        let start = (saved.chain([Checkpoint::default()]))
            .find(|x| x.offset == offset && offset <= self.resume.offset)
            .ok_or_else(|| {
                ClientError::invalid(format!(
                    "the input starts at offset {offset}, expected 0 or the feed's position {}",
                    self.resume.offset
                ))
            })?;
        self.restart_at(start, self.positions).map(|()| start)
    }

    /// Returns whether the record at `offset` has a row that may be unsaved.
    pub fn is_routed(&self, records: &FeedRecords, offset: u64) -> bool {
        offset >= self.resume.offset && records.skipped_offsets.binary_search(&offset).is_err()
    }

    fn count_saved_rows(&self, lane: usize) -> u64 {
        self.positions[lane].end.routing.row_counts[lane]
    }

    fn verify_reached_checkpoints(&mut self) -> Result<(), ClientError> {
        while let Some(saved) = self.unverified.pop_if(|x| x.offset <= self.current.offset) {
            if saved.offset <= self.resume.offset {
                self.current.routing = saved.routing;
            }
            if !self.current.has_same_records(&saved) || self.current.routing != saved.routing {
                return Err(report_difference(saved.offset));
            }
        }
        Ok(())
    }

    pub fn plan_records(
        &mut self,
        records: FeedRecords,
        schema: &TableSchema,
    ) -> Result<PlannedRecords, ClientError> {
        // One lane orders all rows of a table with a primary key.
        let time_column = schema
            .find_time_column()
            .filter(|_| !schema.has_primary_key());
        let columns = &records.rows.columns;
        let (mut lanes, mut bytes) = ([Vec::new(), Vec::new()], Vec::new());
        for (index, &offset) in records.offsets.iter().enumerate() {
            bytes.clear();
            for (column, values) in columns.iter().enumerate() {
                if values[index] != Value::Null {
                    bytes.push(column as u8);
                    values[index].append_digest_input(&mut bytes);
                }
            }
            let value_hash = hash_record(&bytes);
            let text_hash = records
                .text_hashes
                .get(index)
                .copied()
                .unwrap_or(value_hash);
            if offset < self.current.offset {
                match self.current.has_last_record(offset, text_hash) {
                    true => continue,
                    false => return Err(report_difference(self.current.offset)),
                }
            }
            self.current.add_record(offset, text_hash, value_hash);
            if self.is_routed(&records, offset) {
                let day = time_column.and_then(|(column, definition)| {
                    match columns[usize::from(column)][index] {
                        Value::Integer(ticks) => definition.data_type.convert_to_day(ticks),
                        _ => None,
                    }
                });
                let lane = self.current.routing.route_row(day);
                if self.current.routing.row_counts[lane] > self.count_saved_rows(lane) {
                    lanes[lane].push(UnsavedRow {
                        index,
                        end: self.current,
                    });
                }
            }
            self.verify_reached_checkpoints()?;
        }
        Ok(PlannedRecords {
            records,
            lanes,
            end: self.current,
        })
    }
}
