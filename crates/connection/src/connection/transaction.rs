//! Executing transactions, and ordering reads after them.

use std::time::Duration;

use parking_lot::Mutex;
use tallyhouse_client_types::{CHAIN_CONFLICT_SQLSTATE, ClientError, ErrorKind};
use tallyhouse_ledger_types::{
    Header, OUTCOME_RETENTION_MS, Operation, Outcome, Record, Rejection, StateQuery, StateReader,
    StatementOrder, Transaction, TransactionId,
};
use tallyhouse_primitives::codec;
use tallyhouse_rpc::{
    compute_link_time,
    messages::{chain::SubmitRecord, state::HeaderChoice},
};
use tokio::time::Instant;

use crate::{Connection, connection::RESUBMIT_INTERVAL, retry_until};

const MAX_TRANSACTION_LIFETIME: Duration = Duration::from_secs(300);

/// `refusal` is the latest reason for which nodes refused to accept the transaction.
fn report_unconfirmed(cause: ClientError, refusal: Option<ClientError>) -> ClientError {
    let kind = match cause.kind {
        ErrorKind::Verification => ErrorKind::Verification,
        _ => ErrorKind::Unavailable,
    };
    let refusal = refusal.map_or_else(String::new, |error| format!("; nodes reported: {error}"));
    let message = format!(
        "the statement was not confirmed, and may or may not have taken effect: {cause}{refusal}"
    );
    match cause.sqlstate {
        CHAIN_CONFLICT_SQLSTATE => ClientError { message, ..cause },
        _ => ClientError::new(kind, message),
    }
}

/// The lower bounds on the header of an attempt.
#[derive(Debug, Clone, Copy, Default)]
pub struct HeaderMinimum {
    pub height: u64,
    pub timestamp_ms: u64,
}

impl Connection {
    /// Selects a state that includes every statement that any client completed before this call.
    pub async fn choose_current_header(
        &self,
        is_release_point: bool,
        deadline: Instant,
    ) -> HeaderChoice {
        let minimum = self.find_current_minimum(deadline).await;
        HeaderChoice::Latest {
            is_release_point,
            min_height: minimum.height,
            min_timestamp_ms: minimum.timestamp_ms,
        }
    }

    /// Returns the bounds of [`Self::choose_current_header`].
    ///
    /// An empty transaction is ordered after those statements, whatever the clocks. If it is not
    /// confirmed quickly, the state must instead be newer than this call by twice the permitted
    /// skew: between this clock and a validator's, and between that clock and a header.
    pub async fn find_current_minimum(&self, deadline: Instant) -> HeaderMinimum {
        let margin_ms = 2 * self.genesis().parameters().max_clock_skew_ms;
        let safe_timestamp_ms = self.clock().now_ms() + margin_ms;
        let deadline = deadline.min(Instant::now() + Duration::from_millis(margin_ms));
        let barrier = self.execute_transaction(Vec::new(), deadline).await;
        let (height, timestamp_ms) = barrier.map_or((1, safe_timestamp_ms), |x| (x.height, 0));
        HeaderMinimum {
            height,
            timestamp_ms,
        }
    }

    /// Executes `operations` atomically and at most once, and returns a finalized header that
    /// includes them.
    ///
    /// The transaction expires at `deadline`, so it cannot take effect long after a timeout.
    pub async fn execute_transaction(
        &self,
        operations: Vec<Operation>,
        deadline: Instant,
    ) -> Result<Header, ClientError> {
        let (header, result) = self.commit_transaction(operations, deadline).await?;
        Ok(result.map(|()| header)?)
    }

    /// As [`Self::execute_transaction`], but returns the ledger's rejection with its header.
    ///
    /// Only the signed state decides a transaction that has left the client. Nodes that refuse it
    /// may be behind, or may have received it after it executed.
    pub async fn commit_transaction(
        &self,
        operations: Vec<Operation>,
        deadline: Instant,
    ) -> Result<(Header, Result<(), Rejection>), ClientError> {
        self.commit_with_order(None, operations, deadline).await
    }

    /// As [`Self::commit_transaction`]. The result is [`Rejection::Superseded`] if a transaction with
    /// a later `order` has executed.
    pub async fn commit_with_order(
        &self,
        order: Option<StatementOrder>,
        operations: Vec<Operation>,
        deadline: Instant,
    ) -> Result<(Header, Result<(), Rejection>), ClientError> {
        self.check_conflict()?;
        let (refusal, mut chain_time_ms) = (Mutex::new(None), 0);
        loop {
            let lifetime = deadline
                .saturating_duration_since(Instant::now())
                .min(MAX_TRANSACTION_LIFETIME);
            let now_ms = self.clock().now_ms().max(chain_time_ms);
            let expires_at_ms = now_ms + lifetime.as_millis() as u64;
            let signed = self.sign(Transaction {
                nonce: rand::random(),
                order,
                expires_at_ms,
                operations: operations.clone(),
            });
            let id = TransactionId::compute(&signed);
            let request = SubmitRecord(Record::Transaction(signed));
            request.0.check(self.genesis(), &self.get_membership())?;

            let interval = RESUBMIT_INTERVAL + compute_link_time(codec::encode(&request).len());
            let submit_repeatedly = async {
                loop {
                    let error = self.submit_record(&request).await.err();
                    *refusal.lock() = error.filter(|error| !error.is_retryable());
                    tokio::time::sleep(interval).await;
                }
            };
            let decision = tokio::select! {
                decision = self.wait_for_outcome(id, expires_at_ms, deadline) => decision,
                never = submit_repeatedly => never,
            };
            match decision.map_err(|cause| report_unconfirmed(cause, refusal.lock().take()))? {
                (header, Some(outcome)) => return Ok((header, outcome.result)),
                (header, None) => chain_time_ms = header.timestamp_ms,
            }
        }
    }

    /// Returns the outcome of a transaction, or `None` once the state proves that it never executes.
    async fn wait_for_outcome(
        &self,
        id: TransactionId,
        expires_at_ms: u64,
        deadline: Instant,
    ) -> Result<(Header, Option<Outcome>), ClientError> {
        let mut min_height = 0;
        loop {
            let read_outcome = || {
                let header = self.choose_recent_header(false, min_height);
                self.read_state(header, vec![StateQuery::Outcome(id)], |state| {
                    state.get_outcome(id)
                })
            };
            let read = retry_until(deadline, read_outcome).await?;
            let header = *read.header();
            match read.value {
                None if header.timestamp_ms < expires_at_ms => min_height = header.height + 1,
                None if header.timestamp_ms >= expires_at_ms + OUTCOME_RETENTION_MS => {
                    return Err(ClientError::unavailable(format!(
                        "the transaction expired {} ms before the chain's time, and outcomes are kept for {OUTCOME_RETENTION_MS} ms",
                        header.timestamp_ms - expires_at_ms
                    )));
                }
                outcome => return Ok((header, outcome)),
            }
        }
    }
}
