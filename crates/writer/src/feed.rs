//! Exactly-once feeds. See `journal/feeds.md`.
//!
//! Each partition of a feed has a permanent session in each lane that it uses, and each batch saves the
//! source's position after its last row. A writer compares its source with the positions of its current
//! and its late rows, and then sends the rows that the sessions lack. If another process's batch is saved in place of its
//! own, it reads the positions again and repeats that for its unconfirmed records.

use std::{
    collections::VecDeque,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures::{
    FutureExt, Stream, StreamExt,
    future::{BoxFuture, OptionFuture, join, join_all},
    stream::FuturesOrdered,
};
use tallyhouse_client_types::ClientError;
use tallyhouse_connection::Connection;
use tallyhouse_ledger_types::{LaneId, LoadTag, PositionTag, Table, TableDefinition, TableName};
use tallyhouse_primitives::Digest;
use tallyhouse_row_noise::RowPositions;
use tallyhouse_schema::{RowBatch, TableSchema, Value};
use tokio::sync::{Semaphore, watch};

use crate::{
    LoadDetails, LoadRecords, LoadReport, RecordChange, SourceMarks,
    checkpoint::{Checkpoint, LanePosition, PositionCipher, hash_record},
    encoder::{BatchCutter, PackedBatch, TableEncoder},
    feed_cursor::{FeedCursor, FeedRecords, PlannedRecords},
    feed_sessions::FeedSessions,
    keyed::{Atomicity, FeedSession, KeyedWrite, KeyedWriter, OnConflict, report_missing_key},
    noise::RowIdentities,
    outcome::{BatchFailure, BatchOutcome},
    stream_lanes::StreamLanes,
};

/// The limit on the memory of the sent and unsaved rows of all partitions, packed and unpacked.
const MAX_BUFFERED_BYTES: usize = 256 << 20;
/// Leaves room for a partition in the feed's record.
const MAX_NAME_BYTES: usize = 512;
const MAX_PENDING_WRITES: usize = 32;
const MAX_WAITING_BATCHES: usize = 4;

/// A named source of one writer's rows in one table.
#[derive(Clone)]
pub struct Feed {
    pub(crate) encoder: Arc<TableEncoder>,
    name: String,
    buffer: Arc<Semaphore>,
    /// Saves all rows if the table has a primary key. Its lane replaces the stream lanes.
    keyed: Option<Arc<KeyedWriter>>,
    stream_lanes: Arc<StreamLanes>,
    /// The number of writers that have been opened.
    writer_count: Arc<AtomicUsize>,
    on_conflict: OnConflict,
}

/// Saves each record of one partition of a feed once.
pub struct FeedWriter {
    feed: Feed,
    partition: Option<String>,
    /// The links to the feed's record, until that has been saved.
    links: Option<Vec<LoadTag>>,
    nonce: [u8; 16],
    source: Digest,
    cipher: Arc<PositionCipher>,
    /// Identifies the position after the rows that have been passed to `feed.keyed`.
    keyed_position_tag: PositionTag,
    sessions: FeedSessions,
    /// For [`StreamLanes::find_fixed_lane`].
    lane_index: usize,
    cursor: FeedCursor,
    /// Stores [`FeedCursor::loaded_prefix`], if the source can be a file that was loaded without a key.
    prefix_marks: Option<SourceMarks<Checkpoint>>,
    /// All rows before it are saved.
    confirmed: Checkpoint,
    confirmed_offset: watch::Sender<u64>,
    /// See [`Self::allow_deletions`].
    allows_deletions: bool,
    /// Replaces `confirmed` as the base of positions.
    pinned_base: Option<Checkpoint>,
    /// The records after `confirmed`. The first ones have been sent, and each has one of `outcomes`.
    unconfirmed: VecDeque<PlannedRecords>,
    outcomes: FuturesOrdered<BoxFuture<'static, Vec<BatchOutcome>>>,
    report: LoadReport,
    /// Whether an input may end before the saved position, and so without being compared with it.
    pub allows_short_input: bool,
    /// Whether another process of the feed has saved rows since this writer was opened.
    has_concurrent_writer: bool,
}

fn describe_offset(offset: u64) -> String {
    format!("row {} (offset {offset})", offset + 1)
}

impl Feed {
    /// Opens the feed `name` of `table`. A write fails if the network saves nothing for `timeout`.
    pub async fn open(
        connection: &Arc<Connection>,
        table: &TableName,
        name: &str,
        timeout: Duration,
    ) -> Result<Self, ClientError> {
        if name.is_empty() {
            return Err(ClientError::invalid("the feed's name is empty"));
        }
        if name.len() > MAX_NAME_BYTES {
            return Err(ClientError::invalid(format!(
                "the feed's name has {} bytes, expected at most {MAX_NAME_BYTES}",
                name.len()
            )));
        }
        let encoder = TableEncoder::open(connection, table, timeout).await?;
        Ok(Self {
            keyed: KeyedWriter::from_encoder(&encoder),
            stream_lanes: StreamLanes::new(&encoder, 0),
            writer_count: Arc::default(),
            on_conflict: OnConflict::Fail,
            encoder,
            name: name.to_owned(),
            buffer: Arc::new(Semaphore::new(MAX_BUFFERED_BYTES)),
        })
    }

    /// Makes each row replace the one that its writer has with the same primary key.
    pub fn enable_upserts(&mut self) -> Result<(), ClientError> {
        self.keyed
            .as_ref()
            .ok_or_else(|| report_missing_key(self.table()))?;
        self.on_conflict = OnConflict::Replace;
        Ok(())
    }

    /// The table as it was when the feed was opened.
    pub fn table(&self) -> &Table {
        &self.encoder.table
    }

    /// Returns the definition after every completed `ALTER TABLE`. Later writes keep the columns of
    /// [`Self::table`], and omit the values of those that it has dropped.
    pub async fn read_current_definition(&self) -> Result<Arc<TableDefinition>, ClientError> {
        self.encoder.read_current_definition().await
    }

    /// Returns the index of the first row that the writer column or the retention forbids, and the cause.
    pub fn find_invalid_row(&self, rows: &RowBatch) -> Option<(usize, String)> {
        self.encoder.find_invalid_row(rows)
    }

    pub(crate) fn derive_secret(&self, partition: Option<&str>) -> Digest {
        let seed = self.encoder.client.key().to_seed();
        let input = (seed, self.table().id, &self.name, partition);
        Digest::hash_value("tallyhouse/feed-secret/v4", &input)
    }

    /// Records the name of the feed and its `partition`, and makes `links` find that record.
    async fn save_record(
        &self,
        partition: Option<&str>,
        links: &[LoadTag],
    ) -> Result<(), ClientError> {
        let records = self.open_records();
        let tag = records.derive_tag(&("feed", &self.name, partition));
        let tags = [links, &[tag]].concat();
        records.prefetch_loads(&tags).await?;
        for link in tags {
            if records.find_load(link).await?.is_none_or(|x| x.tag != tag) {
                let change = RecordChange {
                    tag,
                    details: LoadDetails::Feed {
                        name: self.name.clone(),
                        partition: partition.map(str::to_owned),
                    },
                    is_finished: false,
                    claims: Vec::new(),
                    links: links.to_vec(),
                    schema_version: None,
                };
                return records.save_change(change).await.map(drop);
            }
        }
        Ok(())
    }

    /// Returns the key's records in the feed's table.
    pub fn open_records(&self) -> LoadRecords {
        self.encoder.open_load_records()
    }

    /// Returns a writer that expects the records of `partition` from offset 0 on. A source without
    /// partitions has `None`.
    pub async fn open_writer(&self, partition: Option<&str>) -> Result<FeedWriter, ClientError> {
        let secret = self.derive_secret(partition);
        let nonce = Digest::hash_value("tallyhouse/feed-session/v4", &secret);
        let nonce = std::array::from_fn(|index| nonce.0[index]);
        let writer_index = self.writer_count.fetch_add(1, Ordering::Relaxed);
        (self.stream_lanes).set_max_lane_count((writer_index + 1).try_into().unwrap_or(u8::MAX));
        let feed_hash = hash_record(&self.derive_secret(None).0);
        let schemas = self.table().definition.list_schemas();
        let mut writer = FeedWriter {
            feed: self.clone(),
            partition: partition.map(str::to_owned),
            links: Some(Vec::new()),
            nonce,
            source: Digest::hash_value("tallyhouse/feed-source/v6", &(&self.name, partition)),
            cipher: PositionCipher::new(secret).into(),
            keyed_position_tag: PositionTag::default(),
            sessions: FeedSessions::new(self.encoder.clone(), nonce),
            lane_index: usize::from(feed_hash as u8) + writer_index,
            cursor: FeedCursor::new(&schemas.map_err(ClientError::invalid)?),
            prefix_marks: None,
            confirmed: Checkpoint::default(),
            confirmed_offset: watch::Sender::default(),
            allows_deletions: false,
            pinned_base: None,
            unconfirmed: VecDeque::new(),
            outcomes: FuturesOrdered::new(),
            report: LoadReport::default(),
            allows_short_input: false,
            has_concurrent_writer: false,
        };
        let open_marks = (partition.is_none() && self.keyed.is_none())
            .then(|| SourceMarks::open_partitions(self, vec![None]));
        let height = self.encoder.get_snapshot().header().height;
        let (marks, result) = join(
            OptionFuture::from(open_marks),
            writer.read_positions(height),
        )
        .await;
        writer.prefix_marks = result.and(marks.transpose())?;
        if let Some(prefix) = (writer.prefix_marks.as_ref()).and_then(|marks| marks.get_mark(0)) {
            writer.cursor.loaded_prefix = *prefix;
            writer.seek_to_offset(0)?;
        }
        Ok(writer)
    }
}

impl FeedWriter {
    /// That of the [`RowPositions`] of its rows, whose indexes are their offsets.
    pub fn source(&self) -> Digest {
        self.source
    }

    /// Returns the offset before which all rows are saved. Some later ones may be saved too.
    pub fn get_position(&self) -> u64 {
        self.cursor.get_resume_offset()
    }

    /// Returns whether `records` is only the saved record directly before [`Self::get_end_offset`].
    pub fn has_last_record(&self, records: &FeedRecords) -> bool {
        match (&records.offsets[..], &records.text_hashes[..]) {
            (&[offset], &[text_hash]) => {
                let checkpoint = self.cursor.get_last_checkpoint();
                checkpoint.has_last_record(offset, text_hash, records.get_timestamp(0))
            }
            _ => false,
        }
    }

    /// Makes the input start at `offset`: 0, [`Self::get_position`], or a pinned start. It may also
    /// have the record before that offset, which is then compared with the saved one.
    pub fn seek_to_offset(&mut self, offset: u64) -> Result<(), ClientError> {
        self.confirmed = self.cursor.seek_to_offset(offset)?;
        Ok(())
    }

    /// Returns the offset after the last saved row.
    pub fn get_end_offset(&self) -> u64 {
        self.cursor.get_last_checkpoint().offset
    }

    /// Declares a source that can delete records, and an input that starts at [`Self::get_position`].
    /// Its first item must have every record that remains before [`Self::get_end_offset`].
    ///
    /// A row is then sent only if the lanes of all unconfirmed rows can be found without the others.
    /// That costs a round trip through consensus for each day that has a late row.
    pub fn allow_deletions(&mut self) -> Result<(), ClientError> {
        // Another process may have read later records.
        (self.allows_deletions, self.allows_short_input) = (true, true);
        self.seek_to_offset(self.get_position())
    }

    /// Returns the offset before which [`Self::save_records`] has found all rows of its input saved.
    pub fn watch_confirmed_offset(&self) -> watch::Receiver<u64> {
        self.confirmed_offset.subscribe()
    }

    /// Declares an input whose fields may have been in other columns when they were saved. Equal texts
    /// then need the saved [`FeedRecords::context_hash`], and equal values need one that is not NULL in
    /// `shifted_columns`, unless that list is empty.
    pub fn require_same_context(&mut self, shifted_columns: Vec<usize>) {
        self.cursor.shifted_columns = Some(shifted_columns);
    }

    /// Declares that the records before `end_offset` are skipped because a load has saved their rows.
    /// Later runs then skip them too, even if this one saves no row.
    pub fn set_loaded_prefix(&mut self, end_offset: u64) {
        self.cursor.new_loaded_prefix = (end_offset, None);
    }

    /// Makes `links` find the feed's record, before the first row is sent.
    pub fn set_links(&mut self, links: Vec<LoadTag>) {
        self.links = Some(links);
    }

    /// Returns whether `input`, which has the columns of `schema`, starts with all saved records.
    pub async fn match_saved_records(
        &mut self,
        schema: &TableSchema,
        input: impl Stream<Item = Result<FeedRecords, ClientError>>,
    ) -> bool {
        let (mut input, mut cursor) = (pin!(input), self.cursor.clone());
        cursor.earlier_values.clear();
        while !cursor.is_verified() {
            let records = input.next().await.and_then(Result::ok);
            if records.is_none_or(|records| cursor.plan_records(records, schema).is_err()) {
                return false;
            }
        }
        true
    }

    /// Lets a later writer seek to this one's start, until a writer with another start saves rows.
    pub fn pin_start(&mut self) {
        self.pinned_base = Some(self.confirmed);
    }

    /// Saves the missing rows of `input`, and reports their number to `report_progress`. An error of
    /// `input` is returned once the rows before it are saved.
    pub async fn save_records(
        mut self,
        input: impl Stream<Item = Result<FeedRecords, ClientError>>,
        report_progress: impl Fn(u64),
    ) -> Result<LoadReport, ClientError> {
        let (mut input, mut end, mut record_count) = (pin!(input), None, 0);
        // A keyed feed has one unsaved write. The records that arrive meanwhile form the next one.
        let (mut waiting, mut waiting_count) = (Vec::new(), 0);
        let mut expects_remaining_records = self.allows_deletions && !self.cursor.is_verified();
        while end.is_none() || !self.outcomes.is_empty() {
            let has_capacity = (self.outcomes.is_empty()
                || self.unconfirmed.len() < MAX_PENDING_WRITES)
                && waiting_count < MAX_WAITING_BATCHES * self.feed.encoder.max_batch_rows;
            tokio::select! {
                biased;
                Some(outcomes) = self.outcomes.next() => {
                    self.handle_outcomes(outcomes).await?;
                    report_progress(self.report.row_count);
                }
                item = input.next(), if end.is_none() && has_capacity => {
                    match item.transpose() {
                        Ok(Some(mut records)) => {
                            records.check_shape(self.feed.encoder.schema().columns().len())?;
                            end = self.remove_invalid_records(&mut records).err().map(Err);
                            record_count += records.offsets.len() as u64;
                            if std::mem::take(&mut expects_remaining_records) {
                                // The records after an invalid one must not count as deleted.
                                end.take().transpose()?;
                                records = self.add_remaining_records(records).await?;
                            }
                            waiting_count += records.offsets.len();
                            waiting.push(records);
                        }
                        result => end = Some(result.map(drop)),
                    }
                }
            }
            if !waiting.is_empty() && (self.feed.keyed.is_none() || self.outcomes.is_empty()) {
                waiting_count = 0;
                let records = FeedRecords::concatenate(waiting.drain(..));
                self.add_records(records).await?;
            }
            self.confirmed_offset.send_replace(self.confirmed.offset);
        }
        self.save_loaded_prefix().await?;
        end.unwrap_or(Ok(()))?;
        if !self.allows_short_input {
            self.check_input_end()?;
        }
        Ok(LoadReport {
            row_count: record_count,
            skipped_row_count: record_count - self.report.row_count,
            ..self.report
        })
    }

    /// Checks `records` as [`Self::save_records`] does, and returns their missing rows instead of saving
    /// them. Call [`Self::check_input_end`] after the last ones.
    pub fn select_unsaved_rows(
        &mut self,
        mut records: FeedRecords,
    ) -> Result<RowBatch, ClientError> {
        self.remove_invalid_records(&mut records)?;
        let planned = (self.cursor).plan_records(records, self.feed.encoder.schema())?;
        let indexes = planned.lanes.iter().flatten().map(|row| row.index);
        Ok(planned.records.select_rows(indexes))
    }

    /// Fails if the records so far end before the saved ones.
    pub fn check_input_end(&self) -> Result<(), ClientError> {
        // The source may have grown after this writer had read its end.
        if self.has_concurrent_writer && !self.cursor.is_verified() {
            return Err(ClientError::unavailable(
                "another process of this feed has saved rows beyond the end of this input; run the feed again with the current input",
            ));
        }
        self.cursor.check_input_end()
    }

    /// Saves the prefix in a mark, unless the position of a row covers it.
    async fn save_loaded_prefix(&mut self) -> Result<(), ClientError> {
        let is_new = |x: &Checkpoint| self.report.row_count == 0 && x.offset > self.get_position();
        let prefix = self.cursor.new_loaded_prefix.1.filter(is_new);
        let select_later = |_, saved: Option<&Checkpoint>| {
            Ok(prefix.filter(|prefix| saved.is_none_or(|x| x.offset < prefix.offset)))
        };
        match &mut self.prefix_marks {
            Some(marks) => marks.update_marks(select_later).await,
            None => Ok(()),
        }
    }

    /// Continues the sessions from a state of at least `min_height`, and the cursor from `confirmed`.
    async fn read_positions(&mut self, min_height: u64) -> Result<(), ClientError> {
        let snapshot = self.feed.encoder.get_snapshot();
        let keyed_lane = (self.feed.keyed.as_ref())
            .map(|_| LaneId::for_upserts(snapshot.table.head.retention.as_ref()));
        let read = (self.sessions).read_positions(&self.cipher, keyed_lane, min_height);
        let (head, positions) = read.await?;
        self.report.record_state(self.sessions.height, head);
        self.keyed_position_tag = self.sessions.get_position_tag();
        self.cursor.restart_at(self.confirmed, positions)
    }

    /// Adds those of `records` that are before the end offset, and returns the others.
    async fn add_remaining_records(
        &mut self,
        mut records: FeedRecords,
    ) -> Result<FeedRecords, ClientError> {
        let index = (records.offsets).partition_point(|offset| *offset < self.get_end_offset());
        let later_records = records.split_off(index);
        let planned = (self.cursor).plan_remaining_records(records, self.feed.encoder.schema())?;
        self.enqueue_records(planned);
        self.send_records().await.map(|()| later_records)
    }

    async fn add_records(&mut self, records: FeedRecords) -> Result<(), ClientError> {
        let parts = match self.allows_deletions {
            true => (self.cursor).split_records(records, self.feed.encoder.schema()),
            false => vec![records],
        };
        for records in parts {
            let planned = (self.cursor).plan_records(records, self.feed.encoder.schema())?;
            self.enqueue_records(planned);
        }
        self.send_records().await
    }

    fn enqueue_records(&mut self, planned: PlannedRecords) {
        if self.unconfirmed.is_empty() && planned.lanes.iter().all(Vec::is_empty) {
            self.confirmed = planned.end;
        } else {
            self.unconfirmed.push_back(planned);
        }
    }

    fn can_send_records(&self) -> bool {
        let Some(next) = self.unconfirmed.get(self.outcomes.len()) else {
            return false;
        };
        let must_wait = self.allows_deletions
            && !self.outcomes.is_empty()
            && !(self.confirmed.routing).has_independent_rows(&next.end.routing);
        self.cursor.is_verified() && !must_wait && self.sessions.next_lane.is_none()
    }

    async fn send_records(&mut self) -> Result<(), ClientError> {
        while self.can_send_records() {
            if let Some(links) = self.links.take() {
                Box::pin(self.feed.save_record(self.partition.as_deref(), &links)).await?;
            }
            if let Some(keyed) = self.feed.keyed.clone() {
                let write = self.build_keyed_write();
                let rows = &self.unconfirmed[self.outcomes.len()].lanes[0];
                let offsets = Vec::from_iter(rows.iter().map(|x| x.end.offset - 1));
                let outcomes = async move {
                    let mut write = keyed.run_write(write).await;
                    if let Some((row, error)) = write.find_duplicate_row() {
                        error.message = format!("{}: {error}", describe_offset(offsets[row]));
                    }
                    write.into_outcomes()
                };
                self.outcomes.push_back(outcomes.boxed());
                continue;
            }
            self.sessions.next_lane = self.choose_next_lane().await;
            // A position covers the earlier rows of both lanes, so none is sent unless all are valid.
            let lanes = [self.pack_batches(0).await?, self.pack_batches(1).await?];
            let column_count = self.feed.encoder.schema().columns().len();
            let mut outcomes = Vec::new();
            for (is_late, batches) in [false, true].into_iter().zip(lanes) {
                for batch in batches {
                    let value_count = batch.row_count as usize * column_count;
                    let byte_count =
                        MAX_BUFFERED_BYTES.min(value_count * size_of::<Value>() + batch.rows.len());
                    let permit = self
                        .feed
                        .buffer
                        .clone()
                        .acquire_many_owned(byte_count as u32)
                        .await;
                    let sender = self.sessions.get_sender(is_late);
                    outcomes.push(
                        sender.send_batch(batch, permit.expect("the semaphore is never closed")),
                    );
                }
            }
            self.outcomes.push_back(join_all(outcomes).boxed());
        }
        Ok(())
    }

    /// Reports the current rows of the first unsent records, and returns the lane to which the feed moves
    /// after them.
    async fn choose_next_lane(&mut self) -> Option<LaneId> {
        let rows = &self.unconfirmed[self.outcomes.len()].lanes[0];
        let lanes = &self.feed.stream_lanes;
        let batches = rows.chunks(BatchCutter::get_max_stream_rows(&self.feed.encoder));
        let tickets = lanes.request_tickets(batches.map(|x| x.len() as u32).collect());
        if lanes.find_fixed_lane(self.lane_index).is_none() {
            tickets.await;
        }
        (lanes.find_fixed_lane(self.lane_index))
            .filter(|lane| *lane != self.sessions.lane && !rows.is_empty())
    }

    /// Returns the write of the first unsent records.
    fn build_keyed_write(&mut self) -> KeyedWrite {
        let planned = &self.unconfirmed[self.outcomes.len()];
        let rows = (planned.records).select_rows(planned.lanes[0].iter().map(|x| x.index));
        self.report.expired_row_count += self.feed.encoder.count_expired_rows(&rows).unwrap_or(0);
        let ends = Vec::from_iter(planned.lanes[0].iter().map(|x| x.end));
        let (cipher, base) = (
            self.cipher.clone(),
            self.pinned_base.unwrap_or(self.confirmed),
        );
        let session = FeedSession {
            nonce: self.nonce,
            position_tag: self.keyed_position_tag,
            build_position: Box::new(move |row| {
                cipher.encrypt_position(&LanePosition::new(base, ends[row], None))
            }),
        };
        if let Some(last_row) = rows.row_count().checked_sub(1) {
            self.keyed_position_tag = (session.build_position)(last_row).tag;
        }
        let mut write = KeyedWrite::new(rows, self.feed.on_conflict.clone(), Atomicity::Row);
        write.feed = Some(session);
        write
    }

    /// Returns the batches that the first unsent records have for one lane.
    async fn pack_batches(&mut self, lane_index: usize) -> Result<Vec<PackedBatch>, ClientError> {
        let (encoder, planned) = (&self.feed.encoder, &self.unconfirmed[self.outcomes.len()]);
        let unsaved = &planned.lanes[lane_index];
        let rows = planned.records.select_rows(unsaved.iter().map(|x| x.index));
        self.report.expired_row_count += encoder.count_expired_rows(&rows).unwrap_or(0);
        let (mut cutter, mut batches) = (BatchCutter::for_stream(encoder), Vec::new());
        for (first_row, rows) in cutter
            .add_rows(rows)?
            .into_iter()
            .chain(cutter.take_pending())
        {
            let batch_rows = &unsaved[first_row as usize..][..rows.row_count()];
            let identities = RowIdentities::Positions(RowPositions {
                source: self.source,
                indexes: Vec::from_iter(
                    batch_rows.iter().map(|x| planned.records.offsets[x.index]),
                ),
            });
            let is_last = lane_index == 0 && first_row as usize + batch_rows.len() == unsaved.len();
            let position = Some(self.cipher.encrypt_position(&LanePosition::new(
                self.pinned_base.unwrap_or(self.confirmed),
                batch_rows[batch_rows.len() - 1].end,
                self.sessions.next_lane.filter(|_| is_last),
            )));
            let draft = encoder.draft_batch(rows, identities, 0).await?;
            batches.push(PackedBatch {
                position,
                ..encoder.register_and_finalize(draft).await?
            });
        }
        Ok(batches)
    }

    /// Ends `records` before the first new row that the writer column or the retention forbids, and
    /// returns its error. No position covers that row, so it can be corrected.
    fn remove_invalid_records(&self, records: &mut FeedRecords) -> Result<(), ClientError> {
        let encoder = &self.feed.encoder;
        let is_new = |index: &usize| self.cursor.is_routed(records, records.offsets[*index]);
        let indexes = Vec::from_iter((0..records.offsets.len()).filter(is_new));
        let rows = match indexes.len() == records.offsets.len() {
            true => &records.rows,
            false => &records.select_rows(indexes.iter().copied()),
        };
        let Some((row, cause)) = encoder.find_invalid_row(rows) else {
            return Ok(());
        };
        let offset = records.offsets[indexes[row]];
        records.split_off(indexes[row]);
        Err(ClientError::invalid(format!(
            "{}: {cause}; correct or skip it",
            describe_offset(offset)
        )))
    }

    /// Counts the saved batches, and returns the first failure.
    fn record_outcomes(&mut self, outcomes: Vec<BatchOutcome>) -> Option<BatchFailure> {
        for receipt in outcomes.iter().flatten() {
            self.report.row_count += u64::from(receipt.row_count);
            self.report
                .record_state(receipt.height, receipt.head.clone());
        }
        outcomes.into_iter().find_map(Result::err)
    }

    /// `outcomes` are those of the first unconfirmed records.
    async fn handle_outcomes(&mut self, outcomes: Vec<BatchOutcome>) -> Result<(), ClientError> {
        let Some(failure) = self.record_outcomes(outcomes) else {
            self.confirmed = self
                .unconfirmed
                .pop_front()
                .expect("each outcome has records")
                .end;
            if self.outcomes.is_empty() {
                self.sessions.complete_move();
            }
            return self.send_records().await;
        };
        let height = failure.conflict_height.ok_or(failure.cause)?;
        self.has_concurrent_writer = true;
        // The rows of later failures are sent again too, whatever their cause.
        while let Some(outcomes) = self.outcomes.next().await {
            self.record_outcomes(outcomes);
        }
        let saved_height = self.report.state.as_ref().map_or(0, |(height, _)| *height);
        self.read_positions(height.max(saved_height)).await?;
        let planned = self.unconfirmed.drain(..);
        let records = FeedRecords::concatenate(planned.map(|planned| planned.records));
        self.add_records(records).await
    }
}
