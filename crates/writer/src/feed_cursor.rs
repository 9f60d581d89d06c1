//! Compares a feed's source with its saved positions, and finds the rows that are not saved.

use std::cmp::Reverse;

use tallyhouse_client_types::ClientError;
use tallyhouse_schema::{Column, RowBatch, TableSchema, Value};

use crate::checkpoint::{Checkpoint, LanePosition, hash_record};

/// Consecutive records of a feed's source.
#[derive(Debug, Clone, Default)]
pub struct FeedRecords {
    /// One for each record. It need not be valid if the record is skipped or before the feed's position.
    pub rows: RowBatch,
    /// Increasing, also from one value of this type to the next.
    pub offsets: Vec<u64>,
    /// The [`hash_record`] of each record's text, or none if the source has only values.
    pub text_hashes: Vec<u64>,
    /// That of each record's message, or none if the source has no messages.
    pub timestamps_ms: Vec<Option<i64>>,
    /// Those of `offsets` whose rows are never saved.
    pub skipped_offsets: Vec<u64>,
    /// The hash of what else gives the texts their meaning, such as a header, or 0. Only that of the
    /// record at offset 0 counts, and the offsets after it must be consecutive.
    pub context_hash: u64,
}

pub(crate) struct UnsavedRow {
    /// In its [`FeedRecords`].
    pub index: usize,
    pub end: Checkpoint,
}

pub(crate) struct PlannedRecords {
    pub records: FeedRecords,
    pub lanes: [Vec<UnsavedRow>; 2],
    pub end: Checkpoint,
}

#[derive(Clone, Default)]
pub(crate) struct FeedCursor {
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
    /// For each earlier schema: the current index of each of its columns, and `current` in those columns.
    pub earlier_values: Vec<(Vec<usize>, Checkpoint)>,
    /// After the records that an earlier run has skipped because a load had saved them.
    pub loaded_prefix: Checkpoint,
    /// The offset after this run's such records, and the checkpoint there once it is reached.
    pub new_loaded_prefix: (u64, Option<Checkpoint>),
}

/// Returns the hash of the values of `columns` at `index`. `bytes` is a buffer.
fn hash_values<'a>(
    columns: impl Iterator<Item = &'a Vec<Value>>,
    index: usize,
    bytes: &mut Vec<u8>,
) -> u64 {
    bytes.clear();
    for (column, values) in columns.enumerate() {
        if values[index] != Value::Null {
            bytes.push(column as u8);
            values[index].append_digest_input(bytes);
        }
    }
    hash_record(bytes)
}

fn report_difference(offset: u64) -> ClientError {
    ClientError::invalid(format!(
        "the input differs from what this feed has saved before its position {offset}; replay the same records with the same flags, or use another feed name for other rows"
    ))
}

/// Returns the day that selects the lane of each row, by its index.
fn build_day_reader(rows: &RowBatch, schema: &TableSchema) -> impl Fn(usize) -> Option<i32> {
    // One lane orders all rows of a table with a primary key.
    let time_column = (schema.find_time_column()).filter(|_| !schema.has_primary_key());
    move |index| {
        let (column, definition) = time_column?;
        match rows.columns[usize::from(column)][index] {
            Value::Integer(ticks) => definition.data_type.convert_to_day(ticks),
            _ => None,
        }
    }
}

impl FeedRecords {
    pub(crate) fn concatenate(parts: impl Iterator<Item = Self>) -> Self {
        let append_part = |mut all: Self, part: Self| {
            if all.offsets.is_empty() {
                all.context_hash = part.context_hash;
            }
            all.rows.append_rows(part.rows);
            all.offsets.extend(part.offsets);
            all.text_hashes.extend(part.text_hashes);
            all.timestamps_ms.extend(part.timestamps_ms);
            all.skipped_offsets.extend(part.skipped_offsets);
            all
        };
        parts.reduce(append_part).unwrap_or_default()
    }

    pub(crate) fn get_timestamp(&self, index: usize) -> Option<i64> {
        *self.timestamps_ms.get(index)?
    }

