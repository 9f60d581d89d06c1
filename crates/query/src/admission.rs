//! The checks that every node makes before it works on a request, cache hits included.

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use tallyhouse_ledger::{AggregateTerms, Privilege, Rejection, State, StateReader, Table};
use tallyhouse_materializer::Materializer;
use tallyhouse_primitives::Signed;
use tallyhouse_rpc::{Chain, Finalized, RpcError, messages::query::QueryRequest};
use tallyhouse_verifier::{CompiledQuery, check_freshness};

use crate::{scheduler::JobCost, sources::UsableViews};

/// How long a node waits for a header that the client has seen and it has not.
const HEADER_TIMEOUT: Duration = Duration::from_secs(1);

/// A request that its signer may make.
pub struct AdmittedQuery {
    pub request: Arc<Signed<QueryRequest>>,
    /// The block that the request names.
    pub block: Arc<Finalized>,
    pub compiled: CompiledQuery,
    pub views: UsableViews,
    /// The requester's current aggregate grant, or `None` if it may read the rows.
    pub terms: Option<AggregateTerms>,
    /// The estimated cost of a piece without views, by its row count.
    pub scan_costs: Mutex<HashMap<u64, JobCost>>,
    /// The coordinator's estimate for all missing pieces. It affects only their priority.
    pub cpu_time: OnceLock<Duration>,
    pub admitted_at: Instant,
}

/// A fresh request whose signer has some grant on the table. Its plan has not been checked.
pub struct AuthorizedRequest {
    request: Arc<Signed<QueryRequest>>,
    block: Arc<Finalized>,
    table: Table,
}

/// Makes the checks that cost little, whatever the plan.
pub async fn authorize_request(
    chain: &Chain,
    request: Arc<Signed<QueryRequest>>,
) -> Result<AuthorizedRequest, RpcError> {
    let genesis = chain.genesis();
    request
        .verify_signature(genesis.network_id())
        .map_err(RpcError::denied)?;
    let message = &request.message;
    let block = chain.wait_for_block(message.height, HEADER_TIMEOUT).await?;
    if message.claim_height > message.height {
        (chain.wait_for_block(message.claim_height, HEADER_TIMEOUT)).await?;
    }
    check_freshness(genesis.parameters(), block.header(), chain.clock().now_ms())
        .map_err(RpcError::unavailable)?;
    let table = block
        .state
        .get_table(message.table)
        .ok_or(Rejection::UnknownTable(message.table))?;
    let latest = chain.get_latest();
    latest
        .state
        .check_privilege(table.id, request.signer, Privilege::Select)
        .or_else(|_| {
            latest
                .state
                .check_privilege(table.id, request.signer, Privilege::Aggregate)
        })?;
    if !latest.state.is_coordinator(table.id, message.coordinator)? {
        return Err(RpcError::unavailable(format!(
            "node {} is not a coordinator of table {}",
            message.coordinator, table.id
        )));
    }
    Ok(AuthorizedRequest {
        request,
        block,
        table,
    })
}

pub fn admit_query(
    chain: &Chain,
    materializer: &Materializer,
    AuthorizedRequest {
        request,
        block,
        table,
    }: AuthorizedRequest,
) -> Result<Arc<AdmittedQuery>, RpcError> {
    let (genesis, latest, message) = (chain.genesis(), chain.get_latest(), &request.message);
    let compiled = CompiledQuery::new(genesis, &table, &message.plan).map_err(RpcError::invalid)?;
    let dictionaries = block.state.get_dictionaries(table.id);
    let compiled =
        compiled.with_dictionaries(dictionaries.ok_or(Rejection::UnknownTable(table.id))?);
    let terms = check_policy(&latest.state, &table, &request)?;
    if terms.is_some() && !block.header().is_release_point() {
        let reason = format!(
            "an aggregate grant is answered at release points only, and height {} is not one",
            message.height
        );
        return Err(RpcError::denied(reason));
    }
    Ok(Arc::new(AdmittedQuery {
        views: UsableViews::for_requester(materializer, &block.state, &compiled, request.signer),
        request,
        block,
        compiled,
        terms,
        scan_costs: Mutex::default(),
        cpu_time: OnceLock::new(),
        admitted_at: Instant::now(),
    }))
}

impl AdmittedQuery {
    /// Returns the number by which the logs of all nodes name the request.
    pub fn get_log_id(&self) -> u32 {
        u128::from_le_bytes(self.request.message.nonce) as u32
    }

    /// Returns `cost` as that of one of this query's pieces.
    pub fn add_query_cost(&self, cost: JobCost) -> JobCost {
        JobCost {
            query_cpu_time: self.cpu_time.get().copied().unwrap_or_default(),
            ..self.add_query_age(cost)
        }
    }

    /// Returns `cost` as that of a step that follows this query's pieces.
    pub fn add_query_age(&self, cost: JobCost) -> JobCost {
        JobCost {
            query_age: self.admitted_at.elapsed(),
            ..cost
        }
    }

    /// Fails if workers would refuse the request's header by now.
    pub fn check_header_age(&self, chain: &Chain) -> Result<(), RpcError> {
        check_freshness(
            chain.genesis().parameters(),
            self.block.header(),
            chain.clock().now_ms(),
        )
        .map_err(RpcError::unavailable)
    }

    /// Checks the grant again, since proving can outlast a revocation.
    pub fn check_delivery(&self, chain: &Chain) -> Result<(), RpcError> {
        let (latest, now_ms) = (chain.get_latest(), chain.clock().now_ms());
        check_freshness(chain.genesis().parameters(), latest.header(), now_ms)
            .map_err(RpcError::unavailable)?;
        check_policy(&latest.state, self.compiled.table(), &self.request).map(drop)
    }
}

/// Checks a validated plan against the requester's grant in `state`, and returns its terms.
fn check_policy(
    state: &State,
    table: &Table,
    request: &Signed<QueryRequest>,
) -> Result<Option<AggregateTerms>, RpcError> {
    let access = state
        .get_access(table.id, request.signer)
        .ok_or(Rejection::UnknownTable(table.id))?;
    if access.can_select {
        return Ok(None);
    }
    if access.aggregate.is_none() {
        return Err(RpcError::denied("the requester has no grant on the table"));
    }
    if let Some(requested) = access.find_missing_use(table, &request.message.plan)? {
        return Err(RpcError::denied(format!(
            "the aggregate grant has no record of {requested:?}; the buyer must first claim it with a transaction"
        )));
    }
    Ok(access.aggregate)
}
