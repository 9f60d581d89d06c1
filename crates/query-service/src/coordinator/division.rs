//! The choice of a query's [split](tallyhouse_circuit::split), and of the segments that its parts read. See
//! `journal/filter-parts.md`.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tallyhouse_circuit::split::{Branch, Split, Thresholds};
use tallyhouse_ledger_types::{LaneId, SegmentInterval, Unit};
use tallyhouse_materializer::{PreparedView, RequiredColumns, UsableView};
use tallyhouse_primitives::Level;
use tallyhouse_query_prover::PieceStatementExt;
use tallyhouse_rpc::RpcError;
use tallyhouse_verifier::SegmentScope;

use super::{generations::Coverage, tail::count_overhead_rows};
use crate::{admission::AdmittedQuery, service::QueryService, units::PieceUnits};

/// A part adds a manifest and at least one piece to the answer, which count as this many proofs.
const PROOFS_PER_PART: u64 = 2;
/// Under fixed classes, each possible group of each piece costs as much as this many rows.
const ROWS_PER_FIXED_GROUP: u64 = 4;
/// The costs are estimates, so the parts must save one in this many rows.
const MIN_GAIN_DIVISOR: u64 = 8;
/// These bound the time of the search.
const MAX_FILTER_COUNT: usize = 6;
const MAX_THRESHOLD_COUNT: usize = 3;
const MAX_BUCKET_CHOICES: usize = 3;

/// The parts that read some segments in place of the whole plan.
#[derive(Clone)]
pub struct DividedSegments {
    pub split: Split,
    pub segments: Vec<SegmentInterval>,
    /// In the order of [`Split::list_parts`].
    pub parts: Vec<(Arc<AdmittedQuery>, Coverage)>,
}

/// The cheapest coverage of a whole plan or of a part. Costs are in rows.
struct PricedCoverage {
    query: Arc<AdmittedQuery>,
    coverage: Coverage,
    /// That of each numbered segment and each generation.
    costs: Vec<(SegmentInterval, u64)>,
    fixed_cost: u64,
}

struct PricedBranch {
    thresholds: Thresholds,
    parts: Vec<PricedCoverage>,
}

struct SplitSearch<'a> {
    service: &'a QueryService,
    whole: PricedCoverage,
    /// The table's cuboids that have buckets, generations, and the keys of the query.
    views: Vec<Arc<PreparedView>>,
}

/// Returns the numbered segments that `unit` has rows of.
fn find_segments(unit: &Unit) -> Option<SegmentInterval> {
    match unit.id.lane {
        LaneId::Generation(id) => Some(id.segments),
        _ => unit.number.map(SegmentInterval::from_number),
    }
}

/// Returns the segments on which `part_costs` are lower than `whole_costs`, and the rows that they save.
/// No interval of either crosses an end of those segments.
fn select_segments(
    whole_costs: &[(SegmentInterval, u64)],
    part_costs: impl Iterator<Item = (SegmentInterval, u64)>,
) -> (Vec<SegmentInterval>, u64) {
    let whole = (whole_costs.iter()).map(|(segments, cost)| (*segments, *cost as i64));
    let mut savings = Vec::from_iter(whole.chain(part_costs.map(|(x, cost)| (x, -(cost as i64)))));
    savings.sort_unstable();
    savings.dedup_by(|next, last| {
        let overlaps = last.0.overlaps(next.0);
        if overlaps {
            *last = (last.0.compute_hull(next.0), last.1 + next.1);
        }
        overlaps
    });
    let (mut segments, mut gain) = (Vec::new(), 0);
    for run in savings.chunk_by(|left, right| (left.1 > 0) == (right.1 > 0)) {
        if run[0].1 > 0 {
            segments.push(run[0].0.compute_hull(run[run.len() - 1].0));
            gain += run.iter().map(|(_, saving)| *saving as u64).sum::<u64>();
        }
    }
    (segments, gain)
}

impl Coverage {
    fn restrict_to(mut self, scope: SegmentScope) -> Result<Self, RpcError> {
        let is_kept =
            |segments: Option<SegmentInterval>| scope.contains_unit(segments.map(|x| x.start));
        self.units.retain(|unit| is_kept(find_segments(unit)));
        self.covers.retain(|cover| is_kept(Some(cover.id.segments)));
        let generations = self.covers.iter().map(|cover| cover.id.segments);
        self.merged_segments =
            (scope.list_omitted_segments(generations)).map_err(RpcError::internal)?;
        Ok(self)
    }
}

