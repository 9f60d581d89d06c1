//! Where the time of one coordinated query went, for the log and the metrics.

use std::{fmt, time::Duration};

use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::{ErrorKind, RpcError};

use super::{Scheduler, Ticket, fairness::Account};

/// A query that takes longer at its coordinator is logged at the default level.
const SLOW_QUERY_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Timeline {
    /// The name of each stage, and the time from the query's arrival to its end.
    pub stage_ends: Vec<(&'static str, Duration)>,
    /// The time that the tasks on this node waited for their start.
    pub queue_time: Duration,
    job_count: usize,
    retry_count: u64,
    job_cpu_time: Duration,
    slowest_job: Option<JobTimes>,
}

#[derive(Clone, Copy)]
pub struct JobTimes {
    pub worker: NodeId,
    pub attempt_index: u64,
    pub cpu_time: Duration,
    pub check_time: Duration,
    /// From the first attempt to the end of the check.
    pub total_time: Duration,
}

/// Reports a query when it is dropped, so that one whose client has left is reported too.
pub struct QueryReport<'a> {
    scheduler: &'a Scheduler,
    ticket: &'a Ticket,
    outcome: Option<Result<(), ErrorKind>>,
}

impl Timeline {
    pub fn record_job(&mut self, job: JobTimes, attempt_count: u64) {
        self.job_count += 1;
        self.retry_count += attempt_count - 1;
        self.job_cpu_time += job.cpu_time;
        if (self.slowest_job).is_none_or(|slowest| slowest.total_time < job.total_time) {
            self.slowest_job = Some(job);
        }
    }

    pub fn iter_stages(&self) -> impl Iterator<Item = (&'static str, Duration)> {
        let ends = self.stage_ends.iter();
        ends.scan(Duration::ZERO, |start, &(name, end)| {
            Some((name, end - std::mem::replace(start, end)))
        })
    }
}

impl fmt::Display for Timeline {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for (name, time) in self.iter_stages() {
            write!(formatter, "{name}_ms={} ", time.as_millis())?;
        }
        write!(
            formatter,
            "local_queue_ms={} jobs={} job_retries={} job_cpu_ms={}",
            self.queue_time.as_millis(),
            self.job_count,
            self.retry_count,
            self.job_cpu_time.as_millis()
        )?;
        self.slowest_job.map_or(Ok(()), |job| {
            write!(
                formatter,
                " slowest_worker={} slowest_attempt={} slowest_ms={} slowest_cpu_ms={} slowest_check_ms={}",
                job.worker,
                job.attempt_index,
                job.total_time.as_millis(),
                job.cpu_time.as_millis(),
                job.check_time.as_millis()
            )
        })
    }
}

impl Scheduler {
    pub fn start_report<'a>(&'a self, ticket: &'a Ticket) -> QueryReport<'a> {
        QueryReport {
            scheduler: self,
            ticket,
            outcome: None,
        }
    }
}

impl QueryReport<'_> {
    pub fn record_result<T>(mut self, result: &Result<T, RpcError>) {
        self.outcome = Some(result.as_ref().map(drop).map_err(|error| error.kind));
    }
}

impl Drop for QueryReport<'_> {
    fn drop(&mut self) {
        let ticket = self.ticket;
        if self.outcome != Some(Ok(())) {
            ticket.end_stage("unfinished");
        }
        let (state, total_time) = (ticket.state.lock(), ticket.arrival.elapsed());
        let is_slow = total_time > SLOW_QUERY_TIME;
        let (timeline, metrics) = (&state.timeline, &self.scheduler.metrics);
        let (job_time, job_cpu_time) = (timeline
            .slowest_job
            .map(|job| (job.total_time, job.cpu_time)))
        .unwrap_or_default();
        let times = [
            ("local_cpu", state.used_time),
            ("job_cpu", timeline.job_cpu_time),
            ("slowest_job", job_time),
            ("slowest_job_cpu", job_cpu_time),
            ("local_queue", timeline.queue_time),
        ];
        metrics.record_query((is_slow, total_time), timeline.iter_stages(), times);
        metrics.record_latency(self.outcome, total_time);
        let details = fmt::from_fn(|formatter| {
            match self.outcome {
                Some(Ok(())) => write!(formatter, "outcome=Answered")?,
                Some(Err(kind)) => write!(formatter, "outcome={kind:?}")?,
                None => write!(formatter, "outcome=Cancelled")?,
            }
            if let [_, Account::Table(table)] = ticket.accounts {
                write!(formatter, " table={table}")?;
            }
            write!(
                formatter,
                " statement={} waited_ms={} is_continuation={} total_ms={} predicted_cpu_ms={:.0} local_cpu_ms={} {}",
                ticket.log_id,
                ticket.client_wait.as_millis(),
                ticket.is_continuation,
                total_time.as_millis(),
                state.query_seconds * 1e3,
                state.used_time.as_millis(),
                state.timeline
            )
        });
        match is_slow {
            true => tracing::info!("coordinated a slow query: {details}"),
            false => tracing::debug!("coordinated a query: {details}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_primitives::ClusterId;

    use super::*;

    #[test]
    fn a_timeline_has_the_duration_of_each_stage_and_the_slowest_job() {
        let mut timeline = Timeline::default();
        let stage_ends = [("plan", 5), ("pieces", 905)];
        (timeline.stage_ends).extend(stage_ends.map(|(name, x)| (name, Duration::from_millis(x))));
        for (cluster, attempt_index, total_ms) in [(1, 0, 300), (2, 1, 900), (3, 0, 200)] {
            let job = JobTimes {
                worker: NodeId {
                    cluster: ClusterId(cluster),
                    index: 0,
                },
                attempt_index,
                cpu_time: Duration::from_millis(100),
                check_time: Duration::ZERO,
                total_time: Duration::from_millis(total_ms),
            };
            timeline.record_job(job, attempt_index + 1);
        }
        let text = timeline.to_string();
        for expected in [
            "plan_ms=5 pieces_ms=900 ",
            "jobs=3 job_retries=1 job_cpu_ms=300 ",
            "slowest_attempt=1 slowest_ms=900 ",
        ] {
            assert!(text.contains(expected), "{text}");
        }
    }
}
