//! Tables and answers from the network.

mod claim;
mod pending_plan;
mod purchase;
mod rewrites;
mod stream;
mod work;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::future::join;
pub(crate) use purchase::{PurchaseQueue, Purchases};
pub(crate) use stream::{PendingStream, ReceivedPieces, StatementStreams};
use tallyhouse_answer::{
    AnswerSource, PlanAnswer, PlanRewrite, compile_query, compute_plan_id, find_view,
    list_dictionary_lengths,
};
use tallyhouse_client_types::{ClientError, NODE_OVERLOADED_SQLSTATE, TableSnapshot};
use tallyhouse_connection::{Connection, DictionaryChoice, HeaderMinimum};
use tallyhouse_ledger_types::{
    Access, AggregateTerms, StateProof, StateQuery, Table, TableId, TableName,
};
use tallyhouse_plan::{CodeLimits, QueryPlan};
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_rpc::{
    AttemptError, ErrorCause, ErrorClass,
    messages::{
        query::{AnswerQuery, AnswerTicket, CLIENT_HEDGE_DELAY, QueryRequest},
        state::HeaderChoice,
    },
    summarize_attempt_errors,
};
use tallyhouse_schema::ColumnIndex;
use tallyhouse_sql::NamedView;
use tallyhouse_wallet::{Charge, PriceLimit, Wallet};
use tokio::{
    sync::{Mutex, RwLock},
    time::Instant,
};

use self::{
    claim::{CLAIM_MARGIN, Claim},
    pending_plan::PendingPlan,
    work::WorkLog,
};
use crate::{
    Client,
    admission::StatementProgress,
    analysis::{PlanTrace, PlanTraces},
    caches::{PlanRequest, QueryCaches},
    delivery::Delivery,
    query::Attempt,
    routing::{SlowDownloads, find_coordinators, rank_coordinators, record_slow_coordinators},
    verification::ReplyVerifier,
    work_queue::WorkQueue,
};

const REFUSAL_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Bounds the time by which a faulty coordinator can delay a denial for the budget.
const MAX_BUDGET_RETRY_TIME: Duration = Duration::from_secs(60);
/// The wait for coordinators that may all be faulty, before a statement is repeated at a new header.
const MAX_FIRST_STALL_TIMEOUT: Duration = Duration::from_secs(15);
/// PostgreSQL's serialization failure. The statement is repeated at once, at a newer header.
pub(crate) const OVERTAKEN_SQLSTATE: &str = "40001";

/// An unverified answer, or a ticket for one that costs nothing until it is fetched.
struct Reply {
    coordinator: NodeId,
    answer: Bytes,
    ticket: Option<AnswerTicket>,
    charge: Option<Charge>,
    stream: Option<PendingStream>,
    stages: Vec<(String, Duration)>,
}

/// The network as of one header, which the first read of a table selects.
pub(crate) struct RemoteSource<'a> {
    connection: &'a Arc<Connection>,
    caches: &'a Arc<QueryCaches>,
    verifier: &'a Arc<ReplyVerifier>,
    wallet: &'a Arc<Wallet>,
    work_queue: &'a WorkQueue,
    price_limit: &'a PriceLimit,
    delivery: Arc<Delivery>,
    progress: Arc<StatementProgress>,
    purchases: Arc<Purchases>,
    streams: Arc<StatementStreams>,
    slow_downloads: Arc<SlowDownloads>,
    minimum: HeaderMinimum,
    start: Instant,
    statement_digest: Digest,
    statement_id: u32,
    dictionary_choice: DictionaryChoice,
    traces: Option<Arc<PlanTraces>>,
    oversized_plans: Arc<parking_lot::Mutex<BTreeMap<Digest, bool>>>,
    deadline: Instant,
    /// The first table that was read, and the height that it selected.
    header: Mutex<Option<(TableName, u64)>>,
    /// Read-locked by each plan that awaits its reply. No answer is fetched until all have one, since
    /// the statement can be overtaken until then.
    pending_replies: RwLock<()>,
    /// The plans that the statement has requested.
    plans: parking_lot::Mutex<Vec<(TableId, QueryPlan)>>,
    /// By table and shape, the order of the ids of the plans that the statement has executed.
    plan_shapes: parking_lot::Mutex<BTreeMap<(TableId, Digest), BTreeMap<Digest, usize>>>,
    /// The key's access to each table, after the claims of those plans.
    claimed_access: parking_lot::Mutex<BTreeMap<TableId, Access>>,
    /// The height of the block that recorded the last of those claims.
    claim_height: AtomicU64,
    work_log: WorkLog,
}

