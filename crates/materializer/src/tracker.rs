//! The task that finds the views that this node lacks, and the files that it no longer needs.
//!
//! A pass visits the segments that changed, and a bounded number of others in rotation. Only a
//! change to a table's views, or to the demand for them, makes it visit all of the table's segments.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tallyhouse_ledger::{IndexPolicy, State};
use tallyhouse_ledger_types::{LaneId, SegmentId, StateReader, Table, TableId, Unit};
use tallyhouse_primitives::Level;
use tallyhouse_views::is_attestable;
use tokio::sync::Notify;

use crate::{
    Demand, Materializer, PreparedView,
    queue::{UnitJob, ViewClass},
    store::compute_file_id,
    stream_rate::StreamRates,
};

const MIN_PASS_INTERVAL: Duration = Duration::from_millis(20);
/// The rotation visits this many segments in each interval.
const ROTATION_SEGMENT_COUNT: usize = 512;
const ROTATION_INTERVAL: Duration = Duration::from_secs(1);
/// The blocks of bulk lanes wait until no bulk lane of the table has grown for this long, since a
/// load soon replaces them by segments.
const BULK_SETTLE_DELAY: Duration = Duration::from_secs(5);
/// Queries at recent headers may still name a unit or view that the latest state lacks.
const FILE_RETENTION: Duration = Duration::from_secs(30);

/// The segments of which this node has got rows or views since the last pass.
#[derive(Default)]
pub(crate) struct Changes {
    segments: Mutex<BTreeSet<SegmentId>>,
    report: Notify,
}

pub(crate) struct Tracker {
    service: Arc<Materializer>,
    tables: BTreeMap<TableId, TrackedTable>,
    /// The segments that the rotation has yet to visit, and when it began.
    rotation: Box<dyn Iterator<Item = SegmentId> + Send>,
    rotation_start: Instant,
    next_rotation_time: Instant,
}

/// A table as the last pass saw it.
#[derive(Default)]
struct TrackedTable {
    views: Vec<(Arc<PreparedView>, Demand)>,
    row_count: Option<u64>,
    version: Option<u64>,
    /// The segments with views that this node has yet to copy, and their numbers of attestations.
    incomplete: BTreeMap<SegmentId, usize>,
    /// The state from which `lane_row_counts` were read.
    state: Option<State>,
    lane_row_counts: BTreeMap<LaneId, u64>,
    /// The last segments of the bulk lanes that grew recently, and when they are due.
    unsettled: Option<(BTreeSet<SegmentId>, Instant)>,
}

/// What a node does about the views of a unit whose rows it has.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Duty {
    Attest,
    /// It is a read replica, or may become a holder.
    Copy,
    /// It will delete the rows.
    Keep,
}

impl Changes {
    pub fn report_segment(&self, segment: SegmentId) {
        self.segments.lock().insert(segment);
        self.report.notify_one();
    }
}

/// Returns the segments that have any of a lane's `rows`.
fn list_segments(
    state: &State,
    table: TableId,
    lane: LaneId,
    rows: Range<u64>,
) -> impl DoubleEndedIterator<Item = SegmentId> + Clone + use<> {
    let capacity = state.genesis().geometry().row_capacity(Level::Segment) as u64;
    let indexes = rows.start / capacity..rows.end.div_ceil(capacity);
    indexes.map(move |index| SegmentId { table, lane, index })
}

impl Tracker {
    pub fn new(service: Arc<Materializer>) -> Self {
        Self {
            service,
            tables: BTreeMap::new(),
            rotation: Box::new(std::iter::empty()),
            rotation_start: Instant::now(),
            next_rotation_time: Instant::now(),
        }
    }

