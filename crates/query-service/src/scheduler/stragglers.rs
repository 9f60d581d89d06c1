//! The repetition of jobs that another holder would finish sooner. See `journal/short-pieces.md`.
//!
//! A job that is merely late is usually almost done, and its repetition would lose. So a coordinator asks
//! the worker how much CPU time the job has got, and extrapolates. Those figures are unverified: the time
//! by which a job is overdue counts too, and bounds the delay that false ones can cause.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use parking_lot::Mutex;
use tallyhouse_primitives::{Digest, NodeId};
use tokio::time::{Instant, sleep};

use super::{
    Scheduler, Ticket, cost_model::WorkClass, load::MIN_SPEEDUP, messages::GetJobProgress,
    probes::PROBE_MARGIN, speed::find_median,
};

/// A straggler has this multiple of a repetition's time left, plus the margin.
const STRAGGLER_FACTOR: f64 = 1.25;
const STRAGGLER_MARGIN_SECONDS: f64 = 0.05;
/// A worker is asked this many times within the expected time of its job, at intervals in this range.
const POLLS_PER_JOB: f64 = 4.0;
const POLL_SECONDS_RANGE: (f64, f64) = (0.1, 2.0);
/// A job that has used its predicted CPU time is assumed to need this share more.
const OVERRUN_SHARE: f64 = 0.125;
/// The most CPU time of an honest job, over a prediction from the query's finished jobs and over any other.
const MAX_OVERRUN_RATIOS: (f64, f64) = (1.5, 3.0);
/// A job that gets fewer cores is waiting for other tasks.
const MIN_RUNNING_CORES: f64 = 0.05;
/// The number of untried holders that are asked for their load.
const MAX_POLLED_HOLDERS: usize = 3;

/// What the jobs of one kind of one query show about each other. Their estimates are all wrong alike.
#[derive(Default)]
pub struct JobSamples(Mutex<SampleState>);

#[derive(Default)]
struct SampleState {
    /// The measured over the estimated CPU time of each finished job.
    cpu_ratios: Vec<f64>,
    /// When the last job is expected to finish. An earlier one does not delay the query.
    expected_end: Option<Instant>,
}

/// Follows the latest attempt of one job.
pub struct JobMonitor<'a> {
    scheduler: &'a Scheduler,
    ticket: &'a Ticket,
    samples: Arc<JobSamples>,
    key: Digest,
    class: WorkClass,
    estimate: Duration,
    /// For the job's first attempt.
    expected_seconds: f64,
    /// `None` while no worker's result is awaited.
    attempt: Mutex<Option<Attempt>>,
}

/// CPU times are in the coordinator's seconds.
#[derive(Clone, Copy)]
struct Attempt {
    worker: NodeId,
    start: Instant,
    used_seconds: f64,
    polled_at: Instant,
    /// The recent growth of `used_seconds`, once two polls have seen the job running.
    cores: Option<f64>,
}

impl Attempt {
    fn record_progress(&mut self, used_seconds: f64) {
        let cores = (used_seconds - self.used_seconds) / self.polled_at.elapsed().as_secs_f64();
        if self.used_seconds > 0.0 {
            let cores = cores.max(0.0);
            self.cores = Some(self.cores.map_or(cores, |mean| mean.midpoint(cores)));
        }
        (self.used_seconds, self.polled_at) = (used_seconds, Instant::now());
    }
}

impl<'a> JobMonitor<'a> {
    pub fn new(
        scheduler: &'a Scheduler,
        ticket: &'a Ticket,
        (key, class, estimate): (Digest, WorkClass, Duration),
        expected_seconds: f64,
    ) -> Self {
        let samples = ticket.get_samples(class.kind);
        let end = Instant::now().checked_add(Duration::from_secs_f64(expected_seconds));
        {
            let expected_end = &mut samples.0.lock().expected_end;
            *expected_end = end.max(*expected_end);
        }
        Self {
            scheduler,
            ticket,
            samples,
            key,
            class,
            estimate,
            expected_seconds,
            attempt: Mutex::default(),
        }
    }

    pub fn start_attempt(&self, worker: NodeId) {
        *self.attempt.lock() = Some(Attempt {
            worker,
            start: Instant::now(),
            used_seconds: 0.0,
            polled_at: Instant::now(),
            cores: None,
        });
    }

    /// Stops the polls until the next attempt starts.
    pub fn suspend_polls(&self) {
        *self.attempt.lock() = None;
    }

    /// Records the `cpu_time` of the attempt on `worker` that has finished the job.
    pub fn record_cpu_time(&self, worker: NodeId, cpu_time: Duration) {
        let own_time = cpu_time.div_f64(self.scheduler.get_time_ratio(worker));
        (self.scheduler.costs).record_time(self.class, self.estimate, own_time);
        if !self.estimate.is_zero() {
            (self.samples.0.lock().cpu_ratios).push(own_time.div_duration_f64(self.estimate));
        }
    }

    /// Returns the CPU time of the whole job, of which an attempt claims to have got `used_seconds`.
    fn predict_cpu_seconds(&self, used_seconds: f64) -> f64 {
        let modeled_seconds = self
            .scheduler
            .costs
            .predict_seconds(self.class, self.estimate);
        let ratio = find_median(self.samples.0.lock().cpu_ratios.iter().copied());
        let (seconds, max_ratio) = match ratio.map(|x| x * self.estimate.as_secs_f64()) {
            // The first jobs to finish can be those of a worker that lies about its CPU time.
            Some(seconds) => (
                seconds.clamp(modeled_seconds / 4.0, modeled_seconds * 4.0),
                MAX_OVERRUN_RATIOS.0,
            ),
            None => (modeled_seconds, MAX_OVERRUN_RATIOS.1),
        };
        (used_seconds * (1.0 + OVERRUN_SHARE)).clamp(seconds, max_ratio * seconds)
    }

