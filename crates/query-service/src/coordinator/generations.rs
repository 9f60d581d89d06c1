//! The choice of the generations that a query reads in place of their segments.

use std::{cell::OnceCell, cmp::Reverse, collections::BTreeMap, sync::Arc};

use tallyhouse_ledger_types::{
    Generation, GenerationId, ManifestQuery, SegmentInterval, SegmentSet, StateReader, Unit,
};
use tallyhouse_materializer::{UsableView, generations::Directory};
use tallyhouse_plan::DaysByColumn;
use tallyhouse_primitives::NodeId;
use tallyhouse_rpc::RpcError;
use tallyhouse_verifier::GenerationProof;
use tallyhouse_views::GenerationCover;

use super::{division::DividedSegments, tail::PAGES_PER_PROOF};
use crate::{admission::AdmittedQuery, service::QueryService, units::PieceUnits};

/// The pages that a filter selects are counted in this many shards, and extrapolated to the others.
const MAX_SAMPLED_SHARDS: usize = 4;
/// A query for extremes of times reads about one in this many segments, but all of a generation.
const SEGMENTS_PER_EXTREME_READ: usize = 8;

/// What an answer covers the table's rows with.
#[derive(Clone)]
pub struct Coverage {
    /// Sorted by id, so the shards are last.
    pub units: Vec<Arc<Unit>>,
    /// Those that the manifest omits.
    pub merged_segments: SegmentSet,
    pub division: Option<DividedSegments>,
    /// In ascending order of their segments.
    pub covers: Vec<GenerationCover>,
}

/// A generation that can stand in for its segments.
struct Candidate<'a> {
    usable: &'a UsableView,
    directory: Arc<Directory>,
    days: DaysByColumn,
    shards: Vec<Arc<Unit>>,
    /// Whether another node must prove one of the shards.
    is_remote: bool,
    /// In pages.
    cost: usize,
}

impl Coverage {
    /// Covers the rows with the table's own units.
    pub fn from_units(query: &AdmittedQuery) -> Result<Self, RpcError> {
        let manifest_query = query.compiled.manifest_query();
        Ok(Self {
            units: query.list_units(manifest_query)?,
            merged_segments: manifest_query.merged_segments.clone(),
            division: None,
            covers: Vec::new(),
        })
    }

    /// Returns the query of each part, with the units that it reads.
    pub fn list_parts(&self) -> &[(Arc<AdmittedQuery>, Self)] {
        self.division.as_ref().map_or(&[], |x| &x.parts)
    }

    pub fn prove_generations(&self, query: &AdmittedQuery) -> Option<GenerationProof> {
        let (table, ids) = (query.compiled.table().id, self.covers.iter().map(|x| x.id));
        (!self.covers.is_empty()).then(|| GenerationProof {
            state: query.block.state.prove_generations(table, ids),
            covers: self.covers.clone(),
        })
    }
}

impl AdmittedQuery {
    /// Returns the generations of the views that the query may read.
    pub fn iter_generations(&self) -> impl Iterator<Item = (&UsableView, &Generation)> {
        let views = self
            .views
            .iter_views()
            .filter(|usable| self.compiled.can_read_generations() && usable.can_read_shards())
            .filter(|usable| {
                self.request
                    .message
                    .first_dictionary_lengths
                    .keys()
                    .all(|x| usable.has_codes(*x))
            });
        views.flat_map(|usable| {
            let generations = self
                .block
                .state
                .list_generations(self.compiled.table().id, usable.view.id);
            generations
                .iter()
                .map(move |generation| (usable, generation))
        })
    }
}

