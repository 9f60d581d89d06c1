//! The exchange of an index's commitments among the holders of a segment.
//!
//! One holder computes them, and the others check them against their own rows. A holder that is
//! down, slow or wrong costs time only: the next one in rank computes them.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use tallyhouse_ledger::{StateReader, TableId, UnitId, ViewId};
use tallyhouse_primitives::{Digest, Level, NodeId};
use tallyhouse_rpc::{Rpc, RpcError};

use crate::{Materializer, ViewCommitments, service::LocalView};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a holder that failed a call or a check is not asked.
const FAILURE_BACKOFF: Duration = Duration::from_secs(15);
/// After each such interval in which nothing arrives, one more holder is passed over.
const RANK_DELAY: Duration = Duration::from_secs(2);
/// The longest wait that progress on other indexes excuses.
const MAX_EXCUSED_WAIT: Duration = Duration::from_secs(120);
pub(crate) const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Returns the node's commitments to a view of a unit, or `None` if it has not derived them yet.
/// Only holders and replicas of the unit's segment may call it.
#[derive(Serialize, Deserialize)]
pub struct GetViewCommitments(TableId, UnitId, ViewId);

impl Rpc for GetViewCommitments {
    const METHOD: &'static str = "/tallyhouse.v1.Views/GetCommitments";
    const MAX_RESPONSE_BYTES: usize = 16 << 20;
    const MAX_CONCURRENT_REQUESTS: usize = 64;
    const REQUIRES_NODE_KEY: bool = true;
    type Response = Option<ViewCommitments>;
}

/// What a node does next about a view that it lacks.
pub(crate) enum Step {
    Compute,
    Check(NodeId, ViewCommitments),
    Wait,
}

/// One task's waits for other holders.
pub(crate) struct Exchange {
    /// By file id, when the wait began and when to ask again.
    waits: HashMap<Digest, (Instant, Instant)>,
    failure_times: HashMap<NodeId, Instant>,
    /// When this node last got an index without passing over a holder that was still working.
    progress_time: Instant,
}

impl Materializer {
    pub(crate) async fn serve_commitments(
        self: Arc<Self>,
        peer: Option<NodeId>,
        GetViewCommitments(table, unit, view): GetViewCommitments,
    ) -> Result<Option<ViewCommitments>, RpcError> {
        let state = self.context.chain.get_fresh()?.state.clone();
        let Some((table, unit)) = state.get_table(table).zip(state.get_unit(table, unit)) else {
            return Ok(None);
        };
        let segment = (unit.id).get_segment(state.genesis().geometry(), table.id);
        if !peer.is_some_and(|peer| state.list_assigned_nodes(segment).contains(&peer)) {
            return Err(RpcError::denied(format!(
                "the caller is not assigned to segment {segment}"
            )));
        }
        let (unit, views) = (unit.clone(), self.list_views(&state, &table));
        let read_commitments = move || {
            let view = views.iter().find(|other| other.id == view)?;
            Some(self.read_view(&unit, view)?.list_commitments())
        };
        let result = tokio::task::spawn_blocking(read_commitments).await;
        result.map_err(RpcError::internal)
    }
}

impl Exchange {
    pub fn new() -> Self {
        Self {
            waits: HashMap::new(),
            failure_times: HashMap::new(),
            progress_time: Instant::now(),
        }
    }

    pub fn is_waiting(&self, local: &LocalView) -> bool {
        (self.waits.get(&local.file_id)).is_some_and(|(_, poll_time)| *poll_time > Instant::now())
    }

    /// Forgets the waits that ended without a result, such as for a dropped view.
    pub fn prune_waits(&mut self) {
        (self.waits).retain(|_, (_, poll_time)| poll_time.elapsed() < MAX_EXCUSED_WAIT);
    }

    pub fn record_failure(&mut self, holder: NodeId) {
        self.failure_times.insert(holder, Instant::now());
    }

    pub async fn choose_step(&mut self, service: &Materializer, local: &LocalView) -> Step {
        // Other views cost little more to compute than to check, and queries wait for them.
        if local.unit.id.level != Level::Segment || local.view.layout.get_rollup().is_some() {
            return Step::Compute;
        }
        let wait = self.waits.remove(&local.file_id);
        let start = wait.map_or_else(Instant::now, |(start, _)| start);
        let unexcused = (start.max(self.progress_time).elapsed())
            .max(start.elapsed().saturating_sub(MAX_EXCUSED_WAIT));
        let max_pending_count = unexcused.as_millis() / RANK_DELAY.as_millis();
        let request = GetViewCommitments(local.table, local.unit.id, local.view.id);
        let mut pending_count = 0;
        for holder in list_sources(service, local) {
            if (self.failure_times.get(&holder)).is_some_and(|x| x.elapsed() < FAILURE_BACKOFF) {
                continue;
            }
            let call = service.context.pool.call(holder, &request, CALL_TIMEOUT);
            match call.await {
                Ok(Some(commitments)) => {
                    self.progress_time = Instant::now();
                    return Step::Check(holder, commitments);
                }
                Ok(None) if local.is_attested() || pending_count < max_pending_count => {
                    pending_count += 1;
                }
                Ok(None) => {
                    let delay = (start.elapsed() / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
                    (self.waits).insert(local.file_id, (start, Instant::now() + delay));
                    return Step::Wait;
                }
                Err(error) => {
                    tracing::debug!(%holder, %error, "cannot get the commitments of a view");
                    self.record_failure(holder);
                }
            }
        }
        if pending_count == 0 {
            self.progress_time = Instant::now();
        }
        Step::Compute
    }
}

/// Returns the holders that rank before this node, or all others if the view is attested.
fn list_sources(service: &Materializer, local: &LocalView) -> Vec<NodeId> {
    let state = &service.context.chain.get_latest().state;
    let segment = (local.unit.id).get_segment(state.genesis().geometry(), local.table);
    let holders = state.get_holders(segment);
    let mut nodes = holders.map_or_else(Vec::new, |holders| holders.nodes.clone());
    // Consecutive views start at consecutive holders, which spreads one segment's work evenly.
    let offset = Digest::hash_value("tallyhouse/view-source/v1", &segment).0[0];
    let rotation = (usize::from(offset) + local.view.id.0 as usize) % nodes.len().max(1);
    nodes.rotate_left(rotation);
    match nodes.iter().position(|node| *node == service.context.node) {
        Some(rank) if local.is_attested() => drop(nodes.remove(rank)),
        Some(rank) => nodes.truncate(rank),
        None => {}
    }
    nodes
}
