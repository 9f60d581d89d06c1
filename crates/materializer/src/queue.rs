//! The units whose views remain to be derived, in order of urgency.

use std::{cmp::Reverse, collections::BTreeMap};

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tallyhouse_ledger_types::{TableId, Unit, UnitId};
use tallyhouse_primitives::{Geometry, Level};
use tokio::sync::Notify;

use crate::{Demand, PreparedView};

/// A narrow index has at most the table's vectors divided by this.
const NARROW_INDEX_DIVISOR: usize = 3;
/// The last full segments of a lane whose materialized views are urgent.
const RECENT_SEGMENT_COUNT: u64 = 2;

/// The views of a unit that are derived and attested together, from the most urgent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum ViewClass {
    /// Materialized views and narrow indexes, which cost little and save most.
    Narrow,
    /// The other indexes that queries read.
    Read,
    Unread,
}

impl ViewClass {
    pub const ALL: [Self; 3] = [Self::Narrow, Self::Read, Self::Unread];

    pub fn from_view(view: &PreparedView) -> Self {
        let is_narrow = view.layout.get_rollup().is_some()
            || view.row_weight <= view.table_layout.vector_count() / NARROW_INDEX_DIVISOR;
        match view.get_demand() {
            _ if is_narrow => Self::Narrow,
            Demand::Read => Self::Read,
            Demand::None | Demand::Usable => Self::Unread,
        }
    }
}

/// The views of one unit and class. The least job is the most urgent, and
/// nodes with equal demands agree on the order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct UnitJob {
    pub class: ViewClass,
    level: Level,
    /// Any other node only copies attested views, which is quick.
    pub is_signer: bool,
    last_day: Reverse<i32>,
    pub unit: Reverse<UnitId>,
    pub table: TableId,
}

pub(crate) struct JobQueue {
    /// The number of views that each job adds to the backlog.
    jobs: Mutex<BTreeMap<UnitJob, usize>>,
    pub insertion: Notify,
    pub backlog: Gauge,
}

impl UnitJob {
    pub fn new(table: TableId, unit: &Unit, class: ViewClass, is_signer: bool) -> Self {
        Self {
            is_signer,
            class,
            level: unit.id.level,
            last_day: Reverse(unit.days.last),
            unit: Reverse(unit.id),
            table,
        }
    }

    pub fn includes_view(&self, unit: &Unit, view: &PreparedView) -> bool {
        // A streamed block is soon replaced, so a replica skips its views that no query could use.
        let is_copied = unit.find_attestation(view.id).is_some()
            && (view.get_demand() > Demand::None || !self.is_streamed_block());
        ViewClass::from_view(view) == self.class && (self.is_signer || is_copied)
    }

    fn is_streamed_block(&self) -> bool {
        self.level == Level::Block && self.unit.0.lane.get_stream_set().is_some()
    }

    /// Every query scans a streamed block in full until its views are attested, so deriving those
    /// that queries read saves more than it costs. Until a streamed segment has its own materialized views,
    /// every answer reads those of all its blocks, and no merge can start. That does not apply to the backfill of
    /// a new view, so the lane, which has `lane_row_count` rows, must have completed the segment recently.
    pub fn is_urgent(&self, geometry: Geometry, lane_row_count: u64) -> bool {
        let Reverse(unit) = self.unit;
        let recent_rows = (RECENT_SEGMENT_COUNT + 1) * geometry.row_capacity(Level::Segment) as u64;
        match self.class {
            ViewClass::Narrow if self.level == Level::Segment => {
                unit.lane.get_stream_set().is_some()
                    && lane_row_count < unit.first_row + recent_rows
            }
            ViewClass::Narrow | ViewClass::Read => self.is_streamed_block(),
            ViewClass::Unread => false,
        }
    }
}

impl JobQueue {
    pub fn new(backlog: Gauge) -> Self {
        Self {
            jobs: Mutex::default(),
            insertion: Notify::new(),
            backlog,
        }
    }

    pub fn insert_job(&self, job: UnitJob, view_count: usize) {
        let replaced_count = self.jobs.lock().insert(job, view_count).unwrap_or(0);
        (self.backlog).inc_by(view_count as i64 - replaced_count as i64);
        self.insertion.notify_one();
    }

    pub fn take_job(&self) -> Option<UnitJob> {
        let (job, view_count) = self.jobs.lock().pop_first()?;
        self.backlog.dec_by(view_count as i64);
        Some(job)
    }
}

#[cfg(test)]
mod tests {
    use tallyhouse_ledger_types::LaneId;

    use super::*;

    #[test]
    fn only_the_narrow_views_of_the_last_streamed_segments_are_urgent() {
        let geometry = Geometry::DEFAULT;
        let segment_rows = geometry.row_capacity(Level::Segment) as u64;
        let list_urgent_segments = |lane, class| {
            let is_urgent = |index: &u64| {
                let (first_row, level) = (index * segment_rows, Level::Segment);
                let job = UnitJob {
                    class,
                    level,
                    is_signer: true,
                    last_day: Reverse(0),
                    unit: Reverse(UnitId {
                        lane,
                        first_row,
                        level,
                    }),
                    table: TableId(0),
                };
                job.is_urgent(geometry, 10 * segment_rows + 5)
            };
            Vec::from_iter((0..10).filter(is_urgent))
        };
        assert_eq!(
            list_urgent_segments(LaneId::Stream(0), ViewClass::Narrow),
            [8, 9]
        );
        assert!(list_urgent_segments(LaneId::Stream(0), ViewClass::Read).is_empty());
        assert!(list_urgent_segments(LaneId::Bulk(0), ViewClass::Narrow).is_empty());
    }
}
