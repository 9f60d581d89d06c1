//! The policy for errors that a later attempt may not have: exponential backoff until a deadline.

use std::time::Duration;

use tokio::time::{Instant, sleep_until, timeout_at};

use crate::{ClientError, ErrorKind, error::NETWORK_OVERLOADED_SQLSTATE};

const DELAY_RANGE: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));

/// The failed attempts of one operation.
pub(crate) struct Backoff {
    deadline: Instant,
    delay: Duration,
    /// The most severe one, so that a later timeout does not replace a failed verification.
    error: Option<ClientError>,
}

impl Backoff {
    pub fn new(deadline: Instant) -> Self {
        Self {
            deadline,
            delay: DELAY_RANGE.0,
            error: None,
        }
    }

    /// Records `error` of an attempt that is repeated without a delay. Fails after the deadline.
    pub fn record_error(&mut self, error: ClientError) -> Result<(), ClientError> {
        let errors = self.error.take().into_iter().chain([error]);
        self.error = errors.max_by_key(|error| error.kind);
        self.check_deadline()
    }

    /// Waits for the next attempt after `error`, or returns the error of the whole operation.
    pub async fn wait_for_retry(&mut self, error: ClientError) -> Result<(), ClientError> {
        if !error.is_retryable() {
            return Err(error);
        }
        self.record_error(error)?;
        if let Some(error) = (self.error).take_if(|x| x.sqlstate == NETWORK_OVERLOADED_SQLSTATE) {
            return Err(error);
        }
        sleep_until(self.deadline.min(Instant::now() + self.delay)).await;
        self.delay = DELAY_RANGE.1.min(2 * self.delay);
        self.check_deadline()
    }

    fn check_deadline(&self) -> Result<(), ClientError> {
        match Instant::now() < self.deadline {
            true => Ok(()),
            false => Err(self.report_timeout()),
        }
    }

    pub fn report_timeout(&self) -> ClientError {
        match &self.error {
            Some(error) if error.kind == ErrorKind::Verification => error.clone(),
            Some(error) => {
                ClientError::unavailable(format!("timed out; the last error was: {error}"))
            }
            None => ClientError::unavailable("timed out before any node answered"),
        }
    }
}

/// Repeats `attempt` until it succeeds, is refused, reports an overloaded network, or `deadline` passes.
pub async fn retry_until<T, F: Future<Output = Result<T, ClientError>>>(
    deadline: Instant,
    mut attempt: impl FnMut() -> F,
) -> Result<T, ClientError> {
    let mut backoff = Backoff::new(deadline);
    loop {
        let error = match timeout_at(deadline, attempt()).await {
            Ok(Ok(value)) => return Ok(value),
            Ok(Err(error)) => error,
            Err(_) => return Err(backoff.report_timeout()),
        };
        backoff.wait_for_retry(error).await?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_failed_verification_outlasts_later_errors() {
        let mut errors = [ClientError::verification("a forged proof")].into_iter();
        let attempt = || {
            let error = errors.next().unwrap_or(ClientError::unavailable("down"));
            std::future::ready(Err::<(), _>(error))
        };
        let result = retry_until(Instant::now() + Duration::from_secs(60), attempt).await;
        assert_eq!(result.unwrap_err().kind, ErrorKind::Verification);
    }
}
