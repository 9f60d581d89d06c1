//! The change of a table's views that its traffic justifies.

use rayon::prelude::*;
use tallyhouse_ledger_types::{MAX_AUTOMATIC_PLAN_BYTES, MAX_TRANSACTION_BYTES};
use tallyhouse_plan::QueryPlan;
use tallyhouse_primitives::codec;
use tallyhouse_schema::ColumnIndex;

use crate::{
    TableProfile, Traffic,
    model::{CostModel, PooledQuery, Resources},
    search::{Choice, Search, Source},
    traffic::Origin,
};

/// Views are added only if that removes this share of the remaining cost.
const MIN_IMPROVEMENT: f64 = 0.1;
/// Coordinators choose without one in this many queries, and measure the improvement on those.
const VALIDATION_INTERVAL: usize = 4;
/// They add no view while more than one in this many remain to be derived.
const PENDING_DIVISOR: usize = 4;
/// The estimates change with each sample, so existing views may exceed each limit by this share of its
/// total.
const LIMIT_TOLERANCES: Resources = [0.15, 0.5, 1.0, 0.0, 0.0];
/// The added plans fit one record.
const MAX_ADDED_BYTES: usize = MAX_TRANSACTION_BYTES * 7 / 8;

#[derive(Debug, Default, PartialEq)]
pub struct ViewChange {
    /// The best come first.
    pub added: Vec<QueryPlan>,
    /// Increasing indexes into [`TableProfile::views`].
    pub removed: Vec<usize>,
    /// Increasing indexes into [`TableProfile::indexes`].
    pub removed_indexes: Vec<usize>,
    /// The key columns of each.
    pub added_indexes: Vec<Vec<ColumnIndex>>,
    /// The estimated bytes of all views and indexes afterwards, in percent of the rows' bytes.
    pub stored_percent: f64,
}

impl ViewChange {
    pub fn is_empty(&self) -> bool {
        self.added.is_empty()
            && self.removed.is_empty()
            && self.added_indexes.is_empty()
            && self.removed_indexes.is_empty()
    }
}

/// Adds the existing views that `choice` lacks while they fit `limits`, the smallest first.
fn keep_existing_views(
    search: &Search,
    choice: &mut Choice,
    view_count: usize,
    limits: &Resources,
) {
    let mut indexes = Vec::from_iter(0..view_count);
    indexes.sort_by_key(|index| search.candidates[*index].resources[0] as u64);
    (indexes.into_iter()).for_each(|index| choice.add_candidate(search, index, limits));
}

fn list_removed_indexes(search: &Search, choice: &Choice) -> Vec<usize> {
    let candidates = search.candidates[..search.existing_count]
        .iter()
        .enumerate();
    Vec::from_iter(
        candidates.filter_map(|(position, candidate)| match candidate.source {
            Source::Index(index) if !choice.chosen.contains(&position) => Some(index),
            Source::Index(_) | Source::NewIndex(_) | Source::View(..) => None,
        }),
    )
}

/// Returns the cost of each of `queries` after `choice`.
fn estimate_costs(
    model: &CostModel,
    search: &Search,
    choice: &Choice,
    queries: &[PooledQuery],
) -> Vec<f64> {
    let sources = choice.chosen.iter().map(|x| &search.candidates[*x].source);
    let views = Vec::from_iter(sources.clone().filter_map(Source::get_view));
    let removed = list_removed_indexes(search, choice);
    let indexes = model
        .table
        .indexes
        .iter()
        .enumerate()
        .filter(|(x, _)| !removed.contains(x));
    let index_keys = Vec::from_iter(
        indexes
            .map(|(_, index)| &index.key_columns[..])
            .chain(sources.filter_map(|x| x.get_index_keys(model))),
    );
    (queries
        .par_iter()
        .map(|x| model.estimate_query(x, &views, &index_keys)))
    .collect()
}

