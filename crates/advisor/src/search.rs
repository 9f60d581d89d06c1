//! The search for the views that save the most rows for their share of the budget.
//!
//! Each round draws candidates for the demands that are still expensive, varies the chosen views, and repeats a
//! greedy choice among all candidates.

mod candidates;
mod greedy;

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rayon::prelude::*;
use tallyhouse_schema::ColumnIndex;

pub(crate) use self::greedy::Choice;
use crate::{
    model::{
        CostModel, Demand, NEWEST_TIER, Resources, TIER_COUNT, TierCosts, ViewModel, select_least,
    },
    space::IndexSet,
    traffic::Origin,
};

/// Each limit is first worth this share of the cost of all queries.
const INITIAL_PRICE_SHARE: f64 = 0.02;
/// These bound the time and the memory of a search.
const ROUND_COUNT: usize = 8;
const MAX_DRAW_COUNT: usize = 2_000;
const INDEX_DRAW_COUNT: usize = 64;
const MAX_LOG_ITEM_COUNT: f64 = 12_000.0;
const MAX_NODE_ITEM_COUNT: f64 = 5_000.0;

/// A demand of the traffic. Cheap ones are sampled, and each stands for `weight` of them.
struct Item<'a> {
    demand: &'a Demand,
    report: usize,
    weight: f64,
    /// With only the indexes that are not optional.
    base_costs: TierCosts,
}

pub(crate) enum Source {
    /// With its index among the table's automatic views, if it exists.
    View(ViewModel, Option<usize>),
    /// An optional one of the table's indexes.
    Index(usize),
    /// With its key columns.
    NewIndex(Vec<ColumnIndex>),
}

pub(crate) struct Candidate {
    pub source: Source,
    pub resources: Resources,
    /// The items for which it beats their base costs, in ascending order, with its own.
    costs: Vec<(u32, [f32; TIER_COUNT])>,
    /// The most that one report adds to its gain. It is 0 unless it serves more than `f` reports.
    max_reported_gain: f64,
}

pub(crate) struct Search<'a> {
    model: &'a CostModel<'a>,
    /// In ascending order of their reports.
    items: Vec<Item<'a>>,
    /// The indexes of the answerable items by their keys.
    items_by_keys: BTreeMap<IndexSet, Vec<u32>>,
    /// The existing views come first, and then the optional indexes.
    pub candidates: Vec<Candidate>,
    pub existing_count: usize,
    pub limits: Resources,
    /// The gain that all of each limit is worth. It falls for those that are not used up.
    prices: Resources,
    rng: Xoshiro256PlusPlus,
}

impl Source {
    pub fn get_view(&self) -> Option<&ViewModel> {
        match self {
            Self::View(view, _) => Some(view),
            Self::Index(_) | Self::NewIndex(_) => None,
        }
    }

    pub fn get_index_keys<'a>(&'a self, model: &'a CostModel) -> Option<&'a [ColumnIndex]> {
        match self {
            Self::View(..) => None,
            Self::Index(index) => Some(&model.table.indexes[*index].key_columns),
            Self::NewIndex(key_columns) => Some(key_columns),
        }
    }
}

fn sum_costs(costs: &TierCosts) -> f64 {
    costs.iter().sum()
}