    pub(crate) fn select_rows(&self, indexes: impl Iterator<Item = usize> + Clone) -> RowBatch {
        let select_values =
            |values: &Vec<Value>| indexes.clone().map(|x| values[x].clone()).collect();
        RowBatch {
            columns: self.rows.columns.iter().map(select_values).collect(),
        }
    }

    /// Removes the records from `index` on, and returns them.
    pub fn split_off(&mut self, index: usize) -> Self {
        let columns = self.rows.columns.iter_mut().map(|x| x.split_off(index));
        let skipped_index = (self.skipped_offsets)
            .partition_point(|offset| self.offsets.get(index).is_none_or(|x| offset < x));
        Self {
            rows: RowBatch {
                columns: columns.collect(),
            },
            offsets: self.offsets.split_off(index),
            text_hashes: (self.text_hashes).split_off(index.min(self.text_hashes.len())),
            timestamps_ms: (self.timestamps_ms).split_off(index.min(self.timestamps_ms.len())),
            skipped_offsets: self.skipped_offsets.split_off(skipped_index),
            context_hash: self.context_hash,
        }
    }

    pub(crate) fn check_shape(&self, column_count: usize) -> Result<(), ClientError> {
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
    /// `schemas` are all that the table has had, the current one last.
    pub fn new(schemas: &[TableSchema]) -> Self {
        let (current, earlier) = schemas.split_last().expect("a table has a schema");
        // The field of a dropped column may now fill a new column of that name.
        let find_column = |(index, column): (usize, &Column)| {
            let is_replacement = |x: &Column| x.name == column.name && !x.history.is_dropped;
            let is_dropped =
                current.columns()[index].history.is_dropped && !column.history.is_dropped;
            let replacement = current.columns().iter().position(is_replacement);
            replacement.filter(|_| is_dropped).unwrap_or(index)
        };
        let indexes = (earlier.iter())
            .map(|x| Vec::from_iter(x.columns().iter().enumerate().map(find_column)));
        Self {
            earlier_values: indexes.map(|x| (x, Checkpoint::default())).collect(),
            ..Self::default()
        }
    }

    /// Returns whether the last position that remains to be compared has only a digest of values.
    pub fn lacks_texts(&self) -> bool {
        self.unverified.first().is_some_and(Checkpoint::lacks_texts)
    }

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
        (self.earlier_values.iter_mut()).for_each(|(_, checkpoint)| *checkpoint = start);
        // A process that did not know of the load may have saved rows of its prefix.
        let prefix = Some(self.loaded_prefix).filter(|prefix| {
            (0..2).all(|lane| {
                positions[lane].end.offset > prefix.offset
                    || self.count_saved_rows(lane) == prefix.routing.row_counts[lane]
            })
        });
        for checkpoint in positions.iter().flat_map(|x| [x.base, x.end]).chain(prefix) {
            let is_complete = (0..2)
                .all(|lane| checkpoint.routing.row_counts[lane] <= self.count_saved_rows(lane));
            // Of two at one offset, the one with fewer rows has given up deleted records.
            let get_rank = |x: &Checkpoint| (x.offset, Reverse(x.routing.row_counts));
            if is_complete && get_rank(&checkpoint) > get_rank(&self.resume) {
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
        let start = ([self.resume, Checkpoint::default()]
            .into_iter()
            .chain(saved))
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

    /// Plans `records`, which are all that the source still has from the resume offset to the last
    /// checkpoint. The digests of that range cannot be compared if some have been deleted.
    pub fn plan_remaining_records(
        &mut self,
        records: FeedRecords,
        schema: &TableSchema,
    ) -> Result<PlannedRecords, ClientError> {
        let (start, mut end) = (self.resume, self.get_last_checkpoint());
        let count_rows = |x: &Checkpoint| x.routing.row_counts.iter().sum::<u64>();
        if count_rows(&start) + records.offsets.len() as u64 >= count_rows(&end) {
            return self.plan_records(records, schema);
        }
        let lane = usize::from(self.positions[1].end.offset < end.offset);
        if !records.offsets.is_empty() && !start.routing.has_independent_rows(&end.routing) {
            return Err(ClientError::invalid(format!(
                "a run of release 0.4 was interrupted while it saved several days in the offsets {} to {}, and some of those have been deleted, so the saved ones cannot be identified; the feed continues once all are deleted or skipped",
                start.offset,
                end.offset - 1
            )));
        }
        let (mut lanes, mut current) = ([Vec::new(), Vec::new()], start);
        let read_day = build_day_reader(&records.rows, schema);
        for (index, offset) in records.offsets.iter().enumerate() {
            current.offset = offset + 1;
            if current.routing.count_row(read_day(index)) == lane {
                let end = current;
                lanes[lane].push(UnsavedRow { index, end });
            }
        }
        drop(read_day);
        // With these counts, later processes find that the lagging lane lacks no row before `end`.
        match lanes[lane].last_mut() {
            Some(row) => row.end.routing.row_counts[lane] = end.routing.row_counts[lane],
            None => end.routing.row_counts[lane] = self.count_saved_rows(lane),
        }
        (self.current, self.unverified) = (end, Vec::new());
        Ok(PlannedRecords {
            records,
            lanes,
            end,
        })
    }

    /// Splits the next `records` into parts that each have independent rows.
    pub fn split_records(
        &self,
        mut records: FeedRecords,
        schema: &TableSchema,
    ) -> Vec<FeedRecords> {
        let mut routing = std::cmp::max_by_key(self.resume, self.current, |x| x.offset).routing;
        let (mut start, mut indexes) = (routing, Vec::new());
        let read_day = build_day_reader(&records.rows, schema);
        for (index, &offset) in records.offsets.iter().enumerate() {
            let previous = routing;
            if self.is_routed(&records, offset) {
                routing.route_row(read_day(index));
            }
            if !start.has_independent_rows(&routing) {
                start = previous;
                indexes.push(index);
            }
        }
        drop(read_day);
        let mut parts = Vec::from_iter(indexes.iter().rev().map(|x| records.split_off(*x)));
        parts.push(records);
        parts.reverse();
        parts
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
                        || (self.earlier_values.iter()).any(|(_, x)| x.has_same_values(saved))
                        // The texts of a later position cover these records.
                        || saved.lacks_texts() && !self.is_verified() && !self.lacks_texts()
                        || (self.current.remove_context(self.context_hash)).has_same_texts(saved)
                }
            }
    }

    fn verify_reached_checkpoints(&mut self) -> Result<(), ClientError> {
        while let Some(saved) = self.unverified.pop_if(|x| x.offset <= self.current.offset) {
            let is_routed = saved.offset > self.resume.offset;
            if !is_routed {
                self.current.routing = self.resume.routing;
            }
            if !self.has_same_records(&saved) || is_routed && self.current.routing != saved.routing
            {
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
        let read_day = build_day_reader(&records.rows, schema);
        let columns = &records.rows.columns;
        let (mut lanes, mut bytes) = ([Vec::new(), Vec::new()], Vec::new());
        for (index, &offset) in records.offsets.iter().enumerate() {
            let value_hash = hash_values(columns.iter(), index, &mut bytes);
            let text_hash = records
                .text_hashes
                .get(index)
                .copied()
                .unwrap_or(value_hash);
            if offset < self.current.offset {
                match (self.current).has_last_record(
                    offset,
                    text_hash,
                    records.get_timestamp(index),
                ) {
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
            let timestamp_ms = records.get_timestamp(index);
            (self.current).add_timestamp(timestamp_ms);
            if self.lacks_texts() {
                for (indexes, checkpoint) in &mut self.earlier_values {
                    let hash = hash_values(indexes.iter().map(|x| &columns[*x]), index, &mut bytes);
                    checkpoint.add_record(offset, hash, hash);
                }
            }
            if self.is_routed(&records, offset) {
                let lane = self.current.routing.route_row(read_day(index));
                if self.current.routing.row_counts[lane] > self.count_saved_rows(lane) {
                    lanes[lane].push(UnsavedRow {
                        index,
                        end: self.current,
                    });
                }
            }
            self.verify_reached_checkpoints()?;
            if self.current.offset == self.new_loaded_prefix.0 && self.is_verified() {
                self.new_loaded_prefix.1 = Some(self.current);
            }
        }
        drop(read_day);
        Ok(PlannedRecords {
            records,
            lanes,
            end: self.current,
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use tallyhouse_schema::{DataType, Role};

    use super::*;

    /// The offset and day of each record.
    type Source = Vec<(u64, i128)>;

    /// Plans what a writer would for `source`, and returns the base of each part with its rows.
    fn plan_source(
        positions: [LanePosition; 2],
        source: &Source,
    ) -> Vec<(Checkpoint, PlannedRecords)> {
        let schema =
            TableSchema::new(vec![Column::new("day", DataType::Date, Role::Time)]).unwrap();
        let mut cursor = FeedCursor::default();
        cursor.restart_at(Checkpoint::default(), positions).unwrap();
        let base = cursor.seek_to_offset(cursor.get_resume_offset()).unwrap();
        let unread = source.iter().filter(|(offset, _)| *offset >= base.offset);
        let (offsets, days): (Vec<_>, _) =
            unread.map(|(x, day)| (*x, Value::Integer(*day))).unzip();
        let index = offsets.partition_point(|x| *x < cursor.get_last_checkpoint().offset);
        let mut records = FeedRecords {
            rows: RowBatch {
                columns: vec![days],
            },
            offsets,
            ..FeedRecords::default()
        };
        let later_records = records.split_off(index);
        let mut parts = vec![(
            base,
            cursor.plan_remaining_records(records, &schema).unwrap(),
        )];
        for records in cursor.split_records(later_records, &schema) {
            let base = parts[parts.len() - 1].1.end;
            parts.push((base, cursor.plan_records(records, &schema).unwrap()));
        }
        parts
    }

    #[test]
    fn interrupted_runs_save_each_remaining_record_once_despite_deletions() {
        for seed in 0..2_000 {
            let (mut random, mut day) = (StdRng::seed_from_u64(seed), 100);
            let mut source = Source::from_iter((0..200).map(|offset| {
                day += [1, 5].get(random.random_range(0..80)).unwrap_or(&0);
                (
                    offset,
                    day + [-10, -10, 10].get(random.random_range(0..12)).unwrap_or(&0),
                )
            }));
            let (mut positions, mut save_counts) = ([LanePosition::default(); 2], [0; 200]);
            for run in (0..12).rev() {
                let parts = plan_source(positions, &source);
                // Each lane of the interrupted part saves any prefix of its rows.
                let last_index = random.random_range(0..parts.len().min(3));
                for (index, (base, planned)) in parts.into_iter().enumerate() {
                    for (lane, rows) in planned.lanes.iter().enumerate() {
                        let row_count = match index {
                            _ if run == 0 || index < last_index => rows.len(),
                            _ if index == last_index => random.random_range(0..=rows.len()),
                            _ => 0,
                        };
                        for &UnsavedRow { end, .. } in &rows[..row_count] {
                            positions[lane] = LanePosition::new(base, end, None);
                            save_counts[end.offset as usize - 1] += 1;
                        }
                    }
                }
                let end_offset = positions[0].end.offset.max(positions[1].end.offset);
                let first_offset = end_offset.saturating_sub(random.random_range(0..20));
                match random.random_range(0..3) {
                    0 => source.retain(|(offset, _)| *offset >= first_offset),
                    1 => source.retain(|_| random.random_ratio(9, 10)),
                    _ => {}
                }
            }
            assert!(save_counts.iter().all(|count| *count <= 1), "seed {seed}");
            let is_saved = |(offset, _): &(u64, i128)| save_counts[*offset as usize] == 1;
            assert!(source.iter().all(is_saved), "seed {seed}");
        }
    }

    /// An open bug of the positions that release 0.4 left: see `journal/bugs/deletion-between-lanes.md`.
    #[test]
    #[should_panic(expected = "the saved ones cannot be identified")]
    fn a_feed_continues_after_a_deletion_between_lanes_that_are_days_apart() {
        let source = Source::from_iter((0..).zip([20, 10, 21, 10, 22]));
        let (base, parts) = (
            Checkpoint::default(),
            plan_source(Default::default(), &source),
        );
        let end = parts[parts.len() - 1].1.end;
        let positions = [LanePosition::new(base, end, None), LanePosition::default()];
        let parts = plan_source(positions, &source[2..].to_vec());
        assert_eq!(parts[0].1.lanes.each_ref().map(Vec::len), [0, 1]);
    }

    #[test]
    fn a_loaded_prefix_counts_unless_a_lane_has_rows_of_it() {
        let source = Source::from_iter((0..5).map(|offset| (offset, 10)));
        let rows = &plan_source(Default::default(), &source)[1].1.lanes[0];
        let mut loaded_prefix = Checkpoint::default();
        loaded_prefix.offset = 3;
        for (end, expected) in [
            (Checkpoint::default(), 3),
            (rows[0].end, 1),
            (rows[4].end, 5),
        ] {
            let mut cursor = FeedCursor {
                loaded_prefix,
                ..FeedCursor::default()
            };
            let base = Checkpoint::default();
            let positions = [LanePosition::new(base, end, None), LanePosition::default()];
            cursor.restart_at(base, positions).unwrap();
            assert_eq!(cursor.get_resume_offset(), expected);
        }
    }

    #[test]
    fn the_texts_of_a_later_position_replace_the_values_of_one_without_texts() {
        let column = Column::new("day", DataType::Date, Role::Time);
        let schema = TableSchema::new(vec![column]).unwrap();
        let build_records = |days: [i128; 3], text_hashes: &[u64]| FeedRecords {
            rows: RowBatch {
                columns: vec![days.map(Value::Integer).into()],
            },
            offsets: vec![0, 1, 2],
            text_hashes: text_hashes.into(),
            ..FeedRecords::default()
        };
        let positions = [(0, &[7, 8, 9][..]), (1, &[])].map(|(lane, text_hashes)| {
            let records = build_records([20, 10, 20], text_hashes);
            let planned = FeedCursor::default().plan_records(records, &schema);
            LanePosition::new(
                Checkpoint::default(),
                planned.unwrap().lanes[lane].last().unwrap().end,
                None,
            )
        });
        for (text_hashes, is_accepted) in [([7, 8, 9], true), ([7, 0, 9], false)] {
            let mut cursor = FeedCursor::default();
            cursor.restart_at(Checkpoint::default(), positions).unwrap();
            let replay = cursor.plan_records(build_records([20, 11, 20], &text_hashes), &schema);
            assert_eq!(replay.is_ok(), is_accepted);
        }
    }

    #[test]
    fn a_position_without_texts_matches_its_values_in_an_earlier_schema() {
        let build_column = |name| Column::new(name, DataType::Integer, Role::Plain);
        let mut columns = vec![build_column("n"), build_column("v")];
        let earlier = TableSchema::new(columns.clone()).unwrap();
        columns[1].history.is_dropped = true;
        columns.extend([build_column("skipped"), build_column("v")]);
        let schemas = [earlier, TableSchema::new(columns).unwrap()];
        let build_records = |values: &[Option<i128>], text_hashes| FeedRecords {
            rows: RowBatch {
                columns: Vec::from_iter(
                    values
                        .iter()
                        .map(|x| vec![x.map_or(Value::Null, Value::Integer)]),
                ),
            },
            offsets: vec![0],
            text_hashes,
            ..FeedRecords::default()
        };
        let saved = build_records(&[Some(1), Some(2)], Vec::new());
        let saved = FeedCursor::default().plan_records(saved, &schemas[0]);
        let (base, end) = (Checkpoint::default(), saved.unwrap().end);
        for value in [2, 3] {
            let mut cursor = FeedCursor::new(&schemas);
            let positions = [LanePosition::new(base, end, None), LanePosition::default()];
            cursor.restart_at(base, positions).unwrap();
            let replay = build_records(&[Some(1), None, Some(7), Some(value)], vec![99]);
            assert_eq!(cursor.plan_records(replay, &schemas[1]).is_ok(), value == 2);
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
            let positions = [LanePosition::new(base, end, None), LanePosition::default()];
            cursor.restart_at(base, positions).unwrap();
            let replay = cursor.plan_records(build_records(7, 2), &schema);
            assert_eq!(replay.is_ok(), is_accepted, "context {saved_context}");
        }
    }
}
