//! The rows that this node's proofs have read, from which an owner chooses its views, and the state of those.

use std::sync::Arc;

use moka::sync::Cache;
use parking_lot::Mutex;
use tallyhouse_ledger_types::{StateReader, TableId};
use tallyhouse_plan::Expr;
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::{
    RpcError,
    messages::{
        health::{GetViewHealth, ViewHealth},
        usage::{ListScanUsage, ScanShape, ScanUsage},
    },
};
use tallyhouse_runtime::build_lru_cache;
use tallyhouse_verifier::CompiledQuery;

use crate::Materializer;

const MAX_SHAPE_COUNT: u64 = 4_096;

pub(crate) struct UsageLog(Cache<(TableId, ScanShape), Arc<Mutex<ScanUsage>>>);

impl UsageLog {
    pub fn new() -> Self {
        Self(build_lru_cache(MAX_SHAPE_COUNT))
    }
}

impl Materializer {
    /// Records a proof for `query` that reads `row_count` rows.
    pub fn record_scan(&self, query: &CompiledQuery, row_count: u64) {
        *self.generations.last_scan_time.lock() = Some(std::time::Instant::now());
        let plan = query.circuit().plan();
        let mut shape = ScanShape {
            filter_columns: plan.filter.list_columns(),
            group_columns: plan
                .group_keys
                .iter()
                .flat_map(Expr::list_columns)
                .collect(),
        };
        (shape.filter_columns).retain(|column| query.filter().restricts_column(*column));
        let total = self
            .usage
            .0
            .get_with((query.table().id, shape), Arc::default);
        total.lock().add_usage(ScanUsage {
            proof_count: 1,
            row_count,
        });
    }

    pub(crate) async fn get_view_health(
        self: Arc<Self>,
        _peer: Option<NodeId>,
        _call: GetViewHealth,
    ) -> Result<ViewHealth, RpcError> {
        let backlog_count = self.get_queue(false).backlog.get() + self.generations.backlog.get();
        Ok(ViewHealth {
            stored_bytes: self.files.stored_bytes.get() as u64,
            backlog_count: backlog_count as u64,
        })
    }

    pub(crate) async fn list_scan_usage(
        self: Arc<Self>,
        _peer: Option<NodeId>,
        ListScanUsage(request): ListScanUsage,
    ) -> Result<Vec<(ScanShape, ScanUsage)>, RpcError> {
        (request.verify_signature(self.context.genesis.network_id())).map_err(RpcError::denied)?;
        let (table, state) = (
            request.message.table,
            &self.context.chain.get_latest().state,
        );
        let access = state.get_access(table, request.signer);
        if request.message.node != self.context.node || !access.is_some_and(|x| x.is_owner) {
            return Err(RpcError::denied(format!(
                "the request must be signed by the owner of table {table} for node {}",
                self.context.node
            )));
        }
        let entries = self.usage.0.iter().filter(|(key, _)| key.0 == table);
        Ok(Vec::from_iter(
            entries.map(|(key, total)| (key.1.clone(), *total.lock())),
        ))
    }
}
