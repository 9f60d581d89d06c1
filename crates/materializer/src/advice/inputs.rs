//! The selection that follows from a state, the coordinators' reports and a sample of one segment.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tallyhouse_advisor::{
    ObservedQuery, Observer, RowSample, SAMPLED_SEGMENT_COUNT, SegmentDays, StoredView, TableState,
    Traffic, TrafficReport, list_initial_plans, select_views,
};
use tallyhouse_ledger::State;
use tallyhouse_ledger_types::{Grant, LaneId, StateReader, Table, TableId, Unit, ViewSelection};
use tallyhouse_plan::ViewKind;
use tallyhouse_primitives::{Identity, Level};
use tallyhouse_schema::Layout;
use tallyhouse_verifier::CompiledQuery;
use tallyhouse_views::ViewLayout;

use crate::Materializer;

/// Other coordinators may still be copying the newest full segments.
const SKIPPED_SEGMENT_COUNT: usize = 1;
/// A smaller table is scanned within a second, so it gets views only from its traffic.
const MIN_ROWS_FOR_INITIAL_VIEWS: u64 = 1 << 24;
/// The views of a warm-up that follows a load within this time are the first to be derived.
const INITIAL_VIEW_DELAY_S: f64 = 120.0;
const MAX_INITIAL_GRANT_COUNT: usize = 8;

/// Returns whether `table` is large enough for automatic views before it has traffic.
pub(super) fn needs_initial_views(state: &State, table: TableId) -> bool {
    let segment_count = state.count_numbered_segments(table);
    let segment_bits = state.genesis().geometry().row_bits(Level::Segment);
    u64::from(segment_count) << segment_bits >= MIN_ROWS_FOR_INITIAL_VIEWS
}

/// Returns the days of evenly spaced numbered segments, the newest first.
fn sample_segments(state: &State, table: TableId) -> Vec<SegmentDays> {
    let first = (state.list_index_runs(table).first()).map_or(0, |run| run.start);
    let numbers = first..state.count_numbered_segments(table);
    let step = numbers.len().div_ceil(SAMPLED_SEGMENT_COUNT).max(1);
    let units = (numbers.rev().step_by(step)).filter_map(|x| state.get_numbered_segment(table, x));
    Vec::from_iter(units.map(|unit| (unit.days, unit.column_days.clone())))
}

/// Returns the queries that stand for the traffic of `table` until it has some.
fn compile_initial_queries(state: &State, table: &Table) -> Vec<CompiledQuery> {
    let mut policies = Vec::new();
    for (_, grant) in state.list_grants(table.id) {
        let policy = match grant {
            Grant::Select => None,
            Grant::Aggregate(terms) => Some(terms.policy),
            Grant::Insert | Grant::Delete | Grant::Update => continue,
        };
        if policies.len() < MAX_INITIAL_GRANT_COUNT && !policies.contains(&policy) {
            policies.push(policy);
        }
    }
    let plans =
        (policies.iter()).flat_map(|x| list_initial_plans(&table.definition.schema, x.as_ref()));
    Vec::from_iter(plans.filter_map(|plan| CompiledQuery::new(state.genesis(), table, &plan).ok()))
}

impl Materializer {
    /// Returns the full segments that every coordinator copies and this node has, newest first.
    pub(super) fn list_sample_segments(&self, state: &State, table: TableId) -> Vec<Arc<Unit>> {
        let segments = state.list_replicated_segments(table).unwrap_or_default();
        let units = segments
            .into_iter()
            .flat_map(|x| state.list_segment_units(x));
        Vec::from_iter(
            units.filter(|x| x.id.level == Level::Segment && self.units.has_unit(x.content)),
        )
    }

    pub(super) fn choose_sample_segment(&self, state: &State, table: TableId) -> Option<Arc<Unit>> {
        let units = self.list_sample_segments(state, table).into_iter();
        (units
            .filter(|x| x.id.lane != LaneId::Late)
            .take(SKIPPED_SEGMENT_COUNT + 1))
        .last()
    }

