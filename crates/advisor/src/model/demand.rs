//! Queries in terms of the keys and aggregates of a [`ViewSpace`](crate::space::ViewSpace).

use std::{collections::BTreeMap, sync::Arc};

use tallyhouse_primitives::codec;
use tallyhouse_schema::ColumnIndex;

use super::{CostModel, MAX_FIXED_GROUP_COUNT, NEWEST_TIER, TIER_COUNT, TierCosts, select_least};
use crate::{
    Feature, ObservedQuery, Traffic,
    key::{Boundaries, GROWTH_EXPONENTS},
    observation::{ObservedBranch, convert_to_share},
    space::IndexSet,
};

/// What a whole query, or one of its branches, needs of a view.
pub(crate) struct Demand {
    pub aggregates: IndexSet,
    pub keys: IndexSet,
    pub is_answerable: bool,
    /// One for each of `keys`.
    pub terms: Vec<Term>,
    /// Those of [`ObservedQuery::window_keys`], if views may have them.
    pub window_terms: Option<Vec<Term>>,
    pub restrictions: Vec<PooledRestriction>,
    /// The columns whose boundaries an index must supply.
    pub bound_columns: Vec<ColumnIndex>,
    pub is_filtered_branch: bool,
    pub fixed_group_count: f64,
    /// The rows of each tier that lie in the window.
    pub window_rows: TierCosts,
    /// The newest rows of the table that the window has, and those of them in segments that it has wholly.
    pub window_end: f64,
    pub decided_end: f64,
    /// With all of the table's indexes.
    pub indexed_costs: TierCosts,
}

/// The outcome of a demand's features of one key with each variant of that key.
pub(crate) struct Term {
    pub key: usize,
    pub outcomes: Arc<[Option<Boundaries>]>,
}

pub(crate) struct PooledRestriction {
    pub column: ColumnIndex,
    pub row_share: f64,
    pub range_count: f64,
    /// The terms of [`Variant::power_sums`](crate::key::Variant) that pass, if each range is one value.
    pub cell_weights: [f64; GROWTH_EXPONENTS.len()],
}

pub(crate) struct PooledQuery {
    pub report: usize,
    pub whole: Demand,
    pub can_split: bool,
    /// Without those that a declared view answers.
    pub branches: Vec<Demand>,
}

/// By the encoding of one key's features.
type OutcomeCache = BTreeMap<Vec<u8>, Arc<[Option<Boundaries>]>>;

impl Demand {
    pub fn find_restriction(&self, column: ColumnIndex) -> Option<&PooledRestriction> {
        self.restrictions.iter().find(|x| x.column == column)
    }
}

impl CostModel<'_> {
    pub fn pool_queries(&self, traffic: &Traffic) -> Vec<PooledQuery> {
        let mut cache = OutcomeCache::new();
        Vec::from_iter(traffic.queries.iter().map(|(report, query)| {
            let all = query.list_branches();
            let branches =
                (all.iter().enumerate()).filter(|(x, own)| *x == 0 || !own.has_declared_view);
            let mut demands =
                branches.map(|(x, own)| self.pool_branch(query, own, x > 1, &mut cache));
            PooledQuery {
                report: *report,
                whole: demands.next().expect("the first is the whole query"),
                can_split: all.len() > 1
                    && f64::from(query.details.fixed_group_count) <= MAX_FIXED_GROUP_COUNT,
                branches: demands.collect(),
            }
        }))
    }

    /// Returns `None` if views may not have one of `features`.
    fn pool_features(
        &self,
        features: &[Feature],
        cache: &mut OutcomeCache,
    ) -> Option<(Vec<Term>, IndexSet)> {
        let (keys, aggregates, is_complete) = self.space.divide_features(features);
        let build_term = |(index, own): (usize, Vec<Feature>)| {
            let key = &self.space.keys[index];
            let outcomes = cache.entry(codec::encode(&own)).or_insert_with(|| {
                (key.variants.iter().map(|x| key.find_boundaries(x, &own))).collect()
            });
            outcomes.iter().any(Option::is_some).then(|| Term {
                key: index,
                outcomes: outcomes.clone(),
            })
        };
        let terms = keys.into_iter().map(build_term).collect::<Option<_>>()?;
        is_complete.then_some((terms, aggregates))
    }

    fn pool_branch(
        &self,
        query: &ObservedQuery,
        branch: &ObservedBranch,
        is_filtered_branch: bool,
        cache: &mut OutcomeCache,
    ) -> Demand {
        let (table, lists) = (self.table, branch.features.as_ref());
        let [window_end, decided_end] = [query.window_ppm, query.decided_ppm.min(query.window_ppm)]
            .map(|ppm| convert_to_share(ppm) * table.count_rows());
        let mut window_rows = [0.0; TIER_COUNT];
        for partition in &self.partitions[1] {
            window_rows[partition.tier] +=
                (window_end - partition.start).clamp(0.0, partition.row_count);
        }
        // A stream's open run has no automatic views.
        window_rows[NEWEST_TIER] = (table.count_run_rows() / 2.0).min(window_end / 8.0);
        let restrictions = branch.restrictions.iter().map(|own| {
            let (row_share, range_count) = (
                convert_to_share(own.passing_ppm),
                f64::from(own.range_count.max(1)),
            );
            PooledRestriction {
                column: own.column,
                row_share,
                range_count,
                cell_weights: GROWTH_EXPONENTS
                    .map(|x| range_count * libm::pow(row_share / range_count, x)),
            }
        });
        let bounds = lists.into_iter().flat_map(|[features, _]| features);
        let pooled = lists.and_then(|[features, _]| self.pool_features(features, cache));
        let (is_answerable, (terms, aggregates)) = (pooled.is_some(), pooled.unwrap_or_default());
        let mut demand = Demand {
            aggregates,
            keys: terms.iter().fold(0, |keys, term| keys | 1 << term.key),
            is_answerable,
            terms,
            window_terms: lists.and_then(|[_, keys]| Some(self.pool_features(keys, cache)?.0)),
            restrictions: restrictions.collect(),
            bound_columns: Vec::from_iter(bounds.filter_map(|feature| match feature {
                Feature::Bound(bound) => Some(bound.column),
                _ => None,
            })),
            is_filtered_branch,
            fixed_group_count: query.details.fixed_group_count.into(),
            window_rows,
            window_end,
            decided_end,
            indexed_costs: window_rows,
        };
        let scans =
            (table.indexes.iter()).map(|index| self.estimate_scan(&demand, &index.key_columns));
        demand.indexed_costs = scans.fold(self.estimate_scan(&demand, &[]), select_least);
        demand
    }
}
