//! The order in which one client's concurrent statements return their rows. See
//! `journal/delivery-order.md`.
//!
//! An answer is discarded and proved again if a newer version of its table was reported meanwhile. To
//! make that rare, concurrent statements share a recent header, and a fast answer waits briefly for
//! older ones. A statement that was overtaken once holds back all newer versions, so that it cannot
//! starve, and so does one that fetches a priced answer.

mod prefetch;

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use moka::sync::Cache;
use parking_lot::Mutex;
use tallyhouse_client_types::{ClientError, TableSnapshot};
use tallyhouse_connection::{
    Advance, Connection, DictionaryChoice, Hold, HoldStrength, READ_HEDGE_DELAY,
};
use tallyhouse_ledger_types::{TableHead, TableId, TableName};
use tallyhouse_rpc::messages::state::HeaderChoice;
use tokio::{
    sync::MutexGuard,
    time::{Instant, timeout},
};

use self::prefetch::Prefetcher;

/// A first attempt holds back newer answers for this long,
const WEAK_HOLD: Duration = Duration::from_secs(2);
/// and each only until it has taken this long itself.
const MAX_WEAKLY_HELD_LATENCY: Duration = Duration::from_millis(600);
/// A strong hold lasts this long, plus twice as long as its statement has taken.
const MIN_STRONG_HOLD: Duration = Duration::from_secs(2);
const TABLE_IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The newest snapshot of each table that a statement in progress reads.
pub(crate) struct DeliveryGate(Cache<TableName, Arc<TableSlot>>);

#[derive(Default)]
struct TableSlot {
    /// Held while the table is read from the network.
    read_lock: tokio::sync::Mutex<()>,
    newest: Mutex<Weak<SharedSnapshot>>,
    prefetcher: Prefetcher,
}

struct SharedSnapshot {
    snapshot: TableSnapshot,
    /// Whether an answer at a newer header would have to wait for a repeated statement.
    is_held: AtomicBool,
}

/// One statement's passage through the gate.
pub(crate) struct Delivery {
    connection: Arc<Connection>,
    gate: Arc<DeliveryGate>,
    start: Instant,
    is_retry: AtomicBool,
    snapshots: Mutex<Vec<Arc<SharedSnapshot>>>,
    holds: Mutex<Vec<Arc<Hold>>>,
    reservations: Mutex<Vec<Arc<Hold>>>,
    /// By table and row count, the first height whose reply came too late for a claim.
    late_heights: Mutex<BTreeMap<(TableId, u64), u64>>,
}

impl Default for DeliveryGate {
    fn default() -> Self {
        Self(Cache::builder().time_to_idle(TABLE_IDLE_TIMEOUT).build())
    }
}

impl TableSlot {
    async fn read_table(
        &self,
        connection: &Connection,
        name: &TableName,
        choice: HeaderChoice,
    ) -> Result<TableSnapshot, ClientError> {
        // The latest header is usually newer than the latest release point.
        if let HeaderChoice::Latest {
            is_release_point: false,
            ..
        } = choice
        {
            return connection
                .read_partial_table(name, choice, DictionaryChoice::Cheap)
                .await;
        }
        let table = match self.prefetcher.read_table(connection, name, choice).await {
            Some(table) => table,
            None => {
                connection
                    .read_partial_table(name, choice, DictionaryChoice::Cheap)
                    .await?
            }
        };
        if table.header().is_release_point() {
            self.prefetcher.record_use(connection, name, table.header());
        }
        Ok(table)
    }
}

impl Delivery {
    pub fn new(connection: &Arc<Connection>, gate: &Arc<DeliveryGate>) -> Self {
        Self {
            connection: connection.clone(),
            gate: gate.clone(),
            start: Instant::now(),
            is_retry: AtomicBool::new(false),
            snapshots: Mutex::default(),
            holds: Mutex::default(),
            reservations: Mutex::default(),
            late_heights: Mutex::default(),
        }
    }

    /// Records that the header of `snapshot` became too old for a claim before a coordinator replied.
    /// Returns whether that also happened at an earlier header with the same rows.
    pub fn record_late_reply(&self, snapshot: &TableSnapshot) -> bool {
        let (table, height) = (&snapshot.table, snapshot.header().height);
        let key = (table.id, table.head.count_changes());
        *self.late_heights.lock().entry(key).or_insert(height) < height
    }

    /// Makes the holds of the following attempts strong.
    pub fn begin_retry(&self) {
        self.is_retry.store(true, Ordering::Relaxed);
    }

