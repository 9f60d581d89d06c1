//! Queries: attempts at successive headers, until one is verified, fresh and in order.

use std::sync::Arc;

use tallyhouse_sql::{Bindings, Query, QueryOutput};
use tallyhouse_verifier::check_freshness;
use tokio::time::Instant;

use crate::{
    Advance, Client, ClientError, ErrorKind, QueryResponse, SavedAnswer,
    catalog::{QueryRecord, RecordingCatalog},
    remote::{HeaderMinimum, RemoteSource},
    retry_until,
    tables::UNKNOWN_TABLE_SQLSTATE,
};

pub(crate) type RemoteCatalog<'a> = RecordingCatalog<RemoteSource<'a>>;

/// One pass over a statement.
#[derive(Clone, Copy)]
pub(crate) struct Attempt {
    statement_id: [u8; 16],
    minimum: HeaderMinimum,
}

impl Attempt {
    pub fn new() -> Self {
        Self {
            statement_id: rand::random(),
            minimum: HeaderMinimum::default(),
        }
    }
}

impl Client {
    /// Runs `evaluate` on a catalog at one header, and retries at newer ones after a failure.
    pub(crate) async fn evaluate_at_header<'a, T, F>(
        &'a self,
        attempt: Attempt,
        deadline: Instant,
        evaluate: impl Fn(Arc<RemoteCatalog<'a>>) -> F,
    ) -> Result<(T, QueryRecord), ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let Attempt {
            statement_id,
            minimum,
        } = attempt;
        let start_ms = self.session().clock().now_ms();
        let attempt = |minimum| {
            let source = RemoteSource::new(self, statement_id, minimum, deadline);
            let catalog = Arc::new(RecordingCatalog::new(source, self.namespace()));
            let value = evaluate(catalog.clone());
            async move { Ok((value.await?, catalog.take_record())) }
        };
        match retry_until(deadline, || attempt(minimum)).await {
            // The table or grant may be newer than the header, which can be a second old.
            Err(error)
                if error.kind == ErrorKind::Denied || error.sqlstate == UNKNOWN_TABLE_SQLSTATE =>
            {
                let result = retry_until(deadline, || {
                    attempt(HeaderMinimum {
                        timestamp_ms: start_ms,
                        ..minimum
                    })
                })
                .await;
                result.map_err(|later| {
                    if later.kind == ErrorKind::Unavailable {
                        error
                    } else {
                        later
                    }
                })
            }
            result => result,
        }
    }

    pub(crate) async fn run_query<'a>(
        &'a self,
        sql: &str,
        query: &Query,
        bindings: &Bindings,
        deadline: Instant,
    ) -> Result<QueryResponse, ClientError> {
        let session = self.session();
        let mut attempt = Attempt::new();
        let mut hold = None;
        loop {
            let execute = |catalog: Arc<RemoteCatalog<'a>>| async move {
                query.execute(catalog.as_ref(), bindings).await
            };
            let (output, record): (QueryOutput, _) =
                self.evaluate_at_header(attempt, deadline, execute).await?;
            let mut response = QueryResponse::new(output, &record);
            let Some((first_table, _)) = record.tables.values().next() else {
                return Ok(response);
            };
            let header = *first_table.header();
            let check_age = || {
                check_freshness(
                    session.genesis().parameters(),
                    &header,
                    session.clock().now_ms(),
                )
            };
            if hold.is_none() {
                self.delivery_gate.wait_for_retries().await;
            }
            let heads = record
                .tables
                .values()
                .map(|(snapshot, _)| snapshot.table.head.clone())
                .collect();
            let _turn = self.delivery_gate.wait_for_turn().await;
            let advance = session.advance_marks(header.height, heads).await?;
            let reason = match (advance, check_age()) {
                (Advance::Current { sequence }, Ok(())) => {
                    for charge in record
                        .answers
                        .values()
                        .filter_map(|answer| answer.charge.as_ref())
                    {
                        self.wallet.pay_charge(charge)?;
                        response.price += charge.price;
                    }
                    response.delivery_sequence = sequence;
                    response.saved_answer = Some(SavedAnswer::new(self, sql, bindings, record));
                    return Ok(response);
                }
                (Advance::Overtaken { height }, _) => {
                    attempt.minimum.height = height;
                    "newer versions of the table overtook every answer".to_owned()
                }
                (_, Err(error)) => {
                    attempt.minimum.height = header.height + 1;
                    error.to_string()
                }
            };
            if Instant::now() >= deadline {
                return Err(ClientError::unavailable(format!("timed out: {reason}")));
            }
            tracing::debug!(reason, "repeating a query at a newer header");
            hold.get_or_insert_with(|| self.delivery_gate.hold_deliveries());
        }
    }
}
