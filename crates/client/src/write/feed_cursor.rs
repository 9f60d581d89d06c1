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
    /// The hash of what else gives the texts their meaning, such as a header, or 0. Only that of the
    /// record at offset 0 counts, and the offsets after it must be consecutive.
    pub context_hash: u64,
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
    context_hash: u64,
    /// See [`super::FeedWriter::require_same_context`]. It is emptied at the first value in one of them.
    pub shifted_columns: Option<Vec<usize>>,
}

fn report_difference(offset: u64) -> ClientError {
    ClientError::invalid(format!(
        "the input differs from what this feed has saved before its position {offset}; replay the same records with the same flags, or use another feed name for other rows"
    ))
}

impl FeedRecords {
    pub(super) fn concatenate(parts: impl Iterator<Item = Self>) -> Self {
        let append_part = |mut all: Self, part: Self| {
            if all.offsets.is_empty() {
                all.context_hash = part.context_hash;
            }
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

    pub fn has_last_record(&self, offset: u64, text_hash: u64) -> bool {
        self.resume.has_last_record(offset, text_hash)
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

    /// Returns the checkpoint after the last saved row. The other lane may lack earlier rows.
    pub fn get_last_checkpoint(&self) -> Checkpoint {
        std::cmp::max_by_key(self.positions[0].end, self.positions[1].end, |x| x.offset)
    }

    /// Gives up the rows that a lagging lane lacks, if all of them are before `first_offset`.
    /// Returns the new start in that case.
    pub fn skip_deleted_records(
        &mut self,
        first_offset: u64,
    ) -> Result<Option<Checkpoint>, ClientError> {
        let mut start = self.get_last_checkpoint();
        if start.offset <= self.resume.offset || start.offset > first_offset {
            return Ok(None);
        }
        // With these counts, later processes find all rows before it saved.
        start.routing.row_counts = [0, 1].map(|lane| self.count_saved_rows(lane));
        self.resume = start;
        self.restart_at(start, self.positions).map(|()| Some(start))
    }

    /// Returns whether the record at `offset` has a row that may be unsaved.
    pub fn is_routed(&self, records: &FeedRecords, offset: u64) -> bool {
        offset >= self.resume.offset && records.skipped_offsets.binary_search(&offset).is_err()
    }

    fn count_saved_rows(&self, lane: usize) -> u64 {
        self.positions[lane].end.routing.row_counts[lane]
    }

    /// `saved` has just been removed from `unverified`.
    fn has_same_records(&self, saved: &Checkpoint) -> bool {
        let has_same_values = self.current.has_same_values(saved);
        self.current.has_same_texts(saved)
            || match &self.shifted_columns {
                // A value before a later checkpoint suffices, since no row is sent until that one.
                Some(columns) => has_same_values && (columns.is_empty() || !self.is_verified()),
                // The positions of release 0.4 have no context.
                None => {
                    has_same_values
                        || (self.current.remove_context(self.context_hash)).has_same_texts(saved)
                }
            }
    }

    fn verify_reached_checkpoints(&mut self) -> Result<(), ClientError> {
        while let Some(saved) = self.unverified.pop_if(|x| x.offset <= self.current.offset) {
            if saved.offset <= self.resume.offset {
                self.current.routing = saved.routing;
            }
            if !self.has_same_records(&saved) || self.current.routing != saved.routing {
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
            if offset == 0 {
                self.context_hash = records.context_hash;
                self.current.add_context(self.context_hash);
            }
            if let Some(shifted) = &mut self.shifted_columns
                && shifted.iter().any(|x| columns[*x][index] != Value::Null)
            {
                shifted.clear();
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

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use tallyhouse_schema::{Column, DataType, Role};

    use super::*;

    /// Every fourth row is late.
    fn plan_offsets(cursor: &mut FeedCursor, offsets: Range<u64>) -> PlannedRecords {
        let schema = TableSchema::new(vec![Column::new("day", DataType::Date, Role::Time)]);
        let days = offsets
            .clone()
            .map(|x| Value::Integer(if x % 4 == 3 { 10 } else { 20 }));
        let records = FeedRecords {
            rows: RowBatch {
                columns: vec![days.collect()],
            },
            offsets: offsets.collect(),
            ..FeedRecords::default()
        };
        cursor.plan_records(records, &schema.unwrap()).unwrap()
    }

    /// Resumes at `positions` with a source that has only `offsets`, and returns its unsaved rows.
    fn resume_feed(
        positions: [LanePosition; 2],
        offsets: Range<u64>,
    ) -> (Checkpoint, PlannedRecords) {
        let mut cursor = FeedCursor::default();
        cursor.restart_at(Checkpoint::default(), positions).unwrap();
        let start = cursor.seek_to_offset(cursor.get_resume_offset()).unwrap();
        let start = cursor
            .skip_deleted_records(offsets.start)
            .unwrap()
            .unwrap_or(start);
        (start, plan_offsets(&mut cursor, offsets))
    }

    fn list_unsaved_offsets(planned: &PlannedRecords) -> [Vec<u64>; 2] {
        (planned.lanes.each_ref()).map(|rows| rows.iter().map(|x| x.end.offset - 1).collect())
    }

    /// The first lane has its rows up to offset 14, and the late one only that of offset 3.
    fn build_interrupted_positions() -> [LanePosition; 2] {
        let lanes = plan_offsets(&mut FeedCursor::default(), 0..16).lanes;
        let base = Checkpoint::default();
        [lanes[0][11].end, lanes[1][0].end].map(|end| LanePosition { base, end })
    }

    #[test]
    fn a_feed_continues_after_the_deletion_of_all_records_between_its_lanes() {
        let positions = build_interrupted_positions();
        let (base, planned) = resume_feed(positions, 15..20);
        assert_eq!(
            list_unsaved_offsets(&planned),
            [vec![16, 17, 18], vec![15, 19]]
        );
        // It is interrupted again, when either lane has saved one row.
        for (lane, expected) in [[vec![17, 18], vec![15, 19]], [vec![16, 17, 18], vec![19]]]
            .into_iter()
            .enumerate()
        {
            let (mut positions, end) = (positions, planned.lanes[lane][0].end);
            positions[lane] = LanePosition { base, end };
            assert_eq!(
                list_unsaved_offsets(&resume_feed(positions, 15 + lane as u64..20).1),
                expected
            );
        }
    }

    #[test]
    fn equal_texts_match_a_position_with_their_context_or_none() {
        let column = Column::new("day", DataType::Date, Role::Time);
        let schema = TableSchema::new(vec![column]).unwrap();
        let build_records = |context_hash, value| FeedRecords {
            rows: RowBatch {
                columns: vec![vec![Value::Integer(value)]],
            },
            offsets: vec![0],
            text_hashes: vec![99],
            context_hash,
            ..FeedRecords::default()
        };
        for (saved_context, is_accepted) in [(0, true), (7, true), (8, false)] {
            let saved =
                FeedCursor::default().plan_records(build_records(saved_context, 1), &schema);
            let (base, end) = (Checkpoint::default(), saved.unwrap().end);
            let mut cursor = FeedCursor::default();
            let positions = [LanePosition { base, end }, LanePosition::default()];
            cursor.restart_at(base, positions).unwrap();
            let replay = cursor.plan_records(build_records(7, 2), &schema);
            assert_eq!(replay.is_ok(), is_accepted, "context {saved_context}");
        }
    }

    /// An open bug: see `journal/bug-deletion-between-lanes.md`.
    #[test]
    #[should_panic(expected = "the input differs from what this feed has saved")]
    fn a_feed_continues_after_the_deletion_of_some_records_between_its_lanes() {
        let (_, planned) = resume_feed(build_interrupted_positions(), 9..17);
        assert_eq!(list_unsaved_offsets(&planned), [vec![16], vec![11, 15]]);
    }
}
