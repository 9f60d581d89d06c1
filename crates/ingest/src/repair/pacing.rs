//! Slowing background downloads while rows are streamed. They use the links, disks and cores that
//! chunks wait for. See `journal/write-recovery.md`.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use tallyhouse_ledger_types::{LaneId, Record};
use tallyhouse_rpc::Finalized;

use crate::lane::CHUNK_LIFETIME_BLOCKS;

/// How long a streamed chunk affects downloads.
const CHUNK_EFFECT_MS: u64 = 4_000;
/// A download that took this long is followed by a pause of the same length. The ratio grows with the
/// latency, which measures the queues of links and disks.
const HALF_DUTY_LATENCY: Duration = Duration::from_millis(50);
/// Repair keeps a fifth of the time, however late the chunks are.
const MAX_PAUSE_RATIO: f64 = 4.0;
/// A chunk is late if it is saved this many blocks after its proposal. Every node sees that, whichever
/// machines are saturated.
const MIN_LATE_BLOCKS: u64 = 4;
/// A slow link needs no longer pause for the chunks that wait behind one object.
const MAX_PAUSE: Duration = Duration::from_millis(1_500);

/// Times are those of [`Node::get_progress_ms`](crate::node::Node::get_progress_ms).
#[derive(Default)]
pub(crate) struct Pacer {
    streaming_until_ms: AtomicU64,
    late_until_ms: AtomicU64,
}

impl Pacer {
    pub fn record_block(&self, block: &Finalized, now_ms: u64) {
        for record in &block.records {
            if let Record::Append(chunk) = record
                && !matches!(chunk.message.lane, LaneId::Bulk(_))
            {
                let latest_expiry = block.height() + CHUNK_LIFETIME_BLOCKS;
                let delay_blocks = latest_expiry.saturating_sub(chunk.message.expires_at_height);
                self.record_chunk(delay_blocks, now_ms);
            }
        }
    }

    fn record_chunk(&self, delay_blocks: u64, now_ms: u64) {
        let end_ms = now_ms + CHUNK_EFFECT_MS;
        self.streaming_until_ms.store(end_ms, Ordering::Relaxed);
        if delay_blocks >= MIN_LATE_BLOCKS {
            self.late_until_ms.store(end_ms, Ordering::Relaxed);
        }
    }

    /// Returns the pause after the download of an object that took `latency`.
    pub fn compute_pause(&self, latency: Duration, now_ms: u64) -> Duration {
        let is_before = |end_ms: &AtomicU64| now_ms < end_ms.load(Ordering::Relaxed);
        let ratio = if is_before(&self.late_until_ms) {
            MAX_PAUSE_RATIO
        } else if is_before(&self.streaming_until_ms) {
            MAX_PAUSE_RATIO.min(latency.div_duration_f64(HALF_DUTY_LATENCY))
        } else {
            0.0
        };
        latency.mul_f64(ratio).min(MAX_PAUSE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_grow_with_latency_and_late_chunks_and_end_with_the_stream() {
        let pacer = Pacer::default();
        let list_pauses_ms = |now_ms| {
            let pauses =
                [25, 50, 250].map(|x| pacer.compute_pause(Duration::from_millis(x), now_ms));
            pauses.map(|pause| pause.as_millis())
        };
        assert_eq!(list_pauses_ms(0), [0; 3]);
        pacer.record_chunk(MIN_LATE_BLOCKS, 0);
        pacer.record_chunk(MIN_LATE_BLOCKS - 1, 1_000);
        assert_eq!(list_pauses_ms(1_000), [100, 200, 1_000]);
        assert_eq!(list_pauses_ms(CHUNK_EFFECT_MS), [12, 50, 1_000]);
        assert_eq!(list_pauses_ms(CHUNK_EFFECT_MS + 1_000), [0; 3]);
    }
}
