//! The views that a node stores, and the start of the tasks that maintain them.

use std::{
    collections::HashSet,
    io,
    sync::{Arc, atomic::AtomicU64},
};

use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{Table, TableId, Unit, ViewId};
use tallyhouse_primitives::{Digest, Level};
use tallyhouse_rpc::ServiceContext;
use tallyhouse_runtime::{ThreadPriority, configure_thread_pool};
use tallyhouse_storage::Store;

use crate::{
    PreparedView, ViewStore,
    advice::TrafficLogs,
    attestation::UnattestedBatches,
    catalog::Catalog,
    generations::Generations,
    queue::JobQueue,
    replacements::ReplacementFiles,
    stream_rate::StreamRates,
    task_memory::{TaskKind, TaskMemory},
    tracker::{Changes, Tracker},
    usage::UsageLog,
    worker::Worker,
};

/// Urgent views are derived in short bursts on several threads.
const MIN_URGENT_THREADS: usize = 4;

/// The views that this node has derived.
pub struct Materializer {
    pub(crate) context: ServiceContext,
    pub(crate) units: Arc<Store>,
    pub files: Arc<ViewStore>,
    pub(crate) catalog: Catalog,
    pub(crate) changes: Arc<Changes>,
    /// The background jobs, and the urgent ones.
    queues: [JobQueue; 2],
    /// For the jobs of each queue.
    pub(crate) task_memories: [TaskMemory; 2],
    /// The files that a worker is fetching or deriving.
    pub(crate) active_files: Mutex<HashSet<Digest>>,
    pub(crate) replacement_files: ReplacementFiles,
    pub(crate) stream_rates: StreamRates,
    pub(crate) unattested: UnattestedBatches,
    pub(crate) usage: UsageLog,
    pub(crate) traffic: TrafficLogs,
    pub(crate) generations: Generations,
    pub(crate) derive_seconds: Counter<f64, AtomicU64>,
}

/// Derives and attests the views of the units in `units`.
pub fn start_service(context: ServiceContext, units: Arc<Store>) -> io::Result<Arc<Materializer>> {
    let (backlog, changes) = (Gauge::default(), Arc::<Changes>::default());
    let service = Arc::new(Materializer {
        files: ViewStore::open(context.data_dir.join("views"), &context.memory)?.into(),
        generations: Generations::new(&context)?,
        task_memories: [TaskKind::BackgroundView, TaskKind::UrgentView]
            .map(|kind| TaskMemory::new(context.memory.clone(), kind)),
        context,
        units,
        catalog: Catalog::new(),
        changes: changes.clone(),
        queues: [(); 2].map(|()| JobQueue::new(backlog.clone())),
        active_files: Mutex::default(),
        replacement_files: ReplacementFiles::default(),
        stream_rates: StreamRates::default(),
        unattested: UnattestedBatches::default(),
        usage: UsageLog::new(),
        traffic: TrafficLogs::new()?,
        derive_seconds: Counter::default(),
    });
    {
        let mut registry = service.context.metrics.lock();
        let registry = registry.sub_registry_with_prefix("views");
        let help = "Bytes of indexes and materialized views on disk";
        registry.register("stored_bytes", help, service.files.stored_bytes.clone());
        let help = "Views of units that remain to be derived";
        registry.register("backlog", help, backlog);
        let help = "Wall time of deriving views";
        registry.register("derive_seconds", help, service.derive_seconds.clone());
    }
    let geometry = service.context.prover_key.geometry();
    service.units.add_change_listener(move |origin| {
        if (origin.end_row).is_multiple_of(geometry.row_capacity(Level::Block) as u64) {
            changes.report_segment(origin.get_segment(geometry));
        }
    });
    (service.context.router).register_method(&service, Materializer::sign_views);
    (service.context.router).register_method(&service, Materializer::serve_commitments);
    (service.context.router).register_method(&service, Materializer::list_scan_usage);
    (service.context.router).register_method(&service, Materializer::get_view_health);
    let thread_count = rayon::current_num_threads();
    for (is_urgent, thread_count, priority) in [
        (false, thread_count, ThreadPriority::Background),
        (
            true,
            thread_count.max(MIN_URGENT_THREADS),
            ThreadPriority::UrgentView,
        ),
    ] {
        let pool = configure_thread_pool("views", thread_count, priority)
            .build()
            .map_err(io::Error::other)?;
        tokio::spawn(Worker::new(service.clone(), is_urgent, pool).derive_views());
    }
    tokio::spawn(Tracker::new(service.clone()).follow_state());
    tokio::spawn(service.clone().attest_views());
    service.start_compaction();
    service.start_view_selection();
    Ok(service)
}

impl Materializer {
    /// Returns the views of `table` that are not automatic, in order of id.
    pub fn list_views(&self, state: &State, table: &Table) -> Vec<Arc<PreparedView>> {
        self.catalog.list_views(state, table)
    }

    /// Returns the automatic views of `table` in order of id.
    pub fn list_cuboids(&self, state: &State, table: &Table) -> Arc<[Arc<PreparedView>]> {
        self.catalog.get_table_views(state, table).cuboids
    }

    pub fn find_view(&self, state: &State, table: &Table, id: ViewId) -> Option<Arc<PreparedView>> {
        let views = self.catalog.get_table_views(state, table);
        let mut all = views.declared.iter().chain(&*views.cuboids);
        all.find(|view| view.id == id).cloned()
    }

    /// Returns whether no node needs `view` of `unit` for now.
    pub(crate) fn is_deferred(&self, table: TableId, unit: &Unit, view: &PreparedView) -> bool {
        self.stream_rates.is_deferred(table, unit.id, view.id)
            && unit.find_attestation(view.id).is_none()
    }

    pub(crate) fn get_queue(&self, is_urgent: bool) -> &JobQueue {
        &self.queues[usize::from(is_urgent)]
    }
}
