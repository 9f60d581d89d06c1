//! Tables and answers from the network.

use std::{sync::Arc, time::Duration};

use tallyhouse_ledger::{Header, Operation, StateProof, StateQuery, TableId, TableName};
use tallyhouse_plan::QueryPlan;
use tallyhouse_rpc::messages::state::HeaderChoice;
use tallyhouse_sql::Query;
use tallyhouse_verifier::check_freshness;
use tokio::{
    sync::{Mutex, RwLock},
    time::Instant,
};

use crate::{
    Client, ClientError, Session, TableSnapshot,
    attempts::{AttemptFailure, HeaderMinimum},
    caches::QueryCaches,
    catalog::{AnswerSource, PlanAnswer, compile_query, compute_plan_id},
    delivery::Delivery,
    plan_request::PlanRequest,
    price_limit::PriceLimit,
    routing::rank_coordinators,
    verification::{ExpectedAnswer, ReplyVerifier},
    views::find_view,
    wallet::Wallet,
};

/// No answer is fetched that would be stale after this time.
const DELIVERY_MARGIN: Duration = Duration::from_millis(500);

/// The network as of one header, which the first read of a table selects.
pub(crate) struct RemoteSource<'a> {
    pub session: &'a Session,
    pub caches: &'a Arc<QueryCaches>,
    pub verifier: &'a ReplyVerifier,
    pub wallet: &'a Arc<Wallet>,
    pub delivery: Arc<Delivery>,
    pub deadline: Instant,
    price_limit: &'a PriceLimit,
    minimum: HeaderMinimum,
    /// The first table that was read, and the height that it selected.
    header: Mutex<Option<(TableName, u64)>>,
    /// Read-locked by each plan that awaits its reply. No answer is fetched until all have one, since
    /// the statement can be overtaken until then.
    pending_replies: RwLock<()>,
    /// The plans that the statement has requested.
    plans: parking_lot::Mutex<Vec<(TableId, QueryPlan)>>,
}

fn check_not_overtaken(newer_height: Option<u64>) -> Result<(), AttemptFailure> {
    newer_height.map_or(Ok(()), |height| Err(AttemptFailure::Overtaken { height }))
}

impl<'a> RemoteSource<'a> {
    pub fn new(
        client: &'a Client,
        delivery: Arc<Delivery>,
        minimum: HeaderMinimum,
        deadline: Instant,
    ) -> Self {
        Self {
            session: client.session(),
            caches: &client.caches,
            verifier: &client.verifier,
            wallet: &client.wallet,
            price_limit: &client.price_limit,
            delivery,
            minimum,
            deadline,
            header: Mutex::default(),
            pending_replies: RwLock::default(),
            plans: Default::default(),
        }
    }

    fn choose_header(&self, is_release_point: bool) -> HeaderChoice {
        let mut choice = (self.session).choose_recent_header(is_release_point, self.minimum.height);
        if let HeaderChoice::Latest {
            min_timestamp_ms, ..
        } = &mut choice
        {
            *min_timestamp_ms = self.minimum.timestamp_ms.max(*min_timestamp_ms);
        }
        choice
    }

    /// Reads the first table of a query, at a header from which the query can be answered.
    async fn read_first_table(&self, name: &TableName) -> Result<TableSnapshot, AttemptFailure> {
        let choice = self.choose_header(self.caches.release_tables.get(name).is_some());
        let table = self.delivery.read_table(name, choice).await?;
        self.check_release_point(&table, name)?;
        match self.delivery.hold_table(&table).await? {
            Some(height) => Err(AttemptFailure::Superseded { height }),
            None => Ok(table),
        }
    }

    /// If this fails, later statements that begin with the table `first_name` read a release point.
    fn check_release_point(
        &self,
        table: &TableSnapshot,
        first_name: &TableName,
    ) -> Result<(), AttemptFailure> {
        if table.lacks_release_point() {
            self.caches.release_tables.insert(first_name.clone(), ());
            return Err(AttemptFailure::NoReleasePoint);
        }
        Ok(())
    }

    /// Records the plan's use of a dimension in the grant, unless it is there already. Returns the
    /// height of the block that did so, or 0.
    async fn claim_dimension(
        &self,
        snapshot: &TableSnapshot,
        plan: &QueryPlan,
    ) -> Result<u64, ClientError> {
        let Some(requested) = snapshot.access.find_missing_use(&snapshot.table, plan)? else {
            return Ok(0);
        };
        let table = snapshot.table.id;
        let operations = vec![Operation::ClaimDimension { table, requested }];
        let header = self.session.execute_transaction(operations, self.deadline);
        Ok(header.await?.height)
    }

    /// Records `plan`, and returns the first earlier plan from whose pieces it follows.
    fn find_source_plan(&self, table: TableId, plan: &QueryPlan) -> Option<QueryPlan> {
        let mut plans = self.plans.lock();
        let source =
            (plans.iter()).find(|(id, x)| *id == table && x != plan && x.refines_plan(plan));
        let source = source.map(|(_, source)| source.clone());
        plans.extend(source.is_none().then(|| (table, plan.clone())));
        source
    }

