//! The visit of a table's cuboids: which partitions they lack, and this node's duties as a holder or in a team.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
    time::{Duration, Instant},
};

use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{GenerationId, MAX_RUN_SEGMENTS, SegmentInterval, TableId, ViewId};
use tallyhouse_primitives::{Level, NodeId};
use tallyhouse_storage::check_free_space;

use super::{
    GroupingJob,
    grouping::{CellsId, MAX_SIZE_FACTOR},
    window::{MIN_HEADROOM_BYTES, WAVE_HEADROOM_BYTES},
};
use crate::{
    PreparedView,
    generations::{
        compactor::Task,
        duties::{Duties, ViewPass},
        placement::select_team,
        schedule::{ScheduledMerge, Source},
        table_pass::TablePass,
    },
};

/// The sources of a partition are read from the state again after this time for each of its segments.
const REFRESH_INTERVAL_PER_SEGMENT: Duration = Duration::from_millis(4);

/// The parts of a target that can have a generation, and when they were read from the state.
type DividedTarget = (Arc<[Partition]>, Instant);

/// What one pass leaves to the next.
#[derive(Default)]
pub(in crate::generations) struct CuboidCaches {
    partitions: HashMap<(TableId, SegmentInterval), DividedTarget>,
    teams: HashMap<TableId, Teams>,
    pub visited_cells: HashSet<CellsId>,
    is_disk_low: bool,
}

#[derive(Default)]
struct Teams {
    /// The table's merge nodes and `2f + 2`, from which the teams follow.
    inputs: (Vec<NodeId>, usize),
    by_view: HashMap<ViewId, Arc<[NodeId]>>,
}

struct Partition {
    segments: SegmentInterval,
    sources: Vec<SegmentInterval>,
    /// The sources that this node may fetch, each with whether it is among their first `f + 2` nodes.
    own_sources: Vec<(SegmentInterval, bool)>,
}

/// Divides `segments` where their replica set changes.
fn list_sources(state: &State, table: TableId, segments: SegmentInterval) -> Vec<SegmentInterval> {
    let replica_sets = Vec::from_iter((segments.start..segments.end).map(|number| {
        let unit = state.get_numbered_segment(table, number)?;
        let segment = unit.id.get_segment(state.genesis().geometry(), table);
        let mut nodes = state.list_replica_set(segment).ok()?;
        nodes.sort_unstable();
        Some(nodes)
    }));
    let runs = replica_sets.chunk_by(PartialEq::eq);
    let mut end = segments.start;
    Vec::from_iter(
        runs.flat_map(|x| x.chunks(MAX_RUN_SEGMENTS as usize))
            .map(|run| {
                let start = end;
                end += run.len() as u32;
                SegmentInterval { start, end }
            }),
    )
}

