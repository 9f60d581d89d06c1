//! Work that runs on this node or on another of its holders, with failover.

use std::{
    cell::Cell,
    collections::BTreeMap,
    convert::identity,
    future::Pending,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{TryFutureExt, TryStreamExt, stream::FuturesUnordered};
use tallyhouse_primitives::{Digest, NodeId};
use tallyhouse_rpc::{ErrorCause, ErrorKind, Router, RpcError};
use tokio::time::Instant;

use super::{
    JobCost, Scheduler, TaskKind, Ticket,
    cost_model::WorkClass,
    messages::{JobId, JobReply, RunJob},
    require_node,
    stalls::Attempts,
    stragglers::JobMonitor,
    timeline::JobTimes,
};

/// Work is late after this time, plus twice the time that it was expected to take.
const HEDGE_MARGIN: Duration = Duration::from_millis(300);
/// Only bounds a leak. A job ends when its client leaves, it stalls, or its worker ignores probes.
pub(crate) const JOB_TIMEOUT: Duration = Duration::from_secs(3_600);

tokio::task_local! {
    static CURRENT_JOB: RunningJob;
}

struct RunningJob {
    kind: TaskKind,
    key: Option<Digest>,
    /// That of its tasks of `kind`.
    cpu_time: Cell<Duration>,
}

pub(crate) struct JobDescription {
    /// Equal for jobs with the same result.
    pub key: Digest,
    pub cost: JobCost,
    /// The nodes that can run the job. Their order should be the same on all coordinators, so that
    /// equal jobs meet one cache.
    pub holders: Vec<NodeId>,
    /// The nodes that are asked only if the holders fail.
    pub fallbacks: Vec<NodeId>,
}

pub(crate) enum JobError {
    /// The worker's output is invalid.
    Forged(String),
    Failed(RpcError),
}

/// The service that jobs belong to.
pub(crate) trait JobService: Send + Sync + Sized + 'static {
    type Query: Send + Sync;

    fn scheduler(&self) -> &Arc<Scheduler>;
    fn get_ticket(query: &Self::Query) -> &Ticket;
    fn encode_request(query: &Self::Query) -> Bytes;

    /// Returns a denial if workers run and cache the jobs of `query`, but do not send their outputs.
    fn check_output_access(_query: &Self::Query) -> Result<(), RpcError> {
        Ok(())
    }

    /// Fails if the state that `query` reads is too old for a job with [`Job::NEEDS_FRESH_HEADER`].
    fn check_query_age(&self, _query: &Self::Query) -> Result<(), RpcError> {
        Ok(())
    }

    /// Checks the encoded `request` of a job that `peer` has sent.
    fn admit_forwarded_query(
        self: &Arc<Self>,
        peer: Option<NodeId>,
        request: Bytes,
    ) -> impl Future<Output = Result<Arc<Self::Query>, RpcError>> + Send;

    /// Runs `job` on its holders until one returns a valid output. Dropping the future cancels it.
    fn obtain_job<J: Job<Service = Self>>(
        self: &Arc<Self>,
        job: Arc<J>,
    ) -> impl Future<Output = Result<J::Checked, RpcError>> + Send {
        dispatch_job(self, job, identity, None::<Pending<_>>)
    }

    /// As [`Self::obtain_job`]. `alternative` yields the same in another way, such as from the job's
    /// parts. It starts once all holders have failed or are late.
    fn obtain_job_or<J: Job<Service = Self>, T: Send>(
        self: &Arc<Self>,
        job: Arc<J>,
        convert: impl Fn(J::Checked) -> T + Send + Sync,
        alternative: impl Future<Output = Result<T, RpcError>> + Send,
    ) -> impl Future<Output = Result<T, RpcError>> + Send {
        dispatch_job(self, job, convert, Some(alternative))
    }
}

type Query<J> = <<J as Job>::Service as JobService>::Query;
type Output<J> = Arc<<<J as Job>::Id as JobId>::Output>;

