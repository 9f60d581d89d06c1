//! The tasks that derive the views of queued units. Each view has its own, so that calls to other nodes
//! overlap, and the tasks take turns at the threads in order of urgency.

use std::{
    collections::{HashMap, HashSet, hash_map::Entry},
    io::ErrorKind,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rayon::ThreadPool;
use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{StateReader, TableId, Unit};
use tallyhouse_primitives::{Digest, Level, NodeId};
use tallyhouse_runtime::Consumer;
use tallyhouse_storage::StorageError;
use tokio::{sync::Semaphore, task::JoinSet};

use crate::{
    BlockView, Derivation, Materializer, PreparedView,
    exchange::{Claim, Exchange, Step},
    queue::{JobQueue, UnitJob, ViewClass},
    slots::Slots,
    store::compute_file_id,
    task_memory::TaskReservation,
};

/// From this many tasks on, a worker starts one more unit per interval, and only if threads are idle.
const MAX_EAGER_TASKS: usize = 64;
const ADMISSION_INTERVAL: Duration = Duration::from_millis(250);
const MAX_TASKS: usize = 512;
/// A second derivation keeps the threads busy while the first one sorts.
const DERIVATION_SLOT_COUNT: usize = 2;
/// The claims on blocks that are being fetched or await their check. One on a segment counts as more.
const MAX_BLOCK_CLAIMS: usize = 16;
const SEGMENT_CLAIM_WEIGHT: u32 = 4;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(75);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// The sort keys, the order, and the vectors that are committed to together.
const BYTES_PER_ROW: usize = 192;
/// The same for a view of [`ViewClass::Narrow`].
const BYTES_PER_NARROW_ROW: usize = 64;

/// One view of one unit that this node stores.
#[derive(Clone)]
pub(crate) struct ViewTask {
    pub table: TableId,
    pub unit: Arc<Unit>,
    pub view: Arc<PreparedView>,
    /// The node whose commitments the task waits for, and since when.
    pub awaited: Option<(NodeId, Instant)>,
    pub job: UnitJob,
}

/// The derivations of one unit, from the most urgent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    /// These are the cheapest.
    Rollup,
    /// Other nodes wait for these commitments.
    Computation,
    Check,
}

pub(crate) struct Worker {
    service: Arc<Materializer>,
    is_urgent: bool,
    pool: Arc<ThreadPool>,
    exchange: Exchange,
    claim_permits: Semaphore,
    slots: Slots<(UnitJob, Stage, Digest)>,
    /// The latest job of each task, by file id.
    jobs: Mutex<HashMap<Digest, UnitJob>>,
    /// The files that need more memory than this node has. Queries read their units instead.
    skipped_files: Mutex<HashSet<Digest>>,
}

impl Worker {
    pub fn new(service: Arc<Materializer>, is_urgent: bool, pool: ThreadPool) -> Arc<Self> {
        Arc::new(Self {
            service,
            is_urgent,
            pool: pool.into(),
            exchange: Exchange::new(is_urgent),
            claim_permits: Semaphore::new(MAX_BLOCK_CLAIMS),
            slots: Slots::new(DERIVATION_SLOT_COUNT),
            jobs: Mutex::default(),
            skipped_files: Mutex::default(),
        })
    }

    pub async fn derive_views(self: Arc<Self>) {
        let (queue, mut tasks) = (self.get_queue(), JoinSet::new());
        let mut admission_time = Instant::now();
        loop {
            let has_room = tasks.len() < MAX_EAGER_TASKS
                || tasks.len() < MAX_TASKS
                    && admission_time.elapsed() >= ADMISSION_INTERVAL
                    && self.slots.has_unneeded_slot()
                    && self.claim_permits.available_permits() > 0;
            if has_room && let Some(job) = queue.take_job() {
                for (id, task) in self.add_tasks(job) {
                    queue.backlog.inc();
                    tasks.spawn(self.clone().run_task(id, task));
                }
                admission_time = Instant::now();
                tokio::task::yield_now().await;
                continue;
            }
            tokio::select! {
                Some(_) = tasks.join_next() => { queue.backlog.dec(); }
                () = queue.insertion.notified() => {}
                () = tokio::time::sleep(ADMISSION_INTERVAL), if !has_room => {}
            }
        }
    }

    fn get_queue(&self) -> &JobQueue {
        self.service.get_queue(self.is_urgent)
    }

