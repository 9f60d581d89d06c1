//! The state that a node's coordinator and worker share, and their start-up.

use std::{sync::Arc, time::Duration};

use tallyhouse_commit::ProverKey;
use tallyhouse_materializer::Materializer;
use tallyhouse_primitives::Digest;
use tallyhouse_rpc::{
    Chain, Failover, MisbehaviorSwitch, Pool, ServiceContext, messages::health::ListAvoidedWorkers,
};
use tallyhouse_storage::Store;

use crate::{
    billing::Billing, cache::ProofCache, coordinator::ProvedResult, dispatch::CheckedPiece,
    memory::start_prefaulting, messages::ProvedPiece, metrics::Metrics, scheduler::Scheduler,
    slots::QuerySlots,
};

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
    /// The cores of the machine.
    pub core_count: u32,
    pub slots: QuerySlots,
    pub failover: Failover,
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

/// Answers queries from the rows in `store` and their views.
pub fn start_service(
    context: ServiceContext,
    store: Arc<Store>,
    materializer: Arc<Materializer>,
) -> std::io::Result<()> {
    // The rest of the budget is for caches, ingest, the chain and mapped files.
    let proving_bytes = context.memory_budget_bytes / 2;
    let cache_bytes = context
        .query_cache_bytes
        .unwrap_or(context.memory_budget_bytes / 8);
    start_prefaulting(&store, (context.memory_budget_bytes / 5) as usize)?;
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
        core_count: std::thread::available_parallelism()?.get() as u32,
        slots: QuerySlots::new(rayon::current_num_threads()),
        failover: Failover::new(context.genesis.max_faulty_clusters())
            .with_probes(context.pool.clone()),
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
    context.router.register_method(
        &service,
        async |service: Arc<QueryService>, _, _: ListAvoidedWorkers| {
            Ok(service.failover.list_avoided_nodes())
        },
    );
    (context.router).register_method(&service, QueryService::report_load);
    Ok(())
}
