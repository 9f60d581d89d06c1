//! The job that proves one piece on several nodes of a cluster. See `journal/joint-pieces.md`.
//!
//! The *leader* receives the job, and calls each *follower*. Any failure ends the attempt on all of them,
//! and the coordinator then obtains the shares as separate pieces.

mod session;
mod share;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::{try_join, try_join_all};
use tallyhouse_circuit::merge::joint::MAX_SHARE_COUNT;
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::{Router, RpcError};

pub use self::session::Sessions;
use super::{CheckedPiece, LocalPiece, PieceTask};
use crate::{
    admission::AdmittedQuery,
    messages::{JointPieceId, ProveShare, ProvedPiece},
    scheduler::{
        JOB_TIMEOUT, Job, JobCost, JobDescription, JobError, JobService, TaskKind, register_job,
    },
    service::QueryService,
    units::PieceUnits,
};

/// The nodes that prove a joint piece. The last one is the leader.
pub struct Team {
    pub nodes: Vec<NodeId>,
    /// One for each node.
    pub shares: Vec<PieceUnits>,
    pub expected_time: Duration,
}

/// A task that has a [`PieceTask::team`].
pub struct JointJob {
    task: Arc<PieceTask>,
    team: Arc<Team>,
}

impl Team {
    fn from_id(
        service: &QueryService,
        query: &AdmittedQuery,
        id: &JointPieceId,
    ) -> Result<Self, RpcError> {
        let nodes = Vec::from_iter(id.shares.iter().map(|(node, _)| *node));
        let unit_ids = Vec::from_iter(id.shares.iter().flat_map(|(_, piece)| &piece.0));
        if !query.compiled.table().head.get_rules().has_joint_pieces
            || !(2..=MAX_SHARE_COUNT).contains(&nodes.len())
            || nodes
                .iter()
                .any(|node| node.cluster != service.node.cluster)
            || BTreeSet::from_iter(&nodes).len() < nodes.len()
            || BTreeSet::from_iter(&unit_ids).len() < unit_ids.len()
        {
            return Err(RpcError::invalid(format!(
                "a joint piece needs format 4, and 2 to {MAX_SHARE_COUNT} disjoint shares on distinct nodes of one cluster"
            )));
        }
        let shares = id
            .shares
            .iter()
            .map(|x| PieceUnits::from_id(service, query, &x.1));
        Ok(Self {
            nodes,
            shares: shares.collect::<Result<_, _>>()?,
            expected_time: Duration::from_millis(id.expected_ms.into()),
        })
    }

    fn get_id(&self) -> JointPieceId {
        let pieces = self.shares.iter().map(PieceUnits::get_id);
        JointPieceId {
            shares: self.nodes.iter().copied().zip(pieces).collect(),
            expected_ms: self.expected_time.as_millis() as u32,
        }
    }
}

impl QueryService {
    pub(crate) fn register_joint_pieces(self: &Arc<Self>, router: &Router) {
        register_job::<JointJob>(router, self);
        router.register_method(self, Self::follow_leader);
        router.register_method(self, async |service: Arc<Self>, peer, call| {
            service.joint_sessions.receive_message(peer, call).await
        });
    }

    /// Proves a piece as the leader of `team`. Returns it with its size in bytes.
    pub(super) async fn lead_team(
        self: Arc<Self>,
        query: Arc<AdmittedQuery>,
        team: Arc<Team>,
    ) -> Result<(LocalPiece, usize), RpcError> {
        let request = Self::encode_request(&query);
        let call = ProveShare {
            session: rand::random(),
            coordinator: query.request.message.coordinator,
            job: (self.scheduler).build_job_call(&query.ticket, self.node, request, team.get_id()),
        };
        let followers = team.nodes.iter().filter(|node| **node != self.node);
        let calls = Vec::from_iter(followers.map(|node| self.pool.call(*node, &call, JOB_TIMEOUT)));
        let prove = |channel| {
            try_join(
                self.prove_share(&query, &team, channel),
                try_join_all(calls),
            )
        };
        let outcome = self.run_session(call.session, &team, prove).await;
        let outcome = outcome.and_then(|(piece, _)| piece.ok_or_else(share::report_invalid_proof));
        outcome.map_err(|error| {
            self.metrics.failed_joint_proofs.inc();
            tracing::info!(statement = query.ticket.log_id, %error, "abandoned a joint piece");
            // This kind brings the leader no penalty, so its share can go to it again.
            RpcError::overloaded(format!("the joint proof failed: {error}"))
        })
    }

