//! The state that all tasks and handlers of the service share.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{LaneId, NodeSigned, Record, TableId};
use tallyhouse_primitives::Signable;
use tallyhouse_rpc::{
    Finalized, Misbehavior, RpcError, ServiceContext,
    messages::{health::GetStorageHealth, ingest::ProbeLink},
};
use tallyhouse_runtime::{Consumer, Reservation};
use tallyhouse_storage::{Durability, Object, StorageError, Store};
use tokio::{
    sync::{Notify, oneshot},
    task::JoinSet,
    time::Instant,
};

use crate::{
    SecretCounter, ViewDeriver,
    executor::Executor,
    lane,
    lane::{ActiveLane, Allocations, Observations, RetractionCache},
    metrics::Metrics,
    receipt,
    repair::{self, Repair},
    rewrite::{self, Rewrites},
    row_search,
};

/// The most that one block advances [`Node::get_progress_ms`].
const MAX_PROGRESS_STEP_MS: u64 = 1_000;
/// How long a request waits for the node to reach the caller's height.
const HEIGHT_TIMEOUT: Duration = Duration::from_secs(2);
/// A write counts as stalled after this time, plus a second for each MiB.
const WRITE_STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// How long the node refuses batches after a failed write.
const WRITE_FAILURE_BACKOFF: Duration = Duration::from_secs(3);

pub(crate) struct Node {
    pub context: ServiceContext,
    pub store: Arc<Store>,
    pub executor: Executor,
    pub metrics: Metrics,
    pub repair: Repair,
    pub lanes: Mutex<BTreeMap<(TableId, LaneId), Arc<ActiveLane>>>,
    pub allocations: Allocations,
    pub observations: Observations,
    pub retractions: RetractionCache,
    pub rewrites: Rewrites,
    /// Notified after every new block.
    pub block_arrival: Notify,
    progress_ms: AtomicU64,
    write_failure: Mutex<Option<(Instant, RpcError)>>,
    /// `None` once the node is stopped.
    tasks: Mutex<Option<JoinSet<()>>>,
}

/// Evaluates `check` now and after each `notify_waiters`, until it returns a value or `timeout`.
pub(crate) async fn wait_until<T>(
    notify: &Notify,
    timeout: Duration,
    mut check: impl FnMut() -> Option<T>,
) -> Option<T> {
    let wait = async {
        loop {
            let notified = notify.notified();
            if let Some(value) = check() {
                return value;
            }
            notified.await;
        }
    };
    tokio::time::timeout(timeout, wait).await.ok()
}

pub(crate) fn convert_storage_error(error: StorageError) -> RpcError {
    match error {
        StorageError::WrongCommitments => RpcError::invalid(error),
        _ => RpcError::unavailable(error),
    }
}

impl Node {
    /// Starts only what keeps other nodes from replacing this one: heartbeats, and reads of its
    /// objects. It writes, signs, deletes and reports nothing, so it works in every format.
    pub fn start_standby(
        context: ServiceContext,
        store: Arc<Store>,
        executor: Executor,
    ) -> Arc<Self> {
        let metrics = Metrics::register(&mut context.metrics.lock());
        let node = Arc::new(Self {
            store,
            executor,
            metrics,
            repair: Repair::new(&context.chain.get_membership()),
            lanes: Mutex::default(),
            allocations: Allocations::default(),
            observations: Observations::default(),
            retractions: RetractionCache::default(),
            rewrites: Rewrites::default(),
            block_arrival: Notify::new(),
            progress_ms: AtomicU64::new(0),
            write_failure: Mutex::new(None),
            tasks: Mutex::new(Some(JoinSet::new())),
            context,
        });
        (node.context.router).register_method(&node, repair::handle_fetch);
        node.spawn_task(repair::send_heartbeats(node.clone()));
        node
    }

    /// Starts the lanes, repair and rewrites.
    pub fn start_service(
        self: &Arc<Self>,
        count_incomplete_secrets: SecretCounter,
        derive_views: ViewDeriver,
    ) {
        let router = &self.context.router;
        router.register_method(self, lane::handle_credit_request);
        router.register_method(self, lane::handle_submission);
        router.register_method(self, lane::handle_proposal);
        router.register_method(self, lane::handle_pending_check);
        router.register(async |_, request: ProbeLink| Ok(request.nonce));
        router.register_method(self, receipt::handle_receipt_request);
        router.register_method(self, rewrite::handle_signature_request);
        router.register_method(self, row_search::handle_row_request);
        let state = (self.clone(), Arc::new(count_incomplete_secrets));
        router.register_method(
            &state,
            async |(node, count_secrets): (Arc<Self>, Arc<SecretCounter>),
                   _,
                   _: GetStorageHealth| {
                let mut health = node.metrics.get_health()?;
                health.incomplete_segment_count += count_secrets();
                Ok(health)
            },
        );
        self.spawn_task(self.clone().follow_chain());
        repair::start_tasks(self);
        self.spawn_task(rewrite::follow_jobs(self.clone(), derive_views));
    }

