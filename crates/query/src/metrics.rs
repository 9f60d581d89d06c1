//! The Prometheus metrics of the query service.

use std::sync::atomic::AtomicU64;

use prometheus_client::{metrics::counter::Counter, registry::Registry};

/// A cache's hit rate is one minus its `*_proofs` over its `*_requests`.
#[derive(Default)]
pub struct Metrics {
    pub answer_requests: Counter,
    pub final_proofs: Counter,
    pub piece_requests: Counter,
    pub piece_proofs: Counter,
    pub rejected_pieces: Counter,
    pub proved_rows: Counter,
    pub piece_seconds: Counter<f64, AtomicU64>,
    pub final_seconds: Counter<f64, AtomicU64>,
    pub check_seconds: Counter<f64, AtomicU64>,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self::default();
        let registry = registry.sub_registry_with_prefix("query");
        for (name, help, counter) in [
            (
                "answer_requests",
                "Admitted queries",
                &metrics.answer_requests,
            ),
            ("final_proofs", "Final steps proved", &metrics.final_proofs),
            (
                "piece_requests",
                "Pieces that admitted queries need",
                &metrics.piece_requests,
            ),
            ("piece_proofs", "Pieces proved", &metrics.piece_proofs),
            (
                "rejected_pieces",
                "Pieces from other nodes that failed verification",
                &metrics.rejected_pieces,
            ),
            (
                "proved_rows",
                "Rows in the pieces proved",
                &metrics.proved_rows,
            ),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, counter) in [
            (
                "piece_seconds",
                "Wall time of proving pieces",
                &metrics.piece_seconds,
            ),
            (
                "final_seconds",
                "Wall time of proving final steps",
                &metrics.final_seconds,
            ),
            (
                "check_seconds",
                "Wall time of verifying pieces",
                &metrics.check_seconds,
            ),
        ] {
            registry.register(name, help, counter.clone());
        }
        metrics
    }
}
