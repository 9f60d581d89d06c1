//! The progress of message bodies, which distinguishes a slow link from a failed peer.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tallyhouse_primitives::NodeId;
use tokio::time::{Instant, sleep};

/// 2 Mbit/s.
const MIN_LINK_BYTES_PER_MS: u64 = 256;
/// The number of transfers that can share the slowest link without a timeout.
const MAX_LINK_SHARE_COUNT: u32 = 8;

tokio::task_local! {
    /// Measures the responses to all calls of one hedged attempt.
    pub(crate) static ATTEMPT_METER: TransferMeter;
}

/// Returns the time that `byte_count` bytes take on the slowest supported link.
pub fn compute_link_time(byte_count: usize) -> Duration {
    Duration::from_millis(byte_count as u64 / MIN_LINK_BYTES_PER_MS)
}

/// Returns the most transfer time that `byte_count` bytes account for.
pub fn compute_max_transfer_time(byte_count: usize) -> Duration {
    MAX_LINK_SHARE_COUNT * compute_link_time(byte_count)
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Transfer {
    pub byte_count: usize,
    /// The time between the frames of each body. Concurrent bodies count it once.
    pub duration: Duration,
    /// The start of the first body that had several frames.
    pub started_at: Option<Instant>,
    pub updated_at: Option<Instant>,
}

/// The totals of some received bodies. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct TransferMeter(Arc<Mutex<Transfer>>);

impl TransferMeter {
    pub fn get_totals(&self) -> Transfer {
        *self.0.lock()
    }
}

#[derive(Default)]
pub(crate) struct PeerMeters(Mutex<HashMap<NodeId, TransferMeter>>);

impl PeerMeters {
    pub fn get_meter(&self, peer: NodeId) -> TransferMeter {
        self.0.lock().entry(peer).or_default().clone()
    }
}

/// Records the frames of one body as they arrive.
#[derive(Clone, Default)]
pub struct BodyObserver {
    meters: Vec<TransferMeter>,
    last_frame_time: Option<Instant>,
}

impl BodyObserver {
    pub(crate) fn new(meters: impl IntoIterator<Item = TransferMeter>) -> Self {
        Self {
            meters: Vec::from_iter(meters),
            last_frame_time: None,
        }
    }

    pub fn record_frame(&mut self, byte_count: usize) {
        let now = Instant::now();
        let previous = self.last_frame_time.replace(now).unwrap_or(now);
        for meter in &self.meters {
            let mut totals = meter.0.lock();
            let start = previous.max(totals.updated_at.replace(now).unwrap_or(previous));
            totals.duration += (now - start).min(compute_max_transfer_time(byte_count));
            totals.started_at = totals.started_at.or((previous < now).then_some(previous));
            totals.byte_count += byte_count;
        }
    }
}

/// Returns `None` if `future` takes longer than `timeout` plus the growth of `get_transfer_time`.
pub async fn run_with_transfer_timeout<T>(
    timeout: Duration,
    get_transfer_time: impl Fn() -> Duration,
    future: impl Future<Output = T>,
) -> Option<T> {
    let (mut remaining, mut counted) = (timeout, get_transfer_time());
    let expiry = async move {
        while !remaining.is_zero() {
            sleep(remaining).await;
            remaining = get_transfer_time().saturating_sub(counted);
            counted += remaining;
        }
    };
    tokio::select! {
        biased;
        output = future => Some(output),
        () = expiry => None,
    }
}
