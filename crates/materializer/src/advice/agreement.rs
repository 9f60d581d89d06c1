//! The rounds in which `f + 2` coordinators certify a change of a table's automatic views.
//!
//! The proposer of a round decides only which `f` reports to omit, and which recent segment is the sample.
//! No node keeps state for another, so a faulty proposer costs one round.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{
    StreamExt,
    stream::{self, FuturesUnordered},
};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tallyhouse_advisor::TrafficReport;
use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{Certificate, NodeSigned, Record, TableId, UnitId, ViewSelection};
use tallyhouse_primitives::{NodeId, Signable, Signature, codec};
use tallyhouse_rpc::{Rpc, RpcError};

use super::inputs::needs_initial_views;
use crate::{Materializer, generations::run_on_pool};

/// A round lasts this many release intervals.
const ROUND_INTERVAL_COUNT: u64 = 16;
/// A report serves selections for this many blocks, which also limits the life of those.
const REPORT_LIFETIME_BLOCKS: u64 = 1_000;
pub(super) const MAX_REPORT_BYTES: usize = 256 << 10;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct TableTraffic {
    table: TableId,
    expires_at_height: u64,
    report: TrafficReport,
}

impl Signable for TableTraffic {
    const NAMESPACE: &'static str = "tallyhouse/table-traffic/v4";
}

/// Only the table's coordinators call it. A buyer may send its queries to any of them.
#[derive(Serialize, Deserialize)]
pub(super) struct ReportTraffic(TableId);

impl Rpc for ReportTraffic {
    const METHOD: &'static str = "/tallyhouse.v1.Views/ReportTraffic";
    const MAX_RESPONSE_BYTES: usize = 2 * MAX_REPORT_BYTES;
    const REQUIRES_NODE_KEY: bool = true;
    type Response = NodeSigned<TableTraffic>;
}

/// Returns the node's signature on the selection that it computes, unless that changes nothing.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SignViewSelection {
    table: TableId,
    expires_at_height: u64,
    sample_segment: UnitId,
    /// In ascending order of their clusters.
    reports: Vec<NodeSigned<TableTraffic>>,
}

impl Rpc for SignViewSelection {
    const METHOD: &'static str = "/tallyhouse.v1.Views/SignViewSelection";
    const MAX_REQUEST_BYTES: usize = 16 << 20;
    const MAX_CONCURRENT_REQUESTS: usize = 4;
    const REQUIRES_NODE_KEY: bool = true;
    type Response = Option<Signature>;
}

fn authorize_selector(state: &State, table: TableId, node: Option<NodeId>) -> Result<(), RpcError> {
    match node.is_some_and(|node| state.list_view_selectors(table).contains(&node)) {
        true => Ok(()),
        false => Err(RpcError::denied(format!(
            "node {node:?} does not choose views of table {table}"
        ))),
    }
}

fn count_required_reports(state: &State, table: TableId) -> usize {
    let (node_count, membership) = (state.list_view_selectors(table).len(), state.membership());
    (node_count.saturating_sub(membership.max_faulty_clusters())).max(membership.append_quorum())
}

impl SignViewSelection {
    fn accepts_report(&self, state: &State, signed: &NodeSigned<TableTraffic>) -> bool {
        let TableTraffic {
            table,
            expires_at_height,
            report,
        } = &signed.message;
        *table == self.table
            && *expires_at_height >= self.expires_at_height
            && report.queries.len() <= TrafficReport::MAX_QUERY_COUNT
            && codec::encode(report).len() <= MAX_REPORT_BYTES
            && authorize_selector(state, self.table, Some(signed.node)).is_ok()
            && signed.verify(state.genesis(), state.membership()).is_ok()
    }

    fn check_reports(&self, state: &State) -> Result<(), RpcError> {
        let min_count = count_required_reports(state, self.table);
        let is_valid = self.reports.len() >= min_count
            && self
                .reports
                .is_sorted_by(|left, right| left.node.cluster < right.node.cluster)
            && self
                .reports
                .iter()
                .all(|report| self.accepts_report(state, report));
        is_valid.then_some(()).ok_or_else(|| {
            RpcError::invalid(format!(
                "the request has {} reports, expected valid ones of at least {min_count} clusters in ascending order",
                self.reports.len()
            ))
        })
    }
}

impl Materializer {
    pub(super) async fn report_traffic(
        self: Arc<Self>,
        peer: Option<NodeId>,
        ReportTraffic(table): ReportTraffic,
    ) -> Result<NodeSigned<TableTraffic>, RpcError> {
        let (context, block) = (&self.context, self.context.chain.get_fresh()?);
        authorize_selector(&block.state, table, peer)?;
        let mut report = self.traffic.build_report(table);
        while codec::encode(&report).len() > MAX_REPORT_BYTES {
            report.queries.drain(..report.queries.len().div_ceil(2));
            report.duration_s /= 2;
        }
        let message = TableTraffic {
            table,
            expires_at_height: block.height() + REPORT_LIFETIME_BLOCKS,
            report,
        };
        Ok(NodeSigned::sign(
            &context.genesis,
            context.node,
            &context.key,
            message,
        ))
    }

