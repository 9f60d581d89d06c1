//! Tables and answers from the network.

use std::{sync::Arc, time::Duration};

use moka::sync::Cache;
use tallyhouse_circuit::VerifiedPiece;
use tallyhouse_commit::VerifierKey;
use tallyhouse_ledger::{LaneId, StateProof, StateQuery, TableId, TableName};
use tallyhouse_plan::QueryPlan;
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_rpc::messages::{
    query::{AnswerQuery, QueryRequest},
    state::HeaderChoice,
};
use tallyhouse_sql::{PlanOutput, Query};
use tallyhouse_verifier::PieceCache;
use tokio::{sync::Mutex, time::Instant};

use crate::{
    Client, ClientError, Session, TableSnapshot,
    catalog::{AnswerSource, PlanAnswer, compile_query, compute_plan_id},
    views::find_view,
    wallet::{Charge, Wallet},
};

/// A plan is also sent to the next coordinator after this delay. Workers merge equal requests, so a
/// needless hedge repeats only the short pieces and the final step.
const COORDINATOR_HEDGE_DELAY: Duration = Duration::from_millis(700);
/// Repair replaces a coordinator after 30 s of failed audits, so a cached list misses at most one
/// round of replacements.
const COORDINATOR_LIST_LIFETIME: Duration = Duration::from_secs(30);
const MAX_CACHED_PIECES: u64 = 1_024;
const MAX_CACHED_TABLES: u64 = 1_024;
const RELEASE_TABLE_TIMEOUT: Duration = Duration::from_secs(3_600);
const MAX_CACHED_ANSWER_BYTES: u64 = 8 << 20;

/// What a client keeps between queries.
pub(crate) struct QueryCaches {
    pub verifier_key: VerifierKey,
    pieces: Cache<Digest, VerifiedPiece>,
    /// Free answers by plan and table version, such as the rows of a joined table.
    answers: Cache<(Digest, Digest), (Arc<PlanOutput>, bytes::Bytes)>,
    /// The candidates of each table's first stream lane, from a verified state.
    coordinators: Cache<TableId, Vec<NodeId>>,
    /// The tables that have begun a query under an aggregate grant, which needs a release point.
    release_tables: Cache<TableName, ()>,
}

impl QueryCaches {
    pub fn new(verifier_key: VerifierKey) -> Self {
        let answers = Cache::builder().max_capacity(MAX_CACHED_ANSWER_BYTES);
        Self {
            verifier_key,
            pieces: Cache::new(MAX_CACHED_PIECES),
            answers: answers
                .weigher(|_, (_, encoded): &(_, bytes::Bytes)| {
                    encoded.len().try_into().unwrap_or(u32::MAX)
                })
                .build(),
            coordinators: (Cache::builder().max_capacity(MAX_CACHED_TABLES))
                .time_to_live(COORDINATOR_LIST_LIFETIME)
                .build(),
            release_tables: Cache::builder().time_to_idle(RELEASE_TABLE_TIMEOUT).build(),
        }
    }
}

impl PieceCache for QueryCaches {
    fn get_piece(&self, key: &Digest) -> Option<VerifiedPiece> {
        self.pieces.get(key)
    }

    fn insert_piece(&self, key: Digest, piece: VerifiedPiece) {
        self.pieces.insert(key, piece);
    }
}

/// The lower bounds on the header of an attempt.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct HeaderMinimum {
    pub height: u64,
    pub timestamp_ms: u64,
}

/// The network as of one header, which the first read of a table selects.
pub(crate) struct RemoteSource<'a> {
    session: &'a Session,
    caches: &'a Arc<QueryCaches>,
    wallet: &'a Arc<Wallet>,
    max_price: Option<u64>,
    statement_id: [u8; 16],
    minimum: HeaderMinimum,
    deadline: Instant,
    /// The first table that was read, and the height that it selected.
    header: Mutex<Option<(TableName, u64)>>,
}

impl<'a> RemoteSource<'a> {
    pub fn new(
        client: &'a Client,
        statement_id: [u8; 16],
        minimum: HeaderMinimum,
        deadline: Instant,
    ) -> Self {
        Self {
            session: client.session(),
            caches: &client.caches,
            wallet: &client.wallet,
            max_price: client.max_price,
            statement_id,
            minimum,
            deadline,
            header: Mutex::default(),
        }
    }

    fn choose_header(&self, is_release_point: bool, min_height: u64) -> HeaderChoice {
        let mut choice = self
            .session
            .choose_recent_header(is_release_point, min_height);
        if let HeaderChoice::Latest {
            min_timestamp_ms, ..
        } = &mut choice
        {
            *min_timestamp_ms = self.minimum.timestamp_ms.max(*min_timestamp_ms);
        }
        choice
    }

    /// Reads the first table of a query, at a header from which the query can be answered.
    async fn read_first_table(&self, name: &TableName) -> Result<TableSnapshot, ClientError> {
        let mut min_height = self.minimum.height;
        loop {
            let is_release_point = self.caches.release_tables.contains_key(name);
            let choice = self.choose_header(is_release_point, min_height);
            let table = self.session.read_table(name, choice).await?;
            if table.lacks_release_point() {
                self.caches.release_tables.insert(name.clone(), ());
            } else if let Some(height) = self
                .session
                .find_newer_height(table.header().height, table.table.head.clone())
                .await?
            {
                min_height = height;
            } else {
                return Ok(table);
            }
        }
    }

