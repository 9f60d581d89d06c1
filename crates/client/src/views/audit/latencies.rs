//! The delays after which an audit asks a further node. Its calls take from milliseconds to minutes.

use std::{collections::BTreeMap, time::Duration};

use tallyhouse_primitives::Level;

/// It is also the delay of the first calls of a kind, which up to `f + 1` nodes may then serve.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(500);

/// The calls of one kind take about equally long.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum CallKind {
    Unit(Level),
    Shard,
    Disclosure,
    /// The commitments to the extremes of a segment or a shard.
    Witnesses,
    Comparison,
}

/// Those of the successful calls, in ascending order.
#[derive(Default)]
pub(super) struct Latencies(BTreeMap<CallKind, Vec<Duration>>);

impl Latencies {
    pub fn record_latency(&mut self, kind: CallKind, latency: Duration) {
        let latencies = self.0.entry(kind).or_default();
        latencies.insert(latencies.partition_point(|x| *x < latency), latency);
    }

    /// It follows the median, which a minority of slow nodes cannot raise.
    pub fn compute_hedge_delay(&self, kind: CallKind) -> Duration {
        let median = self.0.get(&kind).map(|all| all[(all.len() - 1) / 2]);
        MIN_HEDGE_DELAY + 2 * median.unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hedge_delay_follows_most_calls_of_its_own_kind() {
        let mut latencies = Latencies::default();
        for seconds in [15, 600, 14] {
            latencies.record_latency(CallKind::Shard, Duration::from_secs(seconds));
        }
        let kinds = [CallKind::Shard, CallKind::Unit(Level::Block)];
        let delays_ms = kinds.map(|kind| latencies.compute_hedge_delay(kind).as_millis());
        assert_eq!(delays_ms, [30_500, 500]);
    }
}
