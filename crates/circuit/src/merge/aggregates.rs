//! The value of each aggregate in each group of the merged result.

use tallyhouse_plan::{AVERAGE_FACTOR, AggregateFunction, Fraction, Interval};
use tallyhouse_primitives::{CheckedSlice, I256, InvariantError};

use super::text_width::narrow_text_values;
use crate::{
    QueryCircuit,
    builder::Wire,
    gadgets::{GroupTable, Grouping, RankSelector, Rows},
    partial::TableSources,
    query::{AggregateParts, Partials},
};

/// Derives aggregates from the exact sums of distinct, sorted groups.
pub(super) struct Aggregator<'a, 's> {
    groups: &'s GroupTable<'a>,
    totals: &'s TableSources<'a>,
    extremes: Vec<Wire<'a>>,
    histograms: Vec<Histogram<'a>>,
}

/// Exact counts by group and value, in sorted order.
struct Histogram<'a> {
    rows: Rows<'a>,
    distinct_count: Option<Wire<'a>>,
    selector: Option<RankSelector<'a>>,
}

impl<'a, 's> Aggregator<'a, 's> {
    pub fn new(
        query: &QueryCircuit,
        partials: &Partials,
        groups: &'s GroupTable<'a>,
        totals: &'s TableSources<'a>,
        histograms: &[TableSources<'a>],
    ) -> Result<Self, InvariantError> {
        let extremes = (partials.extremes.iter().enumerate())
            .map(|(index, x)| totals.prove_extreme(partials, index, &[x.1.count], &groups.rows));
        let merge_histogram = |(index, input): (usize, &TableSources<'a>)| {
            let (builder, sources) = (groups.rows.table.builder, input.list_rows());
            let shape = narrow_text_values(builder, query, index, &sources, input.shape.clone());
            Histogram {
                rows: (Grouping::new(builder, &sources, &shape).commit_sorted_groups()).rows,
                distinct_count: None,
                selector: None,
            }
        };
        Ok(Self {
            groups,
            totals,
            extremes: extremes.collect::<Result<_, _>>()?,
            histograms: histograms.iter().enumerate().map(merge_histogram).collect(),
        })
    }

    /// Proves that each histogram has, in non-negative counts, exactly the contributing rows of the
    /// groups. Whole pieces imply that, and the pages of a key range do not.
    pub fn match_histogram_totals(&self, partials: &Partials) {
        let groups = &self.groups.rows;
        for (Histogram { rows, .. }, sample) in self.histograms.iter().zip(&partials.histograms) {
            rows.get_sum(0).is_positive();
            let bus = groups.table.builder.add_bus();
            (rows.table).add_interaction(
                bus,
                &rows.list_leading_keys(groups.keys.len()),
                &rows.sums,
            );
            (groups.table).add_interaction(bus, &groups.keys, &[-groups.get_sum(sample.count)]);
        }
    }

    /// Returns the aggregate. Except for a count, it is unconstrained without contributing rows.
    pub fn compute_value(
        &mut self,
        function: AggregateFunction,
        parts: AggregateParts,
    ) -> Result<Wire<'a>, InvariantError> {
        let count = self.groups.rows.get_sum(parts.contributing_count);
        Ok(match function {
            AggregateFunction::Count | AggregateFunction::Sum => {
                self.groups.rows.get_sum(parts.source)
            }
            AggregateFunction::Average => {
                let sum = self.groups.rows.get_sum(parts.source);
                let bounds = Interval::new(1, count.bounds.max * 2 + 1);
                let divisor = (count * 2 + !count.is_positive()).with_bounds(bounds);
                (sum * (2 * AVERAGE_FACTOR) + count).divide(divisor).0
            }
            AggregateFunction::Min | AggregateFunction::Max => {
                *self.extremes.try_get(parts.source)?
            }
            AggregateFunction::CountDistinct => self.count_distinct_values(parts.source)?,
            AggregateFunction::PercentileDiscrete(fraction) => {
                // `max(1, ceil(n * p / q)) - 1` equals `floor(max(0, n * p - 1) / q)`.
                let decrement = count.is_positive() * fraction.numerator.min(1);
                let (index, _) =
                    divide_by_denominator(count * fraction.numerator - decrement, fraction);
                self.get_selector(parts.source, count)?.select_value(index)
            }
            AggregateFunction::PercentileContinuous(fraction) => {
                let scaled_index = (count - count.is_positive()) * fraction.numerator;
                let (index, remainder) = divide_by_denominator(scaled_index, fraction);
                let selector = self.get_selector(parts.source, count)?;
                let low = selector.select_value(index);
                let high = selector.select_value(index + remainder.is_at_least(1));
                low * fraction.denominator + (high - low) * remainder
            }
        })
    }

    pub fn count_distinct_values(&mut self, histogram: usize) -> Result<Wire<'a>, InvariantError> {
        let Histogram {
            rows,
            distinct_count,
            ..
        } = self.histograms.try_get_mut(histogram)?;
        Ok(*distinct_count.get_or_insert_with(|| {
            let group_keys = &rows.list_leading_keys(self.groups.rows.keys.len());
            // A reduction has replaced the values of a group with their number.
            let count = match rows.keys.len() == group_keys.len() {
                true => rows.get_sum(0),
                false => rows.get_sum(0).is_positive(),
            };
            (self.groups).add_counts(&self.totals.shape, group_keys, count)
        }))
    }

    pub fn finish(self) {
        let selectors = self.histograms.into_iter().filter_map(|x| x.selector);
        selectors.for_each(RankSelector::finish);
    }

    fn get_selector(
        &mut self,
        histogram: usize,
        count: Wire<'a>,
    ) -> Result<&mut RankSelector<'a>, InvariantError> {
        let Histogram { rows, selector, .. } = self.histograms.try_get_mut(histogram)?;
        let value = rows.get_key(self.groups.rows.keys.len());
        Ok(selector.get_or_insert_with(|| RankSelector::new(value, rows.get_sum(0), count)))
    }
}

/// Divides a non-negative `dividend`.
fn divide_by_denominator(dividend: Wire<'_>, fraction: Fraction) -> (Wire<'_>, Wire<'_>) {
    let bounds = Interval::new(I256::ZERO, dividend.bounds.max);
    (dividend.with_bounds(bounds)).divide(dividend.table.add_constant(fraction.denominator))
}