    /// Returns the coordinators of `table` in an order that depends only on `affinity`.
    async fn rank_coordinators(
        &self,
        table: &TableSnapshot,
        affinity: Digest,
    ) -> Result<Vec<NodeId>, ClientError> {
        let (id, header) = (
            table.table.id,
            HeaderChoice::AtHeight(table.header().height),
        );
        let mut nodes = match self.caches.coordinators.get(&id) {
            Some(nodes) => nodes,
            None => {
                let nodes = self
                    .session
                    .read_lane(id, LaneId::Stream(0), header)
                    .await?
                    .candidates;
                self.caches.coordinators.insert(id, nodes.clone());
                nodes
            }
        };
        let genesis = self.session.genesis();
        let mut extra = genesis.list_extra_coordinators(id, table.table.head.row_count);
        extra.retain(|node| nodes.iter().all(|other| other.cluster != node.cluster));
        nodes.extend(&extra);
        nodes.sort_by_cached_key(|node| {
            (
                !extra.contains(node),
                Digest::hash_value("tallyhouse/coordinator-order/v1", &(affinity, node)),
            )
        });
        Ok(nodes)
    }

    async fn request_answer(
        &self,
        table: &TableSnapshot,
        plan: &QueryPlan,
    ) -> Result<PlanAnswer, ClientError> {
        let (header, table_id) = (*table.header(), table.table.id);
        let query = Arc::new(compile_query(self.session.genesis(), table, plan)?);
        let mut coordinators = self
            .rank_coordinators(table, compute_plan_id(table, plan))
            .await?;
        let price = table.get_aggregate_terms().map(|terms| terms.price);
        if let Some(price @ 1..) = price {
            if let Some(limit) = self.max_price.filter(|limit| price > *limit) {
                return Err(ClientError::denied(format!(
                    "an answer costs {price} credits, and the profile's max_price is {limit}"
                )));
            }
            coordinators = self
                .wallet
                .select_funded(table_id, price, coordinators, self.deadline)
                .await?;
        }
        let attempt = |coordinator| {
            let (query, caches) = (query.clone(), self.caches.clone());
            async move {
                let request = QueryRequest {
                    coordinator,
                    nonce: rand::random(),
                    statement_id: self.statement_id,
                    height: header.height,
                    table: table_id,
                    plan: plan.clone(),
                };
                let voucher = price
                    .map(|_| {
                        self.wallet
                            .sign_latest_voucher(table_id, coordinator.cluster)
                    })
                    .transpose()?;
                let call = AnswerQuery {
                    request: self.session.sign(request),
                    voucher,
                };
                let timeout = self.deadline.saturating_duration_since(Instant::now());
                let reply = self
                    .session
                    .pool()
                    .call(coordinator, &call, timeout)
                    .await?;
                let verify = move || {
                    PlanAnswer::verify(
                        &caches.verifier_key,
                        &header,
                        &query,
                        reply.answer,
                        caches.as_ref(),
                    )
                };
                let result = tokio::task::spawn_blocking(verify)
                    .await
                    .map_err(ClientError::verification)?;
                let answer = result.inspect_err(
                    |error| tracing::warn!(%coordinator, %error, "rejected an answer"),
                )?;
                let charge = price.map(|price| Charge {
                    table: table_id,
                    coordinator,
                    price,
                    coordinator_voucher: reply.voucher,
                });
                Ok(PlanAnswer { charge, ..answer })
            }
        };
        let result = self
            .session
            .call_any(coordinators, COORDINATOR_HEDGE_DELAY, attempt)
            .await;
        if result.as_ref().is_err_and(ClientError::is_retryable) {
            self.caches.coordinators.invalidate(&table_id);
        }
        result
    }
}

impl AnswerSource for RemoteSource<'_> {
    async fn read_table(&self, name: &TableName) -> Result<TableSnapshot, ClientError> {
        let mut header = self.header.lock().await;
        let Some((first_name, height)) = &*header else {
            let table = self.read_first_table(name).await?;
            *header = Some((name.clone(), table.header().height));
            return Ok(table);
        };
        let table = self
            .session
            .read_table(name, HeaderChoice::AtHeight(*height))
            .await?;
        if table.lacks_release_point() {
            self.caches.release_tables.insert(first_name.clone(), ());
            return Err(ClientError::unavailable(
                "an aggregate grant is answered at release points only",
            ));
        }
        Ok(table)
    }

    async fn read_view(
        &self,
        name: &TableName,
    ) -> Result<Option<(Query, StateProof)>, ClientError> {
        let read_at = |header| {
            let queries = vec![StateQuery::View(name.clone())];
            self.session
                .read_state(header, queries, |state| find_view(state, name))
        };
        // The view's table may be the one that selects the header.
        let recent = read_at(self.choose_header(false, self.minimum.height)).await?;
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
    ) -> Result<PlanAnswer, ClientError> {
        if !table.access.can_select {
            return self.request_answer(table, plan).await;
        }
        let key = (
            table.table.head.compute_digest(),
            compute_plan_id(table, plan),
        );
        if let Some((output, encoded)) = self.caches.answers.get(&key) {
            return Ok(PlanAnswer {
                output,
                encoded,
                verify_time: Duration::ZERO,
                charge: None,
            });
        }
        let answer = self.request_answer(table, plan).await?;
        self.caches
            .answers
            .insert(key, (answer.output.clone(), answer.encoded.clone()));
        Ok(answer)
    }
}
