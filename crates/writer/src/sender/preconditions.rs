//! When the batches of a session are signed, signed again and given up. See `journal/batch-preconditions.md`.
//!
//! **Invariant:** a batch gets other rows, another sequence or a later expiry only while it is void: the
//! verified state shows that no signature of it can be saved any more.

use std::time::Duration;

use tallyhouse_client_types::{CHANGED_COLUMNS_SQLSTATE, ClientError};
use tallyhouse_connection::READ_HEDGE_DELAY;
use tallyhouse_ledger_types::{BATCH_EXPIRY_MARGIN_MS, Operation, Privilege, SessionId};
use tallyhouse_rpc::messages::ingest::{Batch, GetReceipt};
use tokio::{sync::oneshot, time::Instant};

use super::{Event, RETRY_DELAY, SenderConfig, SessionTask, UnsavedBatch};
use crate::{
    draft::DraftBatch, encoder::PackedBatch, fence::WriteMarker, outcome::BatchFailure,
    receipt::fetch_recent_receipt,
};

const EXPIRY_MARGIN: Duration = Duration::from_millis(BATCH_EXPIRY_MARGIN_MS);

/// The calls of this module that are running.
#[derive(Default)]
pub(super) struct PendingChecks {
    pub is_reading_state: bool,
    pub is_reading_schema: bool,
    pub is_fencing: bool,
}

impl SenderConfig {
    /// Returns the time from which every new block is too late for a batch with `deadline`, whatever the
    /// clocks. A write that gets no verified state returns only then.
    pub(super) fn compute_final_time(&self, deadline: Instant) -> Instant {
        let skew_ms = self.client.genesis().parameters().max_clock_skew_ms;
        deadline + EXPIRY_MARGIN + Duration::from_millis(2 * skew_ms)
    }

    /// Returns [`Self::compute_final_time`] on the client's clock.
    pub(super) fn compute_final_time_ms(&self, deadline: Instant) -> u64 {
        let duration = self.compute_final_time(deadline) - Instant::now();
        self.client.clock().now_ms() + duration.as_millis() as u64
    }
}

impl SessionTask {
    fn get_batch_deadline(&self, entry: &UnsavedBatch) -> Instant {
        (entry.deadline).map_or(self.deadline, |deadline| deadline.min(self.deadline))
    }

    /// Returns whether each of `unsaved` is void.
    pub(super) fn list_void_batches(&self) -> Vec<bool> {
        let snapshot = self.config.encoder.get_snapshot();
        let drop_version = snapshot.table.definition.alterations.last_drop_version;
        let is_void = |entry: &UnsavedBatch| {
            let (Some(proven), Some(_)) = (&self.proven, entry.signed_deadline) else {
                return true;
            };
            let has_drop = proven.header.height >= snapshot.header().height
                || (proven.head.as_ref())
                    .is_some_and(|head| head.schema_digest == snapshot.table.head.schema_digest);
            let info = &entry.batch.info;
            info.fence_count < proven.fence_count
                || info.preconditions.is_expired(proven.header.timestamp_ms)
                || has_drop && info.preconditions.schema_version < drop_version
        };
        self.unsaved.iter().map(is_void).collect()
    }

    /// Brings the unsaved batches up to date with the verified state and the time. Returns whether they may
    /// be sent, and when to call it again.
    pub(super) fn update_batches(&mut self) -> Result<(bool, Instant), ClientError> {
        let (now, mut is_void) = (Instant::now(), self.list_void_batches());
        let final_time = self.config.compute_final_time(self.deadline);
        if now >= final_time || now >= self.deadline && !is_void.contains(&false) {
            return Err(self.last_errors.lock().report_timeout(self.config.timeout));
        }
        if now < self.deadline {
            self.remove_ended_batches(&mut is_void)?;
            self.sign_void_batches(&is_void)?;
        }
        let next_times = self.unsaved.iter().flat_map(|entry| {
            let expiry = entry.signed_deadline.map(|time| time + EXPIRY_MARGIN);
            entry.deadline.into_iter().chain(expiry)
        });
        let wake_time = (next_times.chain([self.deadline]))
            .filter(|time| *time > now)
            .fold(final_time, Instant::min);
        let is_current = self.proven.is_some() && self.check_state();
        Ok((
            is_current && now < self.deadline && !self.unsaved.is_empty(),
            wake_time,
        ))
    }