pub(crate) trait Job: Send + Sync + Sized + 'static {
    /// The kind of the task that [`JobDescription::cost`] estimates.
    const KIND: TaskKind;
    /// Whether workers refuse the job once the header of its query is stale. A job that shows the
    /// coordinator nothing that it may not read anyway can finish a long query instead.
    const NEEDS_FRESH_HEADER: bool = true;
    type Service: JobService;
    type Id: JobId;
    /// An output that this node has verified.
    type Checked: Send;

    fn query(&self) -> &Arc<Query<Self>>;
    fn get_id(&self) -> Self::Id;
    /// It runs on an I/O thread, so an expensive estimate must have been computed before.
    fn describe(&self) -> Result<JobDescription, RpcError>;

    /// Builds the job at a worker.
    fn from_id(
        service: &Arc<Self::Service>,
        query: Arc<Query<Self>>,
        id: Self::Id,
    ) -> impl Future<Output = Result<Arc<Self>, RpcError>> + Send;

    /// Returns whether this node has the output, or is computing it.
    fn is_shared(&self, _service: &Self::Service) -> bool {
        false
    }

    /// Computes the output on this node, or finds it in a cache.
    fn run(
        self: Arc<Self>,
        service: &Arc<Self::Service>,
    ) -> impl Future<Output = Result<Output<Self>, RpcError>> + Send;

    fn check(
        self: Arc<Self>,
        service: &Arc<Self::Service>,
        worker: NodeId,
        output: Output<Self>,
    ) -> impl Future<Output = Result<Self::Checked, JobError>> + Send;
}

impl From<RpcError> for JobError {
    fn from(error: RpcError) -> Self {
        Self::Failed(error)
    }
}

pub(crate) fn compute_hedge_delay(expected_seconds: f64) -> Duration {
    HEDGE_MARGIN + Duration::from_secs_f64((2.0 * expected_seconds).min(JOB_TIMEOUT.as_secs_f64()))
}

/// Returns the outputs of `jobs` in order, or the first error at once. With over 30 futures,
/// `try_join_all` holds an error back until all earlier futures have finished.
pub(crate) async fn join_jobs<T>(
    jobs: Vec<impl Future<Output = Result<T, RpcError>>>,
) -> Result<Vec<T>, RpcError> {
    let pending = FuturesUnordered::new();
    for (index, job) in jobs.into_iter().enumerate() {
        pending.push(job.map_ok(move |output| (index, output)));
    }
    let outputs: BTreeMap<_, _> = pending.try_collect().await?;
    Ok(outputs.into_values().collect())
}

impl Scheduler {
    /// Returns a call for `worker` that carries the rank of `ticket`.
    pub(crate) fn build_job_call<I>(
        &self,
        ticket: &Ticket,
        worker: NodeId,
        request: Bytes,
        id: I,
    ) -> RunJob<I> {
        let time_ratio = self.get_time_ratio(worker);
        let state = ticket.state.lock();
        RunJob {
            request,
            id,
            key: None,
            query_cpu_ms: (state.query_seconds * time_ratio * 1e3) as u32,
            max_backlog_ms: None,
            later_cpu_ms: (state.later_seconds * time_ratio * 1e3) as u32,
            weight: Some(state.weight.to_message()),
        }
    }

    /// Gives `ticket` the rank that `call` carries.
    pub(crate) fn adopt_rank<I>(
        &self,
        ticket: &Ticket,
        coordinator: Option<NodeId>,
        call: &RunJob<I>,
    ) -> Result<(), RpcError> {
        let mut state = ticket.state.lock();
        state.query_seconds = f64::from(call.query_cpu_ms) / 1e3;
        state.later_seconds = f64::from(call.later_cpu_ms) / 1e3;
        if let Some(weight) = call.weight {
            state.weight = (self.waiter_counts).receive_weight(require_node(coordinator)?, weight);
        }
        Ok(())
    }
}

/// Serves jobs of type `J` to other nodes.
pub(crate) fn register_job<J: Job>(router: &Router, service: &Arc<J::Service>) {
    router.register_method(service, serve_job::<J>);
}

async fn serve_job<J: Job>(
    service: Arc<J::Service>,
    peer: Option<NodeId>,
    call: RunJob<J::Id>,
) -> Result<JobReply<<J::Id as JobId>::Output>, RpcError> {
    let query = service
        .admit_forwarded_query(peer, call.request.clone())
        .await?;
    if J::NEEDS_FRESH_HEADER {
        service.check_query_age(&query)?;
    }
    (service.scheduler()).adopt_rank(J::Service::get_ticket(&query), peer, &call)?;
    let job = J::from_id(&service, query.clone(), call.id).await?;
    let result = run_measured(&service, job, call.key, call.max_backlog_ms).await;
    // An exceeded limit depends on the rows, so it is withheld like an output.
    if !result.as_ref().is_err_and(RpcError::is_retryable) {
        J::Service::check_output_access(&query)?;
    }
    let (output, cpu_time) = result?;
    Ok(JobReply {
        output,
        cpu_us: cpu_time.as_micros().try_into().unwrap_or(u32::MAX),
        load: service.scheduler().report_load(),
    })
}

