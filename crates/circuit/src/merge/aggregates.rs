//! The value of each aggregate in each group of the merged result.

use tallyhouse_plan::{AVERAGE_FACTOR, AggregateFunction, Fraction, Interval};
use tallyhouse_primitives::{CheckedSlice, I256, InvariantError};

use super::histogram::Histogram;
use crate::{
    QueryCircuit,
    builder::Wire,
    gadgets::GroupTable,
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
        let histograms = (histograms.iter().enumerate())
            .map(|(index, input)| Histogram::new(groups.rows.table.builder, query, index, input));
        Ok(Self {
            groups,
            totals,
            extremes: extremes.collect::<Result<_, _>>()?,
            histograms: histograms.collect::<Result<_, _>>()?,
        })
    }

    /// Proves that each histogram has, in non-negative counts, exactly the contributing rows of the
    /// groups. Whole pieces imply that, and the pages of a key range do not.
    pub fn match_histogram_totals(&self, partials: &Partials) {
        let groups = &self.groups.rows;
        let tables = (self.histograms.iter().zip(&partials.histograms))
            .flat_map(|(histogram, sample)| histogram.iter_tables().map(move |x| (x, sample)));
        for (rows, sample) in tables {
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
            AggregateFunction::HasRows => count.is_at_least(1),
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
                (self.histograms.try_get_mut(parts.source)?).select_value(count, index)
            }
            AggregateFunction::PercentileContinuous(fraction) => {
                let scaled_index = (count - count.is_positive()) * fraction.numerator;
                let (index, remainder) = divide_by_denominator(scaled_index, fraction);
                let histogram = self.histograms.try_get_mut(parts.source)?;
                let low = histogram.select_value(count, index);
                let high = histogram.select_value(count, index + remainder.is_at_least(1));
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
        self.histograms.into_iter().for_each(Histogram::finish);
    }
}

/// Divides a non-negative `dividend`.
fn divide_by_denominator(dividend: Wire<'_>, fraction: Fraction) -> (Wire<'_>, Wire<'_>) {
    let bounds = Interval::new(I256::ZERO, dividend.bounds.max);
    (dividend.with_bounds(bounds)).divide(dividend.table.add_constant(fraction.denominator))
}
