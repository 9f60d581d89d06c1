//! A task that derives the views of queued units, one view at a time.

use std::{
    collections::{HashMap, HashSet},
    io::ErrorKind,
    sync::Arc,
    time::{Duration, Instant},
};

use rayon::ThreadPool;
use tallyhouse_ledger::{State, StateReader, TableId, Unit};
use tallyhouse_primitives::{Digest, Level, NodeId};
use tallyhouse_runtime::Consumer;
use tallyhouse_storage::StorageError;

use crate::{
    BlockView, Derivation, Materializer, PreparedView,
    exchange::{Claim, Exchange, Step},
    queue::{JobQueue, UnitJob},
    store::compute_file_id,
};

/// A worker starts no further unit while this many views wait for other nodes.
const MAX_WAITING_VIEWS: usize = 256;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(25);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// The sort keys, the order, and the vectors that are committed to together.
const BYTES_PER_ROW: u64 = 192;

/// One view of one unit that this node stores.
#[derive(Clone)]
pub(crate) struct ViewTask {
    pub table: TableId,
    pub unit: Arc<Unit>,
    pub view: Arc<PreparedView>,
    /// The node whose commitments the task waits for, and since when.
    pub awaited: Option<(NodeId, Instant)>,
    pub is_signer: bool,
    due_time: Instant,
}

pub(crate) struct Worker {
    service: Arc<Materializer>,
    is_urgent: bool,
    pool: Arc<ThreadPool>,
    exchange: Exchange,
    /// By file id.
    tasks: HashMap<Digest, ViewTask>,
    /// The files that need more memory than this node has. Queries read their units instead.
    skipped_files: HashSet<Digest>,
}

impl Worker {
    pub fn new(service: Arc<Materializer>, is_urgent: bool, pool: Arc<ThreadPool>) -> Self {
        Self {
            service,
            is_urgent,
            pool,
            exchange: Exchange::new(is_urgent),
            tasks: HashMap::new(),
            skipped_files: HashSet::new(),
        }
    }

    pub async fn derive_views(mut self) {
        loop {
            let task_count = self.tasks.len();
            match (self.tasks.iter().map(|(id, task)| (task.due_time, *id))).min() {
                Some((due_time, id)) if due_time <= Instant::now() => {
                    let mut task = self.tasks.remove(&id).expect("the id is a key");
                    let mut delay = Some(MIN_POLL_INTERVAL * 4);
                    if self.service.active_files.lock().insert(id) {
                        delay = self.attempt_task(id, &mut task).await;
                        self.service.active_files.lock().remove(&id);
                    }
                    if let Some(delay) = delay {
                        task.due_time = Instant::now() + delay;
                        self.tasks.insert(id, task);
                    }
                }
                _ if task_count < MAX_WAITING_VIEWS
                    && let Some(job) = self.get_queue().take_job() =>
                {
                    self.add_tasks(job);
                }
                Some((due_time, _)) => {
                    let insertion = self.get_queue().insertion.notified();
                    _ = tokio::time::timeout_at(due_time.into(), insertion).await;
                }
                None => self.get_queue().insertion.notified().await,
            }
            (self.get_queue().backlog).inc_by(self.tasks.len() as i64 - task_count as i64);
            tokio::task::yield_now().await;
        }
    }

    fn get_queue(&self) -> &JobQueue {
        self.service.get_queue(self.is_urgent)
    }

    fn add_tasks(&mut self, job: UnitJob) {
        let state = &self.service.context.chain.get_latest().state;
        let Some((table, unit)) =
            (state.get_table(job.table)).zip(state.get_unit(job.table, job.unit.0))
        else {
            return;
        };
        let mut views = self.service.list_views(state, &table);
        views.retain(|view| job.includes_view(unit, view.id, view.get_demand()));
        // Materialized views are the cheapest.
        views.sort_by_key(|view| view.layout.get_rollup().is_none());
        for view in views {
            (self.tasks.entry(compute_file_id(unit.content, &view))).or_insert(ViewTask {
                table: table.id,
                unit: unit.clone(),
                view,
                awaited: None,
                is_signer: job.is_signer,
                due_time: Instant::now(),
            });
        }
    }

    /// Returns the delay before the next attempt, if one is needed.
    async fn attempt_task(&mut self, id: Digest, task: &mut ViewTask) -> Option<Duration> {
        let service = self.service.clone();
        let state = service.context.chain.get_latest().state.clone();
        task.unit = state.get_unit(task.table, task.unit.id)?.clone();
        let is_defined = (state.list_views(task.table).iter()).any(|x| x.id == task.view.id);
        if !is_defined || service.files.has_file(id) || !service.units.has_unit(task.unit.content) {
            return None;
        }
        if self.skipped_files.contains(&id) {
            return None;
        }
        let (source, claim) = match self.exchange.choose_step(&service, &state, task).await {
            // The tracker queues it again.
            Step::Compute if !task.is_signer => return None,
            Step::Compute => (None, None),
            Step::Check(source, claim) => (Some(source), Some(claim)),
            Step::Wait => {
                let delay = task.awaited?.1.elapsed() / 4;
                return Some(delay.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL));
            }
        };
        let (memory, consumer) = (&self.service.context.memory, Consumer::ViewDerivation);
        let byte_count = BYTES_PER_ROW * u64::from(task.unit.row_count);
        let _reservation =
            (memory.reserve(consumer, byte_count.min(memory.get_limit(consumer) / 2))).await;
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
                self.skipped_files.insert(id);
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

    fn derive_file(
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