    pub async fn follow_state(mut self) {
        let service = self.service.clone();
        let mut blocks = service.context.chain.subscribe();
        loop {
            tokio::select! {
                result = blocks.changed() => if result.is_err() { return },
                () = service.changes.report.notified() => {}
            }
            let block = blocks.borrow_and_update().clone();
            let pass = tokio::task::spawn_blocking(move || {
                self.run_pass(&block.state);
                self
            });
            let Ok(tracker) = pass.await else { return };
            self = tracker;
            tokio::time::sleep(MIN_PASS_INTERVAL).await;
        }
    }

    fn run_pass(&mut self, state: &State) {
        let mut segments = std::mem::take(&mut *self.service.changes.segments.lock());
        let rates = &self.service.stream_rates;
        for (table, lane) in rates.advance_time(state.header().timestamp_ms) {
            let lane = state.find_lane(table, lane);
            segments.extend(lane.map(|lane| lane.get_open_segment(state.genesis().geometry())));
        }
        let is_rotation_due = self.next_rotation_time <= Instant::now();
        let mut earlier_tables = std::mem::take(&mut self.tables);
        for id in state.list_table_ids() {
            let mut tracked = earlier_tables.remove(&id).unwrap_or_default();
            let row_count = state.get_table_head(id).map(|head| head.count_changes());
            if (is_rotation_due || tracked.row_count != row_count)
                && row_count > Some(0)
                && let Some(table) = state.get_table(id)
            {
                let views = self.service.list_views(state, &table);
                tracked.add_changed_segments(state, &table, views, rates, &mut segments);
            }
            // A read replica follows attestations, which add no rows.
            let version = state.get_table_head(id).map(|head| head.version);
            if std::mem::replace(&mut tracked.version, version) != version {
                tracked.incomplete.retain(|segment, view_count| {
                    let is_unchanged =
                        count_attestations(&state.list_segment_units(*segment)) == *view_count;
                    segments.extend((!is_unchanged).then_some(*segment));
                    is_unchanged
                });
            }
            self.tables.insert(id, tracked);
        }
        for (id, dropped) in earlier_tables {
            for (view, _) in dropped.views {
                self.service.catalog.remove_view(id, view.id);
            }
        }
        let rotation_count = ROTATION_SEGMENT_COUNT * usize::from(is_rotation_due);
        let rotated = Vec::from_iter(self.rotation.by_ref().take(rotation_count));
        let mut policies = BTreeMap::new();
        for segment in segments.iter().chain(&rotated) {
            let policy = policies
                .entry(segment.table)
                .or_insert_with(|| state.get_index_policy(segment.table));
            self.visit_segment(state, policy, *segment);
        }
        if is_rotation_due {
            self.next_rotation_time = Instant::now() + ROTATION_INTERVAL;
        }
        // A node that is catching up has an old state, which lacks units whose files it needs.
        if rotated.len() < rotation_count && self.service.context.chain.get_fresh().is_ok() {
            self.restart_rotation(state);
        }
    }

    /// The finished rotation has marked every needed file since it began.
    fn restart_rotation(&mut self, state: &State) {
        self.service.mark_replacement_files(state);
        if let Some(time) = self.rotation_start.checked_sub(FILE_RETENTION) {
            self.service.files.remove_unneeded(time);
        }
        let segments = (self.tables.keys()).flat_map(|table| state.list_segments(*table));
        self.rotation = Box::new(BTreeSet::from_iter(segments.map(|(id, _)| id)).into_iter());
        self.rotation_start = Instant::now();
    }

