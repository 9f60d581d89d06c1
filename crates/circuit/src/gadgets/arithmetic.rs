//! Range checks, comparisons and division.

use std::ops::Range;

use tallyhouse_plan::Interval;
use tallyhouse_primitives::{I256, IntVector};

use crate::{
    builder::{FormatVersion, TableRef, Wire},
    interval::{IntervalExt, count_bits, find_bounds},
    solver::{RowFunction, Solver},
};

/// Whole limbs of this width cover at most 252 bits of any value below 2^252, so the range check
/// of a negative value of such a magnitude fails.
const LIMB_BITS: u32 = 12;
/// Used from 2^18 rows on, where the larger range table costs less than another limb.
const WIDE_LIMB_BITS: u32 = 16;
/// Used in tables of at most `2^bits` rows, whose proof a full range table would dominate: it would
/// have most of the leaves, and be the longest vector of the opening.
const NARROW_LIMB_BITS: [u32; 2] = [8, 10];
/// The widths that a prover can name for a witness, besides that of its bound.
const NAMED_WIDTHS: [u32; 6] = [12, 16, 24, 32, 36, 48];
/// A product of this many bits, plus the slack of whole limbs, cannot wrap in the field.
const MAX_PRODUCT_BITS: u32 = 230;

/// An argument of [`TableRef::assert_small_where`].
pub(super) struct WeightedValue<'a> {
    pub value: Wire<'a>,
    pub weight: Wire<'a>,
    /// For the prover, `value` where `weight` is positive, and 0 elsewhere.
    pub values: Option<IntVector>,
}

impl<'a> TableRef<'a> {
    fn choose_limb_bits(self, value_bits: u32) -> u32 {
        let saves_limb = value_bits.div_ceil(WIDE_LIMB_BITS) < value_bits.div_ceil(LIMB_BITS);
        let narrow_bits = (NARROW_LIMB_BITS.into_iter()).find(|bits| self.row_bits <= *bits);
        // 240 is a multiple of every width.
        if value_bits > 240 {
            LIMB_BITS
        } else if self.row_bits >= WIDE_LIMB_BITS + 2 && saves_limb {
            WIDE_LIMB_BITS
        } else {
            narrow_bits.unwrap_or(LIMB_BITS)
        }
    }

