//! Arithmetic on one integer per lane, and the integer terms of a node.

use std::marker::PhantomData;
use std::ops::{Add, Mul, Sub};

use tallyhouse_field::packed::{LANE_COUNT, Packed, SmallTerm};
use tallyhouse_field::{Field, Scalar};

use super::{LookupRows, split_slots};

/// Sums and differences wrap. The factors of a product must fit `i32`.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct Lanes<P>([u64; LANE_COUNT], PhantomData<P>);

macro_rules! implement_operator {
    ($operator:ident, $method:ident, $packed:ident) => {
        impl<P: Packed> $operator for Lanes<P> {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                Self(P::$packed(self.0, other.0), PhantomData)
            }
        }
    };
}

implement_operator!(Add, add, add_integers);
implement_operator!(Sub, sub, subtract_integers);
implement_operator!(Mul, mul, multiply_integers);

/// The weight of the upper half of a product of four indexes.
const HALF_BITS: u32 = 32;

impl<P: Packed> Lanes<P> {
    pub const ZERO: Self = Self([0; LANE_COUNT], PhantomData);

    #[inline(always)]
    pub fn splat(value: i64) -> Self {
        Self([value as u64; LANE_COUNT], PhantomData)
    }

    /// The lanes must be non-negative and below `2^bits`.
    #[inline(always)]
    pub fn create_term(self, factor: &P, bits: u32) -> SmallTerm<'_, P> {
        SmallTerm {
            factor,
            integers: self.0,
            bits,
        }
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

/// Evaluates each of two `forms`, a constant and then coefficients, on its `terms`. All field
/// elements must be multiplied by the small scale, and the terms must fit the unsigned `term_bits`.
#[inline(always)]
pub fn evaluate_forms<P: Packed>(
    forms: [&[P]; 2],
    terms: [&[Lanes<P>]; 2],
    term_bits: &[u32],
) -> [P; 2] {
    let [first, second] = [
        forms[0][1..].iter().zip(terms[0]),
        forms[1][1..].iter().zip(terms[1]),
    ];
    P::sum_small_products(
        [&forms[0][0], &forms[1][0]],
        first.zip(second).zip(term_bits),
        #[inline(always)]
        |((first, second), bits), form| {
            let (coefficient, term) = if form == 0 { first } else { second };
            term.create_term(coefficient, *bits)
        },
    )
}

/// Returns `value` as [`evaluate_forms`] takes it.
pub fn pack_coefficient<P: Packed>(value: Scalar) -> P {
    P::broadcast(value * P::get_small_scale())
}

/// The four indexes of a node, and then the product of each pair. Pairs are linear in these.
pub type Factors<P> = [Lanes<P>; 6];

#[inline(always)]
pub fn list_factors<P: Packed>(&[x0, x1, x2, x3]: &[Lanes<P>; 4]) -> Factors<P> {
    [x0, x1, x2, x3, x0 * x1, x2 * x3]
}

pub const NUMERATOR_TERM_COUNT: usize = 12;
pub const DENOMINATOR_TERM_COUNT: usize = 5;
/// The leading terms of each side, which are linear in the factors.
pub const LINEAR_TERM_COUNTS: [usize; 2] = [4, 1];

/// The integers in which `P` and `Q` of a node are affine.
pub struct Terms<P> {
    pub numerator: [Lanes<P>; NUMERATOR_TERM_COUNT],
    /// The last is zero unless `splits_product`.
    pub denominator: [Lanes<P>; DENOMINATOR_TERM_COUNT],
}

/// Returns the terms of a node. With `is_slope`, `factors` are differences of nodes, and the terms
/// after the linear ones are the leading coefficients along that line.
#[inline(always)]
pub fn list_terms<P: Packed>(
    factors: &Factors<P>,
    is_slope: bool,
    splits_product: bool,
) -> Terms<P> {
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
    /// Bounds the bit length of each term of a node. A slope's magnitude has at most two bits more.
    pub term_bits: Vec<u32>,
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
        let bits = self.count_index_bits();
        let numerator = AffineForm {
            constant: square * shift,
            coefficients: linear.chain(quadratic).chain(weights.clone()).collect(),
            term_bits: [[bits; 4], [2 * bits + 2; 4], [3 * bits; 4]].concat(),
        };
        let mut coefficients = vec![square * shift, square, shift, Scalar::ONE];
        let mut term_bits = vec![bits + 2, 2 * bits + 3, 3 * bits + 2];
        if self.splits_product() {
            coefficients.push(Scalar::from(1 << HALF_BITS));
            term_bits.extend([HALF_BITS, 4 * bits - HALF_BITS]);
        } else {
            term_bits.push(4 * bits);
        }
        let constant = square.square();
        [
            numerator,
            AffineForm {
                constant,
                coefficients,
                term_bits,
            },
        ]
    }
}