    fn visit_segment(&mut self, state: &State, policy: &IndexPolicy, segment: SegmentId) {
        let (service, node) = (&self.service, self.service.context.node);
        let Some(table) = self.tables.get_mut(&segment.table) else {
            return;
        };
        let is_settled = (table.unsettled.as_ref()).is_none_or(|(x, _)| !x.contains(&segment));
        let mut units = state.list_segment_units(segment);
        let attestation_count = count_attestations(&units);
        table.incomplete.remove(&segment);
        units.retain(|unit| {
            (is_settled || unit.id.level == Level::Segment)
                && is_attestable(unit.id.level)
                && service.units.get_summary(unit.content).is_some()
        });
        if units.is_empty() {
            return;
        }
        // All candidates of a stream have its rows, so any of them can replace a faulty signer.
        let is_signer = state.get_reported_holders(segment).nodes.contains(&node)
            || segment.lane.get_stream_set().is_some()
                && (state.get_lane(segment.table, segment.lane))
                    .is_ok_and(|x| x.candidates.contains(&node));
        let duty = match state.list_view_signers(segment).contains(&node) {
            true if is_signer => Duty::Attest,
            false if !state.is_read_replica(segment, node) => Duty::Keep,
            _ => Duty::Copy,
        };
        for unit in &units {
            let mut views = table.views.clone();
            views.retain(|(view, _)| view.is_kept_for_unit(policy, unit));
            let is_complete = service.visit_unit(state, segment.table, unit, &views, duty);
            let is_open = unit.id.level != Level::Segment;
            if !is_complete
                && duty == Duty::Copy
                && (is_open || table.incomplete.len() < ROTATION_SEGMENT_COUNT)
            {
                table.incomplete.insert(segment, attestation_count);
            }
        }
    }
}

/// Leaves out inherited attestations.
fn count_attestations(units: &[Arc<Unit>]) -> usize {
    let attestations = units.iter().flat_map(|unit| &unit.views);
    attestations
        .filter(|x| x.view != x.view.to_inherited())
        .count()
}

impl TrackedTable {
    /// Adds the segments that may need other views than at the last call.
    fn add_changed_segments(
        &mut self,
        state: &State,
        table: &Table,
        views: Vec<Arc<PreparedView>>,
        rates: &StreamRates,
        segments: &mut BTreeSet<SegmentId>,
    ) {
        let views = Vec::from_iter(views.into_iter().map(|x| (x.clone(), x.get_demand())));
        let describe = |(view, demand): &(Arc<PreparedView>, Demand)| (view.id, *demand);
        let has_same_views = (views.iter().map(describe)).eq(self.views.iter().map(describe));
        self.views = views;
        self.row_count = Some(table.head.count_changes());
        let lanes = match self.state.replace(state.clone()).filter(|_| has_same_views) {
            Some(earlier) => state.list_changed_lanes(table.id, &earlier),
            None => state.list_lanes(table.id),
        };
        for lane in lanes {
            let earlier_count = (self.lane_row_counts.insert(lane.id, lane.row_count)).unwrap_or(0);
            rates.record_rows(
                table.id,
                lane.id,
                lane.row_count.saturating_sub(earlier_count),
            );
            let first_row = if has_same_views { earlier_count } else { 0 };
            let mut changed = list_segments(state, table.id, lane.id, first_row..lane.row_count);
            if first_row < lane.row_count {
                segments.extend(changed.clone());
            }
            if matches!(lane.id, LaneId::Bulk(_)) && earlier_count < lane.row_count {
                let mut last_segments = self.unsettled.take().map(|x| x.0).unwrap_or_default();
                last_segments.extend(changed.next_back());
                self.unsettled = Some((last_segments, Instant::now() + BULK_SETTLE_DELAY));
            }
        }
        let settled = self.unsettled.take_if(|(_, time)| *time <= Instant::now());
        segments.extend(settled.into_iter().flat_map(|(segments, _)| segments));
    }
}

