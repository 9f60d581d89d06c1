//! The queries that this node has coordinated, as far as the choice of views depends on them.

use std::{
    collections::{HashMap, VecDeque},
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rayon::ThreadPool;
use tallyhouse_advisor::{ObservedQuery, RowSample, TrafficReport};
use tallyhouse_ledger_types::{PARTITION_FANOUT, StateReader, TableId};
use tallyhouse_primitives::{Digest, Identity, codec};
use tallyhouse_runtime::{ThreadPriority, configure_thread_pool};
use tallyhouse_verifier::CompiledQuery;
use tokio::sync::Semaphore;

use super::agreement::MAX_REPORT_BYTES;
use crate::Materializer;

/// A plan that is repeated within this time is mostly answered from cached pieces.
const CACHE_LIFETIME: Duration = Duration::from_secs(3_600);
/// Further queries are not recorded while this many are being described.
const MAX_PENDING_QUERIES: usize = 4;

pub(crate) struct TrafficLogs {
    tables: Mutex<HashMap<TableId, TableLog>>,
    pending_queries: Arc<Semaphore>,
    /// A selection is short, and is needed most when scans leave no idle time.
    pub(super) selection_thread: Arc<ThreadPool>,
}

struct TableLog {
    /// It has every recorded query since then.
    start: Instant,
    /// Each with the id of its plan and its time.
    queries: VecDeque<(Digest, Instant, ObservedQuery)>,
    /// With the content of its segment, and the number of its vectors.
    sample: Option<((Digest, u16), Arc<RowSample>)>,
}

impl TableLog {
    /// Returns whether other coordinators would refuse its report.
    fn is_too_large(&self) -> bool {
        let queries = Vec::from_iter(self.queries.iter().map(|(.., query)| query));
        queries.len() > TrafficReport::MAX_QUERY_COUNT
            || codec::encode(&(u32::MAX, queries)).len() > MAX_REPORT_BYTES
    }
}

impl TrafficLogs {
    pub fn new() -> io::Result<Self> {
        let pool = configure_thread_pool("advisor", 1, ThreadPriority::Query).build();
        Ok(Self {
            selection_thread: pool.map_err(io::Error::other)?.into(),
            tables: Mutex::default(),
            pending_queries: Arc::new(Semaphore::new(MAX_PENDING_QUERIES)),
        })
    }

    fn edit_log<T>(&self, table: TableId, edit: impl FnOnce(&mut TableLog) -> T) -> T {
        edit(self.tables.lock().entry(table).or_insert_with(|| TableLog {
            start: Instant::now(),
            queries: VecDeque::new(),
            sample: None,
        }))
    }

    pub(super) fn add_table(&self, table: TableId) {
        self.edit_log(table, |_| {});
    }

    /// Returns the tables that remain.
    pub(super) fn retain_tables(&self, is_needed: impl Fn(TableId) -> bool) -> Vec<TableId> {
        let mut tables = self.tables.lock();
        tables.retain(|table, _| is_needed(*table));
        tables.keys().copied().collect()
    }

    pub(super) fn build_report(&self, table: TableId) -> TrafficReport {
        self.edit_log(table, |log| TrafficReport {
            duration_s: log.start.elapsed().as_secs() as u32,
            queries: log
                .queries
                .iter()
                .map(|(.., query)| query.clone())
                .collect(),
        })
    }

    /// Calls `read_sample` unless the last sample of `table` has the same `key`.
    pub(super) fn get_or_read_sample(
        &self,
        table: TableId,
        key: (Digest, u16),
        read_sample: impl FnOnce() -> Option<RowSample>,
    ) -> Option<Arc<RowSample>> {
        if let Some((_, sample)) = self
            .edit_log(table, |log| log.sample.clone())
            .filter(|x| x.0 == key)
        {
            return Some(sample);
        }
        let sample = Arc::new(read_sample()?);
        self.edit_log(table, |log| log.sample = Some((key, sample.clone())));
        Some(sample)
    }
}

impl Materializer {
    /// Records, in the background, a query that this node coordinates. `plan_id` identifies its pieces.
    pub fn record_query(self: &Arc<Self>, buyer: Identity, plan_id: Digest, query: &CompiledQuery) {
        let (state, table) = (
            self.context.chain.get_latest().state.clone(),
            query.table().id,
        );
        let is_cached = move |log: &mut TableLog| {
            (log.queries.iter())
                .any(|(id, time, _)| *id == plan_id && time.elapsed() < CACHE_LIFETIME)
        };
        if state.get_replication(table).automatic_views_percent == 0
            || state.count_numbered_segments(table) < PARTITION_FANOUT
            || self.traffic.edit_log(table, is_cached)
        {
            return;
        }
        let Ok(permit) = self.traffic.pending_queries.clone().try_acquire_owned() else {
            return;
        };
        let (service, query) = (self.clone(), query.clone());
        tokio::task::spawn_blocking(move || {
            if state.is_funded_buyer(table, buyer)
                && let Some(segment) = service.choose_sample_segment(&state, table)
                && let Some(sample) = service.read_sample(query.table(), &segment)
                && let Some(observed) = service.observe_query(&state, buyer, &query, &sample)
            {
                service.traffic.edit_log(table, |log| {
                    log.queries.push_back((plan_id, Instant::now(), observed));
                    while log.is_too_large() {
                        (_, log.start, _) = log.queries.pop_front().expect("the log is full");
                    }
                });
            }
            drop(permit);
        });
    }
}