impl TablePass<'_> {
    pub(in crate::generations) fn visit_cuboids(&self, duties: &mut Duties) {
        let (state, table, node) = (self.state, self.table.id, self.service.context.node);
        let cuboids = self.service.list_cuboids(state, self.table);
        if cuboids.is_empty() {
            return;
        }
        let mut teams = Teams {
            inputs: (
                state.list_merge_nodes(table),
                state.membership().candidate_count(),
            ),
            by_view: HashMap::new(),
        };
        let (merge_nodes, min_cluster_count) = &teams.inputs;
        if merge_nodes.is_empty() {
            return;
        }
        let is_reader = self.is_coordinator || merge_nodes.contains(&node);
        let earlier_teams =
            (self.earlier.cuboids.teams.get(&table)).filter(|x| x.inputs == teams.inputs);
        let mut ungrouped = BTreeMap::<SegmentInterval, Vec<_>>::new();
        let has_room = self.count_cuboid_values(&cuboids)
            < MAX_SIZE_FACTOR * self.count_table_values(self.count_stored_segments());
        for view in cuboids.iter() {
            let partitions = match has_room {
                true => self.list_missing_partitions(view, duties),
                false => Vec::new(),
            };
            for (segments, partition) in partitions
                .iter()
                .map(|(all, index)| (all[*index].segments, &all[*index]))
            {
                for &(source, is_holder) in &partition.own_sources {
                    let generation = GenerationId {
                        segments,
                        view: view.id,
                    };
                    let id = CellsId {
                        table,
                        generation,
                        source,
                    };
                    duties.cuboids.visited_cells.insert(id);
                    if (self.service.generations.held_cells).visit_cells(
                        id,
                        is_holder,
                        &self.service.files,
                    ) {
                        ungrouped
                            .entry(source)
                            .or_default()
                            .push((id, view.clone()));
                    }
                }
            }
            if !is_reader {
                continue;
            }
            let team = (earlier_teams.and_then(|x| x.by_view.get(&view.id)).cloned())
                .unwrap_or_else(|| {
                    select_team(merge_nodes, *min_cluster_count, (table, view.id)).into()
                });
            teams.by_view.insert(view.id, team.clone());
            let is_member = team.contains(&node);
            let pass = ViewPass {
                table: self,
                view,
                nodes: &team,
                has_rows: true,
                is_run: false,
            };
            if is_member || self.is_coordinator {
                pass.visit_generations(state.list_generations(table, view.id), duties);
            }
            for (all, index) in partitions.iter().filter(|_| is_member) {
                let Partition {
                    segments, sources, ..
                } = &all[*index];
                let merge = ScheduledMerge {
                    id: GenerationId {
                        segments: *segments,
                        view: view.id,
                    },
                    sources: sources.iter().copied().map(Source::Cells).collect(),
                };
                pass.visit_scheduled_merge(merge, duties);
            }
        }
        duties
            .watched_nodes
            .extend(merge_nodes.iter().filter(|_| is_reader));
        duties.cuboids.teams.insert(table, teams);
        for (source, cuboids) in ungrouped {
            self.schedule_grouping(source, cuboids, duties);
        }
    }

    fn count_stored_segments(&self) -> u32 {
        let row_bits = self.state.genesis().geometry().row_bits(Level::Segment);
        (self.table.head.count_stored_rows() >> row_bits) as u32
    }

    fn count_table_values(&self, segment_count: u32) -> u64 {
        let segment_rows = self.state.genesis().geometry().row_capacity(Level::Segment) as u64;
        u64::from(segment_count) * segment_rows * u64::from(self.table.head.vector_count)
    }

    fn count_cuboid_values(&self, cuboids: &[Arc<PreparedView>]) -> u64 {
        let count_pages = |view: &Arc<PreparedView>| {
            let generations = self.state.list_generations(self.table.id, view.id).iter();
            generations.map(|x| u64::from(x.page_count)).sum::<u64>() * view.vectors.len() as u64
        };
        cuboids.iter().map(count_pages).sum::<u64>() << self.state.genesis().geometry().page_bits
    }

    /// Returns the partitions that `view` should have and lacks, each as an index into a shared list.
    fn list_missing_partitions(
        &self,
        view: &PreparedView,
        duties: &mut Duties,
    ) -> Vec<(Arc<[Partition]>, usize)> {
        let (state, table) = (self.state, self.table.id);
        let generations = state.list_generations(table, view.id);
        let is_missing = |segments| !generations.iter().any(|x| x.id.segments.contains(segments));
        let targets = SegmentInterval::list_partitions(
            state.count_numbered_segments(table),
            view.serves_all_windows,
        );
        let mut missing = Vec::new();
        for target in targets.filter(|target| is_missing(*target)) {
            let (partitions, _) = duties
                .cuboids
                .partitions
                .entry((table, target))
                .or_insert_with(|| {
                    let earlier = self
                        .earlier
                        .cuboids
                        .partitions
                        .get(&(table, target))
                        .cloned();
                    let max_age = REFRESH_INTERVAL_PER_SEGMENT * target.count_segments();
                    (earlier.filter(|(_, time)| time.elapsed() < max_age))
                        .unwrap_or_else(|| (self.divide_target(target).into(), Instant::now()))
                });
            let indexes = (0..partitions.len()).filter(|x| is_missing(partitions[*x].segments));
            missing.extend(indexes.map(|index| (partitions.clone(), index)));
        }
        missing
    }

    /// Returns the largest partitions within `segments` of which no segment has been rewritten or has expired.
    fn divide_target(&self, segments: SegmentInterval) -> Vec<Partition> {
        let (state, table) = (self.state, self.table.id);
        if state.bound_segments(table, segments).is_none() {
            return Vec::from_iter(
                segments
                    .split_partition()
                    .flat_map(|x| self.divide_target(x)),
            );
        }
        let sources = list_sources(state, table, segments);
        let own_sources = Vec::from_iter(sources.iter().filter_map(|source| {
            let nodes = state.list_run_nodes(table, *source);
            let rank = nodes.iter().position(|x| *x == self.service.context.node)?;
            Some((*source, rank < state.membership().append_quorum()))
        }));
        vec![Partition {
            segments,
            sources,
            own_sources,
        }]
    }

    fn schedule_grouping(
        &self,
        source: SegmentInterval,
        mut cuboids: Vec<(CellsId, Arc<PreparedView>)>,
        duties: &mut Duties,
    ) {
        let (state, table) = (self.state, self.table.id);
        let units = (source.start..source.end).map(|x| state.get_numbered_segment(table, x));
        let Some(units) = Option::<Vec<_>>::from_iter(units) else {
            return;
        };
        let geometry = state.genesis().geometry();
        (duties.pinned_segments).extend(units.iter().map(|x| x.id.get_segment(geometry, table)));
        duties.backlog += cuboids.len();
        let max_stored_bytes = MAX_SIZE_FACTOR * self.count_table_values(source.count_segments());
        let (held_cells, directory) = (
            &self.service.generations.held_cells,
            self.service.files.ensure_directory(),
        );
        let wave_headroom = check_free_space(directory, WAVE_HEADROOM_BYTES);
        if let Err(error) = &wave_headroom
            && !std::mem::replace(&mut duties.cuboids.is_disk_low, true)
            && !self.earlier.cuboids.is_disk_low
        {
            tracing::warn!(%table, %error, "a low disk delays automatic views");
        }
        let views = cuboids.iter().map(|(_, view)| view.id);
        let count = (held_cells.measure_window(table)).count_admitted(views, wave_headroom.is_ok());
        if count > 0
            && units.iter().all(|x| self.service.units.has_unit(x.content))
            && held_cells.count_bytes(cuboids[0].0) < max_stored_bytes
            && check_free_space(directory, 2 * MIN_HEADROOM_BYTES).is_ok()
        {
            cuboids.truncate(count);
            let segments = units.iter().map(|unit| unit.content).collect();
            (duties.tasks).push(Task::GroupSource(
                GroupingJob {
                    segments,
                    max_stored_bytes,
                    cuboids,
                }
                .into(),
            ));
        }
    }
}
