//! A writer's choice among a table's stream lanes.
//!
//! Every lane in use adds an open tail to queries, so writers start in the first one. They move on
//! only from a lane that other writers keep busy, and return after a while.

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

pub(super) struct LaneChoice {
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
            index: 0,
            moved_at_ms: 0,
            sample: None,
        }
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
            self.index = (index % u32::from(self.lane_count)) as u8;
            self.moved_at_ms = timestamp_ms;
        } else if self.index > 0 && timestamp_ms > self.moved_at_ms + RETURN_DELAY_MS {
            *self = Self::new(self.lane_count);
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
    fn writers_spread_only_while_their_common_rate_is_high() {
        let (slow, fast) = (vec![1_250; 40], vec![10_000; 40]);
        assert_eq!(simulate_writers(&[(60, slow.clone())])[1..], [0; 15]);
        assert_eq!(simulate_writers(&[(60, vec![200_000])])[1..], [0; 15]);
        let rates = simulate_writers(&[(60, fast.clone())]);
        assert!(rates.iter().all(|rate| *rate <= 70_000), "{rates:?}");
        assert_eq!(simulate_writers(&[(60, fast), (660, slow)])[1..], [0; 15]);
    }
}
