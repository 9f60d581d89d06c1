//! Writes to a table with a primary key. See `journal/upserts.md`.
//!
//! Each batch is a compare-and-swap: it names the writer's key version at which its keys were looked up,
//! retracts the rows that it replaces, and adds the new ones. If another write comes first, the keys are
//! looked up again. All attempts have the same session and sequence, so at most one of them is saved.
//!
//! A saved batch also voids every unconfirmed one. So a write that could replace rows, but changes none,
//! saves one of them again. A load that skips equal rows first fences the writer's `DELETE`s too.

mod check;
mod index;
mod queue;
mod rows;

use std::{sync::Arc, time::Duration};

use tallyhouse_client_types::{CHANGED_COLUMNS_SQLSTATE, ClientError};
use tallyhouse_connection::{Connection, retry_until};
use tallyhouse_ledger_types::{
    FeedPosition, LaneId, LoadProgress, Operation, PositionTag, Privilege, SessionId, StateQuery,
    StateReader, Table, TableName, UpsertInfo,
};
use tallyhouse_primitives::Digest;
use tallyhouse_rpc::{ErrorCause, messages::state::HeaderChoice};
use tallyhouse_schema::{Layout, RowBatch};
use tallyhouse_storage::{MAX_BATCH_BYTES, get_max_batch_rows};
use tokio::{
    sync::{Mutex, Semaphore},
    time::Instant,
};

pub(crate) use self::queue::WriteQueue;
pub use self::{check::KeyCheck, rows::OnConflict};
use self::{
    index::{KeyIndex, KeyState},
    rows::{Resolution, RowCounts, hash_keys},
};
use crate::{
    DimensionValues, LoadReport, WriteError,
    encoder::{PackedBatch, TableEncoder, convert_batch_error, run_encoding},
    holders::{build_segment_queries, list_segments},
    lease::{LeaseHolder, LeaseScope, build_lease_queries},
    mutation::build_mutation,
    noise::RowIdentities,
    outcome::{BatchFailure, BatchOutcome, BatchReceipt},
    placement::{derive_load_id, format_load_id},
    receipt::SessionMark,
    sender::BatchSender,
    stream::{SESSION_USE_MS, compute_session_expiry_ms, wait_before_sending},
};

/// The lost races after which a batch takes the lease. A small one has the same chance as any other, and
/// the lease costs two transactions.
const MAX_LARGE_BATCH_LOSSES: usize = 2;
const MAX_SMALL_BATCH_LOSSES: usize = 8;
const MIN_LARGE_BATCH_ROWS: usize = 256;

/// Saves rows in a table with a primary key, one batch at a time. Keep it open: it has the key index.
pub struct KeyedWriter {
    encoder: Arc<TableEncoder>,
    load_id: u64,
    state: Mutex<WriterState>,
}

struct WriterState {
    index: KeyIndex,
    /// The nonce and the start of a session without an unconfirmed batch.
    session: Option<([u8; 16], u64)>,
    /// Falls if the Merkle paths of so many rows exceed a batch.
    row_limit: usize,
    /// Whether the last batch skipped a row, so that the next one probably needs a current state too.
    expects_skipped_rows: bool,
    /// Whether no batch that the writer signed before this one was opened can still be saved.
    has_fence: bool,
}

/// What a failed write may leave saved.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Atomicity {
    /// All rows or none, by this deadline. The encoder's snapshot is newer than the statement's start.
    Statement(Instant),
    Batch,
    /// Every row before one whose key exists.
    Row,
}

/// The session of a feed.
pub(crate) struct FeedSession {
    pub nonce: [u8; 16],
    /// That of the position before the next row.
    pub position_tag: PositionTag,
    /// Returns the position after the write's row with an index.
    pub build_position: Box<dyn Fn(usize) -> FeedPosition + Send + Sync>,
}

/// Rows to save, and the result so far.
pub(crate) struct KeyedWrite {
    rows: RowBatch,
    on_conflict: OnConflict,
    atomicity: Atomicity,
    pub feed: Option<FeedSession>,
    /// The index of the first of `rows` in the input of a repeatable load.
    first_input_row: Option<u64>,
    /// Its `row_count` is the index of the next row.
    report: LoadReport,
    receipts: Vec<BatchReceipt>,
    /// The key version of the last attempt at the next rows, and the most rows of any that can be saved.
    unconfirmed: Option<(u64, usize)>,
    /// A height at which another process has continued the feed.
    conflict_height: Option<u64>,
    error: Option<ClientError>,
}

