//! How a proposer shares a block among the offered records.

use std::collections::HashMap;

use crate::State;
use tallyhouse_ledger_types::{
    MAX_BLOCK_BYTES, MAX_BLOCK_RECORDS, MAX_BLOCK_WORK, Membership, Record,
};

/// What remains of the limits of a block.
#[derive(Clone, Copy)]
pub(super) struct BlockCapacity {
    record_count: usize,
    byte_count: usize,
    work: usize,
}

impl BlockCapacity {
    pub const FULL: Self = Self {
        record_count: MAX_BLOCK_RECORDS,
        byte_count: MAX_BLOCK_BYTES,
        work: MAX_BLOCK_WORK,
    };

    /// Returns `None` if `record` does not fit.
    pub fn subtract_record(self, record: &Record, membership: &Membership) -> Option<Self> {
        Some(Self {
            record_count: self.record_count.checked_sub(1)?,
            work: self.work.checked_sub(record.estimate_work(membership))?,
            byte_count: self
                .byte_count
                .checked_sub(record.compute_charged_bytes())?,
        })
    }
}

/// Puts the appends first: lanes in the order of their first offered chunk, and each lane by position.
pub(super) fn sort_records(offered: &mut [(usize, &Record)]) {
    let mut lane_indexes = HashMap::new();
    for (index, record) in &*offered {
        if let Record::Append(certificate) = record {
            let chunk = &certificate.message;
            lane_indexes
                .entry((chunk.table, chunk.lane))
                .or_insert(*index);
        }
    }
    offered.sort_by_cached_key(|(_, record)| match record {
        Record::Append(certificate) => {
            let chunk = &certificate.message;
            (
                lane_indexes[&(chunk.table, chunk.lane)],
                chunk.get_position(),
            )
        }
        _ => (usize::MAX, 0),
    });
}

impl State {
    /// Returns what appends may use of the next block. In every second block, they get only what the
    /// other records leave, so that neither kind starves the other.
    pub(super) fn compute_append_capacity(&self, offered: &[(usize, &Record)]) -> BlockCapacity {
        let (records, mut capacity) = (
            offered.iter().map(|(_, record)| *record),
            BlockCapacity::FULL,
        );
        let subtract_record =
            |capacity: BlockCapacity, x| capacity.subtract_record(x, self.membership());
        if self.header.height.is_multiple_of(2)
            || records
                .clone()
                .try_fold(capacity, subtract_record)
                .is_some()
        {
            return capacity;
        }
        for record in records.filter(|record| !matches!(record, Record::Append(_))) {
            if let Some(remaining) = subtract_record(capacity, record)
                && self.simulate_record(record).is_ok()
            {
                capacity = remaining;
            }
        }
        capacity
    }
}
