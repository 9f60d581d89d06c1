//! The state of the numbering of a table's segments.

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::codec::Extension;
use tallyhouse_schema::DayRange;

use crate::{CompletionCheck, Grantee, LaneId};

/// The lanes for at most one segment of a load's rows.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    /// Set if the reservation never expires.
    #[serde(with = "Extension::<4>")]
    pub completion_check: Option<CompletionCheck>,
    /// One or two lanes, each with the number of consecutive rows that it takes.
    pub parts: Vec<(LaneId, u32)>,
    /// Whose quota the reservation counts against.
    pub grantee: Grantee,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunAllocator {
    pub run_count: u64,
    pub sealed_stream_count: u64,
    /// The number after that of the last streamed segment.
    pub next_stream_number: u64,
    /// The runs of loaded segments that have unused numbers, oldest first.
    pub open_runs: Vec<OpenRun>,
    /// The lane of the segment that short loads share, and its rows that are not reserved.
    pub shared_segment: Option<(LaneId, u32)>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenRun {
    pub next_number: u64,
    /// The union of its reservations' days.
    pub days: DayRange,
}

/// The chain times at which a table's full segments get their [`Unit::number`](crate::Unit::number).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingNumbering {
    pub due_at_ms: u64,
    /// A load that continues postpones `due_at_ms` up to this time.
    pub deadline_ms: u64,
}