fn check_not_overtaken(newer_height: Option<u64>) -> Result<(), ClientError> {
    newer_height.map_or(Ok(()), |height| {
        let message = format!("the state at height {height} overtook the answer");
        Err(ClientError::unavailable(message).with_sqlstate(OVERTAKEN_SQLSTATE))
    })
}

impl<'a> RemoteSource<'a> {
    pub fn new(
        client: &'a Client,
        Attempt {
            delivery,
            progress,
            purchases,
            streams,
            slow_downloads,
            minimum,
            start,
            statement_digest,
            statement_id,
            dictionary_choice,
            traces,
            oversized_plans,
        }: Attempt,
        deadline: Instant,
    ) -> Self {
        Self {
            connection: client.connection(),
            caches: &client.caches,
            verifier: &client.verifier,
            wallet: &client.wallet,
            work_queue: &client.work_queue,
            price_limit: &client.price_limit,
            delivery,
            progress,
            purchases,
            streams,
            slow_downloads,
            minimum,
            deadline,
            start,
            statement_digest,
            statement_id,
            dictionary_choice,
            traces,
            oversized_plans,
            header: Mutex::default(),
            pending_replies: RwLock::default(),
            plans: Default::default(),
            plan_shapes: Default::default(),
            claimed_access: Default::default(),
            claim_height: AtomicU64::new(0),
            work_log: WorkLog::default(),
        }
    }

    fn choose_header(&self, is_release_point: bool, min_height: u64) -> HeaderChoice {
        let mut choice = self
            .connection
            .choose_recent_header(is_release_point, min_height);
        if let HeaderChoice::Latest {
            min_timestamp_ms, ..
        } = &mut choice
        {
            *min_timestamp_ms = self.minimum.timestamp_ms.max(*min_timestamp_ms);
        }
        choice
    }

    async fn read_snapshot(
        &self,
        name: &TableName,
        choice: HeaderChoice,
    ) -> Result<TableSnapshot, ClientError> {
        let mut table = self.delivery.read_table(name, choice).await?;
        let read = (self.connection).add_chosen_dictionaries(&mut table, self.dictionary_choice);
        read.await.map(|()| table)
    }

    /// Reads the first table of a query, at a header from which the query can be answered.
    async fn read_first_table(&self, name: &TableName) -> Result<TableSnapshot, ClientError> {
        let (mut min_height, mut early_table) = (self.minimum.height, None);
        loop {
            let is_release_point = self.caches.release_tables.contains_key(name);
            let choice = self.choose_header(is_release_point, min_height);
            // A cold client needs the coordinators next, and reads them in the same round trip.
            let coordinators = async {
                find_coordinators(self.connection, self.caches, &early_table.take()?)
                    .await
                    .ok()
            };
            let table = join(self.read_snapshot(name, choice), coordinators)
                .await
                .0?;
            if table.get_aggregate_terms().is_some() {
                self.caches.release_tables.insert(name.clone(), ());
            }
            if table.lacks_release_point() {
                early_table = Some(table);
            } else if let Some(height) = self.delivery.hold_table(&table).await? {
                min_height = height;
            } else {
                return Ok(table);
            }
        }
    }

    /// Records `plan`, and returns the first earlier plan from whose pieces it follows.
    fn find_source_plan(&self, table: &Table, plan: &QueryPlan) -> Option<QueryPlan> {
        // Only a plan's own pieces are sorted so that a large distinct count can be reduced.
        let needs_own_pieces = plan.counts_unbounded_values(&table.definition.schema);
        let mut plans = self.plans.lock();
        let source = plans.iter().find(|(id, source)| {
            *id == table.id
                && source != plan
                && source.refines_plan(plan)
                && source.has_row_keys_of(plan, &table.definition.schema)
        });
        let source = source.map(|(_, source)| source.clone());
        plans.extend(source.is_none().then(|| (table.id, plan.clone())));
        source.filter(|_| !needs_own_pieces)
    }

    /// Returns the `first_dictionary_lengths` and the `plan_id` of a request for the pieces of `plan`.
    fn identify_plan(&self, table: &TableSnapshot, plan: &QueryPlan) -> (CodeLimits, Digest) {
        let lengths = list_dictionary_lengths(&table.table, plan);
        let change = (!lengths.is_empty() && table.joined.is_none()).then(|| {
            let key = (self.statement_digest, table.table.id);
            let first_plans = self.caches.first_plans.get_with(key, Arc::default);
            first_plans.lock().record_plan(plan, lengths)
        });
        (change.flatten()).unwrap_or_else(|| (CodeLimits::new(), compute_plan_id(table, plan)))
    }

