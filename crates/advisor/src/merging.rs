//! The sizes to which the generations of an automatic view are merged.

use std::ops::Range;

use tallyhouse_plan::QueryPlan;
use tallyhouse_schema::TableSchema;

/// Under [`MergePolicy::ByAge`], a generation has at most this share of the items from its start on.
const AGE_DIVISOR: u32 = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MergePolicy {
    /// As few generations as possible.
    Full,
    /// A view without a date serves only the generations that lie wholly in a query's window. Most
    /// windows end now, so they then miss only about a tenth of their rows.
    ByAge,
}

impl MergePolicy {
    pub fn new(plan: &QueryPlan, schema: &TableSchema) -> Self {
        let times = schema
            .iter_columns()
            .filter(|(_, x)| x.data_type.ticks_per_day().is_some());
        let is_key = |(column, _)| {
            plan.group_keys
                .iter()
                .any(|x| x.match_divided_column(column).is_some())
        };
        match times.map(is_key).max() {
            Some(false) => Self::ByAge,
            Some(true) | None => Self::Full,
        }
    }

    /// Divides `0..item_count` into aligned ranges whose lengths are powers of two, up to `max_length`.
    /// Each lies within one range of any greater count.
    pub fn list_ranges(self, item_count: u32, max_length: u32) -> impl Iterator<Item = Range<u32>> {
        let find_next = move |start: u32| {
            let length = match self {
                Self::Full => item_count - start,
                Self::ByAge => (item_count - start).div_ceil(AGE_DIVISOR),
            };
            Some(start..start + (1 << length.min(max_length).checked_ilog2()?))
        };
        std::iter::successors(find_next(0), move |last| find_next(last.end))
    }
}
