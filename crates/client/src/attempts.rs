//! The retry loop of a statement that reads tables. Each attempt reads them at one header.

use std::{sync::Arc, time::Duration};

use tokio::time::{Instant, sleep_until, timeout_at};

use crate::{
    Client, ClientError, DEFAULT_TIMEOUT, ErrorKind, catalog::RecordingCatalog, delivery::Delivery,
    remote::RemoteSource, retry::Backoff, tables::UNKNOWN_TABLE_SQLSTATE,
};

/// Waiting statements check the backlog at random times, so that they do not all start at once.
const MAX_ADMISSION_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) type RemoteCatalog<'a> = RecordingCatalog<RemoteSource<'a>>;

/// Why an attempt has no result. All but `Error` are repeated at once, at another header.
#[derive(Debug, thiserror::Error)]
pub(crate) enum AttemptFailure {
    /// Found before any plan was requested, so that no work is lost.
    #[error("the state at height {height} has been reported already")]
    Superseded { height: u64 },
    #[error("an aggregate grant is answered at release points only")]
    NoReleasePoint,
    #[error("the state at height {height} overtook the answer")]
    Overtaken { height: u64 },
    /// The header at `height` is too old for a delivery.
    #[error("{reason}")]
    Expired { height: u64, reason: String },
    #[error(transparent)]
    Error(ClientError),
}

/// The conditions on the header of an attempt.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct HeaderMinimum {
    pub height: u64,
    pub timestamp_ms: u64,
}

impl<E: Into<ClientError>> From<E> for AttemptFailure {
    fn from(error: E) -> Self {
        Self::Error(error.into())
    }
}

impl AttemptFailure {
    pub fn into_error(self) -> ClientError {
        match self {
            Self::Error(error) => error,
            _ => ClientError::unavailable(self),
        }
    }

    pub fn is_unknown_table(&self) -> bool {
        matches!(self, Self::Error(error) if error.sqlstate == UNKNOWN_TABLE_SQLSTATE)
    }

    /// Returns whether a table or grant that is newer than the header can be the cause.
    fn may_be_outdated(&self) -> bool {
        self.is_unknown_table() || matches!(self, Self::Error(x) if x.kind == ErrorKind::Denied)
    }
}

impl Client {
    /// Waits until the client has the CPU time for an attempt. A new statement is refused instead,
    /// unless its timeout is longer than the default.
    async fn admit_attempt(&self, is_retry: bool, deadline: Instant) -> Result<(), ClientError> {
        let may_wait = is_retry || deadline > Instant::now() + DEFAULT_TIMEOUT;
        while let Err(error) = self.session().work_queue.admit_attempt(is_retry) {
            let next_check = Instant::now() + MAX_ADMISSION_INTERVAL.mul_f64(rand::random());
            if !may_wait || next_check >= deadline {
                return Err(error);
            }
            sleep_until(next_check).await;
        }
        Ok(())
    }

    /// Runs `attempt` on catalogs at successive headers, until it succeeds, is refused, or `deadline`
    /// passes. Within an attempt, a request goes to each node at most once.
    pub(crate) async fn run_attempts<'a, T, F>(
        &'a self,
        deadline: Instant,
        attempt: impl Fn(RemoteCatalog<'a>) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, AttemptFailure>>,
    {
        let session = self.session();
        self.admit_attempt(false, deadline).await?;
        let delivery = Arc::new(Delivery::new(session, &self.delivery_gate));
        let (start_ms, mut backoff) = (session.clock().now_ms(), Backoff::new(deadline));
        let mut minimum = HeaderMinimum {
            height: session.get_write_height()?,
            timestamp_ms: 0,
        };
        // A refusal at a header from before the statement, which no newer one has confirmed yet.
        let mut early_refusal = None;
        let error = loop {
            let source = RemoteSource::new(self, delivery.clone(), minimum, deadline);
            let mut catalog = RecordingCatalog::new(source, self.namespace());
            catalog.executor = Some((session.work_queue.clone(), deadline));
            let failure = match timeout_at(deadline, attempt(catalog)).await {
                Ok(Ok(value)) => return Ok(value),
                Ok(Err(failure)) => failure,
                Err(_) => break backoff.report_timeout(),
            };
            tracing::debug!(%failure, "an attempt of a statement failed");
            delivery.end_attempt();
            let waits = match failure {
                AttemptFailure::NoReleasePoint => false,
                AttemptFailure::Superseded { height } => {
                    minimum.height = minimum.height.max(height);
                    false
                }
                AttemptFailure::Overtaken { height } => {
                    minimum.height = minimum.height.max(height);
                    delivery.begin_retry();
                    false
                }
                AttemptFailure::Expired { height, .. } => {
                    minimum.height = height + 1;
                    delivery.begin_retry();
                    false
                }
                _ if failure.may_be_outdated() && early_refusal.is_none() => {
                    (minimum.timestamp_ms, early_refusal) = (start_ms, Some(failure.into_error()));
                    continue;
                }
                AttemptFailure::Error(_) => true,
            };
            let retry = match waits {
                true => backoff.wait_for_retry(failure.into_error()).await,
                false => backoff.record_error(failure.into_error()),
            };
            if let Err(error) = retry {
                break error;
            }
            if self.admit_attempt(true, deadline).await.is_err() {
                break backoff.report_timeout();
            }
        };
        let is_inconclusive = error.kind == ErrorKind::Unavailable;
        Err(early_refusal.filter(|_| is_inconclusive).unwrap_or(error))
    }
}
