//! Checks the keys of whole inputs before a row is sent.

use std::{pin::pin, sync::Arc};

use futures::{Stream, TryStreamExt};
use tallyhouse_client_types::ClientError;
use tallyhouse_connection::retry_until;
use tallyhouse_schema::RowBatch;
use tokio::{
    sync::{Mutex, MutexGuard},
    time::Instant,
};

use super::{
    Attempts, KeyedWriter, OnConflict, WriterState,
    rows::{KeyHash, UNIQUE_VIOLATION_SQLSTATE, format_key, hash_keys, hash_values},
};
use crate::{
    encoder::run_encoding,
    lease::{LeaseHolder, LeaseScope},
    retention::{get_first_day, get_row_day},
};

/// The digest of the values of a key's first row, and whether the load will not make that row live.
type FirstRows = foldhash::HashMap<KeyHash, (KeyHash, bool)>;

/// A check of the inputs of one command. Its writer saves nothing while it exists.
pub struct KeyCheck<'a> {
    writer: &'a KeyedWriter,
    state: MutexGuard<'a, WriterState>,
    /// That of the next input.
    pub on_conflict: OnConflict,
    /// The index of the first row of the next input's batches.
    pub first_row: u64,
    /// The rows of the earlier inputs that will be live.
    earlier_rows: FirstRows,
    /// Whether the writer is known to have `UPDATE`, without which an upsert has conflicts too.
    can_update: bool,
}

/// What is known about one input after some of its batches.
#[derive(Default)]
struct InputProgress {
    rows: FirstRows,
    row_count: u64,
}

impl KeyedWriter {
    /// Starts a check of inputs that will be saved with `on_conflict`.
    pub async fn start_check(&self, on_conflict: OnConflict) -> KeyCheck<'_> {
        KeyCheck {
            writer: self,
            state: self.state.lock().await,
            on_conflict,
            first_row: 0,
            earlier_rows: FirstRows::default(),
            can_update: false,
        }
    }
}

impl KeyCheck<'_> {
    /// Fails if `batches` have an invalid row, or a duplicate key: among themselves, with an earlier input or
    /// with a live row. An upsert fails instead if it would replace a row without `UPDATE`.
    pub async fn check_input(
        &mut self,
        batches: impl Stream<Item = Result<RowBatch, ClientError>>,
    ) -> Result<(), ClientError> {
        let (mut batches, mut input) = (pin!(batches), InputProgress::default());
        input.row_count = self.first_row;
        while let Some(rows) = batches.try_next().await? {
            let result = self.check_batch(&mut input, rows).await;
            // A duplicate key reports a state.
            result.or_else(|error| self.writer.encoder.client.record_outcome(Err(error)))?;
        }
        input.rows.retain(|_, (_, is_omitted)| !*is_omitted);
        match self.earlier_rows.is_empty() {
            true => self.earlier_rows = input.rows,
            false => self.earlier_rows.extend(input.rows),
        }
        Ok(())
    }

    async fn check_batch(
        &mut self,
        input: &mut InputProgress,
        mut rows: RowBatch,
    ) -> Result<(), ClientError> {
        let (writer, first_row) = (self.writer, input.row_count);
        writer.prepare_rows(&mut rows, first_row)?;
        input.row_count += rows.row_count() as u64;
        if self.on_conflict.can_replace() && self.can_update {
            return Ok(());
        }
        let (encoder, rows) = (&writer.encoder, Arc::new(rows));
        let (client, schema) = (&encoder.client, encoder.schema());
        let keys = hash_keys(schema, &rows);
        let attempts = Attempts {
            nonce: [0; 16],
            expires_at_ms: 0,
            deadline: Instant::now() + encoder.timeout,
            min_height: client.get_write_height()?,
            needs_barrier: false,
            sent: Vec::new(),
            lease: LeaseHolder::new(encoder.table.id, LeaseScope::OwnKey),
        };
        let first_day = get_first_day(&encoder.get_snapshot().table.head);
        let get_values = |row: usize| rows.columns.iter().map(move |values| &values[row]);
        let report_duplicate = |row: usize| {
            let key = format_key(schema, &Vec::from_iter(get_values(row).cloned()));
            ClientError::invalid(format!(
                "duplicate key: row {} has {key}, as an earlier row does; load --upsert keeps the last one",
                first_row + row as u64 + 1
            ))
            .with_sqlstate(UNIQUE_VIOLATION_SQLSTATE)
        };
        let (index, on_conflict) = (Mutex::new(&mut self.state.index), &self.on_conflict);
        let look_up = || async {
            let state = writer.read_state(&attempts, on_conflict).await?;
            if on_conflict.can_replace() && state.update_privilege.is_ok() {
                return Ok(None);
            }
            let mut index = index.lock().await;
            let confirmed_count = state.count_confirmed_rows(Some(first_row), keys.len());
            let positions =
                (index.find_keys(client, &state, &rows, &keys[confirmed_count..])).await?;
            let parts = state.fetch_rows(client, &positions).await?;
            Ok(Some((state, confirmed_count, parts)))
        };
        let Some((state, confirmed_count, parts)) = retry_until(attempts.deadline, look_up).await?
        else {
            self.can_update = true;
            return Ok(());
        };
        let skips_equal_rows = matches!(on_conflict, OnConflict::SkipEqual(_));
        // An upsert keeps the last row of a key within one batch, without replacing any.
        let mut batch_rows = FirstRows::default();
        for (row, key) in keys.iter().enumerate() {
            let digest = hash_values(get_values(row));
            let is_omitted = row < confirmed_count
                || get_row_day(schema, &rows, row).is_some_and(|day| day < first_day);
            let batch_row = batch_rows.get(key).filter(|_| !on_conflict.can_replace());
            let earlier_row =
                (self.earlier_rows.get(key)).filter(|_| !(skips_equal_rows && is_omitted));
            let other = batch_row.or(input.rows.get(key)).or(earlier_row);
            match (on_conflict.can_replace(), other) {
                (true, Some(&(other, false))) if other != digest => {
                    state.update_privilege.clone()?
                }
                (false, Some(&(other, _))) if other != digest || !skips_equal_rows => {
                    return Err(report_duplicate(row));
                }
                _ => {}
            }
            batch_rows.insert(*key, (digest, is_omitted));
        }
        input.rows.extend(batch_rows);
        if parts.is_empty() {
            return Ok(());
        }
        let (encoder, on_conflict) = (encoder.clone(), self.on_conflict.clone());
        let update_privilege = state.update_privilege.clone();
        let resolution = run_encoding(keys.len(), move || {
            let (stored, now_ms) = (
                (&*state.table, parts, confirmed_count),
                encoder.client.clock().now_ms(),
            );
            on_conflict.resolve_rows(stored, (encoder.schema(), &*rows), &keys, false, now_ms)
        });
        let resolution = resolution.await??;
        if !resolution.parts.is_empty() {
            update_privilege?;
        }
        resolution.error.map_or(Ok(()), Err)
    }
}
