//! Public functions of a wire: look-up tables and step functions.

use std::sync::Arc;

use tallyhouse_plan::{Interval, StepFunction};
use tallyhouse_primitives::{I256, IntVector};
use tallyhouse_proof::Column;

use crate::{
    builder::{FormatVersion, TableRef, Wire},
    cost::estimate_lookup,
    interval::{IntervalExt, find_bounds},
    packing::Packing,
    solver::RowFunction,
};

/// Before version 3, only wider values have a test for equality. The others take two comparisons.
const MIN_INVERSE_BITS: u32 = 60;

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
        let has_zero_tests = self.table.builder.has_version(FormatVersion::V3)
            || thresholds.len() == 2 && self.bounds.count_bits() > MIN_INVERSE_BITS;
        match (&thresholds[..], function.find_only_exception(self.bounds)) {
            (_, Some((point, usual))) if has_zero_tests => {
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
                let index = self.table.derive_witness(
                    "step",
                    bounds,
                    RowFunction::StepIndex(self, thresholds),
                );
                let ends = Vec::from_iter(thresholds.iter().map(|start| start - 1).chain([max]));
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