    async fn request_answer(
        &self,
        table: &TableSnapshot,
        plan: &QueryPlan,
        source_plan: Option<QueryPlan>,
        pending: &mut PendingPlan<'_>,
    ) -> Result<PlanAnswer<Arc<Charge>>, ClientError> {
        pending.batch_slot = Some(self.verifier.reserve_slot());
        let (first_dictionary_lengths, plan_id) =
            self.identify_plan(table, source_plan.as_ref().unwrap_or(plan));
        self.work_log
            .record_plan(table, plan, &first_dictionary_lengths);
        let received = self.find_received_pieces(plan_id).await;
        let query = Arc::new(PlanRequest {
            query: compile_query(self.connection.genesis(), table, plan)?,
            source_plan,
            plan_id,
            first_dictionary_lengths,
            known_pieces: received.extend_known_pieces(&self.caches.get_known_pieces(plan_id)),
            received,
        });
        let mut claim = self.prepare_claim(table, plan, query.source_plan.as_ref())?;
        loop {
            match self
                .request_from_coordinators(table, plan, &query, &mut claim, pending)
                .await
            {
                // An attempt at a newer header could not use the delivered answers or the claim.
                Err(error)
                    if (error.sqlstate == NODE_OVERLOADED_SQLSTATE
                        && self.has_purchases(table)
                        || claim.needs_retry(&error))
                        && self
                            .check_remaining_time(table, REFUSAL_RETRY_DELAY)
                            .is_ok() =>
                {
                    tokio::time::sleep(REFUSAL_RETRY_DELAY).await
                }
                // The query may do with parts of the plan, or with the rows of a derived table.
                Err(error) if error.is_memory_refusal() && query.source_plan.is_none() => {
                    // The refusal can follow the proof of every piece, which the parts continue.
                    self.progress.record_reply();
                    // Nodes would divide it into key ranges if those did not reveal withheld groups.
                    let is_divisible = query.query.circuit().allows_second_group_limit();
                    (self.oversized_plans.lock())
                        .insert(compute_plan_id(table, plan), is_divisible);
                    return Err(error);
                }
                result => return result,
            }
        }
    }