/// Returns the views to add to those of `table`, and those to remove. It takes up to a few seconds, on the
/// current Rayon pool.
pub fn select_views(table: &TableProfile, traffic: &Traffic) -> ViewChange {
    let (mut training, mut validation) = (traffic.clone(), traffic.clone());
    let is_automatic = traffic.origin == Origin::Coordinators;
    if is_automatic && !table.views.is_empty() {
        let queries = traffic.queries.iter().copied().enumerate();
        let (held_out, others): (Vec<_>, Vec<_>) =
            queries.partition(|x| x.0 % VALIDATION_INTERVAL == 0);
        [validation.queries, training.queries] =
            [held_out, others].map(|x| x.into_iter().map(|y| y.1).collect());
    }
    let model = CostModel::new(table, &training);
    let (mut search, view_count) = (Search::new(&model), table.views.len());
    let pending_count = table.views.iter().filter(|view| !view.is_derived).count();
    let may_add = !is_automatic || pending_count * PENDING_DIVISOR <= view_count;
    let totals = model.compute_limits(0);
    let loose_limits = std::array::from_fn(|x| search.limits[x] + totals[x] * LIMIT_TOLERANCES[x]);
    let mut choice = search.choose_by_ratio(&loose_limits);
    if is_automatic && !(may_add && traffic.justifies_removal(view_count)) {
        keep_existing_views(&search, &mut choice, view_count, &loose_limits);
    }
    if may_add {
        let queries = model.pool_queries(&validation);
        let costs = estimate_costs(&model, &search, &choice, &queries);
        let mut best = search.find_best_choice();
        // A view serves queries until those that replace it are derived.
        if is_automatic {
            keep_existing_views(&search, &mut best, view_count, &search.limits);
        }
        let new_costs = estimate_costs(&model, &search, &best, &queries);
        let sum_trusted = |get_value: &dyn Fn(usize) -> f64| {
            traffic.sum_trusted(
                queries
                    .iter()
                    .enumerate()
                    .map(|(x, query)| (query.report, get_value(x))),
            )
        };
        let [saving, loss] =
            [1.0, -1.0].map(|sign| sum_trusted(&|x| (sign * (costs[x] - new_costs[x])).max(0.0)));
        choice = match saving - loss > MIN_IMPROVEMENT * sum_trusted(&|x| costs[x]) {
            true => best,
            false => choice,
        };
    }
    describe_change(&model, &search, &choice)
}

fn describe_change(model: &CostModel, search: &Search, choice: &Choice) -> ViewChange {
    let plans = choice
        .chosen
        .iter()
        .filter_map(|x| match &search.candidates[*x].source {
            Source::View(view, None) => Some(model.space.build_plan(&view.cuboid)),
            Source::View(_, Some(_)) | Source::Index(_) | Source::NewIndex(_) => None,
        });
    let mut total_bytes = 0;
    let plans = plans.filter(|plan| {
        let byte_count = codec::encode(plan).len();
        total_bytes += byte_count;
        byte_count <= MAX_AUTOMATIC_PLAN_BYTES && total_bytes <= MAX_ADDED_BYTES
    });
    let (table, [row_bytes, declared_bytes]) = (model.table, model.estimate_fixed_bytes());
    let fixed_index_count = table.indexes.len() + table.views.len() - search.existing_count;
    let index_bytes = fixed_index_count as f64 * model.estimate_index_resources()[0];
    ViewChange {
        added: plans.collect(),
        added_indexes: choice
            .chosen
            .iter()
            .filter_map(|x| match &search.candidates[*x].source {
                Source::NewIndex(keys) => Some(keys.clone()),
                Source::View(..) | Source::Index(_) => None,
            })
            .collect(),
        removed: Vec::from_iter((0..table.views.len()).filter(|x| !choice.chosen.contains(x))),
        removed_indexes: list_removed_indexes(search, choice),
        stored_percent: 100.0 * (declared_bytes + index_bytes + choice.used[0]) / row_bytes,
    }
}

/// Returns the cost of each query of `traffic` with the views and indexes of `table`, in rows of the table.
pub fn estimate_scanned_rows(table: &TableProfile, traffic: &Traffic) -> Vec<f64> {
    let model = CostModel::new(table, traffic);
    let views = Vec::from_iter(
        model
            .space
            .existing
            .iter()
            .map(|x| model.build_view(x.clone())),
    );
    let (views, indexes) = (Vec::from_iter(&views), table.indexes.iter());
    let index_keys = Vec::from_iter(indexes.map(|index| &index.key_columns[..]));
    (model
        .queries
        .par_iter()
        .map(|x| model.estimate_query(x, &views, &index_keys)))
    .collect()
}
