//! The extension fields of the pairing, over eight lanes.

use blst::{blst_fp, blst_fp2};

use super::{
    affine::invert_lanes,
    field::{LANE_COUNT, PackedField},
};

/// Returns the inverse of each non-zero lane, and zero in the others.
#[target_feature(enable = "avx512ifma")]
#[expect(clippy::indexing_slicing, reason = "arrays of eight lanes")]
pub(super) fn invert_or_zero(value: PackedField) -> PackedField {
    let lanes = value
        .to_blst()
        .map(|lane| Some(lane.l).filter(|words| *words != [0; 6]));
    let inverses = invert_lanes(lanes.map(|lane| lane.unwrap_or([1; 6])));
    let inverses: [_; LANE_COUNT] = std::array::from_fn(|lane| blst_fp {
        l: lanes[lane].map_or([0; 6], |_| inverses[lane]),
    });
    PackedField::from_blst(inverses.each_ref())
}

/// `real + imaginary * u`, where `u^2 = -1`.
#[derive(Clone, Copy)]
pub(super) struct PackedFp2 {
    real: PackedField,
    imaginary: PackedField,
}

impl PackedFp2 {
    #[target_feature(enable = "avx512ifma")]
    pub fn from_real(real: PackedField) -> Self {
        Self {
            real,
            imaginary: PackedField::zero(),
        }
    }

    #[target_feature(enable = "avx512ifma")]
    #[expect(clippy::indexing_slicing, reason = "arrays of eight lanes")]
    pub fn from_blst(lanes: [&blst_fp2; LANE_COUNT]) -> Self {
        let [real, imaginary] =
            [0, 1].map(|part| PackedField::from_blst(lanes.map(|lane| &lane.fp[part])));
        Self { real, imaginary }
    }

    #[target_feature(enable = "avx512ifma")]
    #[expect(clippy::indexing_slicing, reason = "arrays of eight lanes")]
    pub fn to_blst(self) -> [blst_fp2; LANE_COUNT] {
        let parts: [[blst_fp; LANE_COUNT]; 2] = [self.real.to_blst(), self.imaginary.to_blst()];
        std::array::from_fn(|lane| blst_fp2 {
            fp: [parts[0][lane], parts[1][lane]],
        })
    }

    /// Applies [`PackedField::combine`] to both parts.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn combine<const COUNT: usize>(offset: u64, terms: [(i64, &Self); COUNT]) -> Self {
        Self {
            real: PackedField::combine(offset, terms.map(|(factor, term)| (factor, &term.real))),
            imaginary: PackedField::combine(
                offset,
                terms.map(|(factor, term)| (factor, &term.imaginary)),
            ),
        }
    }

    /// The parts of both factors must be below `2^15 p`. Those of the product are below `6p`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply(&self, other: &Self) -> Self {
        let sum_parts =
            |value: &Self| PackedField::combine(0, [(1, &value.real), (1, &value.imaginary)]);
        let (reals, imaginaries) = (
            self.real.multiply(&other.real),
            self.imaginary.multiply(&other.imaginary),
        );
        let sums = sum_parts(self).multiply(&sum_parts(other));
        Self {
            real: PackedField::combine(2, [(1, &reals), (-1, &imaginaries)]),
            imaginary: PackedField::combine(4, [(1, &sums), (-1, &reals), (-1, &imaginaries)]),
        }
    }

    /// The parts of `self` must be below `2^10 p`. Those of the square are below `4p`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn square(&self) -> Self {
        let sum = PackedField::combine(0, [(1, &self.real), (1, &self.imaginary)]);
        let difference = PackedField::combine(1024, [(1, &self.real), (-1, &self.imaginary)]);
        let imaginary = PackedField::combine(0, [(2, &self.real.multiply(&self.imaginary))]);
        Self {
            real: sum.multiply(&difference),
            imaginary,
        }
    }

    /// The parts of the result are below `2p`.
    #[target_feature(enable = "avx512ifma")]
    pub fn scale(&self, factor: &PackedField) -> Self {
        Self {
            real: self.real.multiply(factor),
            imaginary: self.imaginary.multiply(factor),
        }
    }

    /// The parts of `self` must be below `128p`. Those of the inverse are below `2p`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn invert(&self) -> Self {
        let norm =
            PackedField::combine(0, [(1, &self.real.square()), (1, &self.imaginary.square())]);
        let imaginary = PackedField::combine(128, [(-1, &self.imaginary)]);
        Self { imaginary, ..*self }.scale(&invert_or_zero(norm))
    }

    /// Multiplies by `1 + u`. If the parts of `self` are below `bound * p`, the result's are below
    /// twice that.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply_by_nonresidue(&self, bound: u64) -> Self {
        Self {
            real: PackedField::combine(bound, [(1, &self.real), (-1, &self.imaginary)]),
            imaginary: PackedField::combine(0, [(1, &self.real), (1, &self.imaginary)]),
        }
    }
}

/// The coefficients of `w^0` to `w^5`, where `w^6 = 1 + u`. Their parts are below `128p` after a
/// squaring, and each line adds less than `36p`.
#[derive(Clone, Copy)]
pub(super) struct PackedFp12(pub [PackedFp2; 6]);

/// The coefficients of `w^3` and `w^5` of a line's value, whose constant term is one.
pub(super) type PackedLine = [PackedFp2; 2];

/// Keeps the parts of a [`PackedFp12`] below `2^10 p`, as a squaring requires.
pub(super) const MAX_LINES_PER_SQUARING: usize = 24;

impl PackedFp12 {
    #[target_feature(enable = "avx512ifma")]
    pub fn one() -> Self {
        let mut coefficients = [PackedFp2::from_real(PackedField::zero()); 6];
        coefficients[0] = PackedFp2::from_real(PackedField::power_of_two::<416>());
        Self(coefficients)
    }

    /// Takes ten products: Karatsuba's five for the even powers of `w`, and five for the odd ones.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    #[expect(clippy::indexing_slicing, reason = "degrees below 6")]
    pub fn multiply_by_line(&self, [a, b]: &PackedLine) -> Self {
        let add = |x: &PackedFp2, y: &PackedFp2| PackedFp2::combine(0, [(1, x), (1, y)]);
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
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    #[expect(clippy::indexing_slicing, reason = "degrees below 6")]
    pub fn square(&self) -> Self {
        let mut result = [PackedFp2::from_real(PackedField::zero()); 6];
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
    }
}
