//! What the choice of views needs to know of one query.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyhouse_circuit::{
    QueryCircuit,
    split::{Branch, PartId, Split, Thresholds},
};
use tallyhouse_plan::{Expr, QueryPlan, ViewDefinition};
use tallyhouse_primitives::{I256, Identity, codec::Extension};
use tallyhouse_schema::ColumnIndex;
use tallyhouse_verifier::CompiledQuery;
use tallyhouse_views::ViewLayout;

use crate::{
    Feature, RowSample, SegmentDays, build_view_plan, features::convert_to_bounds,
    list_query_features,
};

/// The unit of a share of the table's rows.
const MILLION: f64 = 1e6;
/// These bound the size of a report, and the work of a selection.
const MAX_BRANCH_COUNT: usize = 4;
const MAX_RESTRICTION_COUNT: usize = 8;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObservedQuery {
    pub buyer: Identity,
    #[serde(with = "Extension::<6>")]
    pub details: QueryDetails,
    pub features: Vec<Feature>,
    /// A view without these keys serves only the partitions that lie wholly in the query's window.
    pub window_keys: Vec<Feature>,
    /// The millionths of the table's rows that lie in the window.
    pub window_ppm: u32,
    /// Those of them whose segments lie wholly in it.
    pub decided_ppm: u32,
    /// The millionths of the table's rows that the query reads through its best index.
    pub scan_ppm: u32,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryDetails {
    /// Whether no view can answer the whole query, which then has no features.
    pub needs_split: bool,
    pub restrictions: Vec<Restriction>,
    /// The groups for which a part with a narrower filter has room. It is 0 without suppression.
    pub fixed_group_count: u32,
    /// Empty unless the query can be split by its `FILTER`s. The unfiltered branch is first.
    pub branches: Vec<ObservedBranch>,
}

/// One branch of a query, or all of it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObservedBranch {
    /// As [`ObservedQuery::features`] and [`ObservedQuery::window_keys`], if a view can answer it.
    pub features: Option<[Vec<Feature>; 2]>,
    pub restrictions: Vec<Restriction>,
    pub has_declared_view: bool,
}

/// The condition of a filter on one column, by which sorted rows are pruned.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restriction {
    pub column: ColumnIndex,
    /// The millionths of the rows that pass.
    pub passing_ppm: u32,
    /// The number of ranges of the column's values that pass.
    pub range_count: u16,
}

/// The verdicts of a verifier on the whole query, or on one of its parts.
pub trait ViewSupport {
    /// Returns whether a materialized view that the owner has declared answers it.
    fn has_declared_view(&self, part: Option<&PartId>) -> bool;
    /// Returns whether the automatic view with the plan `view` would answer it.
    fn accepts_view(&self, part: Option<&PartId>, view: QueryPlan) -> bool;
}

/// The segments that the days of a query select.
#[derive(Clone)]
pub struct Window {
    /// The dates and timestamps whose conditions hold for all rows of most of those segments.
    pub columns: Vec<ColumnIndex>,
    /// Their share of all segments.
    pub share: f64,
    /// The share of all segments in which all rows pass the conditions on `columns`.
    pub decided_share: f64,
}

/// Describes the queries of one table.
pub struct Observer<'a> {
    pub sample: &'a RowSample,
    /// Those of the indexes and of the declared materialized views.
    pub layouts: Vec<&'a ViewLayout>,
}

/// The verifier's own check decides which views answer a query or one of its parts.
struct LayoutSupport<'a> {
    query: &'a CompiledQuery,
    layouts: &'a [&'a ViewLayout],
}

pub(crate) fn convert_to_share(ppm: u32) -> f64 {
    (f64::from(ppm.max(1)) / MILLION).min(1.0)
}