    async fn request_from_coordinators(
        &self,
        table: &TableSnapshot,
        plan: &QueryPlan,
        query: &Arc<PlanRequest>,
        claim: &mut Claim,
        pending: &mut PendingPlan<'_>,
    ) -> Result<PlanAnswer<Arc<Charge>>, ClientError> {
        let plan_id = query.plan_id;
        let mut coordinators =
            rank_coordinators(self.connection, self.caches, table, plan_id).await?;
        let coordinator_count = coordinators.len();
        let granted_tables = table.list_granted_tables();
        for &(table, terms) in &granted_tables {
            self.price_limit
                .check_price(&table.table.definition.name, terms.price)?;
            if terms.price > 0 {
                coordinators = (self.wallet)
                    .select_coordinators(table.table.id, terms, coordinators, self.deadline)
                    .await?;
            }
        }
        self.slow_downloads.sort_coordinators(&mut coordinators);
        let get_download_time = |node| self.connection.pool().get_download_time(node);
        let download_times =
            BTreeMap::from_iter(coordinators.iter().map(|x| (*x, get_download_time(*x))));
        let (mut errors, funded_coordinators) = (Vec::new(), coordinators.clone());
        while !coordinators.is_empty() {
            let (start, pending_count) = (Instant::now(), &AtomicUsize::new(0));
            let refusers = &parking_lot::Mutex::new(Vec::new());
            let current_claim = &*claim;
            let attempt = |coordinator| async move {
                let is_hedge = pending_count.fetch_add(1, Ordering::Relaxed) > 0;
                let waited = Some(start.elapsed()).filter(|x| is_hedge && *x >= CLIENT_HEDGE_DELAY);
                let waited_ms = waited.unwrap_or_default().as_millis() as u32;
                let reply = self.fetch_reply(
                    coordinator,
                    table,
                    plan,
                    current_claim.height,
                    is_hedge.then_some(waited_ms),
                    query,
                );
                current_claim
                    .filter_reply(reply.await)
                    .map(|reply| (coordinator, reply))
                    .inspect_err(|error| {
                        pending_count.fetch_sub(1, Ordering::Relaxed);
                        if error.get_class() == ErrorClass::Refusal {
                            refusers.lock().push(coordinator);
                        }
                    })
            };
            // The timeout grows with each repetition, since the pending coordinator may be honest.
            let stall_timeout = MAX_FIRST_STALL_TIMEOUT
                .min((self.deadline - start) / 3)
                .max(3 * (start - self.start));
            let result = (self.connection.failover())
                .call_with_retries(
                    coordinators.clone(),
                    CLIENT_HEDGE_DELAY,
                    Some(start + stall_timeout),
                    attempt,
                )
                .await;
            if result.is_ok() {
                self.progress.record_reply();
                self.work_log.record_reply();
            }
            let reply = match result {
                Ok((_, Some(reply))) => reply,
                Ok((prover, None)) => {
                    self.submit_claim(table, claim, pending).await?;
                    coordinators.sort_by_key(|coordinator| *coordinator != prover);
                    continue;
                }
                Err(failures) => {
                    errors.extend(failures);
                    // The call ends after `f + 1` refusals, but each cluster has its own budget.
                    let refusers = refusers.lock();
                    if refusers.len() > self.connection.get_membership().max_faulty_clusters()
                        && granted_tables.iter().any(|(_, x)| x.query_budget.is_some())
                    {
                        coordinators.retain(|coordinator| !refusers.contains(coordinator));
                        continue;
                    }
                    break;
                }
            };
            // Outside the hedged call, so that a slow client neither hedges nor penalizes its coordinator.
            let coordinator = reply.coordinator;
            let verify = self.prepare_verification(
                coordinator,
                table,
                query,
                reply.stream,
                pending.batch_slot.take(),
            );
            let result = match (reply.ticket, reply.charge) {
                (Some(ticket), Some(charge)) => {
                    pending.wait_for_other_replies().await;
                    self.purchase_answer(
                        (ticket, reply.answer),
                        charge,
                        table,
                        compute_plan_id(table, plan),
                        verify,
                    )
                    .await?
                }
                (Some(_), None) => Err(ClientError::unavailable(format!(
                    "node {coordinator} charges for the answer, so the grant may have changed"
                ))),
                (None, charge) => {
                    let charge = charge.map(Arc::new);
                    let answer = verify(reply.answer).await;
                    answer.map(|answer| PlanAnswer { charge, ..answer })
                }
            };
            let download_time = get_download_time(coordinator) - download_times[&coordinator];
            (self.slow_downloads).record_download(
                coordinator,
                table.header().height,
                download_time,
            );
            match result {
                Ok(answer) => {
                    if let Some(traces) = &self.traces {
                        let times = (start.elapsed(), reply.stages);
                        let trace = PlanTrace::new(query, &answer, coordinator, times);
                        traces.lock().push(trace);
                    }
                    return Ok(answer);
                }
                Err(error) => {
                    // The statement's other answers stay reserved.
                    if self.purchases.lock().len() <= 1 {
                        self.delivery.cancel_reservations();
                    }
                    match error.get_class() {
                        ErrorClass::Forgery => {
                            self.connection.failover().report_forgery(coordinator)
                        }
                        _ => self.connection.failover().report_failure(coordinator),
                    }
                    coordinators.retain(|other| other.cluster != coordinator.cluster);
                    errors.push(error);
                }
            }
        }
        let max_faulty = self.connection.get_membership().max_faulty_clusters();
        let is_refused = (errors.iter())
            .any(|x| matches!(x.get_class(), ErrorClass::Benign | ErrorClass::Refusal));
        let count_errors = |cause| errors.iter().filter(|x| x.cause == Some(cause)).count();
        let escrow_refusal_count = count_errors(ErrorCause::InsufficientEscrow);
        let window_refusal_count = count_errors(ErrorCause::CreditWindowFull);
        let mut error = summarize_attempt_errors(errors, max_faulty);
        let list_funds = |(table, terms): &(&TableSnapshot, &AggregateTerms)| {
            (terms.price, self.wallet.get_balance(table.table.id))
        };
        let shortage = granted_tables
            .iter()
            .map(list_funds)
            .find(|(price, balance)| price > balance);
        // Each coordinator has its own budget, and the next attempt funds or pays those that need it.
        let can_fund = (funded_coordinators.len() < coordinator_count || escrow_refusal_count > 0)
            && !granted_tables.is_empty()
            && shortage.is_none();
        let is_budget_denial = error.is_denial_for(ErrorCause::QueryBudgetExhausted);
        let is_insufficient = escrow_refusal_count > if is_budget_denial { 0 } else { max_faulty };
        if is_budget_denial
            && (can_fund || window_refusal_count > 0)
            && self.start.elapsed() < MAX_BUDGET_RETRY_TIME.min((self.deadline - self.start) / 2)
        {
            error = ClientError::unavailable(error.message);
        }
        // Only the coordinators know how much of the escrows other machines' unpaid answers hold.
        if escrow_refusal_count >= funded_coordinators.len().max(max_faulty + 1)
            && let Some((_, balance)) = shortage
        {
            error = ClientError::denied(format!("{}, and the balance is {balance}", error.message));
        }
        if error.get_class() == ErrorClass::Failure {
            (table.iter_tables()).for_each(|x| self.caches.coordinators.invalidate(&x.table.id));
        }
        for (table, _) in granted_tables
            .iter()
            .filter(|(_, x)| is_refused && x.price > 0)
        {
            let table_id = table.table.id;
            self.wallet.invalidate_funds(table_id, is_insufficient);
            // Over `f` clusters have refused, so a liar alone gets nothing for discarded answers.
            let includes_discards = window_refusal_count > max_faulty;
            if window_refusal_count > 0 {
                for &coordinator in &funded_coordinators {
                    (self.wallet).pay_in_advance(table_id, coordinator, includes_discards)?;
                }
            }
        }
        if error.get_class() == ErrorClass::OverCapacity && self.progress.record_refusal() {
            error = ClientError::unavailable(error.message);
        }
        Err(error)
    }