impl KeyedWrite {
    pub fn new(rows: RowBatch, on_conflict: OnConflict, atomicity: Atomicity) -> Self {
        Self {
            rows,
            on_conflict,
            atomicity,
            feed: None,
            first_input_row: None,
            report: LoadReport::default(),
            receipts: Vec::new(),
            unconfirmed: None,
            conflict_height: None,
            error: None,
        }
    }

    /// Fails unless the `row_count` rows from `first_row` on are saved or skipped.
    fn check_rows(&self, first_row: u64, row_count: u64) -> Result<(), WriteError> {
        let sent_end = self.report.row_count + self.unconfirmed.map_or(0, |(_, x)| x as u64);
        let [saved_end, sent_end] =
            [self.report.row_count, sent_end].map(|x| x.saturating_sub(first_row).min(row_count));
        let [saved_rows, unconfirmed_rows] = [0..saved_end, saved_end..sent_end]
            .map(|x| Vec::from_iter((!x.is_empty()).then_some(x)));
        match self.error.clone().filter(|_| saved_end < row_count) {
            Some(cause) => Err(WriteError {
                cause,
                saved_rows,
                unconfirmed_rows,
            }),
            None => Ok(()),
        }
    }

    pub fn into_result(self) -> Result<(LoadReport, Vec<BatchReceipt>), WriteError> {
        self.check_rows(0, self.rows.row_count() as u64)?;
        Ok((self.report, self.receipts))
    }

    /// Returns the index of the row whose key exists, and its error, if that ended the write.
    pub fn find_duplicate_row(&mut self) -> Option<(usize, &mut ClientError)> {
        let error =
            (self.error.as_mut()).filter(|x| x.sqlstate == rows::UNIQUE_VIOLATION_SQLSTATE)?;
        (self.atomicity == Atomicity::Row).then_some((self.report.row_count as usize, error))
    }

    pub fn into_outcomes(self) -> Vec<BatchOutcome> {
        let failure = self.error.map(|cause| BatchFailure {
            cause,
            is_unconfirmed: self.unconfirmed.is_some(),
            conflict_height: self.conflict_height,
        });
        Vec::from_iter(self.receipts.into_iter().map(Ok).chain(failure.map(Err)))
    }

    fn get_deadline(&self) -> Option<Instant> {
        match self.atomicity {
            Atomicity::Statement(deadline) => Some(deadline),
            Atomicity::Batch | Atomicity::Row => None,
        }
    }

    fn record_rows(&mut self, counts: RowCounts) {
        self.report.row_count += counts.row_count as u64;
        self.report.skipped_row_count += counts.skipped_count as u64;
        self.report.expired_row_count += counts.expired_count;
        self.unconfirmed = None;
    }
}

/// The attempts at one batch.
struct Attempts {
    nonce: [u8; 16],
    expires_at_ms: u64,
    deadline: Instant,
    min_height: u64,
    /// Whether the next state must include every write that has completed.
    needs_barrier: bool,
    /// For each sent attempt: the mark after it, and its effect.
    sent: Vec<(SessionMark, RowCounts)>,
    lease: LeaseHolder,
}

impl KeyedWriter {
    /// Opens the table `name`. A write fails if the network saves nothing of it for `timeout`.
    pub async fn open(
        connection: &Arc<Connection>,
        name: &TableName,
        timeout: Duration,
    ) -> Result<Arc<Self>, ClientError> {
        Self::open_load(connection, name, timeout, None).await
    }

    /// As [`Self::open`]. New rows get the same load id in each run with the same `input_id`.
    pub async fn open_load(
        connection: &Arc<Connection>,
        name: &TableName,
        timeout: Duration,
        input_id: Option<Digest>,
    ) -> Result<Arc<Self>, ClientError> {
        let encoder = TableEncoder::open(connection, name, timeout).await?;
        let load_id = input_id.map_or_else(rand::random, |id| derive_load_id(connection, id));
        Self::with_load_id(&encoder, load_id).ok_or_else(|| report_missing_key(&encoder.table))
    }

    /// Returns `None` if the table has no primary key.
    pub(crate) fn from_encoder(encoder: &Arc<TableEncoder>) -> Option<Arc<Self>> {
        Self::with_load_id(encoder, rand::random())
    }

