//! The proof that public cells are the perturbed values of hidden totals.

use tallyhouse_plan::{
    AggregateFunction, Cell, Interval,
    noise::{
        BASE_FACTOR, COUNT_DIVISOR, COUNT_MARGIN, COUNT_MARGIN_BITS, COUNT_OFFSET, JITTER_OFFSET,
        MARGIN_DIVISOR, MARGIN_FACTOR, MAX_BYTE_SUM, MAX_MARGIN_BITS, NoiseInputs,
        SMALL_GROUP_FACTOR, SUM_DIVISOR, SumInputs, compute_rounding_unit,
    },
};
use tallyhouse_primitives::{I256, IntVector};

use super::draws::KeyColumn;
use crate::{
    builder::{TableRef, Wire},
    interval::{IntervalExt, count_bits, find_bounds},
    solver::RowFunction,
};

/// A perturbed sum times [`SUM_DIVISOR`] stays far below the field's modulus.
const MAX_SUM_BITS: u32 = 220;
/// Holds the root for 2^48 limbs of 40 bits. Its fourth power cannot wrap in the field.
const MAX_ROOT_BITS: u32 = 57;

/// One aggregate of the result, as public columns. All are 0 where it has no value.
pub(super) struct CellColumns<'a> {
    pub has_value: Wire<'a>,
    pub value: Wire<'a>,
    margin: Wire<'a>,
    unit: Wire<'a>,
}

/// Returns whether the constraints determine a `cell` of this form, which has a value.
pub(in crate::merge) fn has_valid_form(function: AggregateFunction, cell: Cell) -> bool {
    match (function, cell) {
        (AggregateFunction::Count, Cell::Perturbed { margin_bits, .. }) => {
            margin_bits == COUNT_MARGIN_BITS
        }
        (AggregateFunction::Sum, Cell::Perturbed { value, margin_bits }) => {
            margin_bits <= MAX_MARGIN_BITS
                && Interval::from_point(value).fits_bits(MAX_SUM_BITS)
                && value % compute_rounding_unit(margin_bits) == 0
        }
        (AggregateFunction::Count | AggregateFunction::Sum, _) => false,
        (_, cell) => matches!(cell, Cell::Value(_)),
    }
}

/// Returns the perturbed count on the rows on which `mask` is 1.
pub(super) fn perturb_count<'a>(
    key: KeyColumn<'a>,
    mask: Wire<'a>,
    inputs: &NoiseInputs<Wire<'a>>,
) -> Wire<'a> {
    let draw = key.draw_bytes(mask, inputs.count_label, &inputs.list_seed_totals());
    let (quotient, _) =
        (draw.byte_sum + COUNT_OFFSET).divide(mask.table.add_constant(COUNT_DIVISOR));
    inputs.count + quotient - COUNT_MARGIN
}

/// Returns the floor of the fourth root of a non-negative `value` below 2^228, and proves that it has
/// at most `bits` bits.
fn prove_fourth_root(value: Wire<'_>, bits: u32) -> Wire<'_> {
    let (table, bounds) = (value.table, Interval::new(0, 1u64 << MAX_ROOT_BITS));
    let solver = table.builder.get_solver();
    let values = solver.map(|solver| solver.apply_function(RowFunction::FourthRoot(value), bounds));
    let root = table.add_bit_field(0..bits, values.as_ref());
    let [lower, upper] = [root, root + 1].map(|x| (x * x) * (x * x));
    let max_gap = (I256::ONE << (3 * bits + 2)) - 1;
    (value - lower).assert_small(max_gap);
    (upper - 1 - value).assert_small(max_gap);
    root
}

impl<'a> CellColumns<'a> {
    pub fn new(table: TableRef<'a>, cells: &[Cell]) -> Self {
        let read_column = |read_cell: fn(&Cell) -> Option<I256>| {
            let values = Vec::from_iter(cells.iter().map(|x| read_cell(x).unwrap_or_default()));
            let values = IntVector::from_values(&values);
            let bounds = find_bounds(values.as_slice()).union(Interval::BOOLEAN);
            table.read_public(values, bounds)
        };
        Self {
            has_value: read_column(|cell| cell.get_value().map(|_| I256::ONE)),
            value: read_column(Cell::get_value),
            margin: read_column(|cell| Some(I256::ONE << cell.get_margin_bits()?)),
            unit: read_column(|cell| cell.get_margin_bits().map(compute_rounding_unit)),
        }
    }

    /// Proves that the cell has a value exactly if `count` is at least `min_count`.
    pub fn prove_presence(&self, count: Wire<'a>, min_count: i128) {
        let excess = count - min_count;
        (self.has_value * (excess * 2 + 1) - excess - 1)
            .assert_small(excess.bounds.get_magnitude());
    }

    /// Proves the value and the margin of a sum. Its range checks are sized by the public margins.
    ///
    /// # Soundness
    ///
    /// The count must be positive wherever the cell has a value.
    pub fn prove_sum(
        &self,
        key: KeyColumn<'a>,
        inputs: &NoiseInputs<Wire<'a>>,
        sum: &SumInputs<Wire<'a>>,
    ) {
        let (mask, table) = (self.has_value, self.has_value.table);
        let max_margin = match table.builder.is_estimator() {
            true => (sum.total.bounds.get_magnitude()).min(I256::ONE << MAX_MARGIN_BITS),
            false => self.margin.bounds.max,
        };
        let draw = key.draw_bytes(mask, sum.label, &sum.list_seed_totals(inputs));
        let count_bounds = Interval::new(1, inputs.count.bounds.max.max(I256::ONE));
        let count = (mask * (inputs.count - 1) + 1).with_bounds(count_bounds);
        let factor = table.add_constant(SMALL_GROUP_FACTOR).divide(count).0 + BASE_FACTOR;
        let mut scale = table.add_constant(0);
        for (index, (weight, total)) in sum.fourth_powers.iter().enumerate() {
            let bits = count_bits(max_margin * 4 / MARGIN_FACTOR / weight).min(MAX_ROOT_BITS);
            let power = mask * factor * (*total + (index == 0));
            scale = scale + prove_fourth_root(power, bits) * *weight;
        }

        let jitter = draw.jitter + JITTER_OFFSET;
        let slack = self.margin * MARGIN_DIVISOR - scale * jitter * jitter * MARGIN_FACTOR;
        let half_divisor = MARGIN_DIVISOR / 2;
        self.assert_below(slack, self.margin * half_divisor, max_margin * half_divisor);

        let remainder = (mask * sum.total - self.value) * SUM_DIVISOR
            + scale * (draw.byte_sum * 2 - MAX_BYTE_SUM)
            + self.unit * (SUM_DIVISOR / 2);
        let max_unit = compute_rounding_unit(count_bits(max_margin - 1) as u8);
        self.assert_below(remainder, self.unit * SUM_DIVISOR, max_unit * SUM_DIVISOR);
    }

    /// Proves `0 <= value < limit` where the cell has a value. Elsewhere both are 0.
    fn assert_below(&self, value: Wire<'a>, limit: Wire<'a>, max_limit: I256) {
        value.assert_small(max_limit - 1);
        (limit - self.has_value - value).assert_small(max_limit - 1);
    }
}
