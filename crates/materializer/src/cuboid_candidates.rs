//! The few of a table's hundreds of cuboids whose layouts are worth checking against a query.

use std::{collections::BTreeSet, sync::Arc};

use tallyhouse_circuit::Rollup;
use tallyhouse_ledger::State;
use tallyhouse_plan::{AggregateFunction, Expr};
use tallyhouse_primitives::I256;
use tallyhouse_schema::{ColumnIndex, Layout, VectorIndex};
use tallyhouse_verifier::CompiledQuery;

use crate::{Materializer, PreparedView};

/// Each leading sort key that the filter restricts is assumed to leave one in this many pages.
const KEY_SELECTIVITY_DIVISOR: f64 = 8.0;
/// A segment that a cuboid lacks is assumed to cost one in this many of its pages.
const SCAN_SHARE_DIVISOR: f64 = 8.0;

/// A cuboid without a query's thresholds answers it only if the bounds of the column decide them, so few such are
/// checked.
const MAX_UNLIKELY_CANDIDATES: usize = 2;

/// The columns that are compared with constants, each with the first value of a range.
type Thresholds = BTreeSet<(ColumnIndex, I256)>;

/// What the rollup of a view reads.
#[derive(Debug, Default)]
pub(crate) struct RollupColumns {
    /// Those with a key vector.
    vector_keys: BTreeSet<ColumnIndex>,
    /// Those, and the columns of its buckets.
    keys: BTreeSet<ColumnIndex>,
    /// Those, and the columns of its sums and extremes.
    stored: BTreeSet<ColumnIndex>,
    /// Those of its buckets and sums.
    thresholds: Thresholds,
}

/// Columns that each cuboid has that answers a query. They omit times, which the days of a partition can decide.
pub struct RequiredColumns {
    keys: BTreeSet<ColumnIndex>,
    aggregated: BTreeSet<ColumnIndex>,
    thresholds: Thresholds,
}

fn list_thresholds<'a>(expressions: impl Iterator<Item = &'a Expr>) -> Thresholds {
    let mut thresholds = Thresholds::new();
    for expression in expressions {
        expression.visit_nodes(&mut |node| {
            if let Expr::Step(operand, function) = node
                && let Expr::Value(column) = **operand
            {
                thresholds.extend(function.iter_steps().map(|(start, _)| (column, start)));
            }
        });
    }
    thresholds
}

impl RollupColumns {
    pub fn new(table: &Layout, rollup: &Rollup) -> Self {
        let is_key = |vector: &VectorIndex| rollup.key_vectors.contains(vector);
        let columns = (0..).zip(table.columns());
        let columns = columns.filter(|(_, column)| column.list_vectors().iter().any(is_key));
        let vector_keys = BTreeSet::from_iter(columns.map(|(index, _)| index));
        let (buckets, summands) = (&rollup.computed.buckets, &rollup.summands);
        let keys = &vector_keys | &buckets.iter().flat_map(Expr::list_columns).collect();
        let extremes = rollup.computed.extremes.iter().map(|(_, column)| *column);
        let aggregated = summands.iter().flat_map(Expr::list_columns).chain(extremes);
        Self {
            stored: &keys | &aggregated.collect(),
            thresholds: list_thresholds(buckets.iter().chain(summands)),
            vector_keys,
            keys,
        }
    }
}

fn is_time(query: &CompiledQuery, column: ColumnIndex) -> bool {
    let column = query.table().definition.schema.get_column(column);
    column.is_none_or(|x| x.data_type.ticks_per_day().is_some())
}

fn list_value_columns<'a>(
    query: &CompiledQuery,
    expressions: impl Iterator<Item = &'a Expr>,
) -> BTreeSet<ColumnIndex> {
    let mut columns = BTreeSet::new();
    for expression in expressions {
        expression.visit_nodes(&mut |node| {
            if let Expr::Value(column) = node {
                columns.extend(Some(*column).filter(|x| !is_time(query, *x)));
            }
        });
    }
    columns
}

