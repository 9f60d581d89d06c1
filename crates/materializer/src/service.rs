//! The background tasks that keep a node's views in step with the state.

use std::{
    cmp::Reverse,
    collections::{HashMap, HashSet},
    io,
    sync::{Arc, atomic::AtomicU64},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use rayon::{ThreadPool, ThreadPoolBuilder};
use tallyhouse_ledger::{LaneId, State, StateReader, Table, TableId, Unit, ViewAttestation};
use tallyhouse_primitives::{Digest, Level};
use tallyhouse_rpc::ServiceContext;
use tallyhouse_storage::{LocalDisk, StorageError, Store};
use tallyhouse_views::is_attestable;
use tokio::sync::watch;

use crate::{
    PreparedView, ViewCommitments, ViewData,
    catalog::Catalog,
    derive::BlockView,
    exchange::{Exchange, MIN_POLL_INTERVAL, Step},
    store::{ViewStore, compute_file_id},
};

/// Backfill runs below all proving.
const BACKFILL_NICENESS: i32 = 15;
/// Every query scans a streamed unit in full until its views are attested, so deriving them saves
/// more than it costs. It runs in short bursts, ahead of all proofs.
const STREAM_NICENESS: i32 = 2;
const MIN_STREAM_THREADS: usize = 4;
const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(50);
/// Scans of the state take at most the reciprocal of this share of one core.
const SCAN_IDLE_FACTOR: u32 = 200;
/// The blocks of bulk lanes wait until no bulk lane of the table has grown for this long, since a
/// load soon replaces them by segments.
const BULK_SETTLE_DELAY: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_secs(5);

/// The views that this node has derived.
pub struct Materializer {
    pub(crate) context: ServiceContext,
    units: Arc<Store>,
    files: ViewStore,
    catalog: Catalog,
    /// The results of this process's derivations and reads, by file id.
    outcomes: Mutex<HashMap<Digest, Outcome>>,
    metrics: Metrics,
}

/// One view of one unit that this node stores.
#[derive(Clone)]
pub(crate) struct LocalView {
    pub table: TableId,
    pub unit: Arc<Unit>,
    pub view: Arc<PreparedView>,
    pub file_id: Digest,
    /// Whether the unit is in the open or the last full segment of a stream lane or the late lane.
    is_recent: bool,
    /// The rows in all bulk lanes of the table, if the unit is a block of a bulk lane.
    bulk_row_count: Option<u64>,
}

pub(crate) type LocalViews = watch::Receiver<Arc<[LocalView]>>;

#[derive(Clone, Copy)]
struct Outcome {
    /// `None` after a failure.
    attestation: Option<ViewAttestation>,
    time: Instant,
}

#[derive(Default)]
struct Metrics {
    stored_bytes: Gauge,
    backlog: Gauge,
    derive_seconds: Counter<f64, AtomicU64>,
}

/// Derives and attests the views of the units in `units`.
pub fn start_service(context: ServiceContext, units: Arc<Store>) -> io::Result<Arc<Materializer>> {
    let disk = LocalDisk::open(&context.data_dir.join("views"))?;
    let build_pool = |thread_count, niceness| {
        ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .thread_name(|index| format!("views-{index}"))
            .start_handler(move |_| _ = rustix::process::nice(niceness))
            .build()
            .map_err(io::Error::other)
    };
    let thread_count = rayon::current_num_threads();
    let backfill_pool = build_pool(thread_count, BACKFILL_NICENESS)?;
    let stream_pool = build_pool(thread_count.max(MIN_STREAM_THREADS), STREAM_NICENESS)?;
    let metrics = Metrics::default();
    {
        let mut registry = context.metrics.lock();
        let registry = registry.sub_registry_with_prefix("views");
        let help = "Bytes of indexes and materialized views on disk";
        registry.register("stored_bytes", help, metrics.stored_bytes.clone());
        let help = "Views of units that remain to be derived";
        registry.register("backlog", help, metrics.backlog.clone());
        let help = "Wall time of deriving views";
        registry.register("derive_seconds", help, metrics.derive_seconds.clone());
    }
    let service = Arc::new(Materializer {
        files: ViewStore::open(Box::new(disk), context.memory_budget_bytes / 16)?,
        context,
        units,
        catalog: Catalog::new(),
        outcomes: Mutex::default(),
        metrics,
    });
    let (sender, receiver) = watch::channel(Arc::default());
    (service.context.router).register_method(&service, Materializer::sign_views);
    (service.context.router).register_method(&service, Materializer::serve_commitments);
    tokio::spawn(service.clone().follow_state(sender));
    for (pool, is_recent) in [(backfill_pool, false), (stream_pool, true)] {
        tokio::spawn(
            service
                .clone()
                .derive_views(pool, is_recent, receiver.clone()),
        );
    }
    tokio::spawn(service.clone().attest_views(receiver));
    Ok(service)
}

impl Materializer {
    /// Returns the views of `table` in order of id.
    pub fn list_views(&self, state: &State, table: &Table) -> Vec<Arc<PreparedView>> {
        self.catalog.list_views(state, table)
    }

    /// Returns this node's copy of `view` for `unit`, if it has one. Blocks on the disk.
    pub fn read_view(&self, unit: &Unit, view: &PreparedView) -> Option<Arc<ViewData>> {
        self.files.read_view(compute_file_id(unit.content, view))
    }

    /// Returns what this node derived for `unit` and `view`, and when.
    pub(crate) fn find_attestation(
        &self,
        unit: &Unit,
        view: &PreparedView,
    ) -> Option<(ViewAttestation, Instant)> {
        let outcome = *self
            .outcomes
            .lock()
            .get(&compute_file_id(unit.content, view))?;
        let attestation = ViewAttestation {
            view: view.id,
            ..outcome.attestation?
        };
        Some((attestation, outcome.time))
    }

    async fn follow_state(self: Arc<Self>, sender: watch::Sender<Arc<[LocalView]>>) {
        let mut blocks = self.context.chain.subscribe();
        let mut growth_times = HashMap::new();
        while blocks.changed().await.is_ok() {
            let (start, block) = (Instant::now(), blocks.borrow_and_update().clone());
            let mut views = self.list_local_views(&block.state);
            let needed = HashSet::from_iter(views.iter().map(|local| local.file_id));
            let interval = MIN_SCAN_INTERVAL.max(start.elapsed() * SCAN_IDLE_FACTOR);
            self.outcomes.lock().retain(|id, _| needed.contains(id));
            self.files.retain_files(&needed);
            let missing_count = needed
                .iter()
                .filter(|id| !self.files.has_file(**id))
                .count();
            self.metrics.backlog.set(missing_count as i64);
            (self.metrics.stored_bytes).set(self.files.count_bytes() as i64);
            let earlier_times = std::mem::take(&mut growth_times);
            views.retain(|local| {
                local.bulk_row_count.is_none_or(|row_count| {
                    let key = (local.table, row_count);
                    let time = earlier_times.get(&key).copied().unwrap_or(start);
                    growth_times.insert(key, time);
                    time.elapsed() > BULK_SETTLE_DELAY
                })
            });
            sender.send_replace(views.into());
            tokio::time::sleep(interval).await;
        }
    }

    /// Returns them in order of urgency, which is the same on every holder: materialized views,
    /// which are cheap, before indexes, and recent days first.
    fn list_local_views(&self, state: &State) -> Vec<LocalView> {
        let segment_rows = state.genesis().geometry().row_capacity(Level::Segment) as u64;
        let mut local_views = Vec::new();
        for table in state.list_table_ids().filter_map(|id| state.get_table(id)) {
            let views = self.list_views(state, &table);
            if views.is_empty() {
                continue;
            }
            let units = state.list_units(table.id, None).unwrap_or_default();
            let bulk_units = units
                .iter()
                .filter(|x| matches!(x.unit.id.lane, LaneId::Bulk(_)));
            let bulk_row_count = bulk_units.map(|x| u64::from(x.unit.row_count)).sum();
            for stored in &units {
                let unit = stored.unit;
                let segment = unit.id.get_segment(state.genesis().geometry(), table.id);
                if is_attestable(unit.info())
                    && self.units.get_summary(unit.content).is_some()
                    && !state.can_delete_segment(segment, self.context.node)
                {
                    let lane = state.find_lane(table.id, unit.id.lane);
                    let lane_row_count = lane.map_or(0, |lane| lane.row_count);
                    let is_bulk = matches!(unit.id.lane, LaneId::Bulk(_));
                    let is_open = is_bulk && unit.id.level == Level::Block;
                    local_views.extend(views.iter().map(|view| LocalView {
                        table: table.id,
                        unit: unit.clone(),
                        view: view.clone(),
                        file_id: compute_file_id(unit.content, view),
                        is_recent: !is_bulk
                            && lane_row_count < unit.id.first_row + 2 * segment_rows,
                        bulk_row_count: is_open.then_some(bulk_row_count),
                    }));
                }
            }
        }
        local_views.sort_by_key(|LocalView { unit, view, .. }| {
            (
                view.layout.get_rollup().is_none(),
                Reverse(unit.days.last),
                view.id,
            )
        });
        local_views
    }

    async fn derive_views(
        self: Arc<Self>,
        pool: ThreadPool,
        is_recent: bool,
        mut views: LocalViews,
    ) {
        let (pool, mut exchange) = (Arc::new(pool), Exchange::new());
        loop {
            let candidates = views.borrow_and_update().clone();
            let is_due = |local: &LocalView| local.is_recent == is_recent && self.is_due(local);
            let is_ready = |local: &&LocalView| is_due(local) && !exchange.is_waiting(local);
            let Some(local) = candidates.iter().find(is_ready) else {
                exchange.prune_waits();
                if candidates.iter().any(is_due) {
                    tokio::time::sleep(MIN_POLL_INTERVAL / 4).await;
                } else if views.changed().await.is_err() {
                    return;
                }
                continue;
            };
            let step = match self.files.has_file(local.file_id) {
                true => Step::Compute,
                false => exchange.choose_step(&self, local).await,
            };
            let (source, claims) = match step {
                Step::Compute => (None, None),
                Step::Check(source, claims) => (Some(source), Some(claims)),
                Step::Wait => continue,
            };
            let (service, pool, view) = (self.clone(), pool.clone(), local.clone());
            let job = move || pool.install(|| service.prepare_view(&view, claims));
            let attestation = match (tokio::task::spawn_blocking(job).await, source) {
                (Ok(Ok(attestation)), _) => Some(attestation),
                (Ok(Err(StorageError::WrongCommitments)), Some(source)) => {
                    tracing::warn!(%source, "rejected the commitments of a view");
                    exchange.record_failure(source);
                    continue;
                }
                (error, _) => {
                    tracing::warn!(?error, "cannot derive a view");
                    None
                }
            };
            let time = Instant::now();
            self.outcomes
                .lock()
                .insert(local.file_id, Outcome { attestation, time });
            let mut siblings = (candidates.iter()).filter(|x| x.unit.content == local.unit.content);
            if siblings.all(|sibling| self.files.has_file(sibling.file_id)) {
                self.units.mark_views_derived(local.unit.content);
            }
        }
    }

    fn is_due(&self, local: &LocalView) -> bool {
        let is_missing = match self.outcomes.lock().get(&local.file_id) {
            Some(outcome) if outcome.attestation.is_none() => outcome.time.elapsed() > RETRY_DELAY,
            Some(_) => !self.files.has_file(local.file_id),
            None => true,
        };
        is_missing && self.units.has_unit(local.unit.content)
    }

    /// Returns the blocks of a segment with this node's copies of a materialized view, if it has any.
    fn find_block_views(
        &self,
        local: &LocalView,
    ) -> Result<Option<Vec<BlockView<'_>>>, StorageError> {
        let is_mergeable =
            local.unit.id.level == Level::Segment && local.view.layout.get_rollup().is_some();
        let Some(segment) = self
            .units
            .get_summary(local.unit.content)
            .filter(|_| is_mergeable)
        else {
            return Ok(None);
        };
        let open_block = |block: &Digest| {
            let data = self.files.read_view(compute_file_id(*block, &local.view));
            Ok((self.units.open_unit(*block)?, data))
        };
        let blocks =
            (segment.children.iter().map(open_block)).collect::<Result<Vec<_>, StorageError>>()?;
        Ok(blocks
            .iter()
            .any(|(_, data)| data.is_some())
            .then_some(blocks))
    }

    /// Derives and stores a view, unless it has an intact file.
    fn prepare_view(
        &self,
        local: &LocalView,
        claims: Option<ViewCommitments>,
    ) -> Result<ViewAttestation, StorageError> {
        let key = &self.context.prover_key;
        if let Some(data) = self.files.read_view(local.file_id) {
            return Ok(data.build_attestation(key.geometry(), &local.view));
        }
        let start = Instant::now();
        let (unit, is_checked) = (self.units.open_unit(local.unit.content)?, claims.is_some());
        let data = match self.find_block_views(local)? {
            Some(blocks) => ViewData::merge_blocks(key, &unit, &local.view, &blocks)?,
            None => ViewData::derive(key, &unit, &local.view, claims)?,
        };
        self.files.write_view(local.file_id, &data)?;
        let elapsed = start.elapsed();
        self.metrics.derive_seconds.inc_by(elapsed.as_secs_f64());
        tracing::debug!(unit = ?local.unit.id, view = local.view.id.0, is_checked, ?elapsed, "derived a view");
        Ok(data.build_attestation(key.geometry(), &local.view))
    }
}
