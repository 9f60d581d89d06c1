//! The units whose views remain to be derived, in order of urgency.

use std::{cmp::Reverse, collections::BTreeMap};

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tallyhouse_ledger::{TableId, Unit, UnitId, ViewId};
use tallyhouse_primitives::Level;
use tokio::sync::Notify;

use crate::Demand;

/// The views of one unit that have at least some demand. The least job is the most urgent, and
/// nodes with equal demands agree on the order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct UnitJob {
    pub min_demand: Reverse<Demand>,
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
    pub fn new(table: TableId, unit: &Unit, min_demand: Demand, is_signer: bool) -> Self {
        Self {
            is_signer,
            min_demand: Reverse(min_demand),
            level: unit.id.level,
            last_day: Reverse(unit.days.last),
            unit: Reverse(unit.id),
            table,
        }
    }

    /// The views that queries read have a job of their own.
    pub fn includes_view(&self, unit: &Unit, view: ViewId, demand: Demand) -> bool {
        (demand == self.min_demand.0 || demand == Demand::Usable && demand > self.min_demand.0)
            && (self.is_signer || unit.find_attestation(view).is_some())
    }

    /// Every query scans a streamed block in full until its views are attested, so deriving those
    /// that queries read saves more than it costs.
    pub fn is_urgent(&self) -> bool {
        self.min_demand.0 == Demand::Read
            && self.level == Level::Block
            && self.unit.0.lane.get_stream_set().is_some()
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
