//! Queries: attempts at successive headers, until one is verified, fresh and in order.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;

use tallyhouse_answer::{QueryRecord, QueryResponse, RecordingCatalog, SavedAnswer};
use tallyhouse_client_types::{
    ClientError, ErrorKind, NETWORK_OVERLOADED_SQLSTATE, UNKNOWN_TABLE_SQLSTATE,
};
use tallyhouse_connection::{Advance, DictionaryChoice, HeaderMinimum, retry_until};
use tallyhouse_primitives::Digest;
use tallyhouse_sql::{Bindings, Catalog, NamedRelation, Query, QueryOutput, TableName};
use tallyhouse_verifier::check_freshness;
use tallyhouse_wallet::{Charge, PreparedCharge};
use tokio::time::Instant;

use crate::{
    Client,
    admission::StatementProgress,
    analysis::PlanTraces,
    client::OutputCheck,
    delivery::Delivery,
    remote::{OVERTAKEN_SQLSTATE, Purchases, RemoteSource, StatementStreams},
    repetitions::{AttemptWork, Repetitions},
    routing::SlowDownloads,
    work_queue::WorkQueue,
};

pub(crate) type RemoteCatalog<'a> = RecordingCatalog<RemoteSource<'a>>;

/// One pass over a statement.
#[derive(Clone)]
pub(crate) struct Attempt {
    pub delivery: Arc<Delivery>,
    pub progress: Arc<StatementProgress>,
    pub purchases: Arc<Purchases>,
    pub streams: Arc<StatementStreams>,
    pub slow_downloads: Arc<SlowDownloads>,
    pub minimum: HeaderMinimum,
    /// The start of the statement.
    pub start: Instant,
    /// Of a query's text and parameters.
    pub statement_digest: Digest,
    /// Names the statement in the nodes' logs.
    pub statement_id: u32,
    /// Only [`RecordingCatalog::execute_query`] can do with less than all.
    pub dictionary_choice: DictionaryChoice,
    /// Set under `EXPLAIN ANALYZE`.
    pub traces: Option<Arc<PlanTraces>>,
    /// The ids of the plans that nodes have refused for memory. A query may be able to do without them.
    /// The value is [`AnswerSource::can_divide_plan`](AnswerSource::can_divide_plan).
    pub oversized_plans: Arc<Mutex<BTreeMap<Digest, bool>>>,
}

impl Attempt {
    pub fn new(client: &Client) -> Result<Self, ClientError> {
        Ok(Self {
            delivery: Arc::new(Delivery::new(client.connection(), &client.delivery_gate)),
            progress: Arc::default(),
            purchases: Arc::default(),
            streams: Arc::default(),
            slow_downloads: Arc::default(),
            start: Instant::now(),
            statement_digest: Digest::default(),
            statement_id: rand::random(),
            dictionary_choice: DictionaryChoice::All,
            traces: None,
            oversized_plans: Arc::default(),
            minimum: HeaderMinimum {
                height: client.connection().get_write_height()?,
                timestamp_ms: 0,
            },
        })
    }
}

fn qualify_name(name: &tallyhouse_ledger_types::TableName) -> TableName {
    TableName {
        namespace: Some(name.namespace),
        name: name.name.clone(),
    }
}

/// Fails if `repetitions` have stopped getting shorter, and the rows in `catalog` have changed again.
async fn check_progress(
    catalog: &RemoteCatalog<'_>,
    repetitions: &Mutex<Repetitions>,
    max_age: Duration,
) -> Result<(), ClientError> {
    let change_counts = repetitions.lock().find_final_counts(max_age);
    for (name, change_count) in change_counts.into_iter().flatten() {
        let (snapshot, _) = catalog.open_table(&qualify_name(&name)).await?;
        if snapshot.table.head.count_changes() != change_count {
            let message = format!(
                "the query cannot finish while the table {:?} keeps changing, since its repetitions do not get shorter; select fewer rows or groups, or run it while no rows are written",
                name.name
            );
            return Err(
                ClientError::unavailable(message).with_sqlstate(NETWORK_OVERLOADED_SQLSTATE)
            );
        }
    }
    Ok(())
}