    fn with_load_id(encoder: &Arc<TableEncoder>, load_id: u64) -> Option<Arc<Self>> {
        encoder.schema().has_primary_key().then(|| {
            Arc::new(Self {
                encoder: encoder.clone(),
                load_id,
                state: Mutex::new(WriterState {
                    index: KeyIndex::default(),
                    session: None,
                    row_limit: encoder.max_batch_rows,
                    expects_skipped_rows: false,
                    has_fence: false,
                }),
            })
        })
    }

    /// The table as it was when the writer was opened.
    pub fn table(&self) -> &Table {
        &self.encoder.table
    }

    /// Returns the rows of a full batch.
    pub fn get_batch_rows(&self) -> usize {
        self.encoder.max_batch_rows
    }

    /// Checks that `values`, those of a whole input, fit in the dictionaries.
    pub async fn check_dimensions(&self, values: DimensionValues) -> Result<(), ClientError> {
        values.check_encoder(&self.encoder).await.map(drop)
    }

    /// Saves `rows` in order. Each batch is atomic.
    pub async fn save_rows(
        &self,
        rows: RowBatch,
        on_conflict: OnConflict,
    ) -> Result<LoadReport, WriteError> {
        let write = self.run_write(KeyedWrite::new(rows, on_conflict, Atomicity::Batch));
        Ok(write.await.into_result()?.0)
    }

    /// As [`Self::save_rows`], for the rows from index `first_row` on of the input that [`Self::open_load`]
    /// named. This writer has saved all earlier ones. A later [`OnConflict::SkipEqual`] of that input skips them.
    pub async fn save_input_rows(
        &self,
        rows: RowBatch,
        first_row: u64,
        on_conflict: OnConflict,
    ) -> Result<LoadReport, WriteError> {
        let write = KeyedWrite {
            first_input_row: Some(first_row),
            ..KeyedWrite::new(rows, on_conflict, Atomicity::Batch)
        };
        Ok(self.run_write(write).await.into_result()?.0)
    }

    pub(crate) async fn run_write(&self, mut write: KeyedWrite) -> KeyedWrite {
        write.report.load_id = Some(format_load_id(self.load_id));
        write.error = Box::pin(self.save_batches(&mut write)).await.err();
        // A duplicate key reports a state too.
        write.error =
            (write.error).and_then(|x| self.encoder.client.record_outcome(Err::<(), _>(x)).err());
        write
    }

    /// Fills in the writer, and checks each value. `first_row` is for errors.
    fn prepare_rows(&self, rows: &mut RowBatch, first_row: u64) -> Result<(), ClientError> {
        let (encoder, convert_error) = (&self.encoder, |x| convert_batch_error(x, first_row));
        if rows.columns.len() == encoder.schema().columns().len() {
            encoder.fill_writer_column(rows).map_err(convert_error)?;
        }
        encoder.validate_rows(rows).map_err(convert_error)?;
        encoder.count_expired_rows(rows).map_err(convert_error)?;
        Ok(())
    }

    async fn save_batches(&self, write: &mut KeyedWrite) -> Result<(), ClientError> {
        let encoder = &self.encoder;
        self.prepare_rows(&mut write.rows, 0)?;
        while write.report.row_count < write.rows.row_count() as u64 {
            let mut state = wait_before_sending(write.get_deadline(), self.state.lock()).await?;
            let now_ms = encoder.client.clock().now_ms();
            // It is restored only after an outcome, so that a cancelled write leaves none.
            let session =
                (state.session.take()).filter(|(_, start_ms)| now_ms < start_ms + SESSION_USE_MS);
            let nonce = u128::from(rand::random::<u64>()) << u64::BITS | u128::from(self.load_id);
            let session = session.unwrap_or((nonce.to_be_bytes(), now_ms));
            let (nonce, expires_at_ms) = match &write.feed {
                Some(feed) => (feed.nonce, SessionId::NEVER_EXPIRES),
                None => (
                    session.0,
                    compute_session_expiry_ms(session.1, encoder.timeout),
                ),
            };
            let mut attempts = Attempts {
                nonce,
                expires_at_ms,
                deadline: write
                    .get_deadline()
                    .unwrap_or(Instant::now() + encoder.timeout),
                min_height: encoder.client.get_write_height()?,
                needs_barrier: state.expects_skipped_rows && write.get_deadline().is_none(),
                sent: Vec::new(),
                lease: LeaseHolder::new(encoder.table.id, LeaseScope::OwnKey),
            };
            let result = self.save_batch(&mut state, write, &mut attempts).await;
            attempts
                .lease
                .release(&encoder.client, attempts.deadline)
                .await;
            state.session = write.unconfirmed.is_none().then_some(session);
            result?;
        }
        Ok(())
    }