    /// Adds a witness that is proved non-negative and below `2^16 * (max + 1)`. The proof may
    /// reveal its width class. Only the prover has `values`.
    pub fn add_small_witness(self, max: I256, values: Option<&IntVector>) -> Wire<'a> {
        let bits = self.choose_width(max, |_| {
            values.map_or(max, |x| find_bounds(x.as_slice()).max)
        });
        (self.add_limbs(0, bits, values)).with_bounds(Interval::new(0, max))
    }

    /// As [`Self::add_small_witness`], with a width class that holds the values of `other` too.
    pub(super) fn add_small_witness_beside(
        self,
        max: I256,
        values: Option<&IntVector>,
        other: Wire<'a>,
    ) -> Wire<'a> {
        let bits = self.choose_width(max, |solver| {
            let own_max = values.map_or(max, |x| find_bounds(x.as_slice()).max);
            own_max.max(solver.compute_range(other).max)
        });
        (self.add_limbs(0, bits, values)).with_bounds(Interval::new(0, max))
    }

    /// Proves that each of `checks` is non-negative and below `2^16 * (max + 1)` on the rows where its
    /// weight is positive. They share one width class, and their lowest limbs are not committed.
    ///
    /// # Soundness
    ///
    /// Every weight must be proved non-negative, and their total cannot wrap.
    pub(super) fn assert_small_where(self, max: I256, checks: &[WeightedValue<'a>]) {
        let concatenation = Self {
            row_bits: self.row_bits + checks.len().checked_ilog2().unwrap_or(0),
            ..self
        };
        let value_bits = concatenation.choose_width(max, |_| {
            let vectors = checks.iter().filter_map(|check| check.values.as_ref());
            vectors.fold(I256::ZERO, |max, x| max.max(find_bounds(x.as_slice()).max))
        });
        // A wide lowest limb leaves the committed ones zero on most rows.
        let limb_bits = match value_bits > LIMB_BITS && value_bits <= 2 * LIMB_BITS {
            true => concatenation.choose_limb_bits(WIDE_LIMB_BITS),
            false => concatenation.choose_limb_bits(value_bits),
        };
        for check in checks {
            let subtract_limb = |rest: Wire<'a>, shift: u32| {
                rest - self.add_limb(shift, limb_bits, check.values.as_ref()) * (I256::ONE << shift)
            };
            let shifts = (limb_bits..value_bits).step_by(limb_bits as usize);
            (shifts.fold(check.value, subtract_limb)).assert_limb_where(limb_bits, check.weight);
        }
    }

    /// Returns a number of bits for non-negative values of at most `max`. Above two pages the
    /// prover names one that holds the actual maximum, which saves limbs that are zero on every row.
    fn choose_width(self, max: I256, get_actual_max: impl FnOnce(&dyn Solver) -> I256) -> u32 {
        let max_bits = count_bits(max);
        let is_useful =
            |bits: &u32| *bits < max_bits && bits.is_multiple_of(self.choose_limb_bits(*bits));
        let widths = Vec::from_iter(NAMED_WIDTHS.into_iter().filter(is_useful));
        if widths.is_empty() || self.row_bits <= u32::from(self.builder.geometry.page_bits) + 1 {
            return max_bits;
        }
        let class = self.builder.choose_class(widths.len(), |solver| {
            solver.choose_width(&widths, get_actual_max(solver))
        });
        widths.get(class).copied().unwrap_or(max_bits)
    }

    /// Commits to the range-checked limbs from index `first_limb` on, and returns their weighted
    /// sum.
    fn add_limbs(self, first_limb: u32, value_bits: u32, values: Option<&IntVector>) -> Wire<'a> {
        let limb_bits = self.choose_limb_bits(value_bits);
        let add_limb = |sum: Wire<'a>, shift: u32| {
            sum + self.add_limb(shift, limb_bits, values) * (I256::ONE << shift)
        };
        let shifts = (first_limb * limb_bits..value_bits).step_by(limb_bits as usize);
        shifts.fold(self.add_constant(0), add_limb)
    }

    /// Commits to `bits` of `values`, and proves that the result has no more bits than that range.
    pub fn add_bit_field(self, bits: Range<u32>, values: Option<&IntVector>) -> Wire<'a> {
        let limb_bits = self.choose_limb_bits(bits.len() as u32);
        let add_limb = |sum: Wire<'a>, shift: u32| {
            let limb = self.add_limb(shift, limb_bits.min(bits.end - shift), values);
            sum + limb * (I256::ONE << (shift - bits.start))
        };
        (bits.clone().step_by(limb_bits as usize)).fold(self.add_constant(0), add_limb)
    }

    fn add_limb(self, shift: u32, limb_bits: u32, values: Option<&IntVector>) -> Wire<'a> {
        let mask = u16::MAX >> (u16::BITS - limb_bits);
        let limbs = (self.builder.get_solver().zip(values))
            .map(|(solver, values)| solver.extract_limbs(values, shift, mask));
        let limb = self.add_solved_witness("limb", self.row_count(), Interval::new(0, mask), limbs);
        limb.assert_limb(limb_bits);
        limb
    }
}

impl<'a> Wire<'a> {
    /// Proves that the value is non-negative and below `2^16 * (max + 1)`, and below 2^252.
    /// Honest values must be at most `max`.
    pub fn assert_small(self, max: I256) {
        if max <= 0 {
            return self.assert_zero("range");
        }
        let value = self.with_bounds(Interval::new(0, max));
        let limb_bits = self.table.choose_limb_bits(count_bits(max));
        let solver = (self.table.builder.get_solver()).filter(|_| count_bits(max) > limb_bits);
        let values = solver.map(|solver| solver.evaluate_wire(value));
        let upper_limbs = (self.table).add_limbs(1, count_bits(max), values.as_ref());
        let lowest_limb = (value - upper_limbs).with_bounds(Interval::new(0, u16::MAX));
        lowest_limb.assert_limb(limb_bits);
    }

