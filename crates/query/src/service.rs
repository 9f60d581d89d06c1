//! The state that a node's coordinator and worker share, and their start-up.

use std::{sync::Arc, time::Duration};

use moka::future::Cache;
use tallyhouse_commit::ProverKey;
use tallyhouse_materializer::Materializer;
use tallyhouse_primitives::Digest;
use tallyhouse_rpc::{Chain, Failover, MisbehaviorSwitch, Pool, RpcError, ServiceContext};
use tallyhouse_storage::Store;

use crate::{
    billing::Billing,
    coordinator::{CheckedPiece, ProvedResult},
    messages::ProvedPiece,
    metrics::Metrics,
    scheduler::Scheduler,
    slots::QuerySlots,
};

/// A tail piece is useful for about a second, so idle entries expire long before a cache is full.
const CACHE_IDLE_TIMEOUT: Duration = Duration::from_secs(900);
const MAX_REMEMBERED_REQUESTS: u64 = 1 << 20;

pub(crate) struct QueryService {
    pub node: tallyhouse_primitives::NodeId,
    pub chain: Chain,
    pub pool: Pool,
    pub prover_key: Arc<ProverKey>,
    pub misbehavior: MisbehaviorSwitch,
    pub store: Arc<Store>,
    pub materializer: Arc<Materializer>,
    pub scheduler: Scheduler,
    pub slots: QuerySlots,
    pub failover: Failover,
    /// Held by the one wide scan that this node coordinates at a time.
    pub scan_lock: tokio::sync::Mutex<()>,
    pub billing: Arc<Billing>,
    pub metrics: Metrics,
    /// The pieces that this node proved, by [`PieceTask::cache_key`](crate::worker::PieceTask).
    pub proved_pieces: ProofCache<ProvedPiece>,
    /// The pieces that this node obtained and verified as a coordinator, by the same key.
    pub checked_pieces: ProofCache<CheckedPiece>,
    /// Final steps, by the digest of their context and pieces.
    pub results: ProofCache<ProvedResult>,
    /// The requests that this node has coordinated and whose headers may still be fresh.
    pub served_requests: moka::sync::Cache<Digest, ()>,
}

/// A cache of bounded size that runs one computation for concurrent requests of one key.
pub(crate) struct ProofCache<T>(Cache<Digest, (Arc<T>, u32)>);

impl<T: Send + Sync + 'static> ProofCache<T> {
    fn new(capacity_bytes: u64) -> Self {
        let builder = Cache::builder()
            .max_capacity(capacity_bytes)
            .time_to_idle(CACHE_IDLE_TIMEOUT);
        Self(builder.weigher(|_, (_, byte_count)| *byte_count).build())
    }

    pub fn contains_key(&self, key: &Digest) -> bool {
        self.0.contains_key(key)
    }

    /// Returns the value of `key`. `compute` returns a missing value with its size in bytes. It
    /// runs to completion even if the caller goes away, so that a retry finds its result.
    pub async fn get_or_compute(
        &self,
        key: Digest,
        compute: impl Future<Output = Result<(T, usize), RpcError>> + Send + 'static,
    ) -> Result<Arc<T>, RpcError> {
        if let Some((value, _)) = self.0.get(&key).await {
            return Ok(value);
        }
        let cache = self.0.clone();
        let compute = async {
            compute
                .await
                .map(|(value, size)| (Arc::new(value), size.try_into().unwrap_or(u32::MAX)))
        };
        let task = tokio::spawn(async move { cache.try_get_with(key, compute).await });
        let entry = task
            .await
            .map_err(RpcError::internal)?
            .map_err(Arc::unwrap_or_clone)?;
        Ok(entry.0)
    }
}

/// Answers queries from the rows in `store` and their views.
pub fn start_service(
    context: ServiceContext,
    store: Arc<Store>,
    materializer: Arc<Materializer>,
) -> std::io::Result<()> {
    // The other half of the budget is for caches, ingest, the chain and mapped files.
    let proving_bytes = context.memory_budget_bytes / 2;
    let cache_bytes = context
        .query_cache_bytes
        .unwrap_or(context.memory_budget_bytes / 8);
    tallyhouse_field::pool::set_idle_limit((proving_bytes / 2) as usize);
    let request_lifetime =
        Duration::from_millis(2 * context.genesis.parameters().max_header_age_ms);
    let service = Arc::new(QueryService {
        billing: Billing::start(&context)?,
        node: context.node,
        chain: context.chain,
        pool: context.pool.clone(),
        prover_key: context.prover_key,
        misbehavior: context.misbehavior,
        store,
        materializer,
        scheduler: Scheduler::new(rayon::current_num_threads(), proving_bytes),
        slots: QuerySlots::new(rayon::current_num_threads()),
        failover: Failover::new(context.genesis.max_faulty_clusters())
            .with_probes(context.pool.clone()),
        scan_lock: Default::default(),
        metrics: Metrics::register(&mut context.metrics.lock()),
        proved_pieces: ProofCache::new(cache_bytes / 8 * 3),
        checked_pieces: ProofCache::new(cache_bytes / 2),
        results: ProofCache::new(cache_bytes / 8),
        served_requests: moka::sync::Cache::builder()
            .max_capacity(MAX_REMEMBERED_REQUESTS)
            .time_to_live(request_lifetime)
            .build(),
    });
    context
        .router
        .register_method(&service, QueryService::answer_query);
    context
        .router
        .register_method(&service, QueryService::serve_piece);
    context
        .router
        .register_method(&service, QueryService::serve_texts);
    Ok(())
}
