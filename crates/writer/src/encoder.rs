//! Turning rows into packed batches, with the dictionary registrations that they need.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tallyhouse_client_types::{ClientError, TableSnapshot};
use tallyhouse_connection::{Connection, retry_until};
use tallyhouse_ledger_types::{
    FeedPosition, LaneId, Privilege, Rejection, SessionId, Table, TableDefinition, TableName,
    UpsertInfo,
};
use tallyhouse_rpc::messages::state::HeaderChoice;
use tallyhouse_schema::{
    BatchError, Dictionaries, Encoding, Layout, Role, RowBatch, TableSchema, Value,
};
use tallyhouse_storage::{MAX_BATCH_BYTES, get_max_batch_rows};
use tokio::time::Instant;

use crate::{
    DimensionValues, LoadRecords, draft::DraftBatch, fence::fence_abandoned_writes,
    find_invalid_writer, noise::RowIdentities, registration::Registration,
    retention::count_expired_rows, sender::SenderConfig,
};

/// Leaves room in a batch for the description of each vector.
const MAX_ESTIMATED_BYTES: usize = MAX_BATCH_BYTES - (1 << 20);
/// Upper bounds on the packed size of a digit or code, an integer identifier and a text's encoding.
const DIGIT_BYTES: usize = 3;
const IDENTIFIER_BYTES: usize = 17;
const TEXT_BYTES: usize = 36;
/// Smaller batches are encoded on the calling task.
const MIN_BLOCKING_ROWS: usize = 512;
/// Several lanes save a larger write in parallel. One block holds the commitments of twice as many pages,
/// however many columns are added during a stream.
const MAX_STREAM_BATCH_PAGES: usize = 4;

/// Rows that are ready to be signed.
#[derive(Clone, Default)]
pub(crate) struct PackedBatch {
    /// That of `rows`, in which the columns that they omit are dropped. A mutation has none.
    pub schema: Option<Arc<TableSchema>>,
    /// See [`BatchPreconditions`](tallyhouse_ledger_types::BatchPreconditions).
    pub schema_version: u16,
    pub rows: Bytes,
    pub row_count: u32,
    /// A height at which every dictionary code of the rows is registered.
    pub min_height: u64,
    /// Set if the rows belong to a feed.
    pub position: Option<FeedPosition>,
    pub upsert: Option<UpsertInfo>,
}

/// The part of the write path that is specific to one table.
pub(crate) struct TableEncoder {
    pub client: Arc<Connection>,
    /// The table when the encoder was opened, without its hidden columns.
    pub table: Table,
    pub stored_definition: Arc<TableDefinition>,
    pub max_batch_rows: usize,
    pub timeout: Duration,
    snapshot: Mutex<Arc<TableSnapshot>>,
    /// When the table was last read.
    snapshot_time: Mutex<Instant>,
    /// When a state last had the snapshot's schema. It is `None` once a later one has had another.
    pub schema_time: Mutex<Option<Instant>>,
    /// Held during [`Self::check_schema`].
    pub schema_check_lock: tokio::sync::Mutex<()>,
    /// Shared by the drafts since the last registration.
    pub provisional_dictionaries: Mutex<Dictionaries>,
    pub registration: tokio::sync::Mutex<Registration>,
    /// The new values of the small writes that wait for `registration`.
    pub waiting_values: Mutex<Vec<Weak<DimensionValues>>>,
}

/// Converts an error about a batch whose first row has the index `first_row` in the input.
pub(crate) fn convert_batch_error(mut error: BatchError, first_row: u64) -> ClientError {
    if let BatchError::InvalidValue { row, .. } = &mut error {
        *row += first_row as usize;
    }
    ClientError::invalid(error)
}

impl TableEncoder {
    /// Reads the table, and checks that the client may insert into it.
    pub async fn open(
        client: &Arc<Connection>,
        name: &TableName,
        timeout: Duration,
    ) -> Result<Arc<Self>, ClientError> {
        let deadline = Instant::now() + timeout;
        fence_abandoned_writes(client, deadline).await?;
        let header = client.choose_current_header(false, deadline).await;
        let snapshot = retry_until(deadline, || client.read_table(name, header)).await?;
        if !snapshot.access.can_insert {
            let (requester, table) = (client.identity(), name.name.clone());
            return Err(Rejection::MissingGrant {
                requester,
                privilege: Privilege::Insert,
                table,
            }
            .into());
        }
        Ok(Self::new(
            client,
            snapshot.table.clone(),
            Arc::new(snapshot),
            timeout,
        ))
    }

