//! The benchmark's targets.

use serde::Serialize;

use super::{QueryFigures, Report};
use crate::{checker::MAX_STATE_AGE_MS, history::RunInfo, profile::PhaseName};

#[derive(Debug, Clone, Serialize)]
pub struct Target {
    pub name: &'static str,
    pub actual: f64,
    pub limit: f64,
    pub is_met: bool,
}

impl Report {
    /// Returns the time of the load and of the derivation of its views, or NaN if none was sampled.
    fn sum_load_seconds(&self) -> f64 {
        let find_seconds = |name| Some(self.phases.iter().find(|x| x.name == name)?.seconds);
        find_seconds(PhaseName::Load).unwrap_or(f64::NAN)
            + find_seconds(PhaseName::Views).unwrap_or(0.0)
    }

    /// Returns the targets that the run has samples for.
    pub(super) fn list_targets(&self, run: &RunInfo) -> Vec<Target> {
        let no_figures = QueryFigures::from_events(&[]);
        let names = [
            "all",
            "published",
            "ad-hoc",
            "published/warm-client",
            "idle/scan",
        ];
        let [all, published, ad_hoc, warm, scan] =
            names.map(|name| self.queries.get(name).unwrap_or(&no_figures));
        let miss_percent = 100.0 * all.latency_ms.miss_count as f64 / all.latency_ms.count as f64;
        let problem_count = self.verdict.violations.len() + self.verdict.undetermined_count;
        let [peak_mib, budget_mib] = self.nodes.as_ref().map_or([f64::NAN; 2], |nodes| {
            [nodes.peak_anonymous_bytes, nodes.memory_budget_bytes]
                .map(|bytes| (bytes >> 20) as f64)
        });
        let by_backend = |ifma: f64, other: f64| if run.has_ifma { ifma } else { other };
        let is_one_machine = self.phases.last().is_some_and(|x| x.machine_count == 1);
        let (max_p99_ms, max_core_seconds) = match is_one_machine {
            true => (700.0, 0.4),
            false => (1_000.0, 5.0),
        };
        let core_seconds = self.core_seconds_per_answer.unwrap_or(f64::NAN);
        let targets = [
            (
                "all queries, p99 ms",
                all.latency_ms.p99,
                by_backend(max_p99_ms, 2_000.0),
            ),
            (
                "published, p50 ms",
                published.latency_ms.p50,
                by_backend(150.0, 250.0),
            ),
            (
                "published, p99 ms",
                published.latency_ms.p99,
                by_backend(500.0, 1_000.0),
            ),
            (
                "ad hoc, p99 ms",
                ad_hoc.latency_ms.p99,
                by_backend(2_500.0, 5_000.0),
            ),
            ("missed queries, %", miss_percent, 0.1f64.next_down()),
            (
                "violations, undetermined answers",
                problem_count as f64,
                0.0,
            ),
            (
                "write saved, p99 ms",
                self.write_latency_ms.p99,
                by_backend(1_000.0, 1_500.0),
            ),
            (
                "load and views, s",
                self.sum_load_seconds(),
                by_backend(300.0, 500.0),
            ),
            (
                "core-seconds per answer",
                core_seconds,
                by_backend(max_core_seconds, 12.0),
            ),
            ("state age, p99 ms", self.state_age_ms.p99, 4_000.0),
            ("state age, max ms", self.state_age_ms.max, MAX_STATE_AGE_MS),
            ("warm published, p50 KB", warm.proof_kilobytes.p50, 60.0),
            ("warm published, p99 KB", warm.proof_kilobytes.p99, 400.0),
            ("warm published, p50 verify ms", warm.verify_ms.p50, 30.0),
            ("all queries, p99 KB", all.proof_kilobytes.p99, 2_000.0),
            ("idle whole-table scan, ms", scan.latency_ms.max, 2_000.0),
            (
                "idle whole-table scan, KB",
                scan.proof_kilobytes.max,
                1_500.0,
            ),
            ("idle scan, verify ms", scan.verify_ms.max, 400.0),
            (
                "views and indexes, % of the rows",
                (self.nodes.as_ref()).map_or(f64::NAN, |nodes| nodes.compute_stored_percent()),
                100.0,
            ),
            ("peak node memory, MiB", peak_mib, budget_mib),
        ];
        let measured = targets
            .into_iter()
            .filter(|(_, actual, _)| !actual.is_nan());
        Vec::from_iter(measured.map(|(name, actual, limit)| Target {
            name,
            actual,
            limit,
            is_met: actual <= limit,
        }))
    }
}
