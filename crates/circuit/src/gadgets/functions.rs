//! Public functions of a wire: look-up tables and step functions.

use std::{collections::BTreeMap, sync::Arc};

use tallyhouse_plan::{Interval, StepFunction};
use tallyhouse_primitives::{I256, IntVector};
use tallyhouse_proof::Column;

use crate::{
    builder::{FormatVersion, TableRef, Wire},
    cost::estimate_lookup,
    interval::{IntervalExt, find_bounds},
    packing::{MAX_WORD_BITS, Packing},
    solver::RowFunction,
};

/// Before version 4, only wider values have a test for equality. The others take two comparisons.
const MIN_INVERSE_BITS: u32 = 60;
/// The most points that share one inverse. It keeps the constraints below the limit on their degree.
const MAX_SET_POINTS: usize = 20;
/// More inverses than this need more time and memory than the range checks of a text.
const MAX_SET_COUNT: usize = 2;

/// A step function that is constant except at some points.
struct PointSets {
    default_value: I256,
    /// At most [`MAX_SET_POINTS`] points, with their common value.
    sets: Vec<(Vec<I256>, I256)>,
}

impl PointSets {
    /// The function is `values[i]` from `starts[i]` to `ends[i]`. Returns `None` if it has another
    /// form, or needs more than [`MAX_SET_COUNT`] sets.
    fn from_steps(starts: &[I256], ends: &[I256], values: &[I256]) -> Option<Self> {
        let steps = starts.iter().zip(ends).zip(values);
        let (_, &default_value) = steps.clone().find(|((start, end), _)| start < end)?;
        let mut points = BTreeMap::<I256, Vec<I256>>::new();
        for ((start, end), value) in steps.filter(|(_, value)| **value != default_value) {
            points
                .entry(*value)
                .or_default()
                .push((start == end).then_some(*start)?);
        }
        let sets = Vec::from_iter(points.iter().flat_map(|(value, points)| {
            points
                .chunks(MAX_SET_POINTS)
                .map(|set| (set.to_vec(), *value))
        }));
        (sets.len() <= MAX_SET_COUNT).then_some(Self {
            default_value,
            sets,
        })
    }
}

/// Returns the word that holds one of `wires` in each field of `packing`.
pub fn pack_wires<'a>(table: TableRef<'a>, packing: &Packing, wires: &[Wire<'a>]) -> Wire<'a> {
    let fields = packing.fields.iter().zip(wires);
    let word = fields.fold(table.add_constant(0), |word, (field, wire)| {
        word + (*wire - field.bounds.min) * (I256::ONE << field.shift)
    });
    word.with_bounds(Interval::new(0, packing.compute_max_word()))
}

impl<'a> Wire<'a> {
    /// Returns `table[self]` for each of `tables`, which have one length, and proves that `self`
    /// is below that length.
    pub fn look_up<const N: usize>(self, tables: [IntVector; N]) -> [Self; N] {
        let length = tables.first().map_or(0, IntVector::len);
        let tables = tables.map(|values| {
            let bounds = find_bounds(values.as_slice());
            (Arc::new(values), bounds)
        });
        if self.prefers_virtual_lookup(length) {
            let index = self.expression;
            return tables.map(|(values, bounds)| {
                (self.table).read_column(Column::Lookup { index, values }, bounds)
            });
        }
        self.commit_lookup(tables)
    }

    /// Returns `function(self)`. Inputs of at most `max_index_bits` bits index a table.
    ///
    /// # Soundness
    ///
    /// The value must be within its bounds.
    pub fn apply_step(
        self,
        function: &StepFunction,
        max_index_bits: u32,
        may_reveal_magnitude: bool,
    ) -> Self {
        let Interval { min, max } = self.bounds;
        if self.bounds.count_bits() <= max_index_bits {
            let inputs =
                (0..=self.bounds.get_span().as_u64()).map(|offset| min + I256::from(offset));
            let values = Vec::from_iter(inputs.map(|input| function.evaluate(input).into()));
            let [result] = (self - min).look_up([IntVector::from_values(&values)]);
            return result;
        }
        let function = function.restrict_domain(self.bounds);
        let values = Vec::from_iter(function.iter_values().map(I256::from));
        let thresholds = Vec::from_iter(function.iter_steps().map(|(start, _)| start));
        let starts = [&[min], &thresholds[..]].concat();
        let ends = Vec::from_iter(thresholds.iter().map(|start| start - 1).chain([max]));
        let only_exception = function.find_only_exception(self.bounds);
        let is_zero_test = only_exception.is_some() && self.table.builder.has_zero_tests();
        if !is_zero_test
            && self.bounds.count_bits() > MAX_WORD_BITS
            && self.get_degree() <= 1
            && self.table.builder.has_version(FormatVersion::V3)
            && let Some(PointSets {
                default_value,
                sets,
            }) = PointSets::from_steps(&starts, &ends, &values)
        {
            let add_set = |sum: Self, (points, value): &(Vec<I256>, I256)| {
                sum + !self.is_outside_set(points) * (value - default_value)
            };
            let sum = sets
                .iter()
                .fold(self.table.add_constant(default_value), add_set);
            return sum.with_bounds(find_bounds(IntVector::from_values(&values).as_slice()));
        }
        let prefers_inverse = thresholds.len() == 2 && self.bounds.count_bits() > MIN_INVERSE_BITS;
        match (&thresholds[..], only_exception) {
            (_, Some((point, usual))) if is_zero_test || prefers_inverse => {
                let exception = I256::from(function.evaluate(point));
                (self - point).is_nonzero() * (I256::from(usual) - exception) + exception
            }
            (thresholds, _) if thresholds.len() <= 2 => {
                let max_magnitude = match may_reveal_magnitude {
                    true => self.choose_magnitude(),
                    false => I256::MAX,
                };
                let steps = thresholds.iter().zip(values.array_windows());
                steps.fold(
                    self.table.add_constant(function.initial_value()),
                    |sum, (start, [before, after])| {
                        sum + self.is_at_least_within(*start, max_magnitude) * (after - before)
                    },
                )
            }
            (thresholds, _) => {
                let bounds = Interval::new(0, thresholds.len() as u64);
                let function = RowFunction::StepIndex(self, thresholds);
                let index = self.table.derive_witness("step", bounds, function);
                let tables = [&starts, &ends, &values].map(|table| IntVector::from_values(table));
                let [start, end, value] = index.look_up(tables);
                let widths = starts.iter().zip(&ends).map(|(start, end)| end - start);
                let max_width = widths.max().unwrap_or_default();
                (self - start).assert_small(max_width);
                (end - self).assert_small(max_width);
                value
            }
        }
    }

    /// A virtual look-up commits to no value per row, but to a full-width one per table entry.
    fn prefers_virtual_lookup(self, length: usize) -> bool {
        let geometry = self.table.builder.geometry;
        let (virtual_cost, committed_cost) =
            estimate_lookup(geometry, self.table.row_count(), length);
        self.get_degree() <= 1 && !self.reads_lookup && virtual_cost < committed_cost
    }
}