    /// Returns an encoder like one that was opened when the table's schema had `version`.
    pub fn select_schema_version(&self, version: usize) -> Result<Arc<Self>, ClientError> {
        let mut table = Table {
            definition: self.stored_definition.clone(),
            ..self.table.clone()
        };
        let definition = Arc::make_mut(&mut table.definition);
        let schemas = definition.list_schemas().map_err(ClientError::invalid)?;
        definition.schema = schemas
            .into_iter()
            .nth(version)
            .ok_or(Rejection::SchemaChanged)?;
        definition.alterations.earlier_schemas.truncate(version);
        Ok(Self::new(
            &self.client,
            table,
            self.get_snapshot(),
            self.timeout,
        ))
    }

    pub fn new(
        client: &Arc<Connection>,
        table: Table,
        snapshot: Arc<TableSnapshot>,
        timeout: Duration,
    ) -> Arc<Self> {
        let layout = Layout::new(&table.definition.schema);
        Arc::new(Self {
            client: client.clone(),
            table: table.to_input_table(),
            stored_definition: table.definition,
            max_batch_rows: get_max_batch_rows(client.genesis().geometry(), &layout),
            timeout,
            snapshot: Mutex::new(snapshot),
            snapshot_time: Mutex::new(Instant::now()),
            schema_time: Mutex::new(Some(Instant::now())),
            schema_check_lock: Default::default(),
            provisional_dictionaries: Mutex::default(),
            registration: tokio::sync::Mutex::new(Registration::new()),
            waiting_values: Mutex::default(),
        })
    }

    /// That of the rows which the encoder takes.
    pub fn schema(&self) -> &TableSchema {
        &self.table.definition.schema
    }

    /// That of the rows which it packs.
    pub fn stored_schema(&self) -> &TableSchema {
        &self.stored_definition.schema
    }

    pub fn get_snapshot(&self) -> Arc<TableSnapshot> {
        self.snapshot.lock().clone()
    }

    pub fn get_snapshot_age(&self) -> Duration {
        self.snapshot_time.lock().elapsed()
    }

    /// Replaces the snapshot if `snapshot`, which is of the same table, is newer.
    pub fn advance_snapshot(&self, snapshot: Arc<TableSnapshot>) {
        *self.snapshot_time.lock() = Instant::now();
        *self.schema_time.lock() = Some(Instant::now());
        let mut current = self.snapshot.lock();
        if snapshot.header().height > current.header().height {
            *current = snapshot;
        }
    }

    pub fn open_load_records(&self) -> LoadRecords {
        let height = self.get_snapshot().header().height;
        LoadRecords::new(&self.client, self.table.id, height, self.timeout)
    }

    pub fn build_sender_config(self: &Arc<Self>, lane: LaneId, session: SessionId) -> SenderConfig {
        SenderConfig {
            encoder: self.clone(),
            client: self.client.clone(),
            table: self.table.id,
            lane,
            session,
            max_request_rows: self.max_batch_rows,
            window: None,
            compares_content: true,
            timeout: self.timeout,
        }
    }

    /// Packs `rows`, and registers nothing. `first_row` is for errors.
    pub async fn draft_batch(
        self: &Arc<Self>,
        mut rows: RowBatch,
        identities: RowIdentities,
        first_row: u64,
    ) -> Result<DraftBatch, ClientError> {
        let (encoder, row_count) = (self.clone(), rows.row_count());
        let encode = move || {
            encoder.fill_writer_column(&mut rows)?;
            encoder.count_expired_rows(&rows)?;
            encoder.encode_rows(rows, identities)
        };
        (run_encoding(row_count, encode).await?).map_err(|x| convert_batch_error(x, first_row))
    }

    /// See [`count_expired_rows`].
    pub fn count_expired_rows(&self, rows: &RowBatch) -> Result<u64, BatchError> {
        count_expired_rows(
            &self.get_snapshot().table,
            self.schema(),
            rows,
            self.client.clock().now_ms(),
        )
    }

    /// Returns the index of the first of `rows` that the writer column or the retention forbids, and
    /// the cause.
    pub fn find_invalid_row(&self, rows: &RowBatch) -> Option<(usize, String)> {
        let invalid_day = match self.count_expired_rows(rows) {
            Err(BatchError::InvalidValue {
                row,
                column,
                reason,
            }) => Some((row, format!("column {column:?}: {reason}"))),
            _ => None,
        };
        let invalid_writer = find_invalid_writer(self.schema(), rows, self.client.identity());
        invalid_day.into_iter().chain(invalid_writer).min()
    }

