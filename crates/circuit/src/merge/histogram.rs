//! The merged histogram of an argument, and the selection of values from it.

use tallyhouse_primitives::{CheckedSlice, InvariantError};

use super::text_width::narrow_text_values;
use crate::{
    QueryCircuit,
    builder::{Builder, Wire},
    gadgets::{Grouping, RankSelector, Rows},
    interval::IntervalExt,
    partial::TableSources,
};

/// Exact counts by group and value, in sorted order.
pub(super) struct Histogram<'a> {
    /// An [interval](crate::piece::intervals) counts as its least value.
    pub rows: Rows<'a>,
    /// If there can be intervals, the same with their greatest values.
    upper_rows: Option<Rows<'a>>,
    pub distinct_count: Option<Wire<'a>>,
    /// One for each table, from the first selection on.
    selectors: Vec<RankSelector<'a>>,
}

impl<'a> Histogram<'a> {
    /// Merges `input`, which is histogram number `index` of `query`.
    pub fn new(
        builder: &'a Builder<'a>,
        query: &QueryCircuit,
        index: usize,
        input: &TableSources<'a>,
    ) -> Result<Self, InvariantError> {
        let (mut sources, mut shape) = (input.list_rows(), input.shape.clone());
        let mut upper_rows = None;
        if query.partials.interval_histograms.contains(&index)
            && let Some(spans) = shape.key_bounds.pop()
        {
            let span_key = shape.key_bounds.len();
            let value_key = span_key.saturating_sub(1);
            let (mut upper_sources, mut upper_shape) = (Vec::new(), shape.clone());
            for source in &mut sources {
                let greatest_value = source.get_key(value_key) + source.get_key(span_key);
                source.keys.truncate(span_key);
                let mut upper_source = source.clone();
                *upper_source.keys.try_get_mut(value_key)? = greatest_value;
                upper_sources.push(upper_source);
            }
            let values = upper_shape.key_bounds.try_get_mut(value_key)?;
            *values = values.add(spans);
            let grouping = Grouping::new(builder, &upper_sources, &upper_shape);
            upper_rows = (spans.max > 0).then(|| grouping.commit_sorted_groups().rows);
        }
        let shape = narrow_text_values(builder, query, index, &sources, shape);
        Ok(Self {
            rows: (Grouping::new(builder, &sources, &shape).commit_sorted_groups()).rows,
            upper_rows,
            distinct_count: None,
            selectors: Vec::new(),
        })
    }

    pub fn iter_tables(&self) -> impl Iterator<Item = &Rows<'a>> {
        std::iter::once(&self.rows).chain(&self.upper_rows)
    }

    /// As [`RankSelector::select_value`], in groups of `count` values.
    ///
    /// # Soundness
    ///
    /// Raising any value cannot lower the value of a rank. So the true one lies between that of the
    /// least and that of the greatest values, and these must be equal.
    pub fn select_value(&mut self, count: Wire<'a>, index: Wire<'a>) -> Wire<'a> {
        if self.selectors.is_empty() {
            let create_selector = |rows: &Rows<'a>| {
                let value = rows.table.require_wire(rows.keys.last());
                RankSelector::new(value, rows.get_sum(0), count)
            };
            self.selectors = self.iter_tables().map(create_selector).collect();
        }
        let values = Vec::from_iter(self.selectors.iter_mut().map(|x| x.select_value(index)));
        if let [lower, upper] = values[..] {
            (count * (upper - lower)).assert_zero("the bounds of a rank's value are equal");
        }
        count.table.require_wire(values.first())
    }

    pub fn finish(self) {
        self.selectors.into_iter().for_each(RankSelector::finish);
    }
}