impl QueryService {
    /// Reads each generation that costs less than its segments. It may block on the disk.
    pub(super) fn choose_coverage(&self, query: &AdmittedQuery) -> Result<Coverage, RpcError> {
        let mut options = BTreeMap::<_, Vec<_>>::new();
        let runs = query.block.state.list_index_runs(query.compiled.table().id);
        for (usable, generation) in query.iter_generations() {
            let segments = generation.id.segments;
            // A merged generation needs fewer pieces than the runs within it.
            let key = (
                !usable.view.is_merged,
                Reverse(segments.count_segments()),
                segments,
            );
            options.entry(key).or_default().push((usable, generation));
        }
        let cost_factor =
            (query.compiled.find_time_extremes()).map_or(1, |_| SEGMENTS_PER_EXTREME_READ);
        let mut chosen = BTreeMap::<SegmentInterval, Candidate>::new();
        let estimate_run_cost = |number: u32| {
            let run = *runs
                .get(runs.partition_point(|x| x.end <= number))
                .filter(|x| x.start <= number)?;
            let options = options.get(&(true, Reverse(run.count_segments()), run))?;
            Some(
                self.find_best_candidate(query, options, 0)?.cost as f64
                    / f64::from(run.count_segments()),
            )
        };
        // The smaller partitions of another cuboid can cost less than a large one.
        let cuboids = query
            .iter_generations()
            .filter(|(usable, _)| usable.view.is_automatic());
        let cuboids = Vec::from_iter(cuboids.map(|option| (option, OnceCell::new())));
        let estimate_cuboid_cost = |number: u32, outer: GenerationId| {
            let inner = cuboids.iter().filter(|((_, Generation { id, .. }), _)| {
                id.view != outer.view
                    && id.segments != outer.segments
                    && outer.segments.contains(id.segments)
                    && id.segments.contains(SegmentInterval::from_number(number))
            });
            let costs = inner.filter_map(|((usable, generation), cost)| {
                let find_cost = || {
                    Some(
                        self.find_candidate(query, usable, generation, 0, usize::MAX)?
                            .cost,
                    )
                };
                let cost = (*cost.get_or_init(find_cost))? + PAGES_PER_PROOF as usize;
                Some(cost as f64 / f64::from(generation.id.segments.count_segments()))
            });
            costs.fold(f64::INFINITY, f64::min)
        };
        let mut proof_cost = PAGES_PER_PROOF as usize;
        for (&(is_run, _, segments), options) in &options {
            let find_selected = || {
                (query.block.state)
                    .iter_selected_segments(query.compiled.manifest_query(), segments)
                    .next()
            };
            let last_chosen = chosen
                .range(..SegmentInterval::from_number(segments.end))
                .next_back();
            if last_chosen.is_some_and(|(x, _)| x.overlaps(segments)) || find_selected().is_none() {
                continue;
            }
            let best = self.find_best_candidate(query, options, proof_cost);
            let best = best.filter(|best| {
                // A shard has fewer holders than a segment, so it must save a fifth.
                let cost = (best.cost + usize::from(best.is_remote) * best.cost / 4) * cost_factor;
                self.segments_exceed_cost(
                    query,
                    segments,
                    cost,
                    |x| (!is_run).then(|| estimate_run_cost(x))?,
                    |x| estimate_cuboid_cost(x, best.directory.generation.id),
                )
            });
            // The remote shards of all generations tend to share one piece.
            if best.as_ref().is_some_and(|best| best.is_remote) {
                proof_cost = 0;
            }
            chosen.extend(best.map(|candidate| (segments, candidate)));
        }
        let manifest_query = ManifestQuery {
            merged_segments: SegmentSet::from_disjoint(chosen.keys().copied())
                .expect("no chosen intervals overlap"),
            ..query.compiled.manifest_query().clone()
        };
        let mut coverage = Coverage {
            units: query.list_units(&manifest_query)?,
            merged_segments: manifest_query.merged_segments,
            division: None,
            covers: Vec::new(),
        };
        for Candidate {
            usable,
            directory,
            days,
            shards,
            ..
        } in chosen.into_values()
        {
            let filter = (query.compiled.filter()).for_view(usable.view.layout.get_keys(), &days);
            coverage
                .covers
                .push(directory.prove_cover(&filter, usable.key_count));
            coverage.units.extend(shards);
        }
        Ok(coverage)
    }

    fn find_best_candidate<'a>(
        &self,
        query: &AdmittedQuery,
        options: &[(&'a UsableView, &Generation)],
        proof_cost: usize,
    ) -> Option<Candidate<'a>> {
        options.iter().fold(None, |best, (usable, generation)| {
            let max_cost = best
                .as_ref()
                .map_or(usize::MAX, |x| x.cost.saturating_sub(1));
            self.find_candidate(query, usable, generation, proof_cost, max_cost)
                .or(best)
        })
    }