async fn run_measured<J: Job>(
    service: &Arc<J::Service>,
    job: Arc<J>,
    key: Option<Digest>,
    max_backlog_ms: Option<u32>,
) -> Result<(Output<J>, Duration), RpcError> {
    if let Some(max_backlog_ms) = max_backlog_ms.filter(|_| !job.is_shared(service)) {
        (service.scheduler()).check_backlog(J::Service::get_ticket(job.query()), max_backlog_ms)?;
    }
    let run = async {
        Ok((
            job.run(service).await?,
            CURRENT_JOB.with(|job| job.cpu_time.get()),
        ))
    };
    let running = RunningJob {
        kind: J::KIND,
        key,
        cpu_time: Cell::default(),
    };
    CURRENT_JOB.scope(running, run).await
}

pub(super) fn record_task_time(kind: TaskKind, cpu_time: Duration) {
    _ = CURRENT_JOB.try_with(|job| {
        if job.kind == kind {
            job.cpu_time.update(|time| time + cpu_time);
        }
    });
}

/// Returns the key of the job whose work a task of `kind` is, if the caller runs one.
pub(super) fn find_job_key(kind: TaskKind) -> Option<Digest> {
    (CURRENT_JOB.try_with(|job| job.key.filter(|_| job.kind == kind))).ok()?
}