    /// Returns the tasks of `job` that are not running yet, with their file ids.
    fn add_tasks(&self, job: UnitJob) -> Vec<(Digest, ViewTask)> {
        let state = &self.service.context.chain.get_latest().state;
        let Some((table, unit)) =
            (state.get_table(job.table)).zip(state.get_unit(job.table, job.unit.0))
        else {
            return Vec::new();
        };
        let mut views = self.service.list_views(state, &table);
        views.retain(|view| {
            job.includes_view(unit, view) && !self.service.is_deferred(table.id, unit, view)
        });
        Vec::from_iter(views.into_iter().filter_map(|view| {
            let id = compute_file_id(unit.content, &view);
            let task = ViewTask {
                table: table.id,
                unit: unit.clone(),
                view,
                awaited: None,
                job,
            };
            (self.jobs.lock().insert(id, job).is_none()).then_some((id, task))
        }))
    }

    async fn run_task(self: Arc<Self>, id: Digest, mut task: ViewTask) {
        loop {
            task.job = self.jobs.lock()[&id];
            let mut delay = Some(MIN_POLL_INTERVAL);
            if self.service.active_files.lock().insert(id) {
                delay = self.attempt_task(id, &mut task).await;
                self.service.active_files.lock().remove(&id);
            }
            if let Some(delay) = delay {
                tokio::time::sleep(delay).await;
            } else if let Entry::Occupied(latest) = self.jobs.lock().entry(id)
                && *latest.get() == task.job
            {
                latest.remove();
                return;
            }
        }
    }

    /// Returns the latest state and updates `task` to it, unless the file is no longer needed.
    fn refresh_task(&self, id: Digest, task: &mut ViewTask) -> Option<Arc<State>> {
        let service = &self.service;
        let state = service.context.chain.get_latest().state.clone();
        task.unit = state.get_unit(task.table, task.unit.id)?.clone();
        let segment = task
            .unit
            .id
            .get_segment(state.genesis().geometry(), task.table);
        let is_kept = !state.can_delete_segment(segment, service.context.node)
            || state.is_read_replica(segment, service.context.node);
        let is_needed = is_kept
            && (state.list_views(task.table).iter()).any(|x| x.id == task.view.id)
            && !service.files.has_file(id)
            && service.units.has_unit(task.unit.content)
            && (task.view).is_kept_for_unit(&state.get_index_policy(task.table), &task.unit)
            && !self.skipped_files.lock().contains(&id);
        is_needed.then_some(state)
    }

    /// Returns the delay before the next attempt, if one is needed.
    async fn attempt_task(&self, id: Digest, task: &mut ViewTask) -> Option<Duration> {
        let (service, state) = (self.service.clone(), self.refresh_task(id, task)?);
        let (mut step, mut claim_permit) = (Step::Compute, None);
        let sources = self
            .exchange
            .list_sources(service.context.node, &state, task);
        if !sources.is_empty() {
            let weight = match task.unit.id.level {
                Level::Segment => SEGMENT_CLAIM_WEIGHT,
                Level::Page | Level::Block => 1,
            };
            claim_permit = self.claim_permits.acquire_many(weight).await.ok();
            step = (self.exchange.choose_step(&service, &state, task, sources)).await;
        }
        let (source, claim, stage) = match step {
            // The tracker queues it again.
            Step::Compute if !task.job.is_signer => return None,
            Step::Compute if task.view.layout.get_rollup().is_some() => (None, None, Stage::Rollup),
            Step::Compute => (None, None, Stage::Computation),
            Step::Check(source, claim) => (Some(source), Some(claim), Stage::Check),
            Step::Wait => {
                let delay = task.awaited?.1.elapsed() / 4;
                return Some(delay.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL));
            }
        };
        claim_permit.take_if(|_| claim.is_none());
        drop(state);
        let _slot = self.slots.acquire_slot((task.job, stage, id)).await;
        let was_attested = task.unit.find_attestation(task.view.id).is_some();
        let state = self.refresh_task(id, task)?;
        // Enough other nodes were faster, and a copy costs least.
        if !was_attested && task.unit.find_attestation(task.view.id).is_some() {
            return Some(Duration::ZERO);
        }
        let _reservation = self
            .service
            .reserve_derivation_memory(task, self.is_urgent)
            .await;
        let (pool, own_task) = (self.pool.clone(), task.clone());
        let job = move || pool.install(|| service.derive_file(&state, id, &own_task, claim));
        let start = Instant::now();
        let mut outcome = tokio::task::spawn_blocking(job).await;
        self.exchange.record_derivation(start.elapsed());
        // A file is hashed on its first read only. Later damage must start a repair, and must not
        // count against the source.
        if !matches!(outcome, Ok(Ok(()))) {
            let (units, content) = (self.service.units.clone(), task.unit.content);
            let audit = tokio::task::spawn_blocking(move || units.audit_unit(content));
            if let damage @ Ok(Err(_)) = audit.await {
                outcome = damage;
            }
        }
        match (outcome, source) {
            (Ok(Ok(())), _) => None,
            (Ok(Err(StorageError::WrongCommitments)), Some(source)) => {
                tracing::warn!(%source, "rejected the commitments of a view");
                self.exchange.record_failure(source);
                Some(Duration::ZERO)
            }
            (Ok(Err(StorageError::Io(error))), _) if error.kind() == ErrorKind::OutOfMemory => {
                tracing::warn!(%error, table = %task.table, view = task.view.id.0, "skipped a view of a unit");
                self.skipped_files.lock().insert(id);
                None
            }
            (error, _) => {
                tracing::warn!(?error, "cannot derive a view");
                Some(RETRY_DELAY)
            }
        }
    }
}

