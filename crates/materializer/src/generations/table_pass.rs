//! The visit of one table: which nodes derive and hold each of its generations.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tallyhouse_ledger::{IndexPolicy, State};
use tallyhouse_ledger_types::{
    GenerationId, MIN_GENERATION_SEGMENTS, SegmentInterval, StateReader, Table,
};
use tallyhouse_primitives::NodeId;

use super::{
    duties::{Duties, ViewPass},
    inventory::PeerSnapshot,
    placement::rotate_nodes,
    schedule::{Schedule, ScheduledMerge, Source},
};
use crate::{Materializer, PreparedView};

/// The nodes of a run are read from the state again after this time for each run of the table.
const RUN_REFRESH_INTERVAL: Duration = Duration::from_millis(30);

pub(super) struct TablePass<'a> {
    pub service: &'a Materializer,
    pub state: &'a State,
    pub peers: &'a PeerSnapshot,
    pub earlier: &'a Duties,
    pub table: &'a Table,
    pub is_coordinator: bool,
    pub can_add_directory: bool,
}

impl TablePass<'_> {
    pub fn add_duties(&self, duties: &mut Duties) {
        let (state, table) = (self.state, self.table.id);
        duties.backlog += usize::from(state.is_numbering_pending(table));
        if state.count_numbered_segments(table) >= MIN_GENERATION_SEGMENTS {
            self.visit_merged_views(duties);
        }
        self.visit_cuboids(duties);
        let mut views = self.service.list_views(state, self.table);
        views.retain(|view| view.is_derived_by_run);
        if let (runs @ [_, ..], [_, ..]) = (state.list_index_runs(table), &views[..]) {
            let policy = state.get_index_policy(table);
            for run in runs {
                let nodes = self.find_run_nodes(*run, runs.len(), duties);
                self.visit_run(*run, nodes, &views, &policy, duties);
            }
        }
    }

    fn visit_merged_views(&self, duties: &mut Duties) {
        let (state, table) = (self.state, self.table.id);
        let nodes = state.list_merge_nodes(table);
        if nodes.is_empty() || !self.is_coordinator && !nodes.contains(&self.service.context.node) {
            return;
        }
        for view in &self.service.list_merged_views(state, table) {
            duties.watched_nodes.extend(&nodes);
            let pass = ViewPass {
                table: self,
                view,
                nodes: &rotate_nodes(&nodes, &view.id).into(),
                has_rows: true,
                is_run: false,
            };
            pass.visit_generations(state.list_generations(table, view.id), duties);
            let schedule = Schedule::new(state, table, view);
            duties.backlog += schedule.waiting_count;
            for merge in schedule.merges {
                pass.visit_scheduled_merge(merge, duties);
            }
        }
    }

    fn find_run_nodes(
        &self,
        run: SegmentInterval,
        run_count: usize,
        duties: &mut Duties,
    ) -> Arc<[NodeId]> {
        let earlier = self.earlier.run_nodes.get(&(self.table.id, run)).cloned();
        let entry = earlier
            .filter(|(_, time)| time.elapsed() < RUN_REFRESH_INTERVAL * run_count as u32)
            .unwrap_or_else(|| {
                (
                    self.state.list_run_nodes(self.table.id, run).into(),
                    Instant::now(),
                )
            });
        duties.run_nodes.insert((self.table.id, run), entry.clone());
        entry.0
    }

    fn visit_run(
        &self,
        run: SegmentInterval,
        nodes: Arc<[NodeId]>,
        views: &[Arc<PreparedView>],
        policy: &IndexPolicy,
        duties: &mut Duties,
    ) {
        let (state, table) = (self.state, self.table.id);
        let is_replica = nodes.contains(&self.service.context.node);
        if nodes.is_empty() || !is_replica && !self.is_coordinator {
            return;
        }
        duties.watched_nodes.extend(nodes.iter());
        let units = (run.start..run.end).filter_map(|x| state.get_numbered_segment(table, x));
        let has_rows =
            is_replica && (units.clone()).all(|x| self.service.units.has_unit(x.content));
        let is_replicated = policy.is_replicated(units.clone().map(Arc::as_ref));
        let mut needs_rows = false;
        for view in views {
            let pass = ViewPass {
                table: self,
                view,
                nodes: &nodes,
                has_rows,
                is_run: true,
            };
            let id = GenerationId {
                segments: run,
                view: view.id,
            };
            if let Some(generation) = state.get_generation(table, id) {
                needs_rows |= pass.visit_generations(std::slice::from_ref(generation), duties);
            } else if !is_replicated {
                let sources = units.clone().cloned().map(Source::Rows).collect();
                needs_rows |= pass.visit_scheduled_merge(ScheduledMerge { id, sources }, duties);
            }
        }
        if needs_rows {
            let geometry = state.genesis().geometry();
            (duties.pinned_segments).extend(units.map(|x| x.id.get_segment(geometry, table)));
        }
    }
}