    /// Returns the values of `draft` that the dictionaries lack.
    pub async fn list_new_values(
        self: &Arc<Self>,
        draft: &DraftBatch,
    ) -> Result<DimensionValues, ClientError> {
        let (encoder, draft) = (self.clone(), draft.clone());
        run_encoding(draft.count_provisional_rows(), move || {
            let mut values = draft.list_provisional_values()?;
            values.retain_new_values(&encoder.get_snapshot());
            Ok(values)
        })
        .await?
    }

    /// Gives `draft` its final codes. Its values must have been registered.
    pub async fn finalize_batch(
        self: &Arc<Self>,
        draft: DraftBatch,
    ) -> Result<PackedBatch, ClientError> {
        let (encoder, row_count) = (self.clone(), draft.count_provisional_rows());
        run_encoding(row_count, move || draft.finalize(&encoder.get_snapshot())).await?
    }

    /// Registers the new values of `draft`, and gives it its final codes.
    pub async fn register_and_finalize(
        self: &Arc<Self>,
        draft: DraftBatch,
    ) -> Result<PackedBatch, ClientError> {
        self.register_values(self.list_new_values(&draft).await?, &[&draft])
            .await?;
        self.finalize_batch(draft).await
    }

    /// Replaces the NULLs of the writer column, if there is one, with this client's identity.
    pub fn fill_writer_column(&self, rows: &mut RowBatch) -> Result<(), BatchError> {
        let Some((index, column)) = self.schema().find_writer_column() else {
            return Ok(());
        };
        let writer = self.client.identity().to_string();
        for (row, value) in rows.columns[usize::from(index)].iter_mut().enumerate() {
            *value = resolve_writer(value, &writer).map_err(|reason| BatchError::InvalidValue {
                row,
                column: column.name.clone(),
                reason,
            })?;
        }
        Ok(())
    }

    /// Reads the table in a state that includes every completed statement.
    pub async fn read_current_snapshot(
        &self,
        deadline: Instant,
    ) -> Result<Arc<TableSnapshot>, ClientError> {
        let header = self.client.choose_current_header(false, deadline).await;
        self.refresh_snapshot(header, deadline).await
    }

    /// Returns the input definition after every completed `ALTER TABLE`. The read is a task of its own: it locks
    /// dictionaries that writes wait for, and its caller may stop polling it during a write.
    pub async fn read_current_definition(
        self: &Arc<Self>,
    ) -> Result<Arc<TableDefinition>, ClientError> {
        let (encoder, deadline) = (self.clone(), Instant::now() + self.timeout);
        let task = tokio::spawn(async move { encoder.read_current_snapshot(deadline).await });
        let snapshot = task.await.map_err(ClientError::unavailable)??;
        Ok(snapshot.table.to_input_table().definition)
    }

    pub async fn refresh_snapshot(
        &self,
        header: HeaderChoice,
        deadline: Instant,
    ) -> Result<Arc<TableSnapshot>, ClientError> {
        let read_table = || self.client.refresh_table(&self.table, header);
        let snapshot = Arc::new(retry_until(deadline, read_table).await?);
        self.advance_snapshot(snapshot.clone());
        Ok(snapshot)
    }
}

/// Returns what the writer column stores for `value`, if `writer` writes it.
pub(crate) fn resolve_writer(value: &Value, writer: &str) -> Result<Value, String> {
    let expected = Value::Text(writer.to_owned());
    match *value == Value::Null || *value == expected {
        true => Ok(expected),
        false => Err(format!(
            "the writer column must be omitted, NULL or {writer}"
        )),
    }
}

pub(crate) async fn run_encoding<T: Send + 'static>(
    row_count: usize,
    encode: impl FnOnce() -> T + Send + 'static,
) -> Result<T, ClientError> {
    match row_count >= MIN_BLOCKING_ROWS {
        true => (tokio::task::spawn_blocking(encode).await).map_err(ClientError::unavailable),
        false => Ok(encode()),
    }
}

/// Cuts a sequence of rows into batches that are within the limits and never cross a multiple of
/// `max_batch_rows`. The cuts depend only on the rows, not on how they arrive.
pub(crate) struct BatchCutter {
    max_batch_rows: usize,
    /// The estimated size of a row without the content of its `text_columns`.
    row_bytes: usize,
    text_columns: Vec<usize>,
    /// The input's row index of the first row of `pending`.
    first_row: u64,
    pending: RowBatch,
    pending_bytes: usize,
}