    /// Saves or skips at least one of the next rows of `write`.
    async fn save_batch(
        &self,
        writer: &mut WriterState,
        write: &mut KeyedWrite,
        attempts: &mut Attempts,
    ) -> Result<(), ClientError> {
        let (encoder, first_row) = (&self.encoder, write.report.row_count as usize);
        let is_statement = write.get_deadline().is_some();
        loop {
            let start = Instant::now();
            let row_limit = if is_statement {
                write.rows.row_count()
            } else {
                writer.row_limit
            };
            let rows = Arc::new(write.rows.copy_rows(first_row..first_row + row_limit));
            let index = Mutex::new(&mut writer.index);
            let first_input_row = write.first_input_row.map(|x| x + first_row as u64);
            let on_conflict = &write.on_conflict;
            let look_up =
                || self.resolve_rows(&index, attempts, rows.clone(), first_input_row, on_conflict);
            let (state, mut resolution) = retry_until(attempts.deadline, look_up).await?;
            let (table, height) = (&state.table.table, state.table.header().height);
            if (write.feed.as_ref())
                .is_some_and(|x| x.position_tag != state.mark.get_tip().position_tag)
            {
                write.conflict_height = Some(height);
                return Err(ClientError::unavailable(
                    "another process has continued the feed",
                ));
            }
            // A refusal proves nothing, so only the signed state says what became of earlier attempts.
            let saved = attempts.sent.iter().find(|(mark, ..)| *mark == state.mark);
            if let Some(&(_, counts)) = saved {
                write.record_rows(counts);
                return self.record_state(&mut write.report, &state).await;
            }
            (write.unconfirmed).take_if(|(version, _)| *version < state.history.version);
            if is_statement && table.definition.schema != *encoder.stored_schema() {
                let message = "ALTER TABLE changed the columns during the statement";
                return Err(
                    ClientError::unavailable(message).with_sqlstate(CHANGED_COLUMNS_SQLSTATE)
                );
            }
            // A batch has the vectors of the current schema, so `ADD COLUMN` can lower its limit.
            let layout = Layout::new(&table.definition.schema);
            let max_rows = get_max_batch_rows(encoder.client.genesis().geometry(), &layout);
            if !is_statement && rows.row_count() > max_rows {
                writer.row_limit = max_rows;
                continue;
            }
            // Replicas check the rows that a batch replaces, but none that it only reads.
            writer.expects_skipped_rows = resolution.counts.skipped_count > 0;
            if (writer.expects_skipped_rows || resolution.error.is_some())
                && !is_statement
                && !attempts.needs_barrier
            {
                attempts.needs_barrier = true;
                continue;
            }
            let counts @ RowCounts { row_count, .. } = resolution.counts;
            if let Some(error) = resolution
                .error
                .take()
                .filter(|_| row_count == 0 || write.atomicity != Atomicity::Row)
            {
                return Err(error);
            }
            // Afterwards no earlier `DELETE` or `UPDATE` of the writer, from whichever machine, can change
            // the equal rows.
            if resolution.has_equal_rows && !writer.has_fence {
                let fence = vec![Operation::FenceWrites { table: table.id }];
                let header = encoder.client.execute_transaction(fence, attempts.deadline);
                (attempts.min_height, writer.has_fence) = (header.await?.height, true);
                continue;
            }
            let progress = first_input_row
                .map(|x| LoadProgress {
                    row_count: x + row_count as u64,
                    ..LoadProgress::default()
                })
                .filter(|x| x.row_count > state.confirmed_count);
            let revision_count = resolution.revisions.row_count();
            if revision_count == 0 {
                if let Some(progress) = progress {
                    self.record_progress(progress, attempts.deadline).await?;
                }
                write.record_rows(counts);
                return self.record_state(&mut write.report, &state).await;
            }
            if state.is_paused {
                attempts.min_height = height + 1;
                continue;
            }
            let report_size = |limit: String| {
                ClientError::invalid(format!(
                    "the INSERT exceeds the {limit} of an atomic batch; use load"
                ))
            };
            if revision_count > max_rows {
                return Err(report_size(format!("{max_rows} rows")));
            }
            let batch = self.pack_batch(&state, resolution, progress);
            let mut batch = wait_before_sending(write.get_deadline(), batch).await??;
            let fitting_count = row_count * (MAX_BATCH_BYTES / 4 * 3) / batch.rows.len();
            if row_count == row_limit && !is_statement || fitting_count < row_count {
                writer.row_limit = fitting_count.clamp(1, max_rows);
            }
            match batch.rows.len() > MAX_BATCH_BYTES {
                true if is_statement || row_count == 1 => {
                    return Err(report_size(format!("{MAX_BATCH_BYTES} bytes")));
                }
                true => continue,
                false => {}
            }
            batch.position =
                (write.feed.as_ref()).map(|x| (x.build_position)(first_row + row_count - 1));
            let id =
                SessionId::for_upserts(state.mark.lane, attempts.expires_at_ms, attempts.nonce);
            let config = encoder.build_sender_config(state.mark.lane, id);
            let mut mark = state.mark;
            mark.advance(mark.lane, &config.describe_batch(mark.get_tip(), &batch).1)?;
            attempts.sent.push((mark, counts));
            let earlier_attempts = write.unconfirmed;
            let earlier_count = earlier_attempts.map_or(0, |(_, count)| count);
            write.unconfirmed = Some((state.history.version, row_count.max(earlier_count)));
            let permit = Arc::new(Semaphore::new(1))
                .try_acquire_owned()
                .expect("the semaphore is new");
            let outcome = BatchSender::continue_session(config, state.mark, height)
                .send_batch_until(batch, permit, attempts.deadline);
            match outcome.await {
                Ok(receipt) => {
                    write.record_rows(counts);
                    write
                        .report
                        .record_state(receipt.height, receipt.head.clone());
                    write.receipts.push(receipt);
                    if let Some(feed) = &mut write.feed {
                        feed.position_tag = mark.get_tip().position_tag;
                    }
                    return Ok(());
                }
                Err(BatchFailure {
                    conflict_height: Some(height),
                    ..
                }) => attempts.min_height = height,
                Err(BatchFailure { cause, .. })
                    if cause.cause == Some(ErrorCause::RowRetracted) =>
                {
                    attempts.needs_barrier = true
                }
                Err(failure) => {
                    if !failure.is_unconfirmed {
                        write.unconfirmed = earlier_attempts;
                    }
                    if failure.cause.sqlstate != CHANGED_COLUMNS_SQLSTATE {
                        return Err(failure.cause);
                    }
                }
            }
            let max_loss_count = match row_count >= MIN_LARGE_BATCH_ROWS {
                true => MAX_LARGE_BATCH_LOSSES,
                false => MAX_SMALL_BATCH_LOSSES,
            };
            if attempts.sent.len() >= max_loss_count {
                let height =
                    attempts
                        .lease
                        .acquire(&encoder.client, start.elapsed(), attempts.deadline);
                attempts.min_height = height.await?.max(attempts.min_height);
            }
        }
    }

