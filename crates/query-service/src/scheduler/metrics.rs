//! The scheduler's Prometheus metrics.

use std::{sync::atomic::AtomicU64, time::Duration};

use prometheus_client::{
    metrics::{
        counter::Counter,
        family::{Family, MetricConstructor},
        gauge::Gauge,
        histogram::Histogram,
    },
    registry::Registry,
};
use tallyhouse_rpc::ErrorKind;

use super::TaskKind;

const MIN_BUCKET_MS: u128 = 8;
const LATENCY_BUCKET_SECONDS: [f64; 11] =
    [0.025, 0.05, 0.1, 0.15, 0.25, 0.5, 1.0, 2.0, 5.0, 10.0, 30.0];
const KINDS: [(TaskKind, &str); 7] = [
    (TaskKind::Plan, "plan"),
    (TaskKind::Piece, "piece"),
    (TaskKind::Merge, "merge"),
    (TaskKind::Final, "final"),
    (TaskKind::Check, "check"),
    (TaskKind::Texts, "texts"),
    (TaskKind::Summary, "summary"),
];

type ByLabel = Family<[(&'static str, &'static str); 1], Counter<f64, AtomicU64>>;
type ByLatency = Family<Vec<(&'static str, String)>, Counter<f64, AtomicU64>>;

#[derive(Clone)]
struct LatencyHistograms(Family<[(&'static str, &'static str); 1], Histogram, LatencyBuckets>);

#[derive(Clone)]
struct LatencyBuckets;

impl MetricConstructor<Histogram> for LatencyBuckets {
    fn new_metric(&self) -> Histogram {
        Histogram::new(LATENCY_BUCKET_SECONDS)
    }
}

impl Default for LatencyHistograms {
    fn default() -> Self {
        Self(Family::new_with_constructor(LatencyBuckets))
    }
}

#[derive(Default)]
pub struct Metrics {
    latencies: LatencyHistograms,
    tasks: ByLabel,
    cpu_seconds: ByLabel,
    queue_seconds: ByLabel,
    queries: ByLatency,
    stage_seconds: ByLatency,
    detail_seconds: ByLatency,
    pub time_factor: Gauge<f64, AtomicU64>,
    pub refusals: Counter,
    pub job_retries: Counter,
}

fn add_value(family: &ByLabel, kind: TaskKind, value: f64) {
    for (_, name) in KINDS.iter().filter(|(other, _)| *other == kind) {
        family.get_or_create(&[("kind", name)]).inc_by(value);
    }
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self::default();
        let registry = registry.sub_registry_with_prefix("query");
        registry.register("tasks", "Completed tasks", metrics.tasks.clone());
        let help = "Time from a request to its reply at the coordinator, by outcome";
        registry.register("latency_seconds", help, metrics.latencies.0.clone());
        let help = "CPU time of tasks, cancelled ones included";
        registry.register("cpu_seconds", help, metrics.cpu_seconds.clone());
        let help = "Time that completed tasks waited for their start";
        registry.register("queue_seconds", help, metrics.queue_seconds.clone());
        let help =
            "Coordinated queries, by whether they took over 1 s, and by a bound on their time";
        registry.register("coordinations", help, metrics.queries.clone());
        let help = "Their time in each stage";
        registry.register("stage_seconds", help, metrics.stage_seconds.clone());
        let help =
            "Their CPU time here and in jobs, their slowest job, and their wait in the local queue";
        registry.register("detail_seconds", help, metrics.detail_seconds.clone());
        let help = "CPU time of field arithmetic, over that of a Zen 5 core with IFMA";
        registry.register("time_factor", help, metrics.time_factor.clone());
        let help = "Queries refused for lack of capacity";
        registry.register("refusals", help, metrics.refusals.clone());
        let help = "Attempts of jobs after the first";
        registry.register("job_retries", help, metrics.job_retries.clone());
        metrics
    }

    pub fn record_task(&self, kind: TaskKind, queue_time: Duration) {
        add_value(&self.tasks, kind, 1.0);
        add_value(&self.queue_seconds, kind, queue_time.as_secs_f64());
    }

    /// `outcome` is `None` if the client has left.
    pub fn record_latency(&self, outcome: Option<Result<(), ErrorKind>>, latency: Duration) {
        let outcome = match outcome {
            Some(Ok(())) => "answered",
            Some(Err(_)) => "failed",
            None => "cancelled",
        };
        let histogram = self.latencies.0.get_or_create(&[("outcome", outcome)]);
        histogram.observe(latency.as_secs_f64());
    }

    pub fn record_query(
        &self,
        (is_slow, total_time): (bool, Duration),
        stages: impl Iterator<Item = (&'static str, Duration)>,
        details: [(&'static str, Duration); 5],
    ) {
        let max_ms = total_time
            .as_millis()
            .max(MIN_BUCKET_MS)
            .next_power_of_two();
        let speed = if is_slow { "slow" } else { "fast" };
        let labels = vec![("speed", speed.into()), ("max_ms", max_ms.to_string())];
        self.queries.get_or_create(&labels).inc();
        let add_time = |family: &ByLatency, label, (name, time): (&str, Duration)| {
            let labels = [&labels[..], &[(label, name.into())]].concat();
            family.get_or_create(&labels).inc_by(time.as_secs_f64());
        };
        stages.for_each(|stage| add_time(&self.stage_seconds, "stage", stage));
        for detail in details {
            add_time(&self.detail_seconds, "detail", detail);
        }
    }

    pub fn record_cpu_time(&self, kind: TaskKind, cpu_time: Duration) {
        add_value(&self.cpu_seconds, kind, cpu_time.as_secs_f64());
    }
}