async fn dispatch_job<J: Job, T>(
    service: &Arc<J::Service>,
    job: Arc<J>,
    convert: impl Fn(J::Checked) -> T,
    alternative: Option<impl Future<Output = Result<T, RpcError>>>,
) -> Result<T, RpcError> {
    let (scheduler, ticket) = (service.scheduler(), J::Service::get_ticket(job.query()));
    let description = job.describe()?;
    let placement = scheduler.place_job(ticket, J::KIND, &description).await;
    let mut nodes = placement.nodes;
    for node in description.holders.iter().chain(&description.fallbacks) {
        if !nodes.contains(node) {
            nodes.push(*node);
        }
    }
    let (start, attempt_count) = (Instant::now(), &AtomicU64::new(0));
    let (job, convert, estimate) = (&job, &convert, description.cost.cpu_time);
    let class = WorkClass {
        kind: J::KIND,
        is_job: true,
        shape: ticket.state.lock().shape,
    };
    let monitored = (description.key, class, estimate);
    let monitor = &JobMonitor::new(scheduler, ticket, monitored, placement.expected_seconds);
    // The time of this node's own check is no reason to start another attempt.
    let check_lock = &tokio::sync::Mutex::new(());
    let (failover, delay) = (
        &scheduler.failover,
        compute_hedge_delay(placement.expected_seconds),
    );
    let (attempts, key) = (
        &Attempts::new(scheduler.max_faulty_clusters),
        description.key,
    );
    let stall_timeout = scheduler.stall_timeouts.get_timeout(&key, delay);
    let alternative = alternative.map(|alternative| async move {
        let _pending = attempts.start_attempt();
        monitor.suspend_polls();
        drop(check_lock.lock().await);
        match alternative.await {
            // The holders of a part have confirmed it.
            Err(error)
                if matches!(
                    (error.kind, error.cause),
                    (ErrorKind::OverCapacity, _)
                        | (ErrorKind::Invalid, Some(ErrorCause::MemoryLimit))
                ) =>
            {
                Ok(Err(error))
            }
            result => result.map(Ok),
        }
    });
    let is_withheld = J::Service::check_output_access(job.query()).is_err();
    let holders = &description.holders;
    // Other holders are assumed to have no more memory, so only the alternative can follow this error.
    let (size_error, has_alternative) = (&OnceLock::<RpcError>::new(), alternative.is_some());
    let attempt = |worker| async move {
        drop(check_lock.lock().await);
        if let Some(error) = size_error.get().filter(|_| has_alternative) {
            return Err(error.clone());
        }
        let attempt_index = attempt_count.fetch_add(1, Ordering::Relaxed);
        scheduler.metrics.job_retries.inc_by(attempt_index.min(1));
        let record_failure = |error: &RpcError| {
            tracing::debug!(statement = ticket.log_id, %worker, ?error, "a job's attempt failed");
            if (error.kind, error.cause) == (ErrorKind::NotFound, Some(ErrorCause::MemoryLimit)) {
                _ = size_error.set(error.clone());
            } else if error.kind == ErrorKind::NotFound {
                scheduler.missing_copies.record_failure(holders, worker);
            }
        };
        let max_backlog_ms = (placement.max_backlog_seconds)
            .filter(|_| J::KIND == TaskKind::Piece && ticket.is_refusable())
            // A refused hedge would make the pending attempt count as stalled.
            .filter(|_| !attempts.has_pending_attempt())
            .map(|seconds| (seconds * 1e3) as u32);
        let pending = attempts.start_attempt();
        monitor.start_attempt(worker);
        let (output, cpu_time) = tokio::select! {
            biased;
            result = request_output(service, job, (key, worker), max_backlog_ms) => match result {
                // Another worker would only repeat the job and the denial.
                Err(error) if is_withheld && error.kind == ErrorKind::Denied => return Ok(Err(error)),
                result => result.inspect_err(record_failure)?,
            },
            () = pending.wait_for_stall(stall_timeout), if worker != scheduler.node => {
                failover.report_stall(worker);
                scheduler.stall_timeouts.record_stall(key, start.elapsed());
                return Err(RpcError::unavailable(format!(
                    "node {worker} did not finish a job within {stall_timeout:.0?}, and the other holders failed"
                )));
            }
        };
        let reply_time = Instant::now();
        monitor.suspend_polls();
        let _checking = check_lock.lock().await;
        let checked = match job.clone().check(service, worker, output).await {
            Ok(checked) => checked,
            // This node has no memory for the output, whichever worker sends it.
            Err(JobError::Failed(error)) if error.kind == ErrorKind::Overloaded => {
                return Ok(Err(error));
            }
            Err(JobError::Failed(error)) => return Err(error),
            Err(JobError::Forged(reason)) => {
                scheduler.failover.report_forgery(worker);
                return Err(RpcError::unavailable(format!(
                    "node {worker} returned an invalid result: {reason}"
                )));
            }
        };
        if !cpu_time.is_zero() {
            monitor.record_cpu_time(worker, cpu_time);
        }
        let times = JobTimes {
            worker,
            attempt_index,
            cpu_time,
            check_time: reply_time.elapsed(),
            total_time: start.elapsed(),
        };
        (ticket.state.lock().timeline).record_job(times, attempt_count.load(Ordering::Relaxed));
        tracing::debug!(
            statement = ticket.log_id,
            kind = ?J::KIND,
            %worker,
            attempt_index,
            is_cached = cpu_time.is_zero(),
            estimate_ms = estimate.as_millis(),
            cpu_ms = cpu_time.as_millis(),
            predicted_ms = (placement.expected_seconds * 1e3) as u64,
            total_ms = start.elapsed().as_millis(),
            "obtained a job"
        );
        Ok(Ok(convert(checked)))
    };
    let find_free_hedge = |targets| monitor.find_faster_target(targets);
    let result = match alternative {
        Some(_) => {
            failover
                .call_hedged_or(nodes, delay, attempt, alternative, find_free_hedge)
                .await
        }
        None => {
            failover
                .call_with_free_hedges(nodes, delay, None, attempt, find_free_hedge)
                .await
        }
    };
    result.map_err(|errors| match failover.find_confirmed_refusal(&errors) {
        Some(refusal) => refusal.clone(),
        // With fewer clusters, none of them need be honest.
        None if errors.iter().all(|x| x.kind == ErrorKind::OverCapacity)
            && let Some(error) = errors.get(scheduler.max_faulty_clusters) =>
        {
            error.clone()
        }
        None => RpcError::unavailable(format!("no node ran a {:?} job: {errors:?}", J::KIND)),
    })?
}

async fn request_output<J: Job>(
    service: &Arc<J::Service>,
    job: &Arc<J>,
    (key, worker): (Digest, NodeId),
    max_backlog_ms: Option<u32>,
) -> Result<(Output<J>, Duration), RpcError> {
    let scheduler = service.scheduler();
    Ok(if worker == scheduler.node {
        run_measured(service, job.clone(), Some(key), max_backlog_ms).await?
    } else {
        let (request, id) = (J::Service::encode_request(job.query()), job.get_id());
        let ticket = J::Service::get_ticket(job.query());
        let weight = ticket.state.lock().weight.clone();
        let call = RunJob {
            key: Some(key),
            max_backlog_ms,
            ..scheduler.build_job_call(ticket, worker, request, id)
        };
        let reply = tokio::select! {
            biased;
            reply = scheduler.pool.call(worker, &call, JOB_TIMEOUT) => reply?,
            never = scheduler.forward_weight(worker, &weight, call.weight) => never,
        };
        scheduler
            .peer_loads
            .lock()
            .insert_report(worker, reply.load);
        (reply.output, Duration::from_micros(reply.cpu_us.into()))
    })
}