impl Materializer {
    /// Keeps the files of `unit`, and queues what `duty` requires. Returns whether it has all.
    fn visit_unit(
        &self,
        state: &State,
        table: TableId,
        unit: &Arc<Unit>,
        views: &[(Arc<PreparedView>, Demand)],
        duty: Duty,
    ) -> bool {
        let (is_signer, mut file_count) = (duty == Duty::Attest, 0);
        // Each of these is indexed by the class.
        let jobs = ViewClass::ALL.map(|class| UnitJob::new(table, unit, class, is_signer));
        let (mut missing_counts, mut lacks_attestation) = (jobs.map(|_| 0), jobs.map(|_| false));
        for (view, _) in views {
            let index = ViewClass::from_view(view) as usize;
            let inherited = unit.find_attestation(view.id.to_inherited());
            if let Some(segment) = inherited.and_then(|_| self.units.get_summary(unit.content)) {
                for block in segment.children.iter() {
                    self.files.mark_needed(compute_file_id(*block, view));
                }
            }
            if self.files.mark_needed(compute_file_id(unit.content, view)) {
                file_count += 1;
                view.offer_sample(unit);
                lacks_attestation[index] |= unit.views.iter().all(|x| x.view != view.id);
            } else if duty != Duty::Keep
                && jobs[index].includes_view(unit, view)
                && !self.is_deferred(table, unit, view)
            {
                missing_counts[index] += 1;
            }
        }
        for (index, job) in jobs.into_iter().enumerate() {
            if missing_counts[index] > 0 {
                let lane_row_count = state
                    .find_lane(table, unit.id.lane)
                    .map_or(0, |x| x.row_count);
                let is_urgent = job.is_urgent(state.genesis().geometry(), lane_row_count);
                self.get_queue(is_urgent)
                    .insert_job(job, missing_counts[index]);
            } else if lacks_attestation[index] && duty == Duty::Attest {
                self.unattested.insert_batch((table, unit.id, job.class));
            }
        }
        if file_count == views.len() {
            self.units.mark_views_derived(unit.content);
        }
        file_count == views.len()
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_ledger::testing::{TestChain, derive_user_key};
    use tallyhouse_ledger_types::{BatchInfo, Operation, SessionId};
    use tallyhouse_schema::{Column, DataType, DayRange, Role, TableSchema};

    use super::*;
    use crate::catalog::Catalog;

    #[test]
    fn only_a_change_of_views_or_demand_lists_every_segment() {
        let (mut chain, owner, table) = (TestChain::new(4, 1), derive_user_key(0), TableId(0));
        let operation = Operation::CreateIndexedTable {
            indexes_measures: true,
            replication: Default::default(),
            name: "events".into(),
            schema: TableSchema::new(vec![Column::new("day", DataType::Date, Role::Time)]).unwrap(),
        };
        chain.execute_operation(&owner, operation).unwrap();
        let views = Catalog::new().list_views(&chain.state, &chain.state.get_table(table).unwrap());
        let (mut tracked, mut sequences) = (TrackedTable::default(), 0..);
        let mut append_rows = |row_count| {
            let batch = BatchInfo {
                feed: None,
                upsert: None,
                writer: owner.identity(),
                session: SessionId {
                    expires_at_ms: SessionId::NEVER_EXPIRES,
                    nonce: [0; 16],
                },
                sequence: sequences.next().unwrap(),
                preconditions: Default::default(),
                fence_count: 0,
                content_digest: Default::default(),
                row_count,
            };
            let mut lane = chain.state.get_lane(table, LaneId::Stream(0)).unwrap();
            let chunk =
                chain.build_synthetic_chunk(&mut lane, vec![batch], |_| DayRange::from_day(1));
            chain.commit_record(chain.certify_chunk(chunk)).unwrap();
            let (table, mut segments) = (chain.state.get_table(table).unwrap(), BTreeSet::new());
            tracked.add_changed_segments(
                &chain.state,
                &table,
                views.clone(),
                &StreamRates::default(),
                &mut segments,
            );
            Vec::from_iter(segments.iter().map(|segment| segment.index))
        };
        assert_eq!(append_rows(60 * 1_024 + 1).len(), 61);
        assert_eq!(append_rows(1_024), [60, 61]);
        views[0].record_demand(Demand::Read);
        assert_eq!(append_rows(1).len(), 62);
        views[0].record_demand(Demand::Usable);
        assert_eq!(append_rows(1), [61]);
    }
}