    /// Confirms the first rows of the load's input without a batch.
    async fn record_progress(
        &self,
        progress: LoadProgress,
        deadline: Instant,
    ) -> Result<(), ClientError> {
        let client = &self.encoder.client;
        let operation = Operation::RecordKeyedLoad {
            table: self.encoder.table.id,
            load_id: self.load_id,
            progress,
        };
        let header = client.execute_transaction(vec![operation], deadline);
        client.advance_write_height(header.await?.height)
    }

    /// Makes later reads of this client see `state`, as a receipt does.
    async fn record_state(
        &self,
        report: &mut LoadReport,
        state: &KeyState,
    ) -> Result<(), ClientError> {
        let (height, head) = (state.table.header().height, &state.table.table.head);
        report.record_state(height, head.clone());
        self.encoder.client.advance_write_height(height)?;
        self.encoder
            .client
            .advance_marks(height, vec![head.clone()])
            .await
            .map(drop)
    }

    async fn read_state(
        &self,
        attempts: &Attempts,
        on_conflict: &OnConflict,
    ) -> Result<KeyState, ClientError> {
        let (encoder, client) = (&self.encoder, &self.encoder.client);
        let mut header = client.choose_recent_header(
            false,
            attempts
                .min_height
                .max(encoder.get_snapshot().header().height),
        );
        if attempts.needs_barrier
            && let HeaderChoice::Latest {
                min_height,
                min_timestamp_ms,
                ..
            } = &mut header
        {
            let current = client.find_current_minimum(attempts.deadline).await;
            *min_height = current.height.max(*min_height);
            *min_timestamp_ms = current.timestamp_ms.max(*min_timestamp_ms);
        }
        let snapshot = encoder.refresh_snapshot(header, attempts.deadline).await?;
        let (table, writer) = (snapshot.table.id, client.identity());
        let lane = LaneId::for_upserts(snapshot.table.head.retention.as_ref());
        let session = SessionId::for_upserts(lane, attempts.expires_at_ms, attempts.nonce);
        let mut queries = build_segment_queries(&snapshot.table, writer);
        queries.extend([
            StateQuery::Contribution { table, writer },
            StateQuery::Session {
                table,
                writer,
                session,
            },
        ]);
        queries.extend(build_lease_queries(&snapshot.table, writer));
        let progress_id = (on_conflict.get_input_id())
            .map(|id| SessionId::for_keyed_load(derive_load_id(client, id)));
        queries.extend(progress_id.map(|id| StateQuery::Reservation { table, writer, id }));
        let read = client.read_state(
            HeaderChoice::AtHeight(snapshot.header().height),
            queries,
            |state| {
                let mark = state.get_session(table, writer, session);
                let history = state.get_contribution(table, writer).key_history;
                let load = progress_id.and_then(|id| state.find_finished_load(table, writer, id));
                (
                    list_segments(state, &snapshot.table),
                    load.map_or(0, |x| x.origin.get_progress().row_count),
                    history,
                    mark,
                    (attempts.lease).is_paused((state, snapshot.header()), &snapshot.table, writer),
                    state.check_privilege(table, writer, Privilege::Update),
                )
            },
        );
        let read = read.await?;
        let (segments, confirmed_count, history, mark, is_paused, update_privilege) = read.value;
        Ok(KeyState {
            table: snapshot,
            evidence: read.evidence,
            segments,
            history,
            mark: mark.unwrap_or(SessionMark::new(lane)),
            is_paused,
            update_privilege,
            confirmed_count,
        })
    }