    /// Fails the void batches whose statement has timed out, and removes those that nobody waits for.
    fn remove_ended_batches(&mut self, is_void: &mut Vec<bool>) -> Result<(), ClientError> {
        for (entry, is_void) in self.unsaved.iter_mut().zip(&*is_void) {
            if *is_void && entry.deadline.is_some_and(|time| time <= Instant::now()) {
                let reply = std::mem::replace(&mut entry.reply, oneshot::channel().0);
                _ = reply.send(Err(BatchFailure {
                    cause: self.last_errors.lock().report_timeout(self.config.timeout),
                    is_unconfirmed: false,
                    conflict_height: None,
                }));
            }
        }
        // Later batches take the sequence of a removed one, so they must be void too.
        let first_index = is_void.iter().rposition(|x| !x).map_or(0, |x| x + 1);
        let mut earlier = self.unsaved.iter().zip(&is_void[..first_index]);
        if earlier.any(|(entry, is_void)| *is_void && entry.reply.is_closed()) {
            self.start_fence();
        }
        let mut indexes = 0..;
        (self.unsaved).retain(|x| indexes.next() < Some(first_index) || !x.reply.is_closed());
        if self.unsaved.len() == is_void.len() {
            return Ok(());
        }
        is_void.truncate(self.unsaved.len());
        (self.accepted_end, self.submitted_end) = (0, 0);
        // Another run of a load or a feed has the same batch at each sequence.
        if self.config.session.expires_at_ms == SessionId::NEVER_EXPIRES {
            return Err(ClientError::unavailable("the write was cancelled"));
        }
        if let Some(marker) = self.marker.take_if(|_| self.unsaved.is_empty()) {
            marker.remove();
        }
        Ok(())
    }

    fn sign_void_batches(&mut self, is_void: &[bool]) -> Result<(), ClientError> {
        let Some(fence_count) = self.proven.as_ref().map(|proven| proven.fence_count) else {
            return Ok(());
        };
        // The chain's clock may be ahead of this one.
        let now_ms = (self.config.client.clock().now_ms())
            .saturating_add_signed(-self.min_receipt_age_ms.min(0));
        for index in (0..is_void.len()).filter(|index| is_void[*index]) {
            if self.unsaved[index].reply.is_closed() {
                continue;
            }
            self.remove_dropped_values(index)?;
            let deadline = self.get_batch_deadline(&self.unsaved[index]);
            let lifetime = deadline + EXPIRY_MARGIN - Instant::now();
            let entry = &mut self.unsaved[index];
            let info = &mut entry.batch.info;
            (info.fence_count, info.sequence) =
                (fence_count, self.mark.next_sequence + index as u64);
            info.preconditions.expires_at_ms = Some(now_ms + lifetime.as_millis() as u64);
            entry.batch.signature = self.config.sign_info(info);
            if entry.signed_deadline.replace(deadline).is_some() {
                (self.accepted_end, self.submitted_end) = (0, 0);
            }
        }
        let last_deadline = self.unsaved.iter().filter_map(|x| x.signed_deadline).max();
        let Some(deadline) =
            last_deadline.filter(|_| is_void.contains(&true) || self.marker.is_none())
        else {
            return Ok(());
        };
        let final_time_ms = self.config.compute_final_time_ms(deadline);
        match &self.marker {
            Some(marker) => marker.set_final_time(final_time_ms),
            None => {
                let SenderConfig { client, table, .. } = &self.config;
                self.marker = Some(WriteMarker::create(client, *table, final_time_ms)?);
                Ok(())
            }
        }
    }

