//! Registering dictionary values. Each transaction reserves capacity for the write's later values.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use tallyhouse_ledger::{
    DictionaryUsage, MAX_OPERATIONS, MAX_TRANSACTION_BYTES, MAX_TRANSACTION_VALUES, Operation,
    Rejection, VALUE_RESERVATION_LIFETIME_MS,
};
use tallyhouse_primitives::{Digest, codec};
use tallyhouse_schema::{ColumnIndex, Dictionaries, MAX_COLUMNS, Value};
use tokio::time::Instant;

use super::{DimensionValues, encoder::TableEncoder};
use crate::ClientError;

const RENEWAL_INTERVAL: Duration = Duration::from_millis(VALUE_RESERVATION_LIFETIME_MS / 4);
/// Concurrent writes with up to this many new values each share a transaction.
const MAX_COMBINED_WRITE_VALUES: usize = 1_024;
/// The interval between passes over many planned values, which find those that others registered.
const RECOUNT_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A reservation that is not released in this time expires instead.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

/// The state that an encoder's registrations share.
pub(super) struct Registration {
    /// When the latest registration was saved.
    progress_time: Instant,
    /// The values of a load's later batches that were not registered at `counted_at`, and their size.
    planned_values: DimensionValues,
    planned_usage: DictionaryUsage,
    counted_at: Instant,
    nonce: [u8; 16],
    is_load: bool,
    /// Set while the ledger may hold the reservation `nonce`.
    reserved_at: Option<Instant>,
}

impl Registration {
    pub fn new() -> Self {
        Self {
            progress_time: Instant::now(),
            planned_values: DimensionValues::default(),
            nonce: [0; 16],
            is_load: false,
            reserved_at: None,
            planned_usage: DictionaryUsage::default(),
            counted_at: Instant::now(),
        }
    }

    fn count_planned_values(&mut self, dictionaries: &Dictionaries) {
        self.planned_values.remove_registered(dictionaries);
        self.planned_usage = DictionaryUsage::default();
        add_usage(&mut self.planned_usage, self.planned_values.iter_values());
        self.counted_at = Instant::now();
    }

    fn remove_planned_values(&mut self, values: &DimensionValues) {
        let usage = &mut self.planned_usage;
        for (column, value) in values.iter_values() {
            if (self.planned_values.0.get_mut(&column)).is_some_and(|x| x.remove(value)) {
                usage.byte_count -= codec::encode(value).len() as u64;
                usage.value_counts.entry(column).and_modify(|x| *x -= 1);
            }
        }
        usage.value_counts.retain(|_, count| *count > 0);
    }
}

fn add_usage<'a>(
    usage: &mut DictionaryUsage,
    values: impl Iterator<Item = (ColumnIndex, &'a Value)>,
) {
    for (column, value) in values {
        usage.byte_count += codec::encode(value).len() as u64;
        *usage.value_counts.entry(column).or_default() += 1;
    }
}

impl TableEncoder {
    /// Makes registrations reserve capacity for all of `values`. Loads with one `nonce` share it.
    pub async fn plan_values(&self, values: DimensionValues, nonce: [u8; 16]) {
        let registration = &mut *self.registration.lock().await;
        (registration.planned_values, registration.nonce) = (values, nonce);
        registration.is_load = true;
        registration.count_planned_values(&self.get_snapshot().dictionaries);
    }

    /// Frees the capacity that is still reserved when a load ends.
    pub async fn release_values(&self) {
        self.release_reservation(&mut *self.registration.lock().await)
            .await;
    }

    async fn release_reservation(&self, registration: &mut Registration) {
        if registration.reserved_at.take().is_some() {
            let operation = self.build_reservation(registration.nonce, DictionaryUsage::default());
            let deadline = Instant::now() + RELEASE_TIMEOUT;
            _ = self
                .client
                .execute_transaction(vec![operation], deadline)
                .await;
        }
    }

    /// Registers `values`, or none of them if they and the planned values exceed a limit together.
    pub async fn register_values(&self, values: DimensionValues) -> Result<(), ClientError> {
        let is_renewal_due = || {
            let reserved_at = self.registration.try_lock().ok()?.reserved_at?;
            Some(reserved_at.elapsed() >= RENEWAL_INTERVAL)
        };
        if values.0.is_empty() && is_renewal_due() != Some(true) {
            return Ok(());
        }
        let (start, values) = (Instant::now(), Arc::new(values));
        if values.count_values() <= MAX_COMBINED_WRITE_VALUES {
            self.waiting_values.lock().push(Arc::downgrade(&values));
        }
        let registration = &mut *self.registration.lock().await;
        let deadline = start.max(registration.progress_time) + self.timeout;
        self.provisional_dictionaries.lock().clear();
        self.register_waiting_values(deadline).await?;
        let result = self
            .submit_values(registration, Arc::unwrap_or_clone(values), deadline)
            .await;
        if result.as_ref().is_err_and(|error| !error.is_retryable()) {
            self.release_reservation(registration).await;
        }
        result
    }