/// Returns the number of combinations of the group keys' values, if `circuit` has suppression.
fn count_fixed_groups(circuit: &QueryCircuit) -> u32 {
    let count_values = |key| {
        let bounds = circuit.bounds.bound_expression(key).ok()?;
        let count = bounds.max.checked_sub(bounds.min)?.checked_add(I256::ONE)?;
        u32::try_from(count).ok()?.checked_next_power_of_two()
    };
    let counts = circuit.plan.group_keys.iter().map(count_values);
    let initial_count = u32::from(circuit.plan.suppression.is_some());
    counts.fold(initial_count, |product, count| {
        product.saturating_mul(count.unwrap_or(u32::MAX))
    })
}

impl Observer<'_> {
    /// `segments` are evenly spaced. Returns `None` if a declared materialized view answers `query`.
    pub fn observe_query(
        &self,
        buyer: Identity,
        query: &CompiledQuery,
        segments: &[SegmentDays],
    ) -> Option<ObservedQuery> {
        let describe_segment = |(days, column_days): &SegmentDays| {
            let (filter, days) = (query.filter(), query.list_column_days(*days, column_days));
            let list_decided = || filter.describe_unit(&days).outcomes.into_keys();
            (filter.selects_unit(&days))
                .then(|| list_decided().filter(|x| days.contains_key(x)).collect())
        };
        // Adjacent segments often have the same days.
        let outcomes = (segments.chunk_by(SegmentDays::eq))
            .flat_map(|equal| std::iter::repeat_n(describe_segment(&equal[0]), equal.len()));
        let (window, layouts) = (
            Window::from_segments(&Vec::from_iter(outcomes)),
            &self.layouts,
        );
        let support = LayoutSupport { query, layouts };
        self.observe_circuit(buyer, query.circuit(), &window, &support)
    }

    /// As [`Self::observe_query`], without a table's state.
    pub fn observe_circuit(
        &self,
        buyer: Identity,
        circuit: &QueryCircuit,
        window: &Window,
        support: &impl ViewSupport,
    ) -> Option<ObservedQuery> {
        if window.share == 0.0 || support.has_declared_view(None) {
            return None;
        }
        let indexes = (self.layouts.iter()).filter(|layout| layout.get_rollup().is_none());
        let indexed_columns =
            Vec::from_iter(indexes.filter_map(|x| Some(x.get_keys().first()?.column)));
        let observe_branch = |part: Option<&PartId>, own: &QueryCircuit, window: &Window| {
            let mut features = list_query_features(own, &window.columns)
                .filter(|x| support.accepts_view(part, build_view_plan(x.iter().flatten())));
            if let Some([features, _]) = features.as_mut().filter(|_| circuit.allows_split()) {
                convert_to_bounds(features, own, &indexed_columns);
            }
            ObservedBranch {
                features,
                restrictions: self.list_restrictions(own, window),
                has_declared_view: part.is_some() && support.has_declared_view(part),
            }
        };
        let observe_part = |id: &PartId| {
            let (part, mut window) = (circuit.derive_part(id).ok()?, window.clone());
            if let Branch::Filtered(filter) = id.branch {
                // The segments that lie in the query's window need not pass this condition.
                let columns = circuit.sums[filter].list_columns();
                window.columns.retain(|column| !columns.contains(column));
            }
            Some(observe_branch(Some(id), &part, &window))
        };
        let filters = circuit.list_separable_filters().into_iter();
        let split = Split {
            filters: filters.map(|filter| (filter, Thresholds::new())).collect(),
            ..Split::default()
        };
        let parts = (split.list_parts().ok()).filter(|x| x.len() <= MAX_BRANCH_COUNT);
        let branches = parts.and_then(|x| x.iter().map(observe_part).collect::<Option<Vec<_>>>());
        let whole = observe_branch(None, circuit, window);
        let indexed = (whole.restrictions.iter()).filter(|x| indexed_columns.contains(&x.column));
        let selectivity = indexed.fold(1.0, |least, x| convert_to_share(x.passing_ppm).min(least));
        let details = QueryDetails {
            needs_split: whole.features.is_none(),
            restrictions: whole.restrictions,
            fixed_group_count: count_fixed_groups(circuit),
            branches: branches.unwrap_or_default(),
        };
        let [features, window_keys] = whole.features.unwrap_or_default();
        Some(ObservedQuery {
            buyer,
            details,
            features,
            window_keys,
            window_ppm: (window.share * MILLION) as u32,
            decided_ppm: (window.decided_share * MILLION) as u32,
            scan_ppm: (window.share * selectivity * MILLION) as u32,
        })
    }

    fn list_restrictions(&self, circuit: &QueryCircuit, window: &Window) -> Vec<Restriction> {
        let mut restrictions = Vec::<Restriction>::new();
        for conjunct in circuit.plan.filter.clone().into_conjuncts() {
            if let [column] = *Vec::from_iter(conjunct.list_columns())
                && !window.columns.contains(&column)
                && !matches!(conjunct, Expr::IsValid(_))
                && restrictions.iter().all(|x| x.column != column)
            {
                let (share, range_count) = self.sample.estimate_selectivity(column, &conjunct);
                restrictions.push(Restriction {
                    column,
                    passing_ppm: (share * MILLION) as u32,
                    range_count: range_count.try_into().unwrap_or(u16::MAX),
                });
            }
        }
        restrictions.sort_by_key(|restriction| restriction.passing_ppm);
        restrictions.truncate(MAX_RESTRICTION_COUNT);
        restrictions
    }
}

