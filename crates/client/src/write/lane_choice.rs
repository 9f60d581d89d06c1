//! A writer's choice among a table's stream lanes.
//!
//! Every lane in use adds an open tail to queries, so writers start in the first one. They move on
//! only from a lane that other writers keep busy, and return after a while.
//!
//! A writer of many late rows gains no pruning from splitting them off. It sends all of its rows to
//! the stream lanes from the second on, which leaves the bounds of the first one narrow.

use rand::{Rng, RngExt};
use tallyhouse_ledger::LaneId;

use super::BatchReceipt;

/// Two lanes at this rate take about one core of each candidate.
const MAX_LANE_ROWS_PER_SECOND: f64 = 70_000.0;
/// Writers leave a busy lane with the probability that reduces it to this rate.
const TARGET_LANE_ROWS_PER_SECOND: f64 = 50_000.0;
/// A sample starts at a receipt, so it includes both a stall and the backlog that follows it.
const SAMPLE_MS: u64 = 4_000;
const RETURN_DELAY_MS: u64 = 600_000;
/// A writer becomes unordered above this share of late rows, and ordered again below half of it.
const UNORDERED_PERCENT: usize = 25;
/// Fewer late rows than this, such as those of a few corrections, go to the late lane.
const MIN_UNORDERED_ROWS: usize = 256;
/// The share of late rows is that of about this many recent rows.
const LATENESS_WINDOW_ROWS: usize = 1 << 16;

#[derive(Default)]
pub(super) struct LaneChoice {
    is_unordered: bool,
    recent_row_count: usize,
    recent_late_count: usize,
    lane_count: u8,
    index: u8,
    /// The timestamp of the header after which the writer last moved.
    moved_at_ms: u64,
    sample: Option<Sample>,
}

/// The start of a measurement of the lane's rate.
struct Sample {
    timestamp_ms: u64,
    lane_row_count: u64,
    /// The rows that this writer has saved since.
    own_row_count: u64,
}

impl LaneChoice {
    pub fn new(lane_count: u8) -> Self {
        Self {
            lane_count,
            ..Self::default()
        }
    }

    /// Counts a write of `row_count` rows, and returns whether its late rows go to the late lane.
    pub fn record_lateness(&mut self, late_count: usize, row_count: usize) -> bool {
        self.recent_late_count += late_count;
        self.recent_row_count += row_count;
        while self.recent_row_count > LATENESS_WINDOW_ROWS {
            self.recent_late_count /= 2;
            self.recent_row_count /= 2;
        }
        let min_percent = UNORDERED_PERCENT >> u8::from(self.is_unordered);
        let min_count = MIN_UNORDERED_ROWS.max(self.recent_row_count * min_percent / 100);
        let is_unordered = self.lane_count > 1 && self.recent_late_count >= min_count;
        if is_unordered != self.is_unordered {
            self.is_unordered = is_unordered;
            (self.index, self.sample) = (self.get_first_index(), None);
        }
        !is_unordered
    }

    fn get_first_index(&self) -> u8 {
        self.is_unordered.into()
    }

    pub fn get_lane(&self) -> LaneId {
        LaneId::Stream(self.index)
    }

    pub fn record_receipt(&mut self, receipt: &BatchReceipt, rng: &mut impl Rng) {
        if receipt.lane == self.get_lane() {
            let (time, own_row_count) = (receipt.timestamp_ms, receipt.row_count.into());
            self.record_rows(time, receipt.lane_row_count, own_row_count, rng);
        }
    }

    fn record_rows(
        &mut self,
        timestamp_ms: u64,
        lane_row_count: u64,
        own_row_count: u64,
        rng: &mut impl Rng,
    ) {
        let sample = self.sample.get_or_insert(Sample {
            timestamp_ms,
            lane_row_count,
            own_row_count: 0,
        });
        sample.own_row_count += own_row_count;
        let elapsed_ms = timestamp_ms.saturating_sub(sample.timestamp_ms);
        if elapsed_ms < SAMPLE_MS {
            return;
        }
        let row_count = lane_row_count.saturating_sub(sample.lane_row_count);
        let rate = row_count as f64 * 1_000.0 / elapsed_ms as f64;
        // A writer that causes most of the load would take it along.
        let is_busy = rate > MAX_LANE_ROWS_PER_SECOND && 2 * sample.own_row_count < row_count;
        self.sample = None;
        if is_busy && !rng.random_bool(TARGET_LANE_ROWS_PER_SECOND / rate) {
            let further_count = (rate / TARGET_LANE_ROWS_PER_SECOND).min(64.0) as u32;
            let index = u32::from(self.index) + rng.random_range(1..=further_count);
            self.index = self
                .get_first_index()
                .max((index % u32::from(self.lane_count)) as u8);
            self.moved_at_ms = timestamp_ms;
        } else if timestamp_ms > self.moved_at_ms + RETURN_DELAY_MS {
            self.index = self.get_first_index();
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    /// Runs writers with the rates of each phase, and returns the final rate of every lane.
    fn simulate_writers(phases: &[(u64, Vec<u64>)]) -> [u64; 16] {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut writers = Vec::from_iter(phases[0].1.iter().map(|_| LaneChoice::new(16)));
        let (mut row_counts, mut lane_rates, mut now_ms) = ([0; 16], [0; 16], 0);
        for (seconds, rates) in phases {
            for _ in 0..*seconds {
                (lane_rates, now_ms) = ([0; 16], now_ms + 1_000);
                for (writer, rate) in writers.iter().zip(rates) {
                    lane_rates[usize::from(writer.index)] += rate;
                    row_counts[usize::from(writer.index)] += rate;
                }
                for (writer, rate) in writers.iter_mut().zip(rates) {
                    writer.record_rows(now_ms, row_counts[usize::from(writer.index)], *rate, rng);
                }
            }
        }
        lane_rates
    }

    #[test]
    fn only_a_minority_of_late_rows_is_split_off() {
        let mut choice = LaneChoice::new(16);
        assert!(choice.record_lateness(3, 3));
        for (late_percent, expected) in [(2, 0), (20, 0), (41, 1), (20, 1), (100, 1), (2, 0)] {
            let splits = [(); 300].map(|()| choice.record_lateness(10 * late_percent, 1_000));
            assert_eq!(
                (splits[299], choice.get_lane()),
                (expected == 0, LaneId::Stream(expected))
            );
        }
        assert!(LaneChoice::new(1).record_lateness(1_000, 1_000));
    }

    #[test]
    fn writers_spread_only_while_their_common_rate_is_high() {
        let (slow, fast) = (vec![1_250; 40], vec![10_000; 40]);
        assert_eq!(simulate_writers(&[(60, slow.clone())])[1..], [0; 15]);
        assert_eq!(simulate_writers(&[(60, vec![200_000])])[1..], [0; 15]);
        let rates = simulate_writers(&[(60, fast.clone())]);
        assert!(rates.iter().all(|rate| *rate <= 70_000), "{rates:?}");
        assert_eq!(simulate_writers(&[(60, fast), (660, slow)])[1..], [0; 15]);
    }
}
