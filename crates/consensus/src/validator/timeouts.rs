//! The timeouts of a view. commonware fixes them when an engine starts, and a network that is
//! slower than they allow would finalize no view, so the engine restarts with longer ones.

use std::{
    collections::HashSet,
    sync::Arc,
    time::{Duration, Instant},
};

use tallyhouse_ledger::Genesis;
use tallyhouse_primitives::ClusterId;

use super::elect_leader;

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
/// The share of the halved timeouts within which most views must fit before they apply.
const DECAY_MARGIN: f64 = 0.8;
const MAX_FACTOR: u32 = 8;
/// Random, so that validators restart one at a time.
const DECAY_SECONDS: std::ops::Range<u64> = 120..240;

/// The factors on the timeouts, which are powers of two.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct TimeoutScale {
    leader_factor: u32,
    view_factor: u32,
}

impl TimeoutScale {
    pub const INITIAL: Self = Self {
        leader_factor: 1,
        view_factor: 1,
    };

    /// Returns the wait for a proposal, from the start of a view.
    pub fn get_leader_timeout(self, genesis: &Genesis) -> Duration {
        let view_timeout = Self::INITIAL.get_view_timeout(genesis);
        MAX_LEADER_TIMEOUT.min(view_timeout - MIN_VOTING_TIME) * self.leader_factor
    }

    /// Returns the wait for a certified notarization, from the start of a view.
    pub fn get_view_timeout(self, genesis: &Genesis) -> Duration {
        let share = FAULTY_LEADER_BUDGET / genesis.max_faulty_clusters() as u32;
        share.clamp(MIN_VIEW_TIMEOUT, MAX_VIEW_TIMEOUT) * self.view_factor
    }

    fn double_timeouts(self) -> Option<Self> {
        (self.view_factor < MAX_FACTOR).then_some(Self {
            leader_factor: 2 * self.leader_factor,
            view_factor: 2 * self.view_factor,
        })
    }

    /// Keeps the view timeout if possible, since it bounds the delay that a faulty leader causes.
    fn double_leader_timeout(self, genesis: &Genesis) -> Option<Self> {
        let next = Self {
            leader_factor: 2 * self.leader_factor,
            ..self
        };
        match next.get_leader_timeout(genesis) < next.get_view_timeout(genesis) {
            true => Some(next),
            false => self.double_timeouts(),
        }
    }

    fn halve_timeouts(self) -> Self {
        Self {
            leader_factor: self.leader_factor.div_ceil(2),
            view_factor: self.view_factor.div_ceil(2),
        }
    }

    /// Returns the largest share of its timeout that a step of `timing` takes.
    fn compute_utilization(self, genesis: &Genesis, timing: &ViewTiming) -> f64 {
        let steps = [
            (timing.proposal_delay, self.get_leader_timeout(genesis)),
            (timing.certification_delay, self.get_view_timeout(genesis)),
        ];
        let [proposal, certification] =
            steps.map(|(delay, timeout)| delay.unwrap_or_default().div_duration_f64(timeout));
        proposal.max(certification)
    }
}

/// Times from the start of a view. `None` if the event did not occur during the view.
#[derive(Default)]
struct ViewTiming {
    proposal_delay: Option<Duration>,
    certification_delay: Option<Duration>,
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
    genesis: Arc<Genesis>,
    /// Large enough that faulty clusters lead fewer than half of the views of a sample.
    sample_size: usize,
    decay_time: Instant,
    /// The highest view that has ended, and when it did.
    last_view: u64,
    last_view_time: Instant,
    /// The timing of the view after `last_view`.
    current_timing: ViewTiming,
    finalized_view: u64,
    /// The time spent in views since the last finalization.
    stall_duration: Duration,
    /// The leaders whose proposal or certification came after its timeout in those views.
    late_leaders: HashSet<ClusterId>,
    sample: Vec<ViewTiming>,
}

impl ViewMonitor {
    pub fn new(scale: TimeoutScale, genesis: &Arc<Genesis>, now: Instant) -> Self {
        Self {
            scale,
            genesis: genesis.clone(),
            sample_size: MIN_SAMPLE_VIEWS.max(6 * genesis.max_faulty_clusters() + 2),
            decay_time: now + Duration::from_secs(rand::random_range(DECAY_SECONDS)),
            last_view: 0,
            last_view_time: now,
            current_timing: ViewTiming::default(),
            finalized_view: 0,
            stall_duration: Duration::ZERO,
            late_leaders: HashSet::new(),
            sample: Vec::new(),
        }
    }

