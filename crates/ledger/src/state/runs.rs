//! The numbering of a table's segments.
//!
//! Each `run_length` consecutive numbers are a run, whose segments share their holders. A streamed
//! segment gets its number when it is sealed. A loaded one gets it before its first row, from a
//! reservation, so that its rows are written straight to the nodes that keep them.

use serde::{Deserialize, Serialize};
use tallyhouse_primitives::Level;
use tallyhouse_schema::DayRange;

use crate::{Genesis, Grantee, LaneId};

/// With this many unfilled runs, a segment joins the nearest one however far it is.
const MAX_OPEN_RUNS: usize = 64;

/// The lanes for at most one segment of a load's rows.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    /// One or two lanes, each with the number of consecutive rows that it takes.
    pub parts: Vec<(LaneId, u32)>,
    /// Whose quota the reservation counts against.
    pub(crate) grantee: Grantee,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunAllocator {
    run_count: u64,
    sealed_stream_count: u64,
    /// The number after that of the last streamed segment.
    next_stream_number: u64,
    /// The runs of loaded segments that have unused numbers, oldest first.
    open_runs: Vec<OpenRun>,
    /// The lane of the segment that short loads share, and its rows that are not reserved.
    shared_segment: Option<(LaneId, u32)>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct OpenRun {
    next_number: u64,
    /// The union of its reservations' days.
    days: DayRange,
}

impl RunAllocator {
    /// Returns the number of a streamed segment that has just been sealed, or `None` if it stays on
    /// its lane's candidates.
    pub fn number_stream_segment(&mut self, genesis: &Genesis) -> Option<u64> {
        let run_length = u64::from(genesis.parameters().run_length);
        let run = self.sealed_stream_count / run_length;
        self.sealed_stream_count += 1;
        if genesis.is_run_on_candidates(LaneId::Stream(0), run) {
            return None;
        }
        if self.next_stream_number.is_multiple_of(run_length) {
            self.next_stream_number = self.start_run(run_length);
        }
        self.next_stream_number += 1;
        Some(self.next_stream_number - 1)
    }

    /// Returns the [`Reservation::parts`] for `row_count` rows, which is at most one segment.
    pub fn reserve_rows(
        &mut self,
        genesis: &Genesis,
        mut row_count: u32,
        days: DayRange,
    ) -> Vec<(LaneId, u32)> {
        let capacity = genesis.geometry().row_capacity(Level::Segment) as u32;
        if row_count == capacity {
            return vec![(self.open_bulk_segment(genesis, days), capacity)];
        }
        let mut parts = Vec::new();
        while row_count > 0 {
            let (lane, free_count) = (self.shared_segment)
                .unwrap_or_else(|| (self.open_bulk_segment(genesis, DayRange::EMPTY), capacity));
            let part_count = row_count.min(free_count);
            parts.push((lane, part_count));
            row_count -= part_count;
            self.shared_segment =
                (part_count < free_count).then_some((lane, free_count - part_count));
        }
        parts
    }

    /// Returns the first number of a new run.
    fn start_run(&mut self, run_length: u64) -> u64 {
        self.run_count += 1;
        (self.run_count - 1) * run_length
    }

    /// Numbers a segment, and returns the lane whose candidates are the replica set of its run.
    /// Concurrent loads cover different days, so it joins the run that is nearest in time.
    fn open_bulk_segment(&mut self, genesis: &Genesis, days: DayRange) -> LaneId {
        let parameters = genesis.parameters();
        let run_length = u64::from(parameters.run_length);
        let measure_distance = |from: i32, to: i32| u64::from(to.max(from).abs_diff(from));
        let measure_gap = |run: &OpenRun| match days.is_empty() || run.days.is_empty() {
            true => 0,
            false => measure_distance(run.days.last, days.first)
                .max(measure_distance(days.last, run.days.first)),
        };
        let max_gap = match self.open_runs.len() < MAX_OPEN_RUNS {
            true => 1 + measure_distance(days.first, days.last) * (run_length / 2),
            false => u64::MAX,
        };
        let gaps = self.open_runs.iter().map(measure_gap).zip(0..);
        let nearest = gaps.min().filter(|(gap, _)| *gap <= max_gap);
        let index = nearest.map_or(self.open_runs.len(), |(_, index)| index);
        if nearest.is_none() {
            let next_number = self.start_run(run_length);
            self.open_runs.push(OpenRun { next_number, days });
        }
        let run = &mut self.open_runs[index];
        let lane_index = (run.next_number).checked_rem(parameters.bulk_lane_count.into());
        run.next_number += 1;
        run.days = run.days.union(days);
        (self.open_runs).retain(|run| !run.next_number.is_multiple_of(run_length));
        lane_index.map_or(LaneId::Late, |index| LaneId::Bulk(index as u16))
    }
}
