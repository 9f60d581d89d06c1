//! Checks the keys of whole inputs before a row is sent, and finds how much of each an earlier load has saved.
//!
//! A load saves its rows in order. So it has passed every row up to the last one that has its load id, and
//! those rows are not saved again, even if they were deleted or updated since.

use std::{collections::BTreeSet, pin::pin, sync::Arc};

use futures::{Stream, TryStreamExt};
use tallyhouse_primitives::Digest;
use tallyhouse_schema::RowBatch;
use tokio::{
    sync::{Mutex, MutexGuard},
    time::Instant,
};

use super::{
    Attempts, KeyedWriter, OnConflict, WriterState,
    index::KeyIndex,
    rows::{KeyHash, UNIQUE_VIOLATION_SQLSTATE, format_key, hash_keys, hash_values},
};
use crate::{ClientError, LoadReport, retry_until, write::encoder::run_encoding};

/// The digest of the values of a key's first row, and that row's index in its input.
type FirstRows = foldhash::HashMap<KeyHash, (KeyHash, u64)>;

/// A check of the inputs of one command. Its writer saves nothing while it exists.
pub struct KeyCheck<'a> {
    writer: &'a KeyedWriter,
    state: MutexGuard<'a, WriterState>,
    on_conflict: OnConflict,
    /// The rows that the earlier inputs will save.
    earlier_rows: FirstRows,
}

/// What is known about one input after some of its batches.
#[derive(Default)]
struct InputProgress {
    load_id: Option<u64>,
    rows: FirstRows,
    row_count: u64,
    /// Of the rows that an earlier run has passed.
    report: LoadReport,
    /// The first conflict of a later row with a saved one, or with an earlier input.
    conflict: Option<ClientError>,
}

impl KeyedWriter {
    /// Starts a check of inputs that will be saved with `on_conflict`, and whose ids are among `input_ids`.
    pub async fn start_check(&self, on_conflict: OnConflict, input_ids: &[Digest]) -> KeyCheck<'_> {
        let mut state = self.state.lock().await;
        let load_ids = (input_ids.iter()).map(|id| self.encoder.client.derive_load_id(*id));
        state.index = KeyIndex::track_loads(BTreeSet::from_iter(load_ids));
        KeyCheck {
            writer: self,
            state,
            on_conflict,
            earlier_rows: FirstRows::default(),
        }
    }
}

impl Drop for KeyCheck<'_> {
    fn drop(&mut self) {
        self.state.index.stop_tracking();
    }
}

impl KeyCheck<'_> {
    /// Fails if saving `batches` would fail at a duplicate key. Returns the report of their first rows, which
    /// an earlier load with `input_id` has passed.
    pub async fn check_input(
        &mut self,
        input_id: Option<Digest>,
        batches: impl Stream<Item = Result<RowBatch, ClientError>>,
    ) -> Result<LoadReport, ClientError> {
        // An upsert has no conflicts, and its rows replace whatever was saved since its last run.
        if self.on_conflict.can_replace() {
            return Ok(LoadReport::default());
        }
        let (mut batches, mut input) = (pin!(batches), InputProgress::default());
        input.load_id = input_id.map(|id| self.writer.encoder.client.derive_load_id(id));
        while let Some(rows) = batches.try_next().await? {
            self.check_batch(&mut input, rows).await?;
        }
        input.conflict.map_or(Ok(()), Err)?;
        let passed_count = input.report.row_count;
        input.rows.retain(|_, (_, row)| *row >= passed_count);
        match self.earlier_rows.is_empty() {
            true => self.earlier_rows = input.rows,
            false => self.earlier_rows.extend(input.rows),
        }
        Ok(LoadReport {
            skipped_row_count: passed_count,
            load_id: input.load_id.map(|id| format!("{id:016x}")),
            ..input.report
        })
    }

    async fn check_batch(
        &mut self,
        input: &mut InputProgress,
        mut rows: RowBatch,
    ) -> Result<(), ClientError> {
        let (writer, first_row) = (self.writer, input.row_count);
        writer.prepare_rows(&mut rows, first_row)?;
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
        };
        // The index of each key's first row, and whether an earlier input conflicts with it.
        let mut first_rows = Vec::new();
        let get_values = |row: usize| rows.columns.iter().map(move |values| &values[row]);
        let report_duplicate = |row: usize| {
            let key = format_key(schema, &Vec::from_iter(get_values(row).cloned()));
            ClientError::invalid(format!(
                "duplicate key: row {} has {key}, as an earlier row does; load --upsert keeps the last one",
                first_row + row as u64 + 1
            ))
            .with_sqlstate(UNIQUE_VIOLATION_SQLSTATE)
        };
        let skips_equal_rows = matches!(self.on_conflict, OnConflict::SkipEqual);
        for (row, key) in keys.iter().enumerate() {
            let digest = hash_values(get_values(row));
            let is_conflict = |other: &(KeyHash, u64)| !skips_equal_rows || other.0 != digest;
            match input.rows.get(key) {
                Some(other) if is_conflict(other) => return Err(report_duplicate(row)),
                Some(_) => {}
                None => {
                    input.rows.insert(*key, (digest, first_row + row as u64));
                    first_rows.push((row, self.earlier_rows.get(key).is_some_and(is_conflict)));
                }
            }
        }
        let index = Mutex::new(&mut self.state.index);
        let look_up = || async {
            let state = writer.read_state(&attempts).await?;
            let mut index = index.lock().await;
            let entries = index.find_keys(client, &state, &rows, &keys).await?;
            let is_loaded = |row: &usize| {
                (input.load_id).is_some_and(|id| entries[*row].load_ids.contains(&id))
            };
            let last_loaded = first_rows.iter().map(|(row, _)| *row).rfind(is_loaded);
            let start = last_loaded.map_or(0, |row| row + 1);
            let parts = state.fetch_rows(client, &entries[start..]).await?;
            Ok((state, start, parts))
        };
        let (state, start, parts) = retry_until(attempts.deadline, look_up).await?;
        if start > 0 {
            (input.report.row_count, input.conflict) = (first_row + start as u64, None);
            writer.record_state(&mut input.report, &state).await?;
        }
        input.row_count += keys.len() as u64;
        if input.conflict.is_none() {
            let repeated = first_rows.iter().find(|(row, x)| *x && *row >= start);
            input.conflict = repeated.map(|(row, _)| report_duplicate(*row));
        }
        if input.conflict.is_none() && !parts.is_empty() {
            let (encoder, on_conflict) = (encoder.clone(), self.on_conflict.clone());
            let rows = rows.copy_rows(start..keys.len());
            let resolution = run_encoding(keys.len(), move || {
                let (stored, now_ms) = ((&*state.table, parts), encoder.client.clock().now_ms());
                on_conflict.resolve_rows(
                    stored,
                    (encoder.schema(), &rows),
                    &keys[start..],
                    false,
                    now_ms,
                )
            });
            input.conflict = resolution.await??.error;
        }
        Ok(())
    }
}