impl RequiredColumns {
    pub fn new(query: &CompiledQuery) -> Self {
        let (circuit, plan) = (query.circuit(), query.circuit().plan());
        let extremes = (plan.aggregates.iter())
            .filter(|x| matches!(x.function, AggregateFunction::Min | AggregateFunction::Max));
        let aggregated = circuit.sums.iter().chain(extremes.map(|x| &x.argument));
        let keys = plan.group_keys.iter().chain([&plan.filter]);
        let mut thresholds = list_thresholds(keys.clone().chain(&circuit.sums));
        thresholds.retain(|(column, _)| !is_time(query, *column));
        Self {
            thresholds,
            keys: list_value_columns(query, keys),
            aggregated: list_value_columns(query, aggregated),
        }
    }

    /// This also holds for the cuboid of any part of the query.
    pub fn has_keys(&self, view: &PreparedView) -> bool {
        self.keys.is_subset(&view.columns.keys)
    }

    pub fn has_all(&self, view: &PreparedView) -> bool {
        self.has_keys(view) && self.aggregated.is_subset(&view.columns.stored)
    }

    fn has_thresholds(&self, view: &PreparedView) -> bool {
        let own = &view.columns;
        (self.thresholds.iter())
            .all(|x| own.vector_keys.contains(&x.0) || own.thresholds.contains(x))
    }
}

/// Returns `None` if `view` has no generation.
fn estimate_pages(state: &State, query: &CompiledQuery, view: &PreparedView) -> Option<u64> {
    let table = query.table().id;
    let generations = state.list_generations(table, view.id);
    let keys = (view.layout.get_keys().iter()).filter(|key| !is_time(query, key.column));
    let key_count = (keys.take_while(|key| query.filter().restricts_column(key.column))).count();
    let divisor = KEY_SELECTIVITY_DIVISOR.powi(key_count as i32);
    let (mut page_count, mut segment_count, mut start) = (0.0, 0, u32::MAX);
    let mut by_end = Vec::from_iter(generations.iter().map(|x| (x.id.segments, x.page_count)));
    by_end.sort_unstable_by_key(|(segments, _)| (segments.end, segments.count_segments()));
    // Each generation follows those within it.
    for (segments, pages) in by_end.into_iter().rev() {
        if segments.end <= start {
            page_count += 1.0 + f64::from(pages) / divisor;
            (segment_count, start) = (segment_count + segments.count_segments(), segments.start);
        }
    }
    let other_count = state
        .count_numbered_segments(table)
        .saturating_sub(segment_count);
    let segment_pages = query.circuit().geometry().fanout().pow(2) as f64 / SCAN_SHARE_DIVISOR;
    (segment_count > 0).then(|| (page_count + f64::from(other_count) * segment_pages) as u64)
}

impl Materializer {
    /// Returns the cuboids with generations that have the columns of `query`, the cheapest by estimate first. All
    /// nodes get the same from one `state`.
    pub fn list_cuboid_candidates(
        &self,
        state: &State,
        query: &CompiledQuery,
    ) -> Vec<Arc<PreparedView>> {
        let cuboids = self.list_cuboids(state, query.table());
        if cuboids.is_empty() {
            return Vec::new();
        }
        let columns = RequiredColumns::new(query);
        let candidates = cuboids.iter().filter(|view| columns.has_all(view));
        let mut priced =
            Vec::from_iter(candidates.filter_map(|x| Some((estimate_pages(state, query, x)?, x))));
        priced.sort_by_key(|(page_count, _)| *page_count);
        let views = priced.into_iter().map(|(_, view)| view.clone());
        let (mut likely, unlikely): (Vec<_>, Vec<_>) =
            views.partition(|x| columns.has_thresholds(x));
        likely.extend(unlikely.into_iter().take(MAX_UNLIKELY_CANDIDATES));
        likely
    }
}