    pub fn end_attempt(&self) {
        self.snapshots.lock().clear();
        self.holds.lock().clear();
        self.cancel_reservations();
    }

    pub fn cancel_reservations(&self) {
        self.reservations.lock().clear();
    }

    /// Returns a table from a concurrent statement if `choice` allows, or else from the network. It may
    /// have only the [cheap](DictionaryChoice::Cheap) dictionaries.
    pub async fn read_table(
        &self,
        name: &TableName,
        choice: HeaderChoice,
    ) -> Result<TableSnapshot, ClientError> {
        let slot = self.gate.0.get_with_by_ref(name, Arc::default);
        let max_age_ms = self.connection.genesis().parameters().max_header_age_ms / 4;
        let find_shared = || {
            slot.newest.lock().upgrade().filter(|shared| {
                let header = shared.snapshot.header();
                choice.accepts_header(header)
                    && (header.timestamp_ms + max_age_ms > self.connection.clock().now_ms()
                        || shared.is_held.load(Ordering::Relaxed))
            })
        };
        let _read_lock = match find_shared() {
            None => timeout(READ_HEDGE_DELAY, slot.read_lock.lock()).await.ok(),
            Some(_) => None,
        };
        let shared = match find_shared() {
            Some(shared) => shared,
            None => Arc::new(SharedSnapshot {
                snapshot: Box::pin(slot.read_table(&self.connection, name, choice)).await?,
                is_held: AtomicBool::new(false),
            }),
        };
        (shared.is_held).fetch_or(self.is_retry.load(Ordering::Relaxed), Ordering::Relaxed);
        let (mut newest, height) = (slot.newest.lock(), shared.snapshot.header().height);
        if (newest.upgrade()).is_none_or(|other| other.snapshot.header().height < height) {
            *newest = Arc::downgrade(&shared);
        }
        self.snapshots.lock().push(shared.clone());
        Ok(shared.snapshot.clone())
    }

    /// Holds back the versions after `table`, unless a newer state has been reported already. Returns
    /// the height of that state.
    pub async fn hold_table(&self, table: &TableSnapshot) -> Result<Option<u64>, ClientError> {
        let strength = match self.is_retry.load(Ordering::Relaxed) {
            true => HoldStrength::Strong,
            false => HoldStrength::Weak,
        };
        self.add_hold(&self.holds, table, strength).await
    }

    /// As [`Self::hold_table`], for an answer from `table` that is about to cost credits or a claim. It
    /// holds every table of the attempt, since a newer version of any would discard that answer.
    pub async fn reserve_table(&self, table: &TableSnapshot) -> Result<Option<u64>, ClientError> {
        let mut snapshots = self.snapshots.lock().clone();
        snapshots.retain(|shared| shared.snapshot.header().height == table.header().height);
        for shared in snapshots {
            let hold = self.add_hold(&self.reservations, &shared.snapshot, HoldStrength::Strong);
            if let Some(newer_height) = hold.await? {
                return Ok(Some(newer_height));
            }
        }
        Ok(None)
    }

    async fn add_hold(
        &self,
        holds: &Mutex<Vec<Arc<Hold>>>,
        table: &TableSnapshot,
        strength: HoldStrength,
    ) -> Result<Option<u64>, ClientError> {
        let duration = match strength {
            HoldStrength::Weak => WEAK_HOLD,
            HoldStrength::Strong => MIN_STRONG_HOLD + 2 * self.start.elapsed(),
        };
        let (connection, header) = (&self.connection, table.header());
        let expiry_ms = (connection.clock().now_ms() + duration.as_millis() as u64)
            .min(header.timestamp_ms + connection.genesis().parameters().max_header_age_ms);
        let head = table.table.head.clone();
        let (hold, newer_height) = connection
            .add_hold(header.height, head, strength, expiry_ms)
            .await?;
        holds.lock().extend(newer_height.is_none().then_some(hold));
        Ok(newer_height)
    }

    /// Raises the high-water marks to `heads`. Answers return in the order of that step if the caller
    /// keeps the guard until it returns.
    pub async fn advance_marks(
        &self,
        height: u64,
        heads: Vec<TableHead>,
        deadline: Instant,
    ) -> Result<(Advance, MutexGuard<'_, ()>), ClientError> {
        let weak_deadline = deadline.min(self.start + MAX_WEAKLY_HELD_LATENCY);
        (self.connection)
            .advance_marks_after_holds(height, heads, weak_deadline, deadline)
            .await
    }
}

#[cfg(test)]
mod tests;
