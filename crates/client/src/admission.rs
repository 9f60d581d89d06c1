//! The refusal of statements that this client has no CPU time to verify. Otherwise their answers expire
//! in its queue, and their repeats overload the network too. See `journal/client-cpu.md`.

use std::time::{Duration, Instant};

use crate::{ClientError, error::NETWORK_OVERLOADED_SQLSTATE};

/// The limit on the backlog in a burst. A statement passes through the work queue four times.
const MAX_BURST_BACKLOG: Duration = Duration::from_millis(600);
/// The limit from [`MAX_OVERLOAD_DURATION`] after the first refusal of a burst.
const MAX_SUSTAINED_BACKLOG: Duration = Duration::from_millis(150);
const MAX_OVERLOAD_DURATION: Duration = Duration::from_secs(3);
/// Statements that are submitted together, at the start of a burst, are all admitted.
pub(crate) const BATCH_DURATION: Duration = Duration::from_millis(250);
/// A burst has ended after this time below the sustained limit.
const MIN_BURST_GAP: Duration = Duration::from_secs(3);
/// The limit for a further attempt of a statement.
const MAX_RETRY_BACKLOG: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Admission {
    burst: Option<Burst>,
}

/// A period in which the backlog keeps exceeding the sustained limit.
struct Burst {
    start: Instant,
    latest: Instant,
    first_refusal: Option<Instant>,
}

impl Admission {
    /// `backlog` is the time that the work queue needs for the jobs that it has at `now`.
    pub fn admit_attempt(
        &mut self,
        backlog: Duration,
        is_retry: bool,
        now: Instant,
    ) -> Result<(), ClientError> {
        if backlog <= MAX_SUSTAINED_BACKLOG {
            return Ok(());
        }
        self.burst
            .take_if(|burst| now - burst.latest >= MIN_BURST_GAP);
        let burst = self.burst.get_or_insert(Burst {
            start: now,
            latest: now,
            first_refusal: None,
        });
        burst.latest = now;
        let limit = match burst.first_refusal {
            _ if is_retry => MAX_RETRY_BACKLOG,
            Some(time) if now - time >= MAX_OVERLOAD_DURATION => MAX_SUSTAINED_BACKLOG,
            _ => MAX_BURST_BACKLOG,
        };
        if backlog <= limit || now - burst.start < BATCH_DURATION {
            return Ok(());
        }
        burst.first_refusal.get_or_insert(now);
        let message = format!(
            "the client is overloaded: its machine needs {} ms for the work of earlier statements, and the limit is {} ms",
            backlog.as_millis(),
            limit.as_millis()
        );
        Err(ClientError::unavailable(message).with_sqlstate(NETWORK_OVERLOADED_SQLSTATE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_may_queue_more_than_a_sustained_overload() {
        let (mut admission, start) = (Admission::default(), Instant::now());
        let mut admits = |second, backlog_ms, is_retry| {
            let now = start + Duration::from_secs(second);
            admission
                .admit_attempt(Duration::from_millis(backlog_ms), is_retry, now)
                .is_ok()
        };
        assert!(admits(0, 5_000, false));
        assert!((1..20).all(|second| admits(second, 500, false)));
        assert!(!admits(20, 700, false));
        for second in 20..30 {
            assert_eq!(admits(second, 500, false), second < 23, "second {second}");
            assert!(admits(second, 100, false) && admits(second, 1_500, true));
        }
        assert!(!admits(30, 2_500, true));
        assert!((34..44).all(|second| admits(second, 500, false)));
    }
}
