//! The checks that every node makes before it works on a request, cache hits included.

mod join;
mod part;

use std::{
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use bytes::Bytes;
use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{AggregateTerms, Privilege, Rejection, StateReader, Table, Unit};
use tallyhouse_plan::{CodeLimits, DimensionUse, Expr, QueryPlan};
use tallyhouse_primitives::{Digest, Signed};
use tallyhouse_rpc::{Chain, ErrorCause, Finalized, RpcError, messages::query::QueryRequest};
use tallyhouse_verifier::{CompiledQuery, check_freshness};

pub use self::join::JoinRequest;
use crate::{
    coordinator::PieceStream,
    scheduler::{JobCost, TaskKind, Ticket},
    service::QueryService,
    sources::UsableViews,
};

/// How long a node waits for a header that the client has seen and it has not.
const HEADER_TIMEOUT: Duration = Duration::from_secs(1);

/// A request that its signer may make.
pub struct AdmittedQuery {
    /// For the right table of a join and for a part, this has the table and the plan of the pieces. Only
    /// [`Self::get_signed_request`] then has a valid signature.
    pub request: Arc<Signed<QueryRequest>>,
    /// The block that the request names.
    pub block: Arc<Finalized>,
    pub compiled: CompiledQuery,
    pub views: UsableViews,
    /// The requester's current aggregate grant, or `None` if it may read the rows.
    pub terms: Option<AggregateTerms>,
    /// Set if workers withhold their outputs from the coordinator until this use is claimed.
    pub awaited_claim: Option<DimensionUse>,
    /// Names the table, its format and the plan whose partial results the pieces hold.
    pub plan_id: Digest,
    /// As `plan_id`, but equal for plans that differ only above [`QueryRequest::first_dictionary_lengths`].
    pub stable_plan_id: Digest,
    /// That of `compiled`.
    pub context: Digest,
    pub ticket: Arc<Ticket>,
    /// As it is sent to workers.
    pub encoded_request: OnceLock<Bytes>,
    /// Set on the coordinator of a client that accepts a stream.
    pub stream: OnceLock<Weak<PieceStream>>,
    /// Set for both tables of a join.
    pub join: Option<Arc<JoinRequest>>,
    /// The query of the right table's pieces, if this is that of the left table.
    pub joined: Option<Arc<Self>>,
    /// The query that this one is a part of.
    pub whole: Option<Arc<Self>>,
}

/// A request whose signer has some grant on the table. Its plan and its age have not been checked.
pub struct AuthorizedRequest {
    request: Arc<Signed<QueryRequest>>,
    block: Arc<Finalized>,
    table: Table,
}

impl AuthorizedRequest {
    pub(crate) fn check_header_age(&self, chain: &Chain) -> Result<(), RpcError> {
        check_block_age(chain, &self.block)
    }
}

impl QueryService {
    /// Makes the checks that cost little, whatever the plan.
    pub(crate) async fn authorize_request(
        &self,
        request: Arc<Signed<QueryRequest>>,
    ) -> Result<AuthorizedRequest, RpcError> {
        let (chain, message) = (&self.chain, &request.message);
        request
            .verify_signature(chain.genesis().network_id())
            .map_err(RpcError::denied)?;
        let block = chain.wait_for_block(message.height, HEADER_TIMEOUT).await?;
        if message.claim_height > message.height {
            (chain.wait_for_block(message.claim_height, HEADER_TIMEOUT)).await?;
        }
        let table = check_access(chain, &block, &request)?;
        Ok(AuthorizedRequest {
            request,
            block,
            table,
        })
    }

    /// Compiles the plan of `request`, and checks it against the grant.
    pub(crate) async fn admit_query(
        self: &Arc<Self>,
        request: AuthorizedRequest,
        ticket: Arc<Ticket>,
    ) -> Result<Arc<AdmittedQuery>, RpcError> {
        let (service, query_ticket) = (self.clone(), ticket.clone());
        let compile = move || service.compile_query(request, query_ticket).map(Arc::new);
        (self
            .scheduler
            .run_task(&ticket, TaskKind::Plan, JobCost::SHORT, compile))
        .await?
    }

    fn compile_query(
        &self,
        request: AuthorizedRequest,
        ticket: Arc<Ticket>,
    ) -> Result<AdmittedQuery, RpcError> {
        let plan = &request.request.message.plan;
        if plan.get_join().is_some() {
            return self.compile_join(request, ticket);
        }
        let compiled = CompiledQuery::new(self.chain.genesis(), &request.table, plan);
        self.admit_compiled_query(request, compiled.map_err(RpcError::invalid)?, None, ticket)
    }

    fn admit_compiled_query(
        &self,
        AuthorizedRequest {
            request,
            block,
            table,
        }: AuthorizedRequest,
        compiled: CompiledQuery,
        join: Option<Arc<JoinRequest>>,
        ticket: Arc<Ticket>,
    ) -> Result<AdmittedQuery, RpcError> {
        let (latest, message) = (self.chain.get_latest(), &request.message);
        let dictionaries = block.state.get_dictionaries(table.id);
        let compiled =
            compiled.with_dictionaries(dictionaries.ok_or(Rejection::UnknownTable(table.id))?);
        let compiled = match &message.source_plan {
            Some(source) => (compiled.with_source_plan(source)).map_err(RpcError::invalid)?,
            None => compiled,
        };
        let (context, compiled) = (compiled.context(), self.corrupt_retention(compiled));
        let piece_plan = message.source_plan.as_ref().unwrap_or(&message.plan);
        let (terms, missing_use) = check_policy(&latest.state, &table, &request, join.as_deref())?;
        if terms.is_some() && !block.header().is_release_point() {
            let reason = format!(
                "an aggregate grant is answered at release points only, and height {} is not one",
                message.height
            );
            return Err(RpcError::denied(reason));
        }
        let views = UsableViews::for_requester(self, &block.state, &compiled, request.signer);
        views.record_best_view();
        let sizes = (message.plan.group_keys.len(), message.plan.aggregates.len());
        let view_ids = Vec::from_iter(views.bound.keys());
        ticket.set_shape((
            table.id,
            &compiled.manifest_query().vectors,
            sizes,
            view_ids,
        ));
        let plan_id = Digest::hash_value(
            "tallyhouse/plan-id/v3",
            &(table.id, table.head.get_format_version(), piece_plan),
        );
        let mut query = AdmittedQuery {
            plan_id,
            stable_plan_id: compute_stable_plan_id(
                &table,
                piece_plan,
                &message.first_dictionary_lengths,
            )?
            .unwrap_or(plan_id),
            context,
            views,
            request,
            block,
            compiled,
            terms,
            awaited_claim: None,
            ticket,
            encoded_request: OnceLock::new(),
            stream: OnceLock::new(),
            join,
            joined: None,
            whole: None,
        };
        if let Some(requested) = missing_use {
            // Pieces have unsuppressed groups, so only a coordinator that may read the rows anyway
            // receives them ahead of the claim.
            if !query.can_coordinator_read_rows()? {
                query.awaited_claim = Some(requested);
            }
        }
        let (signer, coordinator) = (query.request.signer, query.request.message.coordinator);
        let is_own_request = self
            .chain
            .get_membership()
            .get_cluster(coordinator.cluster)
            .is_some_and(|cluster| {
                cluster.operator == signer
                    || cluster.nodes.iter().any(|node| node.identity == signer)
            });
        // No denial, since the client can use a coordinator of another cluster.
        if is_own_request && query.terms.is_some() && !query.can_coordinator_read_rows()? {
            return Err(RpcError::unavailable(format!(
                "node {coordinator} cannot coordinate a query of its own operator over rows that it may not copy"
            )));
        }
        Ok(query)
    }
}

/// Returns `None` if `first_lengths` is empty.
fn compute_stable_plan_id(
    table: &Table,
    plan: &QueryPlan,
    first_lengths: &CodeLimits,
) -> Result<Option<Digest>, RpcError> {
    if first_lengths.is_empty() {
        return Ok(None);
    }
    let columns = plan.list_lookup_columns(&table.definition.schema);
    if !first_lengths.keys().eq(&columns) {
        return Err(RpcError::invalid(format!(
            "first_dictionary_lengths must name the columns {columns:?}"
        )));
    }
    let content = (table.id, plan.compute_restricted_digest(first_lengths));
    Ok(Some(Digest::hash_value(
        "tallyhouse/stable-plan-id/v3",
        &content,
    )))
}

fn check_block_age(chain: &Chain, block: &Finalized) -> Result<(), RpcError> {
    let (parameters, now_ms) = (chain.genesis().parameters(), chain.clock().now_ms());
    check_freshness(parameters, block.header(), now_ms).map_err(RpcError::unavailable)
}

/// Checks the request's signer and coordinator against the latest state, which must be fresh.
pub(crate) fn check_access(
    chain: &Chain,
    block: &Finalized,
    request: &Signed<QueryRequest>,
) -> Result<Table, RpcError> {
    let (message, latest) = (&request.message, chain.get_latest());
    check_block_age(chain, &latest)?;
    let table = block
        .state
        .get_table(message.table)
        .ok_or(Rejection::UnknownTable(message.table))?;
    let joined = Table::find_joined_name(&message.plan).and_then(|x| block.state.find_table(&x));
    // Two tables may share no coordinator, so one of either table serves their join.
    let mut is_coordinator = false;
    for id in std::iter::once(table.id).chain(joined.as_ref().map(|table| table.id)) {
        let check_privilege = |x| latest.state.check_privilege(id, request.signer, x);
        if joined.is_some() || !is_writer_count(&latest.state, &table, request) {
            check_privilege(Privilege::Select)
                .or_else(|_| check_privilege(Privilege::Aggregate))?;
        }
        is_coordinator |= latest.state.is_coordinator(id, message.coordinator)?;
    }
    if !is_coordinator {
        return Err(RpcError::unavailable(format!(
            "node {} is not a coordinator of table {}",
            message.coordinator, table.id
        )));
    }
    Ok(table)
}

impl AdmittedQuery {
    /// Returns whether the request asks for pieces with code limits.
    pub fn has_code_limits(&self) -> bool {
        !self.request.message.first_dictionary_lengths.is_empty()
    }

    /// Returns the limits of a new piece. They are the lengths of the dictionaries, and so are public.
    pub fn list_code_limits(&self) -> CodeLimits {
        let head = &self.compiled.table().head;
        let columns = self.request.message.first_dictionary_lengths.keys();
        columns
            .map(|x| (*x, head.get_dictionary(*x).length))
            .collect()
    }

    /// Fails if workers would refuse to read rows at the request's header by now.
    pub fn check_header_age(&self, chain: &Chain) -> Result<(), RpcError> {
        check_block_age(chain, &self.block)
    }

    /// Checks the grant again, since proving can outlast a revocation or precede the claim.
    pub fn check_delivery(&self, chain: &Chain) -> Result<(), RpcError> {
        let latest = chain.get_latest();
        check_block_age(chain, &latest)?;
        let mut missing_use = None;
        for side in self.iter_sides() {
            let (table, join) = (side.compiled.table(), side.join.as_deref());
            missing_use =
                missing_use.or(check_policy(&latest.state, table, &side.request, join)?.1);
        }
        missing_use.map_or(Ok(()), |requested| Err(deny_unclaimed_use(requested)))
    }

    /// Fails if the coordinator may not receive partial results yet.
    pub fn check_partial_results(&self) -> Result<(), RpcError> {
        (self.awaited_claim).map_or(Ok(()), |requested| Err(deny_unclaimed_use(requested)))
    }

    /// Returns whether the request's coordinator may fetch every unit that the answer covers.
    fn can_coordinator_read_rows(&self) -> Result<bool, RpcError> {
        let (state, coordinator) = (&self.block.state, self.request.message.coordinator);
        let manifest_query = self.compiled.manifest_query();
        let can_fetch =
            |x: &Arc<Unit>| state.can_fetch_segment(self.get_segment(x.id), coordinator);
        Ok(match self.compiled.get_sample_size() {
            Some(_) => self.list_units(manifest_query)?.iter().all(can_fetch),
            None => state.iter_selected_units(manifest_query).all(can_fetch),
        })
    }
}

/// Returns whether `request` only counts rows of its signer, who may delete or update them.
fn is_writer_count(state: &State, table: &Table, request: &Signed<QueryRequest>) -> bool {
    let (schema, message) = (&table.definition.schema, &request.message);
    let match_signer = || {
        let actual = message
            .plan
            .find_writer_filter(schema.find_writer_column()?.0)?;
        Some(
            *actual
                == Expr::match_writer(schema, state.get_dictionaries(table.id)?, request.signer)?,
        )
    };
    table.definition.is_mutable
        && message.source_plan.is_none()
        && match_signer() == Some(true)
        && state
            .check_mutation_privilege(table.id, request.signer)
            .is_ok()
}

fn deny_unclaimed_use(requested: DimensionUse) -> RpcError {
    RpcError::denied(format!(
        "the aggregate grant has no record of {requested:?}; the buyer must first claim it with a transaction"
    ))
    .with_cause(ErrorCause::ClaimRequired)
}

/// Checks a validated plan against the requester's grant in `state`, and returns its terms and
/// the use of a dimension that must be claimed before the delivery.
fn check_policy(
    state: &State,
    table: &Table,
    request: &Signed<QueryRequest>,
    join: Option<&JoinRequest>,
) -> Result<(Option<AggregateTerms>, Option<DimensionUse>), RpcError> {
    let access = state
        .get_access(table.id, request.signer)
        .ok_or(Rejection::UnknownTable(table.id))?;
    let plans = std::iter::once(&request.message.plan).chain(&request.message.source_plan);
    (plans.clone())
        .try_for_each(|plan| plan.check_hidden_columns(&table.definition.schema))
        .map_err(RpcError::denied)?;
    if access.can_select || is_writer_count(state, table, request) {
        return Ok((None, None));
    }
    if access.aggregate.is_none() {
        return Err(RpcError::denied("the requester has no grant on the table"));
    }
    if let Some(JoinRequest { request, tables }) = join {
        let missing_use =
            access.find_missing_join_use(table, tables.each_ref(), &request.message.plan)?;
        return Ok((access.aggregate, missing_use));
    }
    let mut missing_use = None;
    for plan in plans {
        missing_use = missing_use.or(access.find_missing_use(table, plan)?);
    }
    Ok((access.aggregate, missing_use))
}