    /// Returns the time that `attempt` has left, if its job needs `cpu_seconds`.
    fn forecast_attempt(&self, attempt: Attempt, cpu_seconds: f64) -> f64 {
        let left_seconds = (cpu_seconds - attempt.used_seconds).max(0.0);
        let expected_seconds = self.expected_seconds.max(cpu_seconds / MIN_SPEEDUP);
        let overdue_seconds = (attempt.start.elapsed().as_secs_f64() - expected_seconds).max(0.0);
        if let Some(cores) = attempt.cores.filter(|cores| *cores >= MIN_RUNNING_CORES) {
            return left_seconds / cores + overdue_seconds / 2.0;
        }
        let query_seconds = self.ticket.state.lock().get_ranked_seconds(self.class.kind);
        let capacity =
            (self.scheduler).estimate_capacity(attempt.worker, self.ticket, query_seconds);
        // The job is part of the worker's backlog.
        capacity.estimate_deadline(0.0, left_seconds) + overdue_seconds
    }

    /// Returns the latest attempt, with its progress if its worker has answered.
    async fn poll_attempt(&self) -> Option<Attempt> {
        let (scheduler, worker) = (self.scheduler, self.attempt.lock().as_ref()?.worker);
        let timeout = scheduler.get_probe_timeout(worker, PROBE_MARGIN);
        let reply = (scheduler
            .pool
            .call(worker, &GetJobProgress(self.key), timeout))
        .await;
        let mut attempt = self.attempt.lock();
        let attempt = attempt.as_mut().filter(|x| x.worker == worker)?;
        if let Ok(reply) = reply {
            scheduler
                .peer_loads
                .lock()
                .insert_report(worker, reply.load);
            let used_seconds = match reply.cpu_ms {
                Some(cpu_ms) => f64::from(cpu_ms) / 1e3 / scheduler.get_time_ratio(worker),
                // Its result is on the way.
                None if attempt.used_seconds > 0.0 => self.predict_cpu_seconds(f64::INFINITY),
                None => 0.0,
            };
            attempt.record_progress(used_seconds);
        }
        Some(*attempt)
    }

    /// Returns the index of one of `targets` once it would finish the job well before the latest attempt.
    /// `None` stands for work that this node coordinates, which does not overtake a holder.
    pub async fn find_faster_target(&self, targets: Vec<Option<NodeId>>) -> usize {
        let (scheduler, ticket) = (self.scheduler, self.ticket);
        let nodes = (targets.iter().enumerate()).map_while(|(index, target)| {
            target.filter(|node| index == 0 || !scheduler.failover.is_penalized(*node))
        });
        let nodes = Vec::from_iter(nodes.take(MAX_POLLED_HOLDERS));
        let interval = self.expected_seconds / POLLS_PER_JOB;
        let interval = interval.clamp(POLL_SECONDS_RANGE.0, POLL_SECONDS_RANGE.1);
        loop {
            sleep(Duration::from_secs_f64(interval)).await;
            let Some(attempt) = self.poll_attempt().await else {
                continue;
            };
            let cpu_seconds = self.predict_cpu_seconds(attempt.used_seconds);
            let left_seconds = self.forecast_attempt(attempt, cpu_seconds);
            let is_faster =
                |seconds: f64| STRAGGLER_FACTOR * seconds + STRAGGLER_MARGIN_SECONDS < left_seconds;
            let expected_end = self.samples.0.lock().expected_end;
            let slack = expected_end.map_or(Duration::ZERO, |end| end - Instant::now());
            if !is_faster(cpu_seconds / MIN_SPEEDUP) || left_seconds < slack.as_secs_f64() {
                continue;
            }
            let query_seconds = ticket.state.lock().get_ranked_seconds(self.class.kind);
            let estimate_capacity = |node| scheduler.estimate_capacity(node, ticket, query_seconds);
            if nodes.is_empty() {
                // The provers of a joint piece wait for each other, which only its expected time allows for.
                let is_late = attempt.start.elapsed().as_secs_f64() > self.expected_seconds;
                let has_capacity = !estimate_capacity(scheduler.node).is_saturated;
                match is_late && has_capacity && is_faster(self.expected_seconds) {
                    true => return 0,
                    false => continue,
                }
            }
            let forecast_repetition = async |(index, node): (usize, &NodeId)| {
                scheduler
                    .request_load(*node, Vec::new(), PROBE_MARGIN)
                    .await?;
                let capacity =
                    Some(estimate_capacity(*node)).filter(|x| x.has_spare_core(cpu_seconds))?;
                let job_seconds = cpu_seconds * capacity.slowdown;
                Some((capacity.estimate_deadline(job_seconds, job_seconds), index))
            };
            let forecasts = join_all(nodes.iter().enumerate().map(forecast_repetition)).await;
            let best = (forecasts.into_iter().flatten()).min_by(|x, y| x.0.total_cmp(&y.0));
            if let Some((_, index)) = best.filter(|(seconds, _)| is_faster(*seconds)) {
                scheduler.record_job(nodes[index], ticket, query_seconds, cpu_seconds);
                return index;
            }
        }
    }
}
