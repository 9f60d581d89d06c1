//! The step `views`: the warm-up, and the wait until the nodes have derived all views.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::join_all;
use tallyhouse_client::{Client, ViewProgress, WarmUpOptions, parse_table_name};
use tallyhouse_rpc::{
    Rpc,
    messages::health::{GetStorageHealth, GetViewHealth},
};

use super::{Bench, steps::SETTLE_DELAY};
use crate::{driver::list_warm_up_queries, profile::PhaseName, workload::Generator};

const VIEW_TIMEOUT: Duration = Duration::from_secs(1_800);
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(30);
/// A node can be idle between two stages of a generation, but not in this many successive polls.
const MIN_IDLE_POLL_COUNT: usize = 3;

/// Returns the responses of the nodes that answer.
async fn call_nodes<R: Rpc>(client: &Client, call: &R) -> Vec<R::Response> {
    let (connection, membership) = (client.connection(), client.connection().get_membership());
    let calls = (membership.list_nodes())
        .map(|(node, _)| connection.pool().call(node, call, REPORT_TIMEOUT));
    join_all(calls).await.into_iter().flatten().collect()
}

/// Returns the percentage of the views' units that are attested.
fn compute_coverage(views: &[ViewProgress]) -> f64 {
    let attested_count: usize = views
        .iter()
        .map(|x| x.attested_unit_count.min(x.unit_count))
        .sum();
    let unit_count: usize = views.iter().map(|x| x.unit_count).sum();
    100.0 * (attested_count + 1) as f64 / (unit_count + 1) as f64
}

impl Bench<'_> {
    pub(super) async fn prepare_views(&self, generator: &Generator) -> anyhow::Result<()> {
        let (setup, name) = (&self.options.setup, generator.table().name);
        let (owner, started, start_ms) = (
            self.participants.open_owner()?,
            Instant::now(),
            self.sampler.start_phase(),
        );
        if setup.warm_up_queries > 0 && setup.get_view_budget() > 0 {
            let (load, count) = (&self.options.load, setup.warm_up_queries);
            let log = list_warm_up_queries(generator, load, setup.get_grants(), count, start_ms);
            let report = owner
                .warm_up_views(&parse_table_name(name)?, &log, &WarmUpOptions::default())
                .await;
            if let Some(report) = report.context("cannot warm up the views")? {
                eprintln!("warmed up in {:.1?}\n{report}", started.elapsed());
            }
        }
        self.wait_for_views(name, start_ms).await?;
        let (rows, views) = tokio::join!(
            call_nodes(&owner, &GetStorageHealth),
            call_nodes(&owner, &GetViewHealth)
        );
        let row_bytes = rows.iter().map(|x| x.stored_bytes as f64).sum::<f64>();
        let view_bytes = views.iter().map(|x| x.stored_bytes as f64).sum::<f64>();
        eprintln!(
            "views are complete after {:.0?}: {:.0} MB, or {:.0}% of the rows' {:.0} MB",
            started.elapsed(),
            view_bytes / 1e6,
            100.0 * view_bytes / row_bytes,
            row_bytes / 1e6
        );
        Ok(())
    }

    /// Waits until the nodes have attested all views. They skip an automatic view for a partition in which it has
    /// too many cells, so those are complete once no node has a backlog. A run with a start time does not wait.
    pub(super) async fn wait_for_views(&self, name: &str, start_ms: u64) -> anyhow::Result<()> {
        let (owner, table) = (
            self.participants.open_owner()?,
            self.read_table(name).await?,
        );
        let (deadline, mut next_report) = (
            Instant::now() + VIEW_TIMEOUT,
            Instant::now() + PROGRESS_INTERVAL,
        );
        let (mut idle_poll_count, mut has_waited) = (0, false);
        while self.options.start_at.is_none() && !self.timeline.is_stopped() {
            let views = owner.read_view_progress(table.id, deadline.into()).await?;
            let (automatic, others): (Vec<_>, Vec<_>) =
                views.into_iter().partition(|x| x.is_automatic);
            let reports = call_nodes(&owner, &GetViewHealth).await;
            let busy_count = reports.iter().filter(|x| x.backlog_count > 0).count();
            let coverages = [&others, &automatic].map(|views| compute_coverage(views));
            let progress = format!(
                "{:.1}% of {} declared views and indexes, {:.1}% of {} automatic views; {busy_count} nodes are deriving",
                coverages[0],
                others.len(),
                coverages[1],
                automatic.len()
            );
            idle_poll_count = if busy_count == 0 {
                idle_poll_count + 1
            } else {
                0
            };
            let is_complete = coverages[0] >= 100.0
                && (coverages[1] >= 100.0 || idle_poll_count >= MIN_IDLE_POLL_COUNT);
            if is_complete && has_waited {
                self.sampler.end_phase(PhaseName::Views, start_ms);
            }
            if is_complete && has_waited || Instant::now() > next_report {
                eprintln!("{progress}");
                next_report += PROGRESS_INTERVAL;
            }
            ensure!(
                Instant::now() < deadline,
                "views are incomplete after {VIEW_TIMEOUT:?}: {progress}"
            );
            tokio::time::sleep(SETTLE_DELAY).await;
            if is_complete {
                break;
            }
            has_waited |= busy_count > 0 || coverages[0] < 100.0;
        }
        Ok(())
    }
}