fn list_items<'a>(
    model: &'a CostModel,
    optional_indexes: &[usize],
    rng: &mut Xoshiro256PlusPlus,
) -> Vec<Item<'a>> {
    let mut items = Vec::new();
    for query in &model.queries {
        // A view of one branch saves nothing while another must read as many rows as the whole query.
        let scanned = query.branches.iter().filter(|x| !x.is_answerable);
        let is_divided = query.can_split
            && scanned.map(|x| sum_costs(&x.indexed_costs)).sum::<f64>()
                < sum_costs(&query.whole.indexed_costs);
        let demands = if is_divided {
            &query.branches[..]
        } else {
            std::slice::from_ref(&query.whole)
        };
        items.extend(demands.iter().enumerate().map(|(position, demand)| {
            let fixed = (model.table.indexes.iter().enumerate())
                .filter(|x| !optional_indexes.contains(&x.0));
            let scans = fixed.map(|(_, index)| model.estimate_scan(demand, &index.key_columns));
            let mut base_costs = scans.fold(model.estimate_scan(demand, &[]), select_least);
            // The newest rows are never divided.
            base_costs[NEWEST_TIER] *= f64::from(position == 0);
            Item {
                demand,
                report: query.report,
                weight: 1.0,
                base_costs,
            }
        }));
    }
    let get_cost = |item: &Item| sum_costs(&item.demand.indexed_costs);
    let max_item_count = match model.traffic.origin {
        Origin::OwnerLog => MAX_LOG_ITEM_COUNT,
        Origin::Grants | Origin::Coordinators => MAX_NODE_ITEM_COUNT,
    };
    let mut min_cost = 1.0;
    while items
        .iter()
        .map(|x| (get_cost(x) / min_cost).min(1.0))
        .sum::<f64>()
        > max_item_count
    {
        min_cost *= 1.5;
    }
    items.retain_mut(|item| {
        item.weight = (min_cost / get_cost(item)).max(1.0);
        rng.random::<f64>() * item.weight < 1.0
    });
    items
}

/// Returns the optional indexes whose whole gain the model sees. The others supply the boundaries of buckets, or
/// cut runs at the ends of windows.
fn list_optional_indexes(model: &CostModel) -> Vec<usize> {
    let demands = model
        .queries
        .iter()
        .flat_map(|x| x.branches.iter().chain([&x.whole]));
    let (table, bound_columns) = (
        model.table,
        BTreeSet::from_iter(demands.flat_map(|x| &x.bound_columns)),
    );
    let is_needed = |column: &ColumnIndex| bound_columns.contains(column) || table.is_time(*column);
    let is_optional = |index: &usize| {
        let own = &table.indexes[*index];
        own.is_optional
            && model.traffic.justifies_removal(0)
            && !own.key_columns.first().is_some_and(is_needed)
    };
    (0..table.indexes.len()).filter(is_optional).collect()
}

impl<'a> Search<'a> {
    /// Starts with the existing views and the optional indexes as candidates.
    pub fn new(model: &'a CostModel) -> Self {
        let (table, mut rng) = (model.table, Xoshiro256PlusPlus::seed_from_u64(0));
        let optional_indexes = list_optional_indexes(model);
        let items = list_items(model, &optional_indexes, &mut rng);
        let mut items_by_keys = BTreeMap::<_, Vec<_>>::new();
        for (index, item) in (0..).zip(&items).filter(|(_, x)| x.demand.is_answerable) {
            items_by_keys
                .entry(item.demand.keys)
                .or_default()
                .push(index);
        }
        let costs = items
            .iter()
            .map(|x| (x.report, x.weight * sum_costs(&x.demand.indexed_costs)));
        let total_cost = model.traffic.sum_trusted(costs).max(1.0);
        let mut search = Self {
            model,
            items,
            items_by_keys,
            candidates: Vec::new(),
            existing_count: table.views.len() + optional_indexes.len(),
            limits: model.compute_limits(table.indexes.len() - optional_indexes.len()),
            prices: [INITIAL_PRICE_SHARE * total_cost; _],
            rng,
        };
        let views = model.space.existing.iter().zip(&table.views).enumerate();
        let views = views.map(|(index, (cuboid, existing))| {
            let mut view = model.build_view(cuboid.clone());
            if existing.is_derived {
                let padding_count =
                    f64::from(table.segment_count.max(1).ilog2()) * table.count_page_rows();
                view.resources[0] *=
                    (existing.cell_count as f64 / (view.count_cells() + padding_count)).max(1.0);
            }
            Source::View(view, Some(index))
        });
        let sources = Vec::from_iter(views.chain(optional_indexes.into_iter().map(Source::Index)));
        search.candidates = sources
            .into_par_iter()
            .map(|x| search.build_candidate(x))
            .collect();
        search
    }

