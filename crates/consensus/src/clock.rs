//! Tolerating and reporting a wrong wall clock.

use std::time::{Duration, Instant};

use tallyhouse_rpc::Clock;

use crate::replica::Replica;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
const STEP_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A smaller step delays the engine for less time than a restart does.
const MIN_STEP_MS: u64 = 1_500;

/// Returns the wall time of `instant` by the present setting of `clock`, so that it follows a later
/// correction of that clock.
pub(crate) fn convert_to_wall_time_ms(clock: &Clock, instant: Instant) -> u64 {
    let elapsed_ms = instant.elapsed().as_millis() as u64;
    clock.now_ms().saturating_sub(elapsed_ms)
}

/// Returns the size in ms of the next backward step of the system's wall clock. The reference is
/// taken at the call, not at the first poll.
pub(crate) fn wait_for_backward_step() -> impl Future<Output = u64> {
    let (clock, origin) = (Clock::default(), Instant::now());
    // The thread can be paused between its readings, so they only bound the wall time of `origin`.
    let measure_origin_ms = move || {
        let (before, now_ms, after) = (origin.elapsed(), clock.now_ms(), origin.elapsed());
        [after, before].map(|elapsed| now_ms.saturating_sub(elapsed.as_millis() as u64))
    };
    let [mut highest_ms, _] = measure_origin_ms();
    async move {
        loop {
            let [lower_ms, upper_ms] = measure_origin_ms();
            if highest_ms >= upper_ms + MIN_STEP_MS {
                return highest_ms - upper_ms;
            }
            highest_ms = highest_ms.max(lower_ms);
            tokio::time::sleep(STEP_POLL_INTERVAL).await;
        }
    }
}

/// `offset_ms` is this node's clock minus the network's.
pub(crate) fn log_clock_offset(offset_ms: i64) {
    let direction = if offset_ms > 0 { "ahead of" } else { "behind" };
    tracing::error!(offset_ms, "this node's clock is {direction} the network's");
}

/// Logs an error while new headers keep arriving with timestamps far from this node's clock.
pub(crate) async fn report_clock_offset(replica: &Replica) {
    let parameters = replica.genesis.parameters();
    let plausible_offsets_ms =
        -2 * parameters.max_clock_skew_ms as i64..=parameters.max_header_age_ms as i64;
    let mut was_implausible = false;
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let height = replica.get_header().height;
        replica.wait_until(|header| header.height > height).await;
        let offset_ms = replica.clock.now_ms() as i64 - replica.get_header().timestamp_ms as i64;
        let is_implausible = !plausible_offsets_ms.contains(&offset_ms);
        // A node that is catching up also receives old headers, but not for long.
        if std::mem::replace(&mut was_implausible, is_implausible) && is_implausible {
            log_clock_offset(offset_ms);
            tokio::time::sleep(WARNING_INTERVAL).await;
        }
    }
}