    /// Proves that the value lies exactly within `bounds`.
    pub fn assert_within(self, bounds: Interval) {
        (self - bounds.min).assert_small(bounds.get_span());
        (-self + bounds.max).assert_small(bounds.get_span());
    }

    /// Returns the indicator of `self >= threshold`.
    ///
    /// # Soundness
    ///
    /// The value must be within its bounds.
    pub fn is_at_least(self, threshold: impl Into<I256>) -> Self {
        (self - threshold.into()).derive_sign(I256::MAX)
    }

    /// Returns a bound on the magnitude, which the prover names and the proof reveals.
    ///
    /// # Soundness
    ///
    /// Nothing proves the bound. It may only size range checks.
    pub fn choose_magnitude(self) -> I256 {
        // One spare bit leaves room for a threshold of the same magnitude.
        let double = |bounds: Interval| bounds.get_magnitude().saturating_mul(I256::new(2));
        let bits = (self.table).choose_width(double(self.bounds), |solver| {
            double(solver.compute_range(self))
        });
        match bits < count_bits(double(self.bounds)) {
            true => (I256::ONE << (bits - 1)) - 1,
            false => self.bounds.get_magnitude(),
        }
    }

    /// As [`Self::is_at_least`], where the honest magnitude is at most `max_magnitude`.
    pub fn is_at_least_within(self, threshold: I256, max_magnitude: I256) -> Self {
        (self - threshold).derive_sign(max_magnitude.saturating_add(threshold.saturating_abs()))
    }

    /// Returns the indicator of `self >= 0`, where the honest magnitude is at most `max_magnitude`.
    fn derive_sign(self, max_magnitude: I256) -> Self {
        let Interval { min, max } = self.bounds;
        if min >= 0 || max < 0 {
            return self.table.add_constant(min >= 0);
        }
        const LABEL: &str = "is_at_least";
        self.derive_bit_once(LABEL, || {
            let bit = self.derive_bit(LABEL, RowFunction::IsAtLeast(self, 0));
            // The value if the bit is set, and `-1 - self` otherwise.
            (bit * (self * 2 + 1) - self - 1).assert_small(max.max(-1 - min).min(max_magnitude));
            bit
        })
    }

    /// Returns the indicator of `self > 0`, and proves that the value is not negative.
    pub fn is_positive(self) -> Self {
        const LABEL: &str = "is_positive";
        self.derive_bit_once(LABEL, || {
            let bit = self.derive_bit(LABEL, RowFunction::IsAtLeast(self, 1));
            (self * !bit).assert_zero(LABEL);
            let mut max = self.bounds.max.saturating_sub(I256::ONE);
            if self.table.builder.has_version(FormatVersion::V2) {
                let bits = self
                    .table
                    .choose_width(max, |solver| solver.compute_range(self).max);
                max = max.min(I256::MAX >> (I256::BITS - 1 - bits));
            }
            (self - bit).assert_small(max);
            bit
        })
    }

    /// Returns the indicator of `self != 0`, at the cost of one bit and one leaf. Before version 4, a
    /// full-width witness replaces the leaf.
    pub fn is_nonzero(self) -> Self {
        const LABEL: &str = "is_nonzero";
        let bit = self.derive_bit(LABEL, RowFunction::IsNonzero(self));
        let inverse =
            (!self.table.builder.has_zero_tests()).then(|| self.add_inverse(&[I256::ZERO]));
        (self * !bit).assert_zero(LABEL);
        match inverse {
            Some(inverse) => (self * inverse - bit).assert_zero(LABEL),
            None => (self + !bit).assert_nonzero(),
        }
        bit
    }

    /// Returns the indicator that the value is none of `points`, at the cost of one full-width
    /// witness. Each point adds the wire's degree to that of the constraints.
    pub fn is_outside_set(self, points: &[I256]) -> Self {
        const LABEL: &str = "is_outside_set";
        let (table, function) = (self.table, RowFunction::IsOutsideSet(self, points));
        let bit = table.derive_witness(LABEL, Interval::BOOLEAN, function);
        let inverse = self.add_inverse(points);
        let multiply = |product: Self, point: &I256| product * (self - *point);
        let product = points.iter().fold(table.add_constant(1), multiply);
        (product * !bit).assert_zero(LABEL);
        (product * inverse - bit).assert_zero(LABEL);
        bit
    }