    /// Records the arrival of the leader's vote in `view`. Returns the scale with which the engine
    /// should restart, if it differs.
    pub fn record_proposal(&mut self, view: u64, now: Instant) -> Option<TimeoutScale> {
        if view != self.last_view + 1 || self.current_timing.proposal_delay.is_some() {
            return None;
        }
        let delay = now - self.last_view_time;
        self.current_timing.proposal_delay = Some(delay);
        if delay > self.scale.get_leader_timeout(&self.genesis) && self.record_late_view(view) {
            return self.scale.double_leader_timeout(&self.genesis);
        }
        None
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
        let (scale, mut is_honest_view_late) = (self.scale, false);
        let stall_period = STALL_PERIOD * scale.view_factor;
        if view > self.last_view {
            let (duration, is_current) = (now - self.last_view_time, view == self.last_view + 1);
            (self.last_view, self.last_view_time) = (view, now);
            self.stall_duration += duration.min(stall_period / MIN_STALLED_VIEWS);
            self.sample.push(ViewTiming {
                certification_delay: (outcome != ViewOutcome::Nullified).then_some(duration),
                ..std::mem::take(&mut self.current_timing)
            });
            is_honest_view_late = is_current
                && outcome == ViewOutcome::Certified
                && duration > scale.get_view_timeout(&self.genesis)
                && self.record_late_view(view);
        }
        if outcome == ViewOutcome::Finalized && view > self.finalized_view {
            (self.finalized_view, self.stall_duration) = (view, Duration::ZERO);
            self.late_leaders.clear();
        }
        let halved = scale.halve_timeouts();
        let is_slow =
            self.is_typical(|timing| scale.compute_utilization(&self.genesis, timing) > 1.0);
        let is_fast = self.is_typical(|timing| {
            timing.certification_delay.is_some()
                && halved.compute_utilization(&self.genesis, timing) < DECAY_MARGIN
        });
        if self.sample.len() == self.sample_size {
            self.sample.clear();
        }
        if is_honest_view_late || is_slow || self.stall_duration >= stall_period {
            return scale.double_timeouts();
        }
        (is_fast && halved != scale && now > self.decay_time).then_some(halved)
    }

    /// Returns whether the late views since the last finalization must include an honest leader's.
    fn record_late_view(&mut self, view: u64) -> bool {
        self.late_leaders.insert(elect_leader(&self.genesis, view));
        self.late_leaders.len() > self.genesis.max_faulty_clusters()
    }

    /// Returns whether the sample is complete, and most of its views satisfy `predicate`.
    fn is_typical(&self, predicate: impl Fn(&ViewTiming) -> bool) -> bool {
        let matches = self.sample.iter().filter(|timing| predicate(timing));
        self.sample.len() == self.sample_size && 2 * matches.count() > self.sample_size
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_ledger::testing::TestChain;

    use super::{ViewOutcome::*, *};

    fn build_scale(leader_factor: u32, view_factor: u32) -> TimeoutScale {
        TimeoutScale {
            leader_factor,
            view_factor,
        }
    }

    /// Runs 500 views with `f` = 1. `get_view` maps a leader to the delay of its proposal in ms and
    /// the outcome, which follows after the same delay. Returns the first new scale and its view.
    fn simulate_proposals(
        scale: TimeoutScale,
        get_view: impl Fn(ClusterId) -> (u64, ViewOutcome),
    ) -> Option<(TimeoutScale, u64)> {
        let (genesis, mut now) = (TestChain::new(4, 1).genesis, Instant::now());
        let mut monitor = ViewMonitor::new(scale, &genesis, now);
        (1..=500).find_map(|view| {
            let (delay_ms, outcome) = get_view(elect_leader(&genesis, view));
            let delay = Duration::from_millis(delay_ms);
            now += 2 * delay;
            let next = monitor.record_proposal(view, now - delay);
            Some((next.or(monitor.record_outcome(view, outcome, now))?, view))
        })
    }

    /// Repeats `views`, which are durations in ms with outcomes, for ten minutes with `f` = 6.
    /// Returns the first new factor, and the seconds until then.
    fn simulate_views(factor: u32, views: &[(u64, ViewOutcome)]) -> Option<(u32, u64)> {
        let (genesis, start_time) = (TestChain::new(60, 1).genesis, Instant::now());
        assert_eq!(genesis.max_faulty_clusters(), 6);
        let mut monitor = ViewMonitor::new(build_scale(factor, factor), &genesis, start_time);
        let mut elapsed = Duration::ZERO;
        for (view, (duration_ms, outcome)) in (1..).zip(views.iter().cycle()) {
            elapsed += Duration::from_millis(*duration_ms);
            if let Some(scale) = monitor.record_outcome(view, *outcome, start_time + elapsed) {
                return Some((scale.view_factor, elapsed.as_secs()));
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
        assert_eq!(simulate_views(1, &[(400, Certified)]), Some((2, 6)));
        assert_eq!(simulate_views(1, &[(600, Certified)]), Some((2, 4)));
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
    fn leader_timeout_doubles_once_an_honest_proposal_is_late() {
        let initial = TimeoutScale::INITIAL;
        assert_eq!(
            simulate_proposals(initial, |_| (700, Nullified)),
            Some((build_scale(2, 1), 2))
        );
        assert_eq!(
            simulate_proposals(build_scale(2, 1), |_| (1_300, Nullified)),
            Some((build_scale(4, 2), 2))
        );
        let get_view = |leader| match leader {
            ClusterId(0) => (1_900, Nullified),
            _ => (100, Finalized),
        };
        assert_eq!(simulate_proposals(initial, get_view), None);
    }

    #[test]
    fn scale_halves_only_if_proposals_would_still_fit() {
        assert_eq!(
            simulate_proposals(build_scale(2, 2), |_| (650, Finalized)),
            None
        );
        let (next, _) = simulate_proposals(build_scale(2, 1), |_| (400, Finalized)).unwrap();
        assert_eq!(next, TimeoutScale::INITIAL);
    }

    #[test]
    fn scale_halves_only_if_views_would_still_fit() {
        assert_eq!(simulate_views(2, &[(600, Finalized)]), None);
        let views = [(200, Finalized), (200, Finalized), (1_000, Nullified)];
        assert!(matches!(simulate_views(2, &views), Some((1, 120..260))));
    }
}