    async fn evaluate_request(
        self: &Arc<Self>,
        request: SignViewSelection,
    ) -> Result<Option<ViewSelection>, RpcError> {
        let (service, state) = (self.clone(), self.context.chain.get_fresh()?.state.clone());
        run_on_pool(&self.traffic.selection_thread, move || {
            request.check_reports(&state)?;
            let SignViewSelection {
                table,
                expires_at_height,
                sample_segment,
                reports,
            } = request;
            let mut units = service.list_sample_segments(&state, table).into_iter();
            let segment = units
                .find(|unit| unit.id == sample_segment)
                .ok_or_else(|| {
                    RpcError::not_found(format!(
                        "the node has no replicated segment {sample_segment:?}"
                    ))
                })?;
            let reports = Vec::from_iter(reports.iter().map(|signed| &signed.message.report));
            Ok(service.compute_selection(&state, table, &segment, &reports, expires_at_height))
        })
        .await
    }

    pub(super) async fn sign_view_selection(
        self: Arc<Self>,
        peer: Option<NodeId>,
        request: SignViewSelection,
    ) -> Result<Option<Signature>, RpcError> {
        let context = &self.context;
        authorize_selector(&context.chain.get_fresh()?.state, request.table, peer)?;
        let selection = self.evaluate_request(request).await?;
        Ok(selection.map(|x| context.key.sign_detached(context.genesis.network_id(), &x)))
    }

    pub(super) async fn run_selection_rounds(self: Arc<Self>) {
        let (chain, node) = (&self.context.chain, self.context.node);
        let round_ms =
            ROUND_INTERVAL_COUNT * chain.genesis().parameters().release_interval_ms.max(1);
        loop {
            let now_ms = chain.clock().now_ms();
            tokio::time::sleep(Duration::from_millis(round_ms - now_ms % round_ms)).await;
            let state = chain.get_latest().state.clone();
            let large_tables = state
                .list_table_ids()
                .filter(|x| needs_initial_views(&state, *x));
            large_tables.for_each(|table| self.traffic.add_table(table));
            for table in self
                .traffic
                .retain_tables(|x| state.list_view_selectors(x).contains(&node))
            {
                let nodes = state.list_view_selectors(table);
                if nodes[(now_ms / round_ms).wrapping_add(table.0) as usize % nodes.len()] == node
                    && let Err(error) = self.propose_selection(table, nodes).await
                {
                    tracing::debug!(%table, %error, "a round of choosing views failed");
                }
            }
        }
    }

    async fn propose_selection(
        self: &Arc<Self>,
        table: TableId,
        nodes: Vec<NodeId>,
    ) -> Result<(), RpcError> {
        let block = self.context.chain.get_fresh()?;
        let Some(segment) = self.choose_sample_segment(&block.state, table) else {
            return Ok(());
        };
        let mut request = SignViewSelection {
            table,
            expires_at_height: block.height() + REPORT_LIFETIME_BLOCKS / 2,
            sample_segment: segment.id,
            reports: Vec::new(),
        };
        let (peers, call) = (&self.generations.peers, &ReportTraffic(table));
        let call_node = |node| async move {
            peers
                .call_node(node, call)
                .await
                .ok()
                .filter(|x| x.node == node)
        };
        let mut responses = FuturesUnordered::from_iter(nodes.into_iter().map(call_node));
        let (start, mut timeout) = (Instant::now(), Duration::MAX);
        while let Ok(Some(report)) = tokio::time::timeout(timeout, responses.next()).await {
            let report = report.filter(|x| request.accepts_report(&block.state, x));
            request.reports.extend(report);
            // Each further report may take as long again as the required ones.
            if request.reports.len() >= count_required_reports(&block.state, table) {
                timeout = timeout.min(start.elapsed());
            }
        }
        drop(responses);
        request.reports.sort_by_key(|report| report.node);
        let Some(selection) = self.evaluate_request(request.clone()).await? else {
            return Ok(());
        };
        let (added_count, removed_count) =
            (selection.added_plans.len(), selection.removed_views.len());
        let certificate = self.certify_selection(&request, selection).await?;
        tracing::info!(%table, added_count, removed_count, "certified a selection of automatic views");
        self.context
            .chain
            .submit_record(Record::ViewSelection(certificate))
            .await
    }

    async fn certify_selection(
        &self,
        request: &SignViewSelection,
        message: ViewSelection,
    ) -> Result<Certificate<ViewSelection>, RpcError> {
        let (genesis, membership) = (&self.context.genesis, self.context.chain.get_membership());
        let mut nodes = Vec::from_iter(request.reports.iter().map(|report| report.node));
        nodes.shuffle(&mut rand::rng());
        let call_node =
            |node| async move { (node, self.generations.peers.call_node(node, request).await) };
        let (quorum, mut signatures) = (membership.append_quorum(), Vec::new());
        let mut responses = stream::iter(nodes).map(call_node).buffer_unordered(quorum);
        while signatures.len() < quorum {
            let (node, response) = responses.next().await.ok_or_else(|| {
                RpcError::unavailable(format!(
                    "{} nodes signed, expected {quorum}",
                    signatures.len()
                ))
            })?;
            if let Ok(Some(signature)) = response
                && membership
                    .verify_node_signature(genesis, node, &message, &signature)
                    .is_ok()
            {
                signatures.push((node, signature));
            }
        }
        Ok(Certificate {
            message,
            signatures,
        })
    }
}