    /// Adds a witness whose honest value is the inverse of the product of `self - root`, or 0.
    fn add_inverse(self, roots: &[I256]) -> Self {
        if let Some(solver) = self.table.builder.get_solver() {
            solver.push_inverses(self, roots);
        }
        (self.table).declare_witness(self.table.row_count(), Interval::new(I256::MIN, I256::MAX))
    }

    /// Returns the floor quotient and the remainder.
    ///
    /// # Soundness
    ///
    /// Both operands must be within their bounds, and the divisor must be positive.
    pub fn divide(self, divisor: Self) -> (Self, Self) {
        if divisor.bounds.max <= 1 {
            return (self, self.table.add_constant(0));
        }
        let bounds = self.bounds.divide(divisor.bounds);
        let function = RowFunction::Quotient(self, divisor);
        let quotient = (self.table).derive_witness("quotient", bounds, function);
        if count_bits(bounds.get_magnitude()) + count_bits(divisor.bounds.max) <= MAX_PRODUCT_BITS {
            (quotient - bounds.min).assert_small(bounds.get_span());
        } else {
            let max_product = (self.bounds.get_magnitude()).saturating_add(divisor.bounds.max);
            quotient.assert_exact_product(divisor, max_product);
        }
        let max_remainder = divisor.bounds.max - 1;
        let remainder = (self - quotient * divisor).with_bounds(Interval::new(0, max_remainder));
        remainder.assert_small(max_remainder);
        (divisor - remainder - 1).assert_small(max_remainder);
        (quotient, remainder)
    }

    /// Returns the non-negative remainder by `2^bit_count`, with degree 1. It commits only to limbs.
    ///
    /// # Soundness
    ///
    /// The span of the bounds must be below 2^240, so that the limbs cannot wrap in the field.
    pub fn take_low_bits(self, bit_count: u32) -> Self {
        let (table, offset) = (self.table, self.bounds.min >> bit_count << bit_count);
        let (shifted, total_bits) = (self - offset, count_bits(self.bounds.max - offset));
        let values = (table.builder.get_solver()).map(|solver| solver.evaluate_wire(shifted));
        let low = table.add_bit_field(0..bit_count, values.as_ref());
        let high = table.add_bit_field(bit_count..total_bits.max(bit_count), values.as_ref());
        (shifted - low - high * (I256::ONE << bit_count)).assert_zero("low bits");
        low
    }

    /// Replaces the wire with a witness of degree 1.
    pub fn commit_value(self) -> Self {
        let copy =
            (self.table).add_witness("copy", self.bounds, |solver| solver.evaluate_wire(self));
        (copy - self).assert_zero("copy");
        copy
    }

    /// Proves `|self * factor| <= max_product` over the integers, where the product of the two
    /// bounds exceeds the field. It extends a prefix of `self` by a few bits at a time, so that no
    /// step can wrap.
    pub fn assert_exact_product(self, factor: Self, max_product: I256) {
        let step_bits = 251u32.saturating_sub(count_bits(max_product)).clamp(1, 24);
        let step_count = count_bits(self.bounds.get_magnitude()).div_ceil(step_bits);
        let mut previous: Option<Self> = None;
        for shift in (0..=step_count).rev().map(|step| step * step_bits) {
            let shift = shift.min(I256::BITS - 1);
            let prefix = match shift {
                0 => self,
                _ => {
                    let bounds = self.bounds.include_zero();
                    (self.table).derive_witness(
                        "prefix",
                        bounds,
                        RowFunction::ShiftRight(self, shift),
                    )
                }
            };
            match previous.replace(prefix) {
                None => prefix.assert_within(Interval::new(-1, 0)),
                Some(previous) => (prefix - previous * (1 << step_bits))
                    .assert_within(Interval::new(0, (1 << step_bits) - 1)),
            }
            (prefix * factor).assert_within(Interval::new(-max_product, max_product));
        }
    }

    fn derive_bit(self, label: &'static str, function: RowFunction) -> Self {
        let bit = (self.table).derive_witness(label, Interval::BOOLEAN, function);
        bit.assert_boolean();
        bit
    }
}
