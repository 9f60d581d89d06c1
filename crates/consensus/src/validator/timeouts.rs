//! The timeouts of a view. commonware fixes them when an engine starts, and a network that is
//! slower than they allow would nullify every view, so the engine restarts with longer ones.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use tallyhouse_ledger::Genesis;
use tokio::time::{Instant, timeout};

use crate::replica::Replica;

const MAX_LEADER_TIMEOUT: Duration = Duration::from_millis(600);
/// The part of a view that remains for the votes on the latest timely proposal.
const MIN_VOTING_TIME: Duration = Duration::from_millis(100);
/// Divided among `f` consecutive faulty leaders, to keep the gap between headers under 5 s.
const FAULTY_LEADER_BUDGET: Duration = Duration::from_millis(3_000);
const MIN_VIEW_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_VIEW_TIMEOUT: Duration = Duration::from_millis(2_000);
/// Longer than any gap that `f` faulty leaders can cause.
const STALL_PERIOD: Duration = Duration::from_secs(6);
/// Without a quorum no view is nullified either, and longer timeouts would not help.
const MIN_STALLED_VIEWS: u64 = 2;
const MAX_FACTOR: u32 = 8;
/// Random, so that validators restart one at a time.
const DECAY_SECONDS: std::ops::Range<u64> = 120..240;

/// The factor on every timeout: 1, 2, 4 or 8.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd)]
pub(super) struct TimeoutScale(u32);

impl TimeoutScale {
    pub const INITIAL: Self = Self(1);

    /// Returns the wait for a proposal, from the start of a view.
    pub fn get_leader_timeout(self, genesis: &Genesis) -> Duration {
        let view_timeout = Self::INITIAL.get_view_timeout(genesis);
        MAX_LEADER_TIMEOUT.min(view_timeout - MIN_VOTING_TIME) * self.0
    }

    /// Returns the wait for a certified notarization, from the start of a view.
    pub fn get_view_timeout(self, genesis: &Genesis) -> Duration {
        let share = FAULTY_LEADER_BUDGET / genesis.max_faulty_clusters() as u32;
        share.clamp(MIN_VIEW_TIMEOUT, MAX_VIEW_TIMEOUT) * self.0
    }

    /// Returns twice this scale when views keep timing out without a finalization, or half of it
    /// after some minutes.
    pub async fn wait_for_change(self, replica: &Replica, nullification_count: &AtomicU64) -> Self {
        let decay_time = Instant::now() + Duration::from_secs(rand::random_range(DECAY_SECONDS));
        let mut tip = replica.subscribe();
        loop {
            let earlier_count = nullification_count.load(Ordering::Relaxed);
            let is_stalled = timeout(STALL_PERIOD * self.0, tip.changed()).await.is_err();
            let view_count = nullification_count.load(Ordering::Relaxed) - earlier_count;
            if is_stalled && view_count >= MIN_STALLED_VIEWS && self.0 < MAX_FACTOR {
                return Self(self.0 * 2);
            }
            if !is_stalled && self.0 > 1 && Instant::now() > decay_time {
                return Self(self.0 / 2);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_ledger::testing::TestChain;
    use tokio::time::sleep;

    use super::*;
    use crate::tests::{create_replica, extend_replica};

    #[tokio::test(start_paused = true)]
    async fn scale_grows_only_while_views_time_out_and_then_decays() {
        let mut chain = TestChain::new(4, 1);
        let (replica, count) = (create_replica(&chain), AtomicU64::new(0));
        let without_quorum = TimeoutScale(2).wait_for_change(&replica, &count);
        assert!(
            timeout(Duration::from_secs(600), without_quorum)
                .await
                .is_err()
        );
        for (is_finalizing, expected) in [(false, TimeoutScale(4)), (true, TimeoutScale(1))] {
            let advance_views = async {
                loop {
                    sleep(Duration::from_secs(5)).await;
                    count.fetch_add(1, Ordering::Relaxed);
                    if is_finalizing {
                        extend_replica(&mut chain, &replica, 1);
                    }
                }
            };
            tokio::select! {
                actual = TimeoutScale(2).wait_for_change(&replica, &count) => assert_eq!(actual, expected),
                () = advance_views => {}
            }
        }
    }
}
