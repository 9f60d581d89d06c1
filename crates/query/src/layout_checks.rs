//! A cache of which views can answer a plan. Deciding that is nine tenths of a plan's compilation.

use moka::sync::Cache;
use tallyhouse_ledger::TableHead;
use tallyhouse_materializer::PreparedView;
use tallyhouse_plan::Expr;
use tallyhouse_primitives::Digest;
use tallyhouse_runtime::{Consumer, MemoryPool};
use tallyhouse_schema::ColumnIndex;
use tallyhouse_verifier::CompiledQuery;

const ENTRY_BYTES: usize = 256;

/// The result of [`CompiledQuery::check_layout`], which does not depend on the requester.
type LayoutCheck = Option<Vec<ColumnIndex>>;

/// By the key of a query, and the digest of a layout.
pub struct LayoutChecks(Cache<(Digest, Digest), LayoutCheck>);

impl LayoutChecks {
    /// The cache takes `percent` of [`Consumer::QueryCaches`].
    pub fn new(memory: &MemoryPool, percent: u64) -> Self {
        Self(memory.build_partial_cache(Consumer::QueryCaches, percent, |_, _| ENTRY_BYTES))
    }

    /// Returns [`CompiledQuery::check_layout`] for `query`.
    pub fn bind_query(&self, query: &CompiledQuery) -> impl Fn(&PreparedView) -> LayoutCheck {
        let key = compute_query_key(query);
        move |view| {
            (self.0).get_with((key, view.layout_digest), || {
                query.check_layout(&view.layout)
            })
        }
    }
}

/// Hashes all that `query` is compiled from: its plans, and its table's definition and head. Only the
/// parts that every append changes and that no check reads are removed, so a new field is covered.
fn compute_query_key(query: &CompiledQuery) -> Digest {
    let (table, circuit) = (query.table(), query.circuit());
    let mut head = TableHead {
        version: 0,
        previous: Digest::default(),
        row_count: 0,
        manifest_root: Digest::default(),
        ..table.head.clone()
    };
    let expressions = (circuit.keys.iter().chain(&circuit.sums)).chain([&circuit.plan.filter]);
    let columns = Vec::from_iter(expressions.flat_map(Expr::list_columns));
    (head.dictionaries).retain(|column, _| columns.contains(column));
    let content = (circuit.plan_digest, &table.definition, head);
    Digest::hash_value("tallyhouse/layout-check-key/v4", &content)
}
