//! What the scheduler knows of one query.

use std::{
    collections::HashMap,
    hash::{DefaultHasher, Hash, Hasher},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tallyhouse_ledger_types::TableId;
use tallyhouse_primitives::{Digest, Identity, Signed};
use tallyhouse_rpc::messages::query::QueryRequest;
use tokio::time::Instant;

use super::{
    TaskKind, fairness::Account, placement::Placement, stragglers::JobSamples, timeline::Timeline,
    weight::Weight,
};

/// For this long after a query's admission, workers may refuse its pieces for their backlog.
const REFUSAL_PERIOD: Duration = Duration::from_secs(2);

/// One query at one node.
pub struct Ticket {
    /// Unique in the process.
    pub(super) id: u64,
    /// The number by which the logs of all nodes name the request.
    pub log_id: u32,
    pub(super) accounts: [Account; 2],
    pub(super) arrival: Instant,
    /// For a client's hedge, how long the client had waited for other coordinators at `arrival`.
    pub(super) client_wait: Duration,
    /// Whether the client says that an earlier request of its statement has been answered.
    pub(super) is_continuation: bool,
    pub(super) state: Mutex<TicketState>,
}

#[derive(Default)]
pub(super) struct TicketState {
    pub shape: u64,
    pub weight: Weight,
    /// The corrected CPU time of the query's missing jobs and its later steps.
    pub query_seconds: f64,
    /// That of the later steps alone.
    pub later_seconds: f64,
    /// The uncorrected estimate of the final step with which the query was admitted.
    pub final_estimate: Option<Duration>,
    pub admitted_at: Option<Instant>,
    /// If only the final step needs a proof, the time by which the query's admission expects its start.
    pub start_deadline: Option<Instant>,
    /// The CPU time of the merges that have begun, which the estimate of the later steps may have missed.
    merge_seconds: f64,
    /// The measured CPU time of its tasks on this node.
    pub used_time: Duration,
    /// By the key of each job.
    pub placements: HashMap<Digest, Placement>,
    pub timeline: Timeline,
    samples: HashMap<TaskKind, Arc<JobSamples>>,
}

impl TicketState {
    /// Returns the cost by which the query's tasks of `kind` are ranked. The steps after the pieces
    /// come sooner, but those of a large scan must not precede small scans.
    pub fn get_ranked_seconds(&self, kind: TaskKind) -> f64 {
        match kind {
            TaskKind::Plan => 0.0,
            // A result holds memory while it waits, and its query's header ages.
            TaskKind::Check => (self.query_seconds / 4.0).min(1.0),
            TaskKind::Final => self
                .later_seconds
                .max(self.get_ranked_seconds(TaskKind::Check)),
            TaskKind::Piece | TaskKind::Summary => self.query_seconds,
            _ => self.later_seconds.max(self.query_seconds / 4.0),
        }
    }

    pub fn add_merge(&mut self, cpu_seconds: f64) {
        self.merge_seconds += cpu_seconds;
        self.later_seconds = self.later_seconds.max(self.merge_seconds);
    }
}

impl Ticket {
    pub fn new(requester: Identity, table: TableId, log_id: u32) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Self {
            id: NEXT_ID.fetch_add(1, Ordering::Relaxed),
            log_id,
            accounts: [Account::Key(requester), Account::Table(table)],
            arrival: Instant::now(),
            client_wait: Duration::ZERO,
            is_continuation: false,
            state: Mutex::default(),
        }
    }

    pub fn for_request(request: &Signed<QueryRequest>) -> Self {
        let log_id = request.message.get_statement_id();
        Self::new(request.signer, request.message.table, log_id)
    }

    pub fn with_client_wait(mut self, client_wait: Duration) -> Self {
        self.client_wait = client_wait;
        self.state.get_mut().weight.is_hedge = !client_wait.is_zero();
        self
    }

    /// Gives the placement of an admitted job to the one that replaces it.
    pub fn move_placement(&self, old_key: Digest, new_key: Digest) {
        let placements = &mut self.state.lock().placements;
        if let Some(placement) = placements.remove(&old_key) {
            placements.insert(new_key, placement);
        }
    }

    pub fn with_continuation(mut self, is_continuation: bool) -> Self {
        self.is_continuation = is_continuation;
        self.state.get_mut().weight.is_continuation = is_continuation;
        self
    }

    /// Queries of one `shape` share the corrections of their estimates.
    pub fn set_shape(&self, shape: impl Hash) {
        let mut hasher = DefaultHasher::new();
        shape.hash(&mut hasher);
        self.state.lock().shape = hasher.finish();
    }

    /// Returns whether the admitted query is a scan whose refusal would still waste little. Cheaper
    /// queries add little load between two reports.
    pub fn is_refusable(&self) -> bool {
        let state = self.state.lock();
        !self.is_continuation
            && state.query_seconds > super::MIN_SCAN_SECONDS
            && state
                .admitted_at
                .is_some_and(|time| time.elapsed() < REFUSAL_PERIOD)
    }

    pub(super) fn get_samples(&self, kind: TaskKind) -> Arc<JobSamples> {
        self.state.lock().samples.entry(kind).or_default().clone()
    }

    /// Returns the name of each stage that has ended, and its duration in whole milliseconds.
    pub fn list_stages(&self) -> Vec<(String, Duration)> {
        let round_down = |time: Duration| Duration::from_millis(time.as_millis() as u64);
        let state = self.state.lock();
        let stages = state.timeline.iter_stages();
        Vec::from_iter(stages.map(|(name, time)| (name.into(), round_down(time))))
    }

    pub fn end_stage(&self, name: &'static str) {
        (self.state.lock().timeline.stage_ends).push((name, self.arrival.elapsed()));
    }
}