impl LayoutSupport<'_> {
    fn derive_query(&self, part: Option<&PartId>) -> Option<CompiledQuery> {
        match part {
            Some(id) => self.query.derive_part(id.clone().into()).ok(),
            None => Some(self.query.clone()),
        }
    }
}

impl ViewSupport for LayoutSupport<'_> {
    fn has_declared_view(&self, part: Option<&PartId>) -> bool {
        let mut rollups = self.layouts.iter().filter(|x| x.get_rollup().is_some());
        self.derive_query(part).is_some_and(|query| {
            let checker = query.build_layout_checker();
            rollups.any(|layout| checker.check_layout(layout) == Some(Vec::new()))
        })
    }

    fn accepts_view(&self, part: Option<&PartId>, view: QueryPlan) -> bool {
        let (circuit, definition) = (
            self.query.circuit(),
            ViewDefinition::for_automatic_view(view),
        );
        let layout = ViewLayout::new(circuit.geometry, &circuit.schema, &definition).ok();
        (self.derive_query(part).zip(layout))
            .is_some_and(|(query, layout)| query.check_layout(&layout).is_some())
    }
}

impl ObservedQuery {
    /// Returns the whole query, and then its branches. It drops what exceeds the limits of a report.
    pub(crate) fn list_branches(&self) -> Vec<ObservedBranch> {
        let details = &self.details;
        let whole = ObservedBranch {
            features: (!details.needs_split)
                .then(|| [self.features.clone(), self.window_keys.clone()]),
            restrictions: details.restrictions.clone(),
            has_declared_view: false,
        };
        let branches =
            (details.branches.iter()).filter(|_| details.branches.len() <= MAX_BRANCH_COUNT);
        let mut branches = Vec::from_iter(std::iter::once(whole).chain(branches.cloned()));
        (branches.iter_mut()).for_each(|x| x.restrictions.truncate(MAX_RESTRICTION_COUNT));
        branches
    }
}

impl Window {
    /// `segments` are evenly spaced. Each is `None` if the query skips it, and else has the columns
    /// whose conditions all its rows pass.
    pub fn from_segments(segments: &[Option<Vec<ColumnIndex>>]) -> Self {
        let (selected, mut counts) = (segments.iter().flatten(), BTreeMap::<_, usize>::new());
        selected
            .clone()
            .flatten()
            .for_each(|column| *counts.entry(*column).or_default() += 1);
        let selected_count = selected.count();
        counts.retain(|_, count| 2 * *count >= selected_count);
        let decided = segments
            .iter()
            .flatten()
            .filter(|x| counts.keys().all(|column| x.contains(column)));
        Self {
            decided_share: decided.count() as f64 / segments.len().max(1) as f64,
            columns: counts.into_keys().collect(),
            share: selected_count as f64 / segments.len().max(1) as f64,
        }
    }
}