    /// Answers [`ProveShare`]. The other provers see unmasked values, so they must have this operator.
    async fn follow_leader(
        self: Arc<Self>,
        peer: Option<NodeId>,
        call: ProveShare,
    ) -> Result<(), RpcError> {
        let leader = call.job.id.shares.last().map(|(node, _)| *node);
        if peer != leader.filter(|x| x.cluster == self.node.cluster && *x != self.node) {
            return Err(RpcError::denied(
                "only the leader of a joint piece in the same cluster may request a share",
            ));
        }
        let (coordinator, request) = (Some(call.coordinator), call.job.request.clone());
        let query = self.admit_forwarded_query(coordinator, request).await?;
        self.scheduler
            .adopt_rank(&query.ticket, coordinator, &call.job)?;
        let team = Arc::new(Team::from_id(&self, &query, &call.job.id)?);
        self.delay_if_slow().await;
        let prove = |channel| self.prove_share(&query, &team, channel);
        self.run_session(call.session, &team, prove).await.map(drop)
    }
}

impl JointJob {
    pub fn for_task(task: &Arc<PieceTask>) -> Option<Arc<Self>> {
        let (task, team) = (task.clone(), task.team.clone()?);
        Some(Arc::new(Self { task, team }))
    }
}

impl Job for JointJob {
    const KIND: TaskKind = TaskKind::Piece;
    type Service = QueryService;
    type Id = JointPieceId;
    type Checked = Arc<CheckedPiece>;

    fn query(&self) -> &Arc<AdmittedQuery> {
        &self.task.query
    }

    fn get_id(&self) -> JointPieceId {
        self.team.get_id()
    }

    fn describe(&self) -> Result<JobDescription, RpcError> {
        Ok(JobDescription {
            holders: Vec::from_iter(self.team.nodes.last().copied()),
            fallbacks: Vec::new(),
            ..self.task.describe()?
        })
    }

    async fn from_id(
        service: &Arc<QueryService>,
        query: Arc<AdmittedQuery>,
        id: JointPieceId,
    ) -> Result<Arc<Self>, RpcError> {
        service.delay_if_slow().await;
        let team = Arc::new(Team::from_id(service, &query, &id)?);
        if team.nodes.last() != Some(&service.node) {
            return Err(RpcError::invalid(
                "the last share must be that of the called node",
            ));
        }
        let ticket = query.ticket.clone();
        let build = move || {
            let piece = PieceUnits::unite(team.shares.clone());
            let mut task = PieceTask::new(&query, piece, JobCost::default())?;
            task.team = Some(team.clone());
            Ok(Arc::new(Self {
                task: task.into(),
                team,
            }))
        };
        (service
            .scheduler
            .run_task(&ticket, TaskKind::Plan, JobCost::SHORT, build))
        .await?
    }

    fn is_shared(&self, service: &QueryService) -> bool {
        self.task.is_shared(service)
    }

    async fn run(
        self: Arc<Self>,
        service: &Arc<QueryService>,
    ) -> Result<Arc<ProvedPiece>, RpcError> {
        self.task.clone().run(service).await
    }

    async fn check(
        self: Arc<Self>,
        service: &Arc<QueryService>,
        worker: NodeId,
        proved: Arc<ProvedPiece>,
    ) -> Result<Self::Checked, JobError> {
        self.task.clone().check(service, worker, proved).await
    }
}
