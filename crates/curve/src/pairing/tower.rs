//! The extension fields of the pairing, with one element per lane.

use blst::blst_fp2;

use crate::packed::{Lanes, PackedField, invert_batch, vectorize};

/// The parts `[real, imaginary]` of `real + imaginary * u`, where `u^2 = -1`.
#[derive(Clone, Copy)]
pub(super) struct PackedFp2<F>([F; 2]);

impl<F: PackedField> PackedFp2<F> {
    fn from_real(real: F) -> Self {
        vectorize!(F, Self([real, F::zero()]))
    }

    pub fn from_blst(lanes: Lanes<&blst_fp2>) -> Self {
        Self([
            F::from_blst(lanes.map(|lane| &lane.fp[0])),
            F::from_blst(lanes.map(|lane| &lane.fp[1])),
        ])
    }

    #[expect(clippy::indexing_slicing, reason = "arrays of one length")]
    pub fn to_blst(self) -> Lanes<blst_fp2> {
        let [real, imaginary] = self.0.map(|part| part.to_blst());
        std::array::from_fn(|lane| blst_fp2 {
            fp: [real[lane], imaginary[lane]],
        })
    }

    /// Applies [`PackedField::combine`] to both parts.
    #[inline(always)]
    pub fn combine<const COUNT: usize>(offset: u64, terms: [(i64, &Self); COUNT]) -> Self {
        Self([
            F::combine(offset, terms.map(|(factor, term)| (factor, &term.0[0]))),
            F::combine(offset, terms.map(|(factor, term)| (factor, &term.0[1]))),
        ])
    }

    fn add(&self, other: &Self) -> Self {
        vectorize!(F, Self::combine(0, [(1, self), (1, other)]))
    }

    /// Has the bounds of [`PackedField::multiply_complex`].
    pub fn multiply(&self, other: &Self) -> Self {
        vectorize!(F, Self(F::multiply_complex(&self.0, &other.0)))
    }

    /// Has the bounds of [`PackedField::square_complex`].
    pub fn square(&self) -> Self {
        vectorize!(F, Self(F::square_complex(&self.0)))
    }

    /// The parts of the result are below `2p`.
    pub fn scale(&self, factor: &F) -> Self {
        let [real, imaginary] = &self.0;
        vectorize!(F, Self([real.multiply(factor), imaginary.multiply(factor)]))
    }

    /// No lane of `values` is zero, and their parts are below `128p`. Those of the inverses are
    /// below `2p`.
    pub fn invert_batch(values: &[Self]) -> Vec<Self> {
        let compute_norm = |Self([real, imaginary]): &Self| {
            vectorize!(
                F,
                F::combine(0, [(1, &real.square()), (1, &imaginary.square())])
            )
        };
        let scale_conjugate = |(Self([real, imaginary]), factor): (&Self, &F)| {
            Self([*real, vectorize!(F, F::combine(128, [(-1, imaginary)]))]).scale(factor)
        };
        let factors = invert_batch(&Vec::from_iter(values.iter().map(compute_norm)));
        values.iter().zip(&factors).map(scale_conjugate).collect()
    }

    /// Returns the same element, with parts below `2p`.
    #[inline(always)]
    pub fn reduce(&self) -> Self {
        Self([self.0[0].reduce(), self.0[1].reduce()])
    }

    /// Multiplies by `1 + u`. If the parts of `self` are below `bound * p`, the result's are below
    /// twice that.
    #[inline(always)]
    fn multiply_by_nonresidue(&self, bound: u64) -> Self {
        let [real, imaginary] = &self.0;
        Self([
            F::combine(bound, [(1, real), (-1, imaginary)]),
            F::combine(0, [(1, real), (1, imaginary)]),
        ])
    }

    /// Multiplies by `1 - u`, with the bounds of [`Self::multiply_by_nonresidue`].
    #[inline(always)]
    pub fn multiply_by_conjugate_nonresidue(&self, bound: u64) -> Self {
        let [real, imaginary] = &self.0;
        Self([
            F::combine(0, [(1, real), (1, imaginary)]),
            F::combine(bound, [(1, imaginary), (-1, real)]),
        ])
    }
}

/// The coefficients of `w^0` to `w^5`, where `w^6 = 1 + u`. Their parts are below `128p` after a
/// squaring, and each line adds less than `36p`.
#[derive(Clone, Copy)]
pub(super) struct PackedFp12<F>(pub [PackedFp2<F>; 6]);

/// The coefficients of `w^3` and `w^5` of a line's value, whose constant term is one.
pub(super) type PackedLine<F> = [PackedFp2<F>; 2];

/// Keeps the parts of a [`PackedFp12`] below `2^10 p`, as a squaring requires.
pub(super) const MAX_LINES_PER_SQUARING: usize = 24;

impl<F: PackedField> PackedFp12<F> {
    pub fn one() -> Self {
        let mut coefficients = [PackedFp2::from_real(F::zero()); 6];
        coefficients[0] = PackedFp2::from_real(F::one());
        Self(coefficients)
    }

    /// Takes ten products: Karatsuba's five for the even powers of `w`, and five for the odd ones.
    #[expect(clippy::indexing_slicing, reason = "degrees below 6")]
    pub fn multiply_by_line(&self, [a, b]: &PackedLine<F>) -> Self {
        vectorize!(F, {
            let add = PackedFp2::<F>::add;
            let (mut result, line_sum) = (self.0, add(a, b));
            for parity in 0..2 {
                let [x0, x1, x2] = [0, 2, 4].map(|degree| &self.0[parity + degree]);
                let (low, high) = (x0.multiply(a), x1.multiply(b));
                let sums = add(x0, x1).multiply(&line_sum);
                let terms = [
                    add(&low, &x2.multiply(b).multiply_by_nonresidue(6)),
                    PackedFp2::combine(12, [(1, &sums), (-1, &low), (-1, &high)]),
                    add(&high, &x2.multiply(a)),
                ];
                for (degree, term) in (parity + 3..).step_by(2).zip(&terms) {
                    result[degree % 6] = match degree < 6 {
                        true => add(&self.0[degree], term),
                        false => add(&self.0[degree - 6], &term.multiply_by_nonresidue(18)),
                    };
                }
            }
            Self(result)
        })
    }

    #[expect(clippy::indexing_slicing, reason = "degrees below 6")]
    pub fn square(&self) -> Self {
        vectorize!(F, {
            let mut result = [PackedFp2::from_real(F::zero()); 6];
            for left in 0..6 {
                for right in left..6 {
                    let (factor, mut product) = match left == right {
                        true => (1, self.0[left].square()),
                        false => (2, self.0[left].multiply(&self.0[right])),
                    };
                    if left + right >= 6 {
                        product = product.multiply_by_nonresidue(6);
                    }
                    let sum = &mut result[(left + right) % 6];
                    *sum = PackedFp2::combine(0, [(1, sum), (factor, &product)]);
                }
            }
            Self(result)
        })
    }
}
