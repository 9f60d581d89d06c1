//! The estimated cost of a query with each view, and of storing and deriving that view.
//!
//! Costs of queries are in units of the time to prove one row of the table.

mod demand;
mod size;

use self::size::Partition;
use tallyhouse_schema::ColumnIndex;

pub(crate) use self::{
    demand::{Demand, PooledQuery},
    size::{Resources, ViewModel},
};
use crate::{
    TableProfile, Traffic,
    key::Boundaries,
    space::{IndexSet, ViewSpace},
};

/// The rows fall into *tiers*, each of which a query reads through its own view: partitions of several runs,
/// smaller partitions, and the newest rows, which have only indexes.
pub(crate) const TIER_COUNT: usize = 3;
pub(crate) const NEWEST_TIER: usize = 2;
const CELL_COST: f64 = 1.5;
/// Each of these costs as much as this many pages, for its proofs and its bytes in the answer.
const PAGES_PER_PART: f64 = 32.0;
/// Each run has other holders, and so adds a piece.
const PAGES_PER_RUN: f64 = 96.0;
const PAGES_PER_PARTITION: f64 = 4.0;
const PAGES_PER_RANGE: f64 = 4.0;
const PAGES_PER_INDEX_RANGE: f64 = 8.0;
/// Under fixed classes, each possible group of each piece costs as much as this many rows.
const ROWS_PER_FIXED_GROUP: f64 = 4.0;
/// A part with room for more groups may exceed the memory of a job.
const MAX_FIXED_GROUP_COUNT: f64 = 131_072.0;

pub(crate) type TierCosts = [f64; TIER_COUNT];

pub(crate) struct CostModel<'a> {
    pub table: &'a TableProfile<'a>,
    pub traffic: &'a Traffic<'a>,
    pub space: ViewSpace,
    /// Those of a view without a date, and of one with a date. The newest come first.
    partitions: [Vec<Partition>; 2],
    pub queries: Vec<PooledQuery>,
}

impl<'a> CostModel<'a> {
    pub fn new(table: &'a TableProfile, traffic: &'a Traffic) -> Self {
        let mut model = Self {
            table,
            traffic,
            space: ViewSpace::new(table, traffic),
            partitions: Partition::list_all(table),
            queries: Vec::new(),
        };
        model.queries = model.pool_queries(traffic);
        model
    }

    fn estimate_part_cost(&self) -> f64 {
        PAGES_PER_PART * self.table.count_page_rows()
    }

    /// Returns the fixed cost of reading a run, for each of its rows.
    fn estimate_run_share(&self) -> f64 {
        PAGES_PER_RUN * self.table.count_page_rows() / self.table.count_run_rows()
    }

    /// Returns the cost of a part that reads `row_count` rows, and has room for `group_count` groups.
    fn add_fixed_groups(&self, row_count: f64, group_count: f64) -> f64 {
        let piece_count = 1.0 + row_count / self.table.count_segment_rows();
        row_count + ROWS_PER_FIXED_GROUP * row_count.min(group_count * piece_count)
    }

    /// Returns the costs of `demand` through an index that is sorted by `key_columns`, or through none.
    pub fn estimate_scan(&self, demand: &Demand, key_columns: &[ColumnIndex]) -> TierCosts {
        let range_rows = PAGES_PER_INDEX_RANGE * self.table.count_page_rows();
        std::array::from_fn(|tier| {
            let sorted_rows = match tier {
                NEWEST_TIER => self.table.count_segment_rows(),
                _ => self.table.count_run_rows(),
            };
            let (mut share, mut range_count, mut least) = (1.0, 1.0, 1.0f64);
            // An index that is not sorted by the day next reads all days of a run at the start of the window.
            let edge_rows = (self.table.count_rows() - demand.window_end).min(sorted_rows / 2.0);
            let edge_factor = 1.0 + edge_rows.max(0.0) / demand.window_end;
            for (index, column) in key_columns.iter().enumerate() {
                let Some(restriction) = demand.find_restriction(*column) else {
                    break;
                };
                share *= restriction.row_share;
                range_count *= restriction.range_count;
                let is_day_next = key_columns
                    .get(index + 1)
                    .is_none_or(|x| self.table.is_time(*x));
                let read_share = if is_day_next {
                    share
                } else {
                    share * edge_factor
                };
                least = least.min(read_share + range_count * range_rows / sorted_rows);
            }
            let run_share = f64::from(tier != NEWEST_TIER) * self.estimate_run_share();
            (least + run_share) * demand.window_rows[tier]
        })
    }