    async fn fetch_reply(
        &self,
        coordinator: NodeId,
        table: &TableSnapshot,
        plan: &QueryPlan,
        claim_height: u64,
        hedge_wait_ms: Option<u32>,
        query: &Arc<PlanRequest>,
    ) -> Result<Reply, ClientError> {
        let granted_tables = table.list_granted_tables();
        let funds_heights = table
            .iter_tables()
            .map(|x| self.wallet.get_funds_height(x.table.id));
        let request = QueryRequest {
            coordinator,
            nonce: QueryRequest::draw_nonce(self.statement_id),
            first_dictionary_lengths: query.first_dictionary_lengths.clone(),
            height: table.header().height,
            claim_height: funds_heights.fold(claim_height, u64::max),
            table: table.table.id,
            plan: plan.clone(),
            source_plan: query.source_plan.clone(),
        };
        let voucher = (granted_tables.first())
            .map(|(x, _)| self.wallet.sign_latest_voucher(x.table.id, coordinator));
        // Concurrent streams of one plan would carry the same pieces.
        let accepts_stream = hedge_wait_ms.is_none()
            && table.joined.is_none()
            && query.source_plan.is_none()
            && !self.streams.lock().contains_key(&query.plan_id);
        let call = AnswerQuery {
            request: self.connection.sign(request),
            voucher: voucher.transpose()?,
            stream: accepts_stream.then(rand::random),
            waited_ms: hedge_wait_ms.unwrap_or(0),
            is_continuation: self.progress.has_reply(),
            known_pieces: query.known_pieces.digests().to_vec(),
        };
        let (reply, stream) = self.call_coordinator(&call, query).await?;
        record_slow_coordinators(self.caches, table.table.id, &reply.slow_coordinators);
        let charges = granted_tables
            .iter()
            .map(|(TableSnapshot { table, .. }, terms)| {
                let voucher = reply
                    .voucher
                    .clone()
                    .filter(|x| x.message.table == table.id);
                let mut charge =
                    Charge::new(self.wallet, table.id, coordinator, terms.price, voucher);
                charge.has_budget = terms.query_budget.is_some();
                charge
            });
        let charge = Charge::combine_charges(charges.collect());
        Ok(Reply {
            coordinator,
            answer: reply.answer,
            ticket: reply.ticket,
            stream,
            charge,
            stages: reply.stages,
        })
    }
}

