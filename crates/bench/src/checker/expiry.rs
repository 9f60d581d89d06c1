//! Which of a history's rows have expired in a state, by its header's time alone.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;
use tallyhouse_schema::MICROSECONDS_PER_DAY;

use super::SavedRows;
use crate::{
    history::NamedState,
    workload::{Generator, Predicate, Query},
};

/// The default is that of a table without a retention.
#[derive(Default)]
pub(super) struct Expiry {
    policy: Option<Policy>,
    /// For each first live time: at index `i`, the expired rows of the load and the first `i` receipts.
    prefix_counts: BTreeMap<i64, Vec<u64>>,
}

#[derive(Clone, Copy)]
struct Policy {
    retention_days: u16,
    time_column: usize,
    ticks_per_day: i64,
}

impl Policy {
    fn compute_first_time(self, state: &NamedState) -> i64 {
        let day = state.signed_at_ms as i64 / (MICROSECONDS_PER_DAY / 1_000);
        (day - i64::from(self.retention_days)) * self.ticks_per_day
    }
}

impl Expiry {
    pub fn new(
        generator: &Generator,
        retention_days: u16,
        saved: &SavedRows,
        states: &[&NamedState],
    ) -> Self {
        let (table, time_column) = (generator.table(), generator.table().time_column);
        let policy = Policy {
            retention_days,
            time_column,
            ticks_per_day: table.columns[time_column].kind.get_ticks_per_day(),
        };
        let count_expired_rows = |first_time: i64| {
            let batches = (0..generator.dataset().count_bulk_batches()).into_par_iter();
            let loaded = batches.map(|index| {
                let times = &generator.generate_bulk_batch(index).columns[time_column];
                times.iter().filter(|time| **time < first_time).count() as u64
            });
            let streamed = saved.receipts.par_iter().map(|(write, receipt)| {
                let rows = write
                    .batch
                    .map(|batch| generator.generate_stream_batch(batch));
                (receipt.rows.iter().flat_map(|(start, end)| *start..*end))
                    .map_while(|row| rows.as_ref()?.columns[time_column].get(row as usize))
                    .filter(|time| **time < first_time)
                    .count() as u64
            });
            let mut counts = vec![loaded.sum()];
            for (index, count) in Vec::from_par_iter(streamed).into_iter().enumerate() {
                counts.push(counts[index] + count);
            }
            (first_time, counts)
        };
        let first_times = BTreeSet::from_iter(states.iter().map(|x| policy.compute_first_time(x)));
        Self {
            policy: Some(policy),
            prefix_counts: first_times.into_iter().map(count_expired_rows).collect(),
        }
    }

    /// Returns the live rows of `state`, plus the expired ones among those that it has certainly saved.
    pub fn count_saved_rows(&self, saved: &SavedRows, state: &NamedState) -> u64 {
        let count_expired_rows = |policy: Policy| {
            self.prefix_counts[&policy.compute_first_time(state)]
                [saved.count_receipts(state.version)]
        };
        state.row_count + self.policy.map_or(0, count_expired_rows)
    }

    /// Returns `query` restricted to the rows that are live in `state`.
    pub fn restrict_query(&self, query: &Query, state: &NamedState) -> Query {
        let mut query = query.clone();
        (query.predicates).extend(
            self.policy
                .map(|x| Predicate::AtLeast(x.time_column, x.compute_first_time(state))),
        );
        query
    }
}