    /// Returns the costs of `demand` with `view`, if that can answer it. A tier that it lacks costs infinitely much.
    pub fn estimate_read(&self, demand: &Demand, view: &ViewModel) -> Option<TierCosts> {
        let has_all = |own: IndexSet, expected: IndexSet| expected & !own == 0;
        (demand.is_answerable
            && has_all(view.keys, demand.keys)
            && has_all(view.aggregates, demand.aggregates))
        .then_some(())?;
        let mut boundaries = Boundaries::default();
        for term in &demand.terms {
            let own = term.outcomes[view.get_variant(term.key)?]?;
            boundaries.count += own.count;
            boundaries.row_share += own.row_share;
        }
        let has_fixed_groups = boundaries.count > 0.0 || demand.is_filtered_branch;
        let group_count = demand.fixed_group_count * f64::from(has_fixed_groups);
        (group_count <= MAX_FIXED_GROUP_COUNT).then_some(())?;
        let has_window_keys = (demand.window_terms.as_ref()).is_some_and(|terms| {
            (terms.iter()).all(|x| {
                view.get_variant(x.key)
                    .is_some_and(|own| x.outcomes[own].is_some())
            })
        });
        let mut costs = [f64::INFINITY; TIER_COUNT];
        for (tier, cost) in costs.iter_mut().enumerate().take(NEWEST_TIER) {
            let read = view.select_partitions(demand, tier, has_window_keys);
            if read.partition_count == 0.0 {
                continue;
            }
            let boundary_rows = read.table_rows
                * (f64::from(boundaries.row_share)
                    + f64::from(boundaries.count) * self.estimate_run_share());
            let part_cost = match tier {
                0 => self.estimate_part_cost() + ROWS_PER_FIXED_GROUP * group_count,
                _ => 0.0,
            };
            let cells = CELL_COST * self.estimate_cells(demand, view, &read);
            *cost = self.add_fixed_groups(cells + boundary_rows, group_count)
                + f64::from(boundaries.count) * part_cost
                + demand.indexed_costs[tier]
                    * (1.0 - read.table_rows / demand.window_rows[tier]).max(0.0);
        }
        Some(costs)
    }

    /// Returns the cells that remain of the partitions `read` after pruning by the best prefix of the sort keys,
    /// with the equivalent of their ranges.
    fn estimate_cells(
        &self,
        demand: &Demand,
        view: &ViewModel,
        read: &size::ReadPartitions,
    ) -> f64 {
        let page_rows = self.table.count_page_rows();
        let (mut cell_count, mut prefix_count) = (read.cell_count, read.partition_count);
        let mut least = cell_count + page_rows * prefix_count;
        for key in &view.sort_keys {
            let restriction = demand.find_restriction(key.column);
            let (range_count, value_count) = match restriction {
                Some(own) => {
                    cell_count *= (own.cell_weights[view.growth] / key.power_sum).min(1.0);
                    (own.range_count, own.range_count)
                }
                None if key.is_time => {
                    cell_count *= read.window_cell_count / read.cell_count;
                    let day_count = read.table_rows / self.table.count_day_rows();
                    (1.0, key.value_count + day_count / read.partition_count)
                }
                None => (key.value_count, key.value_count),
            };
            let range_rows = (1.0
                + PAGES_PER_RANGE * (prefix_count * range_count / read.partition_count - 1.0))
                * page_rows;
            least = least.min(cell_count + range_rows * read.partition_count);
            prefix_count *= value_count;
        }
        least + PAGES_PER_PARTITION * page_rows * read.partition_count
    }

    /// Returns the least cost of `query`, whole or in parts, with `views` and the indexes with `index_keys`.
    pub fn estimate_query(
        &self,
        query: &PooledQuery,
        views: &[&ViewModel],
        index_keys: &[&[ColumnIndex]],
    ) -> f64 {
        let estimate_demand = |demand: &Demand| {
            let scans = index_keys
                .iter()
                .map(|keys| self.estimate_scan(demand, keys));
            let reads = views
                .iter()
                .filter_map(|view| self.estimate_read(demand, view));
            scans
                .chain(reads)
                .fold(self.estimate_scan(demand, &[]), select_least)
        };
        let whole = estimate_demand(&query.whole);
        let branches = Vec::from_iter(query.branches.iter().map(estimate_demand));
        let sum_tier = |tier: usize| branches.iter().map(|costs| costs[tier]).sum::<f64>();
        let whole_cost = whole.iter().sum();
        match query.can_split {
            false => whole_cost,
            true => {
                let divided = (0..NEWEST_TIER).map(|tier| sum_tier(tier).min(whole[tier]));
                let part_costs = self.estimate_part_cost() * branches.len().max(1) as f64;
                (divided.sum::<f64>() + whole[NEWEST_TIER] + part_costs).min(whole_cost)
            }
        }
    }
}

pub(crate) fn select_least(left: TierCosts, right: TierCosts) -> TierCosts {
    std::array::from_fn(|tier| left[tier].min(right[tier]))
}