    /// Returns `None` if the query cannot read `generation`, or only at more than `max_cost` pages.
    fn find_candidate<'a>(
        &self,
        query: &AdmittedQuery,
        usable: &'a UsableView,
        generation: &Generation,
        proof_cost: usize,
        max_cost: usize,
    ) -> Option<Candidate<'a>> {
        let (compiled, directory) = (
            &query.compiled,
            self.materializer.get_directory(generation)?,
        );
        let days = compiled.list_column_days(generation.days, &generation.column_days);
        if !compiled.filter().selects_unit(&days)
            || !usable.serves_unit(&compiled.filter().describe_unit(&days))
        {
            return None;
        }
        let filter = compiled
            .filter()
            .for_view(usable.view.layout.get_keys(), &days);
        let shards = directory.select_shards(&filter, usable.key_count);
        let mut cost = 0;
        for run in shards.chunks(shards.len().div_ceil(MAX_SAMPLED_SHARDS).max(1)) {
            let (index, max_count) = (run[run.len() / 2].0, (max_cost - cost) / run.len());
            cost +=
                run.len() * directory.count_pages(index, &filter, usable.key_count, max_count)?;
        }
        let mut is_remote = false;
        for (index, _) in shards
            .iter()
            .filter(|(_, unit)| !self.can_read_unit(query, unit))
        {
            self.list_responsive_holders(&directory, *index).first()?;
            is_remote = true;
        }
        cost += proof_cost * usize::from(is_remote);
        let shards = shards.into_iter().map(|(_, unit)| unit.clone()).collect();
        (cost <= max_cost).then_some(Candidate {
            usable,
            directory,
            days,
            shards,
            is_remote,
            cost,
        })
    }

    /// Returns whether reading `segments` one by one costs more than `cost` pages. It stops there, and
    /// estimates only a logarithmic number of them. `estimate_run_cost` returns the share of a
    /// numbered segment in the cost of its run, and `estimate_cuboid_cost` in that of a smaller partition.
    fn segments_exceed_cost(
        &self,
        query: &AdmittedQuery,
        segments: SegmentInterval,
        cost: usize,
        estimate_run_cost: impl Fn(u32) -> Option<f64>,
        estimate_cuboid_cost: impl Fn(u32) -> f64,
    ) -> bool {
        let (geometry, state) = (query.get_geometry(), &query.block.state);
        let run_length = state.placement().count_run_segments(0) as f64;
        let (mut total_cost, mut segment_cost) = (0.0, 0.0);
        let units = state.iter_selected_segments(query.compiled.manifest_query(), segments);
        (1usize..).zip(units).any(|(count, unit)| {
            if count.is_power_of_two() {
                let row_count = query
                    .views
                    .estimate_row_count(geometry, std::slice::from_ref(unit));
                // Its entry in the manifest and its cover count as one more page, and the segments of
                // one run that this node lacks as a proof.
                segment_cost = (row_count / f64::from(1 << geometry.page_bits)).min(
                    unit.number
                        .and_then(&estimate_run_cost)
                        .unwrap_or(f64::INFINITY),
                ) + 1.0
                    + f64::from(!self.can_read_unit(query, unit)) * PAGES_PER_PROOF as f64
                        / run_length;
                segment_cost = (unit.number.map(&estimate_cuboid_cost))
                    .map_or(segment_cost, |x| x.min(segment_cost));
            }
            total_cost += segment_cost;
            total_cost > cost as f64
        })
    }

    fn list_responsive_holders(&self, directory: &Directory, index: u32) -> Vec<NodeId> {
        let mut holders = self.materializer.list_shard_holders(directory, index);
        holders.retain(|node| !self.scheduler.failover.is_penalized(*node));
        holders
    }

    /// Returns `unit` with its holders and its estimated rows, if it is a shard.
    pub(crate) fn describe_shard(
        &self,
        query: &AdmittedQuery,
        unit: &Arc<Unit>,
    ) -> Option<PieceUnits> {
        let (compiled, state) = (&query.compiled, &query.block.state);
        let (directory, index) =
            self.materializer
                .find_shard(state, compiled.table().id, unit.id)?;
        let usable = query
            .views
            .iter_views()
            .find(|x| x.view.id == directory.generation.id.view)?;
        let days = compiled.list_column_days(unit.days, &unit.column_days);
        let filter = compiled
            .filter()
            .for_view(usable.view.layout.get_keys(), &days);
        let page_count = directory.count_pages(index, &filter, usable.key_count, usize::MAX)?;
        Some(PieceUnits {
            windows: None,
            units: vec![unit.clone()],
            holders: self.materializer.list_shard_holders(&directory, index),
            row_count: (page_count as u64) << query.get_geometry().page_bits,
        })
    }
}