impl BatchCutter {
    pub fn new(encoder: &TableEncoder) -> Self {
        let (columns, layout) = (encoder.schema().columns(), Layout::new(encoder.schema()));
        let is_text =
            |index: &usize| matches!(layout.columns()[*index].encoding, Encoding::Text(_));
        let text_columns = Vec::from_iter((0..columns.len()).filter(is_text));
        let stored_schema = encoder.stored_schema();
        let identifier_count = (stored_schema.columns())
            .iter()
            .filter(|column| column.role == Role::Identifier)
            .count();
        Self {
            max_batch_rows: encoder.max_batch_rows,
            row_bytes: DIGIT_BYTES * Layout::new(stored_schema).vector_count()
                + IDENTIFIER_BYTES * identifier_count
                + TEXT_BYTES * text_columns.len(),
            text_columns,
            first_row: 0,
            pending: RowBatch {
                columns: vec![Vec::new(); columns.len()],
            },
            pending_bytes: 0,
        }
    }

    /// As [`Self::new`], for a writer whose cuts need not be those of an earlier run.
    pub fn for_stream(encoder: &TableEncoder) -> Self {
        Self {
            max_batch_rows: Self::get_max_stream_rows(encoder),
            ..Self::new(encoder)
        }
    }

    pub fn get_max_stream_rows(encoder: &TableEncoder) -> usize {
        let page_bits = encoder.client.genesis().geometry().page_bits;
        (encoder.max_batch_rows).min(MAX_STREAM_BATCH_PAGES << page_bits)
    }

    /// Adds `rows`, and returns the batches that they complete, each with its first row's index.
    pub fn add_rows(&mut self, mut rows: RowBatch) -> Result<Vec<(u64, RowBatch)>, ClientError> {
        let (row_count, expected) = (rows.row_count(), self.pending.columns.len());
        if rows.columns.len() != expected
            || rows.columns.iter().any(|values| values.len() != row_count)
        {
            let lengths = Vec::from_iter(rows.columns.iter().map(Vec::len));
            return Err(ClientError::invalid(format!(
                "the batch has columns of {lengths:?} rows, expected {expected} columns of equal length"
            )));
        }
        let mut cuts = Vec::new();
        let first_row = self.first_row as usize + self.pending.row_count();
        for row in 0..row_count {
            let count_text_bytes = |column: &usize| match &rows.columns[*column][row] {
                Value::Text(text) => text.len(),
                _ => 0,
            };
            let byte_count = self.row_bytes
                + self
                    .text_columns
                    .iter()
                    .map(count_text_bytes)
                    .sum::<usize>();
            if self.pending_bytes > 0 && self.pending_bytes + byte_count > MAX_ESTIMATED_BYTES {
                cuts.push(row);
                self.pending_bytes = 0;
            }
            self.pending_bytes += byte_count;
            if (first_row + row + 1).is_multiple_of(self.max_batch_rows) {
                cuts.push(row + 1);
                self.pending_bytes = 0;
            }
        }
        // Splitting from the end moves each value at most once, and none of an aligned input.
        let mut split_off = |row| {
            Vec::from_iter(rows.columns.iter_mut().map(|values| match row {
                0 => std::mem::take(values),
                _ => values.split_off(row),
            }))
        };
        let parts = Vec::from_iter(cuts.iter().rev().chain(&[0]).map(|row| split_off(*row)));
        let mut batches = Vec::new();
        for (index, part) in parts.into_iter().rev().enumerate() {
            if index > 0 {
                batches.extend(self.take_pending());
            }
            for (pending, values) in self.pending.columns.iter_mut().zip(part) {
                match pending.is_empty() {
                    true => *pending = values,
                    false => pending.extend(values),
                }
            }
        }
        Ok(batches)
    }

    /// Returns the incomplete last batch, if it has rows.
    pub fn take_pending(&mut self) -> Option<(u64, RowBatch)> {
        let columns = self
            .pending
            .columns
            .iter_mut()
            .map(std::mem::take)
            .collect();
        let (first_row, batch) = (self.first_row, RowBatch { columns });
        self.first_row += batch.row_count() as u64;
        (batch.row_count() > 0).then_some((first_row, batch))
    }
}