    /// Registers the values of the waiting writes together, if they fit one transaction. If the ledger
    /// rejects it, each write tries alone.
    async fn register_waiting_values(&self, deadline: Instant) -> Result<(), ClientError> {
        self.waiting_values
            .lock()
            .retain(|values| values.strong_count() > 0);
        let writes = Vec::from_iter(self.waiting_values.lock().iter().filter_map(Weak::upgrade));
        if writes.len() < 2 {
            return Ok(());
        }
        let (mut values, mut write_count) = (DimensionValues::default(), 0);
        let mut usage = DictionaryUsage::default();
        for write in writes {
            add_usage(&mut usage, write.iter_values());
            if usage.byte_count as usize > MAX_TRANSACTION_BYTES / 2
                || usage.value_counts.values().sum::<u32>() as usize > MAX_TRANSACTION_VALUES
            {
                break;
            }
            values.merge_values((*write).clone());
            write_count += 1;
        }
        self.waiting_values.lock().drain(..write_count);
        values.remove_registered(&self.get_snapshot().dictionaries);
        let (operations, _) = self.build_registration(&values, DictionaryUsage::default());
        if !operations.is_empty() {
            let (header, _) = self.client.commit_transaction(operations, deadline).await?;
            let header = self.client.choose_recent_header(false, header.height);
            self.refresh_snapshot(header, deadline).await?;
        }
        Ok(())
    }

    async fn submit_values(
        &self,
        registration: &mut Registration,
        mut values: DimensionValues,
        mut deadline: Instant,
    ) -> Result<(), ClientError> {
        registration.remove_planned_values(&values);
        // A repeated write has the same last value, so it takes over an interrupted one's reservation.
        if !registration.is_load && registration.reserved_at.is_none() {
            let input = (self.client.key().to_seed(), values.iter_values().last());
            let digest = Digest::hash_value("tallyhouse/value-reservation/v1", &input);
            registration.nonce = std::array::from_fn(|index| digest.0[index]);
        }
        let (mut is_renewal, mut can_reserve) = (values.0.is_empty(), true);
        let (mut snapshot, mut is_blocked, mut missing_count) = (self.get_snapshot(), false, None);
        loop {
            values.remove_registered(&snapshot.dictionaries);
            if values.0.is_empty() && !is_renewal {
                return Ok(());
            }
            if is_blocked
                || registration.counted_at.elapsed() >= RECOUNT_INTERVAL
                || registration.planned_values.count_values() <= MAX_TRANSACTION_VALUES
            {
                registration.count_planned_values(&snapshot.dictionaries);
            }
            let (mut operations, usage) =
                self.build_registration(&values, registration.planned_usage.clone());
            let value_count: usize = operations.iter().map(Operation::count_values).sum();
            let later_count = usage.value_counts.values().sum::<u32>() as usize;
            let previous_count = missing_count.replace(value_count + later_count);
            // Another write may be registering the same values.
            if missing_count < previous_count {
                deadline = Instant::now() + self.timeout;
            }
            // One transaction is atomic by itself.
            if previous_count.is_none() && value_count < values.count_values() {
                let header = self.client.choose_current_header(false, deadline).await;
                snapshot = self.refresh_snapshot(header, deadline).await?;
                values
                    .check_snapshot(&self.client, &snapshot, deadline)
                    .await?;
                continue;
            }
            if is_blocked {
                let mut all_values = registration.planned_values.clone();
                all_values.merge_values(values.clone());
                all_values
                    .check_snapshot(&self.client, &snapshot, deadline)
                    .await?;
                if Instant::now() + 3 * RETRY_DELAY >= deadline {
                    return Err(ClientError::unavailable(Rejection::ValuesReserved));
                }
                tokio::time::sleep(RETRY_DELAY).await;
            }
            let is_reserving = can_reserve
                && snapshot.header().version >= 3
                && operations.len() < MAX_OPERATIONS
                && (later_count > 0 || registration.reserved_at.is_some() || is_blocked);
            if is_reserving {
                operations.insert(0, self.build_reservation(registration.nonce, usage));
            }
            let (header, result) = self.client.commit_transaction(operations, deadline).await?;
            is_blocked = result == Err(Rejection::ValuesReserved);
            match result {
                Ok(()) => {
                    registration.progress_time = Instant::now();
                    registration.reserved_at = (is_reserving && later_count > 0).then(Instant::now);
                    is_renewal = false;
                }
                Err(Rejection::ValuesReserved) => {}
                Err(Rejection::TooManyValueReservations) => can_reserve = false,
                Err(rejection) => return Err(rejection.into()),
            }
            let header = self.client.choose_recent_header(false, header.height);
            snapshot = self.refresh_snapshot(header, deadline).await?;
        }
    }

    fn build_reservation(&self, nonce: [u8; 16], usage: DictionaryUsage) -> Operation {
        let table = self.table.id;
        Operation::ReserveValues {
            table,
            nonce,
            usage,
        }
    }

    /// Returns the operations for as many of `values` as fit one transaction, and the capacity that
    /// the others add to `usage`.
    fn build_registration(
        &self,
        values: &DimensionValues,
        mut usage: DictionaryUsage,
    ) -> (Vec<Operation>, DictionaryUsage) {
        const _: () = assert!(MAX_COLUMNS <= MAX_OPERATIONS);
        let (mut columns, mut byte_count) = (BTreeMap::<_, Vec<_>>::new(), 0);
        let mut values = values.iter_values();
        for (column, value) in values.by_ref().take(MAX_TRANSACTION_VALUES) {
            columns.entry(column).or_default().push(value.clone());
            byte_count += codec::encode(value).len();
            if byte_count >= MAX_TRANSACTION_BYTES / 2 {
                break;
            }
        }
        add_usage(&mut usage, values);
        let build_operation = |(column, values)| Operation::RegisterValues {
            table: self.table.id,
            column,
            values,
        };
        (columns.into_iter().map(build_operation).collect(), usage)
    }
}