impl Materializer {
    pub(crate) async fn reserve_derivation_memory(
        &self,
        task: &ViewTask,
        is_urgent: bool,
    ) -> Option<TaskReservation> {
        let row_bytes = match task.job.class {
            ViewClass::Narrow => BYTES_PER_NARROW_ROW,
            ViewClass::Read | ViewClass::Unread => BYTES_PER_ROW,
        };
        let memory = &self.task_memories[usize::from(is_urgent)];
        (memory
            .reserve_memory(row_bytes * task.unit.row_count as usize)
            .await)
            .ok()
    }

    /// Returns the blocks of a segment with this node's copies of a materialized view.
    fn list_block_views(&self, task: &ViewTask) -> Result<Vec<BlockView<'_>>, StorageError> {
        let is_mergeable =
            task.unit.id.level == Level::Segment && task.view.find_mergeable_rollup().is_some();
        let segment = (self.units.get_summary(task.unit.content)).filter(|_| is_mergeable);
        let open_block = |block: &Digest| {
            let data = self.files.read_view(compute_file_id(*block, &task.view));
            Ok((self.units.open_unit(*block)?, data))
        };
        let blocks = segment.iter().flat_map(|segment| segment.children.iter());
        blocks.map(open_block).collect()
    }

    pub(crate) fn derive_file(
        &self,
        state: &State,
        id: Digest,
        task: &ViewTask,
        claim: Option<Claim>,
    ) -> Result<(), StorageError> {
        let start = Instant::now();
        let dictionaries = state.get_dictionaries(task.table).cloned();
        let derivation = Derivation {
            key: &self.context.prover_key,
            unit: &self.units.open_unit(task.unit.content)?,
            view: &task.view,
            dictionaries: &dictionaries.unwrap_or_default(),
            max_vector_bytes: self.context.memory.get_limit(Consumer::ViewDerivation) as usize,
        };
        let is_unchecked = claim.is_none();
        let (method, data) = match (claim, task.unit.find_attestation(task.view.id)) {
            (Some(Claim::Copy(copy)), Some(attested)) => {
                ("copy", derivation.check_copy(*copy, attested)?)
            }
            (Some(Claim::Copy(_)), None) => return Err(StorageError::WrongCommitments),
            (Some(Claim::Commitments(claims)), _) => {
                ("check", derivation.derive_view(Some(claims))?)
            }
            (None, _) => match self.list_block_views(task)? {
                blocks if blocks.iter().any(|(_, data)| data.is_some()) => {
                    ("merge", derivation.merge_blocks(&blocks)?)
                }
                _ => ("compute", derivation.derive_view(None)?),
            },
        };
        derivation.unit.check_readable()?;
        if is_unchecked {
            self.units.audit_unit(task.unit.content)?;
        }
        self.files.write_view(id, data)?;
        let (elapsed, unit) = (start.elapsed(), task.unit.id);
        self.derive_seconds.inc_by(elapsed.as_secs_f64());
        tracing::debug!(
            ?unit,
            view = task.view.id.0,
            method,
            ?elapsed,
            "derived a view"
        );
        (self.changes).report_segment(unit.get_segment(derivation.key.geometry(), task.table));
        Ok(())
    }
}