    /// Returns a recent state, and the effect that `rows` have on it.
    async fn resolve_rows(
        &self,
        index: &Mutex<&mut KeyIndex>,
        attempts: &Attempts,
        rows: Arc<RowBatch>,
        first_input_row: Option<u64>,
        on_conflict: &OnConflict,
    ) -> Result<(KeyState, Resolution), ClientError> {
        let (encoder, client) = (self.encoder.clone(), &self.encoder.client);
        let (state, keys) = (
            self.read_state(attempts, on_conflict).await?,
            hash_keys(encoder.schema(), &rows),
        );
        let confirmed_count = state.count_confirmed_rows(first_input_row, keys.len());
        let mut index = index.lock().await;
        let positions = (index.find_keys(client, &state, &rows, &keys[confirmed_count..])).await?;
        let parts = state.fetch_rows(client, &positions).await?;
        let (table, on_conflict) = (state.table.clone(), on_conflict.clone());
        let can_update = state.update_privilege.is_ok();
        let resolution = run_encoding(keys.len(), move || {
            on_conflict.resolve_rows(
                (&table, parts, confirmed_count),
                (encoder.schema(), &rows),
                &keys,
                can_update,
                encoder.client.clock().now_ms(),
            )
        });
        Ok((state, resolution.await??))
    }

    async fn pack_batch(
        &self,
        state: &KeyState,
        resolution: Resolution,
        progress: Option<LoadProgress>,
    ) -> Result<PackedBatch, ClientError> {
        let Resolution {
            parts,
            seeds,
            revisions,
            ..
        } = resolution;
        if !parts.is_empty() {
            state.update_privilege.clone()?;
        }
        let identities = RowIdentities::Revisions(seeds);
        let draft = self.encoder.draft_batch(revisions, identities, 0).await?;
        let batch = self.encoder.register_and_finalize(draft).await?;
        let upsert = UpsertInfo {
            progress,
            key_version: state.history.version,
            replaced_count: parts.iter().map(|x| x.offsets.len() as u32).sum(),
        };
        let mutation = build_mutation(&state.evidence, parts, Some(batch.rows));
        Ok(PackedBatch {
            rows: mutation.pack(&state.table.table.definition.schema),
            schema: None,
            upsert: Some(upsert),
            ..batch
        })
    }
}

pub(crate) fn report_missing_key(table: &Table) -> ClientError {
    ClientError::invalid(format!(
        "an upsert needs a PRIMARY KEY, and table {:?} has none",
        table.definition.name.name
    ))
}
