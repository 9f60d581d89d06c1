//! The counters that operators monitor.

use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};

#[derive(Default)]
pub(crate) struct Metrics {
    pub signed_rows: Counter,
    pub complaints: Counter,
    pub loss_reports: Counter,
    pub downloaded_bytes: Counter,
    pub stored_bytes: Gauge,
    pub incomplete_segments: Gauge,
}

impl Metrics {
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