    /// Cancels every task and handler, as the end of the process would.
    #[cfg(feature = "testing")]
    pub fn stop(&self) {
        self.context.router.remove_handlers();
        self.tasks.lock().take();
    }

    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        if let Some(tasks) = &mut *self.tasks.lock() {
            while tasks.try_join_next().is_some() {}
            tasks.spawn(task);
        }
    }

    /// Returns the result of `task`, which continues if the caller is cancelled.
    pub async fn run_detached<T: Send + 'static>(
        &self,
        task: impl Future<Output = Result<T, RpcError>> + Send + 'static,
    ) -> Result<T, RpcError> {
        let (sender, receiver) = oneshot::channel();
        self.spawn_task(async move { drop(sender.send(task.await)) });
        (receiver.await)
            .map_err(|_| RpcError::internal("the node's task ended without a result"))?
    }

    /// The only subscriber of the chain's watch, whose wake-up order is random. `Notify` is FIFO.
    async fn follow_chain(self: Arc<Self>) {
        let mut receiver = self.context.chain.subscribe();
        let mut previous_ms = receiver.borrow_and_update().header().timestamp_ms;
        while receiver.changed().await.is_ok() {
            let block = receiver.borrow_and_update().clone();
            let timestamp_ms = block.header().timestamp_ms;
            let step_ms = timestamp_ms
                .saturating_sub(previous_ms)
                .min(MAX_PROGRESS_STEP_MS);
            self.progress_ms.fetch_add(step_ms, Ordering::Relaxed);
            previous_ms = timestamp_ms;
            (self.repair.pacer).record_block(&block, self.get_progress_ms());
            self.retractions.remove_unassigned(&self, &block.state);
            self.block_arrival.notify_waiters();
            for lane in self.lanes.lock().values() {
                lane.change.notify_waiters();
            }
        }
    }

    /// Returns a clock that runs only while this node sees new blocks. Timeouts that blame a peer
    /// or delete data use it, so that a stopped chain or an isolated node triggers none of them.
    pub fn get_progress_ms(&self) -> u64 {
        self.progress_ms.load(Ordering::Relaxed)
    }

    pub fn get_state(&self) -> Arc<State> {
        self.context.chain.get_latest().state.clone()
    }

    /// Returns a fresh block at `min_height` or above.
    pub async fn wait_for_fresh(&self, min_height: u64) -> Result<Arc<Finalized>, RpcError> {
        let chain = &self.context.chain;
        let check_height = || (chain.get_latest().height() >= min_height).then_some(());
        match wait_until(&self.block_arrival, HEIGHT_TIMEOUT, check_height).await {
            Some(()) => chain.get_fresh(),
            None => Err(RpcError::unavailable(format!(
                "the node is at height {}, expected at least {min_height}",
                chain.get_latest().height()
            ))),
        }
    }

    /// Fails as overloaded. A request above the consumer's limit is admitted alone, since the
    /// largest batch does not depend on a node's budget.
    pub fn reserve_memory(
        &self,
        consumer: Consumer,
        byte_count: usize,
    ) -> Result<Reservation, RpcError> {
        let memory = &self.context.memory;
        Ok(memory.try_reserve(consumer, memory.get_limit(consumer).min(byte_count as u64))?)
    }

    pub fn is_misbehaving(&self, mode: Misbehavior) -> bool {
        self.context.misbehavior.is_active(mode)
    }

    /// Returns a uniform index below `length`, which must be positive.
    pub fn draw_index(&self, length: usize) -> usize {
        let [a, b, c, d, ..] = self.executor.generate_seed();
        u32::from_le_bytes([a, b, c, d]) as usize % length
    }

    /// Signs `message` and submits it in the background. Callers repeat it while it is needed.
    pub fn submit_vote<T: Signable>(&self, build_record: fn(NodeSigned<T>) -> Record, message: T) {
        let ServiceContext {
            genesis,
            node,
            key,
            chain,
            ..
        } = &self.context;
        let record = build_record(NodeSigned::sign(genesis, *node, key, message));
        let chain = chain.clone();
        self.spawn_task(async move {
            if let Err(error) = chain.submit_record(record).await {
                tracing::debug!(%error, "cannot submit a vote");
            }
        });
    }

    pub async fn write_objects(
        &self,
        objects: Vec<Object>,
        durability: Durability,
    ) -> Result<(), RpcError> {
        let store = self.store.clone();
        let byte_count: usize = objects.iter().map(|object| object.bytes().len()).sum();
        let timeout = WRITE_STALL_TIMEOUT + Duration::from_secs(byte_count as u64 >> 20);
        let deadline = self.metrics.track_write(timeout);
        let write_objects = move || {
            let _deadline = deadline;
            store.write_objects(&objects, durability)
        };
        let result = self.executor.run_blocking(write_objects).await;
        result.map_err(|error| self.record_write_failure(error))
    }

    /// Converts an error of building units. A large block is built in a temporary file, so the disk can be full.
    pub fn convert_build_error(&self, error: StorageError) -> RpcError {
        match error {
            StorageError::DiskFull(_) => self.record_write_failure(error),
            _ => convert_storage_error(error),
        }
    }

    /// Reports `error` in the node's health, and makes [`Self::check_writable`] fail with the result.
    pub fn record_write_failure(&self, error: StorageError) -> RpcError {
        tracing::error!(%error, "cannot store rows");
        self.metrics.set_write_error(Some(&error));
        let error = RpcError::unavailable(format!("node {}: {error}", self.context.node));
        *self.write_failure.lock() = Some((Instant::now(), error.clone()));
        error
    }

    /// Fails with the cause of a stalled or recently failed write, such as a full disk.
    pub fn check_writable(&self) -> Result<(), RpcError> {
        (self.metrics.check_write_progress()).map_err(|cause| {
            RpcError::unavailable(format!("node {}: {cause}", self.context.node))
        })?;
        match &*self.write_failure.lock() {
            Some((time, error)) if time.elapsed() < WRITE_FAILURE_BACKOFF => Err(error.clone()),
            _ => Ok(()),
        }
    }
}
