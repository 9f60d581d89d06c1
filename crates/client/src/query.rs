//! Queries: one attempt evaluates the SQL, and delivers its rows if they are fresh and in order.

use std::time::Duration;

use parking_lot::Mutex;
use tallyhouse_sql::{Bindings, Query, QueryOutput, TableName};
use tokio::time::Instant;

use crate::{
    Advance, Client, ClientError, QueryResponse, SavedAnswer,
    attempts::{AttemptFailure, RemoteCatalog},
    catalog::QueryRecord,
    work_queue::WorkQueue,
};

/// A verified result stops waiting for older statements this long before its timeout.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(100);

/// A result with everything that it was computed from.
type Evaluation = (QueryOutput, QueryRecord);

/// Returns whether everything that `record` read is the same in `catalog`. A result that expired,
/// or that only a change of other definitions overtook, is then valid at the catalog's header too.
async fn has_equal_tables(
    catalog: &RemoteCatalog<'_>,
    record: &QueryRecord,
) -> Result<bool, AttemptFailure> {
    if !record.views.is_empty() {
        return Ok(false);
    }
    for (name, (old, _)) in &record.tables {
        let name = TableName {
            namespace: Some(name.namespace),
            name: name.name.clone(),
        };
        let (new, _) = catalog.open_table(&name).await?;
        if (&new.table.head, &new.access) != (&old.table.head, &old.access) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Evaluates `query`, unless the result of an `undelivered` attempt is still valid.
async fn evaluate_query(
    catalog: &RemoteCatalog<'_>,
    query: &Query,
    bindings: &Bindings,
    undelivered: &Mutex<Option<Evaluation>>,
) -> Result<Evaluation, AttemptFailure> {
    let previous = undelivered.lock().take();
    if let Some((output, old_record)) = previous {
        match has_equal_tables(catalog, &old_record).await {
            Ok(true) => {
                let record = QueryRecord {
                    answers: old_record.answers,
                    ..catalog.take_record()
                };
                return Ok((output, record));
            }
            Ok(false) => {}
            Err(failure) => {
                *undelivered.lock() = Some((output, old_record));
                return Err(failure);
            }
        }
    }
    let output = query.execute(catalog, bindings).await?;
    Ok((output, catalog.take_record()))
}

impl Client {
    /// Runs `work` outside the runtime's worker threads. Its SQL evaluation stops at `deadline`, or
    /// when the returned future is dropped.
    pub async fn run_local_work<T: Send + 'static>(
        deadline: Instant,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, ClientError> {
        WorkQueue::default().run_evaluation(deadline, work).await
    }

    pub(crate) async fn run_query<'a>(
        &'a self,
        sql: &str,
        query: &Query,
        bindings: &Bindings,
        deadline: Instant,
    ) -> Result<QueryResponse, ClientError> {
        let undelivered = &Mutex::default();
        let attempt = |catalog: RemoteCatalog<'a>| async move {
            let (output, mut record) =
                evaluate_query(&catalog, query, bindings, undelivered).await?;
            let mut response = QueryResponse::new(output, &record);
            let snapshots = || record.tables.values().map(|(snapshot, _)| snapshot);
            let Some(header) = snapshots().next().map(|snapshot| *snapshot.header()) else {
                return Ok(response);
            };
            let heads = Vec::from_iter(snapshots().map(|snapshot| snapshot.table.head.clone()));
            let (advance, _guard) = (catalog.source.delivery)
                .advance_marks(header.height, heads, deadline - TIMEOUT_MARGIN)
                .await?;
            let sequence = match advance {
                Advance::Current { sequence } => {
                    (catalog.source.check_age(&header, Duration::ZERO)).map(|()| sequence)
                }
                Advance::Overtaken { height } => Err(AttemptFailure::Overtaken { height }),
            };
            match sequence {
                Ok(sequence) => response.delivery_sequence = sequence,
                Err(failure) => {
                    *undelivered.lock() = Some((response.output, record));
                    return Err(failure);
                }
            }
            for charge in (record.answers.values_mut()).filter_map(|answer| answer.charge.take()) {
                response.price += charge.pay()?;
            }
            response.saved_answer = Some(SavedAnswer::new(self, sql, bindings, record));
            Ok(response)
        };
        self.run_attempts(deadline, attempt).await
    }
}
