//! The timeouts of a view. commonware fixes them when an engine starts, and a network that is
//! slower than they allow would finalize no view, so the engine restarts with longer ones.

use std::time::{Duration, Instant};

use tallyhouse_ledger::Genesis;

const MAX_LEADER_TIMEOUT: Duration = Duration::from_millis(600);
/// The part of a view that remains for the votes on the latest timely proposal.
const MIN_VOTING_TIME: Duration = Duration::from_millis(100);
/// Divided among `f` consecutive faulty leaders, to keep the gap between headers under 5 s.
const FAULTY_LEADER_BUDGET: Duration = Duration::from_millis(3_000);
const MIN_VIEW_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_VIEW_TIMEOUT: Duration = Duration::from_millis(2_000);
/// Longer than any gap that `f` faulty leaders can cause.
const STALL_PERIOD: Duration = Duration::from_secs(6);
/// Without a quorum no view ends, and longer timeouts would not help.
const MIN_STALLED_VIEWS: u32 = 3;
const MIN_SAMPLE_VIEWS: usize = 16;
/// The share of the halved view timeout within which most views must end before it applies.
const DECAY_MARGIN: f64 = 0.8;
const MAX_FACTOR: u32 = 8;
/// Random, so that validators restart one at a time.
const DECAY_SECONDS: std::ops::Range<u64> = 120..240;

/// The factor on every timeout: 1, 2, 4 or 8.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd)]
pub(super) struct TimeoutScale(u32);

impl TimeoutScale {
    pub const INITIAL: Self = Self(1);

    pub fn get_factor(self) -> u32 {
        self.0
    }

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
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum ViewOutcome {
    Nullified,
    Certified,
    Finalized,
}

/// Derives the scale that an engine needs from the outcomes and durations of its views.
pub(super) struct ViewMonitor {
    scale: TimeoutScale,
    view_timeout: Duration,
    /// Large enough that faulty clusters lead fewer than half of the views of a sample.
    sample_size: usize,
    decay_time: Instant,
    /// The highest view that has ended, and when it did.
    last_view: u64,
    last_view_time: Instant,
    finalized_view: u64,
    /// The time spent in views since the last finalization.
    stall_duration: Duration,
    /// The durations of recent views. `None` stands for a nullified one.
    sample: Vec<Option<Duration>>,
}

impl ViewMonitor {
    pub fn new(scale: TimeoutScale, genesis: &Genesis, now: Instant) -> Self {
        Self {
            scale,
            view_timeout: scale.get_view_timeout(genesis),
            sample_size: MIN_SAMPLE_VIEWS.max(6 * genesis.max_faulty_clusters() + 2),
            decay_time: now + Duration::from_secs(rand::random_range(DECAY_SECONDS)),
            last_view: 0,
            last_view_time: now,
            finalized_view: 0,
            stall_duration: Duration::ZERO,
            sample: Vec::new(),
        }
    }

    pub fn get_view_start_time(&self) -> Instant {
        self.last_view_time
    }

    /// Returns the scale with which the engine should restart, if it differs.
    ///
    /// Certified views count toward a stall as nullified ones do. A validator that has timed out
    /// casts no finalize vote, and more than a third of them can do so without nullifying a view.
    pub fn record_outcome(
        &mut self,
        view: u64,
        outcome: ViewOutcome,
        now: Instant,
    ) -> Option<TimeoutScale> {
        let TimeoutScale(factor) = self.scale;
        let stall_period = STALL_PERIOD * factor;
        if view > self.last_view {
            let duration = now - self.last_view_time;
            (self.last_view, self.last_view_time) = (view, now);
            self.stall_duration += duration.min(stall_period / MIN_STALLED_VIEWS);
            self.sample
                .push((outcome != ViewOutcome::Nullified).then_some(duration));
        }
        if outcome == ViewOutcome::Finalized && view > self.finalized_view {
            (self.finalized_view, self.stall_duration) = (view, Duration::ZERO);
        }
        let is_slow = self.is_typical(|duration| duration > self.view_timeout);
        let is_fast =
            self.is_typical(|duration| duration < (self.view_timeout / 2).mul_f64(DECAY_MARGIN));
        if self.sample.len() == self.sample_size {
            self.sample.clear();
        }
        if is_slow || self.stall_duration >= stall_period {
            return (factor < MAX_FACTOR).then_some(TimeoutScale(factor * 2));
        }
        (is_fast && factor > 1 && now > self.decay_time).then_some(TimeoutScale(factor / 2))
    }

    /// Returns whether the sample is complete, and most of its views satisfy `predicate`.
    fn is_typical(&self, predicate: impl Fn(Duration) -> bool) -> bool {
        let matches = self
            .sample
            .iter()
            .filter(|duration| duration.is_some_and(&predicate));
        self.sample.len() == self.sample_size && 2 * matches.count() > self.sample_size
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_ledger::testing::TestChain;

    use super::{ViewOutcome::*, *};

    /// Repeats `views`, which are durations in ms with outcomes, for ten minutes with `f` = 6.
    /// Returns the first new factor, and the seconds until then.
    fn simulate_views(factor: u32, views: &[(u64, ViewOutcome)]) -> Option<(u32, u64)> {
        let (genesis, start_time) = (TestChain::new(60, 1).genesis, Instant::now());
        assert_eq!(genesis.max_faulty_clusters(), 6);
        let mut monitor = ViewMonitor::new(TimeoutScale(factor), &genesis, start_time);
        let mut elapsed = Duration::ZERO;
        for (view, (duration_ms, outcome)) in (1..).zip(views.iter().cycle()) {
            elapsed += Duration::from_millis(*duration_ms);
            if let Some(scale) = monitor.record_outcome(view, *outcome, start_time + elapsed) {
                return Some((scale.0, elapsed.as_secs()));
            }
            if elapsed > Duration::from_secs(600) {
                break;
            }
        }
        None
    }

    #[test]
    fn scale_doubles_when_views_end_without_a_finalization() {
        assert_eq!(simulate_views(2, &[(5_000, Nullified)]), Some((4, 15)));
        assert_eq!(simulate_views(1, &[(600, Certified)]), Some((2, 6)));
        assert_eq!(simulate_views(1, &[(7_000, Nullified)]), Some((2, 21)));
        assert_eq!(simulate_views(MAX_FACTOR, &[(5_000, Nullified)]), None);
    }

    #[test]
    fn scale_doubles_when_only_other_validators_finalize_in_time() {
        assert!(matches!(
            simulate_views(1, &[(600, Finalized)]),
            Some((2, _))
        ));
    }

    #[test]
    fn outages_and_faulty_leaders_do_not_change_the_scale() {
        assert_eq!(
            simulate_views(
                1,
                &[(599_000, Nullified), (500, Nullified), (200, Finalized)]
            ),
            None
        );
        for faulty_view in [(500, Nullified), (600, Finalized)] {
            let rotation = [vec![faulty_view; 6], vec![(200, Finalized); 13]].concat();
            assert_eq!(simulate_views(1, &rotation), None);
        }
    }

    #[test]
    fn scale_halves_only_if_views_would_still_fit() {
        assert_eq!(simulate_views(2, &[(600, Finalized)]), None);
        let views = [(200, Finalized), (200, Finalized), (1_000, Nullified)];
        assert!(matches!(simulate_views(2, &views), Some((1, 120..260))));
    }
}
