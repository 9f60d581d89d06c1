//! Turning rows into packed batches, with the dictionary registrations that they need.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tallyhouse_ledger::{
    LaneId, MAX_OPERATIONS, MAX_TRANSACTION_BYTES, Operation, Privilege, Rejection, SessionId,
    Table, TableName,
};
use tallyhouse_primitives::codec;
use tallyhouse_schema::{
    BatchError, ColumnIndex, Encoding, Layout, Role, RowBatch, TableSchema, Value,
};
use tallyhouse_storage::{MAX_BATCH_BYTES, get_max_batch_rows, pack_rows};
use tokio::time::Instant;

use super::sender::SenderConfig;
use crate::{ClientError, HeaderChoice, Session, TableSnapshot, retry_until};

/// Leaves room in a batch for the description of each vector.
const MAX_ESTIMATED_BYTES: usize = MAX_BATCH_BYTES - (1 << 20);
/// Upper bounds on the packed size of a digit or code, an integer identifier and a text's encoding.
const DIGIT_BYTES: usize = 3;
const IDENTIFIER_BYTES: usize = 17;
const TEXT_BYTES: usize = 36;
/// Smaller batches are encoded on the calling task.
const MIN_BLOCKING_ROWS: usize = 512;

/// Rows that are ready to be signed.
pub(super) struct PackedBatch {
    pub rows: Bytes,
    pub row_count: u32,
    /// A height at which every dictionary code of the rows is registered.
    pub min_height: u64,
}

/// The part of the write path that is specific to one table.
pub(super) struct TableEncoder {
    pub client: Arc<Session>,
    /// The table when the encoder was opened.
    pub table: Table,
    pub max_batch_rows: usize,
    pub timeout: Duration,
    snapshot: Mutex<Arc<TableSnapshot>>,
    registration_lock: tokio::sync::Mutex<()>,
}

/// Converts an error about a batch whose first row has the index `first_row` in the input.
pub(super) fn convert_batch_error(mut error: BatchError, first_row: u64) -> ClientError {
    if let BatchError::InvalidValue { row, .. } = &mut error {
        *row += first_row as usize;
    }
    ClientError::invalid(error)
}

impl TableEncoder {
    /// Reads the table, and checks that the client may insert into it.
    pub async fn open(
        client: &Arc<Session>,
        name: &TableName,
        timeout: Duration,
    ) -> Result<Arc<Self>, ClientError> {
        let deadline = Instant::now() + timeout;
        // A header that is newer than this call includes every earlier statement on the table.
        let header = HeaderChoice::Latest {
            is_release_point: false,
            min_height: 1,
            min_timestamp_ms: client.clock().now_ms(),
        };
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
        let layout = Layout::new(&snapshot.table.definition.schema);
        Ok(Arc::new(Self {
            client: client.clone(),
            table: snapshot.table.clone(),
            max_batch_rows: get_max_batch_rows(client.genesis().geometry(), &layout),
            timeout,
            snapshot: Mutex::new(Arc::new(snapshot)),
            registration_lock: tokio::sync::Mutex::new(()),
        }))
    }

    pub fn schema(&self) -> &TableSchema {
        &self.table.definition.schema
    }

    pub fn build_sender_config(&self, lane: LaneId, session: SessionId) -> SenderConfig {
        SenderConfig {
            client: self.client.clone(),
            table: self.table.id,
            lane,
            session,
            max_request_rows: self.max_batch_rows,
            window: None,
            timeout: self.timeout,
        }
    }

    /// Packs `rows`, after registering their new dimension values. `first_row` is for errors.
    pub async fn encode_batch(
        &self,
        rows: RowBatch,
        first_row: u64,
    ) -> Result<PackedBatch, ClientError> {
        let deadline = Instant::now() + self.timeout;
        let is_large = rows.row_count() >= MIN_BLOCKING_ROWS;
        let mut rows = rows;
        (self.fill_writer_column(&mut rows)).map_err(|x| convert_batch_error(x, first_row))?;
        loop {
            let snapshot = self.snapshot.lock().clone();
            let encode = move || try_encode(rows, &snapshot);
            let result = match is_large {
                true => tokio::task::spawn_blocking(encode)
                    .await
                    .map_err(ClientError::unavailable)?,
                false => encode(),
            };
            match result {
                Ok(batch) => return Ok(batch),
                Err(EncodeError::Invalid(error)) => {
                    return Err(convert_batch_error(error, first_row));
                }
                Err(EncodeError::Unregistered(returned_rows, values)) => {
                    self.register_values(values, deadline).await?;
                    rows = returned_rows;
                }
            }
        }
    }

