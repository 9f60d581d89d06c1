//! The counters that operators monitor.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::messages::health::StorageHealth;

#[derive(Default)]
pub(crate) struct Metrics {
    pub signed_rows: Counter,
    pub complaints: Counter,
    pub loss_reports: Counter,
    pub downloaded_bytes: Counter,
    pub stored_bytes: Gauge,
    pub incomplete_segments: Gauge,
    /// The peers that failed their latest audit of some segment.
    pub failing_peers: Mutex<BTreeSet<NodeId>>,
}

impl Metrics {
    pub fn get_health(&self) -> StorageHealth {
        StorageHealth {
            stored_bytes: self.stored_bytes.get().unsigned_abs(),
            incomplete_segment_count: self.incomplete_segments.get().unsigned_abs(),
            failing_peers: self.failing_peers.lock().iter().copied().collect(),
        }
    }

    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self::default();
        let registry = registry.sub_registry_with_prefix("ingest");
        for (name, help, counter) in [
            (
                "signed_rows",
                "Rows in the chunks that this node signed",
                &metrics.signed_rows,
            ),
            (
                "complaints",
                "Votes to replace a sequencer",
                &metrics.complaints,
            ),
            (
                "loss_reports",
                "Votes that a node lost a segment",
                &metrics.loss_reports,
            ),
            (
                "downloaded_bytes",
                "Bytes fetched by catch-up and repair",
                &metrics.downloaded_bytes,
            ),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, gauge) in [
            (
                "stored_bytes",
                "The size of all stored objects",
                &metrics.stored_bytes,
            ),
            (
                "incomplete_segments",
                "Assigned segments with too few holders, or with a damaged local copy",
                &metrics.incomplete_segments,
            ),
        ] {
            registry.register(name, help, gauge.clone());
        }
        metrics
    }
}