    async fn request_answer(
        &self,
        table: &TableSnapshot,
        plan: &QueryPlan,
    ) -> Result<PlanAnswer, AttemptFailure> {
        let pending_reply = self.pending_replies.read().await;
        let table_id = table.table.id;
        let source_plan = self.find_source_plan(table_id, plan);
        // Only a plan's own pieces are sorted so that a large distinct count can be divided.
        let source_plan =
            source_plan.filter(|_| !plan.counts_unbounded_values(&table.table.definition.schema));
        let plan_id = compute_plan_id(table, source_plan.as_ref().unwrap_or(plan));
        let expected = Arc::new(ExpectedAnswer {
            header: *table.header(),
            query: compile_query(self.session.genesis(), table, plan)?,
            source_plan,
            plan_id,
            known_pieces: self.caches.get_known_pieces(plan_id),
        });
        let mut coordinators = rank_coordinators(self.session, self.caches, table, plan_id).await?;
        if let Some(terms) = table.get_aggregate_terms() {
            self.price_limit
                .check_price(&table.table.definition.name, terms.price)?;
            if terms.price > 0 {
                coordinators = (self.wallet)
                    .select_funded(table_id, terms.price, coordinators, self.deadline)
                    .await?;
            }
        }
        let claim_height = self
            .claim_dimension(table, expected.source_plan.as_ref().unwrap_or(plan))
            .await?;
        let request = PlanRequest {
            source: self,
            table,
            plan,
            claim_height,
            expected,
        };
        request.obtain_answer(coordinators, pending_reply).await
    }

    /// Waits for the replies to the statement's other plans. Fails if an answer from `table` could
    /// then not be delivered, and otherwise keeps this client's other statements from overtaking it.
    pub async fn reserve_delivery(&self, table: &TableSnapshot) -> Result<(), AttemptFailure> {
        drop(self.pending_replies.write().await);
        check_not_overtaken(self.delivery.reserve_table(table).await?)?;
        self.check_age(table.header(), DELIVERY_MARGIN)
    }

    /// Fails unless `header` is fresh after `margin`.
    pub fn check_age(&self, header: &Header, margin: Duration) -> Result<(), AttemptFailure> {
        let time_ms = self.session.clock().now_ms() + margin.as_millis() as u64;
        let result = check_freshness(self.session.genesis().parameters(), header, time_ms);
        result.map_err(|error| AttemptFailure::Expired {
            height: header.height,
            reason: error.to_string(),
        })
    }
}

impl AnswerSource for RemoteSource<'_> {
    async fn read_table(&self, name: &TableName) -> Result<TableSnapshot, AttemptFailure> {
        let mut header = self.header.lock().await;
        let Some((first_name, height)) = &*header else {
            let table = self.read_first_table(name).await?;
            *header = Some((name.clone(), table.header().height));
            return Ok(table);
        };
        let table = self
            .delivery
            .read_table(name, HeaderChoice::AtHeight(*height))
            .await?;
        self.check_release_point(&table, first_name)?;
        check_not_overtaken(self.delivery.hold_table(&table).await?)?;
        Ok(table)
    }

    async fn read_view(
        &self,
        name: &TableName,
    ) -> Result<Option<(Query, StateProof)>, AttemptFailure> {
        let read_at = |header| {
            let queries = vec![StateQuery::View(name.clone())];
            self.session
                .read_state(header, queries, |state| find_view(state, name))
        };
        // The view's table may be the one that selects the header.
        let recent = read_at(self.choose_header(false)).await?;
        let Some((table, _)) = recent.value else {
            return Ok(None);
        };
        let height = self.read_table(&table).await?.header().height;
        let read = read_at(HeaderChoice::AtHeight(height)).await?;
        Ok(read.value.map(|(_, query)| (query, read.evidence.proof)))
    }

    async fn answer_plan(
        &self,
        table: &TableSnapshot,
        plan: &QueryPlan,
    ) -> Result<PlanAnswer, AttemptFailure> {
        let plan_id = compute_plan_id(table, plan);
        let cache_key =
            (table.access.can_select).then(|| (table.table.head.compute_digest(), plan_id));
        // A priced answer is still requested after the wait, because only its coordinator can tell
        // whether the grant, the budget and the escrow allow another one.
        let request_key = (table.header().height, plan_id);
        let _guard = self
            .caches
            .pending_requests
            .wait_or_register(request_key)
            .await;
        if let Some((output, encoded)) = cache_key.and_then(|key| self.caches.answers.get(&key)) {
            return Ok(PlanAnswer {
                output,
                encoded,
                received_bytes: 0,
                verify_time: Duration::ZERO,
                charge: None,
            });
        }
        let answer = self.request_answer(table, plan).await?;
        if let Some(key) = cache_key {
            self.caches
                .answers
                .insert(key, (answer.output.clone(), answer.encoded.clone()));
        }
        Ok(answer)
    }
}