impl AnswerSource for RemoteSource<'_> {
    type Charge = Arc<Charge>;

    fn can_discard_for_free(charge: &Arc<Charge>) -> bool {
        charge.can_discard_for_free()
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, ClientError> {
        self.work_queue.run_evaluation(self.deadline, work).await
    }

    async fn read_table(&self, name: &TableName) -> Result<TableSnapshot, ClientError> {
        let mut header = self.header.lock().await;
        let Some((first_name, height)) = &*header else {
            let table = Box::pin(self.read_first_table(name)).await?;
            *header = Some((name.clone(), table.header().height));
            return Ok(table);
        };
        let table = (self.read_snapshot(name, HeaderChoice::AtHeight(*height))).await?;
        if table.lacks_release_point() {
            self.caches.release_tables.insert(first_name.clone(), ());
            return Err(ClientError::unavailable(
                "an aggregate grant is answered at release points only",
            ));
        }
        check_not_overtaken(self.delivery.hold_table(&table).await?)?;
        Ok(table)
    }

    async fn add_dictionaries(
        &self,
        table: &mut TableSnapshot,
        columns: &[ColumnIndex],
    ) -> Result<(), ClientError> {
        self.connection.add_dictionaries(table, columns).await
    }

    async fn read_view(
        &self,
        name: &TableName,
    ) -> Result<Option<(NamedView, StateProof)>, ClientError> {
        let read_at = |header| {
            let queries = vec![StateQuery::View(name.clone())];
            self.connection
                .read_state(header, queries, |state| find_view(state, name))
        };
        // The view's table may be the one that selects the header.
        let recent = read_at(self.choose_header(false, self.minimum.height)).await?;
        let Some((table, _)) = recent.value else {
            return Ok(None);
        };
        let height = self.read_table(&table).await?.header().height;
        let read = read_at(HeaderChoice::AtHeight(height)).await?;
        Ok(read
            .value
            .map(|(_, definition)| (definition, read.evidence.proof)))
    }

    fn can_answer_plan(&self, plan_id: &Digest) -> bool {
        !self.oversized_plans.lock().contains_key(plan_id)
    }

    fn can_divide_plan(&self, plan_id: &Digest) -> bool {
        self.oversized_plans.lock().get(plan_id) == Some(&true)
    }

    fn takes_dimension(&self, table: &TableSnapshot, plan: &QueryPlan) -> bool {
        self.needs_unlimited_claim(table, plan)
    }

    fn find_rewrite(&self, table: &TableSnapshot, plan: &QueryPlan) -> Option<PlanRewrite> {
        self.choose_rewrite(table, plan)
    }

    fn record_refused_rewrite(&self, table: &TableSnapshot, plan: &QueryPlan) {
        self.find_history(table, plan).lock().is_refused = true;
    }

    async fn read_claimed_access(&self, table: &TableSnapshot) -> Option<Access> {
        // The answer must not go stale meanwhile, since its claim is used up.
        self.check_remaining_time(table, CLAIM_MARGIN).ok()?;
        let choice = HeaderChoice::from_min_height(self.claim_height.load(Ordering::Relaxed));
        let read = self
            .connection
            .read_table(&table.table.definition.name, choice);
        Some(
            tokio::time::timeout(CLAIM_MARGIN, read)
                .await
                .ok()?
                .ok()?
                .access,
        )
    }

    async fn answer_plan(
        &self,
        table: &TableSnapshot,
        plan: &QueryPlan,
    ) -> Result<PlanAnswer<Arc<Charge>>, ClientError> {
        let mut pending = PendingPlan::new(&self.pending_replies).await;
        let source_plan = self.find_source_plan(&table.table, plan);
        let (height, plan_id) = (table.header().height, compute_plan_id(table, plan));
        if let Some(answer) = self.find_purchase(table, plan_id).await {
            return Ok(answer);
        }
        (pending.wait_for_equal_plan(&self.caches.pending_requests, height, plan_id)).await;
        // Only a coordinator can tell whether an aggregate grant and its escrow allow another answer.
        let key = (table.iter_tables().all(|x| x.access.can_select))
            .then(|| (table.compute_version_digest(), plan_id));
        if let Some(answer) = key.and_then(|key| self.caches.answers.get(&key)) {
            return Ok(answer);
        }
        let source_plan = source_plan.filter(|x| self.can_answer_plan(&compute_plan_id(table, x)));
        let has_source = source_plan.is_some();
        let answer = match self
            .request_answer(table, plan, source_plan, &mut pending)
            .await
        {
            // The plan's own pieces have fewer groups.
            Err(error) if has_source && error.is_memory_refusal() => {
                Box::pin(self.request_answer(table, plan, None, &mut pending)).await?
            }
            result => result?,
        };
        if let Some(key) = key {
            let cached = PlanAnswer {
                received_bytes: 0,
                streamed_piece_count: 0,
                verify_time: Duration::ZERO,
                charge: None,
                ..answer.clone()
            };
            self.caches.answers.insert(key, cached);
        }
        Ok(answer)
    }
}
