//! A cache of which views can answer a plan. Deciding that is nine tenths of a plan's compilation.

use moka::sync::Cache;
use tallyhouse_ledger::{TableHead, ViewId};
use tallyhouse_materializer::PreparedView;
use tallyhouse_plan::Expr;
use tallyhouse_primitives::Digest;
use tallyhouse_runtime::{Consumer, MemoryPool};
use tallyhouse_schema::ColumnIndex;
use tallyhouse_verifier::CompiledQuery;

const ENTRY_BYTES: usize = 256;

/// The result of [`CompiledQuery::check_layout`], which does not depend on the requester.
type LayoutCheck = Option<Vec<ColumnIndex>>;

pub struct LayoutChecks(Cache<(Digest, ViewId), LayoutCheck>);

impl LayoutChecks {
    /// The cache takes `percent` of [`Consumer::QueryCaches`].
    pub fn new(memory: &MemoryPool, percent: u64) -> Self {
        Self(memory.build_partial_cache(Consumer::QueryCaches, percent, |_, _| ENTRY_BYTES))
    }

    /// Returns [`CompiledQuery::check_layout`] for `query`. Its results outlast the versions of the
    /// table that add no day, and no dictionary entry to the plan's columns.
    pub fn bind_query(&self, query: &CompiledQuery) -> impl Fn(&PreparedView) -> LayoutCheck {
        let mut head = TableHead {
            version: 0,
            previous: Digest::default(),
            row_count: 0,
            manifest_root: Digest::default(),
            ..query.table().head.clone()
        };
        let circuit = query.circuit();
        let expressions = (circuit.keys.iter().chain(&circuit.sums)).chain([&circuit.plan.filter]);
        let columns = Vec::from_iter(expressions.flat_map(Expr::list_columns));
        head.dictionaries
            .retain(|column, _| columns.contains(column));
        let content = (circuit.plan_digest, head);
        let key = Digest::hash_value("tallyhouse/layout-check-key/v2", &content);
        move |view| (self.0).get_with((key, view.id), || query.check_layout(&view.layout))
    }
}
