//! Wrapping arithmetic on one integer per lane, and the integer terms of a node.

use std::ops::{Add, Mul, Sub};

use tallyhouse_field::packed::{LANE_COUNT, Packed};
use tallyhouse_field::{Field, Scalar};

use super::{LookupRows, split_slots};

#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct Lanes(pub [u64; LANE_COUNT]);

macro_rules! implement_operator {
    ($operator:ident, $method:ident, $wrapping:ident) => {
        impl $operator for Lanes {
            type Output = Self;

            #[inline(always)]
            fn $method(mut self, other: Self) -> Self {
                for (lane, other) in self.0.iter_mut().zip(other.0) {
                    *lane = lane.$wrapping(other);
                }
                self
            }
        }
    };
}

implement_operator!(Add, add, wrapping_add);
implement_operator!(Sub, sub, wrapping_sub);
implement_operator!(Mul, mul, wrapping_mul);

/// The weight of the upper half of a product of four indexes.
const HALF_BITS: u32 = 32;

impl Lanes {
    pub const ZERO: Self = Self([0; LANE_COUNT]);

    #[inline(always)]
    pub fn splat(value: i64) -> Self {
        Self([value as u64; LANE_COUNT])
    }

    #[inline(always)]
    pub fn widen(values: &[i32; LANE_COUNT]) -> Self {
        let mut lanes = Self::ZERO;
        for (lane, value) in lanes.0.iter_mut().zip(values) {
            *lane = i64::from(*value) as u64;
        }
        lanes
    }

    /// Returns the unsigned lower half and the signed upper half.
    #[inline(always)]
    fn split_halves(self) -> [Self; 2] {
        let [mut low, mut high] = [self; 2];
        for (low, high) in low.0.iter_mut().zip(&mut high.0) {
            *low &= (1 << HALF_BITS) - 1;
            *high = (*high as i64 >> HALF_BITS) as u64;
        }
        [low, high]
    }
}

/// Returns `constant` plus the products of `coefficients` and `terms`, for two lists of terms. All
/// field elements must be multiplied by the small scale, and the terms must not be negative.
#[inline(always)]
pub fn evaluate_forms<P: Packed>(constant: &P, coefficients: &[P], terms: [&[Lanes]; 2]) -> [P; 2] {
    let mut sums = [P::new_small_sum(constant); 2];
    for (coefficient, (first, second)) in coefficients.iter().zip(terms[0].iter().zip(terms[1])) {
        P::add_small_product(&mut sums[0], coefficient, &first.0);
        P::add_small_product(&mut sums[1], coefficient, &second.0);
    }
    P::reduce_small_sums(sums.each_ref())
}

/// Returns `value` as [`evaluate_forms`] takes it.
pub fn pack_coefficient<P: Packed>(value: Scalar) -> P {
    P::broadcast(value * P::get_small_scale())
}

/// The four indexes of a node, and then the product of each pair. Pairs are linear in these.
pub type Factors = [Lanes; 6];

#[inline(always)]
pub fn list_factors(&[x0, x1, x2, x3]: &[Lanes; 4]) -> Factors {
    [x0, x1, x2, x3, x0 * x1, x2 * x3]
}

pub const NUMERATOR_TERM_COUNT: usize = 12;
pub const DENOMINATOR_TERM_COUNT: usize = 5;
/// The leading terms of each side, which are linear in the factors.
pub const LINEAR_TERM_COUNTS: [usize; 2] = [4, 1];

/// The integers in which `P` and `Q` of a node are affine.
pub struct Terms {
    pub numerator: [Lanes; NUMERATOR_TERM_COUNT],
    /// The last is zero unless `splits_product`.
    pub denominator: [Lanes; DENOMINATOR_TERM_COUNT],
}

/// Returns the terms of a node. With `is_slope`, `factors` are differences of nodes, and the terms
/// after the linear ones are the leading coefficients along that line.
#[inline(always)]
pub fn list_terms(factors: &Factors, is_slope: bool, splits_product: bool) -> Terms {
    let [x0, x1, x2, x3, m, n] = *factors;
    let (s, t) = (x0 + x1, x2 + x3);
    let [linear_m, linear_n] = if is_slope { [Lanes::ZERO; 2] } else { [m, n] };
    let [x0t, x1t, x0n, x1n, x2m, x3m] = [x0 * t, x1 * t, x0 * n, x1 * n, x2 * m, x3 * m];
    let [low, high] = match splits_product {
        true => (m * n).split_halves(),
        false => [m * n, Lanes::ZERO],
    };
    Terms {
        numerator: [
            x0,
            x1,
            x2,
            x3,
            x0t + linear_n,
            x1t + linear_n,
            x2 * s + linear_m,
            x3 * s + linear_m,
            x0n,
            x1n,
            x2m,
            x3m,
        ],
        denominator: [
            s + t,
            x0t + x1t + linear_m + linear_n,
            x0n + x1n + x2m + x3m,
            low,
            high,
        ],
    }
}

/// `constant + sum(coefficient * term)`.
pub struct AffineForm {
    pub constant: Scalar,
    pub coefficients: Vec<Scalar>,
}

impl LookupRows<'_> {
    /// Returns whether a product of four indexes, or its slope on a grid, can pass 51 bits.
    pub(super) fn splits_product(&self) -> bool {
        self.length > 1 << 12
    }

    /// Returns `P` and `Q` as functions of [`Terms`].
    pub(super) fn list_node_forms(&self) -> [AffineForm; 2] {
        let ([c, d], _) = split_slots(self.point);
        let (shift, square) = (self.shift, self.shift.square());
        let halves = [Scalar::ONE - d, d];
        // The weight of each slot's index in the numerator of its pair, times that of the pair.
        let weights = halves
            .map(|half| [half * c, half * (Scalar::ONE - c)])
            .concat();
        let linear = (0..4).map(|slot| square * (weights[slot] + halves[1 - slot / 2]));
        let quadratic = weights.iter().map(|weight| shift * weight);
        let numerator = AffineForm {
            constant: square * shift,
            coefficients: linear.chain(quadratic).chain(weights.clone()).collect(),
        };
        let mut coefficients = vec![square * shift, square, shift, Scalar::ONE];
        coefficients.extend(self.splits_product().then(|| Scalar::from(1 << HALF_BITS)));
        let constant = square.square();
        [
            numerator,
            AffineForm {
                constant,
                coefficients,
            },
        ]
    }
}