impl PricedCoverage {
    fn new(service: &QueryService, query: Arc<AdmittedQuery>, coverage: Coverage) -> Self {
        let mut costs = Vec::from_iter(coverage.covers.iter().map(|x| (x.id.segments, 0)));
        let mut units = coverage.units.clone();
        units.retain(|unit| find_segments(unit).is_some());
        let described = service.describe_units(&query, &units).into_iter();
        costs.extend(described.filter_map(|x| Some((find_segments(&x.units[0])?, x.row_count))));
        Self {
            fixed_cost: PROOFS_PER_PART * count_overhead_rows(query.get_geometry()),
            query,
            coverage,
            costs,
        }
    }

    fn count_rows(&self) -> u64 {
        self.costs.iter().map(|(_, cost)| cost).sum()
    }
}

impl PricedBranch {
    fn compute_cost(&self) -> u64 {
        (self.parts.iter().map(|x| x.count_rows() + x.fixed_cost)).sum()
    }
}

impl QueryService {
    /// Returns a coverage in which parts of `query` read some of the units of `coverage`, if that costs less.
    /// It may block on the disk.
    pub(super) fn divide_coverage(
        &self,
        query: &Arc<AdmittedQuery>,
        coverage: &Coverage,
    ) -> Result<Option<Coverage>, RpcError> {
        let (compiled, circuit) = (&query.compiled, query.compiled.circuit());
        if query.views.iter_views().any(UsableView::is_complete_rollup) {
            return Ok(None);
        }
        let (state, columns) = (&query.block.state, RequiredColumns::new(compiled));
        let is_candidate = |view: &&Arc<PreparedView>| {
            columns.has_keys(view)
                && (view.layout.get_rollup()).is_some_and(|x| !x.computed.buckets.is_empty())
                && !state
                    .list_generations(compiled.table().id, view.id)
                    .is_empty()
        };
        let cuboids = self.materializer.list_cuboids(state, compiled.table());
        let views = Vec::from_iter(cuboids.iter().filter(is_candidate).cloned());
        let filters = circuit.list_separable_filters();
        let has_thresholds = |view: &Arc<PreparedView>| {
            let branch = Branch::Unfiltered(BTreeSet::new());
            (view.layout.get_rollup())
                .is_some_and(|x| !circuit.find_thresholds(&branch, x).is_empty())
        };
        if filters.is_empty() && !views.iter().any(has_thresholds) {
            return Ok(None);
        }
        let search = SplitSearch {
            service: self,
            whole: PricedCoverage::new(self, query.clone(), coverage.clone()),
            views,
        };
        let Some(division) = search.choose_split(filters)? else {
            return Ok(None);
        };
        (division.parts.iter()).for_each(|(part, _)| part.views.record_best_view());
        let mut coverage =
            (search.whole.coverage).restrict_to(SegmentScope::Outside(&division.segments))?;
        coverage.division = Some(division);
        Ok(Some(coverage))
    }
}