    /// Replaces the NULLs of the writer column, if there is one, with this client's identity.
    fn fill_writer_column(&self, rows: &mut RowBatch) -> Result<(), BatchError> {
        let Some((index, column)) = self.schema().find_writer_column() else {
            return Ok(());
        };
        let identity = self.client.identity();
        let expected = Value::Text(identity.to_string());
        for (row, value) in rows.columns[usize::from(index)].iter_mut().enumerate() {
            if *value == Value::Null {
                *value = expected.clone();
            } else if *value != expected {
                return Err(BatchError::InvalidValue {
                    row,
                    column: column.name.clone(),
                    reason: format!("the writer column must be omitted, NULL or {identity}"),
                });
            }
        }
        Ok(())
    }

    /// Registers as many of `values` as fit in one transaction, and reads the dictionaries again.
    async fn register_values(
        &self,
        values: UnregisteredValues,
        deadline: Instant,
    ) -> Result<(), ClientError> {
        let _guard = self.registration_lock.lock().await;
        let snapshot = self.snapshot.lock().clone();
        let (mut operations, mut byte_count) = (Vec::new(), 0);
        for (column, values) in values.into_iter().take(MAX_OPERATIONS) {
            let dictionary = snapshot.dictionaries.get(&column);
            let is_new =
                |value: &Value| dictionary.is_none_or(|known| known.get_code(value).is_none());
            let values = Vec::from_iter(values.into_iter().filter(is_new).take_while(|value| {
                byte_count += codec::encode(value).len();
                byte_count <= MAX_TRANSACTION_BYTES / 2
            }));
            if !values.is_empty() {
                operations.push(Operation::RegisterValues {
                    table: self.table.id,
                    column,
                    values,
                });
            }
        }
        if operations.is_empty() {
            return Ok(());
        }
        let header = self
            .client
            .execute_transaction(operations, deadline)
            .await?;
        let (client, name) = (&self.client, &self.table.definition.name);
        let read_table =
            || client.read_table(name, client.choose_recent_header(false, header.height));
        let snapshot = retry_until(deadline, read_table).await?;
        if snapshot.table.id != self.table.id {
            return Err(Rejection::UnknownTable(self.table.id).into());
        }
        *self.snapshot.lock() = Arc::new(snapshot);
        Ok(())
    }
}

type UnregisteredValues = Vec<(ColumnIndex, BTreeSet<Value>)>;

enum EncodeError {
    Invalid(BatchError),
    Unregistered(RowBatch, UnregisteredValues),
}

fn try_encode(rows: RowBatch, snapshot: &TableSnapshot) -> Result<PackedBatch, EncodeError> {
    let schema = &snapshot.table.definition.schema;
    match rows.encode(schema, &snapshot.dictionaries) {
        Ok(encoded) => Ok(PackedBatch {
            rows: pack_rows(&encoded),
            row_count: encoded.row_count as u32,
            min_height: snapshot.header().height,
        }),
        Err(_) => {
            // Values of an invalid batch must not become public dictionary entries.
            rows.validate(schema).map_err(EncodeError::Invalid)?;
            let values = rows.find_unregistered_values(schema, &snapshot.dictionaries);
            Err(EncodeError::Unregistered(rows, values))
        }
    }
}

/// Cuts a sequence of rows into batches that are within the limits and never cross a multiple of
/// `max_batch_rows`. The cuts depend only on the rows, not on how they arrive.
pub(super) struct BatchCutter {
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
        let identifier_count = columns
            .iter()
            .filter(|column| column.role == Role::Identifier)
            .count();
        Self {
            max_batch_rows: encoder.max_batch_rows,
            row_bytes: DIGIT_BYTES * layout.vector_count()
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