    fn build_candidate(&self, source: Source) -> Candidate {
        let (model, mut costs) = (self.model, Vec::new());
        // Omitting the items that an index serves better halves the time of a search.
        let is_view = source.get_view().is_some();
        let mut add_costs = |index: u32, own: TierCosts| {
            let Item {
                base_costs, demand, ..
            } = self.items[index as usize];
            let limits = if is_view {
                select_least(demand.indexed_costs, base_costs)
            } else {
                base_costs
            };
            let is_useful = std::iter::zip(own, limits).any(|(cost, limit)| cost < limit);
            costs.extend(
                is_useful.then(|| (index, select_least(own, base_costs).map(|cost| cost as f32))),
            );
        };
        let resources = match &source {
            Source::View(view, _) => {
                let matching = self
                    .items_by_keys
                    .iter()
                    .filter(|(keys, _)| *keys & !view.keys == 0);
                for index in matching.flat_map(|(_, indexes)| indexes) {
                    if let Some(own) = model.estimate_read(self.items[*index as usize].demand, view)
                    {
                        add_costs(*index, own);
                    }
                }
                view.resources
            }
            Source::Index(_) | Source::NewIndex(_) => {
                let key_columns = source.get_index_keys(model).unwrap_or_default();
                (0..).zip(&self.items).for_each(|(x, item)| {
                    add_costs(x, model.estimate_scan(item.demand, key_columns))
                });
                let mut resources = model.estimate_index_resources();
                resources[4] = f64::from(matches!(source, Source::NewIndex(_)));
                resources
            }
        };
        costs.sort_unstable_by_key(|(index, _)| *index);
        let gains = costs.iter().map(|(index, own)| {
            let item = &self.items[*index as usize];
            (
                item.report,
                item.weight * (sum_costs(&item.base_costs) - sum_costs(&own.map(f64::from))),
            )
        });
        Candidate {
            max_reported_gain: model
                .traffic
                .find_trusted_limit(model.traffic.sum_by_report(gains)),
            source,
            resources,
            costs,
        }
    }

    /// The existing candidates keep their indexes.
    pub fn find_best_choice(&mut self) -> Choice {
        let mut choice = self.choose_by_ratio(&self.limits);
        let mut seen = BTreeSet::from_iter(self.model.space.existing.iter().cloned());
        let mut seen_indexes = BTreeSet::new();
        let draw_count = MAX_DRAW_COUNT.min(4 * self.items.len());
        for _ in 0..ROUND_COUNT {
            let mut cuboids = self.draw_cuboids(&choice, draw_count);
            cuboids.retain(|cuboid| seen.insert(cuboid.clone()));
            let mut indexes = self.draw_indexes(&choice, INDEX_DRAW_COUNT);
            indexes.retain(|keys| seen_indexes.insert(keys.clone()));
            let views =
                (cuboids.into_par_iter()).map(|x| Source::View(self.model.build_view(x), None));
            let sources = views.chain(indexes.into_par_iter().map(Source::NewIndex));
            let drawn: Vec<_> = sources.map(|x| self.build_candidate(x)).collect();
            self.remove_weak_candidates(&choice, draw_count);
            (self.candidates).extend(drawn.into_iter().filter(|x| x.max_reported_gain > 0.0));
            choice = self.choose_at_prices();
        }
        choice
    }

    /// Keeps the existing candidates, those of `choice`, and the `count` that are best beside it.
    fn remove_weak_candidates(&mut self, choice: &Choice, count: usize) {
        let indexes = (0..self.candidates.len()).into_par_iter();
        let ratios: Vec<_> = indexes.map(|x| self.compute_ratio(x, choice)).collect();
        let mut sorted = ratios.clone();
        sorted.sort_unstable_by(|left, right| right.total_cmp(left));
        let (min_ratio, mut indexes) = (sorted.get(count).copied().unwrap_or(0.0), 0..);
        self.candidates.retain(|_| {
            (indexes.next()).is_some_and(|x| {
                x < self.existing_count || ratios[x] > min_ratio || choice.chosen.contains(&x)
            })
        });
    }
}
