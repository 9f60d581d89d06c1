//! The responses that are arriving for one hedged call. Copies of a response share the caller's link,
//! so they would only delay each other.

use std::{collections::BTreeMap, time::Duration};

use futures::future::{AbortHandle, abortable};
use tokio::time::{Instant, sleep};

use crate::{
    compute_link_time,
    progress::{ATTEMPT_METER, TransferMeter},
};

/// A shorter transfer has no effect on the other attempts.
const MIN_DURATION: Duration = Duration::from_millis(100);
/// Bounds the delay that a node can cause by sending a useless response slowly.
pub const MAX_DURATION: Duration = Duration::from_secs(10);
/// The longest pause between frames, as for a retransmission.
const MAX_PAUSE: Duration = Duration::from_secs(2);
/// The time after a cancellation in which an arriving response is not hedged again.
const CANCELLATION_BACKOFF: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Downloads {
    /// The pending attempts, by index.
    attempts: BTreeMap<usize, (TransferMeter, AbortHandle)>,
    cancelled_at: Option<Instant>,
}

impl Downloads {
    /// Returns `attempt` as a future that yields `None` if it is cancelled.
    pub fn add_attempt<F: Future>(
        &mut self,
        index: usize,
        attempt: F,
    ) -> impl Future<Output = Option<F::Output>> + use<F> {
        let meter = TransferMeter::default();
        let (attempt, handle) = abortable(ATTEMPT_METER.scope(meter.clone(), attempt));
        self.attempts.insert(index, (meter, handle));
        futures::FutureExt::map(attempt, Result::ok)
    }

    pub fn remove_attempt(&mut self, index: usize) {
        if self
            .attempts
            .remove(&index)
            .is_some_and(|(_, handle)| handle.is_aborted())
        {
            self.cancelled_at = Some(Instant::now());
        }
    }

    /// Returns the byte count, the duration and the index of each response that is arriving.
    fn list_active(&self) -> impl Iterator<Item = (usize, Duration, usize)> {
        self.attempts.iter().filter_map(|(index, (meter, _))| {
            let transfer = meter.get_totals();
            let is_active = transfer.duration >= MIN_DURATION
                && transfer.updated_at?.elapsed() < MAX_PAUSE.min(4 * transfer.duration);
            is_active.then_some((transfer.byte_count, transfer.started_at?.elapsed(), *index))
        })
    }

    /// Waits while a response arrives at half the rate of the slowest supported link, or faster.
    pub async fn wait_until_idle(&self) {
        let is_timely = |(byte_count, duration, _)| {
            duration < MAX_DURATION.min(2 * compute_link_time(byte_count))
                || self
                    .cancelled_at
                    .is_some_and(|time| time.elapsed() < CANCELLATION_BACKOFF)
        };
        while self.list_active().any(is_timely) {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// During the first `max_duration` of the most complete response, cancels the others unless they
    /// arrive twice as fast.
    pub async fn cancel_duplicates(&self, max_duration: Duration) -> ! {
        loop {
            if self.attempts.len() < 2 {
                std::future::pending::<()>().await;
            }
            sleep(POLL_INTERVAL).await;
            let preferred = self.list_active().max().filter(|x| x.1 < max_duration);
            let Some((byte_count, duration, preferred_index)) = preferred else {
                continue;
            };
            let max_rate = 2.0 * byte_count as f64 / duration.as_secs_f64();
            for (byte_count, duration, index) in self.list_active() {
                if index != preferred_index
                    && byte_count as f64 <= max_rate * duration.as_secs_f64()
                {
                    self.attempts[&index].1.abort();
                }
            }
        }
    }
}
