//! Intervals in place of the values of a percentile's histogram.
//!
//! Only values near a selected rank need to be exact. The prover may replace any other with an
//! interval that contains it, so that many rows share one cell. An interval histogram has two keys
//! after those of the group: the least value, and the *span* from there to the greatest.

use tallyhouse_plan::{AggregateFunction, Expr, Interval};
use tallyhouse_primitives::{CheckedSlice, I256, InvariantError};

use super::scan::ScanRows;
use crate::{
    QueryCircuit,
    builder::Wire,
    gadgets::{GroupShape, Rows},
    query::{Partials, TableColumns},
};

/// How the offset of a value from the start of its interval is composed.
#[derive(Clone, Copy)]
pub struct IntervalClass {
    /// Whether its lowest part is the value's lowest digit, which needs no commitment.
    pub has_digit: bool,
    /// The bits of its committed part.
    pub committed_bits: u32,
}

pub const INTERVAL_CLASSES: [IntervalClass; 8] = [
    IntervalClass::new(true, 0),
    IntervalClass::new(false, 8),
    IntervalClass::new(true, 8),
    IntervalClass::new(false, 12),
    IntervalClass::new(false, 16),
    IntervalClass::new(true, 16),
    IntervalClass::new(true, 32),
    IntervalClass::new(true, 48),
];
pub const INTERVAL_CLASS_COUNT: usize = INTERVAL_CLASSES.len();
/// A coordinator reads the group keys of an interval histogram as `i64`, and its values as `i128`.
const MAX_GROUP_KEY_BITS: u32 = 61;
const MAX_ARGUMENT_BITS: u32 = 124;

/// The argument of a percentile on the rows of one scan.
pub struct RankedArgument<'a> {
    /// An index into [`Partials::interval_histograms`].
    pub index: usize,
    /// The group keys, and the count of `value`.
    pub rows: Rows<'a>,
    pub value: Wire<'a>,
    /// See [`ScanRows::low_digits`].
    pub low_digit: Wire<'a>,
}

impl IntervalClass {
    const fn new(has_digit: bool, committed_bits: u32) -> Self {
        Self {
            has_digit,
            committed_bits,
        }
    }

    /// Returns the lowest part of the offset, whose least value is 0.
    pub fn select_digit<'a>(self, argument: &RankedArgument<'a>) -> Wire<'a> {
        argument.low_digit * self.has_digit
    }
}

impl QueryCircuit {
    /// Sets [`Partials::interval_histograms`] to the histograms that only percentiles read.
    pub(crate) fn select_interval_histograms(mut self) -> Self {
        let fits_bits = |key: &Expr, bits| {
            (self.bounds.bound_expression(key)).is_ok_and(|bounds| bounds.fits_bits(bits))
        };
        // With negative counts, a prover could shift ranks between intervals.
        let is_allowed = self.rules.has_interval_histograms
            && !self.has_retractions
            && !self.has_fixed_classes
            && self.plan.outer.is_none()
            && (self.plan.group_keys.iter()).all(|key| fits_bits(key, MAX_GROUP_KEY_BITS));
        let is_counted = |index: usize| {
            let mut aggregates = self.plan.aggregates.iter().zip(&self.aggregates);
            self.contributors == Some(index)
                || aggregates.any(|(aggregate, parts)| {
                    aggregate.function == AggregateFunction::CountDistinct && parts.source == index
                })
        };
        let selected = (self.partials.histograms.iter().enumerate()).filter(|(index, sample)| {
            let argument = self.keys.get(sample.argument);
            is_allowed
                && !is_counted(*index)
                && argument.is_some_and(|argument| fits_bits(argument, MAX_ARGUMENT_BITS))
        });
        self.partials.interval_histograms = selected.map(|(index, _)| index).collect();
        self
    }
}