/// Returns whether everything that `record` read is the same in `catalog`. A result that became stale
/// while it was computed is then valid at the catalog's header too.
async fn has_equal_tables(
    catalog: &RemoteCatalog<'_>,
    record: &QueryRecord<Arc<Charge>>,
) -> Result<bool, ClientError> {
    for (name, (old, _)) in &record.tables {
        let (new, _) = catalog.open_table(&qualify_name(name)).await?;
        if (&new.table.head, &new.access) != (&old.table.head, &old.access) {
            return Ok(false);
        }
    }
    for (name, (old, _)) in &record.views {
        let new = catalog.get_relation(&qualify_name(name)).await?;
        if !matches!(new, NamedRelation::View(new) if new == *old) {
            return Ok(false);
        }
    }
    Ok(true)
}

impl Client {
    /// Runs `work` outside the runtime's worker threads. Its SQL evaluation stops at `deadline`, or
    /// when the returned future is dropped.
    pub async fn run_local_work<T: Send + 'static>(
        deadline: Instant,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, ClientError> {
        WorkQueue::for_one_job()
            .run_evaluation(deadline, work)
            .await
    }

    /// Runs `evaluate` on a catalog at one header, and retries at newer ones after a failure.
    pub(crate) async fn evaluate_at_header<'a, T, F>(
        &'a self,
        attempt: Attempt,
        deadline: Instant,
        evaluate: impl Fn(Arc<RemoteCatalog<'a>>) -> F,
    ) -> Result<(T, QueryRecord<Arc<Charge>>), ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let (first, evaluate) = (&attempt, &evaluate);
        let (delivery, minimum) = (&first.delivery, first.minimum);
        let attempt = |minimum| async move {
            loop {
                (first
                    .progress
                    .wait_for_admission(&self.work_queue, deadline))
                .await?;
                let attempt = Attempt {
                    minimum,
                    ..first.clone()
                };
                let source = RemoteSource::new(self, attempt, deadline);
                let catalog = Arc::new(RecordingCatalog::new(source, self.namespace()));
                let result = evaluate(catalog.clone()).await;
                match result.inspect_err(|_| delivery.end_attempt()) {
                    Err(error) if error.sqlstate == OVERTAKEN_SQLSTATE => delivery.begin_retry(),
                    result => return Ok((result?, catalog.take_record())),
                }
            }
        };
        match retry_until(deadline, || attempt(minimum)).await {
            // The table or grant may be newer than the header, which can be a second old.
            Err(error)
                if error.kind == ErrorKind::Denied || error.sqlstate == UNKNOWN_TABLE_SQLSTATE =>
            {
                let mut current = self.connection().find_current_minimum(deadline).await;
                current.height = current.height.max(minimum.height);
                retry_until(deadline, || attempt(current)).await
            }
            result => result,
        }
    }

    pub(crate) async fn run_query<'a>(
        &'a self,
        (sql, query): (&str, &Query),
        bindings: &Bindings,
        check_output: &OutputCheck<'_>,
        traces: Option<Arc<PlanTraces>>,
        deadline: Instant,
    ) -> Result<QueryResponse, ClientError> {
        let connection = self.connection();
        let mut attempt = Attempt {
            statement_digest: Digest::hash_value(
                "tallyhouse/statement/v1",
                &(sql, &bindings.parameters),
            ),
            dictionary_choice: DictionaryChoice::Cheap,
            traces,
            ..Attempt::new(self)?
        };
        let statement_id = attempt.statement_id;
        let mut stale: Option<(QueryOutput, QueryRecord<Arc<Charge>>)> = None;
        // An attempt's claim stands, so that a later attempt no longer notices it.
        let notice = &Mutex::new(None);
        let repetitions = &Mutex::new(Repetitions::default());
        let max_age = Duration::from_millis(connection.genesis().parameters().max_header_age_ms);
        let add_delay = |mut error: ClientError| {
            let delay = repetitions.lock().describe_delay(max_age);
            if let Some(delay) = delay.filter(|_| error.kind == ErrorKind::Unavailable) {
                error.message += &format!(" ({delay})");
            }
            if error.kind == ErrorKind::Unavailable {
                error.message += &format!(" (statement {statement_id})");
            }
            error
        };
        loop {
            let stale_record = stale.as_ref().map(|(_, record)| record);
            let execute = |catalog: Arc<RemoteCatalog<'a>>| async move {
                match stale_record {
                    Some(record) if has_equal_tables(&catalog, record).await? => Ok(None),
                    _ => {
                        check_progress(&catalog, repetitions, max_age).await?;
                        let result = catalog.execute_query(query, bindings).await.map(Some);
                        let (form, duration) = catalog.source.describe_work(result.is_ok());
                        let work = AttemptWork {
                            form,
                            duration,
                            change_counts: catalog.list_change_counts(),
                        };
                        repetitions.lock().record_attempt(work, max_age);
                        if let Some(text) = catalog.get_notice() {
                            *notice.lock() = Some(text);
                        }
                        catalog.complete_remedy(query, bindings, result).await
                    }
                }
            };
            let (output, mut record) = self
                .evaluate_at_header(attempt.clone(), deadline, execute)
                .await
                .map_err(add_delay)?;
            let output = match (output, stale.take()) {
                (Some(output), _) => output,
                (None, None) => continue,
                (None, Some((output, stale_record))) => {
                    record.answers = stale_record.answers;
                    record.rewrites = stale_record.rewrites;
                    output
                }
            };
            check_output(&output)?;
            record.notice = notice.lock().clone();
            let mut response = QueryResponse::new(output, &record);
            let Some((first_table, _)) = record.tables.values().next() else {
                return Ok(response);
            };
            let header = *first_table.header();
            let check_age = || {
                check_freshness(
                    connection.genesis().parameters(),
                    &header,
                    connection.clock().now_ms(),
                )
            };
            let heads = record
                .tables
                .values()
                .map(|(snapshot, _)| snapshot.table.head.clone())
                .collect();
            let (advance, _guard) = attempt
                .delivery
                .advance_marks(header.height, heads, deadline)
                .await?;
            let mut payments = Vec::new();
            if matches!(advance, Advance::Current { .. }) && check_age().is_ok() {
                let charges = record.answers.values().flat_map(|answer| &answer.charge);
                for charge in charges.flat_map(|charge| charge.iter_charges()) {
                    payments.push(charge.prepare_payment()?);
                }
            }
            // Preparing a payment writes to the disk, which can stall.
            let reason = match (advance, check_age()) {
                (Advance::Current { sequence }, Ok(())) => {
                    response.price = payments.into_iter().map(PreparedCharge::commit).sum();
                    response.delivery_sequence = sequence;
                    response.statement_id = Some(statement_id);
                    response.saved_answer = Some(SavedAnswer::new(
                        self.connection().genesis(),
                        &self.connection().tracker().get_epochs(),
                        self.connection().identity(),
                        self.namespace(),
                        sql,
                        bindings,
                        record,
                    ));
                    return Ok(response);
                }
                (Advance::Overtaken { height }, _) => {
                    attempt.minimum.height = height;
                    "newer versions of the table overtook every answer".to_owned()
                }
                (_, Err(error)) => {
                    drop(payments);
                    attempt.minimum.height = header.height + 1;
                    stale = Some((response.output, record));
                    error.to_string()
                }
            };
            if Instant::now() >= deadline {
                return Err(add_delay(ClientError::unavailable(format!(
                    "timed out: {reason}"
                ))));
            }
            tracing::debug!(reason, "repeating a query at a newer header");
            attempt.delivery.end_attempt();
            attempt.delivery.begin_retry();
        }
    }
}
