//! Measuring this node's uplink and processor, which tells whether a sequencer is slow by comparison.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tallyhouse_commit::RowRun;
use tallyhouse_ledger_types::{Lane, LaneId};
use tallyhouse_primitives::{IntSlice, Level, NodeId};
use tallyhouse_rpc::messages::ingest::ProbeLink;
use tallyhouse_schema::encode_text;
use tokio::time::Instant;

use super::{clock::DIGITS_PER_TEXT, watchdog::is_bulk_lane};
use crate::node::Node;

const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(10);
/// The sizes of the probes of one link. The first measures the round trip.
const PROBE_BYTES: [usize; 4] = [0, 64 << 10, 256 << 10, ProbeLink::MAX_PADDING_BYTES];
/// No larger probe follows one that exceeds the round trip by this much.
const MAX_PROBE_TRANSFER_TIME: Duration = Duration::from_millis(200);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_SAMPLE_ROWS: usize = 4_096;

/// The time that this node needed for `item_count` bytes or digits.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    item_count: usize,
    duration: Duration,
    /// The part of `duration` in which the node waited for a thread.
    queue_time: Duration,
}

impl Sample {
    pub fn extrapolate_time(self, item_count: usize) -> Duration {
        let ratio = item_count as f64 / self.item_count as f64;
        self.queue_time + (self.duration - self.queue_time).mul_f64(ratio)
    }
}

#[derive(Default)]
struct MeasurementState {
    is_running: bool,
    finished_at: Option<Instant>,
    sample: Option<Sample>,
}

/// The latest result of one measurement, which all lanes share.
#[derive(Default)]
struct Measurement(Arc<Mutex<MeasurementState>>);

impl Measurement {
    /// Returns the latest sample of this series, and starts `measure` in the background if it is due.
    fn request_sample<F>(&self, node: &Node, measure: impl FnOnce() -> F) -> Option<Sample>
    where
        F: Future<Output = Option<Sample>> + Send + 'static,
    {
        let state = &mut *self.0.lock();
        let age = state
            .finished_at
            .map_or(Duration::MAX, |time| time.elapsed());
        if !state.is_running && age >= MEASUREMENT_INTERVAL {
            state.is_running = true;
            state.sample.take_if(|_| age >= 2 * MEASUREMENT_INTERVAL);
            let (state, measurement) = (self.0.clone(), measure());
            node.spawn_task(async move {
                let sample = measurement.await;
                *state.lock() = MeasurementState {
                    is_running: false,
                    finished_at: Some(Instant::now()),
                    sample,
                };
            });
        }
        state.sample
    }
}

#[derive(Default)]
pub(super) struct Speeds {
    uplink: Measurement,
    /// Indexed by whether the lane is a bulk lane, which selects the thread pool.
    processor: [Measurement; 2],
}

/// Returns the time to send bytes to the other candidates of `lane`, once it is measured.
pub(super) fn request_uplink_sample(node: &Arc<Node>, lane: &Lane) -> Option<Sample> {
    let measure = || measure_uplink(node.clone(), lane.clone());
    (node.observations.speeds.uplink).request_sample(node, measure)
}

/// Returns the time to commit to digits of a block of `lane`, once it is measured.
pub(super) fn request_processor_sample(node: &Arc<Node>, lane: LaneId) -> Option<Sample> {
    let measurement = &node.observations.speeds.processor[usize::from(is_bulk_lane(lane))];
    measurement.request_sample(node, || measure_processor(node.clone(), lane))
}

/// Takes the fastest of `f` links. If the sequencer is faulty, one of them leads to a correct node.
async fn measure_uplink(node: Arc<Node>, lane: Lane) -> Option<Sample> {
    let mut peers = lane.candidates.clone();
    // Each candidate starts with its successor, so that their probes do not share a downlink.
    let own_index = peers.iter().position(|peer| *peer == node.context.node)?;
    peers.rotate_left(own_index);
    peers.retain(|peer| ![node.context.node, lane.get_sequencer()].contains(peer));
    let samples = stream::iter(peers).filter_map(|peer| measure_link(&node, peer));
    let samples = samples.take(node.context.chain.get_membership().max_faulty_clusters());
    (samples.collect::<Vec<_>>().await.into_iter())
        .min_by_key(|sample| sample.extrapolate_time(ProbeLink::MAX_PADDING_BYTES))
}

async fn measure_link(node: &Node, peer: NodeId) -> Option<Sample> {
    let (mut round_trip, mut sample) = (None, None);
    for item_count in PROBE_BYTES {
        let request = ProbeLink {
            padding: vec![0; item_count].into(),
            nonce: node.executor.generate_seed(),
        };
        let start = Instant::now();
        let response = node.context.pool.call(peer, &request, PROBE_TIMEOUT).await;
        response.ok().filter(|nonce| *nonce == request.nonce)?;
        let duration = start.elapsed();
        sample = Some(Sample {
            item_count,
            duration,
            queue_time: Duration::ZERO,
        });
        if duration > *round_trip.get_or_insert(duration) + MAX_PROBE_TRANSFER_TIME {
            break;
        }
    }
    sample
}

/// Includes the wait for a thread, so a saturated node expects little of its sequencer.
async fn measure_processor(node: Arc<Node>, lane: LaneId) -> Option<Sample> {
    let (key, start) = (node.context.prover_key.clone(), Instant::now());
    let item_count = MAX_SAMPLE_ROWS.min(key.geometry().row_capacity(Level::Page));
    let commit_values = move || {
        let queue_time = start.elapsed();
        // Long texts are encoded as digests, which cost the most.
        let values = Vec::from_iter((0..item_count).map(|row| encode_text(&format!("{row:064}"))));
        let runs = [Level::Page, Level::Block, Level::Segment].map(|level| RowRun {
            level,
            offset: 0,
            values: IntSlice::Wide(&values),
        });
        std::hint::black_box(key.commit_runs(&runs));
        queue_time
    };
    let queue_time = node
        .executor
        .run_on_threads(lane, item_count * DIGITS_PER_TEXT, true, commit_values)
        .await;
    Some(Sample {
        item_count: item_count * DIGITS_PER_TEXT,
        duration: start.elapsed(),
        queue_time,
    })
}