impl<'a> ScanRows<'a> {
    /// `index` is an index into [`Partials::interval_histograms`].
    pub fn select_ranked_argument(
        &self,
        partials: &Partials,
        index: usize,
    ) -> Result<RankedArgument<'a>, InvariantError> {
        let histogram = *partials.interval_histograms.try_get(index)?;
        let sample = partials.histograms.try_get(histogram)?;
        Ok(RankedArgument {
            index,
            rows: (self.rows).select_columns(&partials.list_group_keys(), &[sample.count]),
            value: self.rows.get_key(sample.argument),
            low_digit: *self.low_digits.try_get(sample.argument)?,
        })
    }
}

/// Appends the two keys of each interval histogram to `scans` and `shape`, and replaces the arguments
/// that nothing else reads with 0. Returns [`Partials::list_table_columns`] with the new keys.
pub(super) fn add_interval_keys(
    scans: &mut [ScanRows],
    shape: &mut GroupShape,
    partials: &Partials,
) -> Result<Vec<TableColumns>, InvariantError> {
    let mut columns = partials.list_table_columns();
    for (index, histogram) in partials.interval_histograms.iter().enumerate() {
        let (keys, _) = columns.try_get_mut(histogram + 1)?;
        let argument = partials.histograms.try_get(*histogram)?.argument;
        let group_bounds = shape.key_bounds.try_get(..partials.group_key_count)?;
        let mut max_span = I256::ZERO;
        for scan in &mut *scans {
            let ranked = scan.select_ranked_argument(partials, index)?;
            let [least_value, span] = enclose_value(&ranked, group_bounds);
            max_span = max_span.max(span.bounds.max);
            scan.rows.keys.extend([least_value, span]);
            scan.has_free_keys |= scan.rows.has_unproved_sums && span.bounds.max > 0;
        }
        if max_span > 0 {
            // Equal values can have different intervals.
            shape.max_group_count = scans.iter().map(|scan| scan.rows.row_count).sum();
        }
        let Interval { min, max } = *shape.key_bounds.try_get(argument)?;
        keys.pop();
        keys.extend([shape.key_bounds.len(), shape.key_bounds.len() + 1]);
        (shape.key_bounds).extend([
            Interval::new(min - max_span, max),
            Interval::new(0, max_span),
        ]);
        if (columns.iter()).all(|(keys, _)| !keys.contains(&argument))
            && (partials.extremes.iter()).all(|(_, sample)| sample.argument != argument)
        {
            *shape.key_bounds.try_get_mut(argument)? = Interval::from_point(0);
            for ScanRows { rows, .. } in &mut *scans {
                *rows.keys.try_get_mut(argument)? = rows.table.add_constant(0);
            }
        }
    }
    Ok(columns)
}

/// Returns the least value and the span of an interval that contains the value of each row.
fn enclose_value<'a>(argument: &RankedArgument<'a>, group_bounds: &[Interval]) -> [Wire<'a>; 2] {
    let (rows, table, mut solution) = (&argument.rows, argument.rows.table, None);
    let class = table.builder.choose_option(INTERVAL_CLASS_COUNT, |solver| {
        let class;
        (class, solution) = solver.choose_intervals(argument, group_bounds);
        class
    });
    let Some(class) = class.and_then(|class| INTERVAL_CLASSES.get(class)) else {
        return [argument.value, table.add_constant(0)];
    };
    if rows.has_unproved_sums {
        // Invented rows that cancel can get different intervals, so they must add nothing to this
        // histogram. Their other sums stay free: see `ScanRows::has_free_keys`.
        rows.get_sum(0).is_positive();
    }
    let (marks, offsets) = solution.map(|x| (x.marks, x.offsets)).unzip();
    let is_interval =
        table.add_solved_witness("is_interval", rows.row_count, Interval::BOOLEAN, marks);
    is_interval.assert_boolean();
    let upper_offset = table.add_bit_field(0..class.committed_bits, offsets.as_ref());
    (upper_offset * !is_interval).assert_zero("an exact value has no offset");
    let digit = class.select_digit(argument);
    let offset = is_interval * digit + upper_offset * (digit.bounds.max + 1);
    [argument.value - offset, is_interval * offset.bounds.max]
}