    /// Reads evenly spaced rows of `segment`. Blocks on the disk.
    pub(super) fn read_sample(&self, table: &Table, segment: &Unit) -> Option<Arc<RowSample>> {
        self.traffic.get_or_read_sample(
            table.id,
            (segment.content, table.head.vector_count),
            || {
                let (schema, reader) = (
                    &table.definition.schema,
                    self.units.open_unit(segment.content).ok()?,
                );
                let step = (segment.row_count as usize).div_ceil(RowSample::MAX_ROW_COUNT);
                // An odd offset within each step keeps a periodic column from looking constant.
                let starts = (0..segment.row_count as usize).step_by(step).enumerate();
                let rows = reader.select_rows(
                    starts
                        .map(|(index, start)| (start + index * 7 % step) as u32)
                        .collect(),
                );
                let (layout, mut vectors) = (Layout::new(schema), BTreeMap::new());
                for column in RowSample::list_columns(schema) {
                    for vector in layout.get_column(column)?.list_vectors() {
                        vectors.insert(
                            vector,
                            reader.gather_vector(vector, &[&rows]).ok()?.remove(0),
                        );
                    }
                }
                let row_count = (segment.row_count as usize).div_ceil(step);
                Some(RowSample::new(schema, row_count, |column, row| {
                    (layout.get_column(column)?).read_row(|x| vectors[&x].as_slice(), row)
                }))
            },
        )
    }

    /// Returns what a selection needs to know of `query`, unless it needs no automatic view.
    pub(super) fn observe_query(
        &self,
        state: &State,
        buyer: Identity,
        query: &CompiledQuery,
        sample: &RowSample,
    ) -> Option<ObservedQuery> {
        let views = self.list_views(state, query.table());
        let observer = Observer {
            sample,
            layouts: views.iter().map(|view| &view.layout).collect(),
        };
        observer.observe_query(buyer, query, &sample_segments(state, query.table().id))
    }

    /// Returns `None` if the views should stay as they are. It takes up to a few seconds.
    pub(super) fn compute_selection(
        &self,
        state: &State,
        table: TableId,
        sample_segment: &Unit,
        reports: &[&TrafficReport],
        expires_at_height: u64,
    ) -> Option<ViewSelection> {
        let (table, geometry) = (state.get_table(table)?, state.genesis().geometry());
        let (schema, segments) = (&table.definition.schema, sample_segments(state, table.id));
        let (mut views, sample) = (
            state.list_views(table.id),
            self.read_sample(&table, sample_segment)?,
        );
        views.sort_by_key(|view| view.id);
        let layouts = Vec::from_iter(
            views
                .iter()
                .map(|x| ViewLayout::new(geometry, schema, &x.definition)),
        );
        let stored_views = views.iter().zip(&layouts).filter_map(|(view, layout)| {
            Some(StoredView {
                view,
                layout: layout.as_ref().ok()?,
                generations: state.list_generations(table.id, view.id),
                segment_page_count: sample_segment
                    .find_attestation(view.id)
                    .map_or(0, |x| x.page_count),
            })
        });
        let max_faulty_count = state.membership().max_faulty_clusters();
        let current = TableState {
            geometry,
            schema,
            max_faulty_count,
            replication: state.get_replication(table.id),
            segment_count: state.count_numbered_segments(table.id),
            runs: state.list_index_runs(table.id),
            outer_segments: [segments.last()?, segments.first()?],
            views: stored_views.collect(),
        };
        let queries = reports.iter().flat_map(|report| &report.queries);
        let mut funded_buyers = BTreeSet::from_iter(queries.map(|query| query.buyer));
        funded_buyers.retain(|buyer| state.is_funded_buyer(table.id, *buyer));
        let traffic =
            Traffic::from_reports(reports, max_faulty_count, |x| funded_buyers.contains(&x));
        let profile = current.build_profile(&sample);
        let mut change = select_views(&profile, &traffic);
        if change.is_empty()
            && profile.views.is_empty()
            && needs_initial_views(state, table.id)
            && traffic.get_duration_s() >= INITIAL_VIEW_DELAY_S
            && !traffic.justifies_removal(0)
        {
            let (queries, owner) = (
                compile_initial_queries(state, &table),
                table.definition.get_owner(),
            );
            let observed = queries
                .iter()
                .filter_map(|x| self.observe_query(state, owner, x, &sample));
            change = select_views(&profile, &Traffic::from_grants(&Vec::from_iter(observed)));
        }
        tracing::debug!(
            table = %table.id,
            query_count = reports.iter().map(|report| report.queries.len()).sum::<usize>(),
            added_count = change.added.len(),
            removed_count = change.removed.len(),
            "computed a selection of automatic views"
        );
        let existing = current.list_views(ViewKind::Automatic);
        (!change.is_empty()).then(|| ViewSelection {
            table: table.id,
            expires_at_height,
            expected_views: (state.list_automatic_views(table.id).iter().map(|x| x.id)).collect(),
            removed_views: (change.removed.iter().map(|x| existing[*x].view.id)).collect(),
            added_plans: change.added,
        })
    }
}