impl SplitSearch<'_> {
    /// Separates `filters`, and then returns those on the same columns to the unfiltered branch wherever that
    /// costs less.
    fn choose_split(&self, filters: BTreeSet<usize>) -> Result<Option<DividedSegments>, RpcError> {
        let (row_count, circuit) = (self.whole.count_rows(), self.whole.query.compiled.circuit());
        let min_gain = row_count / MIN_GAIN_DIVISOR;
        if row_count <= 2 * self.whole.fixed_cost + min_gain {
            return Ok(None);
        }
        let mut classes = BTreeMap::<_, BTreeSet<usize>>::new();
        for filter in filters {
            (classes
                .entry(circuit.sums[filter].list_columns())
                .or_default())
            .insert(filter);
        }
        let (mut classes, mut filters) = (Vec::from_iter(classes.into_values()), BTreeSet::new());
        classes.sort_by_key(BTreeSet::len);
        classes.retain(|class| {
            let fits = filters.len() + class.len() <= MAX_FILTER_COUNT;
            filters.extend(class.iter().filter(|_| fits));
            fits
        });
        let unfiltered = self.price_branch(&Branch::Unfiltered(filters.clone()))?;
        // Further aggregates and parts only add to its cost.
        let Some(mut unfiltered) = unfiltered.filter(|x| self.compute_gain([x]).1 > min_gain)
        else {
            return Ok(None);
        };
        let mut filtered = BTreeMap::new();
        for filter in &filters {
            let branch = self.price_branch(&Branch::Filtered(*filter))?;
            filtered.extend(branch.map(|x| (*filter, x)));
        }
        // A `FILTER` that can have no branch costs more than any that has one.
        let rank_split = |unfiltered: &PricedBranch, filters: &BTreeSet<usize>| {
            let branches = Vec::from_iter(filters.iter().filter_map(|x| filtered.get(x)));
            let missing_count = filters.len() - branches.len();
            let (_, gain) = self.compute_gain(branches.into_iter().chain([unfiltered]));
            (Reverse(missing_count), gain)
        };
        for class in &classes {
            let remaining = &filters - class;
            if let Some(other) = self.price_branch(&Branch::Unfiltered(remaining.clone()))?
                && rank_split(&other, &remaining) > rank_split(&unfiltered, &filters)
            {
                (unfiltered, filters) = (other, remaining);
            }
        }
        filtered.retain(|filter, _| filters.contains(filter));
        let split = Split {
            thresholds: unfiltered.thresholds.clone(),
            filters: (filtered
                .iter()
                .map(|(x, branch)| (*x, branch.thresholds.clone())))
            .collect(),
        };
        let (segments, gain) = self.compute_gain(filtered.values().chain([&unfiltered]));
        if filtered.len() < filters.len() || gain <= min_gain || split.list_parts().is_err() {
            return Ok(None);
        }
        let branches = std::iter::once(unfiltered).chain(filtered.into_values());
        let parts = branches.flat_map(|branch| branch.parts).map(|part| {
            let coverage = part.coverage.restrict_to(SegmentScope::Within(&segments))?;
            Ok((part.query, coverage))
        });
        Ok(Some(DividedSegments {
            parts: parts.collect::<Result<_, RpcError>>()?,
            split,
            segments,
        }))
    }

    /// Returns the segments that the parts of `branches` should read, and the rows that this saves.
    fn compute_gain<'b>(
        &self,
        branches: impl IntoIterator<Item = &'b PricedBranch>,
    ) -> (Vec<SegmentInterval>, u64) {
        let parts = Vec::from_iter(branches.into_iter().flat_map(|branch| &branch.parts));
        let part_costs = parts.iter().flat_map(|part| part.costs.iter().copied());
        let (segments, gain) = select_segments(&self.whole.costs, part_costs);
        let fixed_cost = parts.iter().map(|part| part.fixed_cost).sum();
        (segments, gain.saturating_sub(fixed_cost))
    }

    /// Returns the cheapest parts of `branch`. Returns `None` if it can have none, or only the whole plan.
    fn price_branch(&self, branch: &Branch) -> Result<Option<PricedBranch>, RpcError> {
        let mut best = None;
        if *branch != Branch::Unfiltered(BTreeSet::new()) {
            best = self.price_parts(branch, Thresholds::new(), u64::MAX)?;
        }
        let get_cost = |x: &Option<PricedBranch>| x.as_ref().map_or(u64::MAX, |x| x.compute_cost());
        if get_cost(&best) > 2 * self.whole.fixed_cost {
            for thresholds in self.list_thresholds(branch) {
                best = self
                    .price_parts(branch, thresholds, get_cost(&best))?
                    .or(best);
            }
        }
        Ok(best)
    }

    /// Returns thresholds under which a view answers the part of `branch` without a boundary. Those with the
    /// fewest boundaries and the finest buckets come first.
    fn list_thresholds(&self, branch: &Branch) -> Vec<Thresholds> {
        let (compiled, mut choices) = (&self.whole.query.compiled, Vec::<(_, Vec<_>)>::new());
        for view in &self.views {
            let rollup = view.layout.get_rollup().expect("the view has buckets");
            let thresholds = compiled.circuit().find_thresholds(branch, rollup);
            match choices.iter_mut().find(|(other, _)| *other == thresholds) {
                Some((_, views)) => views.push(view),
                None => choices.push((thresholds, vec![view])),
            }
        }
        choices.retain(|(thresholds, _)| (1..=MAX_THRESHOLD_COUNT).contains(&thresholds.len()));
        choices.sort_by_key(|(thresholds, _)| {
            let step_counts = thresholds.values().map(|x| x.iter_steps().len());
            (thresholds.len(), Reverse(step_counts.sum::<usize>()))
        });
        let is_answered = |(thresholds, views): &(Thresholds, Vec<&Arc<PreparedView>>)| {
            let part = compiled.derive_part(branch.list_parts(thresholds).remove(0).into());
            part.is_ok_and(|part| {
                let check_layout = self.service.layout_checks.bind_query(&part);
                let columns = RequiredColumns::new(&part);
                (views.iter()).any(|view| columns.has_all(view) && check_layout(view).is_some())
            })
        };
        let answered = choices.into_iter().filter(is_answered);
        Vec::from_iter(answered.map(|x| x.0).take(MAX_BUCKET_CHOICES))
    }

    /// Returns `None` if a part cannot be proved, or all cost `max_cost` or more.
    fn price_parts(
        &self,
        branch: &Branch,
        thresholds: Thresholds,
        max_cost: u64,
    ) -> Result<Option<PricedBranch>, RpcError> {
        let (service, ids) = (self.service, branch.list_parts(&thresholds));
        let mut priced = PricedBranch {
            thresholds,
            parts: Vec::new(),
        };
        for id in ids {
            // The filter of a part can exceed the limits of a plan.
            let Ok(query) = service.admit_part(&self.whole.query, id.into()) else {
                return Ok(None);
            };
            let coverage = service.choose_coverage(&query)?;
            let mut part = PricedCoverage::new(service, query, coverage);
            let Some(group_cost) = self.estimate_fixed_groups(&part)? else {
                return Ok(None);
            };
            part.fixed_cost += group_cost;
            priced.parts.push(part);
            if priced.compute_cost() >= max_cost {
                return Ok(None);
            }
        }
        Ok(Some(priced))
    }

    /// Returns the cost of the groups for which the fixed classes of `part` have room. Returns `None` if they
    /// have a limit, since an answer without parts would then show that the groups exceeded it.
    fn estimate_fixed_groups(&self, part: &PricedCoverage) -> Result<Option<u64>, RpcError> {
        let (query, row_count) = (&part.query, part.count_rows());
        if !query.compiled.circuit().has_fixed_classes() {
            return Ok(Some(0));
        }
        let piece = PieceUnits {
            units: part.coverage.units.clone(),
            ..PieceUnits::default()
        };
        let statement = query.build_raw_statement(&piece.project_units(query))?;
        let group_count = statement.count_possible_groups();
        let job_limit = (self.service.scheduler).get_job_limit(Default::default(), 1);
        if (query.find_public_group_limit(group_count, job_limit.memory_bytes)).is_some() {
            return Ok(None);
        }
        // The pieces of a whole plan with fixed classes have as many groups, so only one more counts.
        let further_piece_count = match self.whole.query.compiled.circuit().has_fixed_classes() {
            true => 0,
            false => row_count / query.get_geometry().row_capacity(Level::Segment) as u64,
        };
        let capacity = (group_count as u64).saturating_mul(1 + further_piece_count);
        Ok(Some(ROWS_PER_FIXED_GROUP * capacity.min(row_count)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_divided_segments_are_cheaper_and_cut_no_generation() {
        let convert = |(start, end, cost)| (SegmentInterval { start, end }, cost);
        let whole = [
            (0, 4, 100),
            (4, 8, 100),
            (8, 9, 5),
            (9, 10, 50),
            (12, 16, 100),
        ];
        let parts = [(0, 8, 10), (0, 4, 150), (8, 9, 5), (9, 10, 20), (12, 16, 1)];
        let expected = [(0, 8), (9, 16)].map(|(start, end)| SegmentInterval { start, end });
        assert_eq!(
            select_segments(&whole.map(convert), parts.map(convert).into_iter()),
            (expected.into(), 40 + 30 + 99)
        );
    }
}