    /// Packs the void batch at `index` again if it precedes a `DROP COLUMN`.
    fn remove_dropped_values(&mut self, index: usize) -> Result<(), ClientError> {
        let (entry, snapshot) = (&mut self.unsaved[index], self.config.encoder.get_snapshot());
        let (
            Batch {
                info, rows, salt, ..
            },
            definition,
        ) = (&mut entry.batch, &snapshot.table.definition);
        if info.preconditions.schema_version >= definition.alterations.last_drop_version {
            return Ok(());
        }
        match entry.schema.clone() {
            Some(schema) => {
                let batch = PackedBatch {
                    rows: rows.clone(),
                    row_count: info.row_count,
                    ..PackedBatch::default()
                };
                let batch =
                    DraftBatch::from_packed(batch, schema, &snapshot).finalize(&snapshot)?;
                info.content_digest = Batch::compute_content_digest(salt, &batch.rows);
                (*rows, entry.schema) = (batch.rows, batch.schema);
            }
            // It has only what the nodes store.
            None if info.session.get_privilege() == Privilege::Delete => {}
            None => {
                let error =
                    ClientError::unavailable("ALTER TABLE dropped a column during the write");
                return Err(error.with_sqlstate(CHANGED_COLUMNS_SQLSTATE));
            }
        }
        info.preconditions.schema_version = definition.get_schema_version();
        self.min_height = self.min_height.max(snapshot.header().height);
        Ok(())
    }

    /// Starts the reads that can show batches to be void. Returns whether none can have a dropped column.
    fn check_state(&mut self) -> bool {
        let (encoder, now) = (self.config.encoder.clone(), Instant::now());
        let snapshot = encoder.get_snapshot();
        let (mut has_dropped_column, mut min_timestamp_ms) = (false, None);
        for (entry, is_void) in self.unsaved.iter().zip(self.list_void_batches()) {
            let preconditions = entry.batch.info.preconditions;
            let is_outdated = preconditions.schema_version
                < snapshot.table.definition.alterations.last_drop_version;
            has_dropped_column |= is_outdated;
            if !is_void && is_outdated {
                min_timestamp_ms = Some(0);
            } else if !is_void
                && entry
                    .signed_deadline
                    .is_some_and(|x| x + EXPIRY_MARGIN <= now)
            {
                min_timestamp_ms = min_timestamp_ms.or(preconditions.expires_at_ms);
            }
        }
        if let Some(min_timestamp_ms) = min_timestamp_ms {
            self.start_state_read(snapshot.header().height, min_timestamp_ms);
        }
        let is_current = encoder.has_current_schema();
        if encoder.needs_schema_check()
            && !std::mem::replace(&mut self.checks.is_reading_schema, true)
        {
            self.calls.push(Box::pin(async move {
                let result = encoder.check_schema().await;
                if result.is_err() {
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                Event::Schema(result)
            }));
        }
        is_current && !has_dropped_column
    }

    fn start_state_read(&mut self, min_height: u64, min_timestamp_ms: u64) {
        if std::mem::replace(&mut self.checks.is_reading_state, true) {
            return;
        }
        let request = self.build_receipt_request();
        let request = GetReceipt {
            min_height: request.min_height.max(min_height),
            wait_ms: 0,
            ..request
        };
        let client = self.config.client.clone();
        self.calls.push(Box::pin(async move {
            let read = fetch_recent_receipt(&client, request, READ_HEDGE_DELAY, min_timestamp_ms);
            let proven = read.await.ok().map(Box::new);
            if proven.is_none() {
                tokio::time::sleep(RETRY_DELAY).await;
            }
            Event::State(proven)
        }));
    }

    /// Voids the batches that wait behind one which will never be saved.
    fn start_fence(&mut self) {
        if std::mem::replace(&mut self.checks.is_fencing, true) {
            return;
        }
        let (client, deadline) = (self.config.client.clone(), self.deadline);
        let operations = vec![Operation::FenceWrites {
            table: self.config.table,
        }];
        self.calls.push(Box::pin(async move {
            _ = client.execute_transaction(operations, deadline).await;
            // The receipt of the fence comes first, and a refused one is not repeated at once.
            tokio::time::sleep(EXPIRY_MARGIN).await;
            Event::Fence
        }));
    }
}
